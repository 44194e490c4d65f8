//! An implementation of `docs/sizes.md`: the weight of each accepted bank.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};

const NOMINAL_WEIGHTS: [u32; 7] = [1, 2, 5, 9, 17, 31, 61];

/// The sizes that the operator signed before the first round.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Sizes {
    /// Pairs of a bank and its size.
    pub banks: Vec<(u32, u64)>,
    /// The signed class floor, which `min_participants` may raise.
    pub class_floor: usize,
}

impl Sizes {
    /// Returns the weight of each bank of `accepted`.
    pub fn assign_weights(
        &self,
        accepted: &BTreeSet<u32>,
        min_participants: usize,
    ) -> BTreeMap<u32, u32> {
        let class_floor =
            (self.class_floor.max(min_participants.div_ceil(2))).max(min_participants.min(10));
        let nominal = self.compute_nominal_weights(class_floor);
        let accepted_total: u32 = (accepted.iter())
            .map(|bank| nominal.get(bank).unwrap_or(&1))
            .sum();
        let roster_total: u32 = nominal.values().sum();
        if accepted_total as usize * nominal.len() < roster_total as usize * min_participants {
            return accepted.iter().map(|&bank| (bank, 1)).collect();
        }
        let (mut weights, mut group, mut last_weight) = (BTreeMap::new(), Vec::new(), 1);
        for weight in NOMINAL_WEIGHTS.into_iter().rev() {
            group.extend(
                (accepted.iter()).filter(|bank| *nominal.get(bank).unwrap_or(&1) == weight),
            );
            if group.len() >= class_floor {
                weights.extend(group.drain(..).map(|bank: u32| (bank, weight)));
                last_weight = weight;
            }
        }
        weights.extend(group.into_iter().map(|bank| (bank, last_weight)));
        weights
    }

    fn compute_nominal_weights(&self, class_floor: usize) -> BTreeMap<u32, u32> {
        let mut descending = Vec::from_iter(self.banks.iter().map(|&(_, size)| u128::from(size)));
        descending.sort_by(|first, second| second.cmp(first));
        let cap = *descending
            .iter()
            .take(class_floor)
            .next_back()
            .unwrap_or(&0);
        let total: u128 = descending.iter().map(|&size| size.min(cap)).sum();
        let round_size = |size: u64| {
            // Each distance is multiplied by `total`. A tie goes to the larger exponent.
            let target = 4 * u128::from(size).min(cap) * descending.len() as u128;
            let get_distance = |&exponent: &usize| (total << exponent).abs_diff(target);
            (0..NOMINAL_WEIGHTS.len())
                .rev()
                .min_by_key(get_distance)
                .unwrap_or(0)
        };
        let exponents = self
            .banks
            .iter()
            .map(|&(bank, size)| (bank, round_size(size)));
        let lowest = exponents
            .clone()
            .map(|(_, exponent)| exponent)
            .min()
            .unwrap_or(0);
        exponents
            .map(|(bank, exponent)| (bank, NOMINAL_WEIGHTS[exponent - lowest]))
            .collect()
    }
}
