//! Tells a bank when to stop training, and learns from its submissions.

use std::{
    sync::{LazyLock, Once},
    time::{Duration, Instant},
};

use proofgate_core::Body;
use proofgate_transport::is_bbr_available;

use crate::{
    PreparedSubmission, Round, Session,
    timing::{LinkEstimate, Sample, Timings},
};

impl Session {
    /// Returns when training for `round` should stop, which may be in the past.
    pub(crate) fn compute_training_deadline(&self, round: &Round) -> Instant {
        let announcement = &round.announcement.statement;
        let body_length =
            (announcement.to_context()).map_or(0, |it| Body::get_length(&it.parameters));
        let duration = Duration::from_millis(announcement.duration_ms);
        let link = self.describe_link(round.min_upload_rate);
        let timings = Timings::load(self.get_directory());
        let lead_time = timings.compute_lead_time(round.get_number(), body_length, duration, link);
        (round.deadline.checked_sub(lead_time)).unwrap_or_else(Instant::now)
    }

    /// Warns, once per process, if the lack of BBR can make uploads slower than `min_upload_rate`.
    pub(crate) fn check_congestion_control(&self, min_upload_rate: u32) {
        static WARNING: Once = Once::new();
        let link = self.describe_link(min_upload_rate);
        if let Some(rate) = link.find_loss_limit() {
            WARNING.call_once(|| tracing::warn!(
                "this host does not permit BBR, so at a round trip of {} ms, 1% packet loss limits uploads to about {rate:.0} bytes/s. Training stops early enough for that until an upload is measured. On Linux, run `modprobe tcp_bbr` as root, and add bbr to the sysctl net.ipv4.tcp_allowed_congestion_control",
                link.round_trip.as_millis()
            ));
        }
    }

    /// Saves, in the background, what the preparation and the uploads of `prepared` have measured.
    pub(crate) fn record_timing(&self, prepared: &PreparedSubmission) {
        // The process that has uploaded records its own times, which this one must not overwrite.
        if prepared.is_resumed && !prepared.outgoing.record.lock().has_sent {
            return;
        }
        let body_length = prepared.body_length;
        let sample = Sample {
            round: prepared.get_header().round,
            body_length,
            preparation: prepared.preparation_time,
            upload: (prepared.outgoing.record.lock()).estimate_duration(body_length),
        };
        if sample.preparation.or(sample.upload).is_some() {
            let directory = self.get_directory().to_owned();
            tokio::task::spawn_blocking(move || Timings::record_sample(&directory, sample));
        }
    }

    fn describe_link(&self, min_upload_rate: u32) -> LinkEstimate {
        static HAS_BBR: LazyLock<bool> = LazyLock::new(is_bbr_available);
        LinkEstimate {
            round_trip: self.find_round_trip().unwrap_or_default(),
            has_bbr: *HAS_BBR,
            download_rate: *self.0.download_rate.lock(),
            min_upload_rate,
        }
    }
}
