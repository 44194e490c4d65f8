//! The running sum of commitments.

use crate::error::{SumError, VerifyError};
use crate::layout::multiplier::Multiplier;
use crate::layout::parameters::Parameters;
use crate::primitives::backend::Backend;
use crate::primitives::points::PointVector;
use crate::protocol::messages::Commitment;

/// The sum of the row commitments of a set of banks.
#[derive(Clone)]
pub struct CommitmentSum {
    pub(crate) parameters: Parameters,
    /// The rows of each segment.
    segments: Vec<PointVector>,
}

impl CommitmentSum {
    /// Returns the empty sum.
    pub fn new(parameters: &Parameters) -> Self {
        let identities = vec![[0; 32]; parameters.get_end().row];
        Self {
            parameters: *parameters,
            segments: decompress_rows(parameters, &identities).expect("the identity is valid"),
        }
    }

    /// Adds a commitment. On error the sum is unchanged.
    pub fn add(&mut self, commitment: &[u8]) -> Result<(), SumError> {
        self.add_multiple(commitment, Multiplier::ONE)
    }

    /// Adds a multiple of a commitment. On error the sum is unchanged.
    pub fn add_multiple(
        &mut self,
        commitment: &[u8],
        multiplier: Multiplier,
    ) -> Result<(), SumError> {
        let commitment = Commitment::decode(&self.parameters, commitment)?;
        let terms = decompress_rows(&self.parameters, &commitment.rows)?;
        for (segment, term) in self.parameters.get_segments().iter().zip(&terms) {
            let factor = multiplier.get_factor(segment.is_weighted);
            self.segments[segment.index].add_multiple(term, factor);
        }
        Ok(())
    }

    /// Adds another sum. Panics if it was created with other parameters.
    pub fn merge(&mut self, other: &Self) {
        assert_eq!(
            self.parameters, other.parameters,
            "merged sums must have equal parameters"
        );
        for (sum, term) in self.segments.iter_mut().zip(&other.segments) {
            sum.add_multiple(term, 1);
        }
    }

    pub(crate) fn compress_rows(&self) -> Vec<[u8; 32]> {
        (self.segments.iter().flat_map(PointVector::compress)).collect()
    }
}

fn decompress_rows(
    parameters: &Parameters,
    rows: &[[u8; 32]],
) -> Result<Vec<PointVector>, VerifyError> {
    (parameters.get_segments().iter())
        .map(|segment| PointVector::decompress(Backend::detect(), &rows[segment.get_rows()]))
        .collect()
}
