//! Adds a range of the masked updates that this node holds, for a fold.

use std::sync::Arc;

use bytes::Bytes;
use proofgate_proof::{MaskedSum, Multiplier};
use proofgate_transport::{Peer, Status};

use super::Ingest;
use crate::{
    failpoint,
    node::{run_blocking, to_retry},
    sums::{SumRange, check_blocks},
};

pub(super) async fn handle_sum(
    ingest: Arc<Ingest>,
    _: Peer,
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
    let (sum, missing) = run_blocking(move || {
        let byte_range = parameters.get_packed_range(blocks.clone());
        let (mut sum, mut missing) = (MaskedSum::new_range(&parameters, blocks), submissions);
        missing.retain(|&id| {
            let update = bodies.read_masked_update(id, byte_range.clone());
            let multiplier = Multiplier::from_weight(weights.get(&id.bank).copied().unwrap_or(1));
            update.is_none_or(|update| sum.add_multiple(&update, multiplier).is_err())
        });
        (sum.encode(), missing)
    })
    .await;
    if missing.is_empty() {
        return Ok(failpoint::flip_bit("wrong_sum", sum).into());
    }
    ingest.report_lost(round, &missing).await;
    Err(to_retry(format!(
        "this node lacks {} bodies",
        missing.len()
    )))
}
