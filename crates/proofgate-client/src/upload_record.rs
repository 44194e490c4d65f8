//! What the uploads of one submission have measured, and where the next one resumes.

use std::{fmt, time::Duration};

use proofgate_core::{flow::MAX_STATUS_INTERVAL, timeouts::STALL_TIMEOUT};
use proofgate_transport::Endpoint;
use tokio::time::Instant;

#[derive(Debug, Default)]
pub(crate) struct UploadRecord {
    /// The nodes that are known to have bytes of the body, with the number of those.
    pub holders: Vec<(Endpoint, u64)>,
    /// Whether another process has saved the submission, and may have sent some of its body.
    pub is_resumed: bool,
    /// Whether this process has sent any of it.
    pub has_sent: bool,
    /// The time of the latest status, or else of the start of the upload. A node that announces a pause moves it to its end.
    pub updated_at: Option<Instant>,
    /// The bytes that nodes have confirmed, including those that were sent twice.
    confirmed_bytes: u64,
    /// The most bytes of the body that one node has had.
    furthest_offset: u64,
    /// The time that this took, without outages.
    active_time: Duration,
    longest_silence: Duration,
}

impl UploadRecord {
    /// Starts the clock of an upload, and returns the holders, and whether there may be others.
    pub fn begin_upload(&mut self) -> (Vec<(Endpoint, u64)>, bool) {
        self.updated_at = Some(Instant::now());
        (self.holders.clone(), self.is_resumed && !self.has_sent)
    }

    /// Records a status after which the node is silent for `duration`. A queue says nothing about the bank's link.
    pub fn record_wait(&mut self, duration: Duration) {
        self.updated_at = Some(Instant::now() + duration.min(MAX_STATUS_INTERVAL));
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

    /// Records a receipt, which can overtake the last status and then confirms the remaining bytes.
    pub fn record_receipt(&mut self, body_length: usize) {
        let remaining_bytes = (body_length as u64).saturating_sub(self.furthest_offset);
        if self.has_sent && remaining_bytes > 0 {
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
        let Some((node, held_bytes)) = self.holders.iter().max_by_key(|it| it.1) else {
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
