//! Gets a coordinator with a new disk its vote: first the log, then the models, the proofs and the history, then the promotion.
//! Stops a coordinator that has lost its vote for good.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use anyhow::{Context, bail, ensure};
use futures::{FutureExt, future::join_all};
use proofgate_core::{
    Member, PublicKey, TaskId,
    retention::Retention,
    state::{ClusterState, Command, Readiness},
    timeouts::{CALL_TIMEOUT, PROBE_TIMEOUT},
};
use proofgate_proto::get_endpoint;
use proofgate_transport::{Code, Peer, Status};
use tokio::time::{sleep, timeout};

use super::{signing::LocalSigner, task::RunningTasks};
use crate::{
    failpoint,
    leader_connection::{LeaderConnection, ReceivedView},
    node::Node,
    raft::{AppliedState, Replica},
    rpc::{CommitteeNews, GetCommitteeChanges, Join},
};

const CHECK_INTERVAL: Duration = Duration::from_millis(100);
const MAX_RESTORE_FAILURES: u32 = 20;

pub(super) struct Rejoiner {
    pub node: Arc<Node>,
    pub replica: Arc<Replica>,
    pub applied: Arc<AppliedState>,
    pub leader_connection: Arc<LeaderConnection>,
    pub signer: LocalSigner,
    pub tasks: RunningTasks,
}

pub(super) async fn handle_committee_changes(
    components: Arc<(Arc<Replica>, Arc<LeaderConnection>)>,
    _: Peer,
    GetCommitteeChanges(version): GetCommitteeChanges,
) -> Result<CommitteeNews, Status> {
    let (replica, leader_connection) = &*components;
    let received_at = leader_connection.get_state().received_at;
    let (raft_id, state) = (replica.get_raft_id(), replica.applied.read());
    Ok(CommitteeNews {
        lacks_leader: received_at
            .is_none_or(|it| it.elapsed() >= proofgate_core::timeouts::NODE_DOWN_TIMEOUT),
        changes: state.committees.get_changes_after(version).to_vec(),
        revoked: state.list_revoked_coordinators().collect(),
        retentions: state
            .list_tasks()
            .map(|task| (task.get_task(), Retention::from(task)))
            .collect(),
        raft_id: Some(raft_id),
    })
}

impl Rejoiner {
    /// Joins whenever the leader does not count this disk as a voter. Returns once the coordinator must stop.
    pub(super) async fn maintain_vote(self: Arc<Self>) -> anyhow::Result<()> {
        let find_removal = |state: &ClusterState| {
            let is_revoked = state.roster.is_revoked(self.node.principal);
            let is_leaving = state
                .list_leavers()
                .any(|member| member.id == self.node.get_coordinator_id());
            (is_revoked || is_leaving).then_some(is_revoked)
        };
        let mut states = self.leader_connection.subscribe();
        let lacks_vote = |received: &Arc<ReceivedView>| {
            received.is_fresh() && !received.view.voters.contains(&self.replica.get_raft_id())
        };
        let configured = self.node.consortium.to_chain()?;
        // An empty log names only the founders.
        let list_peers = || {
            let state = self.applied.read();
            let (logged, configured) = (state.committees.get_latest(), configured.get_latest());
            let committee = std::cmp::max_by_key(configured, logged, |it| it.version);
            let endpoints = committee.members.iter().map(get_endpoint);
            Vec::from_iter(endpoints.filter(|peer| peer.principal != self.node.principal))
        };
        let connection = &self.leader_connection;
        let removal = format!(
            "coordinator {} was revoked or replaced",
            self.node.get_coordinator_id()
        );
        let mut failure_counts = BTreeMap::new();
        loop {
            sleep(CHECK_INTERVAL).await;
            tokio::select! {
                biased;
                is_revoked = self.applied.wait_for(find_removal) => {
                    self.replica.hand_over().await;
                    // Raft stops replicating to a leaver before it learns of its own revocation, so it asks.
                    ensure!(
                        !is_revoked && crate::access::count_denials(&self.node, &list_peers()).await == 0,
                        "{removal}"
                    );
                }
                () = states.wait_for(lacks_vote).map(drop) => self.request_vote(&mut failure_counts).await?,
                // The log may end before the order that has removed this coordinator.
                () = connection.wait_until_denied(list_peers) => bail!(removal),
            }
        }
    }

    /// Returns whether this disk has the orders, the models and the proofs of every task. It does without those of a
    /// task that has ended once `MAX_RESTORE_FAILURES` attempts have failed, which `failure_counts` counts.
    async fn restore_tasks(&self, failure_counts: &mut BTreeMap<TaskId, u32>) -> bool {
        let describe = |task: &ClusterState| {
            (
                task.get_task(),
                task.get_task_name().to_owned(),
                task.has_ended(),
            )
        };
        let tasks = Vec::from_iter(self.applied.read().list_tasks().map(describe));
        let (mut is_restored, mut alarm) = (true, None);
        for (id, name, has_ended) in tasks {
            let restore_data = async { self.tasks.get_task(id)?.restore_data().await };
            let Err(status) = restore_data.await else {
                continue;
            };
            let cause = status.message();
            tracing::warn!(
                task = name,
                cause,
                "cannot restore the data of the task yet"
            );
            let failure_count = failure_counts.entry(id).or_default();
            *failure_count += 1;
            if *failure_count < MAX_RESTORE_FAILURES || !has_ended {
                is_restored = false;
            }
            if *failure_count >= MAX_RESTORE_FAILURES && !has_ended {
                alarm = Some(format!(
                    "this coordinator has no vote, since it cannot restore the data of task {name}: {cause}"
                ));
            }
        }
        self.node.monitor.set_alarm("task_not_restored", alarm);
        is_restored
    }

    /// Takes this disk one step closer to a vote. Fails only if the coordinator has the wrong keys.
    async fn request_vote(&self, failure_counts: &mut BTreeMap<TaskId, u32>) -> anyhow::Result<()> {
        let has_log = self.applied.get_index() > 0
            && timeout(CALL_TIMEOUT, self.replica.catch_up())
                .await
                .is_ok_and(|result| result.is_ok());
        let (member, is_newcomer, is_awaited) = {
            let state = self.applied.read();
            let newcomer = state
                .list_newcomers()
                .find(|member| member.id == self.node.get_coordinator_id());
            let member = newcomer.or(state
                .committees
                .get_latest()
                .find_member(self.node.get_coordinator_id()));
            (
                member.cloned(),
                newcomer.is_some(),
                state.awaited_newcomer == Some(self.node.get_coordinator_id()),
            )
        };
        if has_log && let Some(member) = member {
            check_own_keys(&self.node, self.signer.get_wrapping_key(), &member).with_context(
                || {
                    format!(
                        "coordinator {} differs from its entry in the committee",
                        self.node.get_coordinator_id()
                    )
                },
            )?;
        }
        if has_log && is_newcomer && !is_awaited {
            return Ok(());
        }
        // A newcomer gets its vote once every task has handed over to it.
        let awaits_task = (self.applied.read()).has_task_without(self.node.get_coordinator_id());
        if has_log && awaits_task {
            sleep(PROBE_TIMEOUT).await;
            return Ok(());
        }
        let has_caught_up = has_log && self.restore_tasks(failure_counts).await;
        let tasks = self.tasks.list_tasks();
        // A committee can wait for its newcomer. One with a lost disk needs the vote more than the history.
        let has_history = has_caught_up
            && join_all(tasks.iter().map(|task| task.history.restore_records()))
                .await
                .into_iter()
                .all(|is_restored| is_restored);
        let result = if has_caught_up && is_awaited {
            if !has_history {
                tracing::warn!("cannot join yet: fewer than two members have sent their history");
                sleep(PROBE_TIMEOUT).await;
                return Ok(());
            }
            join_all(tasks.iter().map(|task| task.history.wait_until_saved())).await;
            failpoint::wait_while_armed("report_ready").await;
            let cluster_id = self.node.consortium.cluster_id;
            let command = Command::ReportReady(self.node.sign(Readiness { cluster_id }));
            self.replica.propose([command]).await.map(drop)
        } else {
            failpoint::wait_while_armed(if has_caught_up {
                "request_vote"
            } else {
                "request_log"
            })
            .await;
            let raft_id = self.replica.get_raft_id();
            let join = Join {
                raft_id,
                has_caught_up,
                epoch: (self.applied.get_index() > 0).then(|| self.applied.read().get_epoch()),
            };
            self.leader_connection.call_leader(join, CALL_TIMEOUT).await
        };
        match result {
            // The operator has not named this coordinator yet.
            Err(status) if status.code() == Code::FailedPrecondition => sleep(PROBE_TIMEOUT).await,
            Err(status) => tracing::warn!(cause = status.message(), "cannot join yet"),
            Ok(()) => {}
        }
        Ok(())
    }
}

/// Checks that the keys of this coordinator are those that the committee lists for it.
pub(super) fn check_own_keys(
    node: &Node,
    wrapping_key: PublicKey,
    member: &Member,
) -> anyhow::Result<()> {
    let signing_key = node.identity.get_public_key();
    ensure!(
        member.signing_key == signing_key,
        "expected signing_key {}, found {signing_key}",
        member.signing_key
    );
    ensure!(
        member.wrapping_key == wrapping_key,
        "expected wrapping_key {}, found {wrapping_key}",
        member.wrapping_key
    );
    Ok(())
}
