//! The further tasks in the replicated state.
//!
//! The cluster's state checks every order, and each task applies its view of it. All other commands name one task,
//! and change no other.

use std::{collections::BTreeMap, sync::Arc};

use super::{
    Changes, ClusterState, Command, Exclusions, Operation, OperationError, OperatorChain, Roster,
    TaskOperation, operate::OrderRules,
};
use crate::{
    CoordinatorId, DEFAULT_TASK_NAME, Digest, MAX_TASK_COUNT, NamedTask, RoundSettings, TaskId,
};

impl ClusterState {
    /// Returns whether this is the state of the cluster, and not that of a further task.
    pub fn is_default_task(&self) -> bool {
        self.committees.task_founding.is_none()
    }

    /// Returns the name of the task whose rounds this state holds.
    pub fn get_task_name(&self) -> &str {
        (self.operator_chain.find_task()).map_or(DEFAULT_TASK_NAME, |task| &task.name)
    }

    /// Returns whether an order has finished this task, and its last round has ended.
    pub fn has_ended(&self) -> bool {
        self.round.is_none()
            && self.find_pending_replacement().is_none()
            && self.operator_chain.is_task_finished()
    }

    /// Lists the states of the default task and of the further ones.
    pub fn list_tasks(&self) -> impl Iterator<Item = &Self> {
        [self].into_iter().chain(self.tasks.values())
    }

    /// Returns the state of `task`, which may be the default one.
    pub fn find_task(&self, task: TaskId) -> Option<&Self> {
        match task == self.get_task() {
            true => Some(self),
            false => self.tasks.get(&task),
        }
    }

    /// Returns a task that has yet to hand over to the cluster's committee. Nothing waits for one that has ended.
    pub fn find_lagging_task(&self) -> Option<&Self> {
        let version = self.committees.get_latest().version;
        (self.tasks.values())
            .find(|task| task.committees.get_latest().version < version && !task.has_ended())
    }

    /// Returns whether a task has yet to hand over to the new member `id`, which gets its vote only after that.
    pub fn has_task_without(&self, id: CoordinatorId) -> bool {
        (self.find_lagging_task())
            .is_some_and(|task| task.committees.get_latest().find_member(id).is_none())
    }

    /// Applies one committed command of `task`. One of an unknown task changes nothing.
    pub fn apply_to_task(&mut self, task: TaskId, command: Command, changes: &mut Changes) {
        if task == self.get_task() {
            return self.apply(command, changes);
        }
        if let Some(state) = self.tasks.get_mut(&task) {
            let version = state.committees.get_latest().version;
            state.apply(command, changes);
            if state.committees.get_latest().version != version {
                self.advance_tasks(changes);
            }
        }
    }

    /// Returns what changes whenever the further tasks have something to follow.
    pub(super) fn get_shared_position(&self) -> (Digest, u32) {
        (
            self.operator_chain.get_head(),
            self.committees.get_latest().version,
        )
    }

    /// Has each further task follow the cluster's committee, one version at a time, and open a round that is due.
    pub(super) fn advance_tasks(&mut self, changes: &mut Changes) {
        for task in self.tasks.values_mut() {
            let successors = self
                .committees
                .get_changes_after(task.committees.get_latest().version);
            let successor = successors.first().filter(|_| task.next_committee.is_none());
            task.next_members = successor.map(|next| next.statement.members.clone());
            task.advance(changes);
        }
    }

    /// Returns the orders as the further `task` sees them.
    pub(super) fn derive_task_chain(&self, task: TaskId) -> OperatorChain {
        let sibling = self.tasks.values().next().map(|it| &it.operator_chain);
        self.operator_chain.to_shared_view(Some(task), sibling)
    }

    /// Returns the state of `task` before the order that creates it.
    pub(super) fn create_task(&self, task: TaskId) -> Self {
        // A replay of the task's view knows only those revoked keys that an order lists.
        let orders = self.operator_chain.get_orders().iter();
        let revoked_keys = orders.filter_map(|order| match &order.statement.operation {
            Operation::RevokeKeys(keys) | Operation::RestateRevokedKeys(keys) => Some(keys),
            _ => None,
        });
        let exclusions = Exclusions {
            revoked_keys: revoked_keys.flatten().copied().collect(),
            ..self.roster.exclusions.clone()
        };
        Self {
            committees: self.committees.to_task(task),
            next_members: None,
            awaited_newcomer: None,
            next_committee: None,
            roster: Arc::new(Roster {
                banks: BTreeMap::new(),
                exclusions,
            }),
            registry: self.registry.clone(),
            operator_chain: self.derive_task_chain(task),
            settings: RoundSettings::create_initial(),
            round_limit: Some(0),
            model: None,
            next_subset_keys: BTreeMap::new(),
            round: None,
            archive: Default::default(),
            retained_announcements: Vec::new(),
            certificates: Default::default(),
            operations: Vec::new(),
            tasks: BTreeMap::new(),
        }
    }

    /// Gives the further tasks of a decoded state what the encoding holds only once.
    pub(crate) fn link_tasks(mut self) -> Self {
        let mut sibling = None;
        for (&id, task) in &mut self.tasks {
            task.registry = self.registry.clone();
            task.operator_chain = self.operator_chain.to_shared_view(Some(id), sibling);
            sibling = Some(&task.operator_chain);
        }
        self.share_exclusions();
        self
    }

    /// Gives each further task the cluster's revoked and drained nodes.
    pub(super) fn share_exclusions(&mut self) {
        for task in self.tasks.values_mut() {
            let (own, shared) = (
                &mut Arc::make_mut(&mut task.roster).exclusions,
                &self.roster.exclusions,
            );
            own.revoked_principals
                .clone_from(&shared.revoked_principals);
            own.drained_nodes.clone_from(&shared.drained_nodes);
        }
    }

    pub(super) fn check_task_operation(
        &self,
        TaskOperation { task, operation }: &TaskOperation,
        rules: OrderRules,
    ) -> Result<(), OperationError> {
        match operation {
            Operation::CreateTask => return self.check_new_task(task),
            Operation::RecordRefusal { .. } => return self.check_operation(operation, rules),
            _ if !operation.is_for_one_task() => return Err(OperationError::NotForOneTask),
            _ => {}
        }
        let state = (self.tasks.get(&task.id))
            .filter(|state| state.get_task_name() == task.name)
            .ok_or_else(|| OperationError::UnknownTask(task.name.clone()))?;
        match operation {
            _ if operation.continues_task() && state.operator_chain.is_task_finished() => {
                return Err(OperationError::TaskFinished(task.name.clone()));
            }
            Operation::Enroll(banks) => {
                let mut unknown = banks
                    .iter()
                    .filter(|&&(bank, key)| self.roster.find_bank(bank, key).is_none());
                unknown
                    .next()
                    .map_or(Ok(()), |&(bank, _)| Err(OperationError::NotEnrolled(bank)))?;
            }
            _ => {}
        }
        state.check_operation(operation, rules)
    }

    /// Checks that an order could create `task` now.
    pub fn check_new_task(&self, task: &NamedTask) -> Result<(), OperationError> {
        NamedTask::check_name(&task.name)?;
        let chain = &self.operator_chain;
        let first_operation = chain
            .get_orders()
            .first()
            .map(|order| &order.statement.operation);
        if matches!(first_operation, Some(Operation::Upgrade(_))) {
            Err(OperationError::NoTasksInVersion1)
        } else if self.find_task(task.id).is_some()
            || chain.list_tasks().any(|it| it.name == task.name)
        {
            Err(OperationError::TaskExists(task.name.clone()))
        } else if self.tasks.len() >= MAX_TASK_COUNT {
            Err(OperationError::TooManyTasks)
        } else if !task.is_of_cluster(self.committees.get_cluster_id()) {
            Err(OperationError::InvalidTaskId(task.name.clone()))
        } else if task.id.get_committee_version() != self.committees.get_latest().version {
            Err(OperationError::StaleTask)
        } else {
            Ok(())
        }
    }
}
