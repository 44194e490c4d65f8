//! The rule by which signed verdicts and claim checks decide a submission.

use std::{
    collections::{BTreeMap, BTreeSet},
    fmt,
    sync::Arc,
};

use itertools::Itertools;
use serde::{Deserialize, Serialize};

use super::{ClaimChecks, Finding, Verdicts};
use crate::{
    Committee, Digest, MIN_VERDICT_SITES, NodeRegistry, Principal, Refusal, RoundId, Signed,
    SiteId, Statement, SubmissionId, Violation, encoding,
};

/// The limit on the canonical encoding of a node's signed statement.
pub const MAX_STATEMENT_BYTES: usize = 32 << 10;

/// Signed statements on submissions of one round.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Evidence {
    /// The statements of verifiers.
    pub verdicts: Vec<Arc<Signed<Verdicts>>>,
    /// The statements of key holders.
    pub claim_checks: Vec<Arc<Signed<ClaimChecks>>>,
}

impl Evidence {
    /// Returns the evidence that consists of `verdicts`.
    pub fn from_verdicts(verdicts: Vec<Arc<Signed<Verdicts>>>) -> Self {
        Self {
            verdicts,
            claim_checks: Vec::new(),
        }
    }
}

/// The submissions that one command decides. It names no outcome: that follows from the evidence.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Decisions {
    /// The submissions that `evidence` accepts or refuses.
    pub submissions: Vec<SubmissionId>,
    /// The submissions on which no two sites could agree. That blames no bank, and needs no evidence.
    pub unverifiable: Vec<SubmissionId>,
    /// The evidence.
    pub evidence: Arc<Evidence>,
}

/// What the evidence of one round is checked against.
#[derive(Clone, Debug)]
pub struct DecisionContext {
    /// The round.
    pub round: RoundId,
    /// The digest of its announcement.
    pub announcement: Digest,
    /// Its coordinators.
    pub committee: Arc<Committee>,
    /// The key and the site of every node.
    pub registry: Arc<NodeRegistry>,
    /// The number of independent verdicts that must agree.
    pub site_count: usize,
}

/// Two verdicts on one submission that differ, each with its verifier and its source.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Disagreement(pub SubmissionId, pub [(Principal, Principal); 2]);

impl fmt::Display for Disagreement {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self(id, [(node, source), (other, other_source)]) = self;
        write!(
            formatter,
            "on bank {}, {node} with the copy of {source} disagrees with {other} with the copy of {other_source}",
            id.bank
        )
    }
}

/// The sites on which one verdict depends: the verifier's and the source's.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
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

/// Evidence whose signatures have been checked, by submission.
pub struct VerifiedEvidence<'a> {
    subset_count: u32,
    /// By submission and digest of the finding. Only equal verdicts are ever combined, so the work
    /// stays linear in the number of findings that an adversary makes up.
    verdicts: BTreeMap<(SubmissionId, Digest), EqualVerdicts<'a>>,
    /// By submission and digest of its claims.
    checks: BTreeMap<(SubmissionId, Digest), Vec<SubsetCheck>>,
}

struct EqualVerdicts<'a> {
    finding: &'a Finding,
    /// The verifier and the source of the first.
    nodes: (Principal, Principal),
    sites: BTreeSet<Sites>,
}

struct SubsetCheck {
    site: SiteId,
    subset: u32,
    is_match: bool,
}

impl DecisionContext {
    /// Checks that a registered node has signed `signed`, which names `announcement`, for this round.
    /// Returns the signer's site.
    pub fn verify_statement<T: Statement>(
        &self,
        signed: &Signed<T>,
        announcement: Digest,
    ) -> Result<SiteId, Violation> {
        encoding::check_size(signed, MAX_STATEMENT_BYTES)?;
        if announcement != self.announcement {
            let (signer, domain) = (signed.signer, T::DOMAIN);
            return Err(Violation::WrongContext { signer, domain });
        }
        self.registry.verify(signed)
    }

    /// Checks that every statement is signed for this round, by a registered node that may make it.
    /// The result omits whatever depends on a node for which `is_revoked` holds.
    pub fn verify_evidence<'a>(
        &self,
        evidence: &'a Evidence,
        is_revoked: impl Fn(Principal) -> bool,
    ) -> Result<VerifiedEvidence<'a>, Violation> {
        let subsets = self.committee.list_subsets();
        let mut verified = VerifiedEvidence {
            subset_count: subsets.len() as u32,
            verdicts: BTreeMap::new(),
            checks: BTreeMap::new(),
        };
        for signed in &evidence.verdicts {
            self.verify_statement(signed, signed.statement.announcement)?;
            for verdict in &signed.statement.verdicts {
                let (nodes, finding) = ((signed.signer, verdict.source), &verdict.finding);
                let sites = Sites::find(&self.registry, nodes.0, nodes.1);
                let Some(sites) = sites.filter(|_| !is_revoked(nodes.0) && !is_revoked(nodes.1))
                else {
                    continue;
                };
                let key = (
                    verdict.submission,
                    Digest::compute(&encoding::encode(finding)),
                );
                let equal = verified.verdicts.entry(key).or_insert(EqualVerdicts {
                    finding,
                    nodes,
                    sites: BTreeSet::new(),
                });
                equal.sites.insert(sites);
            }
        }
        for signed in &evidence.claim_checks {
            let (signer, statement) = (signed.signer, &signed.statement);
            let site = self.verify_statement(signed, statement.announcement)?;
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
                verified.checks.entry(key).or_default().extend(entries);
            }
        }
        Ok(verified)
    }
}

impl VerifiedEvidence<'_> {
    /// Returns the outcome of `submission`, on which `site_count` independent verdicts must agree, or
    /// `None` if the evidence does not suffice.
    pub fn decide(
        &self,
        submission: SubmissionId,
        site_count: usize,
    ) -> Option<Result<(), Refusal>> {
        match self.find_agreed(submission, site_count)? {
            Finding::Refused(refusal) => Some(Err(refusal.clone())),
            Finding::Valid(claims) => self.decide_claims(submission, *claims),
        }
    }

    /// Returns the finding on which `site_count` independent verdicts on `submission` agree.
    pub fn find_agreed(&self, submission: SubmissionId, site_count: usize) -> Option<&Finding> {
        let is_agreed = |equal: &&EqualVerdicts| {
            let mut groups = equal.sites.iter().copied().combinations(site_count);
            groups.any(|group| Sites::are_independent(group.into_iter()))
        };
        Some(self.list_findings(submission).find(is_agreed)?.finding)
    }

    /// Checks that `submission` is accepted by the fewest sites that any round requires.
    pub fn check_acceptance(&self, submission: SubmissionId) -> Result<(), Violation> {
        let outcome = self.decide(submission, MIN_VERDICT_SITES);
        (outcome.and_then(Result::ok)).ok_or(Violation::UnsupportedDecision(submission))
    }

    /// Returns two verdicts on `submission` that differ.
    pub fn find_disagreement(&self, submission: SubmissionId) -> Option<Disagreement> {
        let nodes = self.list_findings(submission).map(|equal| equal.nodes);
        Some(Disagreement(submission, nodes.take(2).collect_array()?))
    }

    /// A mask mismatch blames the bank, so it needs two sites. A match needs one holder per subset,
    /// since the other may be down: a false match makes the audit of the sum fail, and so admits nothing
    /// to the model.
    pub(super) fn decide_claims(
        &self,
        submission: SubmissionId,
        claims: Digest,
    ) -> Option<Result<(), Refusal>> {
        let count_sites = |subset, is_match| self.count_sites(submission, claims, subset, is_match);
        let mut subsets = 0..self.subset_count;
        match (subsets.clone()).find(|&subset| count_sites(subset, false) >= MIN_VERDICT_SITES) {
            Some(subset) => Some(Err(Refusal::MaskMismatch { subset })),
            None => (subsets.all(|subset| count_sites(subset, true) > 0)).then_some(Ok(())),
        }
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

    fn list_findings(&self, id: SubmissionId) -> impl Iterator<Item = &EqualVerdicts<'_>> {
        let range = (id, Digest([0; 32]))..=(id, Digest([u8::MAX; 32]));
        self.verdicts.range(range).map(|(_, equal)| equal)
    }
}
