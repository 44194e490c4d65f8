//! Nodes that are up, on a link that has become too slow for their work.

use proofgate_core::{BankId, Principal, Role, timeouts::MIN_LEADERSHIP_DURATION};
use tokio::time::sleep;

use crate::support::{ANY_NODE, Cluster, Setup, run_with_timeout, wait_until};

/// A body has over 3 bytes for each coordinate.
const BODY_DIMENSION: usize = 1_000_000;

/// Starts a cluster in which the traffic between nodes can be throttled.
async fn start_cluster(dimension: usize) -> Cluster {
    let mut setup = Setup::new(4, 4);
    setup.dimension = dimension;
    Cluster::start_with(setup, |cluster| cluster.nodes.enable_partitions().unwrap()).await
}

/// The leader's Raft messages keep arriving, ever later, so no follower would start an election.
#[tokio::test]
async fn leader_on_a_full_link_resigns() {
    let cluster = start_cluster(Setup::default().dimension).await;
    let round = cluster.open_round().await;
    let leader = cluster.wait_for_leader().await;
    sleep(MIN_LEADERSHIP_DURATION).await;
    cluster.nodes.throttle_node(leader, Some(0.3));
    let is_replaced = async || (cluster.nodes.find_leader().await).is_some_and(|it| it != leader);
    tokio::join!(
        round.submit_all(),
        wait_until("another leader", is_replaced)
    );
    round.finish().await;
    cluster.assert_no_exits();
}

/// The throttled node sends its statuses, and would need 13 s for the copy.
#[tokio::test]
async fn lagging_copy_is_replaced_and_its_node_gets_no_uploads() {
    let cluster = start_cluster(BODY_DIMENSION).await;
    cluster.open_round().await;
    // The first partner of a node is its successor in the ring.
    let slow_node = Principal::new(
        Role::Ingest,
        list_upload_targets(&cluster).await[0].id % 4 + 1,
    );
    cluster.arm_failpoint(slow_node, "replica_stored", "fail");
    cluster.nodes.throttle_node(slow_node, Some(2.0));
    submit_update(&cluster).await;
    assert!(!cluster.has_fired(slow_node, "replica_stored"));
    wait_until_left_out(&cluster, slow_node).await;
    cluster.assert_no_exits();
}

/// The throttled node gets neither the upload nor its copy, so only a test transfer can show its link.
#[tokio::test]
async fn thin_link_is_found_at_the_first_upload_to_another_node() {
    let cluster = start_cluster(BODY_DIMENSION).await;
    cluster.open_round().await;
    let target = list_upload_targets(&cluster).await[0];
    let slow_node = Principal::new(Role::Ingest, (target.id + 1) % 4 + 1);
    cluster.nodes.throttle_node(slow_node, Some(2.0));
    cluster.arm_failpoint(ANY_NODE, "body_received", "fail");
    let release_upload = async {
        wait_until_left_out(&cluster, slow_node).await;
        cluster.disarm_failpoint(ANY_NODE, "body_received");
    };
    tokio::join!(submit_update(&cluster), release_upload);
    cluster.assert_no_exits();
}

/// The fold of one body takes over 6 s on each coordinator's link, which is ten times its hedge delay.
#[tokio::test]
async fn slow_fold_on_thin_links_of_all_coordinators_causes_no_upload_or_ejection() {
    // The coordinators of the holders' sites take the whole sum from their own site.
    let mut setup = Setup::new(4, 4);
    (
        setup.dimension,
        setup.topology.sites,
        setup.topology.verifiers,
    ) = (BODY_DIMENSION, 4, 4);
    let cluster = Cluster::start_with(setup, |it| it.nodes.enable_partitions().unwrap()).await;
    cluster.open_round().await;
    cluster.arm_failpoint(ANY_NODE, "fold", "fail");
    let release_fold = async {
        cluster.wait_for_failpoint(ANY_NODE, "fold").await;
        for coordinator in cluster.list_coordinators() {
            cluster.nodes.throttle_node(coordinator, Some(2.5));
        }
        cluster.arm_failpoint(ANY_NODE, "body_stored", "fail");
        cluster.disarm_failpoint(ANY_NODE, "fold");
    };
    tokio::join!(submit_update(&cluster), release_fold);
    assert!(!cluster.has_fired(ANY_NODE, "body_stored"));
    for node in cluster.list_coordinators() {
        let path = cluster.nodes.get_directory().get_node(node).get_log_path();
        let log = std::fs::read_to_string(path).unwrap();
        assert!(!log.contains("UnreadableBodies"), "{log}");
    }
    cluster.assert_no_exits();
}

async fn list_upload_targets(cluster: &Cluster) -> Vec<Principal> {
    let info = cluster.get_session(1).get_round().await.unwrap();
    Vec::from_iter(info.upload_targets.iter().map(|it| it.principal))
}

async fn wait_until_left_out(cluster: &Cluster, node: Principal) {
    let is_left_out = async || !list_upload_targets(cluster).await.contains(&node);
    wait_until("a placement without the slow node", is_left_out).await;
}

async fn submit_update(cluster: &Cluster) {
    let bank = cluster.nodes.open_bank(BankId(1)).unwrap();
    let round = bank.await_next_round().await.unwrap();
    let submit = bank.submit(&round, vec![1_i16; round.model.get_dimension()]);
    run_with_timeout("a receipt", submit).await.unwrap();
}
