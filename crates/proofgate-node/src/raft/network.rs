//! Raft's messages. Each names the disk that it is for, and peers remember each other's write
//! counts, which exposes a machine that was rolled back together with its write counter.

use std::{collections::HashMap, sync::Arc, time::Duration};

use bytes::Bytes;
use openraft::{
    RaftNetworkFactory,
    errors::{RPCError, ReplicationClosed, StreamingError, Unreachable},
    network::{RPCOption, RaftNetworkV2},
    raft::{
        AppendEntriesRequest, AppendError, AppendResult, SnapshotResponse, TransferLeaderRequest,
        TransferLeaderResponse, VoteRequest, VoteResponse,
    },
};
use parking_lot::Mutex;
use proofgate_transport::{
    ChunkReader, Client, Endpoint, Peer, Router, Rpc, Status, split_into_chunks,
};
use tokio::sync::Notify;

use super::{DiskOwner, RaftTypes, Replica, Snapshot, Vote, write_counter::WriteCounter};
use crate::{
    node::to_retry,
    rpc::{
        AppendResponse, Envelope, GetRecordedWriteCount, RaftAppend, RaftSnapshot, RaftTransfer,
        RaftVote,
    },
};

const CALL_TIMEOUT: Duration = Duration::from_secs(3);
pub(super) const SNAPSHOT_TIMEOUT: Duration = Duration::from_secs(300);

/// This disk's write count, and the highest that it has seen from each other disk.
pub(super) struct WriteCounts {
    pub own: Arc<WriteCounter>,
    recorded: Mutex<HashMap<u64, u64>>,
    /// Notified when a peer has seen a higher count from this disk than it now has.
    pub rolled_back: Notify,
}

impl WriteCounts {
    pub fn new(own: Arc<WriteCounter>) -> Arc<Self> {
        Arc::new(Self {
            own,
            recorded: Mutex::default(),
            rolled_back: Notify::new(),
        })
    }

    fn get_recorded(&self, raft_id: u64) -> u64 {
        self.recorded.lock().get(&raft_id).copied().unwrap_or(0)
    }

    fn record(&self, raft_id: u64, write_count: u64) {
        let mut recorded = self.recorded.lock();
        let highest = recorded.entry(raft_id).or_default();
        *highest = write_count.max(*highest);
    }

    /// Runs `handle` if `envelope` is for this disk as it is now, and adds the write count to its response.
    async fn handle<T, E: std::fmt::Display>(
        &self,
        envelope: Envelope,
        handle: impl Future<Output = Result<T, E>>,
    ) -> Result<(T, u64), Status> {
        if envelope.target != self.own.raft_id {
            return Err(Status::not_found(format!(
                "the message is for Raft id {}; this disk has id {}",
                envelope.target, self.own.raft_id
            )));
        }
        if envelope.target_write_count > self.own.get_count() {
            self.rolled_back.notify_one();
            return Err(Status::unavailable("this disk was rolled back"));
        }
        self.record(envelope.sender, envelope.sender_write_count);
        Ok((handle.await.map_err(to_retry)?, self.own.get_count()))
    }
}

pub(super) struct Network {
    pub client: Client,
    pub counts: Arc<WriteCounts>,
}

impl RaftNetworkFactory<RaftTypes> for Network {
    type Network = Connection;

    async fn new_client(&mut self, target: u64, owner: &DiskOwner) -> Connection {
        Connection {
            client: self.client.clone(),
            counts: self.counts.clone(),
            target,
            endpoint: owner.to_endpoint(),
        }
    }
}

pub(super) struct Connection {
    client: Client,
    counts: Arc<WriteCounts>,
    target: u64,
    endpoint: Endpoint,
}

impl Connection {
    fn create_envelope(&self) -> Envelope {
        Envelope {
            sender: self.counts.own.raft_id,
            sender_write_count: self.counts.own.get_count(),
            target: self.target,
            target_write_count: self.counts.get_recorded(self.target),
        }
    }

    fn open_response<T>(
        &self,
        result: Result<(T, u64), Status>,
    ) -> Result<T, Unreachable<RaftTypes>> {
        let (response, write_count) = result.map_err(|status| Unreachable::new(&status))?;
        self.counts.record(self.target, write_count);
        Ok(response)
    }

    async fn call<T, R: Rpc<Response = (T, u64)>>(
        &self,
        request: R,
    ) -> Result<T, RPCError<RaftTypes>> {
        Ok(self.open_response(
            self.client
                .call(&self.endpoint, request, CALL_TIMEOUT)
                .await,
        )?)
    }
}

impl RaftNetworkV2<RaftTypes> for Connection {
    type SnapshotData = Bytes;

    async fn append_entries(
        &mut self,
        request: AppendEntriesRequest<RaftTypes>,
        _: RPCOption,
    ) -> Result<AppendResult<RaftTypes>, RPCError<RaftTypes>> {
        let request = RaftAppend(self.create_envelope(), request);
        Ok(match self.call(request).await? {
            AppendResponse::Matched(log_id) => Ok(log_id),
            AppendResponse::Conflict(log_id) => Err(AppendError::Conflict { log_id, hint: None }),
            AppendResponse::HigherVote(vote) => Err(AppendError::HigherVote(vote)),
        })
    }

    async fn vote(
        &mut self,
        request: VoteRequest<RaftTypes>,
        _: RPCOption,
    ) -> Result<VoteResponse<RaftTypes>, RPCError<RaftTypes>> {
        self.call(RaftVote {
            envelope: self.create_envelope(),
            request,
            is_pre_vote: false,
        })
        .await
    }

    async fn pre_vote(
        &mut self,
        request: VoteRequest<RaftTypes>,
        _: RPCOption,
    ) -> Result<VoteResponse<RaftTypes>, RPCError<RaftTypes>> {
        self.call(RaftVote {
            envelope: self.create_envelope(),
            request,
            is_pre_vote: true,
        })
        .await
    }

    async fn transfer_leader(
        &mut self,
        request: TransferLeaderRequest<RaftTypes>,
        _: RPCOption,
    ) -> Result<TransferLeaderResponse<RaftTypes>, RPCError<RaftTypes>> {
        self.call(RaftTransfer(self.create_envelope(), request))
            .await
    }

    async fn full_snapshot(
        &mut self,
        vote: Vote,
        snapshot: Snapshot,
        cancel: impl Future<Output = ReplicationClosed> + Send + 'static,
        _: RPCOption,
    ) -> Result<SnapshotResponse<RaftTypes>, StreamingError<RaftTypes>> {
        let request = RaftSnapshot(self.create_envelope(), vote, snapshot.meta);
        let chunks = split_into_chunks(snapshot.snapshot);
        let upload = self
            .client
            .upload(&self.endpoint, request, chunks, SNAPSHOT_TIMEOUT);
        tokio::select! {
            result = upload => Ok(self.open_response(result)?),
            closed = cancel => Err(closed.into()),
        }
    }
}

pub(super) fn add_routes(router: Router, replica: &Arc<Replica>) -> Router {
    router
        .route(
            replica,
            |replica: Arc<Replica>, _, GetRecordedWriteCount(raft_id)| async move {
                Ok(replica.counts.get_recorded(raft_id))
            },
        )
        .route(
            replica,
            |replica: Arc<Replica>, _, RaftTransfer(envelope, request)| async move {
                replica
                    .counts
                    .handle(envelope, replica.raft.handle_transfer_leader(request))
                    .await
            },
        )
        .route(replica, handle_append)
        .route(replica, handle_vote)
        .route_upload(replica, handle_snapshot)
}

async fn handle_append(
    replica: Arc<Replica>,
    _: Peer,
    RaftAppend(envelope, request): RaftAppend,
) -> Result<(AppendResponse, u64), Status> {
    let (result, write_count) = replica
        .counts
        .handle(envelope, replica.raft.append_entries(request))
        .await?;
    let response = match result {
        Ok(log_id) => AppendResponse::Matched(log_id),
        Err(AppendError::Conflict { log_id, .. }) => AppendResponse::Conflict(log_id),
        Err(AppendError::HigherVote(vote)) => AppendResponse::HigherVote(vote),
    };
    Ok((response, write_count))
}

async fn handle_vote(
    replica: Arc<Replica>,
    _: Peer,
    vote: RaftVote,
) -> Result<(VoteResponse<RaftTypes>, u64), Status> {
    let handle = async {
        if vote.is_pre_vote {
            replica.raft.pre_vote(vote.request).await
        } else {
            replica.raft.vote(vote.request).await
        }
    };
    replica.counts.handle(vote.envelope, handle).await
}

async fn handle_snapshot(
    replica: Arc<Replica>,
    _: Peer,
    RaftSnapshot(envelope, vote, meta): RaftSnapshot,
    mut chunks: ChunkReader,
) -> Result<(SnapshotResponse<RaftTypes>, u64), Status> {
    let install = async {
        let mut bytes = Vec::new();
        while let Some(chunk) = chunks.read_chunk().await? {
            bytes.extend_from_slice(&chunk);
        }
        replica
            .raft
            .install_full_snapshot(
                vote,
                Snapshot {
                    meta,
                    snapshot: bytes.into(),
                },
            )
            .await
            .map_err(to_retry)
    };
    replica.counts.handle(envelope, install).await
}
