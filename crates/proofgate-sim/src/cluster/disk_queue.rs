//! The write queue of a disk with a limited rate, which all files of a node share.

use std::time::{Duration, Instant};

/// A buffered write blocks while more bytes are queued, as under the kernel's limit on dirty pages.
const MAX_DIRTY_BYTES: u64 = 1 << 30;

/// Writes its bytes in order of arrival.
pub(super) struct DiskQueue {
    bytes_per_second: f64,
    /// When the queued bytes will be on the disk.
    idle_at: Instant,
}

impl DiskQueue {
    pub fn new(mib_s: f64, now: Instant) -> Self {
        Self {
            bytes_per_second: mib_s * f64::from(1 << 20),
            idle_at: now,
        }
    }

    /// Queues `byte_count` bytes, and returns the duration of the system call that writes them.
    pub fn queue_write(&mut self, byte_count: u64, is_direct: bool, now: Instant) -> Duration {
        self.idle_at = self.idle_at.max(now) + self.compute_duration(byte_count);
        let buffered_bytes = if is_direct { 0 } else { MAX_DIRTY_BYTES };
        (self.get_backlog(now)).saturating_sub(self.compute_duration(buffered_bytes))
    }

    /// Returns the duration of a sync of any file.
    pub fn get_backlog(&self, now: Instant) -> Duration {
        self.idle_at.saturating_duration_since(now)
    }

    fn compute_duration(&self, byte_count: u64) -> Duration {
        Duration::from_secs_f64(byte_count as f64 / self.bytes_per_second)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn sync_and_direct_write_wait_for_all_earlier_writes() {
        let (start, seconds) = (Instant::now(), Duration::from_secs);
        let mut queue = DiskQueue::new(128.0, start);
        assert_eq!(queue.queue_write(256 << 20, false, start), seconds(0));
        assert_eq!(queue.get_backlog(start + seconds(1)), seconds(1));
        assert_eq!(queue.queue_write(128 << 20, true, start), seconds(3));
        // An idle disk saves no capacity.
        let later = start + seconds(60);
        assert_eq!(queue.get_backlog(later), seconds(0));
        assert_eq!(queue.queue_write(1_152 << 20, false, later), seconds(1));
        assert_eq!(queue.get_backlog(later), seconds(9));
    }
}
