//! The group equations of many proofs, checked as one multiscalar multiplication.

use ark_ff::{AdditiveGroup, BigInt, PrimeField};
use curve25519_dalek::RistrettoPoint;
use curve25519_dalek::traits::IsIdentity;

use crate::arithmetic::field::{Integer, Scalar};
use crate::arithmetic::multilinear::add_elements;
use crate::arithmetic::unreduced::WideSum;
use crate::error::VerifyError;
use crate::layout::parameters::Parameters;
use crate::layout::segment::SegmentParameters;
use crate::primitives::generators::{Generators, decompress_point, sum_multiples};
use crate::primitives::stream::draw_weights;
use crate::protocol::messages::{Commitment, Proof};
use crate::protocol::opening::{OpeningWeights, list_opening_challenges};
use crate::protocol::transcript::Challenges;

/// A random combination of the two group equations of one segment, as terms that sum to the identity.
pub struct GroupEquation {
    /// The points of this proof, and their coefficients.
    points: Vec<RistrettoPoint>,
    point_coefficients: Vec<Scalar>,
    /// The coefficients of the column generators are `opening_weight * opening + auxiliary`.
    opening: Vec<Integer>,
    opening_weight: BigInt<2>,
    auxiliary: Vec<Scalar>,
    /// The coefficient of the blinding generator.
    blinder: Scalar,
}

impl GroupEquation {
    /// Decompresses the points. Each equation gets a fresh random weight.
    pub fn new(
        parameters: &SegmentParameters,
        commitment: &Commitment,
        proof: Proof,
        challenges: &Challenges,
    ) -> Result<Self, VerifyError> {
        let Proof {
            header,
            announcement,
            response,
            opening,
            ..
        } = proof;
        let batch_weights = draw_weights(2);
        let (auxiliary_weight, opening_weight) = (batch_weights[0], batch_weights[1]);
        let weights =
            OpeningWeights::new(parameters, &list_opening_challenges(parameters, challenges));
        let single_terms = [
            (&header.auxiliary, -auxiliary_weight * challenges.sigma),
            (&announcement.auxiliary_mask, -auxiliary_weight),
            (&announcement.opening_mask, -opening_weight),
        ];
        let row_terms = (commitment.rows[parameters.get_rows()]
            .iter()
            .zip(weights.rows))
        .chain(header.rows.iter().zip(weights.proof_rows))
        .map(|(row, weight)| (row, -opening_weight * weight));
        let (encodings, point_coefficients): (Vec<_>, _) = row_terms.chain(single_terms).unzip();
        let blinder = auxiliary_weight * response.auxiliary_blinder
            + opening_weight * response.opening_blinders.iter().sum::<Scalar>();
        let auxiliary = response
            .auxiliary
            .iter()
            .map(|value| auxiliary_weight * value);
        let [low_limb, high_limb, ..] = opening_weight.into_bigint().0;
        Ok(Self {
            points: encodings
                .into_iter()
                .map(decompress_point)
                .collect::<Result<_, _>>()?,
            point_coefficients,
            opening,
            opening_weight: BigInt([low_limb, high_limb]),
            auxiliary: auxiliary.collect(),
            blinder,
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
    let generators = Generators::get(parameters.get_generator_count());
    let mut column_sums = vec![WideSum::default(); generators.columns.len()];
    for equation in equations {
        for (sum, value) in column_sums.iter_mut().zip(&equation.opening) {
            sum.add_product(value, &equation.opening_weight);
        }
    }
    let mut coefficients: Vec<_> = column_sums.iter().map(WideSum::reduce_integer).collect();
    let mut blinder = Scalar::ZERO;
    for equation in equations {
        add_elements(&mut coefficients, &equation.auxiliary);
        blinder += equation.blinder;
    }
    let shared_terms = coefficients
        .iter()
        .zip(&generators.columns)
        .chain([(&blinder, &generators.blinding)]);
    let proof_terms = equations
        .iter()
        .flat_map(|equation| equation.point_coefficients.iter().zip(&equation.points));
    sum_multiples(shared_terms.chain(proof_terms))
}
