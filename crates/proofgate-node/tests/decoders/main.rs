//! Runs the fuzz targets on seeded random inputs. `fuzz/` runs the same targets under libFuzzer.

mod targets;

use std::collections::BTreeSet;

use proofgate_core::encoding::encode;
use rand::{RngExt, SeedableRng, rngs::StdRng};
use targets::*;

/// Runs `target` on `input_count` inputs, and asserts that some of them pass its decoder.
fn run_target(name: &str, target: Target, input_count: u64, max_length: usize) {
    let run_seed = |&seed: &u64| {
        let mut rng = StdRng::seed_from_u64(seed);
        // Long messages decode only if most bytes are valid tags, short lengths or the length of a signature.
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
    let expected: BTreeSet<_> = tables.concat().into_iter().map(|(path, _)| path).collect();
    let listed: BTreeSet<_> = RPCS.iter().map(|&(path, _)| path).collect();
    assert_eq!(
        Vec::from_iter(expected.difference(&listed)),
        [&""; 0],
        "add these RPCs to targets/messages.rs"
    );
}

#[test]
fn messages_decode_or_fail() {
    for (path, targets) in RPCS {
        targets
            .iter()
            .for_each(|&target| run_target(path, target, 4_000, 700));
    }
    run_target("message", check_message, 2_000, 700);
}

#[test]
fn duration_at_the_limit_of_its_type_decodes_or_fails() {
    use proofgate_core::RoundSettings;
    let settings = encode(&RoundSettings::default());
    let other_fields = &settings[encode(&RoundSettings::default().duration).len()..];
    for (duration, expected) in [
        ((u64::MAX, 999_999_999u32), true),
        ((u64::MAX, 1_000_000_000), false),
    ] {
        assert_eq!(
            check_round_trip::<RoundSettings>(&[&encode(&duration), other_fields].concat()),
            expected,
            "{duration:?}"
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
    run_target("snapshot", check_snapshot, 10_000, 12);
}

#[test]
fn altered_models_decode_or_fail() {
    run_target("model", check_model, 20_000, 12);
}
