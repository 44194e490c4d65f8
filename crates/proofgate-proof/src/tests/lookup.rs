//! Provers whose committed digits or multiplicities are wrong, with one digit and with two.

use ark_ff::{AdditiveGroup, Field};

use super::support::{Outcome, Round, create_stream_key, prove_single, run_after};
use crate::VerifyError::*;
use crate::arithmetic::field::Scalar;
use crate::layout::segment::{AuxiliaryLayout, SegmentParameters};
use crate::prover::stages::{Prover, Stage};
use crate::prover::witness::Witness;
use crate::*;

const DIMENSION: usize = 700;
/// The bounds give one digit, and two digits whose tables differ in length.
const BOUNDS: [u16; 2] = [100, 1000];

fn create_round(bound: u16) -> Round {
    Round::new(Parameters::new(DIMENSION, bound, 1 << 40, 100, 3).unwrap())
}

fn get_digit_len(parameters: &SegmentParameters) -> usize {
    parameters.get_row_count() * parameters.column_count
}

/// Returns the index in the leaf matrix of the multiplicity of `entry`.
fn get_multiplicity_index(parameters: &SegmentParameters, digit: usize, entry: u32) -> usize {
    parameters.digits.count * get_digit_len(parameters)
        + parameters.digits.get_table_start(digit)
        + entry as usize
}

/// Recomputes the row commitments literally, which works for leaves of any size.
fn commit_literally(prover: &mut Prover) {
    let Witness {
        parameters,
        update,
        leaves,
        ..
    } = prover.witness;
    for (row, values) in update.chunks(parameters.column_count).enumerate() {
        let values: Vec<_> = values.iter().copied().map(Scalar::from).collect();
        prover.commitment.rows[row] = prover.commit_vector(&values, &prover.row_blinders[row]);
    }
    for (row, values) in leaves[get_digit_len(parameters)..]
        .chunks(parameters.column_count)
        .enumerate()
    {
        let values: Vec<_> = values.iter().copied().map(Scalar::from).collect();
        prover.proof.header.rows[row] = prover.commit_vector(&values, &prover.proof_blinders[row]);
    }
}

/// Commits to `witness`, and runs the layer sumchecks on the tree of `tree_witness`.
fn check_with_tree<'a>(
    round: &'a Round,
    witness: &'a Witness,
    tree_witness: &'a Witness,
) -> Outcome {
    let run_stage = |prover: &mut Prover<'a>, stage| {
        prover.witness = if stage == Stage::ProveLookup {
            tree_witness
        } else {
            witness
        };
        prover.run_stage(stage);
        if stage == Stage::CommitRows {
            commit_literally(prover);
        }
    };
    let (witnesses, randomness) = (std::slice::from_ref(witness), create_stream_key(0));
    let update = prover::prove_segments(&round.context, 0, witnesses, randomness, run_stage);
    round.check(0, &update.unwrap())
}

#[test]
fn bucket_commitments_equal_the_literal_ones() {
    for (dimension, bound) in [
        (1, 1),
        (300, 2),
        (1100, 127),
        (2500, 1000),
        (5000, 32767),
        (70_000, 32767),
    ] {
        let parameters = Parameters::new(dimension, bound as u16, 1 << 50, 100, 3).unwrap();
        let context = Round::new(parameters).context;
        let update: Vec<_> = (0..dimension as i64)
            .map(|index| (index * 7919 % (2 * bound + 1) - bound) as i16)
            .collect();
        let witness = Witness::new(&parameters, &update);
        let literal = run_after(Stage::CommitRows, commit_literally);
        assert!(
            prove_single(&context, 1, &witness, create_stream_key(0), literal)
                == prove_single(&context, 1, &witness, create_stream_key(0), |_, _| {}),
            "{parameters:?}"
        );
    }
}

#[test]
fn digit_one_past_its_table_is_rejected_with_any_multiplicities() {
    for bound in BOUNDS {
        let round = create_round(bound);
        let parameters = &round.context.parameters;
        let valid_update = [bound as i16; DIMENSION];
        let valid = Witness::new(parameters, &valid_update);
        assert_eq!(check_with_tree(&round, &valid, &valid), Outcome::Accepted);
        for (digit, &table_len) in parameters.digits.get_table_lens().iter().enumerate() {
            for index in [0, DIMENSION / 2, DIMENSION - 1] {
                let mut update = valid_update;
                update[index] += [1, parameters.digits.base as i16][digit];
                let last_entry = get_multiplicity_index(parameters, digit, table_len - 1);
                // The digit is counted as the last entry, not at all, or in the slot after its table.
                for (removed_count, added_count) in [(0, 0), (1, 0), (1, 1)] {
                    let mut witness = Witness {
                        update: &update,
                        ..Witness::new(parameters, &valid_update)
                    };
                    witness.leaves[digit * get_digit_len(parameters) + index] += 1;
                    witness.leaves[last_entry] -= removed_count;
                    witness.leaves[last_entry + 1] += added_count;
                    // The first tree has a nonzero root, and the second has other leaves.
                    for tree_witness in [&witness, &valid] {
                        assert_eq!(
                            check_with_tree(&round, &witness, tree_witness),
                            Outcome::Rejected(BoundsEquation)
                        );
                    }
                }
            }
        }
    }
}

#[test]
fn digit_counted_in_the_table_of_the_other_digit_is_rejected() {
    let round = create_round(BOUNDS[1]);
    let parameters = &round.context.parameters;
    let mut witness = Witness::new(parameters, &[0; DIMENSION]);
    let low = witness.leaves[0];
    assert!(low < parameters.digits.get_table_lens()[1]);
    witness.leaves[get_multiplicity_index(parameters, 0, low)] -= 1;
    witness.leaves[get_multiplicity_index(parameters, 1, low)] += 1;
    assert_eq!(
        check_with_tree(&round, &witness, &witness),
        Outcome::Rejected(BoundsEquation)
    );
}

#[test]
fn update_that_is_not_the_sum_of_its_digits_is_rejected() {
    for bound in BOUNDS {
        let round = create_round(bound);
        for value in [bound as i16 + 1, -(bound as i16) - 1] {
            let mut update = [0; DIMENSION];
            update[300] = value;
            let witness = Witness {
                update: &update,
                ..Witness::new(&round.context.parameters, &[0; DIMENSION])
            };
            assert_eq!(
                check_with_tree(&round, &witness, &witness),
                Outcome::Rejected(GroupEquation)
            );
        }
    }
}

/// The prover shifts one message by using another pad than the one that it committed to.
#[test]
fn every_message_of_the_tree_is_constrained() {
    for bound in BOUNDS {
        let round = create_round(bound);
        let parameters = &round.context.parameters;
        let witness = Witness::new(parameters, &[1; DIMENSION]);
        let children_pads = AuxiliaryLayout::new(parameters).children_pads;
        let round_pads = (0..2 * parameters.get_layer_round_count()).map(|index| (true, index));
        for (is_round_pad, index) in round_pads.chain(children_pads.map(|index| (false, index))) {
            let update = prove_single(
                &round.context,
                0,
                &witness,
                create_stream_key(0),
                |stage, prover| {
                    let pads = if is_round_pad {
                        &mut prover.opened_rows[2]
                    } else {
                        &mut prover.auxiliary
                    };
                    match stage {
                        Stage::ProveRows => pads[index] += Scalar::ONE,
                        Stage::ProveLookup => pads[index] -= Scalar::ONE,
                        _ => {}
                    }
                },
            );
            assert_eq!(round.check(0, &update), Outcome::Rejected(BoundsEquation));
        }
    }
}

#[test]
fn pad_row_changed_after_its_commitment_is_rejected() {
    let round = create_round(BOUNDS[0]);
    let witness = Witness::new(&round.context.parameters, &[1; DIMENSION]);
    let alter = run_after(Stage::ProveRows, |prover| {
        prover.opened_rows[2][0] = Scalar::ZERO
    });
    let update = prove_single(&round.context, 0, &witness, create_stream_key(0), alter);
    assert_eq!(round.check(0, &update), Outcome::Rejected(GroupEquation));
}
