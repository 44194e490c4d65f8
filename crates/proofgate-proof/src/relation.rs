//! The auxiliary vector and the quadratic relation on it.

use std::array;
use std::ops::Range;

use ark_ff::{AdditiveGroup, Field};

use crate::field::{Scalar, compute_inner_product};
use crate::link::LinkTests;
use crate::lookup::LookupConstraint;
use crate::messages::Proof;
use crate::multilinear::{Evaluator, evaluate_equality};
use crate::segment::SegmentParameters;
use crate::transcript::Challenges;

/// The indices of the parts of the auxiliary vector `a`.
pub struct AuxiliaryLayout {
    /// `s_t`: the bits of the norm bound minus the squared norm.
    pub slack_bits: Range<usize>,
    /// `pi_m`.
    pub link_pads: Range<usize>,
    /// Two pads per row round and column round.
    pub round_pads: Range<usize>,
    /// Four pads per layer.
    pub children_pads: Range<usize>,
    /// `a_f`, `a_x` and `a_o`.
    pub evaluation_pads: Range<usize>,
    /// `a_*`.
    pub relation_pad: usize,
    pub len: usize,
}

impl AuxiliaryLayout {
    pub fn new(parameters: &SegmentParameters) -> Self {
        let mut len = 0;
        let mut allocate = |count: usize| {
            len += count;
            len - count..len
        };
        let slack_bit_count = u64::BITS - parameters.get_squared_norm_bound().leading_zeros();
        let layout = Self {
            slack_bits: allocate(slack_bit_count as usize),
            link_pads: allocate(parameters.modulus.get_link_test_count()),
            round_pads: allocate(2 * parameters.get_sumcheck_round_count()),
            children_pads: allocate(4 * parameters.get_layer_count()),
            evaluation_pads: allocate(3),
            relation_pad: allocate(1).start,
            len,
        };
        // An entry of `a` or of the pad row without a generator would not be bound by its commitment.
        assert!(len.max(2 * parameters.get_layer_round_count()) <= parameters.column_count);
        layout
    }
}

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
