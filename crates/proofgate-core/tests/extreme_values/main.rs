//! Generated inputs with extreme values, for the code that every coordinator runs again after a restart. A panic
//! there would stop the cluster for good. `PROOFGATE_EXTREME_SEEDS` sets the number of seeds.

mod commands;
mod generator;
mod sums;
#[path = "../support/mod.rs"]
mod support;

use generator::Generator;

/// Runs `check_seed` with each seed, and asserts that its results add up to at least one per seed.
fn run_seeds(default_count: u64, check_seed: fn(Generator) -> usize) {
    let count = std::env::var("PROOFGATE_EXTREME_SEEDS");
    let count = count.map_or(default_count, |text| text.parse().unwrap());
    let run_seed = |seed| {
        std::panic::catch_unwind(|| check_seed(Generator::new(seed)))
            .unwrap_or_else(|_| panic!("seed {seed} fails"))
    };
    let round_count: usize = (0..count).map(run_seed).sum();
    println!("{count} seeds published {round_count} rounds");
    assert!(round_count as u64 >= count);
}

#[test]
fn generated_commands_apply_without_a_panic() {
    run_seeds(60, commands::apply_commands);
}

#[test]
fn every_sum_within_the_bounds_gives_a_model_and_a_next_round() {
    run_seeds(1_000, sums::apply_sums);
}
