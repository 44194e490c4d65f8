//! The constraints of the lookup argument, which shows that every digit is in its table.
//!
//! The leaves of a binary tree are the fractions `1 / (theta - digit)` and
//! `multiplicity / (entry - theta)`, each node is the sum of its children, and the root is zero.

use ark_ff::{AdditiveGroup, Field};

use crate::arithmetic::field::Scalar;
use crate::arithmetic::multilinear::{build_equality_table, sum_equality_prefix};
use crate::arithmetic::unreduced::compute_inner_product;
use crate::layout::segment::SegmentParameters;
use crate::protocol::messages::{Children, Round};
use crate::protocol::transcript::{Challenges, Query};

impl Query {
    /// Splits the point of the query to the leaves into its column part and its row part.
    pub fn split_point(&self, parameters: &SegmentParameters) -> (&[Scalar], &[Scalar]) {
        self.point.split_at(parameters.get_column_rounds().len())
    }

    /// Returns the value of the query, from the children that the layer above sent.
    pub fn evaluate(&self, children: &Children) -> Scalar {
        let [left, right] = [0, 2].map(|index| children[index] + self.lambda * children[index + 1]);
        left + self.point[0] * (right - left)
    }
}

/// Returns the weights that combine the rows of the leaf matrix into the vector `f`.
pub fn compute_leaf_row_weights(
    parameters: &SegmentParameters,
    row_point: &[Scalar],
    lambda: Scalar,
) -> Vec<Scalar> {
    let mut weights = build_equality_table(row_point);
    weights.truncate(parameters.get_leaf_row_count());
    for weight in &mut weights[..parameters.get_digit_row_count()] {
        *weight *= -lambda;
    }
    weights
}

/// The constraints of all layers and of the leaves, combined with powers of `eta`.
///
/// They state that `<pad row, pad_weights> + leaf_weight * f(column point)` equals [`Self::evaluate`].
pub struct LookupConstraint<'a> {
    queries: &'a [Query],
    layer_weights: Vec<Scalar>,
    /// `L`: the weights of the pads of the layer rounds.
    pub pad_weights: Vec<Scalar>,
    pub leaf_weight: Scalar,
    /// The terms that do not depend on the children.
    constant: Scalar,
}

impl<'a> LookupConstraint<'a> {
    pub fn new(
        parameters: &SegmentParameters,
        challenges: &'a Challenges,
        layer_rounds: &[Round],
    ) -> Self {
        let mut layer_weights = Vec::with_capacity(parameters.get_layer_count());
        let mut pad_weights = Vec::with_capacity(2 * layer_rounds.len());
        let mut weight = challenges.eta;
        for [query, next] in challenges.queries.array_windows() {
            // A round with the coefficients `c1` and `c2` and the challenge `r` adds
            // `c1 * (r - coordinate) + c2 * (r^2 - coordinate)` to the claim.
            for (coordinate, challenge) in query.point.iter().zip(&next.point[1..]) {
                let (offset, linear) = (weight * coordinate, weight * challenge);
                pad_weights.extend([linear - offset, linear * challenge - offset]);
            }
            layer_weights.push(weight);
            weight *= challenges.eta;
        }
        Self {
            queries: &challenges.queries,
            layer_weights,
            constant: compute_inner_product(&pad_weights, layer_rounds.as_flattened())
                - weight * evaluate_public_leaves(parameters, challenges),
            pad_weights,
            leaf_weight: weight,
        }
    }

    /// Returns the right side for the unpadded `children`, homogenized with `scale` to degree 2.
    pub fn evaluate(&self, children: impl Iterator<Item = Children>, scale: Scalar) -> Scalar {
        let (mut sum, mut claim) = (Scalar::ZERO, Scalar::ZERO);
        for (([query, next], weight), children) in self
            .queries
            .array_windows()
            .zip(&self.layer_weights)
            .zip(children)
        {
            let [
                left_numerator,
                left_denominator,
                right_numerator,
                right_denominator,
            ] = children;
            let parent = left_numerator * right_denominator
                + left_denominator * (right_numerator + query.lambda * right_denominator);
            sum += (scale * claim - parent) * weight;
            claim = next.evaluate(&children);
        }
        sum + scale * (self.leaf_weight * claim + scale * self.constant)
    }
}

/// Returns the value of the query to the leaves if all committed rows were zero.
fn evaluate_public_leaves(parameters: &SegmentParameters, challenges: &Challenges) -> Scalar {
    let Query { point, lambda } = challenges.get_last_query();
    let digit_len = parameters.get_row_count() * parameters.column_count;
    let mut end = 0;
    let mut prefix = [Scalar::ZERO; 2];
    // Returns the sums of `eq` and of `(index - start) * eq` over the next `len` leaves.
    let mut sum_next_range = |len: usize| {
        let (start, previous) = (Scalar::from(end as u64), prefix);
        end += len;
        prefix = sum_equality_prefix(point, end);
        let sum = prefix[0] - previous[0];
        [sum, prefix[1] - previous[1] - start * sum]
    };
    let (mut numerators, mut denominators) = (Scalar::ZERO, Scalar::ZERO);
    // The commitments are to `x`, and the digits are those of `x + B`.
    let offsets = [parameters.get_coordinate_bound(), 0].map(Scalar::from);
    for (theta, offset) in challenges.thetas.iter().zip(offsets) {
        let [sum, _] = sum_next_range(digit_len);
        numerators += sum;
        denominators += (*theta - offset) * sum;
    }
    for (theta, &table_len) in challenges
        .thetas
        .iter()
        .zip(parameters.digits.get_table_lens())
    {
        let [sum, entry_sum] = sum_next_range(table_len as usize);
        denominators += entry_sum - sum * theta;
    }
    // The denominator of all later leaves is 1.
    numerators + (denominators + Scalar::ONE - prefix[0]) * lambda
}
