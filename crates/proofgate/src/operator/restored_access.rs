//! The revocations and the readers that a restore orders.

use std::collections::BTreeMap;

use proofgate_core::{
    CoordinatorId, Grant, NamedTask, OperatorKey, OperatorRole, Principal, Role, SiteId,
    state::{Operation, OperatorChain, OrderedState},
};

use crate::export::RestorePoint;

/// Repeats the revocations of `point`, since their certificates stay valid under the same authority. An earlier restore
/// may have enrolled or pinned such a key.
pub(super) fn list_revocations(point: &RestorePoint, ordered: &OrderedState) -> Vec<Operation> {
    let (old, new) = (&point.roster.exclusions, &ordered.roster.exclusions);
    let enrolled = (ordered.roster.list_keys()).filter(|(_, key)| old.revoked_keys.contains(key));
    // A bank with a new key is enrolled again, and only in the tasks in which the export has it.
    let banks = enrolled.map(|(bank, _)| Operation::Revoke(bank.into()));
    let keys = &old.revoked_keys - &new.revoked_keys;
    let keys = (!keys.is_empty()).then_some(Operation::RevokeKeys(keys));
    // Only a committee admits a coordinator, and the founders have chosen the admins and the nodes.
    let is_repeated = |&principal: &Principal| {
        let Some(key) = (ordered.chain.get_key(principal)).or(ordered.registry.get_key(principal))
        else {
            return principal.role != Role::Coordinator;
        };
        let is_repeated = point
            .chain
            .list_operators()
            .any(|it| it == (principal, key))
            && (ordered.chain.get_grant(principal)).is_some_and(|it| it.role < OperatorRole::Admin);
        if !is_repeated {
            tracing::warn!(
                "{principal} is revoked in the export, and pinned in this cluster; revoke it unless it has a new key"
            );
        }
        is_repeated
    };
    let principals = (old.revoked_principals.difference(&new.revoked_principals)).copied();
    (banks.chain(keys))
        .chain(principals.filter(is_repeated).map(Operation::Revoke))
        .collect()
}

/// Gives the readers and the auditors of `point` their grants, and names each that it leaves out. The founders choose who may give orders.
/// `tasks` are the restored further ones.
pub(super) fn list_readers(
    point: &RestorePoint,
    ordered: &OrderedState,
    tasks: &[NamedTask],
) -> Vec<Operation> {
    let orders = point.chain.get_orders().iter();
    let latest = BTreeMap::from_iter(orders.filter_map(|it| match &it.statement.operation {
        Operation::SetOperator(operator, grant) => Some((operator.id, (*operator, grant))),
        _ => None,
    }));
    let mut operations = Vec::new();
    for (operator, grant) in latest.into_values() {
        let principal = operator.get_principal();
        if grant.role > OperatorRole::Auditor || point.roster.is_revoked(principal) {
            continue;
        }
        let site = (grant.site).map(|site| find_site(site, &point.chain, ordered));
        let mut pinned = ordered.chain.list_operators();
        let current = ordered.chain.get_grant(principal);
        let cause = if site == Some(None) {
            "no coordinator of this cluster is known to be of its site"
        } else if pinned.any(|(other, key)| (other == principal) != (key == operator.key)) {
            "its id or its key is pinned differently in this cluster"
        } else if ordered.roster.is_revoked(principal) {
            "it is revoked in this cluster"
        } else {
            let exported = point.tasks.iter().filter_map(|it| it.chain.find_task());
            let (site, grant) = (site.flatten(), grant.clone().resolve_aliases(exported));
            let grant = Grant { site, ..grant }.replace_names(tasks.iter());
            if current.is_none_or(|it| it.role <= OperatorRole::Auditor && it != grant) {
                operations.push(Operation::SetOperator(operator, grant));
            }
            continue;
        };
        tracing::warn!(
            "the {} {principal} is left out, since {cause}; `add-operator` pins a key",
            grant.role
        );
    }
    operations
}

/// Gives `new` to the keys in `ordered` whose grants have the alias of `old`, which an earlier restore has left out.
pub(super) fn list_task_readers(
    old: &NamedTask,
    new: &NamedTask,
    ordered: &OrderedState,
) -> Vec<Operation> {
    let chain = &ordered.chain;
    let update_grant = |(principal, key): (Principal, _)| {
        let grant =
            (chain.get_grant(principal)).filter(|_| !ordered.roster.is_revoked(principal))?;
        let resolved = grant.clone().resolve_aliases([old].into_iter());
        (resolved != grant).then(|| {
            let operator = OperatorKey {
                id: principal.id,
                key,
            };
            Operation::SetOperator(
                operator,
                resolved.replace_names(chain.list_tasks().chain([new])),
            )
        })
    };
    chain.list_operators().filter_map(update_grant).collect()
}

/// Returns the site that `site` of the cluster of `chain` is in that of `ordered`. A founder's site has its
/// coordinator's id, so a site that has replaced its coordinator has another number in a new cluster.
fn find_site(site: SiteId, chain: &OperatorChain, ordered: &OrderedState) -> Option<SiteId> {
    let mut coordinators = vec![Principal::from(CoordinatorId(site.0))];
    for order in chain.get_orders() {
        match &order.statement.operation {
            Operation::ReplaceCoordinator { old, new } if coordinators.contains(&(*old).into()) => {
                coordinators.push(new.id.into())
            }
            Operation::Register(nodes) => {
                for (node, entry) in nodes.iter().filter(|it| it.0.role == Role::Coordinator) {
                    coordinators.retain(|known| known != node);
                    coordinators.extend((entry.site == site).then_some(*node));
                }
            }
            _ => {}
        }
    }
    (coordinators.into_iter().rev()).find_map(|it| ordered.registry.get_site(it))
}
