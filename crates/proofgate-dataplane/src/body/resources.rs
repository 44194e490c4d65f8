//! What all rounds of a store share: memory, measurements, and their observer.

use std::{
    io,
    path::Path,
    sync::{Arc, atomic::AtomicU64},
    time::Duration,
};

use parking_lot::Mutex;
use tokio::time::Instant;

use crate::pages::PagePool;

/// The write rate is averaged over this time.
const RATE_TIME_CONSTANT: Duration = Duration::from_secs(1);

/// What the store needs of the node that runs it.
pub trait StoreObserver: Send + Sync {
    /// Tells the operator of a fault.
    fn raise_alarm(&self, kind: &'static str, message: String);

    /// Lets a test fail the read, the write or the sync that `step` names.
    fn inject_fault(&self, step: &'static str) -> io::Result<()>;

    /// Returns the free space that spilled bodies and retained proofs must leave on the disk.
    fn get_reserved_bytes(&self) -> u64;
}

/// What all rounds share.
pub(super) struct Resources {
    pub pool: Arc<PagePool>,
    pub observer: Arc<dyn StoreObserver>,
    /// The longest wait of a transfer for the disk, since the latest sample.
    pub longest_wait: Mutex<Duration>,
    /// The bytes of retained proofs that were synced before their bodies counted as stored.
    pub synced_bytes: AtomicU64,
    /// The received bytes, which decay with [`RATE_TIME_CONSTANT`], as of a time.
    recent_bytes: Mutex<(f64, Instant)>,
}

impl Resources {
    pub fn new(observer: Arc<dyn StoreObserver>) -> Arc<Self> {
        Arc::new(Self {
            pool: Arc::default(),
            observer,
            longest_wait: Mutex::default(),
            synced_bytes: AtomicU64::default(),
            recent_bytes: Mutex::new((0.0, Instant::now())),
        })
    }

    /// Counts `byte_count` received bytes, and returns the bytes per second.
    pub fn update_write_rate(&self, byte_count: usize) -> f64 {
        let (recent_bytes, counted_at) = &mut *self.recent_bytes.lock();
        let now = Instant::now();
        let age = (now - std::mem::replace(counted_at, now)).div_duration_f64(RATE_TIME_CONSTANT);
        *recent_bytes = *recent_bytes * (-age).exp() + byte_count as f64;
        *recent_bytes / RATE_TIME_CONSTANT.as_secs_f64()
    }

    /// Runs `wait`, which depends on the disk, and records its duration.
    pub async fn measure_wait<T>(&self, wait: impl Future<Output = T>) -> T {
        let (start, output) = (Instant::now(), wait.await);
        let mut longest_wait = self.longest_wait.lock();
        *longest_wait = start.elapsed().max(*longest_wait);
        output
    }

    /// Fails if `byte_count` further bytes in `directory` would take reserved space. It blocks.
    pub fn check_free_space(&self, directory: &Path, byte_count: usize) -> io::Result<()> {
        let disk = rustix::fs::statvfs(directory)?;
        let (free_bytes, reserved_bytes) = (
            disk.f_bavail * disk.f_frsize,
            self.observer.get_reserved_bytes(),
        );
        if free_bytes < reserved_bytes.saturating_add(byte_count as u64) {
            let message = format!("{free_bytes} bytes are free, and {reserved_bytes} are reserved");
            return Err(io::Error::new(io::ErrorKind::StorageFull, message));
        }
        Ok(())
    }
}
