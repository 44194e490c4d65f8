//! Applies the operators' orders to the state.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

use super::{
    Enrollment, Exclusions, OperationError, Phase, Roster,
    changes::Changes,
    cluster_state::ClusterState,
    operation::{MAX_REASON_BYTES, Operation},
    order::{OperationRecord, Order},
    registration::check_new_key,
};
use crate::{
    AbortReason, BankId, BankSizes, Digest, Member, ModelState, Principal, PublicKey, Refusal,
    Role, RoundSettings, Signed, statements::derive_parameters,
};

impl ClusterState {
    pub(super) fn operate(
        &mut self,
        operator: Principal,
        operation: Operation,
        changes: &mut Changes,
    ) -> Result<(), OperationError> {
        match operation {
            Operation::LoadModel { .. } if self.get_next_round_number() > 1 => {
                return Err(OperationError::ModelAfterFirstRound);
            }
            Operation::LoadModel { state, dimension } => {
                self.check_feasible(&self.settings, Some((state, dimension)), &self.roster)?;
                self.model = Some((state, dimension));
            }
            Operation::Configure(settings) => {
                settings.check_participant_floor(self.get_participant_floor(u64::MAX))?;
                self.check_feasible(&settings, self.model, &self.roster)?;
                self.settings = settings;
            }
            Operation::Enroll(banks) => self.enroll(banks)?,
            Operation::RotateKey(bank, key) => self.rotate_key(bank, key)?,
            Operation::Revoke(principal) => self.revoke(principal, changes)?,
            Operation::RevokeNonMember(id) if self.may_be_admitted(id) => {
                return Err(OperationError::AlreadyAdmitted(id));
            }
            Operation::RevokeNonMember(id) => self.revoke(id.into(), changes)?,
            Operation::Drain(node) | Operation::Undrain(node)
                if matches!(node.role, Role::Bank | Role::Operator) =>
            {
                return Err(OperationError::NotANode(node));
            }
            Operation::Drain(node) => _ = self.get_exclusions_mut().drained_nodes.insert(node),
            Operation::Undrain(node) => _ = self.get_exclusions_mut().drained_nodes.remove(&node),
            Operation::ReplaceCoordinator { old, new } => self.order_succession(Some(old), new)?,
            Operation::AddCoordinator(new) => self.order_succession(None, new)?,
            Operation::Register(nodes) => self.register_nodes(nodes)?,
            Operation::AddOperator(operator) => self.check_new_operator(operator)?,
            Operation::SetOperator(..) | Operation::SetApprovalThreshold(_) => {
                self.check_key_operation(&operation)?
            }
            Operation::WithdrawApproval(_) => {}
            Operation::Upgrade(upgrade) => self.upgrade_cluster(*upgrade)?,
            #[expect(clippy::unreachable, reason = "`apply` calls `check_command` first")]
            Operation::Evict(_) => unreachable!("check_command refuses an eviction"),
            Operation::SetSizes(sizes) => {
                sizes.iter().try_for_each(|sizes| self.check_sizes(sizes))?;
                self.check_capacity(&self.settings, self.model, &self.roster, sizes.as_ref())?;
            }
            Operation::ReplaceModel(change) => {
                if self.model.is_none() {
                    return Err(OperationError::NoModel);
                }
                if change.ended_round > self.certificates.len() as u64 {
                    return Err(OperationError::NotEnded(change.ended_round));
                }
                let model = Some((change.state, change.dimension));
                self.check_feasible(&self.settings, model, &self.roster)?;
            }
            Operation::SetCheckpoints(policy) => policy.validate()?,
            Operation::RecordRefusal { cause, .. } => {
                return Err(OperationError::RecordedRefusal(cause));
            }
            Operation::RestateRevokedKeys(keys) => {
                if let Some(&key) = keys.difference(&self.roster.exclusions.revoked_keys).next() {
                    return Err(OperationError::KeyNotRevoked(key));
                }
            }
            Operation::Pause => self.round_limit = Some(0),
            Operation::Resume { .. } if self.model.is_none() => {
                return Err(OperationError::NoModel);
            }
            Operation::Resume { .. } if self.roster.banks.is_empty() => {
                return Err(OperationError::NoBank);
            }
            Operation::Resume { round_limit } => self.round_limit = round_limit,
            Operation::Abort { reason, .. } if reason.len() > MAX_REASON_BYTES => {
                return Err(OperationError::ReasonTooLong {
                    length: reason.len(),
                    limit: MAX_REASON_BYTES,
                });
            }
            Operation::Abort {
                round: number,
                reason,
            } => {
                let round = self
                    .round
                    .as_mut()
                    .filter(|round| round.get_number() == number && round.certificate.is_none())
                    .ok_or(OperationError::NotInProgress(number))?;
                round.abort(AbortReason::Operator { operator, reason }, changes);
            }
        }
        Ok(())
    }

    fn get_exclusions_mut(&mut self) -> &mut Exclusions {
        &mut Arc::make_mut(&mut self.roster).exclusions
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

    fn enroll(&mut self, banks: Vec<(BankId, PublicKey)>) -> Result<(), OperationError> {
        let mut roster = Roster::clone(&self.roster);
        let mut used_keys = list_used_keys(&roster);
        for (bank, key) in banks {
            match roster.banks.get(&bank) {
                Some(enrollment) if enrollment.key == key => continue,
                Some(_) => {
                    return Err(OperationError::AlreadyEnrolled(bank));
                }
                None => check_new_key(bank.into(), key, &mut used_keys)?,
            }
            roster.banks.insert(
                bank,
                Enrollment {
                    key,
                    first_round: self.get_next_round_number(),
                },
            );
        }
        self.check_feasible(&self.settings, self.model, &roster)?;
        self.roster = Arc::new(roster);
        Ok(())
    }

    fn rotate_key(&mut self, bank: BankId, key: PublicKey) -> Result<(), OperationError> {
        check_new_key(bank.into(), key, &mut list_used_keys(&self.roster))?;
        let roster = Arc::make_mut(&mut self.roster);
        let enrollment = roster
            .banks
            .get_mut(&bank)
            .ok_or(OperationError::NotEnrolled(bank))?;
        roster
            .exclusions
            .revoked_keys
            .insert(std::mem::replace(&mut enrollment.key, key));
        Ok(())
    }

    fn revoke(
        &mut self,
        principal: Principal,
        changes: &mut Changes,
    ) -> Result<(), OperationError> {
        if !self.cancel_succession(principal)
            && principal.role == Role::Coordinator
            && !self.has_majority_without(principal)
        {
            return Err(OperationError::NoMajorityLeft(principal));
        }
        if principal.role == Role::Bank {
            self.check_capacity_without(BankId(principal.id))?;
            return self.revoke_bank(BankId(principal.id), changes);
        }
        self.get_exclusions_mut()
            .revoked_principals
            .insert(principal);
        if let Some(round) = &mut self.round {
            for submission in round.ledger.get_stored().to_vec() {
                round.ledger.remove_holder(submission, principal, changes);
            }
        }
        Ok(())
    }

    /// Does the same as [`Self::operate`], by the rules of [`Command::OperateV2`](super::Command::OperateV2).
    pub(super) fn operate_v2(
        &mut self,
        operator: Principal,
        operation: Operation,
        changes: &mut Changes,
    ) -> Result<(), OperationError> {
        match operation.find_revoked_bank() {
            Some(bank) => match operation {
                Operation::RotateKey(_, key) => {
                    self.rotate_key(bank, key)?;
                    self.refuse_revoked_bank(bank, changes);
                    Ok(())
                }
                _ => self.revoke_bank(bank, changes),
            },
            _ => self.operate(operator, operation, changes),
        }
    }

    fn revoke_bank(&mut self, bank: BankId, changes: &mut Changes) -> Result<(), OperationError> {
        let roster = Arc::make_mut(&mut self.roster);
        let enrollment = (roster.banks.remove(&bank)).ok_or(OperationError::NotEnrolled(bank))?;
        roster.exclusions.revoked_keys.insert(enrollment.key);
        self.refuse_revoked_bank(bank, changes);
        Ok(())
    }

    fn refuse_revoked_bank(&mut self, bank: BankId, changes: &mut Changes) {
        if let Some(round) = &mut self.round {
            (round.ledger).refuse_bank(bank, &Refusal::RevokedBank { bank }, changes);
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

impl Operation {
    /// Returns the bank whose key this operation revokes.
    pub(super) fn find_revoked_bank(&self) -> Option<BankId> {
        match *self {
            Self::Revoke(principal) if principal.role == Role::Bank => Some(BankId(principal.id)),
            Self::RotateKey(bank, _) => Some(bank),
            _ => None,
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

    /// Lists the operator actions. An abort is logged before the signers vote, and has an error here if they dismissed it.
    pub fn list_operation_records(&self) -> Vec<Arc<OperationRecord>> {
        let orders = self.operator_chain.get_orders().iter();
        let dismissed =
            BTreeMap::from_iter(orders.filter_map(|order| match order.statement.operation {
                Operation::Abort { round, .. } if self.find_abort_result(round) == Some(false) => {
                    Some((order.statement.id, OperationError::AbortDismissed(round)))
                }
                _ => None,
            }));
        let add_error = |record: &Arc<OperationRecord>| match dismissed.get(&record.id) {
            Some(error) => Arc::new(OperationRecord {
                error: Some(error.to_string()),
                ..OperationRecord::clone(record)
            }),
            None => record.clone(),
        };
        self.operations.iter().map(add_error).collect()
    }

    /// Returns the least `min_participants` that `round` may have.
    pub fn get_participant_floor(&self, round: u64) -> u32 {
        let charter = self.operator_chain.get_charter();
        charter.map_or(1, |charter| charter.get_floor(round))
    }

    pub(super) fn apply_order(&mut self, order: Arc<Signed<Order>>, changes: &mut Changes) {
        self.apply_order_with(order, Self::operate, changes);
    }

    pub(super) fn apply_order_with(
        &mut self,
        order: Arc<Signed<Order>>,
        operate: impl FnOnce(
            &mut Self,
            Principal,
            Operation,
            &mut Changes,
        ) -> Result<(), OperationError>,
        changes: &mut Changes,
    ) {
        let (operator, statement) = (order.signer, &order.statement);
        if statement.previous != self.operator_chain.head
            || self.find_operation(statement.id).is_some()
        {
            return;
        }
        let result = (self.get_authority().check_order(&order).map_err(Into::into))
            .and_then(|()| operate(self, operator, statement.operation.clone(), changes));
        let error = result.as_ref().err().map(ToString::to_string);
        (self.operations).push(OperationRecord::new(&order, error).into());
        if result.is_ok() {
            self.operator_chain.push(order);
        }
    }
}
