//! Bursts whose folds take far longer than their hedge delays, although nothing has failed.

use std::time::Duration;

use crate::{MAX_SENT_RATIO, create_large_model, run_scenario, scenario::*};

/// Checks that the service has repeated little work, and returns the turnaround in seconds.
fn check_repeated_work(scenario: &Scenario) -> f64 {
    let report = run_scenario(scenario);
    assert_eq!(report.repeated_upload_count, 0, "lateness causes uploads");
    assert_eq!(report.coordinator_body_count, 0, "lateness ejects nodes");
    assert!(report.sent_ratio <= MAX_SENT_RATIO && report.copy_ratio <= 1.1);
    assert!(report.fold_work_ratio <= 1.1, "folds are repeated");
    report.turnaround_s
}

/// As `workloads/thin_coordinator_links.toml`.
#[test]
fn thin_links_of_all_coordinators_repeat_no_work() {
    let scenario = Scenario {
        dimension: 2_000_000,
        burst: Duration::from_secs(3),
        bank_rates: vec![1_000.0 * MBIT],
        coordinator_link_rates: vec![25.0 * MBIT; 4],
        ..Scenario::create_light()
    };
    check_repeated_work(&scenario.with_rate(LINK, 100.0 * MBIT));
}

/// As `workloads/large_sums_on_thin_links.toml`, also with only two slow coordinators and with many banks.
#[test]
fn large_sums_on_thin_links_of_coordinators_repeat_no_work() {
    for (bank_count, slow_count) in [(3, 4), (24, 2), (960, 2)] {
        check_repeated_work(&Scenario {
            bank_count,
            bank_rates: vec![1_000.0 * MBIT],
            burst: Duration::from_secs(1 + u64::from(bank_count) / 30),
            coordinator_link_rates: vec![100.0 * MBIT; slow_count],
            ..create_large_model()
        });
    }
}

/// The consortium's round, whose links carry under half of the burst.
#[test]
fn real_round_on_short_links_repeats_no_work() {
    let scenario = Scenario {
        ingest_count: 8,
        shares_machines: true,
        dimension: 2_000_000,
        bank_count: 3_000,
        bank_rates: [25.0, 100.0, 100.0, 1_000.0].map(|it| it * MBIT).into(),
        burst: Duration::from_secs(30),
        ..Scenario::create_light()
    };
    check_repeated_work(&scenario.with_rate(LINK, 400.0 * MBIT));
}
