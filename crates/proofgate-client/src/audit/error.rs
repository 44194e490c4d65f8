//! The checks that an audit can fail.

use proofgate_core::{AbortReason, BankId, Digest, SignatureError, state::OrdersError};
use proofgate_proof::VerifyError;

/// The first check that failed.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs, reason = "the messages document the variants")]
pub enum AuditError {
    #[error("not an audit bundle: the file does not start with PGAUDIT")]
    NotABundle,
    #[error("malformed {part}: {cause}")]
    Malformed { part: &'static str, cause: String },
    #[error("committee change {version} is invalid: {cause}")]
    InvalidCommitteeChange { version: u32, cause: SignatureError },
    #[error("the certificate of round {round} is invalid: {cause}")]
    InvalidCertificate { round: u64, cause: SignatureError },
    #[error(
        "the certificate chain is broken: the certificate of round {round} does not follow that of round {previous_round}"
    )]
    BrokenChain { round: u64, previous_round: u64 },
    #[error("the announcement is invalid: {0}")]
    InvalidAnnouncement(SignatureError),
    #[error("the announcement is not the one that the certificate of round {round} names")]
    WrongAnnouncement { round: u64 },
    #[error(
        "round {round} does not start from the certificate and the model of the previous round"
    )]
    WrongBase { round: u64 },
    #[error(
        "round {round} was aborted, but its certificate changes the model or the optimizer state"
    )]
    AbortChangedModel { round: u64 },
    #[error(transparent)]
    Orders(#[from] OrdersError),
    #[error("round {round} was aborted in an operator's name, but no order aborts it")]
    UnorderedAbort { round: u64 },
    #[error("round {round} replaced the model, but no order asks for that replacement")]
    UnorderedReplacement { round: u64 },
    #[error("round {round} trained a model that an operator had ordered to replace")]
    SkippedReplacement { round: u64 },
    #[error("no operator enrolled bank {bank} with its key before the round")]
    NotEnrolled { bank: BankId },
    #[error("the bundle lacks the {0} of the round")]
    MissingPart(&'static str),
    #[error("the {part} in the bundle has the hash {found}, but the signed hash is {expected}")]
    AlteredPart {
        part: &'static str,
        expected: Digest,
        found: Digest,
    },
    #[error("bank {bank} or its key is listed more than once, or out of order")]
    DuplicateParticipant { bank: BankId },
    #[error("the commitment or the header of bank {bank} is not signed by its key")]
    InvalidParticipantSignature { bank: BankId },
    #[error(
        "the commitment and the header of bank {bank} do not name each other, or not this cluster, round, model and bounds"
    )]
    ForeignParticipant { bank: BankId },
    #[error(
        "{listed} participants are listed, but the certificate's participant_count is {certified}"
    )]
    ParticipantCountMismatch { listed: usize, certified: u32 },
    #[error("the listed participants do not have the certificate's accepted_root")]
    AcceptedRootMismatch,
    #[error(
        "the round was published with {found} participants, but min_participants is {required}"
    )]
    TooFewParticipants { found: u32, required: u32 },
    #[error("the receipt is invalid: {0}")]
    InvalidReceipt(SignatureError),
    #[error("the receipt is for round {found}, but the bundle is for round {expected}")]
    ReceiptOfOtherRound { expected: u64, found: u64 },
    #[error("the receipt is void, because round {round} was aborted: {reason}")]
    VoidReceipt { round: u64, reason: AbortReason },
    #[error("the receipted update of bank {bank} is not among the participants")]
    UpdateOmitted { bank: BankId },
    #[error("bank {bank} is listed with another submission than its receipt names")]
    UpdateReplaced { bank: BankId },
    #[error(
        "the aggregate is not the sum of the committed updates: it does not open the participants' commitments"
    )]
    AggregateMismatch,
    #[error(
        "the total weight in the aggregate does not follow from the sizes and the participants"
    )]
    TotalWeightMismatch,
    #[error("class_floor of the round is {found}; consortium.toml requires at least {required}")]
    ClassFloor { found: u32, required: u32 },
    #[error("the certified model does not follow from the aggregate: {0}")]
    ModelMismatch(String),
    #[error("the certified metrics and norms do not follow from the aggregate")]
    ReportMismatch,
    #[error(
        "the certified profile, which sets the next round's bounds, does not follow from the aggregate"
    )]
    ProfileMismatch,
    #[error("the bundle has {found} proofs for {expected} participants")]
    ProofCountMismatch { expected: usize, found: usize },
    #[error("the proof of bank {bank} is not the one that its header names")]
    AlteredProof { bank: BankId },
    #[error("the proof of bank {bank} is invalid: {cause}")]
    InvalidProof { bank: BankId, cause: VerifyError },
}

impl AuditError {
    pub(super) fn from_malformed(part: &'static str, cause: impl ToString) -> Self {
        Self::Malformed {
            part,
            cause: cause.to_string(),
        }
    }
}
