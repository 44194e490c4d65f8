//! Takes the reports of the followers of archives, and keeps the rounds of one task that they have yet to copy.

use std::{convert::Infallible, sync::Arc, time::Duration};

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
};

/// A disk that fills, and a follower that is retired or revoked, are noticed within this time.
const CHECK_INTERVAL: Duration = Duration::from_secs(10);
/// A report that is lost with a restart only holds more rounds, so only a follower's first one is saved at once.
const SAVE_INTERVAL: Duration = Duration::from_secs(600);

pub(super) struct ArchiveHolds {
    node: Arc<Node>,
    applied: Arc<AppliedState>,
    has_report: Notify,
    saved_at: Mutex<Option<Instant>>,
}

impl ArchiveHolds {
    pub fn new(node: &Arc<Node>, applied: &Arc<AppliedState>) -> Arc<Self> {
        Arc::new(Self {
            node: node.clone(),
            applied: applied.clone(),
            has_report: Notify::new(),
            saved_at: Mutex::default(),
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
        if is_new || (self.saved_at.lock()).is_none_or(|it| it.elapsed() >= SAVE_INTERVAL) {
            *self.saved_at.lock() = None;
            (run_blocking(move || store.save_followers()).await).map_err(to_retry)?;
            *self.saved_at.lock() = Some(Instant::now());
        }
        Ok(())
    }

    pub async fn hold_rounds(self: Arc<Self>) -> Infallible {
        let task = self.node.consortium.get_task_id();
        let saved = watch::Sender::new(self.node.held_rounds.get_rounds(task));
        tokio::select! {
            never = self.select_rounds(&saved) => never,
            never = self.sync_rounds(saved.subscribe()) => never,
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

    /// Selects the held rounds whenever one ends, and writes those that are not `saved`. That is at least one round
    /// before it expires.
    async fn select_rounds(&self, saved: &watch::Sender<Arc<HeldRounds>>) -> Infallible {
        let (store, task) = (&self.node.held_rounds, self.node.consortium.get_task_id());
        loop {
            let previous = store.get_rounds(task);
            let (certified, rounds) = {
                let state = self.applied.read();
                let followers = store
                    .followers
                    .lock()
                    .list_progress(&state, get_unix_time_s());
                let rounds = state.select_held_rounds(&previous, &followers);
                (state.certificates.len() as u64, rounds)
            };
            if !(rounds.is_empty() && previous.is_empty()) {
                let (node, store, saved) = (self.node.clone(), store.clone(), saved.clone());
                let update = move || {
                    let disk = rustix::fs::statvfs(node.get_cluster_directory())?;
                    let is_full = failpoint::trigger("held_rounds_space");
                    let free_bytes = if is_full {
                        0
                    } else {
                        disk.f_bavail * disk.f_frsize
                    };
                    let dropped = store.replace_rounds(task, rounds, free_bytes);
                    let saved_rounds = saved.borrow().clone();
                    store.save_rounds(task, &saved_rounds)?;
                    saved.send_replace(store.get_rounds(task));
                    std::io::Result::Ok(dropped.filter(|it| previous.contains_key(it)))
                };
                match run_blocking(update).await {
                    Ok(None) => {}
                    Ok(Some(round)) => tracing::warn!(
                        "a follower has yet to archive round {round}, which this disk has no room to keep beyond retained_rounds"
                    ),
                    Err(error) => {
                        tracing::warn!(%error, "cannot save the rounds that a follower has yet to archive")
                    }
                }
            }
            tokio::select! {
                _ = self.applied.wait_for_round_numbers(|it| it.certified > certified) => {}
                () = self.has_report.notified() => {}
                () = sleep(CHECK_INTERVAL) => {}
            }
        }
    }
}
