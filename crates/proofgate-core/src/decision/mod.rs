//! From verdicts to decisions. Verifiers sign [`Verdicts`], key holders sign [`ClaimChecks`], and
//! both enter the log as the [`Evidence`] from which every replica derives the outcome.
//!
//! The node that a bank uploads to gathers that evidence, and proposes a [`SubmissionBatch`]. A stored
//! body that this leaves undecided goes to the leader's [`LeaseQueue`], which handles every failure.
//! The leader logs refusals at once. Acceptances wait in its [`AcceptanceQueue`] for a fold.

mod acceptance_queue;
mod batch;
mod batch_budget;
mod claims;
mod evidence;
mod job;
mod progress;
mod queue;
mod verifier_sites;

use std::sync::Arc;

pub use acceptance_queue::AcceptanceQueue;
pub use batch::{MAX_BATCH_BYTES, StoredBody, SubmissionBatch};
pub use batch_budget::{BASE_BUDGET_BYTES, BUDGET_BYTES_PER_BANK, BatchBudget};
pub use claims::{ClaimRequest, ClaimTally, MAX_CLAIM_SUBMISSIONS};
pub use evidence::{
    DecisionContext, Decisions, Disagreement, Evidence, MAX_STATEMENT_BYTES, VerifiedEvidence,
};
pub use job::{Assignment, CrashQuorum};
pub use progress::{WorkerProgress, is_short_of_cpu};
use proofgate_proof::{MaskClaim, VerifyError};
pub use queue::{LeaseQueue, LeaseRequest, Recorded, VerifierId};
use serde::{Deserialize, Serialize};
pub use verifier_sites::VerifierSites;

use crate::{Digest, Principal, Refusal, Signed, Statement, SubmissionId, encoding};

/// The result of verifying one proof: its mask claims by subset, which key holders must check.
pub type Verification = Result<Vec<MaskClaim>, Refusal>;

/// What a verifier found. Two verdicts agree if their findings are equal.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Finding {
    /// The proof is valid, if the mask claims with this digest hold.
    Valid(Digest),
    /// The proof is invalid, or cannot be verified.
    Refused(Refusal),
}

impl From<&Verification> for Finding {
    fn from(verification: &Verification) -> Self {
        match verification {
            Ok(claims) => Self::Valid(hash_claims(claims)),
            Err(refusal) => Self::Refused(refusal.clone()),
        }
    }
}

/// Returns the digest of a submission's claims, as in [`Finding::Valid`].
pub fn hash_claims(claims: &[MaskClaim]) -> Digest {
    combine_digests(claims.iter().map(hash_claim))
}

fn hash_claim(claim: &MaskClaim) -> Digest {
    Digest::compute(&encoding::encode(claim))
}

/// Hashes the digests of a submission's claims, so that a key holder needs only its own in full.
fn combine_digests(digests: impl Iterator<Item = Digest>) -> Digest {
    Digest::compute(&digests.flat_map(|digest| digest.0).collect::<Vec<_>>())
}

/// One verifier's finding on one submission.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Verdict {
    /// The submission.
    pub submission: SubmissionId,
    /// The node that projected the masked update: a holder of the body, or the verifier itself.
    /// The verdict is only as good as both of their sites.
    pub source: Principal,
    /// The finding.
    pub finding: Finding,
}

/// What a verifier signs for the proofs that it took together.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Verdicts {
    /// The digest of the announcement against which it verified.
    pub announcement: Digest,
    /// The verdicts.
    pub verdicts: Vec<Verdict>,
}

impl Statement for Verdicts {
    const DOMAIN: &'static str = "proofgate/verdicts/v1";
}

/// A key holder's finding on the mask claims of one submission.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ClaimCheck {
    /// The submission.
    pub submission: SubmissionId,
    /// The digest of its claims, as in [`Finding::Valid`].
    pub claims: Digest,
    /// The checked subsets whose claims do not hold.
    pub mismatches: Vec<u32>,
}

/// What a key holder signs for one request.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ClaimChecks {
    /// The digest of the announcement whose keys it used.
    pub announcement: Digest,
    /// The subsets that it checked for every submission.
    pub subsets: Vec<u32>,
    /// The findings.
    pub checks: Vec<ClaimCheck>,
}

impl Statement for ClaimChecks {
    const DOMAIN: &'static str = "proofgate/claim-checks/v1";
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

/// The equal verdicts on a submission, whose mask claims are still unchecked.
#[derive(Clone, Debug)]
pub struct Agreement {
    /// The submission.
    pub submission: SubmissionId,
    /// The statements that hold the equal verdicts; none if the submission is unverifiable.
    pub statements: Vec<Arc<Signed<Verdicts>>>,
    /// The mask claims by subset; none unless the proof is valid.
    pub claims: Vec<MaskClaim>,
}
