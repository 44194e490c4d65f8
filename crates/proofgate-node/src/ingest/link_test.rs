//! Measures the links to this node's first partners when a burst of large bodies begins.
//!
//! A slow upload may be its bank's fault, and copies follow their upload. Without a test transfer, a thin link
//! would show only once a fast node copies a body to it, and several banks would have waited by then.

use std::{convert::Infallible, pin::pin, sync::Arc};

use bytes::Bytes;
use futures::{future::join_all, stream};
use proofgate_core::{
    Body,
    timeouts::{HEARTBEAT_INTERVAL, NODE_DOWN_TIMEOUT},
};
use proofgate_proto::{
    MIB,
    link_probe::{MAX_PROBE_BYTES, MAX_PROBE_DURATION, PROBE_CHUNK, ProbeUpload},
};
use proofgate_transport::{Client, Endpoint, Status};
use tokio::time::{Instant, sleep, timeout};

use super::Ingest;
use crate::leader_connection::ReceivedView;

/// A shorter body crosses any usable link within the delay that makes a node slow.
const MIN_BODY_BYTES: usize = MIB;
/// With two late transfers, the sender is the slow end.
const TESTED_PARTNER_COUNT: usize = 2;
/// TCP's slow start takes this many round trips for [`MAX_PROBE_BYTES`].
const SLOW_START_ROUND_TRIP_COUNT: u32 = 10;

/// Returns the length of a test transfer, if large bodies are arriving or are due.
fn find_test_length(state: &ReceivedView) -> Option<usize> {
    let open = state.rounds.values().filter(|it| it.remaining_ms > 0);
    let body_length = (open.map(|round| Body::get_length(&round.context.parameters))).max()?;
    let is_due = !state.view.is_quiet;
    (is_due && body_length >= MIN_BODY_BYTES).then(|| body_length.min(MAX_PROBE_BYTES as usize))
}

impl Ingest {
    pub(super) async fn test_links(self: Arc<Self>) -> Infallible {
        let mut states = self.leader_connection.subscribe();
        loop {
            (states.changed().await).expect("the connection holds the sender");
            let state = states.borrow_and_update().clone();
            let Some(length) = find_test_length(&state).filter(|_| self.takes_bodies()) else {
                continue;
            };
            let (view, own) = (&state.view, self.node.principal);
            let successors = view.to_placement().list_successors(own).into_iter();
            let tests = successors
                .filter(|&node| view.registry.count_sites([own, node]) == 2)
                .take(TESTED_PARTNER_COUNT)
                .filter(|&node| self.partners.state.lock().get_delay(node).is_none())
                .filter_map(|node| view.find_endpoint(node))
                .map(|partner| self.test_link(partner, length));
            if join_all(tests).await.iter().any(Result::is_err) {
                sleep(NODE_DOWN_TIMEOUT).await;
            }
        }
    }

    /// Sends `length` bytes to `partner`, and keeps its delay up to date meanwhile.
    async fn test_link(&self, partner: Endpoint, length: usize) -> Result<(), Status> {
        // A new connection shows that the partner is up, and no other call waits behind the transfer.
        let client = Client::new(&self.node.identity, self.node.config.proxy.as_ref());
        client.connect(&partner, NODE_DOWN_TIMEOUT).await?;
        let timeouts = self.leader_connection.get_state().view.get_timeouts();
        let round_trip = client.get_round_trip(&partner).max(timeouts.round_trip);
        let expected_end = Instant::now() + round_trip * SLOW_START_ROUND_TRIP_COUNT;
        let chunks =
            std::iter::repeat_n(Bytes::from_static(&PROBE_CHUNK), length / PROBE_CHUNK.len());
        let mut transfer = pin!(client.upload(
            &partner,
            ProbeUpload,
            stream::iter(chunks),
            MAX_PROBE_DURATION
        ));
        loop {
            let result = timeout(HEARTBEAT_INTERVAL / 2, &mut transfer).await;
            let (delay, now) = (expected_end.elapsed(), Instant::now().into());
            (self.partners.state.lock()).record_delay(partner.principal, delay, true, now);
            if let Ok(result) = result {
                client.disconnect();
                return result.map(drop);
            }
        }
    }
}
