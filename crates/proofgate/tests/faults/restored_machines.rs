//! A leader whose whole machine is restored, beside a follower that has never had the receipts.

use std::fs;

use proofgate_core::{Principal, state::Operation};
use proofgate_proto::{health::Health, status::ClusterStatus};

use crate::{
    eviction::wait_for_voters,
    support::{Cluster, Round, Setup, assert_stalls, run_with_timeout, wait_until},
};

#[derive(Clone, Copy, PartialEq)]
enum WitnessDelay {
    SlowLink,
    LateStart,
}

define_tests! {
    restored_leader_waits_for_a_peer_that_answers_slowly: expose_leader(WitnessDelay::SlowLink);
    restored_leader_waits_for_a_peer_that_starts_later: expose_leader(WitnessDelay::LateStart);

    receipts_of_4_survive_a_restored_machine_while_its_witnesses_are_down: restore_in_even_committee(4);
    receipts_of_6_survive_a_restored_machine_while_its_witnesses_are_down: restore_in_even_committee(6);
}

async fn start_cluster() -> Cluster {
    let prepare = |cluster: &Cluster| cluster.nodes.enable_partitions().unwrap();
    Cluster::start_with(Setup::new(3, 0), prepare).await
}

/// Returns the restored leader and the uninformed follower, which are stopped, and the only witness of the receipts.
async fn restore_leader(cluster: &Cluster, round: &Round<'_>) -> [Principal; 3] {
    let [restored, uninformed, witness] = cluster.list_leader_first().await[..] else {
        unreachable!("the cluster has three coordinators");
    };
    restore_machine(cluster, round, restored, &[uninformed]).await;
    [restored, uninformed, witness]
}

/// Stops `uninformed`, issues receipts, and then restores both directories of `restored` to their state before those.
async fn restore_machine(
    cluster: &Cluster,
    round: &Round<'_>,
    restored: Principal,
    uninformed: &[Principal],
) {
    let directory = cluster.nodes.get_directory().get_node(restored);
    let counter_path = directory.get_identity_path().join("write-counter");
    let counter = fs::read(&counter_path).unwrap();
    cluster.nodes.save_node_data(restored).unwrap();
    cluster.kill_nodes(uninformed);
    round.expect_receipts(&round.prove_honest()).await;
    cluster.nodes.roll_back_node(restored).unwrap();
    fs::write(counter_path, counter).unwrap();
}

/// The smallest possible majority has the receipts. Those who lack them are then half of the committee.
async fn restore_in_even_committee(size: u32) {
    let cluster = Cluster::start(Setup::new(size, 0)).await;
    let round = cluster.open_round().await;
    let members = cluster.list_leader_first().await;
    let (forgetful, witnesses) = members.split_at(members.len() / 2);
    restore_machine(&cluster, &round, forgetful[0], &forgetful[1..]).await;
    cluster.kill_nodes(witnesses);
    cluster.start_nodes(forgetful);
    assert_stalls("an election", cluster.wait_for_leader()).await;

    // The first witness either wins the election, or exposes the restored machine, which then exits.
    cluster.start_nodes(&witnesses[..1]);
    wait_until("a leader or an exit", async || {
        cluster.nodes.find_leader().await.is_some() || !cluster.nodes.list_exits().is_empty()
    })
    .await;
    cluster.start_nodes(&witnesses[1..]);
    let status = run_with_timeout("the status", cluster.operator.get_status()).await;
    assert_eq!(status.unwrap().rounds[0].accepted_count, 6);
    round.finish().await;
}

/// If three of five confirmed a receipt, one restored machine and the other two would be a majority without it.
#[tokio::test]
async fn committee_that_grows_from_4_to_6_confirms_nothing_with_3_of_5() {
    let cluster = Cluster::start(Setup::new(4, 0)).await;
    let mut members = cluster.list_coordinators();
    let add_member = async |members: &mut Vec<Principal>| {
        let (node, member) = cluster.add_coordinator();
        cluster.start_nodes(&[node]);
        cluster.operate(Operation::AddCoordinator(member)).await;
        members.push(node);
        wait_for_voters(&cluster, members).await;
    };
    add_member(&mut members).await;
    let round = cluster.open_round().await;
    let submissions = round.prove_honest();
    let stopped = cluster.list_leader_first().await.split_off(3);
    cluster.kill_nodes(&stopped[..1]);
    round.expect_receipts(&submissions[..1]).await;
    cluster.kill_nodes(&stopped[1..]);
    assert_stalls("a receipt", round.expect_receipts(&submissions[1..2])).await;
    let names_quorum = |status: &ClusterStatus| {
        let problems = Health::from_cluster(status).problems;
        (problems.iter())
            .any(|it| it.contains("3 of 5 coordinators are reachable: rounds stall without 4"))
    };
    let survivor = *members.iter().find(|it| !stopped.contains(it)).unwrap();
    (cluster.wait_for_status(survivor, "the size of the quorum", names_quorum)).await;
    cluster.start_nodes(&stopped);
    round.expect_receipts(&submissions).await;
    round.finish().await;

    add_member(&mut members).await;
    cluster.kill_nodes(&members[..2]);
    cluster.run_round().await;
}

/// The failpoint holds the time after which the witness would count as down.
async fn expose_leader(delay: WitnessDelay) {
    let cluster = start_cluster().await;
    let round = cluster.open_round().await;
    let [restored, uninformed, witness] = restore_leader(&cluster, &round).await;
    let links = [
        (restored, witness),
        (witness, restored),
        (witness, uninformed),
        (uninformed, witness),
    ];
    let set_blocked = |links: &[_], is_blocked| {
        for &(caller, callee) in links {
            cluster.nodes.set_link_blocked(caller, callee, is_blocked);
        }
    };
    set_blocked(&links, true);
    if delay == WitnessDelay::LateStart {
        cluster.kill_nodes(&[witness]);
        set_blocked(&links[..1], false);
    }
    cluster.arm_failpoint(restored, "skip_silent_peer", "fail");
    cluster.start_nodes(&[uninformed, restored]);
    for node in [uninformed, restored] {
        cluster.wait_for_status(node, "an answer", |_| true).await;
    }
    let read = cluster.get_session(1).get_outcomes(1);
    assert_stalls("a read of the outcomes", read).await;

    match delay {
        WitnessDelay::SlowLink => set_blocked(&links[..1], false),
        WitnessDelay::LateStart => cluster.start_nodes(&[witness]),
    }
    cluster
        .wait_for_status(restored, "a replaced disk", |status| {
            (status.alarms.iter()).any(|alarm| alarm.kind == "disk_replaced")
        })
        .await;
    set_blocked(&links, false);
    round.finish().await;
}

/// To the other two, this is an ordinary start with one coordinator down.
#[tokio::test]
async fn witness_that_returns_after_another_log_was_committed_raises_an_alarm() {
    let cluster = start_cluster().await;
    let round = cluster.open_round().await;
    let [restored, uninformed, witness] = restore_leader(&cluster, &round).await;
    cluster.nodes.partition_node(witness);
    cluster.nodes.pause_node(witness);
    // A restored leader would resume its term, and write other entries under the same log ids.
    cluster.start_nodes(&[uninformed, restored]);
    cluster.wait_until_caught_up(uninformed).await;
    cluster.nodes.terminate_node(restored);
    cluster.start_nodes(&[restored]);
    round.send_header(&round.prove_update(8, 0)).await;
    cluster.nodes.set_link_blocked(witness, restored, true);
    cluster.nodes.resume_node(witness);
    cluster.nodes.heal_node(witness);
    cluster
        .wait_for_status(witness, "the alarm", |status| {
            (status.alarms.iter()).any(|alarm| alarm.kind == "log_conflict")
        })
        .await;
}

/// The witness stays down, and the other two are a majority. That takes a committee of odd size.
#[tokio::test]
#[should_panic(expected = "known issue: a restored majority has forgotten a receipt")]
async fn known_issue_receipt_of_3_survives_a_restored_machine_while_its_witness_is_down() {
    let cluster = start_cluster().await;
    let round = cluster.open_round().await;
    let [restored, uninformed, witness] = restore_leader(&cluster, &round).await;
    cluster.kill_nodes(&[witness]);
    cluster.start_nodes(&[uninformed, restored]);
    cluster.wait_until_caught_up(uninformed).await;
    let status = cluster.operator.get_status().await.unwrap();
    assert_eq!(
        status.rounds[0].accepted_count, 6,
        "known issue: a restored majority has forgotten a receipt"
    );
}
