//! Unusual histories that a correct service can produce.

use proofgate_checker::*;

use crate::fixture::*;

#[test]
fn accepts_every_behavior_an_abort_and_partial_participation() {
    let mut fixture = Fixture::new(&[
        &ALL_BEHAVIORS,
        &HONEST[..2],
        &[],
        &HONEST[..3],
        &ALL_BEHAVIORS,
    ]);
    let report = fixture.assert_success();
    fixture.events.reverse();
    assert_eq!(fixture.assert_success(), report);
}

#[test]
fn accepts_a_stated_aggregate_and_participant_list() {
    let mut fixture = Fixture::new(&[&HONEST]);
    let updates: Vec<_> = (0..4)
        .map(|bank| describe_update(1, bank, 0, None))
        .collect();
    edit!(fixture, Certificate(certificate) if true => {
        certificate.aggregate_hash = Some(hash_aggregate(&sum_updates(&updates)));
        certificate.participants = Some(vec![3, 1, 0, 2]);
        certificate.participant_count = Some(4);
    });
    fixture.assert_success();
}

#[test]
fn accepts_repeated_receipts_and_round_level_refusals() {
    let mut fixture = Fixture::new(&[&HONEST, &HONEST[..2], &HONEST]);
    fixture.record_answer(150.0, 1, 0, "a", create_receipt());
    fixture.record_answer(250.0, 2, 0, "a", create_refusal("round_aborted"));
    fixture.record_answer(350.0, 1, 0, "a", create_refusal("expired"));
    fixture.assert_success();
}

#[test]
fn accepts_results_that_a_survivor_delivers_after_the_majority_died() {
    let mut fixture = Fixture::new(&[&HONEST]);
    fixture.record_fault(FaultAction::Kill, &[0, 1], 140.1, None);
    fixture.move_events(113.25, 160.0);
    fixture.assert_success();
}

#[test]
fn accepts_a_receipt_within_the_clock_skew_of_a_fault() {
    let mut fixture = Fixture::new(&[&HONEST]);
    fixture.record_fault(FaultAction::Pause, &[0, 1], 112.95, Some(130.0));
    fixture.assert_success();
}

#[test]
fn accepts_a_permanent_stall() {
    use FaultAction::*;
    for (action, end_s) in [
        (Kill, None),
        (Partition, None),
        (Degrade, None),
        (Wipe, Some(115.0)),
        (Rollback, Some(115.0)),
    ] {
        let mut fixture = Fixture::new(&[&HONEST, &HONEST]);
        fixture.record_fault(action, &[1, 2], 111.5, end_s);
        fixture.stall_from(111.5);
        let round = &fixture.assert_success().rounds[0];
        assert_eq!(
            (round.outcome, round.unanswered, round.turnaround_s),
            (RoundOutcome::Stalled, 2, None)
        );
        assert_eq!(
            round.receipt_latency_s,
            Latency {
                p50: Some(0.25),
                p99: None,
                max: None
            }
        );
    }
}

#[test]
fn accepts_a_stall_after_a_second_disk_loss_before_the_rejoin() {
    let mut fixture = Fixture::new(&[&HONEST]);
    fixture.record_fault(FaultAction::Wipe, &[0], 120.0, Some(121.0));
    fixture.record_fault(FaultAction::Wipe, &[1], 121.5, Some(122.0));
    fixture.assert_success();
    fixture.stall_from(121.5);
    fixture.assert_success();
}

#[test]
fn accepts_an_announcement_whose_previous_certificate_was_never_read() {
    let mut fixture = Fixture::new(&[&HONEST, &HONEST]);
    fixture.record_fault(FaultAction::Kill, &[0, 1, 2], 201.0, None);
    fixture.stall_from(201.0);
    fixture.remove_events(|time_s, _| (141.0..200.0).contains(&time_s));
    fixture.assert_success();
}

#[test]
fn accepts_either_answer_for_a_bank_that_sends_at_the_deadline_or_in_an_extension() {
    for sent_s in [239.95, 240.2] {
        let mut accepted = Fixture::new(&[&HONEST, &HONEST]);
        accepted.move_events(213.25, 240.5);
        for (mut fixture, expected_count) in
            [(accepted, 4), (create_history_with_refusal("late"), 3)]
        {
            fixture.move_events(213.0, sent_s);
            edit!(fixture, Submission(sent) if (sent.round, sent.bank) == (2, 3) => sent.scheduled_s = sent_s);
            assert_eq!(
                fixture.assert_success().rounds[1].honest_on_time,
                expected_count
            );
        }
    }
}

#[test]
fn recomputes_a_model_despite_a_lost_receipt() {
    let mut fixture = Fixture::new(&[&HONEST]);
    fixture.remove_events(|time_s, _| time_s == 113.25);
    fixture.record_fault(FaultAction::Kill, &[0, 1, 2], 150.0, None);
    assert_eq!(fixture.assert_success().rounds[0].honest_in_aggregate, 4);
    edit!(fixture, Certificate(certificate) if true => certificate.participants = Some(vec![0, 1, 2, 3]));
    assert_eq!(fixture.assert_success().rounds[0].honest_in_aggregate, 4);
}

#[test]
fn accepts_the_documented_answer_to_each_further_behavior() {
    use Behavior::*;
    let mut fixture =
        Fixture::new(&[&[Honest, Honest, Flood, WrongBlinder, WrongMask, OtherInvalid]]);
    assert_eq!(fixture.assert_success().rounds[0].honest_in_aggregate, 3);
    fixture.record_answer(120.0, 1, 3, "a", create_refusal("mask_mismatch"));
    fixture.assert_violations(&[Check::RightRefusalReason]);
}
