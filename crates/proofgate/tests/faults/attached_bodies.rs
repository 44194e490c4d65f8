//! Bodies that come with their header in one `Submit` call.

use std::{
    sync::{
        Arc, Once,
        atomic::{AtomicUsize, Ordering::Relaxed},
    },
    time::Duration,
};

use bytes::Bytes;
use futures::{Stream, StreamExt, stream};
use proofgate_client::{Answer, SendOptions};
use proofgate_core::{Outcome, Principal};
use proofgate_proto::bank::{MAX_WAIT_MS, Progress, Submit};
use proofgate_transport::Code;
use tokio::sync::Notify;

use crate::support::{
    ANY_NODE, Cluster, HONEST_BANKS, Proven, Round, Setup, choose_coordinator, wait_for,
};

const CALL_TIMEOUT: Duration = Duration::from_secs(60);
const MAX_ROUND_COUNT: usize = 10;

/// Sends the header of `proven` and then `chunks` to `coordinator`, and retries while it is unavailable.
async fn submit_with_chunks<S: Stream<Item = Bytes> + Send + 'static>(
    cluster: &Cluster,
    coordinator: Principal,
    proven: &Proven,
    wait_ms: u32,
    create_chunks: impl Fn() -> S,
) -> Progress {
    let request = Submit {
        header: proven.submission.header.clone(),
        commitment: Some(proven.submission.commitment.clone()),
        min_log_index: 0,
        wait_ms,
        is_body_attached: true,
    };
    let client = cluster.get_session(proven.bank).get_client();
    let endpoint = cluster.get_endpoint(coordinator);
    wait_for("a response to Submit", async || {
        let call = client.upload(&endpoint, request.clone(), create_chunks(), CALL_TIMEOUT);
        call.await
            .inspect_err(|status| assert_eq!(status.code(), Code::Unavailable, "{status}"))
            .ok()
    })
    .await
}

async fn submit_with_body(
    cluster: &Cluster,
    coordinator: Principal,
    proven: &Proven,
    wait_ms: u32,
) -> Progress {
    let create_chunks = || stream::iter([proven.submission.body.clone()]);
    submit_with_chunks(cluster, coordinator, proven, wait_ms, create_chunks).await
}

/// Runs checked rounds until `submit` returns true for a bank. On a slow machine, an attached body
/// can time out and be replaced by an upload, so no single bank has to take the path under test.
async fn run_rounds_until_observed(
    cluster: &Cluster,
    description: &str,
    submit: impl AsyncFn(&Round, &Proven) -> bool,
) {
    for _ in 0..MAX_ROUND_COUNT {
        let round = cluster.open_round().await;
        let (honest, mut is_observed) = (round.prove_honest(), false);
        for proven in &honest {
            is_observed = is_observed || submit(&round, proven).await;
        }
        round.expect_receipts(&honest).await;
        round.finish().await;
        if is_observed {
            return cluster.assert_no_exits();
        }
    }
    panic!("expected {description} within {MAX_ROUND_COUNT} rounds");
}

#[tokio::test]
async fn attached_body_needs_no_upload() {
    let cluster = Cluster::start(Setup::default()).await;
    let upload_count = Arc::new(AtomicUsize::new(0));
    for bank in HONEST_BANKS {
        let upload_count = upload_count.clone();
        let session = cluster.get_session(bank);
        session.set_observer(Arc::new(move |observation| {
            if matches!(observation.answer, Answer::Upload(..)) {
                upload_count.fetch_add(1, Relaxed);
            }
        }));
    }
    let submit = async |round: &Round, proven: &Proven| {
        upload_count.store(0, Relaxed);
        round.expect_receipt(proven, SendOptions::default()).await;
        upload_count.load(Relaxed) == 0
    };
    run_rounds_until_observed(&cluster, "a receipt without an upload", submit).await;
}

/// The failpoint makes the body durable only after the header is logged and the bank is gone.
#[tokio::test]
async fn attached_body_is_logged_after_its_bank_disconnects() {
    let cluster = Cluster::start(Setup::default()).await;
    let follower = cluster.list_leader_first().await[1];
    let submit = async |_: &Round, proven: &Proven| {
        cluster.arm_failpoint(follower, "body_received", "fail");
        let first_progress = submit_with_body(&cluster, follower, proven, 0).await;
        cluster.get_session(proven.bank).disconnect();
        cluster.disarm_failpoint(follower, "body_received");
        let last_progress =
            submit_with_chunks(&cluster, follower, proven, MAX_WAIT_MS, stream::empty).await;
        matches!(
            (first_progress, last_progress),
            (Progress::Pending, Progress::Decided(Outcome::Accepted(_)))
        )
    };
    run_rounds_until_observed(&cluster, "a receipt after a disconnect", submit).await;
}

#[tokio::test]
async fn unusable_attached_body_leaves_its_header_on_time() {
    let cluster = Cluster::start(Setup::default()).await;
    let round = cluster.open_round().await;
    let (honest, coordinators) = (round.prove_honest(), cluster.list_coordinators());
    for (index, proven) in honest.iter().enumerate() {
        let body = &proven.submission.body;
        let create_chunks = || match index {
            0 => stream::iter([honest[1].submission.body.clone()]).boxed(),
            1 => stream::iter([body.slice(..body.len() - 1)]).boxed(),
            2 => stream::iter([[body, &[0][..]].concat().into()]).boxed(),
            3 => stream::empty().boxed(),
            _ => stream::pending().boxed(),
        };
        let coordinator = coordinators[index % coordinators.len()];
        let progress =
            submit_with_chunks(&cluster, coordinator, proven, MAX_WAIT_MS, create_chunks).await;
        assert!(
            matches!(progress, Progress::NeedsBody(_)),
            "bank {} got {progress:?}",
            proven.bank
        );
    }
    round.close().await;
    // The last bank never uploads.
    let (absent, uploading) = honest.split_last().unwrap();
    round.expect_receipts(uploading).await;
    round.finish().await;
    round.expect_refusal(absent, "body_missing").await;
    // A wrong body that was stored would be found by the first read.
    let alarms = cluster.operator.get_status().await.unwrap().alarms;
    assert!(
        alarms.iter().all(|alarm| alarm.kind != "corrupt_body"),
        "{alarms:?}"
    );
    cluster.assert_no_exits();
}

/// No log entry follows the header, so only the timeout of the store can end the call's wait.
#[tokio::test]
async fn bank_is_asked_to_upload_when_storing_its_attached_body_times_out() {
    let cluster = Cluster::start(Setup::default()).await;
    let round = cluster.open_round().await;
    let honest = round.prove_honest();
    cluster.arm_failpoint(ANY_NODE, "body_received", "fail");
    let leader = cluster.wait_for_leader().await;
    let progress = submit_with_body(&cluster, leader, &honest[0], MAX_WAIT_MS).await;
    assert!(matches!(progress, Progress::NeedsBody(_)), "{progress:?}");
    cluster.disarm_failpoint(ANY_NODE, "body_received");
    round.expect_receipts(&honest).await;
    round.finish().await;
    cluster.assert_no_exits();
}

#[tokio::test]
async fn header_stays_on_time_when_the_leader_dies_with_its_body_in_memory() {
    let cluster = Cluster::start(Setup::default()).await;
    let round = cluster.open_round().await;
    let honest = round.prove_honest();
    round.expect_receipts(&honest[1..]).await;
    let leader = cluster.wait_for_leader().await;
    cluster.arm_failpoint(leader, "body_received", "fail");
    submit_with_body(&cluster, leader, &honest[0], 0).await;
    cluster.kill_nodes(&[leader]);
    round.close().await;
    round.expect_receipts(&honest).await;
    round.finish().await;
    cluster.assert_no_exits();
}

#[tokio::test]
async fn coordinator_ignores_an_attached_body_while_ingest_nodes_take_the_bodies() {
    let cluster = Cluster::start(Setup::new(3, 3)).await;
    let leader = cluster.wait_for_leader().await;
    let submit = async |_: &Round, proven: &Proven| {
        let progress = submit_with_body(&cluster, leader, proven, MAX_WAIT_MS).await;
        matches!(progress, Progress::NeedsBody(_))
    };
    run_rounds_until_observed(&cluster, "a request to upload", submit).await;
}

/// The body is lost with the first coordinator, and the bank learns this only from the fourth. Its
/// slow first response gives the poll the longest hedge delay, while the body window runs.
#[tokio::test]
async fn bank_with_a_slow_response_passes_three_paused_coordinators_within_the_body_window() {
    const SLOW_RESPONSE: Duration = Duration::from_millis(1_600);
    let cluster = Cluster::start(Setup::new(7, 0)).await;
    let round = cluster.open_round().await;
    let honest = round.prove_honest();
    round.expect_receipts(&honest[1..]).await;
    let (leader, coordinators) = (cluster.wait_for_leader().await, cluster.list_coordinators());
    let from_leader = coordinators
        .iter()
        .cycle()
        .skip_while(|&&node| node != leader);
    let paused: Vec<_> = from_leader.skip(1).take(3).copied().collect();
    cluster.arm_failpoint(paused[0], "body_received", "fail");

    let has_response = Arc::new(Notify::new());
    let (notifier, first_response) = (has_response.clone(), Once::new());
    let session = cluster.get_session(honest[0].bank);
    session.set_observer(Arc::new(move |observation| {
        if matches!(observation.answer, Answer::Submit(..)) {
            first_response.call_once(|| {
                // The client counts the time in its observer as response time.
                std::thread::sleep(SLOW_RESPONSE);
                notifier.notify_one();
            });
        }
    }));
    let pause_coordinators = async {
        has_response.notified().await;
        paused
            .iter()
            .for_each(|&node| cluster.nodes.pause_node(node));
        cluster.release_clock();
    };
    tokio::join!(
        round.expect_receipt(&honest[0], choose_coordinator(paused[0])),
        pause_coordinators
    );
    round.expect_publication().await;
    cluster.assert_no_exits();
}
