//! Sends Raft's messages. Each names the disk that it is for, and carries write claims.

use std::{sync::Arc, time::Duration};

use futures::{
    FutureExt, Stream, StreamExt,
    future::{self, BoxFuture},
    stream::{BoxStream, FuturesUnordered},
};
use openraft::{
    RaftNetworkFactory,
    errors::{RPCError, ReplicationClosed, StreamingError, Unreachable},
    network::{RPCOption, RaftNetworkV2},
    raft::{
        AppendEntriesRequest, AppendError, AppendResult, SnapshotResponse, TransferLeaderRequest,
        TransferLeaderResponse, VoteRequest, VoteResponse,
    },
};
use proofgate_transport::{Client, Endpoint, Rpc, Status, split_into_chunks};
use tokio::{
    sync::Semaphore,
    time::{Instant, timeout},
};

use super::{
    DiskOwner, RaftTypes, Vote, WriteClaim,
    log_store::MAX_APPEND_BYTES,
    message_check::{check_append_response, check_term},
    snapshot::{StoredState, encode_snapshot},
    timers::SharedElectionTimer,
    types::{RESERVED_RAFT_ID, Snapshot, estimate_entry_bytes},
    write_claims::WriteClaims,
};
use crate::{
    batcher::PIPELINE_DEPTH,
    rpc::{AppendResponse, Envelope, RaftAppend, RaftSnapshot, RaftTransfer, RaftVote},
};

/// Bounds what a follower that catches up has on its link at once, and so the delay of each call.
const MAX_BYTES_IN_FLIGHT: usize = 2 * MAX_APPEND_BYTES;

type AppendOutcome = Result<AppendResult<RaftTypes>, RPCError<RaftTypes>>;

#[derive(Clone)]
pub(super) struct Network {
    pub append_client: Client,
    /// Heartbeats and elections have their own connections, so that they do not wait behind a backlog of entries.
    pub control_client: Client,
    pub snapshot_client: Client,
    pub claims: Arc<WriteClaims>,
    pub timer: SharedElectionTimer,
    /// The longest lease, after which no answer to a heartbeat or in an election matters.
    pub control_timeout: Duration,
}

impl RaftNetworkFactory<RaftTypes> for Network {
    type Network = Connection;

    async fn new_client(&mut self, target: u64, owner: &DiskOwner) -> Connection {
        Connection {
            network: self.clone(),
            target,
            endpoint: owner.to_endpoint(),
        }
    }
}

pub(super) struct Connection {
    network: Network,
    target: u64,
    endpoint: Endpoint,
}

impl Connection {
    fn create_envelope(&self) -> Envelope {
        Envelope {
            sender: self.network.claims.issue_claim(),
            target: self.target,
            target_claim: self
                .network
                .claims
                .find_claim(self.endpoint.principal, self.target),
        }
    }

    fn check_target(&self) -> Result<(), Unreachable<RaftTypes>> {
        match self.target {
            RESERVED_RAFT_ID => Err(Unreachable::new(&Status::unavailable(
                "the vote is reserved",
            ))),
            _ => Ok(()),
        }
    }

    fn open_response<T>(
        &self,
        result: Result<(T, WriteClaim), Status>,
    ) -> Result<T, Unreachable<RaftTypes>> {
        let (response, claim) = result.map_err(|status| Unreachable::new(&status))?;
        self.network
            .claims
            .record_claim(self.endpoint.principal, claim);
        Ok(response)
    }

    async fn send_append(
        &self,
        request: AppendEntriesRequest<RaftTypes>,
        is_pipelined: bool,
        option: &RPCOption,
    ) -> AppendOutcome {
        let previous = request.prev_log_id;
        let last = (request.entries.last())
            .map(|entry| entry.log_id)
            .or(previous);
        let response = if request.entries.is_empty() && !is_pipelined {
            self.send_heartbeat(request, option.hard_ttl()).await?
        } else {
            // A slow disk would only get the same entries again, so the call fails when its connection is silent.
            let request = RaftAppend(self.create_envelope(), request, is_pipelined);
            (self.call(&self.network.append_client, request, Duration::MAX)).await?
        };
        check_append_response(&response, previous, last, is_pipelined)
            .map_err(|error| Unreachable::new(&error))?;
        Ok(match response {
            AppendResponse::Matched(log_id) => Ok(log_id),
            AppendResponse::Conflict(log_id) => Err(AppendError::Conflict { log_id, hint: None }),
            AppendResponse::HigherVote(vote) => Err(AppendError::HigherVote(vote)),
        })
    }

    /// Sends `request` again in each `interval` without an answer. openraft has one heartbeat in flight, so a long
    /// queue would space them by a round trip, and a stalled connection would stop them until it closes.
    async fn send_heartbeat(
        &self,
        request: AppendEntriesRequest<RaftTypes>,
        interval: Duration,
    ) -> Result<AppendResponse, RPCError<RaftTypes>> {
        self.network.claims.wait_until_checked().await;
        let (start, mut calls) = (Instant::now(), FuturesUnordered::new());
        loop {
            calls.push(self.call_control(RaftAppend(
                self.create_envelope(),
                request.clone(),
                false,
            )));
            if let Ok(Some(result)) = timeout(interval, calls.next()).await {
                if result.is_ok() {
                    (self.network.timer)
                        .update_timer(|timer, now| timer.record_round_trip(start.elapsed(), now));
                }
                return result;
            }
        }
    }

    async fn request_vote(
        &self,
        request: VoteRequest<RaftTypes>,
        is_pre_vote: bool,
    ) -> Result<VoteResponse<RaftTypes>, RPCError<RaftTypes>> {
        let envelope = self.create_envelope();
        let response = self
            .call_control(RaftVote {
                envelope,
                request,
                is_pre_vote,
            })
            .await?;
        check_term(&response.vote).map_err(|error| Unreachable::new(&error))?;
        Ok(response)
    }

    async fn call_control<T, R: Rpc<Response = (T, WriteClaim)>>(
        &self,
        request: R,
    ) -> Result<T, RPCError<RaftTypes>> {
        (self.call(
            &self.network.control_client,
            request,
            self.network.control_timeout,
        ))
        .await
    }

    async fn call<T, R: Rpc<Response = (T, WriteClaim)>>(
        &self,
        client: &Client,
        request: R,
        timeout: Duration,
    ) -> Result<T, RPCError<RaftTypes>> {
        self.check_target()?;
        self.network.claims.wait_until_checked().await;
        Ok(self.open_response(client.call(&self.endpoint, request, timeout).await)?)
    }
}

impl RaftNetworkV2<RaftTypes> for Connection {
    type SnapshotData = Arc<StoredState>;

    async fn append_entries(
        &mut self,
        request: AppendEntriesRequest<RaftTypes>,
        option: RPCOption,
    ) -> AppendOutcome {
        self.send_append(request, false, &option).await
    }

    /// Sends each request without waiting for the earlier ones, so that a commit takes one round trip.
    fn stream_append<'s, S>(
        &'s mut self,
        input: S,
        option: RPCOption,
    ) -> BoxFuture<'s, Result<BoxStream<'s, AppendOutcome>, RPCError<RaftTypes>>>
    where
        S: Stream<Item = AppendEntriesRequest<RaftTypes>> + Send + Unpin + 'static,
    {
        let (connection, window) = (&*self, Arc::new(Semaphore::new(MAX_BYTES_IN_FLIGHT)));
        let admit = move |(index, request): (usize, AppendEntriesRequest<RaftTypes>)| {
            let byte_count = request
                .entries
                .iter()
                .map(estimate_entry_bytes)
                .sum::<usize>();
            let permit = (window.clone())
                .acquire_many_owned(byte_count.clamp(1, MAX_BYTES_IN_FLIGHT) as u32);
            let option = option.clone();
            permit.map(move |permit| async move {
                let _permit = permit;
                connection.send_append(request, index > 0, &option).await
            })
        };
        let responses = input.enumerate().then(admit).buffered(PIPELINE_DEPTH);
        future::ok(responses.boxed()).boxed()
    }

    async fn vote(
        &mut self,
        request: VoteRequest<RaftTypes>,
        _: RPCOption,
    ) -> Result<VoteResponse<RaftTypes>, RPCError<RaftTypes>> {
        self.request_vote(request, false).await
    }

    async fn pre_vote(
        &mut self,
        request: VoteRequest<RaftTypes>,
        _: RPCOption,
    ) -> Result<VoteResponse<RaftTypes>, RPCError<RaftTypes>> {
        self.request_vote(request, true).await
    }

    async fn transfer_leader(
        &mut self,
        request: TransferLeaderRequest<RaftTypes>,
        _: RPCOption,
    ) -> Result<TransferLeaderResponse<RaftTypes>, RPCError<RaftTypes>> {
        (self.call_control(RaftTransfer(self.create_envelope(), request))).await
    }

    async fn full_snapshot(
        &mut self,
        vote: Vote,
        snapshot: Snapshot,
        cancel: impl Future<Output = ReplicationClosed> + Send + 'static,
        _: RPCOption,
    ) -> Result<SnapshotResponse<RaftTypes>, StreamingError<RaftTypes>> {
        self.check_target()?;
        let request = RaftSnapshot(self.create_envelope(), vote, snapshot.meta.clone());
        let bytes =
            crate::node::run_blocking(move || encode_snapshot(&snapshot.meta, &snapshot.snapshot));
        let chunks = split_into_chunks(bytes.await);
        let upload =
            self.network
                .snapshot_client
                .upload(&self.endpoint, request, chunks, Duration::MAX);
        let response = tokio::select! {
            result = upload => self.open_response(result)?,
            closed = cancel => return Err(closed.into()),
        };
        check_term(&response.vote).map_err(|error| Unreachable::new(&error))?;
        Ok(response)
    }
}
