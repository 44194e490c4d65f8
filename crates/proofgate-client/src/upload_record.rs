//! What the uploads of one submission have measured, and where a restarted process resumes them.

use std::{
    fmt, fs,
    path::{Path, PathBuf},
    time::Duration,
};

use proofgate_core::{Digest, Principal, timeouts::STALL_TIMEOUT};
use proofgate_transport::Endpoint;
use serde::{Deserialize, Serialize};
use tokio::time::Instant;

const FILE_NAME: &str = "upload.json";
const SAVE_INTERVAL: Duration = Duration::from_secs(1);

/// A node, and the number of bytes of the body that it is known to have.
pub(crate) type Holder = (Endpoint, u64);

/// The file is advice, so a missing or corrupt one counts as empty.
#[derive(Serialize, Deserialize)]
struct SavedHolders {
    submission: Digest,
    holders: Vec<(Principal, String, u64)>,
}

#[derive(Debug, Default)]
pub(crate) struct UploadRecord {
    /// The nodes at which the next upload resumes, best first.
    holders: Vec<Holder>,
    /// The file of `holders` and the digest of the submission, if that outlives the process.
    destination: Option<(PathBuf, Digest)>,
    saved_at: Option<Instant>,
    /// The bytes that nodes have confirmed, including those that were sent twice.
    confirmed_bytes: u64,
    /// The most bytes of the body that one node has had.
    furthest_offset: u64,
    /// The time that this took, without outages.
    active_time: Duration,
    updated_at: Option<Instant>,
    longest_silence: Duration,
    /// The number of times that an upload has called a further node because its path was too slow.
    pub slow_path_count: u32,
    /// Whether another process was uploading, so that this one has not measured the link.
    pub is_shared: bool,
    /// Whether that process has stopped its heartbeats while it had the lock.
    pub is_lock_stale: bool,
}

impl UploadRecord {
    /// Starts the record of the saved `submission`, whose holders are kept in `directory`.
    pub fn new(directory: &Path, submission: Digest) -> Self {
        Self {
            destination: Some((directory.join(FILE_NAME), submission)),
            ..Self::default()
        }
    }

    /// Reads the holders that an earlier process has saved.
    pub fn load_holders(&mut self) {
        let saved = self.destination.as_ref().and_then(|(path, submission)| {
            let saved: SavedHolders = serde_json::from_slice(&fs::read(path).ok()?).ok()?;
            (saved.submission == *submission).then_some(saved.holders)
        });
        let to_holder = |(principal, address, bytes)| (Endpoint { principal, address }, bytes);
        self.holders = saved.into_iter().flatten().map(to_holder).collect();
    }

    pub fn get_furthest_offset(&self) -> u64 {
        self.furthest_offset
    }

    pub fn get_holders(&self) -> &[Holder] {
        &self.holders
    }

    /// Replaces the holders, and saves them in the background if the first has changed or enough time has passed.
    pub fn set_holders(&mut self, holders: Vec<Holder>) {
        let get_first = |holders: &[Holder]| holders.first().map(|it| it.0.principal);
        let is_due = get_first(&holders) != get_first(&self.holders)
            || self.saved_at.is_none_or(|it| it.elapsed() >= SAVE_INTERVAL);
        self.holders = holders;
        let Some((path, submission)) = self.destination.clone().filter(|_| is_due) else {
            return;
        };
        self.saved_at = Some(Instant::now());
        let holders = self.holders.iter().cloned();
        let saved = SavedHolders {
            submission,
            holders: holders
                .map(|(node, bytes)| (node.principal, node.address, bytes))
                .collect(),
        };
        let json = serde_json::to_vec(&saved).expect("the holders have no map");
        tokio::task::spawn_blocking(move || fs::write(path, json));
    }

    /// Starts the clock of an upload.
    pub fn begin_upload(&mut self) {
        self.updated_at = Some(Instant::now());
    }

    /// Returns the time of the latest status, or else of the start of the upload.
    pub fn get_update_time(&self) -> Option<Instant> {
        self.updated_at
    }

    /// Records a status that confirms `byte_count` further bytes, which end at `end_offset`.
    pub fn record_status(&mut self, byte_count: u64, end_offset: u64) {
        self.furthest_offset = self.furthest_offset.max(end_offset);
        let silence =
            (self.updated_at.replace(Instant::now())).map_or(Duration::ZERO, |it| it.elapsed());
        self.longest_silence = self.longest_silence.max(silence);
        self.active_time += silence.min(STALL_TIMEOUT);
        self.confirmed_bytes = self.confirmed_bytes.saturating_add(byte_count);
    }

    /// Returns the mean rate in bytes per second, if enough has been measured.
    pub fn get_rate(&self) -> Option<f64> {
        (self.active_time >= STALL_TIMEOUT)
            .then(|| self.confirmed_bytes as f64 / self.active_time.as_secs_f64())
    }

    /// Records a receipt, which can overtake the last status and then confirms the remaining bytes.
    pub fn record_receipt(&mut self, body_length: usize) {
        let held_bytes = self.holders.first().map_or(0, |holder| holder.1);
        let remaining_bytes =
            (body_length as u64).saturating_sub(self.furthest_offset.max(held_bytes));
        if self.updated_at.is_some() && remaining_bytes > 0 {
            self.record_status(remaining_bytes, body_length as u64);
        }
    }

    /// Returns the time for `body_length` bytes at the measured rate, if enough has been measured. Bytes that were
    /// sent twice took time, and brought the end of the upload no nearer.
    pub fn estimate_duration(&self, body_length: usize) -> Option<Duration> {
        let share = self.confirmed_bytes.min(self.furthest_offset) as f64 / body_length as f64;
        let seconds = self.active_time.as_secs_f64() / share;
        let is_measured = share >= 1.0 || self.active_time >= STALL_TIMEOUT;
        Duration::try_from_secs_f64(seconds)
            .ok()
            .filter(|_| is_measured)
    }
}

impl fmt::Display for UploadRecord {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Some((node, held_bytes)) = self.holders.first().filter(|it| it.1 > 0) else {
            return formatter.write_str("no node confirmed a byte of the upload");
        };
        let rate = self.confirmed_bytes as f64 / self.active_time.as_secs_f64().max(0.001);
        let silence = self.updated_at.map_or(Duration::ZERO, |it| it.elapsed());
        write!(
            formatter,
            "{node} had confirmed {held_bytes} bytes, at {rate:.0} bytes/s, and the longest time without an answer was {} ms",
            silence.max(self.longest_silence).as_millis()
        )
    }
}

#[cfg(test)]
mod tests {
    use tokio::time::advance;

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn unfinished_upload_gives_its_rate_without_its_outage() {
        let mut record = UploadRecord::default();
        record.begin_upload();
        assert_eq!(record.estimate_duration(1_000_000), None);
        for (interval_ms, byte_count) in [(500, 50_000), (15_000, 100_000), (500, 50_000)] {
            advance(Duration::from_millis(interval_ms)).await;
            record.record_status(byte_count, record.confirmed_bytes + byte_count);
        }
        let expected = Duration::from_secs(10);
        assert_eq!(record.estimate_duration(1_000_000), Some(expected));
    }

    #[tokio::test(start_paused = true)]
    async fn repeated_bytes_do_not_shorten_the_estimate() {
        let mut record = UploadRecord::default();
        record.begin_upload();
        for end_offset in [250_000, 250_000, 500_000] {
            advance(Duration::from_secs(1)).await;
            record.record_status(250_000, end_offset);
        }
        let expected = Duration::from_secs(6);
        assert_eq!(record.estimate_duration(1_000_000), Some(expected));
    }
}
