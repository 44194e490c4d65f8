//! What the failure detector concludes when all nodes are slow or busy, and when one is slower than the busy others.

use std::time::Duration;

use crate::{
    check_no_reaction, check_overload, create_overload, resources::Kind, run_scenario, scenario::*,
};

/// Each node takes a copy of two thirds of the bodies, and one ejection would put the coordinators in the ring.
#[test]
fn copies_keep_up_with_the_uploads_on_three_overloaded_nodes() {
    for load_factor in [1.25, 10.0] {
        check_overload(&Scenario {
            ingest_count: 3,
            ..create_overload(LINK, load_factor)
        });
    }
}

#[test]
fn no_node_is_ejected_if_all_links_are_thin() {
    for (ingest_count, mbit_s) in [(3, 6.0), (4, 6.0), (3, 12.0)] {
        let scenario = Scenario {
            ingest_count,
            dimension: 1_400_000,
            bank_count: 8,
            burst: Duration::from_secs(2),
            ..Scenario::create_light()
        };
        let report = run_scenario(&scenario.with_rate(LINK, mbit_s * MBIT));
        assert_eq!(
            (report.coordinator_body_count, report.election_count),
            (0, 0)
        );
    }
}

#[test]
fn slow_site_costs_at_most_two_seconds_more_than_a_lost_one_in_an_overload() {
    let measure_turnaround = |fault| {
        let scenario = Scenario {
            bank_count: 240,
            burst: Duration::from_secs(5),
            fault: Some(fault),
            ..create_overload(LINK, 3.0)
        };
        run_scenario(&scenario).turnaround_s
    };
    let limit_s = measure_turnaround(Fault::SiteLost) + 2.0;
    for share in [0.01, 0.1, 0.3] {
        assert!(measure_turnaround(Fault::SlowSite(LINK, share)) <= limit_s);
    }
}

/// The burst needs every node, so the slower ones must get as much as they can do, and no more.
#[test]
fn overload_uses_the_capacity_of_a_slower_site() {
    for (kinds, ingest_count) in [(&[Kind::Cpu][..], 4), (LINK, 8)] {
        let report = run_scenario(&Scenario {
            ingest_count,
            bank_count: 120 * ingest_count,
            fault: Some(Fault::SlowSite(kinds, 0.7)),
            ..create_overload(kinds, 1.25)
        });
        check_no_reaction(&report);
        let capacity = (3.0 + 0.7) / 4.0;
        assert!(report.efficiency / capacity >= 0.9, "fast nodes are idle");
    }
}

/// An equal share of the bodies exceeds what the coordinators leave of their machines, while the other machines are half idle.
#[test]
fn copies_avoid_the_machines_that_coordinators_keep_busy() {
    let scenario = Scenario {
        ingest_count: 8,
        shares_machines: true,
        coordinator_cpu_share: 0.7,
        dimension: 2_000_000,
        bank_count: 1_200,
        bank_rates: [25.0, 100.0, 100.0, 1_000.0].map(|it| it * MBIT).into(),
        burst: Duration::from_secs(15),
        fault: Some(Fault::SiteLost),
        ..Scenario::create_light()
    };
    let report = run_scenario(&scenario.with_rate(&[Kind::Cpu], 300.0 * MIB));
    check_no_reaction(&report);
    assert!(report.turnaround_s < 2.5, "equal shares take 4.5 s");
}
