//! Delivery of a round's result to the banks, by every node with a port.
//!
//! | When | Coordinator | Ingest node | Bank |
//! |---|---|---|---|
//! | Before the deadline | Assigns each bank a node | | Subscribes there |
//! | The audit has passed | Names the aggregate to all nodes | Fetches it, from its own site if that is as fast | |
//! | A majority has signed the certificate | Sends it to all nodes; streams to its banks | Streams to its banks | Receives |

mod certificate;
mod relay;
mod sources;

use std::time::Duration;

pub(crate) use certificate::LatestCertificate;
use proofgate_core::BlobRef;
use proofgate_proto::bank::MAX_INLINE_MODEL_BYTES;
use proofgate_transport::{Client, Endpoint};
pub(crate) use relay::Relay;
pub(crate) use sources::{list_live_sources, list_sources, list_suppliers};
use tokio::{sync::watch, time::timeout};

/// The usual time between the first audit and the last. With less, most nodes would fetch from the first auditor.
const AUDIT_SKEW: Duration = Duration::from_millis(80);

/// Waits until `own`, the latest aggregate that this site's coordinator has audited, is `aggregate`, for
/// at most the time in which the first of `holders` could supply it.
pub(crate) async fn wait_for_own_site(
    client: &Client,
    holders: &[Endpoint],
    own: &watch::Sender<Option<BlobRef>>,
    aggregate: BlobRef,
) {
    let round_trip = holders.first().map(|holder| client.get_round_trip(holder));
    let (limit, mut own) = (AUDIT_SKEW + round_trip.unwrap_or_default(), own.subscribe());
    _ = timeout(limit, own.wait_for(|&own| own == Some(aggregate))).await;
}

/// Returns whether `blob` is too large to come with a certificate.
pub(crate) fn is_streamed(blob: BlobRef) -> bool {
    blob.length > MAX_INLINE_MODEL_BYTES as u64
}
