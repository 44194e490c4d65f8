//! Leases the stored submissions that their batches have left undecided, and tallies the verdicts. This is the leader's soft state: a
//! new leader rebuilds it from the pending submissions. The caller passes the time.

use std::{
    collections::{BTreeMap, BTreeSet, HashMap},
    sync::Arc,
    time::Duration,
};

use proofgate_proof::MaskClaim;

use super::{
    Agreement, Assignment, Disagreement, Finding, Verdicts,
    evidence::Sites,
    hash_claims,
    job::{CrashQuorum, Job, Lease, Mode, Vote},
    progress::LATE_FACTOR,
};
use crate::{
    NodeRegistry, Principal, Signed, SiteId, SubmissionId, detector::find_median,
    timeouts::NODE_LOST_TIMEOUT,
};

/// For this long after a node has released a lease, or let one expire, only other sites get the
/// submission. So a faulty site cannot keep it from them.
const RELEASE_DELAY: Duration = Duration::from_millis(100);
const EXPIRY_DELAY: Duration = Duration::from_millis(500);
/// The interval of the search for disagreements that have timed out.
const SWEEP_INTERVAL: Duration = Duration::from_secs(1);

/// One run of a verifier process.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct VerifierId {
    /// The node. Verdicts count once per site.
    pub node: Principal,
    /// Changes whenever the process starts.
    pub incarnation: u64,
}

/// A verifier's call for work.
#[derive(Clone, Copy, Debug)]
pub struct LeaseRequest {
    /// The verifier.
    pub node: Principal,
    /// The most submissions to lease.
    pub capacity: usize,
    /// The time of the call.
    pub now: Duration,
    /// The earliest end of the lease. It lasts longer while most sites need longer for theirs.
    pub expiry: Duration,
}

/// The effect of one statement of a verifier.
#[derive(Debug, Default)]
pub struct Recorded {
    /// The agreements that it completed.
    pub agreements: Vec<Agreement>,
    /// Its verdicts that contradict earlier ones, which come second.
    pub disagreements: Vec<Disagreement>,
}

/// The submissions of one round that await the verdicts of enough sites, oldest first.
#[derive(Debug)]
pub struct LeaseQueue {
    site_count: usize,
    crash_quorum: CrashQuorum,
    jobs: BTreeMap<u64, Job>,
    positions: HashMap<SubmissionId, u64>,
    next_position: u64,
    incarnations: HashMap<Principal, u64>,
    /// Until a verifier restarts, no job is suspect, and a lease need not look at every job.
    has_seen_restart: bool,
    next_sweep: Duration,
    /// The time that each site has taken for its latest lease, expired or not.
    latencies: BTreeMap<SiteId, Duration>,
}

impl LeaseQueue {
    /// Creates a queue in which `site_count` independent verdicts must agree.
    pub fn new(site_count: usize, crash_quorum: CrashQuorum) -> Self {
        Self {
            site_count,
            crash_quorum,
            jobs: BTreeMap::new(),
            positions: HashMap::new(),
            next_position: 0,
            incarnations: HashMap::new(),
            has_seen_restart: false,
            next_sweep: Duration::ZERO,
            latencies: BTreeMap::new(),
        }
    }

    /// Returns the number of submissions that await an agreement.
    pub fn count_jobs(&self) -> usize {
        self.jobs.len()
    }

    /// Lists the submissions with a lease that has expired by `now`, each with its verifier.
    pub fn list_expired_leases(&self, now: Duration) -> Vec<(SubmissionId, Principal)> {
        let leases = self.jobs.values().flat_map(|job| {
            let expired = job.leases.iter().filter(|lease| lease.expiry <= now);
            expired.map(|lease| (job.submission, lease.node))
        });
        leases.collect()
    }

    /// Returns a number that grows whenever a job ends.
    pub fn count_ended_jobs(&self) -> u64 {
        self.next_position - self.jobs.len() as u64
    }

    /// Adds `submission` unless it is queued.
    pub fn push(&mut self, submission: SubmissionId) {
        let position = *self
            .positions
            .entry(submission)
            .or_insert(self.next_position);
        self.next_position += 1;
        self.jobs.entry(position).or_insert(Job::new(submission));
    }

    /// Removes `submission`, which needs no verdict any more.
    pub fn remove(&mut self, submission: SubmissionId) {
        if let Some(position) = self.positions.remove(&submission) {
            self.jobs.remove(&position);
        }
    }

    /// Notes that `verifier` is running. If its node has restarted, the old leases end. Returns the
    /// submissions that have become unverifiable: they keep crashing verifiers, or stay disputed.
    pub fn observe_verifier(
        &mut self,
        verifier: VerifierId,
        registry: &NodeRegistry,
        now: Duration,
    ) -> Vec<Agreement> {
        let previous = self
            .incarnations
            .insert(verifier.node, verifier.incarnation);
        let has_restarted = previous.is_some_and(|incarnation| incarnation != verifier.incarnation);
        if registry.get_site(verifier.node).is_none() || (!has_restarted && now < self.next_sweep) {
            return Vec::new();
        }
        self.has_seen_restart |= has_restarted;
        self.next_sweep = now + SWEEP_INTERVAL;
        let mut unverifiable = Vec::new();
        for job in self.jobs.values_mut() {
            for lease in job
                .leases
                .extract_if(.., |lease| has_restarted && lease.node == verifier.node)
            {
                *job.crashes.entry(verifier.node).or_default() += u32::from(lease.is_solo);
            }
            unverifiable.extend(
                job.is_unverifiable(self.crash_quorum, registry, now)
                    .then(|| Agreement {
                        submission: job.submission,
                        statements: Vec::new(),
                        claims: Vec::new(),
                    }),
            );
        }
        (unverifiable.iter()).for_each(|agreement| self.remove(agreement.submission));
        unverifiable
    }

    /// Returns whether the next lease of `node` is a suspect submission. The node must get that only
    /// while it verifies no proofs of its holders.
    pub fn is_next_lease_solo(
        &self,
        LeaseRequest { node, now, .. }: LeaseRequest,
        registry: &NodeRegistry,
        list_holders: impl Fn(SubmissionId) -> Vec<Principal>,
    ) -> bool {
        let plan = |site| self.plan_solo(node, site, now, list_holders);
        registry.get_site(node).and_then(plan) == Some(true)
    }

    /// Returns whether the next lease of `node` is solo, or `None` if it must first answer its others.
    fn plan_solo(
        &self,
        node: Principal,
        site: SiteId,
        now: Duration,
        list_holders: impl Fn(SubmissionId) -> Vec<Principal>,
    ) -> Option<bool> {
        if !self.has_seen_restart || !self.jobs.values().any(Job::is_suspect) {
            return Some(false);
        }
        let is_solo = self.jobs.values().any(|job| {
            job.is_suspect()
                && self.crash_quorum.may_lease(job, node)
                && job.find_mode(site, self.site_count, true, now).is_some()
                && !list_holders(job.submission).is_empty()
        });
        let leases = self.jobs.values().flat_map(|job| &job.leases);
        let mut held = leases.filter(|lease| lease.node == node && lease.expiry > now);
        (!held.any(|lease| is_solo || lease.is_solo)).then_some(is_solo)
    }

    /// Leases submissions to a registered verifier. `list_holders` returns the live holders of a body;
    /// a submission without one is passed over.
    ///
    /// A suspect submission goes only to a node with no other lease, which gets nothing else until
    /// it answers. A crash is then evidence against that submission alone.
    pub fn lease(
        &mut self,
        request: LeaseRequest,
        registry: &NodeRegistry,
        list_holders: impl Fn(SubmissionId) -> Vec<Principal>,
    ) -> Vec<Assignment> {
        let LeaseRequest {
            node, now, expiry, ..
        } = request;
        let Some(site) = registry.get_site(node) else {
            return Vec::new();
        };
        // One site alone must not be able to prolong its leases.
        let latencies = self.latencies.values().copied();
        let usual_latency = find_median(latencies) * u32::from(self.latencies.len() > 1);
        let expiry = expiry.max(now + usual_latency * LATE_FACTOR);
        let (site_count, crash_quorum) = (self.site_count, self.crash_quorum);
        let find_mode = |job: &Job, is_idle| {
            (job.find_mode(site, site_count, is_idle, now))
                .filter(|_| crash_quorum.may_lease(job, node))
        };
        let Some(is_solo) = self.plan_solo(node, site, now, &list_holders) else {
            return Vec::new();
        };
        let mut leased = Vec::new();
        for is_idle in [false, true] {
            let assign = |job: &mut Job| {
                let mode = find_mode(job, is_idle)?;
                let holders =
                    Some(list_holders(job.submission)).filter(|holders| !holders.is_empty())?;
                let source = job
                    .choose_source(site, &holders, registry, site_count, now)
                    .filter(|_| mode == Mode::Independent);
                let sites = Sites::find(registry, node, source.unwrap_or(node))?;
                job.end_lease(node, site, expiry + EXPIRY_DELAY);
                job.leases.push(Lease {
                    node,
                    sites,
                    holders,
                    granted_at: now,
                    expiry,
                    is_solo,
                    mode,
                });
                Some(Assignment {
                    submission: job.submission,
                    source,
                })
            };
            let jobs = self.jobs.values_mut();
            let available = jobs.filter(|job| job.is_suspect() == is_solo);
            leased.extend(available.filter_map(assign).take(if is_solo {
                1
            } else {
                request.capacity
            }));
            if !leased.is_empty() {
                break;
            }
        }
        if self.has_seen_restart && !leased.is_empty() {
            // The node has other work now, so its next crash is no evidence against an expired lease.
            let leases = self.jobs.values_mut().flat_map(|job| &mut job.leases);
            leases
                .filter(|lease| lease.node == node && lease.expiry <= now)
                .for_each(|lease| lease.is_solo = false);
        }
        leased
    }

    /// Ends the lease of `node` on `submission` without a verdict, since no holder gave it the body.
    pub fn release(&mut self, node: Principal, submission: SubmissionId, now: Duration) {
        let is_last_resort = node.role == self.crash_quorum.role;
        if let Some(job) = self.find_job(submission)
            && let Some(lease) = job.leases.iter().find(|lease| lease.node == node)
        {
            for &holder in lease.holders.iter().filter(|_| is_last_resort) {
                job.failed_holders.entry(holder).or_insert(now);
            }
            job.end_lease(node, lease.sites.0[0], now + RELEASE_DELAY);
        }
    }

    /// Lists the holders whose banks should upload again: a fallback verifier could not read a body from
    /// them, and the other verifiers have not decided it within [`NODE_LOST_TIMEOUT`].
    pub fn list_unreadable_holders(&self, now: Duration) -> BTreeSet<Principal> {
        let failures = self.jobs.values().flat_map(|job| &job.failed_holders);
        failures
            .filter(|&(_, &failed_at)| now >= failed_at + NODE_LOST_TIMEOUT)
            .map(|(&holder, _)| holder)
            .collect()
    }

    /// Records the verified `statement`, even if its leases have expired. `claims` holds the mask
    /// claims of each verdict. A node's first verdict counts, until it sends one that relies on no holder.
    pub fn record(
        &mut self,
        statement: &Arc<Signed<Verdicts>>,
        claims: &[Vec<MaskClaim>],
        registry: &NodeRegistry,
        now: Duration,
    ) -> Recorded {
        let (node, site_count, mut recorded) =
            (statement.signer, self.site_count, Recorded::default());
        let mut latency = None;
        for (verdict, claims) in statement.statement.verdicts.iter().zip(claims) {
            let has_claims = match verdict.finding {
                Finding::Valid(digest) => digest == hash_claims(claims),
                Finding::Refused(_) => claims.is_empty(),
            };
            let sites = Sites::find(registry, node, verdict.source).filter(|_| has_claims);
            let Some((job, sites)) = self.find_job(verdict.submission).zip(sites) else {
                continue;
            };
            // A verdict that named any source could keep that source's site from the job.
            let is_leased = |lease: &Lease| (lease.node, lease.sites) == (node, sites);
            if verdict.source != node && !job.leases.iter().any(is_leased) {
                continue;
            }
            (job.votes).retain(|vote| {
                vote.get_voter() != node || vote.is_self_contained() || verdict.source != node
            });
            if job.votes.iter().any(|vote| vote.get_voter() == node) {
                continue;
            }
            let lease = job.leases.iter().find(|lease| lease.node == node);
            latency = latency.or(lease.map(|it| (sites.0[0], now.saturating_sub(it.granted_at))));
            job.end_lease(node, sites.0[0], now);
            let dissenting = job
                .votes
                .iter()
                .filter(|vote| vote.finding != verdict.finding);
            recorded.disagreements.extend(dissenting.map(|vote| {
                let nodes = [(node, verdict.source), (vote.get_voter(), vote.source)];
                Disagreement(verdict.submission, nodes)
            }));
            job.voted_at = now;
            job.votes.push(Vote {
                statement: statement.clone(),
                source: verdict.source,
                sites,
                finding: verdict.finding.clone(),
            });
            if let Some(agreement) = job.find_agreement(site_count, claims) {
                self.remove(verdict.submission);
                recorded.agreements.push(agreement);
            }
        }
        self.latencies.extend(latency);
        recorded
    }

    /// Discards the verdicts that depend on `node`, which has been revoked.
    pub fn discard_verdicts(&mut self, node: Principal) {
        for job in self.jobs.values_mut() {
            job.votes
                .retain(|vote| vote.get_voter() != node && vote.source != node);
        }
    }

    fn find_job(&mut self, submission: SubmissionId) -> Option<&mut Job> {
        self.jobs.get_mut(self.positions.get(&submission)?)
    }
}
