//! Signs this node's statements, and reports the commands of others whose evidence is invalid.

use std::fmt::Display;

use proofgate_core::{
    Principal, RoundId, Signed, Statement, Violation, decision::Disagreement, state::ClusterState,
};
use proofgate_proto::status::{Alarm, NodeStatus};
use proofgate_transport::Status;

use crate::{monitor::Monitor, node::Node};

impl Node {
    /// Signs `statement` with the key that the registry pins for this node.
    pub fn sign<T: Statement>(&self, statement: T) -> Signed<T> {
        Signed::sign(statement, self.principal, self.identity.get_signing_key())
    }
}

impl Monitor {
    /// Raises the alarm for a command or a statement that no honest `source` sends.
    pub fn report_violation(&self, source: impl Display, violation: &Violation) {
        let message = format!("{source} sent an invalid command: {violation}");
        self.raise_alarm("invalid_command", message);
    }

    pub fn report_disagreement(&self, round: RoundId, disagreement: &Disagreement) {
        self.raise_alarm(
            "verdict_disagreement",
            format!("round {round}: {disagreement}"),
        );
    }
}

/// Returns the answer to a request with `violation`.
pub(crate) fn to_rejection(violation: &Violation) -> Status {
    match violation {
        Violation::TooLong { .. } => Status::out_of_range(violation.to_string()),
        _ => Status::invalid_argument(violation.to_string()),
    }
}

/// Returns the alarm of `coordinator` for the seats of revoked members, which count until they are replaced.
pub(crate) fn find_committee_alarm(coordinator: Principal, state: &ClusterState) -> Option<Alarm> {
    let (committee, active_count) = (
        state.committees.get_latest(),
        state.list_active_members().count(),
    );
    let seats = committee
        .members
        .iter()
        .map(|member| Principal::from(member.id));
    let revoked = seats.filter(|&seat| state.roster.is_revoked(seat));
    let revoked = Vec::from_iter(revoked.map(|seat| seat.to_string()));
    let majority = committee.get_majority();
    let tolerance = match active_count.saturating_sub(majority) {
        0 => "no crash".into(),
        count => format!("{count} of them crashing"),
    };
    (!revoked.is_empty()).then(|| Alarm {
        node: coordinator,
        kind: "seat_vacant".into(),
        message: format!(
            "every statement needs {majority} of {active_count} coordinators, so rounds survive {tolerance}; replace {} with `proofgate operator add-coordinator`",
            revoked.join(" and ")
        ),
        age_s: 0, task: None,
    })
}

/// Returns the alarm of `coordinator` if one key can order anything, or if one lost key can block every approval.
pub(crate) fn find_approval_alarm(coordinator: Principal, state: &ClusterState) -> Option<Alarm> {
    let chain = &state.operator_chain;
    chain.get_charter()?;
    let threshold = chain.get_approval_threshold() as usize;
    let (kind, message) = if !chain.has_approval_threshold() {
        let message = "one admin's key can order anything alone; pin admins at three sites with `proofgate operator add-operator CERTIFICATE --role admin --site SITE`, then run `proofgate operator propose set-threshold 2`, and have a second site approve it";
        ("single_key_authority", message.into())
    } else if threshold > 1 && state.get_authority().list_admin_sites().len() <= threshold {
        let message = format!(
            "only {threshold} sites have an admin, so one lost key would block every approval; run `proofgate operator propose add-operator CERTIFICATE --role admin --site SITE`"
        );
        ("no_spare_admin", message)
    } else {
        return None;
    };
    Some(Alarm {
        node: coordinator,
        kind: kind.into(),
        message,
        age_s: 0,
        task: None,
    })
}

/// Lists what the operator must still pin, as the alarms of `coordinator`. Each ends with its cause.
pub(crate) fn list_registry_alarms(
    coordinator: Principal,
    state: &ClusterState,
    nodes: &[NodeStatus],
) -> Vec<Alarm> {
    let is_unregistered =
        |status: &&NodeStatus| status.is_up && state.registry.get_site(status.node).is_none();
    let unregistered: Vec<_> = nodes
        .iter()
        .filter(is_unregistered)
        .map(|status| status.node.to_string())
        .collect();
    let (kind, message) = match (state.operator_chain.get_charter(), &unregistered[..]) {
        (None, _) => (
            "upgrade_needed",
            "no operator's key is pinned; run `proofgate operator upgrade`".into(),
        ),
        (_, []) => return Vec::new(),
        (_, nodes) => (
            "unregistered_node",
            format!(
                "no work goes to {}; run `proofgate operator register`",
                nodes.join(", ")
            ),
        ),
    };
    vec![Alarm {
        node: coordinator,
        kind: kind.into(),
        message,
        age_s: 0,
        task: None,
    }]
}
