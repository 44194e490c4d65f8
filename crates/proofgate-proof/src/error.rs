//! The error types of the crate.

use std::ops::RangeInclusive;

use thiserror::Error;

/// The largest absolute sum that the largest masking modulus holds.
const MAX_SUM: u64 = (1 << 30) - 1;

/// Round parameters outside the supported limits.
#[derive(Clone, Debug, Error, PartialEq, Eq)]
pub enum ParameterError {
    /// One parameter is outside its range.
    #[error("{name} is {value}; expected a value from {minimum} to {maximum}")]
    OutOfRange {
        /// The name of the parameter.
        name: &'static str,
        /// The rejected value.
        value: u64,
        /// The smallest valid value.
        minimum: u64,
        /// The largest valid value.
        maximum: u64,
    },
    /// The sum of all updates could overflow the masking modulus.
    #[error(
        "the roster has {max_participants} banks, but integer coordinates up to {coordinate_bound} can be summed for at most {}; lower training.bits, or coordinate_bound / scale",
        MAX_SUM / u64::from(*coordinate_bound)
    )]
    Headroom {
        /// The number of banks.
        max_participants: u32,
        /// The coordinate bound of the segment.
        coordinate_bound: u16,
    },
}

impl ParameterError {
    pub(crate) fn check_range(
        name: &'static str,
        value: u64,
        range: RangeInclusive<u64>,
    ) -> Result<(), Self> {
        if !range.contains(&value) {
            let (minimum, maximum) = range.into_inner();
            return Err(Self::OutOfRange {
                name,
                value,
                minimum,
                maximum,
            });
        }
        Ok(())
    }
}

/// A failure to wrap or unwrap a secret key.
#[derive(Clone, Debug, Error, PartialEq, Eq)]
pub enum KeyError {
    /// The recipient's public key is a point of low order.
    #[error("the recipient public key has low order")]
    InvalidPublicKey,
    /// The ciphertext is malformed, or was made for another recipient or `info`.
    #[error("the wrapped key does not decrypt under this key and info")]
    Decryption,
    /// The decrypted key belongs to another public key.
    #[error("the unwrapped key does not match expected_public_key")]
    PublicKeyMismatch,
}

/// An update or a round context for which no valid proof exists.
#[derive(Clone, Debug, Error, PartialEq, Eq)]
pub enum ProveError {
    /// The update has the wrong number of coordinates.
    #[error("the update has {actual} coordinates; the round's dimension is {expected}")]
    Dimension {
        /// The round's dimension.
        expected: usize,
        /// The length of the update.
        actual: usize,
    },
    /// One coordinate exceeds the coordinate bound.
    #[error("update[{index}] exceeds coordinate_bound {bound} in absolute value")]
    CoordinateBound {
        /// The index of the first such coordinate.
        index: usize,
        /// The coordinate bound of its segment.
        bound: u16,
    },
    /// The squared norm exceeds its bound.
    #[error("the squared norm of a segment of the update exceeds squared_norm_bound {bound}")]
    NormBound {
        /// The squared norm bound of the segment.
        bound: u64,
    },
    /// The context does not have one key per subset.
    #[error("the round context has {actual} subset_keys; subset_count is {expected}")]
    SubsetKeyCount {
        /// The round's subset count.
        expected: usize,
        /// The number of keys.
        actual: usize,
    },
    /// A subset's public key is a point of low order.
    #[error("subset_keys[{subset}] has low order")]
    InvalidSubsetKey {
        /// The index of the subset.
        subset: usize,
    },
}

/// The check that rejected a submission.
#[derive(Clone, Debug, Error, PartialEq, Eq)]
pub enum VerifyError {
    /// A byte string does not have the length that the round's parameters imply.
    #[error("the {name} has {actual} bytes; expected {expected}")]
    Length {
        /// The name of the byte string.
        name: &'static str,
        /// The length that the parameters imply.
        expected: usize,
        /// The actual length.
        actual: usize,
    },
    /// A byte string starts with an unknown format version.
    #[error("the {name} has unsupported format version {version}")]
    Version {
        /// The name of the byte string.
        name: &'static str,
        /// The version found.
        version: u8,
    },
    /// A scalar is not below the group order.
    #[error("a scalar is not below the group order")]
    NonCanonicalScalar,
    /// A masked coordinate or mask projection is not below the masking modulus.
    #[error("a residue is not below the masking modulus")]
    NonCanonicalResidue,
    /// The values after the last coordinate of a packed vector are not zero.
    #[error("the padding after the last coordinate is not zero")]
    NonZeroPadding,
    /// A point is not a canonical ristretto255 encoding.
    #[error("a point is not a valid ristretto255 encoding")]
    InvalidPoint,
    /// The masked update is not the one in the commitment.
    #[error("the masked update does not match the digest in the commitment")]
    Digest,
    /// The projection was computed for another submission or round.
    #[error("the projection was computed for another commitment, proof, bank or round")]
    ProjectionMismatch,
    /// A link response is too large to be an integer without reduction.
    #[error("a link response exceeds its integer range")]
    LinkRange,
    /// The masked update is not the committed update plus the claimed masks.
    #[error("the proof does not link the commitment to this masked update, bank, round and model")]
    LinkEquation,
    /// The quadratic relation, which includes both bounds, does not hold.
    #[error("the proof does not establish the coordinate bound and the norm bound")]
    BoundsEquation,
    /// The opening does not evaluate to the claimed values.
    #[error("the opening does not match the evaluations in the proof")]
    EvaluationEquation,
    /// The responses do not open the auxiliary commitment or the row commitments.
    #[error("the responses in the proof do not open its commitments")]
    GroupEquation,
}

impl VerifyError {
    /// Returns whether a length or an encoding is wrong, as opposed to a failed equation.
    pub fn is_malformed(&self) -> bool {
        matches!(
            self,
            Self::Length { .. }
                | Self::Version { .. }
                | Self::NonCanonicalScalar
                | Self::NonCanonicalResidue
                | Self::NonZeroPadding
                | Self::InvalidPoint
        )
    }
}

/// A failure to add to, decode or unmask a sum. The sum is unchanged.
#[derive(Clone, Debug, Error, PartialEq, Eq)]
pub enum SumError {
    /// An input has a wrong length or encoding.
    #[error(transparent)]
    Malformed(#[from] VerifyError),
    /// The block widths or values of an encoded aggregate are not canonical.
    #[error("block {block} of the aggregate has a non-minimal width or a value out of range")]
    NonCanonicalBlock {
        /// The index of the block.
        block: usize,
    },
    /// A sum was created with other parameters, or covers only some blocks.
    #[error("the sum was created with other parameters")]
    ParameterMismatch,
    /// The number of mask sums is not the number of subsets.
    #[error("{actual} mask_sums were given; subset_count is {expected}")]
    SubsetCount {
        /// The round's subset count.
        expected: usize,
        /// The number of mask sums.
        actual: usize,
    },
    /// The secret key does not belong to the subset.
    #[error("the key does not match subset_keys[{subset}] of the round context")]
    SubsetKey {
        /// The index of the subset.
        subset: usize,
    },
    /// The commitment's encapsulation for the subset has low order.
    #[error("the encapsulation for subset {subset} has low order")]
    Decapsulation {
        /// The index of the subset.
        subset: usize,
    },
}

/// An aggregate that is not the sum of the committed updates.
#[derive(Clone, Debug, Error, PartialEq, Eq)]
pub enum AuditError {
    /// The commitment sum or the aggregate was created with other parameters.
    #[error("the commitment sum or the aggregate was created with other parameters")]
    ParameterMismatch,
    /// The aggregate does not open the sum of the commitments.
    #[error("the aggregate does not open the sum of the commitments")]
    Mismatch,
}
