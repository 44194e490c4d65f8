//! Writes that fail with `ENOSPC`, and disks that hang.

use proofgate_core::{
    Principal, Role,
    state::{Operation, Phase},
};
use tokio::time::{Duration, sleep, timeout};

use crate::support::{ANY_NODE, Cluster, Setup, wait_for, wait_until};

/// It stops rather than acknowledge what it has not stored, and keeps its log for when there is space.
#[tokio::test]
async fn leader_that_cannot_write_its_log_stops_and_returns() {
    let cluster = Cluster::start(Setup::default()).await;
    let round = cluster.open_round().await;
    let leader = cluster.wait_for_leader().await;
    cluster.arm_failpoint(leader, "log_write", "fail");
    round.submit_all().await;
    round.finish().await;
    wait_until("the exit", async || !cluster.nodes.list_exits().is_empty()).await;
    cluster.disarm_failpoint(leader, "log_write");
    cluster.make_indispensable(&[leader]).await;
    cluster.run_round().await;
    assert!(
        cluster
            .nodes
            .list_exits()
            .iter()
            .all(|exit| exit.node == leader)
    );
    let alarms = cluster.nodes.get_status(leader).await.unwrap().alarms;
    assert!(
        alarms.iter().all(|alarm| alarm.kind != "disk_replaced"),
        "{alarms:?}"
    );
}

/// Its old bodies may be what fills the disk, and no other process deletes them.
#[tokio::test]
async fn coordinator_with_old_data_and_a_full_disk_deletes_ended_bodies_and_waits_for_space() {
    let node = Principal::new(Role::Coordinator, 1);
    let enable_fault = |cluster: &Cluster| {
        cluster.spill_all_bodies();
        cluster.nodes.enable_full_disk(node).unwrap();
    };
    let cluster = Cluster::start_with(Setup::default(), enable_fault).await;
    let round = cluster.open_round().await;
    let honest = round.prove_honest();
    round.store_body_at(&honest[0], node).await;
    cluster.nodes.save_node_data(node).unwrap();
    round.expect_receipts(&honest).await;
    round.finish().await;
    cluster.wait_until_caught_up(node).await;
    cluster.nodes.roll_back_node(node).unwrap();
    let directory = cluster.get_data_path(node).join("bodies");
    let has_bodies = || std::fs::read_dir(&directory).unwrap().next().is_some();
    assert!(has_bodies());
    cluster.nodes.set_disk_full(node, true).unwrap();
    cluster.start_nodes(&[node]);
    wait_until("the deletion of the bodies", async || {
        cluster.assert_no_exits();
        !has_bodies()
    })
    .await;
    cluster.nodes.set_disk_full(node, false).unwrap();
    cluster.make_indispensable(&[node]).await;
    cluster.run_round().await;
    cluster.assert_no_exits();
}

define_tests! {
    leader_that_cannot_write_blobs_still_seals: fill_leader_disk(Setup::default(), "blob_write");
    leader_that_cannot_write_bodies_is_bypassed: fill_leader_disk(Setup::default(), "spill_write");
    leader_that_cannot_write_proofs_is_bypassed: fill_leader_disk(retain_proofs(Setup::default()), "proof_write");
}

fn retain_proofs(mut setup: Setup) -> Setup {
    setup.settings.retain_proofs = true;
    setup
}

async fn fill_leader_disk(setup: Setup, step: &str) {
    let cluster = Cluster::start_with(setup, Cluster::spill_all_bodies).await;
    let leader = cluster.wait_for_leader().await;
    cluster.arm_failpoint(leader, step, "fail");
    cluster.run_rounds_until_fired(leader, step).await;
    cluster.wait_for_alarm("disk_error", Some(leader)).await;
    cluster.disarm_failpoint(leader, step);
    cluster.make_indispensable(&[leader]).await;
    cluster.run_round().await;
    cluster.assert_no_exits();
}

#[tokio::test]
async fn coordinators_take_over_from_full_ingest_nodes() {
    let cluster = Cluster::start_with(Setup::new(3, 3), Cluster::spill_all_bodies).await;
    cluster.arm_failpoint("ingest", "spill_write", "fail");
    cluster
        .run_rounds_until_fired("ingest", "spill_write")
        .await;
    cluster.assert_no_exits();
}

/// The coordinators are drained and fail every write of a body, so no other node could take the bodies.
#[tokio::test]
async fn ingest_nodes_with_memory_need_no_disk() {
    let list_nodes = |cluster: &Cluster| cluster.nodes.list_nodes(Role::Ingest);
    let cluster = Cluster::start_with(Setup::new(3, 3), |cluster| {
        (list_nodes(cluster).into_iter())
            .for_each(|it| cluster.nodes.enable_full_disk(it).unwrap());
    })
    .await;
    for coordinator in cluster.list_coordinators() {
        cluster.operate(Operation::Drain(coordinator)).await;
    }
    cluster.arm_failpoint("coordinator", "body_write", "fail");
    cluster.arm_failpoint("ingest", "disk_space", "fail");
    for node in list_nodes(&cluster) {
        cluster.nodes.set_disk_full(node, true).unwrap();
        cluster.nodes.set_disk_hung(node, true);
        cluster.wait_for_alarm("disk_error", Some(node)).await;
    }
    cluster.run_round().await;
    cluster.assert_no_exits();
}

#[tokio::test]
async fn body_window_waits_while_no_node_can_store_a_body() {
    const TWO_BODY_WINDOWS: Duration = Duration::from_secs(9);
    let cluster = Cluster::start_with(Setup::default(), Cluster::spill_all_bodies).await;
    let round = cluster.open_round().await;
    let honest = round.prove_honest();
    cluster.arm_failpoint(ANY_NODE, "spill_write", "fail");
    for proven in &honest {
        round.send_header(proven).await;
    }
    let free_space_late = async {
        cluster.wait_for_failpoint(ANY_NODE, "spill_write").await;
        cluster.release_clock();
        round.wait_for_phase(Phase::Closed).await;
        sleep(TWO_BODY_WINDOWS).await;
        cluster.hold_clock();
        cluster.disarm_failpoint(ANY_NODE, "spill_write");
    };
    tokio::join!(round.expect_receipts(&honest), free_space_late);
    round.finish().await;
    cluster.assert_no_exits();
}

define_tests! {
    coordinator_whose_body_writes_hang_is_bypassed: hang_body_disk(Setup::default(), "coordinator-1", "spill_write");
    coordinator_whose_proof_syncs_hang_is_bypassed: hang_body_disk(retain_proofs(Setup::default()), "coordinator-1", "proof_sync");
    ingest_node_whose_proof_syncs_hang_is_bypassed: hang_body_disk(retain_proofs(Setup::new(3, 4)), "ingest-1", "proof_sync");
}

/// The node keeps its connections and sends heartbeats, and no write returns an error.
async fn hang_body_disk(setup: Setup, scope: &str, step: &str) {
    let cluster = Cluster::start_with(setup, Cluster::spill_all_bodies).await;
    cluster.arm_failpoint(scope, step, "hang");
    cluster.run_rounds_until_fired(scope, step).await;
    cluster.run_round().await;
    cluster.assert_no_exits();
}

/// A disk shows its hang only once a body has reached it, and all three must be found.
#[tokio::test]
async fn body_window_waits_while_the_disk_of_every_upload_target_hangs() {
    let mut setup = retain_proofs(Setup::new(3, 3));
    setup.settings.silence_timeout = None;
    let list_nodes = |cluster: &Cluster| cluster.nodes.list_nodes(Role::Ingest);
    let cluster = Cluster::start_with(setup, |cluster| {
        (list_nodes(cluster).into_iter())
            .for_each(|it| cluster.nodes.enable_sync_delay(it).unwrap());
    })
    .await;
    for coordinator in cluster.list_coordinators() {
        cluster.operate(Operation::Drain(coordinator)).await;
    }
    // Otherwise the drained coordinators would replace the ingest nodes.
    cluster.arm_failpoint("coordinator", "proof_write", "fail");
    let round = cluster.open_round().await;
    let honest = round.prove_honest();
    for proven in &honest {
        round.send_header(proven).await;
    }
    let set_hung = |is_hung| {
        (list_nodes(&cluster).into_iter()).for_each(|it| cluster.nodes.set_disk_hung(it, is_hung))
    };
    set_hung(true);
    cluster.release_clock();
    let end_hang = async {
        cluster.wait_for_alarm("disk_error", None).await;
        cluster.wait_for_alarm("round_stalled", None).await;
        cluster.hold_clock();
        set_hung(false);
    };
    tokio::join!(round.expect_receipts(&honest), end_hang);
    round.finish().await;
    cluster.assert_no_exits();
}

/// The holder keeps sending heartbeats.
#[tokio::test]
async fn holder_that_never_returns_its_sum_is_bypassed() {
    let cluster = Cluster::start(Setup::new(3, 3)).await;
    cluster.arm_failpoint("ingest-1", "sum_requested", "fail");
    cluster
        .run_rounds_until_fired("ingest-1", "sum_requested")
        .await;
    cluster.assert_no_exits();
}

#[tokio::test]
async fn bank_that_abandons_uploads_to_a_slow_disk_occupies_one_slot() {
    let cluster = Cluster::start(Setup::default()).await;
    let round = cluster.open_round().await;
    let (proven, holder) = (round.prove_update(1, 0), cluster.list_coordinators()[0]);
    let targets = [cluster.get_endpoint(holder)];
    cluster.arm_failpoint(holder, "body_received", "fail");
    let abandon_upload = async || {
        _ = timeout(
            Duration::from_millis(300),
            round.upload_body(&proven, &targets),
        )
        .await
    };
    wait_until("a received body", async || {
        abandon_upload().await;
        cluster.has_fired(holder, "body_received")
    })
    .await;
    for _ in 0..8 {
        abandon_upload().await;
    }
    let upload_count = wait_for("the holder's load", async || {
        let nodes = cluster.operator.get_status().await.unwrap().nodes;
        Some(
            nodes
                .iter()
                .find(|status| status.node == holder)?
                .upload_count,
        )
        .filter(|&count| count > 0)
    });
    assert_eq!(upload_count.await, 1);
    cluster.disarm_failpoint(holder, "body_received");
    round
        .expect_receipts(&[proven, round.prove_update(2, 0)])
        .await;
    round.finish().await;
}

#[tokio::test]
async fn returning_coordinator_deletes_expired_models_before_it_copies_the_missed_ones() {
    let mut setup = Setup::default();
    setup.settings.retained_rounds = 1;
    let cluster = Cluster::start(setup).await;
    let node = cluster.list_leader_first().await.pop().unwrap();
    let run_round = async || {
        cluster.run_round().await;
        let (state, _) = cluster.get_session(1).get_model_state(None).await.unwrap();
        (cluster.get_data_path(node).join("blobs")).join(state.model.hash.to_string())
    };
    let expired_path = run_round().await;
    wait_until("the stored model", async || expired_path.exists()).await;
    // The log stores which entries are applied with its next write.
    for _ in 0..2 {
        cluster
            .operate(proofgate_core::state::Operation::Pause)
            .await;
        cluster.wait_until_caught_up(node).await;
    }
    cluster.kill_nodes(&[node]);
    run_round().await;
    let missed_path = run_round().await;
    cluster.start_nodes(&[node]);
    wait_until("the missed model", async || missed_path.exists()).await;
    assert!(!expired_path.exists());
}
