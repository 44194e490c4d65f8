//! The clock on which a leader counts the silence of nodes. A late observer judges nobody.
//!
//! A leader that is starved, new or without its lease takes no heartbeats, so every node would seem to have failed.
//! Its clock therefore runs only while the heartbeats of a majority of the voters arrive in time.

use std::time::{Duration, Instant};

use crate::{
    Committee,
    timeouts::{NODE_LOST_TIMEOUT, Timeouts},
};

/// The start of a node's silence.
#[derive(Clone, Copy, Debug)]
pub struct SilenceStart {
    /// In real time, which shows how old the node's latest heartbeat is.
    pub real: Instant,
    /// On the [`ObserverClock`].
    observed: Instant,
}

/// The clock of one term.
#[derive(Clone, Debug)]
pub struct ObserverClock {
    started_at: Instant,
    /// The time of the latest call of [`Self::advance`].
    now: Instant,
    /// The total time for which the clock has not run.
    stopped_time: Duration,
    /// The time for which a majority has answered this leader's Raft messages, but has sent it no heartbeats.
    unreachable_time: Duration,
}

impl ObserverClock {
    /// Starts the clock of a leader that takes over at `now`.
    pub fn new(now: Instant) -> Self {
        Self {
            started_at: now,
            now,
            stopped_time: Duration::ZERO,
            unreachable_time: Duration::ZERO,
        }
    }

    /// Advances the clock to `now`. Call it before each heartbeat is recorded, and before each reading.
    /// `voters` has an entry for each voter, which is `None` if the leader has not heard of it.
    ///
    /// With a quorum, the clock stops for [`NODE_LOST_TIMEOUT`] at most. The leader is then unreachable, not late.
    pub fn advance(&mut self, voters: &[Option<SilenceStart>], has_quorum: bool, now: Instant) {
        let timeout = Timeouts::from_round_trip_ms(0).node_suspect;
        let mut starts = Vec::from_iter(voters.iter().flatten().map(|it| it.real));
        starts.sort_unstable_by(|first, second| second.cmp(first));
        let heard_at = starts.get(Committee::compute_majority(voters.len()) - 1);
        let stopped_at = heard_at.map_or(self.started_at, |&it| it.max(self.started_at)) + timeout;
        let late_time = now.saturating_duration_since(stopped_at.max(self.now));
        // The leader itself was not running during a longer interval between two calls.
        let running_time = late_time.min(timeout);
        self.unreachable_time = match has_quorum && now > stopped_at {
            true => self.unreachable_time + running_time,
            false => Duration::ZERO,
        };
        let is_unreachable = self.unreachable_time > NODE_LOST_TIMEOUT;
        self.stopped_time += late_time - running_time * u32::from(is_unreachable);
        self.now = self.now.max(now);
    }

    /// Starts the silence of a node whose next heartbeat may be late by `allowance`.
    pub fn start_silence(&self, allowance: Duration) -> SilenceStart {
        SilenceStart {
            real: self.now + allowance,
            observed: self.now - self.stopped_time + allowance,
        }
    }

    /// Starts the silence of a node whose heartbeat is `age` old, and which has been judged silent for `silence`
    /// of that. This leader adds nothing to it for `allowance`.
    pub fn inherit_silence(
        &self,
        age: Duration,
        silence: Duration,
        allowance: Duration,
    ) -> SilenceStart {
        SilenceStart {
            real: self.now - age,
            observed: self.start_silence(allowance).observed - silence,
        }
    }

    /// Returns the silence since `start` that counts against its node.
    pub fn get_silence(&self, start: SilenceStart) -> Duration {
        (self.now - self.stopped_time).saturating_duration_since(start.observed)
    }

    /// Returns the real time since `start`.
    pub fn get_age(&self, start: SilenceStart) -> Duration {
        self.now.saturating_duration_since(start.real)
    }

    /// Returns the time for which the clock has run. That is the silence of a node that the leader has not heard of.
    pub fn get_uptime(&self) -> Duration {
        self.now - self.started_at - self.stopped_time
    }

    /// Returns the total time for which the clock has not run.
    pub fn get_stopped_time(&self) -> Duration {
        self.stopped_time
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::timeouts::{HEARTBEAT_INTERVAL, NODE_DOWN_TIMEOUT};

    /// Four voters, of which the first leads, and two other nodes.
    struct Observer {
        clock: ObserverClock,
        starts: [SilenceStart; 6],
    }

    impl Observer {
        fn new() -> Self {
            let clock = ObserverClock::new(Instant::now());
            let starts = [clock.start_silence(Duration::ZERO); 6];
            Self { clock, starts }
        }

        /// Takes the heartbeats of `senders` after `interval`, and returns the nodes that were down before them.
        fn step(&mut self, interval: Duration, senders: &[usize], has_quorum: bool) -> Vec<usize> {
            let voters = self.starts.map(Some);
            (self.clock).advance(&voters[..4], has_quorum, self.clock.now + interval);
            let is_down =
                |&it: &usize| self.clock.get_silence(self.starts[it]) >= NODE_DOWN_TIMEOUT;
            let down = (0..6).filter(is_down).collect();
            for &sender in senders {
                self.starts[sender] = self.clock.start_silence(Duration::ZERO);
            }
            down
        }

        /// Returns the number of heartbeat intervals until some node is down, and those nodes.
        fn find_down(&mut self, senders: &[usize], has_quorum: bool) -> Option<(u32, Vec<usize>)> {
            let step = |count| (count, self.step(HEARTBEAT_INTERVAL, senders, has_quorum));
            (1..=600).map(step).find(|it| !it.1.is_empty())
        }
    }

    #[test]
    fn timely_leader_finds_a_lost_site_after_the_down_timeout() {
        let down = Observer::new().find_down(&[0, 1, 2, 4], true);
        assert_eq!(down, Some((15, vec![3, 5])));
    }

    #[test]
    fn leader_without_its_lease_judges_nobody_and_then_gives_each_node_time_to_call() {
        for senders in [&[][..], &[0], &[0, 1, 4]] {
            let mut observer = Observer::new();
            assert_eq!(observer.find_down(senders, false), None);
            let down = observer.find_down(&[0, 1, 2, 3, 4], true);
            assert_eq!(down, Some((11, vec![5])));
        }
    }

    #[test]
    fn starved_leader_finds_only_the_node_that_misses_its_turns() {
        let (mut observer, interval) = (Observer::new(), Duration::from_secs(20));
        let down = [(); 4].map(|()| observer.step(interval, &[0, 1, 2, 3, 4], true));
        assert_eq!(down, [vec![], vec![], vec![5], vec![5]]);
    }

    #[test]
    fn clock_of_a_leader_that_nobody_can_call_stops_for_a_limited_time() {
        let down = Observer::new().find_down(&[0], true);
        assert_eq!(down, Some((45, vec![1, 2, 3, 4, 5])));
    }
}
