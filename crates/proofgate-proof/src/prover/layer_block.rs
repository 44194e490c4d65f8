//! The sumcheck of one layer of the fraction tree, on a block of consecutive nodes.
//!
//! The summand is the numerator of the sum of two children, plus `lambda` times its denominator.

use std::mem;

use ark_ff::Field;

use super::row_tree::Fraction;
use crate::field::{Integer, Scalar};
use crate::unreduced::{Multiplier, NarrowSum, WideSum, subtract_unreduced};

/// The weight of the denominators in the query to a layer.
pub struct Lambda {
    pub value: Scalar,
    inverse: Scalar,
    multiplier: Multiplier,
}

impl Lambda {
    pub fn new(value: Scalar, inverse: Scalar) -> Self {
        Self {
            value,
            inverse,
            multiplier: Multiplier::new(value),
        }
    }
}

/// The challenge of a round.
pub struct Challenge {
    value: Scalar,
    multiplier: Multiplier,
}

impl Challenge {
    pub fn new(value: Scalar) -> Self {
        Self {
            value,
            multiplier: Multiplier::new(value),
        }
    }
}

/// The children of a power of two of nodes. Each round halves the block in place.
pub enum Block<'a> {
    /// Per node, `[p0, q0, p1 + lambda * q1, q1]`. The summand is a sum of two products of these.
    Fractions(&'a mut [[Scalar; 4]]),
    /// Leaves `1 / (theta - digit)` before the first round. `buffer` receives the factors.
    Digits {
        digits: &'a [u32],
        theta: Scalar,
        buffer: &'a mut [Fraction],
    },
    /// Per node, `q0 + 1 / lambda` and `q1 + 1 / lambda`, for children whose numerators are 1. The
    /// summand is `lambda` times their product, minus `1 / lambda`.
    Factors(&'a mut [[Scalar; 2]]),
}

impl<'a> Block<'a> {
    pub fn from_children(children: &'a mut [Fraction], lambda: &Lambda) -> Self {
        let nodes = children.as_flattened_mut().as_chunks_mut().0;
        for [_, _, numerator, denominator] in nodes.iter_mut() {
            *numerator = lambda.multiplier.multiply_add(&denominator.0, numerator);
        }
        Self::Fractions(nodes)
    }

    /// Returns the leading coefficient in variable 0 of the sum with one weight per pair of nodes.
    pub fn sum_leading(&self, weights: &[Scalar], lambda: &Lambda) -> Scalar {
        match self {
            Self::Fractions(nodes) => sum_weighted(nodes, weights, |[lower, upper]| {
                multiply_crosswise(subtract_nodes(upper, lower))
            }),
            Self::Factors(nodes) => {
                lambda.value
                    * sum_weighted(nodes, weights, |[lower, upper]| {
                        let [left, right] = subtract_nodes(upper, lower);
                        WideSum::from_product(&left, &right)
                    })
            }
            Self::Digits { digits, .. } => {
                // The offset makes the products unsigned. The weights sum to 1.
                const OFFSET: i64 = 1 << 40;
                let mut sum = NarrowSum::default();
                for (digits, weight) in digits.as_chunks::<4>().0.iter().zip(weights) {
                    let [left, right] =
                        [0, 1].map(|child| i64::from(digits[2 + child]) - i64::from(digits[child]));
                    sum.add_multiple(weight, (left * right + OFFSET).cast_unsigned());
                }
                lambda.value * (sum.reduce() - Scalar::from(OFFSET))
            }
        }
    }

    /// Returns the constant coefficient of the same sum. The first round of a layer does not need it.
    pub fn sum_constant(&self, weights: &[Scalar], lambda: &Lambda) -> Scalar {
        match self {
            Self::Fractions(nodes) => sum_weighted(nodes, weights, |[lower, _]| {
                multiply_crosswise([lower[0].0, lower[1].0, lower[2].0, lower[3].0])
            }),
            Self::Factors(nodes) => {
                let sum = sum_weighted(nodes, weights, |[[left, right], _]| {
                    WideSum::from_product(&left.0, &right.0)
                });
                lambda.value * sum - lambda.inverse
            }
            Self::Digits { .. } => unreachable!("the first round turns digits into factors"),
        }
    }

    /// Substitutes `challenge` for variable 0.
    pub fn bind_variable(&mut self, challenge: &Challenge, lambda: &Lambda) {
        match self {
            Self::Fractions(nodes) => bind_nodes(nodes, &challenge.multiplier),
            Self::Factors(nodes) => bind_nodes(nodes, &challenge.multiplier),
            Self::Digits {
                digits,
                theta,
                buffer,
            } => {
                let shift = NarrowSum::new(&(*theta + lambda.inverse));
                let weights = [challenge.value - Scalar::ONE, -challenge.value];
                let nodes = &mut mem::take(buffer)[..digits.len() / 4];
                for (node, digits) in nodes.iter_mut().zip(digits.as_chunks::<4>().0) {
                    for (child, factor) in node.iter_mut().enumerate() {
                        let mut sum = shift;
                        sum.add_multiple(&weights[0], digits[child].into());
                        sum.add_multiple(&weights[1], digits[2 + child].into());
                        *factor = sum.reduce();
                    }
                }
                *self = Self::Factors(nodes);
            }
        }
    }

    /// Returns the children of the one node that remains when all variables are bound.
    pub fn get_children(&self, lambda: &Lambda) -> [Fraction; 2] {
        match self {
            Self::Fractions(nodes) => {
                let [
                    left_numerator,
                    left_denominator,
                    right_sum,
                    right_denominator,
                ] = nodes[0];
                [
                    [left_numerator, left_denominator],
                    [
                        right_sum - lambda.value * right_denominator,
                        right_denominator,
                    ],
                ]
            }
            Self::Factors(nodes) => nodes[0].map(|factor| [Scalar::ONE, factor - lambda.inverse]),
            Self::Digits { .. } => unreachable!("the first round turns digits into factors"),
        }
    }
}

#[inline(always)]
fn subtract_nodes<const N: usize>(left: &[Scalar; N], right: &[Scalar; N]) -> [Integer; N] {
    let mut differences = [Integer::zero(); N];
    for index in 0..N {
        differences[index] = subtract_unreduced(&left[index], &right[index]);
    }
    differences
}

#[inline(always)]
fn multiply_crosswise(node: [Integer; 4]) -> WideSum {
    let mut sum = WideSum::from_product(&node[0], &node[3]);
    sum.add_product(&node[1], &node[2]);
    sum
}

#[inline(always)]
fn sum_weighted<T>(
    nodes: &[T],
    weights: &[Scalar],
    compute_term: impl Fn(&[T; 2]) -> WideSum,
) -> Scalar {
    let mut sum = WideSum::default();
    for (pair, weight) in nodes.as_chunks().0.iter().zip(weights) {
        sum.add_product(&compute_term(pair).reduce_partially(), &weight.0);
    }
    sum.reduce_montgomery_product()
}

#[inline(always)]
fn bind_nodes<const N: usize>(nodes: &mut &mut [[Scalar; N]], challenge: &Multiplier) {
    let pair_count = nodes.len() / 2;
    for pair in 0..pair_count {
        for index in 0..N {
            nodes[pair][index] =
                challenge.interpolate(&nodes[2 * pair][index], &nodes[2 * pair + 1][index]);
        }
    }
    *nodes = &mut mem::take(nodes)[..pair_count];
}
