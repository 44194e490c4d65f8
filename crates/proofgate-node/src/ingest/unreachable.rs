//! Tells a node that is too busy to answer banks from one that they do not reach, and raises an alarm for the latter.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
    time::Duration,
};

use parking_lot::Mutex;
use proofgate_core::{
    BankId, LatestRounds, Principal,
    timeouts::{NODE_LOST_TIMEOUT, STALL_TIMEOUT},
};
use proofgate_proto::upload::Upload;

use crate::{
    leader_connection::{LeaderConnection, ReceivedView},
    node::Node,
    recent_event::RecentEvent,
    view::{IngestView, is_up},
};

/// Fewer banks may have faults of their own.
const MIN_BANK_COUNT: usize = 3;

#[derive(Default)]
pub(super) struct UnreachableNodes {
    /// The banks that have sent their bodies to this node because another did not answer, in the latest round.
    banks: Mutex<LatestRounds<BTreeMap<Principal, BTreeSet<BankId>>>>,
    /// When a view last showed each of those others as busy. A single heartbeat can miss an overload.
    busy_times: Mutex<BTreeMap<Principal, RecentEvent>>,
}

impl UnreachableNodes {
    /// Returns whether a node that `upload` names as silent is only busy. It has sent a heartbeat during that silence.
    pub fn is_any_busy(&self, upload: &Upload, leader: &LeaderConnection) -> bool {
        let state = leader.get_state();
        let view_age = state.received_at.map_or(STALL_TIMEOUT, |it| it.elapsed());
        let mut nodes =
            (upload.unreachable_nodes.iter()).filter_map(|&it| state.view.find_ingest(it));
        nodes.any(|node| {
            self.was_busy(node)
                && state.view.placement.contains(node.endpoint.principal)
                && view_age + Duration::from_millis(node.silent_ms) < STALL_TIMEOUT * 3 / 4
        })
    }

    fn was_busy(&self, node: &IngestView) -> bool {
        let mut busy_times = self.busy_times.lock();
        let event = busy_times.entry(node.endpoint.principal).or_default();
        if node.is_busy {
            event.record_occurrence();
        }
        event.is_within(NODE_LOST_TIMEOUT)
    }

    /// Records the nodes that a bank's completed `upload` names.
    pub fn record_upload(&self, upload: &Upload, node: &Arc<Node>, leader: &Arc<LeaderConnection>) {
        let (header, view) = (&upload.header.statement, &leader.get_state().view);
        let mut rounds = self.banks.lock();
        let Some(banks_by_node) = rounds.get_or_create(header.get_round_id(), BTreeMap::new) else {
            return;
        };
        let mut is_alarm_due = false;
        for &node in &upload.unreachable_nodes {
            if view
                .find_ingest(node)
                .is_some_and(|it| is_up(it.silent_ms) && !self.was_busy(it))
            {
                let banks = banks_by_node.entry(node).or_default();
                is_alarm_due |= banks.insert(header.bank) && banks.len() == MIN_BANK_COUNT;
            }
        }
        if is_alarm_due {
            let nodes = banks_by_node.iter();
            let nodes = nodes.filter(|(_, banks)| banks.len() >= MIN_BANK_COUNT);
            let suspects =
                Vec::from_iter(nodes.filter_map(|(&node, _)| view.find_ingest(node).cloned()));
            tokio::spawn(report_suspects(
                header.round,
                suspects,
                node.clone(),
                leader.clone(),
            ));
        }
    }
}

/// The view still has a node as up just after it has died, so the alarm waits for a later one.
async fn report_suspects(
    round: u64,
    suspects: Vec<IngestView>,
    node: Arc<Node>,
    leader: Arc<LeaderConnection>,
) {
    crate::failpoint::wait_while_armed("report_unreachable").await;
    tokio::time::sleep(NODE_LOST_TIMEOUT).await;
    let is_recent = |state: &ReceivedView| state.is_fresh();
    let Some(state) = leader.wait_for_state(is_recent).await else {
        return;
    };
    let is_running = |suspect: &&IngestView| {
        let current = state.view.find_live_ingest(suspect.endpoint.principal);
        current
            .is_some_and(|current| current.incarnation == suspect.incarnation && !current.is_busy)
    };
    let running = suspects.iter().filter(is_running);
    let names = Vec::from_iter(running.map(|it| it.endpoint.principal.to_string()));
    if !names.is_empty() {
        let message = format!(
            "round {round}: at least {MIN_BANK_COUNT} banks uploaded here because they got no answer from {}, although the leader does; check the firewall and the advertised address there",
            names.join(", ")
        );
        node.monitor.raise_alarm("unreachable_from_banks", message);
    }
}
