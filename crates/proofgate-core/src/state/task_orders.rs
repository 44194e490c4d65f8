//! The orders of further tasks. All tasks share one operators' chain, and each has its own view of it.
//!
//! The signatures on an order for a task cover only its [`SealedOperation`]. So whoever is no member of that task
//! gets the chain with the operation sealed, and can still verify it.

use std::{cell::Cell, sync::Arc};

use serde::{Deserialize, Deserializer, Serialize, de::Error};

use super::{Operation, OperatorChain, Order};
use crate::{Digest, NamedTask, Signed, TaskId, encoding};

/// An operation on a task other than the default one.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct TaskOperation {
    /// The task.
    pub task: NamedTask,
    /// What to do. It is one for which [`Operation::is_for_one_task`] holds.
    #[serde(deserialize_with = "deserialize_unnested")]
    pub operation: Operation,
}

/// What is public of a [`TaskOperation`]. Without the random id of the task, it reveals nothing.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct SealedOperation {
    digest: Digest,
    /// Shows the members of the task that the operation is theirs, so that nobody can hide it from them.
    tag: Digest,
}

impl SealedOperation {
    fn from_digest(task: TaskId, digest: Digest) -> Self {
        let tag = Digest::compute(&encoding::encode(&("proofgate/task-tag/v1", task, digest)));
        Self { digest, tag }
    }
}

/// Bounds the recursion of a decoder, which has no limit of its own.
fn deserialize_unnested<'de, D: Deserializer<'de>>(deserializer: D) -> Result<Operation, D::Error> {
    thread_local!(static IS_DECODING: Cell<bool> = const { Cell::new(false) });
    if IS_DECODING.replace(true) {
        return Err(D::Error::custom("an operation names two tasks"));
    }
    let result = Operation::deserialize(deserializer);
    IS_DECODING.set(false);
    result
}

impl Operation {
    /// Returns whether this concerns one task: the default one, unless [`Self::ForTask`] encloses it. Any other
    /// operation concerns the whole cluster. It has no wildcard, so a new operation does not compile without a row.
    pub fn is_for_one_task(&self) -> bool {
        use Operation::*;
        match self {
            CreateTask
            | FinishTask
            | LoadModel { .. }
            | ContinueTraining(_)
            | ReplaceModel(_)
            | Configure(_)
            | Enroll(_)
            | SetSizes(_)
            | SetCheckpoints(_)
            | Attach(_)
            | Promote(_)
            | Pause
            | Resume { .. }
            | OpenRounds { .. }
            | Abort { .. }
            | RecordRefusal { .. } => true,
            RotateKey(..)
            | Revoke(_)
            | RevokeNonMember(_)
            | RestateRevokedKeys(_)
            | RevokeKeys(_)
            | Drain(_)
            | Undrain(_)
            | Register(_)
            | ReplaceCoordinator { .. }
            | AddCoordinator(_)
            | MoveCoordinator(..)
            | Evict(_)
            | AddOperator(_)
            | SetOperator(..)
            | SetApprovalThreshold(_)
            | WithdrawApproval(_)
            | Upgrade(_)
            | ForTask(_)
            | Sealed(_) => false,
        }
    }

    /// Returns whether this would open a round or change the model, which no order may do in a finished task.
    pub(super) fn continues_task(&self) -> bool {
        self.opens_rounds() || matches!(self, Self::ReplaceModel(_) | Self::LoadModel { .. })
    }

    /// Returns this operation for `task`, where `None` is the default task. One that concerns the whole cluster stays as it is.
    pub fn to_task(self, task: Option<&NamedTask>) -> Self {
        match task.filter(|_| self.is_for_one_task()) {
            Some(task) => Self::ForTask(Box::new(TaskOperation {
                task: task.clone(),
                operation: self,
            })),
            None => self,
        }
    }

    /// Returns the task that this operation names, if any, and what it does.
    pub fn split_task(&self) -> (Option<&NamedTask>, &Self) {
        match self {
            Self::ForTask(scoped) => (Some(&scoped.task), &scoped.operation),
            _ => (None, self),
        }
    }

    /// Returns what signatures cover in place of this operation, if it names a task.
    pub(super) fn seal(&self) -> Option<Self> {
        let Self::ForTask(scoped) = self else {
            return None;
        };
        let digest = Digest::compute(&encoding::encode(&("proofgate/task-operation/v1", scoped)));
        Some(Self::Sealed(SealedOperation::from_digest(
            scoped.task.id,
            digest,
        )))
    }

    /// Returns whether this is the sealed form of an operation on `task`.
    pub fn is_sealed_for(&self, task: TaskId) -> bool {
        matches!(*self, Self::Sealed(sealed) if sealed == SealedOperation::from_digest(task, sealed.digest))
    }
}

impl Order {
    /// Returns the operation as it was signed, whichever task's view this order is in.
    pub fn get_signed_operation(&self) -> &Operation {
        self.signed_operation.as_deref().unwrap_or(&self.operation)
    }

    /// Returns the task that this order creates.
    pub fn find_created_task(&self) -> Option<&NamedTask> {
        let (task, operation) = self.get_signed_operation().split_task();
        task.filter(|_| *operation == Operation::CreateTask)
    }

    pub(super) fn with_operation(&self, operation: Operation) -> Self {
        Self {
            operation,
            signed_operation: None,
            approvals: self.approvals.clone(),
            ..*self
        }
    }
}

impl Signed<Order> {
    /// Returns this order as `task` sees it, where `None` is the default task: an operation on that task has no
    /// [`Operation::ForTask`] around it, and one on the default task is [`Operation::Sealed`] for the others. The
    /// encoding and the digest stay the same.
    pub fn to_view(self: Arc<Self>, task: Option<TaskId>) -> Arc<Self> {
        let signed = self.statement.get_signed_operation();
        let visible = match (signed.split_task(), task) {
            ((Some(named), operation), Some(task))
                if named.id == task && operation.is_for_one_task() =>
            {
                Some(operation.clone())
            }
            ((None, operation), Some(_)) if operation.is_for_one_task() => {
                // All further tasks share one copy.
                if self.statement.signed_operation.is_some() {
                    return self;
                }
                Some(Operation::Sealed(SealedOperation::default()))
            }
            _ => None,
        };
        let statement = match visible {
            Some(operation) => Order {
                signed_operation: Some(signed.clone().into()),
                ..self.statement.with_operation(operation)
            },
            None if self.statement.signed_operation.is_none() => return self,
            None => self.statement.with_operation(signed.clone()),
        };
        Arc::new(Self { statement, ..*self })
    }
}

impl OperatorChain {
    /// Returns this chain as `task` sees it, where `None` is the default task.
    pub fn to_view(&self, task: Option<TaskId>) -> Self {
        self.to_shared_view(task, None)
    }

    /// Does the same as [`Self::to_view`]. `sibling` is a further task's view of this chain, with which the result
    /// shares the orders of the default task.
    pub(super) fn to_shared_view(&self, task: Option<TaskId>, sibling: Option<&Self>) -> Self {
        let orders = self.orders.iter().enumerate().map(|(index, order)| {
            let shared = (sibling.and_then(|it| it.orders.get(index)))
                .filter(|it| matches!(it.statement.operation, Operation::Sealed(_)));
            shared.unwrap_or(order).clone().to_view(task)
        });
        let view = Self {
            task,
            orders: orders.collect(),
            ..self.clone()
        };
        view.rebuild_index()
    }

    /// Returns the task whose view this is, unless that is the default one.
    pub fn find_task(&self) -> Option<&NamedTask> {
        let creation = self.orders.get(self.index.creation?)?;
        creation.statement.find_created_task()
    }

    /// Lists the tasks that these orders have created, oldest first.
    pub fn list_tasks(&self) -> impl Iterator<Item = &NamedTask> {
        self.orders
            .iter()
            .filter_map(|order| order.statement.find_created_task())
    }

    /// Describes the sealed orders of a default task's chain that belong to none of `tasks`, if there are any.
    pub fn describe_missing_tasks(&self, tasks: &[NamedTask]) -> Option<String> {
        let operations = self
            .orders
            .iter()
            .map(|it| it.statement.get_signed_operation());
        let is_missing = |operation: &&Operation| {
            matches!(operation, Operation::Sealed(_))
                && !tasks.iter().any(|task| operation.is_sealed_for(task.id))
        };
        let count = operations.filter(is_missing).count();
        (count > 0 && self.task.is_none()).then(|| format!("the further tasks of {count} orders"))
    }

    /// Returns whether an order has finished the task whose view this is.
    pub fn is_task_finished(&self) -> bool {
        self.task.is_some() && self.index.is_finished
    }

    /// Returns the orders for a member of the task whose view this is. The operations on other tasks are sealed.
    pub fn list_public_orders(&self) -> Vec<Arc<Signed<Order>>> {
        self.list_public_orders_after(0)
    }

    /// Does the same as [`Self::list_public_orders`], without the first `skipped_count` orders.
    pub fn list_public_orders_after(&self, skipped_count: usize) -> Vec<Arc<Signed<Order>>> {
        let seal_order = |order: &Arc<Signed<Order>>| match order.statement.operation.seal() {
            Some(sealed) => Arc::new(Signed {
                statement: order.statement.with_operation(sealed),
                ..**order
            }),
            None => order.clone(),
        };
        self.orders
            .iter()
            .skip(skipped_count)
            .map(seal_order)
            .collect()
    }
}

/// Returns whether one of `orders` is sealed. A coordinator needs every operation, so it takes no such chain.
pub(crate) fn has_sealed_order(orders: &[Arc<Signed<Order>>]) -> bool {
    (orders.iter())
        .any(|order| matches!(order.statement.get_signed_operation(), Operation::Sealed(_)))
}
