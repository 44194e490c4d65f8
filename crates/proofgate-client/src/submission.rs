//! Sends a submission until it has an outcome.

use std::{
    path::PathBuf,
    sync::{Arc, atomic::Ordering::Relaxed},
    time::Duration,
};

use bytes::Bytes;
use proofgate_core::{
    BankSigned, Commitment, CoordinatorId, Digest, Header, Outcome, Statement, Submission,
};
use proofgate_proto::bank::{Commit, GetOutcomes, MAX_ATTACHED_BODY_BYTES, Progress, Submit};
use proofgate_transport::Endpoint;

use crate::{
    Error, Session,
    failover::{SHORT_POLL, Schedule, compute_backoff},
    run_blocking, storage,
};

/// While all targets of an upload are stalled, the coordinators are asked for others this often.
const TARGET_UPDATE_DELAY: Duration = Duration::from_millis(500);

/// A call with an attached body waits this long for the outcome, which delays its hedge by as much.
const ATTACHED_BODY_WAIT: Duration = Duration::from_millis(100);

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
    /// Returns the request that asks for the progress of a header in the log.
    fn to_poll(&self, min_log_index: u64, schedule: Schedule) -> Submit {
        Submit {
            header: self.header.clone(),
            commitment: None,
            min_log_index,
            wait_ms: schedule.get_wait_ms(),
            is_body_attached: false,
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
        }
    }
}

/// The uploads of one submission.
#[derive(Default)]
pub(crate) struct UploadHistory {
    pub attempt_count: u32,
    /// The log index of the latest successful upload, or 0.
    pub log_index: u64,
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
        self.log_header(&submission.into(), None, options).await
    }

    /// Logs `commitment` without a header. A refusal is [`Error::Refused`].
    pub async fn commit(&self, commitment: Arc<BankSigned<Commitment>>) -> Result<(), Error> {
        Ok(self
            .call_coordinators(Commit(commitment), Schedule::IMMEDIATE, |_| Ok(()))
            .await??)
    }

    /// Returns the digest and, if decided, the outcome of each of this bank's headers in `round`.
    pub async fn get_outcomes(&self, round: u64) -> Result<Vec<(Digest, Option<Outcome>)>, Error> {
        let check = |outcomes: &Result<Vec<(Digest, Option<Outcome>)>, _>| {
            outcomes
                .iter()
                .flatten()
                .try_for_each(|(digest, outcome)| match outcome {
                    Some(Outcome::Accepted(receipt))
                        if (receipt.get_round(), receipt.acceptance.submission)
                            != (round, *digest) =>
                    {
                        Err(format!(
                            "invalid receipt: it is not for submission {digest} in round {round}"
                        ))
                    }
                    Some(Outcome::Accepted(receipt)) => receipt
                        .verify(&self.get_committees())
                        .map_err(|error| format!("invalid receipt: {error}")),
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
        let send = async {
            let attached_body = self.select_attached_body(outgoing, options);
            let mut progress = self.log_header(outgoing, attached_body, options).await?;
            let (mut uploads, mut pending_count) = (UploadHistory::default(), 0);
            loop {
                match progress {
                    Progress::Decided(outcome) => return Ok(outcome),
                    Progress::NeedsBody(targets) if uploads.attempt_count == 0 => {
                        self.supply_body(outgoing, &targets, options.upload_duration, &mut uploads)
                            .await?;
                        if options.disconnect_after_upload {
                            self.disconnect();
                        }
                    }
                    Progress::NeedsBody(targets) => {
                        self.supply_body(outgoing, &targets, Duration::ZERO, &mut uploads)
                            .await?
                    }
                    Progress::Pending => {
                        pending_count += 1;
                        self.record_cause(format!(
                            "submission {} awaits a decision",
                            outgoing.header.statement.compute_digest()
                        ));
                    }
                }
                let schedule = Schedule::for_poll(SHORT_POLL, pending_count);
                progress = self
                    .poll_progress(outgoing, uploads.log_index, schedule)
                    .await?;
            }
        };
        self.run_with_timeout("submission", Some(self.0.timeouts.submission), send)
            .await
    }

    /// Uploads the body once. After a failure, the caller's next poll shows whether it is still needed.
    pub(crate) async fn supply_body(
        &self,
        outgoing: &Outgoing,
        targets: &[Endpoint],
        duration: Duration,
        uploads: &mut UploadHistory,
    ) -> Result<(), Error> {
        if let Some(failure_count) = uploads.attempt_count.checked_sub(1) {
            tokio::time::sleep(compute_backoff(failure_count)).await;
        }
        uploads.attempt_count += 1;
        let body = outgoing.body.clone().load_bytes().await?;
        let list_targets = || async {
            tokio::time::sleep(TARGET_UPDATE_DELAY).await;
            match self.poll_progress(outgoing, 0, Schedule::IMMEDIATE).await {
                Ok(Progress::NeedsBody(targets)) => targets,
                _ => Vec::new(),
            }
        };
        let header = &outgoing.header.statement;
        match Box::pin(self.upload_with_updates(header, body, targets, duration, list_targets))
            .await
        {
            Ok(uploaded) => uploads.log_index = uploaded.log_index,
            Err(status) => self.record_cause(format!("the upload failed: {}", status.message())),
        }
        Ok(())
    }

    /// Returns the body if it should go to a coordinator together with its header.
    fn select_attached_body(&self, outgoing: &Outgoing, options: SendOptions) -> Option<Bytes> {
        let BodySource::Memory(body) = &outgoing.body else {
            return None;
        };
        let is_attachable = body.len() <= MAX_ATTACHED_BODY_BYTES
            && !self.0.has_dedicated_ingest.load(Relaxed)
            && options.upload_duration.is_zero()
            && !options.disconnect_after_upload;
        is_attachable.then(|| body.clone())
    }

    async fn log_header(
        &self,
        outgoing: &Outgoing,
        attached_body: Option<Bytes>,
        options: SendOptions,
    ) -> Result<Progress, Error> {
        // The deadline waits only briefly for a silent coordinator, however slow an earlier call was.
        *self.0.hedge_extension.lock() = Duration::ZERO;
        let schedule = Schedule {
            first_coordinator: options.first_coordinator,
            wait: attached_body
                .as_ref()
                .map_or(Duration::ZERO, |_| ATTACHED_BODY_WAIT),
            ..Schedule::IMMEDIATE
        };
        let request = Submit {
            commitment: (!options.omit_commitment).then(|| outgoing.commitment.clone()),
            ..outgoing.to_poll(0, schedule)
        };
        let attachment = attached_body.map(|body| {
            let request = Submit {
                is_body_attached: true,
                ..request.clone()
            };
            (request, body)
        });
        let check = |progress: &Progress| self.check_progress(outgoing, progress);
        self.call_with_attachment(request, attachment, schedule, check)
            .await
    }

    async fn poll_progress(
        &self,
        outgoing: &Outgoing,
        min_log_index: u64,
        schedule: Schedule,
    ) -> Result<Progress, Error> {
        let check = |progress: &Progress| self.check_progress(outgoing, progress);
        self.call_coordinators(outgoing.to_poll(min_log_index, schedule), schedule, check)
            .await
    }

    fn check_progress(&self, outgoing: &Outgoing, progress: &Progress) -> Result<(), String> {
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
