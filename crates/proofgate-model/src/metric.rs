//! The metrics that the operator declares, and their means.

use serde::{Deserialize, Serialize};

use crate::SettingsError;

const MAX_NAME_LENGTH: usize = 64;

/// A value that banks may report with an update.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Metric {
    /// 1 to 64 ASCII letters, digits and characters of `_-./@`.
    pub name: String,
    /// A smaller value counts as this one.
    pub minimum: f64,
    /// A larger value counts as this one.
    pub maximum: f64,
}

/// The result of one metric in one round.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct MetricMean {
    /// The declared name.
    pub name: String,
    /// The unweighted mean over the banks that reported the metric. It is `None` if no bank did, or
    /// only one of several.
    pub mean: Option<f64>,
    /// The number of those banks.
    pub reporter_count: u32,
}

impl Metric {
    pub(crate) fn validate(&self) -> Result<(), SettingsError> {
        let Self {
            name,
            minimum,
            maximum,
        } = self;
        let is_name_byte = |byte: u8| byte.is_ascii_alphanumeric() || b"_-./@".contains(&byte);
        if !(1..=MAX_NAME_LENGTH).contains(&name.len()) || !name.bytes().all(is_name_byte) {
            return Err(SettingsError::InvalidMetricName(
                name.chars().take(2 * MAX_NAME_LENGTH).collect(),
            ));
        }
        if !(-1e30 <= *minimum && minimum < maximum && *maximum <= 1e30) {
            return Err(SettingsError::InvalidMetricRange {
                name: name.clone(),
                minimum: *minimum,
                maximum: *maximum,
            });
        }
        Ok(())
    }

    /// Maps the range to `-1..=1`, and clamps.
    pub(crate) fn normalize_value(&self, value: f64) -> f64 {
        (2.0 * (value - self.minimum) / (self.maximum - self.minimum) - 1.0).clamp(-1.0, 1.0)
    }

    /// Computes the mean from the sum of the normalized values.
    pub(crate) fn compute_mean(
        &self,
        normalized_sum: f64,
        reporter_count: u32,
        participant_count: u32,
    ) -> MetricMean {
        let mean = (reporter_count >= participant_count.min(2)).then(|| {
            let fraction = (normalized_sum / f64::from(reporter_count) + 1.0) / 2.0;
            (self.minimum + fraction * (self.maximum - self.minimum))
                .clamp(self.minimum, self.maximum)
        });
        MetricMean {
            name: self.name.clone(),
            mean,
            reporter_count,
        }
    }
}
