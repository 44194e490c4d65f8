//! Timeouts that follow measured delays, and the backoff between retries.

use std::{
    collections::VecDeque,
    time::{Duration, Instant},
};

/// A timeout is this many times the longest recent delay.
const DELAY_FACTOR: u32 = 3;
/// A delay is recent for this many times its own length, so a slow operation is measured again before it is forgotten.
const MEMORY_FACTOR: u32 = 10;

/// A timeout that grows with the delays of operations that have completed, and returns to its minimum after them.
///
/// An operation that never completes changes nothing, so a dead peer is detected as fast as before.
#[derive(Clone, Debug)]
pub struct AdaptiveTimeout {
    minimum: Duration,
    /// The timeouts that no later one exceeds, longest first, each with the time at which it expires.
    candidates: Vec<(Duration, Instant)>,
}

impl AdaptiveTimeout {
    /// The timeout never exceeds this many times its minimum.
    pub const MAX_FACTOR: u32 = 16;

    /// Creates a timeout without measurements.
    pub fn new(minimum: Duration) -> Self {
        Self {
            minimum,
            candidates: Vec::new(),
        }
    }

    /// Records an operation that has completed at `now`, late or not. One delay at most doubles the
    /// timeout, since it may have been an outage.
    pub fn record_delay(&mut self, delay: Duration, now: Instant) {
        let limit = (self.get_timeout(now) * 2).min(self.get_maximum());
        let timeout = delay.saturating_mul(DELAY_FACTOR).min(limit);
        if timeout > self.minimum {
            (self.candidates).retain(|&(longer, expiry)| longer > timeout && now < expiry);
            (self.candidates).push((timeout, now + delay.min(timeout) * MEMORY_FACTOR));
        }
    }

    /// Returns the timeout at `now`.
    pub fn get_timeout(&self, now: Instant) -> Duration {
        let longest = self.candidates.iter().find(|(_, expiry)| now < *expiry);
        longest.map_or(self.minimum, |(timeout, _)| *timeout)
    }

    /// Returns the longest timeout that any delays can cause.
    pub fn get_maximum(&self) -> Duration {
        self.minimum * Self::MAX_FACTOR
    }
}

/// The shorter of the latest two operations that did not overlap, which one outage cannot both delay.
#[derive(Clone, Debug, Default)]
pub struct SteadyDelay {
    delays: [Duration; 2],
    latest_end: Option<Instant>,
}

impl SteadyDelay {
    /// Records an operation that ran from `start` to `end`.
    pub fn record_operation(&mut self, start: Instant, end: Instant) {
        if self.latest_end <= Some(start) {
            (self.delays, self.latest_end) = ([self.delays[1], end - start], Some(end));
        }
    }

    /// Returns the delay, or zero before two operations.
    pub fn get_delay(&self) -> Duration {
        self.delays[0].min(self.delays[1])
    }
}

/// The median of the latest operations on several peers, which one slow peer cannot raise.
#[derive(Clone, Debug, Default)]
pub struct UsualDelay {
    delays: VecDeque<Duration>,
}

impl UsualDelay {
    const SAMPLE_COUNT: usize = 15;

    /// Records an operation that has completed.
    pub fn record_delay(&mut self, delay: Duration) {
        self.delays.push_front(delay);
        self.delays.truncate(Self::SAMPLE_COUNT);
    }

    /// Returns the median. Missing operations count as zero.
    pub fn get_delay(&self) -> Duration {
        let mut delays = Vec::from_iter(self.delays.iter().copied());
        delays.resize(Self::SAMPLE_COUNT, Duration::ZERO);
        *delays.select_nth_unstable(Self::SAMPLE_COUNT / 2).1
    }
}

/// A delay that doubles with each failure.
#[derive(Clone, Copy, Debug)]
pub struct Backoff {
    first: Duration,
    maximum: Duration,
}

impl Backoff {
    /// Creates the backoff that starts at `first`, and stops growing at `maximum`.
    pub const fn new(first: Duration, maximum: Duration) -> Self {
        Self { first, maximum }
    }

    /// Returns the delay after `doubling_count` earlier failures.
    pub fn compute_delay(self, doubling_count: u32) -> Duration {
        (self
            .first
            .saturating_mul(2u32.saturating_pow(doubling_count)))
        .min(self.maximum)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const SECOND: Duration = Duration::from_secs(1);

    #[test]
    fn timeout_covers_any_steady_delay_below_its_maximum_after_four_operations() {
        for delay in (1..48).map(|seconds| SECOND * seconds) {
            let (mut timeout, mut now) = (AdaptiveTimeout::new(SECOND * 3), Instant::now());
            for index in 0..20 {
                now += delay;
                assert!(index < 4 || timeout.get_timeout(now) > delay, "{delay:?}");
                timeout.record_delay(delay, now);
            }
        }
    }

    #[test]
    fn usual_delay_follows_all_peers_but_not_one_of_three() {
        let mut usual = UsualDelay::default();
        for (delays, expected) in [([1, 1, 60], 1), ([4, 5, 6], 5), ([60, 2, 2], 2)] {
            (delays.repeat(5).into_iter()).for_each(|it| usual.record_delay(SECOND * it));
            assert_eq!(usual.get_delay(), SECOND * expected);
        }
    }

    #[test]
    fn outage_doubles_the_timeout_for_a_limited_time() {
        let (mut timeout, start) = (AdaptiveTimeout::new(SECOND), Instant::now());
        timeout.record_delay(SECOND / 3, start);
        assert_eq!(timeout.get_timeout(start), SECOND);
        timeout.record_delay(Duration::MAX, start);
        timeout.record_delay(SECOND / 2, start + SECOND * 19);
        for (seconds, expected_ms) in [(19, 2_000), (20, 1_500), (24, 1_000)] {
            assert_eq!(
                timeout.get_timeout(start + SECOND * seconds).as_millis(),
                expected_ms
            );
        }
        (0..9).for_each(|_| timeout.record_delay(Duration::MAX, start));
        assert_eq!(timeout.get_timeout(start), SECOND * 16);
    }

    #[test]
    fn steady_delay_ignores_one_outage() {
        let (mut delay, origin) = (SteadyDelay::default(), Instant::now());
        for (start, end, expected) in [(0, 1, 0), (1, 9, 1), (2, 9, 1), (9, 13, 4), (13, 14, 1)] {
            delay.record_operation(origin + SECOND * start, origin + SECOND * end);
            assert_eq!(delay.get_delay(), SECOND * expected);
        }
    }

    #[test]
    fn backoff_doubles_up_to_its_maximum() {
        let backoff = Backoff::new(SECOND, SECOND * 5);
        let delays = [0, 1, 2, 3, u32::MAX].map(|count| backoff.compute_delay(count).as_secs());
        assert_eq!(delays, [1, 2, 4, 5, 5]);
    }
}
