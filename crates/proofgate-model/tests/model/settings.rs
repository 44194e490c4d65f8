//! Resolution and serialization of the training settings.

use std::fmt::Debug;

use proofgate_model::{MAX_DIMENSION, Optimizer, PlanInputs, TrainingSettings, UpdateProfile};
use proptest::prelude::*;
use serde::Serialize;
use serde::de::DeserializeOwned;

use crate::support::*;

fn assert_settings_error(text: &str, expected: &str) {
    assert_error_contains(
        toml::from_str::<TrainingSettings>(text)
            .unwrap()
            .resolve(4096),
        expected,
    );
}

fn assert_round_trips<T: Debug + PartialEq + Serialize + DeserializeOwned>(value: &T) {
    assert_eq!(
        &postcard::from_bytes::<T>(&postcard::to_stdvec(value).unwrap()).unwrap(),
        value
    );
    assert_eq!(
        &serde_json::from_str::<T>(&serde_json::to_string(value).unwrap()).unwrap(),
        value
    );
    assert_eq!(
        &toml::from_str::<T>(&toml::to_string(value).unwrap()).unwrap(),
        value
    );
}

#[test]
fn zero_negative_and_non_finite_limits_are_refused() {
    for parameter in [
        "l2_bound",
        "coordinate_bound",
        "scale",
        "learning_rate",
        "epsilon",
    ] {
        for value in ["0", "-1", "nan", "inf"] {
            assert_settings_error(
                &format!("optimizer = 'fedadam'\n{parameter} = {value}"),
                &format!("{parameter} is "),
            );
        }
    }
}

#[test]
fn inconsistent_settings_are_refused() {
    for (text, expected) in [
        ("bits = 1", "bits is 1"),
        ("bits = 17", "bits is 17"),
        ("bits = 8\nscale = 0.1", "both set"),
        (
            "coordinate_bound = 1\nscale = 1e-5",
            "coordinate_bound / scale is 100000",
        ),
        (
            "coordinate_bound = 1\nscale = 2",
            "coordinate_bound / scale is 0",
        ),
        ("l2_bound = 1\nscale = 2", "l2_bound / scale is 0.5"),
        ("max_l2_bound = 1\nscale = 2", "l2_bound / scale is 0.5"),
        ("l2_bound = 1\nscale = 1e-10", "l2_bound / scale"),
        ("l2_bound = 1\nmin_l2_bound = 1", "min_l2_bound is set"),
        (
            "min_l2_bound = 2\nmax_l2_bound = 1",
            "at least min_l2_bound",
        ),
        ("min_l2_bound = nan", "min_l2_bound is NaN"),
        ("l2_multiple = 0.5", "l2_multiple is 0.5"),
        ("statistics_bound = 0", "statistics_bound is 0"),
        ("report = false", "while l2_bound is not set"),
        (
            "report = false\nl2_bound = 1\nmetrics.auc = [0, 1]",
            "while metrics is not empty",
        ),
        (
            "metrics.auc = [1, 1]",
            r#"metric "auc" has the range [1.0, 1.0]"#,
        ),
        ("metrics.auc = [0, inf]", "has the range"),
        ("metrics.auc = [nan, 1]", "has the range"),
        (
            "metrics.'<b>' = [0, 1]",
            r#"the metric name "<b>" is invalid"#,
        ),
        ("metrics.'' = [0, 1]", "the metric name"),
        ("version = 5", "version is 5"),
        ("step_bits = 0", "step_bits is 0"),
        (
            "optimizer = 'fedavg'\nmomentum = 0.5",
            r#"only to optimizer = "fedavgm""#,
        ),
        ("optimizer = 'fedavgm'\nmomentum = 1", "momentum is 1"),
        ("optimizer = 'fedadam'\nbeta1 = -0.1", "beta1 is -0.1"),
        ("optimizer = 'fedadam'\nbeta2 = nan", "beta2 is NaN"),
    ] {
        assert_settings_error(text, expected);
    }
    assert_error_contains(
        toml::from_str::<TrainingSettings>("l2_bonud = 1"),
        "unknown field `l2_bonud`",
    );
    for value in ["'full'", "-1", "256", "true"] {
        let result = toml::from_str::<TrainingSettings>(&format!("step_bits = {value}"));
        assert_error_contains(result, r#"expected 2 to 8, or "exact""#);
    }
    assert_error_contains(
        TrainingSettings::default().resolve(0),
        "0 trained coordinates",
    );
}

#[test]
fn settings_resolve_to_the_documented_integer_bounds() {
    for (text, dimension, expected) in [
        ("", 4096, (32767, 64 * 32767 * 32767)),
        ("l2_bound = 1", 4096, (32767, 32767 * 32767)),
        ("bits = 8", 4096, (127, 64 * 127 * 127)),
        ("bits = 8\nversion = 1", 4096, (127, 64 * 64_516)),
        ("l2_bound = 5", 2_000_000, (32767, 32767 * 32767)),
        ("l2_bound = 5\nbits = 8", 2_000_000, (1414, 1414 * 1414)),
        (
            "l2_bound = 5\nbits = 8\nversion = 1",
            2_000_000,
            (127, 31_501_953),
        ),
        ("bits = 2", 4096, (64, 64 * 4096)),
        ("bits = 2\ncoordinate_bound = 0.5", 4096, (64, 256 * 4096)),
        (
            "bits = 2\ncoordinate_bound = 0.5\nversion = 2",
            4096,
            (1, 256),
        ),
        ("", 1, (32767, 64 * 32767 * 32767)),
        (
            "l2_bound = 0.7\ncoordinate_bound = 0.3\nscale = 0.1",
            10,
            (3, 49),
        ),
        ("scale = 1e-6", 4096, (32767, 64_000_000_000_000)),
    ] {
        let plan = resolve_toml(text, dimension);
        assert_eq!(
            (plan.coordinate_bound, plan.squared_norm_bound),
            expected,
            "{text:?} at {dimension}"
        );
    }
}

#[test]
fn large_rosters_get_fewer_bits() {
    for (text, bank_count, dimension, expected) in [
        ("", 256, 2_000_000, (32767, 32767)),
        ("", 257, 2_000_000, (8160, 8160)),
        ("", 3_000, 2_000_000, (699, 1414)),
        ("", 4_000, 2_000_000, (1048, 1414)),
        ("", 3_000, 4096, (699, 699)),
        ("", 3_000, MAX_DIMENSION, (5592, 8192)),
        ("bits = 8", 3_000, 2_000_000, (699, 1414)),
        ("bits = 16", 3_000, 2_000_000, (32767, 32767)),
        ("version = 1", 3_000, 2_000_000, (32767, 32767)),
    ] {
        let inputs = PlanInputs {
            bank_count,
            ..PlanInputs::new(dimension)
        };
        let plan = parse_settings(&format!("l2_bound = 0.37\n{text}"))
            .resolve_round(&inputs)
            .unwrap();
        assert_eq!(
            (plan.coordinate_bound, plan.squared_norm_bound),
            (expected.0, u64::pow(expected.1, 2)),
            "{text:?} for {bank_count} banks and {dimension} coordinates"
        );
    }
}

#[test]
fn the_default_step_has_momentum_and_is_compact_unless_the_model_is_inline() {
    let with_momentum = |momentum| Optimizer::FedAvgM {
        learning_rate: 1.0,
        momentum,
    };
    for (text, dimension, expected) in [
        ("", 16_384, (with_momentum(0.5), None)),
        ("", 16_385, (with_momentum(0.5), Some(4))),
        ("version = 3", 16_385, (with_momentum(0.5), None)),
        ("version = 2", 16_384, (with_momentum(0.5), None)),
        ("version = 2", 16_385, (with_momentum(0.5), Some(4))),
        (
            "version = 2\nstep_bits = 'exact'",
            16_385,
            (with_momentum(0.5), None),
        ),
        ("step_bits = 6", 4, (with_momentum(0.5), Some(6))),
        ("version = 1", 16_385, (with_momentum(0.9), None)),
    ] {
        let plan = resolve_toml(text, dimension);
        assert_eq!((plan.optimizer, plan.step_bits), expected, "{text:?}");
    }
    for (text, expected) in [("", 0.0), ("momentum = 0.5", 0.5), ("version = 1", 0.9)] {
        let inputs = PlanInputs {
            round: 3,
            ..PlanInputs::new(4)
        };
        let plan = parse_settings(text).resolve_round(&inputs).unwrap();
        assert_eq!(plan.optimizer, with_momentum(expected), "{text:?}");
    }
}

proptest! {
    #[test]
    fn integer_bounds_resolve_exactly(
        coordinate_bound in prop_oneof![Just(1), Just(32767), 1..=32767u16],
        l2_bound in prop_oneof![1..1000u64, Just(3_037_000_499), 1..3_037_000_499u64],
        dimension in 1..=MAX_DIMENSION,
    ) {
        let plan = TrainingSettings::from_integer_bounds(coordinate_bound, l2_bound).resolve(dimension).unwrap();
        prop_assert_eq!((plan.coordinate_bound, plan.squared_norm_bound), (coordinate_bound, l2_bound * l2_bound));
    }

    #[test]
    fn settings_and_plans_round_trip(
        l2_bound in 1e-6..1e3f64,
        bits in 2..=16u8,
        optimizer in "fedavg|fedavgm|fedadam",
        further in "(version = 1\n)?(step_bits = (4|'exact'))?",
        dimension in 1..=MAX_DIMENSION,
    ) {
        let text = format!("l2_bound = {l2_bound:?}\nbits = {bits}\noptimizer = '{optimizer}'\nmetrics.auc = [0, {l2_bound:?}]\n{further}");
        assert_round_trips(&toml::from_str::<TrainingSettings>(&text).unwrap());
        let profile = UpdateProfile { statistic_count: 3, ..UpdateProfile::EMPTY };
        assert_round_trips(&parse_settings(&text).resolve_round(&PlanInputs { profile, ..PlanInputs::new(dimension) }).unwrap());
    }
}
