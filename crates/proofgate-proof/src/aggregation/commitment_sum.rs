//! The running sum of commitments.

use crrl::ristretto255::Point;
use curve25519_dalek::RistrettoPoint;

use crate::arithmetic::multilinear::add_elements;
use crate::error::{SumError, VerifyError};
use crate::layout::multiplier::Multiplier;
use crate::layout::parameters::Parameters;
use crate::primitives::generators::decompress_point;
use crate::protocol::messages::Commitment;

/// The sum of the row commitments of a set of banks.
#[derive(Clone)]
pub struct CommitmentSum {
    pub(crate) parameters: Parameters,
    /// Adding a commitment is mostly decompression, which is faster in `crrl`.
    rows: Vec<Point>,
}

impl CommitmentSum {
    /// Returns the empty sum.
    pub fn new(parameters: &Parameters) -> Self {
        Self {
            parameters: *parameters,
            rows: vec![Point::NEUTRAL; parameters.get_end().row],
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
        let mut rows = commitment
            .rows
            .iter()
            .map(|bytes| Point::decode(bytes).ok_or(VerifyError::InvalidPoint))
            .collect::<Result<Vec<_>, _>>()?;
        for segment in self.parameters.get_segments() {
            let factor = multiplier.get_factor(segment.is_weighted);
            for row in rows[segment.get_rows()].iter_mut().filter(|_| factor != 1) {
                let product = *row * factor.unsigned_abs();
                *row = if factor < 0 { -product } else { product };
            }
        }
        add_elements(&mut self.rows, &rows);
        Ok(())
    }

    /// Adds another sum. Panics if it was created with other parameters.
    pub fn merge(&mut self, other: &Self) {
        assert_eq!(
            self.parameters, other.parameters,
            "merged sums must have equal parameters"
        );
        add_elements(&mut self.rows, &other.rows);
    }

    pub(crate) fn list_rows(&self) -> Vec<RistrettoPoint> {
        let convert = |row: &Point| {
            decompress_point(&row.encode()).expect("both libraries implement RFC 9496")
        };
        self.rows.iter().map(convert).collect()
    }
}
