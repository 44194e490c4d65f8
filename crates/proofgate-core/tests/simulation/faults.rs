//! Crashes, disk losses and the operator's actions.

use proofgate_core::{state::*, *};
use rand::{RngExt, rngs::StdRng, seq::IteratorRandom};

use crate::{banks::BANK_COUNT, support::*, world::*};

/// Probabilities per message or per step. The default is no fault.
#[derive(Default)]
pub struct FaultRates {
    pub loss: f64,
    pub duplication: f64,
    pub long_delay: f64,
    pub replica_lag: f64,
    pub overload: f64,
    pub leader_pause: f64,
    leader_change: f64,
    replica_crash: f64,
    disk_loss: f64,
    operation: f64,
    membership_operation: f64,
}

impl FaultRates {
    /// Disables each kind of fault in some seeds, so that it does not hide the effects of the others.
    pub fn draw(rng: &mut StdRng) -> Self {
        let mut draw_rate = |maximum: f64| {
            if rng.random_bool(0.6) {
                rng.random_range(0.0..maximum)
            } else {
                0.0
            }
        };
        Self {
            loss: draw_rate(0.25),
            duplication: draw_rate(0.4),
            long_delay: draw_rate(0.2),
            replica_lag: draw_rate(0.6),
            overload: draw_rate(0.2),
            leader_pause: draw_rate(0.02),
            leader_change: draw_rate(0.06),
            replica_crash: draw_rate(0.08),
            disk_loss: draw_rate(0.06),
            operation: draw_rate(0.08),
            membership_operation: draw_rate(0.06),
        }
    }
}

impl World {
    pub fn inject_faults(&mut self) {
        if self.rng.random_bool(self.rates.leader_change) {
            self.leader = None;
        }
        if self.rng.random_bool(self.rates.replica_crash) {
            let index = self.rng.random_range(0..self.replicas.len());
            self.replicas[index].restart_at_ms =
                Some(self.now_ms + self.rng.random_range(0..3_000));
        }
        if self.rng.random_bool(self.rates.disk_loss) {
            let disk_count = self.rng.random_range(1..=self.disks.len());
            self.disks
                .values_mut()
                .sample(&mut self.rng, disk_count)
                .into_iter()
                .for_each(|disk| disk.clear());
        }
    }

    pub fn create_operation(&mut self, operation: Operation) -> Command {
        self.operation_count += 1;
        create_operate_command(&self.head, self.operation_count, operation)
    }

    pub fn run_operator(&mut self) {
        let operation = if self.head.round_limit.is_some() && self.rng.random_bool(0.2) {
            Operation::Resume { round_limit: None }
        } else if self.rng.random_bool(self.rates.operation) {
            self.draw_operation()
        } else if self.rng.random_bool(self.rates.membership_operation) {
            let spare = self.replicas.len() as u32;
            let old = CoordinatorId(self.rng.random_range(1..=spare));
            match self.rng.random_bool(0.4) {
                true => Operation::ReplaceCoordinator {
                    old,
                    new: create_member(spare),
                },
                false => Operation::Revoke(old.into()),
            }
        } else {
            return;
        };
        let command = self.create_operation(operation);
        self.send(Message::Propose(command));
    }

    fn draw_operation(&mut self) -> Operation {
        let is_sealed = self
            .head
            .round
            .as_ref()
            .is_some_and(|round| round.phase == Phase::Sealed);
        let abort = Operation::Abort {
            round: self.head.certificates.len() as u64 + 1,
            reason: "simulated".into(),
        };
        match self.rng.random_range(0..9) {
            _ if is_sealed => abort,
            0 => abort,
            1 => Operation::Pause,
            2 => Operation::Resume {
                round_limit: Some(1),
            },
            3 => create_enrollment([BANK_COUNT - 1]),
            4 => Operation::Revoke(BankId(BANK_COUNT - 2).into()),
            5 => {
                let bank = BankId(self.rng.random_range(0..BANK_COUNT));
                Operation::RotateKey(bank, get_public_key(&derive_key(bank, 1)))
            }
            6 => Operation::Revoke(get_ingest(self.rng.random_range(0..2))),
            7 => Operation::Revoke(get_verifier(3)),
            _ => Operation::Configure(RoundSettings {
                min_participants: Some(self.rng.random_range(0..=6)),
                retained_rounds: self.rng.random_range(1..=3),
                ..create_settings()
            }),
        }
    }
}
