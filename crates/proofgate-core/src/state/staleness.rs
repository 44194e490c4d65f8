//! Which proposals would no longer do what their approvers saw.
//!
//! These checks apply to new orders only: a stored chain may hold orders that fail them. An order names the head of the
//! chain, so a check against that head holds until the order takes effect.

use std::collections::BTreeMap;

use super::{
    Approvals, Authority, AuthorityError, ClusterState, ModelChange, Operation, OperationError,
};
use crate::{BankId, Principal, PublicKey, Role};

impl Authority<'_> {
    /// Checks that no order that was approved after the proposal of `approvals` has changed what `operation` acts on.
    pub(super) fn check_fresh(
        &self,
        operation: &Operation,
        approvals: &Approvals,
    ) -> Result<(), AuthorityError> {
        self.check_later_orders(approvals, |later| operation.is_superseded_by(later))
    }
}

impl ClusterState {
    /// Checks that a new order of `operation`, which its signer may give, still means what was planned.
    pub fn check_new_order(
        &self,
        operation: &Operation,
        approvals: Option<&Approvals>,
    ) -> Result<(), AuthorityError> {
        (approvals.iter()).try_for_each(|it| self.get_authority().check_fresh(operation, it))?;
        let mut members = self.committees.get_latest().members.iter();
        match members.find(|member| self.roster.is_revoked(member.id.into())) {
            // The revoked key would count toward the majorities of the larger committee.
            Some(revoked) if matches!(operation, Operation::AddCoordinator(_)) => {
                Err(AuthorityError::VacantSeat(revoked.id.into()))
            }
            _ => Ok(()),
        }
    }

    /// Checks that a rollback in this task names what its round has certified. Approvers see no file of that model.
    pub fn check_rollback(&self, change: &ModelChange) -> Result<(), OperationError> {
        let Some(round) = change.source_round else {
            return Ok(());
        };
        let mut initial_model = None;
        for order in self.operator_chain.get_orders() {
            match order.statement.operation {
                Operation::LoadModel { state, .. } => initial_model = Some(state),
                Operation::ContinueTraining(prior) => {
                    initial_model.iter_mut().for_each(|it| prior.apply_to(it))
                }
                _ => {}
            }
        }
        let is_certified = match round {
            // No order names a model that version 1 has loaded.
            0 => initial_model.is_none_or(|state| state == change.state),
            _ => (self.get_certificate(round)).is_some_and(|it| it.statement.state == change.state),
        };
        is_certified
            .then_some(())
            .ok_or(OperationError::UncertifiedRollback(round))
    }
}

impl Operation {
    /// Returns whether `later` changes what this operation does. It has no wildcard, so a new operation does not
    /// compile without a row.
    fn is_superseded_by(&self, later: &Self) -> bool {
        use Operation::*;
        let changes_subject = match self {
            ForTask(own) => matches!(later, ForTask(other)
                if own.task == other.task && own.operation.is_superseded_by(&other.operation)),
            // These act on whichever key the bank has when they take effect.
            &RotateKey(bank, _) => later.changes_bank(bank.into()),
            &Revoke(principal) => principal.role == Role::Bank && later.changes_bank(principal),
            // It may follow the revocation of the bank's previous key.
            Enroll(banks) => {
                let keys = BTreeMap::from_iter(later.list_bank_keys());
                (banks.iter()).any(|(bank, key)| keys.get(bank).is_some_and(|other| other != key))
            }
            // A revocation can leave a seat vacant, which an addition must fill.
            AddCoordinator(_) => match later {
                Revoke(principal) => principal.role == Role::Coordinator,
                other => matches!(other, Evict(_)),
            },
            // The evicted site may have supplied the key or the address.
            ReplaceCoordinator { .. }
            | MoveCoordinator(..)
            | Register(_)
            | AddOperator(_)
            | SetOperator(..) => matches!(later, Evict(_)),
            LoadModel { .. } | ReplaceModel(_) => {
                matches!(later, LoadModel { .. } | ReplaceModel(_))
            }
            Pause | Resume { .. } | OpenRounds { .. } => *later == Pause || later.opens_rounds(),
            // These name their whole subject, or the state machine refuses them once it has changed.
            Configure(_)
            | Drain(_)
            | Undrain(_)
            | Abort { .. }
            | Upgrade(_)
            | Evict(_)
            | SetSizes(_)
            | SetCheckpoints(_)
            | RevokeNonMember(_)
            | RecordRefusal { .. }
            | RestateRevokedKeys(_)
            | SetApprovalThreshold(_)
            | WithdrawApproval(_)
            | ContinueTraining(_)
            | Promote(_)
            | RevokeKeys(_)
            | Sealed(_)
            | CreateTask
            | FinishTask
            | Attach(_) => false,
        };
        changes_subject || self.overwrites(later)
    }

    /// Returns whether this operation revokes `bank`, or gives it a key.
    fn changes_bank(&self, bank: Principal) -> bool {
        *self == Self::Revoke(bank) || (self.list_bank_keys().iter()).any(|it| bank == it.0.into())
    }

    fn list_bank_keys(&self) -> Vec<(BankId, PublicKey)> {
        match *self {
            Self::Enroll(ref banks) => banks.clone(),
            Self::RotateKey(bank, key) => vec![(bank, key)],
            _ => Vec::new(),
        }
    }
}
