//! Adds one range of every holder's share, once for all coordinators.

use std::{collections::HashMap, sync::Arc};

use bytes::Bytes;
use futures::{
    FutureExt,
    future::{BoxFuture, Shared, try_join_all},
};
use parking_lot::Mutex;
use proofgate_core::{
    Digest, SubmissionId, closing::FoldError, protobuf::Message, timeouts::FOLD_INTERVAL,
};
use proofgate_proof::{MaskedSum, Parameters};
use proofgate_transport::{Client, Peer, Status};
use tokio::time::sleep;

use super::{ReduceRange, SumRange, check_blocks};
use crate::{leader_connection::LeaderConnection, node::run_computation, schema};

type Reduction = Shared<BoxFuture<'static, Result<Bytes, FoldError>>>;

pub(crate) struct Reducer {
    client: Client,
    leader_connection: Arc<LeaderConnection>,
    /// The running and the recent reductions, by the digest of their requests.
    reductions: Mutex<HashMap<Digest, Reduction>>,
}

impl Reducer {
    pub fn new(client: Client, leader_connection: Arc<LeaderConnection>) -> Arc<Self> {
        Arc::new(Self {
            client,
            leader_connection,
            reductions: Mutex::default(),
        })
    }

    pub async fn handle_reduce(
        self: Arc<Self>,
        _: Peer,
        request: ReduceRange,
    ) -> Result<Result<Bytes, FoldError>, Status> {
        let context = self
            .leader_connection
            .get_context(request.job.round)
            .await?;
        check_blocks(&context.parameters, &request.blocks)?;
        let key = Digest::compute(&schema::ReduceRange::encode_value(&request));
        let start_reduction = || {
            let reducer = self.clone();
            let (client, parameters) = (self.client.clone(), context.parameters);
            let reduction = reduce_range(client, parameters, request).boxed().shared();
            let running = reduction.clone();
            tokio::spawn(async move {
                _ = running.await;
                sleep(FOLD_INTERVAL).await;
                reducer.reductions.lock().remove(&key);
            });
            reduction
        };
        let reduction = (self.reductions.lock().entry(key))
            .or_insert_with(start_reduction)
            .clone();
        Ok(reduction.await)
    }
}

async fn reduce_range(
    client: Client,
    parameters: Parameters,
    ReduceRange { job, blocks }: ReduceRange,
) -> Result<Bytes, FoldError> {
    let mut calls = Vec::new();
    for (holder, submissions) in &job.shares {
        let find_weight = |id: &SubmissionId| Some((id.bank, *job.weights.get(&id.bank)?));
        let request = SumRange {
            weights: submissions.iter().filter_map(find_weight).collect(),
            round: job.round,
            submissions: submissions.clone(),
            blocks: blocks.clone(),
        };
        let call = client.call(holder, request, job.timeout);
        calls.push(call.map(move |result| {
            let part = result.map_err(|status| {
                tracing::warn!(%holder, cause = status.message(), "cannot fetch a share of a fold");
                FoldError::Holder(holder.principal)
            })?;
            Ok((holder.principal, part))
        }));
    }
    let parts: Vec<(_, Bytes)> = try_join_all(calls).await?;
    let byte_count = parts.iter().map(|(_, part)| part.len()).sum();
    run_computation(byte_count, move || {
        let mut sum = MaskedSum::new_range(&parameters, blocks.clone());
        for (holder, part) in parts {
            let part = MaskedSum::decode_range(&parameters, blocks.clone(), &part);
            sum.merge(&part.map_err(|_| FoldError::Holder(holder))?);
        }
        Ok(sum.encode().into())
    })
    .await
}
