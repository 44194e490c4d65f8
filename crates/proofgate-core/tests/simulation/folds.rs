//! Runs the leader's real [`FoldScheduler`]. A fold ends in a later step, and reads the disks of that time.

use std::{sync::Arc, time::Duration};

use proofgate_core::{closing::*, decision::AcceptanceQueue, folding::*, state::*, *};
use proofgate_proof::MaskedSum;
use rand::{RngExt, seq::IndexedRandom};

use crate::{support::folds::*, world::*};

/// The probability per step that a running fold or a commit ends.
const END_PROBABILITY: f64 = 0.6;

/// The folds of one leader in one round.
#[derive(Default)]
pub struct Folds {
    scheduler: FoldScheduler,
    /// The actions that have not ended.
    actions: Vec<FoldAction>,
}

impl World {
    pub fn step_folds(
        &mut self,
        folds: &mut Folds,
        queue: &AcceptanceQueue,
        round: &Round,
        health: &ClusterHealth,
    ) {
        let mut events = vec![None];
        for action in std::mem::take(&mut folds.actions) {
            match action {
                FoldAction::Start(id, _) if !folds.scheduler.is_running(id) => {}
                _ if !self.rng.random_bool(END_PROBABILITY) => folds.actions.push(action),
                FoldAction::Start(id, ref plan) => {
                    let outcome = self.compute_fold(round, plan);
                    if !matches!(
                        outcome,
                        Some(FoldOutcome::Stored(_) | FoldOutcome::Failed(_))
                    ) {
                        folds.actions.push(action);
                    }
                    events.extend(outcome.map(|it| Some((id, FoldEvent::Replied(it)))));
                }
                // The commands may have been lost, or may still be on their way.
                FoldAction::Commit(id, _) => events.push(Some(match self.rng.random() {
                    true => (id, FoldEvent::Committed),
                    false => (id, FoldEvent::CommitFailed),
                })),
            }
        }
        // Folds overlap only while they wait for round trips.
        let health = &ClusterHealth {
            timeouts: timeouts::Timeouts::from_round_trip_ms(200),
            ..health.clone()
        };
        let (registry, now) = (
            self.head.registry.clone(),
            Duration::from_millis(self.now_ms),
        );
        for event in events {
            let inputs = FoldInputs {
                health,
                queue,
                registry: &registry,
                audit_failure_count: None,
            };
            for action in folds.scheduler.step(round, inputs, event, now) {
                match &action {
                    FoldAction::Start(_, plan) => self.count_plan(round, plan),
                    FoldAction::Commit(_, commands) => {
                        let to_command = |it| Command::Round(round.get_number(), it);
                        let commands = commands.iter().cloned().map(to_command);
                        self.send(Message::ProposeEntry(commands.collect()));
                    }
                }
                folds.actions.push(action);
            }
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

    fn count_plan(&mut self, round: &Round, plan: &FoldPlan) {
        if plan.count_base_participants() > round.count_checked() {
            self.count_event("fold pipelined");
        }
        if plan.list_adders().any(|adder| adder.source.is_some()) {
            self.count_event("body read from a source");
        }
    }

    /// Returns `None` while the base has not been computed.
    fn compute_fold(&mut self, round: &Round, plan: &Arc<FoldPlan>) -> Option<FoldOutcome> {
        let work = match derive_work(&self.head, plan) {
            Err(PlanError::RevokedAdder(node)) => {
                return Some(FoldOutcome::Failed(vec![FoldError::Holder(node)]));
            }
            work => work.expect("the leader's plan is valid"),
        };
        let nodes = Vec::from_iter(plan.collect_nodes());
        let [first, second] = [(); 2].map(|()| *nodes.choose(&mut self.rng).unwrap());
        if self.rng.random_bool(self.rates.overload) {
            let (event, outcome) = match self.rng.random_range(0..3) {
                0 => ("fold overdue", FoldOutcome::Overdue([first].into())),
                1 => (
                    "sums differ",
                    FoldOutcome::Failed(vec![FoldError::Mismatch(first, second)]),
                ),
                _ => (
                    "base of a fold missing",
                    FoldOutcome::Failed(vec![FoldError::BaseMissing]),
                ),
            };
            self.count_event(event);
            return Some(outcome);
        }
        let mut sum = match work.base {
            Some(base) => {
                let blob = self.fold_blobs.get(&(work.announcement, base))?;
                self.masked_sums[blob].clone()
            }
            None => MaskedSum::new(&round.to_context().parameters),
        };
        for (index, site) in work.pairs.iter().flat_map(|it| it.iter().enumerate()) {
            let shares = site.shares.iter();
            for (node, id) in shares.flat_map(|(&node, ids)| ids.iter().map(move |&id| (node, id)))
            {
                let holder = site.sources.get(&id.bank).map_or(node, |it| it.0);
                if self.is_revoked(holder) || !self.disks[&holder].contains(&id) {
                    self.count_event("holder of a fold failed");
                    return Some(FoldOutcome::Failed(vec![FoldError::Holder(holder)]));
                }
                if index == 0 {
                    let update = &self.find_request(id).proof.update;
                    sum.add(&update.masked_update).unwrap();
                }
            }
        }
        let blob = BlobRef::compute(&sum.encode());
        self.masked_sums.insert(blob, sum);
        (self.fold_blobs).insert((work.announcement, work.submissions), blob);
        Some(store_fold(round, describe_fold(&self.head, plan, blob)))
    }
}
