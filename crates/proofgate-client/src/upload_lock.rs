//! Selects the one process that uploads a body, among those that share a state directory.
//!
//! A node ends an upload when another call for the same body arrives, so concurrent uploads make no progress.

use std::{
    convert::Infallible,
    fs::{File, TryLockError},
    os::unix::fs::FileExt,
    path::{Path, PathBuf},
    sync::Arc,
    time::Duration,
};

use tokio::time::{Instant, sleep};

use crate::run_blocking;

const FILE_NAME: &str = "upload.lock";
const HEARTBEAT_INTERVAL: Duration = Duration::from_millis(200);
/// A process that misses this many heartbeats is suspended or too slow, and nobody waits for it.
const MAX_MISSED_HEARTBEAT_COUNT: u32 = 10;

type Heartbeat = [u8; 8];

/// The lock is advice: without a usable file, every process uploads.
#[derive(Default)]
pub(crate) struct UploadLock(Option<Arc<File>>);

impl UploadLock {
    /// Fails with the latest heartbeat of the process that has the lock of `directory`.
    pub async fn try_acquire(directory: &Path) -> Result<Self, Heartbeat> {
        let path = directory.join(FILE_NAME);
        run_blocking(move || Self::lock_file(path)).await
    }

    fn lock_file(path: PathBuf) -> Result<Self, Heartbeat> {
        let mut options = File::options();
        options.read(true).write(true).create(true).truncate(false);
        let Ok(file) = options.open(path) else {
            return Ok(Self::default());
        };
        match file.try_lock() {
            Ok(()) => Ok(Self(Some(file.into()))),
            Err(TryLockError::Error(_)) => Ok(Self::default()),
            Err(TryLockError::WouldBlock) => {
                let mut heartbeat = Heartbeat::default();
                _ = file.read_at(&mut heartbeat, 0);
                Err(heartbeat)
            }
        }
    }

    /// Returns true once the lock of `directory` is free, or false once its heartbeats have stopped.
    pub async fn wait_for_release(directory: &Path) -> bool {
        let (mut previous, mut missed_count) = (None, 0);
        while let Err(heartbeat) = Self::try_acquire(directory).await {
            let is_missed = previous.replace(heartbeat) == Some(heartbeat);
            missed_count = if is_missed { missed_count + 1 } else { 0 };
            if missed_count == MAX_MISSED_HEARTBEAT_COUNT {
                return false;
            }
            sleep(HEARTBEAT_INTERVAL).await;
        }
        true
    }

    /// Writes a heartbeat whenever the rate since the previous one would complete the upload in time.
    /// `get_remainder` returns the bytes that no node has yet, and the time that is left for them.
    pub async fn write_heartbeats(
        &self,
        get_remainder: impl Fn() -> (u64, Duration),
    ) -> Infallible {
        let (mut previous_bytes, mut previous_time) = (get_remainder().0, Instant::now());
        while let Some(file) = self.0.clone() {
            sleep(HEARTBEAT_INTERVAL).await;
            let (remaining_bytes, remaining_time) = get_remainder();
            let rate = previous_bytes.saturating_sub(remaining_bytes) as f64
                / previous_time.elapsed().as_secs_f64();
            if rate * remaining_time.as_secs_f64() <= remaining_bytes as f64 {
                continue;
            }
            (previous_bytes, previous_time) = (remaining_bytes, Instant::now());
            _ = run_blocking(move || file.write_at(&rand::random::<Heartbeat>(), 0)).await;
        }
        std::future::pending().await
    }
}

impl Drop for UploadLock {
    fn drop(&mut self) {
        // Closing the file would leave the lock with a forked child.
        if let Some(file) = &self.0 {
            _ = file.unlock();
        }
    }
}

#[cfg(test)]
mod tests {
    use tokio::time::timeout;

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn process_waits_for_the_lock_only_while_heartbeats_arrive() {
        let directory = tempfile::tempdir().unwrap();
        let wait = || {
            timeout(
                Duration::from_secs(60),
                UploadLock::wait_for_release(directory.path()),
            )
        };
        let lock = UploadLock::try_acquire(directory.path()).await.unwrap();
        for (rate, expected) in [(1_100, None), (900, Some(false)), (0, Some(false))] {
            let start = Instant::now();
            let get_remainder = || {
                let sent_bytes = rate * start.elapsed().as_millis() as u64 / 1_000;
                (
                    100_000 - sent_bytes,
                    Duration::from_secs(100) - start.elapsed(),
                )
            };
            tokio::select! {
                result = wait() => assert_eq!(result.ok(), expected, "{rate} bytes/s"),
                never = lock.write_heartbeats(get_remainder) => match never {},
            }
        }
        assert_eq!(wait().await, Ok(false));
        drop(lock);
        assert_eq!(wait().await, Ok(true));
    }

    #[tokio::test(start_paused = true)]
    #[should_panic(expected = "known issue: all waiting processes upload at once")]
    async fn known_issue_one_process_succeeds_a_stalled_holder() {
        let directory = tempfile::tempdir().unwrap();
        let _lock = UploadLock::try_acquire(directory.path()).await.unwrap();
        let wait = || {
            timeout(
                Duration::from_secs(3),
                UploadLock::wait_for_release(directory.path()),
            )
        };
        let (first, second) = tokio::join!(wait(), wait());
        assert!(
            first.is_err() || second.is_err(),
            "known issue: all waiting processes upload at once"
        );
    }
}
