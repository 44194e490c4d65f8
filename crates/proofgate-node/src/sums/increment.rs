//! Fetches the sum of a fold's bodies from the reducers, and adds the previous fold.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

use bytes::Bytes;
use futures::{FutureExt, StreamExt, TryFutureExt, future::try_join_all, stream};
use proofgate_core::{
    BankId,
    closing::{ClassSum, FoldError},
    timeouts::SUM_WINDOW_BYTES,
};
use proofgate_proof::{MaskedSum, Multiplier, Parameters};
use proofgate_transport::Client;

use super::{
    messages::{FoldJob, ReduceRange, StoreFold},
    ranges::{RANGE_BYTES, add_parts, count_bytes, select_error, split_blocks},
};
use crate::node::run_computation;

const MAX_CONCURRENT_RANGES: usize = SUM_WINDOW_BYTES / RANGE_BYTES.end;

/// Returns the sum with `index` in the blob of a fold. The weighted sum has index 0.
pub(crate) fn find_sum(parameters: &Parameters, blob: &Bytes, index: u32) -> Option<Bytes> {
    let mut sums = blob.chunks_exact(MaskedSum::get_encoded_len(parameters));
    Some(blob.slice_ref(sums.nth(index as usize)?))
}

/// Returns the blob of the fold of `request`, whose job has a share or more. `base` is the blob of the
/// previous fold, and empty if there is none.
pub(crate) async fn compute_fold(
    client: &Client,
    parameters: Parameters,
    request: &StoreFold,
    base: impl Future<Output = Result<Bytes, FoldError>>,
) -> Result<Vec<u8>, FoldError> {
    let base = base.shared();
    let split_job = |job: Arc<FoldJob>| match request.is_direct {
        true => Vec::from_iter(
            job.shares
                .iter()
                .map(|share| Arc::new(job.select_share(share))),
        ),
        false => vec![job],
    };
    let load_term = async |(index, multiplier): (u32, Multiplier)| {
        let sum = find_sum(&parameters, &base.clone().await?, index);
        Ok((sum.ok_or(FoldError::BaseMissing)?, multiplier))
    };
    let corrections = request.corrections.iter().map(|correction| {
        let multiplier =
            Multiplier::from_weight_change(correction.old_weight, correction.new_weight);
        (correction.base_index, multiplier)
    });
    let terms = (request.base.map(|_| (0, Multiplier::ONE)).into_iter()).chain(corrections);
    let terms = try_join_all(terms.map(load_term));
    let compute_class_sum = async |ClassSum { base_index, banks }: &ClassSum| {
        let terms = try_join_all(base_index.map(|index| load_term((index, Multiplier::ONE))));
        let job = select_banks(&request.job, banks);
        if !job.shares.is_empty() {
            return compute_sum(client, parameters, &split_job(job.into()), terms)
                .await
                .map(Bytes::from);
        }
        let (unchanged, _) = terms.await?.pop().ok_or(FoldError::BaseMissing)?;
        Ok(unchanged)
    };
    let jobs = split_job(request.job.clone());
    let (mut blob, class_sums) = tokio::try_join!(
        compute_sum(client, parameters, &jobs, terms),
        try_join_all(request.class_sums.iter().map(compute_class_sum))
    )?;
    blob.reserve_exact(class_sums.iter().map(Bytes::len).sum());
    class_sums
        .iter()
        .for_each(|sum| blob.extend_from_slice(sum));
    Ok(blob)
}

/// Returns the job that adds the bodies of `banks` in `job`, without weights.
fn select_banks(job: &FoldJob, banks: &BTreeSet<BankId>) -> FoldJob {
    let shares = job.shares.iter().filter_map(|(holder, submissions)| {
        let selected = Vec::from_iter(
            submissions
                .iter()
                .copied()
                .filter(|id| banks.contains(&id.bank)),
        );
        (!selected.is_empty()).then(|| (holder.clone(), selected))
    });
    FoldJob {
        shares: shares.collect(),
        weights: BTreeMap::new(),
        ..*job
    }
}

/// Returns the encoding of the bodies of `jobs`, each of which has a share or more, plus multiples of
/// the encoded sums in `base`. Only the ranges in flight are held unpacked.
async fn compute_sum(
    client: &Client,
    parameters: Parameters,
    jobs: &[Arc<FoldJob>],
    base: impl Future<Output = Result<Vec<(Bytes, Multiplier)>, FoldError>>,
) -> Result<Vec<u8>, FoldError> {
    let base = base.shared();
    let mut calls = Vec::new();
    let split = split_blocks(&parameters, jobs[0].shares.len());
    for (index, blocks) in split.into_iter().enumerate() {
        let mut fetches = Vec::new();
        for job in jobs {
            let (reducer, _) = &job.shares[index % job.shares.len()];
            let error = FoldError::Holder(reducer.principal);
            // A reducer outlasts the timeout of other holders, so that it can name the one that failed.
            let timeout = match job.shares.len() {
                1 => job.timeout,
                _ => job.timeout * 3 / 2,
            };
            let (job, blocks) = (job.clone(), blocks.clone());
            let response = client.call(reducer, ReduceRange { job, blocks }, timeout);
            let part = response.unwrap_or_else(move |_| Err(error));
            fetches.push(part.map_ok(move |part| (reducer.principal, part)));
        }
        let base = base.clone();
        calls.push(async move {
            let (parts, base) = tokio::join!(try_join_all(fetches), base);
            let (base, parts) = (base?, parts?);
            run_computation(count_bytes(&parts), move || {
                let mut sum = add_parts(&parameters, blocks, &parts)?;
                let merged = (base.iter())
                    .try_for_each(|(term, multiplier)| sum.merge_encoded(term, *multiplier));
                merged.map(|()| sum).or(Err(FoldError::BaseMissing))
            })
            .await
        });
    }
    let window_length = MAX_CONCURRENT_RANGES.div_ceil(jobs.len());
    let mut ranges = stream::iter(calls).buffered(window_length);
    let mut encoded = Vec::with_capacity(MaskedSum::get_encoded_len(&parameters));
    let (mut errors, mut count_since_error) = (Vec::new(), 0);
    // The ranges of one window show which holder has failed, so the later ones are not awaited.
    while let Some(range) = ranges.next().await
        && count_since_error < window_length
    {
        match range {
            Ok(sum) => sum.extend_encoding(&mut encoded),
            Err(error) => errors.push(error),
        }
        count_since_error += usize::from(!errors.is_empty());
    }
    select_error(errors).map_or(Ok(encoded), Err)
}
