//! Every copy of the verified bodies is lost after the deadline, before any is folded.

use proofgate_core::AbortReason;
use proofgate_proto::bank::Progress;

use crate::support::{ANY_NODE, Cluster, Proven, Round, Setup, wait_until};

define_tests! {
    banks_upload_again_to_coordinators: upload_again(Setup::default());
    banks_upload_again_to_ingest_nodes: upload_again(Setup::new(3, 3));
}

async fn close_and_restart(cluster: &Cluster, round: &Round<'_>) {
    round.close().await;
    cluster.nodes.kill_nodes();
    cluster.disarm_failpoint(ANY_NODE, "fold");
    cluster.start_nodes(&cluster.list_all_nodes());
}

async fn upload_to_coordinators(cluster: &Cluster, round: &Round<'_>, submissions: &[Proven]) {
    let targets: Vec<_> = cluster
        .list_coordinators()
        .into_iter()
        .map(|node| cluster.get_endpoint(node))
        .collect();
    for proven in submissions {
        let is_needed = async || matches!(round.send_header(proven).await, Progress::NeedsBody(_));
        wait_until("the request for a lost body", is_needed).await;
        wait_until("an upload", async || {
            round.upload_body(proven, &targets).await
        })
        .await;
    }
}

/// Has the leader log the acceptances before their fold, as one of release 0.3 does.
async fn accept_unfolded(cluster: &Cluster, round: &Round<'_>) -> Vec<Proven> {
    cluster.arm_failpoint(ANY_NODE, "fold", "fail");
    cluster.arm_failpoint(ANY_NODE, "defer_acceptances", "fail");
    let honest = round.prove_honest();
    round.store_bodies(&honest).await;
    round.wait_for_acceptances(honest.len() as u32).await;
    cluster.disarm_failpoint(ANY_NODE, "defer_acceptances");
    honest
}

async fn upload_again(setup: Setup) {
    let cluster = Cluster::start(setup).await;
    let round = cluster.open_round().await;
    let honest = round.verify_unfolded().await;
    close_and_restart(&cluster, &round).await;
    round.expect_receipts(&honest).await;
    round.expect_publication().await;
    cluster.assert_no_exits();
}

#[tokio::test]
async fn only_the_bank_that_is_gone_is_refused() {
    let cluster = Cluster::start(Setup::default()).await;
    let round = cluster.open_round().await;
    let honest = round.verify_unfolded().await;
    close_and_restart(&cluster, &round).await;
    upload_to_coordinators(&cluster, &round, &honest[1..]).await;
    round.expect_receipts(&honest[1..]).await;
    round.finish().await;
    round.expect_refusal(&honest[0], "body_missing").await;
    cluster.run_round().await;
    cluster.assert_no_exits();
}

#[tokio::test]
async fn banks_upload_again_in_a_round_of_release_0_3() {
    let cluster = Cluster::start(Setup::default()).await;
    let round = cluster.open_round().await;
    let honest = accept_unfolded(&cluster, &round).await;
    close_and_restart(&cluster, &round).await;
    upload_to_coordinators(&cluster, &round, &honest).await;
    round.expect_receipts(&honest).await;
    round.expect_publication().await;
    cluster.assert_no_exits();
}

/// The signers seal every accepted update or none, so nothing is applied.
#[tokio::test]
async fn round_of_release_0_3_is_aborted_if_one_bank_is_gone() {
    let cluster = Cluster::start(Setup::default()).await;
    let round = cluster.open_round().await;
    let honest = accept_unfolded(&cluster, &round).await;
    close_and_restart(&cluster, &round).await;
    upload_to_coordinators(&cluster, &round, &honest[1..]).await;
    cluster.release_clock();
    assert_eq!(
        round.expect_abort().await,
        AbortReason::DataLost { lost_count: 1 }
    );
    cluster.hold_clock();
    cluster.run_round().await;
    cluster.assert_no_exits();
}
