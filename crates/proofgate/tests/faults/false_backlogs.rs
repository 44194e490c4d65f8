//! A backlog pauses the body window for up to 10 minutes, so neither a bank nor a mere certificate may cause one.

use std::{convert::Infallible, sync::Arc, time::Duration};

use futures::{StreamExt, future::join_all, stream};
use proofgate_core::{
    BankId, Digest, Principal, Role, SubmissionId,
    folding::{Adder, FoldPlan},
};
use proofgate_node::rpc::{ComputeFold, Heartbeat, IngestLoad};
use proofgate_proto::{status::Alarm, upload::Upload};
use proofgate_transport::{Client, Endpoint, Identity, pki};
use tokio::time::sleep;

use crate::support::{Cluster, Proven, Round, Setup, wait_until};

const SEND_INTERVAL: Duration = Duration::from_millis(100);

/// Keeps an upload of `proven` open at `target`. It sends `chunk_bytes` per [`SEND_INTERVAL`].
async fn repeat_upload(
    cluster: &Cluster,
    proven: &Proven,
    target: Endpoint,
    chunk_bytes: usize,
) -> Infallible {
    let (client, body) = (
        cluster.get_session(proven.bank).get_client(),
        &proven.submission.body,
    );
    loop {
        let request = Upload::new(proven.submission.header.clone(), body.len() as u64);
        let chunks = stream::iter(body.chunks(chunk_bytes)).then(async |chunk| {
            sleep(SEND_INTERVAL).await;
            body.slice_ref(chunk)
        });
        _ = client
            .exchange(&target, request, chunks, Duration::MAX, |_| {})
            .await;
        sleep(SEND_INTERVAL).await;
    }
}

/// Checks that `round` is published while `interference` runs. The test times out long before a pause ends.
async fn finish_during(round: &Round<'_>, interference: impl Future) {
    tokio::select! {
        _ = interference => unreachable!(),
        () = round.finish() => {}
    }
}

#[tokio::test]
async fn bank_that_blocks_its_own_copies_does_not_pause_the_body_window() {
    let cluster = Cluster::start(Setup::default()).await;
    let round = cluster.open_round().await;
    round.expect_receipts(&round.prove_honest()[1..]).await;
    // The body of a cheater leaves the model unchanged, even if a copy overtakes a delayed byte.
    let hostile = round.prove_over_norm();
    round.send_header(&hostile).await;
    let uploads = cluster
        .list_coordinators()
        .into_iter()
        .enumerate()
        .map(|(index, node)| {
            let chunk_bytes = if index == 0 {
                hostile.submission.body.len() / 4
            } else {
                1
            };
            repeat_upload(&cluster, &hostile, cluster.get_endpoint(node), chunk_bytes)
        });
    finish_during(&round, join_all(uploads)).await;
    cluster.assert_no_exits();
}

#[tokio::test]
async fn unregistered_ingest_node_does_not_pause_the_body_window() {
    let cluster = Cluster::start(Setup::default()).await;
    let round = cluster.open_round().await;
    let honest = round.prove_honest();
    round.expect_receipts(&honest[1..]).await;
    round.send_header(&honest[0]).await;
    let directory = tempfile::tempdir().unwrap();
    let authority = cluster.nodes.get_directory().load_authority().unwrap();
    pki::issue_identity(
        &authority,
        directory.path(),
        Principal::new(Role::Ingest, 9),
    )
    .unwrap();
    let client = Client::new(&Identity::load(directory.path()).unwrap(), None);
    let upload = proofgate_core::closing::UploadProgress {
        submission: honest[0].submission.header.statement.compute_id(),
        received_bytes: 0,
        is_blocked: true,
        idle_ms: 0,
    };
    let heartbeat = Heartbeat {
        ingest: Some(IngestLoad {
            address: Some("ingest-9.invalid:1".into()),
            is_backlogged: true,
            uploads: vec![upload],
            ..IngestLoad::default()
        }),
        ..Heartbeat::default()
    };
    let send_heartbeats = async |node| loop {
        _ = client
            .call(
                &cluster.get_endpoint(node),
                heartbeat.clone(),
                Duration::from_secs(5),
            )
            .await;
        sleep(SEND_INTERVAL).await;
    };
    finish_during(
        &round,
        join_all(cluster.list_coordinators().into_iter().map(send_heartbeats)),
    )
    .await;
    round.expect_refusal(&honest[0], "body_missing").await;
}

/// The kind is a label in the metrics of every coordinator.
#[tokio::test]
async fn alarm_kind_of_another_node_cannot_end_its_label() {
    let cluster = Cluster::start(Setup::default()).await;
    let node = Principal::new(Role::Verifier, 1);
    let heartbeat = Heartbeat {
        alarms: vec![Alarm {
            node,
            kind: "false_kind\"} 1\n".into(),
            message: String::new(),
            task: None,
            age_s: 0,
        }],
        ..Heartbeat::default()
    };
    cluster.kill_nodes(&[node]);
    let client = cluster.open_node_client(node);
    wait_until("the alarm without its special characters", async || {
        let leader = cluster.get_endpoint(cluster.wait_for_leader().await);
        let call = client.call(&leader, heartbeat.clone(), Duration::from_secs(5));
        (call.await).is_ok_and(|it| it.view.alarms.iter().any(|it| it.kind == "false_kind1"))
    })
    .await;
}

#[tokio::test]
async fn only_the_leader_requests_a_fold_and_only_of_the_banks_of_the_round() {
    let cluster = Cluster::start(Setup::default()).await;
    let round = cluster.open_round().await;
    // A plan that passes the checks fails for its bodies, which no node holds.
    for (sender_index, body_count, expected) in [
        (1, 10, "is not the leader"),
        (0, 10, "Failed(Holder("),
        // The follower has now applied the round, so only the count can cause this.
        (0, 11, "Failed(NoMajority)"),
    ] {
        wait_until(expected, async || {
            let coordinators = cluster.list_leader_first().await;
            let nodes = [1, 2].map(|index| cluster.get_endpoint(coordinators[index]));
            let [first, second] = nodes.each_ref().map(|it| Adder {
                node: it.principal,
                source: None,
            });
            let ids = (0..body_count).map(|bank| SubmissionId {
                bank: BankId(bank),
                digest: Digest::default(),
            });
            let request = ComputeFold {
                round: round.id,
                nonce: rand::random(),
                min_log_index: 0,
                plan: Arc::new(FoldPlan {
                    accepted_count: 0,
                    pending: ids.collect(),
                    adders: vec![(first, second); body_count as usize],
                    hedge_delay: Duration::from_secs(30),
                }),
                nodes: nodes.to_vec(),
                cancelled_nonces: Vec::new(),
            };
            let client = cluster.open_node_client(coordinators[sender_index]);
            let response = client
                .call(&nodes[1], request, Duration::from_secs(30))
                .await;
            format!("{response:?}").contains(expected)
        })
        .await;
    }
    round.submit_all().await;
    round.finish().await;
}
