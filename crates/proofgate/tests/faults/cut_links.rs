//! Links that fail in one direction, or between two nodes only, while every node is up.

use std::time::Duration;

use proofgate_core::{Principal, Role, state::Operation};
use proofgate_proto::status::ClusterStatus;

use crate::support::{ANY_NODE, Cluster, Setup, wait_until};

async fn start_cluster(setup: Setup) -> Cluster {
    Cluster::start_with(setup, |cluster| cluster.nodes.enable_partitions().unwrap()).await
}

/// Drops the connections that each of `callers` opens to each of `callees`.
fn block_calls(cluster: &Cluster, callers: &[Principal], callees: &[Principal]) {
    for &caller in callers {
        (callees.iter()).for_each(|&callee| cluster.nodes.set_link_blocked(caller, callee, true));
    }
}

fn is_up(status: &ClusterStatus, node: Principal) -> bool {
    status.nodes.iter().any(|it| it.node == node && it.is_up)
}

async fn expect_refused_revocation(cluster: &Cluster, node: Principal) {
    let error = (cluster.operator.operate(Operation::Revoke(node)).await).unwrap_err();
    let expected = "2 voting coordinators would be up, and 3 are needed";
    assert!(error.to_string().contains(expected), "{error}");
}

/// Its own connections carry Raft's messages, so no follower would start an election.
#[tokio::test]
async fn leader_that_nobody_can_call_resigns() {
    let cluster = start_cluster(Setup::default()).await;
    let round = cluster.open_round().await;
    let leader = cluster.wait_for_leader().await;
    block_calls(&cluster, &cluster.list_all_nodes(), &[leader]);
    let is_replaced = async || (cluster.nodes.find_leader().await).is_some_and(|it| it != leader);
    wait_until("another leader", is_replaced).await;
    round.submit_all().await;
    round.finish().await;
    cluster.assert_no_exits();
}

/// Three leases of its followers are three minutes, and no other coordinator can be elected without its vote.
#[tokio::test]
async fn leader_that_resigns_with_one_down_is_followed_again() {
    let mut setup = Setup::new(4, 0);
    setup.settings.duration = std::time::Duration::from_secs(600);
    let cluster = start_cluster(setup).await;
    let nodes = cluster.list_leader_first().await;
    cluster.kill_nodes(&nodes[3..4]);
    for &follower in &nodes[1..3] {
        let directory = cluster.nodes.get_directory().get_node(follower);
        (directory.update_config(|it| it.election_timeout = std::time::Duration::from_secs(60)))
            .unwrap();
        cluster.nodes.restart_node(follower).unwrap();
        cluster.operate(Operation::Pause).await;
    }
    let leader = cluster.wait_for_leader().await;
    let log_path = cluster
        .nodes
        .get_directory()
        .get_node(leader)
        .get_log_path();
    let count_resignations = || {
        std::fs::read_to_string(&log_path)
            .unwrap()
            .matches("resigning")
            .count()
    };
    let initial_count = count_resignations();
    let round = cluster.open_round().await;
    cluster.release_clock();
    block_calls(&cluster, &cluster.list_all_nodes(), &[leader]);
    wait_until("the resignation", async || {
        count_resignations() > initial_count
    })
    .await;
    // Its ticks make its log the longest.
    tokio::time::sleep(std::time::Duration::from_secs(2)).await;
    for caller in cluster.list_all_nodes() {
        cluster.nodes.set_link_blocked(caller, leader, false);
    }
    round.submit_all().await;
}

define_tests! {
    round_ends_although_no_majority_has_both_directions_to_the_leader: cut_both_directions(4);
    round_of_three_ends_although_no_follower_has_both_directions_to_the_leader: cut_both_directions(3);
    rounds_end_with_one_down_and_a_follower_that_cannot_call_the_leader: cut_link_with_one_down(Caller::Follower);
    rounds_end_with_one_down_and_a_follower_that_the_leader_cannot_call: cut_link_with_one_down(Caller::Leader);
    rounds_end_with_one_down_and_a_link_of_the_leader_cut_both_ways: cut_link_with_one_down(Caller::Both);
}

/// Raft has one majority and the heartbeats have another, and a fold needs one with both directions.
async fn cut_both_directions(coordinator_count: u32) {
    let cluster = start_cluster(Setup::new(coordinator_count, 0)).await;
    let round = cluster.open_round().await;
    let [leader, first, second, ..] = cluster.list_leader_first().await[..] else {
        unreachable!()
    };
    block_calls(&cluster, &[leader], &[first]);
    block_calls(&cluster, &[second], &[leader]);
    cluster.wait_for_alarm("link_cut", Some(leader)).await;
    cluster.wait_for_alarm("link_cut", Some(second)).await;
    round.submit_all().await;
    round.finish().await;
    cluster.assert_no_exits();
}

define_tests! {
    round_ends_with_a_cut_link_although_the_disk_of_the_leader_hangs: fail_disk_beside_cut_link(0, "log_write", "hang");
    round_ends_with_a_cut_link_although_the_disk_of_the_leader_is_full: fail_disk_beside_cut_link(0, "blob_write", "fail");
    round_ends_with_a_cut_link_although_the_disk_of_another_follower_hangs: fail_disk_beside_cut_link(2, "log_write", "hang");
    round_ends_with_a_cut_link_although_the_disk_of_another_follower_is_full: fail_disk_beside_cut_link(2, "blob_write", "fail");
}

/// The leader cannot call one follower, and the disk of the coordinator at `index` fails. The leader has index 0.
async fn fail_disk_beside_cut_link(index: usize, failpoint: &str, action: &str) {
    let cluster = start_cluster(Setup::new(4, 3)).await;
    let round = cluster.open_round().await;
    let coordinators = cluster.list_leader_first().await;
    let (leader, follower) = (coordinators[0], coordinators[1]);
    block_calls(&cluster, &[leader], &[follower]);
    cluster.wait_for_alarm("link_cut", Some(leader)).await;
    cluster.arm_failpoint(coordinators[index], failpoint, action);
    round.submit_all().await;
    round.finish().await;
    cluster.assert_no_exits();
}

/// The other two need the vote of the follower whose lease the leader keeps renewing.
#[tokio::test]
async fn rounds_end_although_the_leader_has_a_link_to_only_one_follower() {
    let cluster = start_cluster(Setup::new(4, 3)).await;
    let round = cluster.open_round().await;
    round.submit_all().await;
    let coordinators = cluster.list_leader_first().await;
    block_calls(&cluster, &coordinators[..1], &coordinators[2..]);
    block_calls(&cluster, &coordinators[2..], &coordinators[..1]);
    round.finish().await;
    cluster.run_round().await;
    cluster.assert_no_exits();
}

fn cut_links(cluster: &Cluster, first: &[Principal], second: &[Principal]) {
    block_calls(cluster, first, second);
    block_calls(cluster, second, first);
}

/// Only `candidate` reaches a majority, and it lacks the last entry of the dead leader.
#[tokio::test]
async fn round_ends_although_the_only_coordinator_that_reaches_a_majority_has_a_shorter_log() {
    let cluster = start_cluster(Setup::new(4, 0)).await;
    let [leader, candidate, first, second] = cluster.list_leader_first().await[..] else {
        unreachable!()
    };
    cluster.kill_nodes(&[candidate]);
    cluster.operate(Operation::Pause).await;
    cluster.kill_nodes(&[leader]);
    cut_links(&cluster, &[first], &[second]);
    // Neither may be a leader that could still transfer its log.
    cluster.kill_nodes(&[first, second]);
    cluster.start_nodes(&[candidate, first, second]);
    cluster.run_round().await;
    cluster.assert_no_exits();
}

/// The leader reaches only `follower`, which reaches `candidate`, which reaches two more.
#[tokio::test]
async fn round_ends_although_the_majority_is_three_links_away_from_the_leader() {
    // One run can pass by the chance of which coordinator is elected.
    for _ in 0..5 {
        let cluster = start_cluster(Setup::new(6, 0)).await;
        let [leader, follower, candidate, first, second, down] =
            cluster.list_leader_first().await[..]
        else {
            unreachable!()
        };
        cut_links(&cluster, &[leader], &[candidate]);
        cut_links(&cluster, &[leader, follower], &[first, second, down]);
        cluster.kill_nodes(&[down]);
        cluster.run_round().await;
        cluster.assert_no_exits();
    }
}

enum Caller {
    Leader,
    Follower,
    Both,
}

/// Only the other follower has both directions to a majority, which includes the leader. Round time
/// runs, so the leader appends entries for as long as it can.
async fn cut_link_with_one_down(caller: Caller) {
    let mut setup = Setup::new(4, 3);
    setup.settings.duration = Duration::from_secs(3);
    let cluster = start_cluster(setup).await;
    let round = cluster.open_round().await;
    round.submit_all().await;
    let [leader, follower, _, down] = cluster.list_leader_first().await[..] else {
        unreachable!()
    };
    cluster.kill_nodes(&[down]);
    match caller {
        Caller::Leader => block_calls(&cluster, &[leader], &[follower]),
        Caller::Follower => block_calls(&cluster, &[follower], &[leader]),
        Caller::Both => {
            block_calls(&cluster, &[leader], &[follower]);
            block_calls(&cluster, &[follower], &[leader]);
        }
    }
    round.finish().await;
    cluster.run_round().await;
    cluster.assert_no_exits();
}

define_tests! {
    round_ends_although_a_follower_can_call_nobody: run_without_calls_of_a_follower(false);
    round_ends_although_a_follower_can_call_only_the_leader: run_without_calls_of_a_follower(true);
}

/// The follower holds unfolded bodies, and reports each other holder as failed.
async fn run_without_calls_of_a_follower(can_call_leader: bool) {
    let cluster = start_cluster(Setup::new(4, 0)).await;
    let round = cluster.open_round().await;
    let honest = round.verify_unfolded().await;
    let coordinators = cluster.list_leader_first().await;
    let mut callees = cluster.list_all_nodes();
    callees.retain(|&node| !can_call_leader || node != coordinators[0]);
    block_calls(&cluster, &coordinators[1..2], &callees);
    cluster.disarm_failpoint(ANY_NODE, "fold");
    round.expect_receipts(&honest).await;
    round.finish().await;
    cluster.run_round().await;
    cluster.assert_no_exits();
}

#[tokio::test]
async fn follower_that_gets_no_entries_is_down_and_takes_no_bodies() {
    let cluster = start_cluster(Setup::new(4, 0)).await;
    let round = cluster.open_round().await;
    let [leader, follower, other, last] = cluster.list_leader_first().await[..] else {
        unreachable!()
    };
    block_calls(&cluster, &[leader, other, last], &[follower]);
    let is_down = |status: &ClusterStatus| !is_up(status, follower);
    cluster
        .wait_for_status(leader, "a down follower", is_down)
        .await;
    cluster
        .wait_for_status(follower, "no readiness", |status| !status.is_ready)
        .await;
    expect_refused_revocation(&cluster, other).await;
    cluster.arm_failpoint(follower, "body_write", "fail");
    round.submit_all().await;
    round.finish().await;
    assert!(!cluster.has_fired(follower, "body_write"));
    cluster.assert_no_exits();
}

#[tokio::test]
async fn coordinator_that_refills_a_lost_disk_counts_as_no_voter() {
    let cluster = Cluster::start(Setup::new(4, 0)).await;
    let coordinators = cluster.list_leader_first().await;
    let follower = coordinators[1];
    cluster.arm_failpoint(follower, "request_vote", "fail");
    cluster.nodes.wipe_node(follower).unwrap();
    cluster.start_nodes(&[follower]);
    cluster.wait_for_failpoint(follower, "request_vote").await;
    expect_refused_revocation(&cluster, coordinators[2]).await;
    let is_learner = |status: &ClusterStatus| is_up(status, follower) && status.voters.len() == 3;
    cluster
        .wait_for_status(coordinators[0], "three voters", is_learner)
        .await;
}

/// Restarts an ingest node that can call only the leader and `follower_count` other coordinators.
async fn restart_with_blocked_followers(follower_count: usize) -> (Cluster, Principal, Principal) {
    let cluster = start_cluster(Setup::new(4, 3)).await;
    let (coordinators, node) = (
        cluster.list_leader_first().await,
        Principal::new(Role::Ingest, 1),
    );
    cluster.kill_nodes(&[node]);
    cluster
        .wait_for_status(coordinators[0], "a down node", |it| !is_up(it, node))
        .await;
    block_calls(&cluster, &[node], &coordinators[1 + follower_count..]);
    cluster.start_nodes(&[node]);
    (cluster, coordinators[0], node)
}

#[tokio::test]
async fn node_that_starts_needs_only_the_leader_and_one_other_coordinator() {
    let (cluster, leader, node) = restart_with_blocked_followers(1).await;
    cluster
        .wait_for_status(leader, "a heartbeat", |it| is_up(it, node))
        .await;
}

/// One coordinator alone may be an evicted one, so the node asks a second through the leader.
#[tokio::test]
async fn node_that_starts_needs_only_the_leader() {
    let (cluster, leader, node) = restart_with_blocked_followers(0).await;
    let heartbeat = cluster.wait_for_status(leader, "a heartbeat", |it| is_up(it, node));
    let result = tokio::time::timeout(Duration::from_secs(10), heartbeat).await;
    result.expect("a heartbeat within 10 s");
}

/// Each site has two ingest nodes, whose copies alone do not count.
#[tokio::test]
async fn ingest_nodes_that_reach_no_other_site_copy_to_a_coordinator() {
    let mut setup = Setup::new(4, 8);
    (setup.topology.sites, setup.topology.verifiers) = (4, 4);
    let topology = setup.topology.clone();
    let cluster = start_cluster(setup).await;
    let mut nodes = cluster.nodes.list_nodes(Role::Ingest);
    let get_site = |node: &Principal| topology.get_site(*node);
    let sites = [get_site(&nodes[0]), get_site(&nodes[1])];
    let unused = Vec::from_iter(nodes.extract_if(.., |node| !sites.contains(&get_site(node))));
    cluster.kill_nodes(&unused);
    let (first, second): (Vec<_>, Vec<_>) = nodes.iter().partition(|it| get_site(it) == sites[0]);
    block_calls(&cluster, &first, &second);
    block_calls(&cluster, &second, &first);
    cluster.run_round().await;
    cluster.assert_no_exits();
}

/// No two adders at different sites are within direct reach of a majority of the coordinators.
#[tokio::test]
async fn bodies_are_folded_at_their_holders_although_two_links_between_sites_are_cut() {
    let mut setup = Setup::new(4, 4);
    (setup.topology.sites, setup.topology.verifiers) = (4, 4);
    let topology = setup.topology.clone();
    let cluster = start_cluster(setup).await;
    let round = cluster.open_round().await;
    let honest = round.verify_unfolded().await;
    let list_site = |coordinator: Principal| {
        let mut nodes = cluster.list_all_nodes();
        nodes.retain(|&node| topology.get_site(node) == topology.get_site(coordinator));
        nodes
    };
    for pair in cluster.list_leader_first().await.chunks(2) {
        cut_links(&cluster, &list_site(pair[0]), &list_site(pair[1]));
    }
    // No body is copied or uploaded again, and no coordinator adds one.
    cluster.arm_failpoint(ANY_NODE, "body_write", "fail");
    cluster.arm_failpoint("coordinator", "sum_requested", "fail");
    cluster.disarm_failpoint(ANY_NODE, "fold");
    round.expect_receipts(&honest).await;
    round.finish().await;
    cluster.assert_no_exits();
}

#[derive(Clone, Copy)]
enum HolderFault {
    /// No holder can be the reducer of another.
    CannotCallEachOther,
    /// They count as lost, and every coordinator can fetch their bodies.
    CannotCallLeader,
}

define_tests! {
    bodies_are_folded_although_their_holders_cannot_call_each_other: fold_without_uploads(HolderFault::CannotCallEachOther);
    bodies_are_folded_although_their_holders_cannot_call_the_leader: fold_without_uploads(HolderFault::CannotCallLeader);
}

async fn fold_without_uploads(fault: HolderFault) {
    let cluster = start_cluster(Setup::new(4, 3)).await;
    let round = cluster.open_round().await;
    let honest = round.verify_unfolded().await;
    let (leader, holders) = (
        cluster.wait_for_leader().await,
        cluster.nodes.list_nodes(Role::Ingest),
    );
    let down_nodes = match fault {
        HolderFault::CannotCallEachOther => {
            block_calls(&cluster, &holders, &holders);
            cluster.kill_nodes(&holders[..1]);
            &holders[..1]
        }
        HolderFault::CannotCallLeader => {
            block_calls(&cluster, &holders, &cluster.list_coordinators());
            &holders[..]
        }
    };
    let are_down = |status: &ClusterStatus| down_nodes.iter().all(|&node| !is_up(status, node));
    cluster
        .wait_for_status(leader, "down holders", are_down)
        .await;
    cluster.disarm_failpoint(ANY_NODE, "fold");
    crate::folds::wait_for_fold(&cluster, 6).await;
    round.expect_receipts(&honest).await;
    round.finish().await;
    cluster.assert_no_exits();
}

#[tokio::test]
async fn bodies_are_read_directly_if_their_holders_send_heartbeats_but_no_sums() {
    let cluster = Cluster::start(Setup::new(4, 3)).await;
    let round = cluster.open_round().await;
    let honest = round.verify_unfolded().await;
    cluster.arm_failpoint("ingest", "sum_requested", "fail");
    // No body is copied or uploaded again.
    cluster.arm_failpoint(ANY_NODE, "body_write", "fail");
    cluster.disarm_failpoint(ANY_NODE, "fold");
    round.expect_receipts(&honest).await;
    round.finish().await;
    cluster.assert_no_exits();
}

#[tokio::test]
async fn banks_upload_again_if_no_adder_reaches_the_holders_of_their_verified_bodies() {
    let cluster = start_cluster(Setup::new(4, 3)).await;
    let round = cluster.open_round().await;
    let honest = round.verify_unfolded().await;
    let holders = cluster.nodes.list_nodes(Role::Ingest);
    block_calls(&cluster, &cluster.list_all_nodes(), &holders);
    cluster.disarm_failpoint(ANY_NODE, "fold");
    // The first bank has left, so the round ends only if it gives that body up.
    round.expect_receipts(&honest[1..]).await;
    round.finish().await;
    round.expect_refusal(&honest[0], "body_missing").await;
    cluster.assert_no_exits();
}

#[tokio::test]
async fn coordinators_verify_if_the_verifiers_reach_no_holder() {
    let cluster = start_cluster(Setup::new(4, 3)).await;
    let [verifiers, holders] =
        [Role::Verifier, Role::Ingest].map(|it| cluster.nodes.list_nodes(it));
    block_calls(&cluster, &verifiers[1..], &holders);
    cluster.run_round().await;
    cluster.assert_no_exits();
}

/// The holders still send heartbeats, and no fold reads an undecided body.
#[tokio::test]
async fn banks_upload_again_if_no_verifier_reaches_the_holders_of_their_undecided_bodies() {
    let cluster = Cluster::start_with(Setup::new(4, 3), |cluster| {
        cluster.nodes.enable_partitions().unwrap();
        cluster.arm_failpoint(ANY_NODE, "lease", "fail");
    })
    .await;
    let round = cluster.open_round().await;
    let honest = round.prove_honest();
    round.store_bodies(&honest).await;
    let holders = cluster.nodes.list_nodes(Role::Ingest);
    block_calls(&cluster, &cluster.list_all_nodes(), &holders);
    cluster.disarm_failpoint(ANY_NODE, "lease");
    round.expect_receipts(&honest).await;
    round.finish().await;
    cluster.assert_no_exits();
}

/// Each of the two needs the other's signatures, and the mask sum that it shares with the dead one.
#[tokio::test]
async fn round_is_certified_with_one_coordinator_down_and_two_followers_cut_apart() {
    let cluster = start_cluster(Setup::new(4, 3)).await;
    let coordinators = cluster.list_leader_first().await;
    let round = cluster.open_round().await;
    round.submit_all().await;
    cluster.kill_nodes(&coordinators[3..]);
    block_calls(&cluster, &coordinators[1..3], &coordinators[1..3]);
    round.finish().await;
    cluster.assert_no_exits();
}

#[tokio::test]
async fn verdict_quorum_above_the_majority_is_refused() {
    let setup = Setup::new(3, 0);
    let mut settings = setup.settings.clone();
    let cluster = Cluster::start(setup).await;
    settings.verdict_quorum = 3;
    let error = (cluster
        .operator
        .operate(Operation::Configure(settings))
        .await)
        .unwrap_err();
    assert!(
        error
            .to_string()
            .contains("verdict_quorum is 3; expected at most 2"),
        "{error}"
    );
}
