//! Takes the reports of the followers of archives, and keeps the rounds of one task that they have yet to copy.

use std::{collections::BTreeSet, convert::Infallible, io, sync::Arc, time::Duration};

use parking_lot::Mutex;
use proofgate_core::state::{ArchiveProgress, HeldRounds};
use proofgate_proto::operator::ReportArchived;
use proofgate_transport::{Peer, Status};
use tokio::{
    sync::{Notify, watch},
    time::{Instant, sleep},
};

use super::proposals::get_unix_time_s;
use crate::{
    failpoint,
    node::{Node, run_blocking, to_retry},
    raft::AppliedState,
    rpc::{HeldRoundList, ListHeldRounds},
};

/// A disk that fills, and a follower that is retired or revoked, are noticed within this time.
pub(super) const CHECK_INTERVAL: Duration = Duration::from_secs(10);
/// A report that is lost with a restart only holds more rounds, so only a follower's first one is saved at once.
const SAVE_INTERVAL: Duration = Duration::from_secs(600);

pub(super) struct ArchiveHolds {
    node: Arc<Node>,
    applied: Arc<AppliedState>,
    has_report: Notify,
    saved_at: Mutex<Option<Instant>>,
    /// The rounds that have a file.
    saved: watch::Sender<Arc<HeldRounds>>,
    /// The number of certificates at the latest selection. The lock allows one selection at a time.
    selected_count: Mutex<u64>,
    /// Notified if a follower needs a round that may have expired here, and that a peer may hold.
    pub may_lack_rounds: Notify,
}

impl ArchiveHolds {
    pub fn new(node: &Arc<Node>, applied: &Arc<AppliedState>) -> Arc<Self> {
        Arc::new(Self {
            node: node.clone(),
            applied: applied.clone(),
            has_report: Notify::new(),
            saved_at: Mutex::default(),
            saved: watch::Sender::new(node.held_rounds.get_rounds(node.consortium.get_task_id())),
            selected_count: Mutex::new(applied.read().certificates.len() as u64),
            may_lack_rounds: Notify::new(),
        })
    }

    pub async fn handle_report(
        self: Arc<Self>,
        peer: Peer,
        report: ReportArchived,
    ) -> Result<(), Status> {
        let progress = ArchiveProgress {
            archived_round: report.archived_round,
            pending_ranges: report.pending_ranges,
            follows_all_tasks: report.follows_all_tasks,
        };
        let (store, task) = (
            self.node.held_rounds.clone(),
            self.node.consortium.get_task_id(),
        );
        let follower = (peer.principal, report.archive);
        let is_new =
            (store.followers.lock()).add_report(task, follower, progress, get_unix_time_s());
        self.has_report.notify_one();
        if is_new {
            self.may_lack_rounds.notify_one();
        }
        if is_new || (self.saved_at.lock()).is_none_or(|it| it.elapsed() >= SAVE_INTERVAL) {
            *self.saved_at.lock() = None;
            (run_blocking(move || store.save_followers()).await).map_err(to_retry)?;
            *self.saved_at.lock() = Some(Instant::now());
        }
        Ok(())
    }

    pub async fn handle_list(
        self: Arc<Self>,
        _: Peer,
        request: ListHeldRounds,
    ) -> Result<HeldRoundList, Status> {
        let (store, known) = (
            &self.node.held_rounds,
            BTreeSet::from_iter(request.known_rounds),
        );
        let (held, state) = (
            store.get_rounds(self.node.consortium.get_task_id()),
            self.applied.read(),
        );
        let unknown = held.iter().filter(|(number, _)| !known.contains(number));
        Ok(HeldRoundList {
            followers: (store.followers.lock()).list_summaries(&state, get_unix_time_s()),
            announcements: unknown.map(|(_, it)| it.announcement.clone()).collect(),
        })
    }

    /// Holds what the peers hold, as far as their `answers` verify.
    pub async fn adopt_rounds(self: Arc<Self>, answers: Vec<HeldRoundList>) -> Result<(), Status> {
        let (summaries, announcements): (Vec<_>, Vec<_>) = (answers.into_iter())
            .filter(|it| !it.followers.is_empty())
            .map(|it| (it.followers, it.announcements))
            .unzip();
        if summaries.is_empty() {
            return Ok(());
        }
        let adopt = move || {
            let (store, state) = (&self.node.held_rounds, self.applied.read().clone());
            (store.followers.lock()).merge_summaries(&state, &summaries, get_unix_time_s());
            store.save_followers()?;
            let mut offered = HeldRounds::new();
            for mut announcements in announcements {
                announcements.retain(|it| !offered.contains_key(&it.statement.round));
                offered.extend(state.verify_held_rounds(&announcements));
            }
            self.update_rounds(offered)
        };
        run_blocking(adopt).await.map_err(to_retry)
    }

    pub async fn hold_rounds(self: Arc<Self>) -> Infallible {
        tokio::select! {
            never = self.select_rounds() => never,
            never = self.sync_rounds(self.saved.subscribe()) => never,
        }
    }

    /// Makes the files of the `saved` rounds durable.
    async fn sync_rounds(&self, mut saved: watch::Receiver<Arc<HeldRounds>>) -> Infallible {
        let (task, mut synced) = (self.node.consortium.get_task_id(), Arc::default());
        loop {
            let (store, rounds) = (
                self.node.held_rounds.clone(),
                saved.borrow_and_update().clone(),
            );
            let previous = Arc::clone(&synced);
            match run_blocking(move || store.sync_rounds(task, &rounds, &previous).map(|()| rounds))
                .await
            {
                Ok(rounds) => synced = rounds,
                Err(error) => {
                    tracing::warn!(%error, "cannot sync the rounds that a follower has yet to archive")
                }
            }
            _ = saved.changed().await;
        }
    }

    /// Selects the held rounds whenever one ends. That is at least one round before it expires.
    async fn select_rounds(self: &Arc<Self>) -> Infallible {
        loop {
            let (holds, certified) = (self.clone(), self.applied.read().certificates.len() as u64);
            if let Err(error) = run_blocking(move || holds.update_rounds(HeldRounds::new())).await {
                tracing::warn!(%error, "cannot save the rounds that a follower has yet to archive")
            }
            tokio::select! {
                _ = self.applied.wait_for_round_numbers(|it| it.certified > certified) => {}
                () = self.has_report.notified() => {}
                () = sleep(CHECK_INTERVAL) => {}
            }
        }
    }

    /// Holds those of the held, the retained and the `offered` rounds that a follower needs, and writes their files.
    fn update_rounds(&self, mut offered: HeldRounds) -> io::Result<()> {
        let (store, task) = (&self.node.held_rounds, self.node.consortium.get_task_id());
        let mut selected_count = self.selected_count.lock();
        let previous = store.get_rounds(task);
        offered.extend(HeldRounds::clone(&previous));
        let rounds = {
            let state = self.applied.read();
            let followers = (store.followers.lock()).list_progress(&state, get_unix_time_s());
            let rounds = state.select_held_rounds(&offered, &followers);
            let mut ended = *selected_count + 1..=state.certificates.len() as u64;
            *selected_count = *ended.end();
            if !followers.is_empty() && ended.any(|it| state.get_round(it).is_err()) {
                self.may_lack_rounds.notify_one();
            }
            rounds
        };
        if rounds.is_empty() && previous.is_empty() {
            return Ok(());
        }
        let disk = rustix::fs::statvfs(self.node.get_cluster_directory())?;
        let free_bytes = match failpoint::trigger("held_rounds_space") {
            true => 0,
            false => disk.f_bavail * disk.f_frsize,
        };
        let dropped = store.replace_rounds(task, rounds, free_bytes);
        if let Some(round) = dropped.filter(|it| previous.contains_key(it)) {
            tracing::warn!(
                "a follower has yet to archive round {round}, which this disk has no room to keep beyond retained_rounds"
            );
        }
        let saved = self.saved.borrow().clone();
        store.save_rounds(task, &saved)?;
        self.saved.send_replace(store.get_rounds(task));
        Ok(())
    }
}
