//! Why a node's answer fails verification.

use proofgate_core::{BankId, ConsortiumError, Digest, SignatureError};

/// A round, a bank, and the digests of a submission and of its commitment.
pub(crate) type ReceiptSubject = (u64, BankId, Digest, Digest);

/// The answer is discarded, and counts as a failure of its node.
#[derive(Debug, thiserror::Error)]
pub(crate) enum AnswerError {
    #[error("invalid committee change: {0}")]
    InvalidCommittee(ConsortiumError),
    #[error("invalid committee change: {0}")]
    UnsignedCommittee(SignatureError),
    #[error("invalid certificate of round {0}: {1}")]
    UnsignedCertificate(u64, SignatureError),
    #[error("invalid announcement: {0}")]
    UnsignedAnnouncement(SignatureError),
    #[error("invalid receipt: {0}")]
    UnsignedReceipt(SignatureError),
    #[error("the certificate of round {0} contradicts the verified one of that round")]
    SecondCertificate(u64),
    #[error(
        "the certificate of round {round} contradicts that of round {previous}, which it must follow"
    )]
    UnlinkedCertificate { round: u64, previous: u64 },
    #[error(
        "the announcement of round {round} does not follow the certificate of round {previous}"
    )]
    UnlinkedAnnouncement { round: u64, previous: u64 },
    #[error(
        "round {0} was aborted, but its certificate names another model than the round started from"
    )]
    AbortChangesModel(u64),
    #[error(
        "stale answer: its latest certificate is of round {received}, but round {ended} has ended"
    )]
    Stale { received: u64, ended: u64 },
    #[error(
        "invalid receipt: expected (round, bank, submission, commitment) = {:?}, received {:?}", .0[0], .0[1]
    )]
    WrongReceipt(Box<[ReceiptSubject; 2]>),
    #[error(
        "invalid receipt: it is not for submission {submission} of bank {bank} in round {round}"
    )]
    UnrelatedReceipt {
        round: u64,
        bank: BankId,
        submission: Digest,
    },
    #[error("expected the certificate of round {expected}, received that of round {received}")]
    WrongCertificate { expected: u64, received: u64 },
    #[error("the announcement is not of round {0}")]
    WrongAnnouncement(u64),
    #[error("the inline model does not have the certified hash {0}")]
    WrongModel(Digest),
    #[error("it has no certificate of round {0}")]
    MissingCertificate(u64),
    #[error(
        "the promotion is not that of the tag {0:?}, as a member of the latest committee signs it"
    )]
    WrongPromotion(String),
    #[error(
        "the orders do not lead to the head in the announcement of round {0}, or hide one of this task"
    )]
    UnlinkedOrders(u64),
    #[error("it adds no signature to the charter")]
    NoNewSignature,
}
