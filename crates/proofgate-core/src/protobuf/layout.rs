//! Checks an encoding before prost decodes it. prost drops unknown fields without notice, and
//! allocates a whole element for each two bytes of a repeated field.

use prost::encoding::{DecodeContext, WireType, decode_key, decode_varint, skip_field};

use super::DecodeError;

/// The repeated fields of a message may take this much memory per encoded byte, plus [`BASE_BYTES`].
const MAX_EXPANSION: usize = 8;
const BASE_BYTES: usize = 4 << 20;

/// The fields of a message.
pub struct Layout {
    /// The name of the message.
    pub name: &'static str,
    /// Whether an unknown field is an error, here and in every message within.
    pub is_strict: bool,
    /// The fields.
    pub fields: &'static [FieldLayout],
}

/// One field of a message.
pub struct FieldLayout {
    /// The field number.
    pub number: u32,
    /// The layout of its values, if they are messages.
    pub nested: Option<&'static Layout>,
    /// The size in memory of one element, or 0 if the field is not repeated.
    pub element_bytes: usize,
}

impl Layout {
    /// Checks the memory that decoding `bytes` from another node would take, and their fields.
    pub fn check_encoding(&self, bytes: &[u8]) -> Result<(), DecodeError> {
        let required = self.measure_elements(bytes, false)?;
        let limit = bytes.len().saturating_mul(MAX_EXPANSION);
        let limit = limit.saturating_add(BASE_BYTES);
        if required > limit {
            return Err(DecodeError::TooManyElements { required, limit });
        }
        Ok(())
    }

    /// Returns the memory of the repeated fields. A packed field counts as one element: its numbers
    /// cannot exceed [`MAX_EXPANSION`]. No message contains itself, which bounds the recursion.
    pub(super) fn measure_elements(
        &self,
        mut bytes: &[u8],
        is_strict: bool,
    ) -> Result<usize, DecodeError> {
        let is_strict = is_strict || self.is_strict;
        let mut total_bytes = 0;
        while !bytes.is_empty() {
            let (number, wire_type) = decode_key(&mut bytes)?;
            let mut value = bytes;
            skip_field(wire_type, number, &mut bytes, DecodeContext::default())?;
            let Some(field) = self.fields.iter().find(|field| field.number == number) else {
                if is_strict {
                    let message = self.name;
                    return Err(DecodeError::UnknownField { message, number });
                }
                continue;
            };
            total_bytes += field.element_bytes;
            if let (Some(nested), WireType::LengthDelimited) = (field.nested, wire_type) {
                let length = decode_varint(&mut value)? as usize;
                total_bytes += nested.measure_elements(&value[..length], is_strict)?;
            }
        }
        Ok(total_bytes)
    }
}
