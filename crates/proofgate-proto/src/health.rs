//! Summarizes a status in one word and a few sentences, for the page and the command line.

use proofgate_core::{AbortReason, Committee, Principal, Role, text::escape_text};
use serde::Serialize;

use crate::status::{Alarm, ClusterStatus, NodeStatus};

/// How urgently an operator should look, in ascending order.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum HealthLevel {
    /// Nothing needs attention.
    Healthy,
    /// Rounds can go on, but a node is down or the latest ended round was aborted.
    Degraded,
    /// An alarm is raised.
    Alarm,
    /// No leader with a majority of the committee answers.
    Stalled,
}

/// The health of a cluster or a node.
#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
pub struct Health {
    /// The worst condition.
    pub level: HealthLevel,
    /// One sentence for each condition other than an alarm, the worst first.
    pub problems: Vec<String>,
}

impl Health {
    /// Assesses an ingest node or a verifier.
    pub fn from_node(has_leader: bool, alarms: &[Alarm]) -> Self {
        let stall =
            (!has_leader).then(|| "No leader answers this node, so it gets no work.".into());
        Self::from_conditions(stall, alarms, Vec::new())
    }

    /// Assesses a cluster.
    pub fn from_cluster(status: &ClusterStatus) -> Self {
        let mut problems = Vec::new();
        let nodes = status.nodes.iter();
        // A drained coordinator still votes and signs.
        let may_stop = |node: &NodeStatus| node.is_drained && node.node.role != Role::Coordinator;
        let down_nodes = nodes.filter(|node| !(node.is_up || node.is_unknown || may_stop(node)));
        let names = Vec::from_iter(down_nodes.map(|node| node.node.to_string()));
        if !names.is_empty() {
            problems.push(format!("Down: {}.", names.join(", ")));
        }
        if !status.is_ready && status.leader_silence_ms.is_none() && !status.lacks_majority {
            let coordinator = Principal::from(status.coordinator);
            problems.push(format!("{coordinator} is catching up, and does not vote."));
        }
        let ended = (status.rounds.iter()).find(|round| round.model_hash.is_some());
        if let Some((round, reason)) = ended.and_then(|one| Some((one, one.abort_reason.as_ref()?)))
            && reason.get_replacement().is_none()
            && !status.is_finished
        {
            // The reason ends the sentence, so its quotes and backslashes need no escapes.
            let reason = match reason {
                AbortReason::Operator { operator, reason } => {
                    format!("{operator} aborted the round: \"{}\"", escape_text(reason))
                }
                other => other.to_string(),
            };
            problems.push(format!("Round {} was aborted: {reason}.", round.round));
        }
        let stall = (status.leader_silence_ms).map(|silence_ms| describe_stall(status, silence_ms));
        let stall = stall.or(status.lacks_majority.then(|| {
            "Fewer than a majority of the committee are up, so nothing can be signed.".into()
        }));
        Self::from_conditions(stall, &status.alarms, problems)
    }

    fn from_conditions(stall: Option<String>, alarms: &[Alarm], problems: Vec<String>) -> Self {
        let level = match (&stall, alarms, &problems[..]) {
            (Some(_), ..) => HealthLevel::Stalled,
            (_, [_, ..], _) => HealthLevel::Alarm,
            (.., [_, ..]) => HealthLevel::Degraded,
            _ => HealthLevel::Healthy,
        };
        let problems = stall.into_iter().chain(problems).collect();
        Self { level, problems }
    }
}

fn describe_stall(status: &ClusterStatus, silence_ms: u64) -> String {
    let coordinators = (status.nodes.iter()).filter(|node| node.node.role == Role::Coordinator);
    let count = coordinators.clone().count();
    let up = coordinators.filter(|node| node.is_up);
    let is_voter = |node: &&NodeStatus| status.voters.iter().any(|&id| node.node == id.into());
    let (up_count, voter_count) = (up.clone().count(), up.filter(is_voter).count());
    let majority = Committee::compute_majority(count).max(status.quorum_size as usize);
    let consequence = match up_count < majority {
        true => format!("rounds stall without {majority}, unless only this one is cut off"),
        false if status.voters.is_empty() => {
            "this one has no log, and so does not know which of them vote".into()
        }
        false if voter_count < majority => format!(
            "only {voter_count} have the disk that votes, and rounds stall without {majority}. If those disks are lost, restart the cluster as docs/membership.md describes, or restore it from an export"
        ),
        false => "rounds stall until they elect one".into(),
    };
    format!(
        "No leader has answered {} for {} s. {up_count} of {count} coordinators are reachable: {consequence}.",
        Principal::from(status.coordinator),
        silence_ms / 1_000,
    )
}
