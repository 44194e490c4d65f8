//! The list of tasks, for banks and operators.

use std::fmt;

use proofgate_core::{Committee, DEFAULT_TASK_NAME, Digest, Endorsed, TaskId, state::ClusterState};
use serde::Serialize;

/// Asks a coordinator for the tasks that the caller may read. This is a linearizable read.
#[derive(Clone, Debug)]
pub struct ListTasks {
    /// The one task to list, or `None` for all.
    pub name: Option<String>,
}

/// The answer to [`ListTasks`].
#[derive(Clone, Debug, PartialEq)]
pub struct TaskList {
    /// The changes of the cluster's committee.
    pub committee_changes: Vec<Endorsed<Committee>>,
    /// The default task, and then the others by name.
    pub tasks: Vec<TaskSummary>,
}

/// One task.
#[derive(Clone, Debug, PartialEq, Serialize)]
pub struct TaskSummary {
    /// Its id.
    pub id: TaskId,
    /// Its name.
    pub name: String,
    /// The changes of its committee, the inherited ones included.
    #[serde(skip)]
    pub committee_changes: Vec<Endorsed<Committee>>,
    /// Whether rounds open.
    pub phase: TaskPhase,
    /// The number of banks on its roster.
    pub bank_count: u32,
    /// Its latest certified round, or 0.
    pub ended_round: u64,
    /// The hash of its model, if one is loaded.
    pub model_hash: Option<Digest>,
}

/// Whether the rounds of a task open.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum TaskPhase {
    /// They do, or a last one is in progress.
    Running,
    /// None opens until an operator resumes the task.
    Paused,
    /// None opens again, and the last one is in progress.
    Finishing,
    /// The last one has ended.
    Finished,
}

impl fmt::Display for TaskPhase {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.pad(&format!("{self:?}").to_lowercase())
    }
}

impl TaskSummary {
    /// Describes `states`: the default task first, and then the others by name.
    pub fn from_states<'a>(states: impl Iterator<Item = &'a ClusterState>) -> Vec<Self> {
        let mut tasks = Vec::from_iter(states.map(Self::from));
        tasks.sort_by_key(|task| (task.name != DEFAULT_TASK_NAME, task.name.clone()));
        tasks
    }
}

impl From<&ClusterState> for TaskSummary {
    fn from(state: &ClusterState) -> Self {
        let phase = match (state.operator_chain.is_task_finished(), state.round_limit) {
            (true, _) if state.has_ended() => TaskPhase::Finished,
            (true, _) => TaskPhase::Finishing,
            (false, Some(0)) if state.round.is_none() => TaskPhase::Paused,
            (false, _) => TaskPhase::Running,
        };
        Self {
            id: state.get_task(),
            name: state.get_task_name().to_owned(),
            committee_changes: state.committees.get_changes_after(0).to_vec(),
            phase,
            bank_count: state.roster.banks.len() as u32,
            ended_round: state.certificates.len() as u64,
            model_hash: state.model.map(|(model, _)| model.model.hash),
        }
    }
}
