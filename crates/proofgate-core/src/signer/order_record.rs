//! The operators' chain as a coordinator has applied it. Like the signer's record it outlives the data directory, so
//! an order that a majority has confirmed reaches every eviction, and no lying leader can open a round without it.

use std::sync::Arc;

use serde::{Deserialize, Serialize};

use super::{Denial, signer_state::Signer};
use crate::{
    Announcement, CommitteeChain, Consortium, Role, Signed, TaskId,
    state::{ClusterState, Exclusions, Operation, OperatorChain, Order, OrderedState},
};

/// The latest chain of orders that a coordinator has applied.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct OrderRecord {
    orders: Vec<Arc<Signed<Order>>>,
    /// For each order, the first round that had not opened when it was applied. An [inherited](Self::inherit_orders)
    /// order has none until then.
    first_rounds: Vec<u64>,
}

impl OrderRecord {
    /// Returns the orders, oldest first.
    pub fn get_orders(&self) -> &[Arc<Signed<Order>>] {
        &self.orders
    }

    /// Lists the tasks that the orders create.
    pub fn list_tasks(&self) -> impl Iterator<Item = TaskId> {
        self.orders
            .iter()
            .filter_map(|order| Some(order.statement.find_created_task()?.id))
    }

    /// Returns whether `chain` has every recorded order, or is from a later eviction, which has chosen among the forks.
    pub fn is_covered_by(&self, chain: &OperatorChain) -> bool {
        // Each order names its predecessor, so the last one determines the others.
        let has_last = self.orders.last().is_none_or(|last| {
            let held = chain.get_orders().get(self.orders.len() - 1);
            held.is_some_and(|held| held.signature == last.signature)
        });
        has_last || chain.list_evicted().count() as u32 > self.get_epoch()
    }

    /// Returns the number of orders to evict: the latest epoch whose state the coordinator has applied.
    pub fn get_epoch(&self) -> u32 {
        let is_eviction =
            |order: &&Arc<Signed<Order>>| matches!(order.statement.operation, Operation::Evict(_));
        self.orders.iter().filter(is_eviction).count() as u32
    }

    /// Returns the keys of the revoked banks, and the principals that an order revokes or evicts by name. Other
    /// revocations depend on changes of the committee, which `committees` may lack.
    pub fn derive_exclusions(
        &self,
        consortium: &Consortium,
        committees: &CommitteeChain,
    ) -> Exclusions {
        let revoked = (self.orders.iter()).filter_map(|order| match order.statement.operation {
            Operation::Revoke(principal) if principal.role != Role::Bank => Some(principal),
            Operation::Evict(evicted) => Some(evicted.into()),
            _ => None,
        });
        let ordered = OrderedState::replay(consortium, committees, &self.orders);
        Exclusions {
            revoked_keys: (ordered.map(|it| it.roster.exclusions.revoked_keys)).unwrap_or_default(),
            revoked_principals: revoked.collect(),
            ..Exclusions::default()
        }
    }

    /// Returns the record of the chain in `state`, if that covers this one and differs from it.
    fn extend(&self, state: &ClusterState) -> Option<Self> {
        let orders = state.operator_chain.get_orders();
        let is_new = self.first_rounds.len() < self.orders.len()
            || orders.last().map(|it| it.signature) != self.orders.last().map(|it| it.signature);
        (is_new && self.is_covered_by(&state.operator_chain)).then_some(())?;
        let mut extended = self.with_orders(orders);
        (extended.first_rounds).resize(orders.len(), state.get_next_round_number());
        Some(extended)
    }

    /// Returns this record of a further task with the orders of `cluster`, the default task's record, if that is later.
    /// A coordinator confirms orders also while the task's signer is not open.
    pub fn inherit_orders(&self, cluster: &Self) -> Option<Self> {
        let get_position = |record: &Self| (record.get_epoch(), record.orders.len());
        (get_position(cluster) > get_position(self)).then(|| self.with_orders(&cluster.orders))
    }

    fn with_orders(&self, orders: &[Arc<Signed<Order>>]) -> Self {
        let pairs = orders.iter().zip(&self.orders);
        let common_count = (pairs.take_while(|(new, old)| new.signature == old.signature)).count();
        Self {
            orders: orders.to_vec(),
            first_rounds: Vec::from_iter(self.first_rounds.iter().copied().take(common_count)),
        }
    }

    /// Returns whether `announcement` names each order that was recorded before its round opened, or a later one of `chain`.
    fn admits_announcement(&self, chain: &OperatorChain, announcement: &Announcement) -> bool {
        let mut first_rounds = self.first_rounds.iter();
        let Some(index) = first_rounds.rposition(|&round| round <= announcement.round) else {
            return true;
        };
        let later = chain.get_orders().iter().skip(index + 1);
        let mut heads = (later.map(|order| order.statement.previous)).chain([chain.get_head()]);
        heads.any(|head| announcement.operator_chain == Some(head))
    }
}

impl Signer {
    /// Sets the durable order record. `None` means that the coordinator may have confirmed orders without one.
    pub fn with_order_record(mut self, record: Option<Arc<OrderRecord>>) -> Self {
        self.order_record = record;
        self
    }

    /// Returns the order record. The caller makes it durable before it uses an output, or confirms an order.
    pub fn get_order_record(&self) -> Option<&Arc<OrderRecord>> {
        self.order_record.as_ref()
    }

    /// Records the chain of `state`. Fails if that lacks a recorded order, as a log does while it catches up.
    pub fn follow_orders(&mut self, state: &ClusterState) -> Result<(), Denial> {
        let empty = OrderRecord::default();
        let record = self.order_record.as_deref().unwrap_or(&empty);
        if !record.is_covered_by(&state.operator_chain) {
            return Err(Denial::NotReady);
        }
        if let Some(extended) = record.extend(state) {
            self.order_record = Some(extended.into());
        }
        Ok(())
    }

    /// Checks that no order was left out of the round of `announcement`. The record covers the chain of `state`.
    pub(super) fn check_named_orders(
        &self,
        state: &ClusterState,
        announcement: &Announcement,
    ) -> Result<(), Denial> {
        let is_admitted = (self.order_record.as_ref())
            .is_none_or(|record| record.admits_announcement(&state.operator_chain, announcement));
        is_admitted.then_some(()).ok_or(Denial::NotReady)
    }
}
