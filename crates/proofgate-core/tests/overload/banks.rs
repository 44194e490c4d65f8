//! The banks. Each runs the real [`UploadTargets`] over a link of its own.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use proofgate_core::{flow::*, state::*, timeouts::STALL_TIMEOUT, *};
use rand::{RngExt, rngs::StdRng};

use crate::{
    nodes::{Sender, Status},
    scenario::Scenario,
    support::{create_unproven_submission, get_id},
    world::{End, World},
};

const MAX_TARGET_COUNT: usize = 4;
const RETRY_DELAY: Duration = Duration::from_millis(200);

pub struct Bank {
    pub id: SubmissionId,
    submission: Option<Submission>,
    /// In bytes per second.
    pub link_rate: f64,
    /// The share of its body after which it falls silent for good.
    pub dies_at_share: Option<f64>,
    pub sent_bytes: f64,
    /// When its next upload starts, if none is running.
    start_at: Option<Duration>,
    targets: Option<UploadTargets>,
    /// The id of the transfer of each call.
    calls: BTreeMap<Principal, u64>,
    connections: BTreeSet<Principal>,
    /// The time of its latest status or poll.
    active_at: Duration,
}

impl Bank {
    /// The simulated verifiers read no proof.
    pub fn draw_banks(scenario: &Scenario, round: &Round, rng: &mut StdRng) -> Vec<Self> {
        let last_start = scenario.get_deadline() - Duration::from_secs(1);
        let draw_bank = |bank: BankId| {
            let submission = create_unproven_submission(round, bank);
            Self {
                id: get_id(&submission),
                submission: Some(submission),
                link_rate: scenario.bank_rates[rng.random_range(0..scenario.bank_rates.len())],
                dies_at_share: (bank.0 < scenario.dead_count).then(|| rng.random_range(0.1..0.9)),
                sent_bytes: 0.0,
                start_at: Some(last_start - scenario.burst.mul_f64(rng.random())),
                targets: None,
                calls: BTreeMap::new(),
                connections: BTreeSet::new(),
                active_at: Duration::ZERO,
            }
        };
        (0..scenario.bank_count)
            .map(BankId)
            .map(draw_bank)
            .collect()
    }

    pub fn is_dead(&self, body_bytes: f64) -> bool {
        (self.dies_at_share).is_some_and(|share| self.sent_bytes >= share * body_bytes)
    }
}

impl World {
    pub fn step_bank(&mut self, index: usize) {
        let (now, instant, leader) = (self.now, self.get_instant(), self.leader.node);
        if (self.banks[index].start_at.take_if(|time| *time <= now)).is_some() {
            self.start_upload(index);
        }
        let bank = &mut self.banks[index];
        let is_dead = bank.is_dead(self.body_bytes);
        let Some(targets) = bank.targets.as_mut().filter(|_| !is_dead) else {
            return;
        };
        let step = targets.choose_next_step(leader, instant);
        let is_stopped = |node: &Principal, _: &mut u64| !targets.is_running(*node);
        let stopped = Vec::from_iter(bank.calls.extract_if(.., is_stopped));
        if now >= bank.active_at + STALL_TIMEOUT {
            bank.active_at = now;
            let id = bank.id;
            self.send(End::Bank, End::Node(leader), move |world| {
                world.leader.polled_at.insert(id, world.now);
            });
        }
        (stopped.into_iter()).for_each(|(_, id)| self.cancel_transfer(id));
        match step {
            NextStep::Call(node) => self.call_node(index, node),
            NextStep::Fail => {
                self.end_upload(index);
                self.banks[index].start_at = Some(now + RETRY_DELAY);
            }
            NextStep::WaitUntil(_) | NextStep::WaitForStatus => {}
        }
    }

    fn start_upload(&mut self, index: usize) {
        let (coordinators, bank) = (self.list_coordinators(), &mut self.banks[index]);
        let mut assigned = self.leader.view.placement.list_targets(bank.id.bank);
        assigned.truncate(MAX_TARGET_COUNT);
        bank.targets = Some(UploadTargets::new(&[], &assigned, &coordinators, false));
        bank.active_at = self.now;
        let Some(submission) = bank.submission.take() else {
            return;
        };
        // A bank connects to its node while it proves.
        bank.connections.extend(assigned.first());
        self.send(End::Bank, End::Node(self.leader.node), move |world| {
            world.cluster.submit(&submission);
        });
    }

    fn end_upload(&mut self, index: usize) {
        self.banks[index].targets = None;
        let calls = std::mem::take(&mut self.banks[index].calls);
        calls.into_values().for_each(|id| self.cancel_transfer(id));
    }

    fn call_node(&mut self, index: usize, node: Principal) {
        let (id, instant, bank) = (self.create_id(), self.get_instant(), &mut self.banks[index]);
        let targets = bank.targets.as_ref().expect("an upload is running");
        let has_alternative = targets.list_unreachable(node, instant).is_empty();
        let replaced = bank.calls.insert(node, id);
        let handshake_count = 2 * u32::from(bank.connections.insert(node));
        replaced.into_iter().for_each(|id| self.cancel_transfer(id));
        self.report.call_count += 1;
        let Some(round_trip) = self.get_round_trip(End::Bank, End::Node(node)) else {
            return;
        };
        self.schedule(round_trip * handshake_count, move |world| {
            world.send(End::Bank, End::Node(node), move |world| {
                if world.banks[index].calls.get(&node) == Some(&id) {
                    world.open_transfer(id, (index, node), Sender::Bank { has_alternative });
                }
            });
        });
    }

    pub fn handle_bank_status(
        &mut self,
        id: u64,
        (index, node): (usize, Principal),
        status: Status,
    ) {
        let (instant, bank) = (self.get_instant(), &mut self.banks[index]);
        let is_current = bank.calls.get(&node) == Some(&id);
        let Some(targets) = bank.targets.as_mut().filter(|_| is_current) else {
            return;
        };
        bank.active_at = self.now;
        match status {
            Status::InProgress(held_bytes, partners) => {
                targets.record_status(node, held_bytes, &partners, instant)
            }
            Status::Failed => targets.record_failure(node, true, instant),
            Status::Stored => self.end_upload(index),
        }
    }

    /// Ends the upload of a bank that has its outcome.
    pub fn notify_bank(&mut self, bank: BankId) {
        self.banks[bank.0 as usize].start_at = None;
        self.end_upload(bank.0 as usize);
    }
}
