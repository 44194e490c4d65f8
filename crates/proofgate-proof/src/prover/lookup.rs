//! The prover of the fraction tree: one sumcheck per layer, from the root to the leaves.
//!
//! The equality polynomial is factored out of every round, which leaves a quadratic `h` with
//! `(1 - coordinate) h(0) + coordinate h(1) = claim`.

use std::array;

use ark_ff::{AdditiveGroup, batch_inversion};
use zeroize::Zeroizing;

use super::layer_block::{Block, Challenge, Lambda};
use super::row_tree::{Fraction, Layers, RowTree, ZERO_FRACTION};
use super::sumcheck::Sender;
use super::witness::Witness;
use crate::field::{Scalar, compute_inner_product};
use crate::messages::Children;
use crate::multilinear::build_equality_table;
use crate::parallel::Executor;

/// Sends the rounds and the children of every layer.
pub fn prove_lookup(witness: &Witness, sender: &mut Sender) {
    let Witness {
        parameters,
        executor,
        ..
    } = *witness;
    let thetas = &sender.transcript.challenges.thetas;
    let mut trees = executor.map(0..parameters.get_leaf_row_count(), |row| {
        RowTree::new(witness, row, thetas)
    });
    let padded_row_count = trees.len().next_power_of_two();
    let mut top = Layers::new(padded_row_count, |nodes| {
        for (node, tree) in nodes.iter_mut().zip(&trees) {
            *node = tree.layers.get_root();
        }
    });
    let mut children = Zeroizing::new(array::from_fn(|index| {
        top.get_layer(2).as_flattened()[index]
    }));
    sender.send_children(*children);
    for layer in 1..parameters.get_layer_count() {
        let mut sumcheck = LayerSumcheck::new(sender, &children);
        let child_count = 2 << layer;
        *children = if child_count <= padded_row_count {
            sumcheck.prove_remaining_rounds(top.get_layer(child_count))
        } else {
            let mut blocks = executor.map(&mut trees, |tree| {
                tree.open_block(child_count / padded_row_count, &sumcheck.lambda)
            });
            sumcheck.prove_rounds(
                &mut blocks,
                layer - padded_row_count.ilog2() as usize,
                executor,
            );
            let mut nodes = Zeroizing::new(vec![[ZERO_FRACTION; 2]; padded_row_count]);
            for (node, block) in nodes.iter_mut().zip(&blocks) {
                *node = block.get_children(&sumcheck.lambda);
            }
            sumcheck.prove_remaining_rounds(nodes.as_flattened_mut())
        };
        sender.send_children(*children);
    }
    // Erasing the trees is worth running in parallel.
    executor.map(trees, drop);
}

struct LayerSumcheck<'a, 'b> {
    sender: &'a mut Sender<'b>,
    point: Vec<Scalar>,
    inverse_point: Vec<Scalar>,
    lambda: Lambda,
    round: usize,
    claim: Scalar,
    /// `h(0)` of the first round.
    first_constant: Scalar,
}

impl<'a, 'b> LayerSumcheck<'a, 'b> {
    /// Starts the layer after the one that sent `children`.
    fn new(sender: &'a mut Sender<'b>, children: &Children) -> Self {
        let query = sender.transcript.challenges.get_last_query().clone();
        let mut inverse_point = [&query.point[..], &[query.lambda]].concat();
        batch_inversion(&mut inverse_point);
        Self {
            sender,
            lambda: Lambda::new(query.lambda, inverse_point[query.point.len()]),
            inverse_point,
            round: 0,
            claim: query.evaluate(children),
            first_constant: children[0] + query.lambda * children[1],
            point: query.point,
        }
    }

    /// Binds the variables that are left, over all `children`, and returns the final children.
    fn prove_remaining_rounds(&mut self, children: &mut [Fraction]) -> Children {
        let mut blocks = [Block::from_children(children, &self.lambda)];
        self.prove_rounds(&mut blocks, self.point.len(), Executor::SEQUENTIAL);
        let children = blocks[0].get_children(&self.lambda);
        array::from_fn(|index| children.as_flattened()[index])
    }

    /// Runs the rounds before `end`, which bind the variables within `blocks`. The later variables
    /// select the block, and the nodes after the last block are zero.
    fn prove_rounds(&mut self, blocks: &mut [Block], end: usize, executor: Executor) {
        let block_weights = build_equality_table(&self.point[end..]);
        let padding_term = self.lambda.value * block_weights[blocks.len()..].iter().sum::<Scalar>();
        let mut weights =
            build_equality_table(&self.point[self.round..end][1.min(end - self.round)..]);
        let mut challenge = None;
        while self.round < end {
            let (lambda, is_first) = (&self.lambda, self.round == 0);
            // Binding and summing in one task keeps the block in the cache.
            let sums = executor.map(blocks.iter_mut(), |block| {
                if let Some(challenge) = &challenge {
                    block.bind_variable(challenge, lambda);
                }
                let constant = if is_first {
                    Scalar::ZERO
                } else {
                    block.sum_constant(&weights, lambda)
                };
                [constant, block.sum_leading(&weights, lambda)]
            });
            let sums = Zeroizing::new(sums);
            let [constant, leading] = [0, 1].map(|index| {
                let terms = Zeroizing::new(Vec::from_iter(sums.iter().map(|sums| sums[index])));
                compute_inner_product(&terms, &block_weights)
            });
            let constant = if is_first {
                self.first_constant
            } else {
                constant + padding_term
            };
            challenge = Some(Challenge::new(self.send_round(constant, leading)));
            // Summing over its lowest variable removes that variable from an equality table.
            weights = weights.chunks(2).map(|pair| pair.iter().sum()).collect();
        }
        if let Some(challenge) = &challenge {
            blocks
                .iter_mut()
                .for_each(|block| block.bind_variable(challenge, &self.lambda));
        }
    }

    /// Sends the linear and leading coefficients of `h`, and returns the challenge.
    fn send_round(&mut self, constant: Scalar, leading: Scalar) -> Scalar {
        let linear = (self.claim - constant) * self.inverse_point[self.round] - leading;
        let challenge = self.sender.send_layer_round([linear, leading]);
        self.claim = constant + challenge * (linear + challenge * leading);
        self.round += 1;
        challenge
    }
}
