//! The rounds in progress that the leader's view names, as far as their signatures support them.

use std::{collections::BTreeMap, sync::Arc};

use futures::future::join_all;
use proofgate_core::{
    Announcement, Committee, Digest, Endorsed, MIN_VERDICT_SITES, RoundId, Statement, TaskId,
    decision::DecisionContext, timeouts::HEARTBEAT_INTERVAL,
};
use proofgate_proof::RoundContext;
use proofgate_transport::Status;
use tokio::time::timeout;

use super::{LeaderConnection, ReceivedView};
use crate::view::{TaskView, View};

/// A round in progress, whose announcement a majority has signed.
#[derive(Clone)]
pub(crate) struct CurrentRound {
    pub announcement: Arc<Endorsed<Announcement>>,
    /// The digest of `announcement`.
    pub digest: Digest,
    /// The public inputs of its proofs.
    pub context: Arc<RoundContext>,
    /// What its evidence is checked against.
    pub decisions: Arc<DecisionContext>,
    /// The time until its deadline, when the leader built the view.
    pub remaining_ms: u64,
    /// Whether it retains its proofs, according to the leader.
    pub retains_proofs: bool,
}

impl CurrentRound {
    pub fn get_id(&self) -> RoundId {
        self.decisions.round
    }
}

impl LeaderConnection {
    /// Returns `round` if it is in progress. Asks the leader first if the view is older than the round.
    pub async fn get_round(&self, round: RoundId) -> Result<CurrentRound, Status> {
        let is_recent =
            |state: &ReceivedView| state.view.has_ended(round) || state.find_round(round).is_some();
        let state = self.wait_for_state(is_recent).await;
        (state.and_then(|state| state.find_round(round).cloned())).ok_or_else(|| {
            let node = self.node.principal;
            Status::unavailable(format!("{round} is not in progress on {node}"))
        })
    }

    /// Returns the rounds in `view` whose announcements a majority has signed.
    pub(super) async fn verify_rounds(&self, view: &View) -> BTreeMap<TaskId, CurrentRound> {
        let verified = (view.tasks.values()).map(|task| self.verify_round(view, task));
        let rounds = join_all(verified).await.into_iter().flatten();
        rounds.map(|round| (round.get_id().task, round)).collect()
    }

    async fn verify_round(&self, view: &View, task: &TaskView) -> Option<CurrentRound> {
        let announcement = task.announcement.clone()?;
        let (round, known) = (announcement.statement.get_round_id(), self.get_state());
        let known = (known.find_round(round)).filter(|it| {
            Arc::ptr_eq(&it.announcement, &announcement) || it.announcement == announcement
        });
        let (digest, (context, committee)) = match known {
            Some(it) => (
                it.digest,
                (it.context.clone(), it.decisions.committee.clone()),
            ),
            None => (
                announcement.statement.compute_digest(),
                self.verify_context(view, task, &announcement).await?,
            ),
        };
        let decisions = DecisionContext {
            round,
            announcement: digest,
            committee,
            registry: view.registry.clone(),
            site_count: (task.verdict_site_count as usize).max(MIN_VERDICT_SITES),
        };
        Some(CurrentRound {
            announcement,
            digest,
            context,
            decisions: Arc::new(decisions),
            remaining_ms: task.remaining_ms,
            retains_proofs: task.retains_proofs,
        })
    }

    /// Returns the public inputs and the committee of `announcement`, if a majority has signed it. A node opens each round once, and
    /// allocates by its dimension.
    async fn verify_context(
        &self,
        view: &View,
        task: &TaskView,
        announcement: &Endorsed<Announcement>,
    ) -> Option<(Arc<RoundContext>, Arc<Committee>)> {
        let round = announcement.statement.get_round_id();
        let verify = || {
            let committees = self
                .committees
                .read()
                .to_task(round.task)
                .with_changes(&task.committee_changes);
            (committees.verify_announcement(announcement))
                .map(|()| committees.get_for_round(round.number).clone())
        };
        let is_complete = announcement.signatures.len() > view.coordinators.len() / 2;
        if is_complete && verify().is_err() {
            // The round may be the first of a new committee.
            _ = timeout(HEARTBEAT_INTERVAL, self.poll_committee()).await;
        }
        let committee = verify().ok()?;
        Some((
            announcement.statement.to_context().ok()?.into(),
            committee.into(),
        ))
    }
}
