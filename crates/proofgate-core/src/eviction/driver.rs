//! The operator's side of an eviction: one attempt, as a state machine without I/O and without a clock.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
    time::Duration,
};

use bytes::Bytes;
use ed25519_dalek::{Signature, Signer};
use itertools::Itertools;

use super::{
    EvictionError, MemberState, Request, Response,
    stages::{OpenCall, Stage, TaskRequest},
};
use crate::{
    AbortReason, Certificate, Committee, CommitteeChain, Consortium, CoordinatorId, Digest, Member,
    Principal, Signed, SigningError, Statement, TaskId, encoding,
    signer::{Eviction, Report},
    state::{
        Approvals, AuthorityError, ClusterState, Operation, OperationError, Order, Restart,
        RestartOrder, SignedProposal, Transcript,
    },
    timeouts::{EVICTION_ABSENCE_TIMEOUT, compute_finish_timeout},
};

/// The operator, and what makes its attempt unique.
pub struct DriverKeys {
    /// The operator.
    pub operator: Principal,
    /// Its key.
    pub signing_key: Box<dyn Signer<Signature> + Send + Sync>,
    /// Its clock, in seconds since 1970.
    pub unix_time_s: u64,
    /// A random number.
    pub nonce: u64,
}

/// What the caller of [`Driver::advance`] does next.
#[derive(Debug)]
#[allow(clippy::large_enum_variant, reason = "one value exists at a time")]
pub enum Step {
    /// Drops the calls in progress, and makes all of these at once. Each is repeated until its member answers.
    Send(Vec<Call>),
    /// Waits for a response, or until this time.
    Wait(Option<Duration>),
    /// The eviction is complete. It has ended the round of this certificate.
    Done(Option<Certificate>),
}

/// One request, and its receivers.
#[derive(Debug)]
pub struct Call {
    /// The further task that it concerns.
    pub task: Option<TaskId>,
    /// The receivers.
    pub members: Vec<Member>,
    /// The request.
    pub request: Request,
}

/// What an eviction accepts that it otherwise refuses.
#[derive(Clone, Copy, Debug, Default)]
pub struct EvictionOptions {
    /// The coordinator may be one that has never been in the committee, which is otherwise taken for a mistyped id.
    /// Any coordinator's certificate can take over Raft, and then keep `Revoke` out of the log.
    pub allows_non_member: bool,
    /// The members may lack a confirmed order. The cluster is then paused, so that the operator can repeat that
    /// order before a round opens.
    pub accepts_lost_orders: bool,
    /// The members lack the receipts or the audit data of a published round, which are then dropped.
    pub accepts_lost_rounds: bool,
}

/// The requests whose responses the driver awaits.
pub(super) enum Phase {
    Start,
    Survey,
    Stage(Stage),
    /// The pause before these requests of [`Stage::Finish`].
    Pause(Stage, Vec<(Option<TaskId>, TaskRequest)>),
    Read,
    Install,
}

/// One attempt to evict a coordinator.
pub struct Driver {
    pub(super) consortium: Consortium,
    keys: DriverKeys,
    evicted: CoordinatorId,
    proposal: Option<SignedProposal>,
    /// The id of the last order that a majority has confirmed to this operator.
    confirmed_order: Option<Digest>,
    pub(super) options: EvictionOptions,
    /// The published rounds whose receipts or audit data the restart drops.
    pub(super) lost_rounds: Vec<u64>,
    /// Whether the restart pauses the cluster, since it may lack a confirmed order.
    must_pause: bool,
    pub(super) phase: Phase,
    /// The members that were asked, and their responses for the current task.
    asked: Vec<Member>,
    pub(super) responses: BTreeMap<CoordinatorId, Response>,
    /// The request of each task that has yet to complete the current stage.
    pub(super) open_calls: BTreeMap<Option<TaskId>, OpenCall>,
    /// The replaced members without which a task's committee has no majority, once a survey has shown them. They take
    /// part in the steps of those tasks, and count for nothing else.
    leavers: Option<Vec<Member>>,
    /// Their responses to a request that names no task.
    leaver_responses: BTreeMap<CoordinatorId, Response>,
    /// When the wait for the other members ends, once a majority has answered; or the end of a pause.
    pub(super) wake_time: Option<Duration>,
    /// The committee that signs the settlement.
    pub(super) committee: Committee,
    epoch: u32,
    /// The transcripts of the members.
    pub(super) transcripts: Vec<Transcript>,
    /// The statements that the operator knew, or that this attempt has had signed.
    pub(super) own: Transcript,
    /// The state that follows from both.
    pub(super) state: ClusterState,
    pub(super) settled_certificate: Option<Certificate>,
    /// The further task whose step is being decided.
    pub(super) task: Option<TaskId>,
    /// The signed eviction, and the orders with which a member verifies it.
    pub(super) freeze: Option<(Signed<Eviction>, Transcript)>,
    /// The reports of the frozen signers, by task.
    pub(super) reports: BTreeMap<Option<TaskId>, Vec<Report>>,
    /// Why further tasks have lost rounds or were not settled.
    pub(super) task_errors: Vec<EvictionError>,
}

impl Driver {
    /// Prepares to evict `evicted`. `committees` are those that the operator knows.
    pub fn new(
        consortium: Consortium,
        committees: &CommitteeChain,
        keys: DriverKeys,
        evicted: CoordinatorId,
        options: EvictionOptions,
    ) -> Self {
        let own = Transcript {
            committee_changes: committees.get_changes_after(0).to_vec(),
            ..Transcript::default()
        };
        Self {
            state: ClusterState::restore(&consortium, &[&own]),
            committee: committees.get_latest().clone(),
            consortium,
            keys,
            evicted,
            proposal: None,
            confirmed_order: None,
            options,
            lost_rounds: Vec::new(),
            must_pause: false,
            phase: Phase::Start,
            asked: Vec::new(),
            responses: BTreeMap::new(),
            open_calls: BTreeMap::new(),
            leavers: None,
            leaver_responses: BTreeMap::new(),
            wake_time: None,
            epoch: 0,
            transcripts: Vec::new(),
            own,
            settled_certificate: None,
            task: None,
            freeze: None,
            reports: BTreeMap::new(),
            task_errors: Vec::new(),
        }
    }

    /// Sets the approved proposal, whose last step is the eviction. Without one, a single admin must suffice.
    pub fn with_proposal(mut self, proposal: Option<SignedProposal>) -> Self {
        self.proposal = proposal;
        self
    }

    /// Sets the id of the last order that a majority has confirmed to this operator. A lying leader can refill empty
    /// members with a chain without it, and they then seem to be witnesses.
    pub fn with_confirmed_order(mut self, id: Option<Digest>) -> Self {
        self.confirmed_order = id;
        self
    }

    /// Returns the published rounds whose receipts or audit data this attempt drops.
    pub fn get_lost_rounds(&self) -> &[u64] {
        &self.lost_rounds
    }

    /// Returns the head of the orders in the latest [`Request::Resolve`].
    pub fn get_chain_head(&self) -> Digest {
        self.state.operator_chain.get_head()
    }

    /// Returns why further tasks have lost rounds, or may stall. The operator has accepted that.
    pub fn get_task_errors(&self) -> &[EvictionError] {
        &self.task_errors
    }

    /// Returns whether this attempt pauses the cluster, since it may lack a confirmed order.
    pub fn must_pause(&self) -> bool {
        self.must_pause
    }

    /// Returns the member that has replaced the evicted coordinator at its own site, if there is one.
    pub fn find_replacement(&self) -> Option<CoordinatorId> {
        let (state, evicted) = (&self.state, self.evicted);
        let site = state.registry.get_site(evicted.into())?;
        let has_left = state.committees.has_member(evicted)
            && state.committees.get_latest().find_member(evicted).is_none();
        let mut members = state.list_active_members().map(|member| member.id);
        members.find(|&id| has_left && state.registry.get_site(id.into()) == Some(site))
    }

    /// Records the `response` of `member` to the call for `task` of the latest [`Step::Send`].
    pub fn record_response(
        &mut self,
        task: Option<TaskId>,
        member: CoordinatorId,
        response: Response,
    ) {
        let responses = match self.open_calls.get_mut(&task).filter(|_| task.is_some()) {
            Some(call) => {
                // A member syncs the records of the tasks one by one, so the timeout counts from the latest response.
                self.wake_time = None;
                &mut call.responses
            }
            None if task.is_some() => return,
            None if self.committee.find_member(member).is_none() => &mut self.leaver_responses,
            None => &mut self.responses,
        };
        responses.insert(member, response);
        // Any member can show that the committee has changed, or that another one is revoked.
        if matches!(self.phase, Phase::Survey) {
            self.restore_responses();
        }
    }

    /// Returns the next step at time `now`.
    pub fn advance(&mut self, now: Duration) -> Result<Step, EvictionError> {
        let has_new_committee = *self.state.committees.get_latest() != self.committee;
        match self.phase {
            Phase::Start => return Ok(self.start_survey(None)),
            Phase::Survey if has_new_committee => return Ok(self.start_survey(None)),
            Phase::Pause(..) if self.wake_time > Some(now) => {
                return Ok(Step::Wait(self.wake_time));
            }
            Phase::Pause(..) => {}
            _ => {
                if !self.collect_responses(now) {
                    return Ok(Step::Wait(self.wake_time));
                }
            }
        }
        match std::mem::replace(&mut self.phase, Phase::Start) {
            Phase::Start | Phase::Survey => self.complete_survey(now),
            Phase::Stage(stage) => self.continue_stage(stage, now),
            Phase::Pause(stage, requests) => Ok(self.send_to_tasks(stage, requests)),
            Phase::Read => self.complete_read(),
            Phase::Install => Ok(Step::Done(self.settled_certificate.take())),
        }
    }

    /// Returns whether the phase has its responses. A member that has not answered is not asked again.
    fn collect_responses(&mut self, now: Duration) -> bool {
        if self.open_calls.keys().any(Option::is_some) {
            // A member may lack the records of one task, and still be needed for the others.
            let has_majorities = self.open_calls.values().all(OpenCall::has_majority);
            let timeout = EVICTION_ABSENCE_TIMEOUT * if has_majorities { 1 } else { 2 };
            let wake_time = *self.wake_time.get_or_insert(now + timeout);
            return now >= wake_time || self.open_calls.values().all(OpenCall::is_answered);
        }
        let is_active = |member: &&Member| !self.state.roster.is_revoked(member.id.into());
        let (answered, silent): (Vec<_>, Vec<_>) = (self.asked.iter().filter(is_active).cloned())
            .partition(|member| self.responses.contains_key(&member.id));
        let has_majority = answered.len() >= self.committee.get_majority();
        let wake_time = self.wake_time.unwrap_or(now + EVICTION_ABSENCE_TIMEOUT);
        self.wake_time = has_majority.then_some(wake_time);
        let is_silent = |leaver: &Member| !self.leaver_responses.contains_key(&leaver.id);
        let silent_leavers = Vec::from_iter(
            self.list_target_leavers()
                .filter(|it| is_silent(it))
                .cloned(),
        );
        let is_complete =
            (silent.is_empty() && silent_leavers.is_empty()) || (has_majority && now >= wake_time);
        if is_complete {
            (self.leavers.iter_mut()).for_each(|it| it.retain(|it| !silent_leavers.contains(it)));
            (self.responses).retain(|&id, _| answered.iter().any(|member| member.id == id));
            self.asked = answered;
        }
        is_complete
    }

    fn start_survey(&mut self, leavers: Option<Vec<Member>>) -> Step {
        self.leavers = leavers;
        self.reports.clear();
        self.own.committee_changes = self.state.committees.get_changes_after(0).to_vec();
        self.transcripts.clear();
        self.restore_state();
        self.committee = self.state.committees.get_latest().clone();
        self.asked = self.list_remaining().cloned().collect();
        let request = Request::ReadTranscript {
            with_receipts: false,
        };
        self.send(Phase::Survey, request)
    }

    fn complete_survey(&mut self, now: Duration) -> Result<Step, EvictionError> {
        self.restore_responses();
        if self.state.operator_chain.get_charter().is_none() {
            return Err(EvictionError::AwaitsUpgrade);
        }
        if !self.options.allows_non_member && !self.state.committees.has_member(self.evicted) {
            return Err(EvictionError::NeverAMember(self.evicted));
        }
        self.state.check_eviction(self.evicted)?;
        let epoch = self.state.get_epoch();
        let members = self.select_responses(select_state);
        let frozen_epoch = find_frozen_epoch(members.iter().map(|member| member.frozen_epoch));
        let is_interrupted = frozen_epoch > Some(epoch) || members.iter().any(|it| it.is_suspended);
        let running_count = members.iter().filter(|it| it.log_epoch == epoch).count();
        let is_evicted = self
            .state
            .operator_chain
            .list_evicted()
            .contains(&self.evicted);
        // An unused id asks only for a restart. Members that run in this epoch may all lack a vote.
        let is_unused = !self.state.committees.has_member(self.evicted)
            && self.state.registry.get_key(self.evicted.into()).is_none();
        if is_evicted
            && !is_unused
            && !is_interrupted
            && running_count >= self.committee.get_majority()
        {
            return Ok(Step::Done(None));
        }
        // The members are trusted to report truthfully, so none may be at the evicted site.
        if let Some(member) = self
            .find_replacement()
            .filter(|_| !is_evicted && !self.options.allows_non_member)
        {
            let evicted = self.evicted;
            return Err(EvictionError::Replaced { evicted, member });
        }
        self.check_order_witnesses()?;
        self.append_orders(1)?;
        let leavers = self.list_needed_leavers();
        if self.leavers.is_none() && !leavers.is_empty() {
            return Ok(self.start_survey(Some(leavers)));
        }
        self.epoch = frozen_epoch.unwrap_or(0).max(epoch) + 1;
        if is_interrupted {
            return self.freeze_signers();
        }
        self.check_task_majorities()?;
        let models = self.state.list_tasks().filter_map(|task| task.model);
        let model_length = models.map(|(state, _)| state.model.length).sum();
        let end_time = now + compute_finish_timeout(model_length);
        self.start_stage(Stage::Finish(end_time))
    }

    /// Lists the further tasks in whose committee `leavers` and the members that have answered are no majority.
    fn list_stranded_tasks(&self, leavers: &[Member]) -> impl Iterator<Item = &ClusterState> {
        self.state.tasks.values().filter(move |task| {
            let seated = (self.asked.iter().chain(leavers)).filter(|it| has_seat(task, it));
            seated.count() < task.committees.get_latest().get_majority()
        })
    }

    fn list_needed_leavers(&self) -> Vec<Member> {
        // It is trusted to report truthfully, like the members.
        let get_site = |id: CoordinatorId| self.state.registry.get_site(id.into());
        let is_needed = |leaver: &&Member| {
            let mut tasks = self.list_stranded_tasks(&[]);
            get_site(leaver.id) != get_site(self.evicted)
                && tasks.any(|task| has_seat(task, leaver))
        };
        self.state
            .list_leavers()
            .filter(is_needed)
            .cloned()
            .collect()
    }

    /// Fails, while the cluster still runs, if the remaining members could not settle a task.
    fn check_task_majorities(&self) -> Result<(), EvictionError> {
        let leavers = self.leavers.as_deref().unwrap_or_default();
        let lagging = (self.list_stranded_tasks(leavers)).find(|task| !self.is_settled(task));
        match lagging.filter(|_| !self.options.accepts_lost_rounds) {
            Some(task) => Err(EvictionError::Task(
                task.get_task_name().into(),
                EvictionError::LaggingTask.into(),
            )),
            None => Ok(()),
        }
    }

    /// Fails if a majority may have confirmed an order that no response holds, unless the operator accepts that.
    /// Returns whether it may have. A member without an order record is a witness only as long as it has its log.
    fn check_order_witnesses(&self) -> Result<bool, EvictionError> {
        let empty = self.responses.iter().filter_map(|(&id, response)| {
            let member = select_state(response)?;
            let is_empty = !member.has_order_record && member.transcript.orders.is_empty();
            (is_empty || member.is_refilled).then_some(id)
        });
        let empty = Vec::from_iter(empty);
        let unknown_count = self.committee.members.len() - self.responses.len() + empty.len();
        let transcripts = Vec::from_iter(&self.transcripts);
        let may_lack_order = !empty.is_empty()
            && (unknown_count >= self.committee.get_majority()
                || self.state.may_lack_order(&transcripts, unknown_count));
        let orders = self.state.operator_chain.get_orders();
        let lacks_order =
            (self.confirmed_order).is_some_and(|id| orders.iter().all(|it| it.statement.id != id));
        if self.options.accepts_lost_orders || !(may_lack_order || lacks_order) {
            return Ok(may_lack_order || lacks_order);
        }
        let absent = self.list_absent();
        let last_order = (self.state.operations.last()).map_or("none".into(), |record| {
            record.description.chars().take(200).collect()
        });
        Err(match lacks_order {
            true => EvictionError::LostOrder { absent, last_order },
            false => EvictionError::UnknownOrders {
                empty,
                absent,
                last_order,
            },
        })
    }

    pub(super) fn freeze_signers(&mut self) -> Result<Step, EvictionError> {
        let eviction = Eviction {
            evicted: self.evicted,
            order: self.state.operator_chain.get_head(),
            nonce: self.keys.nonce,
            epoch: self.epoch,
            reason: AbortReason::Operator {
                operator: self.keys.operator,
                reason: format!("coordinator-{} was evicted", self.evicted),
            },
        };
        let transcript = Transcript {
            committee_changes: self.own.committee_changes.clone(),
            orders: self.state.operator_chain.get_orders().to_vec(),
            ..Transcript::default()
        };
        self.freeze = Some((self.sign(eviction)?, transcript));
        self.start_stage(Stage::Freeze)
    }

    /// Starts the settlement of the default task, unless the responses show what the survey has not.
    fn complete_read(&mut self) -> Result<Step, EvictionError> {
        self.restore_responses();
        let has_revoked_reporter = (self.reports.values().flatten())
            .any(|it| self.state.roster.is_revoked(it.record.signer));
        if *self.state.committees.get_latest() != self.committee || has_revoked_reporter {
            return Ok(self.start_survey(None));
        }
        if (self.state.tasks.keys()).any(|&task| !self.reports.contains_key(&Some(task))) {
            return self.start_further_tasks(Stage::Freeze);
        }
        self.create_resolution()?;
        let absent = self.list_absent();
        // The evicted coordinator and each absent member may have confirmed any order.
        let transcripts = Vec::from_iter(&self.transcripts);
        if !absent.is_empty() && self.state.may_lack_order(&transcripts, absent.len() + 1) {
            return Err(EvictionError::ForkedOrders { absent });
        }
        self.must_pause = self.check_order_witnesses()?;
        self.start_stage(Stage::Settle)
    }

    /// Returns the chain with the orders of this eviction, `eviction_count` of which evict. Fails unless each is authorized.
    fn append_orders(&self, eviction_count: u32) -> Result<Vec<Arc<Signed<Order>>>, EvictionError> {
        let mut chain = self.state.operator_chain.clone();
        let mut operations = match &self.proposal {
            Some(proposal) => proposal.list_remaining(&chain).to_vec(),
            None => Vec::from_iter(self.state.find_missing_registration(&self.consortium)),
        };
        operations.retain(|operation| matches!(operation, Operation::Register(_)));
        let paused = (self.state.list_tasks())
            .filter(|task| self.must_pause && !task.operator_chain.is_task_finished());
        operations
            .extend(paused.map(|task| Operation::Pause.to_task(task.operator_chain.find_task())));
        operations.extend((0..eviction_count).map(|_| Operation::Evict(self.evicted)));
        for (index, operation) in operations.into_iter().enumerate() {
            let order = self.sign(Order {
                cluster_id: self.consortium.cluster_id,
                id: Digest::compute(&encoding::encode(&(self.keys.nonce, index))),
                previous: chain.get_head(),
                unix_time_s: self.keys.unix_time_s,
                approvals: (self.get_approvals())
                    .filter(|_| *operation.split_task().1 != Operation::Pause),
                operation,
                signed_operation: None,
            })?;
            (self.state.get_authority().with_chain(&chain))
                .check_order(&order)
                .map_err(|error| match error {
                    // A coordinator shows its orders to no other role.
                    AuthorityError::NotPinned(operator) => EvictionError::NotAnAdmin(operator),
                    error => OperationError::from(error).into(),
                })?;
            chain.push(order.into());
        }
        Ok(chain.get_orders().to_vec())
    }

    pub(super) fn get_approvals(&self) -> Option<Approvals> {
        self.proposal.as_ref().map(|it| it.approvals.clone())
    }

    /// Appends one order per epoch up to this attempt's, and signs the state that follows.
    pub(super) fn install_restart(&mut self) -> Result<Step, EvictionError> {
        self.own.orders = self.append_orders(self.epoch.saturating_sub(self.state.get_epoch()))?;
        self.restore_state();
        let voters = self.list_voters();
        self.state.retire_leavers(&voters);
        let state = Bytes::from(self.state.encode());
        let order = self.sign(RestartOrder {
            epoch: self.epoch,
            state: Digest::compute(&state),
            voters,
        })?;
        let request = Request::InstallRestart(Restart { order, state });
        Ok(self.send(Phase::Install, request))
    }

    /// Lists the founders of the new Raft group. Until every task has handed over, a leaver votes instead of the newcomer.
    fn list_voters(&self) -> BTreeSet<CoordinatorId> {
        let lagging = (self.state.tasks.values())
            .filter(|task| !task.has_ended())
            .find(|task| (self.leavers.iter().flatten()).any(|leaver| has_seat(task, leaver)));
        let candidates = self.list_remaining().chain(self.leavers.iter().flatten());
        let voters = candidates.filter(|member| match lagging {
            Some(task) => has_seat(task, member),
            None => self.committee.find_member(member.id).is_some(),
        });
        voters.map(|member| member.id).collect()
    }

    fn list_remaining(&self) -> impl Iterator<Item = &Member> {
        (self.committee.members.iter()).filter(|member| {
            member.id != self.evicted && !self.state.roster.is_revoked(member.id.into())
        })
    }

    pub(super) fn list_absent(&self) -> Vec<CoordinatorId> {
        let absent = self.list_remaining().filter(|it| !self.asked.contains(it));
        absent.map(|member| member.id).collect()
    }

    pub(super) fn select_responses<'a, T>(
        &'a self,
        select: impl Fn(&'a Response) -> Option<T>,
    ) -> Vec<T> {
        self.responses.values().filter_map(select).collect()
    }

    fn restore_responses(&mut self) {
        self.transcripts = self.select_responses(|it| Some(select_state(it)?.transcript.clone()));
        for leaver in self.leaver_responses.values().filter_map(select_state) {
            self.transcripts.push(Transcript {
                tasks: leaver.transcript.tasks.clone(),
                ..Transcript::default()
            });
        }
        self.restore_state();
    }

    fn restore_state(&mut self) {
        let transcripts = Vec::from_iter(self.transcripts.iter().chain([&self.own]));
        self.state = ClusterState::restore(&self.consortium, &transcripts);
    }

    /// Does the same as [`Self::restore_state`] after a step of the current task. That of a further task changes no other.
    pub(super) fn restore_current_task(&mut self) {
        let Some(task) = self.task else {
            return self.restore_state();
        };
        let transcripts = Vec::from_iter(self.transcripts.iter().chain([&self.own]));
        (self.state).restore_further_tasks(&self.consortium, &[task], &transcripts);
    }

    /// Sends a `request` that concerns the whole cluster.
    pub(super) fn send(&mut self, phase: Phase, request: Request) -> Step {
        self.enter_phase(phase);
        let (task, members) = (None, self.list_targets());
        Step::Send(vec![Call {
            task,
            members,
            request,
        }])
    }

    pub(super) fn enter_phase(&mut self, phase: Phase) {
        (self.phase, self.wake_time) = (phase, None);
        self.responses.clear();
        self.leaver_responses.clear();
    }

    /// Lists the members to which the request of the current task goes. Only those with a seat in a task settle it.
    pub(super) fn list_targets(&self) -> Vec<Member> {
        let is_for_all = self.task.is_none() || !matches!(self.phase, Phase::Stage(Stage::Settle));
        let members =
            (self.asked.iter()).filter(|it| is_for_all || has_seat(self.get_task_state(), it));
        members.chain(self.list_target_leavers()).cloned().collect()
    }

    fn list_target_leavers(&self) -> impl Iterator<Item = &Member> {
        (self.leavers.iter().flatten()).filter(|leaver| match self.task {
            Some(_) => has_seat(self.get_task_state(), leaver),
            None => matches!(self.phase, Phase::Survey | Phase::Read | Phase::Install),
        })
    }

    fn sign<T: Statement>(&self, statement: T) -> Result<Signed<T>, SigningError> {
        Signed::try_sign(statement, self.keys.operator, &*self.keys.signing_key)
    }
}

/// Returns the latest of the members' `epochs`. They are unsigned, and a member may be at the evicted site, so one
/// report counts for only a little more than the next. Honest members differ by the interrupted attempts.
fn find_frozen_epoch(epochs: impl Iterator<Item = u32>) -> Option<u32> {
    const MAX_LEAD: u32 = 16;
    let mut epochs = Vec::from_iter(epochs);
    epochs.sort_unstable();
    let latest = epochs.pop()?;
    Some(latest.min(epochs.pop().unwrap_or(0).saturating_add(MAX_LEAD)))
}

fn has_seat(task: &ClusterState, member: &Member) -> bool {
    (task.committees.get_latest().find_member(member.id)).is_some()
}

fn select_state(response: &Response) -> Option<&MemberState> {
    match response {
        Response::State(state) => Some(state),
        _ => None,
    }
}
