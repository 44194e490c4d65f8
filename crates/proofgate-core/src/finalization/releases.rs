//! Chooses the holders of the mask sums that a coordinator lacks, and hedges a slow one to others.
//!
//! A hedge cancels nothing. The result uses whichever is complete first: a release, or its hedges.

use std::{collections::BTreeSet, time::Duration};

use super::task::{Release, Task, TaskEvent};
use crate::{
    Committee, CoordinatorId,
    signer::{Seal, assign_releases},
    timeouts::Timeouts,
};

/// Each hedge of a hedge waits this many times as long, since the slow link may be the caller's own.
const HEDGE_BACKOFF_FACTOR: u32 = 4;

/// What decides when a holder is too slow.
pub(super) struct HedgeInputs<'a> {
    pub committee: &'a Committee,
    pub timeouts: Timeouts,
    pub sum_length: usize,
    /// The time at which a majority had signed the seal.
    pub sealed_at: Option<Duration>,
    /// The holders whose keys get the longer timeout.
    pub responsive_holders: &'a BTreeSet<CoordinatorId>,
}

/// The fetches whose releases together cover some subsets once.
pub(super) struct ReleasePlan(Vec<Fetch>);

struct Fetch {
    release: Release,
    /// The holders for its hedges, best first.
    other_holders: Vec<CoordinatorId>,
    started_at: Duration,
    backoff_factor: u32,
    received_bytes: usize,
    has_ciphertext: bool,
    has_key: bool,
    has_failed: bool,
    /// Set once the fetch is overdue. It is empty if a subset has no other holder.
    hedges: Option<ReleasePlan>,
}

impl ReleasePlan {
    /// Assigns each of `subsets` to its first member in `holders`. The plan is empty if one has none.
    pub fn new(
        committee: &Committee,
        (seal, subsets): (Seal, &[u32]),
        holders: &[CoordinatorId],
        now: Duration,
    ) -> Self {
        let assignment = assign_releases(committee, subsets, holders).unwrap_or_default();
        let create_fetch = |(holder, subsets)| Fetch {
            release: Release {
                seal,
                holder,
                subsets,
            },
            other_holders: Vec::from_iter(holders.iter().copied().filter(|&id| id != holder)),
            started_at: now,
            backoff_factor: 1,
            received_bytes: 0,
            has_ciphertext: false,
            has_key: false,
            has_failed: false,
            hedges: None,
        };
        Self(assignment.into_iter().map(create_fetch).collect())
    }

    /// Records `event` of `task`. Until `is_sealed`, a request for a key ends without one.
    pub fn record_event(&mut self, task: &Task, event: &TaskEvent, is_sealed: bool) {
        let (Task::FetchCiphertext(release) | Task::FetchKey(release)) = task else {
            return;
        };
        for fetch in &mut self.0 {
            if let Some(hedges) = &mut fetch.hedges {
                hedges.record_event(task, event, is_sealed);
            }
            match (matches!(task, Task::FetchKey(_)), event) {
                _ if fetch.release != *release => {}
                (_, TaskEvent::Received(byte_count)) => fetch.received_bytes += byte_count,
                (true, TaskEvent::Completed) => fetch.has_key = true,
                (false, TaskEvent::Completed) => fetch.has_ciphertext = true,
                (is_key, _) => fetch.has_failed |= is_sealed || !is_key,
            }
        }
    }

    /// Hedges the fetches that are overdue, and returns the time at which the next one will be.
    pub fn hedge_overdue(&mut self, inputs: &HedgeInputs<'_>, now: Duration) -> Option<Duration> {
        let hedge_fetch = |fetch: &mut Fetch| {
            if fetch.hedges.is_none() {
                let due_at = fetch.compute_due_time(inputs)?;
                if now < due_at {
                    return Some(due_at);
                }
                let set = (fetch.release.seal, &fetch.release.subsets[..]);
                let mut hedges = Self::new(inputs.committee, set, &fetch.other_holders, now);
                let factor = if fetch.has_failed {
                    1
                } else {
                    HEDGE_BACKOFF_FACTOR
                };
                for hedge in &mut hedges.0 {
                    hedge.backoff_factor = fetch.backoff_factor * factor;
                }
                fetch.hedges = Some(hedges);
            }
            fetch.hedges.as_mut()?.hedge_overdue(inputs, now)
        };
        let incomplete = self
            .0
            .iter_mut()
            .filter(|fetch| fetch.find_cover().is_none());
        incomplete.filter_map(hedge_fetch).min()
    }

    /// Returns complete releases that cover each subset once.
    pub fn find_cover(&self) -> Option<Vec<Release>> {
        let covers: Option<Vec<_>> = self.0.iter().map(Fetch::find_cover).collect();
        Some(covers?.concat()).filter(|cover| !cover.is_empty())
    }

    /// Lists the releases that are complete and needed, or that may still become so.
    pub fn list_releases(&self) -> Vec<Release> {
        let list_own = |fetch: &Fetch| {
            fetch.find_cover().unwrap_or_else(|| {
                let hedges = fetch.hedges.iter().flat_map(Self::list_releases);
                hedges.chain([fetch.release.clone()]).collect()
            })
        };
        self.0.iter().flat_map(list_own).collect()
    }
}

impl Fetch {
    fn find_cover(&self) -> Option<Vec<Release>> {
        if self.has_ciphertext && self.has_key {
            return Some(vec![self.release.clone()]);
        }
        self.hedges.as_ref()?.find_cover()
    }

    /// Returns `None` while the fetch waits only for the seal.
    fn compute_due_time(&self, inputs: &HedgeInputs<'_>) -> Option<Duration> {
        if self.has_failed {
            return Some(Duration::ZERO);
        }
        let timeouts = inputs.timeouts;
        let ciphertext_timeout =
            timeouts.compute_release_timeout(inputs.sum_length, self.received_bytes);
        let ciphertext_due_at = (!self.has_ciphertext)
            .then(|| self.started_at + ciphertext_timeout * self.backoff_factor);
        let key_timeout = match inputs.responsive_holders.contains(&self.release.holder) {
            true => timeouts.node_suspect + timeouts.round_trip,
            false => timeouts.straggler_key,
        };
        let key_due_at = (inputs.sealed_at.filter(|_| !self.has_key))
            .map(|sealed_at| sealed_at.max(self.started_at) + key_timeout * self.backoff_factor);
        ciphertext_due_at.into_iter().chain(key_due_at).min()
    }
}
