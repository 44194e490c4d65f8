//! Stores a small body that comes with its header, so that one log entry can record both.
//!
//! This is only a shortcut. After any failure, the bank is asked to upload as if it had attached nothing.

use std::{sync::Arc, time::Duration};

use proofgate_core::{
    BankSigned, Body, Header, SubmissionId,
    state::{AttemptStatus, BodyReport, Command, RoundCommand},
};
use proofgate_proto::bank::MAX_ATTACHED_BODY_BYTES;
use proofgate_transport::ChunkReader;
use tokio::{task::JoinSet, time::timeout};

use super::Coordinator;
use crate::failpoint;

/// A header waits this long at most for its body.
const HEADER_DELAY: Duration = Duration::from_millis(20);
/// A bank whose body is not stored this long after its header was logged is asked to upload.
const STORE_TIMEOUT: Duration = Duration::from_millis(500);

/// An attached body on its way to the disks. Dropping it cancels the work.
pub(super) struct Attachment {
    round: u64,
    submission: SubmissionId,
    task: JoinSet<Option<Command>>,
    report: Option<Command>,
}

impl Attachment {
    /// Starts to store the body in `chunks`, unless `header` would be refused or this coordinator takes no upload now.
    pub fn start(
        coordinator: &Arc<Coordinator>,
        header: &Arc<BankSigned<Header>>,
        submission: SubmissionId,
        chunks: ChunkReader,
    ) -> Option<Self> {
        let parameters = coordinator
            .applied
            .read()
            .check_header(header)
            .ok()?
            .to_context()
            .parameters;
        let (node, round) = (coordinator.node.principal, header.statement.round);
        let link_state = coordinator.link.get_state();
        let mut targets = link_state.view.list_upload_targets().into_iter();
        let is_taken = Body::get_length(&parameters) <= MAX_ATTACHED_BODY_BYTES
            && targets.any(|target| target.endpoint.principal == node)
            && coordinator.upload_grants.try_acquire_grant(submission.bank);
        if !is_taken {
            return None;
        }
        let (ingest, header) = (coordinator.ingest.clone(), header.clone());
        let mut task = JoinSet::new();
        task.spawn(async move {
            let holders = ingest.store_attached_body(&header.statement, chunks).await;
            let report = BodyReport::Stored(holders.ok()?);
            Some(Command::Round(
                round,
                RoundCommand::Body {
                    node,
                    submission,
                    report,
                },
            ))
        });
        Some(Self {
            round,
            submission,
            task,
            report: None,
        })
    }

    /// Returns the command that logs the holders, if the body is durable soon enough to go with its header.
    pub async fn wait_for_early_report(&mut self) -> Option<Command> {
        self.wait_for_report(HEADER_DELAY).await
    }

    /// Logs the holders, unless they were logged with the header.
    pub async fn finish(mut self, coordinator: &Coordinator) {
        let lacks_body = coordinator.applied.inspect_round(self.round, |round| {
            let attempt = round.ledger.find_attempt(self.submission);
            attempt.is_some_and(|attempt| {
                attempt.status == AttemptStatus::Pending && attempt.holders.is_empty()
            })
        });
        if lacks_body == Some(true) {
            let Some(report) = self.wait_for_report(STORE_TIMEOUT).await else {
                return;
            };
            _ = coordinator.replica.propose([report]).await;
        }
        failpoint::trigger("body_logged");
    }

    async fn wait_for_report(&mut self, duration: Duration) -> Option<Command> {
        if let Ok(Some(Ok(report))) = timeout(duration, self.task.join_next()).await {
            self.report = report;
        }
        self.report.clone()
    }
}
