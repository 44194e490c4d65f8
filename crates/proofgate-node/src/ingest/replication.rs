//! Places the copies of a body on the least loaded nodes.

use std::{
    collections::HashMap,
    sync::{
        Arc,
        atomic::{AtomicU32, Ordering},
    },
    time::Duration,
};

use bytes::Bytes;
use parking_lot::Mutex;
use proofgate_core::{
    Header, Principal,
    state::{BodyReport, Holder},
};
use proofgate_proto::call_hedged;
use proofgate_transport::{Endpoint, Peer, Status, split_into_chunks};
use tokio::time::Instant;

use super::{Ingest, budget::CountGuard, store::RoundBodies};
use crate::{
    node::run_blocking,
    rpc::{RepairBody, StoreReplica},
};

const COPY_TIMEOUT: Duration = Duration::from_secs(60);
const MIN_HEDGE_DELAY: Duration = Duration::from_millis(250);
/// The first copies, before any has been timed, are expected to reach this many bytes per second.
const INITIAL_COPY_RATE: f64 = 10e6;

/// What this node has seen of its own copies.
#[derive(Default)]
pub(super) struct CopyStatistics {
    in_flight: Mutex<HashMap<Principal, Arc<AtomicU32>>>,
    /// A moving average of the time of a successful copy.
    mean_duration: Mutex<Duration>,
}

impl CopyStatistics {
    fn get_in_flight(&self, node: Principal) -> Arc<AtomicU32> {
        self.in_flight.lock().entry(node).or_default().clone()
    }

    /// A copy is hedged when it is slow compared with the others, so that saturation does not add load.
    fn get_hedge_delay(&self, length: usize) -> Duration {
        (MIN_HEDGE_DELAY + Duration::from_secs_f64(length as f64 / INITIAL_COPY_RATE))
            .max(*self.mean_duration.lock() * 3)
    }

    fn record_duration(&self, duration: Duration) {
        let mut mean = self.mean_duration.lock();
        *mean = (*mean * 7 + duration) / 8;
    }
}

impl Ingest {
    /// Makes a checked body durable here and on enough other nodes that, with those in `intact`,
    /// there are `f + 1` copies. Returns the new holders, this node first.
    pub(super) async fn store_copies(
        &self,
        bodies: &Arc<RoundBodies>,
        header: &Header,
        body: Bytes,
        intact: &[Principal],
    ) -> Result<Vec<Holder>, Status> {
        let (link_state, own) = (self.link.get_state(), self.node.principal);
        let view = &link_state.view;
        let is_drained = view
            .find_ingest(own)
            .is_some_and(|ingest| ingest.is_drained);
        let existing_count =
            intact.iter().filter(|&&node| node != own).count() + usize::from(!is_drained);
        let mut targets = view.list_upload_targets();
        targets.retain(|target| {
            target.endpoint.principal != own && !intact.contains(&target.endpoint.principal)
        });
        // The reported load is up to a heartbeat old; this node's own copies in flight are current.
        targets.sort_by_cached_key(|target| {
            target.upload_count
                + 4 * self
                    .copies
                    .get_in_flight(target.endpoint.principal)
                    .load(Ordering::Relaxed)
        });
        let attempts: Vec<_> = targets
            .iter()
            .map(|target| self.send_copy(&target.endpoint, header, &body))
            .collect();
        let copies = call_hedged(
            attempts,
            view.get_copy_count().saturating_sub(existing_count),
            self.copies.get_hedge_delay(body.len()),
        );
        let ((), others) = tokio::try_join!(bodies.store(header.clone(), body.clone()), copies)?;
        Ok([self.get_holder()].into_iter().chain(others).collect())
    }

    async fn send_copy(
        &self,
        target: &Endpoint,
        header: &Header,
        body: &Bytes,
    ) -> Result<Holder, Status> {
        let (_in_flight, start) = (
            CountGuard::new(&self.copies.get_in_flight(target.principal)),
            Instant::now(),
        );
        let copy = self.node.client.upload(
            target,
            StoreReplica(header.clone()),
            split_into_chunks(body.clone()),
            COPY_TIMEOUT,
        );
        // Whatever the other node answers, it is no fault of the bank that waits for this copy.
        let holder = copy.await.map_err(|status| {
            Status::unavailable(format!(
                "cannot copy the body to {target}: {}",
                status.message()
            ))
        })?;
        self.copies.record_duration(start.elapsed());
        Ok(holder)
    }
}

pub(super) async fn handle_repair(
    ingest: Arc<Ingest>,
    _: Peer,
    repair: RepairBody,
) -> Result<(), Status> {
    let bodies = ingest.open_round(repair.round).await?;
    let (source, id) = (bodies.clone(), repair.submission);
    let report = match run_blocking(move || source.read(id)).await {
        Some((header, body)) => BodyReport::Stored(
            ingest
                .store_copies(&bodies, &header, body, &repair.intact)
                .await?,
        ),
        None => BodyReport::Lost,
    };
    ingest.report_body(repair.round, id, report).await.map(drop)
}
