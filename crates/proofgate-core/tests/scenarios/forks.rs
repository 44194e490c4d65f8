//! A leader that gives a replica a history of its own, in which every signature is genuine.

use std::sync::Arc;

use proofgate_core::{
    signer::Record,
    state::{StateError, *},
    *,
};
use proofgate_model::TrainingSettings;

use crate::support::{cluster::*, *};

fn check_snapshot(state: &ClusterState, own: &ClusterState) -> Result<(), StateError> {
    state.check_snapshot(&create_consortium(3), own)
}

fn assert_refused(state: &ClusterState, own: &ClusterState, expected: &str) {
    let error = check_snapshot(state, own).expect_err(expected).to_string();
    assert!(
        error.contains(expected),
        "expected {expected:?}, found {error}"
    );
}

fn fork_cluster(cluster: &Cluster) -> Cluster {
    Cluster {
        state: cluster.state.clone(),
        log: cluster.log.clone(),
    }
}

fn publish_rounds(cluster: &mut Cluster, round_count: usize) {
    for _ in 0..round_count {
        cluster.accept_banks(0..2);
        cluster.publish();
    }
}

fn retain_rounds(cluster: &mut Cluster, retained_rounds: u32) {
    let settings = RoundSettings {
        retained_rounds,
        ..create_settings()
    };
    cluster.operate(Operation::Configure(settings)).unwrap();
}

/// The first snapshot opens the round without a signature, and the second replaces its announcement.
#[test]
fn unsigned_round_does_not_return_to_superseded_orders() {
    let mut cluster = Cluster::configure(&create_consortium(3));
    let mut superseded = fork_cluster(&cluster);
    superseded.offer_keys();
    let settings = RoundSettings {
        min_participants: Some(3),
        ..create_settings()
    };
    cluster.operate(Operation::Configure(settings)).unwrap();
    cluster
        .operate(Operation::Revoke(BankId(3).into()))
        .unwrap();
    let confirmed = cluster.state.clone();
    cluster.offer_keys();
    check_snapshot(&cluster.state, &confirmed).unwrap();

    let mut forged = cluster.state.clone();
    forged.round = superseded.state.round;
    for own in [&confirmed, &cluster.state] {
        assert_refused(&forged, own, "the effect of orders");
    }
    let own = cluster.state.clone();
    cluster.operate(Operation::Pause).unwrap();
    check_snapshot(&cluster.state, &own).unwrap();
    check_snapshot(&cluster.state, &cluster.state).unwrap();
}

#[test]
fn snapshot_restores_no_round_of_the_round_limit() {
    let mut cluster = Cluster::configure(&create_consortium(3));
    let round_limit = Some(2);
    cluster.operate(Operation::Resume { round_limit }).unwrap();
    let mut states = vec![cluster.state.clone()];
    cluster.advance();
    states.push(cluster.state.clone());
    publish_rounds(&mut cluster, 2);
    states.push(cluster.state.clone());
    assert_eq!(cluster.state.round, None);

    let mut forged = fork_cluster(&cluster);
    forged.state.round_limit = Some(1);
    let unopened = forged.state.clone();
    forged.apply(create_key_offer(&unopened, 0));
    assert_eq!(forged.get_round().get_number(), 3);
    for own in &states {
        check_snapshot(&cluster.state, own).unwrap();
        assert_refused(&unopened, own, "round limit");
        assert_refused(&forged.state, own, "round limit");
    }
    cluster.operate(Operation::Resume { round_limit }).unwrap();
    check_snapshot(&cluster.state, &states[2]).unwrap();
}

/// The round would be certified, and then fail its audit.
#[test]
fn bank_that_is_enrolled_during_a_round_stays_out_of_it() {
    let mut cluster = Cluster::start();
    cluster.operate(create_enrollment([BANK_COUNT])).unwrap();
    check_snapshot(&cluster.state, &cluster.state).unwrap();
    let mut forged = cluster.state.clone();
    let banks = &mut Arc::make_mut(&mut forged.roster).banks;
    banks.get_mut(&BankId(BANK_COUNT)).unwrap().first_round = 1;
    assert_refused(&forged, &cluster.state, "roster");
}

/// Ingest nodes delete the proofs of a round once the leader and one more coordinator omit it.
#[test]
fn replica_that_lags_gets_every_retained_round() {
    let mut cluster = Cluster::start();
    let own_states = [
        ClusterState::new(&create_consortium(3)),
        cluster.state.clone(),
    ];
    for (retained_rounds, round_count) in [(2, 3), (4, 1), (4, 2), (3, 1), (1, 1), (3, 1)] {
        retain_rounds(&mut cluster, retained_rounds);
        for _ in 0..round_count {
            publish_rounds(&mut cluster, 1);
            (own_states.iter()).for_each(|own| check_snapshot(&cluster.state, own).unwrap());
        }
        if (retained_rounds, cluster.state.archive.len()) == (4, 4) {
            let mut forged = cluster.state.clone();
            forged.archive.pop_front();
            (own_states.iter()).for_each(|own| assert_refused(&forged, own, "retained rounds"));
        }
    }
}

#[test]
fn earlier_eviction_excuses_no_missing_round() {
    let mut cluster = Cluster::configure(&create_consortium(3));
    cluster.state = evict_in_chain(&cluster.state, CoordinatorId(3));
    cluster.advance();
    let own = cluster.state.clone();
    publish_rounds(&mut cluster, 1);
    check_snapshot(&cluster.state, &own).unwrap();
    cluster.state.archive.clear();
    assert_refused(&cluster.state, &own, "retained rounds");
    // A coordinator with an empty disk cannot tell, and so does not vouch for the deletion of proofs.
    assert_eq!(retention::Retention::from(&cluster.state).proof_rounds, [1]);
}

#[test]
fn new_disk_accepts_a_snapshot_only_without_the_rounds_that_its_restart_lacks() {
    let consortium = create_consortium(3);
    let check = |state: &ClusterState, restart| {
        state.check_snapshot_after(&consortium, &ClusterState::new(&consortium), restart)
    };
    let mut cluster = Cluster::start();
    publish_rounds(&mut cluster, 1);
    let whole = evict_in_chain(&cluster.state, CoordinatorId(3));
    cluster.state.archive.clear();
    let incomplete = evict_in_chain(&cluster.state, CoordinatorId(3));
    check(&whole, None).unwrap();
    check(&incomplete, Some(&incomplete)).unwrap();
    for restart in [None, Some(&whole)] {
        let error = check(&incomplete, restart).unwrap_err();
        assert!(error.to_string().contains("retained rounds"), "{error}");
    }

    cluster.state = incomplete.clone();
    cluster.advance();
    publish_rounds(&mut cluster, 1);
    check(&cluster.state, Some(&incomplete)).unwrap();
    cluster.state.archive.clear();
    let error = check(&cluster.state, Some(&incomplete)).unwrap_err();
    assert!(error.to_string().contains("retained rounds"), "{error}");
}

/// The leader logs an order before the round opens for one replica, and after it for the others.
#[test]
fn announcement_that_no_majority_has_signed_blames_no_bank() {
    let mut signed = Cluster::configure(&create_consortium(3));
    let mut forked = fork_cluster(&signed);
    signed.advance();
    let settings = RoundSettings {
        training: TrainingSettings::from_integer_bounds(COORDINATE_BOUND, 19),
        ..create_settings()
    };
    forked.operate(Operation::Configure(settings)).unwrap();
    forked.offer_keys();
    let submission = signed.prepare_valid(0);
    assert_eq!(signed.submit(&submission), None);
    let refusal = forked.submit(&submission).unwrap();
    assert_eq!(refusal.get_reason(), "wrong_round");

    let mut planted = fork_cluster(&forked);
    planted.advance();
    let refusal = planted.submit(&submission).unwrap();
    assert_eq!(refusal.get_reason(), "malformed");
    let announcement = &mut planted.state.round.as_mut().unwrap().announcement;
    Arc::make_mut(announcement).signatures.clear();
    assert_refused(&planted.state, &forked.state, "participants");
}

/// Verifiers would accept its proof, and the certified round would fail its audit.
#[test]
fn header_that_admission_refuses_is_not_pending() {
    let mut cluster = Cluster::start();
    let submission = cluster.prepare_valid(0);
    cluster.apply(Command::Commit(submission.commitment.clone()));
    let own = cluster.state.clone();
    let plant_header = |submission: &Submission| {
        let mut forged = own.clone();
        let ledger = &mut forged.round.as_mut().unwrap().ledger;
        ledger.insert_header(submission.header.clone());
        forged
    };
    check_snapshot(&plant_header(&submission), &own).unwrap();
    let altered = alter_header(&submission, &derive_key(BankId(0), 0), |header| {
        header.model_hash = Digest::default()
    });
    assert_refused(&plant_header(&altered), &own, "participants");
}

/// The leader has not told a bank that a fourth coordinator has joined, and has one other signature.
#[test]
fn majority_of_a_smaller_committee_announces_no_round() {
    let mut cluster = Cluster::configure(&create_consortium(4));
    cluster.offer_keys();
    cluster.endorse(1);
    cluster.endorse(2);
    let known = CommitteeChain::new(&create_consortium(3));
    assert_eq!(
        known.verify_announcement(&cluster.get_round().announcement),
        Err(SignatureError::WrongCommitteeSize {
            expected: 3,
            found: 6
        })
    );
}

/// The signer has confirmed a revocation, and its coordinator has then lost the log. The leader leaves the order
/// out of the new log, or logs it after the round has opened.
#[test]
fn signer_with_an_empty_disk_signs_no_round_without_a_confirmed_order() {
    let consortium = create_consortium(4);
    let mut confirmed = Cluster::configure(&consortium);
    let mut stale = fork_cluster(&confirmed);
    let revocation = Operation::Revoke(BankId(3).into());
    let command = create_operate_command(&confirmed.state, 1_000, revocation);
    confirmed.apply(command.clone());
    let create = || create_signer(CoordinatorId(3), &consortium, Record::default());
    let mut confirming = create();
    confirming.follow_orders(&confirmed.state).unwrap();
    let record = confirming.get_order_record().cloned();
    let is_signed = |record, state: &ClusterState| {
        let unsynced = create().with_order_record(record).sign_logged(state);
        let Ok(output) = unsynced.sync(|_| Ok::<_, std::convert::Infallible>(()));
        !output.signatures.is_empty()
    };

    stale.offer_keys();
    assert!(is_signed(None, &stale.state));
    assert!(!is_signed(record.clone(), &stale.state));
    stale.apply(command);
    assert_eq!(stale.state.operator_chain, confirmed.state.operator_chain);
    assert!(is_signed(None, &stale.state));
    assert!(!is_signed(record.clone(), &stale.state));
    confirmed.offer_keys();
    assert!(is_signed(record, &confirmed.state));
}
