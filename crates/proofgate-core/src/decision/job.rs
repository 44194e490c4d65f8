//! One submission that awaits verdicts: who may verify it, from which copy, and who agrees.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use itertools::Itertools;
use proofgate_proof::MaskClaim;

use super::{Agreement, Finding, Verdicts, evidence::Sites};
use crate::{NodeRegistry, Principal, Role, Signed, SiteId, SubmissionId};

/// A node has failed on a submission once it has crashed this many times while leasing nothing else.
const SOLO_CRASH_LIMIT: u32 = 2;
/// This long after a job's latest verdict, the sites on which its verdicts depend may verify it too.
const FALLBACK_DELAY: Duration = Duration::from_secs(3);
/// A disagreement that no further verdict settles within this time makes the submission unverifiable.
const DISPUTE_TIMEOUT: Duration = Duration::from_secs(20);

/// The nodes that must each fail on a submission before it is unverifiable. The verifiers of a pool can all
/// have one defect, so the service asks a majority of the coordinators, whose fallback verifiers run elsewhere.
#[derive(Clone, Copy, Debug)]
pub struct CrashQuorum {
    /// Their role. A node of another role that has failed on a submission does not get it again.
    pub role: Role,
    /// The number of their sites.
    pub site_count: usize,
}

impl CrashQuorum {
    pub(super) fn may_lease(&self, job: &Job, node: Principal) -> bool {
        node.role == self.role || !job.has_failed_on(node)
    }
}

/// One leased submission.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Assignment {
    /// The submission.
    pub submission: SubmissionId,
    /// The holder whose projection to use. With `None`, the verifier projects the whole body itself.
    pub source: Option<Principal>,
}

#[derive(Debug)]
pub(super) struct Job {
    pub submission: SubmissionId,
    pub leases: Vec<Lease>,
    pub votes: Vec<Vote>,
    pub voted_at: Duration,
    /// The earliest time at which each site that has leased this job may lease it again.
    not_before: Vec<(SiteId, Duration)>,
    /// The nodes that crashed while they leased this job, which is then leased alone, with the
    /// number of their crashes on a solo lease.
    pub crashes: BTreeMap<Principal, u32>,
    /// The holders from which a member of the [`CrashQuorum`] got no body, with the time of the first such report.
    pub failed_holders: BTreeMap<Principal, Duration>,
}

#[derive(Debug)]
pub(super) struct Lease {
    pub node: Principal,
    pub sites: Sites,
    /// The live holders when it was granted.
    pub holders: Vec<Principal>,
    pub granted_at: Duration,
    pub expiry: Duration,
    pub is_solo: bool,
    pub mode: Mode,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Mode {
    Independent,
    Fallback,
}

#[derive(Debug)]
pub(super) struct Vote {
    pub statement: Arc<Signed<Verdicts>>,
    pub source: Principal,
    pub sites: Sites,
    pub finding: Finding,
}

impl Vote {
    pub fn get_voter(&self) -> Principal {
        self.statement.signer
    }

    /// Returns whether the verifier relied on no other node.
    pub fn is_self_contained(&self) -> bool {
        self.source == self.get_voter()
    }
}

impl Job {
    pub fn new(submission: SubmissionId) -> Self {
        Self {
            submission,
            leases: Vec::new(),
            votes: Vec::new(),
            voted_at: Duration::ZERO,
            not_before: Vec::new(),
            crashes: BTreeMap::new(),
            failed_holders: BTreeMap::new(),
        }
    }

    pub fn is_suspect(&self) -> bool {
        !self.crashes.is_empty()
    }

    fn is_disputed(&self) -> bool {
        !self.votes.iter().map(|vote| &vote.finding).all_equal()
    }

    pub fn has_failed_on(&self, node: Principal) -> bool {
        self.crashes.get(&node) >= Some(&SOLO_CRASH_LIMIT)
    }

    pub fn is_unverifiable(
        &self,
        quorum: CrashQuorum,
        registry: &NodeRegistry,
        now: Duration,
    ) -> bool {
        let failed = (self.crashes.keys().copied())
            .filter(|&node| node.role == quorum.role && self.has_failed_on(node));
        registry.count_sites(failed) >= quorum.site_count
            || (now >= self.voted_at + DISPUTE_TIMEOUT
                && self.is_disputed()
                && self.list_active(now).next().is_none())
    }

    fn list_active(&self, now: Duration) -> impl Iterator<Item = &Lease> {
        self.leases.iter().filter(move |lease| lease.expiry > now)
    }

    /// Returns whether a verdict or a lease in progress depends on `site`.
    fn depends_on(&self, site: SiteId, now: Duration) -> bool {
        let leased = self.list_active(now).map(|lease| lease.sites);
        let mut all = self.votes.iter().map(|vote| vote.sites).chain(leased);
        all.any(|sites| sites.0.contains(&site))
    }

    /// Returns how `site` may verify this job. Normally its verdict must be independent of all others.
    /// As a fallback, each site may add one that relies on no holder, which frees the sites that have
    /// only served as sources. That costs a download, so it needs a disagreement, or a delay and an
    /// idle verifier.
    pub fn find_mode(
        &self,
        site: SiteId,
        site_count: usize,
        is_idle: bool,
        now: Duration,
    ) -> Option<Mode> {
        if (self.not_before.iter()).any(|&(other, time)| other == site && now < time) {
            return None;
        }
        let is_disputed = self.is_disputed();
        let voters = self.votes.iter().map(|vote| vote.sites.0[0]);
        let vote_count = if is_disputed {
            1
        } else {
            voters.sorted().dedup().count()
        };
        let leases = self
            .list_active(now)
            .filter(|lease| lease.mode == Mode::Independent);
        if vote_count + leases.count() < site_count && !self.depends_on(site, now) {
            return Some(Mode::Independent);
        }
        let is_stalled = is_idle && vote_count > 0 && now >= self.voted_at + FALLBACK_DELAY;
        let has_voted = |vote: &Vote| vote.sites.0[0] == site && vote.is_self_contained();
        let is_needed = (is_stalled || is_disputed) && self.list_active(now).next().is_none();
        (is_needed && !self.votes.iter().any(has_voted)).then_some(Mode::Fallback)
    }

    /// Chooses among the live `holders` the one whose projection a verifier at `site` uses: that of
    /// its own site, or one on which nothing else depends, if enough sites have a copy.
    pub fn choose_source(
        &self,
        site: SiteId,
        holders: &[Principal],
        registry: &NodeRegistry,
        site_count: usize,
        now: Duration,
    ) -> Option<Principal> {
        let find = |is_suitable: &dyn Fn(SiteId) -> bool| {
            let mut holders = holders.iter().copied();
            holders.find(|&holder| registry.get_site(holder).is_some_and(is_suitable))
        };
        let has_spare_copy = registry.count_sites(holders.iter().copied()) >= site_count;
        find(&|other| other == site)
            .or_else(|| find(&|other| has_spare_copy && !self.depends_on(other, now)))
    }

    /// Ends the lease of `node`, and keeps the job from its `site` until `time`.
    pub fn end_lease(&mut self, node: Principal, site: SiteId, time: Duration) {
        self.leases.retain(|lease| lease.node != node);
        self.not_before.retain(|&(other, _)| other != site);
        self.not_before.push((site, time));
    }

    /// Returns the agreement that the latest vote completes, whose mask claims are `claims`.
    pub fn find_agreement(&self, site_count: usize, claims: &[MaskClaim]) -> Option<Agreement> {
        let finding = &self.votes.last()?.finding;
        let equal = self.votes.iter().filter(|vote| vote.finding == *finding);
        let mut groups = equal.combinations(site_count);
        let group =
            groups.find(|group| Sites::are_independent(group.iter().map(|vote| vote.sites)))?;
        Some(Agreement {
            submission: self.submission,
            statements: group.iter().map(|vote| vote.statement.clone()).collect(),
            claims: claims.to_vec(),
        })
    }
}
