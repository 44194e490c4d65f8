//! A bank selects a task by its saved id if no majority names the task to it.

use proofgate_client::{Bank, Error};
use proofgate_core::{BankId, Role};
use tokio::time::timeout;

use crate::{
    support::{
        TIMEOUT,
        cluster::{TestCluster, create_settings},
        wait_until,
    },
    tasks::{CREATE_WIRE, write_task_files},
};

/// Returns the cluster, and bank 1 in the task `wire`.
async fn start_with_selected_task() -> (TestCluster, Bank) {
    let cluster = TestCluster::start_minimal(create_settings()).await;
    write_task_files(&cluster.operator_shell, &create_settings());
    cluster.run_operator(CREATE_WIRE);
    let member = select_in_new_session(&cluster, 1).await.unwrap();
    (cluster, member)
}

async fn select_in_new_session(cluster: &TestCluster, id: u32) -> Result<Bank, Error> {
    let bank = cluster.open_bank(BankId(id)).unwrap();
    timeout(TIMEOUT, bank.select_task("wire")).await.unwrap()
}

fn assert_same_task(first: &Bank, second: &Bank) {
    let [first, second] = [first, second].map(|it| it.get_session().get_task().unwrap().id);
    assert_eq!(first, second);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn revoked_bank_selects_only_a_task_whose_id_it_has_saved() {
    let (cluster, member) = start_with_selected_task().await;
    cluster.run_operator("revoke bank-1");
    cluster.run_operator("revoke bank-2");
    // A selection that overtakes the revocation would save the id.
    wait_until("bank 2 is denied", async || {
        let bank = cluster.open_bank(BankId(2)).unwrap();
        bank.get_session().list_tasks().await.is_err()
    })
    .await;
    assert!(select_in_new_session(&cluster, 2).await.is_err());
    assert_same_task(&select_in_new_session(&cluster, 1).await.unwrap(), &member);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn bank_selects_a_saved_task_without_a_majority() {
    let (cluster, member) = start_with_selected_task().await;
    for &node in &cluster.list_nodes(Role::Coordinator)[1..] {
        cluster.kill_node(node);
    }
    assert_same_task(&select_in_new_session(&cluster, 1).await.unwrap(), &member);
}
