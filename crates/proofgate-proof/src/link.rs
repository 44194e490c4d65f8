//! The link between the commitment and the masked update: random projections modulo `q`.

use std::convert::Infallible;

use serde::{Deserialize, Serialize};
use zeroize::Zeroizing;

use crate::encoding::check_length;
use crate::error::VerifyError;
use crate::field::{Scalar, compute_word_product};
use crate::messages::{Commitment, Header};
use crate::modulus::{CHUNK_LEN, multiply_residues};
use crate::multilinear::Evaluator;
use crate::parameters::{Parameters, RoundContext};
use crate::seed::MaskSeed;
use crate::stream::StreamKey;
use crate::transcript::Transcript;

/// A link response `z_m` is below `2^241`, so it determines an integer and not only a scalar.
pub const RESPONSE_BITS: u32 = 241;

/// The number of bytes of a masked update that are hashed at once.
const HASH_STEP_LEN: usize = 1 << 17;

/// The rows that share one pass over the column factors. Their bytes stay in the second-level cache.
const BAND_ROW_COUNT: usize = 8;

/// All that a verifier needs of a masked update. It is valid for one submission only.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Projection {
    pub(crate) link_seed: [u8; 32],
    pub(crate) residues: Vec<u32>,
}

/// Checks the length, digest and encoding of `masked_update`, and projects it for the verifiers.
pub fn project(
    context: &RoundContext,
    bank: u32,
    commitment: &[u8],
    proof: &[u8],
    masked_update: &[u8],
) -> Result<Projection, VerifyError> {
    let parameters = &context.parameters;
    let commitment = Commitment::decode(parameters, commitment)?;
    let (header, _) = Header::decode(parameters, proof)?;
    check_length(
        "masked update",
        masked_update,
        parameters.get_masked_update_len(),
    )?;
    let link_seed = Transcript::new(context, bank).absorb_header(&commitment, &header);
    // Hashing runs just ahead of the projection, so that the bytes are read from memory once.
    let mut hasher = blake3::Hasher::new();
    let mut hash_until = |end: usize| {
        let end = end.next_multiple_of(HASH_STEP_LEN).min(masked_update.len());
        if let Some(bytes) = masked_update.get(hasher.count() as usize..end) {
            hasher.update(bytes);
        }
    };
    let residues = LinkTests::new(parameters, &link_seed).project_vector(|start, chunk| {
        hash_until(parameters.modulus.get_packed_len(start + chunk.len()));
        parameters.modulus.unpack(masked_update, start, chunk)
    });
    hash_until(masked_update.len());
    if hasher.finalize() != commitment.masked_update_digest {
        return Err(VerifyError::Digest);
    }
    Ok(Projection {
        link_seed,
        residues: residues?,
    })
}

/// The tensor `r_m`, whose entry at `(row, column)` is `rows[row] * columns[column]`.
pub struct LinkTest {
    pub rows: Vec<u32>,
    pub columns: Vec<u32>,
}

pub struct LinkTests {
    parameters: Parameters,
    pub tests: Vec<LinkTest>,
}

impl LinkTests {
    pub fn new(parameters: &Parameters, link_seed: &[u8; 32]) -> Self {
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
        let mut mask = seed.open_mask_stream(modulus);
        let Ok(mut residues) = self.project_vector::<Infallible>(|start, chunk| {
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

    /// Returns `<r_m, vector> mod q` for every test. `fill_chunk` writes the vector from an index on.
    fn project_vector<E>(
        &self,
        mut fill_chunk: impl FnMut(usize, &mut [u32]) -> Result<(), E>,
    ) -> Result<Vec<u32>, E> {
        let modulus = self.parameters.modulus;
        let mut buffer = Zeroizing::new([0; CHUNK_LEN]);
        let mut sums = vec![0; self.tests.len()];
        let row_count = self.parameters.get_row_count();
        for band in (0..row_count).step_by(BAND_ROW_COUNT) {
            for column in (0..self.parameters.column_count).step_by(CHUNK_LEN) {
                for row in band..row_count.min(band + BAND_ROW_COUNT) {
                    let range = self.parameters.get_row_range(row);
                    let Some(remaining) = range.len().checked_sub(column) else {
                        break;
                    };
                    let chunk = &mut buffer[..remaining.min(CHUNK_LEN)];
                    fill_chunk(range.start + column, chunk)?;
                    for (sum, test) in sums.iter_mut().zip(&self.tests) {
                        *sum += multiply_residues(chunk, &test.columns[column..])
                            * u128::from(test.rows[row]);
                    }
                }
            }
        }
        Ok(sums.into_iter().map(|sum| modulus.reduce(sum)).collect())
    }
}
