//! The final answers to a submission.

use serde::{Deserialize, Serialize};
use strum::{IntoStaticStr, VariantNames};

use crate::{
    BankId, CommitteeChain, Digest, Member, Principal, PublicKey, Receipt, Signed, Statement,
    Violation,
};

/// The final answer to one submission.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Outcome {
    /// The update is in the round's aggregate, unless the round is aborted.
    Accepted(Box<Receipt>),
    /// The submission will never be accepted.
    Refused(Refusal),
}

/// Why one submission will never be accepted. A condition that may pass is a retry, never a refusal.
#[derive(
    Clone,
    Debug,
    PartialEq,
    Eq,
    Serialize,
    Deserialize,
    thiserror::Error,
    IntoStaticStr,
    VariantNames,
)]
#[serde(rename_all = "snake_case")]
#[strum(serialize_all = "snake_case")]
#[allow(missing_docs, reason = "the messages document the variants")]
pub enum Refusal {
    #[error("late: the header arrived after round {round} had closed")]
    Late { round: u64 },
    #[error("replayed: this bank already sent the commitment in round {original_round}")]
    Replayed { original_round: u64 },
    #[error(
        "wrong round: expected round {expected}, received round {received}, which has not opened"
    )]
    WrongRound { expected: u64, received: u64 },
    #[error(
        "expired: round {received} has ended, and outcomes are retained from round {oldest_retained} on"
    )]
    Expired { oldest_retained: u64, received: u64 },
    #[error("model mismatch: expected model hash {expected}, received {received}")]
    ModelMismatch { expected: Digest, received: Digest },
    #[error(
        "no commitment: the header names commitment {received}, but this bank has not committed in this round"
    )]
    NoCommitment { received: Digest },
    #[error(
        "commitment conflict: this bank committed to {expected} in this round, received {received}"
    )]
    CommitmentConflict { expected: Digest, received: Digest },
    #[error(
        "update mismatch: expected the digest of the {part} to be {expected}, received {received}"
    )]
    UpdateMismatch {
        part: String,
        expected: Digest,
        received: Digest,
    },
    #[error("invalid proof: {detail}")]
    InvalidProof { detail: String },
    #[error("mask mismatch: the masks of subset {subset} do not follow from the committed seed")]
    MaskMismatch { subset: u32 },
    #[error("body missing: no valid upload completed within {window_ms} ms after the deadline")]
    /// `window_ms` is the time for which the round has waited, not the longest possible wait.
    BodyMissing { window_ms: u64 },
    #[error("malformed: {detail}")]
    Malformed { detail: String },
    #[error("too large: expected {expected} bytes of {part}, received {received}")]
    TooLarge {
        part: String,
        expected: u64,
        received: u64,
    },
    #[error("unknown bank: bank {bank} with this key is not on the roster of round {round}")]
    UnknownBank { bank: BankId, round: u64 },
    #[error("revoked bank: the operator revoked the key of bank {bank}")]
    RevokedBank { bank: BankId },
    #[error("too many attempts: a bank may send {limit} different headers in a round")]
    TooManyAttempts { limit: u32 },
    #[error("already accepted: this bank's submission {accepted} was accepted in this round")]
    AlreadyAccepted { accepted: Digest },
    #[error("round aborted: round {round} was aborted before this submission was decided")]
    RoundAborted { round: u64 },
    #[error(
        "unverifiable: two sites could not agree on this proof; this is a fault of the service, not evidence of cheating"
    )]
    Unverifiable,
}

impl Refusal {
    /// The names of all reasons.
    pub const REASONS: &[&str] = Self::VARIANTS;

    /// Returns the stable name of the reason, as used in reports and metrics.
    pub fn get_reason(&self) -> &'static str {
        self.into()
    }

    /// Creates a [`Refusal::Malformed`].
    pub fn from_malformed(detail: impl ToString) -> Self {
        Self::Malformed {
            detail: detail.to_string(),
        }
    }

    /// Refuses a `part` whose length is not exactly `expected` bytes.
    pub fn check_length(part: &str, expected: usize, received: u64) -> Result<(), Self> {
        let expected = expected as u64;
        match received.cmp(&expected) {
            std::cmp::Ordering::Equal => Ok(()),
            std::cmp::Ordering::Greater => Err(Self::TooLarge {
                part: part.to_owned(),
                expected,
                received,
            }),
            std::cmp::Ordering::Less => Err(Self::from_malformed(format!(
                "expected {expected} bytes of {part}, received {received}"
            ))),
        }
    }

    /// Refuses a `part` whose digest is not `expected`.
    pub fn check_digest(part: &str, expected: Digest, received: Digest) -> Result<(), Self> {
        if expected == received {
            Ok(())
        } else {
            Err(Self::UpdateMismatch {
                part: part.to_owned(),
                expected,
                received,
            })
        }
    }
}

/// What a coordinator signs when it refuses a bank, so that the exclusion can be attributed.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RefusalNotice {
    /// The cluster.
    pub cluster_id: Digest,
    /// The round that the bank named.
    pub round: u64,
    /// The bank.
    pub bank: BankId,
    /// The digest of the refused header.
    pub subject: Digest,
    /// The reason.
    pub refusal: Refusal,
}

impl RefusalNotice {
    /// Returns the notice for a revoked `key` that has no submission. Its round is 0, and its subject is the key.
    pub fn from_revocation(cluster_id: Digest, bank: BankId, key: PublicKey) -> Self {
        Self {
            cluster_id,
            round: 0,
            bank,
            subject: Digest(key.0),
            refusal: Refusal::RevokedBank { bank },
        }
    }
}

impl Statement for RefusalNotice {
    const DOMAIN: &'static str = "proofgate/refusal/v1";
}

impl CommitteeChain {
    /// Returns whether `signers` have been in one committee together. Otherwise they may be a
    /// coordinator and its replacement, whose keys one site holds.
    pub fn share_committee(&self, signers: [Principal; 2]) -> bool {
        self.list_committees().any(|committee| {
            let members = committee.members.iter();
            let signing = members.filter(|member| signers.contains(&member.id.into()));
            signing.count() == signers.len()
        })
    }

    /// Returns `signer` if it was a member when it could be asked for `notice`: in the named round or later.
    /// Once a chain has the committee of that round, no further change affects the result.
    pub fn find_refusal_signer(
        &self,
        notice: &RefusalNotice,
        signer: Principal,
    ) -> Option<&Member> {
        let first_round = match notice.refusal {
            // The round had not opened, and a successor may have taken it over.
            Refusal::WrongRound { expected, .. } => expected.saturating_sub(1),
            // A revoked key learns of no change, and any committee can sign its revocation.
            Refusal::RevokedBank { .. } => 0,
            _ => notice.round,
        };
        let first_version = self.get_for_round(first_round).version;
        (self.list_committees().skip(first_version as usize))
            .flat_map(|committee| &committee.members)
            .find(|member| Principal::from(member.id) == signer)
    }

    /// Checks that such a member signed `notice`.
    pub fn verify_refusal(&self, notice: &Signed<RefusalNotice>) -> Result<(), Violation> {
        let signer = notice.signer;
        let member = (self.find_refusal_signer(&notice.statement, signer))
            .ok_or(Violation::UnknownSigner(signer))?;
        if notice.statement.cluster_id != self.get_latest().cluster_id {
            let domain = RefusalNotice::DOMAIN;
            return Err(Violation::WrongContext { signer, domain });
        }
        notice.verify(member.signing_key)
    }
}
