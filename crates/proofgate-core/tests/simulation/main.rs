//! Seeded deterministic simulation of the round logic: the real `ClusterState` and `LeaseQueue`,
//! real proofs and signatures, and models of the log, the network and the tasks of the nodes.
//!
//! `PROOFGATE_SIMULATION_SEED=17` runs one seed and prints its log.
//! `PROOFGATE_SIMULATION_SEED_COUNT` sets the number of seeds.

mod answers;
mod banks;
mod coordinators;
mod faults;
mod invariants;
#[path = "../support/mod.rs"]
mod support;
mod workers;
mod world;

use std::{
    collections::BTreeMap,
    panic::catch_unwind,
    sync::{
        Mutex,
        atomic::{AtomicU64, Ordering},
    },
    thread,
};

use world::World;

const DEFAULT_SEED_COUNT: u64 = 3_000;

/// The events that the default seeds must reach.
const REQUIRED_EVENTS: &[&str] = &[
    "refused late",
    "refused replayed",
    "refused wrong_round",
    "refused expired",
    "refused model_mismatch",
    "refused no_commitment",
    "refused commitment_conflict",
    "refused update_mismatch",
    "refused invalid_proof",
    "refused mask_mismatch",
    "refused body_missing",
    "refused malformed",
    "refused too_large",
    "refused unknown_bank",
    "refused revoked_bank",
    "refused too_many_attempts",
    "refused already_accepted",
    "refused round_aborted",
    "refused unverifiable",
    "receipt",
    "receipt after the certificate",
    "published",
    "aborted by the operator",
    "aborted after the seal",
    "aborted with too few participants",
    "aborted with lost data",
    "committee changed",
    "new term while Open",
    "new term while Closed",
    "new term while Sealed",
    "new term while Published",
    "deadline extended",
    "extension limit reached",
    "deadline ignored",
    "decision repeated",
    "command of an earlier round",
    "seal repeated",
    "verdicts disagree",
    "body uploaded again",
    "snapshot restored",
    "snapshot installed",
    "tick gap",
    "key rotated",
    "operation refused",
    "operation repeated",
];

fn read_variable(name: &str) -> Option<u64> {
    let text = std::env::var(name).ok()?;
    Some(
        text.parse()
            .unwrap_or_else(|_| panic!("{name} is {text:?}; expected an unsigned integer")),
    )
}

#[test]
fn invariants_hold_for_every_seed() {
    if let Some(seed) = read_variable("PROOFGATE_SIMULATION_SEED") {
        World::new(seed, true).run();
        return;
    }
    let seed_count = read_variable("PROOFGATE_SIMULATION_SEED_COUNT").unwrap_or(DEFAULT_SEED_COUNT);
    let (next_seed, entry_count) = (AtomicU64::new(0), AtomicU64::new(0));
    let (seed_counts, failed_seeds) = (
        Mutex::new(BTreeMap::<String, u64>::new()),
        Mutex::new(Vec::new()),
    );
    let run_seeds = || {
        let seeds = std::iter::repeat_with(|| next_seed.fetch_add(1, Ordering::Relaxed));
        for seed in seeds.take_while(|&seed| seed < seed_count) {
            let Ok(summary) = catch_unwind(|| World::new(seed, false).run()) else {
                failed_seeds.lock().unwrap().push(seed);
                continue;
            };
            entry_count.fetch_add(summary.entry_count as u64, Ordering::Relaxed);
            for event in summary.events.into_keys() {
                *seed_counts.lock().unwrap().entry(event).or_default() += 1;
            }
        }
    };
    // The prover runs on the rayon pool, so seeds that wait for a cached proof must not.
    thread::scope(|scope| {
        for _ in 0..thread::available_parallelism().map_or(2, usize::from) {
            scope.spawn(run_seeds);
        }
    });
    let (seed_counts, failed_seeds) = (
        seed_counts.into_inner().unwrap(),
        failed_seeds.into_inner().unwrap(),
    );
    println!("{seed_count} seeds, {entry_count:?} log entries. Seeds per event: {seed_counts:#?}");
    if let Some(seed) = failed_seeds.iter().min() {
        panic!(
            "{} of {seed_count} seeds failed; reproduce with PROOFGATE_SIMULATION_SEED={seed}",
            failed_seeds.len()
        );
    }
    let missing: Vec<_> = REQUIRED_EVENTS
        .iter()
        .filter(|&&event| !seed_counts.contains_key(event))
        .collect();
    assert!(
        missing.is_empty() || seed_count < DEFAULT_SEED_COUNT,
        "no seed reached {missing:?}"
    );
}

#[test]
fn seed_determines_the_run() {
    let run_seed = |seed| World::new(seed, false).run();
    for seed in 0..6 {
        assert_eq!(run_seed(seed), run_seed(seed));
        assert_ne!(run_seed(seed).final_state, run_seed(seed + 3).final_state);
    }
}
