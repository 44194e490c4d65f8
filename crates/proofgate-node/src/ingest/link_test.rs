//! Measures the links to this node's first partners when a burst of large bodies begins.
//!
//! A slow upload may be its bank's fault, and copies follow their upload. Without a test transfer, a thin link
//! would show only once a fast node copies a body to it, and several banks would have waited by then.

use std::{convert::Infallible, pin::pin, sync::Arc, time::Duration};

use bytes::Bytes;
use futures::{future::join_all, stream};
use proofgate_core::{
    Body,
    flow::{CopyContext, TestTransfer},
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

/// Returns the length of a body, if large ones are arriving or are due.
fn find_body_length(state: &ReceivedView) -> Option<usize> {
    let rounds = state.rounds.values();
    let body_length = (rounds.map(|round| Body::get_length(&round.context.parameters))).max()?;
    (!state.view.is_quiet && body_length >= MIN_BODY_BYTES).then_some(body_length)
}

impl Ingest {
    pub(super) async fn test_links(self: Arc<Self>) -> Infallible {
        let mut states = self.leader_connection.subscribe();
        loop {
            (states.changed().await).expect("the connection holds the sender");
            let state = states.borrow_and_update().clone();
            let Some(body_length) = find_body_length(&state) else {
                continue;
            };
            (self.partners.state.lock()).expect_large_bodies(Instant::now().into());
            if state.rounds.values().all(|it| it.remaining_ms == 0) {
                continue;
            }
            let context = self.create_copy_context(&state);
            let untested =
                (self.partners.state.lock()).list_untested(&context, Instant::now().into());
            let partners = untested
                .into_iter()
                .filter_map(|it| state.view.find_endpoint(it));
            let tests = partners.map(|partner| self.test_link(partner, body_length));
            if join_all(tests).await.iter().any(Result::is_err) {
                sleep(NODE_DOWN_TIMEOUT).await;
            }
        }
    }

    /// Sends `partner` up to `body_length` bytes, and keeps its delay up to date meanwhile.
    async fn test_link(&self, partner: Endpoint, body_length: usize) -> Result<(), Status> {
        // A new connection shows that the partner is up, and no other call waits behind the transfer.
        let client = Client::new(&self.node.identity, self.node.config.proxy.as_ref());
        client.connect(&partner, NODE_DOWN_TIMEOUT).await?;
        let timeouts = self.leader_connection.get_state().view.get_timeouts();
        let round_trip = client.get_round_trip(&partner).max(timeouts.round_trip);
        let length = body_length.min(MAX_PROBE_BYTES as usize);
        let start = Instant::now();
        let chunks =
            std::iter::repeat_n(Bytes::from_static(&PROBE_CHUNK), length / PROBE_CHUNK.len());
        let mut transfer = pin!(client.upload(
            &partner,
            ProbeUpload,
            stream::iter(chunks),
            MAX_PROBE_DURATION * 2
        ));
        loop {
            let result = timeout(HEARTBEAT_INTERVAL / 2, &mut transfer).await;
            let mut duration = start.elapsed();
            if let Ok(Ok(rate)) = &result
                && duration >= MAX_PROBE_DURATION
            {
                duration = duration.max(Duration::from_secs(
                    length as u64 / rate.bytes_per_second.max(1),
                ));
            }
            let test = TestTransfer {
                partner: partner.principal,
                length,
                body_length,
                duration,
                has_ended: result.is_ok(),
            };
            let received = self.leader_connection.get_state();
            let context = CopyContext {
                round_trip,
                ..self.create_copy_context(&received)
            };
            (self.partners.state.lock()).record_test(&context, test, Instant::now().into());
            if let Ok(result) = result {
                client.disconnect();
                return result.map(drop);
            }
        }
    }
}
