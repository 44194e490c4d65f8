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
