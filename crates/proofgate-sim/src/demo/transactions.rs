//! Synthetic transactions. Each bank sees only a few of the fraud patterns.

use rand::{RngExt, SeedableRng, rngs::ChaCha8Rng};
use rand_distr::StandardNormal;

pub const FEATURE_COUNT: usize = 30;
const PATTERN_COUNT: u64 = 12;
const PATTERNS_PER_BANK: usize = 3;
const FEATURES_PER_PATTERN: usize = 5;
const PATTERN_SHIFT: f32 = 2.0;
pub const FRAUD_RATE: f64 = 0.03;

pub struct Transaction {
    pub features: [f32; FEATURE_COUNT],
    pub is_fraud: bool,
}

/// Generates the private transactions of `bank`.
pub fn generate_private(bank: u32, transaction_count: usize) -> Vec<Transaction> {
    let mut generator = ChaCha8Rng::seed_from_u64(1_000 + u64::from(bank));
    let patterns: Vec<_> = (0..PATTERNS_PER_BANK)
        .map(|_| generator.random_range(0..PATTERN_COUNT))
        .collect();
    generate_transactions(generator, &patterns, transaction_count)
}

/// Generates transactions with every pattern, on which no bank trains.
pub fn generate_held_out(transaction_count: usize) -> Vec<Transaction> {
    generate_transactions(
        ChaCha8Rng::seed_from_u64(999),
        &Vec::from_iter(0..PATTERN_COUNT),
        transaction_count,
    )
}

/// Features are standard normal. A fraud shifts the features of its pattern. Patterns come in
/// opposite pairs, so no linear model separates them.
fn generate_transactions(
    mut generator: ChaCha8Rng,
    patterns: &[u64],
    transaction_count: usize,
) -> Vec<Transaction> {
    let generate = |_| {
        let mut features = [0.0; FEATURE_COUNT].map(|_: f32| generator.sample(StandardNormal));
        let is_fraud = generator.random_bool(FRAUD_RATE);
        if is_fraud {
            let pattern = patterns[generator.random_range(0..patterns.len())];
            let shift = if pattern.is_multiple_of(2) {
                PATTERN_SHIFT
            } else {
                -PATTERN_SHIFT
            };
            let shifted = features
                .iter_mut()
                .skip(pattern as usize / 2 * FEATURES_PER_PATTERN);
            shifted
                .take(FEATURES_PER_PATTERN)
                .for_each(|feature| *feature += shift);
        }
        Transaction { features, is_fraud }
    };
    (0..transaction_count).map(generate).collect()
}
