//! Checks the operations that pin keys: those of nodes, of further operators and of an upgraded cluster.

use std::collections::BTreeSet;

use ed25519_dalek::VerifyingKey;

use super::{
    AuthorityError, Operation, OperationError, cluster_state::ClusterState, upgrade::Upgrade,
};
use crate::{
    BankId, ConsortiumError, Grant, NodeRegistry, OperatorKey, OperatorRole, Principal, PublicKey,
    Registration, Role, consortium::check_approval_threshold,
};

impl super::Roster {
    /// Lists the key of every bank of this roster, every node and every operator that is not revoked.
    pub fn list_pinned_keys(
        &self,
        registry: &crate::NodeRegistry,
        chain: &super::OperatorChain,
    ) -> std::collections::BTreeMap<Principal, PublicKey> {
        let nodes = registry.list_nodes().map(|(node, entry)| (node, entry.key));
        (self.list_keys().map(|(bank, key)| (bank.into(), key)))
            .chain(nodes)
            .chain(chain.list_operators())
            .filter(|&(principal, _)| !self.is_revoked(principal))
            .collect()
    }
}

impl ClusterState {
    pub(super) fn check_registrations(
        &self,
        nodes: &[(Principal, Registration)],
    ) -> Result<(), OperationError> {
        let mut registry = NodeRegistry::clone(&self.registry);
        let mut used_keys = registry.list_nodes().map(|(_, entry)| entry.key).collect();
        for &(node, registration) in nodes {
            if matches!(node.role, Role::Bank | Role::Operator) {
                return Err(OperationError::NotANode(node));
            }
            match registry.get_key(node).zip(registry.get_site(node)) {
                None => check_new_key(node, registration.key, &mut used_keys)?,
                Some((key, _)) if key != registration.key => {
                    return Err(OperationError::AlreadyRegistered(node));
                }
                // Evidence that two sites gave must not become that of one before it is signed.
                Some((_, site))
                    if site != registration.site
                        && self.list_tasks().any(|task| task.round.is_some()) =>
                {
                    return Err(OperationError::SiteInUse { node, site });
                }
                Some(_) => {}
            }
            registry.extend([(node, registration)]);
        }
        Ok(())
    }

    pub(super) fn check_new_operator(&self, operator: OperatorKey) -> Result<(), OperationError> {
        let principal = operator.get_principal();
        match self.operator_chain.get_key(principal) {
            Some(key) if key != operator.key => Err(OperationError::AlreadyRegistered(principal)),
            _ => check_new_key(principal, operator.key, &mut BTreeSet::new()),
        }
    }

    /// Runs those checks of an operation on keys that depend on the operators' chain alone. A proposal that fails them is refused early.
    pub fn check_key_operation(&self, operation: &Operation) -> Result<(), OperationError> {
        match operation {
            Operation::SetOperator(operator, grant) => self.check_grant(*operator, grant),
            &Operation::SetApprovalThreshold(threshold) => {
                let site_count = self.get_authority().list_admin_sites().len();
                Ok(check_approval_threshold(threshold, site_count)?)
            }
            &Operation::Revoke(Principal {
                role: Role::Bank,
                id,
            }) => self.check_enrolled(BankId(id)),
            &Operation::RotateKey(bank, _) => self.check_enrolled(bank),
            _ => Ok(()),
        }
    }

    fn check_grant(&self, operator: OperatorKey, grant: &Grant) -> Result<(), OperationError> {
        let (principal, chain) = (operator.get_principal(), &self.operator_chain);
        self.check_new_operator(operator)?;
        if self.roster.is_revoked(principal) {
            return Err(AuthorityError::Revoked(principal).into());
        }
        // One key under two ids could approve for two sites. An earlier order may have pinned a key twice.
        let is_new = chain.get_key(principal).is_none();
        let mut others = chain.list_operators().filter(|&(other, _)| {
            other != principal && (is_new || chain.grants.contains_key(&other))
        });
        if others.any(|(_, key)| key == operator.key) {
            let (owner, key) = (principal, operator.key);
            return Err(OperationError::KeyInUse { owner, key });
        }
        let can_order = grant.role >= OperatorRole::Operator;
        if (grant.tasks.as_ref()).is_some_and(|tasks| can_order || tasks.is_empty()) {
            return Err(OperationError::InvalidTasks);
        }
        // A mistyped site would make one organization count as two.
        let has_coordinator = |site| {
            let mut nodes = self.registry.list_nodes();
            nodes.any(|(node, entry)| {
                node.role == Role::Coordinator
                    && entry.site == site
                    && !self.roster.is_revoked(node)
            })
        };
        match grant.site {
            None if can_order => Err(OperationError::MissingSite(grant.role)),
            Some(site) if !has_coordinator(site) => {
                Err(ConsortiumError::UnknownSite(principal, site).into())
            }
            _ => Ok(()),
        }
    }

    pub(super) fn check_upgrade(&self, upgrade: &Upgrade) -> Result<(), OperationError> {
        if self.operator_chain.get_charter().is_some() {
            return Err(OperationError::AlreadyUpgraded);
        }
        upgrade.charter.statement.validate()?;
        let is_current = self.roster.list_keys().eq(upgrade.banks.iter().copied())
            && self.roster.exclusions.revoked_principals == upgrade.revoked_principals
            && self.settings == upgrade.settings
            && self.get_next_round_number() <= upgrade.charter.statement.first_round;
        if !is_current {
            return Err(OperationError::StaleUpgrade);
        }
        self.check_registrations(&upgrade.nodes)
    }
}

/// Checks that `key` is a valid Ed25519 key that is not among `used_keys`, and adds it to them.
pub(super) fn check_new_key(
    owner: Principal,
    key: PublicKey,
    used_keys: &mut BTreeSet<PublicKey>,
) -> Result<(), OperationError> {
    if VerifyingKey::from_bytes(&key.0).map_or(true, |verifying_key| verifying_key.is_weak()) {
        return Err(OperationError::InvalidKey { owner, key });
    }
    if !used_keys.insert(key) {
        return Err(OperationError::KeyInUse { owner, key });
    }
    Ok(())
}
