//! Looks up the bin of a sum, and the center of a bin.

use super::bins::Bins;
use super::contexts::FIRST_LOSSLESS_CONTEXT;

/// Smaller magnitudes and bin numbers are looked up in a table.
const TABLE_LENGTH: u32 = 2_048;

struct BinTables {
    bins: Bins,
    indices: Vec<u32>,
    centers: Vec<i32>,
}

/// The bins of the tensors that may be rounded, and of the others.
pub(super) struct Quantizer([BinTables; 2]);

impl Quantizer {
    pub fn new(coarseness: u8, total_weight: u32) -> Self {
        Self([coarseness, 0].map(|coarseness| {
            let bins = Bins::new(coarseness, total_weight);
            BinTables {
                indices: Vec::from_iter((0..TABLE_LENGTH).map(|it| bins.find_index(it))),
                centers: Vec::from_iter((0..TABLE_LENGTH).map(|it| bins.compute_center(it))),
                bins,
            }
        }))
    }

    /// Returns the number of the bin of `sum`.
    #[inline]
    pub fn find_index(&self, context: u8, sum: i32) -> u32 {
        let (BinTables { bins, indices, .. }, magnitude) =
            (self.get_tables(context), sum.unsigned_abs());
        (indices.get(magnitude as usize).copied()).unwrap_or_else(|| bins.find_index(magnitude))
    }

    #[inline]
    pub fn find_center(&self, context: u8, index: u32, is_negative: bool) -> i32 {
        let BinTables { bins, centers, .. } = self.get_tables(context);
        let center =
            (centers.get(index as usize).copied()).unwrap_or_else(|| bins.compute_center(index));
        center * (1 - 2 * i32::from(is_negative))
    }

    #[inline]
    fn get_tables(&self, context: u8) -> &BinTables {
        &self.0[usize::from(context >= FIRST_LOSSLESS_CONTEXT)]
    }
}
