//! The progress and the rate of one body's upload, from the heartbeats of the nodes that receive it.

use std::time::Duration;

use super::{UploadProgress, shared_outage::Silence};
use crate::{Principal, timeouts::STALL_TIMEOUT};

/// The length of one sample of the rate, without the time in which the node was the slow side.
pub(super) const SAMPLE_DURATION: Duration = Duration::from_secs(1);
/// The consecutive samples with progress after which the rate counts, which covers TCP's slow start.
const MIN_SAMPLE_COUNT: u32 = 3;
/// An upload is assumed to be able to reach this multiple of its best sample.
const RATE_HEADROOM: f64 = 2.0;

#[derive(Default)]
pub(super) struct UploadRate {
    /// The open uploads, by node. A hedged upload has two.
    streams: Vec<(Principal, UploadProgress)>,
    sample_bytes: u64,
    sample_time: Duration,
    sample_count: u32,
    latest_rate: f64,
    peak_rate: f64,
    silence: Option<Silence>,
    has_resumed: bool,
}

impl UploadRate {
    /// Records the open uploads after `elapsed`, and returns whether the bank has sent anything or waits for a node.
    pub fn observe(
        &mut self,
        streams: Vec<(Principal, UploadProgress)>,
        elapsed: Duration,
    ) -> bool {
        let previous = std::mem::replace(&mut self.streams, streams);
        let mut is_active = false;
        for (node, progress) in &self.streams {
            let before = previous.iter().find(|(other, _)| other == node);
            let before = before.map(|(_, progress)| progress.received_bytes);
            is_active |= before != Some(progress.received_bytes) || progress.is_blocked;
            let added = before.map_or(0, |before| progress.received_bytes.saturating_sub(before));
            self.sample_bytes = self.sample_bytes.saturating_add(added);
        }
        let open = self.streams.iter().map(|(node, progress)| Silence {
            node: *node,
            duration: Duration::from_millis(progress.idle_ms.into()),
        });
        let earlier = self.silence.map(|silence| Silence {
            duration: silence.duration + elapsed,
            ..silence
        });
        let was_stalled = self.is_stalled();
        self.silence = open.min_by_key(|it| it.duration).or(earlier);
        if !previous.is_empty() && self.is_open() && !self.is_blocked() {
            self.sample_time += elapsed;
        }
        if self.sample_time >= SAMPLE_DURATION {
            let time = std::mem::take(&mut self.sample_time);
            self.latest_rate = std::mem::take(&mut self.sample_bytes) as f64 / time.as_secs_f64();
            self.peak_rate = self.peak_rate.max(self.latest_rate);
            self.sample_count += 1;
        }
        self.has_resumed |= was_stalled && !self.is_stalled();
        // A stall is no evidence of a slow link.
        if self.is_stalled() {
            self.sample_count = 0;
        }
        is_active
    }

    fn is_stalled(&self) -> bool {
        self.silence.is_some_and(|it| it.duration >= STALL_TIMEOUT)
    }

    /// Returns whether bytes have arrived after a stall.
    pub fn has_resumed(&self) -> bool {
        self.has_resumed
    }

    /// Returns the time since the latest byte, if an upload has been seen.
    pub fn get_silence(&self) -> Option<Silence> {
        self.silence
    }

    pub fn is_open(&self) -> bool {
        !self.streams.is_empty()
    }

    pub fn is_blocked(&self) -> bool {
        self.streams.iter().any(|(_, progress)| progress.is_blocked)
    }

    /// Returns the node that has the most bytes of the body, and their count.
    pub fn find_furthest(&self) -> Option<(Principal, u64)> {
        let streams = self.streams.iter();
        streams
            .map(|(node, progress)| (*node, progress.received_bytes))
            .max_by_key(|(_, received_bytes)| *received_bytes)
    }

    /// Returns the bytes per second of the latest sample.
    pub fn get_latest_rate(&self) -> Option<u64> {
        (self.sample_count > 0).then_some(self.latest_rate as u64)
    }

    /// Returns whether the upload may reach `body_length` within `remaining`.
    pub fn can_finish(&self, body_length: u64, remaining: Duration) -> bool {
        let Some((_, received_bytes)) = self.find_furthest() else {
            return true;
        };
        let current_rate = self.sample_bytes as f64 / SAMPLE_DURATION.as_secs_f64();
        let reachable_bytes =
            self.peak_rate.max(current_rate) * RATE_HEADROOM * remaining.as_secs_f64();
        self.sample_count < MIN_SAMPLE_COUNT
            || self.is_blocked()
            || reachable_bytes >= body_length.saturating_sub(received_bytes) as f64
    }
}
