//! What operators are told of a bank's outcome, after evictions and lost disks.

use std::{collections::BTreeMap, fs, future::ready, sync::Arc, time::Duration};

use proofgate_core::{
    BankId, CoordinatorId, Principal,
    history::BankGroup,
    state::{Operation, Phase},
};
use proofgate_proto::{
    operator::{GetRoundDetail, ListBankOutcomes, ListRevokedCoordinators},
    status::ClusterStatus,
};
use proofgate_transport::Router;

use crate::{
    evicted_servers::start_server,
    eviction::{evict, expect_eviction_abort, replace_evicted, wait_for_voters},
    support::{ANY_NODE, CHEATER, Cluster, Setup, assert_stalls, wait_for, wait_until},
};

/// Waits until `coordinator` has the `expected` outcome of each bank in `round`, and counts the refusals among them.
async fn wait_for_outcomes(
    cluster: &Cluster,
    coordinator: Principal,
    round: u64,
    expected: &[(u32, &str)],
) {
    let refusals = (expected.iter()).filter(|(_, outcome)| !["included", "void"].contains(outcome));
    let refusals = BTreeMap::from_iter(refusals.map(|(_, reason)| (reason.to_string(), 1)));
    let (client, endpoint) = (
        cluster.operator.get_session().get_client(),
        cluster.get_endpoint(coordinator),
    );
    let description = format!("{expected:?} in round {round} on {coordinator}");
    wait_until(&description, async || {
        let call = client.call(&endpoint, GetRoundDetail(round), Duration::from_secs(10));
        call.await.ok().flatten().is_some_and(|detail| {
            let is_recorded = |&(bank, outcome): &(u32, &str)| {
                BankGroup::find_outcome(&detail.groups, BankId(bank)).0 == outcome
            };
            expected.iter().all(is_recorded) && detail.status.refusals == refusals
        })
    })
    .await;
}

#[tokio::test]
async fn refusals_before_an_eviction_stay_in_the_history_of_every_later_member() {
    let cluster = Cluster::start(Setup::new(4, 0)).await;
    cluster.run_round().await;
    let round = cluster.open_round().await;
    round.submit_all().await;
    round.send_header(&round.prove_update(8, 0)).await;
    let mut members = cluster.list_coordinators();
    for &member in &members {
        cluster.wait_until_caught_up(member).await;
    }
    evict(&cluster, members.remove(1)).await;
    expect_eviction_abort(&round).await;
    replace_evicted(&cluster, &mut members).await;
    cluster
        .operator
        .get_session()
        .follow_committee()
        .await
        .unwrap();
    let refused = (CHEATER, "invalid_proof");
    for &member in &members {
        wait_for_outcomes(&cluster, member, 1, &[(1, "included"), refused]).await;
        let expected = [(1, "void"), refused, (8, "round_aborted")];
        wait_for_outcomes(&cluster, member, 2, &expected).await;
    }
}

#[tokio::test]
async fn late_header_stays_in_the_history_when_every_disk_is_lost_in_turn() {
    let cluster = Cluster::start(Setup::new(4, 0)).await;
    let round = cluster.open_round().await;
    round.expect_receipts(&round.prove_honest()).await;
    round.finish().await;
    round
        .expect_refusal(&round.prove_update(8, 0), "late")
        .await;
    let outcomes = cluster.operator.list_bank_outcomes(BankId(8), Some(1));
    assert_eq!(outcomes.await.unwrap()[0].outcome, "late");
    let members = cluster.list_coordinators();
    for &member in &members {
        wait_for_outcomes(&cluster, member, 1, &[(8, "late")]).await;
    }
    for &member in &members {
        cluster.kill_nodes(&[member]);
        cluster.nodes.wipe_node(member).unwrap();
        cluster.start_nodes(&[member]);
        cluster.wait_until_caught_up(member).await;
        wait_for_outcomes(&cluster, member, 1, &[(8, "late")]).await;
    }
}

define_tests! {
    history_survives_quick_replacements: replace_every_copy(true);
    history_survives_quickly_replaced_disks: replace_every_copy(false);
}

/// No log entry has the refusal, and neither a query nor the exchange in the background copies it meanwhile.
async fn replace_every_copy(replaces_members: bool) {
    let cluster = Cluster::start(Setup::new(3, 0)).await;
    let round = cluster.open_round().await;
    round.expect_receipts(&round.prove_honest()).await;
    round.finish().await;
    (round.expect_refusal(&round.prove_update(8, 0), "late")).await;
    let mut members = cluster.list_coordinators();
    for &member in &members {
        wait_for_outcomes(&cluster, member, 1, &[(8, "late")]).await;
    }
    cluster.arm_failpoint(ANY_NODE, "exchange_history", "fail");
    for _ in 0..members.len() {
        let leaver = members.remove(0);
        if replaces_members {
            let ((newcomer, new), old) = (cluster.add_coordinator(), CoordinatorId(leaver.id));
            cluster.start_nodes(&[newcomer]);
            (cluster.operate(Operation::ReplaceCoordinator { old, new })).await;
            members.push(newcomer);
            wait_for_voters(&cluster, &members).await;
            let has_exited =
                async || (cluster.nodes.list_exits().iter()).any(|it| it.node == leaver);
            wait_until("the leaver's exit", has_exited).await;
            cluster.kill_nodes(&[leaver]);
        } else {
            cluster.kill_nodes(&[leaver]);
            cluster.nodes.wipe_node(leaver).unwrap();
            cluster.start_nodes(&[leaver]);
            members.push(leaver);
            (cluster.wait_for_status(leaver, "its vote", |status| status.is_ready)).await;
        }
    }
    let session = cluster.operator.get_session();
    session.follow_committee().await.unwrap();
    wait_for_outcomes(&cluster, members[2], 1, &[(8, "late")]).await;
}

#[tokio::test]
async fn returning_member_is_ready_only_with_the_rounds_that_it_lacks() {
    let mut setup = Setup::new(3, 0);
    setup.settings.retained_rounds = 1;
    let cluster = Cluster::start(setup).await;
    for _ in 0..3 {
        cluster.run_round().await;
    }
    let member = cluster.list_leader_first().await[1];
    // Only this majority can confirm the order, so the member replays every round before it loads its history.
    let other = cluster.list_leader_first().await[2];
    cluster.kill_nodes(&[other]);
    cluster.operate(Operation::Pause).await;
    cluster.start_nodes(&[other]);
    cluster.wait_until_caught_up(other).await;
    wait_for_outcomes(&cluster, other, 1, &[(CHEATER, "invalid_proof")]).await;
    cluster.kill_nodes(&[member]);
    let directory = cluster.get_data_path(member).join("history");
    std::fs::remove_dir_all(&directory).unwrap();
    cluster.arm_failpoint(member, "exchange_history", "fail");
    cluster.arm_failpoint(member, "restore_history", "fail");
    cluster.start_nodes(&[member]);
    cluster.wait_for_failpoint(member, "restore_history").await;
    let wait_until_ready = || cluster.wait_for_status(member, "readiness", |it| it.is_ready);
    assert_stalls("readiness", wait_until_ready()).await;
    cluster.disarm_failpoint(member, "restore_history");
    wait_until_ready().await;
    wait_until("the record of round 1", async || {
        directory.join("1").exists()
    })
    .await;
}

#[tokio::test]
async fn new_disk_votes_at_once_and_is_ready_only_with_a_saved_history() {
    let cluster = Cluster::start(Setup::new(3, 0)).await;
    cluster.run_round().await;
    let member = cluster.list_leader_first().await[1];
    cluster.kill_nodes(&[member]);
    cluster.nodes.wipe_node(member).unwrap();
    cluster.arm_failpoint(member, "save_history", "fail");
    cluster.start_nodes(&[member]);
    let has_vote = |status: &ClusterStatus| status.leader.is_some() && status.voters.len() == 3;
    (cluster.wait_for_status(member, "its vote", has_vote)).await;
    let wait_until_ready = || cluster.wait_for_status(member, "readiness", |it| it.is_ready);
    assert_stalls("readiness", wait_until_ready()).await;
    cluster.disarm_failpoint(member, "save_history");
    wait_until_ready().await;
    assert!(cluster.get_data_path(member).join("history/1").exists());
}

#[tokio::test]
async fn newcomer_joins_only_with_a_saved_history() {
    let cluster = Cluster::start(Setup::new(3, 0)).await;
    cluster.run_round().await;
    let mut members = cluster.list_leader_first().await;
    let (newcomer, new) = cluster.add_coordinator();
    let old = CoordinatorId(std::mem::replace(&mut members[2], newcomer).id);
    cluster.arm_failpoint(newcomer, "save_history", "fail");
    cluster.start_nodes(&[newcomer]);
    (cluster.operate(Operation::ReplaceCoordinator { old, new })).await;
    cluster.wait_for_failpoint(newcomer, "save_history").await;
    let change = cluster.wait_for_status(members[0], "the change", |it| !it.voters.contains(&old));
    assert_stalls("the change", change).await;
    cluster.disarm_failpoint(newcomer, "save_history");
    wait_for_voters(&cluster, &members).await;
}

#[tokio::test]
async fn member_is_not_ready_while_it_replays_missed_rounds() {
    let cluster = Cluster::start(Setup::new(4, 0)).await;
    let member = cluster.list_leader_first().await[1];
    cluster.kill_nodes(&[member]);
    for _ in 0..3 {
        cluster.run_round().await;
    }
    cluster.arm_failpoint(member, "apply_signatures", "fail");
    cluster.start_nodes(&[member]);
    cluster.wait_for_failpoint(member, "apply_signatures").await;
    let wait_until_ready = || cluster.wait_for_status(member, "readiness", |it| it.is_ready);
    assert_stalls("readiness", wait_until_ready()).await;
    cluster.disarm_failpoint(member, "apply_signatures");
    wait_until_ready().await;
}

/// The evicted coordinator is the one that a new operator's process calls first. It answers at once, and accuses all others.
#[tokio::test]
async fn evicted_coordinator_answers_no_question_about_a_bank() {
    let cluster = Cluster::start(Setup::new(4, 0)).await;
    let round = cluster.open_round().await;
    round.submit_all().await;
    let stale = cluster.operator.list_bank_outcomes(BankId(1), None).await;
    let operator_id = cluster
        .operator
        .get_session()
        .get_identity()
        .get_principal()
        .id;
    let mut members = cluster.list_coordinators();
    let evicted = members.remove(operator_id as usize % 4);
    cluster.kill_nodes(&[evicted]);
    evict(&cluster, evicted).await;
    cluster.open_round().await;
    let accused = Vec::from_iter(members.iter().map(|member| CoordinatorId(member.id)));
    let router = Router::new()
        .route(
            &Arc::new(stale.unwrap()),
            |it: Arc<Vec<_>>, _, _: ListBankOutcomes| ready(Ok(it.to_vec())),
        )
        .route(
            &Arc::new(accused),
            |it: Arc<Vec<_>>, _, ListRevokedCoordinators| ready(Ok(it.to_vec())),
        );
    let _server = start_server(&cluster, &cluster.get_endpoint(evicted), router).await;
    let operator = cluster.nodes.open_operator().unwrap();
    let outcomes = operator.list_bank_outcomes(BankId(1), None).await.unwrap();
    let outcomes = Vec::from_iter(outcomes.iter().map(|it| (it.round, it.outcome.as_str())));
    assert_eq!(outcomes, [(2, "absent"), (1, "void")]);
}

#[tokio::test]
async fn refusal_of_a_revoked_bank_is_counted() {
    let cluster = Cluster::start(Setup::new(4, 0)).await;
    let round = cluster.open_round().await;
    let proven = round.prove_update(8, 0);
    cluster.operate(Operation::Revoke(BankId(8).into())).await;
    let coordinator = cluster.wait_for_leader().await;
    cluster.wait_until_caught_up(coordinator).await;
    let request = proofgate_proto::bank::GetRevocation {
        header: Some(proven.submission.header.clone()),
    };
    let (client, endpoint) = (
        cluster.get_session(8).get_client(),
        cluster.get_endpoint(coordinator),
    );
    let timeout = proofgate_core::timeouts::CALL_TIMEOUT;
    crate::support::wait_for("the refusal", async || {
        client.call(&endpoint, request.clone(), timeout).await.ok()
    })
    .await;
    wait_for_outcomes(&cluster, coordinator, 1, &[(8, "revoked_bank")]).await;
}

/// The follower's history is ahead of its stored commit index, as on every coordinator after an upgrade from 0.3.
#[tokio::test]
async fn replay_adds_no_wait_to_a_round_that_has_ended() {
    let cluster = Cluster::start(Setup::new(3, 0)).await;
    let round = cluster.open_round().await;
    round.submit_all().await;
    round.send_header(&round.prove_update(8, 0)).await;
    round.close().await;
    let coordinators = cluster.list_leader_first().await;
    let (peer, follower) = (coordinators[0], coordinators[1]);
    // Each entry stores the commit index of an earlier one.
    for _ in 0..2 {
        cluster.operate(Operation::Pause).await;
        cluster.wait_until_caught_up(follower).await;
    }
    // No coordinator then has a time to close, so each reports its own waits.
    cluster.kill_nodes(&coordinators);
    cluster.start_nodes(&[peer, coordinators[2]]);
    round.finish().await;
    let get_record_path = |node| cluster.get_data_path(node).join("history/1");
    let record = wait_for("the saved summary", async || {
        let record = fs::read(get_record_path(peer)).ok();
        record.filter(|bytes| String::from_utf8_lossy(bytes).contains("included"))
    })
    .await;
    cluster.kill_nodes(&coordinators);
    for node in [peer, follower] {
        fs::write(get_record_path(node), &record).unwrap();
    }
    let read_delays = async |phase| {
        let status = cluster.nodes.get_status(follower).await.ok()?;
        let round = status.rounds.into_iter().next()?;
        // Until the log has the end of the round, only its summary has that refusal.
        let is_loaded = round.refusals.contains_key("body_missing");
        (round.phase == phase && is_loaded).then(|| format!("{:?}", round.delays))
    };
    cluster.start_nodes(&[follower]);
    let expected = wait_for("the replay", async || read_delays(Phase::Closed).await).await;
    cluster.start_nodes(&[peer]);
    wait_for("the end", async || read_delays(Phase::Published).await).await;
    tokio::time::sleep(Duration::from_secs(1)).await;
    let delays = wait_for("the end", async || read_delays(Phase::Published).await).await;
    assert_eq!(delays, expected);
}
