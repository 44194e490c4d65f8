//! Runs the leader's real [`FoldScheduler`]. A fold ends in a later step, and reads the disks of that time.

use std::time::Duration;

use proofgate_core::{closing::*, decision::AcceptanceQueue, state::*, *};
use proofgate_proof::MaskedSum;
use rand::RngExt;

use crate::world::*;

/// The probability per step that the running fold ends.
const END_PROBABILITY: f64 = 0.6;
/// The probability per step that an earlier commit has not returned.
const COMMITTING_PROBABILITY: f64 = 0.2;

/// The folds of one leader in one round.
#[derive(Default)]
pub struct Folds {
    scheduler: FoldScheduler,
    running: Option<FoldPlan>,
}

impl World {
    pub fn step_folds(
        &mut self,
        folds: &mut Folds,
        queue: &AcceptanceQueue,
        round: &Round,
        health: &ClusterHealth,
    ) {
        let has_ended = self.rng.random_bool(END_PROBABILITY);
        let ended = folds.running.take_if(|_| has_ended);
        let result = ended.map(|plan| self.compute_fold(round, &plan));
        let inputs = FoldInputs {
            health,
            queue,
            registry: &self.head.registry,
            classes: &self.head.derive_current_classes(),
            audit_failure_count: None,
            is_committing: self.rng.random_bool(COMMITTING_PROBABILITY),
        };
        let now = Duration::from_millis(self.now_ms);
        match folds.scheduler.step(round, inputs, result, now) {
            FoldAction::Wait(_) => {}
            FoldAction::Start(plan) => {
                if folds.running.replace(plan).is_some() {
                    self.count_event("fold replaced");
                }
            }
            FoldAction::Commit(command) => self.propose_to_round(round.get_number(), command),
        }
        // The state machine must ignore a seal that comes before the deadline or omits an acceptance.
        if let Some(fold) = round.fold
            && self.rng.random_bool(self.rates.overload)
        {
            let seal = RoundCommand::Seal {
                participant_count: fold.participant_count,
                masked_sum: fold.masked_sum,
            };
            self.propose_to_round(round.get_number(), seal);
        }
    }

    fn compute_fold(&mut self, round: &Round, plan: &FoldPlan) -> Result<BlobRef, FoldError> {
        let mut sum = match plan.base {
            Some(_) if self.rng.random_bool(self.rates.overload) => {
                self.count_event("base of a fold missing");
                return Err(FoldError::BaseMissing);
            }
            Some(base) => self.masked_sums[&base].clone(),
            None => MaskedSum::new(&round.to_context().parameters),
        };
        for (&holder, submissions) in &plan.shares {
            for &id in submissions {
                if self.is_revoked(holder) || !self.disks[&holder].contains(&id) {
                    self.count_event("holder of a fold failed");
                    return Err(FoldError::Holder(holder));
                }
                sum.add(&self.find_request(id).proof.update.masked_update)
                    .unwrap();
            }
        }
        let blob = BlobRef::compute(&sum.encode());
        self.masked_sums.insert(blob, sum);
        Ok(blob)
    }
}
