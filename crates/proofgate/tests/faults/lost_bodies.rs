//! Every copy of the verified bodies is lost after the deadline, before any is folded.

use std::time::Duration;

use proofgate_core::{
    AbortReason, Principal, Submission,
    state::{ClusterState, Holder},
    timeouts::CALL_TIMEOUT,
};
use proofgate_proto::operator::ReadState;

use crate::support::{ANY_NODE, Cluster, Proven, Round, Setup, wait_until};

const NOT_NEEDED: &str = "does not need this body";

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

/// Tries one upload of `proven`, and returns its error.
async fn try_upload(cluster: &Cluster, proven: &Proven, nodes: &[Principal]) -> Option<String> {
    let targets = Vec::from_iter(nodes.iter().map(|&node| cluster.get_endpoint(node)));
    let (session, Submission { header, body, .. }) =
        (cluster.get_session(proven.bank), &proven.submission);
    let upload = session.upload_body(header, body.clone(), &targets, Duration::ZERO);
    let status = upload.await.err()?;
    println!("the upload of bank {}: {status}", proven.bank);
    Some(status.message().into())
}

/// Returns the holders of `proven` in the log of `node`.
async fn read_holders(cluster: &Cluster, node: Principal, proven: &Proven) -> Option<Vec<Holder>> {
    let (client, endpoint) = (
        cluster.operator.get_session().get_client(),
        cluster.get_endpoint(node),
    );
    let encoded = client.call(&endpoint, ReadState, CALL_TIMEOUT).await.ok()?;
    let round = ClusterState::decode(encoded).unwrap().round?;
    let id = proven.submission.header.statement.compute_id();
    Some(round.ledger.find_attempt(id)?.holders.clone())
}

/// Restarts every node, and uploads `submissions` without waiting for their holders to report the loss. An upload
/// that ends with an error may have left a copy, which the answer `NOT_NEEDED` and the log then show.
async fn restart_and_upload(cluster: &Cluster, round: &Round<'_>, submissions: &[Proven]) {
    let (nodes, mut lost_holders) = (cluster.list_leader_first().await, Vec::new());
    for proven in submissions {
        lost_holders.extend(read_holders(cluster, nodes[0], proven).await.unwrap());
    }
    close_and_restart(cluster, round).await;
    let (nodes, is_new) = (cluster.list_coordinators(), |it| {
        !lost_holders.contains(&it)
    });
    for proven in submissions {
        wait_until("an upload", async || {
            let Some(error) = try_upload(cluster, proven, &nodes).await else {
                return true;
            };
            error.contains(NOT_NEEDED)
                && (read_holders(cluster, nodes[0], proven).await)
                    .is_some_and(|holders| holders.into_iter().any(is_new))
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
    restart_and_upload(&cluster, &round, &honest[1..]).await;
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
    restart_and_upload(&cluster, &round, &honest).await;
    round.expect_receipts(&honest).await;
    round.expect_publication().await;
    cluster.assert_no_exits();
}

/// The log still lists the lost copies when an upload fails to make its second one, so the new copy joins them.
#[tokio::test]
async fn failed_upload_before_the_reports_of_a_loss_still_gets_its_receipt() {
    let cluster = Cluster::start(Setup::default()).await;
    let round = cluster.open_round().await;
    let honest = accept_unfolded(&cluster, &round).await;
    for failpoint in ["compare_held_bodies", "slow_copy"] {
        cluster.arm_failpoint(ANY_NODE, failpoint, "fail");
    }
    round.close().await;
    cluster.nodes.kill_nodes();
    cluster.start_nodes(&cluster.list_all_nodes());
    let (nodes, proven) = (cluster.list_coordinators(), &honest[0]);
    for expected in ["cannot copy the body", NOT_NEEDED] {
        wait_until(expected, async || {
            (try_upload(&cluster, proven, &nodes[..1]).await.unwrap()).contains(expected)
        })
        .await;
    }
    for failpoint in ["compare_held_bodies", "slow_copy"] {
        cluster.disarm_failpoint(ANY_NODE, failpoint);
    }
    wait_until("the reports of the loss", async || {
        (read_holders(&cluster, nodes[0], proven).await).is_some_and(|it| it.len() == 1)
    })
    .await;
    let error = try_upload(&cluster, proven, &nodes).await.unwrap();
    assert!(error.contains(NOT_NEEDED), "{error}");
    cluster.disarm_failpoint(ANY_NODE, "fold");
    round.store_bodies(&honest[1..]).await;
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
    restart_and_upload(&cluster, &round, &honest[1..]).await;
    cluster.release_clock();
    assert_eq!(
        round.expect_abort().await,
        AbortReason::DataLost { lost_count: 1 }
    );
    cluster.hold_clock();
    cluster.run_round().await;
    cluster.assert_no_exits();
}
