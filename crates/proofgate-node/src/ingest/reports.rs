//! Signs and logs what this node has found about its own copies.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use futures::future::join_all;
use proofgate_core::{
    Digest, Principal, Signed, SubmissionId,
    state::{BodyReport, BodyReports, Command},
};
use proofgate_dataplane::body::RoundBodies;
use proofgate_transport::Status;
use tokio::time::{Instant, sleep};

use super::Ingest;
use crate::{raft::Replica, rpc::ReportBodies};

/// A report outlasts an election, so that a leader change does not make banks upload again.
const REPORT_TIMEOUT: Duration = Duration::from_secs(5);
const RETRY_DELAY: Duration = Duration::from_millis(50);

/// A report, with the digest of its announcement.
pub(super) type Report = (Digest, SubmissionId, BodyReport);

impl Ingest {
    /// Logs `report`, and returns the log index.
    pub(super) async fn report_body(
        &self,
        bodies: &RoundBodies,
        submission: SubmissionId,
        report: BodyReport,
    ) -> Result<u64, Status> {
        (self
            .reports
            .submit((bodies.announcement, submission, report)))
        .await
    }

    /// Logs that this node lacks these bodies. If that fails, the next read reports it again.
    pub(super) async fn report_lost(&self, round: u64, submissions: &[SubmissionId]) {
        if !submissions.is_empty()
            && let Ok(bodies) = self.open_round(round).await
        {
            let report = |&id| self.report_body(&bodies, id, BodyReport::Lost);
            join_all(submissions.iter().map(report)).await;
        }
    }

    pub(super) async fn send_reports(self: Arc<Self>, reports: Vec<Report>) -> Result<u64, Status> {
        let mut batches = BTreeMap::<_, Vec<_>>::new();
        for (announcement, id, report) in reports {
            batches.entry(announcement).or_default().push((id, report));
        }
        let sign_batch = |(announcement, reports)| {
            self.node.sign(BodyReports {
                announcement,
                incarnation: self.node.incarnation,
                reports,
            })
        };
        let request = ReportBodies(batches.into_iter().map(sign_batch).collect());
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
