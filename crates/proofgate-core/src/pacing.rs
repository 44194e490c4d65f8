//! When a group commit starts its next batch.

use std::time::Duration;

/// After a pause, this many batches start without waiting. A lone submission needs two log entries.
const BURST_LENGTH: u32 = 2;

/// Limits the rate of batches, so that under load each has several items and shares its fixed cost.
#[derive(Default)]
pub struct BatchPacer {
    /// The time at which all earlier batches have been paid for.
    idle_at: Duration,
}

impl BatchPacer {
    /// Returns the start of a batch that is ready at `now`. Starts are `interval` apart on average.
    pub fn schedule_batch(&mut self, interval: Duration, now: Duration) -> Duration {
        // Batches that started early, or under a longer interval, delay this one by `interval` at most.
        self.idle_at = self.idle_at.min(now + interval * BURST_LENGTH);
        let start = now.max(self.idle_at.saturating_sub(interval * (BURST_LENGTH - 1)));
        self.idle_at = self.idle_at.max(start) + interval;
        start
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_sustained_load_waits() {
        let mut pacer = BatchPacer::default();
        let starts = [100, 103, 104, 111, 121, 500, 500].map(|now_ms| {
            let [interval, now] = [10, now_ms].map(Duration::from_millis);
            pacer.schedule_batch(interval, now).as_millis()
        });
        assert_eq!(starts, [100, 103, 110, 120, 130, 500, 500]);
    }

    #[test]
    fn shorter_interval_applies_at_once() {
        let mut pacer = BatchPacer::default();
        let starts = [(200, 0), (200, 0), (4, 1), (4, 6)].map(|(interval_ms, now_ms)| {
            let [interval, now] = [interval_ms, now_ms].map(Duration::from_millis);
            pacer.schedule_batch(interval, now).as_millis()
        });
        assert_eq!(starts, [0, 0, 5, 9]);
    }
}
