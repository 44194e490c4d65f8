//! The prover of the fraction tree: one sumcheck per layer, from the root to the leaves.
//!
//! The equality polynomial is factored out of every round, which leaves a quadratic `h` with
//! `(1 - coordinate) h(0) + coordinate h(1) = claim`.

use std::iter::successors;

use ark_ff::{AdditiveGroup, Field, batch_inversion};
use zeroize::Zeroizing;

use super::layer_block::Lambda;
use super::packed::{Multiplier, Packed};
use super::subtrees::{Subtrees, list_row_groups};
use super::sumcheck::Sender;
use super::witness::Witness;
use crate::arithmetic::field::Scalar;
use crate::arithmetic::multilinear::build_equality_table;
use crate::arithmetic::unreduced::WideSum;
use crate::protocol::messages::Children;

/// The children of the nodes after the last row.
const ZERO_CHILDREN: Children = [Scalar::ZERO, Scalar::ONE, Scalar::ZERO, Scalar::ONE];

/// The children of each node of a layer, without the nodes after the last row.
type Layer = Zeroizing<Vec<Children>>;

/// Sends the rounds and the children of every layer.
pub fn prove_lookup(witness: &Witness, sender: &mut Sender) {
    let executor = witness.executor;
    let thetas = &sender.transcript.challenges.thetas;
    let mut trees = executor.map(list_row_groups(witness), |rows| {
        Subtrees::new(witness, rows, thetas)
    });
    let mut top_layers = build_top_layers(witness, &trees);
    let row_variable_count = top_layers.len() - 1;
    let mut children = Zeroizing::new(top_layers.pop().expect("the root is a layer")[0]);
    sender.send_children(*children);
    for _ in 1..witness.parameters.get_layer_count() {
        let mut sumcheck = LayerSumcheck::new(sender, &children);
        let layer = top_layers
            .pop()
            .unwrap_or_else(|| sumcheck.bind_subtrees(witness, &mut trees, row_variable_count));
        *children = sumcheck.bind_rows(layer);
        sender.send_children(*children);
    }
    // Erasing the trees is worth running in parallel.
    executor.map(trees, drop);
}

/// Returns the layers from the roots of the subtrees up to the root.
fn build_top_layers(witness: &Witness, trees: &[Subtrees]) -> Vec<Layer> {
    let row_count = trees.iter().map(|tree| tree.rows.len()).sum();
    let mut roots = Zeroizing::new(Vec::with_capacity(row_count));
    roots.extend(trees.iter().flat_map(Subtrees::list_root_children));
    let build_parents = |layer: &Layer| {
        let add_pair = |pair: &[Children]| {
            let (left, right) = (&pair[0], pair.get(1).unwrap_or(&ZERO_CHILDREN));
            [
                multiply_crosswise(left),
                left[1] * left[3],
                multiply_crosswise(right),
                right[1] * right[3],
            ]
        };
        (layer.len() > 1).then(|| Zeroizing::new(layer.chunks(2).map(add_pair).collect()))
    };
    successors(Some(witness.rows.expand_values(&roots)), build_parents).collect()
}

fn multiply_crosswise(children: &Children) -> Scalar {
    let mut sum = WideSum::default();
    sum.add_product(&children[0].0, &children[3].0);
    sum.add_product(&children[1].0, &children[2].0);
    sum.reduce_montgomery_product()
}

/// Removes variable 0 from an equality table, by summing over it.
fn remove_variable(table: &[Scalar]) -> Vec<Scalar> {
    table.chunks(2).map(|pair| pair.iter().sum()).collect()
}

struct LayerSumcheck<'a, 'b> {
    sender: &'a mut Sender<'b>,
    point: Vec<Scalar>,
    /// The inverses of `point` and of `lambda`.
    inverses: Vec<Scalar>,
    lambda: Scalar,
    round: usize,
    claim: Scalar,
    /// `h(0)` of the first round, which the children of the layer above give.
    first_constant: Option<Scalar>,
}

impl<'a, 'b> LayerSumcheck<'a, 'b> {
    /// Starts the layer after the one that sent `children`.
    fn new(sender: &'a mut Sender<'b>, children: &Children) -> Self {
        let query = sender.transcript.challenges.get_last_query().clone();
        let mut inverses = [&query.point[..], &[query.lambda]].concat();
        batch_inversion(&mut inverses);
        Self {
            sender,
            inverses,
            lambda: query.lambda,
            round: 0,
            claim: query.evaluate(children),
            first_constant: Some(children[0] + query.lambda * children[1]),
            point: query.point,
        }
    }

    /// Binds the variables within the subtrees, and returns the children that remain of each row.
    fn bind_subtrees(
        &mut self,
        witness: &Witness,
        trees: &mut [Subtrees],
        row_variable_count: usize,
    ) -> Layer {
        let round_count = self.point.len() - row_variable_count;
        let lambda = Lambda::new(self.lambda, self.inverses[self.point.len()]);
        let row_weights = build_equality_table(&self.point[round_count..]);
        let part_count = trees.last().map_or(0, |tree| tree.rows.end) / witness.rows.get_len();
        let padding_weights = &row_weights[part_count * witness.rows.indices.len()..];
        let padding_term = self.lambda * padding_weights.iter().sum::<Scalar>();
        let row_weights = witness.rows.merge_weights(&row_weights, part_count);
        let mut blocks = Vec::from_iter(
            trees
                .iter_mut()
                .map(|tree| tree.open_block(2 << round_count, &row_weights, &lambda)),
        );
        let mut weights = build_equality_table(&self.point[..round_count]);
        let mut challenge = None;
        for _ in 0..round_count {
            weights = remove_variable(&weights);
            let packed_weights = Vec::from_iter(weights.iter().map(Packed::broadcast));
            let sums = Zeroizing::new(witness.executor.map(&mut blocks, |block| {
                block.run_round(challenge.as_ref(), &packed_weights)
            }));
            let [constant, leading] = [0, 1].map(|index| sums.iter().map(|sums| sums[index]).sum());
            challenge = Some(Multiplier::new(
                self.send_round(padding_term + constant, leading),
            ));
        }
        let mut layer = Zeroizing::new(Vec::with_capacity(row_weights.len()));
        let challenge = challenge.expect("the layer is below the roots of the subtrees");
        layer.extend(blocks.iter_mut().flat_map(|block| block.finish(&challenge)));
        witness.rows.expand_values(&layer)
    }

    /// Binds the remaining variables, and returns the final children.
    fn bind_rows(&mut self, mut nodes: Layer) -> Children {
        let mut padding = ZERO_CHILDREN;
        for children in nodes.iter_mut().chain([&mut padding]) {
            children[2] += self.lambda * children[3];
        }
        let mut weights = build_equality_table(&self.point[self.round..]);
        while self.round < self.point.len() {
            weights = remove_variable(&weights);
            let pair_count = nodes.len().div_ceil(2);
            let mut sums = [WideSum::default(); 2];
            let mut slopes = Zeroizing::new(Vec::with_capacity(pair_count));
            for (pair, weight) in nodes.chunks(2).zip(&weights) {
                let upper = pair.get(1).unwrap_or(&padding);
                let slope =
                    slopes.push_mut([0, 1, 2, 3].map(|index| upper[index] - pair[0][index]));
                sums[0].add_product(&multiply_crosswise(&pair[0]).0, &weight.0);
                sums[1].add_product(&multiply_crosswise(slope).0, &weight.0);
            }
            let [constant, leading] = sums.map(|sum| sum.reduce_montgomery_product());
            let padding_term = self.lambda * weights[pair_count..].iter().sum::<Scalar>();
            let challenge = self.send_round(padding_term + constant, leading);
            for (pair, slope) in slopes.iter().enumerate() {
                nodes[pair] =
                    [0, 1, 2, 3].map(|index| nodes[2 * pair][index] + challenge * slope[index]);
            }
            nodes.truncate(pair_count);
        }
        let mut children = nodes[0];
        children[2] -= self.lambda * children[3];
        children
    }

    /// Sends the linear and leading coefficients of `h`, and returns the challenge. The first round
    /// ignores `constant`.
    fn send_round(&mut self, constant: Scalar, leading: Scalar) -> Scalar {
        let constant = self.first_constant.take().unwrap_or(constant);
        let linear = (self.claim - constant) * self.inverses[self.round] - leading;
        let challenge = self.sender.send_layer_round([linear, leading]);
        self.claim = constant + challenge * (linear + challenge * leading);
        self.round += 1;
        challenge
    }
}
