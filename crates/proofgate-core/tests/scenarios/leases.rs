//! The leader's driver: the wait for a body with default settings, in a round of 10 minutes whose body window is about 60 s.

use proofgate_core::{closing::*, state::*, *};

use crate::support::{cluster::*, driver::*, *};

const DEADLINE_MS: u64 = 60_000;
const DIMENSION: u64 = 500_000;
const MIN_UPLOAD_RATE: u32 = 20_000;
const UPLOAD_LIMIT_MS: u64 = 150_000;
/// 15 s, and 1 s to reconnect at a round trip of 0.
const SILENCE_LIMIT_MS: u64 = 16_000;

/// Returns the time from the deadline to the refusal of a body, or `None` if all of it arrives. `get_share` returns
/// the share of the body that has arrived at a time relative to the deadline, in milliseconds.
fn run_upload(get_share: impl Fn(i64) -> f64) -> Option<u64> {
    let mut cluster = Cluster::create_empty();
    let settings = RoundSettings {
        duration: RoundSettings::default().duration,
        min_participants: Some(1),
        min_upload_rate: MIN_UPLOAD_RATE,
        ..create_settings()
    };
    for mut operation in list_setup_operations(settings, BANK_COUNT) {
        if let Operation::LoadModel { dimension, .. } = &mut operation {
            *dimension = DIMENSION;
        }
        cluster.operate(operation).unwrap();
    }
    cluster.advance();
    let submission = create_unproven_submission(cluster.get_round(), BankId(2));
    let body_length = Body::get_length(&cluster.get_round().to_context().parameters);
    let window_ms = cluster.get_round().clock.get_body_window_ms();
    assert!((55_000..65_000).contains(&window_ms), "{window_ms} ms");
    cluster.submit(&submission);
    cluster.tick(cluster.get_round().clock.get_remaining_ms() - DEADLINE_MS);
    let mut leader = TestLeader::new(&cluster);
    leader.health.nodes[0].bank_polls.push(BankPoll {
        submission: get_id(&submission),
        round_trip_ms: Some(0),
        age_ms: u32::MAX,
    });
    let mut last_byte = (0, 0);
    let end_ms = leader.run_until(&mut cluster, |leader, cluster| {
        let now_ms = leader.now.as_millis() as u64;
        let share = get_share(now_ms as i64 - DEADLINE_MS as i64);
        let received_bytes = (share * body_length as f64) as u64;
        if received_bytes != last_byte.0 {
            last_byte = (received_bytes, now_ms);
        }
        leader.get_node(get_ingest(1)).uploads = vec![UploadProgress {
            submission: get_id(&submission),
            received_bytes,
            is_blocked: false,
            idle_ms: (now_ms - last_byte.1) as u32,
        }];
        share >= 1.0 || cluster.get_outcome(&submission).is_some()
    });
    assert_eq!(leader.alarms, []);
    cluster
        .get_outcome(&submission)
        .map(|_| end_ms - DEADLINE_MS)
}

/// Returns the share of an upload that starts 50 s before the deadline and takes `duration_ms`.
fn compute_share(time_ms: i64, duration_ms: u64) -> f64 {
    (time_ms + 50_000).max(0) as f64 / duration_ms as f64
}

#[test]
fn dead_upload_is_awaited_for_its_silence_limit_and_five_seconds_at_least() {
    for (death_ms, expected_ms) in [
        (-40_000, 5_000),
        (-5_000, SILENCE_LIMIT_MS - 5_000),
        (0, SILENCE_LIMIT_MS),
        (10_000, SILENCE_LIMIT_MS + 10_000),
    ] {
        let waited_ms = run_upload(|time_ms| compute_share(time_ms.min(death_ms), 100_000));
        assert_eq!(waited_ms, Some(expected_ms));
    }
}

#[test]
fn upload_survives_an_outage_of_15_seconds_at_any_time_of_its_window() {
    for start_ms in (-20_000..40_000).step_by(3_700) {
        let get_online_ms = |time_ms: i64| time_ms - (time_ms - start_ms).clamp(0, 15_800);
        assert_eq!(
            run_upload(|it| compute_share(get_online_ms(it), 100_000)),
            None
        );
    }
}

#[test]
fn upload_outlasts_its_window_only_if_it_can_finish_by_the_limit() {
    let finish_at = |end_ms| run_upload(|time_ms| compute_share(time_ms, 50_000 + end_ms));
    assert_eq!(finish_at(UPLOAD_LIMIT_MS - 1_000), None);
    assert!(finish_at(UPLOAD_LIMIT_MS + 1_000).is_some_and(|waited_ms| waited_ms < 65_000));
}

#[test]
fn upload_that_stops_after_its_window_gets_four_seconds() {
    let waited_ms = run_upload(|time_ms| compute_share(time_ms.min(80_000), 140_000));
    assert_eq!(waited_ms, Some(84_000));
}
