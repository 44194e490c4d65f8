//! Signs what this node has found about its own copies, and proposes batches to the leader.

use std::sync::Arc;

use futures::future::try_join_all;
use proofgate_core::{
    Principal, RoundId, Signed, SubmissionId, TaskId,
    decision::SubmissionBatch,
    encoding::count_bytes,
    state::{BodyReport, BodyReports, Command},
    timeouts::RETRY_DELAY,
};
use proofgate_dataplane::body::RoundBodies;
use proofgate_transport::Status;
use tokio::time::{Instant, sleep};

use super::Ingest;
use crate::{raft::Replica, rpc::ProposeBatches};

/// One signature covers this many lost bodies at most.
const MAX_LOSSES_PER_STATEMENT: usize = 256;

pub(crate) type SignedReports = Arc<Signed<BodyReports>>;

impl Ingest {
    pub(super) fn sign_reports(
        &self,
        bodies: &RoundBodies,
        reports: Vec<(SubmissionId, BodyReport)>,
    ) -> SignedReports {
        Arc::new(self.node.sign(BodyReports {
            announcement: bodies.announcement,
            incarnation: self.node.incarnation,
            reports,
        }))
    }

    /// Signs and logs `reports`, and returns the log index.
    pub(super) async fn log_reports(
        &self,
        bodies: &RoundBodies,
        reports: Vec<(SubmissionId, BodyReport)>,
    ) -> Result<u64, Status> {
        let signed = vec![self.sign_reports(bodies, reports)];
        let batch = SubmissionBatch::from_reports(bodies.context.round, signed);
        self.propose_persistently(bodies.get_id().task, vec![Command::Batch(batch)])
            .await
    }

    /// Logs that this node lacks these bodies. If that fails, the next read reports it again.
    pub(super) async fn report_lost(&self, round: RoundId, submissions: &[SubmissionId]) {
        if !submissions.is_empty()
            && let Ok(bodies) = self.open_round(round).await
        {
            _ = self.log_losses(&bodies, submissions).await;
        }
    }

    pub(super) async fn log_losses(
        &self,
        bodies: &RoundBodies,
        submissions: &[SubmissionId],
    ) -> Result<(), Status> {
        let report = |ids: &[SubmissionId]| {
            let losses = ids.iter().map(|&id| (id, BodyReport::Lost));
            self.log_reports(bodies, losses.collect())
        };
        (try_join_all(submissions.chunks(MAX_LOSSES_PER_STATEMENT).map(report)).await).map(drop)
    }

    pub(super) async fn propose_persistently(
        &self,
        task: TaskId,
        commands: Vec<Command>,
    ) -> Result<u64, Status> {
        let (request, start) = (ProposeBatches { task, commands }, Instant::now());
        loop {
            let result = match self.replica.get() {
                Some(replica) => log_batches(replica, self.node.principal, request.clone()).await,
                None => {
                    self.leader_connection
                        .call_leader(request.clone(), self.get_leader_change_timeout())
                        .await
                }
            };
            match result {
                Ok(log_index) => return Ok(log_index),
                Err(_) if start.elapsed() < self.get_leader_change_timeout() => {
                    sleep(RETRY_DELAY).await
                }
                Err(status) => {
                    let message = format!("cannot reach the leader: {}", status.message());
                    return Err(Status::unavailable(message));
                }
            }
        }
    }
}

/// Logs the commands that the ingest role of `sender` has proposed, except for batches that would change
/// nothing. Returns a log index at which all of them have had their effect.
pub(crate) async fn log_batches(
    replica: &Arc<Replica>,
    sender: Principal,
    ProposeBatches { task, mut commands }: ProposeBatches,
) -> Result<u64, Status> {
    let replica = replica.get_task(task)?;
    let _permit = replica
        .proposed_bytes
        .acquire_permit(sender, count_bytes(&commands))
        .await?;
    replica.check_commands(sender, &commands).await?;
    let is_void = |command: &Command| matches!(command, Command::Batch(batch) if !replica.applied.read().has_effect(batch));
    // A coordinator adds the headers that its batches need, and those are not in the state yet.
    let has_headers = commands
        .iter()
        .any(|command| !matches!(command, Command::Batch(_)));
    if !has_headers && commands.iter().any(is_void) {
        // The header may be committed, and not yet applied here.
        replica.catch_up().await?;
        commands.retain(|command| !is_void(command));
    }
    if commands.is_empty() {
        return Ok(replica.applied.get_index());
    }
    // A coordinator adds its banks' commitments, and can log commands in other ways.
    if sender.role == proofgate_core::Role::Coordinator {
        return replica.propose(commands).await;
    }
    replica.check_budget(sender)?;
    let byte_count = count_bytes(&commands);
    // The entry may commit although its sender has cancelled the call.
    (replica.batch_budget.lock()).record_batches(sender, byte_count);
    replica.propose(commands).await
}
