//! The quadratic relation on the auxiliary vector.

use std::array;

use ark_ff::{AdditiveGroup, Field};

use crate::arithmetic::field::Scalar;
use crate::arithmetic::multilinear::{Evaluator, evaluate_equality};
use crate::arithmetic::unreduced::compute_inner_product;
use crate::layout::segment::{AuxiliaryLayout, SegmentParameters};
use crate::protocol::link::LinkTests;
use crate::protocol::lookup::LookupConstraint;
use crate::protocol::messages::Proof;
use crate::protocol::transcript::Challenges;

/// Returns `values[0] + delta * values[1] + delta^2 * values[2]`.
pub fn combine_evaluations(values: &[Scalar], delta: Scalar) -> Scalar {
    values[0] + delta * (values[1] + delta * values[2])
}

/// The polynomial `F`, which is zero at `a` if the sumcheck verifier accepts the unpadded messages
/// and the slack bits are bits.
pub struct Relation<'a> {
    parameters: &'a SegmentParameters,
    proof: &'a Proof,
    challenges: &'a Challenges,
    lookup: LookupConstraint<'a>,
    /// The public factors of `f`, `x` and `o` at the final point.
    cofactors: [Scalar; 3],
}

impl<'a> Relation<'a> {
    pub fn new(
        parameters: &'a SegmentParameters,
        proof: &'a Proof,
        challenges: &'a Challenges,
        link_tests: &LinkTests,
    ) -> Self {
        let lookup = LookupConstraint::new(parameters, challenges, &proof.layer_rounds);
        let column_point = &challenges.point[parameters.get_column_rounds()];
        let leaf_point = challenges.get_last_query().split_point(parameters).0;
        let cofactors = [
            lookup.leaf_weight * evaluate_equality(leaf_point, column_point),
            link_tests.evaluate(&challenges.betas, &challenges.point),
            Evaluator::new(column_point).evaluate(&lookup.pad_weights, compute_inner_product),
        ];
        Self {
            parameters,
            proof,
            challenges,
            lookup,
            cofactors,
        }
    }

    /// Returns `F(vector; scale)`, the homogenization `scale^2 * F(vector / scale)`.
    pub fn evaluate(&self, vector: &[Scalar], scale: Scalar) -> Scalar {
        let layout = AuxiliaryLayout::new(self.parameters);
        let Challenges { alpha, gamma, .. } = *self.challenges;
        let evaluations = remove_pads(
            &self.proof.evaluations,
            &vector[layout.evaluation_pads.clone()],
            scale,
        );
        let slack_errors = vector[layout.slack_bits.clone()]
            .iter()
            .rfold(Scalar::ZERO, |sum, &slack_bit| {
                (sum + slack_bit * (slack_bit - scale)) * gamma
            });
        alpha * evaluations[1].square()
            + scale * compute_inner_product(&evaluations, &self.cofactors)
            - self.compute_final_claim(&layout, vector, scale)
            + slack_errors
    }

    /// Runs the sumcheck verifier on the unpadded messages. The result is homogeneous of degree 2.
    fn compute_final_claim(
        &self,
        layout: &AuxiliaryLayout,
        vector: &[Scalar],
        scale: Scalar,
    ) -> Scalar {
        let Challenges {
            alpha,
            betas,
            point,
            ..
        } = self.challenges;
        let slack = vector[layout.slack_bits.clone()]
            .iter()
            .rfold(Scalar::ZERO, |sum, bit| sum.double() + bit);
        let squared_norm = scale * Scalar::from(self.parameters.get_squared_norm_bound()) - slack;
        let projections = scale * compute_inner_product(betas, &self.proof.link.update_projections)
            - compute_inner_product(betas, &vector[layout.link_pads.clone()]);
        let pads = vector[layout.round_pads.clone()].chunks(2);
        let mut claim = scale * (squared_norm * alpha + projections);
        for (round, (message, pads)) in self.proof.rounds.iter().zip(pads).enumerate() {
            if round == self.parameters.get_column_rounds().start {
                let children = self
                    .proof
                    .children
                    .iter()
                    .zip(vector[layout.children_pads.clone()].chunks(4));
                claim += self.lookup.evaluate(
                    children.map(|(children, pads)| remove_pads(children, pads, scale)),
                    scale,
                );
            }
            let [constant, leading] = remove_pads(message, pads, scale).map(|value| scale * value);
            let linear = claim - constant.double() - leading;
            claim = constant + point[round] * (linear + point[round] * leading);
        }
        claim
    }
}

fn remove_pads<const N: usize>(
    message: &[Scalar; N],
    pads: &[Scalar],
    scale: Scalar,
) -> [Scalar; N] {
    array::from_fn(|index| scale * message[index] - pads[index])
}
