//! The server optimizer's state between rounds, backed by its canonical encoding.

use bytes::Bytes;

use crate::ModelError;
use crate::hashed_bytes::HashedBytes;
use crate::tensor::read_f32_values;

/// Magic and format version. The next byte is the vector count.
const PREFIX: &[u8; 7] = b"PGOPTS\x01";
const HEADER_LENGTH: usize = PREFIX.len() + 1;

/// No vector for FedAvg, the velocity for FedAvgM, or both moments for FedAdam. The default is
/// empty. Cloning copies no vector.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct OptimizerState(HashedBytes);

impl Default for OptimizerState {
    fn default() -> Self {
        Self(HashedBytes::new(encode_zeros(0, 0)))
    }
}

impl OptimizerState {
    /// Decodes the output of [`Self::as_bytes`] without copying it.
    pub fn decode(canonical: Bytes) -> Result<Self, ModelError> {
        validate_encoding(&canonical).map_err(ModelError::InvalidOptimizerState)?;
        Ok(Self(HashedBytes::new(canonical)))
    }

    /// Returns the canonical encoding, which is 8 bytes for the empty state.
    pub fn as_bytes(&self) -> &Bytes {
        self.0.as_bytes()
    }

    /// Returns the SHA-256 digest of [`Self::as_bytes`], computed once.
    pub fn get_hash(&self) -> [u8; 32] {
        self.0.get_hash()
    }

    /// Returns true for the initial state, and for the state after a FedAvg step.
    pub fn is_empty(&self) -> bool {
        self.get_vector_count() == 0
    }

    /// Checks that the state is empty, or belongs to a model with `dimension` trained coordinates.
    pub fn check_dimension(&self, dimension: usize) -> Result<(), ModelError> {
        let value_count = (self.as_bytes().len() - HEADER_LENGTH) / size_of::<f32>();
        match value_count.checked_div(self.get_vector_count().into()) {
            Some(actual) if actual != dimension => Err(ModelError::DimensionMismatch {
                subject: "optimizer state",
                expected: dimension,
                actual,
            }),
            _ => Ok(()),
        }
    }

    fn get_vector_count(&self) -> u8 {
        self.as_bytes()[PREFIX.len()]
    }

    /// Returns a copy whose concatenated vectors `modify` has changed, and the result of `modify`.
    /// If `vector_count` differs, so does the optimizer kind, and the vectors start at zero.
    pub(crate) fn modify_vectors<T>(
        &self,
        vector_count: u8,
        dimension: usize,
        modify: impl FnOnce(&mut [[u8; 4]]) -> T,
    ) -> Result<(T, Self), ModelError> {
        let mut encoding = if self.get_vector_count() == vector_count {
            self.check_dimension(dimension)?;
            self.as_bytes().to_vec()
        } else {
            encode_zeros(vector_count, dimension)
        };
        let values = encoding[HEADER_LENGTH..].as_chunks_mut().0;
        Ok((modify(values), Self(HashedBytes::new(encoding))))
    }
}

fn encode_zeros(vector_count: u8, dimension: usize) -> Vec<u8> {
    let mut encoding =
        vec![0; HEADER_LENGTH + usize::from(vector_count) * dimension * size_of::<f32>()];
    encoding[..PREFIX.len()].copy_from_slice(PREFIX);
    encoding[PREFIX.len()] = vector_count;
    encoding
}

fn validate_encoding(encoding: &[u8]) -> Result<(), String> {
    let Some([vector_count, data @ ..]) = encoding.strip_prefix(PREFIX) else {
        return Err("expected a header with magic PGOPTS and version 1".into());
    };
    let is_valid_length = match vector_count {
        0 => data.is_empty(),
        1 | 2 => {
            !data.is_empty()
                && data
                    .len()
                    .is_multiple_of(usize::from(*vector_count) * size_of::<f32>())
        }
        _ => {
            return Err(format!(
                "the vector count is {vector_count}, expected 0, 1 or 2"
            ));
        }
    };
    if !is_valid_length {
        return Err(format!(
            "{} data bytes do not match the vector count {vector_count}",
            data.len()
        ));
    }
    if let Some(index) = read_f32_values(data).position(|value| !value.is_finite()) {
        return Err(format!("the value at index {index} is not finite"));
    }
    if *vector_count == 2
        && let Some(index) =
            read_f32_values(&data[data.len() / 2..]).position(f32::is_sign_negative)
    {
        return Err(format!("the second moment at index {index} is negative"));
    }
    Ok(())
}
