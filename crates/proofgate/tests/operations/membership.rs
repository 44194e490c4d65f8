//! Changes of banks, nodes and certificates while rounds run.

use std::time::{Duration, Instant};

use proofgate_core::{BankId, CoordinatorId, Principal, Role};
use proofgate_node::rpc::FetchProofs;
use proofgate_proto::bank::ListCertificates;
use proofgate_transport::{
    Code, Rpc,
    pki::{CERTIFICATE_FILE, issue_identity},
};

use crate::{
    access::{GET_ROUND, connect_as},
    support::{
        DIMENSION, assert_contains,
        cluster::{BANK_COUNT, TestCluster, create_long_settings, create_settings},
        command::Shell,
        fetch_path,
        load::Load,
        parse_principal,
        raw_connection::RawConnection,
        train_model, wait_until, wait_until_ready,
    },
};

const SUBMIT: &str = "proofgate submit trained.safetensors --base model.safetensors --json";

async fn wait_until_denied(connection: &RawConnection, path: &str) {
    let is_denied = async || {
        connection
            .send_bytes(path, Vec::new())
            .await
            .unwrap()
            .code()
            == Code::PermissionDenied
    };
    wait_until(&format!("{path} is denied"), is_denied).await;
}

fn read_counter(cluster: &TestCluster, node: Principal, name: &str) -> u64 {
    let metrics = fetch_path(cluster.get_monitor_address(node), "/metrics");
    let value = metrics
        .lines()
        .find_map(|line| line.strip_prefix(&format!("proofgate_{name}_total ")));
    value.unwrap().parse().unwrap()
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn one_command_enrolls_3000_banks_or_none() {
    let cluster = TestCluster::start_minimal(create_settings()).await;
    let (shell, authority) = (
        &cluster.operator_shell,
        cluster.get_directory().load_authority().unwrap(),
    );
    shell.run_script("mkdir certificates");
    for id in 101..=3_100 {
        let directory = shell.directory.join("scratch");
        issue_identity(&authority, &directory, BankId(id).into()).unwrap();
        std::fs::rename(
            directory.join(CERTIFICATE_FILE),
            shell.directory.join(format!("certificates/bank-{id}.crt")),
        )
        .unwrap();
        std::fs::remove_dir_all(directory).unwrap();
    }
    let count_banks = || cluster.run_operator("roster").lines().count() as u32;
    shell.expect_error(
        "proofgate operator enroll certificates identity/identity.crt",
        "expected the certificate of a bank, found operator-1",
    );
    assert_eq!(count_banks(), BANK_COUNT);
    for _ in 0..2 {
        assert_contains(
            &cluster.run_operator("enroll certificates"),
            "enroll 3000 banks",
        );
        assert_eq!(count_banks(), BANK_COUNT + 3_000);
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn revocation_applies_to_open_connections() {
    let cluster = TestCluster::create(1, 1, create_long_settings())
        .start_nodes()
        .await;
    cluster.open_round().await;
    let shell = cluster.get_bank_shell(1);
    shell.run_script("proofgate model get --output model.safetensors");
    train_model(&shell.directory, 1.0);
    let ingest = parse_principal("ingest-1");
    for (caller, path) in [
        ("bank-1", proofgate_proto::blob::ReadBlob::PATH),
        ("verifier-1", FetchProofs::PATH),
    ] {
        let mut connections = Vec::new();
        for node in cluster
            .list_nodes(Role::Coordinator)
            .into_iter()
            .chain([ingest])
        {
            let connection = connect_as(&cluster, parse_principal(caller), node).await;
            assert_eq!(
                connection
                    .send_bytes(path, Vec::new())
                    .await
                    .unwrap()
                    .code(),
                Code::InvalidArgument
            );
            connections.push(connection);
        }
        cluster.run_operator(&format!("revoke {caller}"));
        for connection in &connections {
            wait_until_denied(connection, path).await;
        }
    }
    assert_contains(
        &shell.expect_exit(SUBMIT, 3, "revoked bank"),
        r#""reason":"revoked_bank""#,
    );
    cluster.run_operator("revoke ingest-1");
    for node in [ingest, parse_principal("verifier-1")] {
        let has_exited = async || cluster.list_exits().iter().any(|exit| exit.node == node);
        wait_until(&format!("{node} has exited"), has_exited).await;
    }
    let bank = cluster.open_bank(BankId(2)).unwrap();
    bank.submit(
        &bank.await_next_round().await.unwrap(),
        vec![1i16; DIMENSION],
    )
    .await
    .unwrap();
    assert_contains(&cluster.run_operator("roster"), "revoked verifier-1");
    cluster.operator_shell.expect_error(
        "proofgate operator revoke operator-1",
        "cannot revoke itself",
    );
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_rotated_key_replaces_the_old_one_within_a_round() {
    let cluster = TestCluster::start_minimal(create_long_settings()).await;
    cluster.open_round().await;
    let (bank, leader) = (
        parse_principal("bank-1"),
        cluster.wait_for_leader().await.unwrap(),
    );
    let old_connection = connect_as(&cluster, bank, leader).await;
    assert_eq!(
        old_connection
            .send_request(&GET_ROUND)
            .await
            .unwrap()
            .code(),
        Code::Ok
    );

    let shell = Shell::new(cluster.get_directory().get_path().join("rotated"));
    shell.run_script("cp ../consortium.toml .");
    cluster.issue_certificate(&shell, bank, "1d");
    cluster.operator_shell.expect_error(
        "proofgate operator enroll ../rotated/bank-1.crt",
        "rotate its key instead",
    );
    cluster.run_operator("rotate-key ../rotated/bank-1.crt");

    wait_until_denied(&old_connection, ListCertificates::PATH).await;
    shell.run_script("proofgate model get --output model.safetensors");
    train_model(&shell.directory, 1.0);
    assert_eq!(shell.read_json(SUBMIT)["outcome"], "accepted");
    cluster.operator_shell.expect_error(
        "proofgate operator rotate-key ../banks/1/identity/identity.crt",
        "in use or revoked",
    );
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn renewed_certificates_outlast_the_old_ones_without_a_restart() {
    let cluster = TestCluster::create(1, 1, create_settings());
    let nodes = cluster
        .get_directory()
        .list_nodes()
        .unwrap()
        .into_iter()
        .map(|directory| directory.node);
    let mut machines: Vec<_> = nodes
        .map(|node| (node, cluster.get_node_shell(node)))
        .collect();
    machines.push((parse_principal("bank-1"), cluster.get_bank_shell(1)));
    let issue_certificates = |cluster: &TestCluster, validity| {
        machines
            .iter()
            .for_each(|(principal, shell)| cluster.issue_certificate(shell, *principal, validity));
    };
    issue_certificates(&cluster, "25s");
    let expiry = Instant::now() + Duration::from_secs(25);
    let cluster = cluster.start_nodes().await;
    let mut load = Load::start(&cluster).await;
    let (bank, coordinator) = (machines.last().unwrap().0, machines[0].0);
    let old_connection = connect_as(&cluster, bank, coordinator).await;
    issue_certificates(&cluster, "365d");

    tokio::time::sleep_until(expiry.into()).await;
    load.wait_for_rounds(2).await;
    assert!(
        old_connection.send_request(&GET_ROUND).await.is_err(),
        "the old certificate has expired"
    );
    assert!(cluster.list_exits().is_empty());
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn added_nodes_get_work_and_drained_nodes_get_none() {
    let cluster = TestCluster::create(2, 2, create_settings())
        .start_nodes()
        .await;
    let mut load = Load::start(&cluster).await;
    let mut added_nodes = Vec::new();
    for role in [Role::Verifier, Role::Verifier, Role::Ingest, Role::Ingest] {
        let (node, _) = cluster.add_node(role).unwrap();
        cluster.start_node(node).unwrap();
        wait_until_ready(cluster.get_monitor_address(node)).await;
        added_nodes.push(node);
    }
    cluster.register_nodes().await.unwrap();
    let drained_nodes = ["verifier-1", "ingest-1"].map(parse_principal);
    for node in drained_nodes {
        cluster.run_operator(&format!("drain {node}"));
    }
    let count_work = |nodes: &[Principal], name| {
        nodes
            .iter()
            .map(|&node| read_counter(&cluster, node, name))
            .sum::<u64>()
    };
    let count_drained_work =
        || ["proofs", "upload_bytes"].map(|name| count_work(&drained_nodes, name));
    load.wait_for_rounds(1).await;
    let work_before = count_drained_work();
    load.wait_for_rounds(2).await;
    assert_eq!(count_drained_work(), work_before);
    assert!(count_work(&added_nodes, "proofs") > 0 && count_work(&added_nodes, "upload_bytes") > 0);
    assert_eq!(
        cluster
            .operator_shell
            .run_script("proofgate status")
            .matches("drained")
            .count(),
        2
    );

    cluster.kill_node(drained_nodes[1]);
    cluster.run_operator("undrain verifier-1");
    wait_until("verifier-1 has work again", async || {
        read_counter(&cluster, drained_nodes[0], "proofs") > work_before[0]
    })
    .await;
    load.wait_for_rounds(1).await;
}

/// Follows the guide's steps to start a further coordinator, which `new.toml` then describes.
pub fn start_newcomer(cluster: &TestCluster) -> Principal {
    let (new, _) = cluster.add_coordinator();
    let address = cluster.get_listen_address(new);
    let description = cluster.get_node_shell(new).run_script(&format!(
        "proofgate identity describe-coordinator --address {address}"
    ));
    cluster.operator_shell.write_file("new.toml", description);
    cluster.start_node(new).unwrap();
    new
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn committee_grows_to_four_and_evicts_its_leader_while_banks_train() {
    let cluster = TestCluster::create(2, 0, create_settings())
        .start_nodes()
        .await;
    let mut load = Load::start(&cluster).await;
    let new = start_newcomer(&cluster);
    assert_contains(
        &cluster.run_operator("add-coordinator new.toml"),
        "add coordinator 4",
    );
    cluster
        .wait_for_status("four voters", |status| status.voters.len() == 4)
        .await;
    wait_until_ready(cluster.get_monitor_address(new)).await;
    load.wait_for_rounds(1).await;
    let shell = &cluster.operator_shell;
    shell.expect_error(
        "proofgate operator add-coordinator new.toml",
        "already used",
    );
    shell.expect_error(
        "proofgate operator evict coordinator-9",
        "not in the committee",
    );
    shell.expect_exit(
        "proofgate operator evict verifier-1",
        2,
        "expected a coordinator",
    );

    // An eviction aborts the round in progress, which `load` would take for a failure.
    cluster.run_operator("pause");
    cluster
        .wait_for_status("the end of the round", |status| {
            status.rounds[0].model_hash.is_some()
        })
        .await;
    let leader = cluster.wait_for_leader().await.unwrap();
    cluster.pause_node(leader);
    assert_contains(
        &cluster.run_operator(&format!("evict {leader}")),
        "done: evict",
    );
    cluster.run_operator("resume");
    load.wait_for_rounds(2).await;
    assert_contains(
        &cluster.run_operator("log"),
        &format!("evict coordinator {}", leader.id),
    );
    assert_contains(
        &cluster.run_operator("roster"),
        &format!("revoked {leader}"),
    );
}

/// Follows the guide's steps, and kills `old` afterwards.
pub async fn replace_coordinator(cluster: &TestCluster, old: Principal) {
    let new = start_newcomer(cluster);
    cluster.run_operator(&format!("replace-coordinator {old} --with new.toml"));
    let is_replaced = |voters: &[CoordinatorId]| {
        voters.contains(&CoordinatorId(new.id)) && !voters.contains(&CoordinatorId(old.id))
    };
    cluster
        .wait_for_status(&format!("{new} votes instead of {old}"), |status| {
            is_replaced(&status.voters)
        })
        .await;
    cluster.kill_node(old);
}

/// Sends SIGTERM to `node`, and waits until its next process is ready.
async fn restart_node(cluster: &TestCluster, node: Principal) {
    let count_exits = || {
        cluster
            .list_exits()
            .iter()
            .filter(|exit| exit.node == node)
            .count()
    };
    let exit_count = count_exits();
    cluster.terminate_node(node);
    wait_until(&format!("{node} has exited"), async || {
        count_exits() > exit_count
    })
    .await;
    wait_until_ready(cluster.get_monitor_address(node)).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn banks_and_nodes_follow_the_replacement_of_every_founder() {
    let cluster = TestCluster::create(1, 1, create_settings())
        .start_nodes()
        .await;
    let (mut load, mut founders) = (
        Load::start(&cluster).await,
        cluster.list_nodes(Role::Coordinator),
    );
    let leader = cluster.wait_for_leader().await.unwrap();
    founders.sort_by_key(|&node| node == leader);
    let [follower, last_founder, leader] = founders[..] else {
        unreachable!()
    };
    replace_coordinator(&cluster, follower).await;
    replace_coordinator(&cluster, leader).await;

    // Processes that know only the founding committee find the others through the last founder.
    while cluster.wait_for_leader().await.unwrap() == last_founder {
        restart_node(&cluster, last_founder).await;
    }
    for node in ["verifier-1", "ingest-1"].map(parse_principal) {
        restart_node(&cluster, node).await;
    }
    let updated = cluster
        .operator_shell
        .run_script("rm -r state; proofgate consortium update");
    assert_contains(&updated, "coordinator-5");

    replace_coordinator(&cluster, last_founder).await;
    for node in ["verifier-1", "coordinator-4"].map(parse_principal) {
        restart_node(&cluster, node).await;
    }
    load.wait_for_rounds(2).await;
    cluster
        .operator_shell
        .run_script("rm -r state; proofgate consortium update");
    let round = load.get_ended_round();
    let report = cluster.get_bank_shell(1).run_script(&format!(
        "receipt=$(echo state/*/receipts/round-{round}.json)
        proofgate receipt verify $receipt --consortium ../../consortium.toml
        proofgate audit fetch --round {round} --output round.audit
        proofgate audit verify round.audit --receipt $receipt --consortium ../../consortium.toml"
    ));
    assert_contains(&report, "bank 1 is included exactly once");

    let forged = cluster
        .operator_shell
        .read_text("../consortium.toml")
        .replace("id = 6", "id = 7");
    cluster
        .operator_shell
        .write_file("../consortium.toml", forged);
    cluster
        .operator_shell
        .expect_error("proofgate status", "invalid committee_changes");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_rolling_restart_costs_no_bank_its_round() {
    let cluster = TestCluster::create(3, 3, create_settings())
        .start_nodes()
        .await;
    let mut load = Load::start_in_real_time(&cluster).await;
    let nodes = cluster.get_directory().list_nodes().unwrap();
    let mut restart_count = 0;
    // Restarts continue without a pause, so that some coincide with each phase of a round.
    while load.get_ended_round() < 3 || restart_count < nodes.len() {
        let node = nodes[restart_count % nodes.len()].node;
        restart_count += 1;
        restart_node(&cluster, node).await;
        load.check_banks();
    }
    load.wait_for_rounds(1).await;
    assert!(
        cluster
            .list_exits()
            .iter()
            .all(|exit| exit.status.success()),
        "{:?}",
        cluster.list_exits()
    );
}
