//! The prover: masking, commitment and proof.

mod bit_sums;
mod commit;
mod gram;
mod layer_block;
mod lookup;
pub mod outliers;
pub mod packed;
mod prefetch;
pub mod row_map;
mod secret_point;
pub mod stages;
mod subset_sums;
mod subtrees;
mod sumcheck;
pub mod witness;

use std::iter::once;

use crate::{
    error::ProveError,
    layout::parameters::{Parameters, RoundContext},
    primitives::{
        generators::Generators,
        stream::{Stream, StreamKey},
    },
    protocol::{messages::Commitment, seed::MaskSeed},
};
use stages::{Prover, STAGES, Stage};
use witness::Witness;

/// Everything that a bank sends for one update.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct ProvenUpdate {
    /// The row commitments, the encapsulated mask seeds and the digest of `masked_update`.
    pub commitment: Vec<u8>,
    /// Per segment, the proof of both bounds and of the link to `masked_update`.
    pub proof: Vec<u8>,
    /// The update plus one mask per subset, bit-packed.
    pub masked_update: Vec<u8>,
}

/// Builds the generators and tables now, so that the first proof does not.
pub fn prepare_prover(parameters: &Parameters) {
    for segment in parameters.get_segments() {
        Generators::get(segment.column_count);
        commit::prepare_tables(segment);
    }
}

/// Masks `update`, which concatenates all segments, commits to it and proves its bounds, with fresh
/// randomness from the operating system. From 65,536 coordinates on it uses the ambient rayon pool.
///
/// The running time and memory accesses depend on `update`.
pub fn prove(
    context: &RoundContext,
    bank: u32,
    update: &[i16],
) -> Result<ProvenUpdate, ProveError> {
    check_bounds(&context.parameters, update)?;
    let witnesses = Witness::create_all(&context.parameters, update, Witness::new);
    prove_segments(
        context,
        bank,
        &witnesses,
        StreamKey::generate(),
        Prover::run_stage,
    )
}

/// Calls `run_stage` for every stage of the prover of every segment.
pub fn prove_segments<'a>(
    context: &'a RoundContext,
    bank: u32,
    witnesses: &'a [Witness<'a>],
    randomness: StreamKey,
    mut run_stage: impl FnMut(&mut Prover<'a>, Stage),
) -> Result<ProvenUpdate, ProveError> {
    let mut provers = create_provers(context, bank, witnesses, randomness.open_stream())?;
    for stage in STAGES {
        for prover in &mut provers {
            run_stage(prover, stage);
        }
        if stage == Stage::CommitRows {
            join_commitments(&mut provers);
        }
    }
    Ok(ProvenUpdate {
        commitment: provers[0].commitment.encode(),
        proof: Vec::from_iter(provers.iter().map(|prover| prover.proof.encode())).concat(),
        masked_update: (provers.into_iter().map(|prover| prover.masked_update))
            .reduce(|mut joined, part| {
                joined.extend(part);
                joined
            })
            .expect("a round has a segment"),
    })
}

/// Encapsulates one seed per subset, from which the provers of all segments derive theirs.
fn create_provers<'a>(
    context: &'a RoundContext,
    bank: u32,
    witnesses: &'a [Witness<'a>],
    mut randomness: Stream,
) -> Result<Vec<Prover<'a>>, ProveError> {
    let subset_count = context.parameters.get_subset_count();
    if context.subset_keys.len() != subset_count {
        return Err(ProveError::SubsetKeyCount {
            expected: subset_count,
            actual: context.subset_keys.len(),
        });
    }
    // The full capacity is reserved so that growth leaves no copy of a secret in freed memory.
    let mut seeds = Vec::with_capacity(subset_count);
    let mut encapsulations = Vec::new();
    for subset in 0..subset_count {
        let (encapsulation, seed) = MaskSeed::encapsulate(context, bank, subset, &mut randomness)
            .ok_or(ProveError::InvalidSubsetKey { subset })?;
        encapsulations.push(encapsulation);
        seeds.push(seed);
    }
    let later_keys = Vec::from_iter(
        witnesses[1..]
            .iter()
            .map(|_| StreamKey(randomness.read_bytes().into())),
    );
    let streams = once(randomness).chain(later_keys.iter().map(StreamKey::open_stream));
    Ok((witnesses.iter().zip(streams))
        .map(|(witness, stream)| {
            Prover::new(context, bank, witness, &encapsulations, &seeds, stream)
        })
        .collect())
}

/// Gives every prover the commitment to all segments, which its transcript absorbs.
fn join_commitments(provers: &mut [Prover]) {
    let mut joined = Commitment {
        encapsulations: provers[0].commitment.encapsulations.clone(),
        ..Commitment::default()
    };
    let mut hasher = blake3::Hasher::new();
    for prover in &*provers {
        joined.rows.extend(&prover.commitment.rows);
        hasher.update(&prover.masked_update);
    }
    joined.masked_update_digest = hasher.finalize().into();
    for prover in provers {
        prover.commitment = joined.clone();
    }
}

pub fn check_bounds(parameters: &Parameters, update: &[i16]) -> Result<(), ProveError> {
    if update.len() != parameters.get_dimension() {
        return Err(ProveError::Dimension {
            expected: parameters.get_dimension(),
            actual: update.len(),
        });
    }
    for segment in parameters.get_segments() {
        let values = &update[segment.get_coordinates()];
        let bound = segment.get_coordinate_bound();
        if let Some(offset) = values.iter().position(|value| value.unsigned_abs() > bound) {
            let index = segment.start.coordinate + offset;
            return Err(ProveError::CoordinateBound { index, bound });
        }
        let bound = segment.get_squared_norm_bound();
        if gram::multiply_coordinates(values, values).cast_unsigned() > bound {
            return Err(ProveError::NormBound { bound });
        }
    }
    Ok(())
}
