//! The statistics segment, compared with the arithmetic mean of plain FedAvg.

use half::{bf16, f16};
use proofgate_model::{Dtype, Model, ModelUpdate, Moments, UpdateProfile, encode_update};
use proptest::prelude::*;

use crate::support::*;

const BANK_COUNT: usize = 20;

/// Returns a model with one weight, and one channel per pair of a mean and a variance.
pub fn create_model(channels: &[[f64; 2]]) -> Model {
    let [means, variances] =
        [0, 1].map(|index| Vec::from_iter(channels.iter().map(|channel| channel[index])));
    let tensors = [
        create_vector("weight", &[0.0]),
        create_vector("norm.running_mean", &means),
        create_vector("norm.running_var", &variances),
    ];
    Model::from_tensors(&tensors, &[]).unwrap()
}

pub fn create_update(model: &Model, channels: &[[f64; 2]]) -> ModelUpdate {
    model
        .compute_update(&create_model(channels).get_tensors())
        .unwrap()
}

pub fn read_channels(model: &Model) -> Vec<[f64; 2]> {
    let statistics = model.get_statistics().into_iter();
    statistics
        .map(|moments| [moments.mean, moments.variance].map(f64::from))
        .collect()
}

/// The mean and the variance of each feature at `bank`.
fn list_features(bank: usize) -> [[f64; 2]; 8] {
    let factor = 0.5 + bank as f64 / BANK_COUNT as f64;
    [
        [factor - 1.0, factor],
        // An amount, with a heavy tail.
        [1.7e5 * factor, 1.7e10 * factor.powi(4)],
        [-3e9 * factor, 1e18 * factor],
        // A year and a timestamp, whose means are thousands of deviations from 0.
        [2020.0 + factor, 9.0],
        [1.7e9, 1e10 * factor],
        [0.01 * factor, 1e-4 * factor],
        // A category that most banks hardly have, and a constant.
        if bank.is_multiple_of(3) {
            [0.5, 0.25]
        } else {
            [0.01, 0.01]
        },
        [5.0, 0.0],
    ]
}

/// Moves `channels` toward the features of `bank`, as a normalization layer does.
fn train_channels(channels: &[[f64; 2]], bank: usize, retention: f64) -> Vec<[f64; 2]> {
    (channels.iter().zip(list_features(bank)))
        .map(|(old, new)| {
            [0, 1].map(|index| retention * old[index] + (1.0 - retention) * new[index])
        })
        .collect()
}

#[test]
fn statistics_follow_the_arithmetic_mean_under_every_optimizer() {
    for (settings, retention) in [
        ("", 0.0),
        ("optimizer = 'fedadam'", 0.35),
        ("optimizer = 'fedavgm'\nbits = 8", 0.9),
    ] {
        let mut plain = vec![[0.0, 1.0]; 8];
        let mut training = Training::new(settings, create_model(&plain));
        for round in 1..=12 {
            let channels = read_channels(&training.model);
            let train_bank =
                |bank| create_update(&training.model, &train_channels(&channels, bank, retention));
            training.run_round(&Vec::from_iter((0..BANK_COUNT).map(train_bank)));

            let trained =
                Vec::from_iter((0..BANK_COUNT).map(|bank| train_channels(&plain, bank, retention)));
            for (channel, moments) in plain.iter_mut().enumerate() {
                let [mean, variance] = [0, 1].map(|index| {
                    trained.iter().map(|bank| bank[channel][index]).sum::<f64>() / BANK_COUNT as f64
                });
                *moments = [mean, variance];
            }
            if round < 3 {
                continue;
            }
            // A layer divides by the root of the variance plus an epsilon. While plain FedAvg is
            // still far from a feature's mean, the error is a small fraction of that distance.
            let channels = read_channels(&training.model).into_iter().zip(&plain);
            for (([mean, variance], expected), [target, _]) in channels.zip(list_features(0)) {
                let deviation = (expected[1] + 1e-5).sqrt();
                assert_near((variance + 1e-5).sqrt(), deviation, 0.08 * deviation);
                assert_near(
                    mean,
                    expected[0],
                    0.05 * deviation + 0.05 * (target - expected[0]).abs(),
                );
            }
        }
    }
}

#[test]
fn unchanged_and_omitted_statistics_leave_the_model_unchanged() {
    let channels = [[1.7e9, 1e10], [0.1, 0.0], [-3.0, 1e-30]];
    let model = create_model(&channels);
    let mut training = Training::new("", model.clone());
    training.run_round(&[create_update(&model, &channels), vec![0.0].into()]);
    assert_eq!(training.model, model);
}

/// The expected values follow from the formulas in `docs/models.md`.
#[test]
fn server_step_of_version_2_matches_its_specification() {
    let mut training = Training::new("version = 2", create_model(&[[1.0, 4.0]; 6]));
    let mut values = training.encode(&vec![0.0].into());
    let codes = [
        [32767, -32767, 0],
        [128, 256, 0],
        [-16768, 17152, 0],
        [0, 256, -8192],
        [0, -32, -8192],
        [0, 0, 8192],
    ];
    values[1..19].copy_from_slice(codes.as_flattened());
    training.publish_round(&[values]);
    let [code_1, code_2] = [16768.0, 17152.0].map(|steps| steps * (128.0 / 32767.0));
    let (shift, growth): (f64, f64) = (-128.0 * (code_1 - 64.0), 512.0 * (code_2 - 66.0));
    let (unit, decay) = (128.0 / 32767.0, -2.0 * 8192.0 / 32767.0);
    let expected = [
        [1.0 + 2.0 * 2f64.powi(70), 4.0 / 256.0],
        [
            1.0 + 2.0 * 128.0 * 128.0 / 32767.0,
            4.0 + 4.0 * 256.0 * 128.0 / 32767.0,
        ],
        [
            1.0 + shift * (4.0 * growth / 64.0).sqrt(),
            4.0 + 4.0 * growth,
        ],
        [1.0, 4.0 + 4.0 * 256.0 * unit / (1.0 + decay)],
        [1.0, 4.0 + 4.0 * (decay - 32.0 * unit)],
        [1.0, 4.0],
    ];
    assert_eq!(
        read_channels(&training.model),
        read_channels(&create_model(&expected))
    );
}

/// Returns one bank's update that moves each of `channels` by 90% toward `target`.
fn approach_target(model: &Model, target: &[[f64; 2]]) -> ModelUpdate {
    let channels = read_channels(model).into_iter().zip(target);
    let trained =
        channels.map(|(old, new)| [0, 1].map(|index| 0.1 * old[index] + 0.9 * new[index]));
    create_update(model, &Vec::from_iter(trained))
}

/// Runs rounds in which 10 banks have features near `(0, 1)`, but those of bank 0 are times `factor`.
fn run_scaled_rounds(training: &mut Training, factor: f64, round_count: usize) -> Vec<u32> {
    let run_round = |_| {
        let updates = Vec::from_iter((0..10).map(|bank| {
            let noise = (f64::from(bank) - 4.5) / 45.0;
            let factor = if bank == 0 { factor } else { 1.0 };
            let target = [
                [(2.0 + noise) * factor, (1.0 + noise) * factor * factor],
                [noise, 1.0],
            ];
            approach_target(&training.model, &target)
        }));
        training.run_round(&updates).clipped_count
    };
    (0..round_count).map(run_round).collect()
}

#[test]
fn one_bank_with_a_scaled_column_is_counted_and_moves_the_statistics_little() {
    let mut training = Training::new("", create_model(&[[0.0, 1.0]; 2]));
    assert_eq!(run_scaled_rounds(&mut training, 1.0, 5), [0; 5]);
    assert_eq!(run_scaled_rounds(&mut training, 100.0, 40), [1; 40]);
    let [mean, variance] = read_channels(&training.model)[0];
    assert_near(mean, 2.0, 0.05);
    assert_near(variance, 1.0, 0.05);

    let update = approach_target(&training.model, &[[2.0, 1.0], [0.0, 1e4]]);
    let encoded = encode_update(&training.resolve_plan(), &update, &mut create_rng(0)).unwrap();
    assert!(encoded.clipping.is_clipped() && !encoded.clipping.are_weights_clipped());
    assert_eq!(encoded.largest_change, Some((1, update.statistics[1])));
}

/// The dtype of a normalization layer's statistics, its momentum, and its batches per round.
pub type Layer = (Dtype, f64, usize);

const LAYERS: [Layer; 7] = [
    (Dtype::F32, 0.1, 10),
    (Dtype::F32, 0.1, 300),
    (Dtype::F32, 0.01, 40),
    (Dtype::F16, 0.1, 20),
    (Dtype::F16, 0.1, 300),
    (Dtype::BF16, 0.1, 5),
    (Dtype::BF16, 0.1, 40),
];

/// Returns the update of a layer whose batches have `features`. It rounds after each batch.
pub fn train_layer(model: &Model, features: &[[f64; 2]], layer: Layer) -> ModelUpdate {
    let (dtype, momentum, batch_count) = layer;
    let round_value = |value: f64| match dtype {
        Dtype::F16 => f16::from_f32(value as f32).into(),
        Dtype::BF16 => bf16::from_f32(value as f32).into(),
        _ => f64::from(value as f32),
    };
    let channels = read_channels(model);
    let train_tensor = |name, index: usize| {
        let values = channels.iter().zip(features).map(|(old, new)| {
            (0..batch_count).fold(round_value(old[index]), |value, _| {
                round_value((1.0 - momentum) * value + momentum * new[index])
            })
        });
        create_tensor(name, dtype, &[features.len()], &Vec::from_iter(values))
    };
    let tensors = [
        create_vector("weight", &[0.0]),
        train_tensor("norm.running_mean", 0),
        train_tensor("norm.running_var", 1),
    ];
    model.compute_update(&tensors).unwrap()
}

/// Returns the variances of `get_features(bank)` after 30 rounds. The layer also has a common feature.
fn train_variances(
    settings: &str,
    layer: Layer,
    get_features: impl Fn(usize) -> Vec<[f64; 2]>,
) -> Vec<f64> {
    let feature_count = get_features(0).len();
    let mut training = Training::new(settings, create_model(&vec![[0.0, 1.0]; feature_count + 1]));
    for _ in 0..30 {
        let updates = Vec::from_iter((0..BANK_COUNT).map(|bank| {
            let features = [get_features(bank), vec![list_features(bank)[0]]].concat();
            train_layer(&training.model, &features, layer)
        }));
        training.run_round(&updates);
    }
    let channels = read_channels(&training.model);
    Vec::from_iter(channels[..feature_count].iter().map(|channel| channel[1]))
}

/// Version 1 gives the mean over all banks. The weights were trained with the owner's variance.
#[test]
fn a_feature_that_one_bank_has_keeps_its_variance_in_version_2() {
    // The value at the other banks and the owner's statistics: standardized, flags, and an amount.
    let features = [
        (-0.14, [2.7, 12.0]),
        (-0.3, [5.0, 3.0]),
        (0.0, [0.5, 0.25]),
        (1.0, [0.999, 0.001]),
        (0.0, [40.0, 900.0]),
    ];
    // With two constant inputs, the momentum can be any.
    let pair_case = ((Dtype::F32, 0.07, 20), &features[..2]);
    let selections = features.chunks(1).chain([&features[..]]);
    let cases = selections.flat_map(|features| LAYERS.map(|layer| (layer, features)));
    for (layer, features) in cases.chain([pair_case]) {
        let get_features = |bank| {
            let select = |(owner, &(constant, moments))| match bank == owner {
                true => moments,
                false => [constant, 0.0],
            };
            Vec::from_iter(features.iter().enumerate().map(select))
        };
        let [variances, references] = ["version = 2", "version = 1"]
            .map(|settings| train_variances(settings, layer, get_features));
        for ((variance, reference), (_, [_, own])) in variances.iter().zip(references).zip(features)
        {
            assert!(
                (0.9 * reference..1.1 * own).contains(variance),
                "{variance}, expected {reference} to {own} with {layer:?}"
            );
        }
    }
}

/// The first variance is that of PyTorch 2.10 on a CPU, after 20 or 40 batches of a constant.
#[test]
fn constant_input_of_a_half_precision_layer_is_recognized() {
    let model = create_model(&[[0.0, 1.0]; 2]);
    for (dtype, variance, expected) in [
        (Dtype::BF16, 0.11767578125, true),
        (Dtype::BF16, 0.01373291015625, true),
        (Dtype::F16, 0.12152099609375, true),
        (Dtype::F16, 0.01477813720703125, true),
        (Dtype::BF16, 0.14, false),
        (Dtype::F32, 0.14, false),
    ] {
        let tensors = [
            create_vector("weight", &[0.0]),
            create_tensor("norm.running_var", dtype, &[2], &[variance, 0.9]),
        ];
        let update = model.compute_update(&tensors).unwrap();
        let flags = Vec::from_iter(update.constant_inputs.iter().map(|it| it.is_constant));
        assert_eq!(flags, [expected, false], "{variance}");
    }
}

/// While the running average is far above it, such a variance looks like that of a constant input.
#[test]
fn a_small_variance_at_all_banks_is_reached() {
    for layer in LAYERS {
        let variances = train_variances("", layer, |_| vec![[0.01, 1e-4], [0.0, 2e-4]]);
        assert_near(variances[0], 1e-4, 2e-5);
        assert_near(variances[1], 2e-4, 4e-5);
    }
}

#[test]
fn a_column_that_is_scaled_from_round_1_is_no_rare_feature() {
    for layer in LAYERS {
        // The variance 10,000 fits `f16`.
        let get_features = |bank| vec![if bank == 0 { [200.0, 1e4] } else { [2.0, 1.0] }];
        let variance = train_variances("", layer, get_features)[0];
        assert!((0.9..1.3).contains(&variance), "{variance} with {layer:?}");
    }
}

#[test]
fn a_bank_that_forges_a_decay_in_each_round_moves_a_variance_little() {
    for [growth, decay] in [[-32767, -32767], [0, -32767], [32767, -32767]] {
        let mut training = Training::new("version = 2", create_model(&[[0.0, 1.0]; 4]));
        for round in 1..=40 {
            let update = train_layer(&training.model, &[[0.0, 1.0]; 4], LAYERS[0]);
            let mut updates = vec![training.encode(&update); 32];
            if round > 7 {
                updates[0][2..4].copy_from_slice(&[growth, decay]);
            }
            training.publish_round(&updates);
            assert_near(read_channels(&training.model)[0][1], 1.0, 0.1);
        }
    }
}

#[test]
fn forged_codes_cannot_collapse_a_variance() {
    for (settings, bank_count, forged_count, min_variance) in [
        ("", 20, 1, 0.99),
        ("", 100, 10, 0.99),
        ("version = 2", 20, 1, 0.99),
        ("version = 2", 100, 10, 0.99),
        ("statistics_bound = 32", 32, 1, 0.5),
    ] {
        let mut training = Training::new(settings, create_model(&[[0.0, 1.0]; 4]));
        for _ in 0..7 {
            training.run_round(&[vec![0.1].into()]);
        }
        let mut updates = vec![training.encode(&vec![0.0].into()); bank_count];
        for values in &mut updates[..forged_count] {
            if settings.is_empty() {
                // The whole fall of each variance, and a sparse part at the L2 bound.
                crate::levels::forge_channels(values, 4, 0b01000);
                values[2 + 4 * crate::levels::CODE_COUNT] = -32767 / 3;
            } else {
                // The growth follows the weight and the shift.
                values[2] = -32767;
            }
        }
        training.publish_round(&updates);
        let variance = read_channels(&training.model)[0][1];
        assert!(
            (min_variance..=1.0).contains(&variance) && (variance < 1.0 || settings.is_empty()),
            "{variance} with {settings:?}"
        );
    }
}

#[test]
fn statistics_reach_a_change_at_all_banks() {
    let mut training = Training::new("", create_model(&[[0.0, 1.0]; 2]));
    run_scaled_rounds(&mut training, 1.0, 8);
    for _ in 0..12 {
        training.run_round(&[approach_target(
            &training.model,
            &[[200.0, 1e4], [0.0, 1.0]],
        )]);
    }
    let [mean, variance] = read_channels(&training.model)[0];
    assert_near(mean, 200.0, 2.0);
    assert_near(variance, 1e4, 200.0);
}

#[test]
fn version_1_follows_the_l2_norm_down_to_its_floor() {
    let mut training = Training::new("version = 1", create_model(&[[0.0, 1.0]; 2]));
    for expected in [256.0, 128.0, 64.0, 32.0, 32.0] {
        let plan = training.resolve_plan();
        assert_near(plan.statistics.unwrap().get_l2_bound(), expected, 1e-6);
        assert_eq!(plan.get_required_version(), 1);
        training.run_round(&[vec![0.0].into()]);
    }
    for _ in 0..2 {
        training.run_round(&[create_update(&training.model, &[[1e6, 1e12], [0.0, 1.0]])]);
    }
    assert_near(read_channels(&training.model)[0][1], 1e12, 1e10);
}

#[test]
fn model_from_version_1_gains_its_statistics_segment_after_one_round() {
    let mut training = Training::new("", create_model(&[[0.0, 1.0]]));
    training.profile = UpdateProfile::EMPTY;
    for expected_mean in [0.0, 2.0] {
        training.run_round(&[create_update(&training.model, &[[2.0, 1.0]])]);
        assert_near(read_channels(&training.model)[0][0], expected_mean, 0.005);
    }
}

#[test]
fn adaptive_statistics_keep_the_report() {
    for (settings, has_report) in [("", true), ("statistics_bound = 8", false)] {
        let settings = format!("l2_bound = 1\nreport = false\n{settings}");
        let plan = Training::new(&settings, create_model(&[[0.0, 1.0]])).resolve_plan();
        assert_eq!(plan.report.is_some(), has_report);
    }
}

#[test]
fn invalid_statistics_are_refused() {
    let plan = Training::new("", create_model(&[[0.0, 1.0]])).resolve_plan();
    let base = Moments {
        mean: 0.0,
        variance: 1.0,
    };
    for (statistics, expected) in [
        (
            vec![[
                base,
                Moments {
                    variance: -1.0,
                    ..base
                },
            ]],
            "the variance -1",
        ),
        (
            vec![[
                base,
                Moments {
                    mean: f32::NAN,
                    ..base
                },
            ]],
            "the mean NaN",
        ),
        (vec![[base; 2]; 2], "statistics has 234 coordinates"),
    ] {
        let update = ModelUpdate {
            statistics,
            ..vec![0.0].into()
        };
        assert_error_contains(encode_update(&plan, &update, &mut create_rng(0)), expected);
    }
}

proptest! {
    /// `publish_round` decodes each model, which refuses a non-finite value and a negative variance.
    #[test]
    fn any_proven_codes_give_a_valid_model(
        rounds in prop::collection::vec([-32767..=32767i16, -32767..=32767i16], 1..12),
    ) {
        let mut training = Training::new("statistics_bound = 1000", create_model(&[[0.0, 1.0]]));
        for codes in rounds {
            let mut values = training.encode(&vec![0.0].into());
            values[1..3].copy_from_slice(&codes);
            training.publish_round(&[values]);
            prop_assert!(training.model.get_statistics()[0].variance > 0.0);
        }
    }
}
