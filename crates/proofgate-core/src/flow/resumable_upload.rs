//! Decides to which node a bank sends its body. It does no I/O.
//!
//! One call carries the bytes. While its [`Watchdog`] sees progress or a wait without a referral, no other node hears of the upload. Otherwise the
//! bank asks further nodes for their offsets, one by one, and moves to the one that has most. It also asks each node that is known
//! to have more than the current one, so no outage, error or restart makes it start again at a node that merely answered first.
//!
//! Several processes of a bank may upload one body. One whose turn comes asks the other nodes again, and waits behind any
//! process that is sending there, so they all end up at one node.

use std::{
    cmp::Reverse,
    time::{Duration, Instant},
};

use super::{
    BLOCK_BYTES, MAX_STATUS_INTERVAL,
    watchdog::{CallHealth, HeldBytes, UploadTerms, Watchdog},
};
use crate::{
    Principal, Role,
    timeouts::{Backoff, OFFSET_QUERY_INTERVAL, STALL_TIMEOUT},
};

/// A body of at most this length is sent whole with its call, and so needs no round trip.
pub const EAGER_BYTES: usize = 120 * 1_024;
/// Fewer bytes are not worth a move, or a new connection.
pub const MIN_SAVED_BYTES: u64 = BLOCK_BYTES as u64 / 4;
/// The coordinator that answers the bank follows this many silent nodes, so the bank reaches it before it counts as silent.
const FALLBACK_INDEX: usize = 2;
/// Limits the partners that a node can add.
const MAX_TARGET_COUNT: usize = 24;
/// One node may lie, so an error that every honest node would return ends the upload only from a second one.
const CONFIRMING_NODE_COUNT: usize = 2;
/// The bank's own link may be the slow part of every path, so it leaves only this many that still deliver bytes.
const MAX_SLOW_PATH_COUNT: u32 = 3;
/// Those moves repeat this share of the body or one block at most, or a third to a half of the body if that would otherwise be refused.
const REPEATED_BYTES_DIVISOR: u64 = 10;
/// The delay between two queries, and before a node that the upload has left is asked again.
const RETRY_BACKOFF: Backoff =
    Backoff::new(OFFSET_QUERY_INTERVAL, STALL_TIMEOUT.saturating_mul(16));

/// The kind of an error with which a node has answered.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum UploadFailure {
    /// The node cannot take the body now.
    Unavailable,
    /// The bytes do not match the header.
    Mismatch,
    /// The bank is not enrolled.
    Denied,
    /// The round does not need the body.
    NotNeeded,
}

/// What the upload does next.
#[derive(Debug, PartialEq)]
pub enum UploadStep {
    /// Ends the current call, and calls this node, on as many connections as that takes.
    Call(Principal),
    /// Asks this node for its offset, for as long as [`ResumableUpload::is_queried`].
    Query(Principal),
    /// Waits for an answer or a status, or until this time.
    Wait(Option<Instant>),
    /// The nodes have answered with errors.
    Fail,
}

/// One upload of a bank.
pub struct ResumableUpload {
    body_length: u64,
    /// In the order of preference.
    targets: Vec<Target>,
    /// The index of the node that is called.
    current: usize,
    /// `None` until the first call, and after an error of the node.
    watchdog: Option<Watchdog>,
    /// The latest query for which the watchdog has fired, unless that has failed.
    queried_at: Option<Instant>,
    /// The moves away from slow paths, and the bytes that they have made the bank repeat.
    slow_path_count: u32,
    repeated_bytes: u64,
    /// The node without a queue that the called node has named while it keeps the call waiting.
    referral: Option<Principal>,
    /// Whether another process has saved the submission, and so may send the body too.
    is_shared: bool,
    /// Whether the latest status of such an upload had no credit.
    awaits_turn: bool,
}

struct Target {
    node: Principal,
    /// What the node or its partner has last said.
    held_bytes: u64,
    /// Whether another process may have sent bytes to it since its latest answer.
    is_outdated: bool,
    /// Whether another process was sending to it at that answer.
    has_other_sender: bool,
    /// Whether the placement sends the bank elsewhere, so that the node gets the body only if another is silent.
    is_fallback: bool,
    is_silent: bool,
    is_slow: bool,
    /// Whether it has granted credit since the first mismatch, and so has discarded the bytes that it had.
    has_restarted: bool,
    query: Option<Query>,
    failure: Option<UploadFailure>,
    /// How often it has failed or was left, and when it may be asked again.
    retry: Option<(u32, Instant)>,
}

#[derive(Clone, Copy, PartialEq)]
enum Query {
    Sent(Instant),
    Answered { at: Instant, is_late: bool },
}

impl ResumableUpload {
    /// `holders` have these numbers of bytes from an earlier attempt. If `is_resumed`, any of `assigned` may have some too.
    pub fn new(
        body_length: usize,
        holders: &[(Principal, u64)],
        (assigned, fallbacks): (&[Principal], &[Principal]),
        is_resumed: bool,
    ) -> Self {
        let mut upload = Self {
            body_length: body_length as u64,
            targets: Vec::new(),
            current: 0,
            watchdog: None,
            queried_at: None,
            slow_path_count: 0,
            repeated_bytes: 0,
            referral: None,
            is_shared: is_resumed && body_length > EAGER_BYTES,
            awaits_turn: false,
        };
        (assigned.iter()).for_each(|&node| upload.add_target(node, false));
        (upload.targets.iter_mut()).for_each(|target| target.is_outdated = upload.is_shared);
        (holders.iter()).for_each(|&(node, bytes)| upload.record_holder(node, bytes));
        (fallbacks.iter()).for_each(|&node| upload.add_target(node, true));
        upload
    }

    /// Returns what the upload does next. `coordinator` is the one that answered the bank last.
    pub fn choose_next_step(&mut self, coordinator: Principal, now: Instant) -> UploadStep {
        if self.count_failures(UploadFailure::NotNeeded) > 0
            || self.count_failures(UploadFailure::Mismatch) >= CONFIRMING_NODE_COUNT
            || self.count_failures(UploadFailure::Denied) >= CONFIRMING_NODE_COUNT
        {
            return UploadStep::Fail;
        }
        let Some(watchdog) = &self.watchdog else {
            let has_silent = self.targets.iter().any(|it| it.is_silent);
            let is_usable = |it: &Target| it.failure.is_none() && (has_silent || !it.is_fallback);
            let rank = self.rank_targets(coordinator);
            let best = self.find_best(is_usable, |it| (it.is_silent, it.is_slow, rank(it)));
            return best.map_or(UploadStep::Fail, |index| self.start_call(index, now));
        };
        let (health, stalls_at) = (watchdog.get_health(now), watchdog.get_stall_time());
        let is_stalled = health == CallHealth::Stalled;
        let was_stalled = std::mem::replace(&mut self.targets[self.current].is_silent, is_stalled);
        for index in 0..self.targets.len() {
            if !self.is_candidate(&self.targets[index], health) {
                let target = &mut self.targets[index];
                // If the call has recovered, the silence of the others may have had the same cause.
                target.is_silent &= target.query.take().is_none() || !was_stalled;
            }
        }
        let mut times = vec![stalls_at];
        if let Some((index, time)) = self.find_move(health) {
            if time <= now {
                self.leave_node(index, health, now);
                return self.start_call(index, now);
            }
            return UploadStep::Wait(Some(time));
        }
        let silent_count = self.list_silent().count();
        // The error of a coordinator shows that the bank reaches them.
        let is_failed_coordinator = |it: &Target| it.is_coordinator() && it.failure.is_some();
        let reaches_coordinators = self.targets.iter().any(is_failed_coordinator);
        let get_query_time = |it: &Target| {
            let retry_at = it.retry.map_or(now, |it| it.1);
            match self.may_have_more(it) || it.failure.is_some() {
                _ if it.query.is_some() || !self.is_candidate(it, health) => None,
                true => Some(retry_at),
                false => {
                    // So many silent nodes mean an overload or an outage, and each query costs a handshake.
                    let doubling_count = silent_count.saturating_sub(FALLBACK_INDEX) as u32;
                    let is_reachable =
                        it.node == coordinator || (it.is_coordinator() && reaches_coordinators);
                    let delay =
                        RETRY_BACKOFF.compute_delay(doubling_count * u32::from(!is_reachable));
                    Some(retry_at.max(self.queried_at.map_or(now, |time| time + delay)))
                }
            }
        };
        let is_due = |it: &Target| get_query_time(it).is_some_and(|time| time <= now);
        let rank = self.rank_targets(coordinator);
        if let Some(index) = self.find_best(is_due, |it| (it.is_slow, rank(it))) {
            return self.start_query(index, now);
        }
        times.extend(self.targets.iter().filter_map(get_query_time));
        let is_untried = |it: &Target| it.failure.is_none() && get_query_time(it).is_some();
        // The placement may have changed, which a new attempt finds out.
        if is_stalled
            && !self.targets.iter().any(is_untried)
            && self.targets.iter().any(|it| it.failure.is_some())
        {
            match stalls_at.max(self.queried_at.unwrap_or(stalls_at)) + 2 * STALL_TIMEOUT {
                time if time <= now => return UploadStep::Fail,
                time => times.push(time),
            }
        }
        UploadStep::Wait(times.into_iter().filter(|&time| now < time).min())
    }

    fn list_silent(&self) -> impl Iterator<Item = &Target> {
        let is_silent = |it: &&Target| it.is_silent || (it.query.is_some() && it.failure.is_none());
        self.targets.iter().filter(is_silent)
    }

    /// Returns the order of the targets after [`FALLBACK_INDEX`] silent ones: `coordinator`, the holders, and then the role of which
    /// fewer nodes are silent. A bank may reach no node of one role.
    fn rank_targets(&self, coordinator: Principal) -> impl Fn(&Target) -> (bool, usize) + use<> {
        let roles = Vec::from_iter(self.list_silent().map(|it| it.node.role));
        move |target| match roles.len() < FALLBACK_INDEX {
            true => (false, 0),
            false => {
                let silent = (roles.iter())
                    .filter(|&&role| role == target.node.role && target.held_bytes == 0);
                (target.node != coordinator, silent.count())
            }
        }
    }

    /// Returns whether the upload would move to `target` if that answered.
    fn is_candidate(&self, target: &Target, health: CallHealth) -> bool {
        if target.node == self.targets[self.current].node {
            return false;
        }
        // An answer would be outdated by the end of the wait.
        let is_waiting = self.awaits_turn && health == CallHealth::Waiting;
        (self.may_have_more(target) && !is_waiting)
            || (health == CallHealth::Stalled && target.failure == Some(UploadFailure::Unavailable))
            || target.failure.is_none()
                && match health {
                    CallHealth::Progressing => false,
                    CallHealth::Waiting => self.referral == Some(target.node),
                    CallHealth::Stalled => true,
                    CallHealth::Blocked => !target.is_fallback,
                    CallHealth::Slow { misses_limit } => {
                        let block_bytes = (BLOCK_BYTES as u64).min(self.body_length / 3);
                        let budget = block_bytes.max(self.body_length / REPEATED_BYTES_DIVISOR);
                        // Leaving two paths can cost a block each, however short the body is.
                        let max_bytes = (2 * BLOCK_BYTES as u64)
                            .clamp(self.body_length / 3, self.body_length / 2);
                        let repeated_bytes = self.repeated_bytes + self.count_lost_bytes(target);
                        (!target.is_fallback && !target.is_slow)
                            && self.slow_path_count < MAX_SLOW_PATH_COUNT
                            && repeated_bytes <= budget.max(max_bytes * u64::from(misses_limit))
                    }
                }
    }

    fn may_have_more(&self, target: &Target) -> bool {
        let own_bytes = self.targets[self.current].held_bytes;
        // A partner lags by up to a block, and repeating that costs less than a second sender does.
        let min_bytes = match target.has_other_sender {
            true => own_bytes.saturating_sub(BLOCK_BYTES as u64),
            false => own_bytes + MIN_SAVED_BYTES,
        };
        // A node must not confirm its own mismatch or denial.
        (target.failure).is_none_or(|it| it == UploadFailure::Unavailable)
            && !target.is_slow
            && (target.is_outdated || target.held_bytes >= min_bytes)
    }

    fn count_lost_bytes(&self, target: &Target) -> u64 {
        (self.targets[self.current].held_bytes).saturating_sub(target.held_bytes)
    }

    /// Returns the best node that has answered, and when the upload moves there.
    fn find_move(&self, health: CallHealth) -> Option<(usize, Instant)> {
        let has_answered = |it: &Target| matches!(it.query, Some(Query::Answered { .. }));
        let index = self.find_best(has_answered, |it| it.is_slow)?;
        let Some(Query::Answered { at, is_late }) = self.targets[index].query else {
            return None;
        };
        // A node that keeps the call waiting names no offset, and may be receiving the body from another process.
        if health == CallHealth::Waiting && self.referral != Some(self.targets[index].node) {
            return None;
        }
        // At the end of an outage of the bank's own link, any node may answer first, and the better ones follow.
        let min_bytes = self.targets[index].held_bytes + BLOCK_BYTES as u64;
        let is_far_behind =
            (self.targets.iter()).any(|it| it.query.is_some() && it.held_bytes > min_bytes);
        let should_wait = health != CallHealth::Progressing && (is_late || is_far_behind);
        Some((index, at + STALL_TIMEOUT * u32::from(should_wait)))
    }

    /// Finds the target with the least `penalty`, then with the most bytes, among those that pass `filter`.
    fn find_best<K: Ord>(
        &self,
        filter: impl Fn(&Target) -> bool,
        penalty: impl Fn(&Target) -> K,
    ) -> Option<usize> {
        let targets = self.targets.iter().enumerate().filter(|(_, it)| filter(it));
        let best = targets.min_by_key(|(_, it)| (penalty(it), Reverse(it.held_bytes)));
        best.map(|(index, _)| index)
    }

    fn leave_node(&mut self, next: usize, health: CallHealth, now: Instant) {
        if matches!(health, CallHealth::Slow { .. } | CallHealth::Blocked) {
            self.repeated_bytes += self.count_lost_bytes(&self.targets[next]);
            self.slow_path_count += 1;
            self.targets[self.current].is_slow = true;
        }
        self.targets[self.current].delay_retry(now);
    }

    fn start_call(&mut self, index: usize, now: Instant) -> UploadStep {
        // In a burst of small bodies, a move costs a coordinator more than the body does.
        let is_costly = self.has_small_body() && self.targets[index].node.role == Role::Coordinator;
        let timeout = STALL_TIMEOUT * (1 + u32::from(is_costly));
        self.watchdog = Some(Watchdog::new(
            self.body_length,
            timeout,
            self.slow_path_count,
            now,
        ));
        (self.current, self.queried_at, self.referral) = (index, None, None);
        self.awaits_turn = false;
        let target = &mut self.targets[index];
        (target.query, target.failure, target.is_slow) = (None, None, false);
        // It stays outdated until it grants credit, since the upload may leave it before any answer.
        (target.is_silent, target.has_other_sender) = (false, false);
        UploadStep::Call(target.node)
    }

    fn start_query(&mut self, index: usize, now: Instant) -> UploadStep {
        if !self.may_have_more(&self.targets[index]) && self.targets[index].failure.is_none() {
            self.queried_at = Some(now);
            for target in &mut self.targets {
                target.is_silent |= matches!(target.query, Some(Query::Sent(_)));
            }
        }
        self.targets[index].query = Some(Query::Sent(now));
        UploadStep::Query(self.targets[index].node)
    }

    /// Records a status of the call. `held_bytes` is `None` while the node keeps it waiting.
    pub fn record_status(
        &mut self,
        held_bytes: Option<HeldBytes>,
        partners: &[Principal],
        terms: Option<UploadTerms>,
        now: Instant,
    ) {
        let has_mismatch = self.count_failures(UploadFailure::Mismatch) > 0;
        self.awaits_turn = self.is_shared && held_bytes.is_none();
        match &mut self.watchdog {
            // If the node stalls, the process that is sending moves first, and this one only if the stall lasts.
            Some(watchdog) if self.awaits_turn => watchdog.record_wait(STALL_TIMEOUT, now),
            Some(watchdog) => watchdog.record_status(held_bytes, terms, now),
            None => {}
        }
        for target in self.targets.iter_mut().filter(|_| self.awaits_turn) {
            target.is_outdated = !target.is_fallback;
        }
        let Some(HeldBytes {
            received, written, ..
        }) = held_bytes
        else {
            return;
        };
        self.referral = None;
        self.targets[self.current].has_restarted |= has_mismatch;
        self.targets[self.current].is_outdated = false;
        if !self.has_small_body() {
            self.targets[self.current].held_bytes = received;
            (partners.iter()).for_each(|&it| self.record_holder(it, written.min(received)));
        }
    }

    /// Records that the called node is busy, and may be silent for `duration`. It says so itself, or `node` answers a query so.
    pub fn record_wait(&mut self, node: Principal, duration: Duration, now: Instant) {
        (self.watchdog.iter_mut())
            .for_each(|it| it.record_wait(duration.min(MAX_STATUS_INTERVAL), now));
        if self.get_callee() != Some(node)
            && let Some(target) = self.find_target(node)
        {
            target.query = None;
            target.delay_retry(now);
        }
    }

    /// Records that the called node has referred the waiting upload to `node`. It moves once that answers.
    pub fn record_referral(&mut self, node: Principal) {
        self.add_target(node, false);
        self.referral = Some(node);
    }

    /// Records that `node` has answered a query with `held_bytes`, and whether another process is sending to it.
    pub fn record_offset(
        &mut self,
        node: Principal,
        (held_bytes, has_other_sender): (u64, bool),
        now: Instant,
    ) {
        let held_bytes = held_bytes.min(self.body_length) * u64::from(!self.has_small_body());
        if let Some(target) = self.find_target(node)
            && let Some(Query::Sent(sent_at)) = target.query
        {
            let is_late = now - sent_at > STALL_TIMEOUT;
            target.query = Some(Query::Answered { at: now, is_late });
            (target.held_bytes, target.failure, target.is_silent) = (held_bytes, None, false);
            (target.is_outdated, target.has_other_sender) = (false, has_other_sender);
        }
    }

    /// Records that the connection to `node` broke or could not be opened. Its call or its query reconnects.
    pub fn record_disconnection(&mut self, node: Principal, now: Instant) {
        if self.get_callee() == Some(node) {
            (self.watchdog.iter_mut()).for_each(|watchdog| watchdog.record_disconnection(now));
        } else if (self.find_target(node))
            .is_some_and(|it| !std::mem::replace(&mut it.is_silent, true))
        {
            self.queried_at = None;
        }
    }

    /// Records that `node` has answered its call or its query with an error.
    pub fn record_failure(&mut self, node: Principal, failure: UploadFailure, now: Instant) {
        if self.get_callee() == Some(node) {
            self.watchdog = None;
        }
        let Some(target) = self.find_target(node) else {
            return;
        };
        let is_first = target.failure.replace(failure).is_none();
        (target.query, target.is_silent) = (None, false);
        (target.is_outdated, target.has_other_sender) = (false, false);
        target.delay_retry(now);
        self.queried_at.take_if(|_| is_first);
    }

    /// Returns the node whose call should keep running.
    pub fn get_callee(&self) -> Option<Principal> {
        (self.watchdog.as_ref()).map(|_| self.targets[self.current].node)
    }

    /// Returns whether `node` is one of the targets.
    pub fn contains(&self, node: Principal) -> bool {
        self.targets.iter().any(|it| it.node == node)
    }

    /// Returns whether the query of `node` should keep running.
    pub fn is_queried(&self, node: Principal) -> bool {
        (self.targets.iter()).any(|it| it.node == node && matches!(it.query, Some(Query::Sent(_))))
    }

    /// Returns when the call stalls, unless a status arrives.
    pub fn get_stall_time(&self) -> Option<Instant> {
        self.watchdog.as_ref().map(Watchdog::get_stall_time)
    }

    /// Returns whether the call must start at the first byte. A node confirms a mismatch only in bytes of one call.
    pub fn needs_restart(&self) -> bool {
        self.count_failures(UploadFailure::Mismatch) > 0
            && !self.targets[self.current].has_restarted
    }

    /// Lists the silent nodes that the bank prefers to `node`.
    pub fn list_unreachable(&self, node: Principal) -> Vec<Principal> {
        let is_current = |it: &Target| self.get_callee() == Some(it.node);
        let position = self.targets.iter().position(|it| it.node == node);
        let preferred = (self.targets.iter().enumerate())
            .filter(|&(index, it)| it.node != node && (Some(index) < position || is_current(it)));
        let silent = preferred.filter(|(_, it)| it.is_silent);
        silent.map(|(_, it)| it.node).collect()
    }

    /// Lists the nodes at which a later attempt can resume, with their bytes.
    pub fn list_holders(&self) -> impl Iterator<Item = (Principal, u64)> {
        let holders = self.targets.iter().map(|it| (it.node, it.held_bytes));
        holders.filter(|(_, bytes)| *bytes > 0)
    }

    fn has_small_body(&self) -> bool {
        self.body_length <= EAGER_BYTES as u64
    }

    fn count_failures(&self, failure: UploadFailure) -> usize {
        let failures = self.targets.iter().map(|it| it.failure);
        failures.filter(|&it| it == Some(failure)).count()
    }

    fn find_target(&mut self, node: Principal) -> Option<&mut Target> {
        self.targets.iter_mut().find(|it| it.node == node)
    }

    fn record_holder(&mut self, node: Principal, held_bytes: u64) {
        if held_bytes > 0 {
            self.add_target(node, false);
            if let Some(target) = self.find_target(node) {
                target.held_bytes = target.held_bytes.max(held_bytes);
                target.is_fallback = false;
            }
        }
    }

    fn add_target(&mut self, node: Principal, is_fallback: bool) {
        if self.targets.len() < MAX_TARGET_COUNT && !self.contains(node) {
            self.targets.push(Target {
                node,
                held_bytes: 0,
                is_outdated: false,
                has_other_sender: false,
                is_fallback,
                is_silent: false,
                is_slow: false,
                has_restarted: false,
                query: None,
                failure: None,
                retry: None,
            });
        }
    }
}

impl Target {
    fn is_coordinator(&self) -> bool {
        self.node.role == Role::Coordinator
    }

    fn delay_retry(&mut self, now: Instant) {
        let count = self.retry.map_or(0, |it| it.0);
        self.retry = Some((count + 1, now + RETRY_BACKOFF.compute_delay(count)));
    }
}

#[cfg(test)]
mod tests;
