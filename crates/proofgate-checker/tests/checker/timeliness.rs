//! Which refusals the outages of a bank excuse. Round 2 opens at 200 and has its deadline at 240.

use proofgate_checker::Check::*;
use proofgate_checker::*;

use crate::fixture::*;

fn record_outage(fixture: &mut Fixture, [start_s, end_s]: [f64; 2], is_header_logged: bool) {
    let outage = BankOutage {
        round: 2,
        bank: 3,
        kind: OutageKind::PacketLoss,
        start_s,
        is_header_logged,
    };
    fixture.record(end_s, EventKind::BankOutage(outage));
}

#[track_caller]
fn assert_refusal_verdict(fixture: &Fixture, is_exempt: bool) {
    if is_exempt {
        fixture.assert_success();
    } else {
        fixture.assert_violations(&[RightRefusalReason, HonestBanksIncluded]);
    }
}

/// Bank 3 is advised to stop training at 228, starts to prove at `proving_start_s`, and is late.
fn create_late_advised_bank(proving_start_s: f64) -> Fixture {
    let mut fixture = create_history_with_refusal("late");
    let advice = Advice {
        round_duration_s: 40.0,
        training_deadline_s: 228.0,
        proving_start_s,
    };
    edit!(fixture, Submission(sent) if (sent.round, sent.bank) == (2, 3) => {
        (sent.advice, sent.scheduled_s) = (Some(advice), 240.2)
    });
    fixture.move_events(213.0, 240.2);
    fixture
}

#[test]
fn an_outage_excuses_a_refusal_only_if_it_can_cost_the_header_or_outlasts_the_deadline() {
    for (interval, is_header_logged, is_exempt) in [
        ([213.1, 239.9], true, false),
        ([213.1, 240.1], true, true),
        ([212.0, 237.0], false, false),
        ([212.0, 239.0], false, true),
        ([190.0, 199.0], false, false),
    ] {
        let mut fixture = create_history_with_refusal("body_missing");
        record_outage(&mut fixture, interval, is_header_logged);
        assert_refusal_verdict(&fixture, is_exempt);
    }
}

#[test]
fn advice_covers_one_outage_of_a_quarter_of_the_round() {
    for (proving_start_s, intervals, is_exempt) in [
        (228.0, &[][..], false),
        (228.0, &[[231.0, 240.9]], false),
        (237.0, &[[227.1, 237.0]], false),
        (228.0, &[[229.0, 239.1]], true),
        (228.0, &[[229.0, 231.0], [236.0, 239.0]], true),
        // The bank's own delay uses up the margin.
        (239.0, &[], true),
        (233.0, &[[234.0, 240.0]], true),
    ] {
        let mut fixture = create_late_advised_bank(proving_start_s);
        for &interval in intervals {
            record_outage(&mut fixture, interval, false);
        }
        assert_refusal_verdict(&fixture, is_exempt);
    }
}

#[test]
fn advice_covers_a_slow_link_and_a_lost_majority() {
    let mut fixture = create_late_advised_bank(228.0);
    let link = LinkTimes {
        header_transit_s: 0.1,
        is_too_slow: true,
    };
    edit!(fixture, Submission(sent) if sent.advice.is_some() => sent.link = Some(link));
    assert_refusal_verdict(&fixture, false);
    fixture.record_fault(FaultAction::Kill, &[0, 1], 220.0, Some(225.0));
    assert_refusal_verdict(&fixture, false);
}

#[test]
fn a_partition_from_banks_excuses_a_refusal_only_at_every_coordinator() {
    for (coordinators, is_exempt) in [(&[0][..], false), (&[0, 1], false), (&[0, 1, 2], true)] {
        let mut fixture = create_history_with_refusal("body_missing");
        fixture.record_fault(FaultAction::BankPartition, coordinators, 212.0, Some(245.0));
        assert_refusal_verdict(&fixture, is_exempt);
    }
}

#[test]
fn a_silent_bank_is_awaited_for_the_body_window() {
    let mut fixture = create_history_with_refusal("body_missing");
    edit!(fixture, Submission(sent) if (sent.round, sent.bank) == (2, 3) => sent.behavior = Behavior::AbandonUpload);
    fixture.assert_violations(&[RightRefusalReason]);
    fixture.move_events(240.5, 243.5);
    fixture.assert_violations(&[RightRefusalReason]);
    fixture.move_events(243.5, 244.0);
    fixture.assert_success();
}
