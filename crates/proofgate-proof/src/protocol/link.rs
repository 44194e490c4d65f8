//! The link between the commitment and the masked update: random projections modulo `q`.

use std::convert::Infallible;
use std::ops::Range;

use crate::arithmetic::field::Scalar;
use crate::arithmetic::modulus::{CHUNK_LEN, Chunk};
use crate::arithmetic::multilinear::Evaluator;
use crate::arithmetic::unreduced::compute_word_product;
use crate::layout::segment::SegmentParameters;
use crate::primitives::stream::StreamKey;
use crate::protocol::seed::MaskSeed;

/// A link response `z_m` is below `2^241`, so it determines an integer and not only a scalar.
pub const RESPONSE_BITS: u32 = 241;

/// The rows that share one pass over the column factors. Their bytes stay in the second-level cache.
const BAND_ROW_COUNT: usize = 8;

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
        let Ok(mut residues) =
            self.project_range::<Infallible>(0..self.parameters.get_dimension(), |start, chunk| {
                mask.fill(start, chunk);
                Ok(())
            });
        modulus.add_vector(
            &mut residues,
            &seed.derive_link_pads(&self.parameters, nonce),
        );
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
