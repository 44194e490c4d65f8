//! Multilinear polynomials given by their values on the hypercube.
//!
//! Bit `j` of an index corresponds to variable `j`. Missing values at the end are zero.

use ark_ff::{AdditiveGroup, Field};

use crate::arithmetic::field::Scalar;
use crate::arithmetic::unreduced::compute_inner_product;

pub fn evaluate_equality(left: &[Scalar], right: &[Scalar]) -> Scalar {
    let coordinates = left.iter().zip(right);
    coordinates
        .map(|(left, right)| (*left * right).double() + Scalar::ONE - left - right)
        .product()
}

/// Returns the sums of `eq(point, index)` and of `index * eq(point, index)` over `0..len`.
pub fn sum_equality_prefix(point: &[Scalar], len: usize) -> [Scalar; 2] {
    // The sums over the low bits: up to those of `len`, and over all their values.
    let [mut sum, mut index_sum, mut full_index_sum] = [Scalar::ZERO; 3];
    let mut bit_value = Scalar::ONE;
    for (bit, &coordinate) in point.iter().enumerate() {
        let complement = Scalar::ONE - coordinate;
        if len >> bit & 1 == 1 {
            index_sum = complement * full_index_sum + coordinate * (index_sum + bit_value * sum);
            sum = complement + coordinate * sum;
        } else {
            (sum, index_sum) = (complement * sum, complement * index_sum);
        }
        full_index_sum += bit_value * coordinate;
        bit_value.double_in_place();
    }
    if len >> point.len() == 0 {
        [sum, index_sum]
    } else {
        [Scalar::ONE, full_index_sum]
    }
}

/// Returns `eq(point, index)` for every index.
pub fn build_equality_table(point: &[Scalar]) -> Vec<Scalar> {
    let mut table = Vec::with_capacity(1 << point.len());
    table.push(Scalar::ONE);
    for coordinate in point {
        for index in 0..table.len() {
            let upper = table[index] * coordinate;
            table[index] -= upper;
            table.push(upper);
        }
    }
    table
}

/// Returns the values at indices `2 * pair` and `2 * pair + 1`.
pub fn get_pair(values: &[Scalar], pair: usize) -> [Scalar; 2] {
    [2 * pair, 2 * pair + 1].map(|index| values.get(index).copied().unwrap_or_default())
}

/// Substitutes `challenge` for variable 0.
pub fn bind_variable(values: &mut Vec<Scalar>, challenge: Scalar) {
    let pair_count = values.len().div_ceil(2);
    for pair in 0..pair_count {
        let [lower, upper] = get_pair(values, pair);
        values[pair] = lower + challenge * (upper - lower);
    }
    values.truncate(pair_count);
}

/// Evaluates polynomials at one point, from two tables of square-root size.
pub struct Evaluator {
    lower: Vec<Scalar>,
    upper: Vec<Scalar>,
}

impl Evaluator {
    pub fn new(point: &[Scalar]) -> Self {
        let (lower, upper) = point.split_at(point.len().min(point.len() / 2 + 2));
        Self {
            lower: build_equality_table(lower),
            upper: build_equality_table(upper),
        }
    }

    /// Evaluates the polynomial with `values`. `multiply` is the inner product for their type.
    pub fn evaluate<T>(&self, values: &[T], multiply: fn(&[Scalar], &[T]) -> Scalar) -> Scalar {
        let partial_sums: Vec<_> = values
            .chunks(self.lower.len())
            .map(|chunk| multiply(&self.lower, chunk))
            .collect();
        compute_inner_product(&partial_sums, &self.upper)
    }
}

/// Adds `terms` to `sums` element by element.
pub fn add_elements<T: for<'a> std::ops::AddAssign<&'a T>>(sums: &mut [T], terms: &[T]) {
    for (sum, term) in sums.iter_mut().zip(terms) {
        *sum += term;
    }
}
