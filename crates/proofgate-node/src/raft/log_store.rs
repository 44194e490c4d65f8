//! The Raft log. Readers use a copy in memory; one thread appends every change to a file, in order,
//! and commits all that are waiting with one sync.

use std::{
    collections::BTreeMap,
    fmt::Debug,
    io,
    ops::RangeBounds,
    path::{Path, PathBuf},
    sync::Arc,
    time::{Duration, Instant},
};

use bytes::Bytes;
use openraft::{
    EntryPayload, LogState, Membership, RaftLogReader,
    storage::{IOFlushed, RaftLogStorage},
};
use parking_lot::{Mutex, RwLock};
use proofgate_core::{
    Digest,
    protobuf::Message,
    timeouts::{SLOW_SYNC_DURATION, STALL_TIMEOUT},
};
use tokio::sync::{Notify, mpsc, oneshot, watch};

use super::{
    AppliedState, DiskOwner, LogId, RaftTypes, Vote,
    log_limit::measure_entries,
    log_record::{Change, Metadata, Record},
    log_v2,
    open_error::OpenError,
    record_file::RecordFile,
    types::{Entry, estimate_entry_bytes},
    write_claims::PeerClaims,
    write_counter::{DiskPosition, WriteCounter},
};
use crate::{failpoint, schema};

const FILE_NAME: &str = "log";
const FORMAT_VERSION: u8 = 3;
const QUEUE_CAPACITY: usize = 1_024;
/// One AppendEntries ends with the entry that reaches this size.
pub(super) const MAX_APPEND_BYTES: usize = 4 << 20;

struct Log {
    metadata: Metadata,
    entries: BTreeMap<u64, Entry>,
    /// The size of the entries in the file, which keeps truncated ones until the next purge.
    byte_count: usize,
    peer_claims: Arc<PeerClaims>,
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
    appended: Arc<Notify>,
    applied: Arc<AppliedState>,
    /// The hint of the file at the start. The state is behind it until Raft has replayed the log.
    initial_hint: Option<LogId>,
    activity: Arc<Mutex<WriterActivity>>,
    vote_writes: watch::Sender<VoteWrite>,
}

#[derive(Default)]
struct WriterActivity {
    /// The start of the write in progress.
    started_at: Option<Instant>,
    /// Whether both syncs of the latest write were slow. One alone may have met a short stall.
    was_slow: bool,
}

/// The latest write of the vote.
#[derive(Clone, Copy, Default)]
pub(super) struct VoteWrite {
    pub term: u64,
    /// `None` while it is in progress.
    pub duration: Option<Duration>,
}

/// The intact records of a log file that is not open for writing.
pub(super) struct StoredLog {
    path: PathBuf,
    payloads: Vec<Bytes>,
    log: Log,
}

impl StoredLog {
    pub fn read(directory: &Path, cluster_id: Digest) -> Result<Self, OpenError> {
        let path = directory.join(FILE_NAME);
        let payloads = RecordFile::read_payloads(&path)?;
        let log = replay_records(&payloads)?;
        if log.metadata.cluster_id != cluster_id {
            return Err(anyhow::anyhow!(
                "it belongs to cluster {}, and the consortium file names cluster {cluster_id}",
                log.metadata.cluster_id
            )
            .into());
        }
        Ok(Self {
            path,
            payloads,
            log,
        })
    }

    pub fn get_metadata(&self) -> &Metadata {
        &self.log.metadata
    }

    pub fn get_last_log_id(&self) -> Option<LogId> {
        self.log.get_last_log_id()
    }

    pub fn find_last_membership(&self) -> Option<&Membership<u64, DiskOwner>> {
        let mut entries = self.log.entries.values().rev();
        entries.find_map(|entry| match &entry.payload {
            EntryPayload::Membership(membership) => Some(membership),
            _ => None,
        })
    }

    /// Lists the commands of `task`, where `None` is the default task, in all entries, committed or not.
    pub fn list_commands(
        &self,
        task: Option<proofgate_core::TaskId>,
    ) -> impl Iterator<Item = &proofgate_core::state::Command> {
        (self.log.entries.values()).flat_map(move |entry| match &entry.payload {
            EntryPayload::Normal(batch) => batch.get_commands(task),
            _ => &[],
        })
    }

    /// Opens the log for writing. It must hold every write that `counter` has counted.
    pub fn open(
        self,
        counter: Arc<WriteCounter>,
        applied: Arc<AppliedState>,
    ) -> io::Result<LogStore> {
        let file = RecordFile::reopen(&self.path, &self.payloads)?;
        let metadata = self.log.metadata.clone();
        // The log is ahead after a crash between the two syncs, and Raft may acknowledge all that it finds.
        counter.store_count(metadata.position.write_count)?;
        let (writes, receiver) = mpsc::channel(QUEUE_CAPACITY);
        let activity = Arc::<Mutex<WriterActivity>>::default();
        let (writer_activity, claims) = (activity.clone(), self.log.peer_claims.clone());
        std::thread::Builder::new()
            .name("raft-log".into())
            .spawn(move || {
                run_writer(
                    file,
                    metadata,
                    (&counter, &claims),
                    receiver,
                    &writer_activity,
                )
            })?;
        Ok(LogStore {
            initial_hint: self.log.metadata.committed,
            applied,
            log: Arc::new(RwLock::new(self.log)),
            writes,
            appended: Arc::default(),
            activity,
            vote_writes: watch::Sender::default(),
        })
    }
}

impl Log {
    fn get_last_log_id(&self) -> Option<LogId> {
        let last_entry = self.entries.values().next_back();
        last_entry
            .map(|entry| entry.log_id)
            .or(self.metadata.last_purged)
    }
}

impl LogStore {
    pub(super) fn create(directory: &Path, cluster_id: Digest, raft_id: u64) -> io::Result<()> {
        let metadata = Metadata {
            cluster_id,
            position: DiskPosition {
                raft_id,
                write_count: 1,
            },
            vote: None,
            committed: None,
            last_purged: None,
        };
        let record = Record {
            metadata,
            changes: Vec::new(),
            peer_claims: Vec::new(),
        };
        let payload = schema::Record::encode_versioned(FORMAT_VERSION, &record);
        RecordFile::create(&directory.join(FILE_NAME), &[payload]).map(drop)
    }

    /// Returns whether the latest write was slow, or the current one hangs.
    pub(super) fn is_slow(&self) -> bool {
        self.get_write_age() > STALL_TIMEOUT || self.activity.lock().was_slow
    }

    /// Returns the time for which the write in progress has lasted, or zero.
    pub(super) fn get_write_age(&self) -> Duration {
        (self.activity.lock().started_at).map_or(Duration::ZERO, |start| start.elapsed())
    }

    pub(super) fn get_peer_claims(&self) -> Arc<PeerClaims> {
        self.log.read().peer_claims.clone()
    }

    pub(super) fn subscribe_to_vote_writes(&self) -> watch::Receiver<VoteWrite> {
        self.vote_writes.subscribe()
    }

    /// Waits until the log reaches `index`, durably or not.
    pub(super) async fn wait_for_index(&self, index: u64) {
        loop {
            let appended = self.appended.notified();
            if (self.log.read().get_last_log_id()).is_some_and(|last| last.index >= index) {
                return;
            }
            appended.await;
        }
    }

    pub(super) fn get_byte_count(&self) -> usize {
        self.log.read().byte_count
    }

    /// Waits until the log has more than `byte_count` bytes.
    pub(super) async fn wait_for_byte_count(&self, byte_count: usize) {
        loop {
            let appended = self.appended.notified();
            if self.get_byte_count() > byte_count {
                return;
            }
            appended.await;
        }
    }

    /// Makes the latest applied index durable, which otherwise waits for the next change.
    pub(super) async fn sync_applied(&self) -> io::Result<()> {
        self.write_change(Change::Append(Vec::new())).await
    }

    /// Returns the last entry that is committed and applied. A start replays the log up to the stored one, so it
    /// never reaches an entry with which a lying leader has crashed or blocked this coordinator.
    fn find_hint(&self) -> Option<LogId> {
        let log = self.log.read();
        let committed = log.metadata.committed?;
        match self.applied.get_index() {
            index if index >= committed.index => Some(committed),
            index => {
                let entry = log.entries.get(&index);
                entry.map(|entry| entry.log_id).max(self.initial_hint)
            }
        }
    }

    async fn queue_change(
        &self,
        change: Change,
        on_durable: impl FnOnce(io::Result<()>) + Send + 'static,
    ) -> io::Result<()> {
        let (timer, start) = (self.applied.commit_timer.clone(), Instant::now());
        let on_durable = move |result| {
            timer.record_completion(start);
            on_durable(result);
        };
        let write = Write {
            change,
            committed: self.find_hint(),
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

pub(super) fn decode_record(payload: &Bytes) -> Result<Record, OpenError> {
    Ok(match payload.first() {
        Some(&log_v2::FORMAT_VERSION) => log_v2::decode_record(payload)?,
        _ => schema::Record::decode_versioned(FORMAT_VERSION, payload.clone())?,
    })
}

fn replay_records(payloads: &[Bytes]) -> Result<Log, OpenError> {
    let (mut metadata, mut entries, mut byte_count) = (None, BTreeMap::new(), 0);
    let peer_claims = Arc::<PeerClaims>::default();
    for payload in payloads {
        let record = decode_record(payload)?;
        metadata = Some(record.metadata);
        (record.peer_claims.into_iter())
            .for_each(|(id, claim)| peer_claims.lock().record_claim(id, claim));
        for change in record.changes {
            match change {
                // A purge is always the first change in its file.
                Change::Append(added) | Change::Purge(_, added) => {
                    byte_count += measure_entries(&added);
                    entries.extend(added.into_iter().map(|entry| (entry.log_id.index, entry)))
                }
                Change::Truncate(first_index) => drop(entries.split_off(&first_index)),
                Change::SaveVote(_) => {}
            }
        }
    }
    let metadata = metadata.ok_or_else(|| OpenError::Unusable("it has no intact record".into()))?;
    Ok(Log {
        metadata,
        entries,
        byte_count,
        peer_claims,
    })
}

/// Ends at the first failure: after a failed sync, the state of the file is unknown.
fn run_writer(
    mut file: RecordFile,
    metadata: Metadata,
    (counter, peer_claims): (&WriteCounter, &PeerClaims),
    mut receiver: mpsc::Receiver<Write>,
    activity: &Mutex<WriterActivity>,
) {
    let mut record = Record {
        metadata,
        changes: Vec::new(),
        peer_claims: Vec::new(),
    };
    let (mut writes, mut callbacks) = (Vec::new(), Vec::new());
    while receiver.blocking_recv_many(&mut writes, QUEUE_CAPACITY) > 0 {
        for write in writes.drain(..) {
            record.add_change(write.change, write.committed);
            callbacks.push(write.on_durable);
        }
        record.peer_claims = peer_claims.lock().list_current();
        let start = Instant::now();
        activity.lock().started_at = Some(start);
        let result = record.commit(&mut file);
        let log_duration = start.elapsed();
        let result =
            result.and_then(|()| counter.store_count(record.metadata.position.write_count));
        let shorter_duration = log_duration.min(start.elapsed() - log_duration);
        *activity.lock() = WriterActivity {
            started_at: None,
            was_slow: shorter_duration > SLOW_SYNC_DURATION,
        };
        for on_durable in callbacks.drain(..) {
            on_durable(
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

impl Record {
    fn add_change(&mut self, change: Change, committed: Option<LogId>) {
        self.metadata.committed = committed;
        match change {
            Change::SaveVote(vote) => self.metadata.vote = Some(vote),
            Change::Purge(log_id, _) => {
                self.metadata.last_purged = Some(log_id);
                self.changes.clear();
            }
            Change::Append(_) | Change::Truncate(_) => {}
        }
        self.changes.push(change);
    }

    /// Makes the changes durable, and starts the next record.
    fn commit(&mut self, file: &mut RecordFile) -> io::Result<()> {
        failpoint::check_disk_space("log_write")?;
        self.metadata.position.write_count += 1;
        let payload = schema::Record::encode_versioned(FORMAT_VERSION, self);
        match std::mem::take(&mut self.changes).first() {
            Some(Change::Purge(..)) => file.replace(&payload),
            _ => file.append(&payload),
        }
    }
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
        let mut byte_count = 0;
        let within_limit = log
            .entries
            .range(start..end)
            .map(|(_, entry)| entry)
            .take_while(|entry| {
                let has_room = byte_count < MAX_APPEND_BYTES;
                byte_count += estimate_entry_bytes(entry);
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
        Ok(LogState {
            last_purged_log_id: log.metadata.last_purged,
            last_log_id: log.get_last_log_id(),
        })
    }

    async fn get_log_reader(&mut self) -> Self {
        self.clone()
    }

    async fn save_vote(&mut self, vote: &Vote) -> io::Result<()> {
        let (term, start) = (vote.leader_id.term, Instant::now());
        let report_write = |duration| self.vote_writes.send_replace(VoteWrite { term, duration });
        report_write(None);
        self.write_change(Change::SaveVote(*vote)).await?;
        report_write(Some(start.elapsed()));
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
        let byte_count = measure_entries(&entries);
        {
            let mut log = self.log.write();
            (log.entries).extend((entries.iter()).map(|entry| (entry.log_id.index, entry.clone())));
            log.byte_count += byte_count;
        }
        self.appended.notify_waiters();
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
        let remaining = {
            let mut log = self.log.write();
            log.entries = log.entries.split_off(&(log_id.index + 1));
            log.metadata.last_purged = Some(log_id);
            let remaining = Vec::from_iter(log.entries.values().cloned());
            log.byte_count = measure_entries(&remaining);
            remaining
        };
        // A purge that a crash undoes is repeated, and a failure surfaces at the next write.
        self.queue_change(Change::Purge(log_id, remaining), drop)
            .await
    }
}
