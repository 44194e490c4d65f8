//! Decides which nodes an upload calls, and when. It does no I/O.
//!
//! A node sends a status every 250 ms, however slowly the bytes reach it. While none does, further nodes are
//! called, and each call keeps reconnecting. The node that has most of the body wins, so a bank that returns from
//! an outage does not start again at a node that merely answered first.

use std::time::Duration;

use proofgate_core::{
    Principal, Role,
    timeouts::{SMALL_BODY_STATUS_TIMEOUT, STALL_TIMEOUT, UPLOAD_HEDGE_INTERVAL},
};
use proofgate_dataplane::body::BLOCK_BYTES;
use proofgate_proto::upload::Credit;
use proofgate_transport::Endpoint;
use tokio::time::Instant;

/// The fallback follows this many other nodes, so that a bank reaches it before it counts as silent.
const FALLBACK_INDEX: usize = 2;
/// Limits the partners that a node can add.
const MAX_TARGET_COUNT: usize = 24;

/// A node, and the number of bytes of the body that it is known to have.
pub(crate) type Holder = (Endpoint, u64);

/// The nodes that one upload may call, best first.
pub(crate) struct UploadTargets {
    targets: Vec<Target>,
    is_small_body: bool,
}

struct Target {
    endpoint: Endpoint,
    held_bytes: u64,
    /// Whether the placement sends the bank elsewhere, so that the node is called only if another is unreachable.
    is_fallback: bool,
    /// Whether the body would miss its window on the path to the node.
    is_too_slow: bool,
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
    Failed,
}

/// What the upload does next.
#[derive(Debug, PartialEq)]
pub(crate) enum NextStep {
    Call(Endpoint),
    WaitUntil(Instant),
    /// Every call is stalled and keeps reconnecting, and no other node is left.
    WaitForStatus,
    Fail,
}

impl UploadTargets {
    pub fn new(
        holders: &[Holder],
        assigned: &[Endpoint],
        fallbacks: &[Endpoint],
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
        for (endpoint, held_bytes, is_fallback) in holders.chain(assigned).chain(fallbacks) {
            if targets
                .iter()
                .all(|it| it.endpoint.principal != endpoint.principal)
            {
                targets.push(Target {
                    endpoint: endpoint.clone(),
                    held_bytes,
                    is_fallback,
                    is_too_slow: false,
                    state: CallState::Idle,
                });
            }
        }
        Self {
            targets,
            is_small_body,
        }
    }

    /// Returns the time without a status after which the call to `node` has stalled.
    pub fn get_stall_timeout(&self, node: Principal) -> Duration {
        match self.is_small_body && node.role == Role::Coordinator {
            true => SMALL_BODY_STATUS_TIMEOUT,
            false => STALL_TIMEOUT,
        }
    }

    /// `coordinator` is the one that answered the bank last.
    pub fn choose_next_step(&mut self, coordinator: Principal, now: Instant) -> NextStep {
        let stall_times: Vec<_> =
            (self.targets.iter().filter_map(Target::get_stall_time)).collect();
        let latest = stall_times.iter().max().copied();
        if let Some(time) = latest.filter(|&time| now < time) {
            return NextStep::WaitUntil(time);
        }
        let idle = (0..self.targets.len()).filter(|&index| {
            let target = &self.targets[index];
            target.state == CallState::Idle && (latest.is_some() || !target.is_fallback)
        });
        let is_due = |index: usize| {
            stall_times.len() >= FALLBACK_INDEX
                && self.targets[index].endpoint.principal == coordinator
        };
        let Some(index) = idle.min_by_key(|&index| !is_due(index)) else {
            // A node that has answered with an error may have recovered, which a new upload finds out.
            let has_failure = self.targets.iter().any(|it| it.state == CallState::Failed);
            return match latest.map(|time| time + STALL_TIMEOUT) {
                Some(_) if !has_failure => NextStep::WaitForStatus,
                Some(time) if now < time => NextStep::WaitUntil(time),
                _ => NextStep::Fail,
            };
        };
        let endpoint = self.targets[index].endpoint.clone();
        let timeout = match self.get_stall_timeout(endpoint.principal) {
            STALL_TIMEOUT if latest.is_some() => UPLOAD_HEDGE_INTERVAL,
            timeout => timeout,
        };
        self.targets[index].is_too_slow = false;
        self.targets[index].state = CallState::Running {
            stalls_at: now + timeout,
            has_status: false,
        };
        NextStep::Call(endpoint)
    }

    /// Records that the path to `node` is too slow, so that its statuses no longer keep its call from stalling.
    pub fn record_slow_path(&mut self, node: Principal) {
        if let Some(index) = self.find_running(node) {
            self.targets[index].is_too_slow = true;
        }
    }

    /// Records a status of `node`, and stops the calls that it makes unnecessary.
    pub fn record_status(
        &mut self,
        node: Principal,
        credit: Option<Credit>,
        partners: &[Endpoint],
        now: Instant,
    ) {
        let stalls_at = now + self.get_stall_timeout(node);
        let Some(index) = self.find_running(node) else {
            return;
        };
        let target = &mut self.targets[index];
        let held_bytes = credit.map_or(target.held_bytes, |it| it.received_bytes);
        let is_far_ahead = |bytes: u64| bytes.saturating_sub(held_bytes) > BLOCK_BYTES as u64;
        let has_lost_bytes =
            is_far_ahead(target.held_bytes) && credit.is_some_and(|it| it.start_offset == 0);
        target.held_bytes = held_bytes;
        if target.is_too_slow {
            return;
        }
        target.state = CallState::Idle;
        // A restarted node has no partial bodies, but its partner still has them.
        let can_resume = |other: &Target| {
            other.state == CallState::Idle && !other.is_fallback && is_far_ahead(other.held_bytes)
        };
        if has_lost_bytes && self.targets.iter().any(can_resume) {
            return self.sort_by_held_bytes();
        }
        let is_better = |other: &Target| other.is_answering(now) && other.held_bytes >= held_bytes;
        if self.targets.iter().any(is_better) {
            return;
        }
        for other in &mut self.targets {
            // A node resumes at its last whole block, so a shorter lead is not worth a second call.
            let is_behind = other.held_bytes < held_bytes.saturating_add(BLOCK_BYTES as u64);
            if other.get_stall_time().is_some() && is_behind {
                other.state = CallState::Idle;
            }
        }
        self.targets[index].state = CallState::Running {
            stalls_at,
            has_status: true,
        };
        let written_bytes = credit.map_or(0, |it| it.written_bytes);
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

    /// Records that `node` has answered with an error.
    pub fn record_failure(&mut self, node: Principal) {
        if let Some(index) = self.find_running(node) {
            self.targets[index].state = CallState::Failed;
        }
    }

    pub fn is_running(&self, node: Principal) -> bool {
        self.find_running(node).is_some()
    }

    /// Returns whether a node that is still being called has over a block more of the body than `node`.
    pub fn is_far_behind(&self, node: Principal) -> bool {
        let own_bytes = (self.find_running(node)).map_or(0, |index| self.targets[index].held_bytes);
        let mut running = (self.targets.iter()).filter(|it| it.get_stall_time().is_some());
        running.any(|it| it.held_bytes.saturating_sub(own_bytes) > BLOCK_BYTES as u64)
    }

    /// Lists the nodes that the bank prefers to `callee` and whose calls have stalled.
    pub fn list_unreachable(&self, callee: Principal, now: Instant) -> Vec<Principal> {
        let preferred = (self.targets.iter()).take_while(|it| it.endpoint.principal != callee);
        let stalled = preferred.filter(|it| it.get_stall_time().is_some_and(|time| time <= now));
        let unreachable = stalled.filter(|it| !it.is_too_slow);
        unreachable.map(|it| it.endpoint.principal).collect()
    }

    /// Lists the nodes at which a later upload can resume, or that this one is calling, best first.
    pub fn list_holders(&self) -> Vec<Holder> {
        let is_called = |it: &Target| it.get_stall_time().is_some() && !it.is_fallback;
        let holders = (self.targets.iter()).filter(|it| it.held_bytes > 0 || is_called(it));
        holders
            .map(|it| (it.endpoint.clone(), it.held_bytes))
            .collect()
    }

    fn record_partners(&mut self, partners: &[Endpoint], written_bytes: u64) {
        for partner in partners {
            let has_room = self.targets.len() < MAX_TARGET_COUNT;
            match self
                .targets
                .iter_mut()
                .find(|it| it.endpoint.principal == partner.principal)
            {
                // A call that is still running has stalled, and must not seem to keep up.
                Some(target) if target.get_stall_time().is_some() => {}
                Some(target) => (target.held_bytes, target.is_fallback) = (written_bytes, false),
                None if has_room => self.targets.push(Target {
                    endpoint: partner.clone(),
                    held_bytes: written_bytes,
                    is_fallback: false,
                    is_too_slow: false,
                    state: CallState::Idle,
                }),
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
        targets.position(|it| it.endpoint.principal == node && it.get_stall_time().is_some())
    }
}

impl Target {
    fn get_stall_time(&self) -> Option<Instant> {
        match self.state {
            CallState::Running { stalls_at, .. } => Some(stalls_at),
            CallState::Idle | CallState::Failed => None,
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

    fn create_endpoint(role: Role, id: u32) -> Endpoint {
        Endpoint {
            principal: Principal::new(role, id),
            address: String::new(),
        }
    }

    /// Returns four ingest nodes and two coordinators, and the targets of a large body among them.
    fn create_targets() -> (Vec<Endpoint>, UploadTargets) {
        let ingest = (0..4).map(|id| create_endpoint(Role::Ingest, id));
        let coordinators = (0..2).map(|id| create_endpoint(Role::Coordinator, id));
        let nodes: Vec<_> = ingest.chain(coordinators).collect();
        let targets = UploadTargets::new(&[], &nodes[..4], &nodes[4..], false);
        (nodes, targets)
    }

    /// Lists the index and the millisecond of each call while no node answers. The last node answered last.
    fn list_calls(
        nodes: &[Endpoint],
        targets: &mut UploadTargets,
        start: Instant,
    ) -> Vec<(usize, u128)> {
        let (mut calls, mut now) = (Vec::new(), start);
        loop {
            match targets.choose_next_step(nodes[5].principal, now) {
                NextStep::Call(node) => {
                    let index = nodes.iter().position(|it| *it == node).unwrap();
                    calls.push((index, (now - start).as_millis()));
                }
                NextStep::WaitUntil(time) => now = time,
                NextStep::WaitForStatus | NextStep::Fail => return calls,
            }
        }
    }

    fn create_credit(byte_count: u64) -> Option<Credit> {
        Some(Credit {
            written_bytes: byte_count,
            received_bytes: byte_count,
            ..Credit::default()
        })
    }

    #[test]
    fn third_call_goes_to_the_coordinator_that_answers_and_names_the_others() {
        let ((nodes, mut targets), start) = (create_targets(), Instant::now());
        let calls = list_calls(&nodes, &mut targets, start);
        assert_eq!(calls[..4], [(0, 0), (1, 1_000), (5, 1_750), (2, 2_500)]);
        let unreachable = targets.list_unreachable(nodes[5].principal, start + 1_750 * MILLISECOND);
        assert_eq!(unreachable, [nodes[0].principal, nodes[1].principal]);
    }

    #[test]
    fn node_with_most_of_the_body_wins_although_another_answers_first() {
        let ((nodes, mut targets), start) = (create_targets(), Instant::now());
        let [holder, other] = [0, 5].map(|index| nodes[index].principal);
        targets.choose_next_step(other, start);
        targets.record_status(holder, create_credit(900_000), &nodes[3..4], start);
        assert_eq!(list_calls(&nodes, &mut targets, start)[0], (3, 1_000));
        let end = start + 15_000 * MILLISECOND;
        targets.record_status(other, create_credit(100), &[], end);
        assert!(targets.is_running(holder) && !targets.is_running(nodes[1].principal));
        assert!(targets.is_far_behind(other) && !targets.is_far_behind(holder));
        targets.record_status(holder, create_credit(800_000), &[], end);
        assert!(targets.is_running(holder) && !targets.is_running(other));
    }

    #[test]
    fn node_that_has_lost_its_bytes_is_left_for_the_partner_once() {
        let ((nodes, mut targets), now) = (create_targets(), Instant::now());
        let [holder, partner] = [0, 3].map(|index| nodes[index].principal);
        targets.choose_next_step(holder, now);
        targets.record_status(holder, create_credit(900_000), &nodes[3..4], now);
        targets.record_disconnection(holder, now);
        targets.record_status(holder, create_credit(0), &nodes[3..4], now);
        let step = targets.choose_next_step(holder, now);
        assert_eq!(step, NextStep::Call(nodes[3].clone()));
        targets.record_status(partner, create_credit(0), &nodes[..1], now);
        assert!(targets.is_running(partner) && !targets.is_running(holder));
    }

    #[test]
    #[should_panic(expected = "known issue: the holder is not called again")]
    fn known_issue_holder_that_failed_during_an_outage_is_called_again() {
        let ((nodes, mut targets), now) = (create_targets(), Instant::now());
        let [holder, other] = [0, 1].map(|index| nodes[index].principal);
        targets.choose_next_step(holder, now);
        targets.record_status(holder, create_credit(900_000), &[], now);
        targets.record_failure(holder);
        let step = targets.choose_next_step(holder, now);
        assert_eq!(step, NextStep::Call(nodes[1].clone()));
        targets.record_status(other, create_credit(0), &[], now);
        assert!(
            targets.choose_next_step(holder, now) == NextStep::Call(nodes[0].clone()),
            "known issue: the holder is not called again"
        );
    }

    #[test]
    fn node_without_a_byte_is_called_first_only_if_none_is_assigned() {
        let (nodes, _) = create_targets();
        let holders = [(nodes[4].clone(), 0)];
        for (assigned, expected) in [(&nodes[5..], &nodes[5]), (&[], &nodes[4])] {
            let mut targets = UploadTargets::new(&holders, assigned, &[], true);
            let step = targets.choose_next_step(nodes[5].principal, Instant::now());
            assert_eq!(step, NextStep::Call(expected.clone()));
        }
    }

    #[test]
    fn errors_of_the_assigned_nodes_end_the_upload_without_a_fallback() {
        let ((nodes, mut targets), now) = (create_targets(), Instant::now());
        for node in &nodes[..4] {
            let step = targets.choose_next_step(nodes[5].principal, now);
            assert_eq!(step, NextStep::Call(node.clone()));
            targets.record_failure(node.principal);
        }
        assert_eq!(
            targets.choose_next_step(nodes[5].principal, now),
            NextStep::Fail
        );
    }
}
