//! The pooled ROC and precision-recall curves of a binary classifier, from a histogram of its scores for each label.

use dashu::integer::IBig;
use rand::{RngExt, SeedableRng, rngs::StdRng};
use rand_distr::StandardNormal;
use serde::{Deserialize, Serialize};

use crate::{
    Estimate, QueryError,
    error::ensure,
    layout::{Group, GroupSum},
    stats::count_indexes,
};

/// The edges cover at most the log-odds from `-MAX_LOGIT` to `MAX_LOGIT`, and are about evenly spaced within `DENSE_LOGIT`.
const MAX_LOGIT: f64 = 30.0;
const DENSE_LOGIT: f64 = 4.0;
/// The error that the noise causes is measured by adding such noise this many times.
const SIMULATION_COUNT: usize = 200;
/// The half-width of the interval of an area or a point, in standard deviations. 1.96 would cover too little: the fit
/// takes some noise for records, and a threshold is selected from the points whose noise has hidden false positives.
const CURVE_DEVIATIONS: f64 = 2.6;

/// Names the model that banks score their labeled records with.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Evaluation {
    /// The task that has trained the model.
    pub task: String,
    /// The tag of its promotion.
    pub tag: String,
    /// Its hash, in hexadecimal.
    pub model_hash: String,
    /// The number of bins of the scores.
    pub bin_count: usize,
}

/// The result of flagging every record whose score is at least `threshold`.
#[derive(Clone, Copy, Debug, PartialEq, Serialize)]
pub struct CurvePoint {
    /// The lower edge of a bin.
    pub threshold: f64,
    /// The share of the negatives that is flagged.
    pub false_positive_rate: Estimate,
    /// The share of the positives that is flagged.
    pub recall: Estimate,
    /// The share of positives among the flagged records.
    pub precision: Estimate,
}

/// The result of an [`Evaluation`].
#[derive(Clone, Debug, PartialEq, Serialize)]
pub struct Curves {
    /// The number of records with the label 1.
    pub positive_count: Estimate,
    /// The number of records with the label 0.
    pub negative_count: Estimate,
    /// The area under the ROC curve. Its interval covers every order of the scores within a bin.
    pub roc_auc: Option<Estimate>,
    /// The average precision, with such an interval. Both need a record of each label.
    pub pr_auc: Option<Estimate>,
    /// Both curves, from the highest threshold to the lowest.
    pub points: Vec<CurvePoint>,
}

impl Curves {
    /// Returns the point with the highest recall whose estimated false-positive rate is at most `rate`.
    pub fn find_threshold(&self, rate: f64) -> Option<CurvePoint> {
        let allowed = self
            .points
            .iter()
            .filter(|it| it.false_positive_rate.value <= rate);
        let best = allowed.reduce(|best, it| {
            if it.recall.value > best.recall.value {
                it
            } else {
                best
            }
        });
        best.copied()
    }
}

impl Evaluation {
    /// Returns the default of `bin_count`. Each bin has its own noise, so a query with noise has few.
    pub fn get_default_bin_count(has_noise: bool) -> usize {
        if has_noise { 48 } else { 16_000 }
    }

    pub(crate) fn validate(&self) -> Result<(), QueryError> {
        let count = self.bin_count;
        ensure!(
            (2..=1 << 20).contains(&count),
            "the number of bins is {count}; expected 2 to 1048576"
        );
        Ok(())
    }

    /// The bins of the negatives come first, then those of the positives.
    pub(crate) fn list_groups(&self, max_records: u64) -> Vec<Group> {
        vec![Group::from_counts(2 * self.bin_count, max_records)]
    }

    /// Lists the lower edge of each bin, in ascending order.
    fn list_edges(&self) -> Vec<f64> {
        // Few bins cover a smaller range, since an empty bin only adds noise.
        let max_logit = (2.0 * self.bin_count as f64).sqrt().min(MAX_LOGIT);
        let compute_edge = |index| {
            let position = 2.0 * index as f64 / self.bin_count as f64 - 1.0;
            let logit = DENSE_LOGIT * (position * (max_logit / DENSE_LOGIT).asinh()).sinh();
            1.0 / (1.0 + (-logit).exp())
        };
        Vec::from_iter(
            [0.0]
                .into_iter()
                .chain((1..self.bin_count).map(compute_edge)),
        )
    }

    /// With noise, a NaN score counts as 0. The admins could choose a model that gives one only to a certain record.
    pub(crate) fn encode(
        &self,
        labels: &[f64],
        scores: &[f64],
        has_noise: bool,
    ) -> Result<Vec<IBig>, QueryError> {
        let (label_count, score_count) = (labels.len(), scores.len());
        ensure!(
            label_count == score_count,
            "there are {label_count} labels and {score_count} scores"
        );
        let records = labels.iter().zip(scores);
        for (index, (&label, score)) in records.clone().enumerate() {
            ensure!(
                label == 0.0 || label == 1.0,
                "labels[{index}] is {label}; expected 0 or 1"
            );
            ensure!(
                (0.0..=1.0).contains(score) || (has_noise && score.is_nan()),
                "scores[{index}] is {score}; expected a probability from 0 to 1, so apply the sigmoid to logits"
            );
        }
        if let nan_count @ 1.. = scores.iter().filter(|score| score.is_nan()).count() {
            tracing::warn!(nan_count, "scores are NaN, and count as 0");
        }
        let edges = self.list_edges();
        let indexes = records.map(|(&label, &score)| {
            label as usize * self.bin_count + edges[1..].partition_point(|&edge| edge <= score)
        });
        Ok(count_indexes(2 * self.bin_count, indexes))
    }

    pub(crate) fn decode(&self, sum: &GroupSum) -> Curves {
        let counts = sum.to_floats();
        let (negatives, positives) = counts.split_at(self.bin_count);
        let total_deviation = sum.deviation * (self.bin_count as f64).sqrt();
        let [negative_count, positive_count] = [negatives, positives].map(|counts| {
            Estimate::from_deviation(counts.iter().sum(), total_deviation)
                .map(|it| it.max(0.0).round())
        });
        let fitted = [negatives, positives].map(|counts| fit_counts(counts.iter().rev().copied()));
        let mut areas = compute_areas(&fitted);
        if let Some(areas) = areas.as_mut().filter(|_| sum.deviation > 0.0) {
            widen_areas(areas, &fitted, sum.deviation);
        }
        Curves {
            positive_count,
            negative_count,
            roc_auc: areas.map(|areas| areas[0]),
            pr_auc: areas.map(|areas| areas[1]),
            points: areas.map_or(Vec::new(), |_| self.list_points(sum, &fitted)),
        }
    }

    /// The values are those of the `fitted` counts, highest bin first. The intervals follow from the counts of `sum`.
    fn list_points(&self, sum: &GroupSum, fitted: &[Vec<f64>; 2]) -> Vec<CurvePoint> {
        let counts = sum.to_floats();
        let noisy = <[_; 2]>::from(counts.split_at(self.bin_count));
        let estimate_count = |value: f64, noisy: f64, bin_count: usize| {
            let error = CURVE_DEVIATIONS * sum.deviation * (bin_count as f64).sqrt();
            Estimate {
                value: value.max(0.0),
                low: (noisy - error).min(value).max(0.0),
                high: (noisy + error).max(value).max(0.0),
            }
        };
        let totals =
            [0, 1].map(|label| [&fitted[label], noisy[label]].map(|it| it.iter().sum::<f64>()));
        let (mut points, mut flagged) = (Vec::new(), [[0.0; 2]; 2]);
        for (index, threshold) in self.list_edges().into_iter().rev().enumerate() {
            let lower_count = self.bin_count - 1 - index;
            let [negatives, positives] = [0, 1].map(|label| {
                let ([value, noisy_count], total) = (&mut flagged[label], totals[label]);
                *value += fitted[label][index];
                *noisy_count += noisy[label][lower_count];
                [
                    estimate_count(*value, *noisy_count, index + 1),
                    estimate_count(total[0] - *value, total[1] - *noisy_count, lower_count),
                ]
            });
            if fitted[0][index] + fitted[1][index] > 0.0 {
                points.push(CurvePoint {
                    threshold,
                    false_positive_rate: estimate_share(negatives),
                    recall: estimate_share(positives),
                    precision: estimate_share([positives[0], negatives[0]]),
                });
            }
        }
        points
    }
}

/// Returns the share of the first of two counts in their positive total.
fn estimate_share([own, other]: [Estimate; 2]) -> Estimate {
    let divide = |own: f64, other: f64| if own > 0.0 { own / (own + other) } else { 0.0 };
    Estimate {
        value: divide(own.value, other.value),
        low: divide(own.low, other.high),
        high: divide(own.high, other.low),
    }
}

/// Returns non-negative counts whose running totals are the isotonic regression of those of `counts`. Setting negative
/// counts to 0 would instead add the noise of every empty bin. Counts without noise are unchanged.
fn fit_counts(counts: impl Iterator<Item = f64>) -> Vec<f64> {
    // The mean and the length of each run of pooled totals.
    let (mut runs, mut total) = (Vec::<(f64, usize)>::new(), 0.0);
    for count in counts {
        total += count;
        let mut run = (total, 1);
        while let Some((mean, length)) = runs.pop_if(|last| last.0 > run.0) {
            let sum = mean * length as f64 + run.0 * run.1 as f64;
            run = (sum / (length + run.1) as f64, length + run.1);
        }
        runs.push(run);
    }
    let totals = (runs.into_iter()).flat_map(|(mean, length)| vec![mean.max(0.0); length]);
    (totals.scan(0.0, |previous, total| {
        Some(total - std::mem::replace(previous, total))
    }))
    .collect()
}

/// Returns the ROC-AUC and the average precision of the counts of negatives and positives, highest bin first.
fn compute_areas([negatives, positives]: &[Vec<f64>; 2]) -> Option<[Estimate; 2]> {
    let (mut false_count, mut true_count, mut sums) = (0.0, 0.0, [[0.0; 3]; 2]);
    let negative_total: f64 = negatives.iter().sum();
    let count_records =
        |index: usize| (negatives.get(index)).map_or(0.0, |count| count + positives[index]);
    for (bin, (&negatives, &positives)) in negatives.iter().zip(positives).enumerate() {
        let (next_false, next_true) = (false_count + negatives, true_count + positives);
        if positives > 0.0 {
            let first_true = true_count + positives.min(1.0);
            // A bin that stands out from its neighbors holds one tied score. In another, the labels are taken as evenly mixed.
            let neighbor_count = count_records(bin.wrapping_sub(1)) + count_records(bin + 1);
            let likely = match count_records(bin) > 2.0 * neighbor_count {
                true => (next_true, next_false),
                false => (
                    (first_true + next_true) / 2.0,
                    false_count + negatives / 2.0,
                ),
            };
            // The ends of the intervals put the positives after the negatives, or before them.
            let ranks = [false_count + negatives / 2.0, next_false, false_count];
            let precisions = [likely, (first_true, next_false), (next_true, false_count)];
            for (index, (true_count, false_count)) in precisions.into_iter().enumerate() {
                sums[0][index] += positives * (1.0 - ranks[index] / negative_total);
                sums[1][index] += positives * true_count / (true_count + false_count);
            }
        }
        (false_count, true_count) = (next_false, next_true);
    }
    let to_estimate = |[value, low, high]: [f64; 3]| {
        Estimate { value, low, high }.map(|it| (it / true_count).clamp(0.0, 1.0))
    };
    (false_count >= 1.0 && true_count >= 1.0).then(|| sums.map(to_estimate))
}

/// Adds to the intervals of `areas` the error that noise with the standard `deviation` causes in the `fitted` counts.
fn widen_areas(areas: &mut [Estimate; 2], fitted: &[Vec<f64>; 2], deviation: f64) {
    let (mut rng, mut variances) = (StdRng::seed_from_u64(0), [0.0; 2]);
    for _ in 0..SIMULATION_COUNT {
        let mut add_noise = |count: &f64| count + deviation * rng.sample::<f64, _>(StandardNormal);
        let noisy = fitted
            .each_ref()
            .map(|it| fit_counts(it.iter().map(&mut add_noise)));
        let simulated = compute_areas(&noisy);
        for (index, variance) in variances.iter_mut().enumerate() {
            let error = simulated.map_or(1.0, |it| it[index].value - areas[index].value);
            *variance += error * error / SIMULATION_COUNT as f64;
        }
    }
    for (area, variance) in areas.iter_mut().zip(variances) {
        let error = CURVE_DEVIATIONS * variance.sqrt();
        (area.low, area.high) = ((area.low - error).max(0.0), (area.high + error).min(1.0));
    }
}
