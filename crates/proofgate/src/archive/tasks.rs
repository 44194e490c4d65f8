//! Finds the further tasks of a cluster in stored statements, without a running node.

use std::collections::BTreeMap;

use anyhow::Context;
use proofgate_core::{
    Consortium, DEFAULT_TASK_NAME, NamedTask, Statement,
    state::{Operation, Transcript},
};

use super::{
    contents::{Archive, ORDERS, list_chains},
    store::Store,
};

/// What the tasks of one cluster have in common in an archive.
#[derive(Default)]
pub struct ArchivedCluster {
    /// The further tasks that have objects.
    pub tasks: Vec<NamedTask>,
    /// The unverified chains of the orders of all tasks. Each task has a copy of its own, and any of them may lag.
    pub chains: Vec<Transcript>,
}

impl ArchivedCluster {
    /// Reads the orders of every task of the cluster of `consortium` under `location`.
    pub async fn read(location: &str, consortium: &Consortium) -> anyhow::Result<Self> {
        let (mut tasks, mut orders) = (Vec::new(), BTreeMap::new());
        for id in Store::list_tasks(location).await? {
            let mut archive = Archive::open(location, &consortium.to_task(id), true).await?;
            let own = [Transcript {
                orders: archive.read_statements(ORDERS).await?,
                ..Transcript::default()
            }];
            tasks.extend(list_created_tasks(consortium, &own).find(|task| task.id == id));
            for order in
                (own[0].orders.iter()).filter(|it| it.statement.cluster_id == consortium.cluster_id)
            {
                let known =
                    orders.entry((order.statement.compute_digest(), order.signature.to_bytes()));
                let known = known.or_insert_with(|| order.clone());
                if matches!(known.statement.operation, Operation::Sealed(_)) {
                    *known = order.clone();
                }
            }
        }
        let chains = list_chains(orders.into_values().collect()).collect();
        Ok(Self { tasks, chains })
    }
}

/// Lists the tasks of the cluster of `consortium` that the unverified orders in `transcripts` create.
pub fn list_created_tasks(
    consortium: &Consortium,
    transcripts: &[Transcript],
) -> impl Iterator<Item = NamedTask> {
    (transcripts.iter().flat_map(|it| &it.orders))
        .filter_map(|order| order.statement.find_created_task())
        .filter(|task| {
            task.is_of_cluster(consortium.cluster_id) && NamedTask::check_name(&task.name).is_ok()
        })
        .cloned()
}

/// Returns the root of trust of the task `name` among `tasks`. Without a name, it returns that of the default task, and all `tasks`.
pub fn select_tasks(
    consortium: Consortium,
    tasks: impl IntoIterator<Item = NamedTask>,
    name: Option<&str>,
) -> anyhow::Result<(Consortium, Vec<NamedTask>)> {
    let id = match name {
        None => return Ok((consortium, tasks.into_iter().collect())),
        Some(DEFAULT_TASK_NAME) => consortium.get_default_task(),
        Some(name) => {
            let task = tasks.into_iter().find(|task| task.name == name);
            task.with_context(|| format!("no stored order creates the task {name:?}"))?
                .id
        }
    };
    Ok((consortium.to_task(id), Vec::new()))
}
