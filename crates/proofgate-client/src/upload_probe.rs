//! Measures a further path while an upload stays on a slow one.
//!
//! Two slow paths look like a slow link of the bank's own, on which a move would only repeat bytes. A test transfer
//! tells them apart, and loses nothing of the upload.

use std::time::Duration;

use bytes::Bytes;
use futures::stream;
use proofgate_proto::link_probe::{PROBE_CHUNK, ProbeUpload};
use proofgate_transport::{Client, Code, Endpoint};
use tokio::time::timeout;

/// A shorter transfer would pass a crowded link within TCP's slow start.
const CHUNK_COUNT: usize = 4;
const CONNECT_TIMEOUT: Duration = Duration::from_secs(2);
/// The time that a fast path needs for the transfer, besides the round trips of the slow start.
const TRANSFER_TIMEOUT: Duration = Duration::from_secs(1);
const SLOW_START_ROUND_TRIP_COUNT: u32 = 4;

/// Returns whether the path to `target` is fast, and has over twice `current_rate`, in bytes per second.
pub(crate) async fn probe_path(client: &Client, target: &Endpoint, current_rate: f64) -> bool {
    let Ok(Ok(connection)) = timeout(CONNECT_TIMEOUT, client.get_connection(target)).await else {
        return false;
    };
    let fast_duration =
        TRANSFER_TIMEOUT + connection.get_round_trip() * SLOW_START_ROUND_TRIP_COUNT;
    let faster_seconds = (CHUNK_COUNT * PROBE_CHUNK.len()) as f64 / (2.0 * current_rate);
    let max_duration = Duration::from_secs_f64(fast_duration.as_secs_f64().min(faster_seconds));
    let chunks = stream::iter(vec![Bytes::from_static(&PROBE_CHUNK); CHUNK_COUNT]);
    let result = client
        .upload(target, ProbeUpload, chunks, max_duration)
        .await;
    // The rest of the transfer would keep competing with the upload.
    if (result.as_ref()).is_err_and(|status| status.code() == Code::DeadlineExceeded) {
        connection.close_connection();
    }
    result.is_ok()
}
