//! The measurements and the validity of a run.

use proofgate_checker::*;
use serde_json::json;

use crate::fixture::*;

#[test]
fn measures_a_round() {
    let mut fixture = Fixture::new(&[&ALL_BEHAVIORS]);
    fixture.move_events(110.0, 110.5);
    fixture.move_events(110.25, 112.0);
    for extension_s in [2.0, 0.5] {
        fixture.record(
            140.0,
            EventKind::Extension(Extension {
                round: 1,
                extension_s,
            }),
        );
        fixture.record(
            150.0,
            EventKind::Resources(Resources {
                round: 1,
                service_cpu_s: 1.5,
                service_peak_rss_bytes: 10,
            }),
        );
    }
    let report = fixture.assert_success();
    let expected = json!({
        "round": 1, "outcome": "published", "model_hash": report.rounds[0].model_hash.as_ref().unwrap(),
        "honest_on_time": 4, "honest_in_aggregate": 4, "cheaters_in_aggregate": 0,
        "refusals": {"commitment_conflict": 1, "invalid_proof": 3, "late": 1, "malformed": 1, "model_mismatch": 1,
            "replayed": 1, "update_mismatch": 1},
        "unanswered": 0, "receipt_latency_s": {"p50": 0.25, "p99": 2.0, "max": 2.0},
        "extension_s": 2.0, "deadline_to_publish_s": 1.0, "turnaround_s": 15.0, "close_to_model_s": 15.0,
        "accepted_per_s_peak": 2.0, "service_cpu_s": 3.0, "service_peak_rss_bytes": 10,
        "honest_too_slow": 0,
        "advised_submissions": 0,
        "bank_outages": 0, "bank_bytes_sent": 0, "bank_bytes_received": 0,
    });
    assert_eq!(serde_json::to_value(&report.rounds[0]).unwrap(), expected);
}

#[test]
fn measures_turnaround_until_99_percent_of_all_banks_hold_the_model() {
    let mut fixture = Fixture::new(&[&HONEST]);
    let model_hash = fixture
        .assert_success()
        .rounds
        .remove(0)
        .model_hash
        .unwrap();
    for bank in 0..99 {
        fixture.record(
            150.0 + f64::from(bank),
            EventKind::ModelRead(ModelRead {
                round: 1,
                bank,
                model_hash: model_hash.clone(),
            }),
        );
    }
    for (bank_count, expected_s) in [(4, Some(5.0)), (100, Some(108.0)), (101, None)] {
        edit!(fixture, Run(run) if true => run.bank_count = bank_count);
        assert_eq!(fixture.assert_success().rounds[0].turnaround_s, expected_s);
    }
}

#[test]
fn invalidates_a_run_that_did_not_follow_its_workload() {
    type Doctor = fn(&mut Fixture);
    let cases: [(&str, Doctor); 13] = [
        (
            "has no update",
            |fixture| edit!(fixture, Submission(sent) if sent.bank == 0 => sent.update = None),
        ),
        (
            "index 0 did not happen",
            |fixture| edit!(fixture, Run(run) if true => run.planned_fault_count = 1),
        ),
        (
            "Late did not happen",
            |fixture| edit!(fixture, Run(run) if true => run.planned_behaviors.push(Behavior::Late)),
        ),
        ("expected 2", |fixture| {
            edit!(fixture, Run(run) if true => run.round_count = 2);
            fixture.move_events(1000.0, 150.0);
        }),
        (
            "version 2",
            |fixture| edit!(fixture, Run(run) if true => run.version = 2),
        ),
        ("no run event", |fixture| fixture.events.clear()),
        ("was scanned", |fixture| {
            fixture.remove_events(|_, kind| matches!(kind, EventKind::Scan(_)))
        }),
        ("announcement is not", |fixture| {
            fixture.remove_events(|time_s, _| time_s == 100.0)
        }),
        ("unrecorded submission", |fixture| {
            fixture.remove_events(|time_s, _| time_s == 110.0)
        }),
        (
            "behind schedule",
            |fixture| edit!(fixture, Submission(sent) if sent.bank == 0 => sent.scheduled_s -= 1.5),
        ),
        (
            "only submission",
            |fixture| edit!(fixture, Submission(sent) if sent.bank == 0 => sent.behavior = Behavior::Equivocate),
        ),
        (
            "no update beyond",
            |fixture| edit!(fixture, Submission(sent) if sent.bank == 3 => sent.update = None),
        ),
        ("dimension is 0", |fixture| {
            edit!(fixture, Submission(sent) if sent.bank == 3 => if let Some(Update::Generated(descriptor)) = &mut sent.update {
                descriptor.dimension = 0;
            });
        }),
    ];
    for (expected_text, doctor) in cases {
        let mut fixture = Fixture::new(&[&[
            Behavior::Honest,
            Behavior::Honest,
            Behavior::Honest,
            Behavior::OverNorm,
        ]]);
        doctor(&mut fixture);
        fixture.assert_invalid(expected_text);
    }
}

#[test]
fn blames_the_recorder_for_a_bank_that_started_too_late() {
    let mut fixture = create_history_with_refusal("late");
    fixture.move_events(213.0, 240.1);
    edit!(fixture, Submission(sent) if (sent.round, sent.bank) == (2, 3) => sent.scheduled_s = 239.5);
    fixture.assert_invalid("missed the deadline");
}
