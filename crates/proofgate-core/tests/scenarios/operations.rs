//! The operator's actions.

use std::time::Duration;

use proofgate_core::{state::*, *};
use proofgate_model::{PlanInputs, TrainingSettings};

use crate::{
    assert_matches,
    support::{cluster::*, proofs::*, *},
};

/// Asserts that `operation` fails with an error that contains `expected`, and changes nothing.
#[track_caller]
fn assert_refused(cluster: &mut Cluster, operation: Operation, expected: &str) {
    let mut state = cluster.state.clone();
    let error = cluster.operate(operation).unwrap_err();
    assert!(
        error.contains(expected),
        "expected {expected:?} in {error:?}"
    );
    state.operations = cluster.state.operations.clone();
    assert_eq!(cluster.state, state);
}

fn create_replacement(old: u32, new: u32) -> Operation {
    Operation::ReplaceCoordinator {
        old: CoordinatorId(old),
        new: create_member(new),
    }
}

fn create_revocation(coordinator: u32) -> Operation {
    Operation::Revoke(CoordinatorId(coordinator).into())
}

#[test]
fn rounds_need_a_model_and_a_bank() {
    let mut cluster = Cluster::create_empty();
    let [_, _, load_model, enroll, resume] = list_setup_operations(create_settings(), 1);
    assert_refused(&mut cluster, resume.clone(), "no model");
    cluster.operate(load_model.clone()).unwrap();
    assert_refused(&mut cluster, resume.clone(), "no bank");
    cluster.operate(enroll).unwrap();
    cluster.advance();
    assert!(cluster.state.round.is_none());
    cluster.operate(resume).unwrap();
    assert_refused(&mut cluster, load_model, "before round 1");
}

#[test]
fn the_operator_gets_the_default_optimizer_only_until_an_order_has_set_one() {
    let mut cluster = Cluster::create_empty();
    let training = cluster.state.get_operator_settings().training;
    assert_eq!(
        training,
        TrainingSettings {
            version: None,
            ..TrainingSettings::default()
        }
    );
    cluster
        .operate(Operation::Configure(RoundSettings::create_initial()))
        .unwrap();
    assert_eq!(
        cluster.state.get_operator_settings().training,
        TrainingSettings::UNVERSIONED
    );
}

#[test]
fn default_updates_of_a_large_roster_have_the_documented_bits() {
    for (bank_count, expected_bits) in [
        (256, 24),
        (257, 22),
        (1_000, 22),
        (3_000, 22),
        (10_000, 24),
        (20_000, 25),
    ] {
        let inputs = PlanInputs {
            bank_count,
            ..PlanInputs::new(2_000_000)
        };
        let plan = TrainingSettings::default().resolve_round(&inputs).unwrap();
        let parameters = derive_parameters(&plan, bank_count, 4).unwrap();
        assert_eq!(
            parameters.get_masked_update_len() * 8 / 2_000_000,
            expected_bits,
            "{bank_count} banks"
        );
    }
}

#[test]
fn invalid_settings_are_refused() {
    let mut cluster = Cluster::start();
    let training = TrainingSettings {
        learning_rate: Some(f64::NAN),
        ..TrainingSettings::default()
    };
    for (settings, expected) in [
        (
            RoundSettings {
                duration: Duration::MAX,
                ..create_settings()
            },
            "duration",
        ),
        (
            RoundSettings {
                recovery_window: Duration::ZERO,
                ..create_settings()
            },
            "recovery_window",
        ),
        (
            RoundSettings {
                min_participants: Some(0),
                ..create_settings()
            },
            "min_participants",
        ),
        (
            RoundSettings {
                verdict_quorum: 0,
                ..create_settings()
            },
            "verdict_quorum",
        ),
        (
            RoundSettings {
                retained_rounds: 0,
                ..create_settings()
            },
            "retained_rounds",
        ),
        (
            RoundSettings {
                training,
                ..create_settings()
            },
            "learning_rate",
        ),
    ] {
        // Every replica decodes the entry before it can refuse the settings.
        let logged = encoding::decode(&encoding::encode(&Operation::Configure(settings))).unwrap();
        assert_refused(&mut cluster, logged, expected);
    }
}

#[test]
fn sum_of_all_banks_must_fit_the_modulus() {
    let create_configuration = |bound| {
        Operation::Configure(RoundSettings {
            training: TrainingSettings::from_integer_bounds(bound, 40_000),
            ..create_settings()
        })
    };
    let mut cluster = Cluster::start();
    // 32,769 x 32,767 = 2^30 - 1, the largest sum that can be represented.
    cluster.operate(create_configuration(32_767)).unwrap();
    cluster.operate(create_enrollment(0..32_769)).unwrap();
    assert_refused(
        &mut cluster,
        create_enrollment([32_769]),
        "can be summed for at most 32769",
    );
    cluster.operate(create_configuration(32_766)).unwrap();
    cluster.operate(create_enrollment([32_769])).unwrap();
    assert_refused(
        &mut cluster,
        create_configuration(32_767),
        "can be summed for at most 32769",
    );
}

#[test]
fn settings_and_enrollments_apply_from_the_next_round() {
    let mut cluster = Cluster::start();
    cluster
        .operate(Operation::Configure(RoundSettings {
            min_participants: Some(3),
            ..create_settings()
        }))
        .unwrap();
    cluster.operate(create_enrollment([4])).unwrap();
    assert_matches!(
        cluster.submit(&cluster.prepare_valid(4)),
        Some(Refusal::UnknownBank { round: 1, .. })
    );
    cluster.accept_banks(0..2);
    cluster.publish();
    let announcement = &cluster.get_round().announcement.statement;
    assert_eq!(
        (announcement.min_participants, announcement.bank_count),
        (3, 5)
    );
    assert_eq!(cluster.submit(&cluster.prepare_valid(4)), None);
}

#[test]
fn enrollment_is_all_or_nothing() {
    let mut cluster = Cluster::start();
    let get_key = |bank| get_public_key(&derive_key(BankId(bank), 0));
    for (bank, key, expected) in [
        (0, get_key(9), "another key"),
        (9, get_key(0), "in use"),
        (9, get_key(8), "in use"),
        (9, PublicKey::default(), "not a valid"),
    ] {
        assert_refused(
            &mut cluster,
            Operation::Enroll(vec![(BankId(8), get_key(8)), (BankId(bank), key)]),
            expected,
        );
    }
}

#[test]
fn revocation_refuses_pending_submissions_and_keeps_receipts() {
    let mut cluster = Cluster::start();
    let accepted = cluster.accept_banks(0..2).remove(0);
    let ((proof, pending), unsent) = (
        cluster.prepare(2, ProofKind::Valid(0)),
        cluster.prepare_valid(3),
    );
    cluster.submit(&pending);
    for bank in [0, 2, 3] {
        cluster
            .operate(Operation::Revoke(BankId(bank).into()))
            .unwrap();
    }
    cluster.decide(proof, &pending);
    assert_eq!(
        cluster.get_refusal(&pending),
        Some(Refusal::RevokedBank { bank: BankId(2) })
    );
    assert_eq!(
        cluster.submit(&unsent),
        Some(Refusal::RevokedBank { bank: BankId(3) })
    );
    assert_refused(&mut cluster, create_enrollment([3]), "revoked");
    cluster.publish();
    assert_eq!(cluster.get_receipt(&accepted).get_round(), 1);
    assert_eq!(
        cluster
            .get_certificate(1)
            .get_publication()
            .unwrap()
            .participant_count,
        2
    );
}

#[test]
fn rotation_replaces_the_key_at_once_and_keeps_logged_headers() {
    let mut cluster = Cluster::start();
    let ((logged_proof, logged), (proof, unsent)) = (
        cluster.prepare(0, ProofKind::Valid(0)),
        cluster.prepare(1, ProofKind::Valid(0)),
    );
    cluster.submit(&logged);
    let create_rotation = |bank, count| {
        Operation::RotateKey(
            BankId(bank),
            get_public_key(&derive_key(BankId(bank), count)),
        )
    };
    for bank in 0..2 {
        cluster.operate(create_rotation(bank, 1)).unwrap();
    }
    assert_eq!(
        cluster.submit(&unsent),
        Some(Refusal::RevokedBank { bank: BankId(1) })
    );
    assert_eq!(cluster.submit(&proof.sign(&derive_key(BankId(1), 1))), None);
    cluster.decide(logged_proof, &logged);
    assert!(
        cluster
            .get_round()
            .ledger
            .find_accepted(BankId(0))
            .is_some()
    );
    assert_refused(&mut cluster, create_rotation(0, 0), "revoked");
    assert_refused(&mut cluster, create_rotation(9, 1), "not enrolled");
}

#[test]
fn header_needs_the_key_of_its_commitment() {
    let mut cluster = Cluster::start();
    let (proof, submission) = cluster.prepare(0, ProofKind::Valid(0));
    cluster.apply(Command::Commit(submission.commitment));
    let key = derive_key(BankId(0), 1);
    let rotation = Operation::RotateKey(BankId(0), get_public_key(&key));
    cluster.operate(rotation).unwrap();
    let rotated = proof.sign(&key);
    cluster.submit(&rotated);
    assert_matches!(
        cluster.get_refusal(&rotated),
        Some(Refusal::Malformed { .. })
    );
}

#[test]
fn revoked_node_is_no_holder_even_after_a_delayed_report() {
    let mut cluster = Cluster::start();
    let submission = cluster.prepare_valid(0);
    cluster.submit(&submission);
    cluster.store(&submission);
    for node in [1, 2] {
        cluster
            .operate(Operation::Revoke(get_ingest(node)))
            .unwrap();
    }
    cluster.store(&submission);
    cluster.close();
    let window_ms = cluster.get_round().clock.get_body_window_ms();
    driver::TestLeader::new(&cluster).run_for(&mut cluster, window_ms + 500);
    assert_matches!(
        cluster.get_refusal(&submission),
        Some(Refusal::BodyMissing { .. })
    );
}

#[test]
fn revoked_operator_is_refused() {
    let mut cluster = Cluster::start();
    assert_refused(&mut cluster, Operation::Revoke(OPERATOR), "itself");
    let second = create_operator_key(2);
    cluster.operate(Operation::AddOperator(second)).unwrap();
    let order = create_order(&cluster.state, usize::MAX, Operation::Revoke(OPERATOR));
    cluster.apply(Command::Operate(
        sign_as(second.get_principal(), order).into(),
    ));
    assert_refused(&mut cluster, Operation::Pause, "is revoked");
}

#[test]
fn only_nodes_are_drained() {
    let mut cluster = Cluster::start();
    assert_refused(
        &mut cluster,
        Operation::Drain(BankId(0).into()),
        "not a node",
    );
    for (operation, expected) in [
        (Operation::Drain(get_ingest(1)), true),
        (Operation::Undrain(get_ingest(1)), false),
    ] {
        cluster.operate(operation).unwrap();
        assert_eq!(
            cluster
                .state
                .roster
                .exclusions
                .drained_nodes
                .contains(&get_ingest(1)),
            expected
        );
    }
}

#[test]
fn pause_and_round_limit_let_the_current_round_end() {
    let mut cluster = Cluster::start();
    for (operation, round_count) in [
        (Operation::Pause, 1),
        (
            Operation::Resume {
                round_limit: Some(2),
            },
            2,
        ),
    ] {
        cluster.operate(operation).unwrap();
        for _ in 0..round_count {
            cluster.advance();
            cluster.close();
            cluster.advance();
        }
        assert!(cluster.state.round.is_none());
    }
    assert_eq!(cluster.state.certificates.len(), 3);
}

#[test]
fn abort_names_the_current_round_and_a_bounded_reason() {
    let mut cluster = Cluster::start();
    assert_refused(
        &mut cluster,
        Operation::Abort {
            round: 2,
            reason: String::new(),
        },
        "not in progress",
    );
    assert_refused(
        &mut cluster,
        Operation::Abort {
            round: 1,
            reason: "x".repeat(1_001),
        },
        "1001 bytes",
    );
}

#[test]
fn replacement_takes_effect_after_the_round_with_new_subset_keys() {
    let mut cluster = Cluster::start();
    assert_refused(
        &mut cluster,
        create_replacement(9, 4),
        "not in the committee",
    );
    assert_refused(&mut cluster, create_replacement(1, 2), "already used");
    cluster.operate(create_replacement(1, 4)).unwrap();
    assert_refused(&mut cluster, create_replacement(2, 5), "being replaced");
    cluster.apply(create_ready_report(&cluster.state, CoordinatorId(4)));
    let first = cluster.accept_banks(0..2).remove(0);
    cluster.publish();
    let second = cluster.accept_banks(0..2).remove(0);
    assert!(
        cluster
            .get_round()
            .subset_keys
            .iter()
            .all(|key| key.statement.committee_version == 1)
    );
    assert_refused(&mut cluster, create_replacement(2, 1), "already used");

    let mut committees = CommitteeChain::new(&create_consortium(3));
    assert_eq!(
        cluster.get_receipt(&second).verify(&committees),
        Err(SignatureError::UnknownSigner(CoordinatorId(4)))
    );
    committees
        .extend(cluster.state.committees.get_changes_after(0)[0].clone())
        .unwrap();
    for submission in [first, second] {
        cluster
            .get_receipt(&submission)
            .verify(&committees)
            .unwrap();
    }
}

#[test]
fn revocations_leave_a_majority_of_the_current_and_of_the_next_committee() {
    let mut cluster = Cluster::start();
    cluster.operate(create_revocation(1)).unwrap();
    assert_refused(&mut cluster, create_revocation(2), "no majority");
    cluster.operate(create_replacement(2, 4)).unwrap();
    assert_refused(&mut cluster, create_revocation(3), "no majority");
    cluster.apply(create_ready_report(&cluster.state, CoordinatorId(4)));
    cluster.close();
    cluster.endorse(2);
    cluster.endorse(3);
    assert!(cluster.state.next_committee.is_some());
    assert_refused(&mut cluster, create_revocation(4), "no majority");
}

#[test]
fn committee_grows_to_7_and_each_newcomer_is_awaited() {
    let mut cluster = Cluster::start();
    for id in 4..=7 {
        let count_members = |cluster: &Cluster| cluster.get_round().committee.members.len() as u32;
        cluster
            .operate(Operation::AddCoordinator(create_member(id)))
            .unwrap();
        for reporter in [1, id] {
            assert_eq!(count_members(&cluster), id - 1);
            cluster.apply(create_ready_report(&cluster.state, CoordinatorId(reporter)));
            cluster.close();
            cluster.advance();
        }
        assert_eq!(count_members(&cluster), id);
    }
    assert_refused(
        &mut cluster,
        Operation::AddCoordinator(create_member(8)),
        "3 to 7",
    );
}

#[test]
fn leaver_is_revoked_only_once_it_has_no_vote() {
    let mut cluster = Cluster::start();
    cluster.operate(create_replacement(1, 4)).unwrap();
    cluster.apply(create_ready_report(&cluster.state, CoordinatorId(4)));
    cluster.close();
    cluster.advance();
    for (voters, is_revoked) in [(1..=4, false), (2..=4, true)] {
        cluster
            .state
            .retire_leavers(&voters.map(CoordinatorId).collect());
        assert_eq!(
            cluster.state.roster.is_revoked(CoordinatorId(1).into()),
            is_revoked
        );
    }
}
