//! Runs the fuzz targets on seeded random inputs. `fuzz/` runs the same targets under libFuzzer.

mod frozen;
mod samples;
mod snapshot_fields;
mod targets;

use std::{collections::BTreeSet, time::Duration};

use proofgate_core::{
    RoundSettings,
    encoding::{decode, encode},
    schema,
};
use prost::Message as _;
use rand::{RngExt, SeedableRng, rngs::StdRng};
use samples::{create_samples, format_path, list_methods};
use targets::*;

/// Runs `target` on `input_count` inputs, and asserts that some of them pass its decoder.
fn run_target(name: &str, target: Target, input_count: u64, max_length: usize) {
    let run_seed = |&seed: &u64| {
        let mut rng = StdRng::seed_from_u64(seed);
        let (length, random_byte_rate) = (
            rng.random_range(0..=max_length),
            [0.01, 0.1, 1.0, 1.0][seed as usize % 4],
        );
        let draw_byte = |_| {
            if rng.random_bool(random_byte_rate) {
                rng.random()
            } else {
                [0, 1, 0, [2, 64][seed as usize / 4 % 2]][rng.random_range(0..4)]
            }
        };
        let input: Vec<u8> = (0..length).map(draw_byte).collect();
        std::panic::catch_unwind(|| target(&input))
            .unwrap_or_else(|_| panic!("{name} fails on seed {seed}: {}", hex::encode(&input)))
    };
    assert_ne!(
        (0..input_count).filter(run_seed).count(),
        0,
        "no input of {name} decodes"
    );
}

#[test]
fn every_rpc_has_a_target() {
    let tables = [
        proofgate_proto::bank::ACCESS,
        proofgate_proto::operator::ACCESS,
        proofgate_node::rpc::ACCESS,
    ];
    let defined = BTreeSet::from_iter(tables.concat().iter().map(|(path, _)| path.to_string()));
    let declared = BTreeSet::from_iter(list_methods().iter().map(format_path));
    assert_eq!(defined, declared, "define_rpcs differs from the services");
    let listed = BTreeSet::from_iter(RPCS.iter().map(|(path, _)| path.to_string()));
    assert_eq!(
        Vec::from_iter(defined.difference(&listed)),
        [""; 0],
        "add these RPCs to targets/messages.rs"
    );
}

/// Calls `check` with the name, the transcoder and 30 samples of each request and each response.
fn check_samples(mut check: impl FnMut(&str, Transcoder, &[u8])) {
    for method in list_methods() {
        let path = format_path(&method);
        let Some((_, transcoders)) = RPCS.iter().find(|(listed, _)| *listed == path) else {
            continue;
        };
        for seed in 0..30 {
            for (sample, &transcode) in create_samples(&method, seed).iter().zip(transcoders) {
                check(&path, transcode, sample);
            }
        }
    }
}

#[test]
fn every_field_survives_its_conversions() {
    check_samples(|path, transcode, sample| {
        let encoded = transcode(sample).unwrap_or_else(|error| panic!("{path}: {error}"));
        assert_eq!(hex::encode(encoded), hex::encode(sample), "{path}");
    });
}

#[test]
fn field_of_a_later_release_is_ignored_in_every_message() {
    // Field 1,000 with three bytes.
    const NEW_FIELD: [u8; 6] = [0xc2, 0x3e, 3, 1, 2, 3];
    check_samples(|path, transcode, sample| {
        let extended = [sample, &NEW_FIELD[..]].concat();
        assert_eq!(transcode(&extended).unwrap(), sample, "{path}");
    });
}

#[test]
fn altered_messages_decode_or_fail() {
    let mut rng = StdRng::seed_from_u64(0);
    let mut counts = [0; 2];
    check_samples(|path, transcode, sample| {
        for _ in 0..40 {
            let input = apply_edits(sample, &rng.random::<[u8; 8]>());
            let is_valid = std::panic::catch_unwind(|| transcode(&input).is_ok())
                .unwrap_or_else(|_| panic!("{path} fails on {}", hex::encode(&input)));
            counts[usize::from(is_valid)] += 1;
        }
    });
    assert!(counts.iter().all(|&count| count > 10_000), "{counts:?}");
    run_target("message", check_message, 20_000, 40);
}

#[test]
fn duration_at_the_limit_of_its_type_decodes_or_fails() {
    for (nanoseconds, expected) in [(999_999_999, true), (1_000_000_000, false)] {
        let seconds = u64::MAX;
        let message = schema::Duration {
            seconds,
            nanoseconds,
        }
        .encode_to_vec();
        let result = transcode_message::<schema::Duration, Duration>(&message);
        assert_eq!(result.is_ok(), expected, "{nanoseconds}");

        let settings = encode(&RoundSettings::default());
        let other_fields = &settings[encode(&RoundSettings::default().duration).len()..];
        let bytes = [&encode(&(seconds, nanoseconds)), other_fields].concat();
        assert_eq!(
            decode::<RoundSettings>(&bytes).is_ok(),
            expected,
            "{nanoseconds}"
        );
    }
}

#[test]
fn altered_bodies_are_refused() {
    run_target("body", check_body, 2_000, 12);
}

#[test]
fn altered_sums_claims_and_projections_are_detected() {
    run_target("proof value", check_proof_value, 4_000, 12);
}

#[test]
fn altered_commands_apply_without_a_panic() {
    run_target("commands", check_commands, 5_000, 120);
}

#[test]
fn altered_snapshots_decode_or_fail() {
    run_target("snapshot", check_snapshot, 5_000, 12);
}

#[test]
fn altered_models_decode_or_fail() {
    run_target("model", check_model, 20_000, 12);
}
