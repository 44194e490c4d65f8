//! The operator's side of an eviction: one attempt, as a state machine without I/O and without a clock.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use bytes::Bytes;
use ed25519_dalek::{Signature, Signer};
use itertools::Itertools;

use super::{EvictionError, MemberState, Request, Response};
use crate::{
    AbortReason, Certificate, Committee, CommitteeChain, Consortium, CoordinatorId, Digest,
    Endorsed, Member, Principal, Signed, SigningError, Statement, encoding,
    signer::{Eviction, Report, Resolution, SealProgress, Settlement, Tally},
    state::{
        Approvals, ClusterState, Operation, OperationError, Order, ReceiptBatch, Restart,
        RestartOrder, SignedProposal, Transcript,
    },
    timeouts::{EVICTION_ABSENCE_TIMEOUT, EVICTION_POLL_INTERVAL, compute_finish_timeout},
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
    /// Drops the calls in progress, and repeats the request to each member until it answers.
    Send(Vec<Member>, Request),
    /// Waits for a response, or until this time.
    Wait(Option<Duration>),
    /// The eviction is complete. It has ended the round of this certificate.
    Done(Option<Certificate>),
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

/// The request whose responses the driver awaits.
enum Phase {
    Start,
    Survey,
    /// Holds the time at which a sealed round is given up.
    Finish(Duration),
    /// The pause before the next `LimitSeals` for this round.
    Pause(Duration, u64),
    Freeze(Eviction),
    Read(Eviction, Vec<Report>),
    Resolve,
    SignAnnouncement,
    SignReceipts(ReceiptBatch),
    Install,
}

/// One attempt to evict a coordinator.
pub struct Driver {
    consortium: Consortium,
    keys: DriverKeys,
    evicted: CoordinatorId,
    proposal: Option<SignedProposal>,
    /// The id of the last order that a majority has confirmed to this operator.
    confirmed_order: Option<Digest>,
    options: EvictionOptions,
    /// The published rounds whose receipts or audit data the restart drops.
    lost_rounds: Vec<u64>,
    /// Whether the restart pauses the cluster, since it may lack a confirmed order.
    must_pause: bool,
    phase: Phase,
    /// The members that were asked, and their responses.
    asked: Vec<Member>,
    responses: BTreeMap<CoordinatorId, Response>,
    /// When the wait for the other members ends, once a majority has answered; or the end of a pause.
    wake_time: Option<Duration>,
    /// The committee that signs the settlement.
    committee: Committee,
    epoch: u32,
    /// The transcripts of the members.
    transcripts: Vec<Transcript>,
    /// The statements that the operator knew, or that this attempt has had signed.
    own: Transcript,
    /// The state that follows from both.
    state: ClusterState,
    settled_certificate: Option<Certificate>,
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
            wake_time: None,
            epoch: 0,
            transcripts: Vec::new(),
            own,
            settled_certificate: None,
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

    /// Records the `response` of `member` to the request of the latest [`Step::Send`].
    pub fn record_response(&mut self, member: CoordinatorId, response: Response) {
        self.responses.insert(member, response);
        // Any member can show that the committee has changed, or that another one is revoked.
        if matches!(self.phase, Phase::Survey) {
            self.restore_responses();
        }
    }

    /// Returns the next step at time `now`.
    pub fn advance(&mut self, now: Duration) -> Result<Step, EvictionError> {
        let has_new_committee = *self.state.committees.get_latest() != self.committee;
        match self.phase {
            Phase::Start => return Ok(self.start_survey()),
            Phase::Survey if has_new_committee => return Ok(self.start_survey()),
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
            Phase::Finish(end_time) => self.finish_sealed_round(now, end_time),
            Phase::Pause(end_time, round) => {
                Ok(self.send(Phase::Finish(end_time), Request::LimitSeals(round)))
            }
            Phase::Freeze(eviction) => {
                let reports = self.select_responses(|response| match response {
                    Response::Report(report) => Some(report.clone()),
                    _ => None,
                });
                let request = Request::ReadTranscript {
                    with_receipts: true,
                };
                Ok(self.send(Phase::Read(eviction, reports), request))
            }
            Phase::Read(eviction, reports) => self.resolve_round(eviction, reports),
            Phase::Resolve => self
                .record_settlement()
                .and_then(|()| self.complete_announcement()),
            Phase::SignAnnouncement => self.record_announcement(),
            Phase::SignReceipts(batch) => self.record_receipts(batch),
            Phase::Install => Ok(Step::Done(self.settled_certificate.take())),
        }
    }

    /// Returns whether the phase has its responses. A member that has not answered is not asked again.
    fn collect_responses(&mut self, now: Duration) -> bool {
        let is_active = |member: &&Member| !self.state.roster.is_revoked(member.id.into());
        let (answered, silent): (Vec<_>, Vec<_>) = (self.asked.iter().filter(is_active).cloned())
            .partition(|member| self.responses.contains_key(&member.id));
        let has_majority = answered.len() >= self.committee.get_majority();
        let wake_time = self.wake_time.unwrap_or(now + EVICTION_ABSENCE_TIMEOUT);
        self.wake_time = has_majority.then_some(wake_time);
        let is_complete = silent.is_empty() || (has_majority && now >= wake_time);
        if is_complete {
            (self.responses).retain(|&id, _| answered.iter().any(|member| member.id == id));
            self.asked = answered;
        }
        is_complete
    }

    fn start_survey(&mut self) -> Step {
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
        self.epoch = frozen_epoch.unwrap_or(0).max(epoch) + 1;
        if is_interrupted {
            return self.freeze_signers();
        }
        let model_length = self.state.model.map_or(0, |(state, _)| state.model.length);
        let end_time = now + compute_finish_timeout(model_length);
        Ok(self.send(Phase::Finish(end_time), Request::LimitSeals(0)))
    }

    /// Fails if a majority may have confirmed an order that no response holds, unless the operator accepts that.
    /// Returns whether it may have. A member without an order record is a witness only as long as it has its log.
    fn check_order_witnesses(&self) -> Result<bool, EvictionError> {
        let empty = self.responses.iter().filter_map(|(&id, response)| {
            let member = select_state(response)?;
            (!member.has_order_record && member.transcript.orders.is_empty()).then_some(id)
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

    /// The evicted coordinator may know the sum of a sealed round, so that is aborted only after `end_time`.
    fn finish_sealed_round(
        &mut self,
        now: Duration,
        end_time: Duration,
    ) -> Result<Step, EvictionError> {
        let members = self.select_responses(|response| match *response {
            Response::Progress(progress) => Some(progress),
            _ => None,
        });
        let get_maximum = |select: fn(&SealProgress) -> u64| members.iter().map(select).max();
        let round = get_maximum(|progress| progress.sealed_round).unwrap_or(0);
        let ended_count = members.iter().filter(|it| it.ended_round >= round).count();
        let is_ended = ended_count >= self.committee.get_majority()
            || get_maximum(|progress| progress.certified_round) >= Some(round);
        if is_ended || now >= end_time {
            return self.freeze_signers();
        }
        self.phase = Phase::Pause(end_time, round);
        self.wake_time = Some(now + EVICTION_POLL_INTERVAL);
        Ok(Step::Wait(self.wake_time))
    }

    fn freeze_signers(&mut self) -> Result<Step, EvictionError> {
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
        let request = Request::Freeze(
            self.sign(eviction.clone())?,
            transcript,
            self.get_approvals(),
        );
        Ok(self.send(Phase::Freeze(eviction), request))
    }

    fn resolve_round(
        &mut self,
        eviction: Eviction,
        reports: Vec<Report>,
    ) -> Result<Step, EvictionError> {
        self.restore_responses();
        let has_revoked_reporter =
            (reports.iter()).any(|it| self.state.roster.is_revoked(it.record.signer));
        if *self.state.committees.get_latest() != self.committee || has_revoked_reporter {
            return Ok(self.start_survey());
        }
        let mut resolution = Resolution {
            eviction,
            reports,
            committee_changes: self.own.committee_changes.clone(),
            previous: None,
            initial_model: None,
            orders: self.state.operator_chain.get_orders().to_vec(),
            announcements: Vec::new(),
        };
        let round = resolution.get_round();
        resolution.previous = self.state.get_certificate(round - 1).cloned();
        let announcements = self.transcripts.iter().flat_map(|it| &it.announcements);
        let announcements = announcements.filter(|signed| signed.statement.round == round);
        resolution.announcements = announcements.cloned().collect();
        let absent = self.list_absent();
        if round > 1 && resolution.previous.is_none() {
            return Err(EvictionError::MissingCertificates {
                round: round - 1,
                absent,
            });
        }
        // The evicted coordinator and each absent member may have confirmed any order.
        let transcripts = Vec::from_iter(&self.transcripts);
        if !absent.is_empty() && self.state.may_lack_order(&transcripts, absent.len() + 1) {
            return Err(EvictionError::ForkedOrders { absent });
        }
        self.must_pause = self.check_order_witnesses()?;
        (resolution.decide(&self.consortium))
            .map_err(|denial| EvictionError::Unresolved { denial, absent })?;
        Ok(self.send(Phase::Resolve, Request::Resolve(resolution)))
    }

    fn record_settlement(&mut self) -> Result<(), EvictionError> {
        let settlements = self.select_responses(|response| match response {
            Response::Settlement(settlement) => Some(settlement.clone()),
            _ => None,
        });
        let (mut certificates, mut successors) = (Vec::new(), Vec::new());
        for settlement in settlements {
            match settlement {
                Settlement::Nothing => {}
                Settlement::Certificate(signed) => certificates.push(signed),
                Settlement::Successor(signed) => successors.push(signed),
            }
        }
        if !certificates.is_empty() {
            let certificate = collect_majority(&self.committee, certificates);
            let certificate = certificate.ok_or(EvictionError::NoSettlement)?;
            self.settled_certificate = Some(certificate.statement.clone());
            self.own.certificates.push(certificate.into());
        }
        if !successors.is_empty() {
            let successor = collect_majority(&self.committee, successors);
            (self.own.committee_changes).push(successor.ok_or(EvictionError::NoSettlement)?);
        }
        Ok(())
    }

    /// Asks for signatures on the announcement of the last round, if that has ended before any log held a majority.
    fn complete_announcement(&mut self) -> Result<Step, EvictionError> {
        self.restore_state();
        let held = self.transcripts.iter().flat_map(|it| &it.announcements);
        let request = self.state.certificates.last().and_then(|certificate| {
            let named =
                Vec::from_iter(held.filter(|it| certificate.statement.is_end_of(&it.statement)));
            let announcement = &named.first()?.statement;
            let is_signed = |it: &&Arc<_>| self.state.committees.verify_announcement(it).is_ok();
            // Signatures on an announcement from another fork of the orders would select that fork.
            let is_on_chain = (announcement.operator_chain)
                .is_none_or(|head| self.state.operator_chain.has_head(head));
            let changes = self.own.committee_changes.clone();
            (is_on_chain && !named.iter().any(is_signed)).then(|| {
                Request::SignAnnouncement(announcement.clone().into(), certificate.clone(), changes)
            })
        });
        match request {
            Some(request) => Ok(self.send(Phase::SignAnnouncement, request)),
            None => self.complete_receipts(0),
        }
    }

    fn record_announcement(&mut self) -> Result<Step, EvictionError> {
        let signatures = self.select_responses(|response| match response {
            Response::Announcement(signed) => signed.clone(),
            _ => None,
        });
        let committee = (self.state.committees).get_for_round(self.state.certificates.len() as u64);
        (self.own.announcements).extend(collect_majority(committee, signatures).map(Arc::new));
        self.complete_receipts(0)
    }

    /// Asks for the receipts of the next published round after `last_round` that lacks any.
    fn complete_receipts(&mut self, last_round: u64) -> Result<Step, EvictionError> {
        self.restore_state();
        let batches = self.transcripts.iter().flat_map(|it| &it.batches);
        let needed = batches.filter_map(|batch| {
            let round = batch.endorsed.statement.round;
            let certificate = self.state.get_certificate(round)?;
            let is_needed = round > last_round
                && self.state.get_round(round).is_err()
                && certificate.statement.to_acceptance_batch()? == batch.endorsed.statement;
            is_needed.then_some((round, batch, certificate))
        });
        let Some((_, batch, certificate)) = needed.min_by_key(|&(round, ..)| round) else {
            self.lost_rounds = self.find_lost_rounds();
            if !self.lost_rounds.is_empty() && !self.options.accepts_lost_rounds {
                let (rounds, absent) = (self.lost_rounds.clone(), self.list_absent());
                return Err(EvictionError::LostRounds { rounds, absent });
            }
            return self.install_restart();
        };
        let request =
            Request::SignReceipts(certificate.clone(), self.own.committee_changes.clone());
        Ok(self.send(Phase::SignReceipts(batch.clone()), request))
    }

    /// Lists the published rounds whose receipts or announcement the restart would drop before they expire.
    ///
    /// The certificates are complete, since a majority has reported its signers' records. A log that has opened a
    /// later round has had all of an earlier one, so whatever it lacks of that had expired.
    fn find_lost_rounds(&self) -> Vec<u64> {
        let state = &self.state;
        let transcripts = || self.transcripts.iter().chain([&self.own]);
        // What comes from a signer's record has no signatures.
        let logged = self.transcripts.iter().flat_map(|it| &it.announcements);
        let logged = logged.filter(|it| !it.signatures.is_empty());
        let logged_round = logged.map(|it| it.statement.round).max();
        let has_receipts = |round| {
            (transcripts().flat_map(|it| &it.batches)).any(|it| {
                it.endorsed.statement.round == round && !it.endorsed.signatures.is_empty()
            })
        };
        let has_announcement = |round| {
            (transcripts().flat_map(|it| &it.announcements))
                .any(|it| it.statement.round == round && state.is_certified_announcement(it))
        };
        let last_expired_round =
            (state.certificates.len() as u64).saturating_sub(state.settings.retained_rounds.into());
        let published = (state.certificates.iter().map(|signed| &signed.statement))
            .filter(|certificate| certificate.get_publication().is_some());
        (published.map(|certificate| certificate.round))
            .filter(|&round| match round > last_expired_round {
                true => {
                    state.get_round(round).is_err()
                        && (Some(round) >= logged_round || has_receipts(round))
                }
                false => Some(round) >= logged_round && !has_announcement(round),
            })
            .collect()
    }

    fn record_receipts(
        &mut self,
        ReceiptBatch { endorsed, headers }: ReceiptBatch,
    ) -> Result<Step, EvictionError> {
        let round = endorsed.statement.round;
        let signatures = self.select_responses(|response| match response {
            Response::Receipts(signed) => Some(signed.clone()),
            _ => None,
        });
        let signed = collect_majority(self.state.committees.get_for_round(round), signatures);
        (self.own.batches).extend(signed.map(|endorsed| ReceiptBatch { endorsed, headers }));
        self.complete_receipts(round)
    }

    /// Returns the chain with the orders of this eviction, `eviction_count` of which evict. Fails unless each is authorized.
    fn append_orders(&self, eviction_count: u32) -> Result<Vec<Arc<Signed<Order>>>, EvictionError> {
        let mut chain = self.state.operator_chain.clone();
        let mut operations = match &self.proposal {
            Some(proposal) => proposal.list_remaining(&chain).to_vec(),
            None => Vec::from_iter(self.state.find_missing_registration(&self.consortium)),
        };
        operations.retain(|operation| matches!(operation, Operation::Register(_)));
        operations.extend(self.must_pause.then_some(Operation::Pause));
        operations.extend((0..eviction_count).map(|_| Operation::Evict(self.evicted)));
        for (index, operation) in operations.into_iter().enumerate() {
            let order = self.sign(Order {
                cluster_id: self.consortium.cluster_id,
                id: Digest::compute(&encoding::encode(&(self.keys.nonce, index))),
                previous: chain.get_head(),
                unix_time_s: self.keys.unix_time_s,
                approvals: (self.get_approvals()).filter(|_| operation != Operation::Pause),
                operation,
            })?;
            (self.state.get_authority().with_chain(&chain))
                .check_order(&order)
                .map_err(OperationError::from)?;
            chain.push(order.into());
        }
        Ok(chain.get_orders().to_vec())
    }

    fn get_approvals(&self) -> Option<Approvals> {
        self.proposal.as_ref().map(|it| it.approvals.clone())
    }

    /// Appends one order per epoch up to this attempt's, and signs the state that follows.
    fn install_restart(&mut self) -> Result<Step, EvictionError> {
        self.own.orders = self.append_orders(self.epoch.saturating_sub(self.state.get_epoch()))?;
        self.restore_state();
        let voters = self.list_remaining().map(|member| member.id).collect();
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

    fn list_remaining(&self) -> impl Iterator<Item = &Member> {
        (self.committee.members.iter()).filter(|member| {
            member.id != self.evicted && !self.state.roster.is_revoked(member.id.into())
        })
    }

    fn list_absent(&self) -> Vec<CoordinatorId> {
        let absent = self.list_remaining().filter(|it| !self.asked.contains(it));
        absent.map(|member| member.id).collect()
    }

    fn select_responses<'a, T>(&'a self, select: impl Fn(&'a Response) -> Option<T>) -> Vec<T> {
        self.responses.values().filter_map(select).collect()
    }

    fn restore_responses(&mut self) {
        self.transcripts = self.select_responses(|it| Some(select_state(it)?.transcript.clone()));
        self.restore_state();
    }

    fn restore_state(&mut self) {
        let transcripts = Vec::from_iter(self.transcripts.iter().chain([&self.own]));
        self.state = ClusterState::restore(&self.consortium, &transcripts);
    }

    fn send(&mut self, phase: Phase, request: Request) -> Step {
        (self.phase, self.wake_time) = (phase, None);
        self.responses.clear();
        Step::Send(self.asked.clone(), request)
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

fn select_state(response: &Response) -> Option<&MemberState> {
    match response {
        Response::State(state) => Some(state),
        _ => None,
    }
}

fn collect_majority<T: Statement + Clone>(
    committee: &Committee,
    signatures: Vec<Signed<T>>,
) -> Option<Endorsed<T>> {
    let mut tally = Tally::default();
    (signatures.into_iter()).find_map(|signed| tally.add(committee, signed).ok()?)
}
