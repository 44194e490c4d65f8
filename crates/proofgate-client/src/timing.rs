//! How long this bank's recent transfers took, and so how early its training must stop.

use std::{fs, path::Path, time::Duration};

use proofgate_core::timeouts::{RECONNECT_ROUND_TRIP_COUNT, STALL_TIMEOUT, compute_outage_margin};
use serde::{Deserialize, Serialize};
use tokio::time::{Instant, timeout};

const FILE_NAME: &str = "timings.json";
/// The slowest of this many submissions is the estimate.
const SAMPLE_COUNT: usize = 3;
/// The samples of this many rounds can take more than half of a round. Older ones cannot, so a bank
/// that they left no time to train, and that has therefore measured nothing since, tries again.
const RECENT_ROUND_COUNT: u64 = 3;
/// Before its first submission, a bank is assumed to prove at a fifth of the speed of one current core.
const DEFAULT_PREPARATION_BYTES_PER_SECOND: f64 = 2e6;
const PREPARATION_HEADROOM: f64 = 1.5;
const UPLOAD_HEADROOM: f64 = 1.25;
/// Without BBR, TCP sends about this much per round trip at 1% loss: 1.22 segments over the root of the loss.
const LOSSY_WINDOW_BYTES: f64 = 17_600.0;

/// The times of one submission.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct Sample {
    #[serde(default)]
    pub round: u64,
    pub body_length: usize,
    /// Quantizing, proving and saving, unless an earlier process did that.
    pub preparation: Option<Duration>,
    /// The time for the whole body at the measured rate, whether or not the upload was completed.
    pub upload: Option<Duration>,
}

/// Returns the result of `work` and its duration, in which a suspension of the process counts as
/// [`STALL_TIMEOUT`] at most.
pub(crate) async fn measure_running_time<T>(work: impl Future<Output = T>) -> (T, Duration) {
    let (mut work, mut running_time) = (Box::pin(work), Duration::ZERO);
    loop {
        let start = Instant::now();
        let result = timeout(STALL_TIMEOUT / 4, &mut work).await;
        running_time += start.elapsed().min(STALL_TIMEOUT);
        if let Ok(result) = result {
            return (result, running_time);
        }
    }
}

/// What is known of a bank's link besides its earlier uploads.
#[derive(Clone, Copy)]
pub(crate) struct LinkEstimate {
    pub round_trip: Duration,
    pub has_bbr: bool,
    /// The rate of the latest large download, in bytes per second.
    pub download_rate: Option<f64>,
    /// The slowest upload for which the round waits, in bytes per second.
    pub min_upload_rate: u32,
}

impl LinkEstimate {
    /// Returns the rate in bytes per second to which 1% loss limits uploads, if that is below `min_upload_rate`.
    pub fn find_loss_limit(&self) -> Option<f64> {
        let rate = LOSSY_WINDOW_BYTES / self.round_trip.as_secs_f64();
        (!self.has_bbr && rate < f64::from(self.min_upload_rate)).then_some(rate)
    }
}

/// The latest samples, oldest first. They are advice, so a missing or corrupt file counts as empty.
pub(crate) struct Timings(Vec<Sample>);

impl Timings {
    pub fn load(directory: &Path) -> Self {
        let bytes = fs::read(directory.join(FILE_NAME)).unwrap_or_default();
        Self(serde_json::from_slice(&bytes).unwrap_or_default())
    }

    pub fn record_sample(directory: &Path, sample: Sample) {
        let Self(mut samples) = Self::load(directory);
        samples.push(sample);
        // A submission that sent nothing must not displace the latest measured upload.
        while samples.len() > SAMPLE_COUNT {
            let has_later_upload = samples[1..].iter().any(|it| it.upload.is_some());
            samples.remove(usize::from(
                samples[0].upload.is_some() && !has_later_upload,
            ));
        }
        let json = serde_json::to_vec(&samples).expect("a sample has only numbers");
        if let Err(error) = fs::write(directory.join(FILE_NAME), json) {
            tracing::warn!(%error, "cannot save {FILE_NAME}");
        }
    }

    /// Returns how long before the deadline of `round` a bank should start to submit a body of `body_length`.
    ///
    /// The upload then ends an outage margin before the deadline, so an outage of that length that
    /// interrupts it ends by the deadline, and the round waits for the remainder.
    pub fn compute_lead_time(
        &self,
        round: u64,
        body_length: usize,
        round_duration: Duration,
        link: LinkEstimate,
    ) -> Duration {
        let (length, round_s) = (body_length as f64, round_duration.as_secs_f64());
        // The slowest time of all, and the slowest that `min_count` recent samples have reached.
        let find_slowest = |get_time: fn(&Sample) -> Option<Duration>, min_count: usize| {
            let scale = |it: &Sample| {
                Some(get_time(it)?.as_secs_f64() * length / it.body_length.max(1) as f64)
            };
            let recent =
                (self.0.iter()).filter(|it| round.abs_diff(it.round) <= RECENT_ROUND_COUNT);
            let mut recent = Vec::from_iter(recent.filter_map(scale));
            recent.sort_by(|left, right| right.total_cmp(left));
            let slowest = self.0.iter().filter_map(scale).reduce(f64::max)?;
            Some([slowest, recent.get(min_count - 1).copied().unwrap_or(0.0)])
        };
        // One slow preparation can be a stalled disk, whereas an upload's time excludes its outages.
        let preparation_s = find_slowest(|it| it.preparation, 2)
            .unwrap_or([length / DEFAULT_PREPARATION_BYTES_PER_SECOND; 2]);
        // What is not a measured upload must leave time to train.
        let estimate = |rate: Option<f64>, max_share: f64| {
            rate.map_or(0.0, |rate| (length / rate).min(round_s * max_share))
        };
        let assumed_s = estimate(Some(link.min_upload_rate.into()), 0.25)
            .max(estimate(link.find_loss_limit(), 0.5));
        let upload_s = find_slowest(|it| it.upload, 1).unwrap_or([assumed_s; 2]);
        let [slowest_s, confirmed_s] = [0, 1].map(|index| {
            let upload_s = upload_s[index].max(estimate(link.download_rate, 0.5));
            preparation_s[index] * PREPARATION_HEADROOM + upload_s * UPLOAD_HEADROOM
        });
        let work_s = slowest_s.min(confirmed_s.max(round_s / 2.0));
        let reconnection = STALL_TIMEOUT + link.round_trip * RECONNECT_ROUND_TRIP_COUNT;
        // A file with absurd times must not overflow the sum.
        Duration::from_secs_f64(work_s.min(round_s))
            + reconnection.min(round_duration / 4)
            + compute_outage_margin(round_duration)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const BODY_LENGTH: usize = 6_000_000;
    const LINK: LinkEstimate = LinkEstimate {
        round_trip: Duration::ZERO,
        has_bbr: true,
        download_rate: None,
        min_upload_rate: 500_000,
    };

    fn compute_lead_s(timings: &Timings, round_s: u64, link: LinkEstimate) -> f64 {
        (timings.compute_lead_time(1, BODY_LENGTH, Duration::from_secs(round_s), link))
            .as_secs_f64()
    }

    #[test]
    fn lead_time_follows_the_slowest_recent_submission_at_any_length() {
        let directory = tempfile::tempdir().unwrap();
        let record = |body_length, preparation_s, upload_s: Option<u64>| {
            let sample = Sample {
                round: 1,
                body_length,
                preparation: Some(Duration::from_secs(preparation_s)),
                upload: upload_s.map(Duration::from_secs),
            };
            Timings::record_sample(directory.path(), sample);
            compute_lead_s(&Timings::load(directory.path()), 600, LINK) - 16.0
        };
        fs::write(directory.path().join(FILE_NAME), "{").unwrap();
        assert_eq!(record(BODY_LENGTH, 10, None), 15.0 + 15.0);
        assert_eq!(record(BODY_LENGTH / 4, 1, Some(50)), 15.0 + 250.0);
        for _ in 0..SAMPLE_COUNT {
            record(BODY_LENGTH, 2, None);
        }
        assert_eq!(record(BODY_LENGTH, 2, None), 6.0 + 250.0);
        assert_eq!(record(BODY_LENGTH, 2, Some(4)), 3.0 + 5.0);
    }

    #[tokio::test(start_paused = true)]
    async fn running_time_includes_slow_work_and_excludes_a_suspension() {
        let duration = Duration::from_secs(14);
        let ((), running_time) = measure_running_time(tokio::time::sleep(duration)).await;
        assert_eq!(running_time, duration);
        let ((), running_time) = measure_running_time(tokio::time::advance(duration)).await;
        assert_eq!(running_time, STALL_TIMEOUT);
    }

    /// Returns the lead time in `round`, of 20 s, after the preparations of rounds 1, 2 and so on.
    fn compute_lead_after(round: u64, preparations_s: &[u64], upload_s: u64) -> u64 {
        let samples = (1..).zip(preparations_s).map(|(round, &seconds)| Sample {
            round,
            body_length: BODY_LENGTH,
            preparation: Some(Duration::from_secs(seconds)),
            upload: Some(Duration::from_secs(upload_s)),
        });
        let timings = Timings(samples.collect());
        (timings.compute_lead_time(round, BODY_LENGTH, Duration::from_secs(20), LINK)).as_secs()
    }

    #[test]
    fn one_stalled_write_leaves_time_to_train() {
        assert_eq!(compute_lead_after(4, &[1, 1, 14], 0), 10 + 6);
        assert_eq!(compute_lead_after(2, &[14], 0), 10 + 6);
    }

    #[test]
    fn slow_submissions_count_in_full_until_the_bank_has_skipped_rounds() {
        assert_eq!(compute_lead_after(4, &[1, 14, 14], 0), 20 + 6);
        assert_eq!(compute_lead_after(6, &[1, 14, 14], 0), 10 + 6);
        assert_eq!(compute_lead_after(4, &[0], 16), 20 + 6);
        assert_eq!(compute_lead_after(5, &[0], 16), 10 + 6);
    }

    #[test]
    fn first_lead_time_assumes_the_slowest_link_that_the_evidence_permits() {
        let none = Timings(Vec::new());
        assert_eq!(compute_lead_s(&none, 600, LINK), 4.5 + 15.0 + 1.0 + 15.0);
        assert_eq!(compute_lead_s(&none, 16, LINK), 4.5 + 5.0 + 1.0 + 4.0);
        let slow_download = LinkEstimate {
            download_rate: Some(125_000.0),
            ..LINK
        };
        assert_eq!(compute_lead_s(&none, 600, slow_download), 4.5 + 60.0 + 16.0);
        let distant = LinkEstimate {
            round_trip: Duration::from_millis(250),
            ..LINK
        };
        assert_eq!(compute_lead_s(&none, 600, distant), 4.5 + 15.0 + 17.0);
        let has_bbr = false;
        let lead_s = compute_lead_s(&none, 600, LinkEstimate { has_bbr, ..distant });
        assert_eq!(lead_s.round(), 128.0);
        assert_eq!(LinkEstimate { has_bbr, ..LINK }.find_loss_limit(), None);
    }

    #[test]
    fn file_of_release_0_2_is_read_and_absurd_times_are_limited() {
        let time = r#"{"secs":18446744073709551615,"nanos":0}"#;
        let json = format!(r#"[{{"body_length":0,"preparation":{time},"upload":{time}}}]"#);
        let timings = Timings(serde_json::from_str(&json).unwrap());
        assert_eq!(compute_lead_s(&timings, 600, LINK), 616.0);
    }
}
