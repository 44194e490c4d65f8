//! A receipt is signed only once its update needs no body, and no fold outlives its round.

use std::{collections::BTreeSet, fs};

use proofgate_client::SendOptions;
use proofgate_core::{Outcome, Role, state::Operation};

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

/// The round is certified only with every batch signed, although no fold covers them.
#[tokio::test]
async fn unfolded_acceptance_has_no_receipt_and_does_not_block_an_abort() {
    let cluster = Cluster::start(Setup::default()).await;
    let round = cluster.open_round().await;
    let honest = round.accept_unfolded().await;
    let send = round.send_submission(&honest[0], SendOptions::default());
    assert_stalls("the receipt", send).await;
    let abort = Operation::Abort {
        round: round.number,
        reason: "test".into(),
    };
    cluster.operate(abort).await;
    round.expect_abort().await;
    cluster.disarm_failpoint(ANY_NODE, "fold");
    cluster.run_round().await;
    cluster.assert_no_exits();
}

/// The bank has left without a receipt, and both holders of its body are lost.
#[tokio::test]
#[should_panic(
    expected = "known issue: a body without a receipt has voided the receipts of others"
)]
async fn known_issue_lost_body_without_a_receipt_voids_no_receipt() {
    let cluster = Cluster::start(Setup::new(3, 3)).await;
    let round = cluster.open_round().await;
    let honest = round.prove_honest();
    round.expect_receipts(&honest[1..]).await;
    cluster.arm_failpoint(ANY_NODE, "fold", "fail");
    round.store_bodies(&honest[..1]).await;
    round.wait_for_acceptances(6).await;
    cluster.kill_nodes(&cluster.nodes.list_nodes(Role::Ingest));
    cluster.disarm_failpoint(ANY_NODE, "fold");
    cluster.release_clock();
    let end = cluster.get_session(2).await_certificate(1, None, None);
    let certificate = crate::support::run_with_timeout("the end", end)
        .await
        .unwrap()
        .certificate;
    let outcome = round
        .send_submission(&honest[1], SendOptions::default())
        .await;
    assert!(matches!(outcome, Outcome::Accepted(_)), "{outcome:?}");
    assert!(
        certificate.statement.get_publication().is_some(),
        "known issue: a body without a receipt has voided the receipts of others"
    );
}

#[tokio::test]
async fn coordinator_that_restarts_after_a_fold_deletes_it_with_the_round() {
    let cluster = Cluster::start(Setup::default()).await;
    let follower = cluster.list_leader_first().await[1];
    let list_blobs = || -> BTreeSet<_> {
        let entries = fs::read_dir(cluster.get_data_path(follower).join("blobs")).unwrap();
        let names = entries.map(|entry| entry.unwrap().file_name().into_string().unwrap());
        names.filter(|name| !name.starts_with('.')).collect()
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
        names.any(|name| name.starts_with("fold-"))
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
