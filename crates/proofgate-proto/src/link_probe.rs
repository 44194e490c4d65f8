//! The RPCs with which a bank measures its link, and the measurement that both ends use.

use std::{pin::pin, time::Duration};

use bytes::Bytes;
use futures::{Stream, TryStreamExt};
use proofgate_transport::Status;
use tokio::time::Instant;

use crate::MIB;

/// A transfer ends after this many bytes.
pub const MAX_PROBE_BYTES: u32 = 8 * MIB as u32;
/// A transfer ends after this time.
pub const MAX_PROBE_DURATION: Duration = Duration::from_secs(4);
/// The bytes that follow a request or a response, in chunks of this content.
pub static PROBE_CHUNK: [u8; 64 * 1_024] = [0; 64 * 1_024];

/// Asks any node for its clock, and for `length` bytes after the response.
#[derive(Clone, Debug)]
pub struct ProbeDownload {
    /// At most [`MAX_PROBE_BYTES`]. A call without bytes measures the round trip.
    pub length: u32,
}

/// The answer to [`ProbeDownload`].
#[derive(Clone, Debug)]
pub struct NodeClock {
    /// The node's wall clock.
    pub unix_ms: u64,
}

/// Sends bytes to any node, which discards them, and answers once the transfer has reached a limit.
#[derive(Clone, Debug)]
pub struct ProbeUpload;

/// The answer to [`ProbeUpload`].
#[derive(Clone, Debug)]
pub struct UploadRate {
    /// The rate at which the bytes arrived.
    pub bytes_per_second: u64,
}

/// Asks a coordinator what a round needs of a bank's link.
#[derive(Clone, Debug)]
pub struct GetRoundRequirements;

/// The answer to [`GetRoundRequirements`]. It is advice, which nobody has signed.
#[derive(Clone, Debug, PartialEq, Eq, serde::Serialize)]
pub struct RoundRequirements {
    /// The setting of that name, in bytes per second.
    pub min_upload_rate: u32,
    /// The duration of a round.
    pub duration_ms: u64,
    /// The time after the deadline in which an upload must end.
    pub body_window_ms: u64,
    /// The length of a body; 0 until a model is loaded.
    pub upload_bytes: u64,
    /// The bytes from which a bank has obtained the latest model.
    pub download_bytes: u64,
}

/// Returns the bytes per second at which `pieces` arrive, until they end or a limit is reached. The
/// first quarter of the transfer is TCP's slow start, and does not count.
pub async fn measure_rate(
    pieces: impl Stream<Item = Result<Bytes, Status>>,
) -> Result<u64, Status> {
    let mut pieces = pin!(pieces);
    let start = Instant::now();
    let (mut total_bytes, mut mark) = (0, None);
    let transfer = async {
        while total_bytes < MAX_PROBE_BYTES as usize
            && let Some(piece) = pieces.try_next().await?
        {
            total_bytes += piece.len();
            if total_bytes >= MAX_PROBE_BYTES as usize / 4
                || start.elapsed() >= MAX_PROBE_DURATION / 4
            {
                mark.get_or_insert((total_bytes, Instant::now()));
            }
        }
        Ok::<_, Status>(())
    };
    (tokio::time::timeout(MAX_PROBE_DURATION, transfer).await).unwrap_or(Ok(()))?;
    let (skipped_bytes, start) =
        (mark.filter(|&(bytes, _)| bytes < total_bytes)).unwrap_or((0, start));
    Ok(((total_bytes - skipped_bytes) as f64 / start.elapsed().as_secs_f64()) as u64)
}

#[cfg(test)]
mod tests {
    use futures::{StreamExt, stream};

    use super::*;

    /// Measures pieces of 1,000 bytes, each after its delay in milliseconds, which silence follows.
    async fn measure_delays(delays_ms: impl Iterator<Item = u64>) -> u64 {
        let pieces = stream::iter(delays_ms).then(async |delay_ms| {
            tokio::time::sleep(Duration::from_millis(delay_ms)).await;
            Ok(Bytes::from_static(&PROBE_CHUNK[..1_000]))
        });
        measure_rate(pieces.chain(stream::pending())).await.unwrap()
    }

    #[tokio::test(start_paused = true)]
    async fn rate_excludes_slow_start_and_includes_a_stall() {
        let delays_ms = [500, 250, 250].into_iter().chain(std::iter::repeat(10));
        assert!((99_000..=100_000).contains(&measure_delays(delays_ms).await));
        assert_eq!(measure_delays([10; 4].into_iter()).await, 1_000);
        assert_eq!(measure_delays(std::iter::empty()).await, 0);
    }
}
