//! The process in which a coordinator verifies proofs.
#![cfg(target_os = "linux")]

use std::fs;

use crate::support::{
    cluster::{TestCluster, create_settings},
    load::Load,
};

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_fallback_verifier_decides_rounds_without_the_right_to_open_a_file() {
    let cluster = TestCluster::start_minimal(create_settings()).await;
    Load::start(&cluster).await.wait_for_rounds(1).await;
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
