//! Tells the normalizations of hidden units from those of a model's inputs.
//!
//! An input feature can be rare, or far from the others' at one honest bank. A hidden unit mixes all features, so
//! version 4 of the rules gives a single bank no say there. `journal/bugs/one-bank-poisons-running-statistics.md`
//! has the measurements.

use std::collections::BTreeMap;

use crate::Model;
use crate::layout::{Entry, UpdateRule};
use crate::normalization::split_name;

impl Model {
    /// Returns one flag per channel of the statistics. It is set if a trained matrix or kernel that can precede
    /// the layer has as many outputs as the layer has channels, unless the layer is declared `input`.
    pub(crate) fn list_hidden_flags(&self) -> Vec<bool> {
        let (entries, annotations) = (&self.layout.entries, &self.layout.annotations);
        let is_ordered = !annotations.order.is_empty();
        let mut positions = vec![0; entries.len()];
        for (position, &index) in annotations.order.iter().enumerate() {
            positions[index] = position;
        }
        let mut first_positions = BTreeMap::new();
        for (entry, &position) in entries.iter().zip(&positions) {
            for width in list_output_widths(entry, is_ordered) {
                let first = first_positions.entry(width).or_insert(position);
                *first = position.min(*first);
            }
        }
        let flags = annotations.statistics.iter().flat_map(|layer| {
            let channel_count = self.count_channels(layer);
            let is_hidden = layer.list_names().all(|name| {
                let position = positions[self.layout.get_index(name)];
                (first_positions.get(&channel_count)).is_some_and(|&first| first <= position)
                    && !annotations.inputs.contains(name)
            });
            std::iter::repeat_n(is_hidden, channel_count)
        });
        flags.collect()
    }
}

/// PyTorch has the outputs on the first axis of a `weight`, and the other frameworks on the last axis.
fn list_output_widths(entry: &Entry, is_ordered: bool) -> Vec<usize> {
    let (UpdateRule::Trained, &[first, .., last]) = (entry.update_rule, &entry.shape[..]) else {
        return Vec::new();
    };
    match split_name(&entry.name).1 {
        name if name.starts_with("weight") => vec![first],
        // The name of an array in a list is its index, which shows no framework.
        name if is_ordered && name.parse::<usize>().is_ok() => vec![first, last],
        _ => vec![last],
    }
}
