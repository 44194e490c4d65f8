//! Adds a range of this node's share of a fold.

use std::{ops::Range, sync::Arc};

use bytes::Bytes;
use futures::FutureExt;
use proofgate_core::{Principal, SubmissionId};
use proofgate_dataplane::body::RoundBodies;
use proofgate_proof::{Multiplier, PackedTerm, sum_terms};
use proofgate_transport::{DownloadChunks, Peer, Router, Status};
use tokio::sync::Semaphore;

use super::Ingest;
use crate::{
    failpoint,
    node::{run_blocking, to_retry},
    sums::{FoldJob, LocalHolder, RangeBudget, Reducer, SourcedSums, SumRange, check_blocks},
};

/// The bodies of one pass. The ranges of those that were spilled are in memory at once.
const MAX_TERM_COUNT: usize = 32;

struct ShareAdder {
    ingest: Arc<Ingest>,
    sourced_sums: SourcedSums,
    budget: RangeBudget,
    /// One for each core, and at least two. A hung read keeps its permit.
    threads: Arc<Semaphore>,
}

/// Adds the routes of a fold's adder, which is also a reducer.
pub(super) fn add_routes(router: Router, ingest: &Arc<Ingest>) -> Router {
    let core_count = std::thread::available_parallelism().map_or(1, usize::from);
    let adder = Arc::new(ShareAdder {
        ingest: ingest.clone(),
        sourced_sums: SourcedSums::new(ingest.node.sum_client.clone()),
        budget: RangeBudget::new(),
        threads: Semaphore::new(core_count.max(2)).into(),
    });
    let local_adder = adder.clone();
    let local_holder: LocalHolder =
        Box::new(move |request| local_adder.clone().sum_range(request).boxed());
    let reducer = Reducer::new(
        ingest.node.clone(),
        ingest.leader_connection.clone(),
        local_holder,
    );
    router
        .route_download(&adder, ShareAdder::handle_sum)
        .route_download(&reducer, Reducer::handle_reduce)
}

impl ShareAdder {
    async fn handle_sum(
        self: Arc<Self>,
        peer: Peer,
        request: SumRange,
    ) -> Result<(Result<Bytes, Principal>, DownloadChunks), Status> {
        let bodies = self.ingest.open_round(request.job.round).await?;
        let parameters = bodies.context.parameters;
        check_blocks(&parameters, &request.blocks)?;
        let byte_count = parameters.get_packed_range(request.blocks.clone()).len();
        let reservation = self
            .budget
            .reserve_bytes(peer.principal, byte_count)
            .await?;
        Ok((self.sum_range(request).await?, reservation))
    }

    /// Returns the encoded range, or the source that has failed.
    async fn sum_range(
        self: Arc<Self>,
        SumRange { job, blocks }: SumRange,
    ) -> Result<Result<Bytes, Principal>, Status> {
        failpoint::wait_while_armed("sum_requested").await;
        let (round, bodies) = (job.round, self.ingest.open_round(job.round).await?);
        let parameters = bodies.context.parameters;
        check_blocks(&parameters, &blocks)?;
        let sourced_range = match job.sources.is_empty() {
            true => None,
            false => match self.sourced_sums.compute_sum(parameters, &job).await {
                // The request is charged for one range, so it must not retain the whole sum while it waits for a thread.
                Ok(sum) => {
                    let packed = &sum[sum.len() - parameters.get_masked_update_len()..];
                    Some(packed[parameters.get_packed_range(blocks.clone())].to_vec())
                }
                failure => return Ok(failure),
            },
        };
        let permit = self.threads.clone().acquire_owned().await;
        let sum = run_blocking(move || {
            let _permit = permit;
            add_share(&bodies, &job, blocks, sourced_range)
        });
        match sum.await {
            Ok(sum) => Ok(Ok(failpoint::flip_bit("wrong_sum", sum).into())),
            Err(missing) => {
                self.ingest.report_lost(round, &missing).await;
                Err(to_retry(format!(
                    "this node lacks {} bodies",
                    missing.len()
                )))
            }
        }
    }
}

/// Returns the encoding of the packed `sourced_range` plus `blocks` of the other bodies of `job`, or those that are missing or malformed.
fn add_share(
    bodies: &RoundBodies,
    job: &FoldJob,
    blocks: Range<usize>,
    sourced_range: Option<Vec<u8>>,
) -> Result<Vec<u8>, Vec<SubmissionId>> {
    let parameters = &bodies.context.parameters;
    let ids = job.shares.iter().flat_map(|(_, ids)| ids.iter().copied());
    let mut updates = (ids.filter(|id| !job.sources.contains_key(&id.bank))).map(|id| {
        failpoint::trigger("sum_read");
        let bytes = parameters.get_packed_range(blocks.clone());
        (id, bodies.read_masked_update(id, bytes))
    });
    let mut sum: Option<Vec<u8>> = None;
    loop {
        let batch = Vec::from_iter(updates.by_ref().take(MAX_TERM_COUNT));
        let mut terms = Vec::from_iter(batch.iter().map(|(id, pieces)| {
            let pieces = pieces.iter().flatten().map(|piece| &piece[..]);
            PackedTerm::from_update(pieces, job.get_multiplier(id.bank))
        }));
        terms.extend(match &sum {
            Some(earlier) => Some(PackedTerm::from_range(earlier)),
            None => (sourced_range.as_deref())
                .map(|packed| PackedTerm::from_update([packed], Multiplier::ONE)),
        });
        match sum_terms(parameters, blocks.clone(), terms) {
            Ok(total) if batch.len() < MAX_TERM_COUNT => return Ok(total),
            Ok(total) => sum = Some(total),
            // This node has encoded the last term, so the index is that of a body.
            Err(index) => {
                let (failed, later) = (batch[index].0, batch.into_iter().skip(index + 1));
                let missing = (later.chain(updates)).filter(|(_, pieces)| pieces.is_none());
                return Err(Vec::from_iter(missing.map(|(id, _)| id).chain([failed])));
            }
        }
    }
}
