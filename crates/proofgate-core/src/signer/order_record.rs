//! The operators' chain as a coordinator has applied it. Like the signer's record it outlives the data directory, so
//! an order that a majority has confirmed reaches every eviction, and no lying leader can open a round without it.

use std::{collections::BTreeMap, sync::Arc};

use serde::{Deserialize, Serialize};

use super::{Denial, signer_state::Signer};
use crate::{
    Announcement, CommitteeChain, Consortium, Role, Signed, TaskId,
    state::{ClusterState, Exclusions, Operation, OperatorChain, Order, OrderedState},
};

/// The latest chain of orders that a coordinator has applied. The signers of all its tasks share one.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct OrderRecord {
    orders: Vec<Arc<Signed<Order>>>,
    requirements: OrderRequirements,
    /// Set from the loss of both the record and the log until the orders are [checked](Signer::check_refill). It is the
    /// latest epoch for which the signer had frozen by then.
    refill_epoch: Option<u32>,
}

/// Which of the recorded orders the rounds of each task must name.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct OrderRequirements(BTreeMap<TaskId, Vec<Requirement>>);

/// From `first_round` on, an announcement names at least the first `order_count` orders.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
struct Requirement {
    first_round: u64,
    order_count: usize,
}

/// One is for the next round, and one for the round in progress. A majority has certified every earlier round, which
/// therefore gets no other announcement.
const MAX_REQUIREMENT_COUNT: usize = 2;

impl OrderRequirements {
    /// Makes the rounds of `task` from `first_round` on name the first `order_count` orders, which is no less than before.
    pub fn require_orders(&mut self, task: TaskId, first_round: u64, order_count: usize) {
        let requirements = self.0.entry(task).or_default();
        // An eviction can drop the round in progress.
        requirements.retain(|it| it.first_round < first_round);
        requirements.push(Requirement {
            first_round,
            order_count,
        });
        requirements.drain(..requirements.len().saturating_sub(MAX_REQUIREMENT_COUNT));
    }

    fn get_order_count(&self, task: TaskId, round: u64) -> usize {
        let mut requirements = self.0.get(&task).into_iter().flatten();
        (requirements.rfind(|it| it.first_round <= round)).map_or(0, |it| it.order_count)
    }

    /// Returns whether each of `task_count` tasks requires `order_count` orders of some round.
    fn are_complete(&self, task_count: usize, order_count: usize) -> bool {
        let mut latest = self.0.values().map(|it| it.last());
        self.0.len() >= task_count
            && latest.all(|it| it.is_some_and(|it| it.order_count == order_count))
    }
}

impl OrderRecord {
    /// Returns the record with these stored parts.
    pub fn new(orders: Vec<Arc<Signed<Order>>>, requirements: OrderRequirements) -> Self {
        Self {
            orders,
            requirements,
            refill_epoch: None,
        }
    }

    /// Returns this record as one that is refilled after the signer has frozen for `refill_epoch`, or as a complete one.
    pub fn with_refill_epoch(self, refill_epoch: Option<u32>) -> Self {
        Self {
            refill_epoch,
            ..self
        }
    }

    /// Returns the argument of [`Self::with_refill_epoch`].
    pub fn get_refill_epoch(&self) -> Option<u32> {
        self.refill_epoch
    }

    /// Returns the orders, oldest first.
    pub fn get_orders(&self) -> &[Arc<Signed<Order>>] {
        &self.orders
    }

    /// Returns which of the orders each round must name.
    pub fn get_requirements(&self) -> &OrderRequirements {
        &self.requirements
    }

    /// Returns the number of orders with which both this record and `orders` begin.
    pub fn count_common_orders(&self, orders: &[Arc<Signed<Order>>]) -> usize {
        let mut pairs = orders.iter().zip(&self.orders);
        // Each order names its predecessor.
        let last = pairs.rposition(|(other, own)| other.signature == own.signature);
        last.map_or(0, |index| index + 1)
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

    /// Returns the record of the chain in `state`, if that covers this one and differs from it. It has requirements for
    /// every task of `state`, also for one whose signer is not open.
    pub fn extend(&self, state: &ClusterState) -> Option<Self> {
        let orders = state.operator_chain.get_orders();
        let is_new = orders.last().map(|it| it.signature)
            != self.orders.last().map(|it| it.signature)
            || !(orders.is_empty()
                || (self.requirements).are_complete(1 + state.tasks.len(), orders.len()));
        (is_new && self.is_covered_by(&state.operator_chain)).then_some(())?;
        let common_count = self.count_common_orders(orders);
        let mut requirements = OrderRequirements::default();
        for task in state.list_tasks() {
            let id = task.get_task();
            for earlier in self.requirements.0.get(&id).into_iter().flatten() {
                let order_count = earlier.order_count.min(common_count);
                requirements.require_orders(id, earlier.first_round, order_count);
            }
            if requirements.get_order_count(id, u64::MAX) < orders.len() {
                requirements.require_orders(id, task.get_next_round_number(), orders.len());
            }
        }
        Some(Self::new(orders.to_vec(), requirements).with_refill_epoch(self.refill_epoch))
    }

    /// Returns whether `announcement` names each order that was recorded before its round opened, or a later one of `state`.
    fn admits_announcement(&self, state: &ClusterState, announcement: &Announcement) -> bool {
        let order_count = (self.requirements).get_order_count(state.get_task(), announcement.round);
        if order_count == 0 {
            return true;
        }
        let chain = &state.operator_chain;
        let later = chain.get_orders().iter().skip(order_count);
        let mut heads = (later.map(|order| order.statement.previous)).chain([chain.get_head()]);
        heads.any(|head| announcement.operator_chain == Some(head))
    }
}

impl Signer {
    /// Sets the durable order record. `None` means that the coordinator may have confirmed orders without one.
    pub fn with_order_record(mut self, record: Option<Arc<OrderRecord>>) -> Self {
        self.set_order_record(record);
        self
    }

    /// Replaces the order record by the coordinator's latest one, which the signer of any task may have extended.
    pub fn set_order_record(&mut self, record: Option<Arc<OrderRecord>>) {
        self.order_record = record;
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
            .is_none_or(|record| record.admits_announcement(state, announcement));
        is_admitted.then_some(()).ok_or(Denial::NotReady)
    }
}
