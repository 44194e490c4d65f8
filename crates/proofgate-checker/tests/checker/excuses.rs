//! Faults of the product that no injected fault excuses. Round 2 opens at 200 and has its deadline at 240.

use proofgate_checker::Check::*;
use proofgate_checker::FaultAction::*;
use proofgate_checker::*;

use crate::fixture::*;

/// Requires a valid run with exactly the `expected` violations.
#[track_caller]
fn assert_service_fault(fixture: &Fixture, expected: &[Check]) {
    fixture.assert_violations(expected);
    assert_eq!(check(&fixture.events).invalid_reasons, [""; 0]);
}

fn record_failure(fixture: &mut Fixture, time_s: f64, kind: FailureKind) {
    let message = "planted".into();
    fixture.record(time_s, EventKind::Failure(Failure { kind, message }));
}

/// Round 2 is aborted for `reason`, and its banks are told so instead of getting receipts.
fn create_aborted_history(reason: AbortReason) -> Fixture {
    let mut fixture = Fixture::new(&[&HONEST]);
    fixture.run_round(&HONEST, Vec::clear);
    edit!(fixture, Answer(answer) if answer.round == 2 => answer.outcome = create_refusal("round_aborted"));
    edit!(fixture, Certificate(certificate) if certificate.round == 2 => certificate.abort_reason = Some(reason));
    fixture
}

#[test]
fn no_outage_excuses_the_refusal_of_an_on_time_bank() {
    for reason in ["late", "body_missing"] {
        for action in [
            Kill, Pause, Partition, Degrade, Stutter, Throttle, SlowSync, HungDisk, FullDisk,
        ] {
            let mut fixture = create_history_with_refusal(reason);
            fixture.record_fault(action, &[0, 1, 2], 213.1, Some(230.0));
            assert_service_fault(&fixture, &[RightRefusalReason, HonestBanksIncluded]);
        }
        let mut fixture = create_history_with_refusal(reason);
        edit!(fixture, Run(run) if true => run.has_unlisted_outages = true);
        assert_service_fault(&fixture, &[RightRefusalReason, HonestBanksIncluded]);
    }
}

#[test]
fn slow_majority_excuses_no_stall() {
    for action in [Stutter, Throttle, SlowSync, BankPartition] {
        let mut fixture = Fixture::new(&[&HONEST, &HONEST]);
        fixture.record_fault(action, &[0, 1], 130.0, None);
        fixture.stall_from(130.0);
        assert_service_fault(&fixture, &[EverySubmissionAnswered, ProgressWithMajority]);
    }
}

#[test]
fn stall_until_a_minority_heals_is_a_violation() {
    for action in [Kill, CutLink, InboundPartition, HungDisk, FullDisk] {
        let mut fixture = Fixture::new(&[&HONEST]);
        fixture.remove_events(|_, kind| matches!(kind, EventKind::ModelRead(_)));
        fixture.move_events(141.0, 301.0);
        fixture.record_fault(action, &[0], 130.0, Some(300.0));
        assert_service_fault(&fixture, &[ProgressWithMajority]);
        fixture.record_fault(Kill, &[1], 135.0, Some(290.0));
        fixture.assert_success();
    }
}

#[test]
fn round_that_never_opens_is_a_violation() {
    let mut fixture = Fixture::new(&[&HONEST, &HONEST]);
    fixture.remove_events(|time_s, _| (200.0..300.0).contains(&time_s));
    assert_service_fault(&fixture, &[ProgressWithMajority]);
}

#[test]
fn final_outage_excuses_no_earlier_stall_or_missing_answer() {
    let mut fixture = Fixture::new(&[&ALL_BEHAVIORS, &HONEST]);
    fixture.record_fault(Kill, &[0, 1], 300.0, None);
    fixture.assert_success();
    let mut stalled = fixture.clone();
    stalled.stall_from(130.0);
    stalled.assert_violations(&[ProgressWithMajority]);
    fixture.remove_events(|_, kind| matches!(kind, EventKind::Answer(answer) if answer.bank == 8));
    assert_service_fault(&fixture, &[EverySubmissionAnswered]);
}

#[test]
fn only_a_timeout_is_excused_by_an_outage() {
    for (kind, expected) in [
        (FailureKind::NodeExit, NoProgramFailure),
        (FailureKind::ClientError, NoProgramFailure),
        (FailureKind::Timeout, ProgressWithMajority),
    ] {
        let mut fixture = Fixture::new(&[&HONEST]);
        record_failure(&mut fixture, 160.0, kind);
        assert_service_fault(&fixture, &[expected]);
        fixture.record_fault(Kill, &[0, 1], 150.0, None);
        assert_eq!(
            check(&fixture.events).is_success(),
            kind == FailureKind::Timeout
        );
    }
}

#[test]
fn operator_abort_needs_an_earlier_order_for_its_round() {
    let mut fixture = create_aborted_history(AbortReason::Operator);
    fixture.record_abort_order(130.0, 1);
    fixture.record_abort_order(250.0, 2);
    assert_service_fault(&fixture, &[AbortsJustified]);
    fixture.record_abort_order(230.0, 2);
    fixture.assert_success();
}

#[test]
fn abort_for_lost_data_needs_lost_copies_an_absent_bank_and_no_receipt() {
    let create_fixture = |action, behavior| {
        let mut fixture = create_aborted_history(AbortReason::DataLost);
        edit!(fixture, Submission(sent) if (sent.round, sent.bank) == (2, 0) => sent.behavior = behavior);
        let (index, nodes) = (0, vec![Node::Ingest(0), Node::Ingest(1)]);
        fixture.record(
            215.0,
            EventKind::Fault(Fault {
                index,
                action,
                nodes,
            }),
        );
        fixture.record(220.0, EventKind::Recovery(Recovery { index }));
        fixture
    };
    for (action, behavior) in [
        (Kill, Behavior::ExitAfterReceipt),
        (Throttle, Behavior::ExitAfterReceipt),
        (Wipe, Behavior::Honest),
    ] {
        assert_service_fault(&create_fixture(action, behavior), &[AbortsJustified]);
    }
    let mut fixture = create_fixture(Wipe, Behavior::ExitAfterReceipt);
    fixture.assert_success();
    edit!(fixture, Answer(answer) if answer.bank == 1 => answer.outcome = create_receipt());
    assert_service_fault(&fixture, &[ReceiptsSurvive]);
}

#[test]
fn outcome_expires_only_after_the_retained_rounds() {
    for (time_s, is_expired) in [(250.0, false), (350.0, true)] {
        let mut fixture = Fixture::new(&[&HONEST, &HONEST, &HONEST]);
        fixture.record_answer(time_s, 1, 0, "a", create_refusal("expired"));
        if is_expired {
            fixture.assert_success();
        } else {
            assert_service_fault(&fixture, &[ReceiptsSurvive, RightRefusalReason]);
        }
    }
}

#[test]
fn trickled_upload_that_fits_the_window_must_be_accepted() {
    let mut fixture = create_history_with_refusal("body_missing");
    edit!(fixture, Submission(sent) if (sent.round, sent.bank) == (2, 3) => sent.behavior = Behavior::TrickleUpload);
    assert_service_fault(&fixture, &[RightRefusalReason, HonestBanksIncluded]);
}

#[test]
fn bank_that_the_service_made_late_is_a_violation() {
    // Each bank planned to send 1 s before the deadline, and sent 0.2 s after it.
    for (known_deadline_s, wait_s, is_service_fault) in [
        (240.0, 1.2, true),
        (241.2, 0.0, true),
        (240.0, 0.1, false),
        (240.1, 0.0, false),
    ] {
        let mut fixture = create_history_with_refusal("late");
        fixture.move_events(213.0, 240.2);
        edit!(fixture, Submission(sent) if (sent.round, sent.bank) == (2, 3) => {
            sent.scheduled_s = known_deadline_s - 1.0;
            sent.service_delay = Some(ServiceDelay { known_deadline_s, wait_s });
        });
        if is_service_fault {
            assert_service_fault(&fixture, &[RightRefusalReason, HonestBanksIncluded]);
        } else {
            fixture.assert_invalid("missed the deadline");
        }
    }
}

#[test]
fn missing_answers_hide_no_wrong_model() {
    for is_right in [true, false] {
        let mut fixture = Fixture::new(&[&HONEST]);
        fixture.run_round(&ALL_BEHAVIORS, |updates| {
            updates.extend((!is_right).then(|| updates[0].clone()))
        });
        fixture.remove_events(
            |_, kind| matches!(kind, EventKind::Answer(it) if it.round == 2 && it.bank >= 2),
        );
        fixture.record_fault(Kill, &[0, 1, 2], 243.0, None);
        if is_right {
            assert_eq!(fixture.assert_success().rounds[1].honest_in_aggregate, 4);
        } else {
            assert!(
                check(&fixture.events)
                    .violation_counts
                    .contains_key(&ExactlyOnce)
            );
        }
    }
}
