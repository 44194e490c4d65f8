//! The leader's driver: no timer runs during an outage of the service. The recovery window is 1 s.

use std::time::Duration;

use proofgate_core::{closing::*, state::*, timeouts::*, *};

use crate::{
    closing::start_cluster_with,
    support::{cluster::*, driver::*, *},
};

const DEADLINE_MS: u64 = 20_000;
/// Longer than every limit on a pause.
const OUTAGE_MS: u64 = 1_500_000;

type SetOutage = fn(&mut TestLeader, bool);

fn start_round() -> (Cluster, TestLeader) {
    let cluster = start_cluster_with(RoundSettings {
        duration: Duration::from_millis(DEADLINE_MS),
        ..create_settings()
    });
    let leader = TestLeader::new(&cluster);
    (cluster, leader)
}

/// Commits succeed, and only the leader's own heartbeat arrives.
fn set_unreachable(leader: &mut TestLeader, is_down: bool) {
    for node in &mut leader.health.nodes[1..] {
        node.silence = NODE_LOST_TIMEOUT * u32::from(is_down);
    }
}

fn set_majority_down(leader: &mut TestLeader, is_down: bool) {
    set_unreachable(leader, is_down);
    leader.lacks_quorum = is_down;
}

fn set_commits_failing(leader: &mut TestLeader, is_down: bool) {
    leader.lacks_quorum = is_down;
}

fn set_storage_down(leader: &mut TestLeader, is_down: bool) {
    leader.health.can_store_bodies = !is_down;
}

/// Runs the driver with an outage during `outage_ms`, and returns the time from its end until `is_done`.
fn run_outage(
    (cluster, leader): &mut (Cluster, TestLeader),
    set_outage: SetOutage,
    outage_ms: std::ops::Range<u64>,
    is_done: impl Fn(&Round) -> bool,
) -> u64 {
    let done_at_ms = leader.run_until(cluster, |leader, cluster| {
        set_outage(leader, outage_ms.contains(&(leader.now.as_millis() as u64)));
        is_done(cluster.get_round())
    });
    assert!(done_at_ms >= outage_ms.end, "done at {done_at_ms} ms");
    let is_stall = |alarm: &RoundAlarm| alarm.get_kind() == "round_stalled";
    assert!(leader.alarms.iter().any(is_stall));
    done_at_ms - outage_ms.end
}

#[test]
fn recovery_window_follows_any_outage_even_after_the_last_extension() {
    for set_outage in [set_unreachable, set_majority_down, set_commits_failing] {
        for is_limit_reached in [false, true] {
            let mut scenario = start_round();
            let extension = RoundCommand::Tick(Tick {
                elapsed_ms: 1_000,
                round_trip_ms: 0,
                extension_cause: Some(ExtensionCause::Overload),
            });
            while is_limit_reached && scenario.0.get_round().clock.get_extension_ms() < DEADLINE_MS
            {
                scenario.0.apply_to_round(extension.clone());
            }
            let start_ms = scenario.0.get_round().clock.get_remaining_ms() - 400;
            let is_closed = |round: &Round| round.phase != Phase::Open;
            let waited_ms = run_outage(&mut scenario, set_outage, start_ms..OUTAGE_MS, is_closed);
            assert!((1_000..1_500).contains(&waited_ms), "{waited_ms} ms");
        }
    }
}

#[test]
fn whole_body_window_follows_any_outage() {
    for set_outage in [
        set_unreachable,
        set_majority_down,
        set_commits_failing,
        set_storage_down,
    ] {
        let mut scenario = start_round();
        let submission = scenario.0.prepare_valid(2);
        scenario.0.submit(&submission);
        let window_ms = scenario.0.get_round().clock.get_body_window_ms();
        let is_refused = |round: &Round| round.ledger.get_pending_count() == 0;
        let waited_ms = run_outage(&mut scenario, set_outage, 21_000..OUTAGE_MS, is_refused);
        assert!(waited_ms.abs_diff(window_ms) < 500, "{waited_ms} ms");
    }
}

/// The holders' heartbeats return after the coordinators'.
#[test]
fn long_outage_of_the_majority_loses_no_body() {
    let (mut cluster, mut leader) = start_round();
    let (mut heartbeats, own) = (TestHeartbeats::new(&leader), leader.health.nodes[0].node);
    leader.run_until(&mut cluster, |leader, _| {
        let now_ms = leader.now.as_millis() as u64;
        leader.lacks_quorum = (21_000..OUTAGE_MS).contains(&now_ms);
        heartbeats.deliver_heartbeats(leader, |node| {
            let end_ms = OUTAGE_MS + 1_500 * u64::from(node.role == Role::Ingest);
            node == own || !(21_000..end_ms).contains(&now_ms)
        });
        now_ms > OUTAGE_MS + 60_000
    });
    let round = cluster.get_round();
    assert_eq!((round.phase, &round.abort_request), (Phase::Closed, &None));
    assert!(
        leader
            .alarms
            .iter()
            .all(|alarm| alarm.get_kind() != "bodies_lost")
    );
}

#[test]
fn silent_or_slow_bank_gets_the_whole_window_by_default() {
    for is_uploading in [false, true] {
        let (mut cluster, mut leader) = start_round();
        let submission = cluster.prepare_valid(2);
        cluster.submit(&submission);
        let window_ms = cluster.get_round().clock.get_body_window_ms();
        let refused_at_ms = leader.run_until(&mut cluster, |leader, cluster| {
            let upload = UploadProgress {
                submission: submission.header.statement.compute_id(),
                received_bytes: leader.now.as_millis() as u64 / 200,
                is_blocked: false,
                idle_ms: 0,
            };
            leader.get_node(get_ingest(1)).uploads = Vec::from_iter(is_uploading.then_some(upload));
            cluster.get_outcome(&submission).is_some()
        });
        let waited_ms = refused_at_ms - DEADLINE_MS;
        assert!(
            (window_ms..window_ms + 500).contains(&waited_ms),
            "{waited_ms} ms"
        );
    }
}

/// Every tick is late, as on slow disks.
#[test]
fn slow_commits_do_not_keep_a_round_open_for_ever() {
    let (mut cluster, mut leader) = start_round();
    leader.latency = leader.health.timeouts.max_tick * 2;
    let is_closed = |_: &mut _, cluster: &mut Cluster| cluster.get_round().phase != Phase::Open;
    assert!(leader.run_until(&mut cluster, is_closed) < 5 * DEADLINE_MS);
}

/// A late tick counts for `max_tick`, so the window takes longer than its length, but ends.
#[test]
fn slow_commits_do_not_restart_the_body_window_for_ever() {
    for late_tick_period in [1, 2] {
        let (mut cluster, mut leader) = start_round();
        let submission = cluster.prepare_valid(2);
        cluster.submit(&submission);
        let window_ms = cluster.get_round().clock.get_body_window_ms();
        let closed_at_ms =
            leader.run_until(&mut cluster, |_, it| it.get_round().phase != Phase::Open);
        let mut step_count = 0;
        let refused_at_ms = leader.run_until(&mut cluster, |leader, cluster| {
            step_count += 1;
            // The driver also steps to sleep.
            let is_late = step_count / 2 % late_tick_period == 0;
            leader.latency = leader.health.timeouts.max_tick * 2 * u32::from(is_late);
            cluster.get_outcome(&submission).is_some()
        });
        let waited_ms = refused_at_ms - closed_at_ms;
        assert!(
            (window_ms * 3 / 2..window_ms * 5).contains(&waited_ms),
            "{waited_ms} ms with a window of {window_ms} ms"
        );
    }
}

/// Node `n` is slow from `3 n` seconds after the deadline on, in every other second.
#[test]
fn each_node_that_becomes_slow_restarts_the_body_window_once() {
    let (mut cluster, mut leader) = start_round();
    let submission = cluster.prepare_valid(2);
    cluster.submit(&submission);
    let expected_ms = DEADLINE_MS + 9_000 + cluster.get_round().clock.get_body_window_ms();
    let refused_at_ms = leader.run_until(&mut cluster, |leader, cluster| {
        for id in 1..=3 {
            let start_s = DEADLINE_MS / 1_000 + 3 * u64::from(id);
            let age_s = leader.now.as_secs().checked_sub(start_s);
            leader.get_node(get_ingest(id)).capabilities = create_capabilities(
                detector::Cause::SlowDisk,
                age_s.is_some_and(|it| it % 2 == 0),
            );
        }
        cluster.get_outcome(&submission).is_some()
    });
    assert!(
        refused_at_ms.abs_diff(expected_ms) < 500,
        "refused at {refused_at_ms} ms; expected {expected_ms} ms"
    );
}

#[test]
fn node_that_fails_after_the_deadline_restarts_the_body_window_once() {
    let failures: [fn(&mut NodeHealth, bool); 4] = [
        |node, is_failed| {
            node.capabilities = create_capabilities(detector::Cause::SlowTransfers, is_failed)
        },
        |node, is_failed| {
            node.capabilities = create_capabilities(detector::Cause::Drained, is_failed)
        },
        |node, is_failed| node.incarnation = is_failed.into(),
        |node, is_failed| node.silence = NODE_LOST_TIMEOUT * u32::from(is_failed),
    ];
    for set_failed in failures {
        // The node fails long before the deadline, or in every other second from 3 s after it on.
        for (start_ms, period_ms, expected_ms) in [(5_000, u64::MAX, 0), (23_000, 2_000, 3_000)] {
            let (mut cluster, mut leader) = start_round();
            let submission = cluster.prepare_valid(2);
            cluster.submit(&submission);
            let window_ms = cluster.get_round().clock.get_body_window_ms();
            let refused_at_ms = leader.run_until(&mut cluster, |leader, cluster| {
                let age_ms = (leader.now.as_millis() as u64).checked_sub(start_ms);
                let is_failed = age_ms.is_some_and(|it| it % period_ms < period_ms / 2);
                set_failed(leader.get_node(get_ingest(1)), is_failed);
                record_poll(leader, &submission);
                cluster.get_outcome(&submission).is_some()
            });
            assert_eq!(refused_at_ms, DEADLINE_MS + expected_ms + window_ms);
        }
    }
}

fn record_poll(leader: &mut TestLeader, submission: &Submission) {
    leader.health.nodes[0].bank_polls = vec![BankPoll {
        submission: get_id(submission),
        round_trip_ms: None,
        age_ms: 0,
    }];
}

#[test]
fn backlog_of_a_slow_node_pauses_the_window_only_if_a_missing_body_may_need_the_node() {
    for (is_upload_target, uploading_bank, pause_ms) in
        [(false, 1, 0), (false, 2, 600_000), (true, 1, 600_000)]
    {
        let (mut cluster, mut leader) = start_round();
        let submission = cluster.prepare_valid(2);
        cluster.submit(&submission);
        record_poll(&mut leader, &submission);
        let node = leader.get_node(get_ingest(1));
        (node.capabilities, node.is_backlogged) =
            (create_capabilities(detector::Cause::SlowDisk, true), true);
        node.is_upload_target = is_upload_target;
        node.uploads.push(UploadProgress {
            submission: SubmissionId {
                bank: BankId(uploading_bank),
                ..submission.header.statement.compute_id()
            },
            received_bytes: submission.body.len() as u64,
            is_blocked: true,
            idle_ms: 0,
        });
        let expected_ms = DEADLINE_MS + pause_ms + cluster.get_round().clock.get_body_window_ms();
        let refused_at_ms =
            leader.run_until(&mut cluster, |_, it| it.get_outcome(&submission).is_some());
        assert!(
            refused_at_ms.abs_diff(expected_ms) < 500,
            "refused at {refused_at_ms} ms; expected {expected_ms} ms"
        );
    }
}

/// The extensions end at twice the duration. From then on, a submission advances every 9 s.
#[test]
fn overloaded_round_stays_open_while_submissions_advance() {
    let (mut cluster, mut leader) = start_round();
    for node in &mut leader.health.nodes {
        (node.is_overloaded, node.has_late_threads) = (true, true);
    }
    leader.run_for(&mut cluster, 2 * DEADLINE_MS - 1_000);
    for bank in 2..4 {
        let (proof, submission) = cluster.prepare(bank, proofs::ProofKind::Valid(0));
        assert_eq!(cluster.submit(&submission), None);
        leader.run_for(&mut cluster, 9_000);
        cluster.store(&submission);
        cluster.decide(proof, &submission);
        if bank == 2 {
            leader.run_for(&mut cluster, 9_000);
        }
    }
    let last_progress_ms = leader.now.as_millis() as u64;
    let closed_at_ms = leader.run_until(&mut cluster, |_, it| it.get_round().phase != Phase::Open);
    let waited_ms = closed_at_ms - last_progress_ms;
    assert!((10_000..11_500).contains(&waited_ms), "{waited_ms} ms");
    let message = leader.alarms[0].to_string();
    assert!(message.ends_with("the CPUs of these nodes"), "{message}");
}

/// Hostile banks keep the coordinators overloaded, and log a header every 9 s. None sends a body.
#[test]
fn overload_delays_the_deadline_and_the_bodies_by_ten_minutes_in_all() {
    let mut cluster = Cluster::create_empty();
    let settings = RoundSettings {
        duration: Duration::from_millis(DEADLINE_MS),
        ..create_settings()
    };
    for operation in list_setup_operations(settings, 100) {
        cluster.operate(operation).unwrap();
    }
    cluster.advance();
    let (template, mut leader) = (cluster.prepare_valid(0), TestLeader::new(&cluster));
    (leader.health.nodes.iter_mut()).for_each(|node| node.is_overloaded = true);
    let mut banks = (0..100).map(BankId).peekable();
    let closed_at_ms = leader.run_until(&mut cluster, |leader, cluster| {
        if let Some(bank) = banks.next_if(|it| leader.now.as_secs() >= u64::from(it.0) * 9) {
            let key = derive_key(bank, 0);
            let mut submission = alter_header(&template, &key, |header| header.bank = bank);
            let commitment = Commitment {
                bank,
                ..template.commitment.statement.clone()
            };
            submission.commitment = BankSigned::sign(commitment, &key).into();
            cluster.submit(&submission);
        }
        cluster.get_round().phase != Phase::Open
    });
    let expected_ms = 2 * DEADLINE_MS + MAX_BACKLOG_PAUSE.as_millis() as u64;
    assert!(closed_at_ms.abs_diff(expected_ms) < 1_500, "{closed_at_ms}");
    let ended_at_ms = leader.run_until(&mut cluster, |_, it| {
        it.get_round().ledger.get_pending_count() == 0
    });
    assert!(ended_at_ms < closed_at_ms + 5_000, "{ended_at_ms}");
}

/// Its banks are told to wait for the node, although their uploads have not reached its queue.
#[test]
fn overloaded_upload_target_pauses_the_window_of_a_bank_that_polls() {
    for (is_upload_target, is_awaited) in [(true, true), (false, false)] {
        let (mut cluster, mut leader) = start_round();
        let submission = cluster.prepare_valid(2);
        cluster.submit(&submission);
        record_poll(&mut leader, &submission);
        let node = leader.get_node(get_ingest(1));
        (node.is_overloaded, node.is_upload_target) = (true, is_upload_target);
        leader.run_for(&mut cluster, 3 * DEADLINE_MS);
        assert_eq!(cluster.get_outcome(&submission).is_none(), is_awaited);
    }
}

/// Outsiders can cause an overload, so a wait without any submission's progress would let them hold every round.
#[test]
#[should_panic(expected = "known issue: a round closes while its coordinators are overloaded")]
fn known_issue_round_stays_open_for_the_whole_of_an_overload() {
    let (mut cluster, mut leader) = start_round();
    (leader.health.nodes.iter_mut()).for_each(|node| node.is_overloaded = true);
    leader.run_for(&mut cluster, 3 * DEADLINE_MS);
    assert!(
        cluster.get_round().phase == Phase::Open,
        "known issue: a round closes while its coordinators are overloaded"
    );
}

#[test]
fn no_bank_is_charged_with_the_stall_of_an_outage() {
    for set_outage in [set_majority_down, set_commits_failing, set_storage_down] {
        let mut scenario = start_round();
        let submission = scenario.0.prepare_valid(2);
        scenario.0.submit(&submission);
        let is_refused = |round: &Round| round.ledger.get_pending_count() == 0;
        run_outage(&mut scenario, set_outage, 20_400..39_000, is_refused);
        let mut messages = scenario.1.alarms.iter().map(ToString::to_string);
        assert_eq!(messages.find(|message| message.contains("bank")), None);
    }
}

#[test]
fn new_leader_names_a_silent_node_only_once_it_has_had_time_to_call() {
    let suspect = Timeouts::from_round_trip_ms(0).node_suspect;
    let [unheard, dead] = [1, 2].map(get_ingest);
    for (uptime, expected) in [
        (NODE_DOWN_TIMEOUT, vec![dead]),
        (NODE_LOST_TIMEOUT, vec![unheard, dead]),
    ] {
        let (mut cluster, mut leader) = start_round();
        let submission = cluster.prepare_valid(2);
        cluster.submit(&submission);
        leader.run_for(&mut cluster, DEADLINE_MS);
        (
            leader.health.unlisted_silence,
            leader.health.can_store_bodies,
        ) = (uptime, false);
        leader.get_node(unheard).silence = uptime + suspect;
        leader.get_node(dead).silence = uptime + NODE_DOWN_TIMEOUT;
        leader.run_for(&mut cluster, 500);
        let expected = RoundWait::Service { nodes: expected };
        assert_eq!(leader.driver.get_waits().last(), Some(&expected));
    }
}
