//! The sumcheck prover for `eq * b * (b - 1) + alpha * x^2 + x * sum_m beta_m r_m`.
//!
//! It binds the plane variables, then the row variables, then the column variables, each from the
//! lowest bit up. The equality polynomial is factored out of every round, which leaves quadratics.

use ark_ff::{AdditiveGroup, Field};
use zeroize::Zeroizing;

use super::bit_rows::BitRows;
use super::gram::{Gram, LazySum, Quadratic, QuadraticSum};

use super::witness::PackedWitness;
use crate::field::{
    Scalar, SecretScalars, combine_rows, compute_inner_product, compute_word_product,
};
use crate::link::LinkTests;
use crate::multilinear::{bind_variable, build_equality_table, evaluate_equality, get_pair};
use crate::parameters::Parameters;
use crate::transcript::{Challenges, Transcript};

/// Pads and sends the round polynomials.
pub struct Rounds<'a> {
    transcript: &'a mut Transcript,
    pads: &'a [[Scalar; 3]],
    messages: &'a mut Vec<[Scalar; 3]>,
    /// The equality polynomial over the variables bound so far.
    bound_equality: Scalar,
}

impl<'a> Rounds<'a> {
    pub fn new(
        transcript: &'a mut Transcript,
        pads: &'a [Scalar],
        messages: &'a mut Vec<[Scalar; 3]>,
    ) -> Self {
        Self {
            transcript,
            pads: pads.as_chunks().0,
            messages,
            bound_equality: Scalar::ONE,
        }
    }

    pub fn get_challenges(&self) -> &Challenges {
        &self.transcript.challenges
    }

    /// Sends the values of a round polynomial at 0, 2 and 3, and returns the challenge.
    pub fn send_values(&mut self, values: [Scalar; 3]) -> Scalar {
        let round = self.messages.len();
        self.messages
            .push([0, 1, 2].map(|index| values[index] + self.pads[round][index]));
        let challenge = self.transcript.absorb_round(&self.messages[round]);
        self.bound_equality *= evaluate_equality(self.get_challenges().tau[round], challenge);
        challenge
    }

    /// Sends `eq * bit_term + update_term`, with `eq` over this variable and the bound ones.
    fn send_terms(&mut self, bit_term: &Quadratic, update_term: &Quadratic) -> Scalar {
        let tau = self.get_challenges().tau[self.messages.len()];
        self.send_values([0u64, 2, 3].map(Scalar::from).map(|point| {
            self.bound_equality * evaluate_equality(tau, point) * bit_term.evaluate(point)
                + update_term.evaluate(point)
        }))
    }

    /// Returns the equality table of the variables after the current one and before `end`.
    fn build_pair_weights(&self, end: usize) -> Vec<Scalar> {
        build_equality_table(&self.get_challenges().tau[self.messages.len() + 1..end])
    }
}

/// Runs the plane rounds. Returns, per row, the weighted sum of `b * (b - 1)` over its columns.
pub fn prove_planes(witness: &PackedWitness, rounds: &mut Rounds) -> SecretScalars {
    let parameters = witness.parameters;
    let plane_count = parameters.get_plane_count();
    let tau = &rounds.get_challenges().tau;
    let column_weights: Vec<_> = build_equality_table(&tau[parameters.get_column_rounds()])
        .iter()
        .map(LazySum::new)
        .collect();
    let row_grams = witness.executor.map(0..parameters.get_row_count(), |row| {
        Gram::from_bit_planes(witness.get_word_row(row), plane_count, &column_weights)
    });
    let mut gram = Gram(vec![vec![Scalar::ZERO; plane_count].into(); plane_count]);
    for (row_gram, weight) in row_grams
        .iter()
        .zip(build_equality_table(&tau[parameters.get_row_rounds()]))
    {
        for (sums, terms) in gram.0.iter_mut().zip(&row_gram.0) {
            sums.iter_mut()
                .zip(terms.iter())
                .for_each(|(sum, term)| *sum += weight * term);
        }
    }
    // A bit equals its square, so the diagonal is also the weighted sum of each plane.
    let mut plane_sums = gram.get_diagonal();
    for _ in parameters.get_plane_rounds() {
        let mut bit_term = Quadratic::default();
        let weights = rounds.build_pair_weights(parameters.get_plane_rounds().end);
        for (pair, weight) in weights
            .into_iter()
            .enumerate()
            .take(plane_sums.len().div_ceil(2))
        {
            bit_term.add_scaled(&gram.restrict_to_pair(pair), weight);
            bit_term.add_scaled(
                &Quadratic {
                    ends: get_pair(&plane_sums, pair),
                    leading: Scalar::ZERO,
                },
                -weight,
            );
        }
        let challenge = rounds.send_terms(&bit_term, &Quadratic::default());
        gram.bind_variable(challenge);
        bind_variable(&mut plane_sums, challenge);
    }
    let plane_weights = build_equality_table(&rounds.get_challenges().point);
    let compute_error = |gram: &Gram| {
        gram.evaluate(&plane_weights) - compute_inner_product(&gram.get_diagonal(), &plane_weights)
    };
    Zeroizing::new(row_grams.iter().map(compute_error).collect())
}

/// Runs the row rounds, and returns the folded bit planes and the folded update.
pub fn prove_rows(
    witness: &PackedWitness,
    rounds: &mut Rounds,
    mut row_errors: SecretScalars,
    link_tests: &LinkTests,
    link_row_sums: &[SecretScalars],
) -> [SecretScalars; 2] {
    let parameters = witness.parameters;
    let Challenges {
        tau,
        point,
        alpha,
        betas,
        ..
    } = rounds.get_challenges().clone();
    let column_weights = build_equality_table(&tau[parameters.get_column_rounds()]);
    let mut bit_rows = BitRows::new(witness, &build_equality_table(&point));
    let mut gram = Gram::from_update_rows(witness);
    let mut link_sums = link_row_sums.to_vec();
    let mut link_factors: Vec<Vec<_>> = link_tests
        .tests
        .iter()
        .map(|test| test.rows.iter().copied().map(Scalar::from).collect())
        .collect();

    for _ in parameters.get_row_rounds() {
        // The ends of each pair's quadratic are known, so only its leading coefficient takes a pass.
        let leading_coefficients = bit_rows.sum_squared_differences(&column_weights);
        let pair_errors: Vec<_> = (leading_coefficients.iter().enumerate())
            .map(|(pair, &leading)| Quadratic {
                ends: get_pair(&row_errors, pair),
                leading,
            })
            .collect();
        let (mut bit_term, mut update_term) = (Quadratic::default(), Quadratic::default());
        for (pair, (error, weight)) in pair_errors
            .iter()
            .zip(rounds.build_pair_weights(parameters.get_row_rounds().end))
            .enumerate()
        {
            bit_term.add_scaled(error, weight);
            update_term.add_scaled(&gram.restrict_to_pair(pair), alpha);
        }
        for ((sums, factors), &beta) in link_sums.iter().zip(&link_factors).zip(&betas) {
            let mut link_term = QuadraticSum::default();
            for pair in 0..pair_errors.len() {
                link_term.add_line_product(get_pair(sums, pair), get_pair(factors, pair));
            }
            update_term.add_scaled(&link_term.reduce(), beta);
        }
        let challenge = rounds.send_terms(&bit_term, &update_term);
        row_errors = Zeroizing::new(
            pair_errors
                .iter()
                .map(|error| error.evaluate(challenge))
                .collect(),
        );
        bit_rows.bind_variable(challenge);
        gram.bind_variable(challenge);
        for values in link_sums
            .iter_mut()
            .map(|sums| &mut **sums)
            .chain(&mut link_factors)
        {
            bind_variable(values, challenge);
        }
    }
    let row_weights =
        build_equality_table(&rounds.get_challenges().point[parameters.get_row_rounds()]);
    [
        bit_rows.into_last_row(),
        combine_rows(
            &row_weights,
            witness.update.chunks(parameters.column_count),
            parameters.column_count,
        ),
    ]
}

/// Runs the column rounds, and returns `b(u)` and `x(u)`.
pub fn prove_columns(
    parameters: &Parameters,
    rounds: &mut Rounds,
    link_tests: &LinkTests,
    [mut bits, mut update]: [SecretScalars; 2],
) -> [Scalar; 2] {
    let Challenges {
        point,
        alpha,
        betas,
        ..
    } = rounds.get_challenges();
    let row_weights = build_equality_table(&point[parameters.get_row_rounds()]);
    let test_weights: Vec<_> = (link_tests.tests.iter().zip(betas))
        .map(|(test, beta)| compute_word_product(&row_weights, &test.rows) * beta)
        .collect();
    // The update term is x * cofactor, with cofactor = alpha * x + sum_m beta_m r_m.
    let mut cofactors = combine_rows(
        &test_weights,
        link_tests.tests.iter().map(|test| &test.columns[..]),
        parameters.column_count,
    );
    cofactors
        .iter_mut()
        .zip(update.iter())
        .for_each(|(cofactor, value)| *cofactor += *alpha * value);

    for _ in parameters.get_column_rounds() {
        let (mut bit_term, mut update_term) = (QuadraticSum::default(), QuadraticSum::default());
        let weights = rounds.build_pair_weights(parameters.get_column_rounds().end);
        for (pair, weight) in weights.into_iter().enumerate().take(bits.len().div_ceil(2)) {
            let line = get_pair(&bits, pair);
            bit_term.add_line_product(
                line.map(|bit| weight * bit),
                line.map(|bit| bit - Scalar::ONE),
            );
            update_term.add_line_product(get_pair(&update, pair), get_pair(&cofactors, pair));
        }
        let challenge = rounds.send_terms(&bit_term.reduce(), &update_term.reduce());
        for values in [&mut bits, &mut update, &mut cofactors] {
            bind_variable(values, challenge);
        }
    }
    [bits[0], update[0]]
}
