//! Builds this coordinator's view of the cluster for operators.

use std::{collections::BTreeSet, sync::Arc};

use proofgate_core::{
    BankId, Principal, Role,
    detector::{Cause, Health},
    state::ClusterState,
};
use proofgate_proto::{
    bank::TaskSummary,
    status::{
        Alarm, BankOutcome, ClusterStatus, NewcomerStatus, NodeStatus, RoundDetail, RoundStatus,
    },
    weights::WeightSummary,
};

use crate::{
    history::History,
    leader_connection::{LeaderConnection, ReceivedView},
    monitor::{ALARM_DURATION, ClusterSource},
    node::Node,
    raft::{AppliedState, Replica},
};

pub(super) struct StatusReporter {
    pub node: Arc<Node>,
    pub replica: Arc<Replica>,
    pub applied: Arc<AppliedState>,
    pub leader_connection: Arc<LeaderConnection>,
    pub history: Arc<History>,
}

impl ClusterSource for StatusReporter {
    fn get_status(&self) -> ClusterStatus {
        let received = self.leader_connection.get_state();
        let (view, has_leader) = (&received.view, received.is_fresh());
        let ((term, leader), mut voters) =
            (self.replica.get_leadership(), self.replica.list_voters());
        // A coordinator that refills a lost disk does not vote, although Raft still counts that disk.
        voters.retain(|&raft_id, &mut id| {
            let current = match has_leader {
                true => view.find_live_ingest(id.into()).and_then(|it| it.raft_id),
                false => self.leader_connection.find_raft_id(id),
            };
            current.is_none_or(|current| current == raft_id)
        });
        let state = self.applied.read();
        let nodes = self.list_nodes(&state, &received);
        let view_age_s = (received.received_at).map_or(0, |time| time.elapsed().as_secs() as u32);
        let remote_alarms = (view.alarms.iter())
            .filter(|alarm| alarm.node != self.node.principal)
            .filter(|alarm| {
                state.is_default_task() || alarm.task.as_deref() == Some(state.get_task_name())
            })
            .map(|alarm| Alarm {
                age_s: alarm.age_s.saturating_add(view_age_s),
                ..alarm.clone()
            })
            .filter(|alarm| u64::from(alarm.age_s) < ALARM_DURATION.as_secs());
        let registry_alarms =
            crate::evidence::list_registry_alarms(self.node.principal, &state, &nodes);
        // The applied state is behind while a returning member replays the log.
        let task_view = view.get_task(state.get_task());
        let ended_round = task_view
            .certified_count
            .max(state.certificates.len() as u64);
        ClusterStatus {
            cluster_id: self.node.consortium.cluster_id,
            task: (state.operator_chain.find_task()).map(|task| task.name.clone()),
            coordinator: self.node.get_coordinator_id(),
            leader: leader.filter(|_| has_leader),
            term,
            applied_index: self.applied.get_index(),
            lacks_majority: has_leader && view.lacks_majority(),
            is_ready: has_leader
                && view.has_majority()
                && self.history.is_complete(ended_round)
                && view.voters.contains(&self.replica.get_raft_id())
                && view
                    .get_capabilities(self.node.principal)
                    .voting
                    .is_usable(),
            voters: voters.into_values().collect(),
            quorum_size: self.replica.get_quorum_size() as u32,
            newcomer: state.list_newcomers().next().map(|member| NewcomerStatus {
                coordinator: member.id,
                has_caught_up: state.awaited_newcomer.is_none(),
            }),
            is_paused: state.round_limit == Some(0),
            is_finished: state.has_ended(),
            bank_count: state.roster.banks.len() as u32,
            weights: (state.resolve_next_sizes())
                .map(|sizes| WeightSummary::new(&sizes, state.roster.banks.keys().copied())),
            model_hash: state.model.map(|(model_state, _)| model_state.model.hash),
            ordered_model_hash: (state.find_pending_replacement()).map(|(_, next)| next.model.hash),
            restorable_rounds: state.list_restorable_rounds().collect(),
            checkpoint_policy: state.find_checkpoint_policy(),
            bounds: state.resolve_current_plan().as_ref().map(Into::into),
            rounds: (state.list_rounds())
                .filter_map(|round| self.history.describe_round(&state, round.get_number()))
                .collect(),
            waits: task_view.waits.clone(),
            nodes,
            alarms: self
                .node
                .monitor
                .list_alarms()
                .into_iter()
                .chain(registry_alarms)
                .chain(crate::evidence::find_committee_alarm(
                    self.node.principal,
                    &state,
                ))
                .chain(crate::evidence::find_approval_alarm(
                    self.node.principal,
                    &state,
                ))
                .chain(find_metric_alarm(self.node.principal, &state))
                .chain(
                    state
                        .tasks
                        .values()
                        .filter_map(|task| find_metric_alarm(self.node.principal, task)),
                )
                .chain(remote_alarms)
                .collect(),
            leader_silence_ms: (!has_leader).then(|| {
                let started_at = self.node.monitor.started_at;
                let received_at = received.received_at.map_or(started_at, Into::into);
                received_at.elapsed().as_millis() as u64
            }),
        }
    }

    fn find_due_round(&self) -> Option<u64> {
        let cluster = self.applied.read();
        let due = (cluster.list_tasks()).find(|it| it.round.is_some() || it.round_limit != Some(0));
        due.map(|task| task.certificates.len() as u64 + 1)
    }

    fn list_tasks(&self) -> Vec<TaskSummary> {
        TaskSummary::from_states(self.applied.read_cluster().list_tasks())
    }

    fn list_rounds(&self) -> Vec<RoundStatus> {
        self.history.list_rounds()
    }

    fn get_round_detail(&self, round: u64) -> Option<RoundDetail> {
        self.history.get_round_detail(round)
    }

    fn list_bank_outcomes(&self, bank: BankId, round: Option<u64>) -> Vec<BankOutcome> {
        self.history.list_bank_outcomes(bank, round)
    }
}

impl StatusReporter {
    /// Lists the nodes that should run, which the log names, and any others that the leader hears from.
    fn list_nodes(&self, state: &ClusterState, received: &ReceivedView) -> Vec<NodeStatus> {
        let (view, has_leader) = (&received.view, received.is_fresh());
        let (committee, exclusions) = (state.committees.get_latest(), &state.roster.exclusions);
        let registered = (state.registry.list_nodes())
            .map(|(node, _)| node)
            .filter(|node| {
                node.role != Role::Coordinator
                    && !exclusions.drained_nodes.contains(node)
                    && !state.roster.is_revoked(*node)
            });
        // A leaver is listed only for a task in which it has a seat.
        let reporting = (view.ingest.iter().map(|ingest| ingest.endpoint.principal))
            .filter(|&node| state.list_leavers().all(|leaver| node != leaver.id.into()));
        let nodes: BTreeSet<_> = registered
            .chain(committee.members.iter().map(|member| member.id.into()))
            .chain(reporting)
            .chain(view.verifiers.iter().map(|&(node, _)| node))
            .collect();
        let describe_node = |node: Principal| {
            let member = (committee.members.iter()).find(|member| node == member.id.into());
            let ingest = view.find_ingest(node);
            let is_stuck_voter =
                view.get_capabilities(node).voting == Health::Down(Cause::StuckLog);
            let liveness = match has_leader {
                true if is_stuck_voter => Some(false),
                _ if node == self.node.principal => Some(true),
                true => view.find_liveness(node),
                false => (node.role == Role::Coordinator).then(|| self.history.is_reachable(node)),
            };
            NodeStatus {
                node,
                address: (member.map(|member| member.address.clone()))
                    .or(ingest.map(|ingest| ingest.endpoint.address.clone())),
                is_up: liveness == Some(true),
                is_drained: exclusions.drained_nodes.contains(&node),
                is_ingest: node.role != Role::Verifier,
                upload_count: (view.find_live_ingest(node).filter(|_| has_leader))
                    .map_or(0, |ingest| ingest.upload_count),
                is_unknown: liveness.is_none(),
                site: state.registry.get_site(node),
            }
        };
        nodes.into_iter().map(describe_node).collect()
    }
}

/// Returns the alarm of `coordinator` for the metrics that have worsened. It ends with its cause.
fn find_metric_alarm(coordinator: Principal, state: &ClusterState) -> Option<Alarm> {
    let parts = Vec::from_iter(state.list_worsened_metrics().map(|metric| {
        // A round's metrics describe the model that the previous round left.
        let [latest, best] = [metric.latest, metric.best].map(|(round, mean)| {
            format!(
                "{mean:.4} for the model of round {}",
                round.saturating_sub(1)
            )
        });
        format!("{} is {latest}, and was {best}", metric.name)
    }));
    (!parts.is_empty() && !state.has_ended()).then(|| Alarm {
        node: coordinator,
        kind: "metric_worsened".into(),
        message: parts.join("; "),
        age_s: 0,
        task: state
            .operator_chain
            .find_task()
            .map(|task| task.name.clone()),
    })
}
