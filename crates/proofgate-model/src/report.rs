//! The report segment, and what a round certifies of its sum.
//!
//! Its coordinates are: the flag of a clipped update; the flags of the norm of the weights; those of
//! the largest code of the statistics; and per metric, the flag of a reported value and that value.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use crate::{
    ClipReport, MAX_METRIC_COUNT, Metric, MetricMean, ModelError, NormBin, NormSummary, RiseLimit,
    SegmentPlan, SettingsError, TrainingPlan, UpdateProfile,
    histogram::{
        NormScale, STATISTICS_SCALE, VERSION_1_STATISTICS_SCALE, WEIGHTS_SCALE, count_banks,
        count_idle, estimate_norm, remove_idle,
    },
    plan::{ReportPlan, check_coordinate_steps},
    profile::{INITIAL_BOUND_FRACTION, STATISTICS_MULTIPLE},
};

/// What the participants of a round reported, in sum.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct RoundReport {
    /// The L2 bound of the round, in model units.
    pub l2_bound: f64,
    /// The median L2 norm of the weights before clipping, estimated from `norm_histogram`. From version 4
    /// of the rules on, banks with unchanged weights do not count, and it is 0 if no other is left.
    pub median_l2_norm: f64,
    /// The number of banks whose weights or running statistics a bound changed.
    pub clipped_count: u32,
    /// The bins of those norms that hold a bank, in ascending order.
    pub norm_histogram: Vec<NormBin>,
    /// One entry per declared metric. They describe the model from which the round started, not its result.
    pub metrics: Vec<MetricMean>,
}

/// No field is NaN in a report that a round produced.
impl Eq for RoundReport {}

/// What a certificate states about the sum of a round, besides the next model.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Evaluation {
    /// The profile from which the next plan follows.
    pub profile: UpdateProfile,
    /// `None` if the plan has no report segment.
    pub report: Option<RoundReport>,
}

/// Decodes the report segment of `sum`, with the same result on every machine.
///
/// A round without a report keeps `base`, the profile of its announcement. `statistic_count` is that
/// of the model; `base` lacks it if version 1 of the signed statements named the model. Version 1
/// of the training rules has no `rise_limit`.
pub fn evaluate_aggregate(
    plan: &TrainingPlan,
    base: &UpdateProfile,
    statistic_count: usize,
    sum: &[i32],
    participant_count: u32,
    rise_limit: Option<RiseLimit>,
) -> Result<Evaluation, ModelError> {
    // The server step checks the range of the weighted segments.
    let [.., sum] = plan.split_sum(sum, u32::MAX, participant_count)?;
    let Some(report) = &plan.report else {
        return Ok(Evaluation {
            profile: *base,
            report: None,
        });
    };
    let count_flags = |sum: &i32| report.count_flags(*sum, participant_count);
    let remainder = &sum[1 + WEIGHTS_SCALE.edge_count..];
    let (statistics_sums, metric_sums) = remainder.split_at(STATISTICS_SCALE.edge_count);

    let norm_histogram = report.decode_norms(sum, participant_count);
    // From version 4 of the rules on, a bank that has not trained says nothing about a bound.
    let (idle_count, min_count) = match plan.version.and(rise_limit) {
        Some(limit) => (count_idle(&norm_histogram), limit.report_count),
        None => (0, 0),
    };
    let is_measured = |bins: &[NormBin]| idle_count == 0 || count_banks(bins) >= min_count;
    let estimate_median = |bins: &[NormBin]| estimate_norm(bins, count_banks(bins) / 2);
    let limit_median = |bins: &[NormBin], gain, steady_median, previous: Option<NormSummary>| {
        let max_median = rise_limit.map_or(f64::INFINITY, |limit| {
            limit.compute_max_median(bins, gain, steady_median, previous.is_none())
        });
        (gain * estimate_median(bins)).min(max_median)
    };
    let gain = (rise_limit.and_then(|limit| limit.gain_rule))
        .map_or(1.0, |rule| rule.compute_gain(&norm_histogram));
    let steady_median = plan.get_l2_bound() / rise_limit.map_or(1.0, |limit| limit.l2_multiple);
    let weights_bins = remove_idle(&norm_histogram, idle_count);
    let weights = is_measured(&weights_bins).then(|| NormSummary {
        median: limit_median(&weights_bins, gain, steady_median, base.weights),
        bound: plan.get_l2_bound() * base.weights.map_or(INITIAL_BOUND_FRACTION, |_| 1.0),
    });
    let statistics = plan.statistics.and_then(|segment| {
        let flag_counts = statistics_sums.iter().map(count_flags);
        let bins = select_statistics_scale(plan).build_bins(flag_counts, participant_count);
        let bins = remove_idle(&bins, idle_count);
        if !is_measured(&bins) {
            return base.statistics;
        }
        let bound = match plan.get_required_version() {
            1 => segment.get_l2_bound(),
            _ => segment.get_coordinate_bound(),
        };
        Some(NormSummary {
            median: limit_median(&bins, 1.0, bound / STATISTICS_MULTIPLE, base.statistics),
            bound,
        })
    });
    let metrics = (report.metrics.iter().zip(metric_sums.as_chunks().0))
        .map(|(metric, [flag_sum, value_sum])| {
            let normalized_sum = f64::from(*value_sum) / f64::from(report.coordinate_bound);
            metric.compute_mean(normalized_sum, count_flags(flag_sum), participant_count)
        })
        .collect();
    Ok(Evaluation {
        profile: UpdateProfile {
            statistic_count,
            weights: weights.or(base.weights),
            statistics,
        },
        report: Some(RoundReport {
            l2_bound: plan.get_l2_bound(),
            median_l2_norm: estimate_median(&weights_bins),
            clipped_count: count_flags(&sum[0]),
            norm_histogram,
            metrics,
        }),
    })
}

fn select_statistics_scale(plan: &TrainingPlan) -> &'static NormScale {
    match plan.get_required_version() {
        1 => &VERSION_1_STATISTICS_SCALE,
        _ => &STATISTICS_SCALE,
    }
}

impl ReportPlan {
    pub(crate) fn validate(&self) -> Result<(), SettingsError> {
        check_coordinate_steps(self.coordinate_bound.into())?;
        if self.metrics.len() > MAX_METRIC_COUNT {
            return Err(SettingsError::TooManyMetrics(self.metrics.len()));
        }
        self.metrics.iter().try_for_each(Metric::validate)
    }

    /// The coordinate bound alone limits a bank, so the norm bound admits every vector within it.
    pub(crate) fn to_segment(&self) -> SegmentPlan {
        let dimension =
            1 + WEIGHTS_SCALE.edge_count + STATISTICS_SCALE.edge_count + 2 * self.metrics.len();
        SegmentPlan {
            dimension,
            coordinate_bound: self.coordinate_bound,
            squared_norm_bound: dimension as u64 * u64::from(self.coordinate_bound).pow(2),
            scale: 1.0 / f64::from(self.coordinate_bound),
        }
    }

    /// Returns the coordinates of one bank. `statistics_norm` is its largest absolute code before
    /// clipping or, in version 1 of the rules, the L2 norm of its codes.
    pub(crate) fn encode(
        &self,
        plan: &TrainingPlan,
        clipping: &ClipReport,
        statistics_norm: f64,
        values: &BTreeMap<String, f64>,
    ) -> Vec<i16> {
        let bound = self.coordinate_bound.cast_signed();
        let encode_flag = |is_set| if is_set { bound } else { -bound };
        let flags = [clipping.is_clipped()]
            .into_iter()
            .chain(WEIGHTS_SCALE.list_flags(clipping.original_l2_norm))
            .chain(select_statistics_scale(plan).list_flags(statistics_norm));
        let metrics = self.metrics.iter().flat_map(|metric| {
            let value = values
                .get(&metric.name)
                .map(|&value| metric.normalize_value(value));
            [
                encode_flag(value.is_some()),
                (value.unwrap_or(0.0) * f64::from(bound)).round() as i16,
            ]
        });
        flags.map(encode_flag).chain(metrics).collect()
    }

    /// Returns the histogram of the weights' norms in `sum`, which is that of this segment.
    pub(crate) fn decode_norms(&self, sum: &[i32], participant_count: u32) -> Vec<NormBin> {
        let flag_sums = sum[1..=WEIGHTS_SCALE.edge_count].iter();
        let flag_counts = flag_sums.map(|&sum| self.count_flags(sum, participant_count));
        WEIGHTS_SCALE.build_bins(flag_counts, participant_count)
    }

    /// Returns the number of set flags in `sum`. A dishonest flag can be a fraction, so it rounds.
    fn count_flags(&self, sum: i32, participant_count: u32) -> u32 {
        let bound = i64::from(self.coordinate_bound);
        ((i64::from(sum) + (i64::from(participant_count) + 1) * bound) / (2 * bound)) as u32
    }
}
