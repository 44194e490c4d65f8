//! Decides which rounds a coordinator keeps beyond `retained_rounds`, because the follower of an archive has yet to copy them.
//!
//! None of this is replicated. Each coordinator decides by the reports that it has received, and by its own disk.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use serde::{Deserialize, Serialize};

use super::{ClusterState, retained::list_result_blobs};
use crate::{Announcement, BlobRef, Body, Digest, Endorsed, OperatorRole, Principal, TaskId};

/// A follower that has not reported for this long counts as retired.
const FOLLOWER_TIMEOUT: Duration = Duration::from_secs(7 * 86_400);
/// The limit on the archives of one key in one task.
const MAX_ARCHIVE_COUNT: usize = 16;
/// The limit on the held rounds of one task. One answer lists all their announcements.
const MAX_HELD_ROUND_COUNT: usize = 10_000;

/// How far a follower has copied one task.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct ArchiveProgress {
    /// It needs every round after this one.
    pub archived_round: u64,
    /// The first and the last round of each earlier range that it still needs.
    pub pending_ranges: BTreeMap<u64, u64>,
    /// In the default task: whether it follows every task that its key may read, from its creation on.
    pub follows_all_tasks: bool,
}

/// The latest report of each follower with its time in seconds since 1970, by key and archive.
type Reports = BTreeMap<(Principal, Digest), (ArchiveProgress, u64)>;

/// The reports of the followers, by task.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Followers(BTreeMap<TaskId, Reports>);

impl Followers {
    /// Records a report of `operator` on `archive`. Returns whether it is the first.
    pub fn add_report(
        &mut self,
        task: TaskId,
        (operator, archive): (Principal, Digest),
        progress: ArchiveProgress,
        unix_time_s: u64,
    ) -> bool {
        let reports = self.0.entry(task).or_default();
        let previous = reports.insert((operator, archive), (progress, unix_time_s));
        let own = || reports.iter().filter(|(key, _)| key.0 == operator);
        if let Some((&oldest, _)) = own().min_by_key(|(_, (_, time))| *time)
            && own().count() > MAX_ARCHIVE_COUNT
        {
            reports.remove(&oldest);
        }
        previous.is_none()
    }

    /// Lists the progress of each follower of the task of `state`. One that has yet to find the task needs all of it.
    pub fn list_progress(&self, state: &ClusterState, unix_time_s: u64) -> Vec<ArchiveProgress> {
        let list_reports = |task| self.0.get(&task).into_iter().flatten();
        let default_task = TaskId(state.committees.get_cluster_id().0);
        let expected = list_reports(default_task)
            .filter(|(_, (progress, _))| progress.follows_all_tasks)
            .map(|(&key, &(_, time))| (key, (ArchiveProgress::default(), time)));
        let own = list_reports(state.get_task()).map(|(&key, report)| (key, report.clone()));
        let is_active = |operator, time: u64| {
            let grant = (state.get_authority()).check_role(operator, OperatorRole::Auditor);
            grant.is_ok_and(|it| it.covers_task(state.get_task_name()))
                && unix_time_s.saturating_sub(time) < FOLLOWER_TIMEOUT.as_secs()
        };
        (BTreeMap::from_iter(expected.chain(own)).into_iter())
            .filter_map(|((operator, _), (it, time))| is_active(operator, time).then_some(it))
            .collect()
    }
}

/// What a coordinator keeps of an ended round for a follower.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct HeldRound {
    /// The announcement.
    pub announcement: Arc<Endorsed<Announcement>>,
    /// Its models and its audit data.
    pub blobs: Vec<BlobRef>,
    /// Whether it ran with `retain_proofs`, and was published.
    pub has_proofs: bool,
    /// The most space that it takes in addition to the round before it.
    pub byte_count: u64,
}

/// Held rounds of one task, by number.
pub type HeldRounds = BTreeMap<u64, Arc<HeldRound>>;

impl ClusterState {
    /// Returns those of the `held` and the retained rounds that one of `followers` needs.
    pub fn select_held_rounds(
        &self,
        held: &HeldRounds,
        followers: &[ArchiveProgress],
    ) -> HeldRounds {
        let is_needed = |round: u64| {
            (followers.iter()).any(|it| {
                round > it.archived_round
                    || (it.pending_ranges.range(..=round).next_back())
                        .is_some_and(|(_, &last)| round <= last)
            })
        };
        let mut selected = held.clone();
        // An eviction may have dropped rounds.
        selected.retain(|&round, _| is_needed(round) && self.get_certificate(round).is_some());
        let archived = self.archive.iter().map(|round| &round.announcement);
        for announcement in self.split_announcements().1.iter().chain(archived) {
            let round = announcement.statement.round;
            if is_needed(round)
                && held
                    .get(&round)
                    .is_none_or(|it| it.announcement != *announcement)
            {
                selected.extend(
                    self.hold_round(announcement)
                        .map(|it| (round, Arc::new(it))),
                );
            }
        }
        selected
    }

    fn hold_round(&self, signed: &Arc<Endorsed<Announcement>>) -> Option<HeldRound> {
        let announcement = &signed.statement;
        let certificate = &self.get_certificate(announcement.round)?.statement;
        let settings = self.operator_chain.list_settings_since(announcement);
        let with_proofs = (certificate.get_publication())
            .filter(|_| settings.is_some_and(|it| it.first().is_some_and(|it| it.retain_proofs)));
        let proof_bytes = with_proofs.and_then(|publication| {
            let length = Body::get_proof_end(&announcement.to_context().ok()?.parameters) as u64;
            Some(length.saturating_mul(publication.participant_count.into()))
        });
        let base = announcement.base.list_blobs();
        let results =
            Vec::from_iter(list_result_blobs(certificate).filter(|it| !base.contains(it)));
        Some(HeldRound {
            announcement: signed.clone(),
            has_proofs: with_proofs.is_some(),
            byte_count: (results.iter().map(|it| it.length))
                .fold(proof_bytes.unwrap_or(0), u64::saturating_add),
            blobs: [&results[..], &base].concat(),
        })
    }
}

/// Drops the oldest of `rounds` until the others take at most `max_bytes`. Returns the latest one that it drops.
pub fn limit_held_rounds(rounds: &mut HeldRounds, max_bytes: u64) -> Option<u64> {
    let mut total_bytes = 0u64;
    let (_, (&dropped, _)) = rounds
        .iter()
        .rev()
        .enumerate()
        .find(|(index, (_, round))| {
            total_bytes = total_bytes.saturating_add(round.byte_count);
            total_bytes > max_bytes || *index >= MAX_HELD_ROUND_COUNT
        })?;
    rounds.retain(|&round, _| round > dropped);
    Some(dropped)
}
