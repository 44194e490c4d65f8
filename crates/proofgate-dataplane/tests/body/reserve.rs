//! Bodies leave the space that the node has reserved.

use std::{fs, sync::atomic::Ordering::SeqCst};

use crate::fixture::*;

#[tokio::test(flavor = "multi_thread")]
async fn body_that_would_take_reserved_space_is_refused() {
    for dimension in [1, LARGE_DIMENSION] {
        let fixture = Fixture::new(dimension);
        let node = fixture.start_node(AMPLE_MEMORY_BYTES, None).await;
        let submission = fixture.create_submission();
        node.faults.reserved_bytes.store(u64::MAX, SeqCst);
        fixture.upload(&submission, &[&node]).await.unwrap_err();
        let mut files = fs::read_dir(&node.directory).unwrap();
        assert!(files.all(|file| file.unwrap().metadata().unwrap().len() == 0));
        assert_eq!(*node.faults.alarms.lock(), ["disk_error"]);
        node.faults.reserved_bytes.store(1, SeqCst);
        fixture.upload(&submission, &[&node]).await.unwrap();
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn copy_of_a_proof_that_would_take_reserved_space_is_refused() {
    let fixture = Fixture::new(1);
    let node = fixture.start_node(AMPLE_MEMORY_BYTES, None).await;
    let submission = fixture.create_submission();
    let proof_end = proofgate_core::Body::get_proof_end(&fixture.context.parameters);
    let header = submission.header.statement.clone();
    let proofs = vec![(header, submission.body.slice(..proof_end))];
    for (reserved_bytes, is_expected) in [(u64::MAX, false), (1, true)] {
        node.faults.reserved_bytes.store(reserved_bytes, SeqCst);
        let result = node.store.store_proofs(proofs.clone()).await;
        assert_eq!(result.is_ok(), is_expected, "{result:?}");
        assert_eq!(node.store.has_proof(1, get_id(&submission)), is_expected);
    }
}
