//! Receives Raft's messages. Nothing that a peer sends is passed to openraft unchecked.

use std::{fmt::Display, sync::Arc};

use bytes::Bytes;
use openraft::{
    async_runtime::WatchReceiver,
    raft::{
        AppendEntriesRequest, AppendError, SnapshotResponse, TransferLeaderResponse, VoteResponse,
    },
};
use proofgate_core::{
    CoordinatorId, Principal,
    state::{ClusterState, StateError},
    v1::Upgrade,
};
use proofgate_transport::{ChunkReader, Peer, Router, Status};

use super::{
    LogId, RaftTypes, Replica, SnapshotMeta, Vote, WriteClaim, load_restart,
    message_check::{MessageError, check_append, check_snapshot_meta, check_upgraded, check_vote},
    snapshot::{StoredState, decode_received_snapshot},
    types::Snapshot,
    write_claims::ClaimVerdict,
};
use crate::{
    failpoint,
    node::{run_blocking, to_retry},
    rpc::{
        AppendResponse, Envelope, GetReadIndex, GetWriteClaim, Join, Propose, RaftAppend,
        RaftSnapshot, RaftTransfer, RaftVote,
    },
};

/// Bounds the memory that a peer's snapshot can take.
const MAX_SNAPSHOT_BYTES: usize = 2 << 30;

fn add_raft_routes(router: Router, replica: &Arc<Replica>) -> Router {
    router
        .route(
            replica,
            |replica: Arc<Replica>, peer: Peer, GetWriteClaim(raft_id)| async move {
                Ok(replica.claims.find_claim(peer.principal, raft_id))
            },
        )
        .route(replica, handle_transfer)
        .route(replica, handle_append)
        .route(replica, handle_vote)
        .route_upload(replica, handle_snapshot)
}

async fn handle_transfer(
    replica: Arc<Replica>,
    peer: Peer,
    RaftTransfer(envelope, request): RaftTransfer,
) -> Result<(TransferLeaderResponse<RaftTypes>, WriteClaim), Status> {
    replica
        .check_sender(&peer, envelope, request.from_leader())
        .await?;
    if *request.to_node_id() == envelope.sender.raft_id {
        replica.accept_resignation(CoordinatorId(peer.principal.id), request.from_leader());
        return Ok((Ok(()), replica.claims.issue_claim()));
    }
    replica.add_claim(replica.raft.handle_transfer_leader(request).await)
}

async fn handle_append(
    replica: Arc<Replica>,
    peer: Peer,
    RaftAppend(envelope, request, is_pipelined): RaftAppend,
) -> Result<(AppendResponse, WriteClaim), Status> {
    replica.check_sender(&peer, envelope, &request.vote).await?;
    if replica.node.consortium.get_charter().is_some() {
        check_upgraded(&request).map_err(|error| replica.refuse_message(&peer, error))?;
    }
    // Calls on one connection can overtake each other, and Raft would take the gap for a conflict.
    if let Some(previous) = request.prev_log_id.filter(|_| is_pipelined) {
        let wait = replica.log.wait_for_index(previous.index);
        replica.applied.commit_timer.limit_wait(wait).await;
    }
    let _shared = replica.snapshot_install.read().await;
    check_append(&request, replica.get_committed_for(&request.vote))
        .and_then(|()| replica.check_log_space(&request))
        .map_err(|error| replica.refuse_message(&peer, error))?;
    replica.record_leader_message(CoordinatorId(peer.principal.id), &request.vote)?;
    let result = replica.raft.append_entries(request).await;
    replica.add_claim(result.map(|result| match result {
        Ok(log_id) => AppendResponse::Matched(log_id),
        Err(AppendError::Conflict { log_id, .. }) => AppendResponse::Conflict(log_id),
        Err(AppendError::HigherVote(vote)) => AppendResponse::HigherVote(vote),
    }))
}

async fn handle_vote(
    replica: Arc<Replica>,
    peer: Peer,
    vote: RaftVote,
) -> Result<(VoteResponse<RaftTypes>, WriteClaim), Status> {
    replica
        .check_sender(&peer, vote.envelope, &vote.request.vote)
        .await?;
    let candidate = CoordinatorId(peer.principal.id);
    let response = replica.answer_candidate(candidate, vote).await?;
    Ok((response, replica.claims.issue_claim()))
}

async fn handle_snapshot(
    replica: Arc<Replica>,
    peer: Peer,
    RaftSnapshot(envelope, vote, meta): RaftSnapshot,
    mut chunks: ChunkReader,
) -> Result<(SnapshotResponse<RaftTypes>, WriteClaim), Status> {
    replica.check_sender(&peer, envelope, &vote).await?;
    let mut bytes = Vec::new();
    while let Some(chunk) = chunks.read_chunk().await? {
        if bytes.len() + chunk.len() > MAX_SNAPSHOT_BYTES {
            return Err(to_retry(format!(
                "the snapshot exceeds {MAX_SNAPSHOT_BYTES} bytes"
            )));
        }
        bytes.extend_from_slice(&chunk);
    }
    let _exclusive = replica.snapshot_install.write().await;
    // A leader commits without AppendEntries, and the snapshot would undo what it commits during the
    // check. After this, the replica follows the sender, or has a higher vote and refuses the snapshot.
    let heartbeat = AppendEntriesRequest {
        vote,
        prev_log_id: None,
        entries: Vec::new(),
        leader_commit: None,
    };
    check_append(&heartbeat, None).map_err(|error| replica.refuse_message(&peer, error))?;
    _ = (replica.raft.append_entries(heartbeat).await).map_err(to_retry)?;
    let committed = replica
        .raft
        .with_raft_state(|state| state.local_committed().copied());
    let committed = committed.await.map_err(to_retry)?;
    replica
        .applied
        .wait_for_index(committed.map_or(0, |log_id| log_id.index))
        .await?;
    let check = {
        let (replica, meta, sender) = (replica.clone(), meta.clone(), peer.principal);
        move || replica.check_snapshot(sender, &vote, &meta, &bytes.into())
    };
    let state =
        (run_blocking(check).await).map_err(|error| replica.refuse_message(&peer, error))?;
    let snapshot = Snapshot {
        meta,
        snapshot: Arc::new(state),
    };
    failpoint::wait_while_armed("snapshot_checked").await;
    replica.add_claim(replica.raft.install_full_snapshot(vote, snapshot).await)
}

impl Replica {
    /// Checks that a message with `vote` is for this disk as it is now, and that `peer` speaks for itself. After a start,
    /// it waits until the other peers have had the time to expose a rollback.
    async fn check_sender(
        &self,
        peer: &Peer,
        envelope: Envelope,
        vote: &Vote,
    ) -> Result<(), Status> {
        if envelope.target != self.get_raft_id() {
            return Err(Status::not_found(format!(
                "the message is for Raft id {}; this disk has id {}",
                envelope.target,
                self.get_raft_id()
            )));
        }
        let verdict = envelope
            .target_claim
            .map(|claim| self.claims.check_claim(claim));
        match verdict.transpose().map_err(to_retry)? {
            Some(ClaimVerdict::RolledBack) => return Err(to_retry("this disk was rolled back")),
            Some(ClaimVerdict::Forged) => {
                return Err(self.refuse_message(peer, MessageError::ForgedWriteCount));
            }
            Some(ClaimVerdict::Consistent) | None => {}
        }
        let sender = envelope.sender.raft_id;
        let owner = self
            .get_membership()
            .get_node(&sender)
            .map(|owner| owner.id);
        if owner.is_some_and(|owner| owner != peer.principal.id) {
            return Err(self.refuse_message(peer, MessageError::ForeignDisk));
        }
        check_vote(vote, sender).map_err(|error| self.refuse_message(peer, error))?;
        self.claims.record_claim(peer.principal, envelope.sender);
        self.claims.wait_until_checked().await;
        Ok(())
    }

    fn check_snapshot(
        &self,
        sender: Principal,
        vote: &Vote,
        meta: &SnapshotMeta,
        bytes: &Bytes,
    ) -> Result<StoredState, MessageError> {
        check_snapshot_meta(meta, vote, self.get_committed_for(vote))?;
        let describe = |cause: &dyn Display| MessageError::InvalidSnapshot(cause.to_string());
        let (stored_meta, received) = decode_received_snapshot(bytes).map_err(|error| {
            self.node.monitor.report_unreadable_message(sender, &error);
            MessageError::UnreadableSnapshot(error.to_string())
        })?;
        if stored_meta != *meta {
            return Err(describe(&"its metadata differs from the message's"));
        }
        let state = match received.clone() {
            StoredState::Current(state) => state,
            StoredState::V1(state) => state.upgrade(),
        };
        if state.roster.is_revoked(sender) {
            return Err(describe(&"it revokes its sender"));
        }
        let (own, own_index) = {
            let own = self.applied.read();
            (own.clone(), self.applied.get_index())
        };
        // Raft does not install a snapshot that is older than the applied state.
        if meta
            .last_log_id
            .is_none_or(|log_id| log_id.index <= own_index)
        {
            return Ok(received);
        }
        let restart = (state.get_epoch() > own.get_epoch())
            .then(|| ClusterState::decode(load_restart(&self.node).ok()??.state).ok())
            .flatten();
        let checked = state.check_snapshot_after(&self.node.consortium, &own, restart.as_ref());
        checked.map(|()| received).map_err(|error| match error {
            StateError::Discards(subject) => MessageError::IncompleteSnapshot(subject),
            error => describe(&error),
        })
    }

    /// Returns the last entry that a leader with `vote` must hold. Raft itself refuses an older vote.
    fn get_committed_for(&self, vote: &Vote) -> Option<LogId> {
        let metrics = self.raft.metrics();
        let metrics = metrics.borrow_watched();
        metrics
            .local_committed
            .filter(|_| vote.leader_id() >= metrics.vote.leader_id())
    }

    fn refuse_message(&self, peer: &Peer, error: MessageError) -> Status {
        let message = format!("refused a Raft message of {}: {error}", peer.principal);
        if error.is_evidence_of_lie() {
            self.node
                .monitor
                .raise_alarm("invalid_raft_message", message.clone());
        } else if matches!(error, MessageError::ContradictsCommitted(_)) {
            self.node
                .monitor
                .raise_alarm("log_conflict", message.clone());
        }
        to_retry(message)
    }

    fn add_claim<T>(&self, result: Result<T, impl Display>) -> Result<(T, WriteClaim), Status> {
        Ok((result.map_err(to_retry)?, self.claims.issue_claim()))
    }
}

impl Replica {
    pub fn add_task_routes(self: &Arc<Self>, router: Router) -> Router {
        router.route(
            self,
            |replica: Arc<Self>, peer, Propose(commands)| async move {
                replica.check_commands(peer.principal, &commands).await?;
                replica.queue_as_leader(commands).await
            },
        )
    }

    pub fn add_routes(self: &Arc<Self>, router: Router) -> Router {
        add_raft_routes(router, self)
            .route(self, |replica: Arc<Self>, _, GetReadIndex| {
                replica.forwarder.clone().get_read_index()
            })
            .route(self, |replica: Arc<Self>, peer, join: Join| async move {
                replica
                    .admit_disk(CoordinatorId(peer.principal.id), join)
                    .await
            })
    }
}
