//! The leader's driver: which bodies a closed round waits for. The body window is about 4 s.

use std::time::Duration;

use proofgate_core::{closing::*, state::*, timeouts::*, *};

use crate::{
    assert_matches,
    closing::start_cluster,
    support::{cluster::*, driver::*, *},
};

const DEADLINE_MS: u64 = 20_000;

/// A round with two acceptances, in which bank 2 sends a header and never completes its upload.
struct Scenario {
    cluster: Cluster,
    leader: TestLeader,
    submission: Submission,
    window_ms: u64,
}

impl Scenario {
    fn start(header_at_ms: u64) -> Self {
        let mut cluster = start_cluster(DEADLINE_MS);
        let mut leader = TestLeader::new(&cluster);
        leader.run_for(&mut cluster, header_at_ms);
        let submission = cluster.prepare_valid(2);
        cluster.submit(&submission);
        Self {
            window_ms: cluster.get_round().clock.get_body_window_ms(),
            cluster,
            leader,
            submission,
        }
    }

    /// Returns the time from the deadline to the refusal. `get_progress` may change the health, and
    /// returns the received bytes and whether the node is the slow side.
    fn wait_for_refusal(
        &mut self,
        mut get_progress: impl FnMut(&mut TestLeader, u64) -> Option<(u64, bool)>,
    ) -> u64 {
        let id = self.submission.header.statement.compute_id();
        let refused_at_ms = self.leader.run_until(&mut self.cluster, |leader, cluster| {
            let progress = get_progress(leader, leader.now.as_millis() as u64);
            let upload = progress.map(|(received_bytes, is_blocked)| UploadProgress {
                submission: id,
                received_bytes,
                is_blocked,
            });
            leader.get_node(get_ingest(1)).uploads = Vec::from_iter(upload);
            cluster.get_outcome(&self.submission).is_some()
        });
        assert_matches!(
            self.cluster.get_refusal(&self.submission),
            Some(Refusal::BodyMissing { .. })
        );
        refused_at_ms - DEADLINE_MS
    }

    /// Returns the progress of an upload that is always one second from its end.
    fn approach_end(&self) -> impl Fn(u64) -> Option<(u64, bool)> + use<> {
        let length = self.submission.body.len() as u64;
        move |now_ms| Some((length - 10 - now_ms / 200 % 2 * 100, false))
    }

    fn assert_whole_window(&self, waited_ms: u64) {
        let expected = self.window_ms..self.window_ms + 500;
        assert!(expected.contains(&waited_ms), "waited {waited_ms} ms");
    }
}

#[test]
fn silent_bank_is_awaited_for_three_seconds_and_at_least_until_the_deadline() {
    for (header_at_ms, expected_ms) in [(1_000, 0), (16_400, 0), (19_000, 2_000)] {
        for progress in [None, Some((100, false))] {
            let waited_ms = Scenario::start(header_at_ms).wait_for_refusal(|_, _| progress);
            assert!(
                (expected_ms..=expected_ms + 200).contains(&waited_ms),
                "{header_at_ms} {progress:?}: {waited_ms}"
            );
        }
    }
}

#[test]
fn bank_that_resumes_before_the_deadline_gets_the_whole_window_and_is_named() {
    let mut scenario = Scenario::start(1_000);
    let (approach_end, mut waits) = (scenario.approach_end(), Vec::new());
    let waited_ms = scenario.wait_for_refusal(|leader, now_ms| {
        if now_ms == DEADLINE_MS + 2_000 {
            waits = leader.driver.get_waits().to_vec();
        }
        approach_end(now_ms).filter(|_| now_ms > 19_500)
    });
    scenario.assert_whole_window(waited_ms);
    assert_matches!(
        &waits[..],
        [RoundWait::Upload { bank: BankId(2), node, is_trickling: true, .. }] if *node == get_ingest(1)
    );
}

#[test]
fn upload_that_cannot_finish_is_not_awaited() {
    let waited_ms =
        Scenario::start(1_000).wait_for_refusal(|_, now_ms| Some((now_ms / 200, false)));
    assert_eq!(waited_ms, 0);
}

#[test]
fn many_slow_uploads_get_the_whole_window_because_they_may_share_a_bottleneck() {
    let mut scenario = Scenario::start(1_000);
    let other = scenario.cluster.prepare_valid(3);
    scenario.cluster.submit(&other);
    let waited_ms = scenario.wait_for_refusal(|leader, now_ms| {
        leader.get_node(get_ingest(2)).uploads = vec![UploadProgress {
            submission: other.header.statement.compute_id(),
            received_bytes: now_ms / 200,
            is_blocked: false,
        }];
        Some((now_ms / 200, false))
    });
    scenario.assert_whole_window(waited_ms);
}

#[test]
fn delay_by_the_service_is_not_the_silence_of_the_bank_and_is_limited() {
    type Delay = fn(&mut TestLeader) -> Option<(u64, bool)>;
    let delays: [(Delay, u64); 4] = [
        (
            |leader| {
                leader.get_node(get_ingest(1)).is_backlogged = true;
                Some((0, true))
            },
            600_000,
        ),
        (
            |leader| {
                (1..=2).for_each(|id| leader.get_node(get_ingest(id)).is_overloaded = true);
                None
            },
            600_000,
        ),
        (
            |leader| {
                leader.latency = leader.health.timeouts.max_tick + TICK_INTERVAL;
                None
            },
            600_000,
        ),
        (
            |leader| {
                leader.health.can_store_bodies = false;
                None
            },
            30_000,
        ),
    ];
    for (delay, limit_ms) in delays {
        let mut scenario = Scenario::start(19_000);
        let waited_ms = scenario.wait_for_refusal(|leader, _| delay(leader));
        // A slow tick counts for less than it takes, and the limit is in round time.
        let slack_ms = if scenario.leader.latency.is_zero() {
            scenario.window_ms + 2 * TICK_INTERVAL.as_millis() as u64
        } else {
            limit_ms * 3 / 10
        };
        assert!(
            (limit_ms..limit_ms + slack_ms).contains(&waited_ms),
            "{waited_ms} ms; expected {limit_ms} ms"
        );
        let is_stall = |alarm: &RoundAlarm| alarm.get_kind() == "round_stalled";
        assert!(scenario.leader.alarms.iter().any(is_stall));
    }
}

#[test]
fn blocked_upload_is_neither_silent_nor_slow_and_gets_one_window() {
    let mut scenario = Scenario::start(1_000);
    let waited_ms = scenario.wait_for_refusal(|_, _| Some((100, true)));
    scenario.assert_whole_window(waited_ms);
}

#[test]
fn failure_of_a_node_restarts_a_recent_silence_once() {
    for (header_at_ms, expected_ms) in [(17_600, 5_600), (1_000, 0)] {
        let waited_ms = Scenario::start(header_at_ms).wait_for_refusal(|leader, now_ms| {
            let silence_ms = now_ms.saturating_sub(18_000) % 2_000;
            leader.get_node(get_ingest(2)).silence = Duration::from_millis(silence_ms);
            None
        });
        assert_eq!(waited_ms, expected_ms);
    }
}

#[test]
fn bank_that_was_awaited_during_a_failure_of_the_service_may_be_silent_for_six_seconds() {
    let failures: [fn(&mut TestLeader, bool); 3] = [
        |leader, is_failing| {
            leader.get_node(get_ingest(2)).silence = NODE_DOWN_TIMEOUT * u32::from(is_failing)
        },
        |leader, is_failing| {
            (1..=2).for_each(|id| leader.get_node(get_ingest(id)).is_overloaded = is_failing)
        },
        |leader, is_failing| leader.health.can_store_bodies = !is_failing,
    ];
    for set_failure in failures {
        let waited_ms = Scenario::start(17_000).wait_for_refusal(|leader, now_ms| {
            set_failure(leader, (18_000..18_400).contains(&now_ms));
            None
        });
        assert!((3_000..4_500).contains(&waited_ms), "waited {waited_ms} ms");
    }
}

#[test]
fn node_that_was_lost_long_before_the_deadline_does_not_excuse_a_silent_bank() {
    let waited_ms = Scenario::start(17_000).wait_for_refusal(|leader, _| {
        leader.get_node(get_ingest(2)).silence = NODE_LOST_TIMEOUT;
        None
    });
    assert_eq!(waited_ms, 0);
}

#[test]
fn late_heartbeats_and_the_backlog_of_other_banks_do_not_excuse_a_silent_bank() {
    let waited_ms = Scenario::start(17_000).wait_for_refusal(|leader, now_ms| {
        let node = leader.get_node(get_ingest(2));
        node.silence = Duration::from_millis(now_ms % 1_000);
        node.is_backlogged = true;
        None
    });
    assert_eq!(waited_ms, 0);
}

#[test]
fn overloaded_minority_pauses_the_silence_for_one_recovery_window() {
    let waited_ms = Scenario::start(19_000).wait_for_refusal(|leader, _| {
        leader.get_node(get_ingest(2)).is_overloaded = true;
        None
    });
    assert_eq!(waited_ms, 2_800);
}

#[test]
fn new_leader_restarts_the_wait() {
    let mut scenario = Scenario::start(19_000);
    scenario.leader.run_for(&mut scenario.cluster, 3_000);
    scenario.cluster.state.begin_term();
    scenario.leader.driver = RoundDriver::take_over(scenario.leader.now);
    let waited_ms = scenario.wait_for_refusal(|_, _| None);
    scenario.assert_whole_window(waited_ms - 2_000);
}

#[test]
fn failure_of_the_service_restarts_the_window_of_an_upload_in_progress() {
    let failures: [fn(&mut Cluster, &mut TestLeader); 3] = [
        |cluster, leader| {
            cluster.state.begin_term();
            leader.driver = RoundDriver::take_over(leader.now);
        },
        |_, leader| leader.now += leader.health.timeouts.max_tick + TICK_INTERVAL,
        |cluster, leader| {
            leader.health.can_store_bodies = false;
            leader.run_for(cluster, 400);
            leader.health.can_store_bodies = true;
        },
    ];
    for inject_failure in failures {
        let mut scenario = Scenario::start(19_000);
        let approach_end = scenario.approach_end();
        scenario.leader.run_for(&mut scenario.cluster, 2_500);
        inject_failure(&mut scenario.cluster, &mut scenario.leader);
        // The window restarts at the last tick of the failure.
        let restarted_ms = (scenario.leader.now - TICK_INTERVAL).as_millis() as u64 - DEADLINE_MS;
        let waited_ms = scenario.wait_for_refusal(|_, now_ms| approach_end(now_ms));
        scenario.assert_whole_window(waited_ms - restarted_ms);
    }
}

#[test]
fn body_that_is_stored_after_its_refusal_stays_refused() {
    let mut scenario = Scenario::start(1_000);
    scenario.wait_for_refusal(|_, _| None);
    scenario.cluster.store(&scenario.submission);
    let window_ms = scenario.window_ms;
    assert_eq!(
        scenario.cluster.get_refusal(&scenario.submission),
        Some(Refusal::BodyMissing { window_ms })
    );
    assert!(scenario.cluster.get_round().is_ready_to_seal());
}

#[test]
fn body_that_is_stored_after_the_decision_to_expire_it_is_kept() {
    let mut scenario = Scenario::start(1_000);
    let (cluster, submission) = (&mut scenario.cluster, &scenario.submission);
    cluster.close();
    cluster.store(submission);
    let id = submission.header.statement.compute_id();
    cluster.apply_to_round(RoundCommand::ExpireBodies(vec![(id, Vec::new())]));
    assert_eq!(cluster.get_outcome(submission), None);
}

#[test]
fn accepted_bodies_without_a_live_holder_raise_an_alarm_and_end_the_round() {
    let mut cluster = start_cluster(DEADLINE_MS);
    let mut leader = TestLeader::new(&cluster);
    for id in 1..=3 {
        leader.get_node(get_ingest(id)).silence = NODE_LOST_TIMEOUT;
    }
    let aborted_at_ms = leader.run_until(&mut cluster, |_, cluster| {
        cluster.get_round().abort_request.is_some()
    });
    assert_eq!(aborted_at_ms, DEADLINE_MS + DEADLINE_MS / 2 + 200);
    cluster.advance();
    let reason = AbortReason::DataLost { lost_count: 2 };
    assert_eq!(
        cluster.get_certificate(1).result,
        RoundResult::Aborted(reason)
    );
    assert_matches!(
        &leader.alarms[0],
        RoundAlarm::BodiesLost { lost_count: 2, .. }
    );
}
