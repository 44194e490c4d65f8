//! Converts refusals.

use super::Upgrade;
use crate::v1::refusal::Refusal;

impl Upgrade for Refusal {
    type Current = crate::Refusal;

    fn upgrade(self) -> Self::Current {
        use crate::Refusal as Current;
        match self {
            Self::Late { round } => Current::Late { round },
            Self::Replayed { original_round } => Current::Replayed { original_round },
            Self::WrongRound { expected, received } => Current::WrongRound { expected, received },
            Self::Expired {
                oldest_retained,
                received,
            } => Current::Expired {
                oldest_retained,
                received,
            },
            Self::ModelMismatch { expected, received } => {
                Current::ModelMismatch { expected, received }
            }
            Self::NoCommitment { received } => Current::NoCommitment { received },
            Self::CommitmentConflict { expected, received } => {
                Current::CommitmentConflict { expected, received }
            }
            Self::UpdateMismatch {
                part,
                expected,
                received,
            } => Current::UpdateMismatch {
                part,
                expected,
                received,
            },
            Self::InvalidProof { detail } => Current::InvalidProof { detail },
            Self::MaskMismatch { subset } => Current::MaskMismatch { subset },
            Self::BodyMissing { window_ms } => Current::BodyMissing { window_ms },
            Self::Malformed { detail } => Current::Malformed { detail },
            Self::TooLarge {
                part,
                expected,
                received,
            } => Current::TooLarge {
                part,
                expected,
                received,
            },
            Self::UnknownBank { bank, round } => Current::UnknownBank { bank, round },
            Self::RevokedBank { bank } => Current::RevokedBank { bank },
            Self::TooManyAttempts { limit } => Current::TooManyAttempts { limit },
            Self::AlreadyAccepted { accepted } => Current::AlreadyAccepted { accepted },
            Self::RoundAborted { round } => Current::RoundAborted { round },
            Self::Unverifiable => Current::Unverifiable,
        }
    }
}
