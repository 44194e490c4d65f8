//! Answers the heartbeats of nodes with the view and the exclusions.

use std::sync::Arc;

use proofgate_core::Role;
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
    }
    let known_version = heartbeat.exclusions_version;
    leader
        .pool
        .lock()
        .record_heartbeat(peer.principal, heartbeat);
    let mut view = leader.build_view();
    if view.is_quiet {
        leader.pool.lock().expect_quiet_interval(peer.principal);
    } else if peer.principal != leader.coordinator.node.principal {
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
    let has_quorum = leader.coordinator.replica.has_quorum();
    let state = leader.coordinator.applied.read();
    let version = state.get_exclusions_version();
    // A higher version is the claim of a lying leader, unless this one has been deposed.
    let is_due = version > known_version || (version < known_version && has_quorum);
    let sends_keys = is_due && peer.principal.role == Role::Ingest;
    let banks = (state.roster.list_keys()).map(|(bank, key)| (bank.into(), key));
    let chain = &state.operator_chain;
    let operators = chain.list_operators().filter(|&(operator, _)| {
        (chain.get_grant(operator))
            .is_some_and(|it| it.covers_task(proofgate_core::DEFAULT_TASK_NAME))
    });
    Ok(HeartbeatResponse {
        view,
        exclusions: is_due.then(|| (version, state.roster.exclusions.clone())),
        client_keys: match sends_keys {
            true => banks.chain(operators).collect(),
            false => Vec::new(),
        },
    })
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
        .pool
        .lock()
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
    }
}
