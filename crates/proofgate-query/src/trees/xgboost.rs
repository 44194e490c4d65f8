//! Writes trees in the JSON format of XGBoost.

use std::{collections::VecDeque, io};

use serde::Serialize;
use serde_json::{Serializer, Value, json, ser::Formatter};

use super::{
    TreeTraining,
    splits::{Node, Split},
};

/// The factor on the cover of a node that only `-inf` reaches.
const COPY_COVER: f64 = 1e-9;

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

    /// Returns `nodes` with two splits in place of each that has no cut. No finite threshold has all values on one
    /// side, so the second split takes `-inf` from the missing values, and leads it to a copy of the others' subtree.
    ///
    /// Both splits have the threshold `f32::MIN`. The added nodes have no gain, and a cover that is negligible but not
    /// 0, by which SHAP values would divide.
    fn expand_missing_splits(&self, nodes: &[Node]) -> Vec<Node> {
        let mut expanded = vec![Node::default()];
        // Each item has the index in `nodes`, the index in `expanded`, and whether the node is in a copy.
        let mut queue = VecDeque::from([(0, 0, false)]);
        while let Some((source_index, index, is_copy)) = queue.pop_front() {
            let convert_node = |source_index: usize, split| Node {
                hessian: nodes[source_index].hessian * if is_copy { COPY_COVER } else { 1.0 },
                split,
                ..nodes[source_index]
            };
            let Some(source) = nodes[source_index].split else {
                expanded[index] = convert_node(source_index, None);
                continue;
            };
            let (left, right, left_index) =
                (source.left_index, source.left_index + 1, expanded.len());
            let has_cut = self.find_cut(source).is_some();
            let split = Split {
                left_index,
                gain: if is_copy { 0.0 } else { source.gain },
                is_missing_left: source.is_missing_left || !has_cut,
                ..source
            };
            expanded[index] = convert_node(source_index, Some(split));
            expanded.extend([Node::default(); 2]);
            if has_cut {
                queue.extend([
                    (left, left_index, is_copy),
                    (right, left_index + 1, is_copy),
                ]);
                continue;
            }
            let second_split = Split {
                left_index: left_index + 2,
                gain: 0.0,
                is_missing_left: false,
                ..source
            };
            expanded[left_index] = convert_node(right, Some(second_split));
            expanded.extend([Node::default(); 2]);
            queue.extend([
                (left, left_index + 1, is_copy),
                (left, left_index + 2, true),
                (right, left_index + 3, is_copy),
            ]);
        }
        expanded
    }

    fn convert_tree(&self, id: usize, nodes: &[Node]) -> Value {
        let nodes = self.expand_missing_splits(nodes);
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
