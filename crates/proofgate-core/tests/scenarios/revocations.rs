//! The revocation of a bank's key, and the version with which nodes follow it.

use proofgate_core::{closing::find_opening_stall, state::*, *};
use proofgate_model::TrainingSettings;

use crate::support::{cluster::*, proofs::ProofKind, *};

fn log_order(cluster: &mut Cluster, operation: Operation) {
    let order = create_order(&cluster.state, cluster.log.len(), operation);
    cluster.apply(Command::from_order(sign_as(OPERATOR, order).into()));
    assert_eq!(cluster.state.operations.last().unwrap().error, None);
}

#[test]
fn revocation_succeeds_although_the_other_sizes_then_overflow_the_modulus() {
    let sizes = [&[1 << 40; 3][..], &[100; 3_500], &[1; 3_500]].concat();
    let mut cluster = Cluster::configure(&create_consortium(3));
    let settings = RoundSettings {
        training: TrainingSettings::from_integer_bounds(32_767, 32_767),
        ..create_settings()
    };
    log_order(&mut cluster, Operation::Configure(settings));
    log_order(
        &mut cluster,
        create_enrollment(BANK_COUNT..sizes.len() as u32),
    );
    let sizes = BankSizes {
        sizes: (0..).map(BankId).zip(sizes).collect(),
        class_floor: 3,
    };
    log_order(&mut cluster, Operation::SetSizes(Some(sizes)));
    for bank in [0, 10].map(BankId) {
        log_order(&mut cluster, Operation::Revoke(bank.into()));
        assert!(!cluster.state.roster.banks.contains_key(&bank));
    }
    cluster.advance();
    let alarm = find_opening_stall(&cluster.state).unwrap().to_string();
    assert!(alarm.contains("operator remove-sizes"), "{alarm}");
    log_order(&mut cluster, Operation::SetSizes(None));
    cluster.advance();
    assert_eq!(cluster.get_round().get_number(), 1);
}

#[test]
fn rotation_refuses_a_stored_submission_and_keeps_an_accepted_one() {
    let mut cluster = Cluster::start();
    let accepted = cluster.process(0, ProofKind::Valid(0));
    let (proof, pending) = cluster.prepare(1, ProofKind::Valid(0));
    cluster.submit(&pending);
    cluster.store(&pending);
    for bank in [0, 1].map(BankId) {
        log_order(
            &mut cluster,
            Operation::RotateKey(bank, get_public_key(&derive_key(bank, 1))),
        );
    }
    cluster.decide(proof, &pending);
    assert_eq!(
        cluster.get_refusal(&pending),
        Some(Refusal::RevokedBank { bank: BankId(1) })
    );
    assert_eq!(cluster.get_refusal(&accepted), None);
    assert_eq!(cluster.get_round().ledger.get_accepted_count(), 1);
}

#[test]
fn version_of_the_exclusions_grows_when_an_eviction_drops_refused_orders() {
    let mut cluster = Cluster::start();
    for _ in 0..5 {
        (cluster.operate(Operation::Revoke(BankId(9_999).into()))).unwrap_err();
    }
    let restarted = evict_in_chain(&cluster.state, CoordinatorId(2));
    assert!(restarted.get_exclusions_version() > cluster.state.get_exclusions_version());
}
