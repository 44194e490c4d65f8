//! Every node loses power at once, and with it every write that it has not synced.

use std::{fs, time::Duration};

use proofgate_core::{folding::FoldReply, timeouts::CALL_TIMEOUT};
use proofgate_proto::bank::{Progress, ReadProof};

use crate::{
    folds::{request_fold, wait_for_fold},
    support::{ANY_NODE, Cluster, Setup, run_with_timeout, wait_for, wait_until},
};

async fn start_cluster(setup: Setup) -> Cluster {
    let enable_power_loss = |cluster: &Cluster| {
        for node in cluster.list_all_nodes() {
            cluster.nodes.enable_power_loss(node).unwrap();
        }
    };
    Cluster::start_with(setup, enable_power_loss).await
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

define_tests! {
    receipts_and_models_survive_a_power_loss: cut_power_after_receipts(Setup::new(3, 0));
    receipts_and_models_survive_a_power_loss_with_ingest_nodes: cut_power_after_receipts(Setup::new(4, 3));
}

/// No bank uploads again before the certificate.
async fn cut_power_after_receipts(setup: Setup) {
    let cluster = start_cluster(setup).await;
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

/// No fold and no verifier reads the bodies, so only the holders can tell that they are lost.
#[tokio::test]
async fn banks_send_verified_bodies_again_after_a_power_loss_before_their_fold() {
    let cluster = start_cluster(Setup::new(3, 3)).await;
    let round = cluster.open_round().await;
    let honest = round.verify_unfolded().await;
    cluster.arm_failpoint(ANY_NODE, "lease", "fail");
    cut_and_restore_power(&cluster);
    for proven in &honest {
        let is_needed = async || matches!(round.send_header(proven).await, Progress::NeedsBody(_));
        wait_until("the request for a lost body", is_needed).await;
    }
    (["fold", "lease"].iter()).for_each(|name| cluster.disarm_failpoint(ANY_NODE, name));
    round.expect_receipts(&honest).await;
    round.finish().await;
    assert_disks_intact(&cluster).await;
}

/// No coordinator has copied a proof before the power loss.
#[tokio::test]
async fn retained_proofs_of_receipts_survive_a_power_loss() {
    let mut setup = Setup::new(3, 3);
    setup.settings.retain_proofs = true;
    let cluster = start_cluster(setup).await;
    cluster.arm_failpoint("coordinator", "proof_write", "fail");
    let round = cluster.open_round().await;
    let honest = round.submit_all().await;
    cut_and_restore_power(&cluster);
    cluster.disarm_failpoint("coordinator", "proof_write");
    round.finish().await;
    let coordinator = cluster.get_endpoint(cluster.list_coordinators()[0]);
    for proven in &honest {
        let request = ReadProof {
            round: round.id,
            submission: proven.submission.header.statement.compute_id(),
        };
        let client = cluster.get_session(1).get_client();
        let read = async || {
            client
                .call(&coordinator, request.clone(), CALL_TIMEOUT)
                .await
                .ok()
        };
        assert!(
            wait_for("a retained proof", read)
                .await
                .ends_with(&proven.parts.proof)
        );
    }
}

/// A power loss leaves the applied state before the entry of the logged fold, and here a failpoint holds it there.
/// Each request is a recount, which names no base.
#[tokio::test]
async fn logged_fold_survives_recounts_while_the_applied_state_lags() {
    let cluster = Cluster::start(Setup::new(3, 0)).await;
    let round = cluster.open_round().await;
    let (honest, coordinators) = (round.prove_honest(), cluster.list_leader_first().await);
    let (leader, holder) = (coordinators[0], coordinators[2]);
    let count_folds = |prefix: &str| {
        let entries = fs::read_dir(cluster.get_data_path(holder).join("blobs")).unwrap();
        let names = entries.map(|entry| entry.unwrap().file_name().into_string().unwrap());
        names.filter(|name| name.starts_with(prefix)).count()
    };
    cluster.wait_until_caught_up(holder).await;
    cluster.arm_failpoint(holder, "apply_signatures", "fail");
    // Every majority then includes `holder`.
    cluster.arm_failpoint(coordinators[1], "blob_write", "fail");
    // The signatures on the first receipt then precede the second fold in the log.
    cluster.arm_failpoint(ANY_NODE, "sign_receipts", "fail");
    round.store_bodies(&honest[..1]).await;
    wait_for_fold(&cluster, 1).await;
    cluster.arm_failpoint(ANY_NODE, "accept", "fail");
    round.store_bodies(&honest[1..2]).await;
    cluster.wait_for_failpoint(ANY_NODE, "accept").await;
    cluster.arm_failpoint(ANY_NODE, "fold", "fail");
    for proven in &honest[2..] {
        round.store_body_at(proven, leader).await;
    }
    cluster.disarm_failpoint(ANY_NODE, "sign_receipts");
    cluster.wait_for_failpoint(holder, "apply_signatures").await;
    cluster.disarm_failpoint(ANY_NODE, "accept");
    cluster
        .wait_for_status(leader, "the second fold", |it| {
            it.rounds[0].folded_count == 2
        })
        .await;
    assert_eq!(count_folds(".fold-1-2-"), 1);

    let adders = [leader, coordinators[1]];
    let sets = Vec::from_iter((0..4).map(|index| {
        let bodies = honest[2..].iter().enumerate().filter(|it| it.0 != index);
        Vec::from_iter(bodies.map(|(_, proven)| proven))
    }));
    let request_recount = async |index: usize| {
        request_fold(
            (&cluster, &round),
            (holder, adders),
            &sets[index],
            Duration::MAX,
        )
        .await
    };
    for index in 0..3 {
        request_recount(index).await;
    }
    assert_eq!(count_folds(".fold-1-2-"), 1);

    cluster.disarm_failpoint(holder, "apply_signatures");
    for index in [3, 0, 1] {
        assert!(matches!(request_recount(index).await, FoldReply::Stored(_)));
    }
    assert_eq!([".fold-1-2-", ".fold-1-3-"].map(count_folds), [1, 3]);
    cluster.disarm_failpoint(ANY_NODE, "fold");
    round.expect_receipts(&honest).await;
    cluster.disarm_failpoint(coordinators[1], "blob_write");
    round.finish().await;
}
