//! Paces folds by their cost.

use std::{collections::BTreeMap, time::Duration};

use super::Adder;
use crate::timeouts::{AdaptiveTimeout, Timeouts};

/// The most bytes of folds that a coordinator syncs per second, however large a sum is. A body thus waits for its
/// fold no longer than for its upload at 80 Mbit/s.
const SUM_RATE: f64 = 10e6;
/// While uploads wait at most nodes, each byte of a fold delays them all. A fold then waits for this many bodies, whose
/// bytes are over ten times its own, but for no longer than this many usual intervals, or than this time.
const BACKLOG_BODY_COUNT: usize = 160;
const BACKLOG_INTERVAL_COUNT: u32 = 20;
const MAX_BACKLOG_INTERVAL: Duration = Duration::from_secs(4);
/// The reads of a replacement would then be this many times slower.
const BACKLOG_READ_FACTOR: u32 = 5;
/// The bytes per second at which a healthy node reads bodies from another site.
const SOURCE_RATE: f64 = 100e6;
/// The longest pause after a slow fold, which may only have waited for the end of an outage.
const MAX_PAUSE: Duration = Duration::from_secs(1);
/// With this many bodies, a fold's work is mostly their addition, which a pause only postpones.
const AMORTIZED_BODY_COUNT: usize = 48;
/// A fold also costs each coordinator two log entries and their signatures, which its duration does not show.
const MIN_INTERVAL: Duration = Duration::from_millis(25);
/// The number of folds whose round trips overlap.
const OVERLAP_COUNT: u32 = 4;

#[derive(Default)]
pub(super) struct FoldPacer {
    latest_start: Option<Duration>,
    /// The durations of the latest two folds. One failure or handshake delays only one of them.
    durations: [Duration; 2],
}

impl FoldPacer {
    pub fn record_start(&mut self, now: Duration) {
        self.latest_start = Some(now);
    }

    pub fn record_duration(&mut self, duration: Duration) {
        self.durations = [self.durations[1], duration];
    }

    /// Returns the time at which the next fold, of `body_count` bodies of `sum_length` bytes, is due.
    pub fn compute_start_time(
        &self,
        (body_count, sum_length): (usize, usize),
        timeouts: &Timeouts,
        has_backlog: bool,
    ) -> Duration {
        let latency = compute_latency(timeouts);
        let work = self.estimate_duration(timeouts) - latency;
        let pause = work.min(MAX_PAUSE) * u32::from(body_count < AMORTIZED_BODY_COUNT);
        let sum_time = Duration::from_secs_f64(sum_length as f64 / SUM_RATE);
        let backlog_time = (sum_time * BACKLOG_INTERVAL_COUNT).min(MAX_BACKLOG_INTERVAL);
        let interval = (sum_time
            .max(backlog_time * u32::from(has_backlog && body_count < BACKLOG_BODY_COUNT)))
        .max(work + pause)
        .max(MIN_INTERVAL)
        .max(latency / OVERLAP_COUNT);
        (self.latest_start).map_or(Duration::ZERO, |start| start + interval)
    }

    /// Returns the usual duration of a fold. One that runs for longer competes for a resource, and no other starts.
    pub fn estimate_duration(&self, timeouts: &Timeouts) -> Duration {
        (self.durations[0].min(self.durations[1])).max(compute_latency(timeouts))
    }

    /// Returns the time after which a fold with `adders` is overdue.
    pub fn compute_hedge_delay(
        &self,
        adders: impl Iterator<Item = Adder>,
        sum_length: usize,
        timeouts: &Timeouts,
        has_backlog: bool,
    ) -> Duration {
        let (mut added_counts, mut moved_counts) = (BTreeMap::new(), BTreeMap::new());
        for Adder { node, source } in adders {
            *added_counts.entry(node).or_insert(0) += 1;
            for end in source.into_iter().flat_map(|source| [source, node]) {
                *moved_counts.entry(end).or_insert(0) += 1;
            }
        }
        let [added_count, moved_count] =
            [added_counts, moved_counts].map(|counts| counts.into_values().max().unwrap_or(0));
        let reads = Duration::from_secs_f64((moved_count * sum_length) as f64 / SOURCE_RATE)
            + compute_latency(timeouts) * u32::from(moved_count > 0);
        // A replacement must read the late node's bodies from other sites, so waiting that long is never much worse.
        let replacement = Duration::from_secs_f64((added_count * sum_length) as f64 / SOURCE_RATE)
            * if has_backlog { BACKLOG_READ_FACTOR } else { 1 };
        let minimum = timeouts
            .compute_range_timeout(added_count, sum_length)
            .max(replacement)
            + reads;
        (self.estimate_duration(timeouts) * 3).clamp(minimum, minimum * AdaptiveTimeout::MAX_FACTOR)
    }
}

/// The leader calls the coordinators, and those call the adders.
fn compute_latency(timeouts: &Timeouts) -> Duration {
    timeouts.round_trip * 2
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{Principal, Role};

    /// Saturated nodes take 2 s for a fold of the consortium's model.
    #[test]
    fn backlog_gets_no_pause_and_no_replacement_that_takes_longer_than_the_wait() {
        let (sum_length, timeouts) = (5_500_000, Timeouts::from_round_trip_ms(0));
        let adder = Adder {
            node: Principal::new(Role::Ingest, 1),
            source: None,
        };
        let mut pacer = FoldPacer::default();
        let delay =
            pacer.compute_hedge_delay([adder; 100].into_iter(), sum_length, &timeouts, false);
        assert_eq!(delay, Duration::from_millis(5_500));
        pacer.record_start(Duration::ZERO);
        (0..2).for_each(|_| pacer.record_duration(Duration::from_secs(2)));
        let starts =
            [10, 160].map(|count| pacer.compute_start_time((count, sum_length), &timeouts, false));
        assert_eq!(starts.map(|start| start.as_secs()), [3, 2]);
    }

    #[test]
    fn folds_are_rarer_and_are_replaced_later_while_uploads_wait() {
        let (mut pacer, timeouts) = (FoldPacer::default(), Timeouts::from_round_trip_ms(0));
        pacer.record_start(Duration::ZERO);
        for (work, expected_ms) in [
            ((100, 10_000), 25),
            ((100, 5_000_000), 4_000),
            ((160, 5_000_000), 500),
            ((100, 50_000_000), 5_000),
        ] {
            let start = pacer.compute_start_time(work, &timeouts, true);
            assert_eq!(start.as_millis(), expected_ms);
        }
        let adder = Adder {
            node: Principal::new(Role::Ingest, 1),
            source: None,
        };
        let delay = pacer.compute_hedge_delay([adder; 20].into_iter(), 5_000_000, &timeouts, true);
        assert_eq!(delay, Duration::from_secs(5));
    }
}
