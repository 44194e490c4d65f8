//! The leader's driver: which bodies a closed round waits for. The body window is about 4 s.

use std::time::Duration;

use proofgate_core::{closing::*, state::*, timeouts::*, *};

use crate::{
    assert_matches,
    closing::{start_cluster, start_cluster_with},
    support::{cluster::*, driver::*, *},
};

const DEADLINE_MS: u64 = 20_000;
/// The wait after the deadline for a bank that has reported no round trip: 1 s and four times the cap.
const MAX_RECONNECT_MS: u64 = 2_600;

/// A round with two acceptances, in which bank 2 sends a header and never completes its upload.
struct Scenario {
    cluster: Cluster,
    leader: TestLeader,
    submission: Submission,
    window_ms: u64,
}

fn report_round_trip(leader: &mut TestLeader, submission: &Submission, round_trip_ms: u32) {
    leader.health.nodes[0].bank_polls.push(BankPoll {
        submission: submission.header.statement.compute_id(),
        round_trip_ms: Some(round_trip_ms),
        age_ms: u32::MAX,
    });
}

impl Scenario {
    fn start(header_at_ms: u64) -> Self {
        Self::start_in(start_cluster(DEADLINE_MS), header_at_ms)
    }

    fn start_in(mut cluster: Cluster, header_at_ms: u64) -> Self {
        let mut leader = TestLeader::new(&cluster);
        leader.run_for(&mut cluster, header_at_ms);
        let submission = cluster.prepare_valid(2);
        cluster.submit(&submission);
        report_round_trip(&mut leader, &submission, 0);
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
        let mut latest_change = (None, 0);
        let refused_at_ms = self.leader.run_until(&mut self.cluster, |leader, cluster| {
            let now_ms = leader.now.as_millis() as u64;
            let progress = get_progress(leader, now_ms);
            if progress != latest_change.0 || progress.is_some_and(|(_, is_blocked)| is_blocked) {
                latest_change = (progress, now_ms);
            }
            let upload = progress.map(|(received_bytes, is_blocked)| UploadProgress {
                submission: id,
                received_bytes,
                is_blocked,
                idle_ms: (now_ms - latest_change.1) as u32,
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

    /// With `silence_timeout`, the upload limit is two body windows.
    fn assert_upload_limit(&self, waited_ms: u64) {
        self.assert_whole_window(waited_ms - self.window_ms);
    }

    fn assert_whole_window(&self, waited_ms: u64) {
        let expected = self.window_ms..self.window_ms + 500;
        assert!(expected.contains(&waited_ms), "waited {waited_ms} ms");
    }
}

#[test]
fn silent_bank_is_awaited_for_one_second_and_four_round_trips_after_the_deadline() {
    for (round_trip_ms, expected_ms) in [(0, 1_000), (80, 1_320), (u32::MAX, MAX_RECONNECT_MS)] {
        // The upload stays open, or closes long before the deadline.
        for closed_at_ms in [u64::MAX, 2_000] {
            let mut scenario = Scenario::start(1_000);
            report_round_trip(&mut scenario.leader, &scenario.submission, round_trip_ms);
            let waited_ms = scenario
                .wait_for_refusal(|_, now_ms| (now_ms < closed_at_ms).then_some((100, false)));
            assert_eq!(waited_ms, expected_ms);
        }
    }
    let mut scenario = Scenario::start(1_000);
    scenario.leader.health.nodes[0].bank_polls.clear();
    assert_eq!(scenario.wait_for_refusal(|_, _| None), MAX_RECONNECT_MS);
}

#[test]
fn silence_timeout_lengthens_the_wait_up_to_the_body_window() {
    let wait_with_timeout = |seconds| {
        let settings = RoundSettings {
            duration: Duration::from_millis(DEADLINE_MS),
            silence_timeout: Some(Duration::from_secs(seconds)),
            ..create_settings()
        };
        let decoded: RoundSettings = encoding::decode(&encoding::encode(&settings)).unwrap();
        assert_eq!(decoded, settings);
        Scenario::start_in(start_cluster_with(settings), 1_000)
            .wait_for_refusal(|_, _| Some((100, false)))
    };
    assert_eq!(wait_with_timeout(3), 3_000);
    Scenario::start(0).assert_whole_window(wait_with_timeout(60));
    let settings: RoundSettings = toml::from_str("silence_timeout = '900ms'").unwrap();
    let message = settings.validate().unwrap_err().to_string();
    assert_eq!(message, "silence_timeout is 900ms; expected 1s to 3600s");
}

#[test]
fn bank_gets_time_to_notice_a_stall_and_to_reconnect() {
    for (last_byte_at_ms, round_trip_ms, expected_ms) in [
        (18_800, 0, 1_000),
        (20_000, 0, 2_000),
        (20_600, 0, 2_600),
        (20_600, 80, 2_920),
        (20_600, 400, 4_200),
    ] {
        let mut scenario = Scenario::start(1_000);
        report_round_trip(&mut scenario.leader, &scenario.submission, round_trip_ms);
        let approach_end = scenario.approach_end();
        let waited_ms =
            scenario.wait_for_refusal(|_, now_ms| approach_end(now_ms.min(last_byte_at_ms)));
        assert_eq!(waited_ms, expected_ms);
    }
}

/// The samples of the outage, and the few bytes before it, must not count as the rate of the link.
#[test]
fn bank_whose_outage_ends_at_the_deadline_is_awaited_until_the_upload_limit() {
    for is_open_during_outage in [false, true] {
        let mut scenario = Scenario::start(1_000);
        let approach_end = scenario.approach_end();
        let waited_ms = scenario.wait_for_refusal(|_, now_ms| match now_ms {
            ..5_000 => Some((now_ms / 200, false)),
            5_000..20_900 => is_open_during_outage.then_some((25, false)),
            20_900..22_500 => Some((now_ms / 200, false)),
            _ => approach_end(now_ms),
        });
        scenario.assert_upload_limit(waited_ms);
    }
}

/// Banks 2 to 4 upload to one node until 10 s before the deadline. `get_completed_count` returns the number of
/// uploads that the node has completed, and banks 3 and 4 are back at `back_at_ms`. Returns the wait and the alarms.
fn run_shared_outage(
    spread_ms: u64,
    back_at_ms: u64,
    get_completed_count: fn(u64) -> u64,
) -> (u64, Vec<RoundAlarm>) {
    let mut scenario = Scenario::start(1_000);
    let others = [3, 4].map(|bank| scenario.cluster.prepare_valid(bank));
    for other in &others {
        scenario.cluster.submit(other);
        report_round_trip(&mut scenario.leader, other, 0);
    }
    assert_eq!(scenario.cluster.get_round().ledger.get_pending_count(), 3);
    let submissions = [&scenario.submission, &others[0], &others[1]];
    let refused_at_ms = (scenario.leader).run_until(&mut scenario.cluster, |leader, cluster| {
        let now_ms = leader.now.as_millis() as u64;
        let create_upload = |(submission, index): (&Submission, u64)| {
            let last_byte_at_ms = match index > 0 && now_ms >= back_at_ms {
                true => back_at_ms,
                false => now_ms.min(10_000 + index * spread_ms / 2),
            };
            UploadProgress {
                submission: submission.header.statement.compute_id(),
                received_bytes: last_byte_at_ms,
                is_blocked: false,
                idle_ms: (now_ms - last_byte_at_ms) as u32,
            }
        };
        let node = leader.get_node(get_ingest(1));
        node.uploads = submissions
            .into_iter()
            .zip(0..)
            .map(create_upload)
            .collect();
        node.completed_upload_count = get_completed_count(now_ms);
        cluster.get_outcome(submissions[0]).is_some()
    });
    (refused_at_ms - DEADLINE_MS, scenario.leader.alarms)
}

#[test]
fn uploads_that_fall_silent_together_get_the_whole_window_and_their_node_is_named() {
    for spread_ms in [0, 800] {
        let (waited_ms, alarms) = run_shared_outage(spread_ms, u64::MAX, |_| 7);
        Scenario::start(0).assert_whole_window(waited_ms);
        let (node, silent_count) = (get_ingest(1), 3);
        assert_eq!(alarms, [RoundAlarm::UploadsSilent { node, silent_count }]);
    }
}

#[test]
fn shared_outage_ends_when_most_banks_are_back_or_others_reach_the_node() {
    assert_eq!(run_shared_outage(0, 15_000, |_| 0).0, 1_000);
    let complete_three_later = |now_ms| 3 * u64::from(now_ms > 15_000);
    assert_eq!(
        run_shared_outage(0, u64::MAX, complete_three_later).0,
        1_000
    );
    // The remaining bank's silence counts from then on.
    assert_eq!(run_shared_outage(0, 19_400, |_| 0).0, 1_400);
}

#[test]
fn uploads_that_die_apart_or_among_working_ones_are_no_shared_outage() {
    assert_eq!(run_shared_outage(1_400, u64::MAX, |_| 0), (1_000, vec![]));
    let complete_five_per_second = |now_ms| now_ms / 200;
    let result = run_shared_outage(0, u64::MAX, complete_five_per_second);
    assert_eq!(result, (1_000, vec![]));
}

#[test]
fn upload_limit_sets_the_wait_for_an_upload_that_is_about_to_finish() {
    for (seconds, silence_timeout) in [(1, None), (20, None), (30, Some(Duration::from_secs(1)))] {
        let settings = RoundSettings {
            duration: Duration::from_millis(DEADLINE_MS),
            upload_limit: Some(Duration::from_secs(seconds)),
            silence_timeout,
            ..create_settings()
        };
        let decoded: RoundSettings = encoding::decode(&encoding::encode(&settings)).unwrap();
        assert_eq!(decoded, settings);
        let mut scenario = Scenario::start_in(start_cluster_with(settings), 1_000);
        let approach_end = scenario.approach_end();
        let waited_ms =
            scenario.wait_for_refusal(|_, now_ms| approach_end(now_ms).filter(|_| now_ms > 19_500));
        let expected_ms = (seconds * 1_000).max(2 * scenario.window_ms);
        assert!(
            waited_ms.abs_diff(expected_ms) < 500,
            "waited {waited_ms} ms"
        );
    }
    let settings: RoundSettings = toml::from_str("upload_limit = '8days'").unwrap();
    assert!((settings.validate().unwrap_err().to_string()).starts_with("upload_limit is"));
}

#[test]
fn bank_that_is_always_about_to_finish_is_awaited_until_the_upload_limit_and_is_named() {
    let mut scenario = Scenario::start(1_000);
    let (approach_end, mut waits) = (scenario.approach_end(), Vec::new());
    let waited_ms = scenario.wait_for_refusal(|leader, now_ms| {
        if now_ms == DEADLINE_MS + 2_000 {
            waits = leader.driver.get_waits().to_vec();
        }
        approach_end(now_ms).filter(|_| now_ms > 19_500)
    });
    scenario.assert_upload_limit(waited_ms);
    assert_matches!(
        &waits[..],
        [RoundWait::Upload { bank: BankId(2), node, is_trickling: true, .. }] if *node == get_ingest(1)
    );
}

#[test]
fn upload_that_cannot_finish_by_the_limit_gets_one_window() {
    let mut scenario = Scenario::start(1_000);
    let waited_ms = scenario.wait_for_refusal(|_, now_ms| Some((now_ms / 200, false)));
    scenario.assert_whole_window(waited_ms);
}

#[test]
fn delay_by_the_service_is_not_the_silence_of_the_bank_and_is_limited() {
    type Delay = fn(&mut TestLeader) -> Option<(u64, bool)>;
    let delays: [(Delay, u64); 2] = [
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
    ];
    for (delay, limit_ms) in delays {
        let mut scenario = Scenario::start(19_000);
        let waited_ms = scenario.wait_for_refusal(|leader, _| delay(leader));
        let slack_ms = scenario.window_ms + 2 * TICK_INTERVAL.as_millis() as u64;
        assert!(
            (limit_ms..limit_ms + slack_ms).contains(&waited_ms),
            "{waited_ms} ms; expected {limit_ms} ms"
        );
        let is_stall = |alarm: &RoundAlarm| alarm.get_kind() == "round_stalled";
        let first_stall = scenario.leader.alarms.iter().find(|alarm| is_stall(alarm));
        let message = first_stall.unwrap().to_string();
        assert!(message.contains("waiting for the service"), "{message}");
    }
}

#[test]
fn silent_bank_gets_the_whole_window_while_every_commit_is_slow() {
    let mut scenario = Scenario::start(19_000);
    let waited_ms = scenario.wait_for_refusal(|leader, _| {
        leader.latency = leader.health.timeouts.max_tick + TICK_INTERVAL;
        None
    });
    let expected_ms = scenario.window_ms..scenario.window_ms + 60_000;
    assert!(expected_ms.contains(&waited_ms), "{waited_ms} ms");
}

#[test]
fn blocked_upload_is_neither_silent_nor_slow_and_gets_one_window() {
    let mut scenario = Scenario::start(1_000);
    let waited_ms = scenario.wait_for_refusal(|_, _| Some((100, true)));
    scenario.assert_whole_window(waited_ms);
}

#[test]
fn failure_of_a_node_after_the_deadline_restarts_the_silence_once() {
    // The failure also excuses a bank that has long been silent.
    for header_at_ms in [17_600, 1_000] {
        let expected_ms = 2_600;
        let waited_ms = Scenario::start(header_at_ms).wait_for_refusal(|leader, now_ms| {
            let age_ms = now_ms.checked_sub(DEADLINE_MS + 600);
            let silence_ms = age_ms.map_or(0, |it| 1_500 * u64::from(it % 800 < 400));
            leader.get_node(get_ingest(2)).silence = Duration::from_millis(silence_ms);
            None
        });
        assert_eq!(waited_ms, expected_ms);
    }
}

#[test]
fn bank_that_polls_is_awaited_while_it_calls_failed_nodes_and_a_dead_one_is_not() {
    let failures: [fn(&mut TestLeader, bool); 4] = [
        |_, _| {},
        |leader, is_failing| {
            leader.get_node(get_ingest(2)).silence = NODE_DOWN_TIMEOUT * u32::from(is_failing)
        },
        |leader, is_failing| {
            (1..=2).for_each(|id| leader.get_node(get_ingest(id)).is_overloaded = is_failing)
        },
        |leader, is_failing| leader.health.can_store_bodies = !is_failing,
    ];
    for set_failure in failures {
        let wait_with_polls_until = |last_poll_ms: u64| {
            Scenario::start(17_000).wait_for_refusal(|leader, now_ms| {
                set_failure(leader, (18_000..18_400).contains(&now_ms));
                let polled_at_ms = now_ms.min(last_poll_ms) / 1_000 * 1_000;
                leader.health.nodes[0].bank_polls[0].age_ms = (now_ms - polled_at_ms) as u32;
                None
            })
        };
        let waited_ms = wait_with_polls_until(17_000);
        assert!((1_000..1_500).contains(&waited_ms), "waited {waited_ms} ms");
        assert_eq!(wait_with_polls_until(DEADLINE_MS), 2_000);
        Scenario::start(0).assert_whole_window(wait_with_polls_until(u64::MAX));
    }
}

#[test]
fn poll_after_the_deadline_ends_a_long_silence() {
    let waited_ms = Scenario::start(1_000).wait_for_refusal(|leader, now_ms| {
        if let Some(age_ms) = now_ms.checked_sub(DEADLINE_MS + 600) {
            leader.health.nodes[0].bank_polls[0].age_ms = age_ms as u32;
        }
        None
    });
    assert_eq!(waited_ms, 2_600);
}

#[test]
fn poll_in_the_last_heartbeat_of_a_lost_coordinator_ages_with_it() {
    let waited_ms = Scenario::start(1_000).wait_for_refusal(|leader, now_ms| {
        let node = &mut leader.health.nodes[0];
        (node.bank_polls[0].age_ms, node.silence) = (0, Duration::from_millis(now_ms));
        None
    });
    assert_eq!(waited_ms, 1_000);
}

#[test]
fn node_that_was_lost_long_before_the_deadline_does_not_excuse_a_silent_bank() {
    let waited_ms = Scenario::start(17_000).wait_for_refusal(|leader, _| {
        leader.get_node(get_ingest(2)).silence = NODE_LOST_TIMEOUT;
        None
    });
    assert_eq!(waited_ms, 1_000);
}

#[test]
fn late_heartbeats_and_the_backlog_of_other_banks_do_not_excuse_a_silent_bank() {
    let waited_ms = Scenario::start(17_000).wait_for_refusal(|leader, now_ms| {
        let node = leader.get_node(get_ingest(2));
        node.silence = Duration::from_millis(now_ms % 1_000);
        node.is_backlogged = true;
        None
    });
    assert_eq!(waited_ms, 1_000);
}

#[test]
fn new_leader_restarts_the_wait() {
    let mut scenario = Scenario::start(19_000);
    scenario.leader.run_for(&mut scenario.cluster, 1_800);
    scenario.cluster.state.begin_term();
    scenario.leader.driver = RoundDriver::take_over(scenario.leader.now);
    assert_eq!(scenario.wait_for_refusal(|_, _| None), 800 + 2_000);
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
        scenario.leader.run_for(&mut scenario.cluster, 1_500);
        inject_failure(&mut scenario.cluster, &mut scenario.leader);
        // The window restarts at the last tick of the failure.
        let restarted_ms = (scenario.leader.now - TICK_INTERVAL).as_millis() as u64 - DEADLINE_MS;
        let waited_ms = scenario.wait_for_refusal(|_, now_ms| approach_end(now_ms));
        scenario.assert_upload_limit(waited_ms - restarted_ms);
    }
}

#[test]
fn refusal_states_the_measured_wait_and_outlasts_a_later_upload() {
    let mut scenario = Scenario::start(1_000);
    let window_ms = scenario.wait_for_refusal(|_, _| None);
    scenario.cluster.store(&scenario.submission);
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
    cluster.apply_to_round(RoundCommand::ExpireBodies(ExpiredBodies {
        bodies: vec![(id, Vec::new())],
        waited_ms: 1,
    }));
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
    assert_eq!(aborted_at_ms, DEADLINE_MS + DEADLINE_MS / 2);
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

#[test]
fn silence_that_the_leader_has_caused_raises_an_alarm_only_if_it_lasts() {
    type Outage = fn(&mut TestLeader, &mut Cluster, &mut TestHeartbeats);
    let outages: [Outage; 3] = [
        |leader, _, _| leader.now += Duration::from_secs(5),
        |leader, _, heartbeats| {
            leader.now += Duration::from_secs(5);
            leader.driver = RoundDriver::take_over(leader.now);
            *heartbeats = TestHeartbeats::new(leader);
        },
        |leader, cluster, heartbeats| {
            leader.lacks_quorum = true;
            run_with_heartbeats((leader, cluster, heartbeats), 5_000, |_| false);
            leader.lacks_quorum = false;
        },
    ];
    let count_alarms = |leader: &TestLeader| {
        let alarms = leader.alarms.iter();
        (alarms.filter(|alarm| alarm.get_kind() == "bodies_lost")).count()
    };
    let is_coordinator = |node: Principal| node.role == Role::Coordinator;
    for run_outage in outages {
        for has_lost_holders in [false, true] {
            let mut cluster = start_cluster(DEADLINE_MS);
            let mut leader = TestLeader::new(&cluster);
            leader.run_for(&mut cluster, 400);
            let mut heartbeats = TestHeartbeats::new(&leader);
            run_outage(&mut leader, &mut cluster, &mut heartbeats);
            run_with_heartbeats(
                (&mut leader, &mut cluster, &mut heartbeats),
                1_500,
                is_coordinator,
            );
            assert_eq!(count_alarms(&leader), 0);
            let is_heard = |node| !has_lost_holders || is_coordinator(node);
            run_with_heartbeats(
                (&mut leader, &mut cluster, &mut heartbeats),
                3_500,
                is_heard,
            );
            assert_eq!(count_alarms(&leader), usize::from(has_lost_holders));
        }
    }
}

/// Runs the driver for `duration_ms`, while the heartbeats arrive of each node that `is_heard`.
fn run_with_heartbeats(
    (leader, cluster, heartbeats): (&mut TestLeader, &mut Cluster, &mut TestHeartbeats),
    duration_ms: u64,
    is_heard: impl Fn(Principal) -> bool,
) {
    let end = leader.now + Duration::from_millis(duration_ms);
    leader.run_until(cluster, |leader, _| {
        heartbeats.deliver_heartbeats(leader, &is_heard);
        leader.now >= end
    });
}

#[test]
fn new_leader_awaits_closed_uploads_only_if_they_fell_silent_together() {
    for (gap_ms, is_shared) in [(0, true), (2_000, false)] {
        let mut scenario = Scenario::start(1_000);
        let mut ids = vec![get_id(&scenario.submission)];
        for bank in [3, 4] {
            let other = scenario.cluster.prepare_valid(bank);
            scenario.cluster.submit(&other);
            report_round_trip(&mut scenario.leader, &other, 0);
            ids.push(get_id(&other));
        }
        scenario.leader.run_for(&mut scenario.cluster, 10_000);
        let last_tick_at = scenario.leader.now - QUIET_TICK_INTERVAL;
        scenario.leader.driver = RoundDriver::take_over(last_tick_at);
        let waited_ms = scenario.wait_for_refusal(|leader, now_ms| {
            let idle_times = (0..).map(|index| now_ms as u32 - 2_000 - index * gap_ms);
            let uploads = ids.iter().copied().zip(idle_times);
            leader.get_node(get_ingest(2)).closed_uploads = uploads.collect();
            None
        });
        match is_shared {
            true => scenario.assert_whole_window(waited_ms),
            false => assert_eq!(waited_ms, 1_000),
        }
    }
}

#[test]
fn new_leader_awaits_the_silent_uploads_of_three_banks_for_the_whole_window() {
    for other_banks in [&[3][..], &[3, 4]] {
        let mut scenario = Scenario::start(1_000);
        let mut ids = vec![get_id(&scenario.submission)];
        for &bank in other_banks {
            let other = scenario.cluster.prepare_valid(bank);
            scenario.cluster.submit(&other);
            report_round_trip(&mut scenario.leader, &other, 0);
            ids.push(get_id(&other));
        }
        scenario.leader.run_for(&mut scenario.cluster, 10_000);
        let last_tick_at = scenario.leader.now - QUIET_TICK_INTERVAL;
        scenario.leader.driver = RoundDriver::take_over(last_tick_at);
        let waited_ms = scenario.wait_for_refusal(|leader, now_ms| {
            let create_upload = |&submission| UploadProgress {
                submission,
                received_bytes: 100,
                is_blocked: false,
                idle_ms: now_ms as u32 - 2_000,
            };
            leader.get_node(get_ingest(2)).uploads = ids.iter().map(create_upload).collect();
            None
        });
        match other_banks.len() {
            1 => assert_eq!(waited_ms, 1_000),
            _ => scenario.assert_whole_window(waited_ms),
        }
    }
}
