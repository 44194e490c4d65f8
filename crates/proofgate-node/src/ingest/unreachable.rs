//! Tells a node that is too busy to answer banks from one that they do not reach, and raises an alarm for the latter.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
    time::Duration,
};

use parking_lot::Mutex;
use proofgate_core::{
    BankId, DEFAULT_TASK_NAME, LatestRounds, Principal, RoundId,
    timeouts::{CALL_TIMEOUT, NODE_LOST_TIMEOUT, STALL_TIMEOUT},
};
use proofgate_proto::upload::Upload;
use proofgate_transport::{Peer, Status, is_connection_failure};
use tokio::time::Instant;

use super::Ingest;
use crate::{
    leader_connection::{LeaderConnection, ReceivedView},
    recent_event::RecentEvent,
    rpc::GetBankSilence,
    view::{IngestView, is_up},
};

/// Fewer banks may have faults of their own.
const MIN_BANK_COUNT: usize = 3;
const CALL_MEMORY: Duration = Duration::from_secs(120);

#[derive(Default)]
pub(super) struct UnreachableNodes {
    /// The banks that have sent their bodies to this node because another did not answer, in the latest round.
    banks: Mutex<LatestRounds<BTreeMap<Principal, BTreeSet<BankId>>>>,
    /// When a view last showed each of those others as busy. A single heartbeat can miss an overload.
    busy_times: Mutex<BTreeMap<Principal, RecentEvent>>,
}

impl UnreachableNodes {
    /// Returns whether a node that `upload` names as silent is only busy. It has sent a heartbeat during that silence, or
    /// is up while the coordinators are overloaded, which delays the heartbeats.
    pub fn is_any_busy(&self, upload: &Upload, leader: &LeaderConnection) -> bool {
        let state = leader.get_state();
        let view_age = state.received_at.map_or(STALL_TIMEOUT, |it| it.elapsed());
        let mut nodes =
            (upload.unreachable_nodes.iter()).filter_map(|&it| state.view.find_ingest(it));
        nodes.any(|node| {
            let silence = view_age + Duration::from_millis(node.silent_ms);
            self.was_busy(node)
                && state.view.placement.contains(node.endpoint.principal)
                && (silence < STALL_TIMEOUT * 3 / 4
                    || (state.view.is_overloaded && is_up(node.silent_ms)))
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

    /// Returns the nodes that `MIN_BANK_COUNT` banks of `round` have not reached, if `bank` makes `node` one of them.
    fn record_failure(&self, round: RoundId, node: Principal, bank: BankId) -> Option<Vec<String>> {
        let mut rounds = self.banks.lock();
        let banks_by_node = rounds.get_or_create(round, BTreeMap::new)?;
        let banks = banks_by_node.entry(node).or_default();
        (banks.insert(bank) && banks.len() == MIN_BANK_COUNT).then(|| {
            let nodes = (banks_by_node.iter()).filter(|(_, banks)| banks.len() >= MIN_BANK_COUNT);
            nodes.map(|(node, _)| node.to_string()).collect()
        })
    }
}

pub(super) async fn handle_silence(
    ingest: Arc<Ingest>,
    _: Peer,
    GetBankSilence(bank): GetBankSilence,
) -> Result<u64, Status> {
    let contact = (ingest.node.identity.get_peers()).get_contact(bank.into());
    // A bank keeps naming a node that was silent much earlier in its upload.
    if (contact.called_at).is_some_and(|it| it.elapsed() < CALL_MEMORY) {
        return Ok(0);
    }
    let time = contact.connected_at;
    Ok(time.map_or(u64::MAX, |it| it.elapsed().as_millis() as u64))
}

impl Ingest {
    /// Checks each node that a bank's `upload` names as silent, in the background.
    pub(super) fn check_silent_nodes(self: &Arc<Self>, upload: &Upload) {
        let view = &self.leader_connection.get_state().view;
        let suspects = view.ingest.iter().filter(|it| {
            upload.unreachable_nodes.contains(&it.endpoint.principal)
                && is_up(it.silent_ms)
                && !self.unreachable_nodes.was_busy(it)
        });
        for suspect in suspects {
            let (round, bank) = (
                upload.header.statement.get_round_id(),
                upload.header.statement.bank,
            );
            let check = self.clone().check_suspect(suspect.clone(), round, bank);
            tokio::spawn(check);
        }
    }

    /// A bank cannot tell a late answer from none. But its handshake or its call does arrive
    /// at a node behind a full link or a busy CPU, so the suspect is asked once those have had their time.
    async fn check_suspect(
        self: Arc<Self>,
        suspect: IngestView,
        round: RoundId,
        bank: BankId,
    ) -> Option<()> {
        let (start, node) = (Instant::now(), suspect.endpoint.principal);
        crate::failpoint::wait_while_armed("report_unreachable").await;
        // The view still has a node as up just after it has died.
        tokio::time::sleep(NODE_LOST_TIMEOUT).await;
        let state = self
            .leader_connection
            .wait_for_state(ReceivedView::is_fresh)
            .await?;
        let current = state.view.find_live_ingest(node)?;
        let is_busy = self.unreachable_nodes.was_busy(current) || self.node.overload.is_present();
        if current.incarnation != suspect.incarnation || is_busy {
            return None;
        }
        let call = (self.node.client).call(&suspect.endpoint, GetBankSilence(bank), CALL_TIMEOUT);
        let is_unreachable = match call.await {
            Ok(silence_ms) => Duration::from_millis(silence_ms) > start.elapsed() + STALL_TIMEOUT,
            Err(status) => is_connection_failure(&status),
        };
        if is_unreachable {
            let names = self.unreachable_nodes.record_failure(round, node, bank)?;
            let task = match state.view.get_task(round.task).name.as_str() {
                DEFAULT_TASK_NAME => String::new(),
                name => format!(" of task {name}"),
            };
            let message = format!(
                "round {}{task}: at least {MIN_BANK_COUNT} banks uploaded here because they got no answer from {}, although the leader does; check the firewall and the advertised address there",
                round.number,
                names.join(", ")
            );
            self.node
                .monitor
                .raise_alarm("unreachable_from_banks", message);
        }
        Some(())
    }
}
