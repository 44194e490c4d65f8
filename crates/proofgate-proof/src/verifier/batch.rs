//! The group equations of many proofs, checked as one multiscalar multiplication.

use ark_ff::{AdditiveGroup, Field};
use curve25519_dalek::RistrettoPoint;
use curve25519_dalek::traits::IsIdentity;

use crate::error::VerifyError;
use crate::field::{Integer, Scalar, WideSum};
use crate::generators::{Generators, decompress_point, sum_multiples};
use crate::messages::{Commitment, Proof};
use crate::parameters::Parameters;
use crate::relation::{AuxiliaryLayout, OpeningWeights, build_generator_weights};
use crate::stream::draw_weights;
use crate::transcript::Challenges;

/// A random combination of the two group equations of one proof, as terms that sum to the identity.
pub struct GroupEquation {
    /// The points of this proof, and their coefficients.
    points: Vec<RistrettoPoint>,
    point_coefficients: Vec<Scalar>,
    /// The coefficients of the column generators are the outer product of these two vectors.
    opening: Vec<Integer>,
    generator_weights: Vec<Scalar>,
    /// The coefficients of the blinding generator, the column sum and the auxiliary generators.
    generator_coefficients: Vec<Scalar>,
}

impl GroupEquation {
    /// Decompresses the points. Each equation gets a fresh random weight.
    pub fn new(
        parameters: &Parameters,
        commitment: &Commitment,
        proof: Proof,
        challenges: &Challenges,
    ) -> Result<Self, VerifyError> {
        let Proof {
            header,
            announcement,
            response,
            folds,
            opening,
            ..
        } = proof;
        let batch_weights = draw_weights(2);
        let (auxiliary_weight, folded_weight) = (batch_weights[0], batch_weights[1]);
        // A fold with challenge `e` turns the commitment `Z` to the opening into `e Z + L_0 + e^2 L_1`.
        let mut opening_weight = folded_weight;
        let mut fold_terms = Vec::new();
        for (fold, challenge) in folds.iter().zip(&challenges.folds).rev() {
            fold_terms.extend(
                fold.cross_terms
                    .iter()
                    .zip([-opening_weight, -opening_weight * challenge.square()]),
            );
            opening_weight *= challenge;
        }
        let scale = -opening_weight * challenges.sigma;
        let weights = OpeningWeights::new(parameters, &challenges.point, challenges.delta, scale);
        let single_terms = [
            (&header.auxiliary, -auxiliary_weight * challenges.sigma),
            (&announcement.auxiliary_mask, -auxiliary_weight),
            (&announcement.opening_mask, -opening_weight),
        ];
        let terms = commitment
            .rows
            .iter()
            .zip(weights.rows)
            .chain(header.planes.iter().zip(weights.planes));
        let (encodings, point_coefficients): (Vec<_>, _) =
            terms.chain(single_terms).chain(fold_terms).unzip();
        let blinder = auxiliary_weight * response.auxiliary_blinder
            + opening_weight * response.opening_blinders.iter().sum::<Scalar>();
        let auxiliary = response
            .auxiliary
            .iter()
            .map(|value| auxiliary_weight * value);

        Ok(Self {
            points: encodings
                .into_iter()
                .map(decompress_point)
                .collect::<Result<_, _>>()?,
            point_coefficients,
            opening,
            generator_weights: build_generator_weights(&challenges.folds)
                .iter()
                .map(|weight| folded_weight * weight)
                .collect(),
            generator_coefficients: [blinder, weights.column_sum]
                .into_iter()
                .chain(auxiliary)
                .collect(),
        })
    }
}

/// Returns the indices of the equations that do not hold.
pub fn find_failures(parameters: &Parameters, equations: &[GroupEquation]) -> Vec<usize> {
    let mut failures = Vec::new();
    let mut pending = Vec::new();
    if !equations.is_empty() {
        pending.push((0..equations.len(), compute_residual(parameters, equations)));
    }
    while let Some((range, residual)) = pending.pop() {
        if residual.is_identity() {
            continue;
        }
        if range.len() == 1 {
            failures.push(range.start);
            continue;
        }
        // Residuals are additive, so a split costs one multiscalar multiplication.
        let middle = range.start + range.len() / 2;
        let left_residual = compute_residual(parameters, &equations[range.start..middle]);
        pending.push((middle..range.end, residual - left_residual));
        pending.push((range.start..middle, left_residual));
    }
    failures
}

/// Sums the terms of all `equations`.
fn compute_residual(parameters: &Parameters, equations: &[GroupEquation]) -> RistrettoPoint {
    let generators = Generators::get(parameters);
    let mut column_sums = vec![WideSum::default(); parameters.column_count];
    let mut coefficients = vec![Scalar::ZERO; 2 + AuxiliaryLayout::new(parameters).len];
    for equation in equations {
        for (sums, value) in column_sums
            .chunks_mut(equation.generator_weights.len())
            .zip(&equation.opening)
        {
            for (sum, weight) in sums.iter_mut().zip(&equation.generator_weights) {
                sum.add_product(&weight.0, value);
            }
        }
        for (sum, value) in coefficients
            .iter_mut()
            .zip(&equation.generator_coefficients)
        {
            *sum += value;
        }
    }
    let column_coefficients: Vec<_> = column_sums.iter().map(WideSum::reduce).collect();
    let other_generators = [&generators.blinding, &generators.column_sum]
        .into_iter()
        .chain(&generators.auxiliary);
    let shared_terms = column_coefficients
        .iter()
        .zip(&generators.columns)
        .chain(coefficients.iter().zip(other_generators));
    let proof_terms = equations
        .iter()
        .flat_map(|equation| equation.point_coefficients.iter().zip(&equation.points));
    sum_multiples(shared_terms.chain(proof_terms))
}
