//! Logs banks' commitments and headers, and answers with their progress.

use std::{sync::Arc, time::Duration};

use proofgate_core::{
    BankId, BankSigned, Body, Commitment, Digest, Header, Outcome, Principal, Refusal,
    RefusalNotice, Signed, Statement, SubmissionId,
    state::{Attempt, ClusterState, Command, Round},
};
use proofgate_proto::{
    bank::{Commit, MAX_WAIT_MS, Progress, SignRefusal, Submit},
    upload::EAGER_BYTES,
};
use proofgate_transport::{Endpoint, Peer, Router, Status};
use tokio::time::{Instant, sleep, timeout_at};

use super::{
    enrollment::{has_former_key, is_enrolled},
    header_queue::HeaderQueue,
    refusal_relay::sign_refusal,
};
use crate::{
    failpoint,
    history::History,
    ingest::{Ingest, check_admission, needs_upload},
    leader_connection::LeaderConnection,
    node::{Node, to_retry},
    raft::{AppliedState, Replica},
    rpc::{Admission, AdmitUpload},
    stage::trace_stage,
};

pub(super) struct Intake {
    pub node: Arc<Node>,
    pub replica: Arc<Replica>,
    pub applied: Arc<AppliedState>,
    pub leader_connection: Arc<LeaderConnection>,
    pub headers: Arc<HeaderQueue>,
    pub history: Arc<History>,
    pub ingest: Arc<Ingest>,
}

async fn handle_admission(
    intake: Arc<Intake>,
    _: Peer,
    request: AdmitUpload,
) -> Result<Admission, Status> {
    check_admission(&intake.replica, &intake.leader_connection, &request).await
}

async fn handle_commit(
    intake: Arc<Intake>,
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
    intake
        .log_command(is_logged, Command::Commit(commitment.clone()))
        .await
}

async fn handle_submit(
    intake: Arc<Intake>,
    peer: Peer,
    submit: Submit,
) -> Result<Progress, Status> {
    let is_poll = submit.wait_ms > 0 && submit.commitment.is_none();
    let answer = answer_submit(&intake, peer, submit);
    let leader_connection = &intake.leader_connection;
    if !is_poll {
        return answer.await;
    }
    let result = tokio::select! {
        biased;
        result = leader_connection.run_unless_slow(answer) => result,
        () = leader_connection.wait_until_answers_are_late() => Err(to_retry("no majority answers this coordinator in time")),
    };
    if result.is_err() && intake.node.overload.is_present() {
        // The bank answers an error with calls to every coordinator.
        sleep(intake.node.overload.get_hedge_delay()).await;
    }
    result
}

async fn answer_submit(intake: &Intake, peer: Peer, submit: Submit) -> Result<Progress, Status> {
    let (wait_end, is_long_poll) = (get_wait_end(submit.wait_ms), submit.wait_ms > 0);
    let round = submit.header.statement.round;
    let id = submit.header.statement.compute_id();
    intake
        .replica
        .wait_for_barrier(submit.min_log_index)
        .await?;
    if failpoint::trigger("refuse_header") {
        return Ok(Progress::Decided(Outcome::Refused(
            Refusal::from_malformed("failpoint"),
        )));
    }
    if let Some(refusal) = intake.refuse_unenrolled(&peer, &submit).await? {
        return Ok(Progress::Decided(Outcome::Refused(refusal)));
    }
    let find_header = || {
        Principal::from(id.bank) == peer.principal
            && find_attempt(&intake.applied.read(), round, id).is_some()
    };
    if !find_header() && submit.header.key != peer.public_key {
        // A bank whose key was rotated may resend a header that this coordinator has not applied yet.
        intake.replica.catch_up().await?;
    }
    let (is_known, is_uploading) = (find_header(), submit.is_uploading);
    let round_trip_ms = submit.round_trip_ms;
    if !is_known && let Err(refusal) = intake.log_header(&peer, submit, id).await? {
        intake.node.monitor.metrics.record_refusal(&refusal);
        intake.history.record_refusal(round, &peer, &refusal);
        return Ok(Progress::Decided(Outcome::Refused(refusal)));
    }
    (intake.ingest.bank_polls).record_poll(id, round_trip_ms);
    let progress = timeout_at(wait_end, intake.wait_for_progress(round, id, is_uploading))
        .await
        .unwrap_or(Ok(Progress::Pending))?;
    if is_known && is_long_poll && matches!(progress, Progress::Pending) {
        // A coordinator that is cut off must send the bank to another one.
        intake.replica.catch_up().await?;
    }
    if matches!(progress, Progress::Decided(_)) {
        trace_stage("answered", intake.applied.get_round_id(round), [id.bank]);
    }
    intake.node.monitor.metrics.record_progress(&progress);
    Ok(progress)
}

pub(super) fn get_wait_end(wait_ms: u32) -> Instant {
    Instant::now() + Duration::from_millis(wait_ms.min(MAX_WAIT_MS).into())
}

fn find_attempt(state: &ClusterState, round: u64, id: SubmissionId) -> Option<(&Round, &Attempt)> {
    let round = state.get_round(round).ok()?;
    Some((round, round.ledger.find_attempt(id)?))
}

async fn handle_sign_refusal(
    intake: Arc<Intake>,
    peer: Peer,
    SignRefusal { header, commitment }: SignRefusal,
) -> Result<Option<Signed<RefusalNotice>>, Status> {
    intake.replica.catch_up().await?;
    let (round, id) = (header.statement.round, header.statement.compute_id());
    let checked = check_signers(&header, commitment.as_deref(), &peer);
    let state = intake.applied.read();
    if peer.principal != id.bank.into() {
        return Ok(None);
    }
    let attempt = find_attempt(&state, round, id).map(|(_, attempt)| attempt);
    let is_own = checked.is_ok() && attempt.is_none_or(|it| it.header.key == peer.public_key);
    let find_refusal = || match attempt {
        Some(attempt) => attempt.get_refusal().cloned(),
        None => (checked
            .clone()
            .and_then(|()| check_unlogged(&state, &header, commitment.as_deref())))
        .err(),
    };
    let refusal = if is_enrolled(&state, &peer) {
        // Two coordinators sign, so the record of the refusal survives the loss of one.
        let record = |refusal: &_| intake.history.record_refusal(round, &peer, refusal);
        let refusal = find_refusal();
        refusal
            .iter()
            .filter(|_| attempt.is_none())
            .for_each(record);
        refusal
    } else if !is_own {
        None
    } else if has_former_key(&state, &peer) {
        find_refusal()
    } else {
        // A notice names no key, so it would be taken for one about the enrolled bank.
        let is_id_free = !state.roster.banks.contains_key(&id.bank);
        find_refusal().filter(|it| is_id_free && matches!(it, Refusal::UnknownBank { .. }))
    };
    Ok(refusal.and_then(|refusal| sign_refusal(&intake.node, &state, &header.statement, refusal)))
}

/// Checks whether to log a header that the log lacks. A commitment that is longer than the round's is refused
/// without an entry, since the state would keep all of it as evidence.
fn check_unlogged(
    state: &ClusterState,
    header: &BankSigned<Header>,
    commitment: Option<&BankSigned<Commitment>>,
) -> Result<(), Refusal> {
    let round = state.check_submit(header, commitment.is_some())?;
    let max_length = round.to_context().parameters.get_commitment_len();
    match commitment.filter(|it| it.statement.bytes.len() > max_length) {
        Some(commitment) => state.check_commitment(commitment).map(drop),
        None => Ok(()),
    }
}

fn check_signers(
    header: &BankSigned<Header>,
    commitment: Option<&BankSigned<Commitment>>,
    peer: &Peer,
) -> Result<(), Refusal> {
    check_signer(header, header.statement.bank, peer)?;
    let Some(commitment) = commitment else {
        return Ok(());
    };
    check_signer(commitment, commitment.statement.bank, peer)?;
    let (expected, received) = (&header.statement, &commitment.statement);
    if !commitment.is_sent_with(header) {
        return Err(Refusal::from_malformed(format!(
            "expected a commitment for round {} of cluster {}, received one for round {} of cluster {}",
            expected.round, expected.cluster_id, received.round, received.cluster_id
        )));
    }
    Ok(())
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

impl Intake {
    /// Adds the RPC of ingest nodes, which names its task itself.
    pub fn add_shared_routes(self: &Arc<Self>, router: Router) -> Router {
        router.route(self, handle_admission)
    }

    pub fn add_routes(self: &Arc<Self>, router: Router) -> Router {
        router
            .route(self, handle_commit)
            .route(self, handle_sign_refusal)
            .route(self, handle_submit)
    }

    /// Returns the refusal for a caller whose key is not enrolled. It learns nothing of the bank that has its id.
    async fn refuse_unenrolled(
        &self,
        peer: &Peer,
        submit: &Submit,
    ) -> Result<Option<Refusal>, Status> {
        if is_enrolled(&self.applied.read(), peer) {
            return Ok(None);
        }
        self.replica.catch_up().await?;
        let checked = check_signers(&submit.header, submit.commitment.as_deref(), peer);
        let state = self.applied.read();
        let refusal = checked
            .and_then(|()| state.check_header(&submit.header))
            .err();
        let refusal = refusal.filter(|_| !is_enrolled(&state, peer));
        Ok(refusal.inspect(|refusal| self.node.monitor.metrics.record_refusal(refusal)))
    }

    async fn log_header(
        &self,
        peer: &Peer,
        Submit {
            header,
            commitment,
            is_uploading,
            ..
        }: Submit,
        id: SubmissionId,
    ) -> Result<Result<(), Refusal>, Status> {
        let received_at = Instant::now();
        let queued = self.headers.enqueue_header().await;
        let term = self.replica.get_term();
        let round = header.statement.round;
        trace_stage("received", header.statement.get_round_id(), [id.bank]);
        if let Err(refusal) = check_signers(&header, commitment.as_deref(), peer) {
            return Ok(Err(refusal));
        }
        let is_logged = |state: &ClusterState| match find_attempt(state, round, id) {
            Some(_) => Ok(true),
            None => check_unlogged(state, &header, commitment.as_deref()).map(|()| false),
        };
        failpoint::trigger("header_received");
        let command = Command::Submit {
            header: header.clone(),
            commitment: commitment.clone(),
        };
        if is_uploading && is_logged(&self.applied.read()) == Ok(false) {
            self.ingest
                .offer_header(header.statement.get_round_id(), id, command.clone())
                .await;
        }
        let logged = self.log_command(is_logged, command).await?;
        failpoint::trigger("header_logged");
        if logged.is_ok() {
            (self.node.monitor.metrics).record_header(received_at.elapsed());
        }
        // The wait for an election is no overload, and has extended the deadline already.
        if self.replica.get_term() == term {
            let timeouts = self.leader_connection.get_state().view.get_timeouts();
            queued.record_logged(timeouts.slow_header);
        }
        Ok(logged)
    }

    /// Proposes `command` unless `is_logged` finds it in the state or refuses it. A refusal is
    /// returned only from a state that is at least as recent as the request.
    async fn log_command(
        &self,
        is_logged: impl Fn(&ClusterState) -> Result<bool, Refusal>,
        command: Command,
    ) -> Result<Result<(), Refusal>, Status> {
        let check = || is_logged(&self.applied.read());
        if check().is_err() {
            self.replica.catch_up().await?;
            if let Err(refusal) = check() {
                return Ok(Err(refusal));
            }
        }
        if check() != Ok(true) {
            self.replica.propose([command]).await?;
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
    async fn wait_for_progress(
        &self,
        round: u64,
        id: SubmissionId,
        is_uploading: bool,
    ) -> Result<Progress, Status> {
        loop {
            let changed = self.applied.watch_bank(id.bank);
            match self.get_progress(round, id, is_uploading)? {
                Progress::Pending => changed.await,
                progress => return Ok(progress),
            }
        }
    }

    fn get_progress(
        &self,
        round: u64,
        id: SubmissionId,
        is_uploading: bool,
    ) -> Result<Progress, Status> {
        let state = self.applied.read();
        let (round, attempt) = find_attempt(&state, round, id)
            .ok_or_else(|| to_retry("the round is no longer retained"))?;
        Ok(match round.ledger.get_outcome(attempt) {
            Some(outcome) => Progress::Decided(outcome),
            None if is_uploading => Progress::Pending,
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
        let received = self.leader_connection.get_state();
        let view = &received.view;
        if !needs_upload(round, attempt, view) {
            return Ok(None);
        }
        // Every node would refuse the body, and a small one is sent whole with each call.
        if !received.is_fresh() {
            return Err(to_retry("this coordinator does not reach the leader"));
        }
        if !view.can_store_bodies(round.get_id().task) {
            return Err(to_retry(format!(
                "{} ingest roles are up; a body needs {}, at two sites",
                view.placement.ring.len(),
                view.get_copy_count()
            )));
        }
        let mut targets = view.list_upload_targets_for(round.get_id().task, attempt.id.bank);
        if Body::get_length(&round.to_context().parameters) <= EAGER_BYTES {
            // The bank is connected to this node, and a handshake costs more than a small body.
            targets.sort_by_key(|target| target.principal != self.node.principal);
        }
        Ok(Some(targets))
    }
}
