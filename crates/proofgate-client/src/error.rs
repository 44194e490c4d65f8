//! The errors of banks and operators.

use std::{path::PathBuf, time::Duration};

use proofgate_core::{Digest, Principal, Refusal, Role};
use proofgate_model::ModelError;
use proofgate_proto::FileError;
use proofgate_query::QueryError;
use proofgate_transport::{Code, PkiError};

use crate::Accepted;

/// Why a call failed. A failure that a retry can cure is retried, and appears only as [`Self::Timeout`].
#[derive(Debug, thiserror::Error)]
pub enum Error {
    /// The log's final answer to a submission, or to a revoked bank that has none. A [`Bank`](crate::Bank)
    /// reports it only with the signatures of two coordinators, which it saves.
    #[error("refused: {0}")]
    Refused(#[from] Refusal),
    /// The bank's submission of the round was accepted, with this receipt, but is not known to hold this update.
    #[error("{}", describe_earlier_submission(.0))]
    AlreadySubmitted(Box<Accepted>),
    /// The bank lost access while its submission was undecided. The update may be in the model.
    #[error(
        "the outcome of the submission in round {round} is unknown: it may still be accepted. After a key rotation, send it again with the new key and the same state_directory"
    )]
    OutcomeUnknown {
        /// The round of the submission.
        round: u64,
        /// The denial.
        #[source]
        cause: Box<Error>,
    },
    /// The round trains another model than the one that the caller has trained. Nothing was sent.
    #[error("round {round} trains model {expected}, but the given model is {actual}")]
    StaleModel {
        /// The open round.
        round: u64,
        /// The hash of its model.
        expected: Digest,
        /// The hash of the caller's model.
        actual: Digest,
    },
    /// The bank has sent the same weights for the same model before a rollback, an operator's abort or an eviction. Nothing was sent.
    #[error(
        "this update was already sent in round {round}, which trained the same model and whose sum may be known; sending it again could reveal another bank's update. Train again with fresh randomness"
    )]
    RepeatedUpdate {
        /// The earlier round.
        round: u64,
    },
    /// The bank has sent the same weights in another task, or in another cluster, such as the one from which this one was restored. Nothing was sent.
    #[error(
        "this update was already sent in round {round} of another cluster or task, as {} records; sending it again could reveal another bank's update. Train again with fresh randomness",
        directory.display()
    )]
    RepeatedInOtherCluster {
        /// The round in that cluster or task.
        round: u64,
        /// The bank's state for that cluster or task.
        directory: PathBuf,
    },
    /// The task does not exist, or the caller may not read it. The service does not say which.
    #[error("the task {name:?} does not exist, or {caller} is not a member of it")]
    UnknownTask {
        /// The requested name.
        name: String,
        /// The bank or the operator that asked.
        caller: Principal,
    },
    /// An operator has finished the task with this name, and its last round has ended.
    #[error("the task {0:?} is finished, and opens no further round")]
    TaskFinished(String),
    /// The service refused an operator's action.
    #[error("the operation was refused: {0}")]
    OperationRefused(String),
    /// A timeout of the configuration has passed. A submission may still be accepted: send it again.
    #[error("timeouts.{setting} = {timeout:?} has passed; last cause: {last_cause}")]
    Timeout {
        /// The field of [`Timeouts`](crate::Timeouts).
        setting: &'static str,
        /// Its value.
        timeout: Duration,
        /// The latest failure or pending answer.
        last_cause: String,
    },
    /// The nodes reject the request itself, for example because the caller has no permission.
    #[error("the request was rejected ({code:?}): {message}")]
    Rejected {
        /// The gRPC status code.
        code: Code,
        /// The node's explanation.
        message: String,
    },
    /// The update or the model is invalid. Nothing was sent.
    #[error(transparent)]
    Model(#[from] ModelError),
    /// A query or its answer is invalid, the bank's policy forbids it, or it has no result. Nothing was sent.
    #[error(transparent)]
    Query(#[from] QueryError),
    /// The integers exceed the round's bounds or have the wrong length. Nothing was sent.
    #[error("cannot prove the update: {0}")]
    Unprovable(String),
    /// What was asked for does not exist, or is no longer retained.
    #[error("{0}")]
    NotFound(String),
    /// Statements that a majority of coordinators signed contradict each other, or are unusable.
    #[error("the cluster's signed statements are inconsistent: {0}")]
    Inconsistent(String),
    /// A configuration or state file cannot be read or written.
    #[error(transparent)]
    File(#[from] FileError),
    /// The key or the certificates cannot be loaded.
    #[error(transparent)]
    Identity(#[from] PkiError),
    /// The certificate is for another role.
    #[error("the certificate in identity_directory is for {found}; expected the role {}", expected.as_str())]
    WrongRole {
        /// The role that the client needs.
        expected: Role,
        /// The subject of the certificate.
        found: Principal,
    },
}

fn describe_earlier_submission(accepted: &Accepted) -> String {
    let (round, submission) = (
        accepted.receipt.get_round(),
        accepted.receipt.acceptance.submission,
    );
    // A receipt that was recovered from the service has no record of its update.
    match accepted.clipping {
        Some(_) => format!(
            "this bank has already submitted another update in round {round}, which was accepted as submission {submission}; the given update was not used"
        ),
        None => format!(
            "this bank has already submitted an update in round {round}, which was accepted as submission {submission}; the state directory does not show that it is the given update, which is in the round only if it is"
        ),
    }
}
