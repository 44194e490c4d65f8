//! Tasks that share the disks and the limits of their nodes.

use proofgate_core::RoundSettings;
use proofgate_sim::workload::Topology;
use proofgate_transport::Code;

use crate::{
    access::GET_ROUND,
    support::{
        cluster::{TestCluster, create_long_settings, create_settings},
        fetch_path, parse_principal,
        raw_connection::RawConnection,
        wait_until, write_model,
    },
    tasks::{CREATE_WIRE, select_task, write_task_files},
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
async fn coordinator_and_the_ingest_node_on_its_file_system_reserve_space_for_the_results_of_a_further_task()
 {
    const DIMENSION: usize = 500_000;
    let topology = Topology {
        ingest_nodes: 1,
        sites: 3,
        ..Topology::default()
    };
    let cluster = TestCluster::from_topology(topology, create_settings())
        .start_nodes()
        .await;
    // It has the reserve of a coordinator.
    let address = cluster.get_monitor_address(parse_principal("ingest-1"));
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

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn bank_gets_its_limit_on_connections_for_each_task() {
    let (cluster, node) = (
        TestCluster::create(0, 0, create_settings()),
        parse_principal("coordinator-1"),
    );
    let directory = cluster.get_directory().get_node(node);
    (directory.update_config(|it| it.bank_limits.max_connections = 1)).unwrap();
    let cluster = cluster.start_nodes().await;
    write_task_files(&cluster.operator_shell, &create_settings());
    cluster.run_operator(CREATE_WIRE);
    let member = select_task(&cluster.open_banks()[1..2], "wire")
        .await
        .remove(0);
    let identity = cluster.get_bank_shell(1).directory.join("identity");
    let open_connection = async || {
        RawConnection::open(&cluster, node, Some(&identity))
            .await
            .unwrap()
    };
    let is_served = async |connection: &RawConnection| {
        let call = connection.send_request(&GET_ROUND);
        call.await.is_ok_and(|status| status.code() == Code::Ok)
    };
    let mut first = open_connection().await;
    first.1 = Some(member.get_session().get_task().unwrap().id);
    wait_until("the node serves the task", async || is_served(&first).await).await;
    assert!(is_served(&open_connection().await).await);
    assert!(is_served(&first).await);
}
