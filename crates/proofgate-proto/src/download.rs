//! Downloads a blob in ranges from several nodes.

use std::time::Duration;

use bytes::Bytes;
use futures::{StreamExt, TryStreamExt, stream};
use proofgate_core::BlobRef;
use proofgate_transport::{Client, Endpoint, Status};
use tokio::time::Instant;

use crate::{
    MAX_BLOB_BYTES,
    bank::{MAX_RANGE_BYTES, ReadBlob},
    call_hedged,
};

const RANGE_TIMEOUT: Duration = Duration::from_secs(60);
const MIN_HEDGE_DELAY: Duration = Duration::from_millis(1_500);
const CONCURRENT_RANGES: usize = 2;

/// Downloads `blob` and checks its hash. `sources` are in order of preference.
///
/// A range that is slow is requested from the next source too, and the source that answers first
/// serves the following ranges. If the hash is wrong, each source is tried alone.
pub async fn download_blob(
    client: &Client,
    sources: &[Endpoint],
    blob: BlobRef,
) -> Result<Bytes, Status> {
    if blob.length > MAX_BLOB_BYTES as u64 {
        return Err(Status::invalid_argument(format!(
            "blob {} has {} bytes; the limit is {MAX_BLOB_BYTES}",
            blob.hash, blob.length
        )));
    }
    let mut result = download_verified(client, sources, blob).await;
    if result
        .as_ref()
        .is_err_and(|status| status.code() == proofgate_transport::Code::DataLoss)
    {
        for source in sources.chunks(1) {
            result = download_verified(client, source, blob).await;
            if result.is_ok() {
                break;
            }
        }
    }
    result
}

async fn download_verified(
    client: &Client,
    sources: &[Endpoint],
    blob: BlobRef,
) -> Result<Bytes, Status> {
    // The source that answered last, and the delay after which a range counts as slow.
    let pace = parking_lot::Mutex::new((0, MIN_HEDGE_DELAY));
    let download_range = |offset| {
        let pace = &pace;
        async move {
            let (first_source, delay) = *pace.lock();
            let attempts = (0..sources.len()).map(move |step| async move {
                let (index, start) = ((first_source + step) % sources.len(), Instant::now());
                let range = client
                    .call(&sources[index], ReadBlob { blob, offset }, RANGE_TIMEOUT)
                    .await?;
                *pace.lock() = (index, MIN_HEDGE_DELAY.max(start.elapsed() * 2));
                Ok(range)
            });
            call_hedged(attempts, 1, delay)
                .await
                .map(|mut ranges| ranges.remove(0))
        }
    };
    let offsets = (0..blob.length).step_by(MAX_RANGE_BYTES);
    let mut ranges = stream::iter(offsets)
        .map(download_range)
        .buffered(CONCURRENT_RANGES);
    let mut bytes = Vec::with_capacity(blob.length as usize);
    while let Some(range) = ranges.try_next().await? {
        bytes.extend_from_slice(&range);
    }
    match BlobRef::compute(&bytes) {
        received if received == blob => Ok(bytes.into()),
        received => Err(Status::data_loss(format!(
            "expected blob {}, received bytes with hash {}",
            blob.hash, received.hash
        ))),
    }
}
