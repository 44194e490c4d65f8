//! Replaces a leader that is slow, or that the other coordinators cannot call.
//!
//! Raft's transfer of leadership needs the successor to receive the leader's whole log, which a full link prevents.
//! Meanwhile the backlog trickles in and renews the followers' leases, so none starts an election. A leader that
//! resigns therefore asks its followers to treat it as dead: they refuse its messages, and elect another at once.
//! The request is a transfer to the leader itself.

use std::{sync::Arc, time::Duration};

use futures::future::join_all;
use openraft::{
    RaftNetworkFactory,
    async_runtime::WatchReceiver,
    network::{RPCOption, RaftNetworkV2},
    raft::TransferLeaderRequest,
};
use proofgate_core::{
    Principal,
    timeouts::{COMMIT_TIMEOUT, RESIGNATION_DURATION},
};
use proofgate_transport::Status;
use tokio::time::{Instant, sleep};

use super::{RaftTypes, Replica, Vote, replica::Resignation};
use crate::node::to_retry;

/// The delay before a follower's election, which makes it unlikely that two run at once.
const ELECTION_DELAY_RANGE_MS: std::ops::Range<u64> = 10..120;
/// An election fails if a voter has a longer log or has not heard of the resignation. It is repeated after this long.
const ELECTION_RETRY_DELAY: Duration = Duration::from_millis(250);

impl Replica {
    /// Opens the connections for [`Self::resign`] in the background, since a handshake on a full link is slow.
    pub fn prepare_resignation(&self) {
        let membership = self.get_membership();
        for (_, owner) in membership
            .nodes()
            .filter(|(id, _)| **id != self.get_raft_id())
        {
            (self.network.election_client).renew_connection(&owner.to_endpoint(), Duration::MAX);
        }
    }

    /// Asks the other voters to elect another leader.
    pub async fn resign(&self) {
        let (own_id, membership) = (self.get_raft_id(), self.get_membership());
        let request = TransferLeaderRequest::new(self.get_vote(), own_id, None);
        let others = membership.nodes().filter(|(id, _)| **id != own_id);
        let calls = others.map(|(&raft_id, owner)| (raft_id, owner.clone(), request.clone()));
        let calls: Vec<_> = calls.collect();
        join_all(
            calls
                .into_iter()
                .map(|(raft_id, owner, request)| async move {
                    let mut connection = self.network.clone().new_client(raft_id, &owner).await;
                    _ = (connection.transfer_leader(request, RPCOption::new(COMMIT_TIMEOUT))).await;
                }),
        )
        .await;
    }

    /// Starts to refuse the messages of `leader`, and runs elections, if `request` has the vote that this replica follows.
    pub(super) fn accept_resignation(
        self: &Arc<Self>,
        leader: Principal,
        request: TransferLeaderRequest<RaftTypes>,
    ) {
        let (replica, vote) = (self.clone(), *request.from_leader());
        if vote != self.get_vote() || self.has_resigned(leader) {
            return;
        }
        *self.resignation.lock() = Some(Resignation {
            leader,
            vote,
            received_at: Instant::now(),
        });
        tokio::spawn(async move {
            let is_leaderless = || replica.has_resigned(leader) && replica.get_vote() == vote;
            while is_leaderless() {
                // This ends the lease, which an append in progress may have renewed.
                _ = replica.raft.handle_transfer_leader(request.clone()).await;
                sleep(Duration::from_millis(rand::random_range(
                    ELECTION_DELAY_RANGE_MS,
                )))
                .await;
                if is_leaderless() {
                    replica.start_election().await;
                }
                sleep(ELECTION_RETRY_DELAY).await;
            }
        });
    }

    /// Fails if `sender` has resigned. It has the longest log, so it would win the election.
    pub(super) fn check_not_resigned(&self, sender: Principal) -> Result<(), Status> {
        match self.has_resigned(sender) {
            true => Err(to_retry(format!("{sender} has resigned as the leader"))),
            false => Ok(()),
        }
    }

    fn has_resigned(&self, node: Principal) -> bool {
        let Some(resignation) = *self.resignation.lock() else {
            return false;
        };
        let vote = self.get_vote();
        resignation.leader == node
            && resignation.received_at.elapsed() < RESIGNATION_DURATION
            && (vote == resignation.vote || !vote.committed)
    }

    fn get_vote(&self) -> Vote {
        self.raft.server_metrics().borrow_watched().vote
    }
}
