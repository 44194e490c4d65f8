//! How long this bank's recent submissions took, and so how early its training must stop.

use std::{fs, path::Path, time::Duration};

use serde::{Deserialize, Serialize};

const FILE_NAME: &str = "timings.json";
/// The slowest of this many submissions is the estimate.
const SAMPLE_COUNT: usize = 3;
/// Before its first submission, a bank is assumed to prove at a fifth of the speed of one current core.
const DEFAULT_PREPARATION_BYTES_PER_SECOND: f64 = 2e6;
/// It is assumed to have 25 Mbit/s, too.
const DEFAULT_UPLOAD_BYTES_PER_SECOND: f64 = 3e6;
const PREPARATION_HEADROOM: f64 = 1.5;
/// The time for a header to get past a coordinator that does not answer.
const FAILOVER_MARGIN: Duration = Duration::from_secs(1);

/// The times of one submission.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct Sample {
    pub body_length: usize,
    /// Quantizing, proving and saving.
    pub preparation: Duration,
    /// From the send to the receipt, or `None` after a refusal.
    pub upload: Option<Duration>,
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
        let latest = &samples[samples.len().saturating_sub(SAMPLE_COUNT)..];
        let json = serde_json::to_vec(latest).expect("a sample has only numbers");
        if let Err(error) = fs::write(directory.join(FILE_NAME), json) {
            tracing::warn!(%error, "cannot save {FILE_NAME}");
        }
    }

    /// Returns how long before the deadline a bank should start to submit a body of `body_length`.
    ///
    /// Only the header must precede the deadline. A body that follows it delays the round for every bank,
    /// so its upload gets time too, but a quarter of `round_duration` at most.
    pub fn compute_lead_time(&self, body_length: usize, round_duration: Duration) -> Duration {
        let estimate = |get_time: fn(&Sample) -> Option<Duration>, default_rate: f64| {
            let samples = (self.0.iter()).filter(|sample| sample.body_length == body_length);
            let default = Duration::from_secs_f64(body_length as f64 / default_rate);
            // A file with absurd times must not overflow the sum.
            (samples.filter_map(get_time).max().unwrap_or(default)).min(round_duration)
        };
        let preparation = estimate(
            |it| Some(it.preparation),
            DEFAULT_PREPARATION_BYTES_PER_SECOND,
        );
        let upload = estimate(|it| it.upload, DEFAULT_UPLOAD_BYTES_PER_SECOND);
        preparation.mul_f64(PREPARATION_HEADROOM)
            + upload.min(round_duration / 4)
            + FAILOVER_MARGIN.min(round_duration / 4)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const BODY_LENGTH: usize = 6_000_000;

    #[test]
    fn lead_time_follows_the_slowest_recent_submission_of_the_same_size() {
        let directory = tempfile::tempdir().unwrap();
        let record = |body_length, preparation_s, upload_s: Option<u64>| {
            let sample = Sample {
                body_length,
                preparation: Duration::from_secs(preparation_s),
                upload: upload_s.map(Duration::from_secs),
            };
            Timings::record_sample(directory.path(), sample);
            let timings = Timings::load(directory.path());
            (timings.compute_lead_time(BODY_LENGTH, Duration::from_secs(100))).as_secs_f64()
        };
        fs::write(directory.path().join(FILE_NAME), "{").unwrap();
        assert_eq!(record(1_000, 50, Some(50)), 4.5 + 2.0 + 1.0);
        assert_eq!(record(BODY_LENGTH, 10, None), 15.0 + 2.0 + 1.0);
        assert_eq!(record(BODY_LENGTH, 2, Some(60)), 15.0 + 25.0 + 1.0);
        assert_eq!(record(BODY_LENGTH, 2, Some(1)), 15.0 + 25.0 + 1.0);
        assert_eq!(record(BODY_LENGTH, 2, Some(1)), 3.0 + 25.0 + 1.0);
        assert_eq!(record(BODY_LENGTH, 2, Some(1)), 3.0 + 1.0 + 1.0);
    }
}
