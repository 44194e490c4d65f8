//! Fetches the sums of a fold's bodies, compares those of each pair of sites, and adds the base.

use std::{
    collections::{BTreeMap, BTreeSet},
    ops::Range,
    sync::{Arc, Weak},
    time::Duration,
};

use bytes::Bytes;
use futures::{FutureExt, StreamExt, TryStreamExt, future::try_join_all, stream};
use parking_lot::Mutex;
use proofgate_core::{
    BankId, Digest, NodeRegistry, Principal,
    folding::{ClassSum, FoldError, FoldWork, SiteShares},
    timeouts::SUM_WINDOW_BYTES,
};
use proofgate_proof::{MaskedSum, Multiplier, PackedTerm, Parameters, append_range, sum_terms};
use proofgate_transport::Endpoint;
use tokio::time::Instant;

use super::{
    messages::{BodySource, ComputeFold, FoldJob, ReduceRange},
    ranges::{RANGE_BYTES, count_bytes, list_terms, retry_once, split_blocks},
};
use crate::node::{Node, run_computation};

const MAX_CONCURRENT_RANGES: usize = SUM_WINDOW_BYTES / RANGE_BYTES.end;

/// The jobs of two sites, which add the same bodies.
type JobPair = [Arc<FoldJob>; 2];

/// Returns the sum with `index` in the blob of a fold. The weighted sum has index 0.
pub(crate) fn find_sum(parameters: &Parameters, blob: &Bytes, index: u32) -> Option<Bytes> {
    let mut sums = blob.chunks_exact(MaskedSum::get_encoded_len(parameters));
    Some(blob.slice_ref(sums.nth(index as usize)?))
}

/// The calls of one fold that await their answer.
#[derive(Default)]
pub(crate) struct OpenCalls(Mutex<Vec<Weak<(Principal, Instant)>>>);

impl OpenCalls {
    /// Lists a call to `node` until the result is dropped.
    fn start_call(&self, node: Principal) -> Arc<(Principal, Instant)> {
        let call = Arc::new((node, Instant::now()));
        self.0.lock().push(Arc::downgrade(&call));
        call
    }

    /// Lists the node of each call that has been open for `min_age`.
    pub fn list_nodes(&self, min_age: Duration) -> Vec<Principal> {
        let calls = self.0.lock();
        let old = (calls.iter().filter_map(Weak::upgrade)).filter(|it| it.1.elapsed() >= min_age);
        old.map(|call| call.0).collect()
    }
}

/// One fold on one coordinator.
pub(crate) struct FoldComputation<'a> {
    pub node: &'a Node,
    pub registry: &'a NodeRegistry,
    pub parameters: Parameters,
    pub request: &'a ComputeFold,
    pub work: &'a FoldWork,
    pub calls: &'a OpenCalls,
}

impl FoldComputation<'_> {
    /// Returns the blob of the fold. `base` is that of its base, and empty if there is none.
    pub async fn compute_blob(
        &self,
        base: impl Future<Output = Result<Bytes, FoldError>>,
    ) -> Result<Vec<u8>, FoldError> {
        let (base, weights) = (base.shared(), &self.work.weights);
        let load_term = async |(index, multiplier): (u32, Multiplier)| {
            let sum = find_sum(&self.parameters, &base.clone().await?, index);
            Ok((sum.ok_or(FoldError::BaseMissing)?, multiplier))
        };
        let corrections = weights.corrections.iter().map(|correction| {
            let multiplier =
                Multiplier::from_weight_change(correction.old_weight, correction.new_weight);
            (correction.base_index, multiplier)
        });
        let terms = (self.work.base.map(|_| (0, Multiplier::ONE)).into_iter()).chain(corrections);
        let terms = try_join_all(terms.map(load_term));
        let create_pair = |[first, second]: &[SiteShares; 2]| {
            Ok([self.create_job(first)?, self.create_job(second)?])
        };
        let pairs = (self.work.pairs.iter().map(create_pair)).collect::<Result<Vec<_>, _>>()?;
        let compute_class_sum = async |ClassSum { base_index, banks }: &ClassSum| {
            let terms = try_join_all(base_index.map(|index| load_term((index, Multiplier::ONE))));
            let class_pairs = Vec::from_iter(pairs.iter().filter_map(|it| select_banks(it, banks)));
            if !class_pairs.is_empty() {
                return self.compute_sum(&class_pairs, terms).await.map(Bytes::from);
            }
            let (unchanged, _) = terms.await?.pop().ok_or(FoldError::BaseMissing)?;
            Ok(unchanged)
        };
        let (mut blob, class_sums) = tokio::try_join!(
            self.compute_sum(&pairs, terms),
            try_join_all(weights.class_sums.iter().map(compute_class_sum))
        )?;
        blob.reserve_exact(class_sums.iter().map(Bytes::len).sum());
        (class_sums.iter()).for_each(|sum| blob.extend_from_slice(sum));
        Ok(blob)
    }

    fn create_job(&self, site: &SiteShares) -> Result<Arc<FoldJob>, FoldError> {
        let find_endpoint = |node: Principal| -> Result<Endpoint, FoldError> {
            let endpoint = self.request.nodes.iter().find(|it| it.principal == node);
            endpoint.cloned().ok_or(FoldError::Holder(node))
        };
        let shares =
            (site.shares.iter()).map(|(&node, ids)| Ok((find_endpoint(node)?, ids.clone())));
        let sources = site.sources.iter().map(|(&bank, &(holder, digest))| {
            let holder = find_endpoint(holder)?;
            Ok((bank, BodySource { holder, digest }))
        });
        let banks = site.shares.values().flatten().map(|id| id.bank);
        let weights = &self.work.weights.weights;
        Ok(Arc::new(FoldJob {
            round: self.request.round,
            nonce: self.request.nonce,
            shares: shares.collect::<Result<_, _>>()?,
            weights: (banks.filter_map(|bank| Some((bank, *weights.get(&bank)?)))).collect(),
            sources: sources.collect::<Result<_, _>>()?,
        }))
    }

    /// Returns the encoding of the bodies of `pairs`, of which there is one or more, plus multiples of the encoded
    /// sums in `base`.
    async fn compute_sum(
        &self,
        pairs: &[JobPair],
        base: impl Future<Output = Result<Vec<(Bytes, Multiplier)>, FoldError>>,
    ) -> Result<Vec<u8>, FoldError> {
        let (base, parameters) = (base.shared(), self.parameters);
        let reducer_count = pairs.iter().flatten().map(|job| job.shares.len()).max();
        let split = split_blocks(&parameters, reducer_count.unwrap_or(1));
        let ranges = Vec::from_iter(split.into_iter().enumerate().map(|(index, blocks)| {
            let parts = (pairs.iter()).map(|pair| self.fetch_part(pair, index, blocks.clone()));
            let (parts, base) = (try_join_all(parts), base.clone());
            async move {
                let (parts, base) = tokio::try_join!(parts, base)?;
                run_computation(count_bytes(&parts), move || {
                    let mut terms = list_terms(&parts);
                    terms.extend(base.iter().map(|(sum, multiplier)| {
                        PackedTerm::from_sum(&parameters, sum, blocks.clone(), *multiplier)
                    }));
                    sum_terms(&parameters, blocks, terms).map_err(|index| {
                        (parts.get(index))
                            .map_or(FoldError::BaseMissing, |it| FoldError::Holder(it.0))
                    })
                })
                .await
            }
        }));
        let ranges = stream::iter(ranges).buffered(MAX_CONCURRENT_RANGES.div_ceil(pairs.len()));
        let encoded = Vec::with_capacity(MaskedSum::get_encoded_len(&parameters));
        let append = async |mut encoded: Vec<u8>, range: Vec<u8>| {
            append_range(&mut encoded, &range);
            Ok(encoded)
        };
        ranges.try_fold(encoded, append).await
    }

    /// Returns the range with `index` from one site of `pair`, with its sender, if the other site's has the same hash.
    async fn fetch_part(
        &self,
        pair: &JobPair,
        index: usize,
        blocks: Range<usize>,
    ) -> Result<(Principal, Bytes), FoldError> {
        let get_site = |node| self.registry.get_site(node);
        let own_site = get_site(self.node.principal);
        let own_index =
            (pair.iter()).position(|job| get_site(job.shares[0].0.principal) == own_site);
        let sender_index = own_index.unwrap_or((index + self.node.principal.id as usize) % 2);
        let ((sender, part), (checker, hash)) = tokio::try_join!(
            self.call_reducer(&pair[sender_index], (index, blocks.clone()), false),
            self.call_reducer(&pair[1 - sender_index], (index, blocks), true)
        )?;
        let hashed = part.clone();
        if run_computation(part.len(), move || Digest::compute(&hashed))
            .await
            .0[..]
            == hash
        {
            return Ok((sender, part));
        }
        let (first, second) = (sender.min(checker), sender.max(checker));
        let sites = [first, second].map(|it| get_site(it).expect("the plan has been checked"));
        let message = format!(
            "{}: {first} at site {} and {second} at site {} have returned different sums of the same bodies",
            self.request.round, sites[0], sites[1]
        );
        self.node.monitor.raise_alarm("sum_disagreement", message);
        Err(FoldError::Mismatch(first, second))
    }

    /// No call has a timeout. The leader learns of a late one, and starts another fold beside this one.
    async fn call_reducer(
        &self,
        job: &Arc<FoldJob>,
        (index, blocks): (usize, Range<usize>),
        is_hashed: bool,
    ) -> Result<(Principal, Bytes), FoldError> {
        let (reducer, _) = &job.shares[index % job.shares.len()];
        let _call = self.calls.start_call(reducer.principal);
        let request = ReduceRange {
            job: job.clone(),
            blocks,
            is_hashed,
        };
        let response =
            retry_once(|| (self.node.sum_client).call(reducer, request.clone(), Duration::MAX));
        (response.await.unwrap_or(Err(reducer.principal)))
            .map(|bytes| (reducer.principal, bytes))
            .map_err(|accused| match job.has_source(accused) {
                true => FoldError::Unreadable(accused),
                false => FoldError::Holder(job.assign_blame(reducer.principal, accused)),
            })
    }
}

/// Returns the jobs that add the bodies of `banks` in `pair` without weights, if it has any.
fn select_banks(pair: &JobPair, banks: &BTreeSet<BankId>) -> Option<JobPair> {
    let selected = pair.each_ref().map(|job| {
        let mut shares = job.shares.clone();
        for (_, ids) in &mut shares {
            ids.retain(|id| banks.contains(&id.bank));
        }
        shares.retain(|(_, ids)| !ids.is_empty());
        Arc::new(FoldJob {
            weights: BTreeMap::new(),
            ..job.select_shares(shares)
        })
    });
    (!selected[0].shares.is_empty()).then_some(selected)
}
