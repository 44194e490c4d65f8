//! Judges from a node's statuses whether the bytes of one upload call reach it, and whether fast enough.
//!
//! A status shows only that the node is alive and that its packets reach the bank. The bank cannot tell a slow path
//! to that node from a slow link that it shares with other banks. There, each move repeats bytes and slows them all.

use std::time::Duration;

use proofgate_core::timeouts::STALL_TIMEOUT;
use proofgate_proto::upload::Credit;

/// The rate is the better of the latest two samples, so neither slow start nor one lost packet decides it.
const MIN_SAMPLE_DURATION: Duration = Duration::from_millis(1_500);
/// A sample lasts for this fraction of the remaining time, since a short one predicts little on a congested link.
const SAMPLE_DURATION_DIVISOR: u32 = 10;
/// A move repeats up to one block, and a bank's share of a shared link varies, so the rate must be far too low.
const RATE_HEADROOM: f64 = 2.0;
/// Congestion causes pauses of many seconds, and a new call discards the node's incomplete block. So the timeout
/// for a pause doubles this many times, to 32 s, well below the time after which a node ends an idle upload.
const MAX_TIMEOUT_DOUBLING_COUNT: u32 = 5;

/// Returns the timeout for a pause of the bytes, after `blocked_count` connections were replaced for one.
pub(crate) fn compute_idle_timeout(round_trip: Duration, blocked_count: u32) -> Duration {
    (STALL_TIMEOUT + round_trip) * (1 << blocked_count.min(MAX_TIMEOUT_DOUBLING_COUNT))
}

/// What one call has sent and heard.
#[derive(Clone, Copy, Default)]
pub(crate) struct CallProgress {
    pub has_status: bool,
    /// The end of the bytes that the call has read from the body.
    pub sent_bytes: u64,
    pub credit: Credit,
}

impl CallProgress {
    /// Returns whether the node has waited for `duration` for bytes that were sent.
    pub fn has_waited(&self, duration: Duration) -> bool {
        let idle_time = Duration::from_millis(self.credit.idle_ms.into());
        idle_time >= duration && self.credit.received_bytes < self.sent_bytes
    }
}

/// Measures the rate of the path to one node.
#[derive(Default)]
pub(crate) struct RateSampler {
    byte_count: u64,
    duration: Duration,
    previous_rate: Option<f64>,
}

impl RateSampler {
    /// Records a status that confirms `byte_count` bytes, `elapsed` after the previous one. At the end of a sample,
    /// it returns the highest plausible rate in bytes per second for the `remaining` time of the body window.
    pub fn record_status(
        &mut self,
        progress: &CallProgress,
        byte_count: u64,
        elapsed: Duration,
        remaining: Duration,
    ) -> Option<f64> {
        self.byte_count = self.byte_count.saturating_add(byte_count);
        // The time in which the node or the bank is the slow side says nothing about the path.
        if progress.has_waited(Duration::from_millis(1)) {
            self.duration += elapsed;
        }
        if self.duration < MIN_SAMPLE_DURATION.max(remaining / SAMPLE_DURATION_DIVISOR) {
            return None;
        }
        let duration = std::mem::take(&mut self.duration);
        let rate = std::mem::take(&mut self.byte_count) as f64 / duration.as_secs_f64();
        Some(self.previous_rate.replace(rate)?.max(rate) * RATE_HEADROOM)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Lists the rates after statuses that are 500 ms apart, each with its new bytes and the node's idle time.
    fn list_rates(statuses: &[(u64, u32)], remaining_seconds: u64) -> Vec<f64> {
        let mut sampler = RateSampler::default();
        let rates = statuses.iter().filter_map(|&(byte_count, idle_ms)| {
            let mut progress = CallProgress::default();
            (progress.sent_bytes, progress.credit.idle_ms) = (1, idle_ms);
            let remaining = Duration::from_secs(remaining_seconds);
            sampler.record_status(&progress, byte_count, Duration::from_millis(500), remaining)
        });
        rates.collect()
    }

    #[test]
    fn each_blocked_connection_doubles_the_idle_timeout_up_to_32_s() {
        let timeouts = (0..8).map(|count| compute_idle_timeout(Duration::ZERO, count));
        let expected = [1, 2, 4, 8, 16, 32, 32, 32].map(Duration::from_secs);
        assert_eq!(Vec::from_iter(timeouts), expected);
    }

    #[test]
    fn rate_is_the_better_of_two_samples_in_which_the_node_waited() {
        let statuses = [[(400, 9); 3], [(800, 9); 3], [(200, 9); 3], [(200, 9); 3]];
        assert_eq!(list_rates(&statuses.concat(), 5), [3_200.0, 3_200.0, 800.0]);
        assert_eq!(list_rates(&statuses.concat(), 30), [2_400.0]);
        assert!(list_rates(&[(0, 0); 20], 5).is_empty());
    }
}
