//! From verifiers' verdicts to decisions. The types form a chain: only a verified proof gives a
//! valid [`Verdict`], only a quorum of equal verdicts gives an [`Agreement`], and only an agreement
//! whose mask claims all match gives an accepting [`Decision`].

mod queue;

use std::collections::BTreeSet;

use proofgate_proof::{MaskClaim, Projection, VerifiedProof, VerifyError};
pub use queue::{LeaseQueue, Recorded, VerifierId};
use serde::{Deserialize, Serialize};

use crate::{Principal, Refusal, SubmissionId};

/// One verifier's finding on one submission. Two verdicts agree if they are equal.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Verdict {
    submission: SubmissionId,
    projection: Option<Projection>,
    mask_claims: Result<Vec<MaskClaim>, Refusal>,
}

impl Verdict {
    /// Creates the verdict from the result of verifying the proof against `projection`.
    pub fn from_verification(
        submission: SubmissionId,
        projection: Projection,
        result: Result<VerifiedProof, VerifyError>,
    ) -> Self {
        let mask_claims = result
            .map(VerifiedProof::into_mask_claims)
            .map_err(Refusal::from);
        Self {
            submission,
            projection: Some(projection),
            mask_claims,
        }
    }

    /// Creates the verdict on a submission that could not be verified.
    pub fn from_refusal(submission: SubmissionId, refusal: Refusal) -> Self {
        Self {
            submission,
            projection: None,
            mask_claims: Err(refusal),
        }
    }

    /// Returns the submission.
    pub fn get_submission(&self) -> SubmissionId {
        self.submission
    }
}

impl From<VerifyError> for Refusal {
    fn from(error: VerifyError) -> Self {
        if error.is_malformed() {
            Self::from_malformed(error)
        } else {
            Self::InvalidProof {
                detail: error.to_string(),
            }
        }
    }
}

/// A verdict on which a quorum of distinct verifiers agree.
#[derive(Clone, Debug)]
pub struct Agreement {
    verdict: Verdict,
    verifiers: BTreeSet<Principal>,
}

impl Agreement {
    /// Returns the mask claims by subset, which key holders must check. A refusal has none.
    pub fn get_mask_claims(&self) -> &[MaskClaim] {
        self.verdict.mask_claims.as_deref().unwrap_or_default()
    }

    /// Decides the submission. `matches[subset]` says whether a key holder found that claim to match.
    /// `matches` has one entry per subset of the round.
    pub fn decide(self, matches: &[bool]) -> Decision {
        let refusal = match self.verdict.mask_claims {
            Ok(claims) => (0..claims.len().max(matches.len()))
                .find(|&subset| claims.get(subset).is_none() || matches.get(subset) != Some(&true))
                .map(|subset| Refusal::MaskMismatch {
                    subset: subset as u32,
                }),
            Err(refusal) => Some(refusal),
        };
        Decision {
            submission: self.verdict.submission,
            verifiers: self.verifiers,
            refusal: refusal.map(Box::new),
        }
    }
}

/// The acceptance or refusal of a submission, as it enters the log.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Decision {
    submission: SubmissionId,
    verifiers: BTreeSet<Principal>,
    refusal: Option<Box<Refusal>>,
}

impl Decision {
    /// Returns the submission.
    pub fn get_submission(&self) -> SubmissionId {
        self.submission
    }

    /// Returns the refusal, or `None` for an acceptance.
    pub fn get_refusal(&self) -> Option<&Refusal> {
        self.refusal.as_deref()
    }

    /// Returns the number of distinct verifiers that agreed.
    pub fn count_verifiers(&self) -> usize {
        self.verifiers.len()
    }
}
