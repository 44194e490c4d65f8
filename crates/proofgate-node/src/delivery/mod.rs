//! Delivery of a round's result to the banks, by every node with a port.
//!
//! | When | Coordinator | Ingest node | Bank |
//! |---|---|---|---|
//! | Before the deadline | Assigns each bank a node | | Subscribes there |
//! | The audit has passed | Names the aggregate to all nodes | Fetches it, from its own site if that is as fast | |
//! | The certificate is logged | Sends it to all ingest nodes; streams to its banks | Streams to its banks | Receives |

mod relay;
mod sources;

use std::time::Duration;

use proofgate_dataplane::blob::ChunkedBlob;
use proofgate_transport::{Client, Endpoint};
pub(crate) use relay::Relay;
pub(crate) use sources::{list_live_sources, list_sources};

/// The usual time between the first audit and the last. With less, most nodes would fetch from the first auditor.
const AUDIT_SKEW: Duration = Duration::from_millis(80);

/// Gives this site's coordinator the time in which the first of `holders` could supply an aggregate.
pub(crate) async fn wait_for_own_site(client: &Client, holders: &[Endpoint]) {
    let round_trip = holders.first().map(|holder| client.get_round_trip(holder));
    tokio::time::sleep(AUDIT_SKEW + round_trip.unwrap_or_default()).await;
}

/// Returns the stream of a subscription whose result is `blob`.
pub(crate) fn stream_result(
    blob: Option<ChunkedBlob>,
) -> impl Iterator<Item = bytes::Bytes> + Send {
    blob.into_iter()
        .flat_map(|blob| blob.list_chunks(0..usize::MAX))
}
