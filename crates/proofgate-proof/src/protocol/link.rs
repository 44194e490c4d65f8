//! The link between the commitment and the masked update: random projections modulo `q`.

use std::array;
use std::convert::Infallible;
use std::ops::Range;

use crate::arithmetic::column_sums::{ColumnSums, GROUP_LEN, SUM_BITS, TILE_ROW_COUNT};
use crate::arithmetic::field::Scalar;
use crate::arithmetic::modulus::{BLOCK_LEN, Chunk};
use crate::arithmetic::multilinear::Evaluator;
use crate::arithmetic::unreduced::compute_word_product;
use crate::layout::segment::SegmentParameters;
use crate::primitives::stream::{ResidueStream, StreamKey};
use crate::protocol::seed::MaskSeed;

/// A link response `z_m` is below `2^241`, so it determines an integer and not only a scalar.
pub const RESPONSE_BITS: u32 = 241;

/// Wider row factors are split into two limbs, since the column sums would be full after a few rows.
const MAX_LIMB_BITS: u32 = 24;

/// The tensor `r_m`, whose entry at `(row, column)` is `rows[row] * columns[column]`.
pub struct LinkTest {
    pub rows: Vec<u32>,
    pub columns: Vec<u32>,
}

pub struct LinkTests {
    pub parameters: SegmentParameters,
    pub tests: Vec<LinkTest>,
}

impl LinkTests {
    pub fn new(parameters: &SegmentParameters, link_seed: &[u8; 32]) -> Self {
        let derive_test = |test: usize| {
            let mut columns = StreamKey::derive(link_seed, "link test", &[test as u8])
                .generate_residues(
                    parameters.modulus,
                    parameters.column_count + parameters.get_row_count(),
                );
            LinkTest {
                rows: columns.split_off(parameters.column_count),
                columns,
            }
        };
        let tests = (0..parameters.modulus.get_link_test_count())
            .map(derive_test)
            .collect();
        Self {
            parameters: *parameters,
            tests,
        }
    }

    /// Returns `v_{j,m} = <r_m, mask_j> + kappa_j[m]` for every test.
    pub fn project_mask(&self, seed: &MaskSeed, nonce: &[u8; 32]) -> Vec<u32> {
        let modulus = self.parameters.modulus;
        let mask = seed.open_mask_stream(modulus);
        let mut residues = self.project_stream(&mask);
        modulus.add_vector(
            &mut residues,
            &seed.derive_link_pads(&self.parameters, nonce),
        );
        residues
    }

    /// Returns `<r_m, stream> mod q` for every test.
    pub fn project_stream(&self, stream: &ResidueStream) -> Vec<u32> {
        let (dimension, stride) = (
            self.parameters.get_dimension(),
            self.parameters.column_count,
        );
        let Ok(residues) = self.project_range::<Infallible>(0..dimension, |start, tile| {
            stream.fill_rows(start, (BLOCK_LEN, stride), tile);
            Ok(())
        });
        residues
    }

    /// Returns `sum_m betas[m] * r_m(point)`.
    pub fn evaluate(&self, betas: &[Scalar], point: &[Scalar]) -> Scalar {
        let rows = Evaluator::new(&point[self.parameters.get_row_rounds()]);
        let columns = Evaluator::new(&point[self.parameters.get_column_rounds()]);

        let evaluate_test = |test: &LinkTest| {
            rows.evaluate(&test.rows, compute_word_product)
                * columns.evaluate(&test.columns, compute_word_product)
        };
        self.tests
            .iter()
            .zip(betas)
            .map(|(test, beta)| evaluate_test(test) * beta)
            .sum()
    }

    /// Returns the terms of `<r_m, vector> mod q` at `indices`, which start at a multiple of `BLOCK_LEN`, for every
    /// test. `fill_tile` writes the block of the vector that starts at an index, and the blocks of the same columns in
    /// the next rows. The row factors are applied first, so each residue is loaded once for several tests.
    pub fn project_range<E>(
        &self,
        indices: Range<usize>,
        mut fill_tile: impl FnMut(usize, &mut [u32]) -> Result<(), E>,
    ) -> Result<Vec<u32>, E> {
        let SegmentParameters {
            modulus,
            column_count,
            ..
        } = self.parameters;
        let bit_len = modulus.get_bit_len();
        let limb_bits = bit_len.div_ceil(bit_len.div_ceil(MAX_LIMB_BITS));
        let band_stride = column_count << (SUM_BITS - bit_len - limb_bits);
        let shifts = (0..bit_len).step_by(limb_bits as usize);
        let limbs = Vec::from_iter(
            (0..self.tests.len()).flat_map(|test| shifts.clone().map(move |shift| (test, shift))),
        );
        // The last tile may exceed the rows.
        let rows =
            indices.start / column_count..indices.end.div_ceil(column_count) + TILE_ROW_COUNT;
        let mut groups = Vec::from_iter(limbs.chunks(GROUP_LEN).map(|limbs| {
            let get_factor = |row: usize, index: usize| {
                let &(test, shift) = limbs.get(index)?;
                Some(self.tests[test].rows.get(row)? >> shift & ((1 << limb_bits) - 1))
            };
            let list_factors =
                |row| array::from_fn(|it| get_factor(row, it).map_or(0.0, f64::from));
            (
                limbs,
                Vec::from_iter(rows.clone().map(list_factors)),
                ColumnSums::new(),
            )
        }));
        let (tile, mut sums) = (&mut Chunk::new().0, vec![0; self.tests.len()]);
        for first_start in indices.clone().take(column_count).step_by(BLOCK_LEN) {
            for band_start in (first_start..indices.end).step_by(band_stride) {
                let band = band_start..indices.end.min(band_start + band_stride);
                for start in band.step_by(TILE_ROW_COUNT * column_count) {
                    let count_residues = |row| {
                        (indices.end.saturating_sub(start + row * column_count)).min(BLOCK_LEN)
                    };
                    let len = (0..TILE_ROW_COUNT).map(count_residues).sum();
                    fill_tile(start, &mut tile[..len])?;
                    tile[len..].fill(0);
                    for (_, factors, column_sums) in &mut groups {
                        let factors = factors[start / column_count - rows.start..].first_chunk();
                        column_sums.add_tile(tile, factors.expect("the rows are padded"));
                    }
                }
                for (limbs, _, column_sums) in &mut groups {
                    for (index, &(test, shift)) in limbs.iter().enumerate() {
                        let (blocks, _) = self.tests[test].columns.as_chunks();
                        let factors = &blocks[first_start % column_count / BLOCK_LEN];
                        sums[test] += column_sums.take_product(index, factors) << shift;
                    }
                }
            }
        }
        Ok(sums.into_iter().map(|sum| modulus.reduce(sum)).collect())
    }
}
