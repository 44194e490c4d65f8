//! Proposals and linearizable reads, which run on the leader whichever coordinator starts them.

use std::{
    sync::Arc,
    time::{Duration, Instant},
};

use openraft::{
    Instant as _, ReadPolicy,
    async_runtime::WatchReceiver,
    errors::{ClientWriteError, LinearizableReadError, RaftError},
};
use parking_lot::Mutex;
use proofgate_core::{state::Command, timeouts::SteadyDelay};
use proofgate_transport::{Client, Endpoint, Rpc, Status};
use tokio::time::timeout;

use super::{
    AppliedState, CommandBatch, RaftTypes, state_machine::Raft, timers::SharedElectionTimer,
};
use crate::node::{relay_status, to_retry};

const NOT_LEADER: &str = "this coordinator is not the leader";
const NO_MAJORITY: &str = "no majority confirmed the leader in time";

pub(super) struct Forwarder {
    pub raft: Raft,
    pub client: Client,
    pub applied: Arc<AppliedState>,
    pub timer: SharedElectionTimer,
    pub commit_durations: Arc<Mutex<SteadyDelay>>,
}

impl Forwarder {
    /// Runs `request` on the leader, and waits until the log index that it returns is applied here.
    pub async fn run_on_leader<R, F>(
        self: Arc<Self>,
        request: R,
        run_locally: impl FnOnce(Arc<Self>, R) -> F,
    ) -> Result<u64, Status>
    where
        R: Rpc<Response = u64>,
        F: Future<Output = Result<u64, Status>>,
    {
        let leader = timeout(self.timer.get_lease(), self.wait_for_other_leader(None))
            .await
            .ok()
            .flatten();
        let (leader_id, endpoint) = leader.ok_or_else(|| to_retry("no leader is elected"))?;
        let index = if leader_id == *self.raft.node_id() {
            run_locally(self.clone(), request).await?
        } else {
            let client = self.client.clone();
            let call = async move {
                client
                    .call(&endpoint, request, Duration::MAX)
                    .await
                    .map_err(relay_status)
            };
            tokio::select! {
                result = self.applied.commit_timer.measure_wait(call) => {
                    result.ok_or_else(|| to_retry("the leader did not answer in time"))??
                }
                _ = self.wait_for_other_leader(Some(leader_id)) => return Err(to_retry("the leader changed")),
            }
        };
        self.applied.wait_for_index(index).await.map(|()| index)
    }

    async fn wait_for_other_leader(&self, known: Option<u64>) -> Option<(u64, Endpoint)> {
        let mut metrics = self.raft.server_metrics();
        loop {
            let leader = find_leader(&self.raft);
            if leader.as_ref().map(|(raft_id, _)| *raft_id) != known {
                return leader;
            }
            metrics.changed().await.ok()?;
        }
    }

    /// Returns whether this coordinator leads and a majority has answered it within the lease.
    pub fn has_quorum(&self) -> bool {
        let last_acknowledged = self.raft.metrics().borrow_watched().last_quorum_acked;
        last_acknowledged
            .is_some_and(|instant| instant.into_inner().elapsed() < self.timer.get_lease())
    }

    /// Gives a leader whose majority is late another lease. Its entries would only lengthen a log that cannot commit.
    async fn wait_for_quorum(&self) -> Result<(), Status> {
        let mut metrics = self.raft.metrics();
        let wait = async {
            while self.raft.is_leader() && !self.has_quorum() && metrics.changed().await.is_ok() {}
        };
        (timeout(self.timer.get_lease(), wait).await).map_err(|_| to_retry(NO_MAJORITY))
    }

    /// Commits `commands` as one entry, and returns its log index.
    pub async fn commit_as_leader(&self, commands: Vec<Command>) -> Result<u64, Status> {
        self.wait_for_quorum().await?;
        let (raft, start) = (self.raft.clone(), Instant::now());
        let batch = CommandBatch::new(self.applied.get_further_task(), commands);
        let write = async move { raft.client_write(batch).await };
        let response = (self.applied.commit_timer.measure_wait(write).await)
            .ok_or_else(|| to_retry("no majority stored the log entry in time"))?
            .map_err(describe_write_error)?;
        (self.commit_durations.lock()).record_operation(start, Instant::now());
        Ok(response.log_id.index)
    }

    /// Returns the log index that a linearizable read must wait for.
    pub async fn get_read_index(self: Arc<Self>) -> Result<u64, Status> {
        self.wait_for_quorum().await?;
        let raft = self.raft.clone();
        let confirmation = async move { raft.ensure_linearizable(ReadPolicy::ReadIndex).await };
        let log_id = (self.applied.commit_timer.measure_wait(confirmation).await)
            .ok_or_else(|| to_retry(NO_MAJORITY))?
            .map_err(describe_read_error)?;
        Ok(log_id.index())
    }
}

/// Banks and operators see this status, so it omits Raft ids and openraft's `Debug` output.
pub(super) fn describe_write_error(
    error: RaftError<RaftTypes, ClientWriteError<RaftTypes>>,
) -> Status {
    match error {
        RaftError::APIError(ClientWriteError::ForwardToLeader(_)) => to_retry(NOT_LEADER),
        RaftError::APIError(ClientWriteError::LogEntryDiscarded(_)) => {
            to_retry("the leader changed before it confirmed the log entry")
        }
        other => to_retry(other),
    }
}

fn describe_read_error(error: RaftError<RaftTypes, LinearizableReadError<RaftTypes>>) -> Status {
    match error {
        RaftError::APIError(LinearizableReadError::ForwardToLeader(_)) => to_retry(NOT_LEADER),
        RaftError::APIError(LinearizableReadError::QuorumNotEnough(_)) => to_retry(NO_MAJORITY),
        RaftError::Fatal(cause) => to_retry(cause),
    }
}

/// Returns the Raft id and the endpoint of the leader, if one is known.
pub(super) fn find_leader(raft: &Raft) -> Option<(u64, Endpoint)> {
    let metrics = raft.server_metrics();
    let metrics = metrics.borrow_watched();
    let leader = metrics.current_leader?;
    Some((
        leader,
        metrics.membership_config.get_node(&leader)?.to_endpoint(),
    ))
}
