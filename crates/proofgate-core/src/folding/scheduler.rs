//! Decides when verified bodies are folded into the durable sum, and seals the round.
//!
//! Folds form a pipeline: each builds on the previous one before that is durable, and they enter the log in order,
//! each with its acceptances. No fold ends for taking long. One that is overdue leaves the pipeline and runs on beside
//! one rival, and the first to be durable is logged.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
    time::Duration,
};

use super::{
    FoldError, FoldOutcome, FoldPlan,
    adders::{AdderSelection, FailureHistory, compute_max_read_count},
    pacer::FoldPacer,
};
use crate::{
    Endorsed, NodeRegistry, Principal, SubmissionId,
    closing::ClusterHealth,
    decision::{AcceptanceQueue, Decisions},
    state::{Attempt, AttemptStatus, CheckedFold, Phase, Round, RoundCommand},
    timeouts::{Backoff, CALL_TIMEOUT, RETRY_DELAY, TICK_INTERVAL},
};

/// The most folds that are running or on their way into the log.
const MAX_PIPELINE_LENGTH: usize = 8;
/// The most by which the hedge delay of a rival is multiplied.
const MAX_RIVAL_FACTOR: u32 = 64;
/// The pause after a failure that no other adder can avoid.
const RETRY_BACKOFF: Backoff = Backoff::new(RETRY_DELAY, RETRY_DELAY.saturating_mul(16));

/// The folds of one round, on the leader.
#[derive(Default)]
pub struct FoldScheduler {
    /// The first builds on the log, and each further one on its predecessor.
    pipeline: Vec<ScheduledFold>,
    /// The folds that are overdue, or that need a node which seems unusable: the oldest, and possibly its rival.
    stragglers: Vec<ScheduledFold>,
    /// The number of rivals that have started since the latest success.
    rival_count: u32,
    next_id: u64,
    pacer: FoldPacer,
    failures: FailureHistory,
    /// The number of failed folds since the latest success.
    failure_count: u32,
    retry_at: Duration,
    last_resort_at: Duration,
    /// Whether a node has been late or has failed since the latest probes, and when the next may start.
    needs_probes: bool,
    probe_at: Duration,
    /// Set when the durable sum is wrong or unavailable, so that the next fold starts from the bodies.
    needs_recount: bool,
    handled_audit_failure_count: usize,
    /// The id of the seal's commit, while that is on its way.
    seal_id: Option<u64>,
    wake_at: Option<Duration>,
}

struct ScheduledFold {
    id: u64,
    /// The fold of the pipeline on which it builds.
    parent_id: Option<u64>,
    /// Whether it adds the bodies of the checked fold again.
    is_recount: bool,
    plan: Arc<FoldPlan>,
    /// The acceptances of the pending submissions that it adds.
    decisions: Decisions,
    started_at: Duration,
    /// The nodes that it has been waiting for.
    late_nodes: BTreeSet<Principal>,
    stored: Option<Arc<Endorsed<CheckedFold>>>,
    is_committing: bool,
}

/// What the leader knows besides the round.
#[derive(Clone, Copy)]
pub struct FoldInputs<'a> {
    /// The nodes' health.
    pub health: &'a ClusterHealth,
    /// The nodes' sites.
    pub registry: &'a NodeRegistry,
    /// The submissions that wait for a fold.
    pub queue: &'a AcceptanceQueue,
    /// The number of failed audits in this round, if the sealed sum is the one that failed last.
    pub audit_failure_count: Option<usize>,
}

/// What the leader starts after a step, in order. Each has an id for its events.
#[derive(Clone, Debug)]
pub enum FoldAction {
    /// Asks the coordinators for this fold, for as long as [`FoldScheduler::is_running`] holds.
    Start(u64, Arc<FoldPlan>),
    /// Commits these commands as one entry.
    Commit(u64, Vec<RoundCommand>),
}

/// The progress of a [`FoldAction`].
#[derive(Clone, Debug)]
pub enum FoldEvent {
    /// The coordinators have replied.
    Replied(FoldOutcome),
    /// The probe of this holder has failed. The event's id has no meaning.
    ProbeFailed(Principal),
    /// The entry has been applied.
    Committed,
    /// The commit has failed. The entry may still commit later.
    CommitFailed,
}

impl FoldScheduler {
    /// Returns a value that changes whenever a change of `round` may need a step.
    pub fn get_trigger(round: &Round, queue: &AcceptanceQueue) -> impl PartialEq + use<> {
        let foldable_count = list_foldable(round, queue).count();
        (
            (round.phase, round.clock.get_remaining_ms()),
            (foldable_count, is_verified(round, foldable_count)),
            (round.ledger.get_accepted_count(), round.find_latest_fold()),
        )
    }

    /// Returns the time of the next step, unless an event or a change of the trigger comes first.
    pub fn get_wake_time(&self) -> Option<Duration> {
        self.wake_at
    }

    /// Returns whether the outcome of the fold with `id` is still needed.
    pub fn is_running(&self, id: u64) -> bool {
        (self.pipeline.iter().chain(&self.stragglers)).any(|it| it.id == id && it.stored.is_none())
    }

    /// Returns whether the fold with `id` is durable and on its way into the log. The coordinators cancel one that
    /// is neither running nor stored.
    pub fn is_stored(&self, id: u64) -> bool {
        (self.pipeline.iter()).any(|it| it.id == id && it.stored.is_some())
    }

    /// Returns the holders of unfolded bodies from which direct reads have failed. Lateness never adds one.
    pub fn get_unreadable_holders(&self) -> &BTreeSet<Principal> {
        &self.failures.unreadable_holders
    }

    /// Returns one unfolded body of each holder that is up, if a fold has met a late or failed node. The leader reads
    /// a byte of each, which finds all holders that serve nothing at once. A fold would find them one by one.
    pub fn take_probes(
        &mut self,
        round: &Round,
        inputs: FoldInputs<'_>,
        now: Duration,
    ) -> BTreeMap<Principal, SubmissionId> {
        if now < self.probe_at || !std::mem::take(&mut self.needs_probes) {
            return BTreeMap::new();
        }
        self.probe_at = now + CALL_TIMEOUT;
        let mut probes = BTreeMap::from_iter(list_unfolded_copies(round, inputs.queue));
        probes.retain(|&node, _| inputs.health.is_up(node));
        probes
    }

    /// Adds `plan` of an earlier leader to the pipeline, if it fits there. Returns what to ask the coordinators for.
    pub fn resume_fold(
        &mut self,
        round: &Round,
        inputs: FoldInputs<'_>,
        plan: &FoldPlan,
        now: Duration,
    ) -> Option<(u64, Arc<FoldPlan>)> {
        let (base_count, pending) = self.find_base(round);
        let added = plan.find_unaccepted(round)?.strip_prefix(pending)?;
        let queued = added
            .iter()
            .copied()
            .filter(|&id| inputs.queue.contains(id));
        let decisions = inputs.queue.create_decisions(queued);
        if plan.count_base_participants() != base_count || decisions.submissions != added {
            return None;
        }
        let fold = self.create_fold(round, inputs, (plan.clone(), decisions), now);
        let resumed = (self.allocate_id(), fold.plan.clone());
        self.pipeline.push(fold);
        Some(resumed)
    }

    /// Returns the length of the sequence on which the next fold builds, and its submissions that are still pending.
    fn find_base(&self, round: &Round) -> (u32, &[SubmissionId]) {
        self.pipeline
            .last()
            .map_or((round.count_checked(), &[]), |fold| {
                let pending = fold.plan.find_unaccepted(round).unwrap_or_default();
                (fold.plan.count_participants(), pending)
            })
    }

    /// Records `event`, if there is one, and returns the next actions.
    pub fn step(
        &mut self,
        round: &Round,
        inputs: FoldInputs<'_>,
        event: Option<(u64, FoldEvent)>,
        now: Duration,
    ) -> Vec<FoldAction> {
        // An audit that fails during a recount has seen the sum that is being replaced.
        let failure_count = inputs.audit_failure_count.unwrap_or(0);
        if failure_count > self.handled_audit_failure_count {
            self.handled_audit_failure_count = failure_count;
            self.needs_recount |= self.pipeline.is_empty() && self.seal_id.is_none();
        }
        if let Some((id, event)) = event {
            self.record_event((id, event), inputs.registry, now);
        }
        if let Some(event) = self.detect_silent_nodes(inputs.health) {
            self.record_event(event, inputs.registry, now);
        }
        self.drop_obsolete_folds(round, inputs.queue);
        (self.failures.unreadable_holders)
            .retain(|&node| list_unfolded_copies(round, inputs.queue).any(|it| it.0 == node));
        let mut actions = self.list_commits(round);
        // A node falls silent without an event.
        self.wake_at = (!self.pipeline.is_empty()).then_some(now + TICK_INTERVAL);
        actions.extend(self.start_fold(round, inputs, now));
        actions
    }

    /// Returns the event that makes the first fold with a node that is down overdue, whatever its hedge delay.
    fn detect_silent_nodes(&self, health: &ClusterHealth) -> Option<(u64, FoldEvent)> {
        let mut running = self.pipeline.iter().filter(|fold| fold.stored.is_none());
        running.find_map(|fold| {
            let mut nodes = fold.plan.collect_nodes();
            nodes.retain(|&node| health.is_known_down(node));
            (!nodes.is_empty())
                .then_some((fold.id, FoldEvent::Replied(FoldOutcome::Overdue(nodes))))
        })
    }

    fn record_event(
        &mut self,
        (id, event): (u64, FoldEvent),
        registry: &NodeRegistry,
        now: Duration,
    ) {
        if let FoldEvent::ProbeFailed(node) = event {
            self.failures.unreadable_holders.insert(node);
            return;
        }
        self.seal_id.take_if(|seal_id| *seal_id == id);
        let mut folds = self.pipeline.iter_mut().chain(&mut self.stragglers);
        let Some(fold) = folds.find(|fold| fold.id == id) else {
            return;
        };
        match event {
            FoldEvent::ProbeFailed(_) => {}
            FoldEvent::CommitFailed => fold.is_committing = false,
            FoldEvent::Committed => self.pipeline.retain(|fold| fold.id != id),
            FoldEvent::Replied(FoldOutcome::Stored(stored)) => {
                fold.stored = Some(stored);
                self.pacer.record_duration(now - fold.started_at);
                self.failures.record_success(&fold.plan);
                (self.failure_count, self.rival_count, self.needs_recount) = (0, 0, false);
                self.promote_straggler(id);
            }
            FoldEvent::Replied(FoldOutcome::Overdue(nodes)) => {
                self.needs_probes = true;
                let new_nodes = nodes.into_iter().filter(|&it| fold.late_nodes.insert(it));
                new_nodes.for_each(|node| self.failures.avoid_node(node, now));
                if let Some(index) = self.pipeline.iter().position(|fold| fold.id == id) {
                    let overdue = self.pipeline.drain(index..).next();
                    overdue.into_iter().for_each(|it| self.add_straggler(it));
                }
            }
            FoldEvent::Replied(FoldOutcome::Failed(errors)) => {
                for error in errors {
                    self.failures.record_error(error, registry, now);
                    self.needs_probes |=
                        matches!(error, FoldError::Holder(_) | FoldError::Unreadable(_));
                    self.needs_recount |= error == FoldError::BaseMissing;
                    if matches!(error, FoldError::BaseMissing | FoldError::NoMajority) {
                        self.retry_at = now + RETRY_BACKOFF.compute_delay(self.failure_count);
                    }
                }
                self.failure_count += 1;
                self.pipeline.retain(|fold| fold.id != id);
                self.stragglers.retain(|fold| fold.id != id);
            }
        }
    }

    /// The oldest straggler is never replaced, so one fold completes even if every node is slow.
    fn add_straggler(&mut self, fold: ScheduledFold) {
        self.stragglers.truncate(1);
        self.stragglers.push(fold);
    }

    /// Puts the straggler with `id`, which is durable, in the place of the folds that were to replace it.
    fn promote_straggler(&mut self, id: u64) {
        let Some(fold) = self.stragglers.extract_if(.., |it| it.id == id).next() else {
            return;
        };
        let parent_index = (self.pipeline.iter()).position(|it| Some(it.id) == fold.parent_id);
        let index = parent_index.map_or(0, |index| index + 1);
        if (self.pipeline.get(index)).is_none_or(|it| it.stored.is_none()) {
            self.pipeline.truncate(index);
            self.pipeline.push(fold);
        }
    }

    /// Drops the folds that the log has, and those that it can no longer take.
    fn drop_obsolete_folds(&mut self, round: &Round, queue: &AcceptanceQueue) {
        let is_waiting = |&id: &SubmissionId| {
            let attempt = round.ledger.find_attempt(id);
            queue.contains(id) && attempt.is_some_and(|it| it.status == AttemptStatus::Pending)
        };
        let (checked_count, mut kept_ids) = (round.count_checked(), Vec::new());
        let mut is_needed = |fold: &ScheduledFold| {
            let has_base = fold.is_recount
                || fold.plan.count_base_participants() == checked_count
                || fold.parent_id.is_some_and(|id| kept_ids.contains(&id));
            let is_logged = fold.stored.is_some() && fold.stored == round.checked_fold;
            let is_acceptable = fold.plan.find_unaccepted(round).is_some_and(|pending| {
                pending.len() >= fold.decisions.submissions.len() && pending.iter().all(is_waiting)
            });
            let is_needed = round.certificate.is_none() && has_base && is_acceptable && !is_logged;
            kept_ids.extend(is_needed.then_some(fold.id));
            is_needed
        };
        self.pipeline.retain(&mut is_needed);
        self.stragglers.retain(is_needed);
    }

    /// Lists the commits of the durable folds at the front of the pipeline, or else that of the seal.
    fn list_commits(&mut self, round: &Round) -> Vec<FoldAction> {
        let mut actions = Vec::new();
        for fold in &mut self.pipeline {
            let Some(stored) = fold.stored.clone() else {
                break;
            };
            if !std::mem::replace(&mut fold.is_committing, true) {
                let accept =
                    (!fold.decisions.submissions.is_empty()).then(|| RoundCommand::Accept {
                        decisions: fold.decisions.clone(),
                        fold: stored.statement.fold,
                    });
                let commands = accept.into_iter().chain([RoundCommand::CheckFold(stored)]);
                actions.push(FoldAction::Commit(fold.id, commands.collect()));
            }
        }
        let is_due = round.is_ready_to_seal() || round.phase == Phase::Sealed;
        if let Some(masked_sum) = round.find_complete_sum()
            && is_due
            && self.seal_id.is_none()
            && round.masked_sum != Some(masked_sum)
        {
            let seal = RoundCommand::Seal {
                participant_count: round.ledger.get_accepted_count(),
                masked_sum,
            };
            let id = self.allocate_id();
            self.seal_id = Some(id);
            actions.push(FoldAction::Commit(id, vec![seal]));
        }
        actions
    }

    fn allocate_id(&mut self) -> u64 {
        self.next_id += 1;
        self.next_id
    }

    fn start_fold(
        &mut self,
        round: &Round,
        inputs: FoldInputs<'_>,
        now: Duration,
    ) -> Option<FoldAction> {
        let (base_count, pending) = self.find_base(round);
        let pending = &pending.to_vec()[..];
        let mut bodies = Vec::from_iter(list_foldable(round, inputs.queue));
        let is_final = is_verified(round, bodies.len()) || round.phase == Phase::Sealed;
        let planned_banks = BTreeSet::from_iter(pending.iter().map(|id| id.bank));
        bodies.retain(|attempt| !planned_banks.contains(&attempt.id.bank));
        let needs_recount = self.needs_recount && self.pipeline.is_empty();
        let has_unchecked = base_count < round.ledger.get_accepted_count();
        if round.certificate.is_some() || (bodies.is_empty() && !has_unchecked && !needs_recount) {
            return None;
        }
        let start_at =
            self.compute_start_time(round, inputs.health, (bodies.len(), is_final), now)?;
        if now < start_at {
            self.wake_at = Some(start_at.min(now + TICK_INTERVAL));
            return None;
        }
        // An avoidance ends, and a node returns, without an event.
        self.wake_at = Some(now + TICK_INTERVAL);
        let stragglers = self.stragglers.iter();
        let awaited = stragglers.flat_map(|it| &it.late_nodes);
        let suspects = BTreeSet::from_iter(awaited.chain(self.failures.list_suspects()).copied());
        let plan = |base_count, excluded: &BTreeSet<_>, last_resort| {
            let is_avoided =
                |node| now < self.failures.get_avoidance_end(node) || excluded.contains(&node);
            let nodes = (inputs.health, inputs.registry);
            let mut selection = AdderSelection::new(nodes, is_avoided, self.next_id as usize);
            selection.last_resort = last_resort;
            let work = plan_work(
                round,
                inputs.queue,
                (base_count, pending),
                &bodies,
                selection,
            )?;
            Some(self.create_fold(round, inputs, work, now))
        };
        // Without the bodies, only the previous sum is left, and its coordinators may return.
        let recount = needs_recount.then(|| plan(0, &suspects, None)).flatten();
        let regular = recount.or_else(|| plan(base_count, &suspects, None));
        let is_regular = regular.is_some();
        let fold = regular.or_else(|| {
            let holder = Some(self.select_last_resort(round, &bodies, now)?);
            // A call can hang although its node answers later ones.
            plan(base_count, &suspects, holder)
                .or_else(|| plan(base_count, &BTreeSet::new(), holder))
        })?;
        let action = FoldAction::Start(self.allocate_id(), fold.plan.clone());
        self.rival_count += u32::from(!self.stragglers.is_empty());
        self.stragglers.truncate(1);
        if is_regular {
            self.pacer.record_start(now);
            self.pipeline.push(fold);
        } else {
            self.last_resort_at = now + TICK_INTERVAL;
            self.stragglers.push(fold);
        }
        Some(action)
    }

    /// Returns when the next fold may start, or `None` if an earlier one must end first.
    fn compute_start_time(
        &self,
        round: &Round,
        health: &ClusterHealth,
        (body_count, is_final): (usize, bool),
        now: Duration,
    ) -> Option<Duration> {
        let usual_duration = self.pacer.estimate_duration(&health.timeouts);
        let is_late =
            |it: &ScheduledFold| it.stored.is_none() && now >= it.started_at + usual_duration;
        let is_rival = |it: &ScheduledFold| {
            it.stored.is_none() && (self.stragglers.first()).is_some_and(|oldest| it.id > oldest.id)
        };
        if self.pipeline.len() >= MAX_PIPELINE_LENGTH || self.pipeline.iter().any(is_rival) {
            None
        } else if is_final || (self.pipeline.is_empty() && self.failure_count > 0) {
            Some(self.retry_at)
        } else if self.pipeline.iter().any(is_late) {
            None
        } else {
            let due_at = (self.pacer).compute_start_time(
                (body_count, get_sum_length(round)),
                &health.timeouts,
                health.has_common_backlog(),
            );
            Some(due_at.max(self.retry_at))
        }
    }

    /// Returns a holder to read directly while the folds are idle: it may serve bodies although it returns no sums, or
    /// although its heartbeats do not reach the leader. One is tried at a time, so that a lost one blocks only its own bodies, and
    /// one that is known to be unreadable comes last.
    fn select_last_resort(
        &self,
        round: &Round,
        bodies: &[&Attempt],
        now: Duration,
    ) -> Option<Principal> {
        let is_idle = self.pipeline.is_empty()
            && now >= self.last_resort_at
            && (self.stragglers.iter()).all(|fold| !fold.late_nodes.is_empty());
        let unchecked = round.ledger.list_accepted(round.count_checked() as usize);
        (unchecked.chain(bodies.iter().copied()))
            .flat_map(|attempt| attempt.holders.iter().map(|holder| holder.node))
            .filter(|_| is_idle)
            .min_by_key(|&node| {
                let is_unreadable = self.get_unreadable_holders().contains(&node);
                (is_unreadable, self.failures.get_avoidance_end(node))
            })
    }

    /// Returns the next fold, on top of the pipeline, with the hedge delay of this leader.
    fn create_fold(
        &self,
        round: &Round,
        inputs: FoldInputs<'_>,
        (mut plan, decisions): (FoldPlan, Decisions),
        now: Duration,
    ) -> ScheduledFold {
        let (sum_length, timeouts) = (get_sum_length(round), &inputs.health.timeouts);
        let has_backlog = inputs.health.has_common_backlog();
        let delay =
            (self.pacer).compute_hedge_delay(plan.list_adders(), sum_length, timeouts, has_backlog);
        // Each rival gets twice as long as the previous one, so a slow one completes beside a fold that hangs.
        let doubling_count = (self.rival_count + 1) * u32::from(!self.stragglers.is_empty());
        plan.hedge_delay =
            Backoff::new(delay, delay * MAX_RIVAL_FACTOR).compute_delay(doubling_count);
        ScheduledFold {
            id: self.next_id + 1,
            parent_id: self.pipeline.last().map(|fold| fold.id),
            is_recount: plan.count_base_participants() < round.count_checked(),
            plan: plan.into(),
            decisions,
            started_at: now,
            late_nodes: BTreeSet::new(),
            stored: None,
            is_committing: false,
        }
    }
}

/// Plans the fold of those `bodies` that two sites can add. Its base has `base_count` submissions, and ends with `pending`.
fn plan_work(
    round: &Round,
    queue: &AcceptanceQueue,
    (base_count, pending): (u32, &[SubmissionId]),
    bodies: &[&Attempt],
    mut selection: AdderSelection<'_>,
) -> Option<(FoldPlan, Decisions)> {
    // A fold holds a prefix of the acceptances, so it needs all that its base lacks.
    let mut adders = (round.ledger.list_accepted(base_count as usize))
        .map(|attempt| selection.select_adders(queue.list_holders(attempt)))
        .collect::<Option<Vec<_>>>()?;
    if round.phase == Phase::Open {
        selection.max_read_count = compute_max_read_count(get_sum_length(round));
    }
    let candidates: BTreeMap<_, _> = (bodies.iter())
        .filter_map(|it| Some((it.id, selection.select_adders(queue.list_holders(it))?)))
        .collect();
    let decisions = queue.create_decisions(candidates.keys().copied());
    adders.extend(decisions.submissions.iter().map(|id| candidates[id]));
    let plan = FoldPlan {
        accepted_count: round.ledger.get_accepted_count(),
        pending: [pending, &decisions.submissions].concat(),
        adders,
        hedge_delay: Duration::ZERO,
    };
    (!plan.adders.is_empty()).then_some((plan, decisions))
}

fn get_sum_length(round: &Round) -> usize {
    round.to_context().parameters.get_masked_update_len()
}

/// Lists the submissions of `queue` that a fold can add to `round`.
fn list_foldable<'a>(
    round: &'a Round,
    queue: &'a AcceptanceQueue,
) -> impl Iterator<Item = &'a Attempt> {
    (queue.list_pending(round)).filter(|attempt| queue.list_holders(attempt).next().is_some())
}

/// Lists the holder and the submission of each copy in the log that no checked fold has.
fn list_unfolded_copies<'a>(
    round: &'a Round,
    queue: &'a AcceptanceQueue,
) -> impl Iterator<Item = (Principal, SubmissionId)> {
    let unchecked = round.ledger.list_accepted(round.count_checked() as usize);
    (unchecked.chain(queue.list_pending(round)))
        .flat_map(|attempt| attempt.holders.iter().map(|it| (it.node, attempt.id)))
}

/// Returns whether `round` is closed, and each of its pending submissions waits only for a fold.
fn is_verified(round: &Round, foldable_count: usize) -> bool {
    round.phase == Phase::Closed && foldable_count == round.ledger.get_pending_count() as usize
}
