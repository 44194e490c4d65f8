//! Signs what this node has found about its own copies, and logs that with its partners' reports.

use std::{sync::Arc, time::Duration};

use futures::future::join_all;
use proofgate_core::{
    NodeRegistry, Principal, Signed, SubmissionId,
    state::{BodyReport, BodyReports, Command, Holder},
};
use proofgate_dataplane::body::RoundBodies;
use proofgate_transport::Status;
use tokio::time::{Instant, sleep};

use super::Ingest;
use crate::{raft::Replica, rpc::ReportBodies};

/// A report outlasts an election, so that a leader change does not make banks upload again.
const REPORT_TIMEOUT: Duration = Duration::from_secs(5);
const RETRY_DELAY: Duration = Duration::from_millis(50);
/// One signature covers this many lost bodies at most.
const MAX_LOSSES_PER_STATEMENT: usize = 256;

pub(crate) type SignedReports = Signed<BodyReports>;

impl Ingest {
    pub(super) fn sign_reports(
        &self,
        bodies: &RoundBodies,
        reports: Vec<(SubmissionId, BodyReport)>,
    ) -> SignedReports {
        self.node.sign(BodyReports {
            announcement: bodies.announcement,
            incarnation: self.node.incarnation,
            reports,
        })
    }

    /// Returns the keys against which the log checks reports.
    pub(super) fn get_registry(&self) -> Arc<NodeRegistry> {
        match self.replica.get() {
            Some(replica) => replica.applied.read().registry.clone(),
            None => self.leader_connection.get_state().view.registry.clone(),
        }
    }

    /// Returns a log index at which the signers of `reports` hold the body `id`, if this node has applied one.
    pub(super) fn find_logged(&self, id: SubmissionId, reports: &[SignedReports]) -> Option<u64> {
        let applied = &self.replica.get()?.applied;
        let state = applied.read();
        let holders = &state.round.as_ref()?.ledger.find_attempt(id)?.holders;
        let is_logged = |report: &SignedReports| {
            let (node, incarnation) = (report.signer, report.statement.incarnation);
            holders.contains(&Holder { node, incarnation })
        };
        reports.iter().all(is_logged).then(|| applied.get_index())
    }

    /// Logs that this node lacks these bodies. If that fails, the next read reports it again.
    pub(super) async fn report_lost(&self, round: u64, submissions: &[SubmissionId]) {
        if !submissions.is_empty()
            && let Ok(bodies) = self.open_round(round).await
        {
            let report = |ids: &[SubmissionId]| {
                let losses = ids.iter().map(|&id| (id, BodyReport::Lost)).collect();
                (self.reports).submit(vec![self.sign_reports(&bodies, losses)])
            };
            join_all(submissions.chunks(MAX_LOSSES_PER_STATEMENT).map(report)).await;
        }
    }

    pub(super) async fn send_reports(
        self: Arc<Self>,
        reports: Vec<Vec<SignedReports>>,
    ) -> Result<u64, Status> {
        let request = ReportBodies(reports.concat());
        let start = Instant::now();
        loop {
            let result = match self.replica.get() {
                Some(replica) => log_reports(replica, self.node.principal, request.clone()).await,
                None => {
                    self.leader_connection
                        .call_leader(request.clone(), REPORT_TIMEOUT)
                        .await
                }
            };
            match result {
                Ok(log_index) => return Ok(log_index),
                Err(_) if start.elapsed() < REPORT_TIMEOUT => sleep(RETRY_DELAY).await,
                Err(status) => {
                    let message = format!("cannot reach the leader: {}", status.message());
                    return Err(Status::unavailable(message));
                }
            }
        }
    }
}

/// Logs the reports that `sender` has sent, and returns the log index.
pub(crate) async fn log_reports(
    replica: &Replica,
    sender: Principal,
    ReportBodies(mut batches): ReportBodies,
) -> Result<u64, Status> {
    // A verifier can make a node look for any body. Only a holder's loss is worth a log entry.
    batches.retain(|batch: &Signed<BodyReports>| {
        let state = replica.applied.read();
        let is_holder = |id| {
            let attempt = (state.round.as_ref()).and_then(|round| round.ledger.find_attempt(id));
            attempt.is_some_and(|attempt| attempt.holders.iter().any(|it| it.node == batch.signer))
        };
        (batch.statement.reports.iter())
            .any(|(id, report)| !matches!(report, BodyReport::Lost) || is_holder(*id))
    });
    if batches.is_empty() {
        return Ok(0);
    }
    let commands: Vec<_> = batches.into_iter().map(Command::ReportBodies).collect();
    replica.check_commands(sender, &commands).await?;
    replica.propose(commands).await
}
