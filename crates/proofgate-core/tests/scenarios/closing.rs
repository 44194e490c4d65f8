//! The leader's driver: when a round closes. The recovery window is 1 s.

use std::time::Duration;

use proofgate_core::{closing::*, state::*, timeouts::*, *};

use crate::support::{cluster::*, driver::*, *};

const DURATION_MS: u64 = 20_000;

/// Returns a cluster in which round 1 is announced, and lasts `duration_ms`.
pub fn start_cluster(duration_ms: u64) -> Cluster {
    start_cluster_with(RoundSettings {
        duration: Duration::from_millis(duration_ms),
        silence_timeout: Some(MIN_SILENCE_TIMEOUT),
        ..create_settings()
    })
}

pub fn start_cluster_with(settings: RoundSettings) -> Cluster {
    let mut cluster = Cluster::create_empty();
    for operation in list_setup_operations(settings, BANK_COUNT + 1) {
        cluster.operate(operation).unwrap();
    }
    cluster.advance();
    cluster.accept_banks(0..2);
    cluster
}

fn get_coordinator(id: u32) -> Principal {
    CoordinatorId(id).into()
}

/// Returns the time of the deadline entry. `set_health` gets the time before each step.
fn close_round(set_health: impl Fn(&mut TestLeader, u64)) -> (u64, TestLeader) {
    let mut cluster = start_cluster(DURATION_MS);
    let mut leader = TestLeader::new(&cluster);
    let closed_at_ms = leader.run_until(&mut cluster, |leader, cluster| {
        set_health(leader, leader.now.as_millis() as u64);
        cluster.get_round().phase != Phase::Open
    });
    (closed_at_ms, leader)
}

#[test]
fn round_with_early_close_closes_once_its_whole_roster_is_accepted() {
    for early_close in [false, true] {
        let settings = RoundSettings {
            early_close,
            ..create_settings()
        };
        assert_eq!(
            encoding::decode(&encoding::encode(&settings)).ok(),
            Some(settings.clone())
        );
        let mut cluster = start_cluster_with(settings);
        cluster.operate(create_enrollment([9])).unwrap();
        cluster
            .operate(Operation::Revoke(BankId(4).into()))
            .unwrap();
        cluster.accept_banks(2..3);
        let (proof, last) = cluster.prepare(3, crate::support::proofs::ProofKind::Valid(0));
        cluster.submit(&last);
        cluster.store(&last);
        assert_eq!(cluster.get_round().phase, Phase::Open);
        cluster.decide(proof, &last);
        assert_eq!(cluster.get_round().is_complete(), early_close);
        cluster
            .state
            .verify_evidence(&create_consortium(3))
            .unwrap();
        cluster.publish();
        assert_eq!(cluster.state.is_paced_by_banks(), early_close);

        // Bank 9 is on the roster of this round.
        cluster.accept_banks(0..4);
        assert_eq!(cluster.get_round().phase, Phase::Open);
        cluster.request_abort();
        cluster.advance();
        assert!(!cluster.state.is_paced_by_banks());
    }
}

#[test]
fn healthy_round_closes_at_its_deadline_after_one_flush() {
    let (closed_at_ms, leader) = close_round(|_, _| {});
    assert_eq!((closed_at_ms, leader.alarms), (DURATION_MS, Vec::new()));
    assert_eq!(Vec::from_iter(leader.flush_counts.into_values()), [1; 3]);
}

#[test]
fn stuttering_follower_costs_one_recovery_window_at_most_and_raises_an_alarm() {
    let coordinator = get_coordinator(2);
    let close_at_phase = |phase_ms: u64| {
        let (closed_at_ms, leader) = close_round(|leader, now_ms| {
            let (offset_ms, node) = ((now_ms + phase_ms) % 1_500, leader.get_node(coordinator));
            node.silence = Duration::from_millis(if offset_ms < 400 { offset_ms } else { 0 });
            node.is_overloaded = (400..800).contains(&offset_ms);
        });
        assert_eq!(
            leader.alarms[0],
            RoundAlarm::SlowCoordinator { coordinator }
        );
        closed_at_ms - DURATION_MS
    };
    let delays_ms: Vec<_> = (0..1_500).step_by(50).map(close_at_phase).collect();
    assert_eq!(delays_ms.iter().min(), Some(&0));
    assert_eq!(delays_ms.iter().max(), Some(&500));

    let (closed_at_ms, leader) =
        close_round(|leader, _| leader.get_node(coordinator).is_overloaded = true);
    assert_eq!(closed_at_ms - DURATION_MS, 1_000);
    assert_eq!(leader.flush_counts[&coordinator], 2);
}

#[test]
fn coordinator_that_is_known_to_be_down_costs_nothing() {
    for (silence, expected_ms) in [(NODE_LOST_TIMEOUT, 0), (NODE_DOWN_TIMEOUT, 500)] {
        let (closed_at_ms, _) =
            close_round(|leader, _| leader.get_node(get_coordinator(3)).silence = silence);
        assert_eq!(closed_at_ms - DURATION_MS, expected_ms);
    }
}

#[test]
fn coordinator_that_has_long_been_slow_costs_nothing() {
    let coordinator = get_coordinator(3);
    for (slow_ms, expected_ms) in [(8_000, 0), (2_000, 1_000)] {
        let (closed_at_ms, _) = close_round(|leader, now_ms| {
            let node = leader.get_node(coordinator);
            node.is_overloaded = now_ms + slow_ms >= DURATION_MS;
            node.capabilities =
                create_capabilities(detector::Cause::LateAnswers, node.is_overloaded);
        });
        assert_eq!(closed_at_ms - DURATION_MS, expected_ms);
    }
}

#[test]
fn impaired_majority_keeps_the_round_open_until_it_recovers_or_the_limit_is_reached() {
    for (recovery_ms, expected_ms) in [(25_000, 25_800), (u64::MAX, 2 * DURATION_MS)] {
        for is_one_down in [false, true] {
            let (closed_at_ms, leader) = close_round(|leader, now_ms| {
                leader.get_node(get_coordinator(1)).is_overloaded = now_ms < recovery_ms;
                let other = leader.get_node(get_coordinator(2));
                other.is_overloaded = !is_one_down && now_ms < recovery_ms;
                other.silence = NODE_LOST_TIMEOUT * u32::from(is_one_down);
            });
            assert_eq!(closed_at_ms, expected_ms);
            assert_eq!(leader.alarms[0].get_kind(), "deadline_extended");
        }
    }
}

/// Banks that reach no coordinator look like absent ones. The round needs two headers.
#[test]
fn round_without_enough_headers_stays_open_for_one_more_duration_at_most() {
    for (headers_at_ms, expected_ms) in [
        (19_000, DURATION_MS),
        (30_000, 31_000),
        (u64::MAX, 2 * DURATION_MS),
    ] {
        let settings = RoundSettings {
            duration: Duration::from_millis(DURATION_MS),
            ..create_settings()
        };
        let mut cluster = Cluster::create_empty();
        for operation in list_setup_operations(settings, BANK_COUNT) {
            cluster.operate(operation).unwrap();
        }
        cluster.advance();
        let mut submissions = vec![cluster.prepare_valid(0), cluster.prepare_valid(1)];
        let mut leader = TestLeader::new(&cluster);
        let closed_at_ms = leader.run_until(&mut cluster, |leader, cluster| {
            if leader.now.as_millis() as u64 > headers_at_ms {
                submissions
                    .drain(..)
                    .for_each(|it| assert_eq!(cluster.submit(&it), None));
            }
            cluster.get_round().phase != Phase::Open
        });
        assert_eq!(closed_at_ms, expected_ms);
        let alarm = RoundAlarm::HeadersMissing {
            header_count: 0,
            required_count: 2,
        };
        assert_eq!(
            leader.alarms,
            Vec::from_iter((expected_ms > DURATION_MS).then_some(alarm))
        );
    }
}

#[test]
fn distant_coordinators_cause_no_extension() {
    let (closed_at_ms, leader) = close_round(|leader, _| {
        leader.health.timeouts = Timeouts::from_round_trip_ms(350);
        leader.latency = Duration::from_millis(3 * 350);
    });
    assert!(closed_at_ms <= DURATION_MS + 3 * 1_050, "{closed_at_ms}");
    assert_eq!(leader.flush_counts[&get_coordinator(1)], 1);
}

#[test]
fn election_counts_as_round_time_and_leaves_a_recovery_window() {
    for (ticked_ms, expected_ms) in [(15_000, 5_000), (18_500, 1_900)] {
        let mut cluster = start_cluster(DURATION_MS);
        cluster.tick(ticked_ms);
        cluster.state.begin_term();
        let mut leader = TestLeader::new(&cluster);
        leader.driver = RoundDriver::take_over(Duration::ZERO);
        leader.now = Duration::from_millis(900);
        let closed_at_ms = leader.run_until(&mut cluster, |_, cluster| {
            cluster.get_round().phase != Phase::Open
        });
        assert_eq!(closed_at_ms, expected_ms);
    }
}
