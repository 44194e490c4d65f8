//! The block code of version 3 of the rules: its encoding, its remainders, and switching between it and the exact step.

use proofgate_model::{
    Dtype, Model, Moments, OptimizerState, PlanInputs, STEP_BITS, StepResult, TrainingPlan,
    UpdateProfile, take_server_step,
};
use rand::RngExt;

use crate::support::{
    assert_error_contains, create_rng, create_tensor, create_vector, parse_settings, resolve_toml,
};

/// It ends in a partial block.
const DIMENSION: usize = 33_001;

/// One step of the sum is exactly 1. Unless `settings` differ, the step is that of FedAvg, and exact.
fn create_plan(settings: &str, dimension: usize) -> TrainingPlan {
    let mut table: toml::Table =
        toml::from_str("version = 3\nscale = 1.0\noptimizer = 'fedavg'\nstep_bits = 'exact'")
            .unwrap();
    table.extend(settings.parse::<toml::Table>().unwrap());
    resolve_toml(&table.to_string(), dimension)
}

fn start_from_zeros(dimension: usize) -> StepResult {
    StepResult {
        model: Model::from_flat(&vec![0.0; dimension]).unwrap(),
        optimizer_state: OptimizerState::default(),
        compact_step: None,
    }
}

/// Passes the optimizer state through its encoding.
fn take_step(previous: &StepResult, plan: &TrainingPlan, sum: &[i32]) -> StepResult {
    let state = OptimizerState::decode(previous.optimizer_state.as_bytes().clone()).unwrap();
    let next = take_server_step(&previous.model, &state, plan, sum, 1).unwrap();
    assert_eq!(next.compact_step.is_some(), plan.step_bits.is_some());
    Model::decode(next.model.as_bytes().clone()).unwrap();
    next
}

fn generate_sum(seed: u64) -> Vec<i32> {
    let mut rng = create_rng(seed);
    Vec::from_iter((0..DIMENSION).map(|_| rng.random_range(-1_000..=1_000)))
}

#[test]
fn the_encodings_are_frozen() {
    // The scale is 2, and the ties 1.5 and -2.5 round to the even multiples 2 and -2.
    let plan = create_plan("step_bits = 4", 4);
    let next = take_step(&start_from_zeros(4), &plan, &[14, 3, -5, 0]);
    assert_eq!(next.model.to_flat(), [14.0, 4.0, -4.0, 0.0]);
    assert_eq!(
        hex::encode(next.compact_step.unwrap().as_bytes()),
        format!("504753544550010400409e75{}", "77".repeat(30))
    );
    assert_eq!(
        hex::encode(next.optimizer_state.as_bytes()),
        "50474f505453020000000000000080bf000080bf00000000"
    );
}

#[test]
fn remainders_stay_small_and_the_exact_step_applies_them() {
    for bits in STEP_BITS {
        let compact_plan = create_plan(&format!("step_bits = {bits}"), DIMENSION);
        let (mut result, mut totals) = (start_from_zeros(DIMENSION), vec![0.0; DIMENSION]);
        for round in 0..8 {
            let sum = generate_sum(round);
            for (total, &value) in totals.iter_mut().zip(&sum) {
                *total += value as f32;
            }
            result = take_step(&result, &compact_plan, &sum);
        }
        let length = result.compact_step.as_ref().unwrap().as_bytes().len();
        assert_eq!(length, 8 + 516 * (2 + 8 * usize::from(bits)));
        let weights = result.model.to_flat();
        let errors = (weights.iter().zip(&totals)).map(|(weight, total)| (weight - total).abs());
        let (error, limit) = (
            errors.fold(0.0, f32::max),
            1_000.0 / (2_f32.powi(i32::from(bits) - 1) - 1.0),
        );
        assert!(error > 0.0 && error <= 1.01 * limit, "{bits} bits: {error}");

        let result = take_step(&result, &create_plan("", DIMENSION), &[0; DIMENSION]);
        assert!(result.model.to_flat() == totals, "{bits} bits");
        assert!(result.optimizer_state.is_empty());
    }
}

#[test]
fn moments_and_remainders_survive_each_change_of_the_settings() {
    let (mut exact, mut switched) = (start_from_zeros(DIMENSION), start_from_zeros(DIMENSION));
    for (round, (optimizer, step)) in (0..).zip([
        ("fedavgm", ""),
        ("fedavgm", "step_bits = 2"),
        ("fedavgm", "step_bits = 5"),
        ("fedadam", "step_bits = 5"),
        ("fedadam", "step_bits = 3"),
        ("fedadam", ""),
    ]) {
        let (sum, optimizer) = (generate_sum(round), format!("optimizer = '{optimizer}'\n"));
        exact = take_step(&exact, &create_plan(&optimizer, DIMENSION), &sum);
        switched = take_step(
            &switched,
            &create_plan(&(optimizer + step), DIMENSION),
            &sum,
        );
    }
    assert_eq!(switched.optimizer_state, exact.optimizer_state);
    for (actual, expected) in switched.model.to_flat().iter().zip(exact.model.to_flat()) {
        assert!((actual - expected).abs() < 0.002, "{actual}, {expected}");
    }
}

#[test]
fn extreme_steps_leave_everything_finite() {
    for bits in STEP_BITS {
        for factor in [1e30, 1e-22, 1e-30] {
            let plan = TrainingPlan {
                scale: factor,
                ..create_plan(
                    &format!("step_bits = {bits}\nlearning_rate = {factor:e}"),
                    3,
                )
            };
            let mut result = start_from_zeros(3);
            for sum in [[32_767, -1, 0], [32_767, -1, 0], [-32_767, 1, 0]] {
                result = take_step(&result, &plan, &sum);
            }
            OptimizerState::decode(result.optimizer_state.as_bytes().clone()).unwrap();
            assert_eq!(result.model.to_flat()[2], 0.0);
        }
    }
}

fn create_batch_norm_model() -> Model {
    let tensors = [
        create_vector("bn.running_mean", &[0.5]),
        create_vector("bn.running_var", &[2.0]),
        create_vector("bn.weight", &[1.0, 2.0]),
        create_tensor("bn.num_batches_tracked", Dtype::I64, &[], &[7.0]),
    ];
    Model::from_tensors(&tensors, &[]).unwrap()
}

fn step_batch_norm_model(settings: &str) -> StepResult {
    let model = create_batch_norm_model();
    let settings =
        format!("version = 3\nl2_bound = 1.0\nreport = false\nstatistics_bound = 1.0\n{settings}");
    let plan = parse_settings(&settings).resolve_round(&PlanInputs {
        profile: UpdateProfile::new(&model),
        ..PlanInputs::new(2)
    });
    let previous = StepResult {
        model,
        ..start_from_zeros(2)
    };
    take_step(&previous, &plan.unwrap(), &[20_000, -7_001, 12_345, -321])
}

#[test]
fn running_statistics_are_not_rounded() {
    let [exact, compact] = ["", "step_bits = 2"].map(|it| step_batch_norm_model(it).model);
    let initial = Moments {
        mean: 0.5,
        variance: 2.0,
    };
    assert_ne!(exact.get_statistics(), [initial]);
    assert_eq!(compact.get_statistics(), exact.get_statistics());
    assert_ne!(compact.to_flat(), exact.to_flat());
}

#[test]
fn invalid_settings_and_states_are_refused() {
    for bits in [0, 1, 9] {
        let result = parse_settings(&format!("step_bits = {bits}")).resolve(4);
        assert_error_contains(result, "expected 2 to 8");
    }

    let state = take_step(
        &start_from_zeros(2),
        &create_plan("step_bits = 4", 2),
        &[1, 2],
    );
    let (model, plan) = (
        start_from_zeros(3).model,
        create_plan("optimizer = 'fedadam'", 3),
    );
    let result = take_server_step(&model, &state.optimizer_state, &plan, &[0; 3], 1);
    assert_error_contains(result, "optimizer state has 2 coordinates");
}

/// Returns the result of `round_count` steps whose sums are equal for the tensors `a` and `c`.
fn train_equal_tensors(rules_version: u32, round_count: u64) -> StepResult {
    let [copy, bias] = [300, 10].map(|length| vec![0.5; length]);
    let tensors = [("a", &copy), ("b", &bias), ("c", &copy), ("d", &copy)];
    let model =
        Model::from_tensors(&tensors.map(|(name, it)| create_vector(name, it)), &[]).unwrap();
    let mut result = StepResult {
        model,
        ..start_from_zeros(1)
    };
    for round in 1..=round_count {
        // The exact step of round 4 applies the remainders.
        let plan = create_plan(if round < 4 { "step_bits = 4" } else { "" }, 910);
        let mut sum = generate_sum(round)[..910].to_vec();
        sum.copy_within(..300, 310);
        let base = result.model.clone();
        result = (take_step(&result, &plan, &sum).equalize_tensors(
            rules_version,
            &base,
            &result.optimizer_state,
            &sum,
        ))
        .unwrap();
    }
    result
}

#[test]
fn tensors_that_are_trained_alike_stay_equal() {
    for round_count in 1..=4 {
        let weights = train_equal_tensors(3, round_count).model.to_flat();
        assert_eq!(weights[..300], weights[310..610]);
        assert_ne!(weights[..300], weights[610..]);
    }
    let weights = train_equal_tensors(2, 1).model.to_flat();
    assert_ne!(weights[..300], weights[310..610]);
}

#[test]
fn equal_tensors_with_different_remainders_are_not_copied() {
    for first_sum in [[700, 30, 0], [700, 0, 30]] {
        let tensors = ["a", "b", "c"].map(|name| create_vector(name, &[0.0]));
        let mut result = start_from_zeros(1);
        result.model = Model::from_tensors(&tensors, &[]).unwrap();
        let compact = "step_bits = 4";
        for (settings, sum) in [(compact, first_sum), (compact, [700, 0, 0]), ("", [0; 3])] {
            let next = take_step(&result, &create_plan(settings, 3), &sum);
            result = next
                .equalize_tensors(3, &result.model, &result.optimizer_state, &sum)
                .unwrap();
        }
        assert_eq!(
            result.model.to_flat()[1..],
            first_sum.map(|it| it as f32)[1..]
        );
    }
}

#[test]
fn copies_follow_the_blocks() {
    let step = train_equal_tensors(3, 1).compact_step.unwrap();
    let (blocks, copy) = step.as_bytes().split_at(8 + 15 * 34);
    assert_eq!(blocks[..8], *b"PGSTEP\x02\x04");
    assert_eq!(copy, [0_u32, 310, 300].map(u32::to_le_bytes).concat());
    assert!(!step.is_applicable());
}
