//! An eviction keeps a confirmed order whose holders have lost their data directories.

use proofgate_client::EvictionOptions;
use proofgate_core::{BankId, CoordinatorId, Principal, state::Operation, timeouts::CALL_TIMEOUT};
use proofgate_proto::{get_endpoint, operator::ReadTranscript, status::ClusterStatus};

use crate::{
    eviction::evict,
    support::{Cluster, Setup, run_with_timeout, wait_until},
};

const REVOKED: BankId = BankId(10);

define_tests! {
    eviction_from_3_keeps_a_revocation_after_a_lost_disk: evict_after_lost_disks(3);
    eviction_from_4_keeps_a_revocation_after_two_lost_disks: evict_after_lost_disks(4);
}

/// Revokes a bank while one coordinator is down, and stops the others. Returns the leader, the one that was down,
/// and the remaining ones, whose data directories are empty.
async fn lose_revocation(cluster: &Cluster) -> Vec<Principal> {
    cluster.run_round().await;
    cluster.open_round().await;
    let coordinators = cluster.list_leader_first().await;
    cluster.wait_until_caught_up(coordinators[1]).await;
    cluster.kill_nodes(&coordinators[1..2]);
    cluster.operate(Operation::Revoke(REVOKED.into())).await;
    cluster.kill_nodes(&coordinators);
    (coordinators[2..].iter()).for_each(|&node| cluster.nodes.wipe_node(node).unwrap());
    coordinators
}

async fn evict_after_lost_disks(coordinator_count: u32) {
    let cluster = Cluster::start(Setup::new(coordinator_count, 0)).await;
    let coordinators = lose_revocation(&cluster).await;
    cluster.start_nodes(&coordinators[1..]);
    evict(&cluster, coordinators[0]).await;
    let administration = cluster.operator.get_administration().await.unwrap();
    assert!(!administration.roster.banks.contains_key(&REVOKED));
    cluster.open_round().await;
}

/// The procedure of `docs/membership.md`. No coordinator is revoked, and every one gets its vote back.
#[tokio::test]
async fn eviction_of_an_unused_id_restarts_a_cluster_that_has_lost_two_of_four_disks() {
    let cluster = Cluster::start(Setup::new(4, 0)).await;
    let round = cluster.open_round().await;
    let members = cluster.list_leader_first().await;
    cluster.kill_nodes(&members[3..]);
    let submissions = round.submit_all().await;
    round.finish().await;
    cluster.operate(Operation::Revoke(REVOKED.into())).await;
    cluster.kill_nodes(&members);
    (members[..2].iter()).for_each(|&node| cluster.nodes.wipe_node(node).unwrap());
    cluster.start_nodes(&members);
    let restart = cluster.operator.evict_non_member(CoordinatorId(999));
    run_with_timeout("the restart", restart).await.unwrap();
    crate::eviction::wait_for_voters(&cluster, &members).await;
    let roster = cluster.operator.get_administration().await.unwrap().roster;
    assert!(!roster.banks.contains_key(&REVOKED));
    round.expect_receipts(&submissions).await;
    cluster.run_round().await;
}

/// Release 0.3 has no order record. One coordinator lacks the file here, and the other has a damaged one.
#[tokio::test]
async fn eviction_without_order_records_fails_or_pauses_the_cluster() {
    let cluster = Cluster::start(Setup::new(4, 0)).await;
    let coordinators = lose_revocation(&cluster).await;
    let [missing, damaged] = [coordinators[2], coordinators[3]].map(|node| {
        let directory = cluster.nodes.get_directory().get_node(node);
        directory.get_identity_path().join("order-record")
    });
    std::fs::remove_file(missing).unwrap();
    std::fs::write(damaged, [0; 100]).unwrap();
    cluster.start_nodes(&coordinators[1..]);
    let (operator, evicted) = (&cluster.operator, CoordinatorId(coordinators[0].id));
    let error = operator.evict_coordinator(evicted).await.unwrap_err();
    assert!(
        ["succeeded for this operator", "--accept-lost-orders"]
            .iter()
            .all(|it| error.to_string().contains(it)),
        "{error}"
    );

    let options = EvictionOptions {
        accepts_lost_orders: true,
        ..EvictionOptions::default()
    };
    operator.run_eviction(evicted, options).await.unwrap();
    let operations = operator.get_administration().await.unwrap().operations;
    let pause = &operations[operations.len() - 2];
    assert_eq!(pause.description, Operation::Pause.to_string());
    cluster.operate(Operation::Revoke(REVOKED.into())).await;
    cluster.open_round().await;
}

/// The first command is not polled between its settlement and the end of the second eviction.
#[tokio::test]
async fn superseded_eviction_fails_and_can_be_repeated() {
    let cluster = Cluster::start(Setup::new(6, 0)).await;
    let coordinators = cluster.list_coordinators();
    let paused = coordinators[5];
    for &node in &coordinators[1..] {
        let action = if node == paused { "pause once" } else { "fail" };
        cluster.arm_failpoint(node, "eviction_resolved", action);
    }
    let evicted = CoordinatorId(coordinators[0].id);
    let mut first = std::pin::pin!(cluster.operator.evict_coordinator(evicted));
    for &node in &coordinators[1..] {
        tokio::select! {
            result = &mut first => panic!("the eviction has not waited for {paused}: {result:?}"),
            _ = cluster.wait_for_failpoint(node, "eviction_resolved") => {}
        }
    }
    cluster.nodes.resume_node(paused);
    evict(&cluster, coordinators[1]).await;
    let error = run_with_timeout("the eviction", first).await.unwrap_err();
    assert!(error.to_string().contains("superseded"), "{error}");
    evict(&cluster, coordinators[0]).await;
    let roster = cluster.operator.get_administration().await.unwrap().roster;
    assert!(
        coordinators[..2]
            .iter()
            .all(|&node| roster.is_revoked(node))
    );
}

#[tokio::test]
async fn coordinator_that_cannot_write_its_order_record_counts_as_no_signer() {
    let cluster = Cluster::start(Setup::new(4, 0)).await;
    let members = cluster.list_leader_first().await;
    for &member in &members {
        cluster.wait_until_caught_up(member).await;
    }
    cluster.arm_failpoint(members[1], "order_record_write", "fail");
    cluster.operate(Operation::Revoke(REVOKED.into())).await;
    (cluster.wait_for_status(members[1], "the failure", |status| !status.is_ready)).await;
    for &member in &members {
        let has_alarm =
            |status: &ClusterStatus| status.alarms.iter().any(|it| it.kind == "disk_error");
        cluster
            .wait_for_status(member, "the alarm", has_alarm)
            .await;
    }
    let revocation = cluster.operator.operate(Operation::Revoke(members[2]));
    let error = revocation.await.unwrap_err().to_string();
    assert!(
        error.contains("2 voting coordinators would be up"),
        "{error}"
    );
    cluster.disarm_failpoint(members[1], "order_record_write");
    (cluster.wait_for_status(members[1], "the recovery", |status| status.is_ready)).await;
}

#[tokio::test]
async fn no_member_is_removed_by_the_first_order_that_a_needed_one_cannot_record() {
    let cluster = Cluster::start(Setup::new(4, 0)).await;
    cluster.run_round().await;
    let members = cluster.list_leader_first().await;
    for &member in &members {
        cluster.wait_until_caught_up(member).await;
    }
    cluster.arm_failpoint(members[1], "order_record_write", "fail");
    let revocation = Operation::Revoke(members[2]);
    // If the order takes effect, no majority confirms it, and the command waits.
    let is_applied = async || {
        let roster = cluster.operator.get_ordered_state().await.unwrap().roster;
        roster.is_revoked(members[2])
    };
    let wait_until_applied = async {
        while !is_applied().await {
            tokio::time::sleep(std::time::Duration::from_millis(100)).await;
        }
    };
    let error = tokio::select! {
        result = cluster.operator.operate(revocation.clone()) => result.unwrap_err().to_string(),
        () = wait_until_applied => panic!("the revocation leaves no majority of signers"),
    };
    assert!(
        error.contains("2 voting coordinators would be up"),
        "{error}"
    );
    cluster.run_round().await;
    cluster.disarm_failpoint(members[1], "order_record_write");
    (cluster.wait_for_status(members[1], "the recovery", |status| status.is_ready)).await;
    cluster.operate(revocation).await;
    cluster.run_round().await;
}

#[tokio::test]
async fn member_that_has_lost_its_log_and_its_order_record_is_a_witness_once_all_others_answer() {
    let cluster = Cluster::start(Setup::new(4, 0)).await;
    let members = cluster.list_leader_first().await;
    let (refilled, absent) = (members[2], members[3]);
    cluster.kill_nodes(&[refilled]);
    cluster.nodes.wipe_node(refilled).unwrap();
    let directory = cluster.nodes.get_directory().get_node(refilled);
    std::fs::remove_file(directory.get_identity_path().join("order-record")).unwrap();
    cluster.arm_failpoint(absent, "get_witnessed_head", "fail");
    let session = cluster.operator.get_session();
    let committees = session.get_committees();
    let member = committees
        .get_latest()
        .find_member(CoordinatorId(refilled.id));
    let endpoint = get_endpoint(member.unwrap());
    let is_refilled = async || {
        let request = ReadTranscript {
            with_receipts: false,
        };
        let call = session.get_client().call(&endpoint, request, CALL_TIMEOUT);
        call.await.ok().map(|member| member.is_refilled)
    };
    // The second start has a log, and reads the flag from the file.
    for _ in 0..2 {
        cluster.start_nodes(&[refilled]);
        cluster
            .wait_for_status(refilled, "a vote", |it| it.is_ready)
            .await;
        wait_until("a refilled member", async || {
            is_refilled().await == Some(true)
        })
        .await;
        cluster.kill_nodes(&[refilled]);
    }
    cluster.disarm_failpoint(absent, "get_witnessed_head");
    cluster.start_nodes(&[refilled]);
    wait_until("a witness", async || is_refilled().await == Some(false)).await;
}
