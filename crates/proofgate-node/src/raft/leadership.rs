//! Which coordinator leads, and the transfer of leadership.

use std::time::Duration;

use openraft::{ServerState, async_runtime::WatchReceiver};
use proofgate_core::{CoordinatorId, timeouts::COMMIT_TIMEOUT};

use super::{Replica, Vote, forwarder::find_leader};

impl Replica {
    pub fn get_term(&self) -> u64 {
        self.raft.metrics().borrow_watched().current_term
    }

    /// Returns the term, and the leader if one is known.
    pub fn get_leadership(&self) -> (u64, Option<CoordinatorId>) {
        (
            self.get_term(),
            find_leader(&self.raft).map(|(_, endpoint)| CoordinatorId(endpoint.principal.id)),
        )
    }

    /// Returns whether this coordinator leads and a majority has answered it recently.
    pub fn has_quorum(&self) -> bool {
        crate::failpoint::trigger("claim_quorum") || self.forwarder.has_quorum()
    }

    /// Waits until the vote with which this coordinator leads, if any, differs from `known`.
    pub async fn wait_for_leadership(&self, known: Option<Vote>) -> Option<Vote> {
        let mut metrics = self.raft.server_metrics();
        loop {
            let current = Some(metrics.borrow_watched().clone())
                .filter(|metrics| metrics.state == ServerState::Leader)
                .map(|metrics| metrics.vote);
            if current != known {
                return current;
            }
            if metrics.changed().await.is_err() {
                return std::future::pending().await;
            }
        }
    }

    /// If this coordinator leads, passes leadership to the most up-to-date other voter.
    pub async fn hand_over(&self) {
        let (own_id, voters) = (self.get_raft_id(), self.list_voters());
        let replication = self
            .raft
            .metrics()
            .borrow_watched()
            .replication
            .clone()
            .unwrap_or_default();
        let successors = replication
            .into_iter()
            .filter(|(raft_id, _)| *raft_id != own_id && voters.contains_key(raft_id));
        if let Some((successor, _)) = successors.max_by_key(|(_, matched)| *matched) {
            self.transfer_leadership(successor).await;
        }
    }

    /// Stops appending, and has the voter `successor` start an election once it has stored the whole log.
    pub async fn transfer_leadership(&self, successor: u64) {
        // The successor writes its log and its vote, and the voters theirs. Any of them may be slow.
        let limit = match self.has_quorum() {
            true => self.get_commit_timeout() - COMMIT_TIMEOUT + self.network.timer.get_lease() * 2,
            false => Duration::ZERO,
        };
        _ = self.raft.trigger().transfer_leader(successor).await;
        let own_id = self.get_raft_id();
        let wait = self.raft.wait(Some(limit));
        let election = wait.metrics(
            |it| it.current_leader.is_some_and(|id| id != own_id),
            "a successor",
        );
        if election.await.is_err() {
            tracing::warn!(
                successor,
                ?limit,
                "no other coordinator has taken over as the leader"
            );
        }
    }
}
