//! Runs the real [`Finalizer`] of each honest coordinator. Its tasks end in later steps, in any order.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use proofgate_core::{finalization::*, state::*, timeouts::Timeouts, *};
use proofgate_proof::MaskSum;
use rand::{RngExt, seq::SliceRandom};

use super::world::World;
use crate::support::*;

/// The probability per step that a task ends, if it can.
const END_PROBABILITY: f64 = 0.7;
/// The probability per step that a call to a coordinator that is down fails. Otherwise it hangs.
const REFUSAL_PROBABILITY: f64 = 0.1;

/// One coordinator's finalizer, with its running tasks and their outputs. A crash discards it.
pub struct Finalization {
    round: u64,
    finalizer: Finalizer,
    running: BTreeSet<Task>,
    releases: BTreeMap<Release, MaskSum>,
}

/// One step of the honest node with `index`.
pub struct Step<'a> {
    pub world: &'a mut World,
    pub index: usize,
    /// The applied state and the finalization of each honest node.
    pub states: Vec<&'a ClusterState>,
    pub finalizations: &'a mut [Option<Finalization>],
    /// The indices of the nodes that are up.
    pub live: &'a [usize],
    pub proposals: &'a mut Vec<Command>,
    pub now: Duration,
}

impl Step<'_> {
    pub fn run(mut self) -> Option<()> {
        let previous = self.finalizations[self.index].take();
        let state = self.states[self.index];
        let round = state
            .round
            .as_ref()
            .filter(|round| Finalizer::is_needed(round))?;
        let number = round.get_number();
        let node = &mut self.world.nodes[self.index];
        let mut own = previous
            .filter(|own| own.round == number)
            .unwrap_or(Finalization {
                round: number,
                finalizer: Finalizer::new(node.id),
                running: BTreeSet::new(),
                releases: BTreeMap::new(),
            });
        let sums = node
            .sum_masks(state, &mut self.world.oracle)
            .and_then(|()| node.describe_sums());
        let participant_count = round.ledger.get_accepted_count();
        // The signers must also be safe if a lying leader logs a fold for every accepted set.
        let round = &Round {
            fold: Some(Fold {
                participant_count,
                masked_sum: create_blob(&participant_count),
            }),
            ..round.clone()
        };
        let inputs = FinalizerInputs {
            sums: sums.as_ref(),
            down_members: &BTreeSet::new(),
            timeouts: Timeouts::from_round_trip_ms(0),
        };
        self.step_finalizer(&mut own, round, inputs, None);
        let mut tasks = Vec::from_iter(own.running.iter().cloned());
        tasks.shuffle(&mut self.world.rng);
        for task in tasks {
            if own.running.contains(&task)
                && self.world.rng.random_bool(END_PROBABILITY)
                && let Some(event) = self.run_task(&mut own, &task)
            {
                own.running.remove(&task);
                self.step_finalizer(&mut own, round, inputs, Some((task, event)));
            }
        }
        self.finalizations[self.index] = Some(own);
        Some(())
    }

    fn step_finalizer(
        &mut self,
        own: &mut Finalization,
        round: &Round,
        inputs: FinalizerInputs<'_>,
        event: Option<(Task, TaskEvent)>,
    ) {
        for action in own.finalizer.step(round, inputs, event, self.now) {
            match action {
                FinalizerAction::Start(task) => {
                    assert!(own.running.insert(task), "a task has started twice");
                }
                FinalizerAction::Discard(task) => _ = own.running.remove(&task),
                FinalizerAction::RaiseAlarm(alarm) => assert!(
                    self.world.nodes.len() < self.world.committee.members.len(),
                    "no_false_alarm: {alarm}"
                ),
                FinalizerAction::ShareCertificate(endorsed) => {
                    let certified = self.world.oracle.get_certificate(own.round);
                    assert_eq!(certified, Some(&endorsed.statement), "one_model");
                }
                FinalizerAction::ShareSeal(_) | FinalizerAction::RejectSums { .. } => {}
            }
        }
    }

    /// Returns the result of `task`, or `None` if it still waits.
    fn run_task(&mut self, own: &mut Finalization, task: &Task) -> Option<TaskEvent> {
        let (state, number) = (self.states[self.index], own.round);
        let (node, oracle) = (&mut self.world.nodes[self.index], &mut self.world.oracle);
        let mut propose = |command| {
            self.proposals.push(Command::Round(number, command));
            // The command may be lost, so the finalizer must repeat it.
            Some(TaskEvent::Failed)
        };
        let event = match task {
            &Task::PollSeal(member)
            | &Task::PollCertificate(member)
            | &Task::FetchCiphertext(Release { holder: member, .. })
            | &Task::FetchKey(Release { holder: member, .. }) => {
                return self.call_member(own, member, task);
            }
            Task::SignSeal => (node.sign_seal(state, oracle))
                .and_then(|()| node.seal.clone().map(TaskEvent::SealSigned)),
            Task::LoadMaskedSum(_) | Task::LoadBase | Task::StoreParticipants(_) => {
                Some(TaskEvent::Completed)
            }
            Task::ComputeResult { releases, .. } => {
                let seal = own.finalizer.get_seal().unwrap();
                let releases = Vec::from_iter(releases.iter().map(|it| own.releases[it].clone()));
                let sums = (&oracle.compute_masked_sum(number).unwrap(), &releases[..]);
                let is_permitted = node.list_needed_subsets(state, seal, oracle).is_some();
                is_permitted.then(|| match node.audit_result(state, seal, sums, oracle) {
                    Some(()) => TaskEvent::Completed,
                    None => TaskEvent::AuditFailed("a mask sum is wrong".into()),
                })
            }
            Task::SignCertificate => (node.sign_publication(state, oracle)).and_then(|()| {
                Some(TaskEvent::CertificateSigned(
                    node.certificate.clone()?.into(),
                ))
            }),
            Task::CommitCertificate | Task::ProposeCertificate => {
                let certificate = own.finalizer.get_certificate().unwrap();
                propose(RoundCommand::Publish(certificate.clone().into()))
            }
        };
        event.or(Some(TaskEvent::Failed))
    }

    fn call_member(
        &mut self,
        own: &mut Finalization,
        member: CoordinatorId,
        task: &Task,
    ) -> Option<TaskEvent> {
        let World {
            nodes,
            oracle,
            rng,
            adversary,
            ..
        } = &mut *self.world;
        let holder = nodes.iter().position(|node| node.id == member);
        let is_up = holder.map_or(adversary.is_some(), |holder| self.live.contains(&holder));
        if !is_up {
            return rng
                .random_bool(REFUSAL_PROBABILITY)
                .then_some(TaskEvent::Failed);
        }
        // The adversary signs whatever the caller has signed.
        let signer = &nodes[holder.unwrap_or(self.index)];
        match task {
            Task::PollSeal(_) => {
                let signed = signer
                    .seal
                    .as_ref()
                    .filter(|it| it.statement.round == own.round)?;
                Some(TaskEvent::SealSigned(sign_as(member, signed.statement)))
            }
            Task::PollCertificate(_) => {
                let signed = signer
                    .certificate
                    .as_ref()
                    .filter(|it| it.statement.round == own.round)?;
                Some(TaskEvent::CertificateSigned(
                    sign_as(member, signed.statement.clone()).into(),
                ))
            }
            Task::FetchKey(release) => {
                let parameters = self.states[self.index]
                    .round
                    .as_ref()?
                    .to_context()
                    .parameters;
                let sum = match holder {
                    Some(holder) => {
                        let collected = self.finalizations[holder].as_ref();
                        let seal = (collected.and_then(|it| it.finalizer.get_seal()))
                            .filter(|seal| seal.statement == release.seal)?;
                        let request = (seal, &release.subsets[..]);
                        let bytes = nodes[holder].release_sum(self.states[holder], request, oracle);
                        bytes.map(|bytes| MaskSum::decode(&parameters, 0, &bytes).unwrap())
                    }
                    None if rng.random_bool(0.1) => Some(MaskSum::new(&parameters)),
                    None => oracle.compute_release(own.round, &release.subsets),
                };
                Some(sum.map_or(TaskEvent::Failed, |sum| {
                    own.releases.insert(release.clone(), sum);
                    TaskEvent::Completed
                }))
            }
            _ => Some(TaskEvent::Completed),
        }
    }
}
