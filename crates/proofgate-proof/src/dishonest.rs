//! Provers that violate the protocol, for the simulator and for tests.
//!
//! They panic if the update does not have the round's dimension or a subset key is unusable.

use std::iter::{repeat, repeat_n};

use crate::arithmetic::field::Scalar;
use crate::error::ProveError;
use crate::layout::parameters::RoundContext;
use crate::layout::segment::SegmentParameters;
use crate::primitives::generators::{Generators, decompress_point};
use crate::primitives::stream::StreamKey;
use crate::prover::row_map::RowMap;
use crate::prover::stages::{Prover, Stage};
use crate::prover::witness::Witness;
use crate::prover::{ProvenUpdate, check_bounds, prove_segments};

/// Does the same as [`prove`](crate::prove), but computes the commitment and the lookup of equal rows
/// once. Its running time therefore reveals how many distinct rows `update` has.
pub fn prove_distinct_rows(
    context: &RoundContext,
    bank: u32,
    update: &[i16],
) -> Result<ProvenUpdate, ProveError> {
    check_bounds(&context.parameters, update)?;
    Ok(prove_packed(context, bank, update, |_, _| {}))
}

/// Returns a witness that stores equal rows once.
pub(crate) fn store_distinct_rows<'a>(
    parameters: &'a SegmentParameters,
    update: &'a [i16],
) -> Witness<'a> {
    let rows = Vec::from_iter(update.chunks(parameters.column_count));
    let find_source = |row| (0..row).find(|&it| rows[it] == rows[row]).unwrap_or(row);
    Witness::from_rows(parameters, update, RowMap::new(parameters, find_source))
}

/// Proves `update` without checking its bounds. The result is valid if both bounds hold.
///
/// The masked update and the link use the given coordinates, and the digits the nearest ones
/// within the coordinate bound. An update over either bound fails with
/// [`BoundsEquation`](crate::VerifyError::BoundsEquation).
pub fn prove_unchecked(context: &RoundContext, bank: u32, update: &[i32]) -> ProvenUpdate {
    let segments = context.parameters.get_segments();
    let bounds = segments.iter().flat_map(|segment| {
        repeat_n(
            i32::from(segment.get_coordinate_bound()),
            segment.get_dimension(),
        )
    });
    let clamped: Vec<_> = (update.iter().zip(bounds.chain(repeat(0))))
        .map(|(&value, bound)| value.clamp(-bound, bound) as i16)
        .collect();
    let list_excesses = |prover: &Prover| -> Vec<_> {
        let values = &update[prover.witness.parameters.get_coordinates()];
        (values.iter().zip(prover.witness.update).enumerate())
            .map(|(index, (&value, &clamped))| (index, value - i32::from(clamped)))
            .filter(|&(_, excess)| excess != 0)
            .collect()
    };
    prove_packed(context, bank, &clamped, |stage, prover| match stage {
        Stage::MaskUpdate => add_to_masked_update(prover, &list_excesses(prover)),
        Stage::ProveLink => add_to_update_projections(prover, &list_excesses(prover)),
        _ => {}
    })
}

/// Returns a proof that fails only with [`GroupEquation`](crate::VerifyError::GroupEquation).
pub fn prove_with_wrong_blinder(context: &RoundContext, bank: u32, update: &[i16]) -> ProvenUpdate {
    prove_packed(context, bank, update, |stage, prover| {
        if stage == Stage::CommitRows {
            increment_row_blinder(prover);
        }
    })
}

/// Returns a proof that passes [`verify_batch`](crate::verify_batch) and fails the mask claim of
/// subset 0: its masked update hides another update than the committed one.
pub fn prove_with_wrong_mask(context: &RoundContext, bank: u32, update: &[i16]) -> ProvenUpdate {
    let errors = [(0, 1 << 20)];
    prove_packed(context, bank, update, |stage, prover| match stage {
        Stage::MaskUpdate => add_to_masked_update(prover, &errors),
        Stage::ProveLink => add_to_mask_projections(prover, 0, &errors),
        _ => {}
    })
}

fn prove_packed(
    context: &RoundContext,
    bank: u32,
    update: &[i16],
    alter: impl FnMut(Stage, &mut Prover),
) -> ProvenUpdate {
    assert_eq!(
        update.len(),
        context.parameters.get_dimension(),
        "the update must have the round's dimension"
    );
    let witnesses = Witness::create_all(&context.parameters, update, store_distinct_rows);
    prove_altered(context, bank, &witnesses, StreamKey::generate(), alter)
}

/// Runs the prover of each segment, and calls `alter` after each stage.
pub(crate) fn prove_altered(
    context: &RoundContext,
    bank: u32,
    witnesses: &[Witness],
    randomness: StreamKey,
    mut alter: impl FnMut(Stage, &mut Prover),
) -> ProvenUpdate {
    let run_stage = |prover: &mut Prover, stage| {
        prover.run_stage(stage);
        alter(stage, prover);
    };
    prove_segments(context, bank, witnesses, randomness, run_stage)
        .expect("the subset keys must be usable")
}

/// Adds 1 to the blinder of the first row commitment.
pub(crate) fn increment_row_blinder(prover: &mut Prover) {
    let row = decompress_point(&prover.commitment.rows[0]).expect("the prover made the point");
    prover.commitment.rows[0] = (row
        + Generators::get(prover.witness.parameters.column_count).blinding)
        .compress()
        .0;
}

/// Adds each `(index, error)` to the masked update.
pub(crate) fn add_to_masked_update(prover: &mut Prover, errors: &[(usize, i32)]) {
    let modulus = prover.witness.parameters.modulus;
    let mut residues = vec![0; prover.witness.parameters.get_dimension()];
    modulus
        .unpack(&prover.masked_update, 0, &mut residues)
        .expect("the prover made the masked update");
    for &(index, error) in errors {
        residues[index] =
            (i64::from(residues[index]) + i64::from(error)).rem_euclid(modulus.value.into()) as u32;
    }
    modulus.pack(&residues, &mut prover.masked_update);
}

/// Attributes each `(index, error)` to the committed update.
pub(crate) fn add_to_update_projections(prover: &mut Prover, errors: &[(usize, i32)]) {
    for (test, error) in project_errors(prover, errors).into_iter().enumerate() {
        prover.proof.link.update_projections[test] += Scalar::from(error);
    }
}

/// Attributes each `(index, error)` to the mask of `subset`.
pub(crate) fn add_to_mask_projections(prover: &mut Prover, subset: usize, errors: &[(usize, i32)]) {
    let modulus = prover.witness.parameters.modulus;
    let residues: Vec<_> = project_errors(prover, errors)
        .iter()
        .map(|error| error.rem_euclid(modulus.value.into()) as u32)
        .collect();
    modulus.add_vector(&mut prover.proof.link.mask_projections[subset], &residues);
}

/// Returns the integer `<r_m, errors>` for every link test.
pub(crate) fn project_errors(prover: &Prover, errors: &[(usize, i32)]) -> Vec<i128> {
    let column_count = prover.witness.parameters.column_count;
    let project = |test: &crate::protocol::link::LinkTest| {
        let compute_term = |&(index, error): &(usize, i32)| {
            i128::from(test.rows[index / column_count])
                * i128::from(test.columns[index % column_count])
                * i128::from(error)
        };
        errors.iter().map(compute_term).sum()
    };
    prover
        .expand_link_tests()
        .tests
        .iter()
        .map(project)
        .collect()
}
