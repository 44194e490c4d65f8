//! Fetches the sum of a fold's bodies from the reducers.

use std::sync::Arc;

use futures::{StreamExt, stream};
use proofgate_core::closing::FoldError;
use proofgate_proof::{MaskedSum, Parameters};
use proofgate_transport::Client;

use super::{FoldJob, ReduceRange, select_error, split_blocks};
use crate::node::run_computation;

const MAX_CONCURRENT_RANGES: usize = 32;

/// Returns the sum of the bodies of `job`, as one part for each range. `job` has a share or more.
pub(crate) async fn fetch_increment(
    client: &Client,
    parameters: Parameters,
    job: &Arc<FoldJob>,
) -> Result<Vec<MaskedSum>, FoldError> {
    let reducers = job.shares.iter().map(|(holder, _)| holder).cycle();
    let mut calls = Vec::new();
    for (blocks, reducer) in split_blocks(&parameters, job.shares.len())
        .into_iter()
        .zip(reducers)
    {
        calls.push(async move {
            let request = ReduceRange {
                job: job.clone(),
                blocks: blocks.clone(),
            };
            let error = FoldError::Holder(reducer.principal);
            // The reducer outlasts its holders' timeout, so that it can name the one that failed.
            let response = client.call(reducer, request, job.timeout * 3 / 2).await;
            let bytes = response.unwrap_or(Err(error))?;
            let length = bytes.len();
            let decode = move || MaskedSum::decode_range(&parameters, blocks, &bytes);
            run_computation(length, decode).await.map_err(|_| error)
        });
    }
    let results: Vec<_> = stream::iter(calls)
        .buffer_unordered(MAX_CONCURRENT_RANGES)
        .collect()
        .await;
    let errors = results.iter().filter_map(|result| result.as_ref().err());
    match select_error(errors.copied()) {
        Some(error) => Err(error),
        None => Ok(results.into_iter().flatten().collect()),
    }
}
