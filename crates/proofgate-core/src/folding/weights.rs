//! The weights of a fold.
//!
//! A fold's blob starts with the sum of its bodies, with the weights that a seal of exactly those would
//! give. The last fold is thus the sealed sum. The plain sum of each class whose weight can still change
//! follows, lightest first, so that a later fold corrects the weight without the bodies.

use std::collections::{BTreeMap, BTreeSet};

use crate::{BankId, WeightClasses};

/// How one fold weights its bodies. The default adds each body once, as in a round without sizes.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct FoldWeights {
    /// The weights of the added bodies, except for those of 1.
    pub weights: BTreeMap<BankId, u32>,
    /// The class sums of the previous fold whose weight changes.
    pub corrections: Vec<WeightCorrection>,
    /// The class sums of this fold.
    pub class_sums: Vec<ClassSum>,
}

/// A change of the weight of one class.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct WeightCorrection {
    /// The index of the class's sum among the sums in the previous fold's blob.
    pub base_index: u32,
    /// The weight in the previous fold.
    pub old_weight: u32,
    /// The weight in this fold.
    pub new_weight: u32,
}

/// The plain sum of one class.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct ClassSum {
    /// The index of the class's sum among the sums in the previous fold's blob, if it has one.
    pub base_index: Option<u32>,
    /// The banks of the class whose bodies this fold adds.
    pub banks: BTreeSet<BankId>,
}

impl FoldWeights {
    /// Plans the fold that adds the bodies of `added` to the fold of `folded`.
    pub fn plan(
        classes: &WeightClasses,
        folded: impl Iterator<Item = BankId>,
        added: impl Iterator<Item = BankId> + Clone,
    ) -> Self {
        if classes.get_class_floor().is_none() {
            return Self::default();
        }
        let old = classes.assign_weights(folded);
        let new = classes.extend_weights(old, added.clone());
        let base_indices = BTreeMap::from_iter(old.list_provisional_classes().zip(1..));
        let weights = (added.clone()).map(|bank| (bank, new.get_weight(classes.get_class(bank))));
        let corrections = old
            .list_corrections(&new)
            .map(|(class, _)| WeightCorrection {
                base_index: base_indices[&class],
                old_weight: old.get_weight(class),
                new_weight: new.get_weight(class),
            });
        let class_sums = new.list_provisional_classes().map(|class| ClassSum {
            base_index: base_indices.get(&class).copied(),
            banks: (added
                .clone()
                .filter(|&bank| classes.get_class(bank) == class))
            .collect(),
        });
        Self {
            weights: weights.filter(|&(_, weight)| weight != 1).collect(),
            corrections: corrections.collect(),
            class_sums: class_sums.collect(),
        }
    }
}
