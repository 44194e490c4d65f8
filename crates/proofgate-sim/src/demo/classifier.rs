//! A perceptron with one hidden layer of rectified units, and 4,096 parameters.

use proofgate_model::TrainingSettings;
use rand::{RngExt, SeedableRng, rngs::ChaCha8Rng};

use super::transactions::{FEATURE_COUNT, Transaction};

const UNIT_COUNT: usize = 128;
/// Each unit has its input weights, a bias and an output weight.
const UNIT_LENGTH: usize = FEATURE_COUNT + 2;
const BIAS: usize = FEATURE_COUNT;
const OUTPUT_WEIGHT: usize = FEATURE_COUNT + 1;
pub const PARAMETER_COUNT: usize = UNIT_COUNT * UNIT_LENGTH;
/// The log-odds of fraud before any evidence.
const PRIOR_LOGIT: f32 = -3.5;
const LEARNING_RATE: f32 = 0.03;

pub fn create_parameters() -> Vec<f32> {
    let mut generator = ChaCha8Rng::seed_from_u64(0);
    (0..PARAMETER_COUNT)
        .map(|_| generator.random_range(-0.1..0.1))
        .collect()
}

/// Returns the probability of fraud and the activation of each unit.
fn predict_fraud(parameters: &[f32], transaction: &Transaction) -> (f32, [f32; UNIT_COUNT]) {
    let (mut logit, mut activations) = (PRIOR_LOGIT, [0.0; UNIT_COUNT]);
    for (unit, activation) in parameters
        .as_chunks::<UNIT_LENGTH>()
        .0
        .iter()
        .zip(&mut activations)
    {
        let input: f32 = unit
            .iter()
            .zip(&transaction.features)
            .map(|(weight, feature)| weight * feature)
            .sum();
        *activation = (input + unit[BIAS]).max(0.0);
        logit += *activation * unit[OUTPUT_WEIGHT];
    }
    (1.0 / (1.0 + (-logit).exp()), activations)
}

/// Runs one epoch of stochastic gradient descent on the log loss, and returns the change of `base`.
pub fn train_update(base: &[f32], transactions: &[Transaction]) -> Vec<f32> {
    let mut parameters = base.to_vec();
    for transaction in transactions {
        let (probability, activations) = predict_fraud(&parameters, transaction);
        let step = LEARNING_RATE * (f32::from(transaction.is_fraud) - probability);
        let units = parameters
            .as_chunks_mut::<UNIT_LENGTH>()
            .0
            .iter_mut()
            .zip(activations);
        for (unit, activation) in units.filter(|(_, activation)| *activation > 0.0) {
            let unit_step = step * unit[OUTPUT_WEIGHT];
            unit.iter_mut()
                .zip(&transaction.features)
                .for_each(|(weight, feature)| *weight += unit_step * feature);
            unit[BIAS] += unit_step;
            unit[OUTPUT_WEIGHT] += step * activation;
        }
    }
    parameters
        .iter()
        .zip(base)
        .map(|(trained, initial)| trained - initial)
        .collect()
}

/// Returns the area under the precision-recall curve, as the average precision.
pub fn compute_pr_auc(parameters: &[f32], transactions: &[Transaction]) -> f64 {
    let score = |transaction: &Transaction| {
        (
            predict_fraud(parameters, transaction).0,
            transaction.is_fraud,
        )
    };
    let mut scores: Vec<_> = transactions.iter().map(score).collect();
    scores.sort_by(|left, right| right.0.total_cmp(&left.0));
    let fraud_ranks: Vec<_> = (1..)
        .zip(scores)
        .filter_map(|(rank, (_, is_fraud))| is_fraud.then_some(rank))
        .collect();
    let precisions = (1..)
        .zip(&fraud_ranks)
        .map(|(found_count, &rank)| f64::from(found_count) / f64::from(rank));
    precisions.sum::<f64>() / fraud_ranks.len() as f64
}

/// The PR-AUC of a round's model on a bank's own transactions, before it trains on them.
pub(super) const METRIC_NAME: &str = "pr_auc";

pub(super) fn create_training_settings() -> TrainingSettings {
    TrainingSettings {
        metrics: [(METRIC_NAME.into(), [0.0, 1.0])].into(),
        momentum: Some(0.5),
        ..TrainingSettings::default()
    }
}
