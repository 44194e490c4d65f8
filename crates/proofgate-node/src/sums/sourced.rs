//! Adds the bodies that this node does not hold. The commitments authenticate them, so their holder need not be honest.

use std::{sync::Arc, time::Duration};

use bytes::Bytes;
use futures::{StreamExt, TryStreamExt, stream};
use proofgate_core::{Body, Digest, RoundId, SubmissionId, protobuf::Message};
use proofgate_proof::{MaskedSum, Parameters};
use proofgate_transport::{Client, Status};

use super::{
    BodySource, FoldJob,
    shared_work::{PartResult, SharedWork},
};
use crate::{node::run_computation, rpc::ReadBody, schema};

/// The bodies in memory at once, and the ranges of each that are requested at once.
const CONCURRENT_READ_COUNT: usize = 4;
/// A coordinator requests the later ranges of a large sum only once the slowest adder has returned the first ones.
const IDLE_TIMEOUT: Duration = Duration::from_secs(30);
const MAX_SUM_COUNT: usize = 8;

pub(crate) struct SourcedSums {
    client: Client,
    sums: SharedWork,
}

impl SourcedSums {
    pub fn new(client: Client) -> Self {
        Self {
            client,
            sums: SharedWork::new(IDLE_TIMEOUT, MAX_SUM_COUNT),
        }
    }

    /// Returns the encoded sum of the bodies of `job` that have a source. All ranges of a job share one pass.
    pub async fn compute_sum(&self, parameters: Parameters, job: &Arc<FoldJob>) -> PartResult {
        let key = Digest::compute(&schema::FoldJob::encode_value(job));
        let work = add_bodies(self.client.clone(), parameters, job.clone());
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
        client.call(&source.holder, request, Duration::MAX)
    });
    let ranges: Vec<Bytes> = calls.buffered(CONCURRENT_READ_COUNT).try_collect().await?;
    let expected = source.digest;
    run_computation(bytes.len(), move || {
        let update = ranges.concat();
        (Digest::compute(&update) == expected)
            .then_some(update)
            .ok_or_else(|| Status::data_loss("the masked update is not the committed one"))
    })
    .await
}
