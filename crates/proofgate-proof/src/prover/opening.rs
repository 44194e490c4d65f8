//! The folds that shorten the opening. They use only values that could be sent in the clear.

use ark_ff::PrimeField;
use curve25519_dalek::RistrettoPoint;

use crate::field::{Scalar, compute_inner_product};
use crate::generators::{Generators, sum_multiples};
use crate::messages::{Fold, Proof};
use crate::multilinear::build_equality_table;
use crate::parallel::Executor;
use crate::parameters::Parameters;
use crate::relation::build_generator_weights;
use crate::transcript::Transcript;

/// Returns the sum of `scalar * G[column]` over `(scalar, column) = get_term(0..term_count)`.
pub fn commit_columns(
    parameters: &Parameters,
    term_count: usize,
    get_term: impl Fn(usize) -> (Scalar, usize) + Sync,
) -> RistrettoPoint {
    let generators = &Generators::get(parameters).columns;
    let partial_sums = Executor::new(parameters).map_ranges(term_count, |range| {
        sum_multiples(
            range
                .map(&get_term)
                .map(|(scalar, column)| (scalar, &generators[column])),
        )
    });
    partial_sums.iter().sum()
}

/// Writes the folds and the folded opening to `proof`.
pub fn fold_opening(
    parameters: &Parameters,
    transcript: &mut Transcript,
    proof: &mut Proof,
    opening: &[Scalar],
) {
    let mut opening = opening.to_vec();
    for level in 0..parameters.fold_count {
        let halves: [Vec<_>; 2] =
            [0, 1].map(|parity| opening.iter().skip(parity).step_by(2).copied().collect());
        let challenges = &transcript.challenges;
        let equality =
            build_equality_table(&challenges.point[parameters.get_column_rounds()][level + 1..]);
        // Folded generators are not materialized: each is a weighted run of column generators.
        let weights = build_generator_weights(&challenges.folds);
        let commit_cross_term = |parity: usize| {
            let point = commit_columns(parameters, parameters.column_count / 2, |term| {
                let (pair, offset) = (term >> level, term % weights.len());
                (
                    halves[parity][pair] * weights[offset],
                    ((2 * pair + 1 - parity) << level) + offset,
                )
            });
            point.compress().0
        };
        let fold = Fold {
            cross_terms: [0, 1].map(commit_cross_term),
            evaluations: halves
                .each_ref()
                .map(|half| compute_inner_product(half, &equality)),
        };
        let challenge = transcript.absorb_fold(&proof.response, &fold);
        proof.folds.push(fold);
        opening = halves[0]
            .iter()
            .zip(&halves[1])
            .map(|(even, odd)| challenge * odd + even)
            .collect();
    }
    proof.opening = opening.iter().map(|value| value.into_bigint()).collect();
}
