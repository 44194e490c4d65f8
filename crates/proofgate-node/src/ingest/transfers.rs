//! The transfers into this node, as its heartbeats report them.

use std::{
    cmp::Reverse,
    collections::{HashMap, HashSet},
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
    time::Duration,
};

use futures::future::{BoxFuture, Shared};
use parking_lot::Mutex;
use proofgate_core::{
    BankId, LatestRounds, RoundId, SubmissionId, TaskId, closing::UploadProgress,
    state::MAX_ATTEMPTS,
};
use proofgate_dataplane::body::{Origin, Transfer};
use proofgate_proto::upload::UploadStatus;
use proofgate_transport::Status;

use crate::recent_event::RecentEvent;

/// An upload that has waited for the service for this long, plus the time to process its bytes at
/// `MIN_SERVICE_RATE` bytes per second, shows a backlog.
const BACKLOG_DELAY: Duration = Duration::from_millis(500);
const MIN_SERVICE_RATE: f64 = 50e6;

/// The result of the task that stores, copies and logs a whole body.
pub(super) type Completion = Shared<BoxFuture<'static, Result<UploadStatus, Status>>>;

#[derive(Default)]
pub(super) struct Transfers {
    /// The bodies from banks that are whole, each with the key of the transfer that completes it.
    completions: Mutex<HashMap<SubmissionId, (u64, Completion)>>,
    next_key: AtomicU64,
    completed_count: AtomicU64,
    /// The latest round in which each bank has sent a whole body.
    completed_banks: Mutex<LatestRounds<HashSet<BankId>>>,
    open: Mutex<HashMap<u64, ListedTransfer>>,
    /// The end of the latest transfer that has succeeded.
    pub last_success: RecentEvent,
}

pub(super) struct ListedTransfer {
    pub submission: SubmissionId,
    pub task: TaskId,
    pub origin: Origin,
    pub transfer: Arc<Transfer>,
}

impl Transfers {
    /// Lists `transfer`, and returns its key.
    pub fn add_transfer(&self, transfer: ListedTransfer) -> u64 {
        let key = self.next_key.fetch_add(1, Relaxed);
        self.open.lock().insert(key, transfer);
        key
    }

    pub fn remove_transfer(&self, key: u64) {
        let listed = self.open.lock().remove(&key);
        let mut completions = self.completions.lock();
        if let Some(id) = listed.map(|it| it.submission)
            && completions.get(&id).is_some_and(|it| it.0 == key)
        {
            completions.remove(&id);
        }
    }

    /// Lets later uploads of `id` wait for `completion`, while the transfer with `key` is listed.
    pub fn add_completion(&self, id: SubmissionId, key: u64, completion: Completion) {
        self.completions.lock().insert(id, (key, completion));
    }

    pub fn find_completion(&self, id: SubmissionId) -> Option<Completion> {
        Some(self.completions.lock().get(&id)?.1.clone())
    }

    pub fn count_calls(&self) -> usize {
        self.open.lock().len()
    }

    /// Returns the number of bodies in transit. One transfer of each has memory.
    pub fn count_open(&self) -> u32 {
        let ids: HashSet<_> = self.open.lock().values().map(|it| it.submission).collect();
        ids.len() as u32
    }

    /// Notes that `bank` has sent a whole body. It counts once per round, however often it repeats that.
    pub fn record_completion(&self, bank: BankId, round: RoundId) {
        let mut rounds = self.completed_banks.lock();
        if (rounds.get_or_create(round, HashSet::new)).is_some_and(|banks| banks.insert(bank)) {
            self.completed_count.fetch_add(1, Relaxed);
        }
    }

    pub fn count_completed(&self) -> u64 {
        self.completed_count.load(Relaxed)
    }

    /// Returns the progress of each bank's upload since the previous call, and whether any shows a backlog.
    pub fn sample_uploads(&self) -> (Vec<UploadProgress>, bool) {
        let (mut uploads, mut has_backlog) = (Vec::new(), false);
        let open = self.open.lock();
        for listed in open.values().filter(|it| it.origin == Origin::Bank) {
            let sample = listed.transfer.take_sample();
            let work_time =
                Duration::from_secs_f64(sample.received_bytes as f64 / MIN_SERVICE_RATE);
            has_backlog |= sample.service_delay > BACKLOG_DELAY + work_time;
            let progress = UploadProgress {
                submission: listed.submission,
                received_bytes: sample.received_bytes,
                is_blocked: sample.is_blocked,
                idle_ms: sample.idle_ms,
            };
            uploads.push((listed.task, progress));
        }
        drop(open);
        (select_uploads(uploads), has_backlog)
    }
}

/// Keeps the furthest upload of each body, and as many bodies as a bank may have in each task.
fn select_uploads(mut uploads: Vec<(TaskId, UploadProgress)>) -> Vec<UploadProgress> {
    let get_sender = |(task, upload): &(TaskId, UploadProgress)| (upload.submission.bank, *task);
    uploads.sort_unstable_by_key(|it| (get_sender(it), Reverse(it.1.received_bytes), it.1.idle_ms));
    let mut ids = HashSet::new();
    uploads.retain(|it| ids.insert(it.1.submission));
    let by_sender = uploads.chunk_by(|first, second| get_sender(first) == get_sender(second));
    let selected = by_sender.flat_map(|it| it.iter().take(MAX_ATTEMPTS as usize));
    selected.map(|it| it.1).collect()
}

#[cfg(test)]
mod tests {
    use proofgate_core::Digest;

    use super::*;

    #[test]
    fn heartbeat_lists_the_furthest_upload_of_three_bodies_per_bank_and_task() {
        let create_upload = |(bank, byte, received_bytes)| UploadProgress {
            submission: SubmissionId {
                bank: BankId(bank),
                digest: Digest([byte; 32]),
            },
            received_bytes,
            is_blocked: false,
            idle_ms: 0,
        };
        let uploads = [
            (1, 1, 8),
            (2, 1, 0),
            (1, 1, 9),
            (1, 2, 5),
            (1, 3, 6),
            (1, 4, 7),
        ];
        let expected = [(1, 1, 9), (1, 4, 7), (1, 3, 6), (2, 1, 0)].map(create_upload);
        let in_one_task = uploads.map(|it| (TaskId::default(), create_upload(it)));
        assert_eq!(select_uploads(in_one_task.into()), expected);
        let in_own_tasks = uploads.map(|it| (TaskId([it.1; 32]), create_upload(it)));
        assert_eq!(select_uploads(in_own_tasks.into()).len(), 5);
    }

    #[test]
    fn repeated_upload_counts_once_per_bank_and_round() {
        let transfers = Transfers::default();
        for (bank, round, expected_count) in [(1, 1, 1), (1, 1, 1), (2, 1, 2), (1, 2, 3)] {
            transfers.record_completion(
                BankId(bank),
                proofgate_core::TaskId::default().to_round(round),
            );
            assert_eq!(transfers.count_completed(), expected_count);
        }
    }
}
