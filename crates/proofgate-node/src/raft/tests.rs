use std::sync::Arc;

use openraft::{
    StorageError,
    testing::log::{StoreBuilder, Suite},
};
use proofgate_core::{Consortium, Digest};
use tempfile::TempDir;

use super::{
    RaftTypes, log_store::LogStore, snapshot::SnapshotStore, state_machine::StateMachine,
    write_counter::WriteCounter,
};

struct TemporaryStores;

impl StoreBuilder<RaftTypes, LogStore, StateMachine, TempDir> for TemporaryStores {
    async fn build(&self) -> Result<(TempDir, LogStore, StateMachine), StorageError<RaftTypes>> {
        let directory = tempfile::tempdir().unwrap();
        let consortium = Consortium {
            format_version: 1,
            cluster_id: Digest::default(),
            coordinators: Vec::new(),
            committee_changes: Vec::new(),
        };
        LogStore::create(directory.path(), consortium.cluster_id, 1).unwrap();
        WriteCounter::create(directory.path(), 1).unwrap();
        let counter = Arc::new(WriteCounter::open(directory.path()).unwrap());
        let log = LogStore::open(directory.path(), consortium.cluster_id, counter).unwrap();
        let state_machine =
            StateMachine::open(SnapshotStore::new(directory.path()), &consortium).unwrap();
        Ok((directory, log, state_machine))
    }
}

#[tokio::test]
async fn storage_passes_the_openraft_suite() {
    Suite::test_all(TemporaryStores).await.unwrap();
}
