//! The operator evicts a coordinator that stalls or lies, and rounds go on.

use std::time::Duration;

use futures::future::join_all;
use proofgate_client::{Error, SendOptions};
use proofgate_core::{
    AbortReason, BankId, Certificate, CoordinatorId, Outcome, Principal, Refusal, Role,
    state::{Operation, Phase},
};
use proofgate_proto::{operator::FindOrder, status::ClusterStatus};
use tokio::time::sleep;

use crate::{
    byzantine_raft::Adversary,
    support::{
        ANY_NODE, Cluster, Round, Setup, assert_stalls, choose_coordinator, run_with_timeout,
        wait_for, wait_until,
    },
};

define_tests! {
    stalling_leader_of_3_is_evicted: evict_stalling_leader(3);
    stalling_leader_of_4_is_evicted: evict_stalling_leader(4);
    stalling_leader_of_6_is_evicted: evict_stalling_leader(6);

    leader_of_6_is_evicted_while_a_member_is_down: evict_without_a_member(false);
    member_that_crashed_while_frozen_signs_again: evict_without_a_member(true);

    certificate_that_the_leader_can_complete_is_published: evict_during_signing(2);
    certificate_that_the_leader_cannot_complete_is_aborted: evict_during_signing(1);

    unsigned_acceptances_of_a_published_round_get_receipts: evict_before_the_receipts(true);
    unsigned_acceptances_of_an_aborted_round_are_refused: evict_before_the_receipts(false);

    eviction_survives_a_crash_after_the_freeze: crash_during_eviction("signer_frozen", false);
    eviction_survives_a_crash_after_the_settlement: crash_during_eviction("eviction_resolved", false);
    eviction_survives_a_crash_before_the_restart: crash_during_eviction("restart_stored", false);
    eviction_survives_a_crash_between_two_disks: crash_during_eviction("disk_set_aside", false);
    eviction_survives_a_disk_loss_after_the_freeze: crash_during_eviction("signer_frozen", true);
    eviction_survives_a_disk_loss_after_the_settlement: crash_during_eviction("eviction_resolved", true);
    eviction_survives_a_disk_loss_before_the_restart: crash_during_eviction("restart_stored", true);
    eviction_survives_a_disk_loss_between_two_disks: crash_during_eviction("disk_set_aside", true);
}

pub async fn evict(cluster: &Cluster, evicted: Principal) -> Option<Certificate> {
    let eviction = cluster
        .operator
        .evict_coordinator(CoordinatorId(evicted.id));
    run_with_timeout("the eviction", eviction).await.unwrap()
}

pub async fn expect_eviction_abort(round: &Round<'_>) {
    let reason = round.expect_abort().await;
    assert!(
        matches!(&reason, AbortReason::Operator { reason, .. } if reason.contains("evicted")),
        "{reason}"
    );
}

/// Waits until exactly `voters` vote, each with the whole log.
pub async fn wait_for_voters(cluster: &Cluster, voters: &[Principal]) {
    for &voter in voters {
        cluster
            .wait_for_status(voter, "the voters", |status| {
                status.is_ready && status.voters.len() == voters.len()
            })
            .await;
    }
}

/// Gives the vacant seat to a new coordinator, and appends that to `members`.
pub async fn replace_evicted(cluster: &Cluster, members: &mut Vec<Principal>) {
    let (node, member) = cluster.add_coordinator();
    cluster.start_nodes(&[node]);
    // The order is refused until the new leader has heard from every member.
    let add = async || cluster.operator.add_coordinator(member.clone()).await.ok();
    let operation = wait_for("the replacement", add).await;
    assert!(matches!(operation, Operation::ReplaceCoordinator { .. }));
    members.push(node);
    wait_for_voters(cluster, members).await;
}

/// The leader keeps its term and stops round time. After its eviction it keeps running, and keeps
/// telling every node that it leads.
async fn evict_stalling_leader(coordinator_count: u32) {
    let mut setup = Setup::new(coordinator_count, coordinator_count);
    (setup.topology.sites, setup.topology.verifiers) = (coordinator_count, coordinator_count);
    let cluster = Cluster::start(setup).await;
    cluster.run_round().await;
    let round = cluster.open_round().await;
    round.submit_all().await;
    let mut remaining = cluster.list_leader_first().await;
    let leader = remaining.remove(0);
    for failpoint in ["tick", "claim_quorum"] {
        cluster.arm_failpoint(leader, failpoint, "fail");
    }

    let certificate = evict(&cluster, leader).await.unwrap();
    assert_eq!(certificate.round, round.number);
    expect_eviction_abort(&round).await;
    let site = [Role::Coordinator, Role::Ingest, Role::Verifier]
        .map(|role| Principal::new(role, leader.id));
    let mut others = cluster.list_all_nodes();
    others.retain(|node| !site.contains(node));
    // On a busy machine a node can also leave the evicted leader by chance, after one slow answer.
    for &node in &others {
        let path = cluster.nodes.get_directory().get_node(node).get_log_path();
        let expected = format!("{leader} is revoked, and is no longer asked to lead");
        let has_learned = async || std::fs::read_to_string(&path).unwrap().contains(&expected);
        wait_until(&format!("{node} to learn of the eviction"), has_learned).await;
    }
    cluster
        .wait_for_status(remaining[0], "the nodes of the other sites", |status| {
            let up = status.nodes.iter().filter(|node| node.is_up);
            up.map(|node| node.node)
                .collect::<std::collections::BTreeSet<_>>()
                == others.iter().copied().collect()
        })
        .await;
    cluster.run_round().await;
    assert_eq!(evict(&cluster, leader).await, None);

    // The seat stays counted, so every statement needs as many signatures as before.
    cluster.wait_for_alarm("seat_vacant", None).await;
    let info = cluster.get_session(1).get_round().await.unwrap();
    let signature_count = info.latest_certificate.unwrap().signatures.len();
    assert!(signature_count > coordinator_count as usize / 2);
    replace_evicted(&cluster, &mut remaining).await;
    cluster.kill_nodes(&remaining[..1]);
    cluster.run_round().await;
    let alarms = cluster.operator.get_status().await.unwrap().alarms;
    assert!(alarms.iter().all(|alarm| alarm.kind != "seat_vacant"));
    cluster.assert_no_exits();
}

/// `signer_count` followers of 4 have signed the certificate. The leader may hold their signatures.
async fn evict_during_signing(signer_count: usize) {
    let cluster = Cluster::start(Setup::new(4, 0)).await;
    let round = cluster.open_round().await;
    round.submit_all().await;
    let coordinators = cluster.list_leader_first().await;
    let (signers, others) = coordinators[1..].split_at(signer_count);
    let held_steps = (signers.iter().map(|node| (node, "sign_certificate")))
        .chain(others.iter().map(|node| (node, "result_stored")));
    for (node, failpoint) in held_steps.clone() {
        cluster.arm_failpoint(node, failpoint, "fail");
    }
    cluster.release_clock();
    for (node, failpoint) in held_steps.clone() {
        cluster.wait_for_failpoint(node, failpoint).await;
    }
    cluster.hold_clock();

    evict(&cluster, coordinators[0]).await.unwrap();
    held_steps.for_each(|(node, failpoint)| cluster.disarm_failpoint(node, failpoint));
    match signer_count {
        2 => round.expect_publication().await,
        _ => expect_eviction_abort(&round).await,
    }
    cluster.run_round().await;
}

/// The operator runs the eviction again if it fails, as its error message says.
async fn crash_during_eviction(failpoint: &str, is_disk_lost: bool) {
    let cluster = Cluster::start(Setup::new(4, 0)).await;
    cluster.run_round().await;
    let round = cluster.open_round().await;
    round.submit_all().await;
    let coordinators = cluster.list_leader_first().await;
    let (evicted, target) = (CoordinatorId(coordinators[0].id), coordinators[1]);
    cluster.arm_failpoint(target, failpoint, "pause once");
    let crash_target = async {
        cluster.wait_for_failpoint(target, failpoint).await;
        cluster.nodes.kill_node(target);
        if is_disk_lost {
            cluster.nodes.wipe_node(target).unwrap();
        }
        cluster.start_nodes(&[target]);
    };
    let evict = wait_until("the eviction", async || {
        let result = cluster.operator.evict_coordinator(evicted).await;
        result.inspect_err(|error| println!("{error}")).is_ok()
    });
    tokio::join!(crash_target, evict);
    expect_eviction_abort(&round).await;
    wait_for_voters(&cluster, &coordinators[1..]).await;
    // It needs the signer of each of the three.
    cluster.run_round().await;
    // Once the seat is filled, every Raft majority without another member needs the target's disk.
    let mut members = coordinators[1..].to_vec();
    replace_evicted(&cluster, &mut members).await;
    cluster.kill_nodes(&coordinators[3..]);
    cluster.run_round().await;
}

/// The adversary takes over as the only voter, and gives each follower another log.
#[tokio::test]
async fn leader_that_forges_the_membership_is_evicted() {
    let cluster = Cluster::start(Setup::new(4, 0)).await;
    let receipted = cluster.run_round().await;
    let round = cluster.open_round().await;
    round.submit_all().await;
    let adversary = Adversary::take_over_follower(&cluster).await;
    adversary.make_itself_the_only_voter().await;
    let pause = cluster.operator.operate(Operation::Pause);
    assert_stalls("an operation", pause).await;

    evict(&cluster, adversary.principal).await.unwrap();
    expect_eviction_abort(&round).await;
    cluster.run_round().await;
    let outcomes = cluster.get_session(1).get_outcomes(1).await.unwrap();
    assert_eq!(
        outcomes[0].0,
        receipted[0].submission.header.statement.compute_id().digest
    );
    assert!(matches!(
        outcomes[0].1,
        Some(proofgate_core::Outcome::Accepted(_))
    ));
}

#[tokio::test]
async fn eviction_suspends_nothing_while_another_coordinator_is_down() {
    let cluster = Cluster::start(Setup::new(4, 0)).await;
    let round = cluster.open_round().await;
    round.submit_all().await;
    let coordinators = cluster.list_leader_first().await;
    cluster.kill_nodes(&coordinators[3..]);
    let eviction = cluster
        .operator
        .evict_coordinator(CoordinatorId(coordinators[0].id));
    assert_stalls("the eviction", eviction).await;
    round.wait_for_phase(Phase::Open).await;
    round.finish().await;
}

/// One adversary and one crash are within what 6 coordinators survive.
async fn evict_without_a_member(is_frozen: bool) {
    let cluster = Cluster::start(Setup::new(6, 0)).await;
    let round = cluster.open_round().await;
    round.submit_all().await;
    let coordinators = cluster.list_leader_first().await;
    let (evicted, absent) = (coordinators[0], coordinators[5]);
    if is_frozen {
        cluster.arm_failpoint(absent, "signer_frozen", "pause once");
        tokio::select! {
            _ = evict(&cluster, evicted) => panic!("the eviction ended while {absent} was paused"),
            _ = cluster.wait_for_failpoint(absent, "signer_frozen") => {}
        }
    }
    cluster.kill_nodes(&[absent]);
    evict(&cluster, evicted).await.unwrap();
    expect_eviction_abort(&round).await;
    cluster.run_round().await;

    // The member follows when it is back. Without another one, every statement needs its signer.
    cluster.start_nodes(&[absent]);
    wait_for_voters(&cluster, &coordinators[1..]).await;
    cluster.run_round().await;
    cluster.kill_nodes(&coordinators[1..2]);
    cluster.run_round().await;

    // Once the seat is filled, the committee survives two crashes again.
    cluster.start_nodes(&coordinators[1..2]);
    replace_evicted(&cluster, &mut coordinators[1..].to_vec()).await;
    cluster.kill_nodes(&coordinators[1..3]);
    cluster.run_round().await;
}

/// Once the key of a coordinator is pinned, it can keep every order out of the log. Its certificate alone cannot.
#[tokio::test]
async fn coordinator_that_takes_over_raft_before_it_joins_is_evicted() {
    const MAX_SETUP_COUNT: usize = 5;
    for _ in 0..MAX_SETUP_COUNT {
        if evict_after_takeover().await {
            return;
        }
    }
    panic!("an election preceded the takeover in all {MAX_SETUP_COUNT} clusters");
}

/// Returns false if the takeover fails, which an election on a busy machine can cause.
async fn evict_after_takeover() -> bool {
    let cluster = Cluster::start(Setup::new(4, 0)).await;
    cluster.run_round().await;
    let targets = cluster.list_leader_first().await;
    for &target in &targets {
        cluster.wait_until_caught_up(target).await;
    }
    let (principal, member) = cluster.add_coordinator();
    let registration = Operation::Register(vec![(principal, (&member).into())]);
    let (id, adversary) = (member.id, Adversary::new(&cluster, member, targets));
    cluster.operate(registration).await;
    let client = cluster.open_node_client(principal);
    for &target in &adversary.targets {
        let (endpoint, request) = (
            cluster.get_endpoint(target),
            proofgate_node::rpc::GetWriteClaim(0),
        );
        let is_admitted = async || {
            (client
                .call(&endpoint, request, Duration::from_secs(5))
                .await)
                .is_ok()
        };
        wait_until("the registration", is_admitted).await;
    }
    if adversary.take_over_raft().await.is_err() {
        return false;
    }
    let revocation = cluster.operator.operate(Operation::Revoke(principal));
    assert_stalls("the revocation", &mut std::pin::pin!(revocation)).await;

    let error = cluster.operator.evict_coordinator(id).await.unwrap_err();
    assert!(error.to_string().contains("--non-member"), "{error}");
    let eviction = cluster.operator.evict_non_member(id);
    run_with_timeout("the eviction", eviction).await.unwrap();
    cluster.run_round().await;
    for &target in &adversary.targets {
        let state = adversary.read_state(target).await;
        let refusal = adversary.send_snapshot(target, &state).await.unwrap_err();
        assert!(refusal.message().contains("revoked"), "{refusal}");
    }
    // No seat is vacant.
    cluster.kill_nodes(&adversary.targets[..1]);
    cluster.run_round().await;
    true
}

/// Runs `coordinator --suspend` with the failpoints of [`ANY_NODE`].
pub fn run_suspend(cluster: &Cluster, node: Principal) -> std::process::Output {
    let directory = cluster.nodes.get_directory();
    let failpoints = directory.get_path().join("failpoints").join(ANY_NODE);
    let mut command = std::process::Command::new(env!("CARGO_BIN_EXE_proofgate"));
    command.args(["coordinator", "--suspend", "--config"]);
    command.arg(directory.get_node(node).get_config_path());
    (command.env("PROOFGATE_FAILPOINTS", failpoints).output()).unwrap()
}

/// A lying leader can keep rounds from two members. The lost disks stand for that here.
#[tokio::test]
async fn eviction_completes_with_the_files_of_a_replaced_coordinator() {
    let cluster = Cluster::start(Setup::new(4, 0)).await;
    cluster.run_round().await;
    cluster.run_round().await;
    let mut members = cluster.list_leader_first().await;
    let replaced = members.pop().unwrap();
    // The answer waits until the applied index is durable.
    let (session, endpoint) = (cluster.get_session(1), cluster.get_endpoint(replaced));
    let client = cluster.operator.get_session().get_client();
    let sync = || {
        client.call(
            &endpoint,
            FindOrder(Default::default(), None),
            Duration::from_secs(5),
        )
    };
    wait_until("a synced log", async || sync().await.is_ok()).await;
    let certificate = session.get_round().await.unwrap().latest_certificate;
    for blob in certificate.unwrap().statement.state.list_blobs() {
        let path = cluster
            .get_data_path(replaced)
            .join(format!("blobs/{}", blob.hash));
        wait_until("the latest model", async || path.exists()).await;
    }
    let ((node, new), old) = (cluster.add_coordinator(), CoordinatorId(replaced.id));
    cluster.start_nodes(&[node]);
    let operation = Operation::ReplaceCoordinator { old, new };
    let replace = async || cluster.operator.operate(operation.clone()).await.is_ok();
    wait_until("the replacement", replace).await;
    members.push(node);
    wait_for_voters(&cluster, &members).await;
    let last_round = cluster.open_round().await;
    cluster.kill_nodes(&[replaced]);
    cluster.kill_nodes(&members);
    let evicted = members.remove(0);
    (members.iter()).for_each(|&node| cluster.nodes.wipe_node(node).unwrap());
    cluster.start_nodes(&members);
    let eviction = (cluster.operator).evict_coordinator(CoordinatorId(evicted.id));
    let error = eviction.await.unwrap_err().to_string();
    assert!(error.contains("every certificate up to round 2"), "{error}");

    let output = run_suspend(&cluster, replaced);
    assert!(output.status.success(), "{output:?}");
    cluster.kill_nodes(&members[..1]);
    let [source, target] = [replaced, members[0]].map(|node| cluster.get_data_path(node));
    let mut copy = std::process::Command::new("cp");
    copy.arg("-R")
        .args(["suspended-state", "blobs"].map(|name| source.join(name)));
    assert!(copy.arg(target).status().unwrap().success());
    cluster.start_nodes(&members[..1]);
    evict(&cluster, evicted).await;
    expect_eviction_abort(&last_round).await;
    cluster.run_round().await;
}

#[tokio::test]
async fn suspension_does_not_replay_the_entry_that_crashes_coordinators() {
    let cluster = Cluster::start(Setup::new(4, 0)).await;
    cluster.run_round().await;
    let round = cluster.open_round().await;
    round.submit_all().await;
    let adversary = Adversary::take_over_follower(&cluster).await;
    cluster.arm_failpoint(ANY_NODE, "apply_joint_voters", "crash");
    adversary.commit_joint_membership().await;
    (cluster.wait_for_failpoint(ANY_NODE, "apply_joint_voters")).await;
    cluster.kill_nodes(&adversary.targets);
    for &node in &adversary.targets {
        let output = run_suspend(&cluster, node);
        assert!(output.status.success(), "{output:?}");
    }
    cluster.disarm_failpoint(ANY_NODE, "apply_joint_voters");
    cluster.start_nodes(&adversary.targets);
    evict(&cluster, adversary.principal).await.unwrap();
    expect_eviction_abort(&round).await;
    cluster.run_round().await;
}

/// An adversary's entry may crash a coordinator at every start, before it can be frozen.
#[tokio::test]
async fn coordinators_that_crash_in_raft_are_suspended_and_evict() {
    let cluster = Cluster::start(Setup::new(4, 0)).await;
    cluster.run_round().await;
    let round = cluster.open_round().await;
    round.submit_all().await;
    let coordinators = cluster.list_leader_first().await;
    let suspend = |node| run_suspend(&cluster, node);
    let while_running = String::from_utf8(suspend(coordinators[1]).stderr).unwrap();
    assert!(
        while_running.contains("stop the coordinator first"),
        "{while_running}"
    );
    for &node in &coordinators[1..] {
        cluster.kill_nodes(&[node]);
        cluster.arm_failpoint(node, "apply_voters", "crash");
        let output = suspend(node);
        assert!(output.status.success(), "{output:?}");
    }
    cluster.start_nodes(&coordinators[1..]);
    for &node in &coordinators[1..] {
        let path = cluster.nodes.get_directory().get_node(node).get_log_path();
        let is_suspended = async || {
            let log = std::fs::read_to_string(&path).unwrap();
            log.contains("an eviction is in progress")
        };
        wait_until(&format!("the suspension of {node}"), is_suspended).await;
        cluster.disarm_failpoint(node, "apply_voters");
    }
    evict(&cluster, coordinators[0]).await.unwrap();
    expect_eviction_abort(&round).await;
    cluster.run_round().await;
}

/// The newcomer is no member, so the operator does not call it, and it holds the old group's log.
#[tokio::test]
async fn learner_with_the_log_from_before_an_eviction_joins_after_it() {
    let cluster = Cluster::start(Setup::new(4, 0)).await;
    let round = cluster.open_round().await;
    let mut remaining = cluster.list_leader_first().await;
    let (newcomer, member) = cluster.add_coordinator();
    cluster.start_nodes(&[newcomer]);
    cluster.arm_failpoint(ANY_NODE, "report_ready", "fail");
    cluster
        .operate(Operation::AddCoordinator(member.clone()))
        .await;
    cluster.wait_for_failpoint(ANY_NODE, "report_ready").await;
    evict(&cluster, remaining.remove(0)).await;
    expect_eviction_abort(&round).await;

    cluster.disarm_failpoint(ANY_NODE, "report_ready");
    cluster.run_round().await;
    cluster.operator.add_coordinator(member).await.unwrap();
    remaining.push(newcomer);
    wait_for_voters(&cluster, &remaining).await;
    cluster.kill_nodes(&remaining[..1]);
    cluster.run_round().await;
}

/// The cluster has changed its committee, so a coordinator with an empty disk knows neither the epoch nor the members.
#[tokio::test]
async fn coordinator_with_an_empty_disk_takes_part_in_a_second_eviction() {
    let cluster = Cluster::start(Setup::new(4, 0)).await;
    cluster.run_round().await;
    let mut members = cluster.list_coordinators();
    let evicted = members.pop().unwrap();
    evict(&cluster, evicted).await;
    cluster.kill_nodes(&[evicted]);
    replace_evicted(&cluster, &mut members).await;
    let round = cluster.open_round().await;
    round.submit_all().await;

    cluster.kill_nodes(&[members[0], members[3]]);
    cluster.nodes.wipe_node(members[0]).unwrap();
    cluster.start_nodes(&members[..1]);
    evict(&cluster, members[3]).await.unwrap();
    expect_eviction_abort(&round).await;
    cluster.run_round().await;
}

/// Closes the round. Coordinators learn its sum, and none signs its certificate.
async fn stall_sealed_round(cluster: &Cluster) {
    cluster.arm_failpoint(ANY_NODE, "result_stored", "fail");
    cluster.release_clock();
    cluster.wait_for_failpoint(ANY_NODE, "result_stored").await;
    cluster.hold_clock();
}

/// The evicted coordinator knows the sum, so an abort would let it subtract that from the next one.
#[tokio::test]
async fn sealed_round_is_finished_before_the_freeze() {
    let cluster = Cluster::start(Setup::new(4, 0)).await;
    let round = cluster.open_round().await;
    round.submit_all().await;
    stall_sealed_round(&cluster).await;
    let evicted = cluster.wait_for_leader().await;
    cluster.kill_nodes(&[evicted]);
    cluster.arm_failpoint(ANY_NODE, "seals_limited", "fail");
    let resume_signers = async {
        cluster.wait_for_failpoint(ANY_NODE, "seals_limited").await;
        sleep(Duration::from_millis(500)).await;
        cluster.disarm_failpoint(ANY_NODE, "result_stored");
    };
    tokio::join!(evict(&cluster, evicted), resume_signers);
    round.expect_publication().await;
    cluster.run_round().await;
}

#[tokio::test]
async fn bank_refuses_to_repeat_the_update_of_an_aborted_sealed_round() {
    let cluster = Cluster::start(Setup::new(4, 0)).await;
    let round = cluster.open_round().await;
    round.submit_all().await;
    let submit = async |value: i16| {
        let bank = cluster.nodes.open_bank(BankId(8)).unwrap();
        let training_round = bank.await_round(0).await.unwrap();
        bank.submit(&training_round, vec![value; 1_024]).await
    };
    submit(1).await.unwrap();
    stall_sealed_round(&cluster).await;
    evict(&cluster, cluster.wait_for_leader().await)
        .await
        .unwrap();
    expect_eviction_abort(&round).await;

    cluster.open_round().await;
    let error = submit(1).await.unwrap_err();
    assert!(
        matches!(error, Error::RepeatedUpdate { round: 1 }),
        "{error}"
    );
    assert!(error.to_string().contains("fresh randomness"), "{error}");
    submit(2).await.unwrap();
}

/// No majority has signed the acceptances when the round ends, and the banks hold indexes of the old log.
async fn evict_before_the_receipts(is_sealed: bool) {
    let cluster = Cluster::start(Setup::new(4, 0)).await;
    for _ in 0..100 {
        cluster.operate(Operation::Pause).await;
    }
    let round = cluster.open_round().await;
    let evicted = cluster.wait_for_leader().await;
    cluster.arm_failpoint(ANY_NODE, "sign_receipts", "fail");
    let submissions = round.prove_honest();
    let sends =
        (submissions.iter()).map(|proven| round.send_submission(proven, SendOptions::default()));
    let evict = async {
        let is_decided =
            |status: &ClusterStatus| status.rounds[0].accepted_count as usize == submissions.len();
        cluster
            .wait_for_status(evicted, "the acceptances", is_decided)
            .await;
        if is_sealed {
            cluster.release_clock();
            round.wait_for_phase(Phase::Published).await;
            cluster.hold_clock();
        }
        evict(&cluster, evicted).await.unwrap();
        cluster.disarm_failpoint(ANY_NODE, "sign_receipts");
    };
    let (outcomes, ()) = tokio::join!(join_all(sends), evict);
    if is_sealed {
        assert!(
            outcomes.iter().all(|it| matches!(it, Outcome::Accepted(_))),
            "{outcomes:?}"
        );
        round.expect_publication().await;
    } else {
        assert_eq!(
            outcomes,
            vec![Outcome::Refused(Refusal::RoundAborted { round: 1 }); submissions.len()]
        );
    }
    cluster.run_round().await;
}

/// The followers have stored the signatures on the receipt, and only the leader has applied them.
#[tokio::test]
async fn eviction_keeps_a_receipt_that_only_the_leader_has_applied() {
    let cluster = Cluster::start(Setup::new(4, 0)).await;
    let round = cluster.open_round().await;
    let members = cluster.list_leader_first().await;
    for &follower in &members[1..] {
        cluster.wait_until_caught_up(follower).await;
        cluster.arm_failpoint(follower, "apply_signatures", "fail");
    }
    let proven = round.prove_update(1, 0);
    (round.expect_receipt(&proven, choose_coordinator(members[0]))).await;
    cluster.kill_nodes(&members[..1]);
    evict(&cluster, members[0]).await;
    for &follower in &members[1..] {
        cluster.disarm_failpoint(follower, "apply_signatures");
    }
    expect_eviction_abort(&round).await;
    (round.expect_receipt(&proven, choose_coordinator(members[1]))).await;
}
