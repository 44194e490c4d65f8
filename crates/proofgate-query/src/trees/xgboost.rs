//! Writes trees in the JSON format of XGBoost.

use std::io;

use serde::Serialize;
use serde_json::{Serializer, Value, json, ser::Formatter};

use super::{
    TreeTraining,
    splits::{Node, Split},
};

/// Writes each float as XGBoost does: as the shortest digits of an `f32`, with an exponent. XGBoost reads longer ones
/// with `strtof`, which stops at the point under a locale with a decimal comma.
struct FloatFormatter;

impl Formatter for FloatFormatter {
    fn write_f64<W: io::Write + ?Sized>(&mut self, writer: &mut W, value: f64) -> io::Result<()> {
        write!(writer, "{:E}", value as f32)
    }
}

impl TreeTraining {
    /// Returns the complete trees as a file that XGBoost loads. Equal sums give equal bytes.
    pub fn to_xgboost_json(&self) -> Vec<u8> {
        let (features, tree_count) = (&self.trees.features, self.complete_trees.len());
        let trees = self.complete_trees.iter().enumerate();
        let learner = json!({
            "attributes": {},
            "feature_names": Vec::from_iter(features.iter().map(|it| &it.name)),
            "feature_types": [],
            "gradient_booster": {
                "model": {
                    "gbtree_model_param": {"num_parallel_tree": "1", "num_trees": tree_count.to_string()},
                    "iteration_indptr": Vec::from_iter(0..=tree_count),
                    "tree_info": vec![0; tree_count],
                    "trees": Vec::from_iter(trees.map(|(id, nodes)| self.convert_tree(id, nodes))),
                },
                "name": "gbtree",
            },
            "learner_model_param": {
                "base_score": format!("{:E}", self.base_score.unwrap_or(0.5)),
                "boost_from_average": "0",
                "num_class": "0",
                "num_feature": features.len().to_string(),
                "num_target": "1",
            },
            "objective": {"name": "binary:logistic", "reg_loss_param": {"scale_pos_weight": "1"}},
        });
        let mut serializer = Serializer::with_formatter(Vec::new(), FloatFormatter);
        let document = json!({"learner": learner, "version": [2, 1, 0]});
        (document.serialize(&mut serializer)).expect("every key is a string");
        serializer.into_inner()
    }

    /// Returns the threshold of `split`, unless it separates the missing values from all others.
    fn find_cut(&self, split: Split) -> Option<f32> {
        let cuts = &self.trees.features[split.feature_index].cuts;
        cuts.get(split.bin_index).copied()
    }

    fn convert_tree(&self, id: usize, nodes: &[Node]) -> Value {
        // No threshold is above an infinite value, so a split without a cut gets the missing values on its left.
        // `Records::new` refuses the one value that would join them there.
        let mut nodes = nodes.to_vec();
        for index in 0..nodes.len() {
            if let Some(split) = &mut nodes[index].split
                && self.find_cut(*split).is_none()
            {
                split.is_missing_left = true;
                let left_index = split.left_index;
                nodes.swap(left_index, left_index + 1);
            }
        }
        let mut parents = vec![i32::MAX as usize; nodes.len()];
        for (index, node) in nodes.iter().enumerate() {
            if let Some(split) = node.split {
                parents[split.left_index..][..2].fill(index);
            }
        }
        let list_splits = |default: Value, select: fn(Split) -> Value| {
            Vec::from_iter(
                nodes
                    .iter()
                    .map(|it| it.split.map_or(default.clone(), select)),
            )
        };
        let get_condition = |node: &Node| match node.split {
            Some(split) => self.find_cut(split).unwrap_or(f32::MIN),
            None => self.compute_leaf_value(node),
        };
        json!({
            "base_weights": Vec::from_iter(nodes.iter().map(|it| it.weight as f32)),
            "categories": [],
            "categories_nodes": [],
            "categories_segments": [],
            "categories_sizes": [],
            "default_left": list_splits(0.into(), |it| u8::from(it.is_missing_left).into()),
            "id": id,
            "left_children": list_splits((-1).into(), |it| it.left_index.into()),
            "loss_changes": list_splits(0.0.into(), |it| (it.gain as f32).into()),
            "parents": parents,
            "right_children": list_splits((-1).into(), |it| (it.left_index + 1).into()),
            "split_conditions": Vec::from_iter(nodes.iter().map(get_condition)),
            "split_indices": list_splits(0.into(), |it| it.feature_index.into()),
            "split_type": vec![0; nodes.len()],
            "sum_hessian": Vec::from_iter(nodes.iter().map(|it| it.hessian as f32)),
            "tree_param": {
                "num_deleted": "0",
                "num_feature": self.trees.features.len().to_string(),
                "num_nodes": nodes.len().to_string(),
                "size_leaf_vector": "1",
            },
        })
    }
}
