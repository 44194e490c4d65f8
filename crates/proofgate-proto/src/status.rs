//! One coordinator's view of the cluster, for operators.

use std::collections::BTreeMap;

use proofgate_core::{
    AbortReason, CoordinatorId, Digest, Principal, Replacement, SiteId,
    closing::RoundWait,
    history::{ArrivalSample, BankGroup, RoundTimes},
    state::{CheckpointPolicy, Phase},
};
use proofgate_model::{RoundReport, TrainingPlan};
use serde::{Deserialize, Serialize};

use crate::weights::WeightSummary;

/// One coordinator's view of the cluster.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ClusterStatus {
    /// The cluster.
    pub cluster_id: Digest,
    /// The name of the task, unless that is the default one.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub task: Option<String>,
    /// The coordinator that answers.
    pub coordinator: CoordinatorId,
    /// The leader, while one answers it.
    pub leader: Option<CoordinatorId>,
    /// The Raft term.
    pub term: u64,
    /// The index of its latest applied log entry.
    pub applied_index: u64,
    /// Whether it votes and is in contact with a leader that has a majority.
    pub is_ready: bool,
    /// Whether a leader answers it, but too few members are up to sign anything.
    #[serde(default)]
    pub lacks_majority: bool,
    /// The coordinators that vote.
    pub voters: Vec<CoordinatorId>,
    /// The number of them that an election and a commit need. It exceeds a majority in a committee that has grown to 5 or 7.
    #[serde(default)]
    pub quorum_size: u32,
    /// The coordinator that the operator has ordered to join the committee, until it has.
    pub newcomer: Option<NewcomerStatus>,
    /// Whether the opening of rounds is paused.
    pub is_paused: bool,
    /// Whether the task is finished, and its last round has ended.
    #[serde(default)]
    pub is_finished: bool,
    /// The number of enrolled banks.
    pub bank_count: u32,
    /// Their weights from the next round on, if an operator has signed sizes.
    pub weights: Option<WeightSummary>,
    /// The hash of the latest certified model.
    pub model_hash: Option<Digest>,
    /// The hash of the model that an operator has ordered to replace it, until that is certified.
    pub ordered_model_hash: Option<Digest>,
    /// The published rounds whose models are kept for a rollback, oldest first.
    pub restorable_rounds: Vec<u64>,
    /// Which models are kept beyond `retained_rounds`, if an operator has set that.
    pub checkpoint_policy: Option<CheckpointPolicy>,
    /// The bounds of the round in progress, or else of the next one. `None` without a model.
    pub bounds: Option<Bounds>,
    /// The current round and the retained ones, newest first.
    pub rounds: Vec<RoundStatus>,
    /// What the current round waits for once it is closed; 16 entries at most.
    pub waits: Vec<RoundWait>,
    /// The coordinators, the registered nodes, and any others that the leader has heard from.
    pub nodes: Vec<NodeStatus>,
    /// The conditions that need an operator's attention.
    pub alarms: Vec<Alarm>,
    /// The time for which no leader with a majority has answered it; `None` while one does.
    pub leader_silence_ms: Option<u64>,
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
    /// The refusals by reason. Of those that are not logged, such as `late`, each bank counts once.
    pub refusals: BTreeMap<String, u32>,
    /// The model hash after the round, once it has ended.
    pub model_hash: Option<Digest>,
    /// The reason, if the round was aborted.
    pub abort_reason: Option<AbortReason>,
    /// The certified norms and metrics, if the round was published with a report.
    pub report: Option<RoundReport>,
    /// The number of banks on the round's roster.
    pub bank_count: u32,
    /// When it opened, closed and ended.
    pub times: RoundTimes,
    /// What it waited for after its deadline, longest first.
    pub delays: Vec<RoundDelay>,
}

/// One thing that held a round up.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct RoundDelay {
    /// A [`RoundWait`] in words.
    pub cause: String,
    /// For how long. The delays of one round may overlap.
    pub duration_ms: u64,
}

impl RoundStatus {
    /// Returns the order that replaced the model, if the round carried one out. That is no failure.
    pub fn get_replacement(&self) -> Option<Replacement> {
        self.abort_reason.as_ref()?.get_replacement()
    }
}

/// One round with the outcome of every bank.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct RoundDetail {
    /// Its counts and its result.
    pub status: RoundStatus,
    /// Its banks, each in one group.
    pub groups: Vec<BankGroup>,
    /// How its counts grew. It is empty if the coordinator was down at the time.
    pub arrivals: Vec<ArrivalSample>,
}

/// What became of one bank in one round.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct BankOutcome {
    /// The round.
    pub round: u64,
    /// When it opened, in milliseconds since 1970.
    pub opened_unix_ms: Option<u64>,
    /// The outcome of a [`BankGroup`], or `not_enrolled`.
    pub outcome: String,
    /// The outcome in words.
    pub detail: String,
}

/// The health of one node.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct NodeStatus {
    /// The node.
    pub node: Principal,
    /// Its address, if it is known. Verifiers have none.
    pub address: Option<String>,
    /// Whether the leader has heard from it recently or, without a leader, whether it answers.
    pub is_up: bool,
    /// Whether it gets no new work.
    pub is_drained: bool,
    /// Whether it stores bodies.
    pub is_ingest: bool,
    /// The number of uploads and replica writes in progress.
    pub upload_count: u32,
    /// Whether `is_up` says nothing, because no leader answers, or a new one has yet to hear from this node.
    pub is_unknown: bool,
    /// Its site, if it is registered.
    pub site: Option<SiteId>,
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
    /// The time since that occurrence.
    pub age_s: u32,
    /// The name of the task that it concerns, unless that is the default one or the whole cluster.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub task: Option<String>,
}

proofgate_core::include_conversions!("status");
