//! A result with its error.

use std::fmt;

use serde::Serialize;

/// The half-width of a 95% interval, in standard deviations.
pub(crate) const INTERVAL_DEVIATIONS: f64 = 1.96;

/// A value and an interval that holds the pooled one: always without noise, and with noise in about 95% of queries.
#[derive(Clone, Copy, Debug, PartialEq, Serialize)]
pub struct Estimate {
    /// The best estimate.
    pub value: f64,
    /// The lower end of the interval.
    pub low: f64,
    /// The upper end of the interval.
    pub high: f64,
}

impl Estimate {
    /// Creates the estimate of a `value` whose noise has the standard `deviation`.
    pub(crate) fn from_deviation(value: f64, deviation: f64) -> Self {
        let error = INTERVAL_DEVIATIONS * deviation;
        Self {
            value,
            low: value - error,
            high: value + error,
        }
    }

    /// Applies the non-decreasing `function` to the value and to both ends.
    pub(crate) fn map(self, function: impl Fn(f64) -> f64) -> Self {
        let [value, low, high] = [self.value, self.low, self.high].map(function);
        Self { value, low, high }
    }
}

impl fmt::Display for Estimate {
    /// Writes nine significant digits of an exact value, and four of one with an interval.
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let round = |value: f64, digit_count: i32| {
            let decimal_count =
                (f64::from(digit_count - 1) - value.abs().log10().floor()).min(20.0);
            let text = format!("{value:.*}", decimal_count as usize);
            text.parse().unwrap_or(value) + 0.0
        };
        if self.low == self.high {
            return write!(formatter, "{}", round(self.value, 9));
        }
        let Self { value, low, high } = self.map(|value| round(value, 4));
        write!(formatter, "{value} ({low} to {high})")
    }
}
