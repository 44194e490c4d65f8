//! Bodies beyond the memory limit, with a disk that works, hangs or is full.

use std::{sync::atomic::Ordering::SeqCst, time::Duration};

use futures::future::{join_all, try_join_all};
use proofgate_core::Submission;
use proofgate_dataplane::body::BLOCK_BYTES;
use proofgate_transport::Code;
use tokio::time::{sleep, timeout};

use crate::fixture::*;

/// Starts a node with memory for three bodies, and returns ten.
async fn start_small_node(fixture: &Fixture) -> (std::sync::Arc<Node>, [Submission; 10]) {
    let node = fixture.start_node(AMPLE_MEMORY_BYTES, None).await;
    let submissions = [(); 10].map(|()| fixture.create_submission());
    (node.store).set_memory_limit(submissions[0].body.len() * 7 / 2);
    (node, submissions)
}

#[tokio::test(flavor = "multi_thread")]
async fn bodies_that_are_needed_are_spilled_and_stay_readable() {
    let fixture = Fixture::new(LARGE_DIMENSION);
    let (node, submissions) = start_small_node(&fixture).await;
    let targets = [&*node];
    (try_join_all(submissions.iter().map(|it| fixture.upload(it, &targets))).await).unwrap();
    wait_until(|| !node.store.is_spilling()).await;
    for submission in &submissions {
        assert!(node.read_whole(submission).unwrap() == submission.body);
    }
    assert_eq!(node.store.get_usage().dropped_count, 0);
}

#[tokio::test(flavor = "multi_thread")]
async fn settled_body_is_spilled_before_an_older_one_that_is_needed() {
    let fixture = Fixture::new(LARGE_DIMENSION);
    let (node, [needed, settled, ..]) = start_small_node(&fixture).await;
    for submission in [&needed, &settled] {
        fixture.upload(submission, &[&node]).await.unwrap();
    }
    node.bodies.mark_settled(get_id(&settled));
    node.store
        .set_memory_limit(node.store.get_usage().used_bytes);
    wait_until(|| node.store.get_usage().spilled_bytes >= settled.body.len() as u64).await;
    *node.faults.failing_step.lock() = "spill_read";
    assert!(node.read_whole(&needed).unwrap() == needed.body);
    assert!(node.read_whole(&settled).is_none());
}

#[tokio::test(flavor = "multi_thread")]
async fn hung_or_full_disk_stops_no_upload_until_needed_bodies_fill_the_memory() {
    for is_hung in [true, false] {
        let fixture = Fixture::new(LARGE_DIMENSION);
        let (node, submissions) = start_small_node(&fixture).await;
        let hang = is_hung.then(|| node.faults.spill_lock.try_lock().unwrap());
        (node.faults.reserved_bytes).store(u64::MAX * u64::from(!is_hung), SeqCst);
        let (settled, needed) = submissions.split_at(6);
        for submission in settled {
            fixture.upload(submission, &[&node]).await.unwrap();
            node.bodies.mark_settled(get_id(submission));
            assert!(!node.store.is_full(&fixture.context));
        }
        for submission in &needed[..2] {
            fixture.upload(submission, &[&node]).await.unwrap();
        }
        let targets = [&*node];
        let results = [
            fixture.upload(&needed[2], &targets).await,
            fixture.upload(&needed[3], &targets).await,
        ];
        assert_eq!(results[1].as_ref().unwrap_err().code(), Code::Unavailable);
        let usage = node.store.get_usage();
        assert_eq!((usage.dropped_count, usage.spilled_bytes), (6, 0));
        assert!(node.store.is_full(&fixture.context));
        assert_eq!(node.store.is_disk_hung(), is_hung);
        assert_eq!(node.faults.alarms.lock().contains(&"disk_error"), !is_hung);
        assert!(node.read_whole(&needed[0]).unwrap() == needed[0].body);

        drop(hang);
        node.faults.reserved_bytes.store(1, SeqCst);
        wait_until(|| !node.store.is_spilling()).await;
        fixture.upload(&needed[3], &[&node]).await.unwrap();
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn interrupted_uploads_stay_within_the_limit() {
    let fixture = Fixture::new(LARGE_DIMENSION);
    let node = fixture.start_node(AMPLE_MEMORY_BYTES, None).await;
    let (limit_bytes, submissions) = (2 << 20, [(); 20].map(|()| fixture.create_submission()));
    node.store.set_memory_limit(limit_bytes);
    for (index, submission) in submissions.iter().enumerate() {
        (fixture.upload_prefix(submission, &submission.body, &node, 1 + index)).await;
    }
    wait_until(|| node.store.get_usage().used_bytes <= limit_bytes).await;
    let held_counts = (submissions.each_ref()).map(|it| node.bodies.count_held_bytes(get_id(it)));
    assert_eq!((held_counts[0], held_counts[19]), (0, 20));
}

/// Two nodes copy to a third. Each body is settled once it has both copies, as after a fold.
#[tokio::test(flavor = "multi_thread")]
async fn concurrent_uploads_complete_although_their_partial_bodies_exceed_the_memory_and_the_disk_is_full()
 {
    let fixture = Fixture::new(LARGE_DIMENSION);
    let (partner, submissions) = start_small_node(&fixture).await;
    let node = fixture.start_node(AMPLE_MEMORY_BYTES, Some(&partner)).await;
    (node.store).set_memory_limit(partner.store.get_usage().limit_bytes);
    for holder in [&node, &partner] {
        holder.faults.reserved_bytes.store(u64::MAX, SeqCst);
    }
    let bodies = (submissions.each_ref()).map(|it| GatedBody::new(&it.body, 2 * BLOCK_BYTES));
    let upload = async |(submission, body): (&Submission, &GatedBody)| {
        // A bank sends nothing to a node that reports itself as full.
        while node.store.is_full(&fixture.context)
            || fixture
                .upload_gated(submission, body, &[&node])
                .await
                .is_err()
        {
            sleep(Duration::from_millis(20)).await;
        }
        for holder in [&node, &partner] {
            holder.bodies.mark_settled(get_id(submission));
        }
    };
    let send_remainders = async {
        wait_until(|| node.faults.alarms.lock().contains(&"disk_error")).await;
        bodies
            .iter()
            .for_each(|it| _ = it.limit.send_replace(usize::MAX));
    };
    let uploads = join_all(submissions.iter().zip(&bodies).map(upload));
    let (result, ()) = tokio::join!(timeout(Duration::from_secs(60), uploads), send_remainders);
    result.expect("the uploads are stalled");
    let sent_bytes: usize = bodies.iter().map(|it| it.sent_count.load(SeqCst)).sum();
    assert!(sent_bytes < 3 * submissions.len() * submissions[0].body.len());
}
