//! What the operators' chain alone implies, whatever any log says.

use std::{collections::BTreeSet, sync::Arc};

use super::{Authority, Operation, OperatorChain, Order, Roster, order_effects::OrderedValues};
use crate::{
    BankId, CommitteeChain, Consortium, CoordinatorId, Digest, Member, ModelState, NodeRegistry,
    PublicKey, RoundSettings, Signed, Statement, Violation,
};

/// The result of an operators' chain. Only orders that took effect are in a chain, so each applies
/// without the checks that depend on the state of a round.
#[derive(Clone, Debug)]
pub struct OrderedState {
    /// The verified orders, and the operators' keys.
    pub chain: OperatorChain,
    /// The enrolled banks, without their first rounds, and the exclusions that orders have made. Replaced coordinators
    /// are not among those, and neither are the keys that version 1 revoked or the nodes that it drained, until an
    /// order restates them.
    pub roster: Roster,
    /// Every key that a bank has been given, revoked ones included.
    pub issued_keys: BTreeSet<(BankId, PublicKey)>,
    /// The key and the site of every node.
    pub registry: NodeRegistry,
    /// The settings of the next round.
    pub settings: RoundSettings,
    /// The loaded model and its dimension, unless version 1 loaded it.
    pub initial_model: Option<(ModelState, u64)>,
    /// The most rounds that may still open; `None` is unlimited.
    pub round_limit: Option<u64>,
    /// The latest ordered change of the committee: the leaver and the newcomer, which are one in a move.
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
    pub(crate) fn replay_each(
        consortium: &Consortium,
        committees: &CommitteeChain,
        orders: &[Arc<Signed<Order>>],
        mut visit: impl FnMut(&Self),
    ) -> Result<Self, Violation> {
        let (mut ids, mut finished_tasks) = (BTreeSet::new(), BTreeSet::new());
        let mut ordered_state = Self::new(consortium);
        for order in orders {
            let (signer, domain) = (order.signer, Order::DOMAIN);
            let order = &order.clone().to_view(consortium.task);
            let signed_operation = order.statement.get_signed_operation();
            ordered_state.chain.verify_order(order, committees)?;
            let is_upgrade = matches!(order.statement.operation, Operation::Upgrade(_));
            if order.statement.previous != ordered_state.chain.get_head()
                || !ids.insert(order.statement.id)
                || matches!(
                    signed_operation.split_task().1,
                    Operation::RecordRefusal { .. }
                )
                || signed_operation.is_sealed_for(consortium.get_task_id())
                || is_upgrade == ordered_state.chain.get_charter().is_some()
            {
                return Err(Violation::WrongContext { signer, domain });
            }
            // A snapshot reaches no check of the state machine, and one operator may resume.
            if let (Some(task), operation) = signed_operation.split_task() {
                if operation.continues_task() && finished_tasks.contains(&task.id) {
                    return Err(Violation::WrongContext { signer, domain });
                }
                finished_tasks.extend((*operation == Operation::FinishTask).then_some(task.id));
            }
            let authorized = ordered_state.get_authority().check_order(order);
            authorized.map_err(|cause| Violation::Unauthorized(signer, cause))?;
            let digest = order.statement.compute_digest();
            ordered_state.apply_order((order, digest), committees, orders);
            visit(&ordered_state);
        }
        Ok(ordered_state)
    }

    /// Does the same as [`Self::replay_each`] for the first `order_count` orders of `chain`, without any check.
    ///
    /// The caller has verified `chain` in this task's view, or without a sealed order in any view: a signature, a link
    /// and an authorization are the same in all views. So a cluster's chain is verified once, and not once per task.
    pub(crate) fn replay_verified(
        consortium: &Consortium,
        committees: &CommitteeChain,
        (chain, order_count): (&OperatorChain, usize),
        mut visit: impl FnMut(&Self),
    ) -> Self {
        let mut ordered_state = Self::new(consortium);
        let orders = chain.get_orders();
        let orders = orders.get(..order_count).unwrap_or(orders);
        for (order, digest) in chain.list_orders_with_digests().take(order_count) {
            let order = order.clone().to_view(consortium.task);
            ordered_state.apply_order((&order, digest), committees, orders);
            visit(&ordered_state);
        }
        ordered_state
    }

    /// Does the same as [`Self::replay_verified`] for all orders of `chain`.
    pub(crate) fn from_verified(
        consortium: &Consortium,
        committees: &CommitteeChain,
        chain: &OperatorChain,
    ) -> Self {
        Self::replay_verified(consortium, committees, (chain, usize::MAX), |_| {})
    }

    fn new(consortium: &Consortium) -> Self {
        Self {
            chain: OperatorChain::new(consortium),
            roster: Roster::default(),
            issued_keys: BTreeSet::new(),
            registry: consortium.coordinators.iter().collect(),
            settings: RoundSettings::create_initial(),
            initial_model: None,
            round_limit: Some(0),
            succession: (None, None),
        }
    }

    /// Applies `order`, which is the next one of `orders`.
    fn apply_order(
        &mut self,
        (order, digest): (&Arc<Signed<Order>>, Digest),
        committees: &CommitteeChain,
        orders: &[Arc<Signed<Order>>],
    ) {
        if matches!(order.statement.operation, Operation::Upgrade(_)) {
            self.registry = derive_upgraded_registry(committees, orders);
        }
        self.apply(&order.statement.operation, committees);
        self.chain.push_with_digest(order.clone(), digest);
    }

    /// Returns who may order what after these orders.
    pub fn get_authority(&self) -> Authority<'_> {
        Authority {
            chain: &self.chain,
            exclusions: &self.roster.exclusions,
            registry: &self.registry,
        }
    }

    fn apply(&mut self, operation: &Operation, committees: &CommitteeChain) {
        match *operation {
            // The order is then from a log that the leader has forked.
            Operation::RevokeNonMember(id) if committees.has_member(id) => return,
            Operation::RevokeNonMember(id)
                if self.succession.1.as_ref().is_some_and(|new| new.id == id) =>
            {
                self.succession = (None, None)
            }
            Operation::ReplaceCoordinator { old, ref new } => {
                self.succession = (Some(old), Some(new.clone()))
            }
            Operation::AddCoordinator(ref new) => self.succession = (None, Some(new.clone())),
            Operation::MoveCoordinator(id, ref address) => {
                let moved = committees.move_member(id, address);
                self.succession = (moved.as_ref().map(|_| id), moved);
            }
            Operation::Evict(_) => self.succession = (None, None),
            Operation::Enroll(ref banks) => self.issued_keys.extend(banks),
            Operation::RotateKey(bank, key) => _ = self.issued_keys.insert((bank, key)),
            Operation::Upgrade(ref upgrade) => {
                self.issued_keys.extend(&upgrade.banks);
                self.round_limit = None;
            }
            _ => {}
        }
        let values = OrderedValues {
            chain: &self.chain,
            roster: &mut self.roster,
            registry: &mut self.registry,
            settings: &mut self.settings,
            model: &mut self.initial_model,
            round_limit: &mut self.round_limit,
        };
        values.apply_operation(operation, 0);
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
