//! Stores a small body that comes with its header, so that one call and one log entry can serve both.
//!
//! This is only a shortcut. After any failure, the bank is asked to upload as if it had attached nothing.

use std::{collections::HashSet, convert::Infallible, sync::Arc, time::Duration};

use parking_lot::Mutex;
use proofgate_core::{
    BankId, BankSigned, Body, Header, SubmissionId,
    state::{AttemptStatus, BodyReport, Command, RoundCommand},
};
use proofgate_proto::{MIB, bank::MAX_ATTACHED_BODY_BYTES};
use proofgate_transport::ChunkReader;
use tokio::{sync::oneshot, time::timeout};

use super::Coordinator;
use crate::failpoint;

/// A header waits this long at most for its body to be durable.
const MAX_HEADER_DELAY: Duration = Duration::from_millis(20);
const RECEIVE_TIMEOUT: Duration = Duration::from_millis(500);
/// It starts once the body has its turn at the disks.
const STORE_TIMEOUT: Duration = Duration::from_secs(1);

/// The banks whose attached body is in memory. They are not asked to upload.
#[derive(Default)]
pub(super) struct AttachedBodies(Mutex<HashSet<BankId>>);

impl AttachedBodies {
    pub fn contains(&self, bank: BankId) -> bool {
        self.0.lock().contains(&bank)
    }

    fn try_insert(&self, bank: BankId, capacity: usize) -> bool {
        let mut banks = self.0.lock();
        banks.len() < capacity && banks.insert(bank)
    }
}

/// Removes a bank from [`AttachedBodies`] on drop, and has its calls look at its progress again.
struct AttachedBodyGuard(Arc<Coordinator>, BankId);

impl AttachedBodyGuard {
    fn get_coordinator(&self) -> &Coordinator {
        &self.0
    }
}

impl Drop for AttachedBodyGuard {
    fn drop(&mut self) {
        let Self(coordinator, bank) = self;
        coordinator.attached_bodies.0.lock().remove(bank);
        coordinator.applied.wake_bank(*bank);
    }
}

/// The call's end of the task that stores a body. The task outlives it.
pub(super) struct Attachment {
    report: oneshot::Receiver<Command>,
    /// Closes when the call's stream is no longer needed.
    is_received: oneshot::Receiver<Infallible>,
    /// The task logs the holders itself only after this is dropped, since they must follow the header.
    header_guard: oneshot::Sender<Infallible>,
}

impl Attachment {
    /// Returns the command that logs the holders, if the body is durable soon enough to go with its header.
    pub async fn wait_for_early_report(&mut self) -> Option<Command> {
        timeout(MAX_HEADER_DELAY, &mut self.report).await.ok()?.ok()
    }

    /// Call this once the header is in the log. A response would end the upload, so it must wait for this.
    pub async fn wait_until_received(self) {
        drop(self.header_guard);
        _ = self.is_received.await;
    }
}

impl Coordinator {
    /// Starts to store the body in `chunks`, unless `header` would be refused or this coordinator takes no body now.
    pub(super) fn start_attachment(
        self: &Arc<Self>,
        header: &Arc<BankSigned<Header>>,
        submission: SubmissionId,
        mut chunks: ChunkReader,
    ) -> Option<Attachment> {
        let length = Body::get_length(
            &self
                .applied
                .read()
                .check_header(header)
                .ok()?
                .to_context()
                .parameters,
        );
        let (node, round) = (self.node.principal, header.statement.round);
        let link_state = self.link.get_state();
        let mut targets = link_state.view.list_upload_targets().into_iter();
        let capacity = self.node.config.upload_memory_mib as usize * MIB / length;
        let is_taken = length <= MAX_ATTACHED_BODY_BYTES
            && targets.any(|target| target.endpoint.principal == node)
            && self.attached_bodies.try_insert(submission.bank, capacity);
        if !is_taken {
            return None;
        }
        let (report_sender, report) = oneshot::channel();
        let (receive_guard, is_received) = oneshot::channel();
        let (header_guard, is_header_logged) = oneshot::channel();
        let (guard, header) = (
            AttachedBodyGuard(self.clone(), submission.bank),
            header.clone(),
        );
        tokio::spawn(async move {
            let coordinator = guard.get_coordinator();
            let chunk = timeout(RECEIVE_TIMEOUT, chunks.read_chunk()).await;
            drop((receive_guard, chunks));
            let body = chunk.ok()?.ok()?.filter(|body| body.len() == length)?;
            let permit = coordinator.upload_grants.acquire_permit().await;
            let holders = coordinator
                .ingest
                .store_attached_body(&header.statement, body);
            let report = BodyReport::Stored(timeout(STORE_TIMEOUT, holders).await.ok()??);
            drop(permit);
            let command = Command::Round(
                round,
                RoundCommand::Body {
                    node,
                    submission,
                    report,
                },
            );
            _ = report_sender.send(command.clone());
            _ = is_header_logged.await;
            if coordinator.lacks_body(round, submission) {
                coordinator.replica.propose([command]).await.ok()?;
            }
            failpoint::trigger("body_logged");
            Some(())
        });
        Some(Attachment {
            report,
            is_received,
            header_guard,
        })
    }

    fn lacks_body(&self, round: u64, submission: SubmissionId) -> bool {
        let lacks_body = self.applied.inspect_round(round, |round| {
            round
                .ledger
                .find_attempt(submission)
                .is_some_and(|attempt| {
                    attempt.status == AttemptStatus::Pending && attempt.holders.is_empty()
                })
        });
        lacks_body == Some(true)
    }
}
