//! Measures how often each interval of a result with noise holds the pooled value. The noise is seeded, and has the
//! deviation that four banks add under `min_participants = 2`. `--nocapture` prints the counts.

use std::collections::BTreeMap;

use dashu::integer::IBig;
use rand::{RngExt, SeedableRng, rngs::StdRng};
use rand_distr::StandardNormal;
use serde_json::{Value, json};

use crate::{
    Column, Evaluation, Query, Subject, compute_rho,
    layout::{Group, GroupSum, Layout},
};

const MAX_RECORDS: u64 = 30_000_000;
const TRIAL_COUNT: usize = 1_000;
/// 95% of the trials, less 3.6 standard errors, since there are hundreds of figures.
const MIN_COVERED_COUNT: usize = 925;

fn add_noise(groups: &[Group], values: &[IBig], rho: f64, rng: &mut StdRng) -> Vec<GroupSum> {
    let layout = Layout::new(groups.to_vec(), Some(rho));
    let mut sums = (layout.decode(&vec![0; layout.count_coordinates()], 2, 4)).unwrap();
    let mut values = values.iter();
    for sum in &mut sums {
        for (scaled, value) in sum.scaled_values.iter_mut().zip(&mut values) {
            let noise = sum.deviation * sum.scale as f64 * rng.sample::<f64, _>(StandardNormal);
            *scaled = value * sum.scale + IBig::try_from(noise.round()).unwrap();
        }
    }
    sums
}

/// The number of misses of each figure, by its JSON pointer.
#[derive(Default)]
struct MissCounts(BTreeMap<String, usize>);

impl MissCounts {
    /// A figure that the result leaves out is no miss. One without an interval is.
    fn add_trial(&mut self, result: &Value, expected: &[(String, f64)]) {
        for (pointer, pooled) in expected {
            let is_covered = match result.pointer(pointer) {
                None | Some(Value::Null) => true,
                Some(figure) => match ["low", "value", "high"].map(|it| figure[it].as_f64()) {
                    [Some(low), Some(value), Some(high)] => {
                        assert!((low..=high).contains(&value), "{pointer}: {figure}");
                        (low..=high).contains(pooled)
                    }
                    _ => false,
                },
            };
            *self.0.entry(pointer.clone()).or_default() += usize::from(!is_covered);
        }
    }

    fn list_failures(self, scenario: String) -> impl Iterator<Item = String> {
        println!("{scenario}: misses in {TRIAL_COUNT} trials: {:?}", self.0);
        let failures = (self.0.into_iter()).filter(|it| TRIAL_COUNT - it.1 < MIN_COVERED_COUNT);
        failures.map(move |(pointer, count)| format!("{scenario}: {pointer} misses {count} times"))
    }
}

#[test]
fn intervals_of_statistics_cover_95_percent() {
    const LEVELS: [f64; 7] = [0.0, 0.01, 0.1, 0.5, 0.9, 0.99, 1.0];
    let text = format!("[columns.x]\nrange = [0, 1e6]\nquantiles = {LEVELS:?}\nresolution = 10");
    let Subject::Stats(stats) = Query::parse_stats(&text).unwrap().subject else {
        unreachable!()
    };
    let generators: [fn(f64) -> f64; 4] = [
        |normal| (11.6 + 0.9 * normal).exp().clamp(1e4, 1e6),
        |normal| (4.0 + 0.3 * normal).exp(),
        |normal| 5e5 + 1e3 * normal,
        |normal| if normal < 1.0 { 0.0 } else { 1e6 },
    ];
    let (rng, mut failures) = (&mut StdRng::seed_from_u64(1), Vec::new());
    for (index, generate) in generators.into_iter().enumerate() {
        for (row_count, epsilon) in [(20, 1.0), (150, 1.0), (3_000, 0.5), (3_000, 100.0)] {
            let mut values =
                Vec::from_iter((0..row_count).map(|_| generate(rng.sample(StandardNormal))));
            values.sort_by(f64::total_cmp);
            let count = f64::from(row_count);
            let mean = values.iter().sum::<f64>() / count;
            let squares: f64 = values.iter().map(|it| (it - mean).powi(2)).sum();
            let mut expected = Vec::from_iter(
                [
                    ("count", count),
                    ("missing", 0.0),
                    ("below_range", 0.0),
                    ("above_range", 0.0),
                    ("mean", mean),
                    ("deviation", (squares / (count - 1.0)).sqrt()),
                ]
                .map(|(name, value)| (format!("/x/{name}"), value)),
            );
            expected.extend(LEVELS.map(|level| {
                let rank = level * (count - 1.0);
                let [below, above] = [rank.floor(), rank.ceil()].map(|it| values[it as usize]);
                let quantile = below + (above - below) * rank.fract();
                (format!("/x/quantiles/{level}"), quantile)
            }));
            let answer = stats.encode(&[("x".into(), Column::Numbers(values))].into());
            let (answer, groups) = (answer.unwrap(), stats.list_groups(MAX_RECORDS));
            let (rho, mut misses) = (compute_rho(epsilon).unwrap(), MissCounts::default());
            for _ in 0..TRIAL_COUNT {
                let result = stats.decode(&add_noise(&groups, &answer, rho, rng));
                misses.add_trial(&json!(result), &expected);
            }
            let scenario = format!("column {index}, {row_count} rows, epsilon {epsilon}");
            failures.extend(misses.list_failures(scenario));
        }
    }
    assert!(failures.is_empty(), "{failures:#?}");
}

/// Returns the ROC-AUC and the average precision of `labels`, which are sorted by descending score.
fn compute_areas(labels: &[f64]) -> [f64; 2] {
    let (mut counts, mut sums) = ([0.0; 2], [0.0; 2]);
    for &label in labels {
        counts[label as usize] += 1.0;
        sums[0] += (1.0 - label) * counts[1];
        sums[1] += label * counts[1] / (counts[0] + counts[1]);
    }
    [sums[0] / (counts[0] * counts[1]), sums[1] / counts[1]]
}

#[test]
fn intervals_of_an_evaluation_cover_95_percent() {
    let (rng, mut failures) = (&mut StdRng::seed_from_u64(2), Vec::new());
    let rho = compute_rho(1.0).unwrap();
    for (row_count, positive_share, offset, separation, bin_count) in [
        (100_000, 0.002, -8.0, 5.0, 48),
        (100_000, 0.0004, -8.0, 9.0, 48),
        (60_000, 0.02, -4.0, 2.0, 48),
        (3_000, 0.2, -1.0, 1.0, 48),
        (20_000, 0.002, -4.0, 1.0, 48),
        (300, 0.2, -3.0, 6.0, 48),
        (20_000, 0.02, -4.0, 4.0, 160),
    ] {
        let mut records = Vec::from_iter((0..row_count).map(|_| {
            let label = f64::from(rng.random_bool(positive_share));
            let logit = offset + separation * label + 1.5 * rng.sample::<f64, _>(StandardNormal);
            (label, 1.0 / (1.0 + (-logit).exp()))
        }));
        records.sort_by(|first, second| second.1.total_cmp(&first.1));
        let (labels, scores): (Vec<_>, Vec<_>) = records.into_iter().unzip();
        let mut true_counts = vec![0.0];
        (labels.iter()).for_each(|it| true_counts.push(true_counts[true_counts.len() - 1] + it));
        let positive_count = true_counts[row_count];
        let negative_count = row_count as f64 - positive_count;
        let [roc_auc, pr_auc] = compute_areas(&labels);
        let evaluation = Evaluation {
            task: String::new(),
            tag: String::new(),
            model_hash: String::new(),
            bin_count,
        };
        let answer = evaluation.encode(&labels, &scores, true).unwrap();
        let (groups, mut misses) = (evaluation.list_groups(MAX_RECORDS), MissCounts::default());
        for _ in 0..TRIAL_COUNT {
            let curves = evaluation.decode(&add_noise(&groups, &answer, rho, rng)[0]);
            let expected = [
                ("/positive_count", positive_count),
                ("/negative_count", negative_count),
                ("/roc_auc", roc_auc),
                ("/pr_auc", pr_auc),
            ];
            misses.add_trial(&json!(curves), &expected.map(|it| (it.0.into(), it.1)));
            for rate in [0.001, 0.01, 0.1] {
                let Some(point) = curves.find_threshold(rate) else {
                    continue;
                };
                let flagged_count = scores.partition_point(|&score| score >= point.threshold);
                let true_count = true_counts[flagged_count];
                let false_count = flagged_count as f64 - true_count;
                let expected = [
                    ("false_positive_rate", false_count / negative_count),
                    ("recall", true_count / positive_count),
                    ("precision", true_count / flagged_count.max(1) as f64),
                ];
                misses.add_trial(
                    &json!({ rate.to_string(): point }),
                    &expected.map(|(name, value)| (format!("/{rate}/{name}"), value)),
                );
            }
        }
        let scenario = format!("{row_count} rows, {positive_count} positives, {bin_count} bins");
        failures.extend(misses.list_failures(scenario));
    }
    assert!(failures.is_empty(), "{failures:#?}");
}
