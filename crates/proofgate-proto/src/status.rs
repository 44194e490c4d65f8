//! One coordinator's view of the cluster, for operators.

use std::collections::BTreeMap;

use proofgate_core::{
    AbortReason, CoordinatorId, Digest, Principal, closing::RoundWait, state::Phase,
};
use proofgate_model::{RoundReport, TrainingPlan};
use serde::{Deserialize, Serialize};

/// One coordinator's view of the cluster.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ClusterStatus {
    /// The cluster.
    pub cluster_id: Digest,
    /// The coordinator that answers.
    pub coordinator: CoordinatorId,
    /// The leader, as far as it knows.
    pub leader: Option<CoordinatorId>,
    /// The Raft term.
    pub term: u64,
    /// The index of its latest applied log entry.
    pub applied_index: u64,
    /// Whether it votes and is in contact with a leader that has a majority.
    pub is_ready: bool,
    /// The coordinators that vote.
    pub voters: Vec<CoordinatorId>,
    /// The coordinator that the operator has ordered to join the committee, until it has.
    pub newcomer: Option<NewcomerStatus>,
    /// Whether the opening of rounds is paused.
    pub is_paused: bool,
    /// The number of enrolled banks.
    pub bank_count: u32,
    /// The hash of the latest certified model.
    pub model_hash: Option<Digest>,
    /// The bounds of the round in progress, or else of the next one. `None` without a model.
    pub bounds: Option<Bounds>,
    /// The current round and the retained ones, newest first.
    pub rounds: Vec<RoundStatus>,
    /// What the current round waits for once it is closed; 16 entries at most.
    pub waits: Vec<RoundWait>,
    /// The coordinators, and the other nodes that the leader has heard from.
    pub nodes: Vec<NodeStatus>,
    /// The conditions that need an operator's attention.
    pub alarms: Vec<Alarm>,
}

/// The bounds on one bank's weights, in model units.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Bounds {
    /// The bound on the L2 norm.
    pub l2_bound: f64,
    /// The bound on each coordinate.
    pub coordinate_bound: f64,
}

impl From<&TrainingPlan> for Bounds {
    fn from(plan: &TrainingPlan) -> Self {
        Self {
            l2_bound: plan.get_l2_bound(),
            coordinate_bound: plan.get_coordinate_bound(),
        }
    }
}

/// A coordinator that is about to join the committee.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct NewcomerStatus {
    /// The coordinator.
    pub coordinator: CoordinatorId,
    /// Whether it holds the log and the model. It then joins when the current round has ended.
    pub has_caught_up: bool,
}

/// The progress of one round.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct RoundStatus {
    /// The round number.
    pub round: u64,
    /// The phase.
    pub phase: Phase,
    /// The scheduled duration.
    pub duration_ms: u64,
    /// The time until the deadline.
    pub remaining_ms: u64,
    /// The sum of the extensions.
    pub extension_ms: u64,
    /// The on-time submissions that await a body or a decision.
    pub pending_count: u32,
    /// The accepted submissions.
    pub accepted_count: u32,
    /// The accepted submissions that are in a sum on a majority of coordinators, and need no body.
    pub folded_count: u32,
    /// The logged refusals by reason. A header that is late or for another round is not logged.
    pub refusals: BTreeMap<String, u32>,
    /// The model hash after the round, once it has ended.
    pub model_hash: Option<Digest>,
    /// The reason, if the round was aborted.
    pub abort_reason: Option<AbortReason>,
    /// The certified norms and metrics, if the round was published with a report.
    pub report: Option<RoundReport>,
}

/// The health of one node.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct NodeStatus {
    /// The node.
    pub node: Principal,
    /// Its address; verifiers have none.
    pub address: Option<String>,
    /// Whether the leader has heard from it recently.
    pub is_up: bool,
    /// Whether it gets no new work.
    pub is_drained: bool,
    /// Whether it stores bodies.
    pub is_ingest: bool,
    /// The number of uploads and replica writes in progress.
    pub upload_count: u32,
}

/// A condition that needs an operator's attention.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Alarm {
    /// The node that raised it.
    pub node: Principal,
    /// The stable name of the condition, such as `verdict_disagreement`.
    pub kind: String,
    /// The details of its latest occurrence.
    pub message: String,
}

proofgate_core::include_conversions!("status");
