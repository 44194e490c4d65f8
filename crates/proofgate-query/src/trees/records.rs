//! A bank's records, and their histograms.

use std::collections::BTreeMap;

use dashu::integer::IBig;

use super::{
    TreeTraining, Trees,
    specification::{GRADIENT_SCALE, HESSIAN_FACTOR},
    splits::Node,
};
use crate::{QueryError, error::ensure, layout::Layout};

/// Only a bank's totals are rounded to [`GRADIENT_SCALE`]. A rare label's gradients would vanish one by one.
const EXTRA_BITS: u32 = 20;

/// A bank's binned records for one training.
pub struct Records {
    /// For each record, the bin of each feature, and then the label.
    cells: Vec<u8>,
    /// For each record, the sum of the leaves of the first `tree_count` trees.
    margins: Vec<f64>,
    tree_count: usize,
}

/// Returns the index of the leaf of `row`.
fn find_leaf(trees: &Trees, nodes: &[Node], row: &[u8]) -> usize {
    let mut index = 0;
    while let Some(split) = nodes[index].split {
        let bin_index = usize::from(row[split.feature_index]);
        let is_left = match bin_index > trees.features[split.feature_index].cuts.len() {
            true => split.is_missing_left,
            false => bin_index <= split.bin_index,
        };
        index = split.left_index + usize::from(!is_left);
    }
    index
}

impl Records {
    /// Bins the `columns` that `training` names, in which a missing value is NaN.
    pub fn new(
        training: &TreeTraining,
        columns: &BTreeMap<String, Vec<f64>>,
    ) -> Result<Self, QueryError> {
        let (trees, query) = (&training.trees, &training.query);
        let get_column = |name: &str| {
            (columns.get(name))
                .ok_or_else(|| QueryError(format!("the data has no column {name:?}")))
        };
        let (labels, width) = (get_column(&trees.label)?, trees.features.len() + 1);
        let row_count = labels.len();
        query.check_record_count(row_count)?;
        let mut cells = vec![0; row_count * width];
        for (index, feature) in trees.features.iter().enumerate() {
            let values = get_column(&feature.name)?;
            ensure!(
                values.len() == row_count,
                "column {:?} has {} rows, but column {:?} has {row_count}",
                feature.name,
                values.len(),
                trees.label
            );
            for (row, &value) in cells.chunks_mut(width).zip(values) {
                row[index] = match value.is_nan() {
                    true => feature.count_bins() - 1,
                    false => feature.cuts.partition_point(|&cut| cut <= value as f32),
                } as u8;
            }
        }
        for (index, (row, &label)) in cells.chunks_mut(width).zip(labels).enumerate() {
            ensure!(
                label == 0.0 || label == 1.0,
                "column {:?} has {label} at index {index}; expected the label 0 or 1",
                trees.label
            );
            row[width - 1] = label as u8;
        }
        let mut rows = Vec::from_iter(cells.chunks(width));
        rows.sort_unstable();
        Ok(Self {
            cells: rows.concat(),
            margins: vec![0.0; row_count],
            tree_count: 0,
        })
    }

    /// Returns bytes that are equal for equal binned records, in whatever order those were given.
    pub fn as_bytes(&self) -> &[u8] {
        &self.cells
    }

    /// Returns the counts of both labels for the first round, and later the histograms of the asked nodes.
    fn compute_sums(&mut self, training: &TreeTraining) -> Vec<[i64; 2]> {
        let (trees, unit) = (&training.trees, GRADIENT_SCALE * f64::from(1 << EXTRA_BITS));
        let (width, bin_count) = (trees.features.len() + 1, trees.count_bins());
        let Some(base_score) = training.base_score.map(f64::from) else {
            let mut counts = [0; 2];
            (self.cells.chunks(width))
                .for_each(|row| counts[usize::from(row[width - 1])] += unit as i64);
            return vec![counts];
        };
        let base_margin = (base_score / (1.0 - base_score)).ln();
        let mut offsets = vec![None; training.nodes.len()];
        for (index, asked) in training.asked_nodes.iter().enumerate() {
            offsets[asked.index] = Some(index * bin_count);
        }
        let mut sums = vec![[0; 2]; training.asked_nodes.len() * bin_count];
        for (row, margin) in self.cells.chunks(width).zip(&mut self.margins) {
            for tree in &training.complete_trees[self.tree_count..] {
                *margin +=
                    f64::from(training.compute_leaf_value(&tree[find_leaf(trees, tree, row)]));
            }
            let Some(mut offset) = offsets[find_leaf(trees, &training.nodes, row)] else {
                continue;
            };
            let probability = 1.0 / (1.0 + (-base_margin - *margin).exp());
            let gradient = probability - f64::from(row[width - 1]);
            let hessian = HESSIAN_FACTOR * probability * (1.0 - probability);
            let pair = [gradient, hessian].map(|it| (it * unit) as i64);
            for (feature, &bin_index) in trees.features.iter().zip(row) {
                let bin = &mut sums[offset + usize::from(bin_index)];
                *bin = [bin[0] + pair[0], bin[1] + pair[1]];
                offset += feature.count_bins();
            }
        }
        self.tree_count = training.complete_trees.len();
        sums
    }

    /// Returns what the bank proves in the next round of `training`, as [`Query::encode`](crate::Query::encode) does.
    pub fn encode_level(
        &mut self,
        training: &TreeTraining,
        min_participants: u32,
        dimension: usize,
    ) -> Result<Vec<i16>, QueryError> {
        let round = |sum: i64| IBig::from((sum + (1 << (EXTRA_BITS - 1))) >> EXTRA_BITS);
        let values = Vec::from_iter(self.compute_sums(training).into_iter().flatten().map(round));
        let query = &training.query;
        let group = training.trees.create_group(values.len(), query.max_records);
        query.check_dimension(dimension)?;
        Layout::new(vec![group], query.compute_round_rho()).encode(
            values,
            min_participants,
            dimension,
        )
    }
}
