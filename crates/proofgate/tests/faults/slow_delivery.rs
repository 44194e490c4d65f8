//! Downloads that take a large part of the round, and those of earlier rounds.

use std::time::{Duration, Instant};

use futures::future::try_join_all;
use proofgate_core::{BankId, Principal, Role};
use proofgate_node::rpc::Heartbeat;
use proofgate_proto::blob::ReadBlob;

use crate::support::{ANY_NODE, Cluster, Setup, run_with_timeout, wait_until};

#[tokio::test]
async fn slow_delivery_extends_the_deadline_and_its_banks_learn_that() {
    const DURATION: Duration = Duration::from_secs(6);
    let mut setup = Setup::new(3, 3);
    (setup.dimension, setup.settings.duration) = (100_000, DURATION);
    let cluster = Cluster::start(setup).await;
    cluster.open_round().await;
    cluster.arm_failpoint(ANY_NODE, "bank_download", "fail");
    let banks = Vec::from_iter((1..=10).map(|id| cluster.nodes.open_bank(BankId(id)).unwrap()));
    let join = try_join_all(banks.iter().map(|bank| bank.await_next_round()));
    let end_downloads_late = async {
        cluster.wait_for_failpoint(ANY_NODE, "bank_download").await;
        let released_at = Instant::now();
        cluster.release_clock();
        wait_until("an extension for the delivery", async || {
            let status = cluster.operator.get_status().await.unwrap();
            (status.alarms.iter()).any(|it| it.message.contains("the delivery of the model"))
                && (status.rounds.iter()).any(|it| it.extension_ms >= 3_000)
        })
        .await;
        cluster.hold_clock();
        cluster.disarm_failpoint(ANY_NODE, "bank_download");
        released_at
    };
    let (rounds, released_at) =
        tokio::join!(run_with_timeout("the model", join), end_downloads_late);
    let latest_deadline = rounds.unwrap().iter().map(|round| round.deadline).max();
    assert!(latest_deadline > Some(released_at + DURATION * 5 / 4));
    cluster.assert_no_exits();
}

#[tokio::test]
async fn heartbeat_answer_does_not_grow_with_the_retained_rounds() {
    let cluster = Cluster::start(Setup::new(3, 3)).await;
    let (verifier, session) = (Principal::new(Role::Verifier, 1), cluster.get_session(1));
    let (client, mut blob_counts) = (cluster.open_node_client(verifier), Vec::new());
    cluster.run_round().await;
    let (first_state, _) = session.get_model_state(None).await.unwrap();
    for _ in 0..2 {
        for _ in 0..3 {
            cluster.run_round().await;
        }
        let count_blobs = async || {
            let leader = cluster.get_endpoint(cluster.wait_for_leader().await);
            let call = client.call(&leader, Heartbeat::default(), Duration::from_secs(5));
            Some(
                call.await
                    .ok()?
                    .view
                    .tasks
                    .pop_first()?
                    .1
                    .public_blobs
                    .len(),
            )
        };
        blob_counts.push(crate::support::wait_for("a view", count_blobs).await);
    }
    assert_eq!(blob_counts[0], blob_counts[1]);
    wait_until("an ingest node serves the first model", async || {
        let sources = session.get_model_state(None).await.unwrap().1;
        let source = sources
            .iter()
            .find(|it| it.principal.role == Role::Ingest)
            .unwrap();
        let request = ReadBlob::Chunks(first_state.model, 0..1);
        (session
            .get_client()
            .download(source, request, Duration::from_secs(5))
            .await)
            .is_ok()
    })
    .await;
}
