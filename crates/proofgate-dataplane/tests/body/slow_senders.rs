//! Senders that keep a transfer alive with a few bytes.

use std::time::Duration;

use futures::future::join_all;
use proofgate_transport::Code;
use tokio::time::sleep;

use crate::fixture::*;

/// One node has memory for one transfer: that of the bank, or its partner.
#[tokio::test(flavor = "multi_thread")]
async fn trickling_bank_gives_up_its_memory_at_its_node_and_at_the_partner() {
    let run_case = async |memory_bytes: [usize; 2]| {
        let fixture = Fixture::new(LARGE_DIMENSION);
        let partner = fixture.start_node(memory_bytes[1], None).await;
        let node = fixture.start_node(memory_bytes[0], Some(&partner)).await;
        let ([slow, other], targets) = ([(); 2].map(|()| fixture.create_submission()), [&*node]);
        let body = GatedBody::new(&slow.body, 1);
        let trickle = async {
            loop {
                sleep(Duration::from_millis(100)).await;
                body.limit.send_modify(|limit| *limit += 1);
            }
        };
        let upload_other = async {
            wait_until(|| partner.record.lock().is_some()).await;
            fixture.upload(&other, &targets).await
        };
        let uploads =
            async { tokio::join!(fixture.upload_gated(&slow, &body, &targets), upload_other) };
        let (evicted, completed) = tokio::select! {
            results = uploads => results,
            () = trickle => unreachable!(),
            () = sleep(Duration::from_secs(60)) => panic!("the trickling bank keeps its memory"),
        };
        assert_eq!(evicted.unwrap_err().code(), Code::DeadlineExceeded);
        completed.unwrap();
    };
    tokio::join!(
        run_case([768 << 10, AMPLE_MEMORY_BYTES]),
        run_case([AMPLE_MEMORY_BYTES, 768 << 10])
    );
}

/// Every upload is slow, as behind a congested link of the node. A dropped one loses its partial block, and waits again.
#[tokio::test(flavor = "multi_thread")]
async fn some_uploads_keep_their_memory_if_all_are_slow() {
    let fixture = Fixture::new(LARGE_DIMENSION);
    let node = fixture.start_node(5 << 20, None).await;
    let submissions = [(); 8].map(|()| fixture.create_submission());
    let bodies = (submissions.each_ref()).map(|submission| GatedBody::new(&submission.body, 1));
    let count_attempts = async |index: usize| {
        let (mut attempt_count, targets) = (1, [&*node]);
        while (fixture
            .upload_gated(&submissions[index], &bodies[index], &targets)
            .await)
            .is_err()
        {
            attempt_count += 1;
        }
        attempt_count
    };
    let trickle = async {
        for _ in 0..170 {
            sleep(Duration::from_millis(100)).await;
            (bodies.iter()).for_each(|body| body.limit.send_modify(|limit| *limit += 1));
        }
        (bodies.iter()).for_each(|body| body.limit.send_modify(|limit| *limit = usize::MAX));
    };
    let (attempt_counts, ()) = tokio::join!(join_all((0..8).map(count_attempts)), trickle);
    assert!(attempt_counts.contains(&1), "{attempt_counts:?}");
}
