//! The server optimizer's state between rounds, backed by its canonical encoding.

use bytes::Bytes;

use crate::block_step::WeightCopy;
use crate::hashed_bytes::HashedBytes;
use crate::tensor::read_f32_values;
use crate::{ModelError, Moments, Optimizer};

/// The next bytes are the format version and the number of the optimizer's vectors.
const MAGIC: &[u8; 6] = b"PGOPTS";
const HEADER_LENGTH: usize = MAGIC.len() + 2;

/// The version of a state in which the remainders of the block code follow the optimizer's vectors.
const VERSION_WITH_REMAINDERS: u8 = 2;

/// The version of a state in which the anchors of the running statistics follow them, and then their number.
const VERSION_WITH_ANCHORS: u8 = 3;

/// No vector for FedAvg, the velocity for FedAvgM, or both moments for FedAdam; after a step
/// in the block code, also its remainders, and otherwise any anchors of the statistics. The default is empty. Cloning copies no vector.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct OptimizerState(HashedBytes);

impl Default for OptimizerState {
    fn default() -> Self {
        Self(HashedBytes::new(encode_zeros(0, false, 0, &[])))
    }
}

impl OptimizerState {
    /// Decodes the output of [`Self::as_bytes`] without copying it.
    pub fn decode(canonical: Bytes) -> Result<Self, ModelError> {
        validate_encoding(&canonical)?;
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

    /// Returns true if it has no vector, like the initial state, or that after a FedAvg step outside the block code.
    pub fn is_empty(&self) -> bool {
        self.get_vector_count() == 0
    }

    /// Checks that the state is empty, or belongs to a model with `dimension` trained coordinates.
    pub fn check_dimension(&self, dimension: usize) -> Result<(), ModelError> {
        let value_count = self.get_values().len();
        match value_count.checked_div(self.get_vector_count().into()) {
            Some(actual) if actual != dimension => Err(ModelError::DimensionMismatch {
                subject: "optimizer state",
                expected: dimension,
                actual,
            }),
            _ => Ok(()),
        }
    }

    fn get_moment_count(&self) -> u8 {
        self.as_bytes()[MAGIC.len() + 1]
    }

    fn has_remainders(&self) -> bool {
        self.as_bytes()[MAGIC.len()] == VERSION_WITH_REMAINDERS
    }

    fn get_vector_count(&self) -> u8 {
        self.get_moment_count() + u8::from(self.has_remainders())
    }

    fn get_values(&self) -> &[[u8; 4]] {
        self.split_data()[0].as_chunks().0
    }

    fn split_data(&self) -> [&[u8]; 2] {
        let bytes = self.as_bytes();
        split_anchors(bytes[MAGIC.len()], &bytes[HEADER_LENGTH..]).expect("the encoding is valid")
    }

    /// Returns one anchor per channel of the running statistics, or none.
    pub(crate) fn get_anchors(&self) -> Vec<Moments> {
        read_anchors(self.split_data()[1]).collect()
    }

    /// Lists the moments and the remainders of a model with `dimension` trained coordinates.
    pub(crate) fn list_vectors(&self, dimension: usize) -> impl Iterator<Item = &[[u8; 4]]> {
        self.get_values().chunks_exact(dimension)
    }

    /// Returns what the previous step has left unapplied; only the block code leaves anything.
    pub(crate) fn get_remainders(&self) -> &[[u8; 4]] {
        let values = self.get_values();
        let dimension = values.len() / usize::from(self.get_vector_count().max(1));
        &values[usize::from(self.get_moment_count()) * dimension..]
    }

    /// Returns this state of the block code, with `copies` applied to its remainders.
    pub(crate) fn copy_remainders(&self, copies: &[WeightCopy]) -> Self {
        let mut encoding = self.as_bytes().to_vec();
        let start = encoding.len() - size_of_val(self.get_remainders());
        WeightCopy::apply_all(copies, encoding[start..].as_chunks_mut().0);
        Self(HashedBytes::new(encoding))
    }

    /// Returns the result of `modify`, and the state after a step of `optimizer`, whose vectors `modify`
    /// has written: both moments and the remainders, each empty if it is not used.
    /// The moments start from this state, or at zero if the kind of optimizer differs.
    pub(crate) fn modify_vectors<T>(
        &self,
        optimizer: Optimizer,
        dimension: usize,
        has_remainders: bool,
        anchors: &[Moments],
        modify: impl FnOnce([&mut [[u8; 4]]; 2], &mut [[u8; 4]]) -> T,
    ) -> Result<(T, Self), ModelError> {
        let moment_count = match optimizer {
            Optimizer::FedAvg { .. } => 0,
            Optimizer::FedAvgM { .. } => 1,
            Optimizer::FedAdam { .. } => 2,
        };
        let is_same_kind = self.get_moment_count() == moment_count;
        if is_same_kind || self.has_remainders() {
            self.check_dimension(dimension)?;
        }
        let mut encoding = encode_zeros(moment_count, has_remainders, dimension, anchors);
        let values = encoding[HEADER_LENGTH..].as_chunks_mut().0;
        let (moments, remainders) = values.split_at_mut(usize::from(moment_count) * dimension);
        let remainders = &mut remainders[..usize::from(has_remainders) * dimension];
        if is_same_kind {
            moments.copy_from_slice(&self.get_values()[..moments.len()]);
        }
        let moments = moments.split_at_mut(dimension.min(moments.len()));
        let result = modify(moments.into(), remainders);
        Ok((result, Self(HashedBytes::new(encoding))))
    }
}

fn encode_zeros(
    moment_count: u8,
    has_remainders: bool,
    dimension: usize,
    anchors: &[Moments],
) -> Vec<u8> {
    let vector_count = usize::from(moment_count) + usize::from(has_remainders);
    let values = anchors.iter().flat_map(|it| [it.mean, it.variance]);
    let mut trailer = Vec::from_iter(values.flat_map(f32::to_le_bytes));
    let version = if !anchors.is_empty() {
        trailer.extend((anchors.len() as u32).to_le_bytes());
        VERSION_WITH_ANCHORS
    } else if has_remainders {
        VERSION_WITH_REMAINDERS
    } else {
        1
    };
    let end = HEADER_LENGTH + vector_count * dimension * size_of::<f32>();
    let mut encoding = vec![0; end + trailer.len()];
    encoding[..MAGIC.len()].copy_from_slice(MAGIC);
    encoding[MAGIC.len()..HEADER_LENGTH].copy_from_slice(&[version, moment_count]);
    encoding[end..].copy_from_slice(&trailer);
    encoding
}

/// Splits the `data` after the header into the vectors and the anchors.
fn split_anchors(version: u8, data: &[u8]) -> Option<[&[u8]; 2]> {
    if version != VERSION_WITH_ANCHORS {
        return Some([data, &[]]);
    }
    let (data, count) = data.split_last_chunk()?;
    let length = (u32::from_le_bytes(*count) as usize).checked_mul(size_of::<Moments>())?;
    (length > 0).then_some(data.split_at(data.len().checked_sub(length)?).into())
}

fn read_anchors(bytes: &[u8]) -> impl Iterator<Item = Moments> {
    let pairs = bytes.as_chunks().0.as_chunks().0.iter();
    pairs.map(|&[mean, variance]| Moments {
        mean: f32::from_le_bytes(mean),
        variance: f32::from_le_bytes(variance),
    })
}

fn validate_encoding(encoding: &[u8]) -> Result<(), ModelError> {
    let refuse = |cause| Err(ModelError::InvalidOptimizerState(cause));
    let Some(&[version @ (1..=3), moment_count, ref data @ ..]) = encoding.strip_prefix(MAGIC)
    else {
        return refuse("expected a header with magic PGOPTS and version 1 to 3".into());
    };
    let Some([data, anchors]) = split_anchors(version, data) else {
        return refuse("the number of anchors is 0, or exceeds the data".into());
    };
    if let Some(index) = read_anchors(anchors).position(|anchor| !anchor.is_valid()) {
        return refuse(format!(
            "anchor {index} is not finite or has a negative variance"
        ));
    }
    if moment_count > 2 {
        return refuse(format!(
            "the vector count is {moment_count}, expected 0, 1 or 2"
        ));
    }
    let vector_count = usize::from(moment_count) + usize::from(version == VERSION_WITH_REMAINDERS);
    let vector_bytes = data.len().checked_div(vector_count).unwrap_or(0);
    if vector_bytes * vector_count != data.len()
        || !vector_bytes.is_multiple_of(size_of::<f32>())
        || (vector_count > 0 && data.is_empty())
    {
        return refuse(format!(
            "{} data bytes do not match the vector count {vector_count}",
            data.len()
        ));
    }
    if let Some(index) = read_f32_values(data).position(|value| !value.is_finite()) {
        return refuse(format!("the value at index {index} is not finite"));
    }
    if moment_count == 2
        && let Some(index) =
            read_f32_values(&data[vector_bytes..2 * vector_bytes]).position(f32::is_sign_negative)
    {
        return refuse(format!("the second moment at index {index} is negative"));
    }
    Ok(())
}
