//! Fetches the sum of a fold's bodies from the reducers, and adds the previous fold.

use std::sync::Arc;

use bytes::Bytes;
use futures::{FutureExt, StreamExt, stream};
use proofgate_core::closing::FoldError;
use proofgate_proof::{MaskedSum, Parameters};
use proofgate_transport::Client;

use super::{FoldJob, ReduceRange, select_error, split_blocks};
use crate::node::run_computation;

const MAX_CONCURRENT_RANGES: usize = 32;

/// Returns the encoding of the encoded sum `base` plus the bodies of `job`, which has a share or more.
/// Only the ranges in flight are held unpacked.
pub(crate) async fn compute_fold(
    client: &Client,
    parameters: Parameters,
    job: &Arc<FoldJob>,
    base: impl Future<Output = Result<Option<Bytes>, FoldError>>,
) -> Result<Vec<u8>, FoldError> {
    let base = base.shared();
    let reducers = job.shares.iter().map(|(holder, _)| holder).cycle();
    let mut calls = Vec::new();
    for (blocks, reducer) in split_blocks(&parameters, job.shares.len())
        .into_iter()
        .zip(reducers)
    {
        let base = base.clone();
        calls.push(async move {
            let request = ReduceRange {
                job: job.clone(),
                blocks: blocks.clone(),
            };
            let error = FoldError::Holder(reducer.principal);
            // The reducer outlasts its holders' timeout, so that it can name the one that failed.
            let response = client.call(reducer, request, job.timeout * 3 / 2);
            let (bytes, base) = tokio::join!(response, base);
            let (base, bytes) = (base?, bytes.unwrap_or(Err(error))?);
            run_computation(bytes.len(), move || {
                let mut sum =
                    MaskedSum::decode_range(&parameters, blocks, &bytes).or(Err(error))?;
                let merged = base.map_or(Ok(()), |base| sum.merge_encoded(&base));
                merged.map(|()| sum).or(Err(FoldError::BaseMissing))
            })
            .await
        });
    }
    let mut ranges = stream::iter(calls).buffered(MAX_CONCURRENT_RANGES);
    let mut encoded = Vec::with_capacity(1 + parameters.get_masked_update_len());
    let (mut errors, mut count_since_error) = (Vec::new(), 0);
    // The ranges of one window show which holder has failed, so the later ones are not awaited.
    while let Some(range) = ranges.next().await
        && count_since_error < MAX_CONCURRENT_RANGES
    {
        match range {
            Ok(sum) => sum.extend_encoding(&mut encoded),
            Err(error) => errors.push(error),
        }
        count_since_error += usize::from(!errors.is_empty());
    }
    select_error(errors).map_or(Ok(encoded), Err)
}
