//! What operators and banks are told while nodes are down.

use std::time::Duration;

use futures::future::join_all;
use proofgate_client::Session;
use proofgate_core::{
    BankId, Principal, Role, Submission, state::Operation, timeouts::CALL_TIMEOUT,
};
use proofgate_node::rpc::LeaseWork;
use proofgate_proto::{
    bank::AwaitCertificate,
    health::{Health, HealthLevel},
    status::ClusterStatus,
};
use proofgate_transport::Endpoint;

use crate::{
    eviction::{evict, wait_for_voters},
    support::{ANY_NODE, BankLink, Cluster, Setup, run_with_timeout, wait_until},
};

#[tokio::test]
async fn coordinators_that_start_without_a_majority_raise_an_alarm() {
    let cluster = Cluster::start(Setup::new(4, 0)).await;
    cluster.open_round().await.submit_all().await;
    let members = cluster.list_coordinators();
    cluster.wait_until_caught_up(members[0]).await;
    cluster.kill_nodes(&members);
    cluster.start_nodes(&members[..2]);
    let has_alarm = |status: &ClusterStatus| status.alarms.iter().any(|it| it.kind == "no_leader");
    (cluster.wait_for_status(members[0], "no_leader", has_alarm)).await;
}

/// The verifier is paused, so it stands for one whose first heartbeat is still on its way.
#[tokio::test]
async fn new_leader_lists_a_node_as_unknown_before_it_lists_it_as_down() {
    let cluster = Cluster::start(Setup::new(4, 0)).await;
    let (members, verifier) = (
        cluster.list_coordinators(),
        cluster.nodes.list_nodes(Role::Verifier)[0],
    );
    cluster.kill_nodes(&members);
    cluster.nodes.pause_node(verifier);
    cluster.start_nodes(&members);
    let is_unknown = |status: &ClusterStatus| {
        (status.nodes.iter()).all(|it| it.is_up || it.is_unknown || status.leader.is_none())
    };
    let has_leader = |status: &ClusterStatus| {
        let is_correct = is_unknown(status) && !status.lacks_majority;
        assert!(is_correct, "{status:?}");
        status.leader.is_some()
    };
    cluster
        .wait_for_status(members[0], "a leader", has_leader)
        .await;
    let expected = format!("Down: {verifier}.");
    let is_down = |status: &_| Health::from_cluster(status).problems.contains(&expected);
    cluster
        .wait_for_status(members[0], &expected, is_down)
        .await;
}

#[tokio::test]
async fn two_processes_with_one_identity_raise_an_alarm() {
    let cluster = Cluster::start(Setup::new(3, 0)).await;
    let verifier = cluster.nodes.list_nodes(Role::Verifier)[0];
    let config = cluster
        .nodes
        .get_directory()
        .get_node(verifier)
        .get_config_path();
    let mut text = std::fs::read_to_string(&config).unwrap();
    text = text.replace("monitor_address", "# monitor_address");
    let config = config.with_file_name("clone.toml");
    std::fs::write(&config, text).unwrap();
    let mut command = tokio::process::Command::new(env!("CARGO_BIN_EXE_proofgate"));
    command.arg("verifier").arg("--config").arg(config);
    let _clone = (command
        .stderr(std::process::Stdio::null())
        .kill_on_drop(true))
    .spawn()
    .unwrap();
    cluster.wait_for_alarm("duplicate_identity", None).await;
}

#[tokio::test]
async fn two_of_four_seats_are_a_stall_although_raft_has_a_leader() {
    let cluster = Cluster::start(Setup::new(4, 0)).await;
    let members = cluster.list_coordinators();
    evict(&cluster, members[3]).await;
    wait_for_voters(&cluster, &members[..3]).await;
    cluster.kill_nodes(&members[2..]);
    let is_stalled = |status: &ClusterStatus| {
        let level = Health::from_cluster(status).level;
        status.leader.is_some() && !status.is_ready && level == HealthLevel::Stalled
    };
    (cluster.wait_for_status(members[0], "a stall", is_stalled)).await;
    cluster.start_nodes(&members[2..3]);
    wait_for_voters(&cluster, &members[..3]).await;
}

#[tokio::test]
async fn drained_coordinator_that_is_down_is_a_problem() {
    let cluster = Cluster::start(Setup::new(4, 0)).await;
    let members = cluster.list_leader_first().await;
    cluster.operate(Operation::Drain(members[3])).await;
    cluster.kill_nodes(&members[3..]);
    let expected = format!("Down: {}.", members[3]);
    let is_listed = |status: &ClusterStatus| {
        status.nodes.iter().any(|node| node.is_drained)
            && Health::from_cluster(status).problems.contains(&expected)
    };
    (cluster.wait_for_status(members[0], &expected, is_listed)).await;
}

#[tokio::test]
async fn alarm_of_a_stopped_node_grows_older_and_a_newcomer_raises_none() {
    let cluster = Cluster::start(Setup::new(5, 0)).await;
    let members = cluster.list_leader_first().await;
    let (newcomer, member) = cluster.add_coordinator();
    cluster.start_nodes(&[newcomer]);
    cluster.operate(Operation::AddCoordinator(member)).await;
    cluster.wait_until_caught_up(newcomer).await;
    let find_age = |status: &ClusterStatus, node| {
        let mut alarms = status.alarms.iter().filter(|it| it.kind == "disk_replaced");
        alarms.find(|it| it.node == node).map(|it| it.age_s)
    };
    let status = cluster.nodes.get_status(newcomer).await.unwrap();
    assert_eq!(find_age(&status, newcomer), None);

    let target = members[1];
    cluster.kill_nodes(&[target]);
    cluster.nodes.wipe_node(target).unwrap();
    cluster.start_nodes(&[target]);
    let has_alarm = |status: &ClusterStatus| find_age(status, target).is_some();
    (cluster.wait_for_status(members[0], "the alarm", has_alarm)).await;
    cluster.kill_nodes(&[target]);
    let wait_until_older = async |observer| {
        let status = cluster.nodes.get_status(observer).await.unwrap();
        let age_s = find_age(&status, target).expect("the alarm lasts");
        let is_older = |status: &ClusterStatus| {
            let is_led = status.leader.is_some();
            find_age(status, target).expect("the alarm lasts") > age_s + 2 && is_led
        };
        (cluster.wait_for_status(observer, "a later age", is_older)).await;
    };
    wait_until_older(members[0]).await;
    let leader = cluster.wait_for_leader().await;
    let observer = members[2 + usize::from(members[2] == leader)];
    cluster.kill_nodes(&[leader]);
    wait_until_older(observer).await;
}

#[tokio::test]
async fn alarm_of_another_node_grows_older_without_a_leader() {
    let cluster = Cluster::start(Setup::new(4, 0)).await;
    let members = cluster.list_leader_first().await;
    let (target, survivor) = (members[1], members[3]);
    cluster.kill_nodes(&[target]);
    cluster.nodes.wipe_node(target).unwrap();
    cluster.start_nodes(&[target]);
    let find_age = |status: &ClusterStatus| {
        let alarm = status.alarms.iter().find(|it| it.kind == "disk_replaced");
        alarm.map(|it| it.age_s)
    };
    (cluster.wait_for_status(survivor, "the alarm", |it| find_age(it).is_some())).await;
    cluster.kill_nodes(&members[..3]);
    (cluster.wait_for_status(survivor, "a stall", |it| it.leader.is_none())).await;
    let age_s = find_age(&cluster.nodes.get_status(survivor).await.unwrap());
    let age_s = age_s.expect("the alarm lasts");
    let is_older = |it: &ClusterStatus| find_age(it) > Some(age_s + 2);
    (cluster.wait_for_status(survivor, "a later age", is_older)).await;
}

#[tokio::test]
async fn evicted_coordinator_ends_the_poll_of_a_bank() {
    let cluster = Cluster::start(Setup::new(4, 0)).await;
    let round = cluster.open_round().await;
    round.submit_all().await;
    let evicted = cluster.list_leader_first().await[1];
    evict(&cluster, evicted).await;
    let request = AwaitCertificate {
        round: round.number,
        wait_ms: 30_000,
        committee_version: 0,
        min_log_index: 0,
    };
    let (client, endpoint) = (
        cluster.get_session(1).get_client(),
        cluster.get_endpoint(evicted),
    );
    let poll = client.call(&endpoint, request, Duration::from_secs(100));
    let status = run_with_timeout("the poll", poll).await.unwrap_err();
    assert!(
        status.message().contains("does not reach the leader"),
        "{status:?}"
    );
}

/// Three banks get no answer from the first two ingest nodes, and upload to `holder_count` coordinators in turn.
async fn upload_past_blocked_nodes(cluster: &Cluster, holder_count: usize) {
    cluster.arm_failpoint(ANY_NODE, "report_unreachable", "fail");
    let (round, nodes) = (
        cluster.open_round().await,
        cluster.nodes.list_nodes(Role::Ingest),
    );
    let leader = cluster.wait_for_leader().await;
    let holders = cluster.list_leader_first().await;
    let blocked = join_all(nodes[..2].iter().map(async |&node| {
        let status = cluster.nodes.get_status(leader).await.unwrap();
        let address = status
            .nodes
            .into_iter()
            .find(|it| it.node == node)
            .unwrap()
            .address
            .unwrap();
        Endpoint {
            principal: node,
            address,
        }
    }))
    .await;
    let link = BankLink::start().await;
    (link.state.lock().blocked_addresses).extend(blocked.iter().map(|it| it.address.clone()));
    for (proven, &holder) in round
        .prove_honest()
        .into_iter()
        .zip(holders[..holder_count].iter().cycle())
    {
        let targets = [blocked.clone(), vec![cluster.get_endpoint(holder)]].concat();
        round.send_header(&proven).await;
        let path = cluster
            .nodes
            .get_directory()
            .get_bank_config_path(BankId(proven.bank));
        let session = Session::open(&link.load_config(&path)).unwrap();
        let Submission { header, body, .. } = &proven.submission;
        let upload = session.upload_body(header, body.clone(), &targets, Default::default());
        run_with_timeout("an upload", upload).await.unwrap();
    }
}

/// The alarm is due 3 s after the third upload.
#[tokio::test]
#[should_panic(expected = "known issue: banks are counted per receiving node")]
async fn known_issue_banks_that_upload_to_different_nodes_report_an_unreachable_one() {
    let cluster = Cluster::start(Setup::new(4, 4)).await;
    upload_past_blocked_nodes(&cluster, 4).await;
    cluster.disarm_failpoint(ANY_NODE, "report_unreachable");
    let alarm = cluster.wait_for_alarm("unreachable_from_banks", None);
    let result = tokio::time::timeout(Duration::from_secs(8), alarm).await;
    assert!(
        result.is_ok(),
        "known issue: banks are counted per receiving node"
    );
}

/// Each bank reaches the first node, on a full link whose queue delays the answers by 3 s.
#[tokio::test]
async fn node_behind_a_full_link_is_not_reported_as_unreachable_from_banks() {
    const DIMENSION: usize = 200_000;
    let mut setup = Setup::new(3, 0);
    setup.dimension = DIMENSION;
    let cluster = Cluster::start(setup).await;
    cluster.open_round().await;
    let coordinators = cluster.list_leader_first().await;
    let targets = [1, 0].map(|index| cluster.get_endpoint(coordinators[index]));
    join_all((1..=6).map(async |id| {
        let link = BankLink::start().await;
        let bank = cluster.nodes.open_bank(BankId(id)).unwrap();
        let round = bank.await_next_round().await.unwrap();
        let prepared = bank.prepare(&round, vec![1_i16; DIMENSION]).await.unwrap();
        let submission = prepared.load_submission().await.unwrap();
        let send = bank
            .get_session()
            .send_header(&submission, Default::default());
        run_with_timeout("the header", send).await.unwrap();
        let session = link.open_bank(&cluster, id).get_session().clone();
        (link.state.lock().congested_addresses).insert(targets[0].address.clone());
        link.state.lock().round_trip = Duration::from_secs(3);
        let is_connected = async || {
            session
                .get_client()
                .connect(&targets[0], CALL_TIMEOUT)
                .await
                .is_ok()
        };
        wait_until("a connection on the full link", is_connected).await;
        link.state.lock().round_trip = Duration::ZERO;
        let Submission { header, body, .. } = &submission;
        wait_until("an upload", async || {
            let upload = session.upload_body(header, body.clone(), &targets, Default::default());
            upload.await.is_ok()
        })
        .await;
    }))
    .await;
    let alarm = cluster.wait_for_alarm("unreachable_from_banks", None);
    let result = tokio::time::timeout(Duration::from_secs(30), alarm).await;
    assert!(
        result.is_err(),
        "a node behind a full link is reported as unreachable"
    );
}

#[tokio::test]
async fn node_that_has_died_is_not_reported_as_unreachable_from_banks() {
    let cluster = Cluster::start(Setup::new(4, 4)).await;
    upload_past_blocked_nodes(&cluster, 1).await;
    let nodes = cluster.nodes.list_nodes(Role::Ingest);
    cluster.kill_nodes(&nodes[..1]);
    cluster.disarm_failpoint(ANY_NODE, "report_unreachable");
    cluster.wait_for_alarm("unreachable_from_banks", None).await;
    let mut alarms = cluster.operator.get_status().await.unwrap().alarms;
    alarms.retain(|alarm| alarm.kind == "unreachable_from_banks");
    let expected = format!("no answer from {}, although", nodes[1]);
    assert!(
        alarms.iter().all(|it| it.message.contains(&expected)),
        "{alarms:?}"
    );
}

/// Releases the clock, and waits until the wait for a verdict names `verifier` alone.
async fn expect_late_verifier(cluster: &Cluster, verifier: Principal) {
    cluster.release_clock();
    let expected = format!("; late or down: {verifier}");
    wait_until(&expected, async || {
        let waits = cluster.operator.get_status().await.unwrap().waits;
        waits
            .iter()
            .any(|wait| wait.to_string().ends_with(&expected))
    })
    .await;
}

#[tokio::test]
async fn wait_for_a_verdict_names_the_paused_verifier() {
    let stop_verifiers = |cluster: &Cluster| cluster.arm_failpoint(ANY_NODE, "lease", "fail");
    let cluster = Cluster::start_with(Setup::new(4, 0), stop_verifiers).await;
    let verifier = cluster.nodes.list_nodes(Role::Verifier)[0];
    let round = cluster.open_round().await;
    round.store_bodies(&round.prove_honest()).await;
    cluster.nodes.pause_node(verifier);
    expect_late_verifier(&cluster, verifier).await;
}

/// The verifier sends heartbeats. This test takes a lease in its name, and never reports.
#[tokio::test]
async fn wait_for_a_verdict_names_the_verifier_whose_lease_has_expired() {
    let stop_verifiers = |cluster: &Cluster| cluster.arm_failpoint(ANY_NODE, "lease", "fail");
    let cluster = Cluster::start_with(Setup::new(4, 0), stop_verifiers).await;
    let verifier = cluster.nodes.list_nodes(Role::Verifier)[0];
    let round = cluster.open_round().await;
    round.store_bodies(&round.prove_honest()).await;
    let client = cluster.open_node_client(verifier);
    // A new leader knows no earlier lease.
    let take_leases = async {
        loop {
            let leader = cluster.get_endpoint(cluster.wait_for_leader().await);
            let request = LeaseWork {
                incarnation: 0,
                is_drained: true,
            };
            _ = client.call(&leader, request, CALL_TIMEOUT).await;
            tokio::time::sleep(Duration::from_secs(10)).await;
        }
    };
    tokio::select! {
        () = take_leases => {}
        () = expect_late_verifier(&cluster, verifier) => {}
    }
}

#[tokio::test]
async fn status_after_the_loss_of_two_of_four_disks_promises_no_election() {
    let cluster = Cluster::start(Setup::new(4, 0)).await;
    cluster.run_round().await;
    let members = cluster.list_coordinators();
    cluster.wait_until_caught_up(members[3]).await;
    cluster.kill_nodes(&members[..2]);
    (members[..2].iter()).for_each(|&node| cluster.nodes.wipe_node(node).unwrap());
    cluster.start_nodes(&members[..2]);
    let names_the_disks = |status: &ClusterStatus| {
        let problems = Health::from_cluster(status).problems.join(" ");
        status.voters.len() == 2
            && problems.contains("4 of 4 coordinators are reachable: only 2 have the disk")
    };
    (cluster.wait_for_status(members[3], "the lost disks", names_the_disks)).await;
    cluster.kill_nodes(&members[2..3]);
    let statuses = join_all((0..12).map(|_| cluster.operator.get_status())).await;
    assert!(statuses.into_iter().all(|it| it.unwrap().rounds.len() == 1));
}
