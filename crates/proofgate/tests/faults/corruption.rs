//! Flipped bytes in each kind of stored data, and wrong partial sums.

use std::{
    fs,
    os::unix::fs::FileExt,
    path::{Path, PathBuf},
    time::Duration,
};

use futures::future::join_all;
use proofgate_core::{BlobRef, Principal, Role};
use proofgate_dataplane::blob::download_blob;
use proofgate_node::rpc::Propose;
use proofgate_proto::bank::ReadProof;
use proofgate_transport::Code;

use crate::support::{ANY_NODE, Cluster, Proven, Setup, wait_until};

/// Flips one byte of each occurrence of `pattern` in the file, and returns their number.
fn corrupt_occurrences(path: &Path, pattern: &[u8]) -> usize {
    let (bytes, file) = (
        fs::read(path).unwrap(),
        fs::File::options().write(true).open(path).unwrap(),
    );
    let offsets = (0..bytes.len()).filter(|&offset| bytes[offset..].starts_with(pattern));
    offsets
        .map(|offset| offset + pattern.len() / 2)
        .map(|offset| file.write_all_at(&[!bytes[offset]], offset as u64).unwrap())
        .count()
}

fn corrupt_file(path: &Path) {
    assert_eq!(corrupt_occurrences(path, &fs::read(path).unwrap()), 1);
}

/// Corrupts one coordinator's copies of the masked updates, and returns that coordinator.
fn corrupt_bodies(cluster: &Cluster, submissions: &[Proven]) -> Principal {
    let corrupt_node = |&node: &Principal| {
        let files = fs::read_dir(cluster.get_data_path(node).join("bodies"))
            .unwrap()
            .map(|entry| entry.unwrap().path());
        let counts = files.map(|path| {
            submissions
                .iter()
                .map(|proven| corrupt_occurrences(&path, &proven.parts.masked_update))
                .sum::<usize>()
        });
        counts.sum::<usize>() > 0
    };
    cluster
        .list_coordinators()
        .into_iter()
        .find(corrupt_node)
        .unwrap()
}

#[tokio::test]
async fn corrupt_body_gets_no_verdict() {
    let cluster = Cluster::start_with(Setup::default(), |cluster| {
        cluster.spill_all_bodies();
        cluster.arm_failpoint(ANY_NODE, "lease", "fail");
    })
    .await;
    let round = cluster.open_round().await;
    let honest = round.prove_honest();
    round.store_bodies(&honest).await;
    let holder = corrupt_bodies(&cluster, &honest);
    cluster.disarm_failpoint(ANY_NODE, "lease");
    round.expect_receipts(&honest).await;
    cluster.wait_for_alarm("corrupt_body", Some(holder)).await;
    round.finish().await;
    cluster.assert_no_exits();
}

#[tokio::test]
async fn corrupt_verified_body_is_not_summed() {
    let cluster = Cluster::start_with(Setup::default(), Cluster::spill_all_bodies).await;
    let round = cluster.open_round().await;
    let honest = round.verify_unfolded().await;
    let holder = corrupt_bodies(&cluster, &honest);
    let mut others = cluster.list_coordinators();
    others.retain(|&node| node != holder);
    // A holder whose share times out is avoided, until the corrupt copies are the best choice.
    (others.iter()).for_each(|node| cluster.arm_failpoint(node, "sum_requested", "fail"));
    cluster.disarm_failpoint(ANY_NODE, "fold");
    cluster.wait_for_alarm("corrupt_body", Some(holder)).await;
    (others.iter()).for_each(|node| cluster.disarm_failpoint(node, "sum_requested"));
    round.expect_receipts(&honest).await;
    round.finish().await;
    cluster.assert_no_exits();
}

#[tokio::test]
async fn corrupt_blobs_are_never_served_and_are_replaced() {
    let cluster = Cluster::start(Setup::default()).await;
    let mut blobs = Vec::new();
    for _ in 0..2 {
        cluster.run_round().await;
        blobs.extend(
            cluster
                .get_session(1)
                .get_model_state(None)
                .await
                .unwrap()
                .0
                .list_blobs(),
        );
    }
    let get_path = |node, blob: BlobRef| {
        cluster
            .get_data_path(node)
            .join(format!("blobs/{}", blob.hash))
    };
    let coordinators = cluster.list_coordinators();
    let is_intact = |node, blob| {
        fs::read(get_path(node, blob)).is_ok_and(|bytes| BlobRef::compute(&bytes) == blob)
    };
    let are_all_intact = async || {
        coordinators
            .iter()
            .all(|&node| blobs.iter().all(|&blob| is_intact(node, blob)))
    };
    wait_until("every coordinator to store every blob", are_all_intact).await;
    cluster.kill_nodes(&coordinators);
    for &node in &coordinators[..2] {
        blobs
            .iter()
            .for_each(|&blob| corrupt_file(&get_path(node, blob)));
    }
    cluster.start_nodes(&coordinators);

    for &node in &coordinators[..2] {
        for &blob in &blobs {
            let (session, sources) = (cluster.get_session(1), [cluster.get_endpoint(node)]);
            let read = async || {
                let result = download_blob(session.get_client(), &sources, blob).await;
                assert!(
                    !result
                        .as_ref()
                        .is_err_and(|status| status.code() == Code::DataLoss)
                );
                result.ok()
            };
            crate::support::wait_for("a blob", read).await;
        }
        cluster.wait_for_alarm("corrupt_blob", Some(node)).await;
    }
    wait_until("the corrupt blobs to be replaced", are_all_intact).await;
    cluster.run_round().await;
    cluster.assert_no_exits();
}

/// Stops a coordinator after two rounds, and corrupts its file of the first round's participants. Returns the coordinator,
/// and a function that checks that file.
async fn corrupt_earlier_blob(cluster: &Cluster) -> (Principal, impl Fn() -> bool) {
    cluster.run_round().await;
    let certificates = cluster
        .get_session(1)
        .list_certificates(1, 1)
        .await
        .unwrap();
    let blob = certificates[0]
        .statement
        .get_publication()
        .unwrap()
        .participants;
    cluster.run_round().await;
    let node = cluster.list_coordinators()[0];
    let path = (cluster.get_data_path(node)).join(format!("blobs/{}", blob.hash));
    wait_until("the blob's file", async || path.exists()).await;
    cluster.nodes.kill_node(node);
    corrupt_file(&path);
    let is_intact = move || fs::read(&path).is_ok_and(|it| BlobRef::compute(&it) == blob);
    (node, is_intact)
}

#[tokio::test]
async fn corrupt_blob_that_nobody_reads_is_replaced_after_a_restart() {
    let cluster = Cluster::start(Setup::default()).await;
    let (node, is_intact) = corrupt_earlier_blob(&cluster).await;
    cluster.start_nodes(&[node]);
    wait_until("the repair of the blob's file", async || is_intact()).await;
    cluster.wait_for_alarm("corrupt_blob", Some(node)).await;
}

#[tokio::test]
async fn coordinator_that_rejoins_replaces_its_corrupt_blob_before_it_votes() {
    let cluster = Cluster::start(Setup::default()).await;
    let (node, is_intact) = corrupt_earlier_blob(&cluster).await;
    fs::remove_dir_all(cluster.get_data_path(node).join("raft")).unwrap();
    cluster.start_nodes(&[node]);
    cluster.wait_for_alarm("disk_replaced", Some(node)).await;
    cluster.wait_until_caught_up(node).await;
    assert!(is_intact());
}

#[tokio::test]
async fn corrupt_retained_proof_is_replaced_after_a_restart() {
    let mut setup = Setup::default();
    setup.settings.retain_proofs = true;
    let cluster = Cluster::start(setup).await;
    let proof = &cluster.run_round().await[0].parts.proof;
    let node = cluster.list_coordinators()[0];
    let list_paths = || {
        let entries = fs::read_dir(cluster.get_data_path(node).join("bodies")).unwrap();
        Vec::from_iter(entries.map(|entry| entry.unwrap().path()))
    };
    let is_retained = async || match &list_paths()[..] {
        [path] if path.extension().unwrap() == "proofs" => {
            (fs::read(path).unwrap().windows(proof.len())).any(|bytes| bytes == proof)
        }
        _ => false,
    };
    wait_until("the copy of the proof", is_retained).await;
    cluster.nodes.kill_node(node);
    assert_eq!(corrupt_occurrences(&list_paths()[0], proof), 1);
    cluster.start_nodes(&[node]);
    wait_until("the repair of the proof", is_retained).await;
    cluster.wait_for_alarm("corrupt_body", Some(node)).await;
}

/// The change of the files and its reversal stand for reads that return wrong bits for a while.
#[tokio::test]
async fn retained_proof_that_every_coordinator_has_misread_is_served_again() {
    let mut setup = Setup::new(3, 0);
    setup.settings.retain_proofs = true;
    let cluster = Cluster::start(setup).await;
    let round = cluster.open_round().await;
    let (honest, coordinators) = (round.submit_all().await, cluster.list_coordinators());
    cluster.kill_nodes(&coordinators);
    let (proof, mut files) = (&honest[0].parts.proof, Vec::new());
    for &node in &coordinators {
        let entries = fs::read_dir(cluster.get_data_path(node).join("bodies")).unwrap();
        let paths = entries.map(|entry| (node, entry.unwrap().path()));
        files.extend(paths.filter(|(_, path)| corrupt_occurrences(path, proof) > 0));
    }
    cluster.start_nodes(&coordinators);
    for &(node, _) in &files {
        cluster.wait_for_alarm("corrupt_body", Some(node)).await;
    }
    let mut corrupt_proof = proof.to_vec();
    corrupt_proof[proof.len() / 2] ^= u8::MAX;
    let counts = files
        .iter()
        .map(|(_, path)| corrupt_occurrences(path, &corrupt_proof));
    assert!(counts.sum::<usize>() >= 2);
    let request = ReadProof {
        round: round.id,
        submission: honest[0].submission.header.statement.compute_id(),
    };
    for node in coordinators {
        let (client, endpoint) = (
            cluster.get_session(1).get_client(),
            cluster.get_endpoint(node),
        );
        let is_served = async || {
            let stored = client
                .call(&endpoint, request.clone(), Duration::from_secs(10))
                .await;
            stored.is_ok_and(|bytes| bytes.ends_with(proof))
        };
        wait_until("the recovery of the proof", is_served).await;
    }
    round.finish().await;
}

/// A link to itself stands for a file whose reads fail with `EIO`.
#[tokio::test]
async fn unreadable_model_file_does_not_stop_the_repair_of_other_blobs() {
    let cluster = Cluster::start(Setup::default()).await;
    let directory = (cluster.get_data_path(cluster.list_coordinators()[0])).join("blobs");
    let link = directory.join(format!("{}.trained", BlobRef::compute(&[]).hash));
    std::os::unix::fs::symlink(&link, &link).unwrap();
    cluster.run_round().await;
    let (state, _) = cluster.get_session(1).get_model_state(None).await.unwrap();
    let path = directory.join(state.model.hash.to_string());
    wait_until("the model's file", async || fs::remove_file(&path).is_ok()).await;
    wait_until("the repair of the model's file", async || path.exists()).await;
}

#[tokio::test]
async fn coordinator_with_a_corrupt_log_rejoins() {
    let cluster = Cluster::start(Setup::default()).await;
    let round = cluster.open_round().await;
    let honest = round.submit_all().await;
    let target = cluster.wait_for_leader().await;
    cluster.nodes.kill_node(target);
    let path = cluster.get_data_path(target).join("raft/log");
    assert!(corrupt_occurrences(&path, &honest[0].submission.header.statement.proof.0) > 0);
    cluster.start_nodes(&[target]);
    cluster.wait_for_alarm("disk_replaced", Some(target)).await;
    cluster.make_indispensable(&[target]).await;
    round.finish().await;
    cluster.assert_no_exits();
}

pub fn get_snapshot_path(cluster: &Cluster, coordinator: Principal) -> PathBuf {
    cluster.get_data_path(coordinator).join("raft/snapshot")
}

/// Fills the log with empty entries and runs a round, after which every coordinator compacts its log.
pub async fn run_round_with_compaction(cluster: &Cluster) -> Vec<Proven> {
    let client = cluster.open_node_client(cluster.list_coordinators()[0]);
    wait_until("1,500 log entries", async || {
        let leader = cluster.get_endpoint(cluster.wait_for_leader().await);
        let proposals =
            (0..250).map(|_| client.call(&leader, Propose(Vec::new()), Duration::from_secs(10)));
        join_all(proposals)
            .await
            .into_iter()
            .flatten()
            .any(|index| index >= 1_500)
    })
    .await;
    let submissions = cluster.run_round().await;
    wait_until("the snapshots", async || {
        cluster
            .list_coordinators()
            .into_iter()
            .all(|node| get_snapshot_path(cluster, node).exists())
    })
    .await;
    submissions
}

#[tokio::test]
async fn snapshot_waits_for_disk_space() {
    let cluster = Cluster::start(Setup::default()).await;
    cluster.arm_failpoint("coordinator", "snapshot_write", "fail");
    let free_space = async {
        (cluster.wait_for_failpoint("coordinator", "snapshot_write")).await;
        cluster.run_round().await;
        cluster.assert_no_exits();
        cluster.disarm_failpoint("coordinator", "snapshot_write");
    };
    tokio::join!(run_round_with_compaction(&cluster), free_space);
    cluster.assert_no_exits();
}

#[tokio::test]
async fn coordinator_with_a_corrupt_snapshot_rejoins() {
    let cluster = Cluster::start(Setup::default()).await;
    run_round_with_compaction(&cluster).await;
    let round = cluster.open_round().await;
    round.submit_all().await;
    let target = cluster.wait_for_leader().await;
    cluster.nodes.kill_node(target);
    corrupt_file(&get_snapshot_path(&cluster, target));
    cluster.start_nodes(&[target]);
    cluster.wait_for_alarm("disk_replaced", Some(target)).await;
    cluster.make_indispensable(&[target]).await;
    round.finish().await;
    cluster.assert_no_exits();
}

/// If the leader gave up its disk now, no majority would remain.
#[tokio::test]
async fn leader_replaces_a_corrupt_snapshot_that_a_follower_needs() {
    let cluster = Cluster::start(Setup::default()).await;
    run_round_with_compaction(&cluster).await;
    let round = cluster.open_round().await;
    round.submit_all().await;
    let coordinators = cluster.list_leader_first().await;
    coordinators
        .iter()
        .for_each(|&node| corrupt_file(&get_snapshot_path(&cluster, node)));
    cluster.nodes.wipe_node(coordinators[2]).unwrap();
    cluster.start_nodes(&coordinators[2..3]);
    cluster.make_indispensable(&coordinators[2..3]).await;
    round.finish().await;
    cluster.assert_no_exits();
}

define_tests! {
    sum_that_is_wrong_once_is_recounted: return_wrong_sums(Setup::default(), Role::Coordinator, "fail once");
    coordinator_whose_sums_are_always_wrong_is_bypassed: return_wrong_sums(Setup::default(), Role::Coordinator, "fail");
    ingest_node_whose_sums_are_always_wrong_is_bypassed: return_wrong_sums(Setup::new(3, 3), Role::Ingest, "fail");
}

/// One coordinate is off by one. The other holder's sum differs, so no audit fails.
async fn return_wrong_sums(setup: Setup, role: Role, action: &str) {
    let cluster = Cluster::start(setup).await;
    let node = cluster.nodes.list_nodes(role)[0];
    cluster.arm_failpoint(node, "wrong_sum", action);
    cluster.run_rounds_until_fired(node, "wrong_sum").await;
    cluster.wait_for_alarm("sum_disagreement", None).await;
    let alarms = cluster.operator.get_status().await.unwrap().alarms;
    assert!(alarms.iter().all(|alarm| alarm.kind != "audit_failed"));
    cluster.run_round().await;
    cluster.assert_no_exits();
}
