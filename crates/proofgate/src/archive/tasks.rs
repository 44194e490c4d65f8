//! Finds the further tasks of a cluster in stored statements, without a running node.

use anyhow::Context;
use proofgate_core::{Consortium, DEFAULT_TASK_NAME, NamedTask, state::Transcript};

use super::{
    contents::{Archive, ORDERS},
    store::Store,
};

impl Archive {
    /// Lists the further tasks of the cluster of `consortium` that have objects under `location`.
    pub async fn list_tasks(
        location: &str,
        consortium: &Consortium,
    ) -> anyhow::Result<Vec<NamedTask>> {
        let mut tasks = Vec::new();
        for id in Store::list_tasks(location).await? {
            let mut archive = Self::open(location, &consortium.to_task(id), true).await?;
            let orders = Transcript {
                orders: archive.read_statements(ORDERS).await?,
                ..Transcript::default()
            };
            tasks.extend(list_created_tasks(consortium, &[orders]).find(|task| task.id == id));
        }
        Ok(tasks)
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
