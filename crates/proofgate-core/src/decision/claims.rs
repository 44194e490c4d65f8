//! Collects key holders' checks of the mask claims of a batch of agreements.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

use itertools::Itertools;
use proofgate_proof::MaskClaim;

use super::{
    Agreement, ClaimCheck, ClaimChecks, DecisionContext, Decisions, Evidence, VerifiedEvidence,
    combine_digests, hash_claim, hash_claims,
};
use crate::{CoordinatorId, Digest, Principal, Signed, Statement, SubmissionId, Violation};

/// The limit on the submissions of one [`ClaimRequest`].
pub const MAX_CLAIM_SUBMISSIONS: usize = 128;

/// The claims that one key holder is asked to check.
#[derive(Clone, Debug)]
pub struct ClaimRequest {
    /// The subsets to check.
    pub subsets: Vec<u32>,
    /// Each submission with its claims by subset: in full for `subsets`, and otherwise their digests.
    pub submissions: Vec<(SubmissionId, Vec<Result<MaskClaim, Digest>>)>,
}

impl ClaimRequest {
    /// Returns whether the request has distinct subsets below `subset_count`, at most
    /// [`MAX_CLAIM_SUBMISSIONS`] submissions, and one claim per subset for each. That bounds its cost.
    pub fn is_well_formed(&self, subset_count: usize) -> bool {
        self.submissions.len() <= MAX_CLAIM_SUBMISSIONS
            && (self.submissions.iter()).all(|(_, claims)| claims.len() == subset_count)
            && self.subsets.len() <= subset_count
            && (self.subsets.iter()).all(|&subset| (subset as usize) < subset_count)
            && self.subsets.iter().all_unique()
    }

    /// Returns the statement to sign, in which the digest of the claims covers those that were
    /// checked. `check_claim` returns whether a claim holds, or `None` without the subset's key.
    pub fn check_claims(
        &self,
        announcement: Digest,
        check_claim: impl Fn(usize, &MaskClaim) -> Option<bool>,
    ) -> Option<ClaimChecks> {
        let mut checks = Vec::new();
        for (submission, claims) in &self.submissions {
            let mut mismatches = Vec::new();
            for &subset in &self.subsets {
                let claim = claims.get(subset as usize)?.as_ref().ok()?;
                mismatches.extend((!check_claim(subset as usize, claim)?).then_some(subset));
            }
            let digests = claims
                .iter()
                .map(|claim| claim.as_ref().map_or_else(|digest| *digest, hash_claim));
            checks.push(ClaimCheck {
                submission: *submission,
                claims: combine_digests(digests),
                mismatches,
            });
        }
        let subsets = self.subsets.clone();
        Some(ClaimChecks {
            announcement,
            subsets,
            checks,
        })
    }
}

/// The undecided agreements of one batch, and the checks received for them. It reads no verdict, so the
/// checks can begin with the first one.
pub struct ClaimTally {
    context: Arc<DecisionContext>,
    /// Each with the digest of its claims.
    agreements: Vec<(Agreement, Digest)>,
    /// The key holders' statements.
    checks: Evidence,
    asked: BTreeSet<(u32, CoordinatorId)>,
}

impl ClaimTally {
    /// Starts the tally of `agreements`, whose statements are verified.
    pub fn new(context: Arc<DecisionContext>, agreements: Vec<Agreement>) -> Self {
        let add_digest = |agreement: Agreement| {
            let digest = hash_claims(&agreement.claims);
            (agreement, digest)
        };
        Self {
            context,
            agreements: agreements.into_iter().map(add_digest).collect(),
            checks: Evidence::default(),
            asked: BTreeSet::new(),
        }
    }

    /// Returns the statements of the key holders so far.
    pub fn get_checks(&self) -> &Evidence {
        &self.checks
    }

    /// Returns whether every agreement has been taken.
    pub fn is_empty(&self) -> bool {
        self.agreements.is_empty()
    }

    /// Asks one more holder of each subset that lacks a match for some submission: the first in
    /// `order` that has not been asked. With the same order for all subsets, few holders sign.
    pub fn plan_requests(&mut self, order: &[CoordinatorId]) -> Vec<(CoordinatorId, ClaimRequest)> {
        let (verified, mut plans) = (
            self.verify_checks(),
            BTreeMap::<_, (Vec<_>, BTreeSet<_>)>::new(),
        );
        for (members, subset) in self.context.committee.list_subsets().iter().zip(0..) {
            let is_unmatched = |(agreement, digest): &(Agreement, Digest)| {
                // A key holder would reject the whole request for one false number of claims.
                agreement.claims.len() == self.context.committee.count_subsets()
                    && verified.count_sites(agreement.submission, *digest, subset, true) == 0
            };
            let unmatched: Vec<_> = self.agreements.iter().positions(is_unmatched).collect();
            let holder = order.iter().find(|&&id| {
                members.iter().any(|member| member.id == id) && !self.asked.contains(&(subset, id))
            });
            if let Some(&holder) = holder.filter(|_| !unmatched.is_empty()) {
                let (subsets, indexes) = plans.entry(holder).or_default();
                subsets.push(subset);
                indexes.extend(unmatched);
            }
        }
        let mut requests = Vec::new();
        for (holder, (subsets, indexes)) in plans {
            self.asked
                .extend(subsets.iter().map(|&subset| (subset, holder)));
            let describe = |agreement: &Agreement| {
                let claims = (agreement.claims.iter().zip(0..)).map(|(claim, subset)| {
                    (subsets.contains(&subset).then(|| claim.clone()))
                        .ok_or_else(|| hash_claim(claim))
                });
                (agreement.submission, claims.collect())
            };
            let submissions = indexes
                .into_iter()
                .map(|index| describe(&self.agreements[index].0));
            let submissions = submissions.collect();
            requests.push((
                holder,
                ClaimRequest {
                    subsets,
                    submissions,
                },
            ));
        }
        requests
    }

    /// Verifies and records the answer of `holder`.
    pub fn record(
        &mut self,
        holder: CoordinatorId,
        signed: Signed<ClaimChecks>,
    ) -> Result<(), Violation> {
        if signed.signer != holder.into() {
            let (signer, domain) = (signed.signer, ClaimChecks::DOMAIN);
            return Err(Violation::InvalidSignature { signer, domain });
        }
        let answer = Evidence {
            verdicts: Vec::new(),
            claim_checks: vec![Arc::new(signed)],
        };
        self.context.verify_evidence(&answer, |_| false)?;
        self.checks.merge(&answer);
        Ok(())
    }

    /// Returns whether no agreement needs a further check.
    pub fn is_settled(&self) -> bool {
        let verified = self.verify_checks();
        (self.agreements.iter()).all(|agreement| is_checked(&verified, agreement))
    }

    /// Returns a subset whose holders contradict each other: one that found a match, and one that did not.
    pub fn find_dispute(&self) -> Option<(u32, [Principal; 2])> {
        let statements = || self.checks.claim_checks.iter();
        let find_match = |mismatch: &ClaimCheck, subset| {
            statements().find(|signed| {
                signed.statement.subsets.contains(subset)
                    && (signed.statement.checks.iter()).any(|check| {
                        check.claims == mismatch.claims && !check.mismatches.contains(subset)
                    })
            })
        };
        statements().find_map(|refusing| {
            let checks = refusing.statement.checks.iter();
            let mut mismatches =
                checks.flat_map(|check| check.mismatches.iter().map(move |subset| (check, subset)));
            mismatches.find_map(|(check, subset)| {
                Some((
                    *subset,
                    [find_match(check, subset)?.signer, refusing.signer],
                ))
            })
        })
    }

    /// Removes and returns what is decided. `is_exhausted` says that every holder has answered or
    /// failed: a mismatch that no second site has confirmed is then unverifiable, and whatever still
    /// lacks an answer is asked for again.
    pub fn take_decisions(&mut self, is_exhausted: bool) -> Option<Decisions> {
        let (verified, mut decisions) = (self.verify_checks(), Decisions::default());
        let (mut evidence, mut remaining) = (self.checks.clone(), Vec::new());
        for entry @ (agreement, digest) in &self.agreements {
            let is_unconfirmed = |subset| {
                let count = |is_match| {
                    verified.count_sites(agreement.submission, *digest, subset, is_match)
                };
                count(true) == 0 && count(false) > 0
            };
            let mut subsets = 0..self.context.committee.count_subsets() as u32;
            let has_verdicts = !agreement.statements.is_empty();
            if has_verdicts && is_checked(&verified, entry) {
                decisions.submissions.push(agreement.submission);
                evidence.merge(&Evidence::from_verdicts(agreement.statements.clone()));
            } else if !has_verdicts || (is_exhausted && subsets.any(is_unconfirmed)) {
                decisions.unverifiable.push(agreement.submission);
            } else {
                remaining.push(entry.clone());
            }
        }
        if is_exhausted {
            self.asked.clear();
        }
        let has_decided = remaining.len() < self.agreements.len();
        (self.agreements, decisions.evidence) = (remaining, Arc::new(evidence));
        has_decided.then_some(decisions)
    }

    fn verify_checks(&self) -> VerifiedEvidence<'_> {
        let verified = self.context.verify_evidence(&self.checks, |_| false);
        verified.expect("each statement was verified on arrival")
    }
}

/// A proof that is refused has no claims.
fn is_checked(verified: &VerifiedEvidence, (agreement, digest): &(Agreement, Digest)) -> bool {
    agreement.claims.is_empty()
        || verified
            .decide_claims(agreement.submission, *digest)
            .is_some()
}
