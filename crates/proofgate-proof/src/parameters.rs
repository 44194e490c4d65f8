//! The public parameters of a round and the matrix layout that they imply.

use std::ops::Range;

use crate::error::ParameterError;
use crate::messages;
use crate::modulus::{BLOCK_LEN, Modulus};

const MAX_DIMENSION: u64 = 1 << 23;
const MAX_SUBSET_COUNT: u64 = 128;

/// From this size of the bit planes on, rows are twice as wide and the opening is folded once. That
/// halves the points per proof. At smaller sizes it would slow the prover by more than a third; see
/// `journal/proof-speed.md`.
const MIN_FOLDED_BIT_COUNT: usize = 1 << 23;

/// The sizes and bounds of a round. Every byte length follows from them.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Parameters {
    dimension: usize,
    coordinate_bound: u16,
    squared_norm_bound: u64,
    subset_count: usize,
    pub(crate) column_count: usize,
    /// How often the opening is halved before it is sent.
    pub(crate) fold_count: usize,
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
        let mut parameters = Self {
            dimension,
            coordinate_bound,
            squared_norm_bound,
            subset_count,
            column_count: 0,
            fold_count: 0,
            modulus: Modulus::select(u64::from(max_participants) * u64::from(coordinate_bound))?,
        };
        // Wider rows mean fewer points to verify and a longer opening to prove and send.
        let bit_count = parameters.get_plane_count() * dimension;
        let opening_len = (12 * bit_count)
            .isqrt()
            .min(dimension)
            .next_multiple_of(BLOCK_LEN);
        parameters.fold_count = usize::from(bit_count >= MIN_FOLDED_BIT_COUNT);
        parameters.column_count = opening_len << parameters.fold_count;
        Ok(parameters)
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

    /// The number of scalars of the opening in a proof.
    pub(crate) fn get_opening_len(&self) -> usize {
        self.column_count >> self.fold_count
    }

    /// The bit length of `2 * coordinate_bound`.
    pub(crate) fn get_plane_count(&self) -> usize {
        self.coordinate_bound.ilog2() as usize + 2
    }

    /// The weight of a bit plane. The subset sums of the weights are `0..=2 * coordinate_bound`.
    pub(crate) fn get_plane_weight(&self, plane: usize) -> u16 {
        if plane + 1 < self.get_plane_count() {
            1 << plane
        } else {
            2 * self.coordinate_bound - ((1 << plane) - 1)
        }
    }

    /// The number of plane commitments in a proof. Plane 0 is implied by the row commitments.
    pub(crate) fn get_plane_commitment_count(&self) -> usize {
        self.get_row_count() * (self.get_plane_count() - 1)
    }

    /// The sumcheck rounds that bind the plane index.
    pub(crate) fn get_plane_rounds(&self) -> Range<usize> {
        0..count_index_bits(self.get_plane_count())
    }

    /// The sumcheck rounds that bind the row index.
    pub(crate) fn get_row_rounds(&self) -> Range<usize> {
        let start = self.get_plane_rounds().end;
        start..start + count_index_bits(self.get_row_count())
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
            parameters.fold_count as u64,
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
