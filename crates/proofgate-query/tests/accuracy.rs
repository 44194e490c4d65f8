//! Compares the decoded sums of several banks with the values of their pooled records.

use std::collections::BTreeMap;

use proofgate_query::{
    Answer, Column, ColumnStats, Curves, Estimate, Evaluation, Query, Subject, Totals, Vector,
};
use rand::{RngExt, SeedableRng, rngs::StdRng};
use rand_distr::StandardNormal;

fn sum_answers(query: &Query, answers: impl Iterator<Item = Answer>) -> Totals {
    let query = Query::from_json(&query.to_json()).unwrap();
    let (mut sum, mut bank_count) = (vec![0; query.count_coordinates().unwrap()], 0);
    for answer in answers {
        let digits = query.encode(&answer, 2, sum.len()).unwrap();
        (sum.iter_mut().zip(digits)).for_each(|(sum, digit)| *sum += i32::from(digit));
        bank_count += 1;
    }
    query.decode(&sum, 2, bank_count).unwrap()
}

fn create_answer(column: Column) -> Answer {
    Answer::Stats([("x".into(), column)].into())
}

/// Returns the statistics of the one column `x`, whose `values` three banks share.
fn compute_stats(specification: &str, values: &[f64]) -> ColumnStats {
    let answers = values.chunks(values.len().div_ceil(3));
    let answers = answers.map(|values| create_answer(Column::Numbers(values.to_vec())));
    match sum_answers(&Query::parse_stats(specification).unwrap(), answers) {
        Totals::Columns(mut columns) => columns.remove("x").unwrap(),
        totals => panic!("{totals:?}"),
    }
}

/// Returns the estimates of the count, the mean, the deviation and each quantile, each with the value of `values`.
fn compare_stats(stats: ColumnStats, values: &[f64]) -> Vec<(Estimate, f64)> {
    let ColumnStats::Numeric {
        count,
        mean: Some(estimated_mean),
        deviation: Some(deviation),
        quantiles,
        ..
    } = stats
    else {
        panic!("{stats:?}");
    };
    let (mut sorted, length) = (values.to_vec(), values.len() as f64);
    sorted.sort_by(f64::total_cmp);
    let mean = sorted[0] + sorted.iter().map(|it| it - sorted[0]).sum::<f64>() / length;
    let squares: f64 = values.iter().map(|it| (it - mean).powi(2)).sum();
    let mut pairs = vec![
        (count, length),
        (estimated_mean, mean),
        (deviation, (squares / (length - 1.0)).sqrt()),
    ];
    pairs.extend(quantiles.into_iter().map(|(level, estimate)| {
        let rank = level.parse::<f64>().unwrap() * (length - 1.0);
        let [below, above] = [rank.floor(), rank.ceil()].map(|rank| sorted[rank as usize]);
        (estimate, below + (above - below) * rank.fract())
    }));
    pairs
}

fn is_covered(&(estimate, pooled): &(Estimate, f64)) -> bool {
    (estimate.low..=estimate.high).contains(&pooled)
}

#[test]
fn exact_statistics_hold_from_cents_to_billions() {
    let specification =
        "exact = true\n[columns.x]\nrange = [-1e12, 1e12]\nquantiles = [0, 0.01, 0.5, 0.999, 1]";
    let rng = &mut StdRng::seed_from_u64(1);
    let generators: [fn(f64) -> f64; 5] = [
        |uniform| 10_f64.powf(12.0 * uniform - 2.0),
        |uniform| -(1.0 + (9.0 * uniform).floor()) / 100.0,
        |uniform| 5e9 + (100.0 * uniform).floor() / 100.0,
        |uniform| if uniform < 0.7 { 0.0 } else { 1e12 },
        |uniform| if uniform < 0.2 { -0.01 } else { 1e3 * uniform },
    ];
    for (generate, row_count) in generators
        .into_iter()
        .zip([200_000, 7, 1_000, 120_000, 5_000])
    {
        let values = Vec::from_iter((0..row_count).map(|_| generate(rng.random())));
        let pairs = compare_stats(compute_stats(specification, &values), &values);
        for (pair @ (estimate, pooled), tolerance) in pairs
            .iter()
            .zip([0.0, 1e-6, 1e-6].into_iter().chain([0.01; 5]))
        {
            assert!(
                (estimate.value - pooled).abs() <= tolerance * pooled.abs(),
                "{pair:?}"
            );
        }
        assert!(
            pairs.len() == 8 && pairs[3..].iter().all(is_covered),
            "{pairs:?}"
        );
    }
}

#[test]
fn missing_clamped_and_unlisted_values_are_counted() {
    let values = [f64::NAN, -5.0, f64::INFINITY, 20.0, -0.0, 2.0];
    let read_counts = |column: &str, names: &[&str]| {
        let stats = compute_stats(&format!("exact = true\n[columns.x]\n{column}"), &values);
        let json = serde_json::to_value(stats).unwrap();
        Vec::from_iter(names.iter().map(|name| {
            json.pointer(&format!("/{name}/value"))
                .unwrap()
                .as_f64()
                .unwrap()
        }))
    };
    let names = ["count", "missing", "below_range", "above_range", "mean"];
    assert_eq!(
        read_counts("range = [0, 10]", &names),
        [5.0, 1.0, 1.0, 2.0, 4.4]
    );
    let names = [
        "categories/0",
        "categories/2",
        "categories/7",
        "other",
        "missing",
    ];
    assert_eq!(
        read_counts("categories = [0, 2, 7]", &names),
        [1.0, 1.0, 0.0, 3.0, 1.0]
    );
}

/// If the intervals have 95%, fewer than 75 of 100 cover their value with a probability below 1e-11.
#[test]
fn intervals_with_noise_cover_the_pooled_values() {
    let specification = "[columns.x]\nrange = [1, 100]\nquantiles = [0.5, 0.9]";
    let rng = &mut StdRng::seed_from_u64(2);
    let values = Vec::from_iter((0..20_000).map(|_| 100_f64.powf(rng.random())));
    let (mut covered_counts, mut exact_count) = ([0; 5], 0);
    for _ in 0..100 {
        let pairs = compare_stats(compute_stats(specification, &values), &values);
        exact_count += usize::from(pairs[0].0.value == pairs[0].1);
        for (count, pair @ (estimate, pooled)) in covered_counts.iter_mut().zip(&pairs) {
            *count += usize::from(is_covered(pair));
            assert!(estimate.high - estimate.low < 0.4 * pooled, "{pair:?}");
        }
    }
    assert!(
        covered_counts.iter().all(|&count| count >= 75),
        "{covered_counts:?}"
    );
    assert!(exact_count < 25);
}

#[test]
fn invalid_specifications_and_answers_are_named() {
    for (text, expected) in [
        ("", "missing field `columns`"),
        ("[columns]", "no column"),
        ("[columns.x]", "column \"x\": expected either"),
        ("[columns.x]\nrange = [1, 1]", "range is [1, 1]"),
        ("[columns.x]\nrange = [nan, 1]", "range is [NaN, 1]"),
        ("[columns.x]\nrange = [0, inf]", "range is [0, inf]"),
        (
            "[columns.x]\nrange = [0, 1]\nquantiles = [50]",
            "quantiles has 50",
        ),
        (
            "[columns.x]\nrange = [0, 1]\nresolution = 0",
            "resolution is 0",
        ),
        (
            "[columns.x]\nrange = [0, 1]\nmedian = true",
            "unknown field `median`",
        ),
        ("[columns.x]\ncategories = [1, \"a\"]", "all texts or all"),
        ("[columns.x]\ncategories = [\"a\", \"a\"]", "has a twice"),
        (
            "[columns.x]\ncategories = [0.5, 9007199254740993]",
            "only 64-bit integers",
        ),
        ("epsilon = 0\n[columns.x]\nrange = [0, 1]", "epsilon is 0"),
        (
            "epsilon = 1\nexact = true\n[columns.x]\nrange = [0, 1]",
            "does not apply",
        ),
        (
            "max_records = 0\n[columns.x]\nrange = [0, 1]",
            "max_records is 0",
        ),
    ] {
        let error = Query::parse_stats(text).unwrap_err().0;
        assert!(error.contains(expected), "{error}");
    }
    let stats =
        Query::parse_stats("exact = true\nmax_records = 2\n[columns.x]\nrange = [0, 1]").unwrap();
    let without_rho = String::from_utf8(stats.to_json())
        .unwrap()
        .replace("\"rho\":null,", "");
    assert!(
        Query::from_json(without_rho.as_bytes())
            .unwrap_err()
            .0
            .contains("`rho`")
    );
    let evaluation = create_evaluation(false);
    let vector = create_vector_query(false);
    let create_scores = |label, score| Answer::Evaluation {
        labels: vec![label],
        scores: vec![score],
    };
    let create_vector = |values: &[i64], sensitivity| Answer::Vector {
        values: values.to_vec(),
        sensitivity,
    };
    for (query, answer, expected) in [
        (&stats, Answer::Stats(BTreeMap::new()), "no column \"x\""),
        (
            &stats,
            create_answer(Column::Texts(vec![None])),
            "\"x\": it has texts",
        ),
        (
            &stats,
            create_answer(Column::Numbers(vec![0.0; 3])),
            "3 records",
        ),
        (&stats, create_scores(0.0, 0.0), "kind \"stats\""),
        (&evaluation, create_scores(-1.0, 0.0), "labels[0] is -1"),
        (&evaluation, create_scores(1.0, 3.0), "scores[0] is 3"),
        (&vector, create_vector(&[0], 1.0), "1 values; expected 2"),
        (
            &create_vector_query(true),
            create_vector(&[0, i64::MIN], 1.0),
            "value 1",
        ),
        (
            &create_evaluation(true),
            create_scores(1.0, f64::NAN),
            "scores[0] is NaN",
        ),
        (&vector, create_vector(&[0, 0], 2.5), "sensitivity 2.5"),
    ] {
        let error = query.encode(&answer, 2, 65_536).unwrap_err().0;
        assert!(error.contains(expected), "{error}");
    }
    assert!(
        stats
            .check_dimension(3)
            .unwrap_err()
            .0
            .contains("its task has 3")
    );
}

/// Who has answered is public, so a refusal would reveal without noise whether the data exceeds a bound of the query.
#[test]
fn no_bound_of_a_query_with_noise_causes_a_refusal() {
    let stats = "epsilon = 1000\nmax_records = 2\n[columns.x]\ncategories = [1]";
    let ColumnStats::Categorical { categories, .. } = compute_stats(stats, &[1.0; 30]) else {
        unreachable!();
    };
    assert_eq!(categories["1"].value, 6.0);
    let scores = Answer::Evaluation {
        labels: vec![1.0],
        scores: vec![f64::NAN],
    };
    create_evaluation(false).encode(&scores, 2, 4_096).unwrap();
    let vector = Answer::Vector {
        values: vec![0, i64::MIN],
        sensitivity: 1.0,
    };
    create_vector_query(false)
        .encode(&vector, 2, 4_096)
        .unwrap();
}

fn create_vector_query(is_exact: bool) -> Query {
    let vector = Vector {
        length: 2,
        max_value: 1 << 62,
        sensitivity: 2.0,
        parameters: ().into(),
    };
    Query::new(Subject::Vector(vector), None, is_exact).unwrap()
}

#[test]
fn wide_vectors_are_summed_exactly() {
    let answers = (0..3).map(|_| Answer::Vector {
        values: vec![(1 << 62) - 1, -7],
        sensitivity: 1.0,
    });
    let expected = Totals::Vector {
        values: vec![(3 << 62) - 3, -21],
        deviation: 0.0,
    };
    assert_eq!(sum_answers(&create_vector_query(true), answers), expected);
}

fn create_evaluation(is_exact: bool) -> Query {
    let evaluation = Evaluation {
        task: "default".into(),
        tag: "candidate".into(),
        model_hash: String::new(),
        bin_count: Evaluation::get_default_bin_count(!is_exact),
    };
    Query::new(Subject::Evaluation(evaluation), None, is_exact).unwrap()
}

/// Returns labels, 2% of which are 1, with scores whose logits are `offset` plus `spread` times a signal.
fn generate_records(offset: f64, spread: f64) -> Vec<(f64, f64)> {
    let rng = &mut StdRng::seed_from_u64(3);
    Vec::from_iter((0..60_000).map(|_| {
        let label = f64::from(rng.random_bool(0.02));
        let logit = offset + spread * (1.5 * label + rng.sample::<f64, _>(StandardNormal));
        (label, 1.0 / (1.0 + (-logit).exp()))
    }))
}

/// Returns the curves of `records`, and both of their areas with the values of the sorted records.
fn compare_areas(records: &[(f64, f64)], is_exact: bool) -> (Curves, [(Estimate, f64); 2]) {
    let answers = records.chunks(20_000).map(|records| {
        let (labels, scores) = records.iter().copied().unzip();
        Answer::Evaluation { labels, scores }
    });
    let Totals::Curves(curves) = sum_answers(&create_evaluation(is_exact), answers) else {
        unreachable!();
    };
    let (mut sorted, mut counts, mut sums) = (records.to_vec(), [0.0; 2], [0.0; 2]);
    sorted.sort_by(|first, second| second.1.total_cmp(&first.1));
    for (label, _) in sorted {
        counts[label as usize] += 1.0;
        sums[0] += (1.0 - label) * counts[1];
        sums[1] += label * counts[1] / (counts[0] + counts[1]);
    }
    let roc = (curves.roc_auc.unwrap(), sums[0] / (counts[0] * counts[1]));
    let precision = (curves.pr_auc.unwrap(), sums[1] / counts[1]);
    (curves, [roc, precision])
}

#[test]
fn exact_curves_match_the_pooled_scores() {
    for (offset, spread) in [(-4.0, 1.0), (-12.0, 4.0), (0.0, 0.02), (-4.0, 0.05)] {
        let records = generate_records(offset, spread);
        let (curves, areas) = compare_areas(&records, true);
        for pair @ (estimate, pooled) in areas {
            assert!(
                (estimate.value - pooled).abs() < 0.005 && is_covered(&pair),
                "{pair:?}"
            );
        }
        let point = curves.find_threshold(0.01).unwrap();
        let flagged = records
            .iter()
            .filter(|it| it.0 == 0.0 && it.1 >= point.threshold);
        let rate = flagged.count() as f64 / curves.negative_count.value;
        assert!(
            rate == point.false_positive_rate.value && (0.008..=0.01).contains(&rate),
            "{point:?}"
        );
    }
}

#[test]
fn curves_with_noise_state_their_error() {
    let (records, mut covered_count) = (generate_records(-4.0, 1.0), 0);
    for _ in 0..40 {
        let (curves, areas) = compare_areas(&records, false);
        covered_count += usize::from(areas.iter().all(is_covered));
        assert!(
            curves
                .points
                .is_sorted_by_key(|it| (it.recall.value, it.false_positive_rate.value))
        );
        assert!(areas[0].0.high - areas[0].0.low < 0.2, "{areas:?}");
    }
    assert!(covered_count >= 25, "{covered_count}");
}
