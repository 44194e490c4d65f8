//! What one client can make a node hold.
#![cfg(target_os = "linux")]

use std::{cell::Cell, fs, io::Read, net::TcpStream, time::Duration};

use bytes::Bytes;
use futures::{
    StreamExt,
    future::{join_all, try_join_all},
    stream,
};
use proofgate_client::{Bank, SendOptions};
use proofgate_core::{
    BankId, BankSigned, BlobRef, Outcome, Principal, Refusal, Role, Submission,
    state::MAX_ATTEMPTS,
    timeouts::{BASE_BODY_WINDOW, compute_body_window},
};
use proofgate_model::{Dtype, Model, OptimizerState, TensorView};
use proofgate_proto::{
    bank::{GetOutcomes, Progress},
    blob::ReadBlob,
    status::ClusterStatus,
    upload::{Upload, UploadStatus},
};
use proofgate_sim::workload::Topology;
use proofgate_transport::{Client, Code, Endpoint};
use rustix::process::{Pid, Resource, Rlimit, prlimit};
use tokio::{
    sync::Notify,
    time::{sleep, timeout},
};

use crate::{
    support::{
        DIMENSION, TIMEOUT,
        cluster::{TestCluster, create_long_settings, create_settings},
        fetch_path, wait_until,
    },
    unknown_keys::get_endpoint,
};

const COORDINATOR: Principal = Principal::new(Role::Coordinator, 1);
const FROZEN_BYTES: usize = 40 << 20;

/// Returns the most memory that `node` has had resident.
fn read_peak_bytes(cluster: &TestCluster, node: Principal) -> usize {
    read_memory_bytes(cluster, node, "VmHWM:")
}

fn read_memory_bytes(cluster: &TestCluster, node: Principal, field: &str) -> usize {
    let status =
        fs::read_to_string(format!("/proc/{}/status", cluster.get_pid(node).unwrap())).unwrap();
    let line = status.lines().find_map(|line| line.strip_prefix(field));
    line.unwrap()
        .trim_end_matches("kB")
        .trim()
        .parse::<usize>()
        .unwrap()
        << 10
}

fn create_model(weight: u8, dimension: usize) -> Model {
    let (trained, frozen) = ([weight, 0, 0, 0].repeat(dimension), vec![7; FROZEN_BYTES]);
    let tensors = [
        TensorView::new("adapter", Dtype::F32, vec![dimension], &trained),
        TensorView::new("base", Dtype::U8, vec![FROZEN_BYTES], &frozen),
    ];
    Model::from_tensors(&tensors, &[]).unwrap()
}

/// After a restart, the model is on the disk only, like every earlier one.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn reads_of_a_stored_model_load_no_copy_of_it_whether_cancelled_or_not() {
    let cluster = TestCluster::start_minimal(create_long_settings()).await;
    let model = create_model(1, DIMENSION);
    (cluster
        .operator
        .load_model(&model, &OptimizerState::default())
        .await)
        .unwrap();
    let (blob, endpoint) = (
        BlobRef::compute(model.as_bytes()),
        get_endpoint(&cluster, COORDINATOR),
    );
    let path = cluster
        .get_directory()
        .get_node(COORDINATOR)
        .get_data_path();
    let path = path.join(format!("blobs/{}.trained", blob.hash));
    wait_until("the model is stored", async || path.exists()).await;
    cluster.restart_node(COORDINATOR).unwrap();
    let bank = cluster.open_bank(BankId(1)).unwrap();
    let client = bank.get_session().get_client();
    let is_serving = async || {
        client
            .call(&endpoint, GetOutcomes { round: 1 }, TIMEOUT)
            .await
            .is_ok()
    };
    wait_until("the coordinator has restarted", is_serving).await;
    let initial_bytes = read_peak_bytes(&cluster, COORDINATOR);
    for _ in 0..40 {
        let request = ReadBlob::Chunks(blob, 0..1);
        _ = client
            .download(&endpoint, request, Duration::from_millis(10))
            .await;
    }
    let downloaded = bank.get_session().download(&[endpoint], blob).await;
    assert!(downloaded.unwrap() == model.as_bytes());
    let added_bytes = read_peak_bytes(&cluster, COORDINATOR) - initial_bytes;
    assert!(added_bytes < FROZEN_BYTES * 3 / 4, "{added_bytes} bytes");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn upload_without_credit_is_ended_while_its_node_waits_for_the_header() {
    let cluster = TestCluster::start_minimal(create_long_settings()).await;
    cluster.open_round().await;
    let (bank, endpoint) = (
        cluster.open_bank(BankId(1)).unwrap(),
        get_endpoint(&cluster, COORDINATOR),
    );
    let round = bank.await_round(1).await.unwrap();
    let prepared = bank.prepare(&round, vec![1_i16; DIMENSION]).await.unwrap();
    let submission = prepared.load_submission().await.unwrap();
    // The log would never take a header with another header's signature.
    let mut header = BankSigned::clone(&submission.header);
    header.statement.proof.0[0] ^= 1;
    let request = Upload::new(header.into(), submission.body.len() as u64);
    let upload = async |_| {
        let client = Client::new(bank.get_session().get_identity(), None);
        let chunks = stream::repeat(Bytes::from(vec![0; 10_000]));
        let result = client
            .upload(&endpoint, request.clone(), chunks, TIMEOUT)
            .await;
        result.unwrap_err().code()
    };
    wait_until("the node ends the uploads", async || {
        join_all((0..4).map(upload)).await == [Code::ResourceExhausted; 4]
    })
    .await;
    bank.send(&prepared).await.unwrap();
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn commitment_that_is_too_long_is_refused_without_a_log_entry() {
    let cluster = TestCluster::start_minimal(create_long_settings()).await;
    cluster.open_round().await;
    let (bank, endpoint) = (
        cluster.open_bank(BankId(1)).unwrap(),
        get_endpoint(&cluster, COORDINATOR),
    );
    let (session, round) = (bank.get_session(), bank.await_round(1).await.unwrap());
    let prepared = bank.prepare(&round, vec![1_i16; DIMENSION]).await.unwrap();
    let mut submission = prepared.load_submission().await.unwrap();
    let mut commitment = submission.commitment.statement.clone();
    commitment.bytes = vec![0; 130_000].into();
    submission.commitment =
        BankSigned::sign(commitment, session.get_identity().get_signing_key()).into();
    let outcome = session.send(&submission, SendOptions::default()).await;
    assert!(
        matches!(&outcome, Ok(Outcome::Refused(it)) if it.get_reason() == "too_large"),
        "{outcome:?}"
    );
    let outcomes = session
        .get_client()
        .call(&endpoint, GetOutcomes { round: 1 }, TIMEOUT);
    assert_eq!(outcomes.await.unwrap().unwrap(), []);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn idle_connections_to_the_monitor_make_way_for_newer_ones() {
    let cluster = TestCluster::start_minimal(create_long_settings()).await;
    let address = cluster.get_monitor_address(COORDINATOR);
    let count_files = || {
        fs::read_dir(format!(
            "/proc/{}/fd",
            cluster.get_pid(COORDINATOR).unwrap()
        ))
        .unwrap()
        .count()
    };
    let initial_count = count_files();
    let mut sockets = Vec::from_iter((0..200).map(|_| TcpStream::connect(address).unwrap()));
    assert!(fetch_path(address, "/healthz").contains("alive"));
    assert!(count_files() < initial_count + 100);
    assert_eq!(sockets[0].read(&mut [0]).unwrap(), 0);
}

const SHORT_TIMEOUT: Duration = Duration::from_millis(20);
const LARGE_DIMENSION: usize = 300_000;
/// The least that a node accepts. Under 80 transfers fit, and a bank has three bodies.
const UPLOAD_MEMORY_MIB: u32 = 64;
/// The limit of docs/sizing.md for a process.
const MAX_PROCESS_BYTES: usize = 500_000_000;
/// What all banks share for requests and responses, by the same page.
const SHARED_REQUEST_BYTES: usize = 64 << 20;
/// What each bank has for them.
const BANK_REQUEST_BYTES: usize = 768 << 10;

/// Repeats the calls that have exhausted a node: cancelled reads of `model`, and uploads without credit.
async fn flood_node(
    client: &Client,
    node: &Endpoint,
    (model, upload): (BlobRef, &Upload),
    interval: Duration,
) {
    let mut header = BankSigned::clone(&upload.header);
    header.statement.proof.0[0] ^= 1;
    let unlogged = Upload::new(header.into(), upload.length);
    loop {
        let request = ReadBlob::Chunks(model, 0..usize::MAX);
        _ = client.download(node, request, SHORT_TIMEOUT).await;
        let flood = stream::repeat(Bytes::from(vec![0; 10_000]));
        _ = (client.upload(node, unlogged.clone(), flood, SHORT_TIMEOUT)).await;
        sleep(interval).await;
    }
}

/// Repeats each kind of call that has exhausted a node or held a round: cancelled reads of `model`, uploads
/// without credit, and trickling and cancelled uploads of `submission`, whose header is logged.
async fn send_hostile_calls(bank: &Bank, node: Endpoint, model: BlobRef, submission: &Submission) {
    let client = Client::new(bank.get_session().get_identity(), None);
    let upload = Upload::new(submission.header.clone(), submission.body.len() as u64);
    let repeat_calls = flood_node(&client, &node, (model, &upload), SHORT_TIMEOUT);
    let trickle = async {
        loop {
            let bytes = stream::iter(submission.body.clone()).then(async |byte| {
                sleep(Duration::from_millis(300)).await;
                Bytes::from(vec![byte])
            });
            _ = client
                .upload(&node, upload.clone(), bytes, Duration::from_secs(4))
                .await;
            _ = client
                .upload(&node, upload.clone(), stream::pending(), SHORT_TIMEOUT)
                .await;
            sleep(SHORT_TIMEOUT).await;
        }
    };
    tokio::join!(repeat_calls, trickle);
}

/// The limit is that of docs/sizing.md. A pause of the body window would last for 10 minutes.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn honest_banks_get_a_model_within_the_memory_limit_while_others_send_every_hostile_call() {
    let cluster = TestCluster::start_minimal(create_settings()).await;
    let (model, optimizer_state) = (create_model(1, LARGE_DIMENSION), OptimizerState::default());
    cluster
        .operator
        .load_model(&model, &optimizer_state)
        .await
        .unwrap();
    let number = cluster.open_held_round().await;
    let (banks, nodes) = (cluster.open_banks(), cluster.list_nodes(Role::Coordinator));
    let (hostile, honest) = banks.split_at(3);
    let (mut submissions, mut round) = (Vec::new(), None);
    for bank in hostile {
        let round = round.insert(bank.await_round(number).await.unwrap());
        let prepared = bank
            .prepare(round, vec![1_i16; LARGE_DIMENSION])
            .await
            .unwrap();
        let submission = prepared.load_submission().await.unwrap();
        let send = bank
            .get_session()
            .send_header(&submission, SendOptions::default());
        send.await.unwrap();
        submissions.push(submission);
    }
    let blob = round.unwrap().announcement.statement.base.model;
    let calls = hostile
        .iter()
        .zip(&submissions)
        .flat_map(|(bank, submission)| {
            let endpoints = nodes.iter().map(|&node| get_endpoint(&cluster, node));
            endpoints.map(move |node| send_hostile_calls(bank, node, blob, submission))
        });
    let run_round = async {
        let mut rounds = Vec::new();
        for bank in honest {
            let round = bank.await_round(number).await.unwrap();
            bank.submit(&round, vec![1_i16; LARGE_DIMENSION])
                .await
                .unwrap();
            rounds.push(round);
        }
        cluster.end_round(&honest[0], &rounds[0]).await
    };
    let ended = tokio::select! {
        _ = join_all(calls) => unreachable!("the calls repeat"),
        ended = timeout(2 * TIMEOUT, run_round) => ended.unwrap(),
    };
    assert_eq!(ended.get_abort_reason(), None);
    for node in nodes {
        let peak_bytes = read_peak_bytes(&cluster, node);
        println!("{node}: {peak_bytes} bytes");
        assert!(peak_bytes < MAX_PROCESS_BYTES, "{node}: {peak_bytes} bytes");
    }
}

/// Holds upload memory with one byte per 0.3 s, and cancels a further call whenever the node has ended that one.
async fn hold_memory(client: &Client, node: &Endpoint, upload: &Upload) {
    loop {
        let bytes = stream::repeat(Duration::from_millis(300)).then(sleep);
        let bytes = bytes.map(|()| Bytes::from_static(&[0]));
        _ = (client.exchange(node, upload.clone(), bytes, Duration::MAX, |_| {})).await;
        _ = (client.upload(node, upload.clone(), stream::pending(), SHORT_TIMEOUT)).await;
        sleep(SHORT_TIMEOUT).await;
    }
}

/// Waits for upload memory, and starts again once it has some. So it never keeps another bank waiting.
async fn wait_for_memory(client: &Client, node: &Endpoint, upload: &Upload) {
    loop {
        let credited = Notify::new();
        let observe = |status: &UploadStatus| {
            if let UploadStatus::InProgress {
                credit: Some(_), ..
            } = status
            {
                credited.notify_one();
            }
        };
        tokio::select! {
            _ = client.exchange(node, upload.clone(), stream::pending(), Duration::MAX, observe) => {}
            () = credited.notified() => {}
        }
        sleep(SHORT_TIMEOUT).await;
    }
}

/// Logs three headers of `bank` for the commitment of `template`, and returns the request for the body of each.
async fn log_headers(bank: &Bank, template: &Submission) -> Vec<Upload> {
    let (session, mut submission) = (bank.get_session(), template.clone());
    let key = session.get_identity().get_signing_key();
    let mut commitment = template.commitment.statement.clone();
    commitment.bank = bank.get_id();
    submission.commitment = BankSigned::sign(commitment, key).into();
    let mut uploads = Vec::new();
    for index in 0..MAX_ATTEMPTS {
        let mut header = template.header.statement.clone();
        (header.bank, header.proof.0[1]) = (bank.get_id(), index as u8);
        submission.header = BankSigned::sign(header, key).into();
        let progress = (session.send_header(&submission, SendOptions::default())).await;
        assert!(
            matches!(progress, Ok(Progress::NeedsBody(_))),
            "{progress:?}"
        );
        uploads.push(Upload::new(
            submission.header.clone(),
            submission.body.len() as u64,
        ));
    }
    uploads
}

/// Runs a round in which two `honest` banks get receipts, while the `hostile` ones send every hostile call to every
/// node. The second of those only waits for the memory that the others hold. Returns the round time from the deadline
/// to the refusal of the missing bodies, and the body window.
async fn run_hostile_round(
    cluster: &TestCluster,
    honest: &[Bank],
    hostile: &[Bank],
) -> (Duration, Duration) {
    let number = cluster.open_held_round().await;
    let prepare = async |bank: &Bank| {
        let round = bank.await_round(number).await.unwrap();
        let prepared = bank.prepare(&round, vec![1_i16; LARGE_DIMENSION]).await;
        (round, prepared.unwrap())
    };
    let (rounds, prepared): (Vec<_>, Vec<_>) = join_all(honest.iter().map(prepare))
        .await
        .into_iter()
        .unzip();
    let template = prepared[0].load_submission().await.unwrap();
    let all_uploads = join_all(hostile.iter().map(|bank| log_headers(bank, &template))).await;
    let (model, mut callers) = (rounds[0].announcement.statement.base.model, Vec::new());
    for (index, uploads) in all_uploads.iter().enumerate() {
        for node in cluster.list_nodes(Role::Coordinator) {
            let client = Client::new(hostile[index].get_session().get_identity(), None);
            callers.push((index, client, get_endpoint(cluster, node), uploads));
        }
    }
    let flood_interval = SHORT_TIMEOUT * hostile.len() as u32;
    let calls = callers.iter().map(async |(index, client, node, uploads)| {
        let hold = uploads.iter().map(|it| hold_memory(client, node, it));
        tokio::select! {
            () = flood_node(client, node, (model, &uploads[0]), flood_interval) => {}
            _ = join_all(hold), if *index != 1 => {}
            () = wait_for_memory(client, node, &uploads[0]), if *index == 1 => {}
        }
    });
    let run_round = async {
        let expected_count = (hostile.len() as u32 - 1) * MAX_ATTEMPTS;
        let are_open = |status: &ClusterStatus| {
            (status.nodes.iter()).all(|node| node.upload_count >= expected_count)
        };
        cluster
            .wait_for_status("the uploads are open", are_open)
            .await;
        let sends = honest.iter().zip(&prepared).map(|(bank, it)| bank.send(it));
        try_join_all(sends).await.unwrap();
        cluster.end_round(&honest[0], &rounds[0]).await
    };
    let ended = tokio::select! {
        _ = join_all(calls) => unreachable!("the calls repeat"),
        ended = timeout(2 * TIMEOUT, run_round) => ended.unwrap(),
    };
    assert_eq!(ended.get_abort_reason(), None);
    let (client, endpoint) = (
        hostile[0].get_session().get_client(),
        get_endpoint(cluster, COORDINATOR),
    );
    let delay_ms = Cell::new(None);
    wait_until("the hostile bank is refused as body_missing", async || {
        if let Ok(Ok(outcomes)) = client
            .call(&endpoint, GetOutcomes { round: number }, TIMEOUT)
            .await
        {
            let delays = outcomes.iter().filter_map(|(_, outcome)| match outcome {
                Some(Outcome::Refused(Refusal::BodyMissing { window_ms })) => Some(*window_ms),
                _ => None,
            });
            delay_ms.set(delays.max());
        }
        delay_ms.get().is_some()
    })
    .await;
    (
        Duration::from_millis(delay_ms.get().unwrap()),
        compute_body_window(&create_settings(), template.body.len()),
    )
}

/// Runs [`run_hostile_round`], and checks the memory of the nodes, which is capped.
async fn run_round_with_capped_memory(hostile_count: u32) -> (Duration, Duration) {
    let topology = Topology {
        verifiers: 0,
        ingest_nodes: 0,
        ..Topology::default()
    };
    let cluster = TestCluster::create_with_banks(topology, 2 + hostile_count, create_settings());
    let nodes = cluster.list_nodes(Role::Coordinator);
    for &node in &nodes {
        let directory = cluster.get_directory().get_node(node);
        (directory.update_config(|config| config.upload_memory_mib = UPLOAD_MEMORY_MIB)).unwrap();
        // By default the allocator maps 1 GiB at once, within which `RLIMIT_DATA` has no effect.
        cluster.set_environment(node, "MIMALLOC_ARENA_RESERVE", Some("32MiB"));
    }
    let cluster = cluster.start_nodes().await;
    for &node in &nodes {
        // The stacks of the threads are mapped, and hardly resident.
        let [mapped, resident] =
            ["VmData:", "VmRSS:"].map(|it| read_memory_bytes(&cluster, node, it));
        let current @ maximum = Some((MAX_PROCESS_BYTES + mapped - resident) as u64);
        let pid = Pid::from_raw(cluster.get_pid(node).unwrap() as i32);
        prlimit(pid, Resource::Data, Rlimit { current, maximum }).unwrap();
    }
    let (model, optimizer_state) = (create_model(1, LARGE_DIMENSION), OptimizerState::default());
    (cluster.operator.load_model(&model, &optimizer_state).await).unwrap();
    let banks =
        Vec::from_iter((1..=2 + hostile_count).map(|id| cluster.open_bank(BankId(id)).unwrap()));
    let (honest, hostile) = banks.split_at(2);
    let initial_bytes = Vec::from_iter(nodes.iter().map(|&it| read_peak_bytes(&cluster, it)));
    let (delay, body_window) = run_hostile_round(&cluster, honest, hostile).await;
    println!("{hostile_count} banks: a delay of {delay:?}, with a body window of {body_window:?}");
    assert!(
        cluster.list_exits().is_empty(),
        "{:?}",
        cluster.list_exits()
    );
    for (node, initial_bytes) in nodes.into_iter().zip(initial_bytes) {
        let peak_bytes = read_peak_bytes(&cluster, node);
        // A coordinator may receive the model after the first measurement.
        let allowed_bytes = ((UPLOAD_MEMORY_MIB as usize) << 20)
            + SHARED_REQUEST_BYTES
            + hostile.len() * BANK_REQUEST_BYTES
            + FROZEN_BYTES;
        assert!(
            peak_bytes < MAX_PROCESS_BYTES.min(initial_bytes + allowed_bytes),
            "{node}: from {initial_bytes} to {peak_bytes} bytes"
        );
    }
    (delay, body_window)
}

/// These banks fill the upload memory. A pause of the body window would last for 10 minutes.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn honest_banks_get_a_model_from_nodes_with_capped_memory_that_hostile_banks_fill() {
    run_round_with_capped_memory(30).await;
}

/// The limit is that of docs/closing.md. It holds while no node is slow or overloaded, which other tests can cause.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
#[ignore = "must run alone"]
async fn one_bank_that_sends_every_hostile_call_delays_a_round_by_its_body_window() {
    let (delay, body_window) = run_round_with_capped_memory(1).await;
    let max_tick = Duration::from_secs(1);
    let expected = body_window..body_window + BASE_BODY_WINDOW + max_tick;
    assert!(
        expected.contains(&delay),
        "{delay:?} is not in {expected:?}"
    );
}
