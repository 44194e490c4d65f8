//! The limits on what a minority of the banks does to running statistics.

use proofgate_model::{ModelUpdate, OptimizerState};

use crate::levels::{CHANGE_ROUND, CODE_COUNT, FULL, LAYERS, SIDES, find_deviation, train_rounds};
use crate::statistics::{create_model, create_update, read_channels, train_layer};
use crate::support::*;

/// The second channel alone would pass for a change of unit.
#[test]
fn diverged_minority_is_omitted_in_every_channel() {
    let rounds = [1..=1, CHANGE_ROUND..=CHANGE_ROUND, CHANGE_ROUND..=u64::MAX];
    for diverged in [[0.0, 1e9], [0.0, 1e19], [-1e6, 1.0], [3e4, 1e9]] {
        for (rounds, layer) in rounds.iter().zip([0, 1, 0]) {
            for [bank_count, diverged_count] in [[10, 2], [10, 4], [40, 6]] {
                let outcomes = train_rounds(LAYERS[layer], [bank_count, 0], |round, bank| {
                    Some(match rounds.contains(&round) && bank < diverged_count {
                        true => vec![diverged, [0.0, 5_000.0]],
                        false => vec![[0.0, 1.0]; 2],
                    })
                });
                for [mean, variance] in outcomes.into_iter().flat_map(|it| it.published) {
                    assert!(
                        mean.abs() < 0.2 && variance < 1.2,
                        "{mean}, {variance}: {diverged_count} banks have {diverged:?} in {rounds:?}"
                    );
                }
            }
        }
    }
}

/// Lists the first channel after each of 40 rounds. From round 4 on, `hostile_count` of 10 banks send the codes
/// that `forge_codes` makes of those of `get_channel(published)`.
fn attack_channel(
    settings: &str,
    (layer, hostile_count): (usize, usize),
    get_channel: impl Fn([f64; 2]) -> [f64; 2],
    forge_codes: impl Fn(&mut [i16]),
) -> Vec<[f64; 2]> {
    let features = [[3.0, 4.0], [0.0, 2.0]];
    let mut training = Training::new(settings, create_model(&[[0.0, 1.0]; 2]));
    let run_round = |round| {
        let honest = train_layer(&training.model, &features, LAYERS[layer]);
        let mut updates = vec![training.encode(&honest); 10];
        if round > 3 {
            let channel = get_channel(read_channels(&training.model)[0]);
            let mut values =
                training.encode(&create_update(&training.model, &[channel, features[1]]));
            forge_codes(&mut values[1..=CODE_COUNT]);
            updates[..hostile_count].fill(values);
        }
        training.publish_round(&updates);
        read_channels(&training.model)[0]
    };
    (1..=40).map(run_round).collect()
}

#[test]
fn repeated_changes_of_a_minority_end_at_the_limits() {
    let is_limited = |[mean, variance]: &[f64; 2]| mean.abs() < 400.0 && *variance < 1e5;
    for attack in [(0, 2), (1, 2), (0, 4), (1, 4)] {
        for (factor, shift) in [(30.0, 0.0), (1.0, 40.0), (30.0, -40.0)] {
            let get_channel = |[mean, variance]: [f64; 2]| {
                let mean = (mean + shift * variance.sqrt()).clamp(-1e30, 1e30);
                [mean, (factor * variance).min(1e30)]
            };
            let channels = attack_channel("", attack, get_channel, |_| {});
            assert!(channels.iter().all(is_limited), "{attack:?}: {channels:?}");
            let channels = attack_channel("version = 3", attack, get_channel, |_| {});
            assert!(shift > 0.0 || !channels.iter().all(is_limited));
        }
    }
}

#[test]
fn false_votes_of_under_a_third_move_no_anchor() {
    for changed in [-FULL, FULL] {
        let forge_codes = |codes: &mut [i16]| {
            codes[SIDES[3].end..].copy_from_slice(&[FULL, FULL, changed, FULL, -FULL, FULL]);
        };
        let get_channel =
            |[mean, variance]: [f64; 2]| [mean + 40.0 * variance.sqrt(), 30.0 * variance];
        for [mean, variance] in attack_channel("", (1, 3), get_channel, forge_codes) {
            assert!(mean < 400.0 && variance < 1e5, "{mean}, {variance}");
        }
    }
}

#[test]
fn false_falls_of_a_minority_do_not_collapse_a_variance() {
    let find_minimum = |settings: &str| {
        let forge_codes = |codes: &mut [i16]| match settings {
            "" => codes[SIDES[3].clone()].fill(FULL),
            _ => codes[18..48].fill(-FULL),
        };
        let channels = attack_channel(settings, (0, 2), |channel| channel, forge_codes);
        channels.iter().map(|it| it[1]).fold(1.0, f64::min)
    };
    assert!(find_minimum("") > 0.5, "{}", find_minimum(""));
    assert!(find_minimum("version = 3") < 1e-20);
}

#[test]
fn majority_moves_a_channel_beyond_the_limits_at_once() {
    for layer in LAYERS {
        let outcomes = train_rounds(layer, [10, 0], |round, bank| {
            let has_changed = round >= CHANGE_ROUND && bank < 5;
            Some(vec![if has_changed {
                [0.0, 50_000.0]
            } else {
                [0.0, 1.0]
            }])
        });
        assert_eq!(find_deviation(&outcomes, 0.7..=1.4), None, "{layer:?}");
    }
}

#[test]
fn idle_banks_do_not_outvote_the_others() {
    let mut training = Training::new("", create_model(&[[0.0, 1.0]]));
    for channel in [[0.0, 2.0], [7e8, 7e17]] {
        let mut updates = vec![create_update(&training.model, &[channel]); 3];
        updates.resize(7, ModelUpdate::from(vec![0.0]));
        training.run_round(&updates);
    }
    let [mean, variance] = read_channels(&training.model)[0];
    assert_near(mean / 3e8, 1.0, 1e-3);
    assert_near(variance / 3e17, 1.0, 1e-3);
}

#[test]
fn optimizer_state_with_invalid_anchors_is_refused() {
    let decode_state = |variance: f32, count: u32| {
        let parts = [
            0f32.to_le_bytes(),
            variance.to_le_bytes(),
            count.to_le_bytes(),
        ];
        OptimizerState::decode([b"PGOPTS\x03\x00", parts.as_flattened()].concat().into())
    };
    decode_state(1.0, 1).unwrap();
    assert_error_contains(decode_state(-1.0, 1), "anchor 0");
    for count in [0, 2, u32::MAX] {
        assert_error_contains(decode_state(1.0, count), "number of anchors");
    }
}

#[test]
fn statistics_of_a_minority_are_omitted_if_its_weights_have_diverged() {
    for (far_norm, expected) in [(1.0, 200.8), (3.0, 1.0)] {
        let mut training = Training::new("", create_model(&[[0.0, 1.0]]));
        let banks = [&[(far_norm, 1_000.0); 2][..], &[(0.1, 1.0); 8]].concat();
        let create_bank_update = |(norm, variance)| ModelUpdate {
            weights: vec![norm],
            ..create_update(&training.model, &[[0.0, variance]])
        };
        training.run_round(&Vec::from_iter(banks.into_iter().map(create_bank_update)));
        assert_near(read_channels(&training.model)[0][1], expected, 0.01);
    }
}
