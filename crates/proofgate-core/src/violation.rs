//! The faults of a command that no honest node commits, whatever the timing.

use crate::{Principal, SubmissionId, state::AuthorityError};

/// Why the evidence of a command is invalid. Whoever proposed or logged the command runs modified
/// code. A command that is only out of date is ignored, and is no violation.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs, reason = "the messages document the variants")]
pub enum Violation {
    #[error("the signature of {signer} on {domain} is invalid")]
    InvalidSignature {
        signer: Principal,
        domain: &'static str,
    },
    #[error("{0} signed, but its key is not pinned for that purpose")]
    UnknownSigner(Principal),
    #[error("{signer} signed {domain} for another cluster or round")]
    WrongContext {
        signer: Principal,
        domain: &'static str,
    },
    #[error("an order of {0} is not authorized: {1}")]
    Unauthorized(Principal, AuthorityError),
    #[error("a majority has not signed the certificate of round {0}")]
    UnsignedCertificate(u64),
    #[error("the evidence does not support the decision on submission {} of bank {}", .0.digest, .0.bank)]
    UnsupportedDecision(SubmissionId),
    #[error("round {0} has not opened")]
    UnopenedRound(u64),
    #[error("it has {length} bytes; the limit is {limit}")]
    TooLong { length: usize, limit: usize },
    #[error("only the leader's own process may propose it")]
    ReservedCommand,
}
