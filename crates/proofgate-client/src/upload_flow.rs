//! Judges from a node's statuses whether the bytes of one upload call reach it, and whether fast enough.
//!
//! A status shows only that the node is alive and that its packets reach the bank. The path to the node may drop
//! large packets, or be congested. The bank cannot tell that from a fault of its own link, except by calling another node.

use std::time::Duration;

use proofgate_proto::upload::Credit;

/// The rate is the better of the latest two samples, so neither slow start nor one lost packet decides it.
const SAMPLE_DURATION: Duration = Duration::from_millis(1_500);
/// A move repeats up to one block, which an upload that may just finish cannot afford.
const RATE_HEADROOM: f64 = 1.25;

/// How the bank's bytes reach one node.
#[derive(Clone, Copy, Debug, PartialEq)]
pub(crate) enum Flow {
    Advancing,
    /// Bytes were sent, and none has arrived since.
    Blocked,
    /// The body would not be complete by the end of the body window.
    TooSlow,
}

/// What one call has sent and heard.
#[derive(Clone, Copy, Default)]
pub(crate) struct CallProgress {
    pub has_status: bool,
    pub credit: Credit,
    /// The end of the bytes that the call has read from the body.
    pub sent_bytes: u64,
}

impl CallProgress {
    /// Returns whether bytes that were sent have not reached the node for `timeout`, although its statuses arrive.
    pub fn is_blocked(&self, timeout: Duration) -> bool {
        let idle_time = Duration::from_millis(self.credit.idle_ms.into());
        idle_time >= timeout && self.credit.received_bytes < self.sent_bytes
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
    /// it returns the highest plausible rate in bytes per second.
    pub fn record_status(
        &mut self,
        progress: &CallProgress,
        byte_count: u64,
        elapsed: Duration,
    ) -> Option<f64> {
        self.byte_count = self.byte_count.saturating_add(byte_count);
        // The time in which the node or the bank is the slow side says nothing about the path.
        if progress.is_blocked(Duration::from_millis(1)) {
            self.duration += elapsed;
        }
        if self.duration < SAMPLE_DURATION {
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
    fn list_rates(statuses: &[(u64, u32)]) -> Vec<f64> {
        let mut sampler = RateSampler::default();
        let rates = statuses.iter().filter_map(|&(byte_count, idle_ms)| {
            let mut progress = CallProgress::default();
            (progress.sent_bytes, progress.credit.idle_ms) = (1, idle_ms);
            sampler.record_status(&progress, byte_count, Duration::from_millis(500))
        });
        rates.collect()
    }

    #[test]
    fn rate_is_the_better_of_two_samples_in_which_the_node_waited() {
        let statuses = [[(400, 9); 3], [(800, 9); 3], [(200, 9); 3], [(200, 9); 3]];
        assert_eq!(list_rates(&statuses.concat()), [2_000.0, 2_000.0, 500.0]);
        assert!(list_rates(&[(0, 0); 20]).is_empty());
    }
}
