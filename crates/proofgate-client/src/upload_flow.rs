//! Judges from a node's statuses whether the bytes of one upload call reach it, and whether fast enough.
//!
//! A status shows only that the node is alive and that its packets reach the bank. The bank cannot tell a slow path
//! to that node from a slow link that it shares with other banks. There, each move repeats bytes and slows them all.

use std::time::Duration;

use proofgate_core::timeouts::STALL_TIMEOUT;
use proofgate_proto::upload::Credit;
use tokio::time::Instant;

/// The rate is the better of the latest two samples, so neither slow start nor one lost packet decides it.
const MIN_SAMPLE_DURATION: Duration = Duration::from_millis(1_500);
/// A sample lasts for this fraction of the remaining time, since a short one predicts little on a congested link.
const SAMPLE_DURATION_DIVISOR: u32 = 10;
/// A move repeats up to one block, and a bank's share of a shared link varies, so the rate must be far too low.
const RATE_HEADROOM: f64 = 2.0;
/// Congestion causes pauses of many seconds, and a new call repeats the bytes that were in flight. So the timeout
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

/// Measures the rate of the path to one node, over all connections to it.
#[derive(Default)]
pub(crate) struct RateSampler {
    byte_count: u64,
    duration: Duration,
    previous_rate: Option<f64>,
    updated_at: Option<Instant>,
}

/// The end of the body window, as one upload sees it.
#[derive(Clone, Copy)]
pub(crate) struct BodyWindow {
    pub remaining_time: Duration,
    pub remaining_bytes: u64,
    pub min_upload_rate: u32,
}

impl RateSampler {
    /// Records a status that confirms `byte_count` bytes, and returns whether the upload should leave the path,
    /// after it has left `slow_path_count` others.
    ///
    /// The first path is left if the body would miss `window` on it. If the next is slow too, the bank's own link
    /// is the likely cause, so a later path is left only if it delivers nothing, in samples that double each time.
    pub fn record_status(
        &mut self,
        progress: &CallProgress,
        byte_count: u64,
        (window, slow_path_count): (BodyWindow, u32),
        now: Instant,
    ) -> bool {
        let elapsed = (self.updated_at.replace(now)).map_or(Duration::MAX, |time| now - time);
        // An outage stops the statuses too, and is no evidence of a slow path.
        if elapsed > STALL_TIMEOUT {
            *self = Self {
                updated_at: Some(now),
                ..Self::default()
            };
            return false;
        }
        self.byte_count = self.byte_count.saturating_add(byte_count);
        // The time in which the node or the bank is the slow side says nothing about the path.
        if progress.has_waited(Duration::from_millis(1)) {
            self.duration += elapsed;
        }
        let min_duration =
            MIN_SAMPLE_DURATION * (1 << slow_path_count.min(MAX_TIMEOUT_DOUBLING_COUNT));
        if self.duration < min_duration.max(window.remaining_time / SAMPLE_DURATION_DIVISOR) {
            return false;
        }
        let duration = std::mem::take(&mut self.duration);
        let rate = std::mem::take(&mut self.byte_count) as f64 / duration.as_secs_f64();
        let Some(previous_rate) = self.previous_rate.replace(rate) else {
            return false;
        };
        let rate = previous_rate.max(rate) * RATE_HEADROOM;
        (slow_path_count == 0 || rate == 0.0)
            && rate < f64::from(window.min_upload_rate)
            && rate * window.remaining_time.as_secs_f64() < window.remaining_bytes as f64
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const STATUS_INTERVAL_MS: u64 = 500;

    /// Returns the index of the first of `statuses` after which the path is left. Each has the milliseconds since the
    /// previous one, its new bytes and the node's idle time. The window needs 2,000 bytes per second.
    fn find_move(
        statuses: &[(u64, u64, u32)],
        remaining_seconds: u64,
        slow_path_count: u32,
    ) -> Option<usize> {
        let (mut sampler, mut now) = (RateSampler::default(), Instant::now());
        let window = BodyWindow {
            remaining_time: Duration::from_secs(remaining_seconds),
            remaining_bytes: 2_000 * remaining_seconds,
            min_upload_rate: 500_000,
        };
        let mut progress = CallProgress {
            sent_bytes: 1,
            ..CallProgress::default()
        };
        sampler.record_status(&progress, 0, (window, slow_path_count), now);
        statuses
            .iter()
            .position(|&(elapsed_ms, byte_count, idle_ms)| {
                now += Duration::from_millis(elapsed_ms);
                progress.credit.idle_ms = idle_ms;
                sampler.record_status(&progress, byte_count, (window, slow_path_count), now)
            })
    }

    /// Returns `count` statuses of a node that waits for bytes which arrive at `rate` bytes per second.
    fn create_statuses(count: usize, rate: u64) -> Vec<(u64, u64, u32)> {
        vec![(STATUS_INTERVAL_MS, rate * STATUS_INTERVAL_MS / 1_000, 9); count]
    }

    #[test]
    fn each_blocked_connection_doubles_the_idle_timeout_up_to_32_s() {
        let timeouts = (0..8).map(|count| compute_idle_timeout(Duration::ZERO, count));
        let expected = [1, 2, 4, 8, 16, 32, 32, 32].map(Duration::from_secs);
        assert_eq!(Vec::from_iter(timeouts), expected);
    }

    #[test]
    fn path_is_left_after_two_samples_below_half_of_the_needed_rate() {
        assert_eq!(find_move(&create_statuses(30, 1_000), 5, 0), None);
        assert_eq!(find_move(&create_statuses(30, 998), 5, 0), Some(5));
        assert_eq!(find_move(&create_statuses(30, 998), 30, 0), Some(11));
        let statuses = [998, 1_000, 998, 998].map(|rate| create_statuses(3, rate));
        assert_eq!(find_move(&statuses.concat(), 5, 0), Some(11));
    }

    #[test]
    fn time_in_which_the_node_does_not_wait_is_not_sampled() {
        assert_eq!(find_move(&[(STATUS_INTERVAL_MS, 0, 0); 30], 5, 0), None);
    }

    #[test]
    fn outage_discards_the_samples() {
        let statuses = [
            create_statuses(5, 0),
            vec![(1_001, 0, 9)],
            create_statuses(6, 0),
        ];
        assert_eq!(find_move(&statuses.concat(), 5, 0), Some(11));
    }

    #[test]
    #[should_panic(expected = "known issue: the upload stays on a second slow path")]
    fn known_issue_second_slow_path_is_left() {
        find_move(&create_statuses(60, 2), 5, 1)
            .expect("known issue: the upload stays on a second slow path");
    }

    #[test]
    fn later_path_is_left_if_longer_samples_are_empty() {
        assert_eq!(find_move(&create_statuses(60, 0), 5, 1), Some(11));
        assert_eq!(find_move(&create_statuses(60, 0), 5, 2), Some(23));
    }
}
