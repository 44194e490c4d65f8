//! What all rounds of a store share: memory, the queue of disk operations, and their observer.

use std::{io, sync::Arc, time::Duration};

use parking_lot::Mutex;
use proofgate_transport::Status;
use tokio::{sync::Semaphore, time::Instant};

use super::budget::Budget;
use crate::run_blocking;

/// Enough to keep a network disk busy, without a thread for every transfer.
const MAX_CONCURRENT_WRITES: usize = 32;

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
    writers: Arc<Semaphore>,
    activity: Arc<Mutex<Activity>>,
}

struct Activity {
    operation_count: usize,
    /// When an operation last completed, or the queue stopped being empty.
    advanced_at: Instant,
    /// The longest operation since [`DiskQueue::take_write_time`].
    longest_operation: Duration,
}

/// One operation in a [`DiskQueue`], and its start.
pub(super) struct OperationGuard(Arc<Mutex<Activity>>, Instant);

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
    pub fn new() -> Self {
        let activity = Activity {
            operation_count: 0,
            advanced_at: Instant::now(),
            longest_operation: Duration::ZERO,
        };
        Self {
            writers: Arc::new(Semaphore::new(MAX_CONCURRENT_WRITES)),
            activity: Arc::new(Mutex::new(activity)),
        }
    }

    pub fn begin_operation(&self) -> OperationGuard {
        let (mut activity, now) = (self.activity.lock(), Instant::now());
        if activity.operation_count == 0 {
            activity.advanced_at = now;
        }
        activity.operation_count += 1;
        OperationGuard(self.activity.clone(), now)
    }

    /// Returns the time for which operations have been waiting and none has completed.
    pub fn get_stall_time(&self) -> Duration {
        let activity = self.activity.lock();
        activity.advanced_at.elapsed() * u32::from(activity.operation_count > 0)
    }

    /// Returns the longest duration of an operation since the previous call.
    pub fn take_write_time(&self) -> Duration {
        let longest = std::mem::take(&mut self.activity.lock().longest_operation);
        longest.max(self.get_stall_time())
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
        activity.operation_count -= 1;
        activity.advanced_at = Instant::now();
        activity.longest_operation = activity.longest_operation.max(self.1.elapsed());
    }
}
