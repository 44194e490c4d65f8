//! A submission is accepted only once its update needs no body, and no fold outlives its round.

use std::{collections::BTreeSet, fs};

use proofgate_client::SendOptions;
use proofgate_core::{BankId, Role, state::Operation};

use crate::support::{ANY_NODE, Cluster, Setup, assert_stalls, wait_until};

#[tokio::test]
async fn receipts_survive_the_immediate_loss_of_every_ingest_node() {
    let cluster = Cluster::start(Setup::new(3, 3)).await;
    let round = cluster.open_round().await;
    let honest = round.prove_honest();
    round.expect_receipts(&honest[..1]).await;
    round.expect_receipts(&honest[1..]).await;
    cluster.kill_nodes(&cluster.nodes.list_nodes(Role::Ingest));
    let status = cluster.operator.get_status().await.unwrap();
    assert_eq!(status.rounds[0].folded_count, 6);
    round.finish().await;
    cluster.assert_no_exits();
}

#[tokio::test]
async fn unfolded_submission_has_no_receipt_and_does_not_block_an_abort() {
    let cluster = Cluster::start(Setup::default()).await;
    let round = cluster.open_round().await;
    let honest = round.verify_unfolded().await;
    let send = round.send_submission(&honest[0], SendOptions::default());
    assert_stalls("the receipt", send).await;
    let abort = Operation::Abort {
        round: round.number,
        reason: "test".into(),
    };
    cluster.operate(abort).await;
    round.expect_abort().await;
    round.expect_refusal(&honest[0], "round_aborted").await;
    cluster.disarm_failpoint(ANY_NODE, "fold");
    cluster.run_round().await;
    cluster.assert_no_exits();
}

/// The bank has left without a receipt, and both holders of its body are lost.
#[tokio::test]
async fn lost_body_without_a_receipt_blocks_and_voids_no_receipt() {
    let cluster = Cluster::start(Setup::new(3, 3)).await;
    let round = cluster.open_round().await;
    let honest = round.prove_honest();
    round.expect_receipts(&honest[1..4]).await;
    round.verify_without_fold(&honest[..1]).await;
    cluster.kill_nodes(&cluster.nodes.list_nodes(Role::Ingest));
    cluster.disarm_failpoint(ANY_NODE, "fold");
    round.expect_receipts(&honest[4..]).await;
    round.finish().await;
    round.expect_refusal(&honest[0], "body_missing").await;
    cluster.assert_no_exits();
}

/// The fold is durable, and holds an update that must not count.
#[tokio::test]
async fn bank_that_is_revoked_between_its_fold_and_its_acceptance_is_not_in_the_sum() {
    let cluster = Cluster::start(Setup::new(3, 3)).await;
    let round = cluster.open_round().await;
    let honest = round.verify_unfolded().await;
    cluster.arm_failpoint(ANY_NODE, "accept", "fail");
    cluster.disarm_failpoint(ANY_NODE, "fold");
    cluster.wait_for_failpoint(ANY_NODE, "accept").await;
    let revoked = BankId(honest[5].bank).into();
    cluster.operate(Operation::Revoke(revoked)).await;
    cluster.disarm_failpoint(ANY_NODE, "accept");
    round.expect_receipts(&honest[..5]).await;
    round.finish().await;
    cluster.assert_no_exits();
}

#[tokio::test]
async fn submissions_are_verified_again_if_their_verifiers_are_revoked_before_the_fold() {
    let cluster = Cluster::start(Setup::new(3, 3)).await;
    let round = cluster.open_round().await;
    let honest = round.verify_unfolded().await;
    for verifier in cluster.nodes.list_nodes(Role::Verifier) {
        cluster.operate(Operation::Revoke(verifier)).await;
    }
    cluster.disarm_failpoint(ANY_NODE, "fold");
    round.expect_receipts(&honest).await;
    round.finish().await;
}

#[tokio::test]
async fn coordinator_that_restarts_after_a_fold_deletes_it_with_the_round() {
    let cluster = Cluster::start(Setup::default()).await;
    let follower = cluster.list_leader_first().await[1];
    let list_blobs = || -> BTreeSet<_> {
        let entries = fs::read_dir(cluster.get_data_path(follower).join("blobs")).unwrap();
        let names = entries.map(|entry| entry.unwrap().file_name().into_string().unwrap());
        names
            .filter(|name| !name.starts_with(".partial-"))
            .collect()
    };
    cluster.make_indispensable(&[follower]).await;
    cluster.run_round().await;
    let round = cluster.open_round().await;
    let earlier_names = list_blobs();
    round.expect_receipts(&round.prove_honest()).await;
    let fold_names = &list_blobs() - &earlier_names;
    assert!(!fold_names.is_empty());
    cluster.nodes.restart_node(follower).unwrap();
    round.finish().await;
    wait_until("the deletion", async || {
        list_blobs().is_disjoint(&fold_names)
    })
    .await;
}

#[tokio::test]
async fn coordinator_whose_disk_hangs_keeps_few_folds_waiting() {
    let cluster = Cluster::start(Setup::default()).await;
    let follower = cluster.list_leader_first().await[1];
    cluster.run_round().await;
    cluster.arm_failpoint(follower, "blob_write", "hang");
    let mut fold_count = 0;
    while fold_count < 16 {
        let round = cluster.open_round().await;
        // Each receipt takes a fold of its own.
        for proven in round.prove_honest() {
            round.expect_receipts(&[proven]).await;
            fold_count += 1;
        }
        round.finish().await;
    }
    let thread_count = cluster.count_hung_threads(follower, "blob_write");
    assert!(thread_count <= 4, "{thread_count} writes hang");
}

#[tokio::test]
async fn fold_whose_write_outlasts_its_round_is_deleted() {
    let cluster = Cluster::start(Setup::default()).await;
    let follower = cluster.list_leader_first().await[1];
    let has_fold = || {
        let entries = fs::read_dir(cluster.get_data_path(follower).join("blobs")).unwrap();
        let mut names = entries.map(|entry| entry.unwrap().file_name().into_string().unwrap());
        names.any(|name| name.starts_with(".fold-"))
    };
    cluster.arm_failpoint(follower, "fold_write", "fail");
    cluster.run_rounds_until_fired(follower, "fold_write").await;
    cluster.wait_until_caught_up(follower).await;
    // The log gets no further round or fold, so only the end of the write can start the deletion.
    cluster.arm_failpoint(follower, "fold_stored", "fail");
    cluster.disarm_failpoint(follower, "fold_write");
    cluster.wait_for_failpoint(follower, "fold_stored").await;
    wait_until("the deletion", async || !has_fold()).await;
}
