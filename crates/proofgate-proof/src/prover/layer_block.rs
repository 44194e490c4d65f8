//! The sumcheck of one layer of the fraction tree, on the subtrees of up to eight rows.
//!
//! The summand is the numerator of the sum of two children, plus `lambda` times its denominator.

use std::array;
use std::sync::LazyLock;

use ark_ff::Field;
use zeroize::Zeroizing;

use super::packed::{
    LANE_COUNT, LinearMap, Multiplier, Packed, PackedSum, Words, multiply, multiply_crosswise,
    subtract,
};
use super::prefetch::prefetch;
use crate::arithmetic::field::Scalar;
use crate::protocol::messages::Children;

/// A numerator and a denominator per lane.
pub type Fraction = [Packed; 2];

/// The weight of the denominators in the query to a layer.
pub struct Lambda {
    pub value: Scalar,
    pub inverse: Scalar,
    pub multiplier: Multiplier,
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

/// The values that represent the two children of a node.
#[derive(Clone, Copy)]
enum NodeKind {
    /// `n_0`, `d_0`, `n_1 + lambda d_1` and `d_1`. The summand is their crosswise product.
    Fractions = 4,
    /// `d_0 + 1 / lambda` and `d_1 + 1 / lambda`, for children whose numerators are 1. The summand
    /// is `lambda` times their product, minus `1 / lambda`.
    Factors = 2,
}

/// Writes the values of the node with an index.
type NodeWriter<'a> = Box<dyn FnMut(usize, &mut [Packed]) + Send + 'a>;

/// The nodes of a layer before any variable is bound.
pub enum NodeSource<'a> {
    Fractions(NodeWriter<'a>),
    /// The factors `shift - digit`, whose first round needs only products with words.
    Digits {
        rows: &'a [&'a [u32]; LANE_COUNT],
        shift: Scalar,
    },
}

/// A power of two of nodes, which each round halves, with one weight per row.
pub struct Block<'a> {
    kind: NodeKind,
    /// The nodes until the first variable is bound. Producing them twice is faster than storing them.
    source: Option<NodeSource<'a>>,
    /// The nodes from then on.
    values: &'a mut [Packed],
    /// The pair of nodes that is being read, unless it is read from `values`.
    pair: Zeroizing<[Packed; 8]>,
    /// Differences between the two nodes of a pair.
    slopes: Zeroizing<[Packed; 4]>,
    product: Zeroizing<Packed>,
    row_weights: &'a [Scalar],
    packed_row_weights: Packed,
    lambda: &'a Lambda,
}

impl<'a> Block<'a> {
    /// `buffer` has room for half of the nodes.
    pub fn new(
        source: NodeSource<'a>,
        buffer: &'a mut [Fraction],
        row_weights: &'a [Scalar],
        lambda: &'a Lambda,
    ) -> Self {
        Self {
            kind: match source {
                NodeSource::Fractions(_) => NodeKind::Fractions,
                NodeSource::Digits { .. } => NodeKind::Factors,
            },
            source: Some(source),
            values: buffer.as_flattened_mut(),
            pair: Default::default(),
            slopes: Default::default(),
            product: Default::default(),
            row_weights,
            packed_row_weights: Packed::new(row_weights),
            lambda,
        }
    }

    /// Binds the previous variable to `challenge`, and returns the constant and leading coefficients
    /// of the sum in the next one. `weights` has one entry per pair of nodes and sums to 1. The first
    /// round has no `challenge`, and omits the constant coefficient.
    pub fn run_round(&mut self, challenge: Option<&Multiplier>, weights: &[Packed]) -> [Scalar; 2] {
        let node_len = self.kind as usize;
        let [mut constant, mut leading] = <[PackedSum; 2]>::default();
        let digit_map = challenge.and_then(|challenge| self.create_digit_map(challenge));
        for (pair, weight) in weights.iter().enumerate() {
            let nodes = if let Some(challenge) = challenge {
                for node in [2 * pair, 2 * pair + 1] {
                    match &digit_map {
                        Some(map) => {
                            map.bind_node(&mut self.values[node * node_len..][..node_len], node)
                        }
                        None => self.bind_node(node, challenge),
                    }
                }
                let nodes = &self.values[2 * pair * node_len..];
                multiply_children(&mut self.product, &nodes[..node_len]);
                constant.add_product(&self.product, weight);
                nodes
            } else if let Some(NodeSource::Digits { rows, .. }) = self.source {
                multiply_digit_slopes(&mut self.product, rows, pair);
                leading.add_product(&self.product, weight);
                continue;
            } else {
                self.load_pair(pair);
                &*self.pair
            };
            subtract_nodes(&mut self.slopes[..node_len], nodes);
            multiply_children(&mut self.product, &self.slopes[..node_len]);
            leading.add_product(&self.product, weight);
        }
        if challenge.is_some() {
            self.source = None;
        }
        let [constant, leading] = [&constant, &leading].map(|sum| {
            multiply(&mut self.product, &sum.reduce(), &self.packed_row_weights);
            self.product.sum_lanes()
        });
        let Lambda { value, inverse, .. } = *self.lambda;
        match self.kind {
            NodeKind::Fractions => [constant, leading],
            NodeKind::Factors => [
                value * constant - inverse * self.row_weights.iter().sum::<Scalar>(),
                value * leading,
            ],
        }
    }

    /// Binds the last variable, and returns the children of each row.
    pub fn finish(
        &mut self,
        challenge: &Multiplier,
    ) -> impl Iterator<Item = Children> + use<'_, 'a> {
        self.bind_node(0, challenge);
        (0..self.row_weights.len()).map(|lane| {
            let get_value = |index: usize| self.values[index].get_lane(lane);
            match self.kind {
                NodeKind::Fractions => {
                    let mut children = [0, 1, 2, 3].map(get_value);
                    children[2] -= self.lambda.value * children[3];
                    children
                }
                NodeKind::Factors => {
                    let [left, right] = [0, 1].map(|index| get_value(index) - self.lambda.inverse);
                    [Scalar::ONE, left, Scalar::ONE, right]
                }
            }
        })
    }

    /// Returns `None` unless `challenge` binds the first variable of a layer of digits.
    fn create_digit_map(&self, challenge: &Multiplier) -> Option<DigitMap<'a>> {
        let Some(NodeSource::Digits { rows, shift }) = self.source else {
            return None;
        };
        Some(DigitMap {
            rows,
            map: LinearMap::new([challenge.factor - Scalar::ONE, -challenge.factor]),
            shift: Packed::broadcast(&shift),
        })
    }

    fn load_pair(&mut self, pair: usize) {
        let node_len = self.kind as usize;
        let nodes = &mut self.pair[..2 * node_len];
        if let Some(NodeSource::Fractions(source)) = &mut self.source {
            let (lower, upper) = nodes.split_at_mut(node_len);
            source(2 * pair, lower);
            source(2 * pair + 1, upper);
        } else {
            nodes.copy_from_slice(&self.values[2 * pair * node_len..][..2 * node_len]);
        }
    }

    /// Replaces node `pair` with the point at `challenge` between the two nodes of that pair.
    fn bind_node(&mut self, pair: usize, challenge: &Multiplier) {
        let node_len = self.kind as usize;
        prefetch_node(self.values, pair, node_len);
        // Node 0 is its own input.
        let (outputs, nodes) = if self.source.is_some() || pair == 0 {
            self.load_pair(pair);
            (&mut *self.values, &self.pair[..])
        } else {
            prefetch_node(self.values, pair, 2 * node_len);
            let (outputs, nodes) = self.values.split_at_mut(2 * pair * node_len);
            (outputs, &*nodes)
        };
        subtract_nodes(&mut self.slopes[..node_len], nodes);
        for index in 0..node_len {
            challenge.multiply_add(
                &mut outputs[pair * node_len + index],
                &self.slopes[index],
                &nodes[index],
            );
        }
    }
}

/// Maps two digits to the point at a challenge between their factors. A layer of digits has at least
/// two rounds, so [`Block::finish`] never binds its first variable.
struct DigitMap<'a> {
    rows: &'a [&'a [u32]; LANE_COUNT],
    map: LinearMap<2>,
    shift: Packed,
}

impl DigitMap<'_> {
    fn bind_node(&self, node: &mut [Packed], pair: usize) {
        for (child, factor) in node.iter_mut().enumerate() {
            let digits = [0, 2].map(|offset| read_column(self.rows, 4 * pair + offset + child));
            self.map.apply(factor, &digits, &self.shift);
        }
    }
}

/// Writes the product of the two differences between the nodes of a pair of digit factors.
fn multiply_digit_slopes(output: &mut Packed, rows: &[&[u32]; LANE_COUNT], pair: usize) {
    static JOIN_HALVES: LazyLock<LinearMap<2>> =
        LazyLock::new(|| LinearMap::new([Scalar::ONE, Scalar::from(1 << 16)]));
    let mut halves = [Words::default(); 2];
    for (lane, row) in rows.iter().enumerate() {
        let digits = &row[4 * pair..][..4];
        let get_slope = |child: usize| i64::from(digits[2 + child]) - i64::from(digits[child]);
        let product = get_slope(0) * get_slope(1);
        (halves[0][lane], halves[1][lane]) = (product as i32 & 0xffff, (product >> 16) as i32);
    }
    JOIN_HALVES.apply(output, &halves, &Packed::default());
}

pub fn read_column(rows: &[&[u32]; LANE_COUNT], column: usize) -> Words {
    array::from_fn(|lane| rows[lane][column].cast_signed())
}

/// Prefetches the run of `len` values that is two runs after the one at `index`.
pub fn prefetch_node(values: &[Packed], index: usize, len: usize) {
    if let Some(run) = values.get((index + 2) * len..(index + 3) * len) {
        prefetch(run);
    }
}

fn multiply_children(output: &mut Packed, node: &[Packed]) {
    match node.as_chunks().0 {
        [left, right] => multiply_crosswise(output, left, right),
        _ => multiply(output, &node[0], &node[1]),
    }
}

/// Writes the second of `nodes` minus the first.
fn subtract_nodes(output: &mut [Packed], nodes: &[Packed]) {
    let (lower, upper) = nodes.split_at(output.len());
    for (slope, (lower, upper)) in output.iter_mut().zip(lower.iter().zip(upper)) {
        subtract(slope, upper, lower);
    }
}
