//! The prover: masking, commitment and proof.

mod bit_sums;
mod commit;
mod gram;
mod layer_block;
mod lookup;
pub mod packed;
mod prefetch;
pub mod stages;
mod subset_sums;
mod subtrees;
mod sumcheck;
pub mod witness;

use crate::error::ProveError;
use crate::generators::Generators;
use crate::parameters::{Parameters, RoundContext};
use crate::stream::StreamKey;
use stages::{Prover, STAGES};
use witness::Witness;

/// Everything that a bank sends for one update.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct ProvenUpdate {
    /// The row commitments, the encapsulated mask seeds and the digest of `masked_update`.
    pub commitment: Vec<u8>,
    /// The proof of both bounds and of the link to `masked_update`.
    pub proof: Vec<u8>,
    /// The update plus one mask per subset, bit-packed.
    pub masked_update: Vec<u8>,
}

/// Builds the generators and tables now, so that the first proof does not.
pub fn prepare_prover(parameters: &Parameters) {
    Generators::get(parameters);
    commit::prepare_tables(parameters);
}

/// Masks `update`, commits to it and proves its bounds, with fresh randomness from the operating
/// system. From 65,536 coordinates on it uses the ambient rayon pool.
///
/// The running time and memory accesses depend on `update`.
pub fn prove(
    context: &RoundContext,
    bank: u32,
    update: &[i16],
) -> Result<ProvenUpdate, ProveError> {
    check_bounds(&context.parameters, update)?;
    let witness = Witness::new(&context.parameters, update);
    let mut prover = Prover::new(context, bank, &witness, StreamKey::generate().open_stream())?;
    for stage in STAGES {
        prover.run_stage(stage);
    }
    Ok(prover.finish())
}

fn check_bounds(parameters: &Parameters, update: &[i16]) -> Result<(), ProveError> {
    if update.len() != parameters.get_dimension() {
        return Err(ProveError::Dimension {
            expected: parameters.get_dimension(),
            actual: update.len(),
        });
    }
    let bound = parameters.get_coordinate_bound();
    if let Some(index) = update.iter().position(|value| value.unsigned_abs() > bound) {
        return Err(ProveError::CoordinateBound { index, bound });
    }
    let bound = parameters.get_squared_norm_bound();
    if gram::multiply_coordinates(update, update).cast_unsigned() > bound {
        return Err(ProveError::NormBound { bound });
    }
    Ok(())
}
