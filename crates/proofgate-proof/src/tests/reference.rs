//! A literal prover of the fraction tree and the column rounds, whose leaves are arbitrary scalars.
//!
//! It follows `docs/protocol.md`, and shares neither the tree nor its constraints with the crate.

use std::array;

use ark_ff::{AdditiveGroup, Field};
use rayon::prelude::*;

use super::support::{Outcome, Round, create_stream_key, prove_single};
use crate::VerifyError::*;
use crate::arithmetic::field::Scalar;
use crate::arithmetic::multilinear::{bind_variable, build_equality_table};
use crate::layout::segment::{AuxiliaryLayout, SegmentParameters};
use crate::prover::stages::{Prover, Stage};
use crate::prover::witness::Witness;
use crate::*;

const DIMENSION: usize = 700;
/// The bounds give one digit and two digits.
const BOUNDS: [u16; 2] = [100, 1000];

/// A numerator and a denominator.
type Fraction = [Scalar; 2];

/// The layers from the root to the leaves.
type Tree = Vec<Vec<Fraction>>;

fn create_round(bound: u16) -> Round {
    Round::new(Parameters::new(DIMENSION, bound, 1 << 40, 100, 3).unwrap())
}

fn get_digit_len(parameters: &SegmentParameters) -> usize {
    parameters.get_row_count() * parameters.column_count
}

/// An update and its leaf matrix `W`.
#[derive(Clone)]
struct Assignment {
    update: Vec<i16>,
    matrix: Vec<Scalar>,
}

impl Assignment {
    fn new(parameters: &SegmentParameters, update: Vec<i16>) -> Self {
        let (digits, digit_len) = (parameters.digits, get_digit_len(parameters));
        let mut matrix =
            vec![Scalar::ZERO; parameters.get_leaf_row_count() * parameters.column_count];
        for index in 0..digit_len {
            let value = i32::from(update.get(index).copied().unwrap_or_default());
            let shifted = value + i32::from(parameters.get_coordinate_bound());
            let values = digits.decompose(shifted.cast_unsigned());
            for (digit, &value) in values[..digits.count].iter().enumerate() {
                matrix[digit * digit_len + index] = value.into();
                matrix
                    [digits.count * digit_len + digits.get_table_start(digit) + value as usize] +=
                    Scalar::ONE;
            }
        }
        Self { update, matrix }
    }

    /// Adds `excess` to coordinate `index`, and lets `digit` alone absorb it.
    fn add_excess(
        &self,
        parameters: &SegmentParameters,
        index: usize,
        digit: usize,
        excess: i16,
    ) -> Self {
        let mut altered = self.clone();
        altered.update[index] += excess;
        altered.matrix[digit * get_digit_len(parameters) + index] +=
            Scalar::from(excess) / Scalar::from([1, parameters.digits.base][digit]);
        altered
    }

    fn build_tree(&self, prover: &Prover) -> Tree {
        let parameters = &prover.context.parameters;
        let thetas = &prover.transcript.challenges.thetas;
        let mut values = self.matrix.iter().copied();
        let mut leaves = Vec::new();
        for theta in thetas {
            let digits = values.by_ref().take(get_digit_len(parameters));
            leaves.extend(digits.map(|digit| [Scalar::ONE, *theta - digit]));
        }
        for (theta, &table_len) in thetas.iter().zip(parameters.digits.get_table_lens()) {
            let entries = (0..table_len).zip(values.by_ref());
            leaves.extend(entries.map(|(entry, count)| [count, Scalar::from(entry) - theta]));
        }
        leaves.extend(values.map(|value| [value, Scalar::ONE]));
        leaves.resize(
            leaves.len().next_power_of_two(),
            [Scalar::ZERO, Scalar::ONE],
        );
        let mut tree = vec![leaves];
        while tree[0].len() > 1 {
            let pairs = tree[0].as_chunks().0.iter();
            let parents = pairs.map(|&[left, right]| add_fractions(left, right));
            tree.insert(0, parents.collect());
        }
        tree
    }

    /// Returns `A_r` for one `row` of the leaf matrix.
    fn commit_row(&self, prover: &Prover, row: usize) -> [u8; 32] {
        let parameters = &prover.context.parameters;
        let values = self.matrix.chunks(parameters.column_count).nth(row);
        let blinder = &prover.proof_blinders[row - parameters.get_row_count()];
        prover.commit_vector(values.unwrap(), blinder)
    }

    fn commit_rows(&self, prover: &mut Prover) {
        let parameters = &prover.context.parameters;
        for (row, values) in self.update.chunks(parameters.column_count).enumerate() {
            let values: Vec<_> = values.iter().copied().map(Scalar::from).collect();
            prover.commitment.rows[row] = prover.commit_vector(&values, &prover.row_blinders[row]);
        }
        prover.proof.header.rows = (parameters.get_row_count()..parameters.get_leaf_row_count())
            .map(|row| self.commit_row(prover, row))
            .collect();
    }

    /// Returns `f`.
    fn combine_rows(&self, prover: &Prover) -> Vec<Scalar> {
        let parameters = &prover.context.parameters;
        let query = prover.transcript.challenges.get_last_query();
        let weights = build_equality_table(query.split_point(parameters).1);
        let bound = Scalar::from(parameters.get_coordinate_bound());
        let mut sums = vec![Scalar::ZERO; parameters.column_count];
        for (index, &value) in self.matrix.iter().enumerate() {
            let term = match index / get_digit_len(parameters) {
                0 => query.lambda * (bound - value),
                digit if digit < parameters.digits.count => -query.lambda * value,
                _ => value,
            };
            sums[index % parameters.column_count] +=
                weights[index / parameters.column_count] * term;
        }
        sums
    }
}

fn add_fractions(left: Fraction, right: Fraction) -> Fraction {
    [left[0] * right[1] + left[1] * right[0], left[1] * right[1]]
}

fn add_pads<const N: usize>(values: [Scalar; N], pads: &[Scalar], message: usize) -> [Scalar; N] {
    array::from_fn(|index| values[index] + pads[N * message + index])
}

/// Returns the constant, linear and leading coefficients of a quadratic.
fn interpolate_quadratic(evaluate: impl Fn(Scalar) -> Scalar) -> [Scalar; 3] {
    let [below, center, above] = [-1, 0, 1].map(|point| evaluate(point.into()));
    let linear = (above - below) / Scalar::from(2);
    [center, linear, above - center - linear]
}

fn interpolate_pair(values: &[Scalar], pair: usize, point: Scalar) -> Scalar {
    values[2 * pair] + point * (values[2 * pair + 1] - values[2 * pair])
}

/// Sends the true rounds and children of every layer of `tree`, whether or not its layers agree.
fn prove_tree(prover: &mut Prover, tree: &Tree) {
    let layout = AuxiliaryLayout::new(&prover.context.parameters);
    for (layer, nodes) in tree[1..].iter().enumerate() {
        let query = prover.transcript.challenges.get_last_query().clone();
        let mut children: [Vec<_>; 4] = array::from_fn(|index| {
            let values = nodes.as_flattened().iter();
            values.skip(index).step_by(4).copied().collect()
        });
        for round in 0..layer {
            let weights = build_equality_table(&query.point[round + 1..]);
            let [_, linear, leading] = interpolate_quadratic(|point| {
                let compute_term = |(pair, weight): (usize, &Scalar)| {
                    let values = children
                        .each_ref()
                        .map(|values| interpolate_pair(values, pair, point));
                    let sum = add_fractions([values[0], values[1]], [values[2], values[3]]);
                    (sum[0] + query.lambda * sum[1]) * weight
                };
                weights.iter().enumerate().map(compute_term).sum()
            });
            let rounds = &mut prover.proof.layer_rounds;
            let message = add_pads([linear, leading], &prover.opened_rows[2], rounds.len());
            rounds.push(message);
            let challenge = prover.transcript.absorb_layer_round(&message);
            for values in &mut children {
                bind_variable(values, challenge);
            }
        }
        let pads = &prover.auxiliary[layout.children_pads.clone()];
        let message = add_pads(children.map(|values| values[0]), pads, layer);
        prover.proof.children.push(message);
        prover.transcript.absorb_children(&message);
    }
}

/// Sends the column rounds and the evaluations, with `leaves` as the vector `f`.
fn prove_columns(prover: &mut Prover, leaves: Vec<Scalar>) {
    let parameters = &prover.context.parameters;
    let layout = AuxiliaryLayout::new(parameters);
    let challenges = prover.transcript.challenges.clone();
    let compute_layer_weight = |layer: usize| challenges.eta.pow([layer as u64 + 1]);

    let leaf_weight = compute_layer_weight(parameters.get_layer_count());
    let leaf_cofactors =
        build_equality_table(challenges.get_last_query().split_point(parameters).0);
    let mut pad_cofactors = Vec::new();
    for (layer, [query, next]) in challenges.queries.array_windows().enumerate() {
        for (coordinate, &challenge) in query.point.iter().zip(&next.point[1..]) {
            let powers = [challenge, challenge.square()];
            pad_cofactors
                .extend(powers.map(|power| (power - coordinate) * compute_layer_weight(layer)));
        }
    }
    let update = prover.opened_rows[1].to_vec();
    let mut update_cofactors = Vec::from_iter(update.iter().map(|value| challenges.alpha * value));
    let row_weights = build_equality_table(&challenges.point);
    let link_tests = prover.expand_link_tests().tests;
    for (test, beta) in link_tests.iter().zip(&challenges.betas) {
        let row_factor: Scalar = (test.rows.iter().zip(&row_weights))
            .map(|(&factor, weight)| Scalar::from(factor) * weight * beta)
            .sum();
        for (cofactor, &factor) in update_cofactors.iter_mut().zip(&test.columns) {
            *cofactor += row_factor * Scalar::from(factor);
        }
    }

    prover.opened_rows[0] = leaves.clone().into();
    let leaf_cofactors = leaf_cofactors.iter().map(|value| leaf_weight * value);
    let mut products = [
        [leaves, leaf_cofactors.collect()],
        [update, update_cofactors],
        [prover.opened_rows[2].to_vec(), pad_cofactors],
    ];
    for values in products.as_flattened_mut() {
        values.resize(parameters.column_count, Scalar::ZERO);
    }
    for round in parameters.get_column_rounds() {
        let [constant, _, leading] = interpolate_quadratic(|point| {
            let terms = products.iter().flat_map(|[left, right]| {
                (0..left.len() / 2).map(move |pair| {
                    interpolate_pair(left, pair, point) * interpolate_pair(right, pair, point)
                })
            });
            terms.sum()
        });
        let pads = &prover.auxiliary[layout.round_pads.clone()];
        let message = add_pads([constant, leading], pads, round);
        prover.proof.rounds.push(message);
        let challenge = prover.transcript.absorb_round(&message);
        for values in products.as_flattened_mut() {
            bind_variable(values, challenge);
        }
    }
    let pads = &prover.auxiliary[layout.evaluation_pads];
    prover.proof.evaluations = add_pads(products.map(|[values, _]| values[0]), pads, 0);
}

/// Commits to `assignment`. `select_tree` runs after `theta`, and may alter the assignment to open.
fn prove_assignment(
    round: &Round,
    assignment: &Assignment,
    select_tree: impl Fn(&mut Prover, &mut Assignment) -> Tree,
) -> ProvenUpdate {
    let (parameters, mut opened) = (&round.context.parameters, assignment.clone());
    let zero_update = vec![0; parameters.get_dimension()];
    let witness = Witness {
        update: &assignment.update,
        ..Witness::new(parameters, &zero_update)
    };
    let run_stage = |prover: &mut Prover, stage| match stage {
        Stage::CommitRows => {
            prover.run_stage(stage);
            assignment.commit_rows(prover);
        }
        Stage::ProveLookup => {
            let tree = select_tree(prover, &mut opened);
            prove_tree(prover, &tree);
        }
        Stage::ProveColumns => {
            let leaves = opened.combine_rows(prover);
            prove_columns(prover, leaves);
        }
        _ => prover.run_stage(stage),
    };
    prover::prove_segments(
        &round.context,
        0,
        &[witness],
        create_stream_key(0),
        run_stage,
    )
    .unwrap()
}

fn prove_with_true_tree(round: &Round, assignment: &Assignment) -> ProvenUpdate {
    prove_assignment(round, assignment, |prover, opened| {
        opened.build_tree(prover)
    })
}

/// Returns a valid assignment, and one in which the first coordinate is `-B - 1`.
fn create_assignments(parameters: &SegmentParameters) -> [Assignment; 2] {
    let bound = parameters.get_coordinate_bound().cast_signed();
    let valid = Assignment::new(parameters, vec![-bound; DIMENSION]);
    let invalid = valid.add_excess(parameters, 0, 0, -1);
    [valid, invalid]
}

#[test]
fn literal_prover_and_packed_prover_give_identical_submissions() {
    let cases = [
        (1, 1),
        (2, 1),
        (3, 1),
        (1, 32767),
        // The tables have 255, 257 and 361 entries, in rows of 256.
        (256, 127),
        (257, 128),
        (300, 16256),
        (2500, 1000),
        (4096, 32767),
        (20_000, 9000),
        (65_534, 32767),
        (65_535, 32767),
    ];
    cases.into_par_iter().for_each(|(dimension, bound)| {
        let parameters = Parameters::new(dimension, bound as u16, 1 << 50, 100, 3).unwrap();
        let round = Round::new(parameters);
        let update: Vec<_> = (0..dimension as i64)
            .map(|index| (bound - index / 2 * 7919 % (2 * bound + 1)) as i16)
            .collect();
        let witness = Witness::new(&parameters, &update);
        let packed = prove_single(&round.context, 0, &witness, create_stream_key(0), |_, _| {});
        let literal = prove_with_true_tree(&round, &Assignment::new(&parameters, update.clone()));
        assert!(literal == packed, "{parameters:?}");
        assert_eq!(round.check(0, &literal), Outcome::Accepted);
    });
}

/// The low digit becomes -1 or the length of its table, and the high digit a fraction modulo `p`.
#[test]
fn coordinate_one_past_either_bound_is_rejected_whichever_digit_absorbs_it() {
    for bound in BOUNDS {
        let round = create_round(bound);
        let parameters = &round.context.parameters;
        for sign in [-1, 1] {
            let valid = Assignment::new(parameters, vec![sign * bound as i16; DIMENSION]);
            for digit in 0..parameters.digits.count {
                for index in [0, DIMENSION / 2, DIMENSION - 1] {
                    let invalid = valid.add_excess(parameters, index, digit, sign);
                    assert_eq!(
                        round.check(0, &prove_with_true_tree(&round, &invalid)),
                        Outcome::Rejected(BoundsEquation)
                    );
                }
            }
        }
    }
}

/// The layers down to `false_layer` are false but consistent, so only `e_{false_layer}` is not zero.
/// The second false tree is all zeros, which includes the denominator of its root.
#[test]
fn error_in_exactly_one_layer_is_rejected() {
    for bound in BOUNDS {
        let round = create_round(bound);
        let parameters = &round.context.parameters;
        let [valid, invalid] = create_assignments(parameters);
        for false_layer in 0..=parameters.get_layer_count() {
            for is_zero in [false, true] {
                let update = prove_assignment(&round, &invalid, |prover, opened| {
                    let mut tree = valid.build_tree(prover);
                    if is_zero {
                        for layer in &mut tree {
                            layer.fill(Fraction::default());
                        }
                    }
                    tree.truncate(false_layer + 1);
                    tree.extend(opened.build_tree(prover).split_off(false_layer + 1));
                    tree
                });
                assert_eq!(
                    round.check(0, &update),
                    Outcome::Rejected(BoundsEquation),
                    "layer {false_layer}"
                );
            }
        }
    }
}

/// Multiplicities are unbounded, so any one of them cancels the root if it is chosen after `theta`.
#[test]
fn multiplicity_chosen_after_theta_is_rejected() {
    // The tables fill two rows, and the last entry is after them.
    let round = create_round(30_000);
    let parameters = &round.context.parameters;
    let [_, invalid] = create_assignments(parameters);
    let first_index = parameters.get_digit_row_count() * parameters.column_count;
    for index in [first_index, first_index + 300, invalid.matrix.len() - 1] {
        for (is_recommitted, expected) in [(false, GroupEquation), (true, BoundsEquation)] {
            let update = prove_assignment(&round, &invalid, |prover, opened| {
                let tree = opened.build_tree(prover);
                let ([numerator, denominator], leaf) = (tree[0][0], tree.last().unwrap()[index]);
                opened.matrix[index] -= numerator / denominator * leaf[1];
                if is_recommitted {
                    let row = index / parameters.column_count;
                    prover.proof.header.rows[row - parameters.get_row_count()] =
                        opened.commit_row(prover, row);
                }
                opened.build_tree(prover)
            });
            assert_eq!(
                verify_bounds(&round.context, 0, &update.commitment, &update.proof),
                Err(expected)
            );
        }
    }
}

/// With one `theta` for both digits, the longer table of the low digit would admit this high digit.
#[test]
fn high_digit_counted_in_the_longer_low_table_is_rejected() {
    let round = create_round(BOUNDS[1]);
    let parameters = &round.context.parameters;
    let &[low_len, high_len] = parameters.digits.get_table_lens() else {
        panic!("the bound must give two digits")
    };
    assert!(high_len < low_len);
    let valid = Assignment::new(parameters, vec![BOUNDS[1] as i16; DIMENSION]);
    let mut invalid = valid.add_excess(parameters, 0, 1, parameters.digits.base as i16);
    let multiplicities = &mut invalid.matrix[2 * get_digit_len(parameters)..];
    multiplicities[(low_len + high_len - 1) as usize] -= Scalar::ONE;
    multiplicities[high_len as usize] += Scalar::ONE;
    assert_eq!(
        round.check(0, &prove_with_true_tree(&round, &invalid)),
        Outcome::Rejected(BoundsEquation)
    );
}

/// Only the sum of the entries after the tables is constrained. They do not affect the aggregate.
#[test]
fn entries_after_the_tables_must_sum_to_zero() {
    let round = create_round(BOUNDS[0]);
    let parameters = &round.context.parameters;
    let [mut assignment, _] = create_assignments(parameters);
    let len = assignment.matrix.len();
    assignment.matrix[len - 1] = Scalar::from(u128::MAX);
    assert_eq!(
        round.check(0, &prove_with_true_tree(&round, &assignment)),
        Outcome::Rejected(BoundsEquation)
    );
    assignment.matrix[len - 2] = -Scalar::from(u128::MAX);
    let update = prove_with_true_tree(&round, &assignment);
    assert_eq!(round.check(0, &update), Outcome::Accepted);
    let (masked_sum, mask_sums, commitments) = round.sum_updates(&[update]);
    let aggregate = unmask(parameters, &masked_sum, &mask_sums).unwrap();
    assert_eq!(aggregate.get_values(), [-i32::from(BOUNDS[0]); DIMENSION]);
    assert_eq!(audit(parameters, &commitments, &aggregate), Ok(()));
}
