//! An excerpt of the certificates gives an audit the same answers as the whole chain.

use std::sync::Arc;

use proofgate_core::{state::*, *};
use proofgate_model::{TrainingSettings, WARM_UP_ROUND_COUNT};
use rand::{RngExt, SeedableRng, rngs::StdRng};

use crate::{support::cluster::Cluster, weights::insert_report};

type Orders = Vec<Arc<Signed<Order>>>;
type Certificates = Vec<Arc<Endorsed<Certificate>>>;

/// Returns 2,000 unsigned rounds with runs of aborts, loaded models, rollbacks, and orders that were superseded.
fn create_history(seed: u64) -> (Orders, Certificates) {
    let (mut cluster, mut random) = (Cluster::start(), StdRng::seed_from_u64(seed));
    cluster.request_abort();
    cluster.advance();
    let aborted = cluster.state.certificates[0].statement.clone();
    insert_report(&mut cluster, 1);
    let published = cluster.state.certificates[0].statement.clone();
    let template = &cluster.state.operator_chain.get_orders()[0];
    let (mut orders, mut certificates) = (Orders::new(), Certificates::new());
    let mut publication_probability = 1.0;
    for round in 1..=2_000 {
        if random.random_bool(0.01) {
            publication_probability = [0.0, 0.02, 1.0][random.random_range(0..3)];
        }
        while random.random_bool(if seed.is_multiple_of(2) { 0.003 } else { 0.02 }) {
            let mut order = Signed::clone(template);
            order.statement.operation = Operation::ReplaceModel(ModelChange {
                state: aborted.state,
                dimension: 1,
                source_round: (random.random_bool(0.8)).then(|| random.random_range(0..round)),
                ended_round: (round - 1).saturating_sub(random.random_range(0..3)),
            });
            orders.push(order.into());
        }
        let result = match find_due_replacement(&orders, &certificates) {
            Some((replacement, _)) if random.random_bool(0.7) => {
                RoundResult::Aborted(AbortReason::ModelReplaced(replacement))
            }
            None if random.random_bool(publication_probability) => published.result.clone(),
            _ => aborted.result.clone(),
        };
        certificates.push(Arc::new(Endorsed::new(Certificate {
            round,
            result,
            ..aborted.clone()
        })));
    }
    (orders, certificates)
}

#[test]
fn excerpt_gives_the_warm_up_the_gain_and_the_due_replacement_of_the_whole_chain() {
    for seed in 0..6 {
        let (orders, whole) = create_history(seed);
        for round in (1..=2_000).step_by(7) {
            let excerpt = select_excerpt(&orders, &whole, round).unwrap();
            assert_eq!(select_excerpt(&orders, &excerpt, round).unwrap(), excerpt);
            let derive = |earlier: &[Arc<Endorsed<Certificate>>]| {
                let training = [2, 4].map(|version| {
                    let settings = TrainingSettings {
                        version: Some(version),
                        ..TrainingSettings::default()
                    };
                    let base = (round, Digest::default());
                    let prior = derive_prior_training(&orders, earlier, base, &settings, 10);
                    (prior.round_count.min(WARM_UP_ROUND_COUNT), prior.step_gain)
                });
                let due =
                    (0..=orders.len()).map(|count| find_due_replacement(&orders[..count], earlier));
                (training, Vec::from_iter(due))
            };
            assert_eq!(
                derive(&excerpt[..excerpt.len() - 1]),
                derive(&whole[..round as usize - 1]),
                "seed {seed}, round {round}"
            );
        }
    }
}

#[test]
fn excerpt_is_short_and_needs_each_of_its_certificates() {
    let (orders, whole) = create_history(0);
    let mut rounds = whole.windows(4).rev();
    let is_published =
        |signed: &Arc<Endorsed<Certificate>>| signed.statement.get_publication().is_some();
    let round = rounds
        .find(|window| window.iter().all(is_published))
        .unwrap()[3]
        .statement
        .round;
    let excerpt = select_excerpt(&orders, &whole, round).unwrap();
    assert!(
        round > 1_000 && (101..150).contains(&excerpt.len()),
        "{} for round {round}",
        excerpt.len()
    );
    for index in 0..excerpt.len() {
        let mut incomplete = excerpt.clone();
        let expected = MissingCertificate(incomplete.remove(index).statement.round);
        assert_eq!(select_excerpt(&orders, &incomplete, round), Err(expected));
    }
}

#[test]
fn excerpt_after_a_rollback_has_no_gap_back_to_its_source() {
    let (orders, whole) = create_history(0);
    let rollbacks = Vec::from_iter(whole.iter().filter_map(|signed| {
        let (round, source_round) = (
            signed.statement.round,
            signed.statement.get_replacement()?.source_round?,
        );
        (source_round > 0 && source_round + 200 < round && round < 2_000)
            .then_some((source_round, round + 1))
    }));
    assert_ne!(rollbacks, []);
    for (source_round, round) in rollbacks {
        let excerpt = select_excerpt(&orders, &whole, round).unwrap();
        assert!(excerpt.ends_with(&whole[source_round as usize - 1..round as usize]));
    }
}
