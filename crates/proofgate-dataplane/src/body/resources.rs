//! What all rounds of a store share: memory, the queue of disk operations, and their observer.

use std::{io, sync::Arc, time::Duration};

use parking_lot::Mutex;
use proofgate_transport::Status;
use tokio::{sync::Semaphore, time::Instant};

use super::budget::Budget;
use crate::run_blocking;

/// Enough to keep a network disk busy, without a thread for every transfer.
pub(super) const MAX_CONCURRENT_WRITES: usize = 32;

/// After a failed write or read, the node gets no new bodies for this long.
pub(super) const DISK_ERROR_WINDOW: Duration = Duration::from_secs(5);

/// A disk that has work and completes none for this long is stalled.
pub(super) const DISK_STALL_TIMEOUT: Duration = Duration::from_millis(750);

/// A disk that has been stalled for this long hangs, and counts as failing.
pub(super) const DISK_HANG_TIMEOUT: Duration = Duration::from_secs(3);

/// The write rate is averaged over this time.
pub(super) const RATE_TIME_CONSTANT: Duration = Duration::from_secs(1);

/// What the store needs of the node that runs it.
pub trait StoreObserver: Send + Sync {
    /// Tells the operator of a fault.
    fn raise_alarm(&self, kind: &'static str, message: String);

    /// Lets a test fail the read, the write or the sync that `step` names.
    fn inject_fault(&self, step: &'static str) -> io::Result<()>;

    /// Returns the free space that bodies must leave on the disk.
    fn get_reserved_bytes(&self) -> u64 {
        0
    }
}

/// What all rounds share.
pub(super) struct Resources {
    pub budget: Arc<Budget>,
    pub disk: DiskQueue,
    pub observer: Arc<dyn StoreObserver>,
    pub(super) failed_at: Mutex<Option<Instant>>,
    /// The written bytes, which decay with [`RATE_TIME_CONSTANT`], as of a time.
    pub(super) recent_bytes: Mutex<(f64, Instant)>,
}

/// The writes and commits that are in progress.
pub(super) struct DiskQueue {
    pub(super) writers: Arc<Semaphore>,
    /// Their number, and when one last completed or the queue stopped being empty.
    pub(super) activity: Arc<Mutex<(usize, Instant)>>,
}

/// One operation in a [`DiskQueue`].
pub(super) struct OperationGuard(Arc<Mutex<(usize, Instant)>>);

impl Resources {
    /// Returns the recent bytes, with `byte_count`.
    pub fn add_written_bytes(&self, byte_count: usize) -> f64 {
        let (recent_bytes, counted_at) = &mut *self.recent_bytes.lock();
        let now = Instant::now();
        let age = (now - std::mem::replace(counted_at, now)).div_duration_f64(RATE_TIME_CONSTANT);
        *recent_bytes = *recent_bytes * (-age).exp() + byte_count as f64;
        *recent_bytes
    }

    pub fn record_disk_failure(&self) {
        *self.failed_at.lock() = Some(Instant::now());
    }

    pub fn report_disk_error(&self, error: &io::Error) -> Status {
        self.record_disk_failure();
        let message = format!("cannot write to the body store: {error}");
        self.observer.raise_alarm("disk_error", message.clone());
        Status::unavailable(message)
    }
}

impl DiskQueue {
    pub fn begin_operation(&self) -> OperationGuard {
        let (operation_count, advanced_at) = &mut *self.activity.lock();
        if *operation_count == 0 {
            *advanced_at = Instant::now();
        }
        *operation_count += 1;
        OperationGuard(self.activity.clone())
    }

    /// Runs `write` on a blocking thread once it has a permit. It counts until it returns, even if the caller has left.
    pub async fn run_write<T: Send + 'static>(
        &self,
        write: impl FnOnce() -> T + Send + 'static,
    ) -> T {
        // Only running writes hold the permits. A caller that leaves while it waits for one is no progress.
        let permit = self.writers.clone().acquire_owned().await;
        let operation = self.begin_operation();
        run_blocking(move || {
            let _guards = (operation, permit);
            write()
        })
        .await
    }
}

impl Drop for OperationGuard {
    fn drop(&mut self) {
        let mut activity = self.0.lock();
        *activity = (activity.0 - 1, Instant::now());
    }
}
