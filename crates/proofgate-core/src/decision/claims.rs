//! Collects key holders' checks of the mask claims of a batch of agreements.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

use itertools::Itertools;
use proofgate_proof::MaskClaim;

use super::{
    Agreement, ClaimCheck, ClaimChecks, Decisions, Evidence, Finding, Judge, combine_digests,
    hash_claim,
};
use crate::{
    Committee, CoordinatorId, Digest, MIN_VERDICT_SITES, NodeRegistry, Principal, Signed,
    Statement, SubmissionId, Violation,
};

/// The claims that one key holder is asked to check.
#[derive(Clone, Debug)]
pub struct ClaimRequest {
    /// The subsets to check.
    pub subsets: Vec<u32>,
    /// Each submission with its claims by subset: in full for `subsets`, and otherwise their digests.
    pub submissions: Vec<(SubmissionId, Vec<Result<MaskClaim, Digest>>)>,
}

impl ClaimRequest {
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

/// The undecided agreements of one batch, and the checks received for them.
pub struct ClaimTally {
    registry: Arc<NodeRegistry>,
    committee: Arc<Committee>,
    announcement: Digest,
    agreements: Vec<Agreement>,
    evidence: Evidence,
    asked: BTreeSet<(u32, CoordinatorId)>,
}

impl ClaimTally {
    /// Starts the tally of `agreements`, whose statements are verified.
    pub fn new(
        registry: Arc<NodeRegistry>,
        committee: Arc<Committee>,
        announcement: Digest,
        agreements: Vec<Agreement>,
    ) -> Self {
        let mut tally = Self {
            registry,
            committee,
            announcement,
            agreements,
            evidence: Evidence::default(),
            asked: BTreeSet::new(),
        };
        let statements = tally
            .agreements
            .iter()
            .flat_map(|agreement| &agreement.statements);
        tally.evidence.verdicts = statements
            .unique_by(|signed| Arc::as_ptr(signed))
            .cloned()
            .collect();
        tally
    }

    /// Returns whether every agreement has been taken.
    pub fn is_empty(&self) -> bool {
        self.agreements.is_empty()
    }

    /// Asks one more holder of each subset that lacks a match for some submission: the first in
    /// `order` that has not been asked. With the same order for all subsets, few holders sign.
    pub fn plan_requests(&mut self, order: &[CoordinatorId]) -> Vec<(CoordinatorId, ClaimRequest)> {
        let (judge, mut plans) = (
            self.create_judge(),
            BTreeMap::<_, (Vec<_>, BTreeSet<_>)>::new(),
        );
        for (members, subset) in self.committee.list_subsets().iter().zip(0..) {
            let is_unmatched =
                |agreement: &Agreement| count_sites(&judge, agreement, subset, true) == Some(0);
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
                .map(|index| describe(&self.agreements[index]));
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
        answer.verify(&self.registry, &self.committee, self.announcement, |_| {
            false
        })?;
        self.evidence.claim_checks.extend(answer.claim_checks);
        Ok(())
    }

    /// Returns whether the evidence decides every agreement.
    pub fn is_settled(&self) -> bool {
        let judge = self.create_judge();
        self.agreements.iter().all(|agreement| {
            agreement.claims.is_empty()
                || judge
                    .decide(agreement.submission, MIN_VERDICT_SITES)
                    .is_some()
        })
    }

    /// Returns a subset whose holders contradict each other: one that found a match, and one that did not.
    pub fn find_dispute(&self) -> Option<(u32, [Principal; 2])> {
        let statements = || self.evidence.claim_checks.iter();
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
        let (judge, mut decisions) = (self.create_judge(), Decisions::default());
        for agreement in &self.agreements {
            let is_unconfirmed = |subset| {
                let count = |is_match| count_sites(&judge, agreement, subset, is_match);
                count(true) == Some(0) && count(false) > Some(0)
            };
            let mut subsets = 0..self.committee.count_subsets() as u32;
            match judge.decide(agreement.submission, MIN_VERDICT_SITES) {
                Some(_) => decisions.submissions.push(agreement.submission),
                None if agreement.claims.is_empty()
                    || (is_exhausted && subsets.any(is_unconfirmed)) =>
                {
                    decisions.unverifiable.push(agreement.submission)
                }
                None => {}
            }
        }
        if is_exhausted {
            self.asked.clear();
        }
        let taken: BTreeSet<_> = decisions
            .submissions
            .iter()
            .chain(&decisions.unverifiable)
            .collect();
        self.agreements
            .retain(|agreement| !taken.contains(&agreement.submission));
        (!taken.is_empty()).then(|| Decisions {
            evidence: Arc::new(self.evidence.clone()),
            ..decisions.clone()
        })
    }

    fn create_judge(&self) -> Judge<'_> {
        (self.evidence)
            .verify(&self.registry, &self.committee, self.announcement, |_| {
                false
            })
            .expect("each statement was verified on arrival, and the registry only grows")
    }
}

/// Counts the sites that gave one answer for `subset`; `None` unless the proof is valid.
fn count_sites(judge: &Judge, agreement: &Agreement, subset: u32, is_match: bool) -> Option<usize> {
    match judge.find_agreed(agreement.submission, MIN_VERDICT_SITES)? {
        Finding::Valid(claims) => {
            Some(judge.count_sites(agreement.submission, *claims, subset, is_match))
        }
        Finding::Refused(_) => None,
    }
}
