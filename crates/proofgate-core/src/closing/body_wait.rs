//! Decides which missing bodies a closed round still waits for.
//!
//! A body is awaited until its body window ends. If `silence_timeout` is set, the wait also ends once its bank is
//! silent or too slow to finish. A bank that calls failed nodes in turn is not silent, since it keeps polling the
//! coordinators. Neither counts before the bank has had the time to reconnect after the deadline.
//! No timer runs during an outage of the service, however long. An overload, which banks can cause, has a limit.
//! The bodies expire together, once none is awaited, so a bank may resume until then.

use std::{
    cell::LazyCell,
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use super::{
    ClusterHealth, RoundAlarm, RoundWait,
    congestion::{Congestion, UploadLoad},
    shared_outage::{MIN_BANK_COUNT, SharedOutages, count_banks},
    upload_rate::{SAMPLE_DURATION, UploadRate},
};
use crate::{
    Body, Principal, SubmissionId,
    settings::MIN_SILENCE_TIMEOUT,
    state::{AttemptStatus, ExpiredBodies, Holder, Phase, Round},
    timeouts::{
        MAX_BACKLOG_PAUSE, NODE_DOWN_TIMEOUT, NODE_LOST_TIMEOUT, RESUMPTION_ALLOWANCE,
        STALL_TIMEOUT, Timeouts, compute_lost_body_timeout,
    },
};

/// If more than one submission in this many is too slow, they may share a bottleneck of the service.
const SHARED_BOTTLENECK_RATIO: u32 = 10;

/// What happened during one tick.
#[derive(Clone, Copy)]
pub(super) struct Interval {
    pub elapsed: Duration,
    /// Whether there was no leader with a working majority.
    pub is_outage: bool,
    /// Whether the leader did not tick for so long that banks may have been failing meanwhile.
    pub is_late: bool,
    /// Whether a majority of the coordinators is overloaded or down.
    pub is_overloaded: bool,
}

#[derive(Default)]
pub(super) struct BodyWait {
    bodies: BTreeMap<SubmissionId, MissingBody>,
    /// Whether the previous tick followed the deadline, so that this one counts toward the window.
    is_closed: bool,
    time_since_deadline: Duration,
    /// The time since the deadline in which the service has been able to take connections.
    reconnect_time: Duration,
    /// The time since the deadline without outages, by which the pauses for an overload are limited.
    working_time: Duration,
    /// Whether a late tick has restarted the windows. That happens once, since on slow disks every tick is late.
    has_seen_late_tick: bool,
    /// The nodes that have been slow since the deadline. Each restarts the windows once: a hung disk shows only
    /// when a body reaches it, so a bank may have to try one node after another.
    slow_nodes: BTreeSet<Principal>,
    /// The time for which an overloaded minority has paused the banks' silence.
    minority_pause_time: Duration,
    /// The time since any upload had a sufficient rate. The others may speed up once it has ended.
    uncontended_time: Duration,
    /// The time for which the holders' silence may still be due to an outage of the leader itself.
    remaining_recovery_time: Duration,
    shared_outages: SharedOutages,
    /// The time until the bodies with `is_unobserved` are counted.
    remaining_observation_time: Duration,
    congestion: Congestion,
    incarnations: BTreeMap<Principal, u64>,
    /// Each failure excuses the banks' silence once per round, so a flapping node cannot stretch it.
    node_failures: BTreeSet<(Principal, NodeFailure)>,
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum NodeFailure {
    Down,
    Restarted,
}

#[derive(Default)]
struct MissingBody {
    /// The holders in the log, all of which are lost.
    holders: Vec<Holder>,
    /// Whether the service had the body and lost it. It is then awaited for [`compute_lost_body_timeout`].
    is_lost: bool,
    /// The part of the body window that has passed.
    waited: Duration,
    /// The time since its latest byte or poll, without the time that the service has caused.
    silence: Duration,
    /// Whether none of its bytes has arrived since an outage of the leader, which may have missed a shared outage.
    is_unobserved: bool,
    /// Whether a shared outage has restarted its window, which happens once.
    has_restarted_window: bool,
    /// The nodes that have received a part of it, each with its incarnation at that time.
    receivers: BTreeMap<Principal, u64>,
    /// Whether one of them has been impaired after the deadline. That doubles its window, so that its bank
    /// can finish there at half of the rate, or start again at another node.
    has_impaired_receiver: bool,
    /// The longest round trip that its bank has reported.
    round_trip: Option<Duration>,
    rate: UploadRate,
}

impl MissingBody {
    fn end_shared_outage(&mut self) {
        self.silence = Duration::ZERO;
        // The bank may have to start again at another node.
        if !std::mem::replace(&mut self.has_restarted_window, true) {
            self.waited = Duration::ZERO;
        }
    }

    /// Returns how much longer the bank may be silent. It must notice the stall, and reconnect.
    fn get_remaining_silence(&self, round: &Round, timeouts: &Timeouts) -> Duration {
        (STALL_TIMEOUT + self.get_reconnect_timeout(round, timeouts)).saturating_sub(self.silence)
    }

    /// Returns the time after the deadline by which the bank is seen, if its outage ends at the deadline.
    fn get_reconnect_timeout(&self, round: &Round, timeouts: &Timeouts) -> Duration {
        let round_trip = self.round_trip.unwrap_or(Duration::MAX);
        timeouts.compute_reconnect_timeout(round.settings.get_silence_timeout(), round_trip)
    }
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum BodyState {
    Awaited,
    /// It is silent or too slow, but an outage of its bank may have lasted until the deadline.
    MayReconnect,
    TooSlow,
    Expired,
}

impl BodyWait {
    /// Records that the leader was paused, cut off or elected, and so has missed heartbeats. No further
    /// body counts as lost until its holders have had the time to reach this leader.
    pub fn record_leader_outage(&mut self, lacks_majority: bool) {
        if lacks_majority || self.working_time < MAX_BACKLOG_PAUSE {
            self.remaining_recovery_time = NODE_LOST_TIMEOUT;
        }
    }

    /// Advances the timers of the missing bodies by one tick.
    pub fn advance(
        &mut self,
        round: &Round,
        health: &ClusterHealth,
        interval: Interval,
        alarms: &mut Vec<RoundAlarm>,
    ) {
        // An earlier failure of the service is over by the deadline, and must not use up its limits.
        let remaining = Duration::from_millis(round.clock.get_remaining_ms());
        let longest_reconnection =
            (health.timeouts).compute_reconnect_timeout(MIN_SILENCE_TIMEOUT, Duration::MAX);
        let is_near_deadline = remaining <= STALL_TIMEOUT + longest_reconnection;
        let elapsed = interval.elapsed;
        let window_elapsed = if self.is_closed {
            elapsed
        } else {
            Duration::ZERO
        };
        let is_outage = interval.is_outage || !health.can_store_bodies;
        if round.phase != Phase::Open {
            self.time_since_deadline += elapsed;
            self.working_time += elapsed * u32::from(!is_outage);
        }
        self.remaining_recovery_time = self.remaining_recovery_time.saturating_sub(elapsed);
        let may_pause = self.working_time < MAX_BACKLOG_PAUSE;
        // Outages that keep recurring within one window still pause it, but must let it end.
        let is_first_late_tick = interval.is_late
            && self.is_closed
            && !is_outage
            && !std::mem::replace(&mut self.has_seen_late_tick, true);
        let restarts_window = may_pause && (is_outage || is_first_late_tick);
        let has_new_slow_node = round.phase != Phase::Open && self.detect_slow_node(health);
        let is_overloaded = may_pause && (interval.is_overloaded || health.is_ingest_overloaded());
        let is_congested = self.detect_congestion(round, health, elapsed);
        let is_delayed = health.are_uploads_delayed(|id| self.bodies.contains_key(id));
        let is_window_paused =
            is_outage || is_overloaded || (may_pause && (is_congested || is_delayed));
        if round.phase != Phase::Open && !is_overloaded {
            self.reconnect_time += elapsed;
        }
        // A queued upload is listed as blocked. Only a queue of connections can hide a bank.
        let is_queue_suspected = is_overloaded
            || (is_near_deadline && self.charge_minority_pause(round, health, elapsed));
        let has_node_failed = is_near_deadline && self.detect_node_failure(health);

        let mut streams: BTreeMap<_, Vec<_>> = BTreeMap::new();
        for node in health.list_live_nodes() {
            for &upload in &node.uploads {
                let entry = streams.entry(upload.submission).or_default();
                entry.push((node.node, upload));
            }
        }
        let known_ids: BTreeSet<_> = self.bodies.keys().copied().collect();
        self.update_bodies(round, health, alarms);
        self.record_receivers(round, health);
        let is_silence_conclusive = self.remaining_recovery_time.is_zero();
        let is_impaired = |(&node, &incarnation): (&Principal, &u64)| {
            health.is_impaired(node, incarnation) || (is_silence_conclusive && !health.is_up(node))
        };
        for (id, body) in &mut self.bodies {
            // A header may have been logged at the very end of the tick.
            let (elapsed, window_elapsed) = match known_ids.contains(id) {
                true => (elapsed, window_elapsed),
                false => Default::default(),
            };
            let body_streams = streams.remove(id).unwrap_or_default();
            body.has_impaired_receiver |=
                round.phase != Phase::Open && body.receivers.iter().any(is_impaired);
            let is_active = body.rate.observe(body_streams, elapsed);
            // A bank that had long been silent was not silenced by this failure.
            let is_recent = !body
                .get_remaining_silence(round, &health.timeouts)
                .is_zero();
            let is_excused = has_node_failed && is_recent;
            // A bank can make its own upload look blocked, so only a node's backlog pauses the window.
            if is_active || is_outage || interval.is_late || is_excused {
                body.silence = Duration::ZERO;
            } else if body.rate.is_open() || !is_queue_suspected {
                body.silence += elapsed;
            }
            if restarts_window || has_new_slow_node {
                body.waited = Duration::ZERO;
            } else if !is_window_paused {
                body.waited += window_elapsed;
            }
        }
        self.record_polls(health);
        self.excuse_shared_outages(health, elapsed, alarms);
        self.excuse_unobserved_bodies(interval);
        self.is_closed = round.phase != Phase::Open;
        let is_contended = self
            .list_states(round, health)
            .any(|state| state == BodyState::Awaited);
        self.uncontended_time = if is_contended {
            Duration::ZERO
        } else {
            self.uncontended_time + elapsed
        };
    }

    fn detect_congestion(
        &mut self,
        round: &Round,
        health: &ClusterHealth,
        elapsed: Duration,
    ) -> bool {
        let ledger = &round.ledger;
        let load = UploadLoad {
            submission_count: (ledger.get_accepted_count() + ledger.get_pending_count()) as usize,
            body_length: get_body_length(round),
            min_upload_rate: round.settings.min_upload_rate.into(),
        };
        let uploads = (health.list_live_nodes().filter(|node| !node.is_drained))
            .flat_map(|node| node.uploads.iter().map(|&upload| (node.node, upload)))
            .filter(|(_, upload)| self.bodies.contains_key(&upload.submission));
        self.congestion.advance(uploads, load, elapsed)
    }

    fn record_receivers(&mut self, round: &Round, health: &ClusterHealth) {
        let partial_lengths = 1..get_body_length(round);
        for node in health.list_live_nodes() {
            for upload in &node.uploads {
                if let Some(body) = self.bodies.get_mut(&upload.submission)
                    && partial_lengths.contains(&upload.received_bytes)
                {
                    body.receivers.entry(node.node).or_insert(node.incarnation);
                }
            }
        }
    }

    fn record_polls(&mut self, health: &ClusterHealth) {
        let to_duration = |ms: u32| Duration::from_millis(ms.into());
        for node in &health.nodes {
            for poll in &node.bank_polls {
                if let Some(body) = self.bodies.get_mut(&poll.submission) {
                    body.round_trip = body.round_trip.max(poll.round_trip_ms.map(to_duration));
                    body.silence = body.silence.min(to_duration(poll.age_ms) + node.silence);
                }
            }
        }
    }

    fn excuse_shared_outages(
        &mut self,
        health: &ClusterHealth,
        elapsed: Duration,
        alarms: &mut Vec<RoundAlarm>,
    ) {
        let silences =
            (self.bodies.iter()).filter_map(|(&id, body)| Some((id, body.rate.get_silence()?)));
        let ended = (self.shared_outages).advance(&silences.collect(), health, elapsed, alarms);
        for id in ended {
            let body = self.bodies.get_mut(&id).expect("it was listed above");
            body.end_shared_outage();
        }
    }

    /// A leader that was elected or cut off cannot tell whether uploads fell silent together before that. If those
    /// of enough banks stay silent afterwards, their silence does not count until each is back.
    fn excuse_unobserved_bodies(&mut self, interval: Interval) {
        let is_counted = self.remaining_observation_time.is_zero();
        for body in self.bodies.values_mut() {
            let is_sending =
                (body.rate.get_silence()).is_some_and(|it| it.duration < STALL_TIMEOUT);
            if interval.is_outage {
                body.is_unobserved = true;
            } else if is_sending && std::mem::take(&mut body.is_unobserved) && is_counted {
                body.end_shared_outage();
            }
        }
        self.remaining_observation_time = match interval.is_outage {
            true => STALL_TIMEOUT,
            false => (self.remaining_observation_time).saturating_sub(interval.elapsed),
        };
        if !is_counted && self.remaining_observation_time.is_zero() {
            let unobserved = self.bodies.iter().filter(|(_, body)| body.is_unobserved);
            if count_banks(unobserved.map(|(id, _)| id)) < MIN_BANK_COUNT {
                (self.bodies.values_mut()).for_each(|body| body.is_unobserved = false);
            }
        }
    }

    /// Returns the time from the latest tick until the last silent bank has had its time to reconnect.
    pub fn get_remaining_reconnect_time(
        &self,
        round: &Round,
        timeouts: &Timeouts,
    ) -> Option<Duration> {
        round.settings.silence_timeout?;
        let get_remaining = |body: &MissingBody| {
            (body.get_reconnect_timeout(round, timeouts))
                .saturating_sub(self.reconnect_time)
                .max(body.get_remaining_silence(round, timeouts))
        };
        (self.bodies.values().map(get_remaining).max()).filter(|time| !time.is_zero())
    }

    /// Makes `bodies` the set of bodies that the round needs and that no reachable node holds.
    pub fn update_bodies(
        &mut self,
        round: &Round,
        health: &ClusterHealth,
        alarms: &mut Vec<RoundAlarm>,
    ) {
        let mut previous = std::mem::take(&mut self.bodies);
        let mut lost_banks = Vec::new();
        let stored = LazyCell::new(|| BTreeSet::from_iter(round.ledger.get_stored()));
        for attempt in round.list_needed_bodies() {
            let is_known_lost = previous
                .get(&attempt.id)
                .is_some_and(|body| !body.holders.is_empty());
            let is_silence_conclusive = is_known_lost || self.remaining_recovery_time.is_zero();
            let is_lost = |holder: &Holder| is_silence_conclusive && health.is_lost(holder.node);
            if !attempt.holders.iter().all(is_lost) {
                continue;
            }
            let mut body = previous.remove(&attempt.id).unwrap_or_default();
            let is_lost = attempt.status != AttemptStatus::Pending || stored.contains(&attempt.id);
            if is_lost && !body.is_lost {
                lost_banks.push(attempt.id.bank);
            }
            body.is_lost |= is_lost;
            body.holders.clone_from(&attempt.holders);
            self.bodies.insert(attempt.id, body);
        }
        if let Some(&first_bank) = lost_banks.first() {
            alarms.push(RoundAlarm::BodiesLost {
                first_bank,
                lost_count: lost_banks.len() as u32,
            });
        }
    }

    /// Returns the missing bodies, with their holders, if the round is closed and none is awaited.
    pub fn find_expired(&self, round: &Round, health: &ClusterHealth) -> Option<ExpiredBodies> {
        if round.phase != Phase::Closed || self.bodies.is_empty() {
            return None;
        }
        let mut slow_count = 0;
        for state in self.list_states(round, health) {
            match state {
                BodyState::Awaited | BodyState::MayReconnect => return None,
                BodyState::TooSlow => slow_count += 1,
                BodyState::Expired => {}
            }
        }
        let submission_count = round.ledger.get_accepted_count() + round.ledger.get_pending_count();
        let may_speed_up = self.uncontended_time < SAMPLE_DURATION
            || slow_count > (submission_count / SHARED_BOTTLENECK_RATIO).max(1);
        (slow_count == 0 || !may_speed_up).then(|| {
            let bodies = self.bodies.iter();
            ExpiredBodies {
                bodies: bodies
                    .map(|(&id, body)| (id, body.holders.clone()))
                    .collect(),
                waited_ms: self.time_since_deadline.as_millis() as u64,
            }
        })
    }

    pub fn contains(&self, id: SubmissionId) -> bool {
        self.bodies.contains_key(&id)
    }

    /// Returns whether a missing body is one of several that fell silent together at one node.
    pub fn has_shared_outage(&self) -> bool {
        (self.bodies.keys()).any(|&id| self.shared_outages.contains(id))
    }

    /// Describes the missing bodies.
    pub fn list_waits(&self, round: &Round) -> impl Iterator<Item = RoundWait> {
        let (body_bytes, min_rate) = (
            get_body_length(round),
            u64::from(round.settings.min_upload_rate),
        );
        self.bodies.iter().map(move |(id, body)| {
            let bank = id.bank;
            match body.rate.find_furthest() {
                Some((node, received_bytes)) => {
                    let bytes_per_second = body.rate.get_latest_rate();
                    RoundWait::Upload {
                        bank,
                        node,
                        received_bytes,
                        body_bytes,
                        bytes_per_second,
                        is_trickling: !body.rate.is_blocked()
                            && bytes_per_second.is_some_and(|rate| (1..min_rate).contains(&rate)),
                    }
                }
                None if body.is_lost => RoundWait::LostBody {
                    bank,
                    holders: body.holders.iter().map(|holder| holder.node).collect(),
                },
                None => RoundWait::SilentBank { bank },
            }
        })
    }

    fn list_states(
        &self,
        round: &Round,
        health: &ClusterHealth,
    ) -> impl Iterator<Item = BodyState> {
        let window = Duration::from_millis(round.clock.get_body_window_ms());
        let until_deadline = Duration::from_millis(round.clock.get_remaining_ms());
        let (body_length, timeouts) = (get_body_length(round), health.timeouts);
        self.bodies.iter().map(move |(&id, body)| {
            let window = window * (1 + u32::from(body.has_impaired_receiver))
                + RESUMPTION_ALLOWANCE * u32::from(body.rate.has_resumed());
            let limit = match body.is_lost {
                true => compute_lost_body_timeout(&round.settings, window),
                false => window,
            };
            let remaining = until_deadline + limit.saturating_sub(body.waited);
            let is_silent = body.get_remaining_silence(round, &timeouts).is_zero();
            let is_excused = round.settings.silence_timeout.is_none()
                || body.is_lost
                || body.is_unobserved
                || self.shared_outages.contains(id);
            if remaining.is_zero() {
                BodyState::Expired
            } else if is_excused || (!is_silent && body.rate.can_finish(body_length, remaining)) {
                BodyState::Awaited
            } else if self.reconnect_time < body.get_reconnect_timeout(round, &timeouts) {
                BodyState::MayReconnect
            } else if is_silent {
                BodyState::Expired
            } else {
                BodyState::TooSlow
            }
        })
    }

    /// Returns whether an overloaded node may hide a bank, for one recovery window per round at most.
    fn charge_minority_pause(
        &mut self,
        round: &Round,
        health: &ClusterHealth,
        elapsed: Duration,
    ) -> bool {
        let is_paused = self.minority_pause_time < round.settings.recovery_window
            && health.list_live_nodes().any(|node| node.is_overloaded);
        if is_paused {
            self.minority_pause_time += elapsed;
        }
        is_paused
    }

    /// Returns whether a node is slow that has not been since the deadline.
    fn detect_slow_node(&mut self, health: &ClusterHealth) -> bool {
        let known_count = self.slow_nodes.len();
        let slow_nodes = health.list_live_nodes().filter(|node| node.is_slow);
        self.slow_nodes.extend(slow_nodes.map(|node| node.node));
        self.slow_nodes.len() > known_count
    }

    /// Returns whether a node has just failed, so that its banks need time to find another one.
    fn detect_node_failure(&mut self, health: &ClusterHealth) -> bool {
        let known_count = self.node_failures.len();
        for node in health
            .nodes
            .iter()
            .filter(|node| !health.is_lost(node.node))
        {
            let previous = self.incarnations.insert(node.node, node.incarnation);
            let failure = if previous.is_some_and(|previous| previous != node.incarnation) {
                NodeFailure::Restarted
            } else if node.silence >= NODE_DOWN_TIMEOUT {
                NodeFailure::Down
            } else {
                continue;
            };
            self.node_failures.insert((node.node, failure));
        }
        self.node_failures.len() > known_count
    }
}

fn get_body_length(round: &Round) -> u64 {
    Body::get_length(&round.to_context().parameters) as u64
}
