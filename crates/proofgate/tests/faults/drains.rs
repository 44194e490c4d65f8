//! Drained coordinators, which stay the verifiers of last resort.

use proofgate_core::{Role, state::Operation};

use crate::support::{Cluster, Setup};

#[tokio::test]
async fn drained_coordinators_verify_while_every_verifier_is_down() {
    let cluster = Cluster::start(Setup::new(3, 3)).await;
    for coordinator in cluster.list_coordinators() {
        cluster.operate(Operation::Drain(coordinator)).await;
    }
    cluster.kill_nodes(&cluster.nodes.list_nodes(Role::Verifier));
    cluster.run_round().await;
}
