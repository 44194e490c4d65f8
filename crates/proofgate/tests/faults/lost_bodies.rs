//! Every copy of the verified bodies is lost after the deadline, before any is folded.

use proofgate_core::Role;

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
    let honest = round.verify_unfolded().await;
    close_and_delete_bodies(&cluster, &round).await;
    round.expect_receipts(&honest).await;
    round.expect_publication().await;
    cluster.assert_no_exits();
}

#[tokio::test]
async fn only_the_bank_that_is_gone_is_refused() {
    let cluster = Cluster::start(Setup::default()).await;
    let round = cluster.open_round().await;
    let honest = round.verify_unfolded().await;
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
    round.expect_receipts(&honest[1..]).await;
    round.finish().await;
    round.expect_refusal(&honest[0], "body_missing").await;
    cluster.run_round().await;
    cluster.assert_no_exits();
}
