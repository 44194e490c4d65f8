//! Round time, extensions and cadence. The duration is 3 s and the recovery window 1 s.

use proofgate_core::state::*;

use crate::support::{cluster::*, *};

fn apply_tick(cluster: &mut Cluster, tick: Tick) -> u64 {
    cluster.apply_to_round(RoundCommand::Tick(tick));
    cluster.get_round().clock.get_remaining_ms()
}

fn create_extending_tick(cause: ExtensionCause) -> Tick {
    Tick {
        extension_cause: Some(cause),
        ..create_tick(0)
    }
}

#[test]
fn time_starts_when_a_majority_has_signed_the_announcement() {
    let mut cluster = Cluster::start();
    cluster.close();
    cluster.endorse(1);
    cluster.endorse(2);
    for (coordinator, expected_ms) in [(1, 3_000), (2, 2_900)] {
        cluster.endorse(coordinator);
        assert_eq!(apply_tick(&mut cluster, create_tick(100)), expected_ms);
    }
}

#[test]
fn deadline_is_ignored_while_time_remains() {
    let mut cluster = Cluster::start();
    cluster.tick(2_900);
    assert_eq!(apply_tick(&mut cluster, create_tick(99)), 1);
    cluster.apply_to_round(RoundCommand::Deadline);
    assert_eq!(apply_tick(&mut cluster, create_tick(500)), 0);
    cluster.state.begin_term();
    cluster.apply_to_round(RoundCommand::Deadline);
    assert_eq!(
        (
            cluster.get_round().phase,
            cluster.get_round().clock.get_remaining_ms()
        ),
        (Phase::Open, 1_000)
    );
}

#[test]
fn tick_is_capped_and_a_gap_leaves_a_recovery_window() {
    let mut cluster = Cluster::start();
    let remaining_ms = [(); 5].map(|()| apply_tick(&mut cluster, create_tick(u64::MAX)));
    assert_eq!(remaining_ms, [2_000, 1_000, 1_000, 1_000, 1_000]);
}

#[test]
fn extensions_add_up_to_one_duration() {
    let mut cluster = Cluster::start();
    cluster.tick(3_000);
    for expected_ms in [1_000, 1_000, 1_000, 0] {
        assert_eq!(
            apply_tick(
                &mut cluster,
                create_extending_tick(ExtensionCause::Overload)
            ),
            expected_ms
        );
        cluster.tick(1_000);
    }
    assert_eq!(cluster.get_round().clock.get_extension_ms(), 3_000);
}

#[test]
fn unreachable_coordinator_extends_a_round_once() {
    let mut cluster = Cluster::start();
    for expected_ms in [500, 0] {
        cluster.tick(3_000);
        assert_eq!(
            apply_tick(
                &mut cluster,
                create_extending_tick(ExtensionCause::UnreachableCoordinator)
            ),
            expected_ms
        );
    }
}

#[test]
fn earlier_extension_counts_toward_the_wait_for_an_unreachable_coordinator() {
    let mut cluster = Cluster::start();
    cluster.tick(2_200);
    apply_tick(
        &mut cluster,
        create_extending_tick(ExtensionCause::Overload),
    );
    cluster.tick(1_000);
    let tick = create_extending_tick(ExtensionCause::UnreachableCoordinator);
    assert_eq!(apply_tick(&mut cluster, tick), 300);
}

#[test]
fn slow_coordinator_costs_one_recovery_window_at_most() {
    let mut cluster = Cluster::start();
    for expected_ms in [500, 500, 0] {
        cluster.tick(3_000);
        let tick = create_extending_tick(ExtensionCause::SlowCoordinator);
        assert_eq!(apply_tick(&mut cluster, tick), expected_ms);
    }
}

#[test]
fn cap_on_a_tick_follows_the_round_trip_up_to_a_limit() {
    for (round_trip_ms, expected_ms) in [(0, 1_000), (100, 1_600), (u32::MAX, 4_000)] {
        let mut cluster = crate::closing::start_cluster(10_000);
        let tick = Tick {
            round_trip_ms,
            ..create_tick(u64::MAX)
        };
        assert_eq!(10_000 - apply_tick(&mut cluster, tick), expected_ms);
    }
}

#[test]
fn overrun_shortens_the_next_round_by_a_tenth_at_most_unless_rounds_were_paused() {
    for (overrun_ms, is_paused, expected_ms) in
        [(200, false, 2_800), (900, false, 2_700), (200, true, 3_000)]
    {
        let mut cluster = Cluster::start();
        cluster.accept_banks(0..2);
        cluster.close();
        cluster.tick(overrun_ms);
        if is_paused {
            cluster.operate(Operation::Pause).unwrap();
        }
        cluster.publish();
        let resume = Operation::Resume { round_limit: None };
        cluster.operate(resume).unwrap();
        let round = cluster.get_round();
        assert_eq!(
            (round.get_number(), round.clock.get_remaining_ms()),
            (2, expected_ms)
        );
    }
}

#[test]
fn fast_clock_names_the_leader_that_logged_the_ticks() {
    use std::time::Duration;
    let (mut cluster, mut check) = (
        Cluster::start(),
        proofgate_core::closing::ClockCheck::default(),
    );
    let timeouts = proofgate_core::timeouts::Timeouts::from_round_trip_ms(0);
    let create_totals = |totals_ms: [u64; 2]| {
        let ids = [1, 2].map(proofgate_core::CoordinatorId);
        ids.into_iter()
            .zip(totals_ms.map(Duration::from_millis))
            .collect()
    };
    let mut check_at = |cluster: &Cluster, totals_ms, now_ms| {
        let now = Duration::from_millis(now_ms);
        check.check_state(
            &cluster.state,
            create_totals(totals_ms),
            timeouts,
            (now, now),
        )
    };
    assert_eq!(check_at(&cluster, [60_000, 0], 0), None);
    // Coordinator 2 leads only between the two samples.
    cluster.tick(2_900);
    let leaders = check_at(&cluster, [60_100, 2_800], 200).unwrap().leaders;
    assert_eq!(Vec::from_iter(leaders.keys().map(|id| id.0)), [2]);
}

/// At the first sample, a tick of 1 s has been committing for 1 s. So an honest leader logs 5 s within the next 3 s.
#[test]
fn slow_commits_are_no_fast_clock() {
    use std::time::Duration;
    let timeouts = proofgate_core::timeouts::Timeouts::from_round_trip_ms(0);
    for (tick_count, is_fast) in [(5, false), (6, true)] {
        let mut cluster = crate::closing::start_cluster(10_000);
        let mut check = proofgate_core::closing::ClockCheck::default();
        let mut check_at = |cluster: &Cluster, now| {
            check.check_state(&cluster.state, Default::default(), timeouts, (now, now))
        };
        assert_eq!(check_at(&cluster, Duration::ZERO), None);
        for _ in 0..tick_count {
            apply_tick(&mut cluster, create_tick(1_000));
        }
        assert_eq!(
            check_at(&cluster, Duration::from_secs(3)).is_some(),
            is_fast
        );
    }
}

/// Slow commits allow ticks of 4 s. Two of those count time before the first sample.
#[test]
fn ticks_of_a_disk_that_has_recovered_are_no_fast_clock() {
    use std::time::Duration;
    let mut cluster = crate::closing::start_cluster(60_000);
    let mut check = proofgate_core::closing::ClockCheck::default();
    let mut check_at = |cluster: &Cluster, round_trip_ms, now_s| {
        let timeouts = proofgate_core::timeouts::Timeouts::from_round_trip_ms(round_trip_ms);
        let now = Duration::from_secs(now_s);
        check.check_state(&cluster.state, Default::default(), timeouts, (now, now))
    };
    assert_eq!(check_at(&cluster, 500, 0), None);
    for elapsed_ms in [4_000, 4_000, 3_000] {
        let tick = Tick {
            round_trip_ms: 500,
            ..create_tick(elapsed_ms)
        };
        apply_tick(&mut cluster, tick);
    }
    assert_eq!(check_at(&cluster, 0, 3), None);
    (0..6).for_each(|_| _ = apply_tick(&mut cluster, create_tick(1_000)));
    assert!(check_at(&cluster, 0, 6).is_some());
}

#[test]
fn pacer_delays_only_rounds_that_are_too_short_without_an_order() {
    use proofgate_core::closing::{MAX_ROUND_BURST, RoundPacer};

    let mut announcement = Cluster::start().get_round().announcement.statement.clone();
    announcement.duration_ms = 1_000;
    let (mut pacer, mut now) = (RoundPacer::default(), std::time::Duration::ZERO);
    let mut count_admitted = |attempt_count: u32, interval_ms: u64, has_order: bool| {
        if has_order {
            announcement.operator_chain = Some(compute_hash(&announcement.round));
        }
        let admit_round = |_: &u32| {
            now += std::time::Duration::from_millis(interval_ms);
            let is_admitted = pacer.admit_round(&announcement, now);
            // Every further statement of the round gets the same answer.
            assert_eq!(pacer.admit_round(&announcement, now), is_admitted);
            announcement.round += u64::from(is_admitted);
            is_admitted
        };
        (0..attempt_count).filter(admit_round).count() as u32
    };
    assert_eq!(count_admitted(1_000, 900, false), 1_000);
    assert_eq!(count_admitted(1_000, 0, false), MAX_ROUND_BURST - 1);
    assert_eq!(count_admitted(800, 125, false), 200);
    assert_eq!(count_admitted(1_000, 0, true), MAX_ROUND_BURST);
}
