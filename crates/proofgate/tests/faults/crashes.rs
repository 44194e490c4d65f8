//! A crash at each step from the announcement to the certificate, in each kind of node.

use std::os::unix::process::ExitStatusExt;

use proofgate_core::Role;

use self::Target::{Follower, Holder, Leader, LeaderOnly, Verifier};
use crate::support::{ANY_NODE, Cluster, Setup, wait_for};

const SIGKILL: i32 = 9;

#[derive(PartialEq)]
enum Target {
    Leader,
    /// The leader, at a step that no other node takes.
    LeaderOnly,
    Follower,
    /// A dedicated ingest node.
    Holder,
    Verifier,
}

/// The round of the crash ends without the target. The next round cannot end without it.
async fn crash_at(target: Target, step: &str) {
    crash_in_cluster(target, step, |_| {}).await;
}

/// No verifier takes proofs from a holder, so the leader leases and decides every submission.
async fn crash_in_lease_at(target: Target, step: &str) {
    let prepare = |cluster: &Cluster| cluster.arm_failpoint(ANY_NODE, "take_proofs", "fail");
    crash_in_cluster(target, step, prepare).await;
}

async fn crash_in_cluster(target: Target, step: &str, prepare: impl FnOnce(&Cluster)) {
    let setup = Setup::new(3, if target == Holder { 3 } else { 0 });
    let cluster = Cluster::start_with(setup, prepare).await;
    let scope = match target {
        Leader => cluster.wait_for_leader().await.to_string(),
        LeaderOnly => ANY_NODE.to_owned(),
        Follower => cluster.list_leader_first().await[1].to_string(),
        Holder => Role::Ingest.as_str().to_owned(),
        Verifier => Role::Verifier.as_str().to_owned(),
    };
    cluster.arm_failpoint(&scope, step, "crash once");
    let prevent_restart = async {
        let exit = wait_for("the crash", async || cluster.nodes.list_exits().pop()).await;
        cluster.nodes.kill_node(exit.node);
        exit
    };
    let (exit, ()) = tokio::join!(
        prevent_restart,
        cluster.run_rounds_until_fired(&scope, step)
    );
    assert_eq!(exit.status.signal(), Some(SIGKILL));

    cluster.start_nodes(&[exit.node]);
    if exit.node.role == Role::Coordinator {
        cluster.make_indispensable(&[exit.node]).await;
    }
    cluster.run_round().await;
    assert_eq!(cluster.nodes.list_exits().len(), 1);
    let log = std::fs::read_to_string(
        cluster
            .nodes
            .get_directory()
            .get_node(exit.node)
            .get_log_path(),
    )
    .unwrap();
    assert!(
        !log.contains("disk_replaced"),
        "a crash must not cost a coordinator its log:\n{log}"
    );
}

define_tests! {
    leader_at_sign_announcement: crash_at(Leader, "sign_announcement");
    leader_at_header_received: crash_at(Leader, "header_received");
    leader_at_counter_write: crash_at(Leader, "counter_write");
    leader_at_header_logged: crash_at(Leader, "header_logged");
    leader_at_body_received: crash_at(Leader, "body_received");
    leader_at_replica_stored: crash_at(Leader, "replica_stored");
    leader_at_body_stored: crash_at(Leader, "body_stored");
    leader_at_body_logged: crash_at(Leader, "body_logged");
    leader_at_proofs_requested: crash_at(Leader, "proofs_requested");
    leader_at_claims_requested: crash_at(Leader, "claims_requested");
    leader_at_sign_receipts: crash_at(Leader, "sign_receipts");
    leader_at_sum_requested: crash_at(Leader, "sum_requested");
    leader_at_seal_applied: crash_at(Leader, "seal_applied");
    leader_at_record_synced: crash_at(Leader, "record_synced");
    leader_at_sign_seal: crash_at(Leader, "sign_seal");
    leader_at_mask_release: crash_at(Leader, "mask_release");
    leader_at_unmasked: crash_at(Leader, "unmasked");
    leader_at_result_stored: crash_at(Leader, "result_stored");
    leader_at_sign_certificate: crash_at(Leader, "sign_certificate");
    leader_at_certificate_collected: crash_at(Leader, "certificate_collected");

    leader_at_claims_checked: crash_at(LeaderOnly, "claims_checked");
    leader_at_decisions_logged: crash_at(LeaderOnly, "decisions_logged");
    leader_at_deadline: crash_at(LeaderOnly, "deadline");
    leader_at_sum_replicated: crash_at(LeaderOnly, "sum_replicated");

    follower_at_sign_announcement: crash_at(Follower, "sign_announcement");
    follower_at_header_received: crash_at(Follower, "header_received");
    follower_at_counter_write: crash_at(Follower, "counter_write");
    follower_at_header_logged: crash_at(Follower, "header_logged");
    follower_at_body_received: crash_at(Follower, "body_received");
    follower_at_replica_stored: crash_at(Follower, "replica_stored");
    follower_at_body_stored: crash_at(Follower, "body_stored");
    follower_at_body_logged: crash_at(Follower, "body_logged");
    follower_at_proofs_requested: crash_at(Follower, "proofs_requested");
    follower_at_claims_requested: crash_at(Follower, "claims_requested");
    follower_at_sign_receipts: crash_at(Follower, "sign_receipts");
    follower_at_sum_requested: crash_at(Follower, "sum_requested");
    follower_at_seal_applied: crash_at(Follower, "seal_applied");
    follower_at_record_synced: crash_at(Follower, "record_synced");
    follower_at_sign_seal: crash_at(Follower, "sign_seal");
    follower_at_mask_release: crash_at(Follower, "mask_release");
    follower_at_unmasked: crash_at(Follower, "unmasked");
    follower_at_result_stored: crash_at(Follower, "result_stored");
    follower_at_sign_certificate: crash_at(Follower, "sign_certificate");

    holder_at_body_received: crash_at(Holder, "body_received");
    holder_at_replica_stored: crash_at(Holder, "replica_stored");
    holder_at_body_stored: crash_at(Holder, "body_stored");
    holder_at_body_logged: crash_at(Holder, "body_logged");
    holder_at_proofs_requested: crash_at(Holder, "proofs_requested");
    holder_at_sum_requested: crash_at(Holder, "sum_requested");

    leader_at_leased_claims_checked: crash_in_lease_at(LeaderOnly, "claims_checked");
    leader_at_leased_decisions_logged: crash_in_lease_at(LeaderOnly, "decisions_logged");
    leader_at_leased_proofs_requested: crash_in_lease_at(Leader, "proofs_requested");
    follower_at_leased_proofs_requested: crash_in_lease_at(Follower, "proofs_requested");
    holder_at_leased_proofs_requested: crash_in_lease_at(Holder, "proofs_requested");

    verifier_at_proofs_verified: crash_at(Verifier, "proofs_verified");

    all_nodes_after_five_receipts: restart_all_nodes(Setup::default());
    all_nodes_with_dedicated_ingest: restart_all_nodes(Setup::new(5, 4));
}

/// The five receipts count exactly once, and the optimizer state of the first round survives.
async fn restart_all_nodes(setup: Setup) {
    let cluster = Cluster::start(setup).await;
    cluster.run_round().await;
    let round = cluster.open_round().await;
    let honest = round.prove_honest();
    round.expect_receipts(&honest[..5]).await;
    cluster.nodes.kill_nodes();
    cluster.start_nodes(&cluster.list_all_nodes());
    round.expect_receipts(&honest[5..]).await;
    round.finish().await;
    cluster.assert_no_exits();
}

/// The clock is held, so the latest tick is old, however recently the coordinator has replayed it.
#[tokio::test]
async fn restarted_coordinator_does_not_date_a_tick_by_its_replay() {
    let (mut setup, duration) = (Setup::default(), std::time::Duration::from_secs(6));
    setup.settings.duration = duration;
    let cluster = Cluster::start(setup).await;
    cluster.open_round().await;
    let follower = cluster.list_leader_first().await[1];
    cluster.nodes.restart_node(follower).unwrap();
    let (client, endpoint) = (
        cluster.get_session(1).get_client(),
        cluster.get_endpoint(follower),
    );
    let request = proofgate_proto::bank::GetRound {
        min_round: 1,
        wait_ms: 0,
        committee_version: 0,
    };
    let read_round = async || {
        client
            .call(&endpoint, request.clone(), duration)
            .await
            .ok()?
            .current
    };
    let remaining_ms = wait_for("the round", read_round).await.remaining_ms;
    assert!(remaining_ms <= 5_000, "{remaining_ms} ms");
}
