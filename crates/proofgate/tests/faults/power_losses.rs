//! Every node loses power at once, and with it every write that it has not synced.

use std::{fs, sync::Arc};

use proofgate_core::timeouts::CALL_TIMEOUT;
use proofgate_node::rpc::{FoldJob, StoreFold};

use crate::support::{ANY_NODE, Cluster, Setup, choose_coordinator, run_with_timeout, wait_for};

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

/// A power loss leaves the applied state before the entry of the logged fold, and here a failpoint holds it there.
/// Each request is a recount, which names no base.
#[tokio::test]
async fn logged_fold_survives_recounts_while_the_applied_state_lags() {
    let cluster = Cluster::start(Setup::new(3, 0)).await;
    let round = cluster.open_round().await;
    let (honest, coordinators) = (round.prove_honest(), cluster.list_leader_first().await);
    let (holder, source) = (coordinators[2], cluster.get_endpoint(coordinators[0]));
    let count_folds = |prefix: &str| {
        let entries = fs::read_dir(cluster.get_data_path(holder).join("blobs")).unwrap();
        let names = entries.map(|entry| entry.unwrap().file_name().into_string().unwrap());
        names.filter(|name| name.starts_with(prefix)).count()
    };
    cluster.wait_until_caught_up(holder).await;
    cluster.arm_failpoint(holder, "apply_signatures", "fail");
    // Every majority then includes `holder`.
    cluster.arm_failpoint(coordinators[1], "blob_write", "fail");
    for proven in &honest[..2] {
        round.store_body_at(proven, source.principal).await;
        (round.expect_receipt(proven, choose_coordinator(source.principal))).await;
    }
    assert_eq!(count_folds(".fold-1-2-"), 1);

    let client = cluster.open_node_client(source.principal);
    let request_recount = async |weight: u32| {
        let id = honest[0].submission.header.statement.compute_id();
        let request = StoreFold {
            job: Arc::new(FoldJob {
                round: round.id,
                nonce: weight.into(),
                shares: vec![(source.clone(), vec![id])],
                weights: [(id.bank, weight)].into(),
                timeout: CALL_TIMEOUT,
            }),
            base: None,
            participant_count: 3,
            corrections: Vec::new(),
            class_sums: Vec::new(),
            is_direct: true,
        };
        let endpoint = cluster.get_endpoint(holder);
        let call = async || {
            client
                .call(&endpoint, request.clone(), 10 * CALL_TIMEOUT)
                .await
                .ok()
        };
        wait_for("the answer to a recount", call).await
    };
    for weight in 2..5 {
        _ = request_recount(weight).await;
    }
    assert_eq!(count_folds(".fold-1-2-"), 1);

    cluster.disarm_failpoint(holder, "apply_signatures");
    for weight in 5..8 {
        request_recount(weight).await.unwrap();
    }
    assert_eq!([".fold-1-2-", ".fold-1-3-"].map(count_folds), [1, 3]);
    cluster.disarm_failpoint(coordinators[1], "blob_write");
    round.finish().await;
}
