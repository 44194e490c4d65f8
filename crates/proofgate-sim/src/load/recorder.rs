//! Writes a history file.

use std::{
    fs::File,
    io::{BufWriter, Write},
    path::{Path, PathBuf},
    sync::Arc,
    time::{Instant, SystemTime},
};

use anyhow::Context;
use parking_lot::Mutex;
use proofgate_checker::{self as history, Event, EventKind, FailureKind};
use proofgate_client::Error;
use proofgate_core::{
    AbortReason, BankId, Certificate, Digest, Endorsed, Outcome, RoundResult, Statement,
};

/// Appends events, in Unix time, to a history file. Clones share the file.
#[derive(Clone)]
pub struct Recorder(Arc<RecorderState>);

struct RecorderState {
    path: PathBuf,
    /// The file, or the first error in writing it.
    writer: Mutex<std::io::Result<BufWriter<File>>>,
    start: Instant,
    start_unix_s: f64,
}

impl Recorder {
    /// Creates or truncates the file at `path`.
    pub fn create(path: &Path) -> anyhow::Result<Self> {
        let file =
            File::create(path).with_context(|| format!("cannot create {}", path.display()))?;
        let writer = Mutex::new(Ok(BufWriter::with_capacity(1 << 16, file)));
        let (start, start_unix_s) = (
            Instant::now(),
            SystemTime::UNIX_EPOCH.elapsed()?.as_secs_f64(),
        );
        Ok(Self(Arc::new(RecorderState {
            path: path.to_owned(),
            writer,
            start,
            start_unix_s,
        })))
    }

    /// Converts `instant` to the time base of the history.
    pub fn to_seconds(&self, instant: Instant) -> f64 {
        let start = self.0.start;
        self.0.start_unix_s + (instant - start).as_secs_f64() - (start - instant).as_secs_f64()
    }

    /// Records an event at the current time.
    pub fn record_event(&self, kind: EventKind) {
        self.record_event_at(self.to_seconds(Instant::now()), kind);
    }

    /// Records a failure of the product at the current time.
    pub(crate) fn record_failure(&self, kind: FailureKind, message: String) {
        self.record_event(EventKind::Failure(history::Failure { kind, message }));
    }

    /// Records the error of `result` if it is one of the client library, and returns whether it is.
    pub fn record_client_error(&self, result: &anyhow::Result<()>) -> bool {
        let Err(error) = result else { return false };
        let kind = match error.downcast_ref() {
            None => return false,
            Some(Error::Timeout { .. }) => FailureKind::Timeout,
            Some(_) => FailureKind::ClientError,
        };
        self.record_failure(kind, format!("{error:#}"));
        true
    }

    pub(crate) fn record_event_at(&self, time_s: f64, kind: EventKind) {
        let event = Event { time_s, kind };
        let line = serde_json::to_string(&event).expect("events have string keys");
        let mut writer = self.0.writer.lock();
        if let Ok(Err(error)) = writer.as_mut().map(|writer| writeln!(writer, "{line}")) {
            *writer = Err(error);
        }
    }

    /// Writes the buffered events, and fails if any event could not be written.
    pub fn flush_events(&self) -> anyhow::Result<()> {
        let result = self
            .0
            .writer
            .lock()
            .as_mut()
            .map_err(|error| error.kind().into())
            .and_then(Write::flush);
        result.with_context(|| format!("cannot write {}", self.0.path.display()))
    }

    /// Records a verified outcome.
    pub(super) fn record_outcome(
        &self,
        round: u64,
        bank: BankId,
        submission: Digest,
        outcome: &Outcome,
    ) {
        let outcome = match outcome {
            Outcome::Accepted(receipt) => history::Outcome::Accepted {
                signers: list_signers(&receipt.batch),
            },
            Outcome::Refused(refusal) => history::Outcome::Refused {
                reason: refusal.get_reason().into(),
            },
        };
        self.record_answer(round, bank, submission, outcome);
    }

    pub(super) fn record_answer(
        &self,
        round: u64,
        bank: BankId,
        submission: Digest,
        outcome: history::Outcome,
    ) {
        self.record_event(EventKind::Answer(history::Answer {
            round,
            bank: bank.0,
            id: submission.to_string(),
            outcome,
        }));
    }

    pub(super) fn record_certificate(&self, certificate: &Endorsed<Certificate>) {
        self.record_event(EventKind::Certificate(describe_certificate(certificate)));
    }
}

pub(super) fn list_signers<T>(endorsed: &Endorsed<T>) -> Vec<u32> {
    endorsed.signatures.keys().map(|signer| signer.0).collect()
}

pub(super) fn describe_certificate(
    certificate: &Endorsed<Certificate>,
) -> Box<history::Certificate> {
    let statement = &certificate.statement;
    let (participant_count, abort_reason) = match &statement.result {
        RoundResult::Published(publication) => (Some(publication.participant_count as usize), None),
        RoundResult::Aborted(AbortReason::TooFewParticipants { .. }) => {
            (None, Some(history::AbortReason::TooFewParticipants))
        }
        RoundResult::Aborted(AbortReason::DataLost { .. }) => {
            (None, Some(history::AbortReason::DataLost))
        }
        RoundResult::Aborted(AbortReason::Operator { .. } | AbortReason::ModelReplaced(_)) => {
            (None, Some(history::AbortReason::Operator))
        }
    };
    Box::new(history::Certificate {
        round: statement.round,
        hash: statement.compute_digest().to_string(),
        previous_hash: statement.previous_certificate.to_string(),
        model_hash: statement.state.model.hash.to_string(),
        abort_reason,
        participant_count,
        participants: None,
        aggregate_hash: None,
        signers: list_signers(certificate),
    })
}
