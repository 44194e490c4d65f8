//! The Raft log. Readers use a copy in memory; one thread writes every change to redb, in order,
//! and commits all that are waiting at once.

use std::{collections::BTreeMap, fmt::Debug, io, ops::RangeBounds, path::Path, sync::Arc};

use openraft::{
    EntryPayload, LogState, RaftLogReader,
    storage::{IOFlushed, RaftLogStorage},
};
use parking_lot::RwLock;
use proofgate_core::{Digest, encoding};
use redb::{Database, ReadableDatabase, ReadableTable, TableDefinition};
use serde::{Deserialize, Serialize};
use tokio::sync::{mpsc, oneshot};

use super::{
    Entry, LogId, OpenError, RaftTypes, Vote,
    write_counter::{DiskPosition, WriteCounter},
};
use crate::{failpoint, files::sync_parent};

const FILE_NAME: &str = "log.redb";
const FORMAT_VERSION: u8 = 1;
const ENTRIES: TableDefinition<u64, &[u8]> = TableDefinition::new("entries");
const METADATA: TableDefinition<(), &[u8]> = TableDefinition::new("metadata");
const CACHE_BYTES: usize = 16 << 20;
const QUEUE_CAPACITY: usize = 1_024;
/// One AppendEntries carries about this many commands at most, which bounds its size.
const MAX_REPLICATED_COMMANDS: usize = 512;

#[derive(Clone, Debug, Serialize, Deserialize)]
struct Metadata {
    cluster_id: Digest,
    position: DiskPosition,
    vote: Option<Vote>,
    /// A hint that is stored with the next commit.
    committed: Option<LogId>,
    last_purged: Option<LogId>,
}

struct Log {
    metadata: Metadata,
    entries: BTreeMap<u64, Entry>,
}

enum Change {
    Append(Vec<Entry>),
    SaveVote(Vote),
    /// Removes the entries from this index on.
    Truncate(u64),
    Purge(LogId),
}

struct Write {
    change: Change,
    committed: Option<LogId>,
    on_durable: Box<dyn FnOnce(io::Result<()>) + Send>,
}

#[derive(Clone)]
pub(crate) struct LogStore {
    log: Arc<RwLock<Log>>,
    writes: mpsc::Sender<Write>,
}

impl LogStore {
    pub(super) fn create(directory: &Path, cluster_id: Digest, raft_id: u64) -> anyhow::Result<()> {
        let path = directory.join(FILE_NAME);
        let position = DiskPosition {
            raft_id,
            write_count: 0,
        };
        let mut metadata = Metadata {
            cluster_id,
            position,
            vote: None,
            committed: None,
            last_purged: None,
        };
        commit_writes(&Database::create(&path)?, &mut metadata, &[])?;
        Ok(sync_parent(&path)?)
    }

    /// Opens the log, and checks that it holds every write that `counter` has counted.
    pub(super) fn open(
        directory: &Path,
        cluster_id: Digest,
        counter: Arc<WriteCounter>,
    ) -> Result<Self, OpenError> {
        let database = Database::builder()
            .set_cache_size(CACHE_BYTES)
            .set_check_integrity_on_open(true)
            .open(directory.join(FILE_NAME))
            .map_err(classify_error)?;
        let log = read_log(&database)?;
        let (found, expected) = (
            log.metadata.position,
            DiskPosition {
                raft_id: counter.raft_id,
                write_count: counter.get_count(),
            },
        );
        if log.metadata.cluster_id != cluster_id {
            return Err(anyhow::anyhow!(
                "it belongs to cluster {}, and the consortium file names cluster {cluster_id}",
                log.metadata.cluster_id
            )
            .into());
        }
        if found.raft_id != expected.raft_id || found.write_count < expected.write_count {
            return Err(OpenError::Unusable(format!(
                "it is at {found:?}, and the write counter is at {expected:?}"
            )));
        }
        // The log is ahead after a crash between the two syncs, and Raft may acknowledge all that it finds.
        counter.store_count(found.write_count)?;
        let (writes, receiver) = mpsc::channel(QUEUE_CAPACITY);
        let metadata = log.metadata.clone();
        std::thread::Builder::new()
            .name("raft-log".into())
            .spawn(move || run_writer(&database, metadata, &counter, receiver))?;
        Ok(Self {
            log: Arc::new(RwLock::new(log)),
            writes,
        })
    }

    pub(super) fn get_last_purged(&self) -> Option<LogId> {
        self.log.read().metadata.last_purged
    }

    async fn queue_change(
        &self,
        change: Change,
        on_durable: impl FnOnce(io::Result<()>) + Send + 'static,
    ) -> io::Result<()> {
        let committed = self.log.read().metadata.committed;
        let write = Write {
            change,
            committed,
            on_durable: Box::new(on_durable),
        };
        self.writes
            .send(write)
            .await
            .map_err(|_| io::Error::other("an earlier write to the log failed"))
    }

    async fn write_change(&self, change: Change) -> io::Result<()> {
        let (sender, durable) = oneshot::channel();
        self.queue_change(change, |result| _ = sender.send(result))
            .await?;
        durable.await.map_err(io::Error::other)?
    }
}

fn classify_error(error: impl Into<redb::Error>) -> OpenError {
    match error.into() {
        redb::Error::Io(error) => error.into(),
        error @ (redb::Error::Corrupted(_) | redb::Error::TableDoesNotExist(_)) => {
            OpenError::Unusable(error.to_string())
        }
        error => OpenError::Failed(error.into()),
    }
}

fn read_log(database: &Database) -> Result<Log, OpenError> {
    let transaction = database.begin_read().map_err(classify_error)?;
    let table = transaction.open_table(METADATA).map_err(classify_error)?;
    let metadata = table.get(()).map_err(classify_error)?;
    let metadata = metadata.ok_or_else(|| OpenError::Unusable("it has no metadata".into()))?;
    let mut log = Log {
        metadata: encoding::decode_versioned(FORMAT_VERSION, metadata.value())?,
        entries: BTreeMap::new(),
    };
    for row in transaction
        .open_table(ENTRIES)
        .map_err(classify_error)?
        .iter()
        .map_err(classify_error)?
    {
        let (index, entry) = row.map_err(classify_error)?;
        log.entries.insert(
            index.value(),
            encoding::decode_versioned(FORMAT_VERSION, entry.value())?,
        );
    }
    Ok(log)
}

/// Ends at the first failure: after a failed sync, the state of the file is unknown.
fn run_writer(
    database: &Database,
    mut metadata: Metadata,
    counter: &WriteCounter,
    mut receiver: mpsc::Receiver<Write>,
) {
    let mut writes = Vec::new();
    while receiver.blocking_recv_many(&mut writes, QUEUE_CAPACITY) > 0 {
        let result = commit_writes(database, &mut metadata, &writes)
            .and_then(|()| Ok(counter.store_count(metadata.position.write_count)?));
        for write in writes.drain(..) {
            (write.on_durable)(
                result
                    .as_ref()
                    .copied()
                    .map_err(|error| io::Error::other(format!("cannot write the log: {error}"))),
            );
        }
        if result.is_err() {
            return;
        }
    }
}

/// One sync suffices: if redb falls back to the previous commit, the write counter shows it.
fn commit_writes(
    database: &Database,
    metadata: &mut Metadata,
    writes: &[Write],
) -> Result<(), redb::Error> {
    failpoint::check_disk_space("log_write")?;
    let transaction = database.begin_write()?;
    let mut table = transaction.open_table(ENTRIES)?;
    for write in writes {
        metadata.committed = write.committed;
        match &write.change {
            Change::Append(entries) => {
                for entry in entries {
                    table.insert(
                        entry.log_id.index,
                        encoding::encode_versioned(FORMAT_VERSION, entry).as_slice(),
                    )?;
                }
            }
            Change::SaveVote(vote) => metadata.vote = Some(*vote),
            Change::Truncate(first_index) => table.retain_in(*first_index.., |_, _| false)?,
            Change::Purge(log_id) => {
                table.retain_in(..=log_id.index, |_, _| false)?;
                metadata.last_purged = Some(*log_id);
            }
        }
    }
    drop(table);
    metadata.position.write_count += 1;
    transaction.open_table(METADATA)?.insert(
        (),
        encoding::encode_versioned(FORMAT_VERSION, metadata).as_slice(),
    )?;
    Ok(transaction.commit()?)
}

impl RaftLogReader<RaftTypes> for LogStore {
    async fn try_get_log_entries<R: RangeBounds<u64> + Clone + Debug + Send>(
        &mut self,
        range: R,
    ) -> io::Result<Vec<Entry>> {
        Ok(self
            .log
            .read()
            .entries
            .range(range)
            .map(|(_, entry)| entry.clone())
            .collect())
    }

    async fn limited_get_log_entries(&mut self, start: u64, end: u64) -> io::Result<Vec<Entry>> {
        let log = self.log.read();
        let mut command_count = 0;
        let within_limit = log
            .entries
            .range(start..end)
            .map(|(_, entry)| entry)
            .take_while(|entry| {
                let has_room = command_count < MAX_REPLICATED_COMMANDS;
                if let EntryPayload::Normal(batch) = &entry.payload {
                    command_count += batch.0.len();
                }
                has_room
            });
        Ok(within_limit.cloned().collect())
    }

    async fn read_vote(&mut self) -> io::Result<Option<Vote>> {
        Ok(self.log.read().metadata.vote)
    }
}

impl RaftLogStorage<RaftTypes> for LogStore {
    type LogReader = Self;

    async fn get_log_state(&mut self) -> io::Result<LogState<RaftTypes>> {
        let log = self.log.read();
        let last_purged_log_id = log.metadata.last_purged;
        let last_log_id = log
            .entries
            .last_key_value()
            .map(|(_, entry)| entry.log_id)
            .or(last_purged_log_id);
        Ok(LogState {
            last_purged_log_id,
            last_log_id,
        })
    }

    async fn get_log_reader(&mut self) -> Self {
        self.clone()
    }

    async fn save_vote(&mut self, vote: &Vote) -> io::Result<()> {
        self.write_change(Change::SaveVote(*vote)).await?;
        self.log.write().metadata.vote = Some(*vote);
        Ok(())
    }

    async fn save_committed(&mut self, committed: Option<LogId>) -> io::Result<()> {
        let mut log = self.log.write();
        // A snapshot commits entries that the log does not hold; the hint must stay replayable.
        if committed.is_none_or(|log_id| {
            log.entries
                .get(&log_id.index)
                .is_some_and(|entry| entry.log_id == log_id)
        }) {
            log.metadata.committed = committed;
        }
        Ok(())
    }

    async fn read_committed(&mut self) -> io::Result<Option<LogId>> {
        Ok(self.log.read().metadata.committed)
    }

    async fn append<I: IntoIterator<Item = Entry> + Send>(
        &mut self,
        entries: I,
        callback: IOFlushed<RaftTypes>,
    ) -> io::Result<()> {
        let entries: Vec<_> = entries.into_iter().collect();
        self.log.write().entries.extend(
            entries
                .iter()
                .map(|entry| (entry.log_id.index, entry.clone())),
        );
        self.queue_change(Change::Append(entries), |result| {
            callback.io_completed(result)
        })
        .await
    }

    async fn truncate_after(&mut self, last_log_id: Option<LogId>) -> io::Result<()> {
        let first_index = last_log_id.map_or(0, |log_id| log_id.index + 1);
        self.log.write().entries.split_off(&first_index);
        self.write_change(Change::Truncate(first_index)).await
    }

    async fn purge(&mut self, log_id: LogId) -> io::Result<()> {
        {
            let mut log = self.log.write();
            log.entries = log.entries.split_off(&(log_id.index + 1));
            log.metadata.last_purged = Some(log_id);
        }
        // A purge that a crash undoes is repeated, and a failure surfaces at the next write.
        self.queue_change(Change::Purge(log_id), drop).await
    }
}
