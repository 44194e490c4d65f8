//! What the operators' chain alone implies, whatever any log says.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

use super::{Authority, Exclusions, Operation, OperatorChain, Order};
use crate::{
    BankId, CommitteeChain, Consortium, CoordinatorId, Member, ModelState, NodeRegistry, PublicKey,
    Role, RoundSettings, Signed, Statement, Violation,
};

/// The result of an operators' chain. Only orders that took effect are in a chain, so each applies
/// without the checks that depend on the state of a round.
#[derive(Clone, Debug)]
pub struct OrderedState {
    /// The verified orders, and the operators' keys.
    pub chain: OperatorChain,
    /// The enrolled banks.
    pub banks: BTreeMap<BankId, PublicKey>,
    /// Every key that a bank has been given, revoked ones included.
    pub issued_keys: BTreeSet<(BankId, PublicKey)>,
    /// The exclusions that orders have made. Replaced coordinators are not among them, and neither
    /// are the keys that version 1 revoked or the nodes that it drained, until an order restates them.
    pub exclusions: Exclusions,
    /// The key and the site of every node.
    pub registry: NodeRegistry,
    /// The settings of the next round.
    pub settings: RoundSettings,
    /// The loaded model and its dimension, unless version 1 loaded it.
    pub initial_model: Option<(ModelState, u64)>,
    /// The most rounds that may still open; `None` is unlimited.
    pub round_limit: Option<u64>,
    /// The latest ordered change of the committee: the leaver and the newcomer.
    pub succession: (Option<CoordinatorId>, Option<Member>),
}

impl OrderedState {
    /// Verifies that `orders` form a chain from the charter of `consortium`, and applies them.
    pub fn replay(
        consortium: &Consortium,
        committees: &CommitteeChain,
        orders: &[Arc<Signed<Order>>],
    ) -> Result<Self, Violation> {
        Self::replay_each(consortium, committees, orders, |_| {})
    }

    /// Does the same as [`Self::replay`], and passes the result after each order to `visit`.
    pub(super) fn replay_each(
        consortium: &Consortium,
        committees: &CommitteeChain,
        orders: &[Arc<Signed<Order>>],
        mut visit: impl FnMut(&Self),
    ) -> Result<Self, Violation> {
        let mut ids = BTreeSet::new();
        let mut ordered_state = Self {
            chain: OperatorChain::new(consortium),
            banks: BTreeMap::new(),
            issued_keys: BTreeSet::new(),
            exclusions: Exclusions::default(),
            registry: consortium.coordinators.iter().collect(),
            settings: RoundSettings::create_initial(),
            initial_model: None,
            round_limit: Some(0),
            succession: (None, None),
        };
        for order in orders {
            let (signer, domain) = (order.signer, Order::DOMAIN);
            ordered_state.chain.verify_order(order, committees)?;
            let is_upgrade = matches!(order.statement.operation, Operation::Upgrade(_));
            if order.statement.previous != ordered_state.chain.get_head()
                || !ids.insert(order.statement.id)
                || matches!(order.statement.operation, Operation::RecordRefusal { .. })
                || is_upgrade == ordered_state.chain.get_charter().is_some()
            {
                return Err(Violation::WrongContext { signer, domain });
            }
            let authorized = ordered_state.get_authority().check_order(order);
            authorized.map_err(|cause| Violation::Unauthorized(signer, cause))?;
            if is_upgrade {
                ordered_state.registry = derive_upgraded_registry(committees, orders);
            }
            ordered_state.apply(order.statement.operation.clone(), committees);
            ordered_state.chain.push(order.clone());
            visit(&ordered_state);
        }
        Ok(ordered_state)
    }

    /// Returns who may order what after these orders.
    pub fn get_authority(&self) -> Authority<'_> {
        Authority {
            chain: &self.chain,
            exclusions: &self.exclusions,
            registry: &self.registry,
        }
    }

    fn apply(&mut self, operation: Operation, committees: &CommitteeChain) {
        let exclusions = &mut self.exclusions;
        match operation {
            Operation::LoadModel { state, dimension } => {
                self.initial_model = Some((state, dimension))
            }
            Operation::Configure(settings) => self.settings = settings,
            Operation::Enroll(banks) => {
                self.issued_keys.extend(&banks);
                self.banks.extend(banks)
            }
            Operation::RotateKey(bank, key) => {
                self.issued_keys.insert((bank, key));
                exclusions.revoked_keys.extend(self.banks.insert(bank, key))
            }
            Operation::Revoke(bank) if bank.role == Role::Bank => {
                (exclusions.revoked_keys).extend(self.banks.remove(&BankId(bank.id)))
            }
            Operation::Revoke(principal) => _ = exclusions.revoked_principals.insert(principal),
            // The order is then from a log that the leader has forked.
            Operation::RevokeNonMember(id) if committees.has_member(id) => {}
            Operation::RevokeNonMember(id) => {
                exclusions.revoked_principals.insert(id.into());
                if self.succession.1.as_ref().is_some_and(|new| new.id == id) {
                    self.succession = (None, None);
                }
            }
            Operation::Drain(node) => _ = exclusions.drained_nodes.insert(node),
            Operation::Undrain(node) => _ = exclusions.drained_nodes.remove(&node),
            Operation::ReplaceCoordinator { old, new } => self.order_succession(Some(old), new),
            Operation::AddCoordinator(new) => self.order_succession(None, new),
            Operation::Evict(evicted) => {
                // By the time of a repeated order, the site may be that of a replacement.
                if self.chain.list_evicted().all(|earlier| earlier != evicted) {
                    let site = self.registry.get_site(evicted.into());
                    let grants = self.chain.grants.iter();
                    let operators = grants.filter(|(_, it)| it.site.is_some() && it.site == site);
                    (exclusions.revoked_principals).extend(operators.map(|(&it, _)| it));
                    (exclusions.revoked_principals).extend(self.registry.list_site(evicted));
                }
                self.succession = (None, None);
            }
            Operation::Pause => self.round_limit = Some(0),
            Operation::Resume { round_limit } => self.round_limit = round_limit,
            Operation::Register(nodes) => self.registry.extend(nodes),
            Operation::Upgrade(upgrade) => {
                self.registry.extend(upgrade.nodes);
                self.issued_keys.extend(&upgrade.banks);
                self.banks = upgrade.banks.into_iter().collect();
                exclusions.revoked_principals = upgrade.revoked_principals;
                self.settings = upgrade.settings;
                self.round_limit = None;
            }
            Operation::RestateRevokedKeys(keys) => exclusions.revoked_keys.extend(keys),
            Operation::Abort { .. }
            | Operation::RecordRefusal { .. }
            | Operation::ReplaceModel(_)
            | Operation::SetCheckpoints(_)
            | Operation::SetSizes(_)
            | Operation::AddOperator(_)
            | Operation::SetOperator(..)
            | Operation::SetApprovalThreshold(_)
            | Operation::WithdrawApproval(_) => {}
        }
    }

    fn order_succession(&mut self, old: Option<CoordinatorId>, new: Member) {
        let registration = self.registry.derive_registration(&new, old);
        self.registry.extend([(new.id.into(), registration)]);
        self.succession = (old, Some(new));
    }
}

/// Returns the coordinators at the upgrade from version 1, each at the site with its own id. A newcomer gets its
/// site from its order instead. Release 0.3 made no such exception, and signed the result in each eviction, so
/// the newcomers before the latest one are included. An eviction pins their sites first.
fn derive_upgraded_registry(
    committees: &CommitteeChain,
    orders: &[Arc<Signed<Order>>],
) -> NodeRegistry {
    let operations = orders.iter().rev().map(|order| &order.statement.operation);
    let since_eviction =
        operations.take_while(|operation| !matches!(operation, Operation::Evict(_)));
    let newcomers = BTreeSet::from_iter(since_eviction.filter_map(|operation| match operation {
        Operation::ReplaceCoordinator { new, .. } | Operation::AddCoordinator(new) => Some(new.id),
        _ => None,
    }));
    let members = committees
        .list_committees()
        .flat_map(|entry| &entry.members);
    members
        .filter(|member| !newcomers.contains(&member.id))
        .collect()
}
