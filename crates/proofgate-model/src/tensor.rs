//! Borrowed tensors and conversions between floating-point dtypes.

use std::{borrow::Cow, ops::Range};

use half::{bf16, f16};
use safetensors::tensor::Metadata;
use safetensors::{SafeTensorError, SafeTensors};

use crate::foreign_format::describe_foreign_format;
use crate::{Dtype, ModelError};

/// A named tensor that borrows its data.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct TensorView<'a> {
    /// Unique within a model.
    pub name: Cow<'a, str>,
    /// Element type.
    pub dtype: Dtype,
    /// Length of each axis; empty for a scalar.
    pub shape: Vec<usize>,
    /// Elements in row-major order, little-endian, with any alignment.
    pub data: &'a [u8],
}

impl<'a> TensorView<'a> {
    /// Creates a view. The length of `data` is checked where the view is used.
    pub fn new(
        name: impl Into<Cow<'a, str>>,
        dtype: Dtype,
        shape: Vec<usize>,
        data: &'a [u8],
    ) -> Self {
        Self {
            name: name.into(),
            dtype,
            shape,
            data,
        }
    }

    /// Returns the element count, after checking it against the length of `data`.
    pub(crate) fn count_elements(&self) -> Result<usize, ModelError> {
        let element_count = self
            .shape
            .iter()
            .try_fold(1usize, |count, &length| count.checked_mul(length));
        element_count
            .filter(|&count| {
                count as u128 * self.dtype.bitsize() as u128 == self.data.len() as u128 * 8
            })
            .ok_or_else(|| ModelError::DataLengthMismatch {
                name: self.name.to_string(),
                dtype: self.dtype,
                shape: self.shape.clone(),
                byte_count: self.data.len(),
            })
    }

    /// Passes each element and its flat index to `consume`, converted exactly to `f64`.
    /// Fails at the first element that is not finite as an `f32`.
    pub(crate) fn visit_floats(&self, consume: impl FnMut(usize, f64)) -> Result<(), ModelError> {
        match self.dtype {
            Dtype::F64 => self.visit_elements(f64::from_le_bytes, consume),
            Dtype::F32 => self.visit_elements(|bytes| f32::from_le_bytes(bytes).into(), consume),
            Dtype::F16 => self.visit_elements(|bytes| f16::from_le_bytes(bytes).into(), consume),
            Dtype::BF16 => self.visit_elements(|bytes| bf16::from_le_bytes(bytes).into(), consume),
            dtype => Err(ModelError::UnsupportedDtype {
                name: self.name.to_string(),
                dtype,
            }),
        }
    }

    /// Like [`Self::visit_floats`], but also fails if an element is negative.
    pub(crate) fn visit_spreads(
        &self,
        mut consume: impl FnMut(usize, f64),
    ) -> Result<(), ModelError> {
        let mut first_negative = None;
        self.visit_floats(|index, value| {
            if value < 0.0 {
                first_negative.get_or_insert((index, value));
            }
            consume(index, value);
        })?;
        first_negative.map_or(Ok(()), |(index, value)| {
            let name = self.name.to_string();
            Err(ModelError::NegativeSpread { name, index, value })
        })
    }

    pub(crate) fn is_integer(&self) -> bool {
        use Dtype::{BOOL, I8, I16, I32, I64, U8, U16, U32, U64};
        matches!(
            self.dtype,
            BOOL | I8 | I16 | I32 | I64 | U8 | U16 | U32 | U64
        )
    }

    /// Returns true if all elements are equal.
    pub(crate) fn is_constant(&self) -> bool {
        let shifted = self.data.get(self.dtype.bitsize().div_ceil(8)..);
        shifted.is_none_or(|shifted| self.data.starts_with(shifted))
    }

    pub(crate) fn has_values_of(&self, other: &Self) -> bool {
        (self.dtype, &self.shape, self.data) == (other.dtype, &other.shape, other.data)
    }

    pub(crate) fn check_tie(&self, source: &Self) -> Result<(), ModelError> {
        if !self.has_values_of(source) {
            return Err(ModelError::UntiedTensor {
                name: self.name.to_string(),
                source_name: source.name.to_string(),
            });
        }
        Ok(())
    }

    fn visit_elements<const SIZE: usize>(
        &self,
        decode: impl Fn([u8; SIZE]) -> f64,
        mut consume: impl FnMut(usize, f64),
    ) -> Result<(), ModelError> {
        for (index, &bytes) in self.data.as_chunks().0.iter().enumerate() {
            let value = decode(bytes);
            if !(value as f32).is_finite() {
                return Err(ModelError::NonFiniteTensor {
                    name: self.name.to_string(),
                    index,
                    value,
                });
            }
            consume(index, value);
        }
        Ok(())
    }
}

/// Returns the tensors of a safetensors file, sorted by name.
pub fn read_safetensors(bytes: &[u8]) -> Result<Vec<TensorView<'_>>, ModelError> {
    Ok(parse_safetensors(bytes)?.1)
}

/// Returns the header of a safetensors file, and its tensors sorted by name.
pub(crate) fn parse_safetensors(
    bytes: &[u8],
) -> Result<(Metadata, Vec<TensorView<'_>>), ModelError> {
    let (header_length, header) = SafeTensors::read_metadata(bytes).map_err(|error| {
        ModelError::InvalidSafetensors(match (describe_foreign_format(bytes), error) {
            (Some(description), _) => description.into(),
            (None, SafeTensorError::MetadataIncompleteBuffer) => format!(
                "its {} bytes are not the length that its header states; it may be truncated",
                bytes.len()
            ),
            (None, error) => error.to_string(),
        })
    })?;
    let data = &bytes[size_of::<u64>() + header_length..];
    let tensors = list_tensors(&header, |range| &data[range]);
    Ok((header, tensors))
}

/// Returns the header at the start of `prefix`, and the file length that it states.
pub(crate) fn parse_header(prefix: &[u8]) -> Result<(Metadata, u64), ModelError> {
    let parse = |(length, rest): (&[u8; 8], &[u8])| {
        let text = rest.get(..usize::try_from(u64::from_le_bytes(*length)).ok()?)?;
        let header: Metadata = serde_json::from_slice(text).ok()?;
        let file_length = (length.len() + text.len()).saturating_add(header.data_len());
        Some((header, file_length as u64))
    };
    // The parser of whole files names the defect.
    let parse_file = || Ok((parse_safetensors(prefix)?.0, prefix.len() as u64));
    (prefix.split_first_chunk().and_then(parse)).map_or_else(parse_file, Ok)
}

/// Lists the tensors of `header`, sorted by name. `get_data` maps a range of the data section to its bytes.
pub(crate) fn list_tensors<'a>(
    header: &Metadata,
    get_data: impl Fn(Range<usize>) -> &'a [u8],
) -> Vec<TensorView<'a>> {
    let mut tensors: Vec<_> = header
        .tensors()
        .into_iter()
        .map(|(name, info)| {
            let (start, end) = info.data_offsets;
            TensorView::new(name, info.dtype, info.shape.clone(), get_data(start..end))
        })
        .collect();
    tensors.sort_unstable_by(|left, right| left.name.cmp(&right.name));
    tensors
}

/// Returns what `weight` becomes when it is loaded into a tensor of type `dtype`.
pub(crate) fn round_to_dtype(weight: f32, dtype: Dtype) -> f32 {
    match dtype {
        Dtype::F16 => f16::from_f32(weight).clamp(f16::MIN, f16::MAX).into(),
        Dtype::BF16 => bf16::from_f32(weight).clamp(bf16::MIN, bf16::MAX).into(),
        _ => weight,
    }
}

/// Rounds to the nearest `f32`, saturating at the largest finite value.
#[inline]
pub(crate) fn saturate_to_f32(value: f64) -> f32 {
    (value as f32).clamp(f32::MIN, f32::MAX)
}

/// Iterates over little-endian `f32` values.
pub(crate) fn read_f32_values(bytes: &[u8]) -> impl Iterator<Item = f32> {
    bytes
        .as_chunks()
        .0
        .iter()
        .map(|&value| f32::from_le_bytes(value))
}
