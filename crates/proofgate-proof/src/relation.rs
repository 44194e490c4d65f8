//! The quadratic relation on the auxiliary vector, and the weights of the opening.

use std::ops::Range;

use ark_ff::{AdditiveGroup, Field, MontFp};

use crate::field::{Scalar, compute_inner_product};
use crate::generators::AUXILIARY_GENERATOR_COUNT;
use crate::link::LinkTests;
use crate::messages::Proof;
use crate::multilinear::{build_equality_table, evaluate_equality};
use crate::parameters::Parameters;
use crate::seed::MaskSeed;
use crate::transcript::Challenges;

const ONE_SIXTH: Scalar =
    MontFp!("0xd55555555555555555555555555555566b9d03987ce5807f40f5295f822309b");

/// The indices of the parts of the auxiliary vector `a`.
pub struct AuxiliaryLayout {
    /// `s_t`: the bits of the norm bound minus the squared norm.
    pub slack_bits: Range<usize>,
    /// `pi_m`.
    pub link_pads: Range<usize>,
    /// Three pads per sumcheck round.
    pub round_pads: Range<usize>,
    /// `a_b` and `a_x`.
    pub evaluation_pads: [usize; 2],
    /// `a_*`.
    pub relation_pad: usize,
    pub len: usize,
}

impl AuxiliaryLayout {
    pub fn new(parameters: &Parameters) -> Self {
        let slack_bits = 0..63;
        let link_pads = slack_bits.end..slack_bits.end + parameters.modulus.get_link_test_count();
        let end = link_pads.end + 3 * parameters.get_sumcheck_round_count();
        // An entry without a generator would not be bound by the commitment.
        assert!(end + 3 <= AUXILIARY_GENERATOR_COUNT);
        Self {
            round_pads: link_pads.end..end,
            slack_bits,
            link_pads,
            evaluation_pads: [end, end + 1],
            relation_pad: end + 2,
            len: end + 3,
        }
    }

    /// Returns `vector[b] + delta * vector[x]`.
    pub fn combine_evaluation_pads(&self, vector: &[Scalar], delta: Scalar) -> Scalar {
        vector[self.evaluation_pads[0]] + delta * vector[self.evaluation_pads[1]]
    }
}

/// The polynomial `F`, which is zero at `a` if the sumcheck verifier accepts the unpadded messages
/// and the slack bits are bits.
pub struct Relation<'a> {
    parameters: &'a Parameters,
    proof: &'a Proof,
    challenges: &'a Challenges,
    /// `eq(tau, u)`.
    equality: Scalar,
    /// `sum_m beta_m r_m(u)`.
    link: Scalar,
}

impl<'a> Relation<'a> {
    pub fn new(
        parameters: &'a Parameters,
        proof: &'a Proof,
        challenges: &'a Challenges,
        link_tests: &LinkTests,
    ) -> Self {
        let coordinates = challenges.tau.iter().zip(&challenges.point);
        let equality = coordinates
            .map(|(&tau, &challenge)| evaluate_equality(tau, challenge))
            .product();
        let link = link_tests.evaluate(&challenges.betas, &challenges.point);
        Self {
            parameters,
            proof,
            challenges,
            equality,
            link,
        }
    }

    /// Returns `F(vector; scale)`, the homogenization `scale^2 * F(vector / scale)`.
    pub fn evaluate(&self, vector: &[Scalar], scale: Scalar) -> Scalar {
        let layout = AuxiliaryLayout::new(self.parameters);
        let Challenges { alpha, gamma, .. } = *self.challenges;
        let [bit, update] = [0, 1].map(|index| {
            scale * self.proof.evaluations[index] - vector[layout.evaluation_pads[index]]
        });
        let slack_errors = vector[layout.slack_bits.clone()]
            .iter()
            .rfold(Scalar::ZERO, |sum, &slack_bit| {
                (sum + slack_bit * (slack_bit - scale)) * gamma
            });
        self.equality * bit * (bit - scale)
            + alpha * update.square()
            + scale * (update * self.link - self.compute_final_claim(&layout, vector, scale))
            + slack_errors
    }

    /// Runs the sumcheck verifier on the unpadded messages. The result is linear in the arguments.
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
        let pads = vector[layout.round_pads.clone()].as_chunks::<3>().0;
        let mut claim = Scalar::ZERO;
        for (round, message) in self.proof.rounds.iter().enumerate() {
            if round == self.parameters.get_plane_rounds().end {
                claim += squared_norm * alpha + projections;
            }
            let [at_0, at_2, at_3] =
                [0, 1, 2].map(|index| scale * message[index] - pads[round][index]);
            claim = interpolate_cubic([at_0, claim - at_0, at_2, at_3], point[round]);
        }
        claim
    }
}

/// Evaluates at `point` the cubic polynomial that has `values` at 0, 1, 2 and 3.
fn interpolate_cubic(values: [Scalar; 4], point: Scalar) -> Scalar {
    let [first, middle, last] = [0, 1, 2].map(|index| values[index + 1] - values[index]);
    let second = middle - first;
    let third = last - middle - second;
    let shifted = point - Scalar::ONE;
    let higher_terms = second.double() + second + (shifted - Scalar::ONE) * third;
    values[0] + point * (first + shifted * higher_terms * ONE_SIXTH)
}

/// Returns the weights with which the folds combine each run of `2^folds.len()` column generators.
pub fn build_generator_weights(folds: &[Scalar]) -> Vec<Scalar> {
    folds.iter().fold(vec![Scalar::ONE], |weights, challenge| {
        [
            weights.iter().map(|weight| challenge * weight).collect(),
            weights,
        ]
        .concat()
    })
}

/// The weights that combine all commitments into `C*`, with plane 0 eliminated.
pub struct OpeningWeights {
    /// The weights of `C_r`.
    pub rows: Vec<Scalar>,
    /// The weights of `A_{k,r}`, in the order of the proof.
    pub planes: Vec<Scalar>,
    /// The weight of the sum of the column generators.
    pub column_sum: Scalar,
}

impl OpeningWeights {
    /// Computes the weights times `scale`. `point` has at least the plane and row challenges.
    pub fn new(parameters: &Parameters, point: &[Scalar], delta: Scalar, scale: Scalar) -> Self {
        let planes = build_equality_table(&point[parameters.get_plane_rounds()]);
        let mut rows = build_equality_table(&point[parameters.get_row_rounds()]);
        rows.truncate(parameters.get_row_count());
        rows.iter_mut().for_each(|row| *row *= scale);
        let explicit_planes: Vec<_> = (1..parameters.get_plane_count())
            .map(|plane| {
                planes[plane] - planes[0] * Scalar::from(parameters.get_plane_weight(plane))
            })
            .collect();
        Self {
            column_sum: planes[0]
                * Scalar::from(parameters.get_coordinate_bound())
                * rows.iter().sum::<Scalar>(),
            planes: rows
                .iter()
                .flat_map(|row| explicit_planes.iter().map(move |plane| *row * plane))
                .collect(),
            rows: rows.iter().map(|row| (delta + planes[0]) * row).collect(),
        }
    }

    /// Returns `nu_j`, for weights whose scale is the challenge `c`.
    pub fn compute_blinder(
        &self,
        parameters: &Parameters,
        seed: &MaskSeed,
        nonce: &[u8; 32],
    ) -> Scalar {
        let proof_blinders = seed.derive_proof_blinders(parameters, nonce);
        compute_inner_product(&self.rows, &seed.derive_row_blinders(parameters))
            + compute_inner_product(&self.planes, &proof_blinders)
            + proof_blinders[self.planes.len()]
    }
}
