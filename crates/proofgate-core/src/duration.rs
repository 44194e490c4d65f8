//! Durations as text such as `10m`, for command lines and for `#[serde(with = "duration")]`.
//!
//! The binary encoding has two integers instead, so decoding a request or a log entry runs no text parser.

use std::time::Duration;

use serde::{Deserialize, Deserializer, Serialize, Serializer, de};

// These keep every sum of terms far below 2^64 s, where `humantime` and `Instant` panic.
const MAX_TEXT_BYTES: usize = 100;
const MAX_NUMBER_DIGITS: usize = 10;

/// Text that is no duration.
#[derive(Debug, PartialEq, thiserror::Error)]
pub enum DurationError {
    /// The text or one of its numbers exceeds its limit.
    #[error(
        "expected a duration of at most {MAX_TEXT_BYTES} bytes, with at most {MAX_NUMBER_DIGITS} digits per number"
    )]
    TooLong,
    /// This text has another syntax.
    #[error("invalid duration {0:?}: {1}")]
    Invalid(String, humantime::DurationError),
}

/// Parses text such as `1h 30m`.
pub fn parse_duration(text: &str) -> Result<Duration, DurationError> {
    let compact_text: String = text.split_whitespace().collect();
    let mut numbers = compact_text.split(|character: char| !character.is_ascii_digit());
    if text.len() > MAX_TEXT_BYTES || numbers.any(|number| number.len() > MAX_NUMBER_DIGITS) {
        return Err(DurationError::TooLong);
    }
    humantime::parse_duration(text).map_err(|error| DurationError::Invalid(text.to_owned(), error))
}

/// Serializes `value`.
pub fn serialize<S: Serializer>(value: &Duration, serializer: S) -> Result<S::Ok, S::Error> {
    if serializer.is_human_readable() {
        serializer.collect_str(&humantime::format_duration(*value))
    } else {
        value.serialize(serializer)
    }
}

/// Deserializes a duration.
pub fn deserialize<'de, D: Deserializer<'de>>(deserializer: D) -> Result<Duration, D::Error> {
    if deserializer.is_human_readable() {
        deserializer.deserialize_str(TextVisitor)
    } else {
        Duration::deserialize(deserializer)
    }
}

struct TextVisitor;

impl de::Visitor<'_> for TextVisitor {
    type Value = Duration;

    fn expecting(&self, formatter: &mut std::fmt::Formatter) -> std::fmt::Result {
        formatter.write_str("a duration such as \"30s\"")
    }

    fn visit_str<E: de::Error>(self, text: &str) -> Result<Duration, E> {
        parse_duration(text).map_err(E::custom)
    }
}

/// The same format for an `Option<Duration>`.
pub mod optional {
    use super::*;

    #[derive(Serialize, Deserialize)]
    #[serde(transparent)]
    struct Formatted(#[serde(with = "super")] Duration);

    /// Serializes `value`.
    pub fn serialize<S: Serializer>(
        value: &Option<Duration>,
        serializer: S,
    ) -> Result<S::Ok, S::Error> {
        value.map(Formatted).serialize(serializer)
    }

    /// Deserializes an optional duration.
    pub fn deserialize<'de, D: Deserializer<'de>>(
        deserializer: D,
    ) -> Result<Option<Duration>, D::Error> {
        Ok(Option::deserialize(deserializer)?.map(|Formatted(value)| value))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn overflowing_text_is_an_error() {
        assert_eq!(parse_duration("1m 30s"), Ok(Duration::from_secs(90)));
        for text in [
            "18446744073709551615s 1000000000ns",
            "1844674407 3709551615s 1000000000ns",
            &"9999999999y".repeat(60),
        ] {
            assert_eq!(parse_duration(text), Err(DurationError::TooLong));
        }
    }
}
