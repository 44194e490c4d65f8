//! The benchmark statement and the interface that every proof system implements.

use anyhow::Result;

/// Bound `B` on the absolute value of a coordinate.
pub const COORDINATE_BOUND: i32 = 32767;

/// The claim that `dimension` integers lie in `[-B, B]` and their squares sum to at most
/// `squared_norm_bound`.
#[derive(Clone, Copy)]
pub struct Statement {
    pub dimension: usize,
    pub squared_norm_bound: u64,
}

impl Statement {
    /// Sets the squared norm bound to `dimension * B^2 / 2`.
    pub fn new(dimension: usize) -> Self {
        Self {
            dimension,
            squared_norm_bound: dimension as u64 * (COORDINATE_BOUND as u64).pow(2) / 2,
        }
    }

    /// Samples a uniform vector that satisfies the statement.
    pub fn sample_witness(&self) -> Vec<i32> {
        loop {
            let witness: Vec<i32> = (0..self.dimension)
                .map(|_| rand::random_range(-COORDINATE_BOUND..=COORDINATE_BOUND))
                .collect();
            if sum_squares(&witness) <= self.squared_norm_bound {
                return witness;
            }
        }
    }

    /// Returns the bound minus the squared norm, or 0 if `witness` exceeds the bound.
    pub fn compute_slack(&self, witness: &[i32]) -> u64 {
        self.squared_norm_bound.saturating_sub(sum_squares(witness))
    }

    /// Returns the number of bits that represent any slack.
    pub fn count_slack_bits(&self) -> usize {
        self.squared_norm_bound.ilog2() as usize + 1
    }
}

pub fn sum_squares(values: &[i32]) -> u64 {
    values.iter().map(|&x| i64::from(x).pow(2) as u64).sum()
}

/// Splits `x + B` into 15 low bits and a top digit of weight `B`, which covers exactly `0..=2B`.
/// The top digit is a bit if and only if `x` is in range.
pub fn split_coordinate(x: i32) -> (i32, i32) {
    let top_digit = match x + COORDINATE_BOUND {
        ..0 => -1,
        0..=COORDINATE_BOUND => 0,
        shifted if shifted <= 2 * COORDINATE_BOUND => 1,
        _ => 2,
    };
    (x + COORDINATE_BOUND * (1 - top_digit), top_digit)
}

/// A proof system after setup. Proofs are bytes, so timings include serialization and parsing.
pub trait System {
    /// Commits to `witness` and proves the statement.
    fn prove(&self, witness: &[i32]) -> Result<Vec<u8>>;

    fn verify(&self, proof: &[u8]) -> Result<()>;

    /// Whether `verify_batch` shares work between proofs.
    fn has_batch_verifier(&self) -> bool {
        false
    }

    /// Succeeds if every proof is valid.
    fn verify_batch(&self, proofs: &[&[u8]]) -> Result<()> {
        proofs.iter().try_for_each(|proof| self.verify(proof))
    }

    /// Returns the number of bytes at the end of `prove`'s output that are a masked update.
    fn get_payload_len(&self) -> usize {
        0
    }
}
