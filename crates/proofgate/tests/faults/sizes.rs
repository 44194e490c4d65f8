//! Rounds with sizes, in which acceptances change the weights of bodies that are already folded.

use proofgate_client::audit;
use proofgate_core::{BankId, BankSizes, CoordinatorId, Role, state::Operation};

use crate::{
    folds::wait_for_fold,
    support::{ANY_NODE, Cluster, Round, Setup, run_with_timeout},
};

/// Starts a cluster in which banks 1 to 3 have nominal weight 9, banks 4 to 6 have 2, and the others 1.
async fn start_cluster(setup: Setup) -> Cluster {
    let cluster = Cluster::start(setup).await;
    let sizes = [800, 800, 800, 200, 200, 200, 50, 50, 50, 50];
    let sizes = BankSizes {
        sizes: (1..).map(BankId).zip(sizes).collect(),
        class_floor: 3,
    };
    cluster.operate(Operation::SetSizes(Some(sizes))).await;
    cluster
}

async fn submit_updates(round: &Round<'_>, banks: &[u32]) {
    let submissions = Vec::from_iter(banks.iter().map(|&bank| round.prove_update(bank, 0)));
    round.expect_receipts(&submissions).await;
}

async fn audit_weights(cluster: &Cluster) -> Option<Vec<u32>> {
    let bundle = cluster.get_session(1).fetch_audit_bundle(None, false);
    let bundle = run_with_timeout("the bundle", bundle).await.unwrap();
    let path = cluster.nodes.get_directory().get_consortium_path();
    let report = audit::verify(
        &proofgate_proto::load_consortium(&path).unwrap(),
        &bundle,
        None,
    );
    report.unwrap().weights
}

#[tokio::test]
async fn weights_of_folded_bodies_change_after_the_loss_of_their_holders() {
    let cluster = start_cluster(Setup::new(4, 3)).await;
    let mut round = cluster.open_round().await;
    // The first fold has weight 1 for all, and the second has 2.
    for (banks, folded_count) in [(&[7, 1, 2][..], 3), (&[4], 4)] {
        submit_updates(&round, banks).await;
        wait_for_fold(&cluster, folded_count).await;
    }
    cluster.kill_nodes(&cluster.nodes.list_nodes(Role::Ingest));
    cluster.kill_nodes(&[cluster.wait_for_leader().await]);
    submit_updates(&round, &[3, 8]).await;
    round.expected_weights = [(1, 9), (2, 9), (3, 9)].into();
    round.finish().await;
    assert_eq!(audit_weights(&cluster).await, Some(vec![9, 9, 9, 1, 1, 1]));

    cluster.operate(Operation::SetSizes(None)).await;
    cluster.run_round().await;
    assert_eq!(audit_weights(&cluster).await, None);
    cluster.assert_no_exits();
}

#[tokio::test]
async fn wrong_class_sum_is_recomputed_with_the_sealed_weights() {
    let cluster = start_cluster(Setup::new(3, 3)).await;
    let mut round = cluster.open_round().await;
    cluster.arm_failpoint(ANY_NODE, "wrong_sum", "fail");
    submit_updates(&round, &[1]).await;
    wait_for_fold(&cluster, 1).await;
    cluster.disarm_failpoint(ANY_NODE, "wrong_sum");
    submit_updates(&round, &[4, 5, 7]).await;
    // Bank 1 is demoted, and bank 7 has no lower class to join.
    round.expected_weights = [(1, 2), (4, 2), (5, 2), (7, 2)].into();
    round.finish().await;
    cluster.wait_for_alarm("audit_failed", None).await;
    cluster.assert_no_exits();
}

#[tokio::test]
async fn sizes_survive_an_eviction() {
    let mut setup = Setup::new(4, 4);
    (setup.topology.sites, setup.topology.verifiers) = (4, 4);
    let cluster = start_cluster(setup).await;
    let evicted = CoordinatorId(cluster.wait_for_leader().await.id);
    let eviction = cluster.operator.evict_coordinator(evicted);
    run_with_timeout("the eviction", eviction).await.unwrap();
    let mut round = cluster.open_round().await;
    submit_updates(&round, &[1, 2, 3, 4, 5, 6]).await;
    round.expected_weights = (1..).zip([9, 9, 9, 2, 2, 2]).collect();
    round.finish().await;
}
