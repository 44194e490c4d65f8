//! Adds one range of the shares of a site, once for all coordinators.

use std::{sync::Arc, time::Duration};

use bytes::Bytes;
use futures::future::{BoxFuture, try_join_all};
use proofgate_core::{
    Digest, Principal, SubmissionId, protobuf::Message, timeouts::SUM_WINDOW_BYTES,
};
use proofgate_proof::{Parameters, sum_terms};
use proofgate_transport::{DownloadChunks, Endpoint, Peer, Status};

use super::{
    budget::RangeBudget,
    messages::{FoldJob, ReduceRange, SumRange},
    ranges::{check_blocks, count_bytes, list_terms, retry_once},
    shared_work::{PartResult, SharedWork},
};
use crate::{
    leader_connection::LeaderConnection,
    node::{Node, run_computation},
    schema,
};

/// The coordinators of a majority are about one window apart, and a later one copies the logged fold.
const MAX_CACHED_BYTES: usize = 2 * SUM_WINDOW_BYTES;

/// Answers a [`SumRange`] on this node.
pub(crate) type LocalHolder = Box<
    dyn Fn(SumRange) -> BoxFuture<'static, Result<Result<Bytes, Principal>, Status>> + Send + Sync,
>;

pub(crate) struct Reducer {
    node: Arc<Node>,
    leader_connection: Arc<LeaderConnection>,
    local_holder: LocalHolder,
    reductions: SharedWork,
    budget: RangeBudget,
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
            reductions: SharedWork::new(MAX_CACHED_BYTES),
            budget: RangeBudget::new(),
        })
    }

    pub async fn handle_reduce(
        self: Arc<Self>,
        peer: Peer,
        mut request: ReduceRange,
    ) -> Result<(PartResult, DownloadChunks), Status> {
        if request.job.shares.is_empty() {
            return Err(Status::invalid_argument("a fold needs a share"));
        }
        let round = self.leader_connection.get_round(request.job.round).await?;
        let parameters = round.context.parameters;
        check_blocks(&parameters, &request.blocks)?;
        // The range of each share, and their sum.
        let range_bytes = parameters.get_packed_range(request.blocks.clone()).len();
        let byte_count = (request.job.shares.len() + 1) * range_bytes;
        let reservation = self
            .budget
            .reserve_bytes(peer.principal, byte_count)
            .await?;
        let is_hashed = std::mem::take(&mut request.is_hashed);
        let key = Digest::compute(&schema::ReduceRange::encode_value(&request));
        let reduction = self.clone().reduce_range(parameters, request);
        let result = match self.reductions.join_work(key, reduction).await {
            Ok(range) if is_hashed => {
                let hash = run_computation(range.len(), move || Digest::compute(&range)).await;
                Ok(Bytes::copy_from_slice(&hash.0))
            }
            result => result,
        };
        Ok((result, reservation))
    }

    async fn reduce_range(
        self: Arc<Self>,
        parameters: Parameters,
        ReduceRange { job, blocks, .. }: ReduceRange,
    ) -> PartResult {
        let fetch_part = async |share: &(Endpoint, Vec<SubmissionId>)| {
            let (adder, job): (_, Arc<FoldJob>) =
                (&share.0, job.select_shares(vec![share.clone()]).into());
            let request = SumRange {
                job: job.clone(),
                blocks: blocks.clone(),
            };
            let part = match adder.principal == self.node.principal {
                true => (self.local_holder)(request).await,
                false => {
                    let client = &self.node.sum_client;
                    retry_once(|| client.call(adder, request.clone(), Duration::MAX)).await
                }
            };
            let part = part.unwrap_or_else(|status| {
                tracing::warn!(%adder, cause = status.message(), "cannot fetch a share of a fold");
                Err(adder.principal)
            });
            let part = part.map_err(|accused| job.assign_blame(adder.principal, accused))?;
            Ok::<_, Principal>((adder.principal, part))
        };
        let parts = try_join_all(job.shares.iter().map(fetch_part)).await?;
        if let [(_, part)] = &parts[..] {
            return Ok(part.clone());
        }
        run_computation(count_bytes(&parts), move || {
            let sum = sum_terms(&parameters, blocks, list_terms(&parts));
            sum.map(Bytes::from).map_err(|index| parts[index].0)
        })
        .await
    }
}
