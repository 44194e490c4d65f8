//! What an operator should know or do about large banks and sizes.

use proofgate_core::format_task_option;

use crate::{status::ClusterStatus, weights::format_bank_count};

/// A bank counts as large if its norm is this many times both the bound and the median.
const LARGE_NORM_MULTIPLE: f64 = 2.0;

/// Lists what the operator should know or do about large banks and sizes, in one paragraph each.
pub fn list_advice(status: &ClusterStatus) -> Vec<String> {
    let unsized_count = (status.weights.as_ref()).map_or(0, |weights| weights.unsized_count);
    let missing_sizes = (unsized_count > 0).then(|| {
        format!(
            "No size is signed for {}, so the weight is 1. Run {} again.",
            format_bank_count(unsized_count),
            format_set_sizes(status)
        )
    });
    describe_clipping(status)
        .into_iter()
        .chain(missing_sizes)
        .collect()
}

fn format_set_sizes(status: &ClusterStatus) -> String {
    let option = format_task_option(status.task.as_deref());
    format!("`proofgate operator set-sizes FILE{option}`")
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
        true => "The weights compensate for that; keep the sizes up to date".into(),
        false => format!(
            "If they have more data than the others, run {}",
            format_set_sizes(status)
        ),
    };
    Some(format!(
        "In round {round}, {} lost over half of the update to clipping, and the largest kept at most {}%. {action}. Do not raise the bound, which is what limits attackers.",
        format_bank_count(large_bins.map(|bin| bin.count).sum()),
        kept_percent.ceil()
    ))
}
