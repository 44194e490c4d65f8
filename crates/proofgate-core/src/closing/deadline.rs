//! Decides whether on-time headers may have been kept out of the log.
//!
//! A bank hedges its header to a majority of the coordinators, so only an impaired majority can keep
//! it out for long. A minority delays it by one hedge, and is considered only at the deadline.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use super::{ClusterHealth, RoundAlarm};
use crate::{
    Principal,
    state::{ExtensionCause, Round},
    timeouts::{NODE_LOST_TIMEOUT, STALL_ALARM_TIMEOUT, STALL_TIMEOUT},
};

/// A coordinator's answer to the request to log the headers that it has received.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum FlushReply {
    /// They are in the log.
    Flushed,
    /// Further headers may be waiting for the coordinator.
    Overloaded,
    /// It did not answer in time.
    Unreachable,
}

#[derive(Default)]
pub(super) struct DeadlineGuard {
    last_overload_at: BTreeMap<Principal, Duration>,
    /// The time for which each coordinator has been overloaded in a minority, since its latest alarm.
    minority_overload_time: BTreeMap<Principal, Duration>,
    /// The time for which each coordinator has been slow, less the time for which it has not.
    slow_time: BTreeMap<Principal, Duration>,
    /// The coordinators that did not confirm their latest flush.
    unconfirmed: BTreeMap<Principal, ExtensionCause>,
    /// The numbers of headers and of pending submissions in the log.
    progress: (u32, u32),
    /// The time for which they have not changed, without outages.
    idle_time: Duration,
}

pub(super) fn list_coordinators(round: &Round) -> impl Iterator<Item = Principal> {
    round
        .committee
        .members
        .iter()
        .map(|member| member.id.into())
}

fn count_headers(round: &Round) -> u32 {
    let refused_count: u32 = round.ledger.get_refusal_counts().values().sum();
    round.ledger.get_accepted_count() + round.ledger.get_pending_count() + refused_count
}

/// Returns the alarm for a round that would be aborted if it closed now, although its roster is large enough.
/// Banks that cannot reach the coordinators look like absent ones, and waiting for them delays no model.
pub(super) fn find_missing_headers(round: &Round) -> Option<RoundAlarm> {
    let (header_count, required_count) = (
        count_headers(round),
        round.announcement.statement.min_participants,
    );
    let is_missing = header_count < required_count && required_count <= round.get_bank_count();
    is_missing.then_some(RoundAlarm::HeadersMissing {
        header_count,
        required_count,
    })
}

impl DeadlineGuard {
    /// Records the submissions after a tick in which the service has worked for `elapsed`.
    pub fn observe_progress(&mut self, round: &Round, elapsed: Duration) {
        let progress = (count_headers(round), round.ledger.get_pending_count());
        self.idle_time = match std::mem::replace(&mut self.progress, progress) == progress {
            true => self.idle_time + elapsed,
            false => Duration::ZERO,
        };
    }

    /// Returns whether the service has recently logged or decided a submission. Only enrolled banks have any, and
    /// each has few, so a flood or a false report of an overload is no progress.
    pub fn has_progress(&self) -> bool {
        self.idle_time < STALL_ALARM_TIMEOUT
    }

    /// Records the heartbeats of a tick of length `elapsed`, and returns whether a majority is impaired.
    pub fn observe_overload(
        &mut self,
        round: &Round,
        health: &ClusterHealth,
        (now, elapsed): (Duration, Duration),
        alarms: &mut Vec<RoundAlarm>,
    ) -> bool {
        for node in list_coordinators(round) {
            let time = self.slow_time.entry(node).or_default();
            *time = match health.is_lagging(node) {
                true => (*time + elapsed).min(NODE_LOST_TIMEOUT * 2),
                false => time.saturating_sub(elapsed),
            };
        }
        let overloaded: Vec<_> = health
            .list_live_nodes()
            .filter(|node| node.is_overloaded)
            .map(|node| node.node)
            .filter(|&node| list_coordinators(round).any(|member| member == node))
            .collect();
        self.last_overload_at
            .extend(overloaded.iter().map(|&node| (node, now)));
        if !overloaded.is_empty() && self.is_majority_impaired(round, health, now) {
            // In a general overload, each coordinator is in a minority at times.
            self.minority_overload_time.clear();
            return true;
        }
        for coordinator in overloaded {
            let time = self.minority_overload_time.entry(coordinator).or_default();
            *time += elapsed;
            if *time >= NODE_LOST_TIMEOUT {
                *time = Duration::ZERO;
                alarms.push(RoundAlarm::SlowCoordinator { coordinator });
            }
        }
        false
    }

    /// Lists the coordinators to flush at the deadline. It omits those that are known to be down, and
    /// a minority that failed its latest flush and can cause no further extension, or has long been slow.
    pub fn list_flush_targets(&self, round: &Round, health: &ClusterHealth) -> Vec<Principal> {
        let is_exhausted = |node| {
            let cause = self.unconfirmed.get(&node);
            cause.is_some_and(|&cause| round.clock.compute_window_ms(cause) == 0)
        };
        // Its banks have moved to other coordinators, as from one that is lost.
        let is_bypassed =
            |node| health.is_lagging(node) && self.slow_time.get(&node) >= Some(&NODE_LOST_TIMEOUT);
        let reachable = list_coordinators(round).filter(|&node| !health.is_lost(node));
        let (exhausted, mut targets): (Vec<_>, Vec<_>) =
            reachable.partition(|&node| is_exhausted(node) || is_bypassed(node));
        if targets.len() < round.committee.get_subset_size() {
            targets.extend(exhausted);
        }
        targets
    }

    /// Returns the reason that `replies` give to extend the deadline.
    pub fn evaluate_flush(
        &mut self,
        round: &Round,
        health: &ClusterHealth,
        replies: &[(Principal, FlushReply)],
        now: Duration,
    ) -> Option<ExtensionCause> {
        let mut causes = BTreeSet::new();
        for &(node, reply) in replies {
            let cause = match reply {
                FlushReply::Flushed => {
                    self.unconfirmed.remove(&node);
                    continue;
                }
                FlushReply::Overloaded => ExtensionCause::SlowCoordinator,
                FlushReply::Unreachable => ExtensionCause::UnreachableCoordinator,
            };
            self.unconfirmed.insert(node, cause);
            self.last_overload_at.insert(node, now);
            causes.insert(cause);
        }
        if !causes.is_empty() && self.is_majority_impaired(round, health, now) {
            return Some(ExtensionCause::Overload);
        }
        causes
            .into_iter()
            .max_by_key(|&cause| round.clock.compute_window_ms(cause))
    }

    /// A coordinator that has reported an overload counts for as long as a bank waits for it.
    fn is_majority_impaired(&self, round: &Round, health: &ClusterHealth, now: Duration) -> bool {
        let is_impaired = |node: &Principal| {
            let overload_at = self.last_overload_at.get(node);
            !health.is_up(*node) || overload_at.is_some_and(|&at| now - at < STALL_TIMEOUT)
        };
        list_coordinators(round).filter(is_impaired).count() >= round.committee.get_majority()
    }
}
