//! Coordinators that must take no seat, or must stop: a dead newcomer, a replaced member, and one on a wrong volume.

use std::{collections::BTreeSet, fs, path::Path, process::Command};

use proofgate_core::{Consortium, CoordinatorId, Principal, Role, state::Operation};
use proofgate_proto::status::ClusterStatus;

use crate::{
    eviction::{evict, wait_for_voters},
    support::{ANY_NODE, Cluster, Setup, wait_until},
};

define_tests! {
    coordinator_refuses_the_restart_of_another_cluster: start_on_foreign_file("restart");
    coordinator_refuses_the_suspended_state_of_another_cluster: start_on_foreign_file("suspended-state");
}

/// Starts a newcomer, and orders that it replaces `leaver`.
async fn order_replacement(cluster: &Cluster, leaver: Principal) -> Principal {
    let ((newcomer, new), old) = (cluster.add_coordinator(), CoordinatorId(leaver.id));
    cluster.start_nodes(&[newcomer]);
    (cluster.operate(Operation::ReplaceCoordinator { old, new })).await;
    newcomer
}

async fn wait_for_exit(cluster: &Cluster, node: Principal, expected_error: &str) {
    let has_exited = async || cluster.nodes.list_exits().iter().any(|it| it.node == node);
    wait_until(&format!("{node} to exit"), has_exited).await;
    cluster.kill_nodes(&[node]);
    let log = fs::read_to_string(cluster.nodes.get_directory().get_node(node).get_log_path());
    assert!(log.unwrap().contains(expected_error));
}

#[tokio::test]
async fn coordinator_refuses_the_order_record_of_another_cluster() {
    let get_path = |cluster: &Cluster| {
        let directory = (cluster.nodes.get_directory()).get_node(cluster.list_coordinators()[0]);
        directory.get_identity_path().join("order-record")
    };
    let bytes = {
        let other = Cluster::start(Setup::new(3, 0)).await;
        // The first coordinator must confirm the order.
        other.kill_nodes(&other.list_coordinators()[2..]);
        other.operate(Operation::Pause).await;
        fs::read(get_path(&other)).unwrap()
    };
    let cluster = Cluster::start(Setup::new(3, 0)).await;
    let target = cluster.list_coordinators()[0];
    cluster.kill_nodes(&[target]);
    fs::write(get_path(&cluster), bytes).unwrap();
    cluster.start_nodes(&[target]);
    wait_for_exit(&cluster, target, "it belongs to cluster").await;
}

#[tokio::test]
async fn newcomer_that_dies_after_its_report_takes_no_seat_until_it_returns() {
    let cluster = Cluster::start(Setup::new(4, 0)).await;
    let round = cluster.open_round().await;
    round.submit_all().await;
    let members = cluster.list_leader_first().await;
    let newcomer = order_replacement(&cluster, members[1]).await;
    let has_readiness = |expected| {
        move |status: &ClusterStatus| {
            status
                .newcomer
                .is_some_and(|it| it.has_caught_up == expected)
        }
    };
    (cluster.wait_for_status(members[0], "the report", has_readiness(true))).await;
    cluster.kill_nodes(&[newcomer, members[2]]);
    (cluster.wait_for_status(members[0], "its withdrawal", has_readiness(false))).await;
    round.finish().await;
    cluster.run_round().await;

    cluster.start_nodes(&[newcomer]);
    (cluster.wait_for_status(newcomer, "a vote", |status| status.is_ready)).await;
    cluster.run_round().await;
}

#[tokio::test]
async fn leaver_that_was_paused_during_its_replacement_exits() {
    let cluster = Cluster::start(Setup::new(4, 0)).await;
    cluster.disarm_failpoint(ANY_NODE, "ignore_denials");
    let mut members = cluster.list_leader_first().await;
    let leaver = members.pop().unwrap();
    // Unlike a pause, this leaves it no buffered entries.
    cluster.kill_nodes(&[leaver]);
    members.push(order_replacement(&cluster, leaver).await);
    wait_for_voters(&cluster, &members).await;
    cluster.start_nodes(&[leaver]);
    wait_for_exit(&cluster, leaver, "was revoked or replaced").await;
    cluster.run_round().await;
}

/// They get no further view, so they would report `no_leader`, and miss the revocations of banks.
#[tokio::test]
async fn revoked_ingest_node_and_verifier_exit() {
    let cluster = Cluster::start(Setup::new(4, 4)).await;
    cluster.disarm_failpoint(ANY_NODE, "ignore_denials");
    let round = cluster.open_round().await;
    let nodes = [Role::Ingest, Role::Verifier].map(|role| Principal::new(role, 1));
    for node in nodes {
        let revoke = async || {
            cluster
                .operator
                .operate(Operation::Revoke(node))
                .await
                .is_ok()
        };
        wait_until("the revocation", revoke).await;
    }
    for node in nodes {
        wait_for_exit(&cluster, node, &format!("{node} was revoked")).await;
    }
    round.submit_all().await;
    round.finish().await;
}

fn list_file_names(directory: &Path) -> BTreeSet<std::ffi::OsString> {
    let entries = fs::read_dir(directory).unwrap();
    entries.map(|entry| entry.unwrap().file_name()).collect()
}

/// Returns the file `name` of a coordinator after an eviction and `--suspend`.
async fn create_foreign_file(name: &str) -> Vec<u8> {
    let cluster = Cluster::start(Setup::new(4, 0)).await;
    let members = cluster.list_coordinators();
    evict(&cluster, members[3]).await;
    wait_for_voters(&cluster, &members[..3]).await;
    cluster.kill_nodes(&members);
    let directory = cluster.nodes.get_directory().get_node(members[0]);
    let mut suspend = Command::new(env!("CARGO_BIN_EXE_proofgate"));
    suspend.args(["coordinator", "--suspend", "--config"]);
    assert!(
        suspend
            .arg(directory.get_config_path())
            .status()
            .unwrap()
            .success()
    );
    fs::read(directory.get_data_path().join(name)).unwrap()
}

async fn start_on_foreign_file(name: &str) {
    let bytes = create_foreign_file(name).await;
    let cluster = Cluster::start(Setup::new(4, 0)).await;
    let target = cluster.list_coordinators()[0];
    cluster.kill_nodes(&[target]);
    let directory = cluster.nodes.get_directory().get_node(target);
    let paths = [directory.get_data_path(), directory.get_identity_path()];
    fs::write(paths[0].join(name), bytes).unwrap();
    let list_files = || paths.each_ref().map(|path| list_file_names(path));
    let expected = list_files();
    cluster.start_nodes(&[target]);
    wait_for_exit(&cluster, target, "it belongs to cluster").await;
    assert_eq!(list_files(), expected);
}

#[tokio::test]
async fn replaced_coordinator_with_an_empty_log_exits_after_earlier_replacements() {
    let cluster = Cluster::start(Setup::new(3, 0)).await;
    let mut members = cluster.list_coordinators();
    let wiped = members[1];
    for _ in 0..2 {
        let leaver = members.remove(0);
        members.push(order_replacement(&cluster, leaver).await);
        wait_for_voters(&cluster, &members).await;
        wait_for_exit(&cluster, leaver, "revoked or replaced").await;
    }
    let session = cluster.operator.get_session();
    session.follow_committee().await.unwrap();
    let path = cluster.nodes.get_directory().get_consortium_path();
    let mut consortium: Consortium = toml::from_str(&fs::read_to_string(&path).unwrap()).unwrap();
    consortium.committee_changes = session.get_committees().get_changes_after(0).to_vec();
    fs::write(path, toml::to_string(&consortium).unwrap()).unwrap();
    cluster.nodes.wipe_node(wiped).unwrap();
    fs::write(
        cluster.nodes.get_directory().get_node(wiped).get_log_path(),
        "",
    )
    .unwrap();
    cluster.disarm_failpoint(ANY_NODE, "ignore_denials");
    cluster.start_nodes(&[wiped]);
    let has_exited = async || cluster.nodes.list_exits().len() == 3;
    wait_until("the second exit", has_exited).await;
    wait_for_exit(&cluster, wiped, "revoked or replaced").await;
}
