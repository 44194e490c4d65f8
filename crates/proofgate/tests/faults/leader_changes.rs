//! Cheats, deadlines and partitions around a change of leader.

use std::{
    rc::Rc,
    time::{Duration, Instant},
};

use proofgate_client::SendOptions;
use proofgate_core::{state::Phase, timeouts::Timeouts};
use proofgate_proof::ProvenUpdate;
use proofgate_proto::bank::{GetRound, Submit};

use crate::support::{
    ANY_NODE, Cluster, Setup, assert_stalls, choose_coordinator, wait_for, wait_until,
};

define_tests! {
    cheats_fail_when_the_leader_crashes_at_a_header: cheat_during_crash("header_logged");
    cheats_fail_when_the_leader_crashes_before_a_decision: cheat_during_crash("claims_checked");
    cheats_fail_when_the_leader_crashes_after_a_decision: cheat_during_crash("decisions_logged");
}

async fn cheat_during_crash(step: &str) {
    let cluster = Cluster::start(Setup::default()).await;
    let first_round = cluster.open_round().await;
    let old = first_round.submit_all().await;
    first_round.finish().await;

    let round = cluster.open_round().await;
    let honest = round.prove_honest();
    let replayed = round.sign_parts(4, Vec::new(), old[3].parts.clone());
    let stolen = round.sign_parts(5, Vec::new(), honest[0].parts.clone());
    cluster
        .get_session(6)
        .commit(honest[5].submission.commitment.clone())
        .await
        .unwrap();
    let other_than_committed = round.prove_update(6, 1);
    let [committed, swapped] = [0, 1].map(|variant| round.prove_update(8, variant).parts);
    let parts = ProvenUpdate {
        commitment: committed.commitment.clone(),
        proof: committed.proof.clone(),
        masked_update: swapped.masked_update.clone(),
    };
    let swapped_update = round.sign_parts(8, Vec::new(), Rc::new(parts));
    let mut swapped_body = round.prove_update(9, 0);
    swapped_body.submission.body = round.prove_update(9, 1).submission.body;

    let leader = cluster.wait_for_leader().await.to_string();
    let scope = if step == "header_logged" {
        &leader
    } else {
        ANY_NODE
    };
    cluster.arm_failpoint(scope, step, "crash once");
    let send_to_leader = async {
        round
            .expect_receipt(&honest[0], choose_coordinator(leader.parse().unwrap()))
            .await
    };
    tokio::join!(
        send_to_leader,
        round.expect_receipts(&honest[1..3]),
        first_round.expect_receipts(&old),
        round.expect_refusal(&replayed, "replayed"),
        round.expect_refusal(&stolen, "invalid_proof"),
        round.expect_refusal(&other_than_committed, "commitment_conflict"),
        round.expect_refusal(&swapped_update, "update_mismatch"),
        round.expect_refusal(&swapped_body, "update_mismatch"),
    );
    cluster.wait_for_failpoint(scope, step).await;
    round.finish().await;
}

/// The leader stops just before it proposes the deadline, and proposes it when it wakes.
#[tokio::test]
async fn paused_leader_cannot_close_the_extended_round() {
    let mut setup = Setup::default();
    (setup.settings.duration, setup.settings.recovery_window) =
        (Duration::from_secs(8), Duration::from_secs(4));
    let cluster = Cluster::start(setup).await;
    let round = cluster.open_round().await;
    let honest = round.prove_honest();
    round.expect_receipts(&honest[..2]).await;
    cluster.arm_failpoint(ANY_NODE, "deadline", "pause once");
    let mut last_unpaused_time = Instant::now();
    cluster.release_clock();
    wait_until("the pause", async || {
        let poll_time = Instant::now();
        let is_paused = cluster.has_fired(ANY_NODE, "deadline");
        if !is_paused {
            last_unpaused_time = poll_time;
        }
        is_paused
    })
    .await;
    cluster.hold_clock();
    // A new leader may tick until the clock is held, and once more. `remaining_ms` runs on for another tick.
    let max_consumed_ms = last_unpaused_time.elapsed().as_millis() as u64
        + 2 * Timeouts::from_round_trip_ms(0).max_tick.as_millis() as u64;
    let pid = cluster.wait_for_failpoint(ANY_NODE, "deadline").await;
    let old_leader = cluster
        .list_coordinators()
        .into_iter()
        .find(|&node| cluster.nodes.get_pid(node) == Some(pid))
        .unwrap();

    for proven in &honest[2..4] {
        round
            .expect_receipt(proven, choose_coordinator(old_leader))
            .await;
    }
    let current = cluster
        .get_session(1)
        .get_round()
        .await
        .unwrap()
        .current
        .unwrap();
    let has_time_to_retry =
        current.remaining_ms + max_consumed_ms >= 4_000 || current.extension_ms == 8_000;
    assert!(
        current.phase == Phase::Open && current.extension_ms > 0 && has_time_to_retry,
        "{current:?}"
    );
    cluster.nodes.resume_node(old_leader);
    cluster.wait_until_caught_up(old_leader).await;
    for proven in &honest[4..] {
        round
            .expect_receipt(proven, choose_coordinator(old_leader))
            .await;
    }
    round.finish().await;
    cluster.assert_no_exits();
}

/// The leader wakes with a state in which the round is still open.
#[tokio::test]
async fn leader_that_wakes_after_publication_gives_no_stale_answer() {
    let cluster = Cluster::start(Setup::default()).await;
    let round = cluster.open_round().await;
    let honest = round.prove_honest();
    round.expect_receipts(&honest[..2]).await;
    let old_leader = cluster.wait_for_leader().await;
    cluster.nodes.pause_node(old_leader);
    round.expect_receipts(&honest[2..5]).await;
    round.finish().await;

    cluster.nodes.resume_node(old_leader);
    let read_latest = wait_for("an answer of the old leader", async || {
        let request = GetRound {
            min_round: 0,
            wait_ms: 0,
            committee_version: 0,
        };
        cluster
            .get_session(1)
            .get_client()
            .call(
                &cluster.get_endpoint(old_leader),
                request,
                Duration::from_secs(5),
            )
            .await
            .ok()
    });
    let (info, outcome) = tokio::join!(
        read_latest,
        round.send_submission(&honest[5], choose_coordinator(old_leader))
    );
    assert_eq!(info.latest_certificate.unwrap().statement.round, 1);
    assert_eq!(
        outcome,
        proofgate_core::Outcome::Refused(proofgate_core::Refusal::Late { round: 1 })
    );
    cluster.make_indispensable(&[old_leader]).await;
    cluster.run_round().await;
    cluster.assert_no_exits();
}

/// In the isolated leader's state the next round has not opened, which would be a refusal.
#[tokio::test]
async fn isolated_leader_neither_accepts_nor_refuses() {
    let cluster = Cluster::start_with(Setup::default(), |cluster| {
        cluster.nodes.enable_partitions().unwrap()
    })
    .await;
    let first_round = cluster.open_round().await;
    let honest = first_round.prove_honest();
    first_round.expect_receipts(&honest[1..]).await;
    let old_leader = cluster.wait_for_leader().await;
    cluster.nodes.partition_node(old_leader);
    first_round.finish().await;

    let round = cluster.open_round().await;
    let current = round.prove_update(1, 0);
    for submission in [&honest[0].submission, &current.submission] {
        let request = Submit {
            header: submission.header.clone(),
            commitment: Some(submission.commitment.clone()),
            min_log_index: 0,
            wait_ms: 0,
            is_uploading: false,
            round_trip_ms: None,
        };
        let answer = cluster
            .get_session(1)
            .get_client()
            .call(
                &cluster.get_endpoint(old_leader),
                request,
                Duration::from_secs(60),
            )
            .await;
        assert_eq!(
            answer.unwrap_err().code(),
            proofgate_transport::Code::Unavailable
        );
    }
    cluster.nodes.heal_node(old_leader);
    first_round.expect_refusal(&honest[0], "late").await;
    round
        .expect_receipts(&[current, round.prove_update(2, 0)])
        .await;
    round.finish().await;
    cluster.assert_no_exits();
}

#[tokio::test]
async fn minority_gives_no_receipt_and_no_certificate() {
    let cluster = Cluster::start(Setup::new(5, 4)).await;
    let round = cluster.open_round().await;
    let honest = round.prove_honest();
    round.expect_receipts(&honest[..3]).await;
    let majority = cluster.list_leader_first().await.split_off(2);
    cluster.kill_nodes(&majority);
    cluster.release_clock();
    tokio::join!(
        assert_stalls(
            "a submission",
            round.send_submission(&honest[3], SendOptions::default())
        ),
        assert_stalls(
            "the round",
            cluster.get_session(1).await_certificate(1, None, None)
        ),
    );
    cluster.hold_clock();
    cluster.start_nodes(&majority);
    // The deadline may be in the old leader's log already, so either outcome is right, if the model agrees with it.
    round
        .send_submission(&honest[3], SendOptions::default())
        .await;
    round.finish().await;
    cluster.assert_no_exits();
}

/// A higher term would depose the leader that the others have elected meanwhile.
#[tokio::test]
async fn restarted_leader_keeps_its_term_without_a_majority() {
    let cluster = Cluster::start(Setup::default()).await;
    let coordinators = cluster.list_leader_first().await;
    let get_term = async || Some(cluster.nodes.get_status(coordinators[0]).await.ok()?.term);
    cluster.kill_nodes(&coordinators[1..]);
    let expected_term = wait_for("the term", get_term).await;
    cluster.nodes.restart_node(coordinators[0]).unwrap();
    assert_eq!(wait_for("the term", get_term).await, expected_term);
}

/// No other node could log the body either, so a move would only repeat its bytes.
#[tokio::test]
async fn upload_stays_at_its_node_while_no_node_has_a_leader() {
    let cluster = Cluster::start(Setup::new(4, 0)).await;
    let round = cluster.open_round().await;
    let (proven, nodes) = (round.prove_update(1, 0), cluster.list_leader_first().await);
    let holder = nodes[3];
    round.send_header(&proven).await;
    cluster.arm_failpoint(holder, "body_received", "fail");
    let targets = [cluster.get_endpoint(holder)];
    let upload = async {
        // The node may refuse an upload until the placement lists it.
        while !round.upload_body(&proven, &targets).await {
            assert!(
                !cluster.has_fired(holder, "body_received"),
                "the node has ended the upload"
            );
        }
    };
    let run_outage = async {
        cluster.wait_for_failpoint(holder, "body_received").await;
        nodes[..2]
            .iter()
            .for_each(|&it| cluster.nodes.pause_node(it));
        let has_alarm = |status: &proofgate_proto::status::ClusterStatus| {
            status.alarms.iter().any(|alarm| alarm.kind == "no_leader")
        };
        cluster
            .wait_for_status(holder, "the alarm", has_alarm)
            .await;
    };
    tokio::select! {
        () = upload => panic!("the body is stored although its failpoint is armed"),
        () = run_outage => {}
    }
}
