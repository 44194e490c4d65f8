//! Sends a submission until it has an outcome.

use std::{path::PathBuf, pin::pin, sync::Arc, time::Duration};

use bytes::Bytes;
use futures::{FutureExt, future::OptionFuture};
use parking_lot::Mutex;
use proofgate_core::{
    BankId, BankSigned, Commitment, CoordinatorId, Digest, Header, Outcome, Role, Statement,
    Submission, timeouts::STALL_TIMEOUT,
};
use proofgate_proto::{
    bank::{Commit, GetOutcomes, Progress, Submit},
    upload::{EAGER_BYTES, STATUS_INTERVAL},
};
use proofgate_transport::{Code, Endpoint, Identity};
use tokio::time::{Instant, sleep_until};

use crate::{
    Error, Session,
    answer_error::AnswerError,
    failover::{Schedule, compute_backoff, compute_lasting_backoff},
    run_blocking, storage,
    upload::UploadHistory,
    upload_record::UploadRecord,
};

/// The header of a small body waits this long for the outcome, which delays its hedge by as much.
const SMALL_BODY_WAIT: Duration = Duration::from_millis(100);

/// Deviations from the ordinary way to send a submission, for tests and simulations.
#[derive(Clone, Copy, Debug, Default)]
pub struct SendOptions {
    /// The coordinator that gets the header first.
    pub first_coordinator: Option<CoordinatorId>,
    /// Spreads the first upload over this time.
    pub upload_duration: Duration,
    /// Sends the header without the commitment.
    pub omit_commitment: bool,
    /// Closes every connection after the first upload, and then asks for the outcome.
    pub disconnect_after_upload: bool,
}

/// A submission whose body may be on disk only.
#[derive(Clone, Debug)]
pub(crate) struct Outgoing {
    pub commitment: Arc<BankSigned<Commitment>>,
    pub header: Arc<BankSigned<Header>>,
    pub body: BodySource,
    pub record: Arc<Mutex<UploadRecord>>,
}

#[derive(Clone, Debug)]
pub(crate) enum BodySource {
    Memory(Bytes),
    /// The file of a saved submission.
    File(PathBuf),
}

impl BodySource {
    pub async fn load_bytes(self) -> Result<Bytes, Error> {
        match self {
            Self::Memory(body) => Ok(body),
            Self::File(path) => Ok(run_blocking(move || storage::read_body(&path)).await?),
        }
    }
}

impl Outgoing {
    /// Signs the statements again if another key signed them. Their digests cover no key, so the
    /// submission keeps its id, and its outcome if the log has one.
    pub fn sign_after_rotation(&mut self, identity: &Identity) {
        let signing_key = identity.get_signing_key();
        if self.header.key.0 != signing_key.verifying_key().to_bytes() {
            self.commitment =
                BankSigned::sign(self.commitment.statement.clone(), signing_key).into();
            self.header = BankSigned::sign(self.header.statement.clone(), signing_key).into();
        }
    }

    /// Returns once no status of an upload has arrived for [`STALL_TIMEOUT`], counting from `start` at the earliest.
    async fn wait_for_stall(&self, start: Instant) {
        let get_stall_time =
            || start.max(self.record.lock().updated_at.unwrap_or(start)) + STALL_TIMEOUT;
        while Instant::now() < get_stall_time() {
            sleep_until(get_stall_time()).await;
        }
    }

    fn has_small_body(&self) -> bool {
        matches!(&self.body, BodySource::Memory(body) if body.len() <= EAGER_BYTES)
    }
}

/// Returns once this task has not run for [`STALL_TIMEOUT`].
async fn wait_for_suspension() {
    loop {
        let start = Instant::now();
        tokio::time::sleep(STALL_TIMEOUT / 4).await;
        if start.elapsed() >= STALL_TIMEOUT {
            return;
        }
    }
}

impl From<&Submission> for Outgoing {
    fn from(submission: &Submission) -> Self {
        let Submission {
            commitment,
            header,
            body,
        } = submission.clone();
        Self {
            commitment,
            header,
            body: BodySource::Memory(body),
            record: Arc::default(),
        }
    }
}

impl Session {
    /// Sends `submission` until it has an outcome. A receipt is verified against `submission`.
    pub async fn send(
        &self,
        submission: &Submission,
        options: SendOptions,
    ) -> Result<Outcome, Error> {
        self.send_outgoing(&submission.into(), options).await
    }

    /// Logs the header of `submission`, and returns its progress without uploading or waiting.
    pub async fn send_header(
        &self,
        submission: &Submission,
        options: SendOptions,
    ) -> Result<Progress, Error> {
        self.log_header(&submission.into(), false, options).await
    }

    /// Logs `commitment` without a header. A refusal is [`Error::Refused`].
    pub async fn commit(&self, commitment: Arc<BankSigned<Commitment>>) -> Result<(), Error> {
        let round = commitment.statement.round;
        Ok(self
            .call_before_deadline(round, Commit(commitment), Schedule::IMMEDIATE, |_| Ok(()))
            .await??)
    }

    /// Returns the digest and, if decided, the outcome of each of this bank's headers in `round`.
    pub async fn get_outcomes(&self, round: u64) -> Result<Vec<(Digest, Option<Outcome>)>, Error> {
        let bank = BankId(self.get_identity().get_principal().id);
        let check = |outcomes: &Result<Vec<(Digest, Option<Outcome>)>, _>| {
            outcomes
                .iter()
                .flatten()
                .try_for_each(|(digest, outcome)| match outcome {
                    Some(Outcome::Accepted(receipt))
                        if (
                            receipt.get_round(),
                            receipt.acceptance.bank,
                            receipt.acceptance.submission,
                        ) != (round, bank, *digest) =>
                    {
                        Err(AnswerError::UnrelatedReceipt {
                            round,
                            bank,
                            submission: *digest,
                        })
                    }
                    Some(Outcome::Accepted(receipt)) => receipt
                        .verify(&self.get_committees())
                        .map_err(AnswerError::UnsignedReceipt),
                    _ => Ok(()),
                })
        };
        Ok(self
            .call_coordinators(GetOutcomes { round }, Schedule::IMMEDIATE, check)
            .await??)
    }

    pub(crate) async fn send_outgoing(
        &self,
        outgoing: &Outgoing,
        options: SendOptions,
    ) -> Result<Outcome, Error> {
        let send = Box::pin(self.send_until_confirmed(outgoing, options));
        self.run_with_timeout("submission", Some(self.0.timeouts.submission), send)
            .await
    }

    /// Sends again whenever no second coordinator confirms a refusal.
    async fn send_until_confirmed(
        &self,
        outgoing: &Outgoing,
        mut options: SendOptions,
    ) -> Result<Outcome, Error> {
        let (commitment, mut failure_count) = (
            (!options.omit_commitment).then_some(&outgoing.commitment),
            0,
        );
        loop {
            let claimed = match self.send_until_decided(outgoing, options).await? {
                Outcome::Refused(claimed) => claimed,
                accepted => return Ok(accepted),
            };
            if let Some(refusal) = self
                .confirm_refusal(&outgoing.header, commitment, &claimed)
                .await
            {
                return Ok(Outcome::Refused(refusal));
            }
            tokio::time::sleep(compute_backoff(failure_count)).await;
            (options.first_coordinator, failure_count) = (None, failure_count + 1);
        }
    }

    /// Runs one call to the coordinators and at most one upload at a time. The first upload starts together
    /// with the header, and a poll waits for the outcome from the last byte on, so neither adds a round trip.
    async fn send_until_decided(
        &self,
        outgoing: &Outgoing,
        options: SendOptions,
    ) -> Result<Outcome, Error> {
        let start_upload = |targets: Vec<Endpoint>, mut history: UploadHistory| {
            let is_first = history.attempt_count == 0;
            let duration = options.upload_duration * u32::from(is_first);
            // The body of an earlier upload may still get a receipt.
            history.may_poll.send_replace(!is_first);
            Box::pin(async move {
                let is_stored =
                    (self.supply_body(outgoing, &targets, duration, &mut history)).await?;
                if is_first && options.disconnect_after_upload {
                    self.disconnect();
                }
                Ok::<_, Error>((history, is_stored))
            })
        };
        let history = UploadHistory::default();
        let poll_sender = history.may_poll.clone();
        let (may_poll, mut idle_history) = (history.may_poll.subscribe(), Some(history));
        let start_poll = |min_log_index, is_uploading: bool, pending_count| {
            let mut may_poll = may_poll.clone();
            async move {
                if is_uploading {
                    let is_due = |may_poll: &bool| *may_poll && !options.disconnect_after_upload;
                    _ = may_poll.wait_for(is_due).await;
                }
                let schedule =
                    Schedule::for_poll(self.compute_poll_wait(pending_count), pending_count);
                let request = self.create_poll(outgoing, min_log_index, is_uploading, schedule);
                let check = |progress: &Progress| self.check_progress(outgoing, progress);
                self.call_coordinators(request, schedule, check).await
            }
            .boxed()
        };
        let targets = self.list_upload_targets(options.first_coordinator);
        // A small body at a silent coordinator is given up when another coordinator takes over the bank's calls.
        let is_small = outgoing.has_small_body() && options.upload_duration.is_zero();
        let follows_calls = |targets: &[Endpoint]| {
            is_small && (targets.first()).is_some_and(|it| it.principal.role == Role::Coordinator)
        };
        let get_callee = |first| self.list_coordinators(first)[0].0;
        let mut followed = follows_calls(&targets).then(|| get_callee(options.first_coordinator));
        let mut upload = (idle_history.take_if(|_| !targets.is_empty()))
            .map(|history| start_upload(targets, history));
        let mut call = self.log_header(outgoing, upload.is_some(), options).boxed();
        let (mut is_header_logged, mut log_index, mut pending_count) = (false, 0, 0);
        let mut body_request_count = 0;
        // The time from which a stall of the upload counts. It is `None` while `call` is one that does not wait.
        let mut probed_at = None;
        // The answers and statuses that a suspended process finds in its sockets are stale.
        let (mut suspension, mut was_suspended) = (pin!(wait_for_suspension()), false);
        loop {
            let wait_for_probe = move |time| async move {
                if !was_suspended {
                    outgoing.wait_for_stall(time).await;
                }
            };
            tokio::select! {
                biased;
                mut progress = &mut call => {
                    is_header_logged = true;
                    if let Ok(Progress::NeedsBody(targets)) = &mut progress {
                        // The first target may be the silent coordinator that the upload has just left.
                        if follows_calls(targets) {
                            *targets = self.prefer_callee(std::mem::take(targets), None);
                        }
                        self.count_body_request(&mut body_request_count);
                    }
                    probed_at.get_or_insert_with(Instant::now);
                    match progress? {
                        Progress::Decided(outcome) => return Ok(outcome),
                        Progress::NeedsBody(targets) => if let Some(history) = idle_history.take() {
                            followed = follows_calls(&targets).then(|| get_callee(None));
                            upload = Some(start_upload(targets, history));
                        },
                        Progress::Pending => {
                            pending_count += 1;
                            let digest = outgoing.header.statement.compute_digest();
                            self.record_cause(format!("submission {digest} awaits a decision"));
                            let updated_at = outgoing.record.lock().updated_at;
                            let is_silent = updated_at.is_none_or(|it| it.elapsed() > 2 * STATUS_INTERVAL);
                            if upload.is_some() && is_silent && followed.is_some_and(|it| it != get_callee(None)) {
                                let history = UploadHistory::from_sender(poll_sender.clone());
                                (upload, idle_history) = (None, Some(history));
                            }
                        }
                    }
                }
                Some(result) = OptionFuture::from(upload.as_mut()) => {
                    let (history, is_stored) = result?;
                    let is_polling = *may_poll.borrow() && !options.disconnect_after_upload;
                    (upload, log_index) = (None, history.log_index);
                    idle_history = Some(history);
                    if !is_header_logged || (is_stored && is_polling) {
                        continue;
                    }
                    probed_at.get_or_insert_with(Instant::now);
                }
                // These polls show the leader that the bank is up. A long poll would find a coordinator that the
                // bank can reach only after the silence limit.
                Some(()) = OptionFuture::from(probed_at.map(wait_for_probe)), if upload.is_some() || log_index == 0 => {
                    let request = self.create_poll(outgoing, log_index, upload.is_some(), Schedule::IMMEDIATE);
                    let check = |progress: &Progress| self.check_progress(outgoing, progress);
                    // A coordinator that answers late is within reach, and the others are likely to be as busy.
                    let is_urgent = self.get_hedge_extension() < STALL_TIMEOUT || was_suspended;
                    let schedule = Schedule { is_urgent, ..Schedule::IMMEDIATE };
                    call = self.call_coordinators(request, schedule, check).boxed();
                    (probed_at, was_suspended) = (None, false);
                    continue;
                }
                () = &mut suspension => {
                    suspension.set(wait_for_suspension());
                    was_suspended = true;
                    continue;
                }
            }
            call = start_poll(log_index, upload.is_some(), pending_count);
        }
    }

    /// Prefers the next coordinator from the second request for the body on. One that is evicted or cut off
    /// never learns of an upload, and would ask again without end.
    pub(crate) fn count_body_request(&self, request_count: &mut u32) {
        *request_count += 1;
        if *request_count > 1 {
            self.skip_preferred_coordinator();
        }
    }

    /// Uploads the body once, and returns whether it is stored. If not, the caller's next poll shows whether
    /// it is still needed.
    pub(crate) async fn supply_body(
        &self,
        outgoing: &Outgoing,
        targets: &[Endpoint],
        duration: Duration,
        history: &mut UploadHistory,
    ) -> Result<bool, Error> {
        if let Some(failure_count) = history.attempt_count.checked_sub(1) {
            tokio::time::sleep(compute_lasting_backoff(failure_count)).await;
        }
        history.attempt_count += 1;
        let body = match outgoing.body.clone().load_bytes().await {
            // No node may have asked for the first upload, and the file of an ended round is removed.
            Err(_) if history.attempt_count == 1 => return Ok(false),
            result => result?,
        };
        let coordinators = self.list_coordinators(None).into_iter();
        let fallbacks: Vec<_> = coordinators.map(|(_, endpoint)| endpoint).collect();
        let nodes = (targets, &fallbacks[..]);
        let upload = self.continue_upload(
            (&outgoing.header, &outgoing.record),
            body,
            nodes,
            duration,
            history.may_poll.clone(),
        );
        let status = match Box::pin(upload).await {
            Ok(log_index) => {
                history.log_index = log_index;
                return Ok(true);
            }
            Err(status) => status,
        };
        // The first upload can precede the header, whose own answer names the cause of a denial.
        if status.code() == Code::PermissionDenied && history.attempt_count > 1 {
            return Err(self.convert_rejection(&status));
        }
        self.record_cause(format!("the upload failed: {}", status.message()));
        Ok(false)
    }

    async fn log_header(
        &self,
        outgoing: &Outgoing,
        is_uploading: bool,
        options: SendOptions,
    ) -> Result<Progress, Error> {
        let schedule = Schedule {
            first_coordinator: options.first_coordinator,
            wait: SMALL_BODY_WAIT * u32::from(is_uploading && outgoing.has_small_body()),
            ..Schedule::IMMEDIATE
        };
        let request = Submit {
            commitment: (!options.omit_commitment).then(|| outgoing.commitment.clone()),
            ..self.create_poll(outgoing, 0, is_uploading, schedule)
        };
        let round = outgoing.header.statement.round;
        let check = |progress: &Progress| self.check_progress(outgoing, progress);
        let progress = (self.call_before_deadline(round, request, schedule, check)).await?;
        self.record_logged_header(round);
        Ok(progress)
    }

    /// Returns the request that asks for the progress of a header in the log.
    fn create_poll(
        &self,
        outgoing: &Outgoing,
        min_log_index: u64,
        is_uploading: bool,
        schedule: Schedule<'_>,
    ) -> Submit {
        Submit {
            header: outgoing.header.clone(),
            commitment: None,
            min_log_index,
            wait_ms: schedule.get_wait_ms(),
            is_uploading,
            round_trip_ms: self.find_round_trip().map(|time| time.as_millis() as u32),
        }
    }

    fn check_progress(&self, outgoing: &Outgoing, progress: &Progress) -> Result<(), AnswerError> {
        match progress {
            Progress::Decided(outcome) => self
                .0
                .chain
                .lock()
                .check_outcome(&outgoing.header.statement, outcome),
            _ => Ok(()),
        }
    }
}
