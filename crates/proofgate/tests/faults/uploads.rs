//! Uploads that start with their header, fail midway, or should not be stored.

use std::{
    fs,
    sync::{
        Arc, Once,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
    time::Duration,
};

use bytes::Bytes;
use futures::{Stream, StreamExt, stream};
use proofgate_client::{Answer, SendOptions};
use proofgate_core::{BankId, Outcome, Principal, Role};
use proofgate_proto::{
    bank::{MAX_WAIT_MS, Progress, Submit},
    upload::{Upload, UploadStatus},
};
use proofgate_transport::{Client, Code, Endpoint, Identity, Status, pki};
use tokio::sync::Notify;

use crate::support::{
    BankLink, Cluster, Proven, Setup, choose_coordinator, run_with_timeout, wait_for, wait_until,
};

const CALL_TIMEOUT: Duration = Duration::from_secs(60);

/// Calls `Upload` with the header of `proven` and then `chunks`.
async fn upload_chunks(
    client: &Client,
    target: &Endpoint,
    proven: &Proven,
    chunks: impl Stream<Item = Bytes> + Send + 'static,
) -> Result<UploadStatus, Status> {
    let request = Upload::new(
        proven.submission.header.clone(),
        proven.submission.body.len() as u64,
    );
    client.upload(target, request, chunks, CALL_TIMEOUT).await
}

/// Uploads the body of `proven` to `coordinator`, and disconnects once that holds all of it in memory.
async fn upload_and_disconnect(cluster: &Cluster, coordinator: Principal, proven: &Proven) {
    let (session, target) = (
        cluster.get_session(proven.bank),
        cluster.get_endpoint(coordinator),
    );
    cluster.arm_failpoint(coordinator, "body_received", "fail");
    let upload = wait_until("a stalled upload", async || {
        let chunks = stream::iter([proven.submission.body.clone()]);
        upload_chunks(session.get_client(), &target, proven, chunks)
            .await
            .is_ok()
    });
    tokio::select! {
        () = upload => panic!("the upload passed the failpoint"),
        _ = cluster.wait_for_failpoint(coordinator, "body_received") => session.disconnect(),
    }
}

async fn list_upload_targets(cluster: &Cluster, bank: u32) -> Vec<Endpoint> {
    let info = cluster.get_session(bank).get_round().await;
    info.unwrap().upload_targets
}

/// Starts a cluster whose nodes write each block that they receive, and the proof of each body that they store.
async fn start_with_visible_bodies(mut setup: Setup) -> Cluster {
    setup.settings.retain_proofs = true;
    Cluster::start_with(setup, Cluster::spill_all_bodies).await
}

/// Returns the contents of the body stores of all nodes.
fn read_segments(cluster: &Cluster) -> Vec<u8> {
    let nodes = cluster.list_all_nodes().into_iter();
    let directories =
        nodes.flat_map(|node| fs::read_dir(cluster.get_data_path(node).join("bodies")));
    (directories
        .flatten()
        .flat_map(|entry| fs::read(entry.unwrap().path()).unwrap()))
    .collect()
}

define_tests! {
    coordinators_need_not_ask_for_the_body: upload_unasked(Setup::default());
    ingest_nodes_need_not_ask_for_the_body: upload_unasked(Setup::new(3, 3));
}

/// On a slow machine an upload can stall and be repeated, so no single bank has to take the path under test.
async fn upload_unasked(setup: Setup) {
    let cluster = Cluster::start(setup).await;
    let round = cluster.open_round().await;
    let mut unasked_count = 0;
    for proven in round.prove_honest() {
        let (session, is_asked) = (
            cluster.get_session(proven.bank),
            Arc::new(AtomicBool::new(false)),
        );
        session.get_round().await.unwrap();
        let observed = is_asked.clone();
        session.set_observer(Arc::new(move |observation| {
            let is_request = matches!(
                observation.answer,
                Answer::Submit(_, Progress::NeedsBody(_))
            );
            observed.fetch_or(is_request, Relaxed);
        }));
        round.expect_receipt(&proven, SendOptions::default()).await;
        unasked_count += u32::from(!is_asked.load(Relaxed));
    }
    assert!(unasked_count > 0);
    round.finish().await;
    cluster.assert_no_exits();
}

#[tokio::test]
async fn received_body_is_logged_after_its_bank_disconnects() {
    let cluster = Cluster::start(Setup::default()).await;
    let round = cluster.open_round().await;
    let (honest, follower) = (round.prove_honest(), cluster.list_leader_first().await[1]);
    round.send_header(&honest[0]).await;
    upload_and_disconnect(&cluster, follower, &honest[0]).await;
    cluster.disarm_failpoint(follower, "body_received");
    let poll = Submit {
        header: honest[0].submission.header.clone(),
        commitment: None,
        min_log_index: 0,
        wait_ms: MAX_WAIT_MS,
        is_uploading: true,
        round_trip_ms: None,
    };
    let (client, endpoint) = (
        cluster.get_session(1).get_client(),
        cluster.get_endpoint(follower),
    );
    wait_until("a receipt without another upload", async || {
        let progress = client.call(&endpoint, poll.clone(), CALL_TIMEOUT).await;
        matches!(progress, Ok(Progress::Decided(Outcome::Accepted(_))))
    })
    .await;
    round.expect_receipts(&honest).await;
    round.finish().await;
    cluster.assert_no_exits();
}

#[tokio::test]
async fn unusable_body_leaves_its_header_on_time() {
    let cluster = Cluster::start(Setup::default()).await;
    let round = cluster.open_round().await;
    let (honest, coordinators) = (round.prove_honest(), cluster.list_coordinators());
    for (index, proven) in honest.iter().enumerate() {
        let body = &proven.submission.body;
        let chunks = match index {
            0 => stream::iter([honest[1].submission.body.clone()]).boxed(),
            1 => stream::iter([body.slice(..body.len() - 1)]).boxed(),
            2 => stream::iter([[body, &[0][..]].concat().into()]).boxed(),
            _ => stream::empty().boxed(),
        };
        let client = cluster.get_session(proven.bank).get_client();
        let target = cluster.get_endpoint(coordinators[index % coordinators.len()]);
        let (result, _) = tokio::join!(
            upload_chunks(client, &target, proven, chunks),
            round.send_header(proven)
        );
        result.unwrap_err();
        let progress = round.send_header(proven).await;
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

/// Two banks keep a call open and send no byte. One of them uploads in another call.
#[tokio::test]
async fn stalled_upload_blocks_neither_another_upload_nor_the_round() {
    let cluster = Cluster::start(Setup::default()).await;
    let round = cluster.open_round().await;
    let honest = round.prove_honest();
    let (absent, uploading) = honest.split_last().unwrap();
    let resuming = &uploading[0];
    for proven in [resuming, absent] {
        round.send_header(proven).await;
    }
    let target = cluster.get_endpoint(cluster.wait_for_leader().await);
    let stall_upload = async |proven: &Proven| {
        let client = cluster.get_session(proven.bank).get_client();
        _ = upload_chunks(client, &target, proven, stream::pending()).await;
        std::future::pending::<()>().await
    };
    let run_round = async {
        round.expect_receipts(uploading).await;
        round.finish().await;
    };
    tokio::select! {
        biased;
        _ = async { tokio::join!(stall_upload(resuming), stall_upload(absent)) } => unreachable!(),
        () = run_round => {}
    }
    round.expect_refusal(absent, "body_missing").await;
    cluster.assert_no_exits();
}

#[tokio::test]
async fn header_stays_on_time_when_the_leader_dies_with_its_body_in_memory() {
    let cluster = Cluster::start(Setup::default()).await;
    let round = cluster.open_round().await;
    let honest = round.prove_honest();
    round.expect_receipts(&honest[1..]).await;
    let leader = cluster.wait_for_leader().await;
    round.send_header(&honest[0]).await;
    upload_and_disconnect(&cluster, leader, &honest[0]).await;
    cluster.kill_nodes(&[leader]);
    round.close().await;
    round.expect_receipts(&honest).await;
    round.finish().await;
    cluster.assert_no_exits();
}

define_tests! {
    coordinator_stores_nothing_of_a_bank_that_is_not_enrolled: upload_unenrolled(Setup::default());
    ingest_node_stores_nothing_of_a_bank_that_is_not_enrolled: upload_unenrolled(Setup::new(3, 3));
}

/// The caller has a certificate for bank 1, whose header is logged, but not the enrolled key.
async fn upload_unenrolled(setup: Setup) {
    let cluster = start_with_visible_bodies(setup).await;
    let round = cluster.open_round().await;
    let honest = round.prove_honest();
    round.send_header(&honest[0]).await;
    let directory = tempfile::tempdir().unwrap();
    let authority = cluster.nodes.get_directory().load_authority().unwrap();
    pki::issue_identity(&authority, directory.path(), Principal::new(Role::Bank, 1)).unwrap();
    let client = Client::new(&Identity::load(directory.path()).unwrap(), None);
    for target in list_upload_targets(&cluster, 1).await {
        for body in [&honest[0].submission.body, &honest[1].submission.body] {
            let status = wait_for("a final answer", async || {
                let result =
                    upload_chunks(&client, &target, &honest[0], stream::iter([body.clone()])).await;
                Some(result.unwrap_err()).filter(|status| status.code() != Code::Unavailable)
            });
            assert_eq!(status.await.code(), Code::PermissionDenied);
        }
    }
    assert!(read_segments(&cluster).is_empty());
    round.expect_receipts(&honest).await;
    round.finish().await;
}

define_tests! {
    small_body_without_a_logged_header_is_not_stored: upload_without_header(1_024);
    large_body_without_a_logged_header_is_not_stored: upload_without_header(100_000);
}

/// The record of a stored body starts with its header.
async fn upload_without_header(dimension: usize) {
    let cluster = start_with_visible_bodies(Setup {
        dimension,
        ..Setup::new(3, 3)
    })
    .await;
    cluster.open_round().await;
    let bank = cluster.nodes.open_bank(BankId(1)).unwrap();
    let round = bank.await_round(1).await.unwrap();
    let prepared = bank.prepare(&round, vec![1_i16; dimension]).await.unwrap();
    let submission = prepared.load_submission().await.unwrap();
    let status = wait_for("a final answer", async || {
        // A node that has left the placement only asks for a retry.
        let targets = list_upload_targets(&cluster, 1).await;
        let (header, body) = (&submission.header, submission.body.clone());
        let result = (bank
            .get_session()
            .upload_body(header, body, &targets, Duration::ZERO))
        .await;
        Some(result.unwrap_err()).filter(|status| status.code() == Code::FailedPrecondition)
    });
    assert!(status.await.message().contains("not in the log"));
    let header = proofgate_core::encoding::encode(prepared.get_header());
    let count_records = || {
        let segments = read_segments(&cluster);
        segments
            .windows(header.len())
            .filter(|&bytes| bytes == header)
            .count()
    };
    assert_eq!(count_records(), 0);
    bank.send(&prepared).await.unwrap();
    assert!(count_records() >= 2);
}

/// One node can sync, so each body gets one durable copy, which is too few.
#[tokio::test]
async fn body_is_not_accepted_while_its_second_copy_cannot_be_synced() {
    let cluster = start_with_visible_bodies(Setup::default()).await;
    let round = cluster.open_round().await;
    let (honest, failing) = (
        round.prove_honest(),
        cluster.list_coordinators().split_off(1),
    );
    failing
        .iter()
        .for_each(|&node| cluster.arm_failpoint(node, "proof_sync", "fail"));
    let send = round.send_submission(&honest[0], SendOptions::default());
    crate::support::assert_stalls("a submission with one copy", send).await;
    cluster.wait_for_alarm("disk_error", None).await;
    failing
        .iter()
        .for_each(|&node| cluster.disarm_failpoint(node, "proof_sync"));
    round.expect_receipts(&honest).await;
    round.finish().await;
    cluster.assert_no_exits();
}

define_tests! {
    upload_resumes_at_the_partner_of_a_killed_node: fail_node_during_upload(Cluster::kill_nodes);
    upload_resumes_at_the_partner_of_a_paused_node: fail_node_during_upload(|cluster, nodes| cluster.nodes.pause_node(nodes[0]));
}

/// The node fails after 70% of the body, so starting again would send 170%.
async fn fail_node_during_upload(fail_nodes: fn(&Cluster, &[Principal])) {
    const DIMENSION: usize = 1_000_000;
    let mut setup = Setup::new(3, 4);
    setup.dimension = DIMENSION;
    let cluster = Cluster::start(setup).await;
    cluster.open_round().await;
    let bank = cluster.nodes.open_bank(BankId(1)).unwrap();
    let round = bank.await_round(1).await.unwrap();
    let prepared = bank.prepare(&round, vec![1_i16; DIMENSION]).await.unwrap();
    let body_length = prepared.load_submission().await.unwrap().body.len() as u64;
    let target = bank
        .get_session()
        .get_round()
        .await
        .unwrap()
        .upload_targets
        .remove(0);
    let count_sent_bytes = || bank.get_session().get_client().get_byte_counts().0;
    let options = SendOptions {
        upload_duration: Duration::from_secs(6),
        ..SendOptions::default()
    };
    let fail_target = async {
        wait_until("most of the body", async || {
            count_sent_bytes() > body_length * 7 / 10
        })
        .await;
        fail_nodes(&cluster, &[target.principal]);
    };
    tokio::join!(bank.send_with_options(&prepared, options), fail_target)
        .0
        .unwrap();
    let sent_percent = count_sent_bytes() * 100 / body_length;
    assert!(
        sent_percent < 165,
        "the bank sent {sent_percent}% of its body"
    );
}

/// The body is lost with the first coordinator, and the bank learns this only from the fourth. Its
/// slow first response gives the poll the longest hedge delay, while the body window runs.
#[tokio::test]
async fn bank_with_a_slow_response_passes_three_paused_coordinators_within_the_body_window() {
    const SLOW_RESPONSE: Duration = Duration::from_millis(1_600);
    let mut setup = Setup::new(7, 0);
    setup.settings.silence_timeout = Some(Duration::from_secs(1));
    let cluster = Cluster::start(setup).await;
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
    session.get_round().await.unwrap();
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

#[tokio::test]
async fn partner_with_a_forged_report_is_replaced_and_nobody_else_is_blamed() {
    let cluster = Cluster::start(Setup::new(3, 3)).await;
    let adversary = cluster.nodes.list_nodes(Role::Ingest)[0];
    cluster.arm_failpoint(adversary, "forge_copy_report", "fail");
    (cluster.run_rounds_until_fired(adversary, "forge_copy_report")).await;
    cluster.run_round().await;
    let alarms = cluster.operator.get_status().await.unwrap().alarms;
    assert!(
        alarms.iter().all(|alarm| alarm.kind != "invalid_command"),
        "{alarms:?}"
    );
    cluster.assert_no_exits();
}

/// Each partner ends the first copy, as it does while it is short of memory. The upload takes 8 s.
#[tokio::test]
async fn slow_upload_outlasts_its_copies_and_is_copied_once_it_is_complete() {
    let mut setup = Setup::new(3, 0);
    setup.dimension = 300_000;
    let cluster = Cluster::start(setup).await;
    cluster.open_round().await;
    let link = BankLink::start().await;
    let bank = link.open_bank(&cluster, 1);
    let round = bank.await_next_round().await.unwrap();
    let prepared = bank.prepare(&round, vec![1_i16; 300_000]).await.unwrap();
    let (session, submission) = (
        bank.get_session(),
        prepared.load_submission().await.unwrap(),
    );
    let send = session.send_header(&submission, Default::default());
    run_with_timeout("the header", send).await.unwrap();
    let nodes = cluster.list_leader_first().await;
    for partner in &nodes[1..] {
        cluster.arm_failpoint(partner, "slow_copy", "fail once");
    }
    link.state.lock().is_slow = true;
    let targets = [cluster.get_endpoint(nodes[0])];
    // A node that counts as slow takes no upload, and then starts no copy.
    let result = wait_for("an upload with a copy", async || {
        let (header, body) = (&submission.header, submission.body.clone());
        let result = session
            .upload_body(header, body, &targets, Default::default())
            .await;
        (nodes
            .iter()
            .any(|node| cluster.has_fired(node, "slow_copy")))
        .then_some(result)
    });
    result.await.unwrap();
    run_with_timeout("a receipt", bank.send(&prepared))
        .await
        .unwrap();
}
