//! Doctored histories. Each test names exactly the checks that must fail.

use proofgate_checker::Check::*;
use proofgate_checker::*;

use crate::fixture::*;

#[test]
fn detects_each_accepted_cheater() {
    for behavior in ALL_BEHAVIORS
        .into_iter()
        .filter(|behavior| !behavior.is_acceptable())
    {
        let mut fixture = Fixture::new(&[&HONEST]);
        fixture.run_round(&HONEST, |_| {});
        edit!(fixture, Submission(sent) if (sent.round, sent.bank) == (2, 0) => sent.behavior = behavior);
        fixture.assert_violations(&[OnlyProvenUpdates]);
        assert_eq!(check(&fixture.events).rounds[1].cheaters_in_aggregate, 1);
    }
}

#[test]
fn tests_the_bounds_of_updates_labelled_honest() {
    for cheat in [Cheat::OverNorm, Cheat::OverCoordinate] {
        let update = describe_update(2, 0, 0, Some(cheat));
        let mut fixture = Fixture::new(&[&HONEST]);
        fixture.run_round(&HONEST, |updates| updates[0] = update.clone());
        edit!(fixture, Submission(sent) if (sent.round, sent.bank) == (2, 0) => sent.update = Some(update.clone()));
        fixture.assert_violations(&[OnlyProvenUpdates]);
    }
}

#[test]
fn detects_a_refused_bank_among_the_participants() {
    let mut fixture = Fixture::new(&[&ALL_BEHAVIORS]);
    edit!(fixture, Certificate(certificate) if true => certificate.participants = Some(vec![0, 1, 2, 3, 4, 5]));
    fixture.assert_violations(&[OnlyProvenUpdates, ExactlyOnce]);
}

#[test]
fn detects_an_acceptance_after_the_certificate() {
    let mut fixture = Fixture::new(&[&HONEST]);
    fixture.move_events(110.0, 150.0);
    fixture.move_events(110.25, 150.25);
    fixture.assert_violations(&[OnlyProvenUpdates]);
}

#[test]
fn detects_a_withdrawn_receipt() {
    for reason in ["late", "expired", "round_aborted"] {
        let mut fixture = Fixture::new(&[&HONEST]);
        fixture.record_answer(145.0, 1, 0, "a", create_refusal(reason));
        fixture.assert_violations(&[ReceiptsSurvive, RightRefusalReason]);
    }
}

#[test]
fn detects_a_receipted_bank_missing_from_the_participants() {
    let mut fixture = Fixture::new(&[&HONEST]);
    fixture.run_round(&HONEST, |updates| updates.truncate(3));
    let mut counted = fixture.clone();
    edit!(counted, Certificate(certificate) if certificate.round == 2 => certificate.participant_count = Some(3));
    counted.assert_violations(&[ReceiptsSurvive, ExactlyOnce]);
    edit!(fixture, Certificate(certificate) if certificate.round == 2 => certificate.participants = Some(vec![0, 1, 2]));
    fixture.assert_violations(&[ReceiptsSurvive, ExactlyOnce, HonestBanksIncluded]);
}

#[test]
fn detects_a_wrong_sum_from_the_model_hash_alone() {
    let doctors: [fn(&mut Vec<Update>); 4] = [
        |updates| updates.truncate(3),
        |updates| updates.push(updates[0].clone()),
        |updates| updates[1] = describe_update(2, 1, 1, None),
        |updates| {
            let mut values = updates[2].get_values().unwrap().into_owned();
            values[DIMENSION - 1] += 1;
            updates[2] = Update::Literal(values);
        },
    ];
    for doctor in doctors {
        let mut fixture = Fixture::new(&[&HONEST]);
        fixture.run_round(&HONEST, doctor);
        fixture.run_round(&HONEST, |_| {});
        fixture.assert_violations(&[ExactlyOnce]);
        let rounds: Vec<_> = check(&fixture.events)
            .violations
            .iter()
            .map(|violation| violation.round)
            .collect();
        assert_eq!(rounds, [2]);
    }
}

#[test]
fn detects_a_wrong_aggregate_hash_initial_model_or_participant_list() {
    let original = Fixture::new(&[&HONEST]);
    let mut fixture = original.clone();
    edit!(fixture, Certificate(certificate) if true => certificate.aggregate_hash = Some(hash_aggregate(&[0; DIMENSION])));
    fixture.assert_violations(&[ExactlyOnce]);
    fixture = original.clone();
    edit!(fixture, Certificate(certificate) if true => certificate.participants = Some(vec![0, 1, 2, 3, 3]));
    fixture.assert_violations(&[ExactlyOnce]);
    fixture = original;
    edit!(fixture, Run(run) if true => run.initial_model = InitialModel::Literal(vec![1.0; DIMENSION]));
    fixture.assert_violations(&[ExactlyOnce]);
}

#[test]
fn detects_an_abort_that_changes_the_model() {
    let mut fixture = Fixture::new(&[&HONEST]);
    edit!(fixture, Certificate(certificate) if true => certificate.abort_reason = Some(AbortReason::Operator));
    fixture.record_abort_order(130.0, 1);
    fixture.assert_violations(&[AbortsApplyNothing]);
}

#[test]
fn detects_an_aborted_update_in_the_next_round() {
    let mut fixture = Fixture::new(&[&HONEST[..2]]);
    fixture.run_round(&HONEST, |updates| {
        updates.push(describe_update(1, 0, 0, None))
    });
    fixture.assert_violations(&[ExactlyOnce]);
}

#[test]
fn detects_an_unjustified_abort() {
    let mut fixture = Fixture::new(&[&HONEST]);
    fixture.run_round(&HONEST, Vec::clear);
    fixture.assert_violations(&[AbortsJustified]);
    edit!(fixture, Answer(answer) if answer.round == 2 => answer.outcome = create_refusal("round_aborted"));
    fixture.assert_violations(&[AbortsJustified]);
    edit!(fixture, Certificate(certificate) if certificate.round == 2 => certificate.abort_reason = Some(AbortReason::DataLost));
    fixture.record_fault(FaultAction::Wipe, &[0], 220.0, Some(225.0));
    fixture.assert_violations(&[AbortsJustified]);
}

#[test]
fn detects_a_publication_with_too_few_participants() {
    let mut fixture = Fixture::new(&[&HONEST]);
    edit!(fixture, Announcement(announcement) if true => announcement.parameters.min_participants = 5);
    fixture.assert_violations(&[AbortsJustified]);
}

#[test]
fn detects_a_broken_chain() {
    let original = Fixture::new(&[&HONEST, &HONEST[..2], &HONEST]);
    let mut fixture = original.clone();
    edit!(fixture, Certificate(certificate) if certificate.round == 3 => certificate.previous_hash = "1".into());
    fixture.assert_violations(&[StrictOrder]);
    fixture = original.clone();
    fixture.remove_events(|time_s, _| (200.0..300.0).contains(&time_s));
    fixture.assert_violations(&[StrictOrder, ProgressWithMajority]);
    fixture = original.clone();
    fixture.move_events(241.0, 105.0);
    fixture.assert_violations(&[OnlyProvenUpdates, StrictOrder, ProgressWithMajority]);
    fixture = original;
    edit!(fixture, Announcement(announcement) if announcement.round == 3 => announcement.parameters.model_hash = "00".into());
    fixture.assert_violations(&[ExactlyOnce, StrictOrder]);
}

#[test]
fn detects_a_stale_latest_read() {
    let mut fixture = Fixture::new(&[&HONEST, &HONEST]);
    fixture.record(
        250.0,
        EventKind::LatestRead(LatestRead {
            started_s: 241.02,
            round: 1,
        }),
    );
    fixture.assert_success();
    fixture.record(
        250.0,
        EventKind::LatestRead(LatestRead {
            started_s: 241.1,
            round: 1,
        }),
    );
    fixture.assert_violations(&[StrictOrder]);
}

#[test]
fn detects_readers_that_disagree() {
    let mut original = Fixture::new(&[&HONEST]);
    let doctors: [fn(&mut EventKind) -> Option<()>; 3] = [
        |kind| {
            if let EventKind::ModelRead(read) = kind {
                read.model_hash.pop().map(drop)
            } else {
                None
            }
        },
        |kind| {
            if let EventKind::Certificate(certificate) = kind {
                certificate.hash.pop().map(drop)
            } else {
                None
            }
        },
        |kind| {
            if let EventKind::Announcement(seen) = kind {
                seen.parameters.model_hash.pop().map(drop)
            } else {
                None
            }
        },
    ];
    original.events.extend(original.events.clone());
    original.assert_success();
    for doctor in doctors {
        let mut fixture = original.clone();
        fixture
            .events
            .iter_mut()
            .rev()
            .find_map(|event| doctor(&mut event.kind))
            .unwrap();
        fixture.assert_violations(&[OneHashPerRound]);
    }
}

#[test]
fn detects_a_false_reason_for_each_cheater() {
    let original = Fixture::new(&[&ALL_BEHAVIORS]);
    let cases = [
        (4, "too_many_attempts"),
        (5, "late"),
        (5, "body_missing"),
        (6, "malformed"),
        (7, "replayed"),
        (8, "model_mismatch"),
        (9, "replayed"),
        (9, "commitment_conflict"),
        (10, "invalid_proof"),
        (11, "update_mismatch"),
        (11, "mask_mismatch"),
        (11, "already_accepted"),
        (12, "wrong_round"),
        (12, "unverifiable"),
        (12, ""),
    ];
    for (bank, reason) in cases {
        let mut fixture = original.clone();
        fixture.record_answer(
            146.0,
            1,
            bank,
            if bank == 4 { "b" } else { "a" },
            create_refusal(reason),
        );
        fixture.assert_violations(&[RightRefusalReason]);
    }
}

#[test]
fn detects_an_unverifiable_mask_unless_a_coordinator_was_down() {
    use Behavior::{Honest, OverNorm, WrongMask};
    for (behavior, fault_start_s, is_true) in [
        (WrongMask, 105.0, true),
        (WrongMask, 130.0, false),
        (OverNorm, 105.0, false),
    ] {
        let mut fixture = Fixture::new(&[&[Honest, Honest, Honest, behavior]]);
        edit!(fixture, Answer(answer) if answer.bank == 3 => answer.outcome = create_refusal("unverifiable"));
        fixture.record_fault(FaultAction::Kill, &[0], fault_start_s, Some(135.0));
        if is_true {
            fixture.assert_success();
        } else {
            fixture.assert_violations(&[RightRefusalReason]);
        }
    }
}

#[test]
fn detects_a_missing_body_unless_its_link_was_too_slow() {
    let create_fixture = |is_too_slow| {
        let mut fixture = create_history_with_refusal("body_missing");
        let link = LinkTimes {
            header_transit_s: 0.1,
            is_too_slow,
        };
        edit!(fixture, Submission(sent) if sent.bank == 3 => sent.link = Some(link));
        fixture
    };
    assert_eq!(
        create_fixture(true).assert_success().rounds[1].honest_too_slow,
        1
    );
    create_fixture(false).assert_violations(&[RightRefusalReason, HonestBanksIncluded]);
}

#[test]
fn detects_a_refusal_before_a_receipt() {
    let mut fixture = Fixture::new(&[&ALL_BEHAVIORS]);
    fixture.record_answer(114.1, 1, 4, "a", create_refusal("commitment_conflict"));
    fixture.assert_violations(&[RightRefusalReason]);
}

#[test]
fn detects_an_honest_bank_accused_during_an_outage() {
    let mut fixture = create_history_with_refusal("invalid_proof");
    fixture.record_fault(FaultAction::Kill, &[0, 1], 213.1, Some(230.0));
    fixture.assert_violations(&[RightRefusalReason, HonestBanksIncluded]);
}

#[test]
fn detects_an_unanswered_submission() {
    let mut fixture = Fixture::new(&[&ALL_BEHAVIORS]);
    fixture.remove_events(|_, kind| matches!(kind, EventKind::Answer(answer) if answer.bank == 8));
    fixture.assert_violations(&[EverySubmissionAnswered]);
}

#[test]
fn detects_a_stall_while_a_majority_is_up() {
    let cases: [(&[u32], _); 3] = [(&[], None), (&[0], None), (&[0, 1, 2], Some(150.0))];
    for (coordinators, end_s) in cases {
        let mut fixture = Fixture::new(&[&HONEST]);
        fixture.record_fault(FaultAction::Kill, coordinators, 130.0, end_s);
        fixture.stall_from(130.0);
        fixture.assert_violations(&[EverySubmissionAnswered, ProgressWithMajority]);
    }
}

#[test]
fn detects_too_few_signers() {
    let original = Fixture::new(&[&HONEST]);
    let mut fixture = original.clone();
    edit!(fixture, Answer(answer) if answer.bank == 1 => answer.outcome = Outcome::Accepted { signers: vec![2, 2] });
    fixture.assert_violations(&[MajorityRequired]);
    fixture = original.clone();
    edit!(fixture, Certificate(certificate) if true => certificate.signers.pop());
    fixture.assert_violations(&[MajorityRequired]);
    fixture = original;
    edit!(fixture, Announcement(announcement) if true => announcement.signers.pop());
    fixture.assert_violations(&[MajorityRequired]);
}

#[test]
fn detects_progress_while_a_majority_is_down() {
    for action in [
        FaultAction::Kill,
        FaultAction::Pause,
        FaultAction::Partition,
    ] {
        for (start_s, end_s) in [(110.5, 112.0), (139.0, 150.0)] {
            let mut fixture = Fixture::new(&[&HONEST]);
            fixture.record_fault(action, &[0], start_s, Some(end_s));
            fixture.assert_success();
            fixture.record_fault(action, &[2], 105.0, None);
            fixture.assert_violations(&[MajorityRequired]);
        }
    }
}

#[test]
fn detects_progress_after_a_majority_lost_its_disks() {
    for action in [FaultAction::Wipe, FaultAction::Rollback] {
        let mut fixture = Fixture::new(&[&HONEST, &HONEST]);
        fixture.record_fault(action, &[0, 1], 160.0, Some(165.0));
        fixture.assert_violations(&[MajorityRequired]);
    }
}

#[test]
fn detects_an_excluded_honest_bank() {
    for reason in ["late", "body_missing", "invalid_proof"] {
        let mut fixture = create_history_with_refusal(reason);
        fixture.record_fault(FaultAction::Kill, &[0], 212.0, None);
        fixture.assert_violations(&[RightRefusalReason, HonestBanksIncluded]);
    }
}

#[test]
fn detects_an_exclusion_while_a_majority_is_up_after_earlier_faults() {
    use FaultAction::*;
    let fault_lists: [&[(FaultAction, &[u32], f64)]; 3] = [
        &[(Kill, &[0, 1], 208.0)],
        &[(Kill, &[0], 208.0), (Pause, &[1], 213.0)],
        &[(Wipe, &[0], 120.0), (Wipe, &[1], 125.0)],
    ];
    for faults in fault_lists {
        let mut fixture = create_history_with_refusal("late");
        for &(action, coordinators, start_s) in faults {
            fixture.record_fault(action, coordinators, start_s, Some(start_s + 1.0));
        }
        fixture.assert_violations(&[RightRefusalReason, HonestBanksIncluded]);
    }
}

#[test]
fn detects_two_acceptances_of_an_equivocator() {
    let mut fixture = Fixture::new(&[&HONEST]);
    fixture.run_round(&ALL_BEHAVIORS, |updates| {
        updates.push(describe_update(2, 4, 1, None))
    });
    edit!(fixture, Answer(answer) if answer.id == "b" => answer.outcome = create_receipt());
    fixture.assert_violations(&[OneAcceptancePerBank]);
}

#[test]
fn detects_a_plain_update_on_disk() {
    let mut fixture = Fixture::new(&[&HONEST]);
    let directory = tempfile::tempdir().unwrap();
    let values = describe_update(1, 2, 0, None)
        .get_values()
        .unwrap()
        .into_owned();
    std::fs::write(
        directory.path().join("node.log"),
        format!("DEBUG update={values:?}"),
    )
    .unwrap();
    let scan = Scanner::from_events(&fixture.events)
        .unwrap()
        .scan_paths(&[directory.path().into()])
        .unwrap();
    fixture.record(139.0, EventKind::Scan(scan));
    fixture.assert_violations(&[NoPlainUpdateStored]);
}
