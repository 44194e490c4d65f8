//! Derives the tasks that one coordinator needs from the round and from the results of earlier tasks.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use super::{
    releases::{HedgeInputs, ReleasePlan},
    signatures::Signatures,
    task::{FinalizerAction, FinalizerAlarm, Task, TaskEvent},
};
use crate::{
    BlobRef, Certificate, CoordinatorId, Endorsed,
    signer::Seal,
    state::{AttemptStatus, Phase, Round},
    timeouts::{AUDIT_RETRY_DELAY, RETRY_DELAY, Timeouts, compute_prefetch_delay},
};

/// The polls start this long before the deadline, so that each waits at its signer for the signature.
const POLL_LEAD_TIME: Duration = Duration::from_secs(1);

/// The coordinator's mask sums over every update that the closed round has accepted so far.
#[derive(Clone, Debug)]
pub struct SummedSet {
    /// The seal that the set would have.
    pub seal: Seal,
    /// The subsets whose sums other coordinators must release.
    pub foreign_subsets: Vec<u32>,
}

/// What the coordinator knows besides the round.
#[derive(Clone, Copy)]
pub struct FinalizerInputs<'a> {
    /// Its mask sums, unless they are behind the round.
    pub sums: Option<&'a SummedSet>,
    /// The members that seem to be down.
    pub down_members: &'a BTreeSet<CoordinatorId>,
    /// The timeouts at the measured round trip.
    pub timeouts: Timeouts,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum TaskState {
    /// It started at this time.
    Running(Duration),
    /// It starts again at this time.
    Failed(Duration),
    Completed,
}

/// The releases of one summed set.
struct Prefetch {
    seal: Seal,
    summed_at: Duration,
    plan: Option<ReleasePlan>,
}

/// The end of one round on one coordinator.
pub struct Finalizer {
    id: CoordinatorId,
    tasks: BTreeMap<Task, TaskState>,
    seal: Signatures<Seal>,
    certificate: Signatures<Certificate>,
    own_certificate: Option<Certificate>,
    prefetch: Option<Prefetch>,
    /// The [`Task::ComputeResult`] that runs or has succeeded.
    computation: Option<Task>,
    audit_failure_count: usize,
    /// The masked sum of the latest failed computation, and the time from which it is tried again.
    rejected_sum: Option<(BlobRef, Duration)>,
    wake_at: Option<Duration>,
}

impl Finalizer {
    /// Creates the finalizer of coordinator `id`.
    pub fn new(id: CoordinatorId) -> Self {
        Self {
            id,
            tasks: BTreeMap::new(),
            seal: Signatures::default(),
            certificate: Signatures::default(),
            own_certificate: None,
            prefetch: None,
            computation: None,
            audit_failure_count: 0,
            rejected_sum: None,
            wake_at: None,
        }
    }

    /// Returns whether `round` needs a finalizer. Once it no longer does, its tasks are cancelled.
    pub fn is_needed(round: &Round) -> bool {
        let remaining = Duration::from_millis(round.clock.get_remaining_ms());
        round.phase != Phase::Aborted && (round.phase != Phase::Open || remaining < POLL_LEAD_TIME)
    }

    /// Returns a value that changes whenever a change of `round` may need a step.
    pub fn get_trigger(round: &Round) -> impl PartialEq + use<> {
        (round.is_complete(), round.find_complete_sum())
    }

    /// Returns the seal that a majority has signed.
    pub fn get_seal(&self) -> Option<&Endorsed<Seal>> {
        self.seal.get_endorsed()
    }

    /// Returns the certificate that a majority has signed.
    pub fn get_certificate(&self) -> Option<&Endorsed<Certificate>> {
        self.certificate.get_endorsed()
    }

    /// Returns the time of the next step, unless an event or a change of the round or the inputs comes first.
    pub fn get_wake_time(&self) -> Option<Duration> {
        self.wake_at
    }

    /// Records `event`, if there is one, and returns the next actions.
    pub fn step(
        &mut self,
        round: &Round,
        inputs: FinalizerInputs<'_>,
        event: Option<(Task, TaskEvent)>,
        now: Duration,
    ) -> Vec<FinalizerAction> {
        let (mut actions, failure_count) = (Vec::new(), self.audit_failure_count);
        self.wake_at = None;
        if let Some((task, event)) = event {
            self.record_event(round, (task, event), now, &mut actions);
        }
        // The inputs of this step still hold the sums that it has rejected.
        let sums = inputs
            .sums
            .filter(|_| failure_count == self.audit_failure_count);
        let mut needed = self.list_tasks(round, FinalizerInputs { sums, ..inputs }, now);
        // A coordinator that joins or leaves is no member, so its signature would count as invalid.
        if round.committee.find_member(self.id).is_none() {
            needed.retain(|task| !matches!(task, Task::SignSeal | Task::SignCertificate));
        }
        for task in &needed {
            match self.tasks.get(task).copied() {
                Some(TaskState::Running(_) | TaskState::Completed) => {}
                Some(TaskState::Failed(retry_at)) if !self.has_passed(retry_at, now) => {}
                _ => {
                    self.tasks.insert(task.clone(), TaskState::Running(now));
                    actions.push(FinalizerAction::Start(task.clone()));
                }
            }
        }
        let unneeded = self.tasks.extract_if(.., |task, _| !needed.contains(task));
        actions.extend(unneeded.map(|(task, _)| FinalizerAction::Discard(task)));
        actions
    }

    fn record_event(
        &mut self,
        round: &Round,
        (task, event): (Task, TaskEvent),
        now: Duration,
        actions: &mut Vec<FinalizerAction>,
    ) {
        let Some(&TaskState::Running(started_at)) = self.tasks.get(&task) else {
            return;
        };
        if let Some(Prefetch {
            plan: Some(plan), ..
        }) = &mut self.prefetch
        {
            plan.record_event(&task, &event, self.seal.endorsed.is_some());
        }
        let state = match event {
            TaskEvent::Received(_) => return,
            TaskEvent::Failed | TaskEvent::AuditFailed(_) => {
                TaskState::Failed(started_at + RETRY_DELAY)
            }
            _ => TaskState::Completed,
        };
        if state != TaskState::Completed {
            self.computation.take_if(|computation| *computation == task);
        }
        let sender = match task {
            Task::PollSeal(member) | Task::PollCertificate(member) => member,
            _ => self.id,
        };
        let (committee, mut alarms) = (&round.committee, Vec::new());
        match (event, &task) {
            (TaskEvent::SealSigned(signed), _) => {
                let endorsed = self.seal.add(committee, (sender, signed), now, &mut alarms);
                actions.extend(endorsed.cloned().map(FinalizerAction::ShareSeal));
            }
            (TaskEvent::CertificateSigned(signed), _) => {
                if sender == self.id {
                    self.own_certificate = Some(signed.statement.clone());
                }
                let endorsed =
                    (self.certificate).add(committee, (sender, *signed), now, &mut alarms);
                actions.extend(
                    endorsed.map(|it| FinalizerAction::ShareCertificate(it.clone().into())),
                );
                let both = self.own_certificate.as_ref().zip(self.get_certificate());
                if both.is_some_and(|(own, endorsed)| *own != endorsed.statement) {
                    alarms.push(FinalizerAlarm::OwnResultDiffers);
                }
            }
            (
                TaskEvent::AuditFailed(cause),
                &(Task::LoadMaskedSum(masked_sum) | Task::ComputeResult { masked_sum, .. }),
            ) => {
                self.audit_failure_count += 1;
                self.rejected_sum = Some((masked_sum, now + AUDIT_RETRY_DELAY));
                alarms.push(FinalizerAlarm::AuditFailed(cause));
                actions.push(FinalizerAction::RejectSums {
                    masked_sum,
                    failure_count: self.audit_failure_count,
                });
            }
            (TaskEvent::Failed, &Task::ComputeResult { masked_sum, .. }) => {
                self.rejected_sum = Some((masked_sum, now + RETRY_DELAY));
            }
            _ => {}
        }
        actions.extend(alarms.into_iter().map(FinalizerAction::RaiseAlarm));
        self.tasks.insert(task, state);
    }

    /// Lists the tasks that should run, and those whose outputs are still needed.
    fn list_tasks(
        &mut self,
        round: &Round,
        inputs: FinalizerInputs<'_>,
        now: Duration,
    ) -> BTreeSet<Task> {
        let mut tasks = BTreeSet::new();
        // Signatures on the seal also show which holders are responsive, so those polls go on.
        for member in self.list_peers(round) {
            tasks.insert(Task::PollSeal(member));
            tasks.extend(
                self.get_certificate()
                    .is_none()
                    .then_some(Task::PollCertificate(member)),
            );
        }
        if let Some(&(_, certified_at)) = self.certificate.endorsed.as_ref() {
            tasks.insert(Task::CommitCertificate);
            let is_overdue =
                self.has_passed(certified_at + inputs.timeouts.certificate_commit, now);
            tasks.extend(is_overdue.then_some(Task::ProposeCertificate));
        }
        let accepted_count = round.ledger.get_accepted_count();
        let sums = inputs
            .sums
            .filter(|sums| sums.seal.head.participant_count == accepted_count);
        if self.computation.is_none() {
            tasks.insert(Task::LoadBase);
            tasks.extend(self.list_fetches(round, FinalizerInputs { sums, ..inputs }, now));
        }
        if !round.is_complete() {
            return tasks;
        }
        let masked_sum = round.find_complete_sum();
        // A majority of signatures thus shows that its signers can release their mask sums.
        if self.tasks.contains_key(&Task::SignSeal) || (sums.is_some() && masked_sum.is_some()) {
            tasks.insert(Task::SignSeal);
        }
        if self.computation.is_none()
            && let Some(sums) = sums
        {
            tasks.insert(Task::StoreParticipants(sums.seal));
            if let Some(masked_sum) = masked_sum.filter(|&sum| !self.is_rejected(sum, now)) {
                tasks.insert(Task::LoadMaskedSum(masked_sum));
                self.computation = self.plan_computation(sums.seal, masked_sum);
            }
        }
        if let Some(computation @ &Task::ComputeResult { seal, .. }) = self.computation.as_ref() {
            // A failed computation has consumed its inputs, so they are loaded again.
            self.prefetch = None;
            tasks.retain(|task| !task.is_input_of_result());
            let inputs = [computation.clone(), Task::StoreParticipants(seal)];
            if inputs.iter().all(|task| self.is_completed(task)) {
                tasks.insert(Task::SignCertificate);
            }
            tasks.extend(inputs);
        }
        tasks
    }

    /// Lists the tasks for the releases. Their ciphertexts are large, so they are fetched while the
    /// round still waits for its last bodies and its last fold.
    fn list_fetches(
        &mut self,
        round: &Round,
        inputs: FinalizerInputs<'_>,
        now: Duration,
    ) -> Vec<Task> {
        let previous = self.prefetch.take();
        let Some(&SummedSet {
            seal,
            ref foreign_subsets,
        }) = inputs.sums
        else {
            return Vec::new();
        };
        let mut prefetch = previous
            .filter(|previous| previous.seal == seal)
            .unwrap_or(Prefetch {
                seal,
                summed_at: now,
                plan: None,
            });
        let sum_length = round.to_context().parameters.get_masked_update_len();
        let stable_at = prefetch.summed_at + compute_prefetch_delay(sum_length);
        if prefetch.plan.is_none()
            && (round.is_complete() || (self.has_passed(stable_at, now) && may_be_final(round)))
        {
            let holders = self.order_holders(round, inputs.down_members);
            let set = (seal, &foreign_subsets[..]);
            prefetch.plan = Some(ReleasePlan::new(&round.committee, set, &holders, now));
        }
        // After a failed audit, the order of the holders matters more than the time.
        let responsive_holders = match self.audit_failure_count {
            0 => self.seal.senders.clone(),
            _ => self.list_peers(round).into_iter().collect(),
        };
        let hedge_inputs = HedgeInputs {
            committee: &round.committee,
            timeouts: inputs.timeouts,
            sum_length,
            sealed_at: self.seal.endorsed.as_ref().map(|&(_, time)| time),
            responsive_holders: &responsive_holders,
        };
        let Some(plan) = &mut self.prefetch.insert(prefetch).plan else {
            return Vec::new();
        };
        let due_at = plan.hedge_overdue(&hedge_inputs, now);
        self.wake_at = self.wake_at.into_iter().chain(due_at).min();
        let releases = plan.list_releases().into_iter();
        releases
            .flat_map(|release| {
                [
                    Task::FetchCiphertext(release.clone()),
                    Task::FetchKey(release),
                ]
            })
            .collect()
    }

    /// Returns the computation of the result, if all of its inputs are there.
    fn plan_computation(&self, seal: Seal, masked_sum: BlobRef) -> Option<Task> {
        self.get_seal()
            .filter(|endorsed| endorsed.statement == seal)?;
        let releases = self.prefetch.as_ref()?.plan.as_ref()?.find_cover()?;
        let inputs = [Task::LoadBase, Task::LoadMaskedSum(masked_sum)];
        inputs
            .iter()
            .all(|task| self.is_completed(task))
            .then_some(Task::ComputeResult {
                seal,
                masked_sum,
                releases,
            })
    }

    /// After a failed audit, the next one starts when the leader has replaced the sum, or after a delay.
    fn is_rejected(&mut self, masked_sum: BlobRef, now: Duration) -> bool {
        let rejection = self.rejected_sum.filter(|&(sum, _)| sum == masked_sum);
        rejection.is_some_and(|(_, retry_at)| !self.has_passed(retry_at, now))
    }

    /// Lists the other members, from a start that differs between coordinators.
    fn list_peers(&self, round: &Round) -> Vec<CoordinatorId> {
        let mut peers = Vec::from_iter(round.committee.members.iter().map(|member| member.id));
        let own_index = peers.iter().position(|&id| id == self.id);
        peers.rotate_left(own_index.unwrap_or(0));
        peers.retain(|&id| id != self.id);
        peers
    }

    /// Orders the peers: those that are up first. Each failed audit avoids another one.
    fn order_holders(
        &self,
        round: &Round,
        down_members: &BTreeSet<CoordinatorId>,
    ) -> Vec<CoordinatorId> {
        let mut holders = self.list_peers(round);
        holders.sort_by_key(|id| down_members.contains(id));
        if let Some(index) = self.audit_failure_count.checked_sub(1) {
            let suspect = holders.remove(index % holders.len());
            holders.push(suspect);
        }
        holders
    }

    fn is_completed(&self, task: &Task) -> bool {
        self.tasks.get(task) == Some(&TaskState::Completed)
    }

    /// Returns whether `time` has passed, and otherwise schedules a step for it.
    fn has_passed(&mut self, time: Duration, now: Duration) -> bool {
        if now < time {
            self.wake_at = Some(self.wake_at.map_or(time, |wake_at| wake_at.min(time)));
        }
        now >= time
    }
}

/// Returns whether the accepted set is large enough to be sealed, and no stored body is about to join it.
/// Otherwise its mask sums would only take the links from the folds.
fn may_be_final(round: &Round) -> bool {
    round.ledger.get_accepted_count() >= round.announcement.statement.min_participants
        && (round.list_needed_bodies())
            .all(|it| it.status != AttemptStatus::Pending || it.holders.is_empty())
}
