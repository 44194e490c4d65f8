//! Adds one range of every holder's share, once for all coordinators.

use std::{collections::HashMap, sync::Arc};

use bytes::Bytes;
use futures::{
    FutureExt,
    future::{BoxFuture, Shared, try_join_all},
};
use parking_lot::Mutex;
use proofgate_core::{
    Digest, SubmissionId, closing::FoldError, protobuf::Message, timeouts::NODE_DOWN_TIMEOUT,
};
use proofgate_proof::Parameters;
use proofgate_transport::{Endpoint, Peer, Status};
use tokio::time::{sleep, timeout};

use super::{
    messages::{ReduceRange, SumRange},
    ranges::{add_parts, check_blocks, count_bytes},
};
use crate::{
    leader_connection::LeaderConnection,
    node::{Node, run_computation, to_retry},
    schema,
};

type Reduction = Shared<BoxFuture<'static, Result<Bytes, FoldError>>>;
/// Answers a [`SumRange`] from this node's own bodies.
pub(crate) type LocalHolder =
    Box<dyn Fn(SumRange) -> BoxFuture<'static, Result<Bytes, Status>> + Send + Sync>;

pub(crate) struct Reducer {
    node: Arc<Node>,
    leader_connection: Arc<LeaderConnection>,
    local_holder: LocalHolder,
    /// The running and the recent reductions, by the digest of their requests.
    reductions: Mutex<HashMap<Digest, Reduction>>,
}

impl Reducer {
    pub fn new(
        node: Arc<Node>,
        leader_connection: Arc<LeaderConnection>,
        local_holder: LocalHolder,
    ) -> Arc<Self> {
        Arc::new(Self {
            node,
            leader_connection,
            local_holder,
            reductions: Mutex::default(),
        })
    }

    pub async fn handle_reduce(
        self: Arc<Self>,
        _: Peer,
        request: ReduceRange,
    ) -> Result<Result<Bytes, FoldError>, Status> {
        if request.job.shares.is_empty() {
            return Err(Status::invalid_argument("a fold needs a share"));
        }
        let context = self
            .leader_connection
            .get_round(request.job.round)
            .await?
            .context;
        check_blocks(&context.parameters, &request.blocks)?;
        let key = Digest::compute(&schema::ReduceRange::encode_value(&request));
        let start_reduction = || {
            let reducer = self.clone();
            let reduction = self.clone().reduce_range(context.parameters, request);
            let reduction = reduction.boxed().shared();
            let running = reduction.clone();
            tokio::spawn(async move {
                _ = running.await;
                sleep(NODE_DOWN_TIMEOUT).await;
                reducer.reductions.lock().remove(&key);
            });
            reduction
        };
        let reduction = (self.reductions.lock().entry(key))
            .or_insert_with(start_reduction)
            .clone();
        Ok(reduction.await)
    }

    async fn reduce_range(
        self: Arc<Self>,
        parameters: Parameters,
        ReduceRange { job, blocks }: ReduceRange,
    ) -> Result<Bytes, FoldError> {
        let fetch_part = async |share: &(Endpoint, Vec<SubmissionId>)| {
            let (holder, submissions) = share;
            let request = SumRange {
                weights: job.select_share(share).weights,
                round: job.round,
                submissions: submissions.clone(),
                blocks: blocks.clone(),
            };
            let part = if holder.principal == self.node.principal {
                let part = timeout(job.timeout, (self.local_holder)(request)).await;
                part.unwrap_or_else(|elapsed| Err(to_retry(elapsed)))
            } else {
                self.node
                    .sum_client
                    .call(holder, request, job.timeout)
                    .await
            };
            let part = part.map_err(|status| {
                tracing::warn!(%holder, cause = status.message(), "cannot fetch a share of a fold");
                FoldError::Holder(holder.principal)
            })?;
            Ok((holder.principal, part))
        };
        let parts = try_join_all(job.shares.iter().map(fetch_part)).await?;
        if let [(_, part)] = &parts[..] {
            return Ok(part.clone());
        }
        run_computation(count_bytes(&parts), move || {
            Ok(add_parts(&parameters, blocks, &parts)?.encode().into())
        })
        .await
    }
}
