//! Compares round time, which the leader alone advances, with a coordinator's own monotonic clock.

use std::{collections::BTreeMap, time::Duration};

use crate::{
    CoordinatorId,
    state::{ClusterState, Round},
    timeouts::Timeouts,
};

/// Two honest clocks differ by less than one part in this many.
const DRIFT_DIVISOR: u32 = 100;

/// Round time that has run faster than the coordinator's clock.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct FastClock {
    /// The round.
    pub round: u64,
    /// The round time that the log has counted.
    pub counted: Duration,
    /// The most time that can have passed meanwhile.
    pub measured: Duration,
    /// The leaders whose own ticks exceed `measured`, or else all that have logged one meanwhile.
    pub leaders: TickTotals,
}

/// The time in the ticks of each leader's log entries.
pub type TickTotals = BTreeMap<CoordinatorId, Duration>;

/// Detects a leader that shortens rounds.
#[derive(Default)]
pub struct ClockCheck {
    /// The first and the latest sample of the latest round. A short burst shows against the latest,
    /// and a slight excess against the first.
    samples: Option<[Sample; 2]>,
}

#[derive(Clone)]
struct Sample {
    /// The round in progress, or else the next one.
    round: u64,
    /// The round's time after `started_at`, if it had opened.
    elapsed: Option<Duration>,
    started_at: Duration,
    /// The longest tick that was allowed at any check since. On slow disks, that changes with the commits.
    max_tick: Duration,
    tick_totals: TickTotals,
}

impl ClockCheck {
    /// Checks `state`, which was read at `now`, after a read barrier that began at `started_at`. Without
    /// the barrier, a coordinator that replays the log would see time run fast. `tick_totals` covers
    /// every entry that this process has applied to `state`.
    pub fn check_state(
        &mut self,
        state: &ClusterState,
        tick_totals: TickTotals,
        timeouts: Timeouts,
        (started_at, now): (Duration, Duration),
    ) -> Option<FastClock> {
        for sample in self.samples.iter_mut().flatten() {
            sample.max_tick = sample.max_tick.max(timeouts.max_tick);
        }
        let find_excess = |sample: &Sample, round: &Round| {
            let start = (sample
                .elapsed
                .filter(|_| round.get_number() == sample.round))
            .unwrap_or(round.clock.get_max_shortening());
            let counted = round.clock.get_elapsed().saturating_sub(start);
            let measured = now - sample.started_at;
            // Two ticks count time before the sample: the one that was being committed, and the
            // next, which covers that commit.
            let limit = measured + measured / DRIFT_DIVISOR + 2 * sample.max_tick;
            (round.get_number() >= sample.round && counted > limit).then(|| {
                let mut leaders = tick_totals.clone();
                for (id, total) in &mut leaders {
                    *total -= sample.tick_totals.get(id).copied().unwrap_or_default();
                }
                let has_fast_leader = leaders.values().any(|&total| total > limit);
                leaders.retain(|_, total| !total.is_zero() && (*total > limit || !has_fast_leader));
                FastClock {
                    round: round.get_number(),
                    counted,
                    measured,
                    leaders,
                }
            })
        };
        let excess = (self.samples.iter().flatten())
            .find_map(|sample| (state.list_rounds()).find_map(|round| find_excess(sample, round)));
        let latest = Sample {
            round: state.certificates.len() as u64 + 1,
            elapsed: state.round.as_ref().map(|round| round.clock.get_elapsed()),
            started_at,
            max_tick: timeouts.max_tick,
            tick_totals,
        };
        let first = (self.samples.take().map(|[first, _]| first))
            .filter(|first| first.round == latest.round && first.elapsed.is_some());
        self.samples = Some([
            first
                .filter(|_| excess.is_none())
                .unwrap_or_else(|| latest.clone()),
            latest,
        ]);
        excess
    }
}
