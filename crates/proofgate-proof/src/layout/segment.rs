//! One segment of a submission: its bounds, and the matrix layout that they imply.

use std::ops::Range;

use crate::arithmetic::modulus::{BLOCK_LEN, Modulus};
use crate::error::ParameterError;
use crate::layout::digits::Digits;

/// `docs/protocol.md` derives the soundness errors and the integer ranges from these two limits.
const MAX_DIMENSION: u64 = 1 << 26;
const MAX_COLUMN_COUNT: usize = 1 << 17;

/// What a bank proves about one segment of its update.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct SegmentBounds {
    /// The number of coordinates.
    pub dimension: usize,
    /// The largest absolute value of a coordinate.
    pub coordinate_bound: u16,
    /// The largest sum of the squared coordinates.
    pub squared_norm_bound: u64,
}

/// The rule that selects the width of the rows. Wider rows mean fewer points per proof, and a longer
/// opening, whose check a batch shares. `journal/row-width.md` has the measurements.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum LayoutVersion {
    /// That of release 0.1: about a quarter of the leaf count to the power 3/4.
    One,
    /// The same, but at most eight times the square root of the leaf count, for small batches.
    Two,
}

impl LayoutVersion {
    fn select_column_count(self, leaf_count: usize) -> usize {
        let bit_count = count_index_bits(leaf_count);
        let widest = match self {
            Self::One => MAX_COLUMN_COUNT,
            Self::Two => 8 << (bit_count / 2),
        };
        (1 << ((3 * bit_count + 1) / 4) >> 2)
            .min(widest)
            .max(BLOCK_LEN)
    }
}

/// A position between two segments, in each sequence that concatenates all segments.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Offsets {
    pub coordinate: usize,
    pub row: usize,
    pub block: usize,
    pub masked_update_byte: usize,
    pub proof_byte: usize,
}

/// The sizes and bounds of the proof of one segment.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct SegmentParameters {
    pub index: usize,
    pub bounds: SegmentBounds,
    pub start: Offsets,
    pub end: Offsets,
    subset_count: usize,
    /// A power of two.
    pub column_count: usize,
    pub digits: Digits,
    pub modulus: Modulus,
    /// Whether a bank's weight multiplies this segment in a sum. No proof depends on it.
    pub is_weighted: bool,
}

impl SegmentParameters {
    /// Lays out the segment that follows `previous`, or the first one.
    pub fn new(
        version: LayoutVersion,
        previous: Option<&Self>,
        bounds: SegmentBounds,
        max_participants: u32,
        subset_count: usize,
    ) -> Result<Self, ParameterError> {
        let SegmentBounds {
            dimension,
            coordinate_bound,
            squared_norm_bound,
        } = bounds;
        ParameterError::check_range("dimension", dimension as u64, 1..=MAX_DIMENSION)?;
        ParameterError::check_range(
            "coordinate_bound",
            coordinate_bound.into(),
            1..=i16::MAX as u64,
        )?;
        ParameterError::check_range(
            "squared_norm_bound",
            squared_norm_bound,
            0..=i64::MAX as u64,
        )?;
        let digits = Digits::new(dimension, coordinate_bound);
        let leaf_count = digits.count * dimension + digits.get_table_start(digits.count);
        let column_count = version.select_column_count(leaf_count);
        let start = previous.map(|previous| previous.end).unwrap_or_default();
        let segment = Self {
            index: previous.map_or(0, |previous| previous.index + 1),
            bounds,
            start,
            end: start,
            subset_count,
            column_count,
            digits,
            is_weighted: true,
            modulus: Modulus::select(u64::from(max_participants) * u64::from(coordinate_bound))
                .ok_or(ParameterError::Headroom {
                    max_participants,
                    coordinate_bound,
                })?,
        };
        let end = Offsets {
            coordinate: start.coordinate + dimension,
            row: start.row + segment.get_row_count(),
            block: start.block + dimension.div_ceil(BLOCK_LEN),
            masked_update_byte: start.masked_update_byte
                + segment.modulus.get_packed_len(dimension),
            proof_byte: start.proof_byte + segment.get_proof_len(),
        };
        Ok(Self { end, ..segment })
    }

    pub fn get_dimension(&self) -> usize {
        self.bounds.dimension
    }

    pub fn get_coordinate_bound(&self) -> u16 {
        self.bounds.coordinate_bound
    }

    pub fn get_squared_norm_bound(&self) -> u64 {
        self.bounds.squared_norm_bound
    }

    pub fn get_subset_count(&self) -> usize {
        self.subset_count
    }

    /// The indices of this segment in an update or an aggregate.
    pub fn get_coordinates(&self) -> Range<usize> {
        self.start.coordinate..self.end.coordinate
    }

    /// The indices of this segment among the row commitments and their blinders.
    pub fn get_rows(&self) -> Range<usize> {
        self.start.row..self.end.row
    }

    pub fn get_row_count(&self) -> usize {
        self.bounds.dimension.div_ceil(self.column_count)
    }

    /// The coordinate indices of `row`. Only the last row can be shorter than `column_count`.
    pub fn get_row_range(&self, row: usize) -> Range<usize> {
        row * self.column_count..self.bounds.dimension.min((row + 1) * self.column_count)
    }

    /// The rows of the leaf matrix that hold digits. The multiplicities follow them.
    pub fn get_digit_row_count(&self) -> usize {
        self.digits.count * self.get_row_count()
    }

    pub fn get_leaf_row_count(&self) -> usize {
        let table_len = self.digits.get_table_start(self.digits.count);
        self.get_digit_row_count() + table_len.div_ceil(self.column_count)
    }

    /// The number of row commitments in a proof: the leaf rows after the first digit, and the pad row.
    pub fn get_proof_row_count(&self) -> usize {
        self.get_leaf_row_count() - self.get_row_count() + 1
    }

    /// The depth of the fraction tree.
    pub fn get_layer_count(&self) -> usize {
        count_index_bits(self.get_leaf_row_count() * self.column_count)
    }

    /// The sumcheck rounds of all layers. Layer `l` has `l` of them.
    pub fn get_layer_round_count(&self) -> usize {
        (0..self.get_layer_count()).sum()
    }

    /// The sumcheck rounds that bind the row index.
    pub fn get_row_rounds(&self) -> Range<usize> {
        0..count_index_bits(self.get_row_count())
    }

    /// The sumcheck rounds that bind the column index.
    pub fn get_column_rounds(&self) -> Range<usize> {
        let start = self.get_row_rounds().end;
        start..start + count_index_bits(self.column_count)
    }

    pub fn get_sumcheck_round_count(&self) -> usize {
        self.get_column_rounds().end
    }

    /// The byte length of the proof of this segment.
    pub fn get_proof_len(&self) -> usize {
        let test_count = self.modulus.get_link_test_count();
        let header_len = 32 * (self.get_proof_row_count() + 2);
        let link_len = test_count * (32 + 4 * self.get_subset_count());
        let round_count = self.get_sumcheck_round_count() + self.get_layer_round_count();
        let sumcheck_len = 32 * (2 * round_count + 4 * self.get_layer_count() + 3);
        let announcement_len = 32 * 5;
        let auxiliary_len = AuxiliaryLayout::new(self).len;
        let response_len = 32 * (auxiliary_len + 1 + self.get_subset_count());
        let opening_len = 32 * self.column_count;
        let tags_len = 32 * self.get_subset_count();
        1 + header_len
            + link_len
            + sumcheck_len
            + announcement_len
            + response_len
            + opening_len
            + tags_len
    }
}

/// The indices of the parts of the auxiliary vector `a`.
pub struct AuxiliaryLayout {
    /// `s_t`: the bits of the norm bound minus the squared norm.
    pub slack_bits: Range<usize>,
    /// `pi_m`.
    pub link_pads: Range<usize>,
    /// Two pads per row round and column round.
    pub round_pads: Range<usize>,
    /// Four pads per layer.
    pub children_pads: Range<usize>,
    /// `a_f`, `a_x` and `a_o`.
    pub evaluation_pads: Range<usize>,
    /// `a_*`.
    pub relation_pad: usize,
    pub len: usize,
}

impl AuxiliaryLayout {
    pub fn new(parameters: &SegmentParameters) -> Self {
        let mut len = 0;
        let mut allocate = |count: usize| {
            len += count;
            len - count..len
        };
        let slack_bit_count = u64::BITS - parameters.get_squared_norm_bound().leading_zeros();
        let layout = Self {
            slack_bits: allocate(slack_bit_count as usize),
            link_pads: allocate(parameters.modulus.get_link_test_count()),
            round_pads: allocate(2 * parameters.get_sumcheck_round_count()),
            children_pads: allocate(4 * parameters.get_layer_count()),
            evaluation_pads: allocate(3),
            relation_pad: allocate(1).start,
            len,
        };
        // An entry of `a` or of the pad row without a generator would not be bound by its commitment.
        assert!(len.max(2 * parameters.get_layer_round_count()) <= parameters.column_count);
        layout
    }
}

fn count_index_bits(len: usize) -> usize {
    len.next_power_of_two().ilog2() as usize
}
