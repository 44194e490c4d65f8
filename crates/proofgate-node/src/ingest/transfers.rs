//! The transfers into this node, as its heartbeats report them.

use std::{
    collections::{HashMap, HashSet},
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
    time::Duration,
};

use parking_lot::Mutex;
use proofgate_core::{BankId, SubmissionId, closing::UploadProgress};
use proofgate_dataplane::body::{Origin, Transfer};

use crate::recent_event::RecentEvent;

/// An upload that has waited for the service for this long, plus the time to process its bytes at
/// `MIN_SERVICE_RATE` bytes per second, shows a backlog.
const BACKLOG_DELAY: Duration = Duration::from_millis(500);
const MIN_SERVICE_RATE: f64 = 50e6;

#[derive(Default)]
pub(super) struct Transfers {
    next_key: AtomicU64,
    completed_count: AtomicU64,
    /// The latest round in which each bank has sent a whole body.
    completed_rounds: Mutex<HashMap<BankId, u64>>,
    open: Mutex<HashMap<u64, ListedTransfer>>,
    /// The end of the latest transfer that has succeeded.
    pub last_success: RecentEvent,
}

pub(super) struct ListedTransfer {
    pub submission: SubmissionId,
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
        self.open.lock().remove(&key);
    }

    /// Returns the number of bodies in transit. One transfer of each has memory.
    pub fn count_open(&self) -> u32 {
        let ids: HashSet<_> = self.open.lock().values().map(|it| it.submission).collect();
        ids.len() as u32
    }

    /// Notes that `bank` has sent a whole body. It counts once per round, however often it repeats that.
    pub fn record_completion(&self, bank: BankId, round: u64) {
        if self.completed_rounds.lock().insert(bank, round) != Some(round) {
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
            uploads.push(UploadProgress {
                submission: listed.submission,
                received_bytes: sample.received_bytes,
                is_blocked: sample.is_blocked,
                idle_ms: sample.idle_ms,
            });
        }
        (uploads, has_backlog)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn repeated_upload_counts_once_per_bank_and_round() {
        let transfers = Transfers::default();
        for (bank, round, expected_count) in [(1, 1, 1), (1, 1, 1), (2, 1, 2), (1, 2, 3)] {
            transfers.record_completion(BankId(bank), round);
            assert_eq!(transfers.count_completed(), expected_count);
        }
    }
}
