//! Changes of the membership that must neither stop the rounds nor strand a process.

use proofgate_sim::workload::Topology;

use crate::{
    membership::replace_coordinator,
    support::{
        TIMEOUT,
        cluster::{TestCluster, create_settings},
        parse_principal, wait_until,
    },
    tasks::{CREATE_WIRE, write_task_files},
};

async fn start_cluster(ingest_nodes: u32) -> TestCluster {
    let topology = Topology {
        coordinators: 4,
        verifiers: 0,
        ingest_nodes,
        ..Topology::default()
    };
    (TestCluster::from_topology(topology, create_settings()).start_nodes()).await
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn move_that_would_leave_no_majority_is_refused() {
    let cluster = start_cluster(0).await;
    cluster.kill_node(parse_principal("coordinator-4"));
    cluster.operator_shell.expect_error(
        "proofgate operator move-coordinator coordinator-2 --address 127.0.0.1:1",
        "2 voting coordinators would be up, and 3 are needed",
    );
    cluster.run_round(&cluster.open_banks()).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn drained_coordinators_store_bodies_if_the_other_nodes_are_too_few() {
    let cluster = start_cluster(2).await;
    for id in 1..=4 {
        cluster.run_operator(&format!("drain coordinator-{id}"));
    }
    cluster.run_operator("revoke ingest-1");
    let ended = cluster.run_round(&cluster.open_banks()).await;
    assert_eq!(ended.get_abort_reason(), None);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn suspended_coordinator_exits_once_it_is_replaced() {
    let (cluster, leaver) = (start_cluster(0).await, parse_principal("coordinator-2"));
    cluster.kill_node(leaver);
    (cluster.get_node_shell(leaver))
        .run_script("proofgate coordinator --config node.toml --suspend");
    replace_coordinator(&cluster, leaver).await;
    let exit_count = cluster.list_exits().len();
    cluster.start_node(leaver).unwrap();
    wait_until("the leaver has exited", async || {
        cluster.list_exits()[exit_count..]
            .iter()
            .any(|exit| exit.node == leaver)
    })
    .await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn bank_that_polls_only_a_further_task_follows_the_committee_of_the_cluster() {
    let cluster = start_cluster(0).await;
    write_task_files(&cluster.operator_shell, &create_settings());
    cluster.run_operator(CREATE_WIRE);
    let bank = cluster.open_banks().swap_remove(0);
    let member = bank.select_task("wire").await.unwrap();
    replace_coordinator(&cluster, parse_principal("coordinator-2")).await;
    let poll = tokio::time::timeout(TIMEOUT, member.get_session().get_round());
    poll.await.unwrap().unwrap();
    let sessions = [member.get_session(), bank.get_session()];
    assert_eq!(
        sessions.map(|it| it.get_committees().get_latest().version),
        [1, 1]
    );
}
