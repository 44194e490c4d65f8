//! Round time, extensions and the body window. The duration is 3 s and the recovery window 1 s.

use proofgate_core::{state::*, *};

use crate::{
    assert_matches,
    support::{cluster::*, *},
};

fn apply_tick(cluster: &mut Cluster, tick: Tick) -> u64 {
    cluster.apply_to_round(RoundCommand::Tick(tick));
    cluster.get_round().clock.get_remaining_ms()
}

fn create_disturbed_tick(disturbance: Disturbance) -> Tick {
    Tick {
        disturbance: Some(disturbance),
        ..create_tick(0)
    }
}

/// Returns a closed round with two acceptances, and a submission without a body.
fn close_with_missing_body() -> (Cluster, Submission) {
    let mut cluster = Cluster::start();
    cluster.accept_banks(0..2);
    let submission = cluster.prepare_valid(2);
    cluster.submit(&submission);
    cluster.close();
    (cluster, submission)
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
    assert_eq!(remaining_ms, [2_400, 1_800, 1_200, 1_000, 1_000]);
}

#[test]
fn extensions_add_up_to_one_duration() {
    let mut cluster = Cluster::start();
    cluster.tick(3_000);
    for expected_ms in [1_000, 1_000, 1_000, 0] {
        assert_eq!(
            apply_tick(&mut cluster, create_disturbed_tick(Disturbance::Overload)),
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
                create_disturbed_tick(Disturbance::UnreachableCoordinator)
            ),
            expected_ms
        );
    }
}

#[test]
fn earlier_extension_counts_toward_the_wait_for_an_unreachable_coordinator() {
    let mut cluster = Cluster::start();
    cluster.tick(2_200);
    apply_tick(&mut cluster, create_disturbed_tick(Disturbance::Overload));
    cluster.tick(1_000);
    let tick = create_disturbed_tick(Disturbance::UnreachableCoordinator);
    assert_eq!(apply_tick(&mut cluster, tick), 300);
}

#[test]
fn ticks_alone_end_the_wait_for_a_silent_bank() {
    let (mut cluster, submission) = close_with_missing_body();
    let window_ms = cluster.get_round().clock.get_body_window_ms();
    cluster.tick(4_000);
    assert_eq!(cluster.get_outcome(&submission), None);
    cluster.tick(100);
    cluster.store(&submission);
    assert_eq!(
        cluster.get_refusal(&submission),
        Some(Refusal::BodyMissing { window_ms })
    );
    assert!(cluster.get_round().is_ready_to_seal());
}

#[test]
fn failure_of_the_service_restarts_the_body_window() {
    let failures: [fn(&mut Cluster); 3] = [
        |cluster| cluster.state.begin_term(),
        |cluster| _ = apply_tick(cluster, create_tick(MAX_TICK_MS + 1)),
        |cluster| {
            _ = apply_tick(
                cluster,
                Tick {
                    uploads: UploadCondition::Unavailable,
                    ..create_tick(1)
                },
            )
        },
    ];
    let (mut cluster, submission) = close_with_missing_body();
    cluster.tick(4_000);
    for inject_failure in failures {
        inject_failure(&mut cluster);
        cluster.tick(4_000);
        assert_eq!(cluster.get_outcome(&submission), None);
    }
}

#[test]
fn backlog_and_slow_ticks_delay_the_body_window_by_ten_minutes_at_most() {
    for tick in [
        Tick {
            uploads: UploadCondition::Backlog,
            ..create_tick(MAX_TICK_MS)
        },
        create_tick(MAX_TICK_MS + 1),
    ] {
        let (mut cluster, submission) = close_with_missing_body();
        for _ in 0..1_006 {
            apply_tick(&mut cluster, tick);
        }
        assert_eq!(cluster.get_outcome(&submission), None);
        apply_tick(&mut cluster, tick);
        assert_matches!(
            cluster.get_refusal(&submission),
            Some(Refusal::BodyMissing { .. })
        );
    }
}
