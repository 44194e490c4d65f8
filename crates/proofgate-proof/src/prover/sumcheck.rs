//! The sumcheck that binds the row variables and then the column variables, from the lowest bit up.
//!
//! The row rounds cover `alpha * x^2 + x * sum_m beta_m r_m`. The column rounds add the lookup constraint.

use std::array;

use zeroize::Zeroizing;

use super::gram::Gram;
use super::witness::Witness;
use crate::arithmetic::combine::combine_rows;
use crate::arithmetic::field::{Scalar, SecretScalars};
use crate::arithmetic::multilinear::{bind_variable, build_equality_table, get_pair};
use crate::arithmetic::parallel::Executor;
use crate::arithmetic::unreduced::compute_word_product;
use crate::layout::segment::SegmentParameters;
use crate::protocol::link::LinkTests;
use crate::protocol::lookup::LookupConstraint;
use crate::protocol::messages::{Children, Proof, Round};
use crate::protocol::transcript::Transcript;

/// Pads the messages of the sumchecks, and appends them to the proof and the transcript.
pub struct Sender<'a> {
    pub transcript: &'a mut Transcript,
    pub proof: &'a mut Proof,
    pub round_pads: &'a [Scalar],
    pub layer_round_pads: &'a [Scalar],
    pub children_pads: &'a [Scalar],
}

impl Sender<'_> {
    /// Sends a row round or a column round, and returns its challenge.
    fn send_round(&mut self, coefficients: Round) -> Scalar {
        let message = push_padded(&mut self.proof.rounds, coefficients, self.round_pads);
        self.transcript.absorb_round(message)
    }

    /// Sends a round of a layer, and returns its challenge.
    pub fn send_layer_round(&mut self, coefficients: Round) -> Scalar {
        let message = push_padded(
            &mut self.proof.layer_rounds,
            coefficients,
            self.layer_round_pads,
        );
        self.transcript.absorb_layer_round(message)
    }

    pub fn send_children(&mut self, children: Children) {
        let message = push_padded(&mut self.proof.children, children, self.children_pads);
        self.transcript.absorb_children(message);
    }
}

/// Appends `values` plus the pads that belong to the index of the message.
fn push_padded<'a, const N: usize>(
    messages: &'a mut Vec<[Scalar; N]>,
    values: [Scalar; N],
    pads: &[Scalar],
) -> &'a [Scalar; N] {
    let pads = &pads[N * messages.len()..];
    messages.push_mut(array::from_fn(|index| values[index] + pads[index]))
}

/// Two vectors whose inner product is a term of the sum.
type Product = [SecretScalars; 2];

/// Returns the constant and leading coefficients of the sum of `products` in variable 0.
fn sum_pairs(products: &[Product]) -> Round {
    let mut sums = [Scalar::default(); 2];
    for [left, right] in products {
        for pair in 0..left.len().min(right.len()).div_ceil(2) {
            let (left, right) = (get_pair(left, pair), get_pair(right, pair));
            sums[0] += left[0] * right[0];
            sums[1] += (left[1] - left[0]) * (right[1] - right[0]);
        }
    }
    sums
}

fn bind_products(products: &mut [Product], challenge: Scalar) {
    for values in products.as_flattened_mut() {
        bind_variable(values, challenge);
    }
}

/// Runs the row rounds, and returns the update with its row variables bound.
pub fn prove_rows(
    witness: &Witness,
    sender: &mut Sender,
    link_tests: &LinkTests,
    link_row_sums: &[SecretScalars],
) -> SecretScalars {
    let parameters = witness.parameters;
    let challenges = &sender.transcript.challenges;
    let alpha = challenges.alpha;
    let mut gram = Gram::new(witness);
    let mut products: Vec<Product> = (link_tests
        .tests
        .iter()
        .zip(link_row_sums)
        .zip(&challenges.betas))
    .map(|((test, sums), beta)| {
        let factors = test.rows.iter().map(|&factor| Scalar::from(factor) * beta);
        [sums.clone(), Zeroizing::new(factors.collect())]
    })
    .collect();
    for _ in parameters.get_row_rounds() {
        let (norm, link) = (gram.sum_pairs(), sum_pairs(&products));
        let challenge = sender.send_round([0, 1].map(|index| alpha * norm[index] + link[index]));
        gram.bind_variable(challenge);
        bind_products(&mut products, challenge);
    }
    let row_weights = build_equality_table(&sender.transcript.challenges.point);
    combine_rows(
        &row_weights,
        witness.update,
        parameters.column_count,
        witness.executor,
    )
}

/// Runs the column rounds on the vectors `f`, `x` and `o`, and returns their values at `u_col`.
pub fn prove_columns(
    parameters: &SegmentParameters,
    sender: &mut Sender,
    link_tests: &LinkTests,
    [leaves, update, pads]: [SecretScalars; 3],
) -> [Scalar; 3] {
    let challenges = &sender.transcript.challenges;
    let lookup = LookupConstraint::new(parameters, challenges, &sender.proof.layer_rounds);
    let mut leaf_cofactors =
        build_equality_table(challenges.get_last_query().split_point(parameters).0);
    leaf_cofactors
        .iter_mut()
        .for_each(|cofactor| *cofactor *= lookup.leaf_weight);

    let row_weights = build_equality_table(&challenges.point);
    let (test_weights, test_columns): (Vec<_>, Vec<_>) =
        (link_tests.tests.iter().zip(&challenges.betas))
            .map(|(test, beta)| {
                (
                    compute_word_product(&row_weights, &test.rows) * beta,
                    &test.columns[..],
                )
            })
            .unzip();
    let mut update_cofactors = combine_rows(
        &test_weights,
        &test_columns.concat(),
        parameters.column_count,
        Executor::new(parameters.get_dimension()),
    );
    for (cofactor, value) in update_cofactors.iter_mut().zip(update.iter()) {
        *cofactor += challenges.alpha * value;
    }

    let mut products = [
        [leaves, leaf_cofactors.into()],
        [update, update_cofactors],
        [pads, lookup.pad_weights.into()],
    ];
    for _ in parameters.get_column_rounds() {
        let challenge = sender.send_round(sum_pairs(&products));
        bind_products(&mut products, challenge);
    }
    products.map(|[values, _]| values[0])
}
