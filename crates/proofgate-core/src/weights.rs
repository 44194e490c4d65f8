//! The banks' sizes, and the weights with which their updates count. `docs/sizes.md` has the rule.
//!
//! Sizes give each bank a class, whatever happens in a round. The accepted set then gives each class
//! a weight. Both steps are integer functions of signed data, so every party derives the same weights.

use std::collections::BTreeMap;

use itertools::Itertools;
use proofgate_model::{SumWeights, TrainingSettings};
use proofgate_proof::Multiplier;
use serde::{Deserialize, Serialize};

use crate::{Announcement, BankId};

/// The default of `class_floor` in `consortium.toml`.
pub const DEFAULT_CLASS_FLOOR: u32 = 3;
/// Up to this `min_participants`, sizes hide an update among as many banks as a round without them.
const SMALL_ROUND_FLOOR: u32 = 10;
/// The number of classes.
pub const CLASS_COUNT: usize = NOMINAL_WEIGHTS.len();
/// They are near the powers of two, and pairwise coprime: an aggregate modulo a common divisor of some
/// weights would be the sum of the other classes alone.
const NOMINAL_WEIGHTS: [u32; 7] = [1, 2, 5, 9, 17, 31, 61];
/// The power of two of a bank of mean size.
const MEAN_WEIGHT: u128 = 4;

/// What an operator signs about the banks' sizes.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct BankSizes {
    /// Each bank's size, in any unit.
    pub sizes: BTreeMap<BankId, u64>,
    /// The fewest accepted banks that share a weight.
    pub class_floor: u32,
}

impl BankSizes {
    /// Raises `class_floor` to half of `min_participants` and, from version 3 of the rules in `settings`
    /// on, to all of a small one. The sum of each weight's banks can be estimated from the aggregate, so
    /// the floor is the number of colluders that it takes to learn an update, plus 1.
    pub fn scale_floor(mut self, min_participants: u32, settings: &TrainingSettings) -> Self {
        self.class_floor = self.class_floor.max(min_participants.div_ceil(2));
        if settings.get_version() > 2 {
            self.class_floor = (self.class_floor).max(min_participants.min(SMALL_ROUND_FLOOR));
        }
        self
    }

    /// Returns the classes of a round with these signed sizes, without its weight quorum.
    pub fn derive_classes(
        self,
        min_participants: u32,
        settings: &TrainingSettings,
    ) -> WeightClasses {
        let has_unequal_sizes = WeightClasses::from_sizes(Some(&self)).class_floor > 0;
        let sizes = self.scale_floor(min_participants, settings);
        let mut classes = WeightClasses::from_sizes(Some(&sizes));
        // Large banks that are too few for a class of their own still get the step gain.
        if settings.get_version() > 2 && has_unequal_sizes {
            classes.class_floor = sizes.class_floor;
        }
        classes
    }
}

impl Announcement {
    /// Returns the weights of a sum of `participant_count` updates of this round, from what every bank
    /// knows. `total_weight` is `None` in a round without weights. The bound holds from version 3 of the
    /// rules on, by [`BankSizes::scale_floor`].
    pub fn derive_sum_weights(
        &self,
        total_weight: Option<u32>,
        participant_count: u32,
    ) -> SumWeights {
        let total = total_weight.unwrap_or(participant_count);
        let min_group_size = self.min_participants.clamp(1, SMALL_ROUND_FLOOR);
        SumWeights {
            total,
            max_per_bank: (total.saturating_sub(participant_count) / min_group_size)
                .saturating_add(1),
            participant_count,
        }
    }
}

/// A weight class. The default is the lightest.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct WeightClass(u8);

impl WeightClass {
    /// Returns the weight of this class while it has enough accepted banks.
    pub fn get_nominal_weight(self) -> u32 {
        NOMINAL_WEIGHTS[self.get_index()]
    }

    fn list_all() -> impl DoubleEndedIterator<Item = Self> {
        (0..CLASS_COUNT as u8).map(Self)
    }

    fn get_index(self) -> usize {
        self.0.into()
    }
}

/// The class of each bank. The default has every bank in the lightest class, like a round without sizes.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct WeightClasses {
    /// The banks outside the lightest class.
    heavier_banks: BTreeMap<BankId, WeightClass>,
    /// Zero in a round without weights.
    class_floor: u32,
    /// While the nominal weights of the accepted banks add up to less, every bank has weight 1.
    weight_quorum: u32,
}

impl WeightClasses {
    /// Caps the sizes at the `class_floor`-th largest, and rounds 4 times each size over the mean to a
    /// power of two. A bank's class is its exponent minus the lowest exponent.
    pub fn from_sizes(sizes: Option<&BankSizes>) -> Self {
        let Some(BankSizes { sizes, class_floor }) = sizes else {
            return Self::default();
        };
        let largest = sizes.values().k_largest(*class_floor as usize);
        let cap = largest.last().copied().unwrap_or(0);
        let capped = sizes.values().map(|&size| u128::from(size.min(cap)));
        let (count, total) = (sizes.len() as u128, capped.clone().sum::<u128>());
        let select_exponent = |size: u128| {
            // The midpoint between a power of two and the next is 3 / 2 of it.
            let is_above_midpoint =
                |exponent: &u8| 2 * MEAN_WEIGHT * size * count >= (3 * total) << exponent;
            (0..CLASS_COUNT as u8 - 1)
                .take_while(is_above_midpoint)
                .count() as u8
        };
        let exponents = Vec::from_iter(capped.map(select_exponent));
        let lowest = exponents.iter().copied().min().unwrap_or(0);
        let heavier_banks: BTreeMap<_, _> = (sizes.keys().zip(exponents))
            .filter(|&(_, exponent)| exponent > lowest)
            .map(|(&bank, exponent)| (bank, WeightClass(exponent - lowest)))
            .collect();
        Self {
            class_floor: if heavier_banks.is_empty() {
                0
            } else {
                *class_floor
            },
            heavier_banks,
            weight_quorum: 0,
        }
    }

    /// Sets the weight quorum to `min_participants / bank_count` of the nominal weight of a roster of
    /// `bank_count` banks. Without one, leaving honest heavy banks out would multiply the others' share.
    pub fn with_quorum(mut self, min_participants: u32, bank_count: u32) -> Self {
        if !self.heavier_banks.is_empty() {
            let classes = self.heavier_banks.values();
            let excess: u32 = classes.map(|class| class.get_nominal_weight() - 1).sum();
            let product = u64::from(bank_count + excess) * u64::from(min_participants);
            let quorum = product.div_ceil(bank_count.max(1).into());
            self.weight_quorum = quorum.try_into().unwrap_or(u32::MAX);
        }
        self
    }

    /// Returns the class of `bank`. A bank without a size is in the lightest.
    pub fn get_class(&self, bank: BankId) -> WeightClass {
        self.heavier_banks.get(&bank).copied().unwrap_or_default()
    }

    /// Returns the fewest accepted banks that share a weight, or `None` in a round without weights.
    pub fn get_class_floor(&self) -> Option<u32> {
        (self.class_floor > 0).then_some(self.class_floor)
    }

    /// Returns a bound on the total weight of every subset of `roster`. Without sizes it is the number
    /// of banks.
    pub fn compute_max_total_weight(&self, roster: impl IntoIterator<Item = BankId>) -> u32 {
        let (mut count, mut total, mut heaviest) = (0u32, 0u32, 1);
        for bank in roster {
            let weight = self.get_class(bank).get_nominal_weight();
            (count, total, heaviest) = (count + 1, total + weight, heaviest.max(weight));
        }
        // Fewer than `class_floor` banks get more than their nominal weight.
        let promoted_count = self.class_floor.saturating_sub(1).min(count);
        (total + promoted_count * (heaviest - 1)).min(count * heaviest)
    }

    /// Returns the weights if exactly `accepted` are accepted.
    pub fn assign_weights(&self, accepted: impl IntoIterator<Item = BankId>) -> Weights {
        self.extend_weights(Weights::default(), accepted)
    }

    /// Returns the weights after the banks of `weights` and `added` are accepted.
    ///
    /// From the heaviest class down, a class with fewer than `class_floor` banks, demoted ones
    /// included, joins the next lower one. Those that remain below the lightest class join the lightest
    /// group that has enough banks. Below the weight quorum, every bank has weight 1.
    pub fn extend_weights(
        &self,
        weights: Weights,
        added: impl IntoIterator<Item = BankId>,
    ) -> Weights {
        let mut counts = weights.counts;
        for bank in added {
            counts[self.get_class(bank).get_index()] += 1;
        }
        let get_class_total =
            |class: WeightClass| counts[class.get_index()] * class.get_nominal_weight();
        let nominal_total: u32 = WeightClass::list_all().map(get_class_total).sum();
        let has_quorum = nominal_total >= self.weight_quorum;
        let mut groups = [WeightClass::default(); CLASS_COUNT];
        let (mut group_end, mut member_count) = (CLASS_COUNT, 0);
        for class in WeightClass::list_all().rev() {
            member_count += counts[class.get_index()];
            if has_quorum && member_count >= self.class_floor.max(1) {
                // The lower classes stay in this group unless they form another.
                groups[..group_end].fill(class);
                (group_end, member_count) = (class.get_index(), 0);
            }
        }
        Weights {
            counts,
            groups,
            class_floor: self.class_floor,
            has_quorum,
        }
    }
}

/// The weight of each class, for one set of accepted banks.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Weights {
    /// The accepted banks of each class.
    counts: [u32; CLASS_COUNT],
    /// For each class, the one whose nominal weight it has.
    groups: [WeightClass; CLASS_COUNT],
    class_floor: u32,
    has_quorum: bool,
}

impl Weights {
    /// Returns the weight of the accepted banks of `class`.
    pub fn get_weight(&self, class: WeightClass) -> u32 {
        self.groups[class.get_index()].get_nominal_weight()
    }

    /// Returns the sum of the accepted banks' weights, or `None` in a round without weights.
    pub fn get_total_weight(&self) -> Option<u32> {
        let get_class_total =
            |class: WeightClass| self.counts[class.get_index()] * self.get_weight(class);
        (self.class_floor > 0).then(|| WeightClass::list_all().map(get_class_total).sum())
    }

    /// Lists the classes with accepted banks whose weight further acceptances can change, lightest
    /// first. A class with `class_floor` banks of its own keeps its nominal weight once the quorum is
    /// reached, and the lightest even before.
    pub fn list_provisional_classes(&self) -> impl Iterator<Item = WeightClass> {
        WeightClass::list_all().filter(|&class| {
            let count = self.counts[class.get_index()];
            let awaits_quorum = !self.has_quorum && class != WeightClass::default();
            count > 0 && (count < self.class_floor || awaits_quorum)
        })
    }

    /// Returns the multiplier that adds a bank of `class` to a sum.
    pub fn get_multiplier(&self, class: WeightClass) -> Multiplier {
        Multiplier::from_weight(self.get_weight(class))
    }

    /// Lists the provisional classes whose weight differs in `later`, each with the multiplier that
    /// corrects a sum.
    pub fn list_corrections(
        &self,
        later: &Self,
    ) -> impl Iterator<Item = (WeightClass, Multiplier)> {
        self.list_provisional_classes().filter_map(|class| {
            let (old, new) = (self.get_weight(class), later.get_weight(class));
            (old != new).then(|| (class, Multiplier::from_weight_change(old, new)))
        })
    }
}
