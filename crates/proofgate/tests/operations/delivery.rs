//! How models reach banks: who serves them, when, and how many bytes that takes.

use std::{
    collections::{BTreeMap, BTreeSet},
    fs,
    time::Duration,
};

use futures::future::join_all;
use proofgate_client::Bank;
use proofgate_core::{BankId, BlobRef, Digest, Role, Statement};
use proofgate_model::{Dtype, Model, OptimizerState, TensorView};
use proofgate_proto::blob::{ReadBlob, SubscribeToResult};
use proofgate_transport::Code;

use crate::support::{
    STEP, TIMEOUT,
    cluster::{BANK_COUNT, TestCluster, create_large_model_settings},
    wait_until,
};

const TRAINED_COUNT: usize = 100_000;
const FROZEN_BYTES: usize = 8 << 20;

/// Starts three coordinators and two ingest nodes, with a model that is mostly frozen.
async fn start_cluster() -> TestCluster {
    let cluster = TestCluster::create(0, 2, create_large_model_settings())
        .start_nodes()
        .await;
    let (trained, frozen) = (vec![0; 4 * TRAINED_COUNT], vec![7; FROZEN_BYTES]);
    let tensors = [
        TensorView::new("adapter", Dtype::F32, vec![TRAINED_COUNT], &trained),
        TensorView::new("base", Dtype::U8, vec![FROZEN_BYTES], &frozen),
    ];
    let model = Model::from_tensors(&tensors, &[]).unwrap();
    cluster
        .operator
        .load_model(&model, &OptimizerState::default())
        .await
        .unwrap();
    cluster
}

async fn take_part(cluster: &TestCluster, bank: &Bank) -> Vec<f32> {
    let round = bank.await_next_round().await.unwrap();
    bank.submit(&round, vec![1_i16; TRAINED_COUNT])
        .await
        .unwrap();
    cluster.end_round(bank, &round).await.model.to_flat()
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn frozen_tensors_are_sent_once_and_stored_once() {
    let cluster = start_cluster().await;
    let mut received_bytes = 0;
    for round in 1..=2 {
        cluster.open_held_round().await;
        // A new process has nothing but the state directory.
        let bank = cluster.open_bank(BankId(1)).unwrap();
        let weights = take_part(&cluster, &bank).await;
        assert!(weights == vec![round as f32 * STEP; TRAINED_COUNT]);
        assert!(bank.get_session().get_model(None).await.unwrap().to_flat() == weights);
        received_bytes += bank.get_session().get_client().get_byte_counts().1 as usize;
    }
    assert!(
        (FROZEN_BYTES..2 * FROZEN_BYTES).contains(&received_bytes),
        "{received_bytes}"
    );
    let mut stored_bytes = Vec::new();
    for node in cluster.list_nodes(Role::Coordinator) {
        let data_path = cluster.get_directory().get_node(node).get_data_path();
        let files = fs::read_dir(data_path.join("blobs")).unwrap().flatten();
        let complete = files.filter(|file| !file.file_name().to_string_lossy().starts_with('.'));
        let lengths = complete.filter_map(|file| Some(file.metadata().ok()?.len() as usize));
        stored_bytes.push(lengths.sum::<usize>());
    }
    let largest = stored_bytes.iter().max().unwrap();
    assert!(
        (FROZEN_BYTES..2 * FROZEN_BYTES).contains(largest),
        "{stored_bytes:?}"
    );
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn coordinator_that_has_missed_a_round_downloads_no_frozen_tensors() {
    let cluster = start_cluster().await;
    let (node, bank) = (
        cluster.list_nodes(Role::Coordinator)[2],
        cluster.open_bank(BankId(1)).unwrap(),
    );
    let wait_for_model = async || {
        let (state, _) = bank.get_session().get_model_state(None).await.unwrap();
        let directory = cluster.get_directory().get_node(node).get_data_path();
        let path = directory.join(format!("blobs/{}.trained", state.model.hash));
        wait_until("the coordinator has the model", async || path.exists()).await;
    };
    cluster.open_held_round().await;
    wait_for_model().await;
    cluster.kill_node(node);
    take_part(&cluster, &bank).await;
    cluster.start_node(node).unwrap();
    wait_for_model().await;
    let metrics = crate::support::fetch_path(cluster.get_monitor_address(node), "/metrics");
    let received = (metrics.lines())
        .filter(|it| it.starts_with("proofgate_traffic_bytes_total") && it.contains("received"));
    let received_bytes: f64 = received
        .map(|it| it.rsplit(' ').next().unwrap().parse::<f64>().unwrap())
        .sum();
    assert!(
        (1.0..FROZEN_BYTES as f64).contains(&received_bytes),
        "{received_bytes}"
    );
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn every_node_streams_the_certified_result_and_the_leader_is_no_first_source() {
    let cluster = start_cluster().await;
    cluster.open_held_round().await;
    let banks = cluster.open_banks();
    let mut sources = BTreeMap::new();
    let has_banks_on_each_node = async || {
        let mut first_sources = BTreeSet::new();
        for bank in &banks {
            let listed = bank.get_session().get_round().await.unwrap().sources;
            first_sources.insert(listed[0].principal);
            sources.extend(listed.into_iter().map(|source| (source.principal, source)));
        }
        let leader = cluster.operator.get_status().await.unwrap().leader;
        first_sources.len() == BANK_COUNT as usize - 1
            && leader.is_some_and(|leader| !first_sources.contains(&leader.into()))
    };
    wait_until(
        "each node but the leader is the first source of a bank",
        has_banks_on_each_node,
    )
    .await;
    assert_eq!(sources.len(), BANK_COUNT as usize);

    let session = banks[0].get_session();
    let announcement = session
        .get_announcement(1)
        .await
        .unwrap()
        .statement
        .compute_digest();
    let subscribe = async |source, announcement, timeout| {
        let request = SubscribeToResult {
            round: 1,
            announcement,
            can_derive: true,
        };
        let (certificate, mut stream) = session
            .get_client()
            .download(source, request, timeout)
            .await?;
        let mut length = 0;
        while let Some(piece) = stream.read_piece().await? {
            length += piece.len() as u64;
        }
        Ok::<_, proofgate_transport::Status>((certificate, length))
    };
    let subscriptions = join_all(
        sources
            .values()
            .map(|source| subscribe(source, announcement, TIMEOUT)),
    );
    for result in tokio::join!(subscriptions, take_part(&cluster, &banks[1])).0 {
        let (certificate, length) = result.unwrap();
        assert!(
            length
                > certificate
                    .statement
                    .get_publication()
                    .unwrap()
                    .aggregate
                    .length
        );
    }
    let ingest = sources
        .values()
        .find(|source| source.principal.role == Role::Ingest);
    let denied = subscribe(ingest.unwrap(), Digest::default(), Duration::from_secs(60)).await;
    assert_eq!(denied.unwrap_err().code(), Code::PermissionDenied);
}

fn list_stored_blobs(cluster: &TestCluster) -> BTreeSet<BlobRef> {
    let list_files = |node| {
        fs::read_dir(
            cluster
                .get_directory()
                .get_node(node)
                .get_data_path()
                .join("blobs"),
        )
        .unwrap()
    };
    let files = cluster
        .list_nodes(Role::Coordinator)
        .into_iter()
        .flat_map(list_files);
    files
        .filter_map(|file| Some(BlobRef::compute(&fs::read(file.ok()?.path()).ok()?)))
        .collect()
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn no_byte_of_a_result_reaches_a_bank_before_its_certificate() {
    let cluster = start_cluster().await;
    let failpoint = cluster.get_directory().get_path().join("sign_certificate");
    fs::write(&failpoint, "fail").unwrap();
    cluster.open_held_round().await;
    let (bank, initial_blobs) = (
        cluster.open_bank(BankId(1)).unwrap(),
        list_stored_blobs(&cluster),
    );
    let round = bank.await_next_round().await.unwrap();
    bank.submit(&round, vec![1_i16; TRAINED_COUNT])
        .await
        .unwrap();
    cluster.release_clock();
    wait_until("the result is stored", async || {
        failpoint.with_extension("fired").exists()
    })
    .await;

    let (session, blobs) = (
        bank.get_session(),
        &list_stored_blobs(&cluster) - &initial_blobs,
    );
    let (client, sources) = (
        session.get_client(),
        session.get_round().await.unwrap().sources,
    );
    let request = SubscribeToResult {
        round: 1,
        announcement: round.announcement.statement.compute_digest(),
        can_derive: true,
    };
    let check_source = async |source| {
        for &blob in &blobs {
            for read in [ReadBlob::Chunks(blob, 0..1), ReadBlob::ChainingValues(blob)] {
                let error = client.download(source, read, TIMEOUT).await.err().unwrap();
                assert_eq!(error.code(), Code::NotFound, "{error}");
            }
        }
        let error = client
            .download(source, request, Duration::from_secs(1))
            .await
            .err()
            .unwrap();
        assert_eq!(error.code(), Code::DeadlineExceeded, "{error}");
    };
    join_all(sources.iter().map(check_source)).await;

    fs::remove_file(failpoint).unwrap();
    let certificate = bank.await_round_end(&round).await.unwrap().certificate;
    assert!(blobs.contains(&certificate.statement.get_publication().unwrap().aggregate));
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn result_precedes_its_log_entry_and_no_read_misses_it() {
    let cluster = start_cluster().await;
    let arm_failpoint = |name| {
        let path = cluster.get_directory().get_path().join(name);
        fs::write(&path, "fail").unwrap();
        path
    };
    let (signing, logging) = (
        arm_failpoint("result_stored"),
        arm_failpoint("certificate_collected"),
    );
    cluster.open_held_round().await;
    let banks = cluster.open_banks();
    let reader = banks[1].get_session();
    let read_before_signatures = async {
        let is_stored = async || signing.with_extension("fired").exists();
        wait_until("the result is stored", is_stored).await;
        assert!(
            reader
                .get_round()
                .await
                .unwrap()
                .latest_certificate
                .is_none()
        );
        fs::remove_file(&signing).unwrap();
    };
    let (weights, ()) = tokio::join!(take_part(&cluster, &banks[0]), read_before_signatures);
    assert!(weights == vec![STEP; TRAINED_COUNT]);

    let mut read = std::pin::pin!(reader.get_round());
    let early = tokio::time::timeout(Duration::from_millis(500), &mut read).await;
    assert!(early.is_err(), "the read did not wait for the certificate");
    fs::remove_file(logging).unwrap();
    let latest = read.await.unwrap().latest_certificate;
    assert_eq!(latest.unwrap().statement.round, 1);
}
