//! What an order changes. The state machine and the replay of the operators' chain both apply it here.

use super::{Enrollment, Operation, OperatorChain, Roster};
use crate::{
    BankId, CoordinatorId, Member, ModelState, NodeRegistry, PublicKey, Role, RoundSettings,
};

/// The values that orders set.
pub(super) struct OrderedValues<'a> {
    /// The earlier orders.
    pub chain: &'a OperatorChain,
    pub roster: &'a mut Roster,
    pub registry: &'a mut NodeRegistry,
    pub settings: &'a mut RoundSettings,
    pub model: &'a mut Option<(ModelState, u64)>,
    pub round_limit: &'a mut Option<u64>,
}

impl OrderedValues<'_> {
    /// Applies `operation` without any check. A bank that it enrolls takes part from `first_round` on.
    pub fn apply_operation(self, operation: &Operation, first_round: u64) {
        let (roster, registry) = (self.roster, self.registry);
        let mut register_member = |new: &Member, old: Option<CoordinatorId>| {
            let registration = registry.derive_registration(new, old);
            registry.extend([(new.id.into(), registration)]);
        };
        let exclusions = &mut roster.exclusions;
        match *operation {
            Operation::LoadModel { state, dimension } => *self.model = Some((state, dimension)),
            Operation::ContinueTraining(prior) => self
                .model
                .iter_mut()
                .for_each(|(state, _)| prior.apply_to(state)),
            Operation::Configure(ref settings) => *self.settings = settings.clone(),
            Operation::Enroll(ref banks) => {
                for &(bank, key) in banks {
                    roster.set_bank_key(bank, key, first_round);
                }
            }
            Operation::RotateKey(bank, _)
                if self.chain.task.is_some() && !roster.banks.contains_key(&bank) => {}
            Operation::RotateKey(bank, key) => {
                let old_key = roster.set_bank_key(bank, key, first_round);
                roster.exclusions.revoked_keys.extend(old_key);
            }
            Operation::Revoke(bank) if bank.role == Role::Bank => {
                let enrollment = roster.banks.remove(&BankId(bank.id));
                exclusions.revoked_keys.extend(enrollment.map(|it| it.key));
            }
            Operation::Revoke(principal) => _ = exclusions.revoked_principals.insert(principal),
            Operation::RevokeNonMember(id) => _ = exclusions.revoked_principals.insert(id.into()),
            Operation::RestateRevokedKeys(ref keys) | Operation::RevokeKeys(ref keys) => {
                exclusions.revoked_keys.extend(keys)
            }
            Operation::Drain(node) => _ = exclusions.drained_nodes.insert(node),
            Operation::Undrain(node) => _ = exclusions.drained_nodes.remove(&node),
            Operation::ReplaceCoordinator { old, ref new } => register_member(new, Some(old)),
            Operation::AddCoordinator(ref new) => register_member(new, None),
            // By the time of a repeated order, the site may be that of a replacement.
            Operation::Evict(evicted) if self.chain.list_evicted().any(|it| it == evicted) => {}
            Operation::Evict(evicted) => {
                let (site, grants) = (registry.get_site(evicted.into()), self.chain.grants.iter());
                let operators = grants.filter(|(_, it)| it.site.is_some() && it.site == site);
                (exclusions.revoked_principals).extend(operators.map(|(&it, _)| it));
                (exclusions.revoked_principals).extend(registry.list_site(evicted));
            }
            Operation::Pause | Operation::FinishTask => *self.round_limit = Some(0),
            // The view of the task that these name has the operation itself.
            Operation::ForTask(_) | Operation::Sealed(_) => {}
            Operation::Resume { round_limit } => *self.round_limit = round_limit,
            Operation::OpenRounds { round_count, .. } => *self.round_limit = Some(round_count),
            Operation::Register(ref nodes) => registry.extend(nodes.iter().copied()),
            Operation::Upgrade(ref upgrade) => {
                registry.extend(upgrade.nodes.iter().copied());
                exclusions.revoked_principals = upgrade.revoked_principals.clone();
                *self.settings = upgrade.settings.clone();
                for &(bank, key) in &upgrade.banks {
                    roster.set_bank_key(bank, key, first_round);
                }
            }
            // These are read from the chain itself.
            Operation::Abort { .. }
            | Operation::RecordRefusal { .. }
            | Operation::CreateTask
            | Operation::ReplaceModel(_)
            | Operation::Promote(_)
            | Operation::MoveCoordinator(..)
            | Operation::SetCheckpoints(_)
            | Operation::Attach(_)
            | Operation::SetSizes(_)
            | Operation::AddOperator(_)
            | Operation::SetOperator(..)
            | Operation::SetApprovalThreshold(_)
            | Operation::WithdrawApproval(_) => {}
        }
    }
}

impl Roster {
    /// Gives `bank` the `key`, and returns its previous one. A new bank takes part from `first_round` on.
    pub(super) fn set_bank_key(
        &mut self,
        bank: BankId,
        key: PublicKey,
        first_round: u64,
    ) -> Option<PublicKey> {
        let first_round = (self.banks.get(&bank)).map_or(first_round, |it| it.first_round);
        let previous = self.banks.insert(bank, Enrollment { key, first_round });
        previous.map(|it| it.key)
    }
}
