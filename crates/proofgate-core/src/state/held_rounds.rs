//! Decides which rounds a coordinator keeps beyond `retained_rounds`, because the follower of an archive has yet to copy them.
//!
//! None of this is replicated. Each coordinator decides by the reports that it has received, and by its own disk. One that
//! has missed reports or rounds takes them from the others.

use std::{
    cmp::Reverse,
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
    time::Duration,
};

use itertools::Itertools;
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

impl ArchiveProgress {
    /// Returns the last round up to which the follower needs nothing.
    fn get_complete_round(&self) -> u64 {
        let before_ranges = self.pending_ranges.keys().map(|it| it.saturating_sub(1));
        before_ranges.fold(self.archived_round, u64::min)
    }
}

/// What one coordinator tells another about a follower of one task.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct FollowerSummary {
    /// Its key.
    pub operator: Principal,
    /// Distinguishes the archives that one key writes.
    pub archive: Digest,
    /// It needs no round up to this one.
    pub complete_round: u64,
    /// As in [`ArchiveProgress`].
    pub follows_all_tasks: bool,
    /// The time of its latest report, in seconds since 1970.
    pub unix_time_s: u64,
}

/// The latest report of each follower with its time in seconds since 1970, by key and archive.
type Reports = BTreeMap<(Principal, Digest), (ArchiveProgress, u64)>;

/// The reports of the followers, by task.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Followers {
    reports: BTreeMap<TaskId, Reports>,
    /// The followers that have reported to this process. No peer knows better.
    #[serde(skip)]
    current: BTreeSet<(TaskId, (Principal, Digest))>,
}

impl Followers {
    /// Records a report of `operator` on `archive`. Returns whether it is the first.
    pub fn add_report(
        &mut self,
        task: TaskId,
        (operator, archive): (Principal, Digest),
        progress: ArchiveProgress,
        unix_time_s: u64,
    ) -> bool {
        let reports = self.reports.entry(task).or_default();
        self.current.insert((task, (operator, archive)));
        let previous = reports.insert((operator, archive), (progress, unix_time_s));
        let own = || reports.iter().filter(|(key, _)| key.0 == operator);
        if let Some((&oldest, _)) = own().min_by_key(|(_, (_, time))| *time)
            && own().count() > MAX_ARCHIVE_COUNT
        {
            reports.remove(&oldest);
            self.current.remove(&(task, oldest));
        }
        previous.is_none()
    }

    /// Adds what the peers' `answers` say about the task of `state`. A lying peer can only make this coordinator hold more:
    /// the earliest progress counts, no follower is displaced, and those that more peers name come first.
    pub fn merge_summaries(
        &mut self,
        state: &ClusterState,
        answers: &[Vec<FollowerSummary>],
        unix_time_s: u64,
    ) {
        let get_key = |it: &&FollowerSummary| (it.operator, it.archive);
        let summaries = answers.iter().flat_map(|it| it.iter().unique_by(get_key));
        let groups = (summaries.filter(|it| is_authorized(state, it.operator)))
            .into_group_map_by(get_key)
            .into_iter()
            .sorted_by_key(|(key, group)| (Reverse(group.len()), *key));
        let task = state.get_task();
        let reports = self.reports.entry(task).or_default();
        for (key, group) in groups.filter(|&(key, _)| !self.current.contains(&(task, key))) {
            let archive_count = reports.keys().filter(|it| it.0 == key.0).count();
            if archive_count >= MAX_ARCHIVE_COUNT && !reports.contains_key(&key) {
                continue;
            }
            let complete = ArchiveProgress {
                archived_round: u64::MAX,
                ..ArchiveProgress::default()
            };
            let (progress, time) = reports.entry(key).or_insert((complete, 0));
            for summary in group {
                progress.archived_round = progress.archived_round.min(summary.complete_round);
                progress.follows_all_tasks |= summary.follows_all_tasks;
                *time = summary.unix_time_s.min(unix_time_s).max(*time);
            }
        }
    }

    /// Lists the followers of the task of `state` for a peer.
    pub fn list_summaries(&self, state: &ClusterState, unix_time_s: u64) -> Vec<FollowerSummary> {
        let reports = self.select_reports(state, unix_time_s).into_iter();
        Vec::from_iter(
            reports.map(
                |((operator, archive), (progress, unix_time_s))| FollowerSummary {
                    operator,
                    archive,
                    complete_round: progress.get_complete_round(),
                    follows_all_tasks: progress.follows_all_tasks,
                    unix_time_s,
                },
            ),
        )
    }

    /// Lists the progress of each follower of the task of `state`.
    pub fn list_progress(&self, state: &ClusterState, unix_time_s: u64) -> Vec<ArchiveProgress> {
        let reports = self.select_reports(state, unix_time_s).into_values();
        reports.map(|(progress, _)| progress).collect()
    }

    /// Returns the reports of the active followers of the task of `state`. One that has yet to find the task needs all of it.
    fn select_reports(&self, state: &ClusterState, unix_time_s: u64) -> Reports {
        let list_reports = |task| self.reports.get(&task).into_iter().flatten();
        let default_task = TaskId(state.committees.get_cluster_id().0);
        let expected = list_reports(default_task)
            .filter(|(_, (progress, _))| progress.follows_all_tasks)
            .map(|(&key, &(_, time))| (key, (ArchiveProgress::default(), time)));
        let own = list_reports(state.get_task()).map(|(&key, report)| (key, report.clone()));
        let mut reports = Reports::from_iter(expected.chain(own));
        reports.retain(|&(operator, _), &mut (_, time)| {
            is_authorized(state, operator)
                && unix_time_s.saturating_sub(time) < FOLLOWER_TIMEOUT.as_secs()
        });
        reports
    }
}

fn is_authorized(state: &ClusterState, operator: Principal) -> bool {
    let grant = (state.get_authority()).check_role(operator, OperatorRole::Auditor);
    grant.is_ok_and(|it| it.covers_task(state.get_task_name()))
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

    /// Returns the rounds of those of a peer's `announcements` that a certificate names, and that a majority has signed.
    pub fn verify_held_rounds(&self, announcements: &[Arc<Endorsed<Announcement>>]) -> HeldRounds {
        (announcements.iter().take(MAX_HELD_ROUND_COUNT))
            .filter(|signed| self.is_certified_announcement(signed))
            .filter_map(|signed| Some((signed.statement.round, self.hold_round(signed)?.into())))
            .collect()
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
