//! Judges from a node's statuses whether the bytes of one upload call reach it, and whether fast enough.
//!
//! A status shows only that the node is alive and that its packets reach the bank. The path to the node may drop
//! large packets, or be congested. The bank cannot tell that from a fault of its own link, except by calling another node.
//!
//! Congestion alone causes pauses of many seconds, and a new call discards the node's incomplete block. So each
//! expired timeout doubles the next one, and a pause moves the upload only if the call has delivered nothing.

use std::time::Duration;

use proofgate_core::timeouts::STALL_TIMEOUT;
use proofgate_proto::upload::Credit;

/// The rate is the better of the latest two samples, so neither slow start nor one lost packet decides it.
const MIN_SAMPLE_DURATION: Duration = Duration::from_millis(1_500);
/// A sample lasts for this fraction of the remaining time, since a short one predicts little on a congested link.
const SAMPLE_DURATION_DIVISOR: u32 = 10;
/// A move repeats up to one block, which an upload that may just finish cannot afford.
const RATE_HEADROOM: f64 = 1.25;
/// The timeouts grow to 32 s, well below the time after which a node ends an idle upload.
const MAX_TIMEOUT_DOUBLING_COUNT: u32 = 5;

/// How the bank's bytes reach one node.
#[derive(Clone, Copy, Debug, PartialEq)]
pub(crate) enum Flow {
    Advancing,
    /// A call has sent bytes, and not one of them has arrived.
    Blocked,
    /// The body would not be complete by the end of the body window.
    TooSlow,
}

/// The number of calls and pauses of one submission whose timeout has expired.
#[derive(Debug, Default)]
pub(crate) struct TimeoutBackoff {
    /// The calls that delivered nothing.
    blocked_count: u32,
    /// Those calls, and the pauses of all others.
    stall_count: u32,
}

/// What one call has sent and heard.
#[derive(Clone, Copy, Default)]
pub(crate) struct CallProgress {
    pub has_status: bool,
    /// The end of the bytes that the call has read from the body.
    pub sent_bytes: u64,
    /// Whether the latest status shows that bytes which were sent are overdue at the node.
    pub is_stalled: bool,
    credit: Credit,
    /// Whether any bytes of this call have reached the node.
    has_delivered: bool,
}

impl CallProgress {
    /// Records the `credit` of a status. Returns the flow that it shows, or `None` during a pause.
    pub fn record_status(
        &mut self,
        credit: Credit,
        round_trip: Duration,
        backoff: &mut TimeoutBackoff,
    ) -> Option<Flow> {
        let previous = std::mem::replace(&mut self.credit, credit);
        // A resumed call repeats the eager bytes, which restart `idle_ms` and do not count as received.
        let has_advanced = credit.received_bytes > previous.received_bytes.max(credit.start_offset)
            || credit.idle_ms < previous.idle_ms;
        self.has_status = true;
        self.has_delivered |= has_advanced;
        self.is_stalled &= !has_advanced;
        let doubling_count = match self.has_delivered {
            true => backoff.stall_count,
            false => backoff.blocked_count,
        };
        let timeout =
            (STALL_TIMEOUT + round_trip) * (1 << doubling_count.min(MAX_TIMEOUT_DOUBLING_COUNT));
        if !self.is_stalled && self.has_waited(timeout) {
            self.is_stalled = true;
            backoff.stall_count += 1;
            backoff.blocked_count += u32::from(!self.has_delivered);
        }
        match self.is_stalled && !self.has_delivered {
            true => Some(Flow::Blocked),
            false => has_advanced.then_some(Flow::Advancing),
        }
    }

    /// Returns whether the node has waited for `duration` for bytes that were sent.
    fn has_waited(&self, duration: Duration) -> bool {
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

    /// Returns the time until a new call stalls, and its flow then. It resumes at byte 1,000, and the node's
    /// first statuses have `first_statuses` as their received bytes and idle time.
    fn run_until_stalled(
        first_statuses: &[(u64, u32)],
        backoff: &mut TimeoutBackoff,
    ) -> (u32, Option<Flow>) {
        let mut progress = CallProgress {
            sent_bytes: 9_000,
            ..CallProgress::default()
        };
        let received_bytes = first_statuses.last().map_or(1_000, |it| it.0);
        let pause = (1..200).map(|index| (received_bytes, 250 * index));
        let mut statuses = first_statuses.iter().copied().chain(pause);
        let stall = statuses.find_map(|(received_bytes, idle_ms)| {
            let credit = Credit {
                start_offset: 1_000,
                received_bytes,
                idle_ms,
                ..Credit::default()
            };
            let flow = progress.record_status(credit, Duration::ZERO, backoff);
            progress.is_stalled.then_some((idle_ms, flow))
        });
        stall.unwrap()
    }

    #[test]
    fn only_a_call_that_delivered_nothing_is_blocked_and_each_stall_doubles_the_timeout() {
        let backoff = &mut TimeoutBackoff::default();
        let (new_bytes, eager_bytes) = ([(2_000, 0)], [(1_000, 700), (1_000, 100)]);
        assert_eq!(run_until_stalled(&new_bytes, backoff), (1_000, None));
        assert_eq!(run_until_stalled(&eager_bytes, backoff), (2_000, None));
        for expected_ms in [1_000, 2_000] {
            let expected = (expected_ms, Some(Flow::Blocked));
            assert_eq!(run_until_stalled(&[], backoff), expected);
        }
        for expected_ms in [16_000, 32_000, 32_000] {
            assert_eq!(run_until_stalled(&new_bytes, backoff), (expected_ms, None));
        }
    }

    #[test]
    fn rate_is_the_better_of_two_samples_in_which_the_node_waited() {
        let statuses = [[(400, 9); 3], [(800, 9); 3], [(200, 9); 3], [(200, 9); 3]];
        assert_eq!(list_rates(&statuses.concat(), 5), [2_000.0, 2_000.0, 500.0]);
        assert_eq!(list_rates(&statuses.concat(), 30), [1_500.0]);
        assert!(list_rates(&[(0, 0); 20], 5).is_empty());
    }
}
