//! The rule by which signed verdicts and claim checks decide a submission.

use std::{collections::BTreeMap, sync::Arc};

use itertools::Itertools;
use serde::{Deserialize, Serialize};

use super::{ClaimChecks, Finding, Verdicts};
use crate::{
    Committee, Digest, MIN_VERDICT_SITES, NodeRegistry, Principal, Refusal, Signed, SiteId,
    Statement, SubmissionId, Violation,
    state::{MAX_STATEMENT_BYTES, check_size},
};

/// The limit on the [`Decisions`] that another node proposes.
pub const MAX_DECISIONS_BYTES: usize = 256 << 10;

/// Signed statements on submissions of one round.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Evidence {
    /// The statements of verifiers.
    pub verdicts: Vec<Arc<Signed<Verdicts>>>,
    /// The statements of key holders.
    pub claim_checks: Vec<Arc<Signed<ClaimChecks>>>,
}

/// The submissions that one log entry decides. It names no outcome: that follows from the evidence.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Decisions {
    /// The submissions that `evidence` accepts or refuses.
    pub submissions: Vec<SubmissionId>,
    /// The submissions on which no two sites could agree. That blames no bank, and needs no evidence.
    pub unverifiable: Vec<SubmissionId>,
    /// The evidence.
    pub evidence: Arc<Evidence>,
}

/// The sites on which one verdict depends: the verifier's and the source's.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) struct Sites(pub [SiteId; 2]);

impl Sites {
    pub fn find(registry: &NodeRegistry, verifier: Principal, source: Principal) -> Option<Self> {
        Some(Self([
            registry.get_site(verifier)?,
            registry.get_site(source)?,
        ]))
    }

    /// Returns whether no site could have falsified two of `group`.
    pub fn are_independent(group: impl Iterator<Item = Self>) -> bool {
        (group.flat_map(|sites| sites.0.into_iter().dedup())).all_unique()
    }
}

/// Verified evidence, by submission.
pub struct Judge<'a> {
    subset_count: u32,
    verdicts: BTreeMap<SubmissionId, Vec<(Sites, &'a Finding)>>,
    /// By submission and digest of its claims.
    checks: BTreeMap<(SubmissionId, Digest), Vec<SubsetCheck>>,
}

struct SubsetCheck {
    site: SiteId,
    subset: u32,
    is_match: bool,
}

impl Evidence {
    /// Checks that every statement is signed for `announcement`, by a registered node that may make it.
    /// The judge disregards whatever depends on a node for which `is_revoked` holds.
    pub fn verify<'a>(
        &'a self,
        registry: &NodeRegistry,
        committee: &Committee,
        announcement: Digest,
        is_revoked: impl Fn(Principal) -> bool,
    ) -> Result<Judge<'a>, Violation> {
        let subsets = committee.list_subsets();
        let mut judge = Judge {
            subset_count: subsets.len() as u32,
            verdicts: BTreeMap::new(),
            checks: BTreeMap::new(),
        };
        for signed in &self.verdicts {
            check_context(signed, signed.statement.announcement == announcement)?;
            registry.verify(signed)?;
            for verdict in &signed.statement.verdicts {
                let sites = Sites::find(registry, signed.signer, verdict.source);
                let is_trusted = !is_revoked(signed.signer) && !is_revoked(verdict.source);
                let entry = sites.filter(|_| is_trusted).zip(Some(&verdict.finding));
                let verdicts = judge.verdicts.entry(verdict.submission).or_default();
                verdicts.extend(entry.filter(|entry| !verdicts.contains(entry)));
            }
        }
        for signed in &self.claim_checks {
            let (signer, statement) = (signed.signer, &signed.statement);
            check_context(signed, statement.announcement == announcement)?;
            let site = registry.verify(signed)?;
            let holds_key = |&subset: &u32| {
                let mut members = subsets.get(subset as usize).into_iter().flatten();
                members.any(|member| signer == member.id.into())
            };
            if !statement.subsets.iter().all(holds_key) || !statement.subsets.iter().all_unique() {
                return Err(Violation::UnknownSigner(signer));
            }
            for check in statement.checks.iter().filter(|_| !is_revoked(signer)) {
                let key = (check.submission, check.claims);
                let to_entry = |&subset| SubsetCheck {
                    site,
                    subset,
                    is_match: !check.mismatches.contains(&subset),
                };
                let entries = statement.subsets.iter().map(to_entry);
                judge.checks.entry(key).or_default().extend(entries);
            }
        }
        Ok(judge)
    }
}

fn check_context<T: Statement>(signed: &Signed<T>, is_current: bool) -> Result<(), Violation> {
    check_size(signed, MAX_STATEMENT_BYTES)?;
    is_current.then_some(()).ok_or(Violation::WrongContext {
        signer: signed.signer,
        domain: T::DOMAIN,
    })
}

impl Judge<'_> {
    /// Returns the outcome of `submission`, or `None` if the evidence does not suffice.
    ///
    /// `site_count` independent verdicts must agree. A mask mismatch blames the bank, so it needs
    /// two sites too. A match needs one holder per subset, since the other may be down: a false match
    /// makes the audit of the sum fail, and so admits nothing to the model.
    pub fn decide(
        &self,
        submission: SubmissionId,
        site_count: usize,
    ) -> Option<Result<(), Refusal>> {
        let claims = match self.find_agreed(submission, site_count)? {
            Finding::Refused(refusal) => return Some(Err(refusal.clone())),
            Finding::Valid(claims) => *claims,
        };
        let count_sites = |subset, is_match| self.count_sites(submission, claims, subset, is_match);
        let mut subsets = 0..self.subset_count;
        match (subsets.clone()).find(|&subset| count_sites(subset, false) >= MIN_VERDICT_SITES) {
            Some(subset) => Some(Err(Refusal::MaskMismatch { subset })),
            None => (subsets.all(|subset| count_sites(subset, true) > 0)).then_some(Ok(())),
        }
    }

    /// Checks that `submission` is accepted by the fewest sites that any round requires.
    pub fn check_acceptance(&self, submission: SubmissionId) -> Result<(), Violation> {
        let outcome = self.decide(submission, MIN_VERDICT_SITES);
        (outcome.and_then(Result::ok)).ok_or(Violation::UnsupportedDecision(submission))
    }

    pub(super) fn find_agreed(
        &self,
        submission: SubmissionId,
        site_count: usize,
    ) -> Option<&Finding> {
        let mut groups = self
            .verdicts
            .get(&submission)?
            .iter()
            .combinations(site_count);
        let group = groups.find(|group| {
            group.iter().map(|(_, finding)| finding).all_equal()
                && Sites::are_independent(group.iter().map(|(sites, _)| *sites))
        })?;
        Some(group.first()?.1)
    }

    /// Counts the sites that found the claim of `subset` to hold, or not to, as `is_match` says.
    pub(super) fn count_sites(
        &self,
        submission: SubmissionId,
        claims: Digest,
        subset: u32,
        is_match: bool,
    ) -> usize {
        let checks = self.checks.get(&(submission, claims)).into_iter().flatten();
        let equal = checks.filter(|check| (check.subset, check.is_match) == (subset, is_match));
        equal.map(|check| check.site).sorted().dedup().count()
    }
}
