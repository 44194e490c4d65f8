//! Uploads that are slow, interrupted, wrong or short of memory.

use std::{sync::atomic::Ordering::SeqCst, time::Duration};

use futures::future::try_join_all;
use proofgate_dataplane::body::BLOCK_BYTES;
use proofgate_transport::Code;
use tokio::time::sleep;

use crate::fixture::*;

/// What a sender saves at least by resuming after two blocks.
const MIN_SAVED_BYTES: usize = 2 * BLOCK_BYTES - 20_000;

#[tokio::test(flavor = "multi_thread")]
async fn upload_resumes_at_the_same_node_or_at_its_partner() {
    for target_index in 0..2 {
        let fixture = Fixture::new(LARGE_DIMENSION);
        let partner = fixture.start_node(AMPLE_MEMORY_BYTES, None).await;
        let node = fixture.start_node(AMPLE_MEMORY_BYTES, Some(&partner)).await;
        let (submission, holders) = (fixture.create_submission(), [&*node, &partner]);
        fixture
            .upload_start(&submission, &submission.body, &holders)
            .await;
        let body = GatedBody::new(&submission.body, usize::MAX);
        fixture
            .upload_gated(&submission, &body, &holders[target_index..])
            .await
            .unwrap();
        assert!(body.sent_count.load(SeqCst) < submission.body.len() - MIN_SAVED_BYTES);
        for holder in &holders[target_index..] {
            assert!(holder.read_whole(&submission).unwrap() == submission.body);
        }
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn upload_resumes_inside_a_block() {
    let fixture = Fixture::new(LARGE_DIMENSION);
    let node = fixture.start_node(AMPLE_MEMORY_BYTES, None).await;
    for offset in [50_000, 200_000, BLOCK_BYTES + 50_000] {
        let submission = fixture.create_submission();
        for byte_count in [offset - 1_000, offset] {
            (fixture.upload_prefix(&submission, &submission.body, &node, byte_count)).await;
        }
        let held_bytes = node.bodies.count_held_bytes(get_id(&submission));
        assert_eq!(held_bytes, offset as u64);
        let body = GatedBody::new(&submission.body, usize::MAX);
        fixture.call_node(&submission, &body, &node).await.unwrap();
        assert!(node.read_whole(&submission).unwrap() == submission.body);
        assert_eq!(body.sent_count.load(SeqCst) + offset, submission.body.len());
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn wrong_incomplete_block_is_discarded_without_blame() {
    let fixture = Fixture::new(LARGE_DIMENSION);
    let node = fixture.start_node(AMPLE_MEMORY_BYTES, None).await;
    let (submission, targets) = (fixture.create_submission(), [&*node]);
    let wrong_start = flip_bit(&submission.body, 0);
    (fixture.upload_prefix(&submission, &wrong_start, &node, 1_000)).await;
    let result = fixture.upload(&submission, &targets).await;
    assert_eq!(result.unwrap_err().code(), Code::Aborted);
    fixture.upload(&submission, &targets).await.unwrap();
    assert!(node.read_whole(&submission).unwrap() == submission.body);
}

#[tokio::test(flavor = "multi_thread")]
async fn silent_node_is_replaced_by_its_partner_which_has_the_start() {
    let fixture = Fixture::new(LARGE_DIMENSION);
    let partner = fixture.start_node(AMPLE_MEMORY_BYTES, None).await;
    let node = fixture.start_node(AMPLE_MEMORY_BYTES, Some(&partner)).await;
    let (submission, targets) = (fixture.create_submission(), [&*node, &partner]);
    let body = GatedBody::new(&submission.body, 2 * BLOCK_BYTES);
    let silence_node = async {
        wait_until(|| partner.has_two_blocks()).await;
        node.is_silent.store(true, SeqCst);
        wait_until(|| partner.call_count.load(SeqCst) == 2).await;
        body.limit.send_replace(usize::MAX);
    };
    let (result, ()) = tokio::join!(
        fixture.upload_gated(&submission, &body, &targets),
        silence_node
    );
    result.unwrap();
    assert!(partner.read_whole(&submission).unwrap() == submission.body);
    assert!(node.read_whole(&submission).is_none());
}

#[tokio::test(flavor = "multi_thread")]
async fn slow_sender_is_not_hedged() {
    let fixture = Fixture::new(LARGE_DIMENSION);
    let node = fixture.start_node(AMPLE_MEMORY_BYTES, None).await;
    let other = fixture.start_node(AMPLE_MEMORY_BYTES, None).await;
    let (submission, targets) = (fixture.create_submission(), [&*node, &other]);
    let body = GatedBody::new(&submission.body, BLOCK_BYTES);
    let release = async {
        sleep(Duration::from_secs(4)).await;
        body.limit.send_replace(usize::MAX);
    };
    tokio::join!(fixture.upload_gated(&submission, &body, &targets), release)
        .0
        .unwrap();
    assert_eq!(other.call_count.load(SeqCst), 0);
    assert_eq!(body.sent_count.load(SeqCst), submission.body.len());
}

#[tokio::test(flavor = "multi_thread")]
async fn sender_is_blamed_only_for_bytes_that_it_sent_in_one_call() {
    let fixture = Fixture::new(LARGE_DIMENSION);
    let node = fixture.start_node(AMPLE_MEMORY_BYTES, None).await;
    let (submission, targets) = (fixture.create_submission(), [&*node]);
    for offset in [0, submission.body.len() - 1] {
        let body = GatedBody::new(&flip_bit(&submission.body, offset), usize::MAX);
        let result = fixture.upload_gated(&submission, &body, &targets).await;
        assert_eq!(result.unwrap_err().code(), Code::InvalidArgument);
    }
    *node.record.lock() = None;
    let wrong_start = flip_bit(&submission.body, 2 * BLOCK_BYTES - 1_000);
    fixture
        .upload_start(&submission, &wrong_start, &targets)
        .await;
    let result = fixture.upload(&submission, &targets).await;
    assert_eq!(result.unwrap_err().code(), Code::Aborted);
    assert!(node.read_whole(&submission).is_none());
    fixture.upload(&submission, &targets).await.unwrap();
    assert!(node.read_whole(&submission).unwrap() == submission.body);
}

/// Each node has less memory than one body.
#[tokio::test(flavor = "multi_thread")]
async fn uploads_wait_for_memory_which_a_silent_bank_gives_up() {
    let fixture = Fixture::new(LARGE_DIMENSION);
    let partner = fixture.start_node(1 << 20, None).await;
    let node = fixture.start_node(1 << 20, Some(&partner)).await;
    let (abandoned, targets) = (fixture.create_submission(), [&*node]);
    let submissions: Vec<_> = (0..8).map(|_| fixture.create_submission()).collect();
    let body = GatedBody::new(&abandoned.body, 2 * BLOCK_BYTES);
    let upload_others = async {
        wait_until(|| node.has_two_blocks()).await;
        try_join_all(submissions.iter().map(|it| fixture.upload(it, &targets))).await
    };
    let (evicted, others) = tokio::join!(
        fixture.upload_gated(&abandoned, &body, &targets),
        upload_others
    );
    assert_eq!(evicted.unwrap_err().code(), Code::DeadlineExceeded);
    others.unwrap();
    for submission in &submissions {
        assert!(partner.read_whole(submission).unwrap() == submission.body);
    }
}
