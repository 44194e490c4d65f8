//! Nodes that send heartbeats while their disks hang, are slow or are full, or while their work fails.

use std::time::Duration;

use proofgate_core::{
    Principal, Role,
    timeouts::{CALL_TIMEOUT, COMMIT_TIMEOUT},
};
use proofgate_node::rpc::{GetReadIndex, Propose};
use proofgate_sim::{ClusterSpecification, LocalCluster, workload::Topology};
use proofgate_transport::{Client, Endpoint, Identity};

use crate::support::{Cluster, Setup, wait_until};

#[tokio::test]
async fn leader_whose_disk_hangs_resigns_and_raises_an_alarm() {
    let cluster = Cluster::start(Setup::default()).await;
    let leader = cluster.wait_for_leader().await;
    cluster.arm_failpoint(leader, "log_write", "hang");
    cluster.arm_failpoint(leader, "record_write", "hang");
    let round = cluster.open_round().await;
    let is_replaced = async || (cluster.nodes.find_leader().await).is_some_and(|it| it != leader);
    wait_until("another leader", is_replaced).await;
    cluster.wait_for_alarm("disk_error", Some(leader)).await;
    cluster
        .wait_for_status(leader, "no readiness", |status| !status.is_ready)
        .await;
    round.submit_all().await;
    round.finish().await;
    cluster.assert_no_exits();
}

/// One write takes two syncs, and longer than the election timeout.
#[tokio::test]
async fn leader_is_replaced_within_a_few_terms_although_every_sync_is_slow() {
    const MAX_TERM_COUNT: u64 = 4;
    let enable_delay = |cluster: &Cluster| {
        let coordinators = cluster.list_coordinators().into_iter();
        coordinators.for_each(|node| cluster.nodes.enable_sync_delay(node).unwrap());
    };
    let cluster = Cluster::start_with(Setup::default(), enable_delay).await;
    let coordinators = cluster.list_leader_first().await;
    let get_status = async || cluster.nodes.get_status(coordinators[1]).await.unwrap();
    let before = get_status().await;
    (coordinators.iter()).for_each(|&it| cluster.nodes.delay_syncs(it, Duration::from_millis(500)));
    cluster.kill_nodes(&coordinators[..1]);
    let description = "an entry of another leader";
    cluster
        .wait_for_status(coordinators[1], description, |status| {
            status.term > before.term && status.leader.is_some_and(|id| Some(id) != before.leader)
        })
        .await;
    let term_count = get_status().await.term - before.term;
    assert!(term_count <= MAX_TERM_COUNT, "{term_count} terms");
}

/// Every commit needs the slow follower, whose two syncs take longer than the shortest commit timeout.
#[tokio::test]
async fn entries_commit_although_a_needed_follower_is_slower_than_the_commit_timeout() {
    let enable_delay = |cluster: &Cluster| {
        let coordinators = cluster.list_coordinators().into_iter();
        coordinators.for_each(|node| cluster.nodes.enable_sync_delay(node).unwrap());
    };
    let cluster = Cluster::start_with(Setup::new(4, 0), enable_delay).await;
    let coordinators = cluster.list_leader_first().await;
    let get_term = async || {
        cluster
            .nodes
            .get_status(coordinators[0])
            .await
            .unwrap()
            .term
    };
    let term = get_term().await;
    cluster.kill_nodes(&coordinators[1..2]);
    cluster
        .nodes
        .delay_syncs(coordinators[2], COMMIT_TIMEOUT * 11 / 20);
    let (client, leader) = (
        cluster.open_node_client(coordinators[1]),
        cluster.get_endpoint(coordinators[0]),
    );
    let is_committed = async || {
        client
            .call(&leader, Propose(Vec::new()), CALL_TIMEOUT * 2)
            .await
            .is_ok()
    };
    wait_until("a confirmed commit", is_committed).await;
    assert_eq!(get_term().await, term);
}

/// A heartbeat's answer is older than the shortest lease when it arrives.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn leader_serves_reads_and_writes_although_a_round_trip_exceeds_the_election_timeout() {
    let topology = Topology {
        verifiers: 0,
        site_round_trip_ms: 1_000.0,
        ..Topology::default()
    };
    let specification =
        ClusterSpecification::new(topology.clone(), 1, 16, Default::default()).unwrap();
    let cluster =
        LocalCluster::create_temporary(env!("CARGO_BIN_EXE_proofgate"), &specification).unwrap();
    cluster.enable_network(topology, |_| false).unwrap();
    let coordinators = cluster.list_nodes(Role::Coordinator);
    (coordinators.iter()).for_each(|&node| cluster.start_node(node).unwrap());
    let leader = cluster.wait_for_leader().await.unwrap();
    let term = cluster.get_status(leader).await.unwrap().term;
    let directory = cluster.get_directory().get_node(leader);
    let client = Client::new(
        &Identity::load(&directory.get_identity_path()).unwrap(),
        None,
    );
    let address = directory
        .load_config()
        .unwrap()
        .listen_address
        .unwrap()
        .to_string();
    let endpoint = Endpoint {
        principal: leader,
        address,
    };
    let written = client
        .call(&endpoint, Propose(Vec::new()), CALL_TIMEOUT)
        .await
        .unwrap();
    let read = client
        .call(&endpoint, GetReadIndex, CALL_TIMEOUT)
        .await
        .unwrap();
    assert!(read >= written, "{read} < {written}");
    assert_eq!(cluster.get_status(leader).await.unwrap().term, term);
}

/// No operation of its disk is in progress, so only the time shows that it is stuck.
#[tokio::test]
async fn bank_leaves_a_node_that_never_stores_its_body() {
    let cluster = Cluster::start(Setup::new(3, 3)).await;
    let node = Principal::new(Role::Ingest, 1);
    cluster.arm_failpoint(node, "body_received", "fail");
    cluster.run_rounds_until_fired(node, "body_received").await;
    cluster.assert_no_exits();
}

#[tokio::test]
async fn valid_proof_is_accepted_although_it_crashes_every_verifier_of_the_pool() {
    let cluster = crate::verifiers::start_with_idle_verifiers().await;
    let round = cluster.open_round().await;
    let honest = round.prove_honest();
    round.store_bodies(&honest).await;
    cluster.arm_failpoint("verifier", "verify_bank_3", "crash");
    cluster.arm_failpoint("coordinator", "lease", "fail");
    cluster.disarm_failpoint(crate::support::ANY_NODE, "lease");
    let count_crashes = |node| {
        (cluster.nodes.list_exits().iter())
            .filter(|it| it.node == node)
            .count()
    };
    let verifiers = cluster.nodes.list_nodes(Role::Verifier);
    let have_failed = async || verifiers.iter().all(|&node| count_crashes(node) >= 2);
    wait_until("two crashes of each verifier", have_failed).await;
    cluster.disarm_failpoint("coordinator", "lease");
    round.expect_receipts(&honest).await;
    round.finish().await;
}

#[tokio::test]
async fn coordinators_without_space_take_no_bodies_and_the_round_waits_for_ingest_nodes() {
    let mut setup = Setup::new(4, 3);
    setup.settings.retain_proofs = true;
    let cluster = Cluster::start(setup).await;
    let (round, nodes) = (
        cluster.open_round().await,
        cluster.nodes.list_nodes(Role::Ingest),
    );
    let honest = round.prove_honest();
    for proven in &honest {
        round.send_header(proven).await;
    }
    cluster.arm_failpoint("coordinator", "disk_space", "fail");
    cluster.arm_failpoint("coordinator", "body_write", "fail");
    for coordinator in cluster.list_coordinators() {
        cluster
            .wait_for_alarm("disk_error", Some(coordinator))
            .await;
    }
    cluster.kill_nodes(&nodes);
    cluster.release_clock();
    let end_outage = async {
        cluster.wait_for_alarm("round_stalled", None).await;
        cluster.hold_clock();
        cluster.start_nodes(&nodes);
    };
    tokio::join!(round.expect_receipts(&honest), end_outage);
    assert!(!cluster.has_fired("coordinator", "body_write"));
    round.finish().await;
    cluster.assert_no_exits();
}
