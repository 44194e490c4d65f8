//! The weights that combine all row commitments into `C*`, the commitment to `f + delta x + delta^2 o`.

use ark_ff::Field;

use crate::arithmetic::field::Scalar;
use crate::arithmetic::multilinear::build_equality_table;
use crate::arithmetic::unreduced::compute_inner_product;
use crate::layout::segment::SegmentParameters;
use crate::protocol::lookup::compute_leaf_row_weights;
use crate::protocol::seed::MaskSeed;
use crate::protocol::transcript::Challenges;

/// Lists the challenges that the weights depend on: `c`, `delta`, the `lambda` of the leaves,
/// `u_row`, and the row point of the leaves.
pub fn list_opening_challenges(
    parameters: &SegmentParameters,
    challenges: &Challenges,
) -> Vec<Scalar> {
    let query = challenges.get_last_query();
    [
        &[challenges.sigma, challenges.delta, query.lambda],
        &challenges.point[parameters.get_row_rounds()],
        query.split_point(parameters).1,
    ]
    .concat()
}

pub fn count_opening_challenges(parameters: &SegmentParameters) -> usize {
    3 + parameters.get_row_rounds().len() + parameters.get_layer_count()
        - parameters.get_column_rounds().len()
}

/// The weights of `c C*`.
pub struct OpeningWeights {
    /// The weights of `C_r`.
    pub rows: Vec<Scalar>,
    /// The weights of `A_r`.
    pub proof_rows: Vec<Scalar>,
}

impl OpeningWeights {
    /// `challenges` is the result of [`list_opening_challenges`].
    pub fn new(parameters: &SegmentParameters, challenges: &[Scalar]) -> Self {
        let (&[sigma, delta, lambda], points) = challenges
            .split_first_chunk()
            .expect("the list starts with three challenges");
        let (row_point, leaf_row_point) = points.split_at(parameters.get_row_rounds().len());
        let mut rows = compute_leaf_row_weights(parameters, leaf_row_point, lambda);
        let mut proof_rows = rows.split_off(parameters.get_row_count());
        // The low digits are `x - base * high digits`.
        let base = Scalar::from(parameters.digits.base);
        let high_row_count = parameters.get_digit_row_count() - rows.len();
        for (high, low) in proof_rows[..high_row_count].iter_mut().zip(&rows) {
            *high -= base * low;
        }
        proof_rows.push(delta.square());
        for (weight, equality) in rows.iter_mut().zip(build_equality_table(row_point)) {
            *weight += delta * equality;
        }
        for weight in rows.iter_mut().chain(&mut proof_rows) {
            *weight *= sigma;
        }
        Self { rows, proof_rows }
    }

    /// Returns `nu_j`.
    pub fn compute_blinder(
        &self,
        parameters: &SegmentParameters,
        seed: &MaskSeed,
        nonce: &[u8; 32],
    ) -> Scalar {
        let proof_blinders = seed.derive_proof_blinders(parameters, nonce);
        compute_inner_product(&self.rows, &seed.derive_row_blinders(parameters))
            + compute_inner_product(&self.proof_rows, &proof_blinders)
            + proof_blinders[self.proof_rows.len()]
    }
}
