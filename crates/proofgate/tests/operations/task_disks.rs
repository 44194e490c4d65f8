//! Tasks that share the disks of their nodes.

use proofgate_core::RoundSettings;

use crate::{
    support::{
        cluster::{TestCluster, create_long_settings, create_settings},
        fetch_path, parse_principal, wait_until, write_model,
    },
    tasks::{CREATE_WIRE, write_task_files},
};

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn disks_without_space_for_the_proofs_of_one_task_take_the_bodies_of_another() {
    let cluster = TestCluster::start_minimal(create_settings()).await;
    let settings = RoundSettings {
        retain_proofs: true,
        ..create_long_settings()
    };
    write_task_files(&cluster.operator_shell, &settings);
    cluster.run_operator(CREATE_WIRE);
    cluster.run_operator("resume --task wire");
    let failpoint = cluster.get_directory().get_path().join("disk_space");
    std::fs::write(failpoint, "fail").unwrap();
    (cluster.wait_for_every_status("no node can retain proofs", |status| {
        let alarms = status.alarms.iter().filter(|it| it.kind == "disk_error");
        alarms.count() == status.nodes.len()
    }))
    .await;
    let end = cluster.run_round(&cluster.open_banks()).await;
    assert!(end.get_abort_reason().is_none());
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn coordinator_reserves_space_for_the_results_of_a_further_task() {
    const DIMENSION: usize = 500_000;
    let cluster = TestCluster::start_minimal(create_settings()).await;
    let address = cluster.get_monitor_address(parse_principal("coordinator-1"));
    let read_reserve = || {
        let metrics = fetch_path(address, "/metrics");
        let line =
            (metrics.lines()).find_map(|it| it.strip_prefix("proofgate_disk_reserved_bytes "));
        line.map_or(0.0, |it| it.parse::<f64>().unwrap())
    };
    wait_until("the first sample", async || read_reserve() > 0.0).await;
    let (initial_bytes, shell) = (read_reserve(), &cluster.operator_shell);
    write_task_files(shell, &create_settings());
    write_model(
        &shell.directory.join("wire.safetensors"),
        &vec![1.0; DIMENSION],
    );
    cluster.run_operator(CREATE_WIRE);
    let expected_bytes = initial_bytes + 64.0 * DIMENSION as f64;
    wait_until("a larger reserve", async || {
        read_reserve() >= expected_bytes
    })
    .await;
}
