//! Decides which nodes an upload calls, and when. It does no I/O.
//!
//! A node sends a status every 250 ms, however slowly the bytes reach it. While none does, further nodes are
//! called, and each call keeps reconnecting. The node that has most of the body wins: while one node answers, each
//! that is known to have a lead over it is called too, whatever ended its previous call. So no outage, error or
//! restart makes a bank start again at a node that merely answered first.

use std::time::{Duration, Instant};

use super::BLOCK_BYTES;
use crate::{
    Principal, Role,
    timeouts::{SMALL_BODY_STATUS_TIMEOUT, STALL_TIMEOUT, UPLOAD_HEDGE_INTERVAL},
};

/// The fallback follows this many other nodes, so that a bank reaches it before it counts as silent.
const FALLBACK_INDEX: usize = 2;
/// Limits the partners that a node can add.
const MAX_TARGET_COUNT: usize = 24;
/// A node that has a lead is called again this long after an error. The delay doubles while it makes no progress.
const RETRY_DELAY: Duration = Duration::from_millis(500);
const MAX_RETRY_DOUBLING_COUNT: u32 = 6;
/// A lead is worth a further call if the bank needs this long to send it again, or if it is a whole block.
const MIN_LEAD_DURATION: Duration = Duration::from_secs(1);
/// Bytes arrive in TLS records of this length, so a smaller lead is chance.
const MIN_LEAD_BYTES: u64 = 16 * 1_024;

/// The part of a body that a node has.
#[derive(Clone, Copy, Debug)]
pub struct HeldBytes {
    /// The bytes that have arrived.
    pub received: u64,
    /// The bytes that it has written, and has forwarded to its partners.
    pub written: u64,
}

/// The nodes that one upload may call, best first.
pub struct UploadTargets {
    targets: Vec<Target>,
    is_small_body: bool,
    /// One node has a lead over another if it has more than this many bytes more.
    max_tie_bytes: u64,
}

struct Target {
    node: Principal,
    held_bytes: u64,
    /// Whether the placement sends the bank elsewhere, so that the node is called only if another is unreachable.
    is_fallback: bool,
    /// Whether the body would miss its window on the path to the node.
    is_too_slow: bool,
    /// The number of errors since the node last gained a lead's worth of bytes, and its bytes at the latest one.
    failures: (u32, u64),
    state: CallState,
}

#[derive(Clone, Copy, PartialEq)]
enum CallState {
    Idle,
    Running {
        /// When the next node is called, unless a status arrives.
        stalls_at: Instant,
        has_status: bool,
    },
    /// The node has answered with an error.
    Failed {
        /// When it may be called again for its lead, if ever.
        retry_at: Option<Instant>,
    },
}

/// What the upload does next.
#[derive(Debug, PartialEq)]
pub enum NextStep {
    /// Calls this node.
    Call(Principal),
    /// Waits for a status, or until this time.
    WaitUntil(Instant),
    /// Every call is stalled and keeps reconnecting, and no other node is left.
    WaitForStatus,
    /// The nodes have answered with errors.
    Fail,
}

impl UploadTargets {
    /// `holders` have these numbers of bytes from an earlier upload. `fallbacks` are called only if another node is unreachable.
    pub fn new(
        holders: &[(Principal, u64)],
        assigned: &[Principal],
        fallbacks: &[Principal],
        is_small_body: bool,
    ) -> Self {
        let mut targets = Vec::<Target>::new();
        // A node without a byte may be why the previous upload ended. Only a restarted bank knows no other.
        // A small body is always sent whole, so it gains nothing at a node that has some of it.
        let holders =
            (holders.iter()).filter(|it| (it.1 > 0 && !is_small_body) || assigned.is_empty());
        let holders = holders.map(|(node, bytes)| (node, *bytes, false));
        let assigned = assigned.iter().map(|node| (node, 0, false));
        let fallbacks = fallbacks.iter().map(|node| (node, 0, true));
        for (&node, held_bytes, is_fallback) in holders.chain(assigned).chain(fallbacks) {
            if targets.iter().all(|it| it.node != node) {
                targets.push(Target::new(node, held_bytes, is_fallback));
            }
        }
        Self {
            targets,
            is_small_body,
            max_tie_bytes: BLOCK_BYTES as u64,
        }
    }

    /// Sets the bank's `rate` in bytes per second, which decides how many bytes are a lead.
    pub fn set_rate(&mut self, rate: f64) {
        let byte_count = (rate * MIN_LEAD_DURATION.as_secs_f64()) as u64;
        self.max_tie_bytes = byte_count.clamp(MIN_LEAD_BYTES, BLOCK_BYTES as u64);
    }

    /// Returns whether it takes the bank so long to send `byte_count` bytes that they must not be wasted.
    pub fn is_lead(&self, byte_count: u64) -> bool {
        byte_count > self.max_tie_bytes
    }

    /// Returns the time without a status after which the call to `node` has stalled.
    pub fn get_stall_timeout(&self, node: Principal) -> Duration {
        match self.is_small_body && node.role == Role::Coordinator {
            true => SMALL_BODY_STATUS_TIMEOUT,
            false => STALL_TIMEOUT,
        }
    }

    /// Returns what the upload does next. `coordinator` is the one that answered the bank last.
    pub fn choose_next_step(&mut self, coordinator: Principal, now: Instant) -> NextStep {
        let stall_times: Vec<_> =
            (self.targets.iter().filter_map(Target::get_stall_time)).collect();
        let latest = stall_times.iter().max().copied();
        if let Some(time) = latest.filter(|&time| now < time) {
            return match self.find_node_with_lead(now) {
                Some(index) => self.start_call(index, now + UPLOAD_HEDGE_INTERVAL),
                None => NextStep::WaitUntil(time),
            };
        }
        let idle = (0..self.targets.len()).filter(|&index| {
            let target = &self.targets[index];
            target.state == CallState::Idle && (latest.is_some() || !target.is_fallback)
        });
        let is_due = |index: usize| {
            stall_times.len() >= FALLBACK_INDEX && self.targets[index].node == coordinator
        };
        let Some(index) =
            idle.min_by_key(|&index| (self.targets[index].is_too_slow, !is_due(index)))
        else {
            // A node that has answered with an error may have recovered, which a new upload finds out.
            let has_failure = self
                .targets
                .iter()
                .any(|it| matches!(it.state, CallState::Failed { .. }));
            return match latest.map(|time| time + STALL_TIMEOUT) {
                Some(_) if !has_failure => NextStep::WaitForStatus,
                Some(time) if now < time => NextStep::WaitUntil(time),
                _ => NextStep::Fail,
            };
        };
        let timeout = match self.get_stall_timeout(self.targets[index].node) {
            STALL_TIMEOUT if latest.is_some() => UPLOAD_HEDGE_INTERVAL,
            timeout => timeout,
        };
        self.start_call(index, now + timeout)
    }

    /// Finds a node that has a lead over the one that answers, and that may be called now.
    fn find_node_with_lead(&self, now: Instant) -> Option<usize> {
        let current = self.targets.iter().find(|it| it.is_answering(now))?;
        self.targets.iter().position(|target| {
            let is_due = match target.state {
                CallState::Idle => true,
                CallState::Running { .. } => false,
                CallState::Failed { retry_at } => retry_at.is_some_and(|time| time <= now),
            };
            is_due && !target.is_too_slow && self.has_lead(target, current.held_bytes)
        })
    }

    /// A small body is always sent whole, so no node has a lead.
    fn has_lead(&self, target: &Target, other_bytes: u64) -> bool {
        !self.is_small_body && self.is_lead(target.held_bytes.saturating_sub(other_bytes))
    }

    fn start_call(&mut self, index: usize, stalls_at: Instant) -> NextStep {
        let target = &mut self.targets[index];
        target.is_too_slow = false;
        target.state = CallState::Running {
            stalls_at,
            has_status: false,
        };
        NextStep::Call(target.node)
    }

    /// Records that the path to `node` is too slow, so that its statuses no longer keep its call from stalling.
    /// Returns whether that is new.
    pub fn record_slow_path(&mut self, node: Principal) -> bool {
        (self.find_running(node))
            .is_some_and(|index| !std::mem::replace(&mut self.targets[index].is_too_slow, true))
    }

    /// Records a status of `node`, and stops the calls that it makes unnecessary.
    pub fn record_status(
        &mut self,
        node: Principal,
        credit: Option<HeldBytes>,
        partners: &[Principal],
        now: Instant,
    ) {
        let stalls_at = now + self.get_stall_timeout(node);
        let Some(index) = self.find_running(node) else {
            return;
        };
        let target = &mut self.targets[index];
        let held_bytes = credit.map_or(target.held_bytes, |it| it.received);
        target.held_bytes = held_bytes;
        if target.is_too_slow {
            return;
        }
        let is_current = |it: &&Target| it.is_answering(now) && it.node != node;
        if let Some(current) = self.targets.iter().find(is_current) {
            if !self.has_lead(&self.targets[index], current.held_bytes) {
                self.targets[index].state = CallState::Idle;
                return;
            }
            // Only a credit shows that the node still has its lead, and can take more.
            if credit.is_none() {
                return;
            }
        }
        for other_index in 0..self.targets.len() {
            let other = &self.targets[other_index];
            // A path that is too slow shares the link with the next one only for a lead of over a block.
            let keeps_call = match other.is_too_slow {
                true => other.held_bytes.saturating_sub(held_bytes) > BLOCK_BYTES as u64,
                false => self.has_lead(other, held_bytes),
            };
            if other.get_stall_time().is_some() && !keeps_call {
                self.targets[other_index].state = CallState::Idle;
            }
        }
        self.targets[index].state = CallState::Running {
            stalls_at,
            has_status: true,
        };
        let written_bytes = credit.map_or(0, |it| it.written);
        if written_bytes > 0 {
            self.record_partners(partners, written_bytes);
        }
    }

    /// Records that the connection to `node` broke or could not be opened. Its call reconnects.
    pub fn record_disconnection(&mut self, node: Principal, now: Instant) {
        if let Some(index) = self.find_running(node)
            && let CallState::Running {
                stalls_at,
                has_status,
            } = &mut self.targets[index].state
            // A node that was answering gets one attempt to reconnect.
            && !std::mem::take(has_status)
        {
            *stalls_at = now.min(*stalls_at);
        }
    }

    /// Records that `node` has answered with an error. Unless it `may_resume`, this upload never calls it again.
    pub fn record_failure(&mut self, node: Principal, may_resume: bool, now: Instant) {
        if let Some(index) = self.find_running(node) {
            let (failure_count, failed_at_bytes) = self.targets[index].failures;
            let has_progressed = self.has_lead(&self.targets[index], failed_at_bytes);
            let failure_count = if has_progressed { 0 } else { failure_count };
            let delay = RETRY_DELAY * (1 << failure_count.min(MAX_RETRY_DOUBLING_COUNT));
            let target = &mut self.targets[index];
            target.failures = (failure_count + 1, target.held_bytes);
            target.state = CallState::Failed {
                retry_at: may_resume.then(|| now + delay),
            };
        }
    }

    /// Returns whether `node` is one of the targets.
    pub fn contains(&self, node: Principal) -> bool {
        self.targets.iter().any(|it| it.node == node)
    }

    /// Returns whether the call to `node` should keep running.
    pub fn is_running(&self, node: Principal) -> bool {
        self.find_running(node).is_some()
    }

    /// Returns whether a node that is still being called has a lead over `node`.
    pub fn is_far_behind(&self, node: Principal) -> bool {
        let own_bytes = (self.find_running(node)).map_or(0, |index| self.targets[index].held_bytes);
        let mut running = (self.targets.iter()).filter(|it| it.get_stall_time().is_some());
        running.any(|it| self.has_lead(it, own_bytes))
    }

    /// Lists the nodes that the bank prefers to `callee` and whose calls have stalled.
    pub fn list_unreachable(&self, callee: Principal, now: Instant) -> Vec<Principal> {
        let preferred = (self.targets.iter()).take_while(|it| it.node != callee);
        let stalled = preferred.filter(|it| it.get_stall_time().is_some_and(|time| time <= now));
        let unreachable = stalled.filter(|it| !it.is_too_slow);
        unreachable.map(|it| it.node).collect()
    }

    /// Lists the nodes at which a later upload can resume, or that this one is calling, best first.
    pub fn list_holders(&self) -> Vec<(Principal, u64)> {
        let is_called = |it: &Target| it.get_stall_time().is_some() && !it.is_fallback;
        let holders = (self.targets.iter()).filter(|it| it.held_bytes > 0 || is_called(it));
        holders.map(|it| (it.node, it.held_bytes)).collect()
    }

    fn record_partners(&mut self, partners: &[Principal], written_bytes: u64) {
        for &partner in partners {
            let has_room = self.targets.len() < MAX_TARGET_COUNT;
            match self.targets.iter_mut().find(|it| it.node == partner) {
                // A call that is still running has stalled, and must not seem to keep up.
                Some(target) if target.get_stall_time().is_some() => {}
                Some(target) => {
                    target.held_bytes = target.held_bytes.max(written_bytes);
                    target.is_fallback = false;
                }
                None if has_room => self
                    .targets
                    .push(Target::new(partner, written_bytes, false)),
                None => {}
            }
        }
        self.sort_by_held_bytes();
    }

    fn sort_by_held_bytes(&mut self) {
        (self.targets).sort_by_key(|it| {
            (
                std::cmp::Reverse(it.held_bytes),
                it.get_stall_time().is_none(),
            )
        });
    }

    fn find_running(&self, node: Principal) -> Option<usize> {
        let mut targets = self.targets.iter();
        targets.position(|it| it.node == node && it.get_stall_time().is_some())
    }
}

impl Target {
    fn new(node: Principal, held_bytes: u64, is_fallback: bool) -> Self {
        Self {
            node,
            held_bytes,
            is_fallback,
            is_too_slow: false,
            failures: (0, 0),
            state: CallState::Idle,
        }
    }

    fn get_stall_time(&self) -> Option<Instant> {
        match self.state {
            CallState::Running { stalls_at, .. } => Some(stalls_at),
            CallState::Idle | CallState::Failed { .. } => None,
        }
    }

    fn is_answering(&self, now: Instant) -> bool {
        matches!(self.state, CallState::Running { stalls_at, has_status: true } if now < stalls_at)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const MILLISECOND: Duration = Duration::from_millis(1);

    /// Returns four ingest nodes and two coordinators, and the targets of a large body among them.
    fn create_targets() -> (Vec<Principal>, UploadTargets) {
        let ingest = (0..4).map(|id| Principal::new(Role::Ingest, id));
        let coordinators = (0..2).map(|id| Principal::new(Role::Coordinator, id));
        let nodes: Vec<_> = ingest.chain(coordinators).collect();
        let targets = UploadTargets::new(&[], &nodes[..4], &nodes[4..], false);
        (nodes, targets)
    }

    /// Lists the index and the millisecond of each call while no node answers. The last node answered last.
    fn list_calls(
        nodes: &[Principal],
        targets: &mut UploadTargets,
        start: Instant,
    ) -> Vec<(usize, u128)> {
        let (mut calls, mut now) = (Vec::new(), start);
        loop {
            match targets.choose_next_step(nodes[5], now) {
                NextStep::Call(node) => {
                    let index = nodes.iter().position(|it| *it == node).unwrap();
                    calls.push((index, (now - start).as_millis()));
                }
                NextStep::WaitUntil(time) => now = time,
                NextStep::WaitForStatus | NextStep::Fail => return calls,
            }
        }
    }

    fn create_credit(byte_count: u64) -> Option<HeldBytes> {
        Some(HeldBytes {
            written: byte_count,
            received: byte_count,
        })
    }

    #[test]
    fn third_call_goes_to_the_coordinator_that_answers_and_names_the_others() {
        let ((nodes, mut targets), start) = (create_targets(), Instant::now());
        let calls = list_calls(&nodes, &mut targets, start);
        assert_eq!(calls[..4], [(0, 0), (1, 1_000), (5, 1_750), (2, 2_500)]);
        let unreachable = targets.list_unreachable(nodes[5], start + 1_750 * MILLISECOND);
        assert_eq!(unreachable, [nodes[0], nodes[1]]);
    }

    #[test]
    fn node_with_most_of_the_body_wins_although_another_answers_first() {
        let ((nodes, mut targets), start) = (create_targets(), Instant::now());
        let [holder, other] = [0, 5].map(|index| nodes[index]);
        targets.choose_next_step(other, start);
        targets.record_status(holder, create_credit(900_000), &nodes[3..4], start);
        assert_eq!(list_calls(&nodes, &mut targets, start)[0], (3, 1_000));
        let end = start + 15_000 * MILLISECOND;
        targets.record_status(other, create_credit(100), &[], end);
        assert!(targets.is_running(holder) && !targets.is_running(nodes[1]));
        assert!(targets.is_far_behind(other) && !targets.is_far_behind(holder));
        targets.record_status(holder, create_credit(800_000), &[], end);
        assert!(targets.is_running(holder) && !targets.is_running(other));
    }

    #[test]
    fn node_that_has_lost_its_bytes_is_left_if_the_partner_has_them() {
        for partner_bytes in [900_000, 0] {
            let ((nodes, mut targets), now) = (create_targets(), Instant::now());
            let [holder, partner] = [0, 3].map(|index| nodes[index]);
            targets.choose_next_step(holder, now);
            targets.record_status(holder, create_credit(900_000), &nodes[3..4], now);
            targets.record_disconnection(holder, now);
            targets.record_status(holder, create_credit(0), &nodes[3..4], now);
            let step = targets.choose_next_step(holder, now);
            assert_eq!(step, NextStep::Call(nodes[3]));
            targets.record_status(partner, create_credit(partner_bytes), &nodes[..1], now);
            assert_eq!(targets.is_running(partner), partner_bytes > 0);
            assert_eq!(targets.is_running(holder), partner_bytes == 0);
            let step = targets.choose_next_step(holder, now);
            assert_eq!(step, NextStep::WaitUntil(now + STALL_TIMEOUT));
        }
    }

    /// Returns targets in which node 0 has failed with 900,000 bytes at `now`, and node 1 is called.
    fn fail_holder(may_resume: bool, now: Instant) -> (Vec<Principal>, UploadTargets) {
        let (nodes, mut targets) = create_targets();
        let holder = nodes[0];
        targets.choose_next_step(holder, now);
        targets.record_status(holder, create_credit(900_000), &[], now);
        targets.record_failure(holder, may_resume, now);
        let step = targets.choose_next_step(holder, now);
        assert_eq!(step, NextStep::Call(nodes[1]));
        (nodes, targets)
    }

    /// Lists the milliseconds at which node 0 is called and fails, while node 1 has `byte_count` bytes.
    fn list_retries(may_resume: bool, byte_count: u64) -> Vec<u32> {
        let start = Instant::now();
        let (nodes, mut targets) = fail_holder(may_resume, start);
        let [holder, other] = [0, 1].map(|index| nodes[index]);
        let is_called = |&milliseconds: &u32| {
            let now = start + milliseconds * MILLISECOND;
            targets.record_status(other, create_credit(byte_count), &nodes[..1], now);
            let step = targets.choose_next_step(holder, now);
            targets.record_failure(holder, may_resume, now);
            assert!(targets.is_running(other));
            step == NextStep::Call(nodes[0])
        };
        (0..5_000).step_by(250).filter(is_called).collect()
    }

    #[test]
    fn failed_holder_is_called_again_while_it_has_a_lead() {
        assert_eq!(list_retries(true, 300_000), [500, 1_500, 3_500]);
        assert!(list_retries(true, 700_000).is_empty());
        assert!(list_retries(false, 300_000).is_empty());
    }

    #[test]
    fn holder_that_failed_during_an_outage_wins_with_its_first_credit() {
        let start = Instant::now();
        let ((nodes, mut targets), now) = (fail_holder(true, start), start + RETRY_DELAY);
        let [holder, other] = [0, 1].map(|index| nodes[index]);
        targets.record_status(other, create_credit(0), &[], now);
        let step = targets.choose_next_step(holder, now);
        assert_eq!(step, NextStep::Call(nodes[0]));
        targets.record_status(holder, None, &[], now);
        targets.record_status(other, create_credit(1_000), &[], now);
        assert!(targets.is_running(holder) && targets.is_running(other));
        targets.record_status(holder, create_credit(900_000), &[], now);
        assert!(targets.is_running(holder) && !targets.is_running(other));
        // After progress, the next error has the first delay again.
        targets.record_status(holder, create_credit(1_200_000), &[], now);
        targets.record_failure(holder, true, now);
        targets.choose_next_step(holder, now);
        targets.record_status(other, create_credit(1_000), &[], now);
        let step = targets.choose_next_step(holder, now + RETRY_DELAY);
        assert_eq!(step, NextStep::Call(nodes[0]));
    }

    #[test]
    fn part_of_a_block_is_a_lead_if_it_takes_the_bank_over_a_second() {
        for (rate, is_lead) in [(99_000.0, true), (100_000.0, false)] {
            let ((nodes, mut targets), start) = (create_targets(), Instant::now());
            let [holder, other] = [0, 1].map(|index| nodes[index]);
            targets.set_rate(rate);
            targets.choose_next_step(holder, start);
            targets.record_status(holder, create_credit(100_000), &[], start);
            targets.choose_next_step(holder, start + STALL_TIMEOUT);
            targets.record_status(other, create_credit(0), &[], start + STALL_TIMEOUT);
            assert_eq!(targets.is_running(holder), is_lead);
        }
    }

    #[test]
    fn path_that_was_too_slow_is_called_last_despite_its_lead() {
        let ((nodes, mut targets), start) = (create_targets(), Instant::now());
        let [holder, other] = [0, 1].map(|index| nodes[index]);
        targets.set_rate(0.0);
        targets.choose_next_step(holder, start);
        targets.record_status(holder, create_credit(100_000), &[], start);
        assert!(targets.record_slow_path(holder) && !targets.record_slow_path(holder));
        let now = start + STALL_TIMEOUT;
        targets.choose_next_step(holder, now);
        targets.record_status(other, create_credit(0), &[], now);
        let calls = list_calls(&nodes, &mut targets, now);
        assert_eq!(Vec::from_iter(calls.iter().map(|it| it.0)), [2, 5, 3, 4, 0]);
    }

    #[test]
    fn node_without_a_byte_is_called_first_only_if_none_is_assigned() {
        let (nodes, _) = create_targets();
        let holders = [(nodes[4], 0)];
        for (assigned, expected) in [(&nodes[5..], &nodes[5]), (&[], &nodes[4])] {
            let mut targets = UploadTargets::new(&holders, assigned, &[], true);
            let step = targets.choose_next_step(nodes[5], Instant::now());
            assert_eq!(step, NextStep::Call(*expected));
        }
    }

    #[test]
    fn errors_of_the_assigned_nodes_end_the_upload_without_a_fallback() {
        let ((nodes, mut targets), now) = (create_targets(), Instant::now());
        for node in &nodes[..4] {
            let step = targets.choose_next_step(nodes[5], now);
            assert_eq!(step, NextStep::Call(*node));
            targets.record_failure(*node, true, now);
        }
        assert_eq!(targets.choose_next_step(nodes[5], now), NextStep::Fail);
    }
}
