//! What the operators' chain proves about a backup. A backup has one copy of that chain for each task, and each
//! copy is written at its own time.

use std::sync::Arc;

use crate::{
    Signed, TaskId,
    state::{Operation, OperatorChain, Order},
};

impl OperatorChain {
    /// Returns the latest round that an order states to have ended, in the view of `task`. An eviction may drop rounds, so
    /// only the orders after the latest one count.
    pub fn find_last_ended_round(&self, task: TaskId) -> u64 {
        let operations = self.orders.iter().rev().map(|it| &it.statement.operation);
        let operations = operations.take_while(|it| !matches!(it, Operation::Evict(_)));
        let rounds = operations.filter_map(|operation| match operation {
            Operation::ReplaceModel(change) => Some(change.ended_round),
            Operation::Promote(it) if it.source_cluster == task.to_cluster_id() => Some(it.round),
            Operation::Abort { round, .. } => round.checked_sub(1),
            _ => None,
        });
        rounds.max().unwrap_or(0)
    }

    /// Returns a key that is greater for a later copy of the chain. An eviction may drop orders.
    pub fn get_recency(&self) -> (usize, usize) {
        (self.list_evicted().count(), self.orders.len())
    }

    /// Lists the orders that this copy lacks, and that change what its task is restored with. `latest` is a copy
    /// in any view. What concerns the whole cluster is restored with the default task.
    pub fn list_missed_orders(&self, latest: &Self) -> Vec<Arc<Signed<Order>>> {
        let pairs = self.orders.iter().zip(&latest.orders);
        let shared = pairs.take_while(|(own, other)| own.signature == other.signature);
        let later = latest.orders.iter().skip(shared.count());
        let is_missed = |order: &&Arc<Signed<Order>>| match order.statement.get_signed_operation() {
            Operation::ForTask(scoped) => self.task == Some(scoped.task.id),
            sealed @ Operation::Sealed(_) => self.task.is_some_and(|it| sealed.is_sealed_for(it)),
            _ => self.task.is_none(),
        };
        match latest.get_recency() > self.get_recency() {
            true => later.filter(is_missed).cloned().collect(),
            false => Vec::new(),
        }
    }
}
