//! When a replica gives up on its leader, or on an election in progress.

use std::{
    collections::BTreeMap,
    time::{Duration, Instant},
};

use super::{AdaptiveTimeout, Backoff};
use crate::CoordinatorId;

/// From one write of a vote until the winner's first entry, an election takes this many further writes in turn.
const ELECTION_WRITE_COUNT: u32 = 4;
/// The messages of a leader that has resigned are refused for this many leases, or until another is elected.
const RESIGNATION_LEASE_COUNT: u32 = 3;

/// The one timer of elections. Until it expires, a replica neither starts an election nor supports one.
///
/// So a leader is replaced only if a majority finds it silent, each by its own measurements, and a slow
/// voter that every majority needs protects the election that waits for it.
#[derive(Clone, Debug)]
pub struct ElectionTimer {
    lease: AdaptiveTimeout,
    /// `None` while a vote is being written.
    expiry: Option<Instant>,
    /// The term and the arrival of each coordinator's latest message as a leader.
    messages: BTreeMap<CoordinatorId, (u64, Instant)>,
    /// The elections that this replica has voted in since a leader last worked, and the term of the latest.
    elections: (u32, u64),
    /// The leader that has resigned, and the end of its refusal.
    resignation: Option<(CoordinatorId, Instant)>,
}

impl ElectionTimer {
    /// Creates a timer that has expired. No lease is shorter than `election_timeout`.
    pub fn new(election_timeout: Duration, now: Instant) -> Self {
        Self {
            lease: AdaptiveTimeout::new(election_timeout),
            expiry: Some(now),
            messages: BTreeMap::new(),
            elections: (0, 0),
            resignation: None,
        }
    }

    /// Returns the silence after which a follower gives up on its leader, and a leader on its majority.
    pub fn get_lease(&self, now: Instant) -> Duration {
        self.lease.get_timeout(now)
    }

    /// Returns the time for which followers refuse a leader that has resigned.
    pub fn get_resignation_duration(&self, now: Instant) -> Duration {
        self.get_lease(now) * RESIGNATION_LEASE_COUNT
    }

    /// Returns when the timer expires; `None` while a vote is being written.
    pub fn get_expiry(&self) -> Option<Instant> {
        self.expiry
    }

    /// Returns whether this replica may start or support an election.
    pub fn is_expired(&self, now: Instant) -> bool {
        self.expiry.is_some_and(|expiry| expiry <= now)
    }

    /// Returns whether the messages of `sender` are refused. It has the longest log, so it would win the election.
    pub fn has_resigned(&self, sender: CoordinatorId, now: Instant) -> bool {
        (self.resignation).is_some_and(|(leader, end)| leader == sender && now < end)
    }

    /// Records a message of the leader of `term`. That of a deposed one, for which `is_current` is
    /// false, shows that it was slow and not dead, and only lengthens the lease.
    pub fn record_message(
        &mut self,
        (leader, term): (CoordinatorId, u64),
        is_current: bool,
        now: Instant,
    ) {
        if self.has_resigned(leader, now) {
            return;
        }
        if let Some((previous_term, previous_time)) = self.messages.insert(leader, (term, now))
            && let gap = now.saturating_duration_since(previous_time)
            && previous_term == term
            && gap < self.lease.get_maximum()
        {
            self.lease.record_delay(gap, now);
        }
        if is_current {
            (self.elections.0, self.resignation) = (0, None);
            self.expiry = self.expiry.and(Some(now + self.get_lease(now)));
        }
    }

    /// Records the answer to a heartbeat of this replica as the leader.
    pub fn record_round_trip(&mut self, round_trip: Duration, now: Instant) {
        self.elections.0 = 0;
        self.lease.record_delay(round_trip, now);
    }

    /// Records that the current `leader` asks to be replaced.
    pub fn record_resignation(&mut self, leader: CoordinatorId, now: Instant) {
        if !self.has_resigned(leader, now) {
            self.resignation = Some((leader, now + self.get_resignation_duration(now)));
            self.messages.remove(&leader);
            self.expiry = self.expiry.and(Some(now));
        }
    }

    /// Ends the refusal of a leader that has resigned, once the voters that this replica reaches are no majority without it.
    /// They would need its vote, which it denies to every shorter log.
    pub fn cancel_resignation(&mut self) {
        self.resignation = None;
    }

    /// Records that a write of the vote has started.
    pub fn start_vote_write(&mut self) {
        self.expiry = None;
    }

    /// Records that the vote for `term` is durable. The election gets the time of its remaining writes at
    /// this disk's speed, and twice as long after each failed one, since another disk may be slower.
    pub fn finish_vote_write(&mut self, term: u64, write_duration: Duration, now: Instant) {
        self.elections = (self.elections.0 + u32::from(term != self.elections.1), term);
        let maximum = self.lease.get_maximum();
        let backoff = Backoff::new(self.get_lease(now), maximum);
        let writes = (write_duration * ELECTION_WRITE_COUNT).min(maximum);
        let failure_count = self.elections.0.saturating_sub(1);
        self.expiry = Some(now + backoff.compute_delay(failure_count).max(writes));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const LEASE: Duration = Duration::from_millis(900);
    const FIRST: (CoordinatorId, u64) = (CoordinatorId(1), 1);
    const SECOND: (CoordinatorId, u64) = (CoordinatorId(2), 2);

    /// Delivers a message of `leader` after each of `gaps_ms`, and returns how often the timer had expired by then.
    fn count_expiries(
        (timer, now): &mut (ElectionTimer, Instant),
        leader: (CoordinatorId, u64),
        gaps_ms: impl IntoIterator<Item = u64>,
    ) -> usize {
        let deliver = |gap_ms: &u64| {
            *now += Duration::from_millis(*gap_ms);
            let is_expired = timer.is_expired(*now);
            timer.record_message(leader, true, *now);
            is_expired
        };
        gaps_ms.into_iter().filter(deliver).count()
    }

    fn create_follower() -> (ElectionTimer, Instant) {
        let now = Instant::now();
        let mut follower = (ElectionTimer::new(LEASE, now), now);
        assert_eq!(count_expiries(&mut follower, FIRST, [200; 9]), 1);
        follower
    }

    #[test]
    fn slowing_leader_is_kept_and_a_dead_one_is_replaced_after_one_lease() {
        let mut follower = create_follower();
        let congestion = (3..60).chain((3..60).rev()).map(|step| step * 100);
        assert_eq!(count_expiries(&mut follower, FIRST, congestion), 0);
        assert_eq!(count_expiries(&mut follower, FIRST, [200; 300]), 0);
        assert_eq!(follower.0.get_expiry(), Some(follower.1 + LEASE));
    }

    #[test]
    fn sudden_congestion_expires_the_timer_once_per_doubling() {
        assert_eq!(
            count_expiries(&mut create_follower(), FIRST, [5_000; 50]),
            3
        );
    }

    #[test]
    fn late_message_of_a_deposed_leader_lengthens_the_lease_but_renews_nothing() {
        let mut follower = create_follower();
        count_expiries(&mut follower, SECOND, [1_200]);
        let (mut timer, now) = follower;
        assert_eq!(timer.get_lease(now), LEASE);
        timer.record_message(FIRST, false, now + LEASE / 2);
        assert_eq!(timer.get_lease(now + LEASE), LEASE * 2);
        assert!(timer.is_expired(now + LEASE));
    }

    #[test]
    fn election_gets_the_time_of_its_writes_and_more_after_failures() {
        let (mut timer, now) = create_follower();
        timer.start_vote_write();
        timer.record_message(FIRST, true, now);
        assert!(!timer.is_expired(now + LEASE * 100));
        timer.finish_vote_write(2, LEASE * 2, now);
        assert_eq!(timer.get_expiry(), Some(now + LEASE * 8));
        for (term, lease_count) in [(2, 1), (3, 2), (3, 2), (4, 4), (5, 8), (6, 16), (7, 16)] {
            timer.finish_vote_write(term, Duration::ZERO, now);
            assert_eq!(timer.get_expiry(), Some(now + LEASE * lease_count));
        }
        timer.record_round_trip(Duration::ZERO, now);
        timer.finish_vote_write(8, Duration::ZERO, now);
        assert_eq!(timer.get_expiry(), Some(now + LEASE));
    }

    #[test]
    fn resigned_leader_is_refused_until_its_successor_or_a_timeout() {
        let (mut timer, now) = create_follower();
        timer.record_resignation(FIRST.0, now);
        timer.record_message(FIRST, true, now);
        assert!(timer.is_expired(now) && timer.has_resigned(FIRST.0, now + LEASE * 2));
        assert!(
            !timer.has_resigned(SECOND.0, now) && !timer.has_resigned(FIRST.0, now + LEASE * 3)
        );
        timer.record_message(SECOND, true, now);
        assert!(!timer.is_expired(now) && !timer.has_resigned(FIRST.0, now));
    }
}
