//! The compact step: its bins, its size, its encoding, and what a bank derives from it.

use proofgate_model::{
    CompactStep, Dtype, Model, OptimizerState, PlanInputs, StepResult, SumWeights, TrainingPlan,
    UpdateProfile, take_server_step,
};
use rand::RngExt;
use sha2::{Digest, Sha256};

use crate::support::{
    assert_error_contains, create_rng, create_tensor, create_vector, parse_settings, resolve_toml,
};

/// Two ranges, of which the second ends in a partial row.
const DIMENSION: usize = 100_001;
const BANK_COUNT: u32 = 3_000;

fn create_model(shapes: &[(&'static str, &[usize])]) -> Model {
    let tensors = shapes.iter().map(|(name, shape)| {
        create_tensor(name, Dtype::F32, shape, &vec![0.0; shape.iter().product()])
    });
    Model::from_tensors(&Vec::from_iter(tensors), &[]).unwrap()
}

/// Returns a plan without a report, whose step of FedAvg equals the sum of updates with weights of `total_weight`.
fn create_plan(settings: &str, dimension: usize, total_weight: u32) -> TrainingPlan {
    TrainingPlan {
        scale: total_weight.into(),
        coordinate_bound: 32_767,
        report: None,
        ..resolve_toml(&format!("optimizer = 'fedavg'\n{settings}"), dimension)
    }
}

/// Checks that a bank derives the same result from the step alone.
fn take_step(
    (model, state): (&Model, &OptimizerState),
    plan: &TrainingPlan,
    sum: &[i32],
    weights: impl Into<SumWeights>,
) -> StepResult {
    let next = take_server_step(model, state, plan, sum, weights).unwrap();
    let step = CompactStep::from_bytes(next.compact_step.as_ref().unwrap().as_bytes().clone());
    assert!(
        step.apply_to(model, state).unwrap() == (next.model.clone(), next.optimizer_state.clone())
    );
    next
}

/// Returns the step for `sum`, and the values that it adds to a `model` of zeros.
fn publish_sum(
    settings: &str,
    model: &Model,
    sum: &[i32],
    bank_count: u32,
) -> (CompactStep, Vec<i32>) {
    let plan = create_plan(settings, sum.len(), bank_count);
    let next = take_step((model, &OptimizerState::default()), &plan, sum, bank_count);
    let values = next.model.to_flat().into_iter().map(|value| value as i32);
    (next.compact_step.unwrap(), values.collect())
}

/// Returns values from `-limit` to `limit` that are the same in every release of `rand`.
fn generate_sum(length: usize, limit: i32) -> Vec<i32> {
    let mut state = 1_u64;
    Vec::from_iter((0..length).map(|_| {
        state = state
            .wrapping_mul(6_364_136_223_846_793_005)
            .wrapping_add(1);
        ((state >> 32) % (2 * limit as u64 + 1)) as i32 - limit
    }))
}

#[test]
fn step_publishes_a_coefficient_far_below_its_neighbors() {
    for (dimension, bank_count) in [(20_000, 4), (20_000, BANK_COUNT), (DIMENSION, BANK_COUNT)] {
        for settings in ["", "step_bits = 4", "step_bits = 2"] {
            let mut sum = generate_sum(dimension, 10_000);
            sum[1..5].copy_from_slice(&[1, -1, 2, 0]);
            let model = create_model(&[("weights", &[dimension])]);
            let (_, values) = publish_sum(settings, &model, &sum, bank_count);
            assert_eq!(
                values[1..5],
                sum[1..5],
                "{settings:?}, {dimension} coordinates"
            );
        }
    }
}

#[test]
fn finest_bins_that_fit_the_budget_are_used() {
    let model = create_model(&[("weights", &[DIMENSION])]);
    for (settings, limit, coarseness, budget) in [
        ("", 9, 0, 55_000),
        ("", 11, 1, 55_000),
        ("", 45, 4, 55_000),
        ("", 150, 16, 55_000),
        ("step_bits = 8", 150, 0, 110_001),
        ("step_bits = 2", 2, 16, 30_000),
    ] {
        let sum = generate_sum(DIMENSION, limit);
        let (step, values) = publish_sum(settings, &model, &sum, BANK_COUNT);
        assert_eq!(step.get_coarseness().unwrap(), coarseness, "{limit}");
        assert!(step.as_bytes().len() <= budget, "{limit}: {step:?}");
        assert_eq!(values == sum, coarseness == 0 || limit == 2, "{limit}");
    }
}

/// In the first rounds of Adam, every bank moves every weight by nearly the same distance.
#[test]
fn narrow_peak_far_from_zero_fits_the_budget() {
    let model = create_model(&[("weights", &[DIMENSION])]);
    for (bank_count, peak, limit) in [(3_000, 5_600, 300), (12_000, 22_400, 600)] {
        let sum = generate_sum(DIMENSION, limit).into_iter();
        let sum = Vec::from_iter(sum.map(|noise| (peak + noise) * (1 - 2 * (noise & 1))));
        let (step, _) = publish_sum("", &model, &sum, bank_count);
        assert!(step.as_bytes().len() <= 55_000, "{bank_count}: {step:?}");
    }
}

#[test]
fn coarsest_bins_have_a_bounded_error_and_keep_the_sign() {
    let sum = Vec::from_iter(-50_000..=50_000);
    let mut shuffled = sum.clone();
    rand::seq::SliceRandom::shuffle(&mut shuffled[..], &mut create_rng(0));
    let model = create_model(&[("weights", &[DIMENSION])]);
    let (_, mut values) = publish_sum("", &model, &shuffled, BANK_COUNT);
    for (&value, exact) in values.iter().zip(shuffled) {
        let error = (value - exact).abs();
        assert!(
            error <= 44 && 100 * error <= 46 * exact.abs(),
            "{exact}: {value}"
        );
    }
    values.sort_unstable();
    assert!(
        values
            .iter()
            .zip(values.iter().rev())
            .all(|(low, high)| *low == -high)
    );
    values.retain(|value| (0..60).contains(value));
    values.dedup();
    assert_eq!(values, [0, 1, 2, 4, 8, 16, 30, 50]);
}

#[test]
fn small_tensors_and_sums_of_few_banks_are_lossless() {
    let model = create_model(&[
        ("a", &[3]),
        ("b", &[70, 1_000]),
        ("c", &[0, 5]),
        ("d", &[256, 256]),
    ]);
    let sum = generate_sum(model.get_dimension(), 30_000);
    assert!(publish_sum("", &model, &sum, 256).1 == sum);
    let (_, values) = publish_sum("", &model, &sum, 257);
    assert!(values[..3] == sum[..3] && values[70_003..] == sum[70_003..]);
    assert!(values != sum);

    let weights = SumWeights {
        total: 4_096,
        max_per_bank: 64,
        participant_count: 256,
    };
    let plan = create_plan("", sum.len(), weights.total);
    let next = take_step((&model, &OptimizerState::default()), &plan, &sum, weights);
    assert_eq!(next.compact_step.unwrap().get_coarseness(), Ok(0));
}

#[test]
fn every_magnitude_and_shape_is_decoded() {
    let mut rng = create_rng(1);
    let model = create_model(&[
        ("a", &[]),
        ("b", &[64, 3, 700]),
        ("c", &[5_000, 16]),
        ("d", &[1_100, 64]),
    ]);
    for (participant_count, max_shift) in [(1, 32), (1, 1), (70_000, 32), (70_000, 1)] {
        let draw_value = |_| rng.random::<i32>() >> rng.random_range(0..max_shift);
        let mut sum = Vec::from_iter((0..model.get_dimension()).map(draw_value));
        sum[1..3].copy_from_slice(&[i32::MAX, -i32::MAX]);
        let weights = SumWeights {
            total: 70_000,
            max_per_bank: 70_000,
            participant_count,
        };
        let plan = create_plan("", sum.len(), weights.total);
        let next = take_step((&model, &OptimizerState::default()), &plan, &sum, weights);
        let is_exact = (next.model.to_flat().iter().zip(&sum)).all(|(it, &sum)| *it == sum as f32);
        assert_eq!(is_exact, participant_count == 1);
    }
    let zeros = vec![0; model.get_dimension()];
    assert!(
        publish_sum("", &model, &zeros, BANK_COUNT)
            .0
            .as_bytes()
            .len()
            < 4_000
    );
}

#[test]
fn scales_of_rows_and_columns_shorten_a_matrix() {
    let mut sum = generate_sum(300 * 300, 1_000);
    for (index, value) in sum.iter_mut().enumerate() {
        *value /= 1 << (index / 300 % 6 + index % 6);
    }
    let [matrix, vector] = [&[300, 300][..], &[300 * 300]].map(|shape| {
        publish_sum("", &create_model(&[("a", shape)]), &sum, 3)
            .0
            .as_bytes()
            .len()
    });
    assert!(10 * matrix < 9 * vector, "{matrix}, {vector}");
}

#[test]
fn tensors_that_are_trained_alike_stay_equal() {
    let mut model = create_model(&[("a", &[300, 300]), ("b", &[10]), ("c", &[300, 300])]);
    let mut state = OptimizerState::default();
    for optimizer in ["fedavgm", "fedavgm", "fedadam", "fedadam"] {
        let mut sum = generate_sum(model.get_dimension(), 5_000);
        sum.copy_within(..90_000, 90_010);
        let plan = TrainingPlan {
            report: None,
            ..resolve_toml(&format!("optimizer = '{optimizer}'"), sum.len())
        };
        let next = take_step((&model, &state), &plan, &sum, BANK_COUNT);
        (model, state) = (next.model, next.optimizer_state);
        let weights = model.to_flat();
        assert!(weights[..90_000] == weights[90_010..] && weights[0] != 0.0);
    }
}

#[test]
fn remainder_of_the_block_code_is_applied_once() {
    let (model, sum) = (
        create_model(&[("weights", &[DIMENSION])]),
        generate_sum(DIMENSION, 1_000),
    );
    let plan = create_plan("version = 3\nstep_bits = 2", DIMENSION, 1);
    let mut next = take_server_step(&model, &OptimizerState::default(), &plan, &sum, 1).unwrap();
    let expected = Vec::from_iter(sum.iter().map(|&value| value as f32));
    assert!(next.model.to_flat() != expected);
    for _ in 0..2 {
        let plan = create_plan("", DIMENSION, 1);
        next = take_step(
            (&next.model, &next.optimizer_state),
            &plan,
            &vec![0; DIMENSION],
            1,
        );
        assert!(next.model.to_flat() == expected && next.optimizer_state.is_empty());
    }
}

#[test]
fn running_statistics_are_those_of_the_exact_step() {
    let tensors = [
        create_vector("bn.running_mean", &[0.5]),
        create_vector("bn.running_var", &[2.0]),
        create_vector("bn.weight", &vec![0.0; DIMENSION]),
    ];
    let (model, state) = (
        Model::from_tensors(&tensors, &[]).unwrap(),
        OptimizerState::default(),
    );
    let inputs = PlanInputs {
        profile: UpdateProfile::new(&model),
        ..PlanInputs::new(DIMENSION)
    };
    let [exact_plan, plan] =
        ["step_bits = 'exact'", ""].map(|it| parse_settings(it).resolve_round(&inputs).unwrap());
    let sum = generate_sum(plan.list_segments().map(|it| it.dimension).sum(), 4_000_000);
    let exact = take_server_step(&model, &state, &exact_plan, &sum, BANK_COUNT)
        .unwrap()
        .model;
    let compact = take_step((&model, &state), &plan, &sum, BANK_COUNT).model;
    assert_ne!(exact.get_statistics(), model.get_statistics());
    assert_eq!(compact.get_statistics(), exact.get_statistics());
    assert!(compact.to_flat() != exact.to_flat());
}

#[test]
fn encoding_is_frozen_for_any_number_of_threads() {
    let model = create_model(&[("a", &[100]), ("b", &[400, 500]), ("c", &[70_000])]);
    let mut sum = generate_sum(model.get_dimension(), 20_000);
    (sum.iter_mut().enumerate())
        .for_each(|(index, value)| *value /= 1 << (index % 5 + index / 30_000));
    for thread_count in [1, 3] {
        let pool = rayon::ThreadPoolBuilder::new()
            .num_threads(thread_count)
            .build()
            .unwrap();
        let (step, _) = pool.install(|| publish_sum("", &model, &sum, BANK_COUNT));
        assert_eq!(
            hex::encode(Sha256::digest(step.as_bytes())),
            "35abb5ee24c76f9ec591b0ca37c1455ad1f04816837e4b41a07e47c18697d1d6"
        );
    }
}

#[test]
fn altered_step_is_refused_or_gives_a_valid_model() {
    let (model, state) = (
        create_model(&[("a", &[64, 64]), ("b", &[9])]),
        OptimizerState::default(),
    );
    let sum = generate_sum(model.get_dimension(), 10);
    let encoding = publish_sum("step_bits = 4", &model, &sum, 3)
        .0
        .as_bytes()
        .to_vec();
    let apply_bytes =
        |bytes: &[u8]| CompactStep::from_bytes(bytes.to_vec().into()).apply_to(&model, &state);
    for index in 0..encoding.len() {
        assert!(apply_bytes(&encoding[..index]).is_err());
        for byte in [0, 0x7f, 0xff] {
            let mut altered = encoding.clone();
            altered[index] = byte;
            if let Ok((next, _)) = apply_bytes(&altered) {
                Model::decode(next.as_bytes().clone()).unwrap();
            }
        }
    }
    assert_error_contains(apply_bytes(b"PGSTEP\x01\x04"), "magic PGSTEP and version 3");
    assert_error_contains(
        apply_bytes(&[&encoding[..], &[0]].concat()),
        "bytes of ranges, expected",
    );
    let other = create_model(&[("a", &[4_105])]);
    let result = CompactStep::from_bytes(encoding.into()).apply_to(&other, &state);
    assert_error_contains(result, "130 classes, expected 17");
}
