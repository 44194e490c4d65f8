//! The report segment: the histogram of norms, the adaptive bound and the metrics.

use proofgate_model::{
    MAX_DIMENSION, MAX_METRIC_COUNT, Model, ModelUpdate, NormBin, NormSummary, Optimizer,
    PlanInputs, TrainingPlan, TrainingSettings, UpdateProfile, encode_integer_update,
    encode_update,
};
use proptest::prelude::*;

use crate::statistics::{self, create_model, read_channels};
use crate::support::*;

fn create_training(settings: &str) -> Training {
    Training::new(settings, Model::from_flat(&[0.0; 4]).unwrap())
}

fn create_update(norm: f32, metrics: &[(&str, f64)]) -> ModelUpdate {
    ModelUpdate {
        metrics: metrics
            .iter()
            .map(|&(name, value)| (name.into(), value))
            .collect(),
        ..vec![norm / 2.0; 4].into()
    }
}

/// Returns the bound of each round, in which three banks have the given norm.
fn list_bounds(settings: &str, norms: &[f32]) -> Vec<f64> {
    let mut training = create_training(settings);
    let run_round = |&norm| {
        training
            .run_round(&vec![create_update(norm, &[]); 3])
            .l2_bound
    };
    norms.iter().map(run_round).collect()
}

#[test]
fn histogram_counts_the_norms_before_clipping() {
    let updates = [0.0, 0.25, 0.3, 0.3, 2.0, 1e9].map(|norm| create_update(norm, &[]));
    let report = create_training("l2_bound = 1").run_round(&updates);
    let expected = [
        (0.0, Some(1.0 / 65536.0), 1),
        (0.25, Some(0.3125), 3),
        (2.0, Some(2.5), 1),
        (65536.0, None, 1),
    ];
    assert_eq!(
        report.norm_histogram,
        expected.map(|(minimum, maximum, count)| NormBin {
            minimum,
            maximum,
            count
        })
    );
    assert_eq!(report.clipped_count, 2);
    assert_near(report.median_l2_norm, 0.3, 0.005);
    let report = create_training("coordinate_bound = 0.14").run_round(&updates);
    assert_eq!(report.clipped_count, 4);
}

#[test]
fn default_bound_falls_slowly_and_at_most_doubles_from_round_4() {
    // 9 is the middle of its bin.
    let bounds = list_bounds("", &[9.0, 36.0, 900.0, 0.01, 0.01, 900.0, 0.0]);
    for (bound, expected) in bounds
        .into_iter()
        .zip([8.0, 13.5, 54.0, 108.0, 86.4, 69.12, 138.24])
    {
        assert_near(bound, expected, 1e-9 * expected);
    }
}

#[test]
fn version_1_raises_the_bound_at_once() {
    let bounds = list_bounds("version = 1", &[9.0, 9.0, 9.0, 900.0, 0.0]);
    assert_near(bounds[4], 1440.0, 1e-6);
}

#[test]
fn false_norms_raise_the_bound_only_with_two_thirds_of_min_participants() {
    for (honest_count, false_count, expected_factor) in [
        (26, 24, 1.0),
        (25, 25, 1.0),
        (17, 33, 1.0),
        (16, 34, 2.0),
        (0, 50, 2.0),
    ] {
        let mut training = create_training("");
        training.min_participants = 50;
        let mut updates = vec![create_update(0.1, &[]); honest_count + false_count];
        for _ in 0..15 {
            training.run_round(&updates);
        }
        let steady_bound = training.resolve_plan().get_l2_bound();
        assert_near(steady_bound, 0.15, 0.01);
        updates[..false_count].fill(create_update(1e9, &[]));
        training.run_round(&updates);
        let factor = training.resolve_plan().get_l2_bound() / steady_bound;
        // The honest norms are known only to within their bin.
        assert_near(factor, expected_factor, 0.1);
    }
}

#[test]
fn initial_bound_falls_to_a_tenth_at_once() {
    for (bound, expected) in list_bounds("", &[0.01; 3])
        .into_iter()
        .zip([8.0, 0.8, 0.64])
    {
        assert_near(bound, expected, 1e-9);
    }
}

#[test]
fn median_bank_is_not_clipped_from_the_second_round_on() {
    for bank_count in [1, 2, 3, 20] {
        for step in 0..150 {
            let mut training = create_training("");
            let updates = vec![create_update(1e-4 * 1.125f32.powi(step), &[]); bank_count];
            // Without the bound of round 1, the next one follows from the median alone.
            training.run_round(&updates);
            training.profile.weights.as_mut().unwrap().bound = 0.0;
            assert_eq!(training.run_round(&updates).clipped_count, 0, "step {step}");
        }
    }
}

#[test]
fn operator_limits_or_fixes_the_bound() {
    let norms = [9.0, 0.001, 0.001, 0.001];
    for (settings, expected) in [
        ("l2_bound = 2", [2.0; 4]),
        ("min_l2_bound = 3\nmax_l2_bound = 4", [4.0, 4.0, 3.2, 3.0]),
        ("max_l2_bound = 1e-5", [1e-5; 4]),
        ("min_l2_bound = 1e5", [1e5; 4]),
        ("l2_multiple = 10", [8.0, 90.0, 72.0, 57.6]),
    ] {
        for (bound, expected) in list_bounds(settings, &norms).into_iter().zip(expected) {
            assert_near(bound, expected, 1e-9 * expected);
        }
    }
}

#[test]
fn default_bounds_do_not_clip_a_sparse_update_after_the_first_round() {
    for dimension in [4096, MAX_DIMENSION] {
        let weights = Some(NormSummary {
            median: 2.0,
            bound: 0.0,
        });
        let profile = UpdateProfile {
            weights,
            ..UpdateProfile::EMPTY
        };
        let plan = TrainingSettings::default()
            .resolve_round(&PlanInputs {
                profile,
                ..PlanInputs::new(dimension)
            })
            .unwrap();
        let mut weights = vec![0.0; dimension];
        weights[7] = 0.99 * plan.get_l2_bound() as f32;
        let encoded = encode_update(&plan, &weights.into(), &mut create_rng(0)).unwrap();
        assert!(!encoded.clipping.is_clipped());
    }
}

#[test]
fn integer_update_reports_its_norm() {
    let mut training = create_training("l2_bound = 8\nscale = 0.5");
    let encoded = encode_integer_update(
        &training.resolve_plan(),
        vec![3, -4, 0, 0],
        &mut create_rng(0),
    );
    let report = training.publish_round(&[encoded.unwrap().values.to_vec()]);
    assert_eq!(training.model.to_flat(), [1.5, -2.0, 0.0, 0.0]);
    assert_eq!(
        (report.norm_histogram[0].minimum, report.clipped_count),
        (2.5, 0)
    );
}

#[test]
fn metrics_are_averaged_over_their_reporters() {
    let mut training =
        create_training("[metrics]\nauc = [0, 1]\nloss = [-2, 10]\nrare = [0, 1]\nunused = [0, 1]");
    let report = training.run_round(&[
        create_update(0.1, &[("auc", 0.7), ("loss", 1.0), ("rare", 0.5)]),
        create_update(0.1, &[("auc", 0.8), ("loss", 1e9)]),
        create_update(0.1, &[("auc", 0.93)]),
        create_update(0.1, &[]),
    ]);
    let counts = report
        .metrics
        .iter()
        .map(|metric| (&*metric.name, metric.reporter_count));
    assert_eq!(
        Vec::from_iter(counts),
        [("auc", 3), ("loss", 2), ("rare", 1), ("unused", 0)]
    );
    assert_near(report.metrics[0].mean.unwrap(), 0.81, 1e-5);
    assert_near(report.metrics[1].mean.unwrap(), 5.5, 1e-4);
    assert_eq!([report.metrics[2].mean, report.metrics[3].mean], [None; 2]);
}

#[test]
fn undeclared_non_finite_and_too_many_metrics_are_refused() {
    let plan = create_training("metrics.auc = [0, 1]").resolve_plan();
    for (metric, expected) in [
        (
            ("AUC", 0.5),
            r#"metric "AUC" is not declared in training.metrics, which has ["auc"]"#,
        ),
        (("auc", f64::NAN), r#"metric "auc" is NaN"#),
        (("auc", f64::INFINITY), r#"metric "auc" is inf"#),
    ] {
        assert_error_contains(
            encode_update(&plan, &create_update(0.1, &[metric]), &mut create_rng(0)),
            expected,
        );
    }
    let resolve_metrics = |count| {
        let metrics = (0..count)
            .map(|index| (format!("metric_{index}"), [0.0, 1.0]))
            .collect();
        TrainingSettings {
            metrics,
            ..TrainingSettings::default()
        }
        .resolve(4)
    };
    assert!(resolve_metrics(MAX_METRIC_COUNT).is_ok());
    assert_error_contains(
        resolve_metrics(MAX_METRIC_COUNT + 1),
        "metrics has 33 entries",
    );
}

proptest! {
    /// Two cheaters send any report within the proven bounds, among nine honest banks.
    #[test]
    fn cheater_counts_as_one_bank_whatever_it_reports(
        forged in prop::collection::vec(prop_oneof![Just(-32767), Just(32767), -32767..=32767i16], 147),
    ) {
        let mut training = create_training("l2_bound = 1\nmetrics.auc = [0, 1]");
        let norms = [1.0, 2.0, 4.0, 8.0, 16.0, 32.0, 64.0, 128.0, 256.0];
        let mut updates = norms.map(|norm| training.encode(&create_update(norm / 512.0, &[("auc", 0.5)]))).to_vec();
        updates.resize(11, [&[0; 4], &forged[..]].concat());
        let report = training.publish_round(&updates);
        prop_assert!((8.0..40.0).contains(&(512.0 * report.median_l2_norm)));
        prop_assert_eq!(report.norm_histogram.iter().map(|bin| bin.count).sum::<u32>(), 11);
        prop_assert!(report.clipped_count <= 2);
        assert_near(report.metrics[0].mean.unwrap(), 0.5, 0.5 * 2.0 / 9.0 + 1e-9);
    }

    /// An error would stop the rounds, and another integer bound could overflow the sum.
    #[test]
    fn norms_never_change_whether_settings_resolve(
        settings in "(scale = 1e-?[0-9]{1,2}\n|bits = [289]\n)?(coordinate_bound = 1e-?[0-9]\n)?(min_l2_bound = 1e-?[0-9]\n)?(max_l2_bound = 1e-?[0-9]\n)?",
        exponents in [-40..40, -40..40],
        dimension in 1..=MAX_DIMENSION,
        statistic_count in 0..=MAX_DIMENSION / 3,
    ) {
        let [median, bound] = exponents.map(|exponent| 1.7f64.powi(exponent));
        let summary = Some(NormSummary { median, bound });
        let [first, later] = [None, summary].map(|summary| {
            let profile = UpdateProfile { statistic_count, weights: summary, statistics: summary };
            let plan = parse_settings(&settings).resolve_round(&PlanInputs { profile, ..PlanInputs::new(dimension) }).ok()?;
            Some(Vec::from_iter(plan.list_segments().map(|segment| (segment.dimension, segment.coordinate_bound))))
        });
        prop_assert_eq!(first, later);
    }
}

/// Returns the bound and the learning rate of `round`, if every round has `norms`.
fn find_step_length(settings: &str, has_weights: bool, norms: &[f32], round: u64) -> [f64; 2] {
    let mut training = create_training(settings);
    training.has_weights = has_weights;
    let updates = Vec::from_iter(norms.iter().map(|&norm| create_update(norm, &[])));
    while training.round < round {
        training.run_round(&updates);
    }
    let plan = training.resolve_plan();
    let (Optimizer::FedAvg { learning_rate }
    | Optimizer::FedAvgM { learning_rate, .. }
    | Optimizer::FedAdam { learning_rate, .. }) = plan.optimizer;
    [plan.get_l2_bound(), learning_rate]
}

/// The median is 9. It and 15 are the middles of their bins.
fn list_norms(upper_norms: &[f32]) -> Vec<f32> {
    [&vec![1.0; upper_norms.len()], &[9.0][..], upper_norms].concat()
}

#[test]
fn step_gain_of_version_2_follows_the_norm_that_a_quarter_of_the_banks_reach() {
    for (upper_norms, expected_gain) in [
        (&[1e9, 1e9][..], 1.0),
        (&[15.0, 1e9, 1e9], 2.0),
        (&[18.0, 1e9, 1e9], 2.5),
        (&[1e9; 3], 2.5),
        // Of 17 banks, a quarter is 5.
        (&[11.0, 11.0, 11.0, 15.0, 1e9, 1e9, 1e9, 1e9], 2.0),
    ] {
        let norms = list_norms(upper_norms);
        for round in [2, 5] {
            let [bound, learning_rate] = find_step_length("version = 2", true, &norms, round);
            assert_near(bound, 13.5 * expected_gain, 1e-6);
            assert_near(learning_rate, expected_gain, 1e-9);
        }
    }
}

#[test]
fn step_gain_follows_the_norm_that_a_third_of_the_banks_reach() {
    for (upper_norms, expected_gain) in [
        (&[1e9, 1e9][..], 1.0),
        (&[11.0, 1e9, 1e9], 1.0 + 2.0 / 3.0),
        (&[15.0, 1e9, 1e9], 2.5),
        // Of 11 banks, a third is 4.
        (&[11.0, 13.0, 1e9, 1e9, 1e9], 1.0 + 4.0 / 3.0),
    ] {
        let [bound, learning_rate] = find_step_length("", true, &list_norms(upper_norms), 5);
        assert_near(bound, 13.5 * expected_gain, 1e-6);
        assert_near(learning_rate, expected_gain, 1e-9);
    }
}

#[test]
fn false_norms_of_a_quarter_of_the_roster_do_not_lengthen_the_step() {
    for (bank_count, participant_count) in [(12, 12), (100, 100), (100, 60), (100, 51)] {
        let measure_step = |false_count: usize| {
            let mut training = create_training("");
            (training.has_weights, training.min_participants) = (true, bank_count / 2);
            let mut updates = vec![create_update(1.9, &[]); participant_count];
            updates[..false_count].fill(create_update(1e4, &[]));
            (0..8).for_each(|_| _ = training.run_round(&updates));
            let plan = training.resolve_plan();
            let Optimizer::FedAvgM { learning_rate, .. } = plan.optimizer else {
                panic!("expected fedavgm, found {:?}", plan.optimizer);
            };
            learning_rate * plan.get_l2_bound()
        };
        // The estimates move within the bin of the honest norms.
        let ratio = measure_step(bank_count as usize / 4) / measure_step(0);
        assert!(
            ratio < 1.15,
            "{ratio} with {participant_count} of {bank_count} banks"
        );
    }
}

#[test]
fn step_gain_needs_weights_and_the_default_step() {
    let norms = list_norms(&[1e9; 3]);
    for (settings, has_weights) in [
        ("", false),
        ("l2_bound = 13.5", true),
        ("l2_multiple = 1.5", true),
        ("learning_rate = 1", true),
        ("momentum = 0.5", true),
        ("optimizer = 'fedavg'", true),
        ("version = 1", true),
    ] {
        let [bound, learning_rate] = find_step_length(settings, has_weights, &norms, 4);
        assert_near(bound, 13.5, 1e-6);
        assert_eq!(learning_rate, 1.0, "{settings}");
    }
}

#[test]
fn false_norms_do_not_compound_the_step_gain() {
    // They set the median and the gain, but are fewer than two thirds of `min_participants`.
    for (settings, bank_count, gain_count) in [("version = 2", 50, 13), ("", 66, 26)] {
        let mut training = create_training(settings);
        (training.has_weights, training.min_participants) = (true, 50);
        let mut updates = vec![create_update(1.0, &[]); bank_count];
        training.run_round(&updates);
        updates[..gain_count].fill(create_update(1e4, &[]));
        updates[gain_count..33].fill(create_update(1e3, &[]));
        let bounds = Vec::from_iter((0..8).map(|_| training.run_round(&updates).l2_bound));
        // The honest norms are in the bin from 1 to 1.25.
        assert!((3.75..4.7).contains(&bounds[7]), "{settings:?}: {bounds:?}");
    }
}

/// Returns the plan after 45 rounds of `bank_count` banks, of which `trainer_count` change the
/// weights by 0.1 and a mean by 0.6 deviations. The others send the weights with an error of `idle_norm`.
fn train_beside_idle_banks(
    settings: &str,
    [trainer_count, bank_count]: [u32; 2],
    idle_norm: f32,
) -> TrainingPlan {
    let mut training = Training::new(settings, create_model(&[[0.0, 1.0]]));
    (training.min_participants, training.has_weights) = (5, true);
    for _ in 0..45 {
        let [mean, variance] = read_channels(&training.model)[0];
        let trained = ModelUpdate {
            weights: vec![0.1],
            ..statistics::create_update(&training.model, &[[mean + 0.6, variance]])
        };
        let mut updates = vec![trained; trainer_count as usize];
        updates.resize(bank_count as usize, vec![idle_norm].into());
        training.run_round(&updates);
    }
    training.resolve_plan()
}

#[test]
fn idle_banks_change_no_bound_and_no_step_gain() {
    let expected = train_beside_idle_banks("", [4, 4], 0.0);
    assert_near(expected.get_l2_bound(), 0.15, 0.02);
    for idle_norm in [0.0, 1e-6] {
        assert_eq!(train_beside_idle_banks("", [4, 11], idle_norm), expected);
    }
    let earlier = train_beside_idle_banks("version = 3", [4, 11], 0.0);
    assert_near(earlier.get_l2_bound(), 1e-4, 1e-9);
}

/// Too few banks could not raise a bound again.
#[test]
fn bounds_stay_while_too_few_banks_train() {
    for trainer_count in [0, 3] {
        let plan = train_beside_idle_banks("", [trainer_count, 11], 0.0);
        assert_near(plan.get_l2_bound(), 8.0, 1e-9);
        assert_near(plan.statistics.unwrap().get_coordinate_bound(), 3.0, 1e-9);
    }
}

/// The other banks' norms are those of a weight decay without any data.
#[test]
#[should_panic(expected = "known issue: the bound clips every bank that trains")]
fn known_issue_banks_that_only_decay_their_weights_lower_no_bound() {
    let bound = train_beside_idle_banks("", [4, 11], -1e-3).get_l2_bound();
    assert!(
        bound >= 0.1,
        "known issue: the bound clips every bank that trains: {bound}, expected at least 0.1"
    );
}

/// Nothing in the reports tells these trainers from hostile ones, so the operator must admit so few.
#[test]
fn few_trainers_set_the_bound_if_min_participants_admits_them() {
    for (min_participants, norm, expected) in [
        (5, 3e-5, 8.0),
        (5, 1e5, 8.0),
        (4, 3e-5, 1e-4),
        (4, 1e5, 1e4),
    ] {
        let mut training = create_training("");
        training.min_participants = min_participants;
        let mut updates = vec![create_update(norm, &[]); 3];
        updates.resize(11, create_update(0.0, &[]));
        for _ in 0..45 {
            training.run_round(&updates);
        }
        assert_near(training.resolve_plan().get_l2_bound() / expected, 1.0, 1e-6);
    }
}

#[test]
fn metric_worsens_by_the_set_amount_from_its_best_mean() {
    let settings = "metrics.loss = [0, 10]\nalarm_on_rise.loss = 1";
    let (mut training, mut reports) = (create_training(settings), Vec::new());
    // A round without a mean changes nothing.
    for (loss, expected) in [
        (Some(5.0), None),
        (Some(2.0), None),
        (Some(2.6), None),
        (Some(3.2), Some((4, 2))),
        (None, Some((4, 2))),
        (Some(2.9), None),
    ] {
        let metrics = Vec::from_iter(loss.map(|loss| ("loss", loss)));
        reports.insert(
            0,
            (
                training.round,
                training.run_round(&[create_update(1.0, &metrics)]),
            ),
        );
        let list_reports = || reports.iter().map(|(round, report)| (*round, report));
        let worsened = training.settings.list_worsened_metrics(list_reports).next();
        assert_eq!(worsened.map(|it| (it.latest.0, it.best.0)), expected);
    }
    let negative = parse_settings(&settings.replace("= 1", "= -1"));
    assert_error_contains(negative.resolve(1), "alarm_on_rise is -1");
}
