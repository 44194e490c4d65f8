//! Runs the leader's real [`RoundDriver`] against a test cluster, in simulated time.

use std::{
    collections::BTreeMap,
    time::{Duration, Instant},
};

use proofgate_core::{
    closing::*,
    detector::{ObserverClock, SilenceStart},
    timeouts::Timeouts,
    *,
};

use super::{cluster::Cluster, get_ingest};

/// Returns the health of a cluster in which `nodes` have just sent heartbeats.
pub fn create_health(nodes: impl IntoIterator<Item = Principal>) -> ClusterHealth {
    let create_node = |node| NodeHealth {
        node,
        incarnation: 0,
        silence: Duration::ZERO,
        excused_time: Duration::ZERO,
        is_overloaded: false,
        has_late_threads: false,
        capabilities: detector::Capabilities::default(),
        is_backlogged: false,
        is_upload_target: true,
        uploads: Vec::new(),
        closed_uploads: Vec::new(),
        completed_upload_count: 0,
        bank_polls: Vec::new(),
        downloading_banks: Vec::new(),
    };
    ClusterHealth {
        timeouts: Timeouts::from_round_trip_ms(0),
        nodes: nodes.into_iter().map(create_node).collect(),
        unlisted_silence: Duration::MAX,
        unlisted_excused_time: Duration::ZERO,
        can_store_bodies: true,
        unreadable_holders: Default::default(),
    }
}

/// Returns the capabilities of a node that has `cause` if `is_present`.
pub fn create_capabilities(cause: detector::Cause, is_present: bool) -> detector::Capabilities {
    detector::Capabilities::from_causes(is_present.then_some(cause))
}

/// A leader whose commits and flushes take `latency`.
pub struct TestLeader {
    pub driver: RoundDriver,
    pub health: ClusterHealth,
    pub now: Duration,
    pub latency: Duration,
    /// Whether commits fail, and have no effect.
    pub lacks_quorum: bool,
    pub alarms: Vec<RoundAlarm>,
    /// The number of flushes of each coordinator.
    pub flush_counts: BTreeMap<Principal, u32>,
}

impl TestLeader {
    /// Creates the leader of `cluster`, whose coordinators and ingest nodes 1 to 3 are healthy.
    pub fn new(cluster: &Cluster) -> Self {
        let members = cluster.get_round().committee.members.iter();
        let nodes = members.map(|member| member.id.into());
        Self {
            driver: RoundDriver::new(Duration::ZERO),
            health: create_health(nodes.chain((1..=3).map(get_ingest))),
            now: Duration::ZERO,
            latency: Duration::ZERO,
            lacks_quorum: false,
            alarms: Vec::new(),
            flush_counts: BTreeMap::new(),
        }
    }

    pub fn get_node(&mut self, node: Principal) -> &mut NodeHealth {
        let mut nodes = self.health.nodes.iter_mut();
        nodes.find(|health| health.node == node).unwrap()
    }

    /// Runs the driver for `duration_ms` without any change of health.
    pub fn run_for(&mut self, cluster: &mut Cluster, duration_ms: u64) {
        let end = self.now + Duration::from_millis(duration_ms);
        self.run_until(cluster, |leader, _| leader.now >= end);
    }

    /// Runs the driver until `observe`, which may change the health before each step, returns true.
    /// Returns the time, in milliseconds since the leader was created.
    pub fn run_until(
        &mut self,
        cluster: &mut Cluster,
        mut observe: impl FnMut(&mut Self, &mut Cluster) -> bool,
    ) -> u64 {
        let mut event = DriverEvent::Resumed;
        while !observe(self, cluster) || matches!(event, DriverEvent::Flushed(_)) {
            assert!(self.now < Duration::from_secs(3_600), "the round stalls");
            let completed = std::mem::replace(&mut event, DriverEvent::Resumed);
            let round = cluster.get_round();
            match self.driver.step(round, &self.health, completed, self.now) {
                DriverAction::SleepUntil(time) => self.now = time,
                DriverAction::FlushHeaders(targets) => event = self.flush_headers(targets),
                DriverAction::Commit(_) if self.lacks_quorum => {
                    self.now += timeouts::RETRY_DELAY;
                    event = DriverEvent::CommitFailed;
                }
                DriverAction::Commit(commands) => {
                    self.now += self.latency;
                    for command in commands {
                        cluster.apply_to_round(command);
                    }
                }
            }
            self.alarms.extend(self.driver.take_alarms());
        }
        self.now.as_millis() as u64
    }

    fn flush_headers(&mut self, targets: Vec<Principal>) -> DriverEvent {
        let mut duration = self.latency;
        let flush = |node| {
            *self.flush_counts.entry(node).or_default() += 1;
            let reply = if !self.health.get_silence(node).is_zero() {
                duration = self.health.timeouts.header_flush;
                FlushReply::Unreachable
            } else if self.get_node(node).is_overloaded {
                FlushReply::Overloaded
            } else {
                FlushReply::Flushed
            };
            (node, reply)
        };
        let replies = targets.into_iter().map(flush).collect();
        self.now += duration;
        DriverEvent::Flushed(replies)
    }
}

/// Takes heartbeats for a [`TestLeader`], and counts the silences on a real [`ObserverClock`].
pub struct TestHeartbeats {
    clock: ObserverClock,
    origin: Instant,
    starts: BTreeMap<Principal, SilenceStart>,
}

impl TestHeartbeats {
    /// Starts as if every node had just sent a heartbeat to `leader`.
    pub fn new(leader: &TestLeader) -> Self {
        let origin = Instant::now();
        let clock = ObserverClock::new(origin + leader.now);
        let start = clock.start_silence(Duration::ZERO);
        let starts = leader.health.nodes.iter().map(|it| (it.node, start));
        Self {
            clock,
            origin,
            starts: starts.collect(),
        }
    }

    /// Records a heartbeat of each node that `is_heard` at the time of `leader`, and updates its health.
    pub fn deliver_heartbeats(
        &mut self,
        leader: &mut TestLeader,
        is_heard: impl Fn(Principal) -> bool,
    ) {
        let voters = (self.starts.iter()).filter(|it| it.0.role == Role::Coordinator);
        let voters = Vec::from_iter(voters.map(|it| Some(*it.1)));
        (self.clock).advance(&voters, !leader.lacks_quorum, self.origin + leader.now);
        for (&node, start) in &mut self.starts {
            let health = leader.get_node(node);
            if is_heard(node) {
                *start = self.clock.start_silence(Duration::ZERO);
            }
            health.silence = self.clock.get_age(*start);
            health.excused_time = health.silence - self.clock.get_silence(*start);
        }
    }
}
