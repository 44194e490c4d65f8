//! Delivery of a round's result to the banks, by every node with a port.
//!
//! | When | Coordinator | Ingest node | Bank |
//! |---|---|---|---|
//! | Before the deadline | Assigns each bank a node | | Subscribes there |
//! | The audit has passed | Names the aggregate to its own ingest nodes | Fetches it | |
//! | The certificate is logged | Sends it to all ingest nodes; streams to its banks | Streams to its banks | Receives |

mod relay;
mod sources;

use proofgate_dataplane::blob::ChunkedBlob;
pub(crate) use relay::Relay;
pub(crate) use sources::{list_live_sources, list_own_relays, list_sources};

/// Returns the stream of a subscription whose result is `blob`.
pub(crate) fn stream_result(
    blob: Option<ChunkedBlob>,
) -> impl Iterator<Item = bytes::Bytes> + Send {
    blob.into_iter()
        .flat_map(|blob| blob.list_chunks(0..usize::MAX))
}
