//! The eviction of an unused id restarts a cluster that has lost half of its disks or more.

use std::{fs, process::Command};

use proofgate_client::EvictionOptions;
use proofgate_core::{
    Certificate, CoordinatorId, Principal, state::Operation, timeouts::CALL_TIMEOUT,
};
use proofgate_proto::{
    bank::ListCertificates,
    operator::{GetRetained, SUSPENSION_CAUSE},
};
use proofgate_transport::Code;

use crate::{
    eviction::{run_suspend, wait_for_voters},
    support::{Cluster, Setup, assert_stalls, run_with_timeout, wait_until},
};

async fn restart_cluster(cluster: &Cluster) -> Result<Option<Certificate>, String> {
    let restart = cluster.operator.evict_non_member(CoordinatorId(999));
    (run_with_timeout("the restart", restart).await).map_err(|error| error.to_string())
}

/// Asserts that the eviction of `evicted` fails and names `rounds`, and then runs it with their loss accepted.
async fn accept_lost_rounds(cluster: &Cluster, evicted: u32, rounds: &str) {
    let run_eviction = |accepts_lost_rounds| {
        let options = EvictionOptions {
            allows_non_member: true,
            accepts_lost_rounds,
            ..EvictionOptions::default()
        };
        let eviction = (cluster.operator).run_eviction(CoordinatorId(evicted), options);
        run_with_timeout("the eviction", eviction)
    };
    let error = run_eviction(false).await.unwrap_err().to_string();
    assert!(error.contains(&format!("data of {rounds},")), "{error}");
    run_eviction(true).await.unwrap();
}

/// Stops `members`, and deletes the data directories of the first two.
fn lose_two_disks(cluster: &Cluster, members: &[Principal]) {
    cluster.kill_nodes(members);
    (members[..2].iter()).for_each(|&node| cluster.nodes.wipe_node(node).unwrap());
}

/// Restarts the cluster while the data directories of the first two `members` are not mounted.
async fn restart_without_two_volumes(cluster: &Cluster, members: &[Principal]) {
    for &member in members {
        cluster.wait_until_caught_up(member).await;
    }
    cluster.kill_nodes(&members[..2]);
    for volume in members[..2].iter().map(|&it| cluster.get_data_path(it)) {
        fs::rename(&volume, volume.with_extension("old")).unwrap();
    }
    cluster.start_nodes(&members[..2]);
    restart_cluster(cluster).await.unwrap();
    wait_for_voters(cluster, members).await;
}

/// Stops `members`, and replaces the data directories of the first two with those from before the restart.
fn mount_old_volumes(cluster: &Cluster, members: &[Principal]) {
    cluster.kill_nodes(members);
    for volume in members[..2].iter().map(|&it| cluster.get_data_path(it)) {
        fs::remove_dir_all(&volume).unwrap();
        fs::rename(volume.with_extension("old"), volume).unwrap();
    }
}

async fn wait_for_stored_rounds(cluster: &Cluster, member: Principal, rounds: &[u64]) {
    let client = cluster.operator.get_session().get_client();
    let endpoint = cluster.get_endpoint(member);
    wait_until("the stored rounds", async || {
        let retained = client.call(&endpoint, GetRetained, CALL_TIMEOUT).await;
        retained.is_ok_and(|it| rounds.iter().all(|round| it.stored_rounds.contains(round)))
    })
    .await;
}

#[tokio::test]
async fn suspended_member_without_a_log_asks_a_bank_to_retry() {
    let cluster = Cluster::start(Setup::new(3, 0)).await;
    let members = cluster.list_coordinators();
    lose_two_disks(&cluster, &members);
    assert!(run_suspend(&cluster, members[0]).status.success());
    cluster.start_nodes(&members[..1]);
    let (client, endpoint) = (
        cluster.get_session(1).get_client(),
        cluster.get_endpoint(members[0]),
    );
    wait_until("an answer", async || {
        let call = client.call(&endpoint, ListCertificates { first_round: 1 }, CALL_TIMEOUT);
        let status = call.await.unwrap_err();
        assert_ne!(status.code(), Code::PermissionDenied, "{status}");
        status.message().ends_with(SUSPENSION_CAUSE)
    })
    .await;
}

#[tokio::test]
async fn new_disk_denies_an_evicted_coordinator_and_a_revoked_bank() {
    use proofgate_core::BankId;
    use proofgate_node::rpc::GetWriteClaim;

    let cluster = Cluster::start(Setup::new(3, 0)).await;
    let members = cluster.list_coordinators();
    crate::eviction::evict(&cluster, members[2]).await;
    cluster.operate(Operation::Revoke(BankId(1).into())).await;
    lose_two_disks(&cluster, &members);
    cluster.start_nodes(&members[..1]);
    let endpoint = cluster.get_endpoint(members[0]);
    let [member, evicted] = [1, 2].map(|index| cluster.open_node_client(members[index]));
    wait_until("an answer to a member", async || {
        (member.call(&endpoint, GetWriteClaim(1), CALL_TIMEOUT).await).is_ok()
    })
    .await;
    let call = evicted.call(&endpoint, GetWriteClaim(1), CALL_TIMEOUT);
    assert_eq!(call.await.unwrap_err().code(), Code::PermissionDenied);
    let bank = cluster.get_session(1).get_client();
    let call = bank.call(&endpoint, ListCertificates { first_round: 1 }, CALL_TIMEOUT);
    assert_eq!(call.await.unwrap_err().code(), Code::PermissionDenied);
}

#[tokio::test]
async fn unused_id_restarts_the_cluster_each_time() {
    let cluster = Cluster::start(Setup::new(3, 0)).await;
    for _ in 0..2 {
        wait_for_voters(&cluster, &cluster.list_coordinators()).await;
        let round = cluster.open_round().await;
        let certificate = restart_cluster(&cluster).await.unwrap();
        assert_eq!(certificate.map(|it| it.round), Some(round.number));
    }
}

#[tokio::test]
async fn volumes_from_before_a_restart_elect_no_leader() {
    let cluster = Cluster::start(Setup::new(3, 0)).await;
    cluster.run_round().await;
    let members = cluster.list_coordinators();
    // The leader has the model of that round.
    let leader = cluster.wait_for_leader().await;
    let others = Vec::from_iter(members.iter().copied().filter(|&node| node != leader));
    let volumes = Vec::from_iter(others.iter().map(|&node| cluster.get_data_path(node)));
    cluster.kill_nodes(&members);
    for volume in &volumes {
        fs::rename(volume, volume.with_extension("old")).unwrap();
    }
    cluster.start_nodes(&members);
    restart_cluster(&cluster).await.unwrap();
    wait_for_voters(&cluster, &members).await;
    cluster.kill_nodes(&[leader]);
    cluster.open_round().await;
    cluster.kill_nodes(&members);
    for volume in &volumes {
        fs::remove_dir_all(volume).unwrap();
        fs::rename(volume.with_extension("old"), volume).unwrap();
    }
    cluster.start_nodes(&others);
    assert_stalls("an election", cluster.wait_for_leader()).await;
    (cluster.wait_for_status(others[0], "an empty log", |it| it.rounds.is_empty())).await;
}

#[tokio::test]
async fn restart_needs_the_absent_member_that_has_the_last_rounds() {
    let cluster = Cluster::start(Setup::new(4, 0)).await;
    let members = cluster.list_leader_first().await;
    cluster.kill_nodes(&members[3..]);
    cluster.run_round().await;
    let round = cluster.open_round().await;
    let submissions = round.submit_all().await;
    round.finish().await;
    lose_two_disks(&cluster, &members);
    cluster.start_nodes(&[members[0], members[1], members[3]]);
    let error = restart_cluster(&cluster).await.unwrap_err();
    assert!(
        error.contains(&format!("{} did not answer", members[2])),
        "{error}"
    );
    cluster.start_nodes(&members[2..3]);
    restart_cluster(&cluster).await.unwrap();
    round.expect_receipts(&submissions).await;
    cluster.run_round().await;
}

/// The signers' records have the certificates of two rounds whose ledgers are lost.
#[tokio::test]
async fn new_disk_accepts_the_state_of_a_restart_that_lacks_two_rounds() {
    let cluster = Cluster::start(Setup::new(3, 0)).await;
    let members = cluster.list_leader_first().await;
    cluster.kill_nodes(&members[2..]);
    for _ in 0..2 {
        cluster.run_round().await;
    }
    lose_two_disks(&cluster, &members);
    cluster.start_nodes(&members);
    accept_lost_rounds(&cluster, 999, "round 1 and round 2").await;
    wait_for_voters(&cluster, &members).await;
    cluster.nodes.wipe_node(members[0]).unwrap();
    cluster.start_nodes(&members[..1]);
    (cluster.wait_for_status(members[0], "the snapshot", |it| it.applied_index > 0)).await;
}

#[tokio::test]
async fn newcomer_accepts_the_state_of_an_eviction_that_lacks_two_rounds() {
    let cluster = Cluster::start(Setup::new(3, 0)).await;
    let members = cluster.list_leader_first().await;
    cluster.kill_nodes(&members[2..]);
    for _ in 0..2 {
        cluster.run_round().await;
    }
    lose_two_disks(&cluster, &members);
    cluster.start_nodes(&members[1..]);
    accept_lost_rounds(&cluster, members[0].id, "round 1 and round 2").await;
    wait_for_voters(&cluster, &members[1..]).await;
    let (node, member) = cluster.add_coordinator();
    cluster.start_nodes(&[node]);
    wait_until("the order", async || {
        (cluster.operator.add_coordinator(member.clone()).await).is_ok()
    })
    .await;
    (cluster.wait_for_status(node, "the snapshot", |it| it.applied_index > 0)).await;
}

#[tokio::test]
async fn restart_needs_no_absent_member_for_an_expired_round() {
    let mut setup = Setup::new(3, 0);
    let mut settings = setup.settings.clone();
    (setup.settings.retained_rounds, settings.retained_rounds) = (1, 12);
    let cluster = Cluster::start(setup).await;
    for _ in 0..2 {
        cluster.run_round().await;
    }
    cluster.operate(Operation::Configure(settings)).await;
    let members = cluster.list_coordinators();
    cluster.wait_until_caught_up(members[2]).await;
    lose_two_disks(&cluster, &members[..2]);
    cluster.start_nodes(&members[1..2]);
    restart_cluster(&cluster).await.unwrap();
}

/// Leaves rounds 1 to 3 only on two volumes that have missed a restart, and returns whether another one succeeds.
async fn restart_on_old_volumes(cluster: &Cluster) -> bool {
    let members = cluster.list_coordinators();
    for _ in 0..3 {
        cluster.run_round().await;
    }
    cluster.open_round().await;
    wait_for_stored_rounds(cluster, members[0], &[1, 2, 3]).await;
    restart_without_two_volumes(cluster, &members).await;
    mount_old_volumes(cluster, &members);
    cluster.nodes.wipe_node(members[2]).unwrap();
    cluster.start_nodes(&members);
    let result = restart_cluster(cluster).await;
    (result.inspect_err(|error| assert!(error.contains("every certificate"), "{error}"))).is_ok()
}

/// Their state would revive expired checkpoints and access rights. `audit salvage` reads them instead.
#[tokio::test]
async fn restart_refuses_volumes_that_missed_a_restart() {
    let cluster = Cluster::start(Setup::new(3, 0)).await;
    assert!(!restart_on_old_volumes(&cluster).await);
}

#[tokio::test]
async fn old_volumes_do_not_replace_the_absent_member_that_has_the_last_round() {
    let cluster = Cluster::start(Setup::new(3, 0)).await;
    let members = cluster.list_coordinators();
    cluster.run_round().await;
    cluster.open_round().await;
    for &member in &members {
        wait_for_stored_rounds(&cluster, member, &[1]).await;
    }
    restart_without_two_volumes(&cluster, &members).await;
    let round = cluster.open_round().await;
    cluster.operate(Operation::Pause).await;
    let submissions = round.submit_all().await;
    round.finish().await;
    wait_for_stored_rounds(&cluster, members[2], &[round.number]).await;
    mount_old_volumes(&cluster, &members);
    cluster.start_nodes(&members[..2]);
    let error = restart_cluster(&cluster).await.unwrap_err();
    // The signers' records name the last round only if they have moved past its certificate.
    let expected = [round.number - 1, round.number]
        .map(|number| format!("up to round {number}; {} did not answer", members[2]));
    assert!(expected.iter().any(|it| error.contains(it)), "{error}");
    cluster.start_nodes(&members[2..]);
    restart_cluster(&cluster).await.unwrap();
    round.expect_receipts(&submissions).await;
}

#[tokio::test]
async fn eviction_of_the_lost_holder_of_the_last_round_allows_a_rollback() {
    let cluster = Cluster::start(Setup::new(3, 0)).await;
    let members = cluster.list_leader_first().await;
    cluster.run_round().await;
    wait_for_stored_rounds(&cluster, members[2], &[1]).await;
    let round = cluster.open_round().await;
    cluster.wait_until_caught_up(members[2]).await;
    cluster.kill_nodes(&members[2..]);
    round.submit_all().await;
    round.finish().await;
    lose_two_disks(&cluster, &members);
    cluster.start_nodes(&members[1..]);
    let error = restart_cluster(&cluster).await.unwrap_err();
    assert!(error.contains("data of round 2,"), "{error}");
    accept_lost_rounds(&cluster, members[0].id, "round 2").await;
    let rollback = cluster.operator.roll_back(1, None);
    run_with_timeout("the rollback", rollback).await.unwrap();
    wait_until("the certificate of the rollback", async || {
        let info = cluster.get_session(1).get_round().await.unwrap();
        let latest = info.latest_certificate.unwrap();
        latest.statement.get_replacement().is_some()
    })
    .await;
}

/// The last certificate is the restart's own abort of round 2.
#[tokio::test]
async fn restart_keeps_an_earlier_round_that_only_an_absent_member_holds() {
    let mut setup = Setup::new(3, 0);
    setup.settings.retained_rounds = 1;
    let cluster = Cluster::start(setup).await;
    let members = cluster.list_leader_first().await;
    cluster.kill_nodes(&members[2..]);
    cluster.run_round().await;
    cluster.open_round().await;
    cluster.kill_nodes(&members[..2]);
    cluster.nodes.wipe_node(members[1]).unwrap();
    cluster.start_nodes(&members[1..]);
    let error = restart_cluster(&cluster).await.unwrap_err();
    let is_absent = error.contains(&format!("{} did not answer", members[0]));
    assert!(error.contains("data of round 1,") && is_absent, "{error}");
    cluster.start_nodes(&members[..1]);
    restart_cluster(&cluster).await.unwrap();
    let fetch = (cluster.operator.get_session()).fetch_audit_bundle(Some(1), false);
    let bundle = run_with_timeout("the audit bundle", fetch).await.unwrap();
    assert!(bundle.publication.is_some());
}

/// The leader's handover lasts longer than its freeze, since the others have left Raft.
#[tokio::test]
async fn leader_exits_on_a_signal_during_its_freeze() {
    let cluster = Cluster::start(Setup::new(3, 0)).await;
    let members = cluster.list_leader_first().await;
    let leader = members[0];
    cluster.arm_failpoint(leader, "signer_frozen", "pause once");
    let terminate = async {
        let process_id = cluster.wait_for_failpoint(leader, "signer_frozen").await;
        for &member in &members[1..] {
            let path = cluster.get_data_path(member).join("suspended-state");
            wait_until("a suspension", async || path.exists()).await;
        }
        let script = format!("kill -TERM {process_id}; kill -CONT {process_id}");
        assert!(
            Command::new("sh")
                .args(["-c", &script])
                .status()
                .unwrap()
                .success()
        );
        wait_until("the exit", async || !cluster.nodes.list_exits().is_empty()).await;
        cluster.start_nodes(&[leader]);
    };
    tokio::join!(restart_cluster(&cluster), terminate)
        .0
        .unwrap();
    cluster.run_round().await;
}
