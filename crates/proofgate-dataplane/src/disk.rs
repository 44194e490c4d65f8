//! Blocking file operations, and the health of the disk that they show.

use std::{
    fs::File,
    io,
    path::Path,
    time::{Duration, Instant},
};

use parking_lot::Mutex;
use proofgate_transport::RequestPermit;
use tokio::task::{JoinError, spawn_blocking};

/// A write that takes this long hangs.
pub(crate) const DISK_HANG_TIMEOUT: Duration = Duration::from_secs(3);
/// After a failed write, the disk counts as failing for this long.
const DISK_ERROR_WINDOW: Duration = Duration::from_secs(5);

/// The outcomes of a sequence of writes.
#[derive(Default)]
pub(crate) struct WriteHealth {
    started_at: Mutex<Option<Instant>>,
    failed_at: Mutex<Option<Instant>>,
}

impl WriteHealth {
    pub fn run_write<T>(&self, write: impl FnOnce() -> io::Result<T>) -> io::Result<T> {
        *self.started_at.lock() = Some(Instant::now());
        let result = write();
        *self.failed_at.lock() = result.is_err().then(Instant::now);
        *self.started_at.lock() = None;
        result
    }

    pub fn is_hung(&self) -> bool {
        (self.started_at.lock()).is_some_and(|time| time.elapsed() > DISK_HANG_TIMEOUT)
    }

    /// Returns whether a write hangs, or the latest has failed recently.
    pub fn is_failing(&self) -> bool {
        self.is_hung()
            || (self.failed_at.lock()).is_some_and(|time| time.elapsed() < DISK_ERROR_WINDOW)
    }
}

/// Syncs `file` and evicts its pages, so that later reads return what the disk holds.
///
/// After a failed sync, Linux keeps the unwritten pages in its cache as clean, and the next sync succeeds.
/// A process that opens the file later would take those bytes for durable.
pub fn drop_cached_pages(file: &File) -> io::Result<()> {
    file.sync_data()?;
    #[cfg(target_os = "linux")]
    rustix::fs::fadvise(file, 0, None, rustix::fs::Advice::DontNeed)?;
    Ok(())
}

/// Makes the creation of `path` durable.
pub(crate) fn sync_parent(path: &Path) -> io::Result<()> {
    File::open(path.parent().expect("the path names a file in a directory"))?.sync_all()
}

/// Runs CPU-bound or blocking `work` off the threads that serve RPCs. It completes even if the caller is dropped,
/// and counts against the limits of the calling bank until then.
pub async fn run_blocking<T: Send + 'static>(work: impl FnOnce() -> T + Send + 'static) -> T {
    let permit = RequestPermit::get_current();
    let work = move || {
        let _permit = permit;
        work()
    };
    match spawn_blocking(work)
        .await
        .map_err(JoinError::try_into_panic)
    {
        Ok(output) => output,
        Err(Ok(panic)) => std::panic::resume_unwind(panic),
        // The runtime is shutting down, and is about to drop the caller.
        Err(Err(_)) => std::future::pending().await,
    }
}
