//! Runs a simulation over many seeds, on every core.

use std::{
    collections::BTreeMap,
    panic::{RefUnwindSafe, catch_unwind},
    sync::{
        Mutex,
        atomic::{AtomicU64, Ordering},
    },
    thread,
};

/// A sweep ends after this many failures, so that one does not hide the later seeds.
const MAX_FAILURE_COUNT: usize = 20;

fn read_variable(name: &str) -> Option<u64> {
    let text = std::env::var(name).ok()?;
    Some(
        text.parse()
            .unwrap_or_else(|_| panic!("{name} is {text:?}; expected an unsigned integer")),
    )
}

/// Runs seeds `0..seed_count` until one fails, and returns the lowest that did, with its panic message.
pub fn find_failing_seed(
    seed_count: u64,
    run_seed: impl Fn(u64) + Sync + RefUnwindSafe,
) -> Option<(u64, String)> {
    list_failing_seeds(seed_count, 1, run_seed).pop_first()
}

/// Runs seeds `0..seed_count` until `max_failure_count` have failed, and returns their panic messages.
fn list_failing_seeds(
    seed_count: u64,
    max_failure_count: usize,
    run_seed: impl Fn(u64) + Sync + RefUnwindSafe,
) -> BTreeMap<u64, String> {
    let (next_seed, failures) = (AtomicU64::new(0), Mutex::new(BTreeMap::new()));
    let run_seeds = || {
        let seeds = std::iter::repeat_with(|| next_seed.fetch_add(1, Ordering::Relaxed));
        for seed in seeds.take_while(|&seed| seed < seed_count) {
            if let Err(panic) = catch_unwind(|| run_seed(seed)) {
                let text = panic.downcast_ref::<&str>().map(|text| text.to_string());
                let message = text.or(panic.downcast_ref::<String>().cloned());
                let mut failures = failures.lock().unwrap();
                failures.insert(seed, message.unwrap_or_default());
                if failures.len() >= max_failure_count {
                    next_seed.fetch_max(seed_count, Ordering::Relaxed);
                }
            }
        }
    };
    // The prover runs on the rayon pool, so seeds that wait for a cached proof must not.
    thread::scope(|scope| {
        for _ in 0..thread::available_parallelism().map_or(2, usize::from) {
            scope.spawn(run_seeds);
        }
    });
    failures.into_inner().unwrap()
}

/// Checks that no seed fails, and that the seeds reach each of `required_events`. `run_seed` takes
/// a seed and whether to print its log, and returns its events.
pub fn check_seeds<E: IntoIterator<Item = String>>(
    default_seed_count: u64,
    required_events: &[&str],
    run_seed: impl Fn(u64, bool) -> E + Sync + RefUnwindSafe,
) {
    if let Some(seed) = read_variable("PROOFGATE_SIMULATION_SEED") {
        run_seed(seed, true);
        return;
    }
    let seed_count = read_variable("PROOFGATE_SIMULATION_SEED_COUNT").unwrap_or(default_seed_count);
    let seed_counts = Mutex::new(BTreeMap::<String, u64>::new());
    let first_seed = read_variable("PROOFGATE_SIMULATION_FIRST_SEED").unwrap_or(0);
    let failures = list_failing_seeds(seed_count, MAX_FAILURE_COUNT, |offset| {
        for event in run_seed(first_seed + offset, false) {
            *seed_counts.lock().unwrap().entry(event).or_default() += 1;
        }
    });
    let failures = Vec::from_iter(failures.iter().map(|(offset, message)| {
        let seed = first_seed + offset;
        format!("{message}\nreproduce with PROOFGATE_SIMULATION_SEED={seed}")
    }));
    assert!(failures.is_empty(), "{}", failures.join("\n"));
    let seed_counts = seed_counts.into_inner().unwrap();
    println!("{seed_count} seeds from {first_seed}. Seeds per event: {seed_counts:#?}");
    let missing: Vec<_> = required_events
        .iter()
        .filter(|&&event| !seed_counts.contains_key(event))
        .collect();
    assert!(
        missing.is_empty() || seed_count < default_seed_count,
        "no seed reached {missing:?}"
    );
}
