//! Leases submissions to verifiers and tallies their verdicts. This is the leader's soft state: a
//! new leader rebuilds it from the pending submissions. The caller passes the time.

use std::{
    collections::{BTreeMap, HashMap},
    time::Duration,
};

use serde::{Deserialize, Serialize};

use super::{Agreement, Verdict};
use crate::{Principal, Refusal, SubmissionId};

/// A submission is unverifiable after `CRASHED_NODE_QUORUM` distinct nodes have each crashed
/// `SOLO_CRASHES_PER_NODE` times while leasing nothing else. One faulty node is never enough.
const CRASHED_NODE_QUORUM: usize = 2;
const SOLO_CRASHES_PER_NODE: u32 = 2;
/// For this long after a node has released a lease, or let one expire, only other nodes get the
/// submission. So a faulty node cannot keep it from them.
const RELEASE_DELAY: Duration = Duration::from_millis(100);
const EXPIRY_DELAY: Duration = Duration::from_millis(500);

/// One run of a verifier process.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct VerifierId {
    /// The node. Verdicts count once per node.
    pub node: Principal,
    /// Changes whenever the process starts.
    pub incarnation: u64,
}

/// The effect of one verdict.
#[derive(Debug, Default)]
pub struct Recorded {
    /// The agreement, if this verdict completed a quorum.
    pub agreement: Option<Agreement>,
    /// The nodes whose earlier verdicts differ from this one.
    pub dissenters: Vec<Principal>,
}

/// The submissions of one round that await a quorum of verdicts, oldest first.
#[derive(Debug)]
pub struct LeaseQueue {
    quorum: usize,
    jobs: BTreeMap<u64, Job>,
    positions: HashMap<SubmissionId, u64>,
    next_position: u64,
    incarnations: HashMap<Principal, u64>,
    /// Until a verifier restarts, no job is suspect, and a lease need not look at every job.
    has_seen_restart: bool,
}

#[derive(Debug)]
struct Job {
    submission: SubmissionId,
    leases: Vec<Lease>,
    verdicts: Vec<(Principal, Verdict)>,
    /// The size of the largest group of equal verdicts.
    agreeing_count: usize,
    lease_count: usize,
    /// The earliest time at which each node that has leased this job may lease it again.
    not_before: Vec<(Principal, Duration)>,
    /// The nodes that crashed while they leased this job, which is then leased alone, with the
    /// number of their crashes on a solo lease.
    crashes: BTreeMap<Principal, u32>,
}

#[derive(Debug)]
struct Lease {
    node: Principal,
    expiry: Duration,
    is_solo: bool,
}

impl Job {
    fn is_suspect(&self) -> bool {
        !self.crashes.is_empty()
    }

    fn is_unverifiable(&self) -> bool {
        let crashes = self.crashes.values();
        crashes
            .filter(|&&solo_count| solo_count >= SOLO_CRASHES_PER_NODE)
            .count()
            >= CRASHED_NODE_QUORUM
    }

    fn is_available(&self, node: Principal, quorum: usize, now: Duration) -> bool {
        let active = self.leases.iter().filter(|lease| lease.expiry > now);
        self.agreeing_count + active.count() < quorum
            && self
                .not_before
                .iter()
                .all(|&(other, time)| other != node || now >= time)
            && self.verdicts.iter().all(|(voter, _)| *voter != node)
    }

    /// Ends the lease of `node`, and keeps the job from that node until `time`.
    fn exclude_node(&mut self, node: Principal, time: Duration) {
        self.leases.retain(|lease| lease.node != node);
        self.not_before.retain(|&(other, _)| other != node);
        self.not_before.push((node, time));
    }
}

impl LeaseQueue {
    /// Creates a queue in which `quorum` distinct nodes must agree.
    pub fn new(quorum: u32) -> Self {
        Self {
            quorum: quorum as usize,
            jobs: BTreeMap::new(),
            positions: HashMap::new(),
            next_position: 0,
            incarnations: HashMap::new(),
            has_seen_restart: false,
        }
    }

    /// Returns the number of submissions that await a quorum.
    pub fn count_jobs(&self) -> usize {
        self.jobs.len()
    }

    /// Adds `submission` unless it is queued.
    pub fn push(&mut self, submission: SubmissionId) {
        let position = *self
            .positions
            .entry(submission)
            .or_insert(self.next_position);
        self.next_position += 1;
        self.jobs.entry(position).or_insert(Job {
            submission,
            leases: Vec::new(),
            verdicts: Vec::new(),
            agreeing_count: 0,
            lease_count: 0,
            not_before: Vec::new(),
            crashes: BTreeMap::new(),
        });
    }

    /// Removes `submission`, which needs no verdict any more.
    pub fn remove(&mut self, submission: SubmissionId) {
        if let Some(position) = self.positions.remove(&submission) {
            self.jobs.remove(&position);
        }
    }

    /// Notes that `verifier` is running. If its node has restarted, the old leases end, and the
    /// submissions that keep crashing verifiers are returned as unverifiable.
    pub fn observe_verifier(&mut self, verifier: VerifierId) -> Vec<Agreement> {
        let previous = self
            .incarnations
            .insert(verifier.node, verifier.incarnation);
        if previous.is_none_or(|incarnation| incarnation == verifier.incarnation) {
            return Vec::new();
        }
        self.has_seen_restart = true;
        let mut unverifiable = Vec::new();
        for job in self.jobs.values_mut() {
            for lease in job
                .leases
                .extract_if(.., |lease| lease.node == verifier.node)
            {
                *job.crashes.entry(verifier.node).or_default() += u32::from(lease.is_solo);
            }
            if job.is_unverifiable() {
                let verdict = Verdict::from_refusal(job.submission, Refusal::Unverifiable);
                unverifiable.push(Agreement {
                    verdict,
                    verifiers: [verifier.node].into(),
                });
            }
        }
        unverifiable
            .iter()
            .for_each(|agreement| self.remove(agreement.verdict.submission));
        unverifiable
    }

    /// Leases up to `capacity` submissions to `node` until `expiry`. Each comes with the number of
    /// its earlier leases, so that successive verifiers can read from different holders.
    ///
    /// A suspect submission goes only to a node with no other lease, which gets nothing else until
    /// it answers. A crash is then evidence against that submission alone.
    pub fn lease(
        &mut self,
        node: Principal,
        capacity: usize,
        now: Duration,
        expiry: Duration,
    ) -> Vec<(SubmissionId, usize)> {
        let mut is_solo = false;
        let has_suspect = self.has_seen_restart && self.jobs.values().any(Job::is_suspect);
        if has_suspect {
            let held = || {
                self.jobs
                    .values()
                    .flat_map(|job| &job.leases)
                    .filter(|lease| lease.node == node && lease.expiry > now)
            };
            is_solo = self
                .jobs
                .values()
                .any(|job| job.is_suspect() && job.is_available(node, self.quorum, now));
            if held().any(|lease| is_solo || lease.is_solo) {
                return Vec::new();
            }
        }
        let quorum = self.quorum;
        let available = self
            .jobs
            .values_mut()
            .filter(|job| job.is_suspect() == is_solo && job.is_available(node, quorum, now));
        let leased: Vec<_> = available
            .take(if is_solo { 1 } else { capacity })
            .map(|job| {
                job.exclude_node(node, expiry + EXPIRY_DELAY);
                job.leases.push(Lease {
                    node,
                    expiry,
                    is_solo,
                });
                job.lease_count += 1;
                (job.submission, job.lease_count - 1)
            })
            .collect();
        if has_suspect && !leased.is_empty() {
            // The node has other work now, so its next crash is no evidence against an expired lease.
            let leases = self.jobs.values_mut().flat_map(|job| &mut job.leases);
            leases
                .filter(|lease| lease.node == node && lease.expiry <= now)
                .for_each(|lease| lease.is_solo = false);
        }
        leased
    }

    /// Ends the lease of `node` on `submission` without a verdict.
    pub fn release(&mut self, node: Principal, submission: SubmissionId, now: Duration) {
        if let Some(job) = self.find_job(submission) {
            job.exclude_node(node, now + RELEASE_DELAY);
        }
    }

    /// Records the verdict of `node`, even if its lease has expired. A node's first verdict counts.
    pub fn record(&mut self, node: Principal, verdict: Verdict) -> Recorded {
        let (submission, quorum) = (verdict.submission, self.quorum);
        let Some(job) = self
            .find_job(submission)
            .filter(|job| job.verdicts.iter().all(|(voter, _)| *voter != node))
        else {
            return Recorded::default();
        };
        job.leases.retain(|lease| lease.node != node);
        let (mut verifiers, mut dissenters) =
            (std::collections::BTreeSet::from([node]), Vec::new());
        for (voter, earlier) in &job.verdicts {
            if *earlier == verdict {
                verifiers.insert(*voter);
            } else {
                dissenters.push(*voter);
            }
        }
        if verifiers.len() >= quorum {
            self.remove(submission);
            return Recorded {
                agreement: Some(Agreement { verdict, verifiers }),
                dissenters,
            };
        }
        job.agreeing_count = job.agreeing_count.max(verifiers.len());
        job.verdicts.push((node, verdict));
        Recorded {
            agreement: None,
            dissenters,
        }
    }

    /// Discards the verdicts of `node`, which has been revoked.
    pub fn discard_verdicts(&mut self, node: Principal) {
        for job in self.jobs.values_mut() {
            job.verdicts.retain(|(voter, _)| *voter != node);
            let count_equal = |verdict| {
                job.verdicts
                    .iter()
                    .filter(|(_, other)| other == verdict)
                    .count()
            };
            job.agreeing_count = job
                .verdicts
                .iter()
                .map(|(_, verdict)| count_equal(verdict))
                .max()
                .unwrap_or(0);
        }
    }

    fn find_job(&mut self, submission: SubmissionId) -> Option<&mut Job> {
        self.jobs.get_mut(self.positions.get(&submission)?)
    }
}
