//! Describes the banks' weights, and advises on their sizes, for the page and the command line.

use std::{collections::BTreeMap, fmt};

use proofgate_core::{BankId, BankSizes, WeightClasses};
use serde::{Deserialize, Serialize};

/// The weights that the signed sizes give to the enrolled banks.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct WeightSummary {
    /// The number of banks of each nominal weight.
    pub bank_counts: BTreeMap<u32, u32>,
    /// The banks that were enrolled after the sizes were signed. They have weight 1.
    pub unsized_count: u32,
    /// The fewest accepted banks that share a weight.
    pub class_floor: u32,
}

impl WeightSummary {
    /// Summarizes the weights that `sizes` gives to `banks`.
    pub fn new(sizes: &BankSizes, banks: impl Iterator<Item = BankId>) -> Self {
        let classes = WeightClasses::from_sizes(Some(sizes));
        let (mut bank_counts, mut unsized_count) = (BTreeMap::new(), 0);
        for bank in banks {
            *bank_counts
                .entry(classes.get_class(bank).get_nominal_weight())
                .or_default() += 1;
            unsized_count += u32::from(!sizes.sizes.contains_key(&bank));
        }
        Self {
            bank_counts,
            unsized_count,
            class_floor: sizes.class_floor,
        }
    }
}

impl fmt::Display for WeightSummary {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let floor = self.class_floor;
        if self.bank_counts.len() <= 1 {
            return write!(
                formatter,
                "equal for all banks, since the sizes are similar once the {floor} largest count alike"
            );
        }
        let classes = self.bank_counts.iter().rev();
        let classes = Vec::from_iter(
            classes.map(|(weight, &count)| format!("{weight} for {}", format_bank_count(count))),
        );
        write!(
            formatter,
            "{}; a class with fewer than {floor} accepted banks joins another",
            classes.join(", ")
        )
    }
}

pub(crate) fn format_bank_count(count: u32) -> String {
    format!("{count} bank{}", if count == 1 { "" } else { "s" })
}
