//! Adds the bodies that this node does not hold. The commitments authenticate them, so their holder need not be honest.

use std::sync::Arc;

use bytes::Bytes;
use futures::{StreamExt, TryStreamExt, stream};
use proofgate_core::{
    Body, Digest, RoundId, SubmissionId, protobuf::Message, timeouts::CALL_TIMEOUT,
};
use proofgate_proof::{MaskedSum, Parameters};
use proofgate_transport::{Client, Status};
use tokio::sync::Semaphore;

use super::{
    BodySource, FoldJob,
    ranges::retry_once,
    shared_work::{PartResult, SharedWork},
};
use crate::{node::run_computation, rpc::ReadBody, schema};

/// The bodies in memory at once, and the ranges of each that are requested at once.
const CONCURRENT_READ_COUNT: usize = 4;
/// The memory of the sums in progress, and that of the finished ones. A single sum may exceed it.
const MEMORY_LIMIT_BYTES: usize = 256 << 20;

pub(crate) struct SourcedSums {
    client: Client,
    sums: SharedWork,
    /// One permit for each byte.
    memory: Arc<Semaphore>,
}

impl SourcedSums {
    pub fn new(client: Client) -> Self {
        Self {
            client,
            sums: SharedWork::new(MEMORY_LIMIT_BYTES),
            memory: Semaphore::new(MEMORY_LIMIT_BYTES).into(),
        }
    }

    /// Returns the encoded sum of the bodies of `job` that have a source. All ranges of a job share one pass.
    pub async fn compute_sum(&self, parameters: Parameters, job: &Arc<FoldJob>) -> PartResult {
        let key = Digest::compute(&schema::FoldJob::encode_value(job));
        // Each read holds one update, and the sum and its encoding take about three.
        let update_count = job.sources.len().min(CONCURRENT_READ_COUNT) + 3;
        let byte_count = update_count * parameters.get_masked_update_len();
        let permits =
            (self.memory.clone()).acquire_many_owned(byte_count.min(MEMORY_LIMIT_BYTES) as u32);
        let sum = add_bodies(self.client.clone(), parameters, job.clone());
        let work = async move {
            let _permits = permits.await;
            sum.await
        };
        self.sums.join_work(key, work).await
    }
}

async fn add_bodies(client: Client, parameters: Parameters, job: Arc<FoldJob>) -> PartResult {
    let ids = job.shares.iter().flat_map(|(_, ids)| ids);
    let reads = Vec::from_iter(ids.filter_map(|&id| {
        let (source, client) = (job.sources.get(&id.bank)?, &client);
        let (round, multiplier) = (job.round, job.get_multiplier(id.bank));
        Some(async move {
            let holder = source.holder.principal;
            let update = read_masked_update(client, parameters, (round, id), source).await;
            let update = update.map_err(|status| {
                tracing::warn!(%holder, cause = status.message(), "cannot read a body for a fold");
                holder
            })?;
            Ok((update, multiplier, holder))
        })
    }));
    let add_update = |mut sum: MaskedSum, (update, multiplier, holder): (Vec<u8>, _, _)| {
        run_computation(update.len(), move || {
            (sum.add_multiple(&update, multiplier)).map_or(Err(holder), |()| Ok(sum))
        })
    };
    let updates = stream::iter(reads).buffer_unordered(CONCURRENT_READ_COUNT);
    let sum = (updates.try_fold(MaskedSum::new(&parameters), add_update)).await?;
    let length = parameters.get_masked_update_len();
    Ok(run_computation(length, move || Bytes::from(sum.encode())).await)
}

/// Fails if the holder sends nothing for `CALL_TIMEOUT`.
async fn read_masked_update(
    client: &Client,
    parameters: Parameters,
    (round, submission): (RoundId, SubmissionId),
    source: &BodySource,
) -> Result<Vec<u8>, Status> {
    let bytes = Body::get_proof_end(&parameters)..Body::get_length(&parameters);
    let calls = stream::iter(bytes.clone().step_by(ReadBody::RANGE_BYTES)).map(|offset| {
        let request = ReadBody {
            round,
            submission,
            offset: offset as u64,
        };
        retry_once(move || client.call_bulk(&source.holder, request.clone(), CALL_TIMEOUT))
    });
    let append = async |mut update: Vec<u8>, range: Bytes| {
        update.extend_from_slice(&range);
        Ok(update)
    };
    let update = Vec::with_capacity(bytes.len());
    let update = (calls
        .buffered(CONCURRENT_READ_COUNT)
        .try_fold(update, append))
    .await?;
    let expected = source.digest;
    run_computation(bytes.len(), move || {
        (Digest::compute(&update) == expected)
            .then_some(update)
            .ok_or_else(|| Status::data_loss("the masked update is not the committed one"))
    })
    .await
}
