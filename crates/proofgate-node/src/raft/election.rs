//! Runs elections by the replica's [`ElectionTimer`](proofgate_core::timeouts::ElectionTimer).
//!
//! openraft's own timers are fixed at its start, so they are set to the longest lease, and a replica whose timer
//! has expired ends openraft's lease itself. No read relies on a lease, so this affects only liveness.
//!
//! Raft's transfer of leadership needs the successor to receive the leader's whole log, which a full link prevents.
//! A leader that resigns therefore asks its followers to treat it as dead. The request is a transfer to itself.

use std::{convert::Infallible, ops::Range, sync::Arc, time::Duration};

use futures::future::join_all;
use openraft::{
    RaftNetworkFactory,
    async_runtime::WatchReceiver,
    network::{RPCOption, RaftNetworkV2},
    raft::{TransferLeaderRequest, VoteResponse},
};
use proofgate_core::{
    CoordinatorId,
    timeouts::{ElectionTimer, QUIET_POLL_INTERVAL},
};
use proofgate_transport::Status;
use tokio::time::{sleep, timeout};

use super::{RaftTypes, Replica, Vote, log_store::VoteWrite, types::list_disks};
use crate::{node::to_retry, rpc::RaftVote};

/// The delay from the expiry to an election, as a share of the lease. The other followers' timers expire meanwhile.
const DELAY_SHARES: Range<f64> = 0.03..0.2;
/// A pre-vote fails while a voter's timer runs. It is repeated after this share of the lease, and the delay.
const RETRY_SHARE: f64 = 0.15;

impl Replica {
    pub async fn run_elections(self: Arc<Self>) -> Infallible {
        tokio::select! {
            never = self.record_vote_writes() => never,
            never = self.start_elections() => never,
            never = self.connect_to_members() => never,
        }
    }

    /// Keeps the connections for votes open. On a saturated machine, a new one can take longer than the election.
    async fn connect_to_members(&self) -> Infallible {
        loop {
            for (_, owner) in list_disks(self.get_membership().membership()) {
                (self.network.control_client).renew_connection(&owner.to_endpoint(), Duration::MAX);
            }
            sleep(QUIET_POLL_INTERVAL).await;
        }
    }

    async fn record_vote_writes(&self) -> Infallible {
        let mut writes = self.log.subscribe_to_vote_writes();
        loop {
            _ = writes.changed().await;
            let VoteWrite { term, duration } = *writes.borrow_and_update();
            self.network
                .timer
                .update_timer(|timer, now| match duration {
                    None => timer.start_vote_write(),
                    Some(duration) => timer.finish_vote_write(term, duration, now),
                });
        }
    }

    async fn start_elections(&self) -> Infallible {
        self.claims.wait_until_checked().await;
        let timer = &self.network.timer;
        loop {
            timer.wait_until_expired().await;
            sleep(timer.get_lease().mul_f64(rand::random_range(DELAY_SHARES))).await;
            if timer.is_expired() && !self.raft.is_leader() {
                self.end_lease().await;
                _ = self.raft.trigger().elect(true).await;
            }
            sleep(timer.get_lease().mul_f64(RETRY_SHARE)).await;
        }
    }

    /// Makes openraft grant and request votes, although it has heard from a leader within its own lease.
    async fn end_lease(&self) {
        let vote = self.get_vote();
        let leader = vote.leader_id.node_id;
        if leader != self.get_raft_id() {
            let request = TransferLeaderRequest::new(vote, leader, None);
            _ = self.raft.handle_transfer_leader(request).await;
        }
    }

    /// Answers a request for a vote. While the timer runs, openraft's lease refuses a vote, but not in a term without a leader.
    pub(super) async fn answer_candidate(
        &self,
        candidate: CoordinatorId,
        RaftVote {
            request,
            is_pre_vote,
            ..
        }: RaftVote,
    ) -> Result<VoteResponse<RaftTypes>, Status> {
        self.cancel_futile_resignation(candidate);
        self.check_not_resigned(candidate)?;
        let is_expired = self.network.timer.is_expired();
        // With a hung log, the candidate would depose the leader with the promise of a vote that cannot be stored.
        if is_pre_vote && (!is_expired || self.is_log_hung()) {
            return Ok(VoteResponse::new(self.get_vote(), None, false));
        }
        if is_expired {
            self.end_lease().await;
        }
        let response = match is_pre_vote {
            true => self.raft.pre_vote(request).await,
            false => self.raft.vote(request).await,
        };
        response.map_err(to_retry)
    }

    /// Records a message of the `leader` with `vote`, and fails if it has resigned.
    pub(super) fn record_leader_message(
        &self,
        leader: CoordinatorId,
        vote: &Vote,
    ) -> Result<(), Status> {
        self.cancel_futile_resignation(leader);
        let (sender, is_current) = ((leader, vote.leader_id.term), *vote >= self.get_vote());
        (self.network.timer)
            .update_timer(|timer, now| timer.record_message(sender, is_current, now));
        self.check_not_resigned(leader)
    }

    /// Asks the other voters to elect another leader, and returns once they would follow this one again.
    pub async fn resign(&self) {
        self.last_resignation.record_occurrence();
        let (own_id, membership) = (self.get_raft_id(), self.get_membership());
        let request = &TransferLeaderRequest::new(self.get_vote(), own_id, None);
        let duration = (self.network.timer).inspect_timer(ElectionTimer::get_resignation_duration);
        let mut calls = Vec::new();
        for (raft_id, owner) in list_disks(membership.membership()).filter(|&(id, _)| id != own_id)
        {
            let mut connection = self.network.clone().new_client(raft_id, owner).await;
            calls.push(async move {
                connection
                    .transfer_leader(request.clone(), RPCOption::new(duration))
                    .await
            });
        }
        _ = tokio::join!(timeout(duration, join_all(calls)), sleep(duration));
    }

    /// Starts to refuse the messages of `leader`, if `vote` is the one that this replica follows.
    pub(super) fn accept_resignation(&self, leader: CoordinatorId, vote: &Vote) {
        if *vote == self.get_vote() {
            (self.network.timer).update_timer(|timer, now| timer.record_resignation(leader, now));
            self.last_resignation.record_occurrence();
        }
    }

    /// Returns the time since this coordinator or one of its leaders last resigned.
    pub fn get_resignation_age(&self) -> Option<Duration> {
        self.last_resignation.get_age()
    }

    /// Follows `leader` again if it has resigned, and the connected voters cannot elect another.
    fn cancel_futile_resignation(&self, leader: CoordinatorId) {
        if self.check_not_resigned(leader).is_ok() {
            return;
        }
        let membership = self.get_membership();
        let can_vote = |raft_id: &&u64| {
            **raft_id == self.get_raft_id()
                || membership.get_node(raft_id).is_some_and(|owner| {
                    owner.get_id() != leader
                        && (self.network.control_client).is_connected(&owner.to_endpoint())
                })
        };
        let mut configurations = membership.get_joint_config().iter();
        if configurations.any(|voters| voters.iter().filter(can_vote).count() * 2 <= voters.len()) {
            (self.network.timer).update_timer(|timer, _| timer.cancel_resignation());
        }
    }

    fn check_not_resigned(&self, sender: CoordinatorId) -> Result<(), Status> {
        match (self.network.timer).inspect_timer(|timer, now| timer.has_resigned(sender, now)) {
            true => Err(to_retry(format!(
                "coordinator {sender} has resigned as the leader"
            ))),
            false => Ok(()),
        }
    }

    fn get_vote(&self) -> Vote {
        self.raft.server_metrics().borrow_watched().vote
    }
}
