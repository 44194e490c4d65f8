//! Logs banks' commitments and headers, and answers with their progress.

use std::{sync::Arc, time::Duration};

use proofgate_core::{
    BankId, BankSigned, Body, Digest, Outcome, Principal, Refusal, Statement, SubmissionId,
    state::{Attempt, ClusterState, Command, Round},
};
use proofgate_proto::bank::{Commit, MAX_WAIT_MS, Progress, Submit};
use proofgate_transport::{ChunkReader, Endpoint, Peer, Status};
use tokio::time::{Instant, timeout_at};

use super::{Coordinator, attachment::Attachment};
use crate::{failpoint, node::to_retry, stage::trace_stage};

const MAX_UPLOAD_TARGETS: usize = 4;
/// A body up to this size goes to the coordinator that the bank is connected to, if that takes bodies.
const SMALL_BODY_BYTES: usize = 256 * 1_024;

pub(super) async fn handle_commit(
    coordinator: Arc<Coordinator>,
    peer: Peer,
    Commit(commitment): Commit,
) -> Result<Result<(), Refusal>, Status> {
    let statement = &commitment.statement;
    if let Err(refusal) = check_signer(&commitment, statement.bank, &peer) {
        return Ok(Err(refusal));
    }
    let digest = Digest::compute(&statement.bytes);
    let is_logged = |state: &ClusterState| {
        Ok(state
            .check_commitment(&commitment)?
            .ledger
            .get_commitment_digest(statement.bank)
            == Some(digest))
    };
    coordinator
        .log_commands(is_logged, vec![Command::Commit(commitment.clone())])
        .await
}

pub(super) async fn handle_submit(
    coordinator: Arc<Coordinator>,
    peer: Peer,
    submit: Submit,
    chunks: ChunkReader,
) -> Result<Progress, Status> {
    let (wait_end, is_long_poll) = (get_wait_end(submit.wait_ms), submit.wait_ms > 0);
    let round = submit.header.statement.round;
    let id = submit.header.statement.compute_id();
    coordinator
        .applied
        .wait_for_index(submit.min_log_index)
        .await?;
    let is_known = Principal::from(id.bank) == peer.principal
        && find_attempt(&coordinator.applied.read(), round, id).is_some();
    if !is_known {
        match coordinator.log_header(&peer, submit, id, chunks).await? {
            Ok(Some(attachment)) => attachment.wait_until_received().await,
            Ok(None) => {}
            Err(refusal) => {
                coordinator.node.monitor.metrics.record_refusal(&refusal);
                return Ok(Progress::Decided(Outcome::Refused(refusal)));
            }
        }
    }
    let progress = timeout_at(wait_end, coordinator.wait_for_progress(round, id))
        .await
        .unwrap_or(Ok(Progress::Pending))?;
    if is_known && is_long_poll && matches!(progress, Progress::Pending) {
        // A coordinator that is cut off must send the bank to another one.
        coordinator.replica.catch_up().await?;
    }
    if matches!(progress, Progress::Decided(_)) {
        trace_stage("answered", round, [id.bank]);
    }
    coordinator.node.monitor.metrics.record_progress(&progress);
    Ok(progress)
}

fn has_small_bodies(round: &Round) -> bool {
    Body::get_length(&round.to_context().parameters) <= SMALL_BODY_BYTES
}

pub(super) fn get_wait_end(wait_ms: u32) -> Instant {
    Instant::now() + Duration::from_millis(wait_ms.min(MAX_WAIT_MS).into())
}

fn find_attempt(state: &ClusterState, round: u64, id: SubmissionId) -> Option<(&Round, &Attempt)> {
    let round = state.get_round(round).ok()?;
    Some((round, round.ledger.find_attempt(id)?))
}

/// Only the bank itself can send in its name, so nobody else can have its submission refused.
fn check_signer<T: Statement>(
    signed: &BankSigned<T>,
    bank: BankId,
    peer: &Peer,
) -> Result<(), Refusal> {
    if (Principal::from(bank), signed.key) != (peer.principal, peer.public_key) {
        let (expected, key) = (peer.principal, peer.public_key);
        return Err(Refusal::from_malformed(format!(
            "expected a message of {expected} with key {key}, received one of bank-{bank} with key {}",
            signed.key
        )));
    }
    signed.verify().map_err(Refusal::from_malformed)
}

impl Coordinator {
    /// Logs the header, and returns the attached body if it is being stored.
    async fn log_header(
        self: &Arc<Self>,
        peer: &Peer,
        Submit {
            header,
            commitment,
            is_body_attached,
            ..
        }: Submit,
        id: SubmissionId,
        chunks: ChunkReader,
    ) -> Result<Result<Option<Attachment>, Refusal>, Status> {
        let queued = self.headers.enqueue_header().await;
        let _timer = self.node.monitor.metrics.time_header();
        let round = header.statement.round;
        trace_stage("received", round, [id.bank]);
        let checked = check_signer(&header, id.bank, peer).and_then(|()| match &commitment {
            Some(commitment) if commitment.statement.round != round => {
                Err(Refusal::from_malformed(format!(
                    "expected a commitment for round {round}, received one for round {}",
                    commitment.statement.round
                )))
            }
            Some(commitment) => check_signer(commitment, commitment.statement.bank, peer),
            None => Ok(()),
        });
        if let Err(refusal) = checked {
            return Ok(Err(refusal));
        }
        let is_logged = |state: &ClusterState| match find_attempt(state, round, id) {
            Some(_) => Ok(true),
            None => state.check_header(&header).map(|_| false),
        };
        failpoint::trigger("header_received");
        let mut commands = vec![Command::Submit {
            header: header.clone(),
            commitment,
        }];
        let mut attachment = is_body_attached
            .then(|| self.start_attachment(&header, id, chunks))
            .flatten();
        if let Some(attachment) = &mut attachment {
            commands.extend(attachment.wait_for_early_report().await);
        }
        let logged = self.log_commands(is_logged, commands).await?;
        failpoint::trigger("header_logged");
        queued.record_logged(self.link.get_state().view.get_timeouts().slow_header);
        Ok(logged.map(|()| attachment))
    }

    /// Proposes `commands` unless `is_logged` finds the first in the state or refuses it. A refusal is
    /// returned only from a state that is at least as recent as the request.
    async fn log_commands(
        &self,
        is_logged: impl Fn(&ClusterState) -> Result<bool, Refusal>,
        commands: Vec<Command>,
    ) -> Result<Result<(), Refusal>, Status> {
        let check = || is_logged(&self.applied.read());
        if check().is_err() {
            self.replica.catch_up().await?;
            if let Err(refusal) = check() {
                return Ok(Err(refusal));
            }
        }
        if check() != Ok(true) {
            self.replica.propose(commands).await?;
        }
        match check() {
            Ok(true) => Ok(Ok(())),
            Ok(false) => Err(to_retry(
                "the round changed while the request was being logged",
            )),
            Err(refusal) => Ok(Err(refusal)),
        }
    }

    /// Waits until the submission has an outcome, or its bank should upload.
    async fn wait_for_progress(&self, round: u64, id: SubmissionId) -> Result<Progress, Status> {
        loop {
            let changed = self.applied.watch_bank(id.bank);
            // In this order, a body that has left memory is found in the log.
            let is_attached = self.attached_bodies.contains(id.bank);
            let progress = match self.get_progress(round, id)? {
                Progress::NeedsBody(_) if is_attached => Progress::Pending,
                progress => progress,
            };
            if matches!(progress, Progress::NeedsBody(_))
                && self.applied.inspect_round(round, has_small_bodies) == Some(true)
            {
                self.upload_grants.acquire_grant(id.bank).await;
                return self.get_progress(round, id);
            }
            self.upload_grants.release_grant(id.bank);
            if !matches!(progress, Progress::Pending) {
                return Ok(progress);
            }
            changed.await;
        }
    }

    fn get_progress(&self, round: u64, id: SubmissionId) -> Result<Progress, Status> {
        let state = self.applied.read();
        let (round, attempt) = find_attempt(&state, round, id)
            .ok_or_else(|| to_retry("the round is no longer retained"))?;
        Ok(match round.ledger.get_outcome(attempt) {
            Some(outcome) => Progress::Decided(outcome),
            None => self
                .request_upload(round, attempt)?
                .map_or(Progress::Pending, Progress::NeedsBody),
        })
    }

    /// Returns the nodes to which the bank should upload, if the round needs the body and no holder is reachable.
    pub(super) fn request_upload(
        &self,
        round: &Round,
        attempt: &Attempt,
    ) -> Result<Option<Vec<Endpoint>>, Status> {
        let link_state = self.link.get_state();
        let view = &link_state.view;
        if !round.is_deciding()
            || round.is_folded(attempt)
            || attempt
                .holders
                .iter()
                .any(|holder| !view.is_abandoned(holder.node))
        {
            return Ok(None);
        }
        let mut targets = view.list_upload_targets();
        if targets.len() < view.get_copy_count() {
            return Err(to_retry(format!(
                "{} ingest roles are up; a body needs {}",
                targets.len(),
                view.get_copy_count()
            )));
        }
        // Loads are a heartbeat old, so the choice is among a random few rather than among all.
        let is_small = has_small_bodies(round);
        let is_preferred =
            |endpoint: &Endpoint| is_small && endpoint.principal == self.node.principal;
        targets.sort_by_key(|target| !is_preferred(&target.endpoint));
        targets.truncate(MAX_UPLOAD_TARGETS);
        targets.sort_by_key(|target| (!is_preferred(&target.endpoint), target.upload_count));
        Ok(Some(
            targets
                .into_iter()
                .map(|target| target.endpoint.clone())
                .collect(),
        ))
    }
}
