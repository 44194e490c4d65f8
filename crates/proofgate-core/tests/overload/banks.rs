//! The banks. Each runs the real [`ResumableUpload`] over a link of its own.

use std::{collections::BTreeSet, time::Duration};

use proofgate_core::{flow::*, state::*, timeouts::*, *};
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
    pub first_start_at: Duration,
    /// When its next upload starts, if none is running.
    start_at: Option<Duration>,
    upload: Option<ResumableUpload>,
    /// The id of the transfer of its call.
    call: Option<u64>,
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
            let link_rate = scenario.bank_rates[rng.random_range(0..scenario.bank_rates.len())];
            let dies_at_share = (bank.0 < scenario.dead_count).then(|| rng.random_range(0.1..0.9));
            let first_start_at = last_start - scenario.burst.mul_f64(rng.random());
            Self {
                id: get_id(&submission),
                submission: Some(submission),
                link_rate,
                dies_at_share,
                sent_bytes: 0.0,
                first_start_at,
                start_at: Some(first_start_at),
                upload: None,
                call: None,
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
        self.poll_outcome(index);
        let bank = &mut self.banks[index];
        let is_dead = bank.is_dead(self.body_bytes);
        let Some(upload) = bank.upload.as_mut().filter(|_| !is_dead) else {
            return;
        };
        let step = upload.choose_next_step(leader, instant);
        if now >= bank.active_at + STALL_TIMEOUT {
            bank.active_at = now;
            let id = bank.id;
            self.send(End::Bank, End::Node(leader), move |world| {
                world.leader.polled_at.insert(id, world.now);
            });
        }
        match step {
            UploadStep::Call(node) => self.call_node(index, node),
            UploadStep::Query(node) => self.query_node(index, node),
            UploadStep::Fail => {
                self.end_upload(index);
                self.banks[index].start_at = Some(now + RETRY_DELAY);
            }
            UploadStep::Wait(_) => {}
        }
    }

    /// A bank whose body is stored polls for its outcome, and uploads again if the answer asks for that.
    fn poll_outcome(&mut self, index: usize) {
        let bank = &mut self.banks[index];
        if bank.upload.is_some()
            || bank.start_at.is_some()
            || self.now < bank.active_at + STALL_TIMEOUT
        {
            return;
        }
        bank.active_at = self.now;
        let id = bank.id;
        if self.needs_upload(id) {
            self.report.repeated_upload_count += 1;
            self.start_upload(index);
        }
    }

    fn start_upload(&mut self, index: usize) {
        let (coordinators, bank) = (self.list_coordinators(), &mut self.banks[index]);
        let mut assigned = self.leader.view.placement.list_targets(bank.id.bank);
        assigned.truncate(MAX_TARGET_COUNT);
        let (length, targets) = (self.body_bytes as usize, (&assigned[..], &coordinators[..]));
        bank.upload = Some(ResumableUpload::new(length, &[], targets, false));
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
        self.banks[index].upload = None;
        if let Some(id) = self.banks[index].call.take() {
            self.cancel_transfer(id);
        }
    }

    /// Runs `event` when a request of the bank has reached `node`, with the nodes that it names as unreachable.
    fn send_request(
        &mut self,
        (index, node): (usize, Principal),
        event: impl FnOnce(&mut World, Vec<Principal>) + 'static,
    ) {
        let bank = &mut self.banks[index];
        let upload = bank.upload.as_ref().expect("an upload is running");
        let unreachable = upload.list_unreachable(node);
        let handshake_count = 2 * u32::from(bank.connections.insert(node));
        self.report.call_count += 1;
        let Some(round_trip) = self.get_round_trip(End::Bank, End::Node(node)) else {
            return;
        };
        self.schedule(round_trip * handshake_count, move |world| {
            world.send(End::Bank, End::Node(node), |world| {
                event(world, unreachable)
            });
        });
    }

    fn call_node(&mut self, index: usize, node: Principal) {
        let id = self.create_id();
        if let Some(replaced) = self.banks[index].call.replace(id) {
            self.cancel_transfer(replaced);
        }
        self.send_request((index, node), move |world, unreachable| {
            let has_alternative = unreachable.is_empty();
            if world.banks[index].call == Some(id) {
                world.open_transfer(id, (index, node), Sender::Bank { has_alternative });
            }
        });
    }

    fn query_node(&mut self, index: usize, node: Principal) {
        self.send_request((index, node), move |world, unreachable| {
            let is_left_out = world.nodes[&node].view.placement.ejected.contains(&node);
            let is_taken = world.takes_body((index, node), unreachable.is_empty())
                && !(is_left_out && unreachable.is_empty());
            let held_bytes = world.get_held_bytes(node, index).received;
            world.send(End::Node(node), End::Bank, move |world| {
                let instant = world.get_instant();
                match world.banks[index]
                    .upload
                    .as_mut()
                    .filter(|it| it.is_queried(node))
                {
                    Some(upload) if is_taken => {
                        upload.record_offset(node, (held_bytes, false), instant)
                    }
                    Some(upload) => {
                        upload.record_failure(node, UploadFailure::Unavailable, instant)
                    }
                    None => {}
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
        let (instant, settings) = (self.get_instant(), &self.cluster.get_round().settings);
        let window = compute_body_window(settings, self.body_bytes as usize);
        let terms = UploadTerms {
            deadline: instant - self.now + self.scenario.get_deadline(),
            min_upload_rate: settings.min_upload_rate,
            upload_limit: compute_upload_limit(settings, window),
        };
        let bank = &mut self.banks[index];
        let Some(upload) = bank.upload.as_mut().filter(|_| bank.call == Some(id)) else {
            return;
        };
        bank.active_at = self.now;
        match status {
            Status::InProgress(held_bytes, partners) => {
                upload.record_status(held_bytes, &partners, Some(terms), instant)
            }
            Status::Referred(node) => upload.record_referral(node),
            Status::Failed => {
                bank.call = None;
                upload.record_failure(node, UploadFailure::Unavailable, instant);
            }
            Status::Stored => self.end_upload(index),
        }
    }

    /// Ends the upload of a bank that has its outcome.
    pub fn notify_bank(&mut self, bank: BankId) {
        self.banks[bank.0 as usize].start_at = None;
        self.end_upload(bank.0 as usize);
    }
}
