//! Adds a range of the masked updates that this node holds, for a fold.

use std::sync::Arc;

use bytes::Bytes;
use futures::FutureExt;
use proofgate_proof::{MaskedSum, Multiplier};
use proofgate_transport::{Router, Status};

use super::{Ingest, read_monitor::ReadMonitor};
use crate::{
    failpoint,
    node::{run_blocking, to_retry},
    sums::{LocalHolder, Reducer, SumRange, check_blocks},
};

/// Adds the routes of a fold's holder, which is also a reducer.
pub(super) fn add_routes(router: Router, ingest: &Arc<Ingest>) -> Router {
    let holder = ingest.clone();
    let local_holder: LocalHolder =
        Box::new(move |request| sum_range(holder.clone(), request).boxed());
    let reducer = Reducer::new(
        ingest.node.clone(),
        ingest.leader_connection.clone(),
        local_holder,
    );
    router
        .route(ingest, |ingest, _, request| sum_range(ingest, request))
        .route(&reducer, Reducer::handle_reduce)
}

async fn sum_range(
    ingest: Arc<Ingest>,
    SumRange {
        round,
        submissions,
        weights,
        blocks,
    }: SumRange,
) -> Result<Bytes, Status> {
    failpoint::wait_while_armed("sum_requested").await;
    let bodies = ingest.open_round(round).await?;
    let parameters = bodies.context.parameters;
    check_blocks(&parameters, &blocks)?;
    let monitor = ReadMonitor::new(round, ingest.longest_read.clone());
    let recorder = monitor.clone();
    let reads = run_blocking(move || {
        let byte_range = parameters.get_packed_range(blocks.clone());
        let (mut sum, mut missing) = (MaskedSum::new_range(&parameters, blocks), submissions);
        missing.retain(|&id| {
            failpoint::trigger("sum_read");
            let update = bodies.read_masked_update(id, byte_range.clone());
            recorder.record_read();
            let multiplier = Multiplier::from_weight(weights.get(&id.bank).copied().unwrap_or(1));
            update.is_none_or(|update| sum.add_multiple(&update, multiplier).is_err())
        });
        (sum.encode(), missing)
    });
    let (sum, missing) = monitor.wait_for_reads(reads).await?;
    if missing.is_empty() {
        return Ok(failpoint::flip_bit("wrong_sum", sum).into());
    }
    ingest.report_lost(round, &missing).await;
    Err(to_retry(format!(
        "this node lacks {} bodies",
        missing.len()
    )))
}
