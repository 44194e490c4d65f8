//! Brings each body that the round still needs back to `f + 1` copies after a holder has restarted,
//! vanished or been drained.

use std::{convert::Infallible, sync::Arc, time::Duration};

use futures::{StreamExt, stream};
use proofgate_core::{
    Body,
    state::{Attempt, AttemptStatus},
};
use proofgate_transport::Endpoint;
use tokio::time::sleep;

use super::Leader;
use crate::{rpc::RepairBody, view::View};

const SCAN_INTERVAL: Duration = Duration::from_millis(300);
const REPAIR_TIMEOUT: Duration = Duration::from_secs(10);
/// Repairs yield to uploads: only this many bodies or bytes are in flight.
const MAX_CONCURRENT_REPAIRS: usize = 32;
const MAX_CONCURRENT_BYTES: usize = 32 << 20;
/// A scan is repeated after this many waves, so that repairs follow the latest view.
const WAVES_PER_SCAN: usize = 16;

impl Leader {
    pub(super) async fn repair_bodies(self: Arc<Self>) -> Infallible {
        loop {
            let (repairs, concurrency) = self.list_repairs().unwrap_or_default();
            let client = &self.coordinator.node.client;
            let calls: Vec<_> = repairs
                .iter()
                .map(|(source, request)| client.call(source, request.clone(), REPAIR_TIMEOUT))
                .collect();
            let results: Vec<_> = stream::iter(calls)
                .buffer_unordered(concurrency.max(1))
                .collect()
                .await;
            if results.len() < concurrency * WAVES_PER_SCAN || !results.iter().any(Result::is_ok) {
                sleep(SCAN_INTERVAL).await;
            }
        }
    }

    fn list_repairs(&self) -> Option<(Vec<(Endpoint, RepairBody)>, usize)> {
        let view = self.build_view();
        let state = self.coordinator.applied.read();
        let round = state.round.as_ref().filter(|round| round.is_deciding())?;
        let concurrency = (MAX_CONCURRENT_BYTES / Body::get_length(&round.to_context().parameters))
            .clamp(1, MAX_CONCURRENT_REPAIRS);
        let attempts = round
            .ledger
            .get_stored()
            .iter()
            .filter_map(|&id| round.ledger.find_attempt(id));
        let needed =
            attempts.filter(|attempt| !matches!(attempt.status, AttemptStatus::Refused(_)));
        let repairs = needed.filter_map(|attempt| plan_repair(&view, round.get_number(), attempt));
        Some((
            repairs.take(concurrency * WAVES_PER_SCAN).collect(),
            concurrency,
        ))
    }
}

fn plan_repair(view: &View, round: u64, attempt: &Attempt) -> Option<(Endpoint, RepairBody)> {
    let intact = attempt.holders.iter().filter(|holder| {
        let is_unchanged = view
            .find_ingest(holder.node)
            .is_none_or(|ingest| ingest.incarnation == holder.incarnation && !ingest.is_drained);
        is_unchanged && !view.is_abandoned(holder.node)
    });
    if intact.clone().count() >= view.get_copy_count() {
        return None;
    }
    let intact: Vec<_> = intact.map(|holder| holder.node).collect();
    // A restarted holder comes first: if its copy has survived, nothing crosses the network.
    let source = view
        .list_live_holders(&attempt.holders)
        .min_by_key(|holder| intact.contains(&holder.endpoint.principal))?;
    Some((
        source.endpoint.clone(),
        RepairBody {
            round,
            submission: attempt.id,
            intact,
        },
    ))
}
