//! The state of a training, which follows from its query and the results of its rounds.

use super::{
    Trees,
    specification::{GRADIENT_SCALE, HESSIAN_FACTOR},
    splits::{Histogram, Node},
};
use crate::{Query, QueryError, QueryResult, Subject, Totals, error::ensure};

/// A node whose histogram the next round sums.
#[derive(Clone, Debug)]
pub(super) struct AskedNode {
    pub index: usize,
    /// The index of its sibling and the histogram of their parent, unless it is the root.
    sibling: Option<(usize, Histogram)>,
}

/// A training of [`Trees`] after some of its rounds.
#[derive(Clone, Debug)]
pub struct TreeTraining {
    pub(super) query: Query,
    pub(super) trees: Trees,
    first_round: u64,
    next_round: u64,
    /// The number of sums so far.
    level_count: usize,
    participant_count: Option<u32>,
    /// The share of positive labels, which the first sum gives.
    pub(super) base_score: Option<f32>,
    pub(super) complete_trees: Vec<Vec<Node>>,
    /// The nodes of the tree that is growing.
    pub(super) nodes: Vec<Node>,
    pub(super) asked_nodes: Vec<AskedNode>,
}

impl TreeTraining {
    /// Creates the state before `first_round`, which is the first to ask `query`.
    pub fn new(query: &Query, first_round: u64) -> Result<Self, QueryError> {
        let Subject::Trees(trees) = &query.subject else {
            let kind = query.get_kind();
            return Err(QueryError(format!(
                "the query is of the kind \"{kind}\"; expected \"trees\""
            )));
        };
        query.count_coordinates()?;
        Ok(Self {
            query: query.clone(),
            trees: trees.clone(),
            first_round,
            next_round: first_round,
            level_count: 0,
            participant_count: None,
            base_score: None,
            complete_trees: Vec::new(),
            nodes: Vec::new(),
            asked_nodes: Vec::new(),
        })
    }

    /// Returns the round whose end is applied next.
    pub fn get_next_round(&self) -> u64 {
        self.next_round
    }

    /// Returns the number of rounds that have yet to be published.
    pub fn count_remaining_rounds(&self) -> u64 {
        (self.trees.count_levels() - self.level_count) as u64
    }

    /// Checks that `round`, which asks `query` since `first_round`, is the next one of this training.
    pub fn check_round(
        &self,
        round: u64,
        query: &Query,
        first_round: u64,
    ) -> Result<(), QueryError> {
        ensure!(
            (round, query, first_round) == (self.next_round, &self.query, self.first_round),
            "round {round} asks another query, which has ended the training of round {}",
            self.first_round
        );
        Ok(())
    }

    /// Applies the abort of the next round. The following one asks for the same level.
    pub fn apply_abort(&mut self) {
        self.next_round += 1;
    }

    /// Applies the `result` of the next round.
    pub fn apply_result(&mut self, result: &QueryResult) -> Result<(), QueryError> {
        let (round, found) = (result.round, result.participant_count);
        self.check_round(round, &result.query, result.first_round)?;
        ensure!(
            self.count_remaining_rounds() > 0,
            "round {round} follows the end of its training"
        );
        let expected = *self.participant_count.get_or_insert(found);
        ensure!(
            found == expected,
            "round {round} has {found} banks, but its training began with {expected}"
        );
        let Totals::Vector { values, deviation } = &result.totals else {
            unreachable!("the result is of this query")
        };
        let deviation = deviation / GRADIENT_SCALE;
        let pairs = values.as_chunks().0.iter();
        let pairs = pairs.map(|pair: &[_; 2]| pair.map(|it| it as f64 / GRADIENT_SCALE));
        if self.base_score.is_none() {
            let counts = pairs.take(1).flatten().map(|it| it.max(deviation.max(0.5)));
            let counts = Vec::from_iter(counts);
            let share = (counts[1] / (counts[0] + counts[1])) as f32;
            self.base_score = Some(share.clamp(1e-6, 1.0 - 1e-6));
        } else {
            let bins = Vec::from_iter(pairs.map(|it| [it[0], it[1] / HESSIAN_FACTOR]));
            let histograms = bins.chunks(self.trees.count_bins()).map(|bins| Histogram {
                bins: bins.to_vec(),
                variance: deviation * deviation,
            });
            self.split_nodes(histograms);
        }
        if self.level_count.is_multiple_of(self.trees.max_depth) {
            let tree = std::mem::replace(&mut self.nodes, vec![Node::default()]);
            self.complete_trees
                .extend((self.level_count > 0).then_some(tree));
            self.asked_nodes = vec![AskedNode {
                index: 0,
                sibling: None,
            }];
        }
        self.level_count += 1;
        self.next_round += 1;
        Ok(())
    }

    /// Splits the asked nodes and their siblings, and asks for the smaller child of each.
    fn split_nodes(&mut self, histograms: impl Iterator<Item = Histogram>) {
        for (asked, histogram) in std::mem::take(&mut self.asked_nodes)
            .into_iter()
            .zip(histograms)
        {
            if asked.sibling.is_none() {
                self.nodes[0] = histogram.fit_root(&self.trees);
            }
            let sibling =
                (asked.sibling).map(|(index, parent)| (index, parent.subtract_child(&histogram)));
            for (index, histogram) in [(asked.index, histogram)].into_iter().chain(sibling) {
                let left_index = self.nodes.len();
                let Some((split, children)) =
                    histogram.find_split(&self.trees, self.nodes[index], left_index)
                else {
                    continue;
                };
                self.nodes[index].split = Some(split);
                self.nodes.extend(children);
                let smaller = usize::from(children[1].hessian < children[0].hessian);
                self.asked_nodes.push(AskedNode {
                    index: left_index + smaller,
                    sibling: Some((left_index + 1 - smaller, histogram)),
                });
            }
        }
    }

    /// Returns what the leaf `node` adds to the log-odds.
    pub(super) fn compute_leaf_value(&self, node: &Node) -> f32 {
        (node.weight * self.trees.learning_rate) as f32
    }

    /// Returns the number of complete trees, and the number that the query asks for.
    pub fn count_trees(&self) -> [usize; 2] {
        [self.complete_trees.len(), self.trees.tree_count]
    }
}
