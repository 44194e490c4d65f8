//! The link between the commitment and the masked update: random projections modulo `q`.

use std::array;
use std::convert::Infallible;
use std::ops::Range;

use multiversion::multiversion;
use zeroize::Zeroize;

use crate::arithmetic::field::Scalar;
use crate::arithmetic::modulus::{BLOCK_LEN, CHUNK_LEN, Chunk};
use crate::arithmetic::multilinear::Evaluator;
use crate::arithmetic::unreduced::compute_word_product;
use crate::layout::segment::SegmentParameters;
use crate::primitives::stream::{ResidueStream, StreamKey};
use crate::protocol::seed::MaskSeed;

/// A link response `z_m` is below `2^241`, so it determines an integer and not only a scalar.
pub const RESPONSE_BITS: u32 = 241;

/// The rows that share one pass over the column factors. Their bytes stay in the second-level cache.
const BAND_ROW_COUNT: usize = 8;

/// The rows of `BLOCK_LEN` columns in a [`Chunk`].
const TILE_ROW_COUNT: usize = CHUNK_LEN / BLOCK_LEN;

/// For two tests, the sums of `BLOCK_LEN` columns times the row factors.
#[derive(Clone)]
#[repr(align(64))]
struct ColumnSums([[u64; BLOCK_LEN]; 2]);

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

    /// Returns `<r_m, stream> mod q` for every test. It applies the row factors first, so that each residue is loaded
    /// once for two tests, and no vector is summed across its lanes.
    pub fn project_stream(&self, stream: &ResidueStream) -> Vec<u32> {
        let SegmentParameters {
            modulus,
            column_count,
            ..
        } = self.parameters;
        let (dimension, row_count) = (
            self.parameters.get_dimension(),
            self.parameters.get_row_count(),
        );
        if modulus.may_overflow(row_count) {
            let Ok(residues) = self.project_range::<Infallible>(0..dimension, |start, chunk| {
                stream.fill(start, chunk);
                Ok(())
            });
            return residues;
        }
        let (tile, mut sums) = (&mut Chunk::new().0, vec![0; self.tests.len()]);
        let mut column_sums = vec![ColumnSums([[0; BLOCK_LEN]; 2]); self.tests.len().div_ceil(2)];
        for column in (0..column_count.min(dimension)).step_by(BLOCK_LEN) {
            for first_row in (0..row_count).step_by(TILE_ROW_COUNT) {
                let start = first_row * column_count + column;
                stream.fill_rows(start, (BLOCK_LEN, column_count), &mut **tile);
                for (row, residues) in tile.chunks_mut(BLOCK_LEN).enumerate() {
                    residues[dimension
                        .saturating_sub(start + row * column_count)
                        .min(BLOCK_LEN)..]
                        .fill(0);
                }
                for (pair, column_sums) in self.tests.chunks(2).zip(&mut column_sums) {
                    let get_factors = |test: &LinkTest| {
                        array::from_fn(|row| test.rows[(first_row + row).min(row_count - 1)])
                    };
                    add_tile(
                        &mut column_sums.0,
                        tile,
                        [&pair[0], &pair[pair.len() - 1]].map(get_factors),
                    );
                }
            }
            let column_sums = column_sums.iter_mut().flat_map(|pair| &mut pair.0);
            for (index, column_sums) in column_sums.enumerate() {
                if let Some(test) = self.tests.get(index) {
                    let terms = column_sums.iter().zip(&test.columns[column..]);
                    sums[index] += terms
                        .map(|(&sum, &factor)| u128::from(sum) * u128::from(factor))
                        .sum::<u128>();
                }
                column_sums.zeroize();
            }
        }
        sums.into_iter().map(|sum| modulus.reduce(sum)).collect()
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

    /// Returns the terms of `<r_m, vector> mod q` at `indices`, for every test. `fill_chunk` writes
    /// the vector from an index on, which is a multiple of 256 if `indices` starts at one.
    pub fn project_range<E>(
        &self,
        indices: Range<usize>,
        mut fill_chunk: impl FnMut(usize, &mut [u32]) -> Result<(), E>,
    ) -> Result<Vec<u32>, E> {
        let SegmentParameters {
            modulus,
            column_count,
            ..
        } = self.parameters;
        let buffer = &mut Chunk::new().0;
        let mut sums = vec![0; self.tests.len()];
        let rows = indices.start / column_count..indices.end.div_ceil(column_count);
        for band in rows.clone().step_by(BAND_ROW_COUNT) {
            for column in (0..column_count).step_by(CHUNK_LEN) {
                for row in band..rows.end.min(band + BAND_ROW_COUNT) {
                    let [start, end] =
                        [column, column_count.min(column + CHUNK_LEN)].map(|column| {
                            (row * column_count + column).clamp(indices.start, indices.end)
                        });
                    if start == end {
                        continue;
                    }
                    let chunk = &mut buffer[..end - start];
                    fill_chunk(start, chunk)?;
                    for (sum, test) in sums.iter_mut().zip(&self.tests) {
                        *sum += modulus
                            .multiply_vectors(chunk, &test.columns[start - row * column_count..])
                            * u128::from(test.rows[row]);
                    }
                }
            }
        }
        Ok(sums.into_iter().map(|sum| modulus.reduce(sum)).collect())
    }
}

/// Adds the rows of `tile`, times the row factors of each of two tests, to the column sums of that test.
#[multiversion(targets = "simd")]
fn add_tile(
    sums: &mut [[u64; BLOCK_LEN]; 2],
    tile: &[u32; CHUNK_LEN],
    factors: [[u32; TILE_ROW_COUNT]; 2],
) {
    for column in 0..BLOCK_LEN {
        for test in 0..2 {
            for row in 0..TILE_ROW_COUNT {
                let product =
                    u64::from(tile[row * BLOCK_LEN + column]) * u64::from(factors[test][row]);
                sums[test][column] = sums[test][column].wrapping_add(product);
            }
        }
    }
}
