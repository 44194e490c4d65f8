//! The server step of each optimizer.

use proofgate_model::{
    Model, Optimizer, OptimizerState, StepResult, TrainingPlan, TrainingSettings, quantize,
    take_server_step,
};
use proptest::prelude::*;
use rand::RngExt;
use rand::seq::SliceRandom;

use crate::support::*;

/// The hashes come from a separate Python implementation of the server step.
#[test]
fn optimizers_match_frozen_vectors() {
    let rounds: [(&[i32], u32); 3] = [
        (&[300, -7, 0, 98301, 1], 3),
        (&[-11, 4000, 5, -229369, 0], 7),
        (&[1, 2, 3, 4, -5], 3000),
    ];
    for (optimizer, model_hash, state_hash) in [
        (
            "fedavg",
            "32b855e25d42c63e3047e144c000744ff350382f9f2795fa0a35506f5e0a800c",
            "33f794711358b9deb27899d0bf98976ef6152804b58be7bda3361f27057d447c",
        ),
        (
            "fedavgm",
            "1731a0e2cdf13710df81285fb74993fcb7dd8eae41d04991315d950e172d2760",
            "97884b27cdfa7383fe70eed0b63d8d6d13a6bddb9d3648fe3050feeffe67f613",
        ),
        (
            "fedadam",
            "5d648eb219557bd4944b022f020b58efae0f299f4e6d1e50734a5e999aeb59cb",
            "c36cc0938de456c34f2bd6b6a7d8d322a25547f5a4585995d3fbbc2d8d7b3722",
        ),
    ] {
        let plan = resolve_toml(
            &format!("scale = 1e-5\nlearning_rate = 0.7\noptimizer = '{optimizer}'\nversion = 1"),
            5,
        );
        let (model, state) = apply_rounds(&create_reference_model(), &plan, &rounds);
        assert_eq!(hex::encode(model.get_hash()), model_hash, "{optimizer}");
        assert_eq!(hex::encode(state.get_hash()), state_hash, "{optimizer}");
    }
}

#[test]
fn empty_round_and_inconsistent_aggregates_are_refused() {
    let model = Model::from_flat(&[1.0, 2.0]).unwrap();
    let state = OptimizerState::default();
    let plan = resolve_toml("bits = 8\noptimizer = 'fedavgm'", 2);
    assert_error_contains(
        take_server_step(&model, &state, &plan, &[0, 0], 0),
        "participant_count is 0",
    );
    assert_error_contains(
        take_server_step(&model, &state, &plan, &[0], 1),
        "sum has 1 coordinates",
    );
    assert_error_contains(
        take_server_step(&model, &state, &plan, &[254, -255], 2),
        "-255 at index 1",
    );

    let other_model = Model::from_flat(&[1.0]).unwrap();
    assert_error_contains(
        take_server_step(&other_model, &state, &plan, &[0, 0], 1),
        "model has 1 coordinates",
    );
    let (_, other_state) = apply_rounds(
        &other_model,
        &TrainingPlan {
            dimension: 1,
            ..plan.clone()
        },
        &[(&[1], 1)],
    );
    assert_error_contains(
        take_server_step(&model, &other_state, &plan, &[0, 0], 1),
        "optimizer state has 1",
    );
    let invalid_plan = TrainingPlan {
        scale: f64::NAN,
        ..plan
    };
    assert_error_contains(
        take_server_step(&model, &state, &invalid_plan, &[0, 0], 1),
        "scale is NaN",
    );
}

fn sum_updates(updates: &[Vec<i16>]) -> Vec<i32> {
    (0..updates[0].len())
        .map(|index| updates.iter().map(|update| i32::from(update[index])).sum())
        .collect()
}

#[test]
fn three_thousand_extreme_updates_average_exactly() {
    let plan = TrainingSettings::from_integer_bounds(32767, 65534)
        .resolve(2)
        .unwrap();
    let values = quantize(&plan, &[1.0, -1.0], &mut create_rng(0))
        .unwrap()
        .values;
    let sum = sum_updates(&vec![values; 3000]);
    assert_eq!(sum, [98_301_000, -98_301_000]);
    let (model, _) = apply_rounds(
        &Model::from_flat(&[0.0; 2]).unwrap(),
        &plan,
        &[(&sum, 3000)],
    );
    assert_eq!(model.to_flat(), [32767.0 / 32768.0, -32767.0 / 32768.0]);
}

#[test]
fn any_arrival_order_gives_the_same_model_and_the_floating_point_mean() {
    let mut rng = create_rng(4);
    let model = Model::from_flat(&[0.0; 64]).unwrap();
    let plan = resolve_toml("", 64);
    let updates: Vec<Vec<f32>> = (0..100)
        .map(|_| (0..64).map(|_| rng.random_range(-0.1..0.1)).collect())
        .collect();
    let mut quantized: Vec<_> = updates
        .iter()
        .map(|update| quantize(&plan, update, &mut rng).unwrap().values)
        .collect();
    let (expected, _) = apply_rounds(&model, &plan, &[(&sum_updates(&quantized), 100)]);
    quantized.shuffle(&mut rng);
    assert_eq!(
        apply_rounds(&model, &plan, &[(&sum_updates(&quantized), 100)])
            .0
            .get_hash(),
        expected.get_hash()
    );
    for (index, weight) in expected.to_flat().into_iter().enumerate() {
        let mean = updates.iter().map(|update| update[index]).sum::<f32>() / 100.0;
        assert!(f64::from(weight - mean).abs() < plan.scale / 4.0);
    }
}

#[test]
fn state_resets_only_when_the_optimizer_kind_changes() {
    let model = Model::from_flat(&[1.0]).unwrap();
    let create_plan = |optimizer| resolve_toml(&format!("optimizer = '{optimizer}'"), 1);
    let optimizers = ["fedavg", "fedavgm", "fedadam"];
    for previous in optimizers {
        let (_, state) = apply_rounds(&model, &create_plan(previous), &[(&[1000], 1)]);
        assert_eq!(state.is_empty(), previous == "fedavg");
        for next in optimizers {
            let apply_to = |state| {
                take_server_step(&model, state, &create_plan(next), &[500], 1)
                    .map(|result| (result.model, result.optimizer_state))
                    .unwrap()
            };
            let is_reset = apply_to(&state) == apply_to(&OptimizerState::default());
            assert_eq!(
                is_reset,
                previous != next || next == "fedavg",
                "{previous} to {next}"
            );
        }
    }
}

fn generate_positive() -> impl Strategy<Value = f64> {
    prop_oneof![Just(1e-30), Just(1e30), 1e-6..10.0f64]
}

fn generate_optimizer() -> impl Strategy<Value = Optimizer> {
    let generate_decay = || prop_oneof![Just(0.0), Just(1.0f64.next_down()), 0.0..1.0f64];
    (
        generate_positive(),
        generate_decay(),
        generate_decay(),
        generate_positive(),
        0..3,
    )
        .prop_map(|(learning_rate, beta1, beta2, epsilon, kind)| match kind {
            0 => Optimizer::FedAvg { learning_rate },
            1 => Optimizer::FedAvgM {
                learning_rate,
                momentum: beta1,
            },
            _ => Optimizer::FedAdam {
                learning_rate,
                beta1,
                beta2,
                epsilon,
            },
        })
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(2048))]

    #[test]
    fn any_valid_plan_keeps_model_and_state_finite(
        rounds in prop::collection::vec((generate_optimizer(), generate_positive(), any::<[i16; 3]>()), 1..8),
    ) {
        let mut model = Model::from_flat(&[f32::MAX, f32::MIN, 1e-45, 1.0]).unwrap();
        let mut state = OptimizerState::default();
        for (optimizer, scale, values) in rounds {
            let plan = TrainingPlan { optimizer, scale, ..resolve_toml("", 4) };
            let sum = [values[0].into(), values[1].into(), 0, values[2].into()];
            StepResult { model, optimizer_state: state, .. } = take_server_step(&model, &state, &plan, &sum, 2).unwrap();
            prop_assert!(model.to_flat().iter().all(|weight| weight.is_finite()));
            prop_assert!(OptimizerState::decode(state.as_bytes().clone()).is_ok());
        }
    }
}
