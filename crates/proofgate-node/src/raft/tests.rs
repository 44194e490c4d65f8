use std::{fs, sync::Arc};

use openraft::{
    RaftLogReader, StorageError,
    entry::RaftEntry,
    storage::{RaftLogStorage, RaftLogStorageExt},
    testing::{
        log::{StoreBuilder, Suite},
        log_id,
    },
};
use proofgate_core::{
    BankId, Consortium, Digest, SubmissionId,
    decision::SubmissionBatch,
    state::{ClusterState, Command},
};
use tempfile::TempDir;

use super::{
    AppliedState, CommandBatch, RaftTypes, Vote,
    entry_queue::split_commands,
    log_store::{LogStore, StoredLog},
    open_error::OpenError,
    record_file::RecordFile,
    snapshot::SnapshotStore,
    state_machine::StateMachine,
    types::Entry,
    write_counter::WriteCounter,
};

fn open_log(directory: &TempDir) -> LogStore {
    open_log_at(directory, 0)
}

fn open_log_at(directory: &TempDir, applied_index: u64) -> LogStore {
    let counter = Arc::new(WriteCounter::open(directory.path(), 1).unwrap());
    let log = StoredLog::read(directory.path(), Digest::default()).unwrap();
    let consortium = Consortium::new(Digest::default(), Vec::new(), Vec::new(), 1);
    let applied = AppliedState::new(ClusterState::new(&consortium), applied_index);
    log.open(counter, Arc::new(applied)).unwrap()
}

struct TemporaryStores;

impl StoreBuilder<RaftTypes, LogStore, StateMachine, TempDir> for TemporaryStores {
    async fn build(&self) -> Result<(TempDir, LogStore, StateMachine), StorageError<RaftTypes>> {
        let directory = tempfile::tempdir().unwrap();
        let consortium = Consortium::new(Digest::default(), Vec::new(), Vec::new(), 1);
        LogStore::create(directory.path(), consortium.cluster_id, 1).unwrap();
        WriteCounter::create(directory.path(), 1).unwrap();
        let log = open_log(&directory);
        let state_machine =
            StateMachine::open(SnapshotStore::new(directory.path()), &consortium).unwrap();
        Ok((directory, log, state_machine))
    }
}

#[tokio::test]
async fn storage_passes_the_openraft_suite() {
    Suite::test_all(TemporaryStores).await.unwrap();
}

#[tokio::test]
async fn reopened_log_has_every_change() {
    let create_entry = |term, index| Entry::new_blank(log_id::<RaftTypes>(term, 1, index));
    let (directory, mut log, _) = TemporaryStores.build().await.unwrap();
    let vote = Vote::new(2, 1);
    log.blocking_append((0..10).map(|index| create_entry(1, index)))
        .await
        .unwrap();
    log.save_vote(&vote).await.unwrap();
    log.purge(create_entry(1, 3).log_id).await.unwrap();
    log.truncate_after(Some(create_entry(1, 6).log_id))
        .await
        .unwrap();
    log.blocking_append([create_entry(2, 7)]).await.unwrap();
    drop(log);

    let mut log = open_log(&directory);
    let entries = log.try_get_log_entries(..).await.unwrap();
    let log_ids: Vec<_> = entries.iter().map(|entry| entry.log_id).collect();
    let expected = [(1, 4), (1, 5), (1, 6), (2, 7)];
    assert_eq!(
        log_ids,
        expected.map(|(term, index)| create_entry(term, index).log_id)
    );
    assert_eq!(log.read_vote().await.unwrap(), Some(vote));
    let last_purged = log.get_log_state().await.unwrap().last_purged_log_id;
    assert_eq!(last_purged, Some(create_entry(1, 3).log_id));
}

/// A lying leader can commit an entry that crashes or blocks whoever applies it.
#[tokio::test]
async fn stored_commit_index_is_at_most_the_applied_one_and_never_falls() {
    let create_entry = |index| Entry::new_blank(log_id::<RaftTypes>(1, 1, index));
    let (directory, mut log, _) = TemporaryStores.build().await.unwrap();
    log.blocking_append((0..10).map(create_entry))
        .await
        .unwrap();
    drop(log);
    for (applied_index, expected_index) in [(4, 4), (2, 4), (8, 8), (20, 8)] {
        let mut log = open_log_at(&directory, applied_index);
        (log.save_committed(Some(create_entry(8).log_id)).await).unwrap();
        log.sync_applied().await.unwrap();
        drop(log);
        let stored = open_log(&directory).read_committed().await.unwrap();
        assert_eq!(stored, Some(create_entry(expected_index).log_id));
    }
}

/// After a failed sync, a record can be read from the page cache although the disk never got it.
/// Here a second link to the file stands for its blocks, which lose the record after the restart.
#[tokio::test]
async fn record_that_only_the_page_cache_held_is_durable_after_a_restart() {
    let (directory, mut log, _) = TemporaryStores.build().await.unwrap();
    let blocks = directory.path().join("blocks");
    fs::hard_link(directory.path().join("log"), &blocks).unwrap();
    let synced_bytes = fs::read(&blocks).unwrap();
    let vote = Vote::new(2, 1);
    log.save_vote(&vote).await.unwrap();
    drop(log);

    assert_eq!(open_log(&directory).read_vote().await.unwrap(), Some(vote));
    fs::write(blocks, synced_bytes).unwrap();
    assert_eq!(open_log(&directory).read_vote().await.unwrap(), Some(vote));
}

/// An unusable log would be set aside, and a record without the field would lose it at the next purge.
#[tokio::test]
async fn log_with_a_field_of_a_later_release_stops_the_node() {
    let (directory, ..) = TemporaryStores.build().await.unwrap();
    let path = directory.path().join("log");
    let record = RecordFile::read_payloads(&path).unwrap().remove(0);
    // Field 15 with the value 1.
    RecordFile::create(&path, &[[&record[..], &[15 << 3, 1]].concat()]).unwrap();
    match StoredLog::read(directory.path(), Digest::default()).err() {
        Some(OpenError::Failed(error)) => assert_eq!(
            error.to_string(),
            "this release does not know field 15 of Record"
        ),
        other => panic!("expected OpenError::Failed, found {other:?}"),
    }
}

#[tokio::test]
async fn entries_and_appends_are_limited_by_bytes() {
    let id = SubmissionId {
        bank: BankId(1),
        digest: Digest::default(),
    };
    // Each has 231 kB.
    let command = Command::Batch(SubmissionBatch {
        submissions: vec![id; 7_000],
        ..SubmissionBatch::default()
    });
    let entries = split_commands(vec![command; 40]);
    assert_eq!(
        Vec::from_iter(entries.iter().map(Vec::len)),
        [9, 9, 9, 9, 4]
    );

    let (_directory, mut log, _) = TemporaryStores.build().await.unwrap();
    let to_entry = |(commands, index)| Entry {
        log_id: log_id::<RaftTypes>(1, 1, index),
        payload: openraft::EntryPayload::Normal(CommandBatch::Current(commands)),
    };
    let entries: Vec<_> = entries.into_iter().zip(0..).map(to_entry).collect();
    log.blocking_append(entries).await.unwrap();
    assert_eq!(log.limited_get_log_entries(0, 5).await.unwrap().len(), 3);
}

#[tokio::test(start_paused = true)]
async fn value_is_constant_only_from_its_latest_change() {
    use tokio::time::{Duration, Instant, sleep};
    let consortium = Consortium::new(Digest::default(), Vec::new(), Vec::new(), 1);
    let applied = AppliedState::new(ClusterState::new(&consortium), 0);
    let change_limits = async {
        for (index, round_limit) in (1..).zip([Some(1), None, Some(1), Some(2)]) {
            sleep(Duration::from_secs(9)).await;
            let mut state = ClusterState::new(&consortium);
            state.round_limit = round_limit;
            applied.replace(index, state);
        }
    };
    let find_limit = |state: &ClusterState| state.round_limit.filter(|&limit| limit > 0);
    let (start, duration) = (Instant::now(), Duration::from_secs(10));
    let (limit, ()) = tokio::join!(
        applied.wait_for_constant(find_limit, duration),
        change_limits
    );
    assert_eq!((limit, start.elapsed().as_secs()), (2, 4 * 9 + 10));
}
