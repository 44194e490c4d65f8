//! Every copy of the accepted bodies is lost after the deadline, before any is folded.

use proofgate_core::{AbortReason, Role};

use crate::support::{ANY_NODE, Cluster, Round, Setup, wait_until};

define_tests! {
    banks_upload_again_to_coordinators: upload_again(Setup::default());
    banks_upload_again_to_ingest_nodes: upload_again(Setup::new(3, 3));
}

async fn close_and_delete_bodies(cluster: &Cluster, round: &Round<'_>) {
    round.close().await;
    cluster.nodes.kill_nodes();
    cluster.disarm_failpoint(ANY_NODE, "fold");
    for node in cluster
        .list_all_nodes()
        .into_iter()
        .filter(|node| node.role != Role::Verifier)
    {
        std::fs::remove_dir_all(cluster.get_data_path(node).join("bodies")).unwrap();
    }
    cluster.start_nodes(&cluster.list_all_nodes());
}

async fn upload_again(setup: Setup) {
    let cluster = Cluster::start(setup).await;
    let round = cluster.open_round().await;
    let honest = round.accept_unfolded().await;
    close_and_delete_bodies(&cluster, &round).await;
    round.expect_receipts(&honest).await;
    round.expect_publication().await;
    cluster.assert_no_exits();
}

/// The signers seal every accepted update or none, so nothing is applied.
#[tokio::test]
async fn round_is_aborted_if_one_bank_is_gone() {
    let cluster = Cluster::start(Setup::default()).await;
    let round = cluster.open_round().await;
    let honest = round.accept_unfolded().await;
    close_and_delete_bodies(&cluster, &round).await;
    let targets: Vec<_> = cluster
        .list_coordinators()
        .into_iter()
        .map(|node| cluster.get_endpoint(node))
        .collect();
    for proven in &honest[1..] {
        wait_until("an upload", async || {
            round.upload_body(proven, &targets).await
        })
        .await;
    }
    cluster.release_clock();
    assert_eq!(
        round.expect_abort().await,
        AbortReason::DataLost { lost_count: 1 }
    );
    cluster.hold_clock();
    cluster.run_round().await;
    cluster.assert_no_exits();
}
