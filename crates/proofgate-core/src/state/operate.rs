//! Checks the operators' orders against the state, and applies them to it and to its round.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

use super::{
    OperationError, Phase, Roster, Round,
    changes::Changes,
    cluster_state::ClusterState,
    operation::{MAX_REASON_BYTES, Operation},
    order::{OperationRecord, Order},
    order_effects::OrderedValues,
    registration::check_new_key,
};
use crate::{
    AbortReason, BankId, BankSizes, Digest, Member, ModelState, Principal, PublicKey, Refusal,
    Role, RoundResult, RoundSettings, Signed, Statement, encoding::count_bytes,
    statements::derive_parameters,
};

/// The limit on the records of one key's refused orders. Only an eviction drops them from the state.
const MAX_REFUSED_BYTES_PER_KEY: usize = 4 << 20;

/// The log command that carries an order. A stored log replays by the rules of the release that wrote it.
#[derive(Clone, Copy, PartialEq, PartialOrd)]
pub(super) enum OrderRules {
    V1,
    V2,
    V3,
}

impl ClusterState {
    /// Records `order` if it names the head and has a new id, and applies it unless a check refuses it.
    pub(super) fn apply_order(
        &mut self,
        order: Arc<Signed<Order>>,
        rules: OrderRules,
        changes: &mut Changes,
    ) {
        let statement = &order.statement;
        if statement.previous != self.operator_chain.head
            || self.find_operation(statement.id).is_some()
        {
            return;
        }
        let result = self.check_order(&order, rules);
        let error = result.as_ref().err().map(ToString::to_string);
        (self.operations).push(OperationRecord::new(&order, error).into());
        if result.is_err() {
            return;
        }
        if let (Some(task), Operation::CreateTask) = statement.operation.split_task() {
            self.tasks.insert(task.id, self.create_task(task.id));
        }
        let digest = statement.compute_digest();
        let mut sealed = None;
        for (&id, task) in &mut self.tasks {
            let view = sealed.as_ref().unwrap_or(&order).clone().to_view(Some(id));
            if matches!(view.statement.operation, Operation::Sealed(_)) {
                sealed = Some(view.clone());
            }
            task.apply_checked_order((view, digest), rules, changes);
        }
        self.update_succession(&statement.operation);
        self.apply_checked_order((order, digest), rules, changes);
    }

    fn check_order(&self, order: &Signed<Order>, rules: OrderRules) -> Result<(), OperationError> {
        self.get_authority().check_order(order)?;
        self.check_operation(&order.statement.operation, rules)
    }

    /// Returns why `order` is refused, if it must not be logged because the refusals of its signer exceed their quota.
    /// The caller has run [`Self::check_command`]. A stored log replays without this check.
    pub fn find_unrecorded_refusal(&self, order: &Signed<Order>) -> Option<String> {
        let statement = &order.statement;
        if statement.previous != self.operator_chain.head
            || self.find_operation(statement.id).is_some()
        {
            return None;
        }
        let refused =
            (self.operations.iter()).filter(|it| it.operator == order.signer && it.error.is_some());
        let byte_count: usize = refused.map(count_bytes).sum();
        if byte_count < MAX_REFUSED_BYTES_PER_KEY {
            return None;
        }
        let (error, signer) = (self.check_order(order, OrderRules::V3).err()?, order.signer);
        Some(format!(
            "{error}. `operator log` omits this refusal, since those of {signer} have over {MAX_REFUSED_BYTES_PER_KEY} bytes"
        ))
    }

    fn apply_checked_order(
        &mut self,
        (order, digest): (Arc<Signed<Order>>, Digest),
        rules: OrderRules,
        changes: &mut Changes,
    ) {
        let first_round = self.get_next_round_number();
        let values = OrderedValues {
            chain: &self.operator_chain,
            roster: Arc::make_mut(&mut self.roster),
            registry: Arc::make_mut(&mut self.registry),
            settings: &mut self.settings,
            model: &mut self.model,
            round_limit: &mut self.round_limit,
        };
        values.apply_operation(&order.statement.operation, first_round);
        if let Some(round) = &mut self.round {
            round.apply_order(&order, rules, changes);
        }
        self.operator_chain.push_with_digest(order, digest);
    }

    pub(super) fn check_operation(
        &self,
        operation: &Operation,
        rules: OrderRules,
    ) -> Result<(), OperationError> {
        if rules < OrderRules::V3
            && let Some(settings) = operation.find_settings()
            && let version @ 4.. = settings.training.get_version()
        {
            let error = proofgate_model::SettingsError::OutOfRange {
                parameter: "version",
                value: version.into(),
                expected: "1 to 3",
            };
            return Err(error.into());
        }
        let require = |holds: bool, error| holds.then_some(()).ok_or(error);
        match *operation {
            Operation::ForTask(ref scoped) => self.check_task_operation(scoped, rules),
            Operation::CreateTask | Operation::FinishTask => {
                require(!self.is_default_task(), OperationError::DefaultTask)
            }
            Operation::LoadModel { state, dimension } => {
                let is_first = self.get_next_round_number() == 1;
                require(is_first, OperationError::ModelAfterFirstRound)?;
                self.check_feasible(&self.settings, Some((state, dimension)), &self.roster)
            }
            Operation::ContinueTraining(prior) => {
                let is_first = self.get_next_round_number() == 1;
                require(is_first, OperationError::ModelAfterFirstRound)?;
                let is_loaded = self
                    .model
                    .is_some_and(|(state, _)| state.model.hash == prior.model);
                require(
                    is_loaded && prior.is_valid(),
                    OperationError::InvalidPriorTraining,
                )
            }
            Operation::Configure(ref settings) => {
                settings.check_participant_floor(self.get_participant_floor(u64::MAX))?;
                self.check_feasible(settings, self.model, &self.roster)
            }
            Operation::Enroll(ref banks) => self.check_enrollment(banks),
            Operation::RotateKey(bank, key) => {
                check_new_key(bank.into(), key, &mut list_used_keys(&self.roster))?;
                self.check_enrolled(bank)
            }
            Operation::Revoke(Principal {
                role: Role::Bank,
                id,
            }) => {
                if rules == OrderRules::V1 {
                    self.check_capacity_without(BankId(id))?;
                }
                self.check_enrolled(BankId(id))
            }
            Operation::Revoke(principal) => self.check_revocation(principal),
            Operation::RevokeNonMember(id) => {
                require(
                    !self.may_be_admitted(id),
                    OperationError::AlreadyAdmitted(id),
                )?;
                self.check_revocation(id.into())
            }
            Operation::Drain(node) | Operation::Undrain(node) => {
                let is_node = !matches!(node.role, Role::Bank | Role::Operator);
                require(is_node, OperationError::NotANode(node))
            }
            Operation::ReplaceCoordinator { old, ref new } => self.check_succession(Some(old), new),
            Operation::MoveCoordinator(id, ref address) => self.check_move(id, address),
            Operation::AddCoordinator(ref new) => self.check_succession(None, new),
            Operation::Register(ref nodes) => self.check_registrations(nodes),
            Operation::AddOperator(operator) => self.check_new_operator(operator),
            Operation::SetOperator(..) | Operation::SetApprovalThreshold(_) => {
                self.check_key_operation(operation)
            }
            Operation::Upgrade(ref upgrade) => self.check_upgrade(upgrade),
            #[expect(clippy::unreachable, reason = "`apply` calls `check_command` first")]
            Operation::Evict(_) | Operation::Sealed(_) => {
                unreachable!("check_command refuses an eviction and a sealed order")
            }
            Operation::SetSizes(ref sizes) => {
                sizes.iter().try_for_each(|sizes| self.check_sizes(sizes))?;
                self.check_capacity(&self.settings, self.model, &self.roster, sizes.as_ref())
            }
            Operation::ReplaceModel(change) => {
                require(self.model.is_some(), OperationError::NoModel)?;
                let has_ended = change.ended_round <= self.certificates.len() as u64;
                require(has_ended, OperationError::NotEnded(change.ended_round))?;
                let model = Some((change.state, change.dimension));
                self.check_feasible(&self.settings, model, &self.roster)
            }
            Operation::Promote(ref promotion) => self.check_promotion(promotion),
            Operation::RevokeKeys(ref keys) => {
                let enrolled = self.roster.list_keys().find(|(_, key)| keys.contains(key));
                enrolled.map_or(Ok(()), |(bank, _)| Err(OperationError::KeyEnrolled(bank)))
            }
            Operation::Attach(ref change) => self.check_attachments(change),
            Operation::SetCheckpoints(policy) => Ok(policy.validate()?),
            Operation::RecordRefusal { ref cause, .. } => {
                Err(OperationError::RecordedRefusal(cause.clone()))
            }
            Operation::RestateRevokedKeys(ref keys) => {
                let unrevoked = keys.difference(&self.roster.exclusions.revoked_keys).next();
                unrevoked.map_or(Ok(()), |&key| Err(OperationError::KeyNotRevoked(key)))
            }
            Operation::Pause | Operation::WithdrawApproval(_) => Ok(()),
            Operation::Resume { .. } => {
                require(self.model.is_some(), OperationError::NoModel)?;
                require(!self.roster.banks.is_empty(), OperationError::NoBank)
            }
            Operation::OpenRounds {
                first_round,
                ref change,
                ..
            } => {
                self.check_operation(&Operation::Resume { round_limit: None }, rules)?;
                let is_next = self.round_limit == Some(0)
                    && self.get_next_round_number() == first_round
                    && self.find_pending_replacement().is_none();
                require(is_next, OperationError::RoundTaken(first_round))?;
                change.iter().try_for_each(|it| self.check_attachments(it))
            }
            Operation::Abort { round, ref reason } => {
                let (length, limit) = (reason.len(), MAX_REASON_BYTES);
                require(
                    length <= limit,
                    OperationError::ReasonTooLong { length, limit },
                )?;
                let is_in_progress = (self.round.as_ref())
                    .is_some_and(|it| it.get_number() == round && it.certificate.is_none());
                require(is_in_progress, OperationError::NotInProgress(round))
            }
        }
    }

    /// Checks that a round could open, which includes that the sum of all banks cannot overflow.
    fn check_feasible(
        &self,
        settings: &RoundSettings,
        model: Option<(ModelState, u64)>,
        roster: &Roster,
    ) -> Result<(), OperationError> {
        let sizes = self.operator_chain.find_sizes();
        self.check_capacity(settings, model, roster, sizes.as_ref())
    }

    /// Does the same as [`Self::check_feasible`], with `sizes` instead of those in force.
    fn check_capacity(
        &self,
        settings: &RoundSettings,
        model: Option<(ModelState, u64)>,
        roster: &Roster,
        sizes: Option<&BankSizes>,
    ) -> Result<(), OperationError> {
        settings.validate()?;
        // What is changed while a replacement is pending must suit both models.
        if let Some((replacement, state)) = self.find_pending_replacement()
            && let next = Some((state, replacement.dimension))
            && model == self.model
            && model != next
        {
            self.check_capacity(settings, next, roster, sizes)?;
        }
        let Some(model) = model else {
            return Ok(settings.training.resolve(1).map(drop)?);
        };
        let bank_count = roster.banks.len() as u32;
        // The step gain changes no integer bound.
        let plan = settings.resolve_plan(self.derive_next_model_round(), bank_count, 1.0, model)?;
        let min_participants = self.resolve_min_participants(settings, roster);
        let sizes = sizes.map(|sizes| {
            sizes
                .clone()
                .scale_floor(min_participants, &settings.training)
        });
        let total_weight = roster.compute_max_total_weight(sizes.as_ref()).max(1);
        let subset_count = self.committees.get_latest().count_subsets();
        match derive_parameters(&plan, total_weight, subset_count) {
            Ok(_) => Ok(()),
            Err(_) if derive_parameters(&plan, bank_count, subset_count).is_ok() => {
                Err(OperationError::TotalWeightOverflow(total_weight))
            }
            Err(error) => Err(error.into()),
        }
    }

    /// Checks that a round could open without `bank`. The others' classes are derived again, so their
    /// total weight can grow, and a smaller roster can have a larger coordinate bound.
    fn check_capacity_without(&self, bank: BankId) -> Result<(), OperationError> {
        let Some(mut sizes) = self.operator_chain.find_sizes() else {
            return Ok(());
        };
        let mut roster = Roster::clone(&self.roster);
        roster.banks.remove(&bank);
        sizes.sizes.remove(&bank);
        self.check_capacity(&self.settings, self.model, &roster, Some(&sizes))
    }

    fn check_enrollment(&self, banks: &[(BankId, PublicKey)]) -> Result<(), OperationError> {
        let mut roster = Roster::clone(&self.roster);
        let mut used_keys = list_used_keys(&roster);
        for &(bank, key) in banks {
            match roster.set_bank_key(bank, key, self.get_next_round_number()) {
                Some(old_key) if old_key == key => {}
                Some(_) => return Err(OperationError::AlreadyEnrolled(bank)),
                None => check_new_key(bank.into(), key, &mut used_keys)?,
            }
        }
        self.check_feasible(&self.settings, self.model, &roster)
    }

    pub(super) fn check_enrolled(&self, bank: BankId) -> Result<(), OperationError> {
        let enrollment = self.roster.banks.get(&bank);
        enrollment
            .map(drop)
            .ok_or(OperationError::NotEnrolled(bank))
    }

    fn check_revocation(&self, principal: Principal) -> Result<(), OperationError> {
        let is_needed = principal.role == Role::Coordinator
            && !self.is_cancellable_newcomer(principal)
            && !self.has_majority_without(principal);
        match is_needed {
            true => Err(OperationError::NoMajorityLeft(principal)),
            false => Ok(()),
        }
    }

    /// Returns whether the latest committee and any pending one keep a majority without `leaver`.
    pub(super) fn has_majority_without(&self, leaver: Principal) -> bool {
        let next_committee = self.next_committee.as_ref();
        let mut committees = [&self.committees.get_latest().members]
            .into_iter()
            .chain(&self.next_members)
            .chain(next_committee.map(|next| &next.statement.members));
        let is_remaining = |member: &&Member| {
            member.id.0 != leaver.id && !self.roster.is_revoked(member.id.into())
        };
        committees.all(|members| members.iter().filter(is_remaining).count() > members.len() / 2)
    }
}

impl Round {
    /// Applies what `order` means for the round in progress.
    fn apply_order(&mut self, order: &Signed<Order>, rules: OrderRules, changes: &mut Changes) {
        let revoked = match order.statement.operation {
            Operation::Abort { ref reason, .. } => {
                let (operator, reason) = (order.signer, reason.clone());
                return self.abort(AbortReason::Operator { operator, reason }, changes);
            }
            Operation::RotateKey(bank, _) if rules >= OrderRules::V2 => bank.into(),
            Operation::Revoke(principal) => principal,
            Operation::RevokeNonMember(id) => id.into(),
            _ => return,
        };
        if revoked.role == Role::Bank {
            let bank = BankId(revoked.id);
            return (self.ledger).refuse_bank(bank, &Refusal::RevokedBank { bank }, changes);
        }
        for submission in self.ledger.get_stored().to_vec() {
            self.ledger.remove_holder(submission, revoked, changes);
        }
    }
}

fn list_used_keys(roster: &Roster) -> BTreeSet<PublicKey> {
    roster
        .banks
        .values()
        .map(|enrollment| enrollment.key)
        .chain(roster.exclusions.revoked_keys.iter().copied())
        .collect()
}

impl ClusterState {
    /// Returns the record of the operator action with `id`.
    pub fn find_operation(&self, id: Digest) -> Option<&OperationRecord> {
        let mut records = self.operations.iter().map(Arc::as_ref);
        records.rfind(|record| record.id == id)
    }

    /// Returns whether the weights that a revocation has left can overflow the modulus, so that no round opens.
    pub fn has_weight_overflow(&self) -> bool {
        let feasibility = self.check_feasible(&self.settings, self.model, &self.roster);
        matches!(feasibility, Err(OperationError::TotalWeightOverflow(_)))
    }

    /// Returns a number that grows whenever the exclusions or the keys of banks and operators change. An eviction
    /// drops the records of refused orders, and starts an epoch.
    pub fn get_exclusions_version(&self) -> u64 {
        let change_count =
            self.operations.len() as u64 + u64::from(self.committees.get_latest().version);
        (u64::from(self.get_epoch()) << 32) + change_count + 1
    }

    /// Returns whether an ordered abort of round `number` has ended it, or `None` until the signers have voted.
    pub fn find_abort_result(&self, number: u64) -> Option<bool> {
        match self.get_round(number) {
            Ok(round) if round.abort_request.is_some() => None,
            Ok(round) => Some(round.phase == Phase::Aborted),
            Err(_) => Some((self.get_certificate(number)?.statement.get_publication()).is_none()),
        }
    }

    /// Returns whether the round that `order` aborts has the reason of a later such order, which is logged only once the
    /// signers have dismissed this one or while they vote.
    fn is_aborted_by_later_order(&self, order: &Signed<Order>) -> bool {
        let Operation::Abort { round: number, .. } = order.statement.operation else {
            return false;
        };
        let certified = match self.get_certificate(number).map(|it| &it.statement.result) {
            Some(RoundResult::Aborted(reason)) => Some(reason),
            _ => None,
        };
        let requested = || Some(&self.get_round(number).ok()?.abort_request.as_ref()?.reason);
        let Some(AbortReason::Operator { operator, reason }) = certified.or_else(requested) else {
            return false;
        };
        let (round, reason) = (number, reason.clone());
        let (abort, orders) = (
            Operation::Abort { round, reason },
            self.operator_chain.get_orders(),
        );
        let mut later = orders
            .iter()
            .rev()
            .take_while(|it| it.statement.id != order.statement.id);
        later.any(|it| it.signer == *operator && it.statement.operation == abort)
    }

    /// Lists the operator actions. An abort is logged before the signers vote, and has an error here if they dismissed it.
    pub fn list_operation_records(&self) -> Vec<Arc<OperationRecord>> {
        self.list_task_records(self)
    }

    /// Lists those of the operator actions that `task` sees: all for the default task, and for a further one its own
    /// and those on the whole cluster.
    pub fn list_task_records(&self, task: &Self) -> Vec<Arc<OperationRecord>> {
        let orders = self.list_tasks().flat_map(|task| {
            task.operator_chain
                .get_orders()
                .iter()
                .map(move |order| (task, order))
        });
        let dismissed =
            BTreeMap::from_iter(orders.filter_map(
                |(task, order)| match order.statement.operation {
                    Operation::Abort { round, .. }
                        if task.find_abort_result(round) == Some(false)
                            || task.is_aborted_by_later_order(order) =>
                    {
                        Some((order.statement.id, OperationError::AbortDismissed(round)))
                    }
                    _ => None,
                },
            ));
        let add_error = |record: &Arc<OperationRecord>| match dismissed.get(&record.id) {
            Some(error) => Arc::new(OperationRecord {
                error: Some(error.to_string()),
                ..OperationRecord::clone(record)
            }),
            None => record.clone(),
        };
        let visible = (task
            .operator_chain
            .get_orders()
            .iter()
            .map(|order| &order.statement))
        .filter(|order| {
            !matches!(
                order.operation,
                Operation::Sealed(_) | Operation::ForTask(_)
            )
        });
        let (visible, name) = (
            BTreeSet::from_iter(visible.map(|order| order.id)),
            task.get_task_name(),
        );
        let is_visible = |record: &&Arc<OperationRecord>| {
            task.is_default_task()
                || visible.contains(&record.id)
                || record.task.as_deref() == Some(name)
        };
        self.operations
            .iter()
            .filter(is_visible)
            .map(add_error)
            .collect()
    }

    /// Returns the least `min_participants` that `round` may have.
    pub fn get_participant_floor(&self, round: u64) -> u32 {
        let charter = self.operator_chain.get_charter();
        charter.map_or(1, |charter| charter.get_floor(round))
    }
}
