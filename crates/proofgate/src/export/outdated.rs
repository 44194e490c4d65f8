//! Finds the tasks of an export that are older than its other parts. An export must be one state of its cluster.

use std::{fmt, path::Path, sync::Arc};

use proofgate_core::{
    NamedTask, Signed, TaskId,
    state::{OperatorChain, Order},
};

use super::layout::*;

/// A task whose export lacks orders that the export of another task shows.
pub struct OutdatedTask {
    /// `None` is the default task.
    pub task: Option<NamedTask>,
    pub missed_orders: Vec<Arc<Signed<Order>>>,
}

impl fmt::Display for OutdatedTask {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let subject = match &self.task {
            Some(task) => format!("the task {}", task.name),
            None => "the cluster or its default task".into(),
        };
        write!(
            formatter,
            "{} later orders of {subject}, which the export of another task shows",
            self.missed_orders.len()
        )
    }
}

/// Compares `chain`, which is that of the export at `path`, and the readable chains of its `tasks` with the latest of them.
pub fn list_outdated_tasks(
    path: &Path,
    chain: &OperatorChain,
    tasks: &[NamedTask],
) -> Vec<OutdatedTask> {
    let read_chain = |task| {
        let orders = ExportDirectory(&get_task_path(path, task).ok()?).read_orders();
        Some(to_chain(orders.ok()?))
    };
    let further = Vec::from_iter(tasks.iter().filter_map(read_chain));
    let chains = || [chain].into_iter().chain(&further);
    let latest = chains().max_by_key(|it| it.get_recency()).unwrap_or(chain);
    let compared = chains().map(|chain| OutdatedTask {
        task: chain.find_task().cloned(),
        missed_orders: chain.list_missed_orders(latest),
    });
    compared.filter(|it| !it.missed_orders.is_empty()).collect()
}

/// Describes the rounds after `round_count` that an order of `task` in `chain` states to have ended, if there are any.
pub fn describe_missed_rounds(
    chain: &OperatorChain,
    task: TaskId,
    round_count: usize,
) -> Option<String> {
    let (first, last) = (round_count as u64 + 1, chain.find_last_ended_round(task));
    (first <= last)
        .then(|| format!("rounds {first} to {last}, which an order states to have ended"))
}
