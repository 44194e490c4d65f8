//! What a bank holds at each step of a round.

use std::{
    sync::Arc,
    time::{Duration, Instant},
};

use proofgate_core::{
    AbortReason, Announcement, Certificate, Endorsed, Header, RoundResult, Submission,
};
use proofgate_model::{ClipReport, Model, RoundReport};

use crate::{Error, fingerprint::UpdateFingerprint, submission::Outgoing};

/// A verified round that the bank can take part in.
#[derive(Clone, Debug)]
pub struct Round {
    /// The announcement, which a majority of coordinators signed.
    pub announcement: Arc<Endorsed<Announcement>>,
    /// The model to train from.
    pub model: Arc<Model>,
    /// The deadline, as last reported. It can move later, never earlier.
    pub deadline: Instant,
    /// After the deadline, the round waits for an upload at this many bytes per second.
    pub min_upload_rate: u32,
    /// After the deadline, it waits at least this long for a bank that is silent.
    pub silence_timeout: Duration,
    /// The time after the deadline by which an upload that outlasts the body window must be able to finish.
    pub upload_limit: Duration,
}

impl Round {
    /// Returns the round number.
    pub fn get_number(&self) -> u64 {
        self.announcement.statement.round
    }
}

/// A proven submission that is durable in the state directory.
#[derive(Clone, Debug)]
pub struct PreparedSubmission {
    pub(crate) outgoing: Outgoing,
    /// How the update was clipped; `None` for [`Update::Quantized`](crate::Update::Quantized).
    pub clipping: Option<ClipReport>,
    /// Whether the round already had this submission.
    pub is_resumed: bool,
    /// The update that the caller gave. A receipt for another one is an error.
    pub(crate) fingerprint: Option<UpdateFingerprint>,
    pub(crate) body_length: usize,
    /// How long this process took to prepare it.
    pub(crate) preparation_time: Option<Duration>,
}

impl PreparedSubmission {
    /// Returns the header, whose digest identifies the submission.
    pub fn get_header(&self) -> &Header {
        &self.outgoing.header.statement
    }

    /// Returns everything that is sent. A large body is read from the state directory.
    pub async fn load_submission(&self) -> Result<Submission, Error> {
        let Outgoing {
            commitment,
            header,
            body,
            ..
        } = self.outgoing.clone();
        Ok(Submission {
            commitment,
            header,
            body: body.load_bytes().await?,
        })
    }
}

/// The verified end of a round.
#[derive(Clone, Debug)]
pub struct EndedRound {
    /// The certificate.
    pub certificate: Arc<Endorsed<Certificate>>,
    /// The model after the round. An aborted round leaves it unchanged.
    pub model: Arc<Model>,
}

impl EndedRound {
    /// Returns the certified norms and metrics, unless the round was aborted or had no report.
    pub fn get_report(&self) -> Option<&RoundReport> {
        self.certificate.statement.get_report()
    }

    /// Returns the reason if the round was aborted, which voids its receipts.
    pub fn get_abort_reason(&self) -> Option<&AbortReason> {
        match &self.certificate.statement.result {
            RoundResult::Published(_) => None,
            RoundResult::Aborted(reason) => Some(reason),
        }
    }
}
