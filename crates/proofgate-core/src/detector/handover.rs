//! Decides when a leader resigns.

use std::time::Duration;

use super::{Capabilities, Cause, Health};
use crate::{
    Committee,
    timeouts::{
        COORDINATOR_POLL_INTERVAL, HEARTBEAT_INTERVAL, MIN_LEADERSHIP_DURATION, NODE_LOST_TIMEOUT,
    },
};

/// Why a leader resigns.
#[derive(Clone, Copy, Debug, PartialEq, Eq, strum::Display)]
pub enum HandoverCause {
    /// A healthy majority can do without it.
    #[strum(to_string = "this coordinator is much slower than the others")]
    Slow,
    /// Relays make reachability transitive. So a leader outside a connected majority either reaches none of its
    /// members, which then elect another, or all of them, and then it has a quorum.
    #[strum(to_string = "a majority answers this coordinator, but cannot call it")]
    Unreachable,
}

/// Returns whether a coordinator with the capabilities `own` is slow, while a majority of `members` is healthy.
pub fn is_slow_minority(own: Capabilities, members: &[Capabilities]) -> bool {
    own.is_lagging() && count_healthy(members) >= Committee::compute_majority(members.len())
}

fn count_healthy(members: &[Capabilities]) -> usize {
    members.iter().filter(|it| it.voting.is_healthy()).count()
}

/// After a resignation, no leader resigns for late answers within this time.
const PROBATION_DURATION: Duration = MIN_LEADERSHIP_DURATION.saturating_mul(12);
/// A coordinator whose machine has less idle CPU could not do the work of a leader that lacks CPU.
const MIN_SUCCESSOR_MILLICORES: u32 = 500;

/// The state of one leader. Times count from its election.
#[derive(Default)]
pub struct Handover {
    /// Until then, late answers are no reason to resign: they have outlasted a resignation, so leading is their likely cause.
    probation_end: Duration,
    /// The number of certified rounds at its election, and the latest one.
    certified_counts: Option<[u64; 2]>,
    /// Whether it lacks CPU, and no other voter has any to spare.
    lacks_successor: bool,
    /// The votes that an election needs, if those are more than a majority of the voters.
    quorum_size: usize,
    /// When it was last not in a slow minority.
    timely_at: Duration,
    /// When the others were last too slow to form a majority without it.
    needed_at: Duration,
    /// When it last had no quorum, or resigned.
    quorum_since: Duration,
}

impl Handover {
    /// Starts a term. `resignation_age` is the time since the latest resignation of any leader.
    /// A `predecessor` whose last view showed its disk as slow had a cause that leading does not explain.
    pub fn new(resignation_age: Option<Duration>, predecessor: Capabilities) -> Self {
        let has_other_cause = predecessor.voting == Health::Degraded(Cause::SlowDisk);
        let age = (resignation_age.filter(|_| !has_other_cause)).unwrap_or(Duration::MAX);
        Self {
            probation_end: PROBATION_DURATION.saturating_sub(age),
            ..Self::default()
        }
    }

    /// Records the number of certified rounds of all tasks.
    pub fn record_certified_count(&mut self, count: u64) {
        self.certified_counts.get_or_insert([count; 2])[1] = count;
    }

    /// Records whether banks wait for the leader's own CPU, and the most idle CPU that another healthy voter has.
    pub fn record_cpus(&mut self, has_late_threads: bool, max_idle_millicores: u32) {
        self.lacks_successor = has_late_threads && max_idle_millicores < MIN_SUCCESSOR_MILLICORES;
    }

    /// Records the number of votes that an election needs. A reserved vote makes that more than a majority.
    pub fn record_quorum_size(&mut self, quorum_size: usize) {
        self.quorum_size = quorum_size;
    }

    /// Records that the leader has resigned, and is still in office at `now`.
    pub fn restart(&mut self, now: Duration) {
        (self.timely_at, self.quorum_since) = (now, now);
    }

    /// Returns why the leader with the capabilities `own` should resign at `now`. It is one of `voters`.
    pub fn step(
        &mut self,
        (own, voters): (Capabilities, &[Capabilities]),
        has_quorum: bool,
        now: Duration,
    ) -> Option<HandoverCause> {
        let is_caller = |it: &&Capabilities| {
            !matches!(it.voting, Health::Unknown | Health::Down(Cause::Silent))
        };
        let caller_count = voters.iter().filter(is_caller).count();
        if !has_quorum {
            self.quorum_since = now;
        }
        let is_late = own.voting == Health::Degraded(Cause::LateAnswers);
        let is_on_probation = is_late && now < self.probation_end;
        // So one overload causes one resignation, however long its round takes.
        if is_on_probation && (self.certified_counts).is_none_or(|[first, latest]| first == latest)
        {
            self.probation_end = now + PROBATION_DURATION;
        }
        let quorum_size = Committee::compute_majority(voters.len()).max(self.quorum_size);
        let is_replaceable = own.is_lagging() && count_healthy(voters) >= quorum_size;
        if !is_replaceable || is_on_probation || (is_late && self.lacks_successor) {
            self.timely_at = now;
        }
        // Saturated links and disks delay each coordinator in turn, and make an election last for many seconds.
        let is_degraded = |it: &Capabilities| matches!(it.voting, Health::Degraded(_));
        let other_count = (voters.iter().filter(|it| !is_degraded(it)).count()
            + usize::from(is_degraded(&own)))
        .saturating_sub(1);
        if other_count < quorum_size {
            self.needed_at = now;
        }
        // By then a further poll has been reported.
        let confirmed_at = self.timely_at + COORDINATOR_POLL_INTERVAL + HEARTBEAT_INTERVAL;
        if now > confirmed_at.max(self.needed_at + MIN_LEADERSHIP_DURATION) {
            return Some(HandoverCause::Slow);
        }
        // The observer's clock has stopped for `NODE_LOST_TIMEOUT` before a majority counts as silent.
        let is_unreachable = caller_count < Committee::compute_majority(voters.len())
            && now >= self.quorum_since + NODE_LOST_TIMEOUT;
        is_unreachable.then_some(HandoverCause::Unreachable)
    }
}
