//! The public parameters of a round and the matrix layout that they imply.

use std::ops::Range;

use crate::digits::Digits;
use crate::error::ParameterError;
use crate::messages;
use crate::modulus::{BLOCK_LEN, Modulus};

const MAX_DIMENSION: u64 = 1 << 23;
const MAX_SUBSET_COUNT: u64 = 128;

/// The sizes and bounds of a round. Every byte length follows from them.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Parameters {
    dimension: usize,
    coordinate_bound: u16,
    squared_norm_bound: u64,
    subset_count: usize,
    /// A power of two.
    pub(crate) column_count: usize,
    pub(crate) digits: Digits,
    pub(crate) modulus: Modulus,
}

impl Parameters {
    /// Checks every limit, and selects the smallest masking modulus in which `max_participants`
    /// updates sum without overflow. A sum of more updates can overflow, and then fails the audit.
    pub fn new(
        dimension: usize,
        coordinate_bound: u16,
        squared_norm_bound: u64,
        max_participants: u32,
        subset_count: usize,
    ) -> Result<Self, ParameterError> {
        for (name, value, minimum, maximum) in [
            ("dimension", dimension as u64, 1, MAX_DIMENSION),
            (
                "coordinate_bound",
                coordinate_bound.into(),
                1,
                i16::MAX as u64,
            ),
            ("squared_norm_bound", squared_norm_bound, 0, i64::MAX as u64),
            (
                "max_participants",
                max_participants.into(),
                1,
                u32::MAX.into(),
            ),
            ("subset_count", subset_count as u64, 1, MAX_SUBSET_COUNT),
        ] {
            if !(minimum..=maximum).contains(&value) {
                return Err(ParameterError::OutOfRange {
                    name,
                    value,
                    minimum,
                    maximum,
                });
            }
        }
        let digits = Digits::new(dimension, coordinate_bound);
        // Wider rows mean fewer points to verify and a longer opening to prove and send. The width is
        // about a quarter of the leaf count to the power 3/4; see `journal/lookup-argument.md`.
        let leaf_count = digits.count * dimension + digits.get_table_start(digits.count);
        let column_count = (1 << ((3 * count_index_bits(leaf_count) + 1) / 4) >> 2).max(BLOCK_LEN);
        Ok(Self {
            dimension,
            coordinate_bound,
            squared_norm_bound,
            subset_count,
            column_count,
            digits,
            modulus: Modulus::select(u64::from(max_participants) * u64::from(coordinate_bound))?,
        })
    }

    /// The number of coordinates of an update.
    pub fn get_dimension(&self) -> usize {
        self.dimension
    }

    /// The largest absolute value of a coordinate.
    pub fn get_coordinate_bound(&self) -> u16 {
        self.coordinate_bound
    }

    /// The largest sum of the squared coordinates.
    pub fn get_squared_norm_bound(&self) -> u64 {
        self.squared_norm_bound
    }

    /// The number of coordinator subsets, each of which contributes one mask.
    pub fn get_subset_count(&self) -> usize {
        self.subset_count
    }

    /// The exact byte length of a commitment.
    pub fn get_commitment_len(&self) -> usize {
        messages::Commitment::get_encoded_len(self)
    }

    /// The exact byte length of a proof.
    pub fn get_proof_len(&self) -> usize {
        messages::Proof::get_encoded_len(self)
    }

    /// The exact byte length of a masked update.
    pub fn get_masked_update_len(&self) -> usize {
        self.modulus.get_packed_len(self.dimension)
    }

    pub(crate) fn get_row_count(&self) -> usize {
        self.dimension.div_ceil(self.column_count)
    }

    /// The coordinate indices of `row`. Only the last row can be shorter than `column_count`.
    pub(crate) fn get_row_range(&self, row: usize) -> Range<usize> {
        row * self.column_count..self.dimension.min((row + 1) * self.column_count)
    }

    /// The rows of the leaf matrix that hold digits. The multiplicities follow them.
    pub(crate) fn get_digit_row_count(&self) -> usize {
        self.digits.count * self.get_row_count()
    }

    pub(crate) fn get_leaf_row_count(&self) -> usize {
        let table_len = self.digits.get_table_start(self.digits.count);
        self.get_digit_row_count() + table_len.div_ceil(self.column_count)
    }

    /// The number of row commitments in a proof: the leaf rows after the first digit, and the pad row.
    pub(crate) fn get_proof_row_count(&self) -> usize {
        self.get_leaf_row_count() - self.get_row_count() + 1
    }

    /// The depth of the fraction tree.
    pub(crate) fn get_layer_count(&self) -> usize {
        count_index_bits(self.get_leaf_row_count() * self.column_count)
    }

    /// The sumcheck rounds of all layers. Layer `l` has `l` of them.
    pub(crate) fn get_layer_round_count(&self) -> usize {
        (0..self.get_layer_count()).sum()
    }

    /// The sumcheck rounds that bind the row index.
    pub(crate) fn get_row_rounds(&self) -> Range<usize> {
        0..count_index_bits(self.get_row_count())
    }

    /// The sumcheck rounds that bind the column index.
    pub(crate) fn get_column_rounds(&self) -> Range<usize> {
        let start = self.get_row_rounds().end;
        start..start + count_index_bits(self.column_count)
    }

    pub(crate) fn get_sumcheck_round_count(&self) -> usize {
        self.get_column_rounds().end
    }
}

fn count_index_bits(len: usize) -> usize {
    len.next_power_of_two().ilog2() as usize
}

/// The public statement that all proofs of one round share.
#[derive(Clone, Debug)]
pub struct RoundContext {
    /// The random identifier of the cluster.
    pub cluster_id: [u8; 32],
    /// The round number, which a cluster never reuses.
    pub round: u64,
    /// The hash of the model that the round trains.
    pub model_hash: [u8; 32],
    /// The sizes and bounds of the round.
    pub parameters: Parameters,
    /// The HPKE public key of each subset.
    pub subset_keys: Vec<[u8; 32]>,
}

impl RoundContext {
    /// Hashes every field. Only the last field has a variable length.
    pub(crate) fn compute_digest(&self) -> [u8; 32] {
        let parameters = &self.parameters;
        let mut hasher = blake3::Hasher::new_derive_key("proofgate v1 round context");
        hasher.update(&self.cluster_id).update(&self.model_hash);
        for integer in [
            self.round,
            parameters.dimension as u64,
            parameters.coordinate_bound.into(),
            parameters.squared_norm_bound,
            parameters.column_count as u64,
            parameters.digits.count as u64,
            parameters.modulus.value.into(),
            parameters.subset_count as u64,
        ] {
            hasher.update(&integer.to_le_bytes());
        }
        hasher
            .update(self.subset_keys.as_flattened())
            .finalize()
            .into()
    }
}
