//! The subtree of the fraction tree whose leaves are one row of the leaf matrix.

use ark_ff::{AdditiveGroup, Field};
use zeroize::Zeroizing;

use super::layer_block::{Block, Lambda};
use super::witness::Witness;
use crate::field::Scalar;
use crate::unreduced::{NarrowSum, WideSum};

/// A numerator and a denominator.
pub type Fraction = [Scalar; 2];

/// The value of the leaves after the last table entry.
pub const ZERO_FRACTION: Fraction = [Scalar::ZERO, Scalar::ONE];

/// Layers of fractions. The layer with `len` nodes is at the indices `len..2 * len`.
pub struct Layers(Zeroizing<Box<[Fraction]>>);

impl Layers {
    /// Builds all layers above the one with `len` nodes, which `fill_bottom` writes.
    pub fn new(len: usize, fill_bottom: impl FnOnce(&mut [Fraction])) -> Self {
        let mut nodes = Zeroizing::new(vec![ZERO_FRACTION; 2 * len].into_boxed_slice());
        fill_bottom(&mut nodes[len..]);
        for index in (1..len).rev() {
            nodes[index] = add_fractions(&nodes[2 * index], &nodes[2 * index + 1]);
        }
        Self(nodes)
    }

    pub fn get_root(&self) -> Fraction {
        self.0[1]
    }

    pub fn get_layer(&mut self, len: usize) -> &mut [Fraction] {
        &mut self.0[len..2 * len]
    }
}

#[inline(always)]
fn add_fractions(left: &Fraction, right: &Fraction) -> Fraction {
    let mut numerator = WideSum::from_product(&left[0].0, &right[1].0);
    numerator.add_product(&left[1].0, &right[0].0);
    [numerator.reduce_montgomery_product(), left[1] * right[1]]
}

/// For a row of digits, the two lowest layers are not stored: they are recomputed from the digits
/// into the memory of the layers above them, which are consumed first.
pub struct RowTree<'a> {
    pub layers: Layers,
    digit_row: Option<DigitRow<'a>>,
}

impl<'a> RowTree<'a> {
    pub fn new(witness: &'a Witness, row: usize, thetas: &[Scalar]) -> Self {
        let parameters = witness.parameters;
        let values = witness.get_leaf_row(row);
        if let Some(&theta) = thetas.get(row / parameters.get_row_count()) {
            let digit_row = DigitRow::new(values, theta);
            let layers = Layers::new(values.len() / 4, |nodes| {
                for (node, digits) in nodes.iter_mut().zip(values.chunks_exact(4)) {
                    *node = add_fractions(
                        &digit_row.add_leaves(&digits[..2]),
                        &digit_row.add_leaves(&digits[2..]),
                    );
                }
            });
            return Self {
                layers,
                digit_row: Some(digit_row),
            };
        }
        let tables = thetas.iter().zip(parameters.digits.get_table_lens());
        let mut denominators = tables
            .flat_map(|(theta, &len)| (0..len).map(move |entry| (entry, theta)))
            .skip((row - parameters.get_digit_row_count()) * values.len())
            .map(|(entry, theta)| Scalar::from(entry) - theta);
        let layers = Layers::new(values.len(), |leaves| {
            for (leaf, &multiplicity) in leaves.iter_mut().zip(values) {
                *leaf = [
                    multiplicity.into(),
                    denominators.next().unwrap_or(Scalar::ONE),
                ];
            }
        });
        Self {
            layers,
            digit_row: None,
        }
    }

    /// Returns the block whose children are the layer with `len` nodes. Call it with increasing `len`.
    pub fn open_block(&mut self, len: usize, lambda: &Lambda) -> Block<'_> {
        match &self.digit_row {
            Some(row) if len == row.digits.len() => Block::Digits {
                digits: row.digits,
                theta: row.theta,
                buffer: &mut self.layers.0,
            },
            Some(row) if 2 * len == row.digits.len() => {
                for (node, digits) in self.layers.0.iter_mut().zip(row.digits.chunks_exact(2)) {
                    *node = row.add_leaves(digits);
                }
                Block::from_children(&mut self.layers.0, lambda)
            }
            _ => Block::from_children(self.layers.get_layer(len), lambda),
        }
    }
}

/// The leaves `1 / (theta - digit)`.
struct DigitRow<'a> {
    digits: &'a [u32],
    theta: Scalar,
    /// `2 * theta` and `theta^2`: the sum of two leaves whose digits are zero.
    zero_sum: [NarrowSum; 2],
    /// `-1` and `-theta`: the coefficients of the sum of the digits.
    slopes: Fraction,
}

impl<'a> DigitRow<'a> {
    fn new(digits: &'a [u32], theta: Scalar) -> Self {
        Self {
            digits,
            theta,
            zero_sum: [theta.double(), theta.square()]
                .each_ref()
                .map(NarrowSum::new),
            slopes: [-Scalar::ONE, -theta],
        }
    }

    /// Returns the sum of the leaves of two digits.
    #[inline(always)]
    fn add_leaves(&self, digits: &[u32]) -> Fraction {
        let (left, right) = (u64::from(digits[0]), u64::from(digits[1]));
        let [mut numerator, mut denominator] = self.zero_sum;
        numerator.add_multiple(&self.slopes[0], left + right);
        denominator.add_multiple(&self.slopes[1], left + right);
        denominator.add_multiple(&Scalar::ONE, left * right);
        [numerator.reduce(), denominator.reduce()]
    }
}
