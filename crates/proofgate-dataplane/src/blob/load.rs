//! The load of a serving node, by which it declines probes that it could not serve any faster.
//!
//! When every node is saturated, a new stream still starts with a burst. Banks would move back and
//! forth for it, and each move wastes the bytes that are in flight.

use std::{sync::Arc, time::Duration};

use parking_lot::Mutex;
use proofgate_proto::blob::ReadBlob;
use proofgate_transport::{DownloadChunks, Status};
use tokio::time::Instant;

const WINDOW: Duration = Duration::from_millis(250);
/// Fewer streams may all be limited by their banks' links, and say nothing about the node.
const MIN_STREAM_COUNT: usize = 16;

/// The streams of one node. Clones share their state.
#[derive(Clone, Default)]
pub struct StreamLoad(Arc<Mutex<Usage>>);

#[derive(Default)]
struct Usage {
    stream_count: usize,
    /// The start and the bytes of the current window.
    window: Option<(Instant, usize)>,
    /// The highest rate of a window since the node was last idle, in bytes per second.
    peak_rate: Option<f64>,
}

/// Counts as a stream until it is dropped.
struct TrackedStream(StreamLoad);

impl StreamLoad {
    /// Declines a probe if an equal share of this node's rate is below the probe's minimum.
    pub fn admit_read(&self, request: &ReadBlob) -> Result<(), Status> {
        let usage = self.0.lock();
        let peak_rate = usage
            .peak_rate
            .filter(|_| usage.stream_count >= MIN_STREAM_COUNT);
        match (
            request,
            peak_rate.map(|rate| rate / usage.stream_count as f64),
        ) {
            (&ReadBlob::Probe { min_rate, .. }, Some(share)) if share < min_rate as f64 => {
                Err(Status::aborted(format!(
                    "this node has {share:.0} bytes per second for each stream; min_rate is {min_rate}"
                )))
            }
            _ => Ok(()),
        }
    }

    /// Counts `pieces` as a stream until the result is dropped.
    pub fn track_stream(&self, pieces: DownloadChunks) -> DownloadChunks {
        let stream = self.start_stream();
        pieces.observe_chunks(move |piece| stream.record_piece(piece.len()))
    }

    fn start_stream(&self) -> TrackedStream {
        self.0.lock().stream_count += 1;
        TrackedStream(self.clone())
    }
}

impl TrackedStream {
    fn record_piece(&self, length: usize) {
        let (usage, now) = (&mut *self.0.0.lock(), Instant::now());
        let (start, byte_count) = usage.window.get_or_insert((now, 0));
        *byte_count += length;
        if now >= *start + WINDOW {
            let rate = *byte_count as f64 / (now - *start).as_secs_f64();
            (usage.window, usage.peak_rate) = (
                Some((now, 0)),
                Some(rate.max(usage.peak_rate.unwrap_or(0.0))),
            );
        }
    }
}

impl Drop for TrackedStream {
    fn drop(&mut self) {
        let mut usage = self.0.0.lock();
        usage.stream_count -= 1;
        if usage.stream_count == 0 {
            *usage = Usage::default();
        }
    }
}

#[cfg(test)]
mod tests {
    use proofgate_core::BlobRef;

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn a_saturated_node_admits_only_the_probes_that_it_can_speed_up() {
        let load = StreamLoad::default();
        let is_admitted = |min_rate| {
            let (blob, chunks) = (BlobRef::compute(&[]), 0..1);
            load.admit_read(&ReadBlob::Probe {
                blob,
                chunks,
                min_rate,
            })
            .is_ok()
        };
        let mut streams: Vec<_> = (0..20).map(|_| load.start_stream()).collect();
        streams[0].record_piece(10_000);
        tokio::time::advance(Duration::from_secs(1)).await;
        streams[1].record_piece(10_000);
        assert!(is_admitted(900) && !is_admitted(1_100));
        streams.truncate(MIN_STREAM_COUNT - 1);
        assert!(is_admitted(u64::MAX));
    }
}
