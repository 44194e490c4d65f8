//! The logged refusals.

use serde::{Deserialize, Serialize};

use crate::{BankId, Digest};

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Refusal {
    Late {
        round: u64,
    },
    Replayed {
        original_round: u64,
    },
    WrongRound {
        expected: u64,
        received: u64,
    },
    Expired {
        oldest_retained: u64,
        received: u64,
    },
    ModelMismatch {
        expected: Digest,
        received: Digest,
    },
    NoCommitment {
        received: Digest,
    },
    CommitmentConflict {
        expected: Digest,
        received: Digest,
    },
    UpdateMismatch {
        part: String,
        expected: Digest,
        received: Digest,
    },
    InvalidProof {
        detail: String,
    },
    MaskMismatch {
        subset: u32,
    },
    BodyMissing {
        window_ms: u64,
    },
    Malformed {
        detail: String,
    },
    TooLarge {
        part: String,
        expected: u64,
        received: u64,
    },
    UnknownBank {
        bank: BankId,
        round: u64,
    },
    RevokedBank {
        bank: BankId,
    },
    TooManyAttempts {
        limit: u32,
    },
    AlreadyAccepted {
        accepted: Digest,
    },
    RoundAborted {
        round: u64,
    },
    Unverifiable,
}

impl Refusal {
    pub(super) fn get_reason(&self) -> &'static str {
        match self {
            Self::Late { .. } => "late",
            Self::Replayed { .. } => "replayed",
            Self::WrongRound { .. } => "wrong_round",
            Self::Expired { .. } => "expired",
            Self::ModelMismatch { .. } => "model_mismatch",
            Self::NoCommitment { .. } => "no_commitment",
            Self::CommitmentConflict { .. } => "commitment_conflict",
            Self::UpdateMismatch { .. } => "update_mismatch",
            Self::InvalidProof { .. } => "invalid_proof",
            Self::MaskMismatch { .. } => "mask_mismatch",
            Self::BodyMissing { .. } => "body_missing",
            Self::Malformed { .. } => "malformed",
            Self::TooLarge { .. } => "too_large",
            Self::UnknownBank { .. } => "unknown_bank",
            Self::RevokedBank { .. } => "revoked_bank",
            Self::TooManyAttempts { .. } => "too_many_attempts",
            Self::AlreadyAccepted { .. } => "already_accepted",
            Self::RoundAborted { .. } => "round_aborted",
            Self::Unverifiable => "unverifiable",
        }
    }
    pub(super) fn from_malformed(detail: impl ToString) -> Self {
        Self::Malformed {
            detail: detail.to_string(),
        }
    }
    pub(super) fn check_length(part: &str, expected: usize, received: u64) -> Result<(), Self> {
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
    pub(super) fn check_digest(part: &str, expected: Digest, received: Digest) -> Result<(), Self> {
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
