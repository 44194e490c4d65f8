//! Decides which missing bodies a closed round still waits for. Each has one [`Lease`], on the service's clock.
//!
//! That clock stops during an outage, however long. It also stops during an overload, which banks can cause, and so
//! only for [`MAX_BACKLOG_PAUSE`]. The bodies expire together, once no lease has time left, so a bank may resume until then.

use std::{
    cell::LazyCell,
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use super::{
    ClusterHealth, RoundAlarm, RoundWait,
    deadline::list_coordinators,
    lease::{Charge, Lease, LeaseTerms},
    lost_bodies::is_body_missing,
    shared_outage::{MIN_BANK_COUNT, count_banks, find_shared_outage},
};
use crate::{
    Principal, SubmissionId,
    state::{AttemptStatus, ExpiredBodies, Holder, Phase, Round},
    timeouts::MAX_BACKLOG_PAUSE,
};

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
    /// Each lease, with the holders in the log, all of which are lost or unreadable.
    bodies: BTreeMap<SubmissionId, (Lease, Vec<Holder>)>,
    time_since_deadline: Duration,
    /// The time since the extended deadline without outages, by which the pauses for an overload are limited.
    working_time: Duration,
    /// The incarnation of each node at the previous tick, and whether it was impaired.
    node_states: BTreeMap<Principal, (u64, bool)>,
    /// The nodes that have failed since the deadline; `None` is a late tick. Each is excused once.
    excused_failures: BTreeSet<Option<Principal>>,
    /// The nodes with a shared outage.
    silent_nodes: BTreeSet<Principal>,
    /// The bytes per second of all uploads when most banks were last sending at once.
    congested_rate: Option<u64>,
}

impl BodyWait {
    /// Returns whether an overload still delays the round.
    pub fn may_pause(&self) -> bool {
        self.working_time < MAX_BACKLOG_PAUSE
    }

    /// Advances the leases by one tick.
    pub fn advance(
        &mut self,
        round: &Round,
        health: &ClusterHealth,
        interval: Interval,
        alarms: &mut Vec<RoundAlarm>,
    ) {
        let (elapsed, is_closed) = (interval.elapsed, round.phase != Phase::Open);
        let is_outage = interval.is_outage || !health.can_store_bodies;
        self.time_since_deadline += elapsed * u32::from(is_closed);
        let is_due = is_closed || round.clock.get_remaining_ms() == 0;
        self.working_time += elapsed * u32::from(is_due && !is_outage);
        let may_pause = self.may_pause();
        // A queued upload is listed, so its bank is heard. Only a queue of connections can hide a bank.
        let is_overloaded = may_pause && (interval.is_overloaded || health.is_ingest_overloaded());
        let is_delayed = self.detect_congestion(round)
            || health.are_uploads_delayed(|id| self.bodies.contains_key(id));
        let is_available = !is_outage && !is_overloaded;
        let charge = Charge {
            elapsed,
            counts_as_silence: is_available && !interval.is_late,
            counts_as_age: is_available && is_closed && !(may_pause && is_delayed),
        };
        let has_failure = self.detect_failure(health, interval.is_late && !is_outage, is_closed);
        for (lease, _) in self.bodies.values_mut() {
            lease.advance(charge);
            if is_outage {
                // Outages that keep recurring within one window must let it end.
                lease.renew(may_pause);
            } else if has_failure {
                lease.excuse_failure();
            }
        }
        // A new lease is charged nothing, since its header may have been logged at the very end of the tick.
        self.update_bodies(round, health, alarms);
        let terms = LeaseTerms::new(round, health.timeouts);
        self.record_heartbeats(health, elapsed, &terms);
        self.detect_shared_outages(health, alarms);
        for (lease, _) in self.bodies.values_mut().filter(|_| !is_closed) {
            lease.limit_silence(&terms);
        }
    }

    fn record_heartbeats(&mut self, health: &ClusterHealth, elapsed: Duration, terms: &LeaseTerms) {
        let mut uploads: BTreeMap<_, Vec<_>> = BTreeMap::new();
        for node in health.list_live_nodes() {
            for &upload in &node.uploads {
                (uploads.entry(upload.submission).or_default()).push((node, upload));
            }
        }
        for (id, (lease, _)) in &mut self.bodies {
            lease.record_uploads(&uploads.remove(id).unwrap_or_default(), elapsed, terms);
        }
        for node in &health.nodes {
            for (id, idle_ms) in &node.closed_uploads {
                if let Some((lease, _)) = self.bodies.get_mut(id) {
                    lease.record_closed_upload(node, *idle_ms);
                }
            }
            for poll in &node.bank_polls {
                if let Some((lease, _)) = self.bodies.get_mut(&poll.submission) {
                    lease.record_poll(node, poll);
                }
            }
        }
    }

    /// Returns whether a link toward the banks is saturated, which no node sees in one upload. That begins while most of
    /// the round's banks are sending at once, and lasts while the others keep up half of that rate.
    fn detect_congestion(&mut self, round: &Round) -> bool {
        let rates = (self.bodies.iter()).filter_map(|(&id, it)| Some((id, it.0.get_rate()?)));
        let bank_count = count_banks(rates.clone().filter(|it| it.1 > 0).map(|it| it.0));
        let total_rate: u64 = rates.map(|(_, rate)| rate).sum();
        let submission_count = round.ledger.get_accepted_count() + round.ledger.get_pending_count();
        let is_majority = bank_count * 2 > submission_count as usize
            && total_rate >= round.settings.min_upload_rate.into();
        self.congested_rate = is_majority.then_some(total_rate).or(self.congested_rate);
        bank_count >= MIN_BANK_COUNT && self.congested_rate.is_some_and(|it| total_rate >= it / 2)
    }

    /// Returns whether a node has just restarted or become impaired, so that its banks may have to start again elsewhere.
    fn detect_failure(&mut self, health: &ClusterHealth, is_late: bool, is_closed: bool) -> bool {
        let mut failures = Vec::from_iter(is_late.then_some(None));
        for node in &health.nodes {
            let is_impaired = node.is_impaired();
            let previous = (self.node_states).insert(node.node, (node.incarnation, is_impaired));
            if previous.is_some_and(|it| it.0 != node.incarnation || (is_impaired && !it.1)) {
                failures.push(Some(node.node));
            }
        }
        failures.retain(|&failure| !is_closed || self.excused_failures.insert(failure));
        !failures.is_empty()
    }

    fn detect_shared_outages(&mut self, health: &ClusterHealth, alarms: &mut Vec<RoundAlarm>) {
        let previous_nodes = std::mem::take(&mut self.silent_nodes);
        let mut silent_ids = BTreeSet::new();
        for node in health.list_live_nodes().filter(|it| !it.refuses_uploads()) {
            let uploads = (self.bodies.iter()).filter_map(|(&id, it)| Some((id, it.0.last_byte?)));
            let uploads = uploads.filter(|(_, last_byte)| last_byte.node == node.node);
            // Its banks may have left it for its late statuses.
            let is_busy = node.is_overloaded || node.is_backlogged;
            let (ids, node) = (find_shared_outage(node, uploads.collect()), node.node);
            let is_new = !previous_nodes.contains(&node);
            // The uploads of a node whose heartbeats have just stopped look the same.
            if ids.is_empty() || (is_new && health.is_suspect(node)) {
                continue;
            }
            if is_new && !is_busy {
                let silent_count = count_banks(ids.iter().copied()) as u32;
                alarms.push(RoundAlarm::UploadsSilent { node, silent_count });
            }
            self.silent_nodes.insert(node);
            silent_ids.extend(ids);
        }
        for (id, (lease, _)) in &mut self.bodies {
            if std::mem::replace(&mut lease.is_in_shared_outage, silent_ids.contains(id)) {
                lease.renew(false);
            }
        }
    }

    /// Returns the time from the latest tick until no lease has time left, unless that has passed.
    pub fn get_remaining_time(&self, round: &Round, health: &ClusterHealth) -> Option<Duration> {
        let terms = LeaseTerms::new(round, health.timeouts);
        let times = (self.bodies.values()).map(|(lease, _)| lease.get_remaining_time(&terms));
        times.max().filter(|time| !time.is_zero())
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
        // The clock of a leader that nobody can call runs on, so that it resigns.
        let caller_count = list_coordinators(round)
            .filter(|&it| health.is_up(it))
            .count();
        let is_reachable = caller_count >= round.committee.get_majority();
        for attempt in round.list_needed_bodies() {
            let (mut lease, lost_holders) = previous.remove(&attempt.id).unwrap_or_default();
            let is_silence_conclusive = is_reachable || !lost_holders.is_empty();
            let get_silence =
                |node| health.get_observed_silence(node) * u32::from(is_silence_conclusive);
            if !is_body_missing(attempt, get_silence, &health.unreadable_holders) {
                continue;
            }
            let is_lost = attempt.status != AttemptStatus::Pending || stored.contains(&attempt.id);
            if is_lost && !std::mem::replace(&mut lease.is_lost, true) {
                lost_banks.push(attempt.id.bank);
            }
            (self.bodies).insert(attempt.id, (lease, attempt.holders.clone()));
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
        let is_expired = round.phase == Phase::Closed
            && !self.bodies.is_empty()
            && self.get_remaining_time(round, health).is_none();
        let bodies = (self.bodies.iter()).map(|(&id, (_, holders))| (id, holders.clone()));
        is_expired.then(|| ExpiredBodies {
            bodies: bodies.collect(),
            waited_ms: self.time_since_deadline.as_millis() as u64,
        })
    }

    pub fn contains(&self, id: SubmissionId) -> bool {
        self.bodies.contains_key(&id)
    }

    /// Returns whether a missing body is one of several that fell silent together at one node.
    pub fn has_shared_outage(&self) -> bool {
        (self.bodies.values()).any(|(lease, _)| lease.is_in_shared_outage)
    }

    /// Describes the missing bodies.
    pub fn list_waits(&self, round: &Round, health: &ClusterHealth) -> Vec<RoundWait> {
        let body_bytes = LeaseTerms::new(round, health.timeouts).body_length;
        let slow_rates = 1..u64::from(round.settings.min_upload_rate);
        let describe = |(id, (lease, holders)): (&SubmissionId, &(Lease, Vec<Holder>))| {
            let (bank, bytes_per_second) = (id.bank, lease.get_rate());
            match lease.find_furthest() {
                Some((node, upload)) => RoundWait::Upload {
                    bank,
                    node,
                    received_bytes: upload.received_bytes,
                    body_bytes,
                    bytes_per_second,
                    is_trickling: !upload.is_blocked
                        && bytes_per_second.is_some_and(|rate| slow_rates.contains(&rate)),
                },
                None if lease.is_lost => RoundWait::LostBody {
                    bank,
                    holders: holders.iter().map(|holder| holder.node).collect(),
                },
                None => RoundWait::SilentBank { bank },
            }
        };
        self.bodies.iter().map(describe).collect()
    }
}
