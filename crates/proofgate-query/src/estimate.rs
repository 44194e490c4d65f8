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
    /// Writes nine significant digits of an exact value, and otherwise as many as show three of the interval's width.
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let is_exact = self.low == self.high;
        let (magnitude, digit_count) = match is_exact {
            true => (self.value.abs(), 9.0),
            false => (self.high - self.low, 3.0),
        };
        let decimal_count = (digit_count - 1.0 - magnitude.log10().floor()).min(30.0) as usize;
        let round = |value| format!("{value:.decimal_count$}").parse().unwrap_or(value) + 0.0;
        let Self { value, low, high } = self.map(round);
        match is_exact {
            true => write!(formatter, "{value}"),
            false => write!(formatter, "{value} ({low} to {high})"),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn narrow_interval_keeps_its_digits() {
        let format = |value, deviation| Estimate::from_deviation(value, deviation).to_string();
        assert_eq!(
            format(53.492_097_7, 0.002),
            "53.4921 (53.48818 to 53.49602)"
        );
        assert_eq!(format(1_234_567_890_123.0, 0.0), "1234567890123");
        assert_eq!(format(-0.0, 0.0), "0");
    }
}
