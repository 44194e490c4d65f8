//! Every node loses power at once, and with it every write that it has not synced.

use std::fs;

use crate::support::{ANY_NODE, Cluster, Setup, run_with_timeout, wait_until};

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

/// A coordinator cannot tell these folds from one whose log entry it has yet to replay.
#[tokio::test]
#[should_panic(expected = "known issue: a fold of an earlier process was deleted")]
async fn known_issue_folds_from_before_a_power_loss_are_kept_until_the_log_supersedes_them() {
    let cluster = start_cluster(3).await;
    let round = cluster.open_round().await;
    let (honest, mut others) = (round.prove_honest(), cluster.list_leader_first().await);
    let holder = others.pop().unwrap();
    (others.iter()).for_each(|node| cluster.arm_failpoint(node, "blob_write", "fail"));
    let has_fold = |participant_count: usize| {
        let prefix = format!(".fold-1-{participant_count}-");
        let mut entries = fs::read_dir(cluster.get_data_path(holder).join("blobs")).unwrap();
        entries.any(|entry| {
            entry
                .unwrap()
                .file_name()
                .to_string_lossy()
                .starts_with(&prefix)
        })
    };
    for (index, submissions) in honest[..4].chunks(1).enumerate() {
        if index == 3 {
            cluster.nodes.cut_power(&[holder]).unwrap();
            cluster.start_nodes(&[holder]);
        }
        round.store_bodies(submissions).await;
        wait_until("a further fold", async || has_fold(index + 1)).await;
        if index == 2 {
            cluster.arm_failpoint(holder, "fold_stored", "fail");
            cluster.wait_for_failpoint(holder, "fold_stored").await;
        }
    }
    assert_eq!(
        [1, 2, 3].map(has_fold),
        [true; 3],
        "known issue: a fold of an earlier process was deleted"
    );
}
