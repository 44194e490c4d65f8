//! Answers the heartbeats of nodes with the view and the exclusions.

use std::{collections::BTreeSet, sync::Arc};

use proofgate_core::{Principal, Role, state::ClusterState};
use proofgate_transport::{Peer, Status};

use super::{Leader, Leadership};
use crate::{
    failpoint,
    rpc::{Heartbeat, HeartbeatResponse, IngestLoad},
    view::View,
};

/// A DNS name of 253 bytes, and a port.
const MAX_ADDRESS_BYTES: usize = 259;

pub(super) async fn handle_heartbeat(
    leadership: Arc<Leadership>,
    peer: Peer,
    mut heartbeat: Heartbeat,
) -> Result<HeartbeatResponse, Status> {
    let leader = leadership.get_leader()?;
    let is_registered = {
        let state = leader.coordinator.applied.read();
        state.registry.get_key(peer.principal).is_some()
            || state.operator_chain.get_charter().is_none()
    };
    if !is_registered {
        return Ok(answer_unregistered(&leader, peer, heartbeat));
    }
    if (leadership.clones.lock()).record_heartbeat(peer.principal, heartbeat.incarnation) {
        let message = format!(
            "several processes run as {}; stop all but one",
            peer.principal
        );
        (leader.coordinator.node.monitor).raise_alarm("duplicate_identity", message);
    }
    // A kind becomes a label of the metrics, which are not escaped.
    for alarm in &mut heartbeat.alarms {
        alarm
            .kind
            .retain(|it| it.is_ascii_alphanumeric() || it == '_');
        alarm
            .task
            .take_if(|name| proofgate_core::NamedTask::check_name(name).is_err());
    }
    let (known_version, known_revision) = (heartbeat.exclusions_version, heartbeat.task_revision);
    leader
        .lock_pool()
        .record_heartbeat(peer.principal, heartbeat);
    let mut view = leader.build_cluster_view();
    leader.pool.lock().expect_heartbeat(peer.principal, &view);
    if !view.is_quiet && peer.principal != leader.coordinator.node.principal {
        leader.coordinator.leader_connection.end_quiet_interval();
    }
    if failpoint::trigger("false_view") {
        for task in view.tasks.values_mut() {
            task.certified_count = u64::MAX;
            if let Some(announcement) = &mut task.announcement {
                Arc::make_mut(announcement).statement.bank_count += 1;
            }
        }
    }
    (leader.pool.lock().task_revisions).omit_known_tasks(&mut view, known_revision);
    let has_quorum = leader.coordinator.replica.has_quorum();
    let state = leader.coordinator.applied.read();
    let version = state.get_exclusions_version();
    // A higher version is the claim of a lying leader, unless this one has been deposed.
    let is_due = version > known_version || (version < known_version && has_quorum);
    let sends_keys = is_due && peer.principal.role == Role::Ingest;
    let banks = (state.roster.list_keys()).map(|(bank, key)| (bank.into(), key));
    let operators = state.operator_chain.list_operators();
    Ok(HeartbeatResponse {
        view,
        exclusions: is_due.then(|| (version, state.roster.exclusions.clone())),
        client_keys: match sends_keys {
            true => banks.chain(operators).collect(),
            false => Vec::new(),
        },
        task_clients: (state.list_tasks().filter(|_| sends_keys))
            .map(|task| (task.get_task(), list_clients(task)))
            .collect(),
    })
}

/// Lists the banks and the operators that may read every public blob of the task of `state`.
fn list_clients(state: &ClusterState) -> BTreeSet<Principal> {
    let (chain, name) = (&state.operator_chain, state.get_task_name());
    let operators = (chain.list_operators().map(|(operator, _)| operator)).filter(|&operator| {
        chain
            .get_grant(operator)
            .is_some_and(|it| it.covers_task(name))
            && !crate::coordinator::promotions::is_reader(state, operator)
    });
    (state.roster.banks.keys().map(|&bank| bank.into()))
        .chain(operators)
        .collect()
}

/// A node that no order has named appears in the status. It learns only where the coordinators are.
fn answer_unregistered(leader: &Leader, peer: Peer, heartbeat: Heartbeat) -> HeartbeatResponse {
    let ingest = heartbeat.ingest.map(|load| IngestLoad {
        address: load.address.filter(|it| it.len() <= MAX_ADDRESS_BYTES),
        ..IngestLoad::default()
    });
    let heartbeat = Heartbeat {
        incarnation: heartbeat.incarnation,
        ingest,
        ..Heartbeat::default()
    };
    leader
        .lock_pool()
        .record_heartbeat(peer.principal, heartbeat);
    let view = leader.build_view();
    HeartbeatResponse {
        view: View {
            coordinators: view.coordinators,
            leader: view.leader,
            ..View::default()
        },
        exclusions: None,
        client_keys: Vec::new(),
        task_clients: Default::default(),
    }
}
