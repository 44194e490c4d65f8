//! Detects that most uploads to one node have fallen silent together, for which the service's network is the
//! likely cause. The silence of those banks does not count until most are back.

use std::{
    collections::{BTreeMap, BTreeSet, VecDeque},
    time::Duration,
};

use super::{ClusterHealth, RoundAlarm};
use crate::{BankId, Principal, SubmissionId, timeouts::STALL_TIMEOUT};

/// Fewer banks may have failed by coincidence.
pub(super) const MIN_BANK_COUNT: usize = 3;
/// Uploads have fallen silent together if their last bytes are at most this far apart.
const MAX_SPREAD: Duration = Duration::from_secs(1);
/// An outage is detected among the uploads whose last bytes are at most this old.
const MAX_AGE: Duration = STALL_TIMEOUT.saturating_add(MAX_SPREAD.saturating_mul(2));

/// The time since the latest byte of one unfinished upload, whatever its cause.
#[derive(Clone, Copy)]
pub(super) struct Silence {
    /// The node that received its latest byte.
    pub node: Principal,
    pub duration: Duration,
}

#[derive(Default)]
pub(super) struct SharedOutages {
    now: Duration,
    /// Each node's count of completed uploads at the ticks within `MAX_AGE`, oldest first.
    completed_counts: BTreeMap<Principal, VecDeque<(Duration, u64)>>,
    outages: Vec<Outage>,
}

struct Outage {
    node: Principal,
    /// The uploads that are still silent.
    silent_ids: BTreeSet<SubmissionId>,
    /// The number of banks that are silent, are back, or continued.
    active_count: usize,
    /// The node's count of completed uploads when the outage began. Each later one has reached the node.
    initial_completed_count: u64,
}

impl Outage {
    fn has_silent_majority(&self, completed_count: u64) -> bool {
        let later_count = completed_count.saturating_sub(self.initial_completed_count);
        // An upload that was active at the start may be among the completed ones.
        let silent_count = count_banks(&self.silent_ids);
        silent_count as u64 > later_count.max((self.active_count - silent_count) as u64)
    }
}

/// A bank can have several uploads, which fail together.
pub(super) fn count_banks<'a>(ids: impl IntoIterator<Item = &'a SubmissionId>) -> usize {
    let banks: BTreeSet<BankId> = ids.into_iter().map(|id| id.bank).collect();
    banks.len()
}

impl SharedOutages {
    /// Returns whether the silence of `id` does not count.
    pub fn contains(&self, id: SubmissionId) -> bool {
        (self.outages.iter()).any(|outage| outage.silent_ids.contains(&id))
    }

    /// Advances by one tick, and returns the uploads among `silences` whose outage has just ended.
    pub fn advance(
        &mut self,
        silences: &BTreeMap<SubmissionId, Silence>,
        health: &ClusterHealth,
        elapsed: Duration,
        alarms: &mut Vec<RoundAlarm>,
    ) -> Vec<SubmissionId> {
        self.now += elapsed;
        let mut ended_ids = Vec::new();
        // The banks of a node that is down have time to fail over in any case.
        let find_count = |node| {
            let mut nodes = health.list_live_nodes();
            Some(nodes.find(|it| it.node == node)?.completed_upload_count)
        };
        self.outages.retain_mut(|outage| {
            let previous_ids = outage.silent_ids.clone();
            let is_silent =
                |id: &_| (silences.get(id)).is_some_and(|it| it.duration >= STALL_TIMEOUT);
            outage.silent_ids.retain(is_silent);
            let continues =
                find_count(outage.node).is_some_and(|count| outage.has_silent_majority(count));
            let is_ended = |id: &_| !continues || !outage.silent_ids.contains(id);
            let missing_ids = previous_ids
                .into_iter()
                .filter(|id| silences.contains_key(id));
            ended_ids.extend(missing_ids.filter(is_ended));
            continues
        });
        for health in health.list_live_nodes().filter(|it| !it.is_drained) {
            let (node, completed_count) = (health.node, health.completed_upload_count);
            let counts = self.completed_counts.entry(node).or_default();
            counts.retain(|&(time, _)| time + MAX_AGE >= self.now);
            counts.push_back((self.now, completed_count));
            let recent = silences.iter().filter(|&(id, silence)| {
                silence.node == node && silence.duration <= MAX_AGE && !self.contains(*id)
            });
            let recent = recent.map(|(&id, silence)| (silence.duration, id));
            let outage = self.find_outage(node, recent.collect(), completed_count);
            if let Some(outage) = outage.filter(|_| health.silence < STALL_TIMEOUT) {
                let silent_count = count_banks(&outage.silent_ids) as u32;
                alarms.push(RoundAlarm::UploadsSilent { node, silent_count });
                self.outages.push(outage);
            }
        }
        ended_ids
    }

    /// Looks for an outage among the `uploads` to `node`, each with its silence.
    fn find_outage(
        &self,
        node: Principal,
        mut uploads: Vec<(Duration, SubmissionId)>,
        completed_count: u64,
    ) -> Option<Outage> {
        uploads.sort_unstable();
        // An outage's last bytes arrive over a few ticks, and all of them should be in it.
        let stalled_index = uploads.partition_point(|it| it.0 < STALL_TIMEOUT);
        (stalled_index..uploads.len()).rev().find_map(|index| {
            let longest = uploads[index].0;
            let is_later = |it: &(Duration, _)| it.0 + MAX_SPREAD < longest;
            let first_index = uploads.partition_point(is_later);
            let (silent, counts) = (&uploads[first_index..=index], &self.completed_counts[&node]);
            if silent[0].0 < STALL_TIMEOUT {
                return None;
            }
            let at_start = counts.iter().rfind(|it| it.0 + longest <= self.now);
            let outage = Outage {
                node,
                silent_ids: silent.iter().map(|it| it.1).collect(),
                active_count: count_banks(uploads[..=index].iter().map(|it| &it.1)),
                initial_completed_count: at_start.or(counts.front())?.1,
            };
            let is_confirmed = count_banks(&outage.silent_ids) >= MIN_BANK_COUNT;
            (is_confirmed && outage.has_silent_majority(completed_count)).then_some(outage)
        })
    }
}
