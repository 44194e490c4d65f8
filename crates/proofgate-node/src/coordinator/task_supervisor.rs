//! Starts each further task once the applied state has it, and lists the tasks for banks and operators.

use std::{collections::BTreeSet, sync::Arc, time::Duration};

use proofgate_core::{BankId, NamedTask, OperatorRole, Role, state::ClusterState};
use proofgate_proto::bank::{ListTasks, TaskList, TaskSummary};
use proofgate_transport::{Peer, Status};
use tokio::time::sleep;

use super::{leader::Leadership, task::SharedComponents};
use crate::{
    access::check_pinned_key,
    files::prepare_directory,
    node::{Node, Tasks, run_blocking},
    raft::Replica,
};

const START_RETRY_DELAY: Duration = Duration::from_secs(2);

/// Returns only if a component of a task has failed. A task that cannot start raises an alarm, and stops no other.
pub(super) async fn start_further_tasks(
    node: Arc<Node>,
    shared: Arc<SharedComponents>,
    leadership: Arc<Leadership>,
) -> anyhow::Result<()> {
    let (mut tasks, mut known) = (Tasks::default(), BTreeSet::new());
    loop {
        let find_new = |state: &ClusterState| {
            let (_, new) = state.tasks.iter().find(|(id, _)| !known.contains(*id))?;
            new.operator_chain.find_task().cloned()
        };
        let NamedTask { id, name } = tokio::select! {
            task = shared.cluster.applied.wait_for(find_new) => task,
            error = tasks.wait_for_failure() => return Err(error),
        };
        known.insert(id);
        tasks.spawn_fallible(run_task(
            node.to_task(id, &name),
            shared.clone(),
            leadership.clone(),
        ));
    }
}

async fn run_task(
    node: Arc<Node>,
    shared: Arc<SharedComponents>,
    leadership: Arc<Leadership>,
) -> anyhow::Result<()> {
    let (mut tasks, replica) = (Tasks::default(), shared.cluster.start_task(&node));
    let mut start = async || {
        let directory = node.config.data_directory.clone();
        run_blocking(move || {
            [directory.parent().unwrap_or(&directory), &directory]
                .into_iter()
                .try_for_each(prepare_directory)
        })
        .await?;
        let signer = shared
            .signers
            .open_signer(node.clone(), Some(&replica))
            .await?;
        shared
            .start_task(&node, &replica, &signer, &mut tasks)
            .await
    };
    let task = loop {
        let result = start().await;
        let message =
            (result.as_ref().err()).map(|error| format!("the task cannot start: {error:#}"));
        node.monitor.set_alarm("task_stopped", message);
        match result {
            Ok(task) => break task,
            Err(_) => sleep(START_RETRY_DELAY).await,
        }
    };
    leadership.add_task(task.coordinator.clone());
    Err(tasks.wait_for_failure().await)
}

pub(super) async fn list_tasks(
    replica: Arc<Replica>,
    peer: Peer,
    ListTasks { name }: ListTasks,
) -> Result<TaskList, Status> {
    replica.catch_up().await?;
    let (cluster, bank) = (replica.applied.read(), BankId(peer.principal.id));
    let grant = match peer.principal.role {
        Role::Bank => check_pinned_key(&peer, cluster.roster.banks.get(&bank).map(|it| it.key))
            .map(|()| None)?,
        _ => {
            check_pinned_key(&peer, cluster.operator_chain.get_key(peer.principal))?;
            let grant = (cluster.get_authority()).check_role(peer.principal, OperatorRole::Reader);
            Some(grant.map_err(|error| Status::permission_denied(error.to_string()))?)
        }
    };
    let may_read = |task: &&ClusterState| match &grant {
        Some(grant) => grant.covers_task(task.get_task_name()),
        None => task.roster.banks.contains_key(&bank),
    };
    let is_requested = |task: &&ClusterState| {
        name.as_deref()
            .is_none_or(|name| name == task.get_task_name())
    };
    let tasks =
        TaskSummary::from_states(cluster.list_tasks().filter(is_requested).filter(may_read));
    Ok(TaskList {
        committee_changes: cluster.committees.get_changes_after(0).to_vec(),
        tasks,
    })
}
