//! Describes the banks' weights, and advises on their sizes, for the page and the command line.

use std::{collections::BTreeMap, fmt};

use proofgate_core::{BankId, BankSizes, WeightClasses};
use serde::{Deserialize, Serialize};

use crate::status::ClusterStatus;

/// A bank counts as large if its norm is this many times both the bound and the median.
const LARGE_NORM_MULTIPLE: f64 = 2.0;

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

/// Lists what the operator should know or do about large banks and sizes, in one paragraph each.
pub fn list_advice(status: &ClusterStatus) -> Vec<String> {
    let unsized_count = (status.weights.as_ref()).map_or(0, |weights| weights.unsized_count);
    let missing_sizes = (unsized_count > 0).then(|| {
        format!(
            "No size is signed for {}, so the weight is 1. Run `proofgate operator set-sizes FILE` again.",
            format_bank_count(unsized_count)
        )
    });
    describe_clipping(status)
        .into_iter()
        .chain(missing_sizes)
        .collect()
}

fn describe_clipping(status: &ClusterStatus) -> Option<String> {
    let mut rounds = status.rounds.iter();
    let (round, report) = rounds.find_map(|round| Some((round.round, round.report.as_ref()?)))?;
    let threshold = LARGE_NORM_MULTIPLE * report.l2_bound.max(report.median_l2_norm);
    let large_bins = (report.norm_histogram.iter()).filter(|bin| bin.minimum >= threshold);
    let kept_percent = 100.0 * report.l2_bound / large_bins.clone().next_back()?.minimum;
    let has_weights =
        (status.weights.as_ref()).is_some_and(|weights| weights.bank_counts.len() > 1);
    let action = match has_weights {
        true => "The weights compensate for that; keep the sizes up to date",
        false => "If they have more data than the others, run `proofgate operator set-sizes FILE`",
    };
    Some(format!(
        "In round {round}, {} lost over half of the update to clipping, and the largest kept at most {}%. {action}. Do not raise the bound, which is what limits attackers.",
        format_bank_count(large_bins.map(|bin| bin.count).sum()),
        kept_percent.ceil()
    ))
}

fn format_bank_count(count: u32) -> String {
    format!("{count} bank{}", if count == 1 { "" } else { "s" })
}
