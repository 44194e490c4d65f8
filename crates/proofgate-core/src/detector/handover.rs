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
    let healthy = members.iter().filter(|it| it.voting.is_healthy());
    own.is_lagging() && healthy.count() >= Committee::compute_majority(members.len())
}

/// The state of one leader. Times count from its election.
#[derive(Default)]
pub struct Handover {
    /// Whether the previous leader answered late at the end of its term.
    has_late_predecessor: bool,
    /// When it was last not in a slow minority.
    timely_at: Duration,
    /// When the others were last too slow to form a majority without it.
    needed_at: Duration,
    /// When a majority last called it, or did not answer it.
    reachable_at: Duration,
}

impl Handover {
    /// Starts the term after that of a leader whose last view gave it the capabilities `predecessor`.
    pub fn new(predecessor: Capabilities) -> Self {
        Self {
            has_late_predecessor: predecessor.voting == Health::Degraded(Cause::LateAnswers),
            ..Self::default()
        }
    }

    /// Records that the leader has resigned, and is still in office at `now`.
    pub fn restart(&mut self, now: Duration) {
        (self.timely_at, self.reachable_at) = (now, now);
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
        if !has_quorum || caller_count >= Committee::compute_majority(voters.len()) {
            self.reachable_at = now;
        }
        if !is_slow_minority(own, voters) {
            self.timely_at = now;
        }
        // Saturated links and disks delay each coordinator in turn, and make an election last for many seconds.
        let is_degraded = |it: &Capabilities| matches!(it.voting, Health::Degraded(_));
        let other_count = (voters.iter().filter(|it| !is_degraded(it)).count()
            + usize::from(is_degraded(&own)))
        .saturating_sub(1);
        if other_count < Committee::compute_majority(voters.len()) {
            self.needed_at = now;
        }
        // By then a further poll has been reported.
        let confirmed_at = self.timely_at + COORDINATOR_POLL_INTERVAL + HEARTBEAT_INTERVAL;
        // If two leaders in a row answer late, leading is the likely cause, and a third would too.
        let is_repeated =
            self.has_late_predecessor && own.voting == Health::Degraded(Cause::LateAnswers);
        let min_duration = MIN_LEADERSHIP_DURATION * if is_repeated { 12 } else { 1 };
        if now
            > confirmed_at
                .max(min_duration)
                .max(self.needed_at + MIN_LEADERSHIP_DURATION)
        {
            Some(HandoverCause::Slow)
        } else {
            (now >= self.reachable_at + NODE_LOST_TIMEOUT).then_some(HandoverCause::Unreachable)
        }
    }
}
