//! Adds a range of this node's share of a fold.

use std::sync::Arc;

use bytes::Bytes;
use futures::FutureExt;
use proofgate_core::Principal;
use proofgate_transport::{Router, Status};
use tokio::sync::Semaphore;

use super::Ingest;
use crate::{
    failpoint,
    node::{run_blocking, to_retry},
    sums::{LocalHolder, Reducer, SourcedSums, SumRange, TiledSum, check_blocks},
};

struct ShareAdder {
    ingest: Arc<Ingest>,
    sourced_sums: SourcedSums,
    /// One for each core, and at least two. A hung read keeps its permit.
    threads: Arc<Semaphore>,
}

/// Adds the routes of a fold's adder, which is also a reducer.
pub(super) fn add_routes(router: Router, ingest: &Arc<Ingest>) -> Router {
    let core_count = std::thread::available_parallelism().map_or(1, usize::from);
    let adder = Arc::new(ShareAdder {
        ingest: ingest.clone(),
        sourced_sums: SourcedSums::new(ingest.node.sum_client.clone()),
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
        .route(&adder, |adder: Arc<ShareAdder>, _, request| {
            adder.sum_range(request)
        })
        .route(&reducer, Reducer::handle_reduce)
}

impl ShareAdder {
    /// Returns the encoded range, or the source that has failed.
    async fn sum_range(
        self: Arc<Self>,
        SumRange { job, blocks }: SumRange,
    ) -> Result<Result<Bytes, Principal>, Status> {
        failpoint::wait_while_armed("sum_requested").await;
        let (round, bodies) = (job.round, self.ingest.open_round(job.round).await?);
        let parameters = bodies.context.parameters;
        check_blocks(&parameters, &blocks)?;
        let sourced_sum = match job.sources.is_empty() {
            true => None,
            false => match self.sourced_sums.compute_sum(parameters, &job).await {
                Ok(sum) => Some(sum),
                failure => return Ok(failure),
            },
        };
        let permit = self.threads.clone().acquire_owned().await;
        let (sum, missing) = run_blocking(move || {
            let (_permit, mut sum) = (permit, TiledSum::new(parameters, blocks));
            if let Some(encoded) = sourced_sum {
                sum.add_encoded(&encoded);
            }
            let ids = job.shares.iter().flat_map(|(_, ids)| ids.iter().copied());
            let held = ids.filter(|id| !job.sources.contains_key(&id.bank));
            let missing = Vec::from_iter(held.filter(|&id| {
                failpoint::trigger("sum_read");
                let read_piece = |bytes| bodies.read_masked_update(id, bytes);
                sum.add_update(read_piece, job.get_multiplier(id.bank))
                    .is_none()
            }));
            (sum.encode(), missing)
        })
        .await;
        if missing.is_empty() {
            return Ok(Ok(failpoint::flip_bit("wrong_sum", sum).into()));
        }
        self.ingest.report_lost(round, &missing).await;
        let message = format!("this node lacks {} bodies", missing.len());
        Err(to_retry(message))
    }
}
