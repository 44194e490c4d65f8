//! Every node loses power at once, and with it every write that it has not synced.

use std::fs;

use crate::support::{ANY_NODE, Cluster, Setup, run_with_timeout};

async fn start_cluster(ingest_node_count: u32) -> Cluster {
    let enable_power_loss = |cluster: &Cluster| {
        for node in cluster.list_all_nodes() {
            cluster.nodes.enable_power_loss(node).unwrap();
        }
    };
    Cluster::start_with(Setup::new(3, ingest_node_count), enable_power_loss).await
}

fn cut_and_restore_power(cluster: &Cluster) {
    let nodes = cluster.list_all_nodes();
    let unsynced_path = cluster.get_data_path(nodes[0]).join("unsynced");
    fs::write(&unsynced_path, "text").unwrap();
    cluster.nodes.cut_power(&nodes).unwrap();
    assert!(fs::read(unsynced_path).unwrap_or_default().is_empty());
    cluster.start_nodes(&nodes);
}

async fn assert_disks_intact(cluster: &Cluster) {
    for coordinator in cluster.list_coordinators() {
        cluster.wait_until_caught_up(coordinator).await;
        let alarms = cluster.nodes.get_status(coordinator).await.unwrap().alarms;
        assert!(
            alarms.iter().all(|it| it.kind != "disk_replaced"),
            "{alarms:?}"
        );
    }
    cluster.assert_no_exits();
}

/// No bank uploads again before the certificate.
#[tokio::test]
async fn receipts_and_models_survive_a_power_loss() {
    let cluster = start_cluster(0).await;
    for _ in 0..2 {
        let round = cluster.open_round().await;
        round.submit_all().await;
        cut_and_restore_power(&cluster);
        cluster.release_clock();
        let certificate = cluster
            .get_session(1)
            .await_certificate(round.number, None, None);
        run_with_timeout("the certificate", certificate)
            .await
            .unwrap();
        cluster.hold_clock();
        cut_and_restore_power(&cluster);
        round.expect_publication().await;
    }
    assert_disks_intact(&cluster).await;
}

#[tokio::test]
async fn verified_bodies_survive_a_power_loss_before_their_fold() {
    let cluster = start_cluster(3).await;
    let round = cluster.open_round().await;
    let honest = round.verify_unfolded().await;
    cut_and_restore_power(&cluster);
    cluster.disarm_failpoint(ANY_NODE, "fold");
    cluster.release_clock();
    let certificate = cluster
        .get_session(1)
        .await_certificate(round.number, None, None);
    run_with_timeout("the certificate", certificate)
        .await
        .unwrap();
    round.expect_receipts(&honest).await;
    round.expect_publication().await;
    assert_disks_intact(&cluster).await;
}
