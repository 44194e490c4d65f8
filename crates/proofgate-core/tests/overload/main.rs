//! A deterministic simulation of the deadline burst, on machines with finite links, CPUs and disks.
//!
//! The decisions are the product's: placement, the calls of banks and of holders, the detection of slow nodes, folds
//! and the wait for bodies. What moves bytes and messages is simulated. journal/flow-control.md lists what is left out.

mod admission;
mod banks;
mod detector;
mod folds;
mod leader;
mod limits;
mod link_tests;
mod nodes;
mod partners;
mod resources;
mod scenario;
#[path = "../support/mod.rs"]
mod support;
mod world;

use std::time::Duration;

use rand::{RngExt, SeedableRng, rngs::StdRng};

use crate::{resources::Kind, scenario::*, world::World};

const MIN_EFFICIENCY: f64 = 0.85;
const MAX_SENT_RATIO: f64 = 1.1;
const LOAD_FACTORS: [f64; 3] = [1.25, 3.0, 10.0];

/// Runs `scenario`, and checks that the round is sealed with every live bank.
fn run_scenario(scenario: &Scenario) -> Report {
    let report = World::new(scenario.clone()).run_round();
    println!("{scenario:?}\n{report:?}");
    assert!(
        report.is_sealed && report.false_refusal_count == 0,
        "a live bank is refused"
    );
    assert!(report.max_rival_count <= 1, "a fold has several rivals");
    report
}

/// Checks that the service has not taken the load for a failure.
fn check_no_reaction(report: &Report) {
    assert!(
        report.sent_ratio <= MAX_SENT_RATIO,
        "banks send their bodies again"
    );
    assert_eq!(
        report.coordinator_body_count, 0,
        "coordinators store bodies"
    );
    assert_eq!(report.election_count, 0, "the leader changes");
    assert!(report.alarms.is_empty(), "an alarm is false");
}

fn check_overload(scenario: &Scenario) {
    let report = run_scenario(scenario);
    check_no_reaction(&report);
    assert!(report.efficiency >= MIN_EFFICIENCY, "the throughput falls");
}

/// Returns a burst that arrives `load_factor` times as fast as `kinds` can take it.
fn create_overload(kinds: &[Kind], load_factor: f64) -> Scenario {
    let scenario = Scenario {
        bank_count: 480,
        burst: Duration::from_secs_f64(30.0 / load_factor),
        ..Scenario::create_light()
    };
    scenario.with_rate(kinds, 100.0 * MBIT)
}

fn create_large_model() -> Scenario {
    Scenario {
        dimension: 20_000_000,
        bank_count: 16,
        bank_rates: vec![300.0 * MBIT],
        ..Scenario::create_light()
    }
}

#[test]
fn light_burst_is_sealed_within_a_second_and_is_deterministic() {
    let report = run_scenario(&Scenario::create_light());
    check_no_reaction(&report);
    assert!(report.turnaround_s < 1.0);
    assert_eq!(report, run_scenario(&Scenario::create_light()));
}

#[test]
fn throughput_holds_on_overloaded_links() {
    for factor in LOAD_FACTORS {
        check_overload(&create_overload(LINK, factor));
    }
}

#[test]
fn throughput_holds_on_overloaded_cpus() {
    for factor in LOAD_FACTORS {
        check_overload(&create_overload(&[Kind::Cpu], factor));
    }
}

#[test]
fn throughput_holds_on_overloaded_disks() {
    for factor in LOAD_FACTORS {
        check_overload(&create_overload(&[Kind::Disk], factor));
    }
}

#[test]
fn throughput_holds_on_overloaded_verifiers() {
    for factor in LOAD_FACTORS {
        check_overload(&Scenario {
            verification_time: Duration::from_millis(125),
            ..create_overload(&[], factor)
        });
    }
}

/// The peak of the consortium's round, on eight machines with cloud disks, two of which are lost.
#[test]
fn throughput_holds_on_cloud_disks_with_a_site_lost() {
    let scenario = Scenario {
        ingest_count: 8,
        shares_machines: true,
        dimension: 2_000_000,
        bank_count: 1_600,
        bank_rates: [20.0, 100.0, 100.0, 1_000.0].map(|it| it * MBIT).into(),
        burst: Duration::from_secs(20),
        fault: Some(Fault::SiteLost),
        ..Scenario::create_light()
    };
    check_overload(&scenario.with_rate(&[Kind::Disk], 125.0 * MIB));
}

/// The slowest uploads take 20 s. With all reads in one fold, the p99 is 42 s.
#[test]
fn bodies_of_a_lost_site_delay_few_other_receipts() {
    let scenario = Scenario {
        ingest_count: 12,
        bank_count: 600,
        bank_rates: [25.0, 100.0, 100.0, 1_000.0].map(|it| it * MBIT).into(),
        burst: Duration::from_secs(50),
        fault: Some(Fault::SiteLostInBurst),
        ..create_large_model()
    };
    let report = run_scenario(&scenario.with_rate(LINK, 2_000.0 * MBIT));
    assert!(report.receipt_latencies.compute_percentile_s(99) < 35.0);
    assert!(report.turnaround_s < 16.5);
}

/// As after a change of route. The banks' links are slow, so each node must take about 60 uploads at once.
#[test]
fn delay_that_uploads_do_not_cause_costs_little() {
    let scenario = Scenario {
        bank_count: 600,
        bank_rates: vec![4.0 * MBIT],
        burst: Duration::from_secs(8),
        ..Scenario::create_light()
    };
    let usual_s = run_scenario(&scenario).turnaround_s;
    let unrelated_delay = Duration::from_millis(200);
    let report = run_scenario(&Scenario {
        unrelated_delay,
        ..scenario
    });
    check_no_reaction(&report);
    assert!(report.turnaround_s < usual_s + 5.0);
}

#[test]
fn slow_site_costs_at_most_two_seconds_more_than_a_lost_one() {
    for scenario in [Scenario::create_light(), create_large_model()] {
        let scenario =
            (scenario.with_rate(LINK, 1_000.0 * MBIT)).with_rate(&[Kind::Disk], 250.0 * MIB);
        let measure_turnaround = |fault| {
            let fault = Some(fault);
            run_scenario(&Scenario {
                fault,
                ..scenario.clone()
            })
            .turnaround_s
        };
        let limit_s = measure_turnaround(Fault::SiteLost) + 2.0;
        for kinds in [LINK, &[Kind::Disk]] {
            for share in [0.01, 0.03, 0.1, 0.3, 0.6] {
                let turnaround_s = measure_turnaround(Fault::SlowSite(kinds, share));
                assert!(turnaround_s <= limit_s, "a slow site costs more");
            }
        }
    }
}

#[test]
fn dead_upload_costs_about_16_seconds_at_any_size() {
    for scenario in [Scenario::create_light(), create_large_model()] {
        let report = run_scenario(&Scenario {
            dead_count: 3,
            ..scenario
        });
        assert!(report.turnaround_s < 17.0, "a dead upload delays the round");
        check_no_reaction(&report);
    }
}

/// The peak of the consortium's round, 80 updates per second, with 20,000,000 parameters.
#[test]
fn folds_move_under_a_tenth_of_the_bodies_between_sites_with_few_nodes_or_many() {
    for ingest_count in [8, 48] {
        let scenario = Scenario {
            ingest_count,
            bank_count: 800,
            bank_rates: vec![1_000.0 * MBIT],
            burst: Duration::from_secs(10),
            ..create_large_model()
        };
        let report = run_scenario(&scenario.with_rate(&[Kind::Cpu], 1_600.0 * MIB));
        assert!(report.fold_traffic_ratio < 0.1);
    }
}

fn draw_scenario(seed: u64) -> Scenario {
    let mut rng = StdRng::seed_from_u64(seed);
    let kinds = [LINK, &[Kind::Cpu], &[Kind::Disk]];
    let faults = [
        None,
        Some(Fault::SiteLost),
        Some(Fault::SlowSite(
            kinds[rng.random_range(0..3)],
            rng.random_range(0.01..1.0),
        )),
    ];
    let scenario = Scenario {
        seed,
        ingest_count: [4, 8][rng.random_range(0..2)],
        shares_machines: rng.random(),
        dimension: rng.random_range(100_000..2_000_000),
        bank_count: rng.random_range(10..200),
        dead_count: rng.random_range(0..3),
        bank_rates: Vec::from_iter((0..3).map(|_| 5.0 * MBIT * 2f64.powi(rng.random_range(0..8)))),
        burst: Duration::from_secs(rng.random_range(1..20)),
        fault: faults[rng.random_range(0..3)],
        ..Scenario::create_light()
    };
    scenario.with_rate(
        kinds[rng.random_range(0..3)],
        rng.random_range(50.0..1_000.0) * MBIT,
    )
}

/// `PROOFGATE_OVERLOAD_SEEDS` sets the number of seeds.
#[test]
fn random_bursts_and_faults_refuse_no_live_bank() {
    let seed_count = std::env::var("PROOFGATE_OVERLOAD_SEEDS").map_or(12, |it| it.parse().unwrap());
    for seed in 0..seed_count {
        run_scenario(&draw_scenario(seed));
    }
}
