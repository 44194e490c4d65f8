//! The setting that selects the exact or the compact step.

use std::fmt;

use serde::de::{self, Unexpected, Visitor};
use serde::{Deserialize, Deserializer, Serialize, Serializer};

const EXACT: &str = "exact";

/// In text, `"exact"` or a number.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum StepBits {
    /// Banks download the sum of the updates.
    Exact,
    /// Banks download the step, with this many bits per coordinate.
    Compact(u8),
}

impl StepBits {
    /// Returns the value for a plan, in which `None` is the exact step.
    pub fn to_bits(self) -> Option<u8> {
        match self {
            Self::Exact => None,
            Self::Compact(bits) => Some(bits),
        }
    }

    /// The inverse of [`Self::to_bits`].
    pub fn from_bits(bits: Option<u8>) -> Self {
        bits.map_or(Self::Exact, Self::Compact)
    }
}

impl Serialize for StepBits {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        match self.to_bits() {
            bits if !serializer.is_human_readable() => bits.serialize(serializer),
            Some(bits) => serializer.serialize_u8(bits),
            None => serializer.serialize_str(EXACT),
        }
    }
}

impl<'de> Deserialize<'de> for StepBits {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        if deserializer.is_human_readable() {
            return deserializer.deserialize_any(TextVisitor);
        }
        Option::deserialize(deserializer).map(Self::from_bits)
    }
}

struct TextVisitor;

impl Visitor<'_> for TextVisitor {
    type Value = StepBits;

    fn expecting(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "2 to 8, or {EXACT:?}")
    }

    fn visit_i64<E: de::Error>(self, value: i64) -> Result<StepBits, E> {
        let bits = u8::try_from(value).map(StepBits::Compact);
        bits.map_err(|_| E::invalid_value(Unexpected::Signed(value), &self))
    }

    fn visit_u64<E: de::Error>(self, value: u64) -> Result<StepBits, E> {
        self.visit_i64(value.try_into().unwrap_or(i64::MAX))
    }

    fn visit_str<E: de::Error>(self, value: &str) -> Result<StepBits, E> {
        let step = (value == EXACT).then_some(StepBits::Exact);
        step.ok_or_else(|| E::invalid_value(Unexpected::Str(value), &self))
    }
}
