//! The subtrees of the fraction tree whose leaves are one row each.
//!
//! In this module and its callers, a row of the leaf matrix that is longer than [`MAX_ROW_LEN`] counts
//! as several rows.

use std::array;
use std::ops::Range;

use ark_ff::{AdditiveGroup, Field};
use zeroize::Zeroizing;

use super::layer_block::{Block, Fraction, Lambda, NodeSource, prefetch_node, read_column};
use super::packed::{LANE_COUNT, LinearMap, Packed, Words, multiply, multiply_crosswise};
use super::witness::Witness;
use crate::arithmetic::field::Scalar;
use crate::layout::segment::SegmentParameters;
use crate::protocol::messages::Children;

/// Shorter rows fill the lanes and balance the threads, but leave more nodes to scalar arithmetic.
const MAX_ROW_LEN: usize = 4096;

/// The subtrees of up to eight rows, one per lane.
///
/// For rows of digits, the two lowest layers are not stored: they are recomputed from the digits.
pub struct Subtrees<'a> {
    pub rows: Range<usize>,
    /// The layer with `len` nodes is at the indices `len..2 * len`.
    nodes: Zeroizing<Box<[Fraction]>>,
    digit_rows: Option<DigitRows<'a>>,
}

/// The leaves, reshaped into one row per subtree.
#[derive(Clone, Copy)]
struct Shape {
    row_len: usize,
    rows_per_digit: usize,
}

impl Shape {
    fn new(witness: &Witness) -> Self {
        let column_count = witness.parameters.column_count;
        let row_len = column_count.min(MAX_ROW_LEN);
        Self {
            row_len,
            rows_per_digit: witness.rows.update_rows.len() * column_count / row_len,
        }
    }
}

/// Splits the rows of each digit, and those of the multiplicities, into groups for [`Subtrees`].
pub fn list_row_groups(witness: &Witness) -> Vec<Range<usize>> {
    let Shape {
        row_len,
        rows_per_digit,
    } = Shape::new(witness);
    let digit_count = witness.parameters.digits.count;
    (0..digit_count)
        .map(|digit| (digit * rows_per_digit, (digit + 1) * rows_per_digit))
        .chain([(digit_count * rows_per_digit, witness.leaves.len() / row_len)])
        .flat_map(|(start, end)| {
            (start..end)
                .step_by(LANE_COUNT)
                .map(move |row| row..end.min(row + LANE_COUNT))
        })
        .collect()
}

impl<'a> Subtrees<'a> {
    pub fn new(witness: &'a Witness, rows: Range<usize>, thetas: &[Scalar]) -> Self {
        let parameters = witness.parameters;
        let Shape {
            row_len,
            rows_per_digit,
        } = Shape::new(witness);
        // The lanes after the last row repeat it, and their results are ignored.
        let starts = array::from_fn(|lane| (rows.start + lane).min(rows.end - 1) * row_len);
        let values = starts.map(|start| &witness.leaves[start..][..row_len]);
        let digit_rows = thetas
            .get(rows.start / rows_per_digit)
            .map(|&theta| DigitRows::new(values, theta));
        let len = row_len / if digit_rows.is_some() { 4 } else { 1 };
        let mut nodes = Zeroizing::new(vec![Fraction::default(); 2 * len].into_boxed_slice());
        if let Some(digits) = &digit_rows {
            let mut children = Zeroizing::new([Fraction::default(); 2]);
            for (index, node) in nodes[len..].iter_mut().enumerate() {
                for (child, fraction) in children.iter_mut().enumerate() {
                    let [numerator, denominator] = fraction;
                    digits.add_leaves([numerator, denominator], 2 * index + child);
                }
                add_fractions(node, &*children);
            }
        } else {
            let starts = starts.map(|start| start - thetas.len() * rows_per_digit * row_len);
            write_table_leaves(parameters, starts, values, thetas, &mut nodes[len..]);
        }
        for index in (2..len).rev() {
            let (parents, children) = nodes.split_at_mut(2 * index);
            add_fractions(&mut parents[index], children);
        }
        Self {
            rows,
            nodes,
            digit_rows,
        }
    }

    /// Returns the block whose children are the layer with `len` nodes. It overwrites the layers
    /// above that one.
    pub fn open_block<'b>(
        &'b mut self,
        len: usize,
        row_weights: &'b [Scalar],
        lambda: &'b Lambda,
    ) -> Block<'b> {
        let stored_len = self.nodes.len();
        let (buffer, layer) = self.nodes.split_at_mut(len.min(stored_len));
        let source = match &self.digit_rows {
            Some(digits) if len > stored_len => NodeSource::Digits {
                rows: &digits.values,
                shift: digits.theta + lambda.inverse,
            },
            Some(digits) if len == stored_len => {
                let mut numerator = Zeroizing::new(Packed::default());
                NodeSource::Fractions(Box::new(move |index, node| {
                    let [left_numerator, left_denominator, sum, denominator] = node else {
                        unreachable!("a node of fractions has four values")
                    };
                    digits.add_leaves([left_numerator, left_denominator], 2 * index);
                    digits.add_leaves([&mut numerator, denominator], 2 * index + 1);
                    lambda.multiplier.multiply_add(sum, denominator, &numerator);
                }))
            }
            _ => NodeSource::Fractions(Box::new(move |index, node| {
                prefetch_node(layer.as_flattened(), index, node.len());
                let children = layer[2 * index..][..2].as_flattened();
                node.copy_from_slice(children);
                lambda
                    .multiplier
                    .multiply_add(&mut node[2], &children[3], &children[2]);
            })),
        };
        Block::new(source, buffer, &row_weights[self.rows.clone()], lambda)
    }

    /// Returns, per row, the children of its root.
    pub fn list_root_children(&self) -> impl Iterator<Item = Children> {
        (0..self.rows.len()).map(|lane| {
            array::from_fn(|index| self.nodes[2..].as_flattened()[index].get_lane(lane))
        })
    }
}

/// Adds the first two of `children`.
fn add_fractions([numerator, denominator]: &mut Fraction, children: &[Fraction]) {
    multiply_crosswise(numerator, &children[0], &children[1]);
    multiply(denominator, &children[0][1], &children[1][1]);
}

/// Writes the leaves `multiplicity / (entry - theta)`. After the last table, the denominator is 1.
fn write_table_leaves(
    parameters: &SegmentParameters,
    starts: [usize; LANE_COUNT],
    multiplicities: [&[u32]; LANE_COUNT],
    thetas: &[Scalar],
    leaves: &mut [Fraction],
) {
    let digits = &parameters.digits;
    let [first_end, last_end] = [1, digits.count].map(|digit| digits.get_table_start(digit));
    let numerator_map = LinearMap::new([Scalar::ONE]);
    let denominator_map = LinearMap::new([Scalar::ONE, -thetas[0], -thetas[digits.count - 1]]);
    let zero = Packed::default();
    for (column, leaf) in leaves.iter_mut().enumerate() {
        let lanes = starts.map(|start| match start + column {
            index if index < first_end => [index, 1, 0],
            index if index < last_end => [index - first_end, 0, 1],
            _ => [1, 0, 0],
        });
        let words = array::from_fn(|word| array::from_fn(|lane| lanes[lane][word] as i32));
        numerator_map.apply(&mut leaf[0], &[read_column(&multiplicities, column)], &zero);
        denominator_map.apply(&mut leaf[1], &words, &zero);
    }
}

/// The leaves `1 / (theta - digit)`.
struct DigitRows<'a> {
    values: [&'a [u32]; LANE_COUNT],
    theta: Scalar,
    /// `2 * theta` and `theta^2`: the sum of two leaves whose digits are zero.
    zero_sum: Fraction,
    /// Of the sum of two digits.
    numerator_map: LinearMap<1>,
    /// Of the sum of two digits, and the two halves of their product.
    denominator_map: LinearMap<3>,
}

impl<'a> DigitRows<'a> {
    fn new(values: [&'a [u32]; LANE_COUNT], theta: Scalar) -> Self {
        Self {
            values,
            theta,
            zero_sum: [theta.double(), theta.square()]
                .each_ref()
                .map(Packed::broadcast),
            numerator_map: LinearMap::new([-Scalar::ONE]),
            denominator_map: LinearMap::new([-theta, Scalar::ONE, Scalar::from(1 << 16)]),
        }
    }

    /// Writes the sum of the leaves `2 * pair` and `2 * pair + 1`.
    fn add_leaves(&self, [numerator, denominator]: [&mut Packed; 2], pair: usize) {
        let mut words = [Words::default(); 3];
        for (lane, row) in self.values.iter().enumerate() {
            let (left, right) = (row[2 * pair], row[2 * pair + 1]);
            words[0][lane] = (left + right).cast_signed();
            words[1][lane] = ((left * right) & 0xffff).cast_signed();
            words[2][lane] = ((left * right) >> 16).cast_signed();
        }
        self.numerator_map
            .apply(numerator, &[words[0]], &self.zero_sum[0]);
        self.denominator_map
            .apply(denominator, &words, &self.zero_sum[1]);
    }
}
