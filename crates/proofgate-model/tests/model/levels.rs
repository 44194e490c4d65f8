//! Running statistics under the default rules: honest banks get the plain mean, and one wrong bank little.

use std::ops::{Range, RangeInclusive};

use proofgate_model::{
    Dtype, MAX_COORDINATE_BOUND, Model, OptimizerState, SumWeights, take_server_step,
};
use proptest::prelude::*;
use rand::RngExt;

use crate::statistics::{Layer, create_model, create_update, read_channels, train_layer};
use crate::support::*;

pub const CODE_COUNT: usize = 117;
/// The codes of the rise and the fall of a mean, and of those of a variance. Flags and votes follow.
pub const SIDES: [Range<usize>; 4] = [0..27, 27..54, 54..99, 99..111];
pub const FULL: i16 = MAX_COORDINATE_BOUND.cast_signed();
const ROUND_COUNT: u64 = 30;
pub const CHANGE_ROUND: u64 = 12;
const COMMON_CHANNEL_COUNT: usize = 6;

/// PyTorch's and Keras's defaults, long rounds, and momenta that no table lists.
pub const LAYERS: [Layer; 6] = [
    (Dtype::F32, 0.1, 30),
    (Dtype::F32, 0.01, 30),
    (Dtype::F32, 0.001, 1_500),
    (Dtype::F32, 0.0731, 3),
    (Dtype::F16, 0.1, 20),
    (Dtype::BF16, 0.1, 20),
];

/// The channels of one round, without the common ones.
pub struct Outcome {
    round: u64,
    pub published: Vec<[f64; 2]>,
    /// The result of plain FedAvg among the banks that are not wrong.
    expected: Vec<[f64; 2]>,
    clipped_count: u32,
}

/// Trains a layer with noisy standardized features, and those of `get_features(round, bank)`, which is `None`
/// for an absent bank. The first `wrong_weight` banks stand for one wrong bank with that weight.
pub fn train_rounds(
    layer: Layer,
    [bank_count, wrong_weight]: [usize; 2],
    get_features: impl Fn(u64, usize) -> Option<Vec<[f64; 2]>>,
) -> Vec<Outcome> {
    let feature_count = get_features(1, 0).unwrap().len();
    let mut plain = create_model(&vec![[0.0, 1.0]; feature_count + COMMON_CHANNEL_COUNT]);
    let (mut training, mut rng) = (Training::new("", plain.clone()), create_rng(1));
    training.max_weight = wrong_weight.max(1) as u32;
    let run_round = |round| {
        let (mut updates, mut references) = (Vec::new(), Vec::new());
        for bank in 0..bank_count {
            let Some(mut features) = get_features(round, bank) else {
                continue;
            };
            features.extend([[0.0, 1.0]; COMMON_CHANNEL_COUNT]);
            for [mean, variance] in &mut features {
                *mean += rng.random_range(-0.05..0.05) * variance.sqrt();
                *variance *= rng.random_range(0.9..1.1);
            }
            updates.push(train_layer(&training.model, &features, layer));
            if bank >= wrong_weight {
                references.push(train_layer(&plain, &features, layer).statistics);
            }
        }
        let compute_mean = |channel: usize| {
            let values = references.iter().map(|statistics| statistics[channel][1]);
            let sum = values.fold([0.0; 2], |[mean, variance], it| {
                [mean + f64::from(it.mean), variance + f64::from(it.variance)]
            });
            sum.map(|sum| sum / references.len() as f64)
        };
        plain = create_model(&Vec::from_iter((0..references[0].len()).map(compute_mean)));
        let clipped_count = training.run_round(&updates).clipped_count;
        let read_features = |model: &Model| read_channels(model)[..feature_count].to_vec();
        Outcome {
            round,
            published: read_features(&training.model),
            expected: read_features(&plain),
            clipped_count,
        }
    };
    (1..=ROUND_COUNT).map(run_round).collect()
}

/// Returns the first round, other than those of a change, in which a variance over the expected one is outside
/// `ratios`, or a mean is half a deviation from the expected one.
pub fn find_deviation(outcomes: &[Outcome], ratios: RangeInclusive<f64>) -> Option<String> {
    let mut settled = (outcomes.iter()).filter(|it| ![1, CHANGE_ROUND].contains(&it.round));
    settled.find_map(|outcome| {
        let mut channels = outcome.published.iter().zip(&outcome.expected);
        let (published, expected) = channels.find(|(published, expected)| {
            let [variance, expected_variance] = [published, expected].map(|it| it[1] + 1e-5);
            !ratios.contains(&(variance / expected_variance))
                || (published[0] - expected[0]).abs() > 0.5 * expected_variance.sqrt()
        })?;
        let round = outcome.round;
        Some(format!(
            "round {round}: {published:?}, expected {expected:?}"
        ))
    })
}

#[track_caller]
fn assert_plain_mean(bank_count: usize, get_feature: impl Fn(u64, usize) -> Option<[f64; 2]>) {
    for layer in LAYERS {
        let get_features = |round, bank| Some(vec![get_feature(round, bank)?]);
        let outcomes = train_rounds(layer, [bank_count, 0], get_features);
        assert_eq!(find_deviation(&outcomes, 0.7..=1.4), None, "{layer:?}");
    }
}

#[test]
fn change_at_all_banks_is_followed_at_once() {
    let (amount, cents) = ([0.9, 0.23], [90.0, 2_300.0]);
    for [before, after] in [
        [[0.0, 0.0], [0.0, 1.0]],
        [[0.0, 0.0], cents],
        [amount, cents],
        [cents, amount],
        [amount, [30.0, 0.23]],
    ] {
        assert_plain_mean(6, |round, _| {
            Some(if round < CHANGE_ROUND { before } else { after })
        });
    }
}

#[test]
fn change_at_a_third_of_the_banks_is_followed_at_once() {
    assert_plain_mean(9, |round, bank| {
        let has_changed = round >= CHANGE_ROUND && bank < 3;
        Some([0.0, if has_changed { 900.0 } else { 1.0 }])
    });
}

/// The value at the other banks, and the statistics of the owner: a flag, a standardized one, and an amount.
const RARE_FEATURES: [(f64, [f64; 2]); 3] = [
    (0.0, [0.3, 0.21]),
    (-0.2, [1.4, 5.8]),
    (-1.0, [40.0, 9_000.0]),
];

#[test]
fn feature_of_one_bank_has_the_plain_mean_whenever_it_starts() {
    for (constant, own) in RARE_FEATURES {
        for (bank_count, first_round) in [(8, 1), (8, CHANGE_ROUND), (70, 1)] {
            assert_plain_mean(bank_count, |round, bank| {
                let has_feature = bank == 0 && round >= first_round;
                Some(if has_feature { own } else { [constant, 0.0] })
            });
        }
    }
}

#[test]
fn feature_of_a_bank_that_skips_rounds_has_the_plain_mean() {
    for (constant, own) in RARE_FEATURES {
        for period in [2, 4] {
            assert_plain_mean(6, |round, bank| match bank {
                0 => (round % period == 1).then_some(own),
                _ => Some([constant, 0.0]),
            });
        }
    }
}

#[test]
fn flags_that_are_frequent_at_one_bank_and_rare_at_the_others_have_the_plain_mean() {
    for layer in LAYERS {
        let outcomes = train_rounds(layer, [10, 0], |_, bank| {
            let get_rate = |owner| {
                0.3 / if bank == owner {
                    1.0
                } else {
                    100.0 * f64::from(1 << owner)
                }
            };
            Some(Vec::from_iter(
                (0..4).map(get_rate).map(|rate| [rate, rate]),
            ))
        });
        assert_eq!(find_deviation(&outcomes, 0.7..=1.4), None, "{layer:?}");
    }
}

#[test]
fn unclipped_variances_are_the_mean_of_the_banks() {
    let mut rng = create_rng(2);
    let create_features = |_| Vec::from_iter((0..64).map(|_| [0.0, rng.random_range(0.36..1.69)]));
    let features = Vec::from_iter((0..4).map(create_features));
    for layer in &LAYERS[..4] {
        for outcome in train_rounds(*layer, [4, 0], |_, bank| Some(features[bank].clone())) {
            assert_eq!(outcome.clipped_count, 0);
            for (published, expected) in outcome.published.iter().zip(&outcome.expected) {
                assert_near(published[0], expected[0], 1e-3);
                assert_near(published[1], expected[1], 1e-3);
            }
        }
    }
}

/// Returns the statistics of an amount that `bank` has multiplied by `factor`, if it is below `wrong_weight`.
fn scale_amount(bank: usize, wrong_weight: usize, factor: f64) -> [f64; 2] {
    let factor = if bank < wrong_weight { factor } else { 1.0 };
    [90.0 * factor, 2_300.0 * factor * factor]
}

/// Lists the statistics of a one-hot country at `bank`, which has 90% of its rows in one of ten.
fn list_countries(bank: usize) -> impl Iterator<Item = [f64; 2]> {
    let rates = (0..10).map(move |country| if country == bank % 10 { 0.91 } else { 0.01 });
    rates.map(|rate| [rate, rate * (1.0 - rate)])
}

#[test]
fn column_in_the_wrong_unit_at_one_bank_is_counted_and_omitted() {
    // The second pair is a bank that has a fifth of the weight.
    for counts @ [_, wrong_weight] in [[10, 1], [25, 5]] {
        for (layer, first_round) in [(0, 1), (0, 5), (1, 1), (1, 5)] {
            for has_countries in [false, true] {
                let outcomes = train_rounds(LAYERS[layer], counts, |round, bank| {
                    let factor = if round < first_round { 1.0 } else { 100.0 };
                    let mut features = vec![scale_amount(bank, wrong_weight, factor)];
                    features.extend(list_countries(bank).filter(|_| has_countries));
                    Some(features)
                });
                for mut outcome in outcomes.into_iter().skip(4) {
                    assert!(outcome.clipped_count >= wrong_weight as u32);
                    outcome.published.truncate(1);
                    let context = (counts, layer, first_round, has_countries);
                    assert_eq!(find_deviation(&[outcome], 0.7..=1.4), None, "{context:?}");
                }
            }
        }
    }
}

/// Round 1 admits the wrong bank, since all banks are far from the initial statistics.
#[test]
fn wrong_mean_of_one_bank_is_omitted_after_the_first_rounds() {
    // Years with two digits, a score in thousands, and a column of zeros.
    for [correct, wrong] in [
        [[2_020.0, 9.0], [20.0, 9.0]],
        [[700.0, 2_500.0], [0.7, 0.0025]],
        [[1.7e9, 1e12], [0.0, 0.0]],
    ] {
        for (bank_count, settled_round) in [(9, 6), (10, 5), (20, 4)] {
            let outcomes = train_rounds(LAYERS[0], [bank_count, 1], |_, bank| {
                Some(vec![if bank == 0 { wrong } else { correct }])
            });
            for outcome in &outcomes[settled_round - 1..] {
                let ([mean, _], [expected, variance]) = (outcome.published[0], outcome.expected[0]);
                let offset = (mean - expected) / variance.sqrt();
                let context = (correct, bank_count, outcome.round);
                assert!(offset.abs() < 0.2, "{context:?}: {offset} deviations");
            }
        }
    }
}

/// Such a bank cannot be told from an honest one whose mean differs.
#[test]
#[should_panic(expected = "known issue: one bank of five holds a wrong mean")]
fn known_issue_wrong_mean_of_one_bank_in_five_is_omitted() {
    let outcomes = train_rounds(LAYERS[0], [5, 1], |_, bank| {
        let factor = if bank == 0 { 0.001 } else { 1.0 };
        Some(vec![[700.0 * factor, 2_500.0 * factor * factor]])
    });
    let mean = outcomes.last().unwrap().published[0][0];
    assert!(
        (mean - 700.0).abs() < 10.0,
        "known issue: one bank of five holds a wrong mean: {mean}, expected 700"
    );
}

/// Returns the largest distance from the plain mean after round 4, if each bank always submits its entry of `means`.
fn compute_max_offset(means: &[f64]) -> f64 {
    let mut training = Training::new("", create_model(&[[0.0, 1.0]]));
    let expected = means.iter().sum::<f64>() / means.len() as f64;
    let offsets = (0..ROUND_COUNT).map(|_| {
        let create_bank_update = |&mean| create_update(&training.model, &[[mean, 1.0]]);
        training.run_round(&Vec::from_iter(means.iter().map(create_bank_update)));
        (read_channels(&training.model)[0][0] - expected).abs()
    });
    Vec::from_iter(offsets)[4..]
        .iter()
        .fold(0.0, |max, &it| it.max(max))
}

#[test]
fn constant_means_of_honest_banks_converge_to_the_plain_mean() {
    let rosters = [
        &[-40.0, 10.0, 20.0][..],
        &[-40.0, 0.0, 10.0, 20.0],
        &[-20.0, 0.0, 5.0, 10.0],
        &[-60.0, 0.0, 10.0, 20.0, 25.0],
        &[-60.0, -5.0, 10.0, 15.0, 20.0, 25.0],
        &[-45.0, -5.0, 10.0, 10.0, 10.0, 10.0, 15.0],
        &[-60.0, -5.0, 5.0, 10.0, 15.0, 15.0, 20.0, 20.0],
        &[-45.0, 0.0, 5.0, 5.0, 10.0, 10.0, 15.0, 20.0, 25.0, 30.0],
    ];
    let offsets = rosters.map(compute_max_offset);
    assert!(offsets.iter().all(|&it| it < 0.01), "{offsets:?}");
}

#[test]
fn far_mean_of_one_honest_bank_among_distant_ones_has_the_plain_mean() {
    let offset = compute_max_offset(&[-80.0, 0.0, 10.0, 15.0, 20.0, 30.0]);
    assert!(offset < 0.5, "the offset is {offset} deviations");
}

/// Returns the channel `[0, 1]` after a round of `banks`, each with its weight and its statistics.
fn publish_channel(banks: &[(u32, [f64; 2])]) -> [f64; 2] {
    let mut training = Training::new("", create_model(&[[0.0, 1.0]]));
    let mut sum = vec![0; training.encode(&vec![0.0].into()).len()];
    for &(weight, channel) in banks {
        let values = training.encode(&create_update(&training.model, &[channel]));
        for (total, value) in sum.iter_mut().zip(values) {
            *total += weight.cast_signed() * i32::from(value);
        }
    }
    let weights = SumWeights {
        total: banks.iter().map(|bank| bank.0).sum(),
        max_per_bank: banks.iter().map(|bank| bank.0).max().unwrap(),
        participant_count: banks.len() as u32,
    };
    let (plan, state) = (training.resolve_plan(), OptimizerState::default());
    let result = take_server_step(&training.model, &state, &plan, &sum, weights).unwrap();
    read_channels(&result.model)[0]
}

#[test]
fn far_change_of_a_bank_with_a_third_of_the_weight_needs_a_second_bank() {
    for weights in [&[9, 9, 9, 1, 1, 1][..], &[1, 1, 1]] {
        let mut banks = Vec::from_iter(weights.iter().map(|&weight| (weight, [0.0, 1.0])));
        banks[0].1 = [1e8, 1e18];
        assert_eq!(publish_channel(&banks), [0.0, 1.0]);
        banks[1].1 = banks[0].1;
        let share = f64::from(2 * weights[0]) / f64::from(weights.iter().sum::<u32>());
        let [mean, variance] = publish_channel(&banks);
        assert_near(mean / 1e8, share, 1e-3);
        assert_near(variance / 1e18, share, 1e-3);
    }
}

#[test]
fn far_shifts_in_opposite_directions_have_the_plain_mean() {
    for (shifts, expected) in [
        ([10, 10, 10, -10, 0, 0, 0, 0, 0, 0], 2.0),
        ([10, 10, 10, 10, -10, -10, -10, 0, 0, 0], 1.0),
        ([10, 10, 10, 10, 10, 10, -10, -10, -10, -10], 2.0),
        // One bank is far from all others. It counts as unchanged, and cancels no support.
        ([10, 10, 10, -10_000, 0, 0, 0, 0, 0, 0], 3.0),
    ] {
        let banks = shifts.map(|shift| (1, [f64::from(shift), 1.0]));
        assert_near(publish_channel(&banks)[0], expected, 1e-3);
    }
}

#[test]
fn far_means_of_several_banks_have_the_plain_mean_from_the_next_round() {
    for means in [
        &[20.0, 20.0, -20.0, -20.0][..],
        &[-20.0, -20.0, 20.0, 20.0, 20.0, 20.0, 20.0, 20.0, 20.0, 20.0],
        &[2.0, 4.0, 6.0, 8.0, 10.0, 14.0, 20.0, 30.0, 45.0],
    ] {
        let outcomes = train_rounds(LAYERS[0], [10, 0], |round, bank| {
            let mean = means.get(bank).filter(|_| round >= CHANGE_ROUND);
            Some(vec![[*mean.unwrap_or(&0.0), 1.0]])
        });
        assert_eq!(find_deviation(&outcomes, 0.7..=1.4), None, "{means:?}");
    }
}

#[test]
fn variance_that_drops_at_all_banks_admits_no_wrong_unit() {
    let outcomes = train_rounds(LAYERS[0], [10, 1], |round, bank| {
        let [mean, variance] = scale_amount(bank, 1, 100.0);
        Some(vec![[
            mean,
            variance / if round < CHANGE_ROUND { 1.0 } else { 2.0 },
        ]])
    });
    assert_eq!(find_deviation(&outcomes, 0.7..=2.2), None);
}

/// Until the variance has fallen from its initial 1, the other banks' input looks constant.
#[test]
#[should_panic(expected = "known issue: a wrong unit passes for a rare feature")]
fn known_issue_wrong_unit_of_the_smallest_variance_of_a_layer_is_omitted() {
    let outcomes = train_rounds(LAYERS[0], [10, 1], |_, bank| {
        Some(vec![[0.0, if bank == 0 { 100.0 } else { 0.01 }]])
    });
    let variance = outcomes.last().unwrap().published[0][1];
    assert!(
        variance < 0.03,
        "known issue: a wrong unit passes for a rare feature: the variance is {variance}"
    );
}

#[test]
fn variance_that_rises_at_a_fifth_of_the_banks_has_the_plain_mean() {
    for (bank_count, changed_count) in [(10, 2), (20, 4), (20, 3)] {
        for variance in [25.0, 100.0, 10_000.0] {
            let outcomes = train_rounds(LAYERS[0], [bank_count, 0], |round, bank| {
                let has_changed = round >= CHANGE_ROUND && bank < changed_count;
                Some(vec![[0.0, if has_changed { variance } else { 1.0 }]])
            });
            let context = (bank_count, changed_count, variance);
            assert_eq!(find_deviation(&outcomes, 0.7..=1.4), None, "{context:?}");
        }
    }
}

/// Two honest banks whose variance rises send the same codes.
#[test]
#[should_panic(expected = "known issue: two banks of ten set a variance")]
fn known_issue_wrong_variance_of_two_banks_in_ten_is_omitted() {
    let banks = [&[(1, [0.0, 10_000.0]); 2][..], &[(1, [0.0, 1.0]); 8]].concat();
    let [_, variance] = publish_channel(&banks);
    assert!(
        variance < 2.0,
        "known issue: two banks of ten set a variance: {variance}, expected 1"
    );
}

/// At the plain mean, the first levels of the two groups cancel, and the smaller one barely fills the second.
#[test]
fn two_groups_of_banks_keep_the_plain_mean() {
    for layer in &LAYERS[..2] {
        for far_count in 2..=4 {
            for far in [
                [8.0, 1.0],
                [-12.0, 1.0],
                [25.0, 1.0],
                [0.0, 4.0],
                [0.0, 8.0],
            ] {
                let outcomes = train_rounds(*layer, [10, 0], |round, bank| {
                    let is_far = round >= CHANGE_ROUND && bank < far_count;
                    Some(vec![if is_far { far } else { [0.0, 1.0] }])
                });
                let context = (layer, far_count, far);
                assert_eq!(find_deviation(&outcomes, 0.95..=1.05), None, "{context:?}");
            }
        }
    }
}

/// The sums of both rounds are equal, so only the bound on one weight separates them.
#[test]
fn far_change_of_a_fifth_of_the_weight_is_omitted_if_it_can_be_one_bank() {
    let (far, unchanged) = ([100.0, 10_000.0], [0.0, 1.0]);
    let mut banks = vec![(1, unchanged); 8];
    banks.push((2, far));
    assert_eq!(publish_channel(&banks), unchanged);
    banks.splice(8.., [(1, far); 2]);
    let [mean, variance] = publish_channel(&banks);
    assert_near(mean, 20.0, 0.01);
    assert_near(variance, 2_000.8, 0.1);
}

#[test]
fn far_change_of_a_tenth_of_the_banks_is_omitted() {
    let mut banks = [(1, [0.0, 1.0]); 100];
    banks[..10].fill((1, [100.0, 10_000.0]));
    assert_eq!(publish_channel(&banks), [0.0, 1.0]);
}

/// These are the inputs of a bank with a wrong unit or offset, whose change must be omitted.
#[test]
#[should_panic(expected = "known issue: one honest bank passes for a wrong one")]
fn known_issue_far_change_of_one_honest_bank_has_the_plain_mean() {
    let find_own_deviation = |own: [f64; 2]| {
        let outcomes = train_rounds(LAYERS[0], [10, 0], |round, bank| {
            let has_changed = round >= CHANGE_ROUND && bank == 0;
            Some(vec![if has_changed { own } else { [0.0, 1.0] }])
        });
        find_deviation(&outcomes, 0.7..=1.4)
    };
    assert_eq!(
        [[0.0, 100.0], [20.0, 1.0]].map(find_own_deviation),
        [None, None],
        "known issue: one honest bank passes for a wrong one"
    );
}

/// The bound must admit each bank's own country, and so that shift in any channel.
#[test]
fn hostile_bank_moves_no_mean_if_banks_differ_widely() {
    let outcomes = train_rounds(LAYERS[0], [20, 1], |_, bank| {
        let mut features = vec![[if bank == 0 { 4.0 } else { 0.0 }, 1.0]];
        features.extend(list_countries(bank));
        Some(features)
    });
    let mean = outcomes.last().unwrap().published[0][0];
    assert!(
        mean < 0.1,
        "a hostile bank shifts a mean by {mean} deviations"
    );
}

#[test]
fn hostile_bank_cannot_shift_every_mean_as_far_as_an_honest_bank_shifts_one() {
    let outcomes = train_rounds(LAYERS[0], [20, 1], |_, bank| {
        let mut features = vec![[if bank == 0 { 4.0 } else { 0.0 }, 1.0]; 64];
        features.extend(list_countries(bank));
        Some(features)
    });
    for outcome in outcomes {
        for [mean, _] in &outcome.published[..64] {
            assert_near(*mean, 0.0, 0.06);
        }
    }
}

/// Fills each of the four sides and the flags of every channel of `values`, or empties it, by the bits of `mask`.
pub fn forge_channels(values: &mut [i16], channel_count: usize, mask: usize) {
    for codes in values[1..].chunks_mut(CODE_COUNT).take(channel_count) {
        let parts = SIDES
            .into_iter()
            .chain(std::iter::once(SIDES[3].end..CODE_COUNT));
        for (bit, range) in parts.enumerate() {
            codes[range].fill(if mask >> bit & 1 == 1 { FULL } else { -FULL });
        }
    }
}

/// The limit and the roster are those of `a_bank_that_forges_a_decay_in_each_round_moves_a_variance_little`.
#[test]
fn forged_codes_of_one_bank_in_32_move_a_variance_little() {
    for mask in 0..64 {
        let mut training = Training::new("", create_model(&[[0.0, 1.0]; 4]));
        for _ in 0..ROUND_COUNT {
            let update = train_layer(&training.model, &[[0.0, 1.0]; 4], LAYERS[0]);
            let mut updates = vec![training.encode(&update); 32];
            forge_channels(&mut updates[0], 4, mask);
            let segment = training.resolve_plan().list_segments().nth(2).unwrap();
            let sign = if mask < 32 { 1 } else { -1 };
            updates[0][4 * CODE_COUNT + 2] = segment.squared_norm_bound.isqrt() as i16 * sign;
            training.publish_round(&updates);
            assert_near(read_channels(&training.model)[0][1], 1.0, 0.1);
        }
    }
}

/// The first level, the later ones, the sublevels and the flags of a side contradict each other.
#[test]
fn inconsistent_codes_of_one_bank_in_32_move_a_variance_little() {
    let mut rng = create_rng(5);
    for _ in 0..32 {
        let mut forged = [(); CODE_COUNT].map(|()| if rng.random() { FULL } else { -FULL });
        for Range { start, end } in SIDES {
            for range in [start + 1..end - 9, end - 9..end - 5, end - 5..end] {
                let code = forged[range.start];
                forged[range].fill(code);
            }
        }
        let mut training = Training::new("", create_model(&[[0.0, 1.0]; 4]));
        for _ in 0..ROUND_COUNT {
            let update = train_layer(&training.model, &[[0.0, 1.0]; 4], LAYERS[0]);
            let mut updates = vec![training.encode(&update); 32];
            updates[0][1..=CODE_COUNT].copy_from_slice(&forged);
            training.publish_round(&updates);
            assert_near(read_channels(&training.model)[0][1], 1.0, 0.1);
        }
    }
}

#[test]
fn forged_levels_of_one_bank_in_twenty_move_the_statistics_little() {
    // In each side, no level is emptied, or the first one, or the two after it.
    let cases = [0, 0b10101, 0b11010, 0b00110, 0b01001, 0b11111]
        .map(|mask| [0..0, 0..1, 1..3].map(|emptied| (mask, emptied)));
    for (mask, emptied) in cases.into_iter().flatten() {
        for layer in &LAYERS[..2] {
            let mut training = Training::new("", create_model(&[[0.0, 1.0]; 8]));
            let mut rng = create_rng(3);
            for _ in 0..ROUND_COUNT {
                let mut updates = Vec::from_iter((0..20).map(|_| {
                    let features = [(); 8].map(|()| [0.0, rng.random_range(0.9..1.1)]);
                    training.encode(&train_layer(&training.model, &features, *layer))
                }));
                forge_channels(&mut updates[0], 8, mask);
                for codes in updates[0][1..].chunks_mut(CODE_COUNT).take(8) {
                    for side in SIDES {
                        codes[side][emptied.clone()].fill(-FULL);
                    }
                }
                training.publish_round(&updates);
                for [mean, variance] in read_channels(&training.model) {
                    assert_near(mean, 0.0, 0.1);
                    assert_near(variance, 1.0, 0.1);
                }
            }
        }
    }
}

/// A model's first round changes every statistic far, which gave one bank the most room.
#[test]
fn forged_codes_of_one_bank_in_twenty_move_a_far_change_little() {
    let channels = [[0.0, 0.1], [40.0, 90.0], [1.7e5, 1.7e10], [0.0, 0.001]];
    for mask in 0..32 {
        let mut training = Training::new("", create_model(&[[0.0, 1.0]; 4]));
        let mut updates = vec![training.encode(&create_update(&training.model, &channels)); 20];
        forge_channels(&mut updates[0], 4, mask);
        training.publish_round(&updates);
        let published = read_channels(&training.model);
        assert!(published[0][1] > 0.09, "{mask:b}: {published:?}");
        for index in [1, 2] {
            assert_near(published[index][0] / channels[index][0], 1.0, 0.2);
            assert_near(published[index][1] / channels[index][1], 1.0, 0.2);
        }
    }
}

/// The expected values follow from the formulas in `docs/models.md`, with the bound 3.
#[test]
fn server_step_of_a_large_round_matches_its_specification() {
    // Per channel: a side, the numbers of 20 banks that fill its first levels, its sublevels and
    // its flags, and the expected mean and variance.
    type Channel = (usize, [i16; 4], [i16; 4], [i16; 5], [f64; 2]);
    let channels: [Channel; 7] = [
        (0, [2; 4], [2; 4], [2; 5], [0.0, 4.0]),
        (
            0,
            [1; 4],
            [16, 1, 1, 1],
            [16, 3, 1, 1, 1],
            [0.04453125, 4.0],
        ),
        (1, [3, 1, 1, 1], [3; 4], [3; 5], [-0.9, 4.0]),
        (1, [4, 4, 1, 1], [4; 4], [4; 5], [-4.2, 4.0]),
        (0, [20, 10, 1, 1], [20; 4], [20; 5], [7.5, 4.0]),
        (2, [1; 4], [16, 1, 1, 1], [16, 1, 1, 1, 1], [0.0, 4.178125]),
        (3, [10, 0, 0, 0], [10; 4], [10, 10, 10, 10, 0], [0.0, 2.0]),
    ];
    let mut training = Training::new("", create_model(&[[0.0, 4.0]; 7]));
    let mut updates = vec![training.encode(&vec![0.0].into()); 20];
    for (bank, values) in (0..).zip(&mut updates) {
        let get_code = |count: i16| if bank < count { FULL } else { -FULL };
        for (codes, channel) in values[1..].chunks_mut(CODE_COUNT).zip(channels) {
            let side = &mut codes[SIDES[channel.0].clone()];
            let start = side.len() - 9;
            side[..4].copy_from_slice(&channel.1.map(get_code));
            side[start..][..4].copy_from_slice(&channel.2.map(get_code));
            side[start + 4..].copy_from_slice(&channel.3.map(get_code));
        }
    }
    training.publish_round(&updates);
    let expected = create_model(&channels.map(|channel| channel.4));
    assert_eq!(read_channels(&training.model), read_channels(&expected));
}

#[test]
fn first_round_counts_no_bank_with_raw_features_as_clipped() {
    let mut training = Training::new("", create_model(&[[0.0, 1.0]]));
    let update = create_update(&training.model, &[[1.7e5, 1.7e10]]);
    assert_eq!(training.run_round(&[update]).clipped_count, 0);
    let [mean, variance] = read_channels(&training.model)[0];
    assert_near(mean / 1.7e5, 1.0, 1e-3);
    assert_near(variance / 1.7e10, 1.0, 1e-3);
}

/// The expected values follow from the formulas in `docs/models.md`, with the bound 3.
#[test]
fn server_step_matches_its_specification() {
    const SHIFT_LEVEL_COUNT: usize = 18;
    const MAGNITUDE_OFFSET: usize = 54;
    const FALL_FLAG_OFFSET: usize = 74;
    // Per channel: the variance, the number of 10 banks that fill the first levels of the shift
    // and of the growth, the numbers with each flag, and the expected mean and variance.
    type Channel = (f64, [i16; 4], [i16; 4], [i16; 2], [f64; 2]);
    let channels: [Channel; 8] = [
        (4.0, [2, 1, 0, 0], [-2, 0, 0, 0], [0, 0], [0.6, 1.6]),
        (4.0, [2, 2, 0, 0], [10, 5, 2, 1], [0, 0], [2.4, 120.4]),
        (4.0, [-3, -1, 0, 0], [10, 5, 1, 1], [0, 0], [-1.8, 48.4]),
        (4.0, [2, 1, 1, 1], [2, 1, 1, 1], [0, 0], [0.3, 5.2]),
        (4.0, [0; 4], [0, 1, 1, 0], [6, 0], [0.0, 4.0]),
        (4.0, [0; 4], [0, 1, 1, 0], [8, 8], [0.0, 22.0]),
        (4.0, [0; 4], [0, 1, 1, 0], [7, 5], [0.0, 4.0]),
        (4.0, [0; 4], [-10, 0, 0, 0], [0, 0], [0.0, 4.0 / 256.0]),
    ];
    let model = create_model(&channels.map(|channel| [0.0, channel.0]));
    let mut training = Training::new("version = 3", model);
    let mut updates = vec![training.encode(&vec![0.0].into()); 10];
    for (bank, values) in (0..).zip(&mut updates) {
        let get_code = |count: i16| FULL * count.signum() * i16::from(bank < count.abs());
        for (codes, channel) in values[1..].chunks_mut(76).zip(channels) {
            codes[..4].copy_from_slice(&channel.1.map(get_code));
            codes[SHIFT_LEVEL_COUNT..][..4].copy_from_slice(&channel.2.map(get_code));
            let magnitudes = channel.1.map(|count| get_code(count).abs());
            codes[MAGNITUDE_OFFSET..][..3].copy_from_slice(&magnitudes[1..]);
            codes[FALL_FLAG_OFFSET..][..2].copy_from_slice(&channel.3.map(get_code));
        }
    }
    training.publish_round(&updates);
    let expected = create_model(&channels.map(|channel| channel.4));
    assert_eq!(read_channels(&training.model), read_channels(&expected));
}

#[test]
fn small_round_has_the_result_of_version_3() {
    let mut rng = create_rng(4);
    for _ in 0..100 {
        let banks = [(); 10].map(|()| {
            [
                rng.random_range(-20.0..20.0),
                rng.random_range(-3.0..4.0_f64).exp(),
            ]
        });
        let [old, new] = ["version = 3", ""].map(|settings| {
            let mut training = Training::new(settings, create_model(&[[0.0, 1.0]]));
            training.run_round(&banks.map(|channel| create_update(&training.model, &[channel])));
            read_channels(&training.model)[0]
        });
        assert_near(new[0], old[0], 0.01);
        assert_near(new[1], old[1], 0.01);
    }
}

#[test]
fn fixed_bound_limits_a_fall_after_the_warm_up_without_a_report() {
    for (version, expected) in [(3, 0.5), (2, 1.0 / 256.0)] {
        let settings = "l2_bound = 1\nstatistics_bound = 10\nreport = false";
        let model = create_model(&[[0.0, 1.0]]);
        let mut training = Training::new(&format!("{settings}\nversion = {version}"), model);
        assert_eq!(
            training.resolve_plan().min_variance_ratio,
            Some(1.0 / 256.0)
        );
        training.round = 4;
        assert_eq!(training.resolve_plan().min_variance_ratio, Some(expected));
    }
}

proptest! {
    /// `publish_round` decodes each model, which refuses a non-finite value and a negative variance.
    #[test]
    fn any_proven_levels_give_a_valid_model(
        rounds in prop::collection::vec(prop::collection::vec(-FULL..=FULL, CODE_COUNT), 1..12),
        bank_count in prop::sample::select(vec![1, 12]),
    ) {
        let mut training = Training::new("", create_model(&[[0.0, 1.0]]));
        for codes in rounds {
            let mut values = training.encode(&vec![0.0].into());
            values[1..=CODE_COUNT].copy_from_slice(&codes);
            training.publish_round(&vec![values; bank_count]);
        }
    }
}
