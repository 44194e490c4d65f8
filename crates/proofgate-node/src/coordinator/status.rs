//! Builds this coordinator's view of the cluster for operators.

use proofgate_core::{Principal, RoundResult, state::Round};
use proofgate_proto::status::{ClusterStatus, NewcomerStatus, NodeStatus, RoundStatus};

use super::Coordinator;
use crate::view::is_up;

impl Coordinator {
    pub(super) fn get_status(&self) -> ClusterStatus {
        let received = self.leader_connection.get_state();
        let (view, is_connected) = (&received.view, received.is_fresh());
        let ((term, leader), voters) = (self.replica.get_leadership(), self.replica.list_voters());
        let state = self.applied.read();
        let describe_node =
            |node: Principal, address: Option<&String>, silent_ms: Option<u64>| NodeStatus {
                node,
                address: address.cloned(),
                is_up: node == self.node.principal
                    || (is_connected && silent_ms.is_some_and(is_up)),
                is_drained: state.roster.exclusions.drained_nodes.contains(&node),
                is_ingest: address.is_some(),
                upload_count: view
                    .find_live_ingest(node)
                    .map_or(0, |ingest| ingest.upload_count),
            };
        let unheard = view
            .coordinators
            .iter()
            .filter(|member| view.find_ingest(member.principal).is_none());
        let mut nodes: Vec<_> = unheard
            .map(|member| describe_node(member.principal, Some(&member.address), None))
            .chain(view.ingest.iter().map(|ingest| {
                describe_node(
                    ingest.endpoint.principal,
                    Some(&ingest.endpoint.address),
                    Some(ingest.silent_ms),
                )
            }))
            .chain(
                view.verifiers
                    .iter()
                    .map(|&(node, silent_ms)| describe_node(node, None, Some(silent_ms))),
            )
            .collect();
        nodes.sort_by_key(|status| status.node);
        let remote_alarms = view
            .alarms
            .iter()
            .filter(|alarm| alarm.node != self.node.principal)
            .cloned();
        let registry_alarms =
            crate::evidence::list_registry_alarms(self.node.principal, &state, &nodes);
        ClusterStatus {
            cluster_id: self.node.consortium.cluster_id,
            coordinator: self.id,
            leader,
            term,
            applied_index: self.applied.get_index(),
            is_ready: is_connected && view.voters.contains(&self.replica.get_raft_id()),
            voters: voters.into_values().collect(),
            newcomer: state.list_newcomers().next().map(|member| NewcomerStatus {
                coordinator: member.id,
                has_caught_up: state.awaited_newcomer.is_none(),
            }),
            is_paused: state.round_limit == Some(0),
            bank_count: state.roster.banks.len() as u32,
            model_hash: state.model.map(|(model_state, _)| model_state.model.hash),
            bounds: state.resolve_current_plan().as_ref().map(Into::into),
            rounds: state
                .list_rounds()
                .map(|round| self.describe_round(round))
                .collect(),
            waits: view.waits.clone(),
            nodes,
            alarms: self
                .node
                .monitor
                .list_alarms()
                .into_iter()
                .chain(registry_alarms)
                .chain(remote_alarms)
                .collect(),
        }
    }

    fn describe_round(&self, round: &Round) -> RoundStatus {
        let certificate = round
            .certificate
            .as_ref()
            .map(|certificate| &certificate.statement);
        RoundStatus {
            round: round.get_number(),
            phase: round.phase,
            duration_ms: round.announcement.statement.duration_ms,
            remaining_ms: if round.is_deciding() {
                self.applied.get_remaining_ms(round)
            } else {
                0
            },
            extension_ms: round.clock.get_extension_ms(),
            pending_count: round.ledger.get_pending_count(),
            accepted_count: round.ledger.get_accepted_count(),
            folded_count: round.get_folded_count(),
            refusals: round.ledger.get_refusal_counts().clone(),
            model_hash: certificate.map(|certificate| certificate.state.model.hash),
            report: certificate.and_then(|certificate| certificate.get_report().cloned()),
            abort_reason: certificate.and_then(|certificate| match &certificate.result {
                RoundResult::Aborted(reason) => Some(reason.clone()),
                RoundResult::Published(_) => None,
            }),
        }
    }
}
