//! The process in which a coordinator verifies proofs.
#![cfg(target_os = "linux")]

use std::fs;

use futures::future::try_join_all;
use proofgate_core::Role;
use proofgate_model::Model;

use crate::support::cluster::{TestCluster, create_long_settings, submit_update};

/// Gives rows of over 2,048 columns, whose generators are derived in threads.
const LARGE_DIMENSION: usize = 300_000;

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_fallback_verifier_decides_rounds_without_the_right_to_open_a_file() {
    let cluster = TestCluster::create(0, 0, create_long_settings());
    // A verifier that reads failpoints is not restricted.
    for node in cluster.list_nodes(Role::Coordinator) {
        cluster.set_environment(node, "PROOFGATE_FAILPOINTS", None);
    }
    let cluster = cluster.start_nodes().await;
    cluster.open_round().await;
    let banks = cluster.open_banks();
    try_join_all(banks.iter().map(submit_update)).await.unwrap();

    // The other tests run it unrestricted, so this one also covers a later round with a larger model.
    cluster.run_operator("abort 1 --reason test");
    let model = Model::from_flat(&vec![0.0; LARGE_DIMENSION]).unwrap();
    (cluster.operator_shell).write_file("model.safetensors", model.as_bytes());
    cluster.run_operator("load-model model.safetensors");
    let number = cluster.open_round().await;
    let submissions = banks.iter().map(async |bank| {
        let round = bank.await_round(number).await?;
        bank.submit(&round, vec![1_i16; LARGE_DIMENSION]).await
    });
    try_join_all(submissions).await.unwrap();

    let directory = cluster.get_directory().get_path().to_str().unwrap();
    let count_filters = |status: &str| {
        let count = status
            .lines()
            .find_map(|it| it.strip_prefix("Seccomp_filters:"));
        count.unwrap().trim().parse::<u32>().unwrap()
    };
    let own_filter_count = count_filters(&fs::read_to_string("/proc/self/status").unwrap());
    let read_limit = |entry: fs::DirEntry| {
        let command_line = fs::read_to_string(entry.path().join("cmdline")).ok()?;
        (command_line.contains(directory) && command_line.contains("--fallback")).then_some(())?;
        let status = fs::read_to_string(entry.path().join("status")).ok()?;
        assert_eq!(count_filters(&status), own_filter_count + 1);
        let limits = fs::read_to_string(entry.path().join("limits")).ok()?;
        let line = limits
            .lines()
            .find_map(|line| line.strip_prefix("Max open files"))?;
        Some(line.split_whitespace().collect::<Vec<_>>().join(" "))
    };
    let limits: Vec<_> = fs::read_dir("/proc")
        .unwrap()
        .flatten()
        .filter_map(read_limit)
        .collect();
    assert!(
        limits.len() >= 2 && limits.iter().all(|limit| limit == "0 0 files"),
        "{limits:?}"
    );
}
