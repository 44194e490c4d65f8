//! What each heartbeat and each log entry read of a task's orders. A scan of the chain would cost tasks times orders.

use super::{CheckpointPolicy, Operation, OperatorChain};
use crate::CoordinatorId;

/// A function of the orders in one task's view. It is not stored.
#[derive(Clone, Debug, Default, PartialEq)]
pub(crate) struct ChainIndex {
    /// The index of the order that has created the task.
    pub creation: Option<usize>,
    pub is_finished: bool,
    /// The index of the latest order that replaces the model.
    pub last_replacement: Option<usize>,
    /// The indexes of the orders that promote a model.
    pub promotions: Vec<usize>,
    pub checkpoint_policies: Vec<CheckpointPolicy>,
    pub evicted: Vec<CoordinatorId>,
}

impl ChainIndex {
    /// Adds the `operation` of the order at `index`.
    pub(super) fn add_operation(&mut self, index: usize, operation: &Operation) {
        match *operation {
            Operation::CreateTask => _ = self.creation.get_or_insert(index),
            Operation::FinishTask => self.is_finished = true,
            Operation::ReplaceModel(_) => self.last_replacement = Some(index),
            Operation::Promote(_) => self.promotions.push(index),
            Operation::SetCheckpoints(policy) => self.checkpoint_policies.push(policy),
            Operation::Evict(evicted) => self.evicted.push(evicted),
            _ => {}
        }
    }
}

impl OperatorChain {
    /// Derives the index of a chain that was decoded, or converted to another view.
    pub(crate) fn rebuild_index(mut self) -> Self {
        self.index = ChainIndex::default();
        for (index, order) in self.orders.iter().enumerate() {
            self.index.add_operation(index, &order.statement.operation);
        }
        self
    }
}
