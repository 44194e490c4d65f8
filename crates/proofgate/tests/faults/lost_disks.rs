//! Coordinators that return with an empty or an old disk.

use std::{fs, path::PathBuf, time::Duration};

use proofgate_core::{Principal, state::Phase};
use proofgate_proto::bank::GetOutcomes;

use self::DiskFault::{RollBack, RollBackWithIdentity, Wipe};
use crate::{
    corruption::{get_snapshot_path, run_round_with_compaction},
    support::{Cluster, Setup, assert_stalls, wait_for, wait_until},
};

#[derive(Clone, Copy, PartialEq)]
enum DiskFault {
    Wipe,
    RollBack,
    /// The write counter goes back too, as when a whole virtual machine is restored.
    RollBackWithIdentity,
}

define_tests! {
    one_of_3_is_wiped: rejoin_minority(3, Wipe);
    one_of_4_is_wiped: rejoin_minority(4, Wipe);
    two_of_6_are_rolled_back: rejoin_minority(6, RollBack);
    two_of_5_are_wiped: rejoin_minority(5, Wipe);
    three_of_7_are_wiped: rejoin_minority(7, Wipe);
    one_of_3_is_rolled_back: rejoin_minority(3, RollBack);
    two_of_5_are_rolled_back: rejoin_minority(5, RollBack);
    three_of_7_are_rolled_back: rejoin_minority(7, RollBack);
    one_of_3_is_rolled_back_with_its_identity: rejoin_minority(3, RollBackWithIdentity);
    two_of_5_are_rolled_back_with_their_identities: rejoin_minority(5, RollBackWithIdentity);
    three_of_7_are_rolled_back_with_their_identities: rejoin_minority(7, RollBackWithIdentity);

    wiped_disk_completes_no_majority_of_3: lose_acknowledging_majority(3, Wipe);
    wiped_disk_completes_no_majority_of_5: lose_acknowledging_majority(5, Wipe);
    wiped_disk_completes_no_majority_of_7: lose_acknowledging_majority(7, Wipe);
    old_disk_completes_no_majority_of_3: lose_acknowledging_majority(3, RollBack);
    old_disk_completes_no_majority_of_5: lose_acknowledging_majority(5, RollBack);
    old_disk_completes_no_majority_of_7: lose_acknowledging_majority(7, RollBack);

    intact_data_of_2_of_3_comes_back: start_on_empty_directories(3, 2);
    intact_data_of_4_of_4_comes_back: start_on_empty_directories(4, 4);

    one_of_3_rejoins_through_a_snapshot: rejoin_through_snapshot(3);
    one_of_5_rejoins_through_a_snapshot: rejoin_through_snapshot(5);
    one_of_7_rejoins_through_a_snapshot: rejoin_through_snapshot(7);
}

fn get_counter_path(cluster: &Cluster, coordinator: Principal) -> PathBuf {
    let directory = cluster.nodes.get_directory().get_node(coordinator);
    directory.get_identity_path().join("write-counter")
}

/// Backs up `coordinator`, and returns the function that later kills it and applies `damage`.
fn prepare_damage(cluster: &Cluster, coordinator: Principal, damage: DiskFault) -> impl FnOnce() {
    let counter_path = get_counter_path(cluster, coordinator);
    // The counter is read first, so it is not ahead of the saved log.
    let counter = fs::read(&counter_path).unwrap();
    cluster.nodes.save_node_data(coordinator).unwrap();
    move || {
        match damage {
            Wipe => cluster.nodes.wipe_node(coordinator).unwrap(),
            RollBack | RollBackWithIdentity => cluster.nodes.roll_back_node(coordinator).unwrap(),
        }
        if damage == RollBackWithIdentity {
            fs::write(counter_path, counter).unwrap();
        }
    }
}

/// Only the leader has seen the follower's writes, and it restarts before the follower does.
#[tokio::test]
async fn restored_machine_is_exposed_by_peers_that_have_restarted() {
    let cluster = Cluster::start(Setup::new(3, 0)).await;
    let round = cluster.open_round().await;
    let coordinators = cluster.list_leader_first().await;
    let [leader, restored, uninformed] = coordinators[..] else {
        unreachable!()
    };
    let apply_damage = prepare_damage(&cluster, restored, RollBackWithIdentity);
    cluster.kill_nodes(&[uninformed]);
    round.expect_receipts(&round.prove_honest()).await;
    cluster.kill_nodes(&[leader]);
    apply_damage();
    cluster.start_nodes(&[leader]);
    cluster.wait_for_status(leader, "an answer", |_| true).await;
    cluster.start_nodes(&[restored, uninformed]);
    cluster
        .wait_for_alarm("disk_replaced", Some(restored))
        .await;
    round.finish().await;
}

/// The leader and further coordinators, as many as may fail, lose the receipts of an open round.
/// After they have rejoined, as many others die.
async fn rejoin_minority(coordinator_count: u32, damage: DiskFault) {
    let cluster = Cluster::start(Setup::new(coordinator_count, 0)).await;
    let mut targets = cluster.list_leader_first().await;
    // Only a leader records the write counts of followers, so it must outlive more than one rollback.
    targets.rotate_left(usize::from(
        damage == RollBackWithIdentity && coordinator_count > 3,
    ));
    targets.truncate((coordinator_count as usize - 1) / 2);
    let damages: Vec<_> = targets
        .iter()
        .map(|&target| prepare_damage(&cluster, target, damage))
        .collect();
    cluster.run_round().await;
    let round = cluster.open_round().await;
    let honest = round.prove_honest();
    round.expect_receipts(&honest[..3]).await;
    for &target in &targets {
        cluster.wait_until_caught_up(target).await;
    }
    damages.into_iter().for_each(|apply_damage| apply_damage());
    cluster.start_nodes(&targets);
    for &target in &targets {
        cluster.wait_for_alarm("disk_replaced", Some(target)).await;
    }
    cluster.make_indispensable(&targets).await;
    round.expect_receipts(&honest[3..]).await;
    round.finish().await;
}

/// A bare majority stores the receipts. All of it but one coordinator stops, and that one returns
/// without them. With the coordinators that never had them, it would be a majority.
async fn lose_acknowledging_majority(coordinator_count: u32, damage: DiskFault) {
    let cluster = Cluster::start(Setup::new(coordinator_count, 0)).await;
    let round = cluster.open_round().await;
    let coordinators = cluster.list_leader_first().await;
    let (stopped, others) = coordinators.split_at(coordinator_count as usize / 2);
    let (&damaged, uninformed) = others.split_first().unwrap();
    let apply_damage = prepare_damage(&cluster, damaged, damage);
    cluster.kill_nodes(uninformed);
    let honest = round.prove_honest();
    round.expect_receipts(&honest[..3]).await;

    cluster.kill_nodes(stopped);
    apply_damage();
    cluster.start_nodes(others);
    for &coordinator in others {
        cluster
            .wait_for_status(coordinator, "an answer", |_| true)
            .await;
    }
    tokio::join!(
        assert_stalls("an election", cluster.wait_for_leader()),
        assert_stalls(
            "a read of the outcomes",
            cluster.get_session(1).get_outcomes(1)
        ),
    );

    cluster.start_nodes(&stopped[..1]);
    let outcomes = cluster.get_session(1).get_outcomes(1).await.unwrap();
    assert!(
        matches!(
            outcomes[..],
            [(_, Some(proofgate_core::Outcome::Accepted(_)))]
        ),
        "{outcomes:?}"
    );
    cluster.wait_until_caught_up(damaged).await;
    round.expect_receipts(&honest).await;
    round.finish().await;
    cluster.assert_no_exits();
}

/// Restarts `coordinator` as if its volume were not mounted. Returns the function that mounts it again.
fn unmount_data(cluster: &Cluster, coordinator: Principal) -> impl FnOnce() {
    let path = cluster.get_data_path(coordinator);
    let volume = path.with_extension("volume");
    cluster.nodes.kill_node(coordinator);
    fs::rename(&path, &volume).unwrap();
    cluster.start_nodes(&[coordinator]);
    move || {
        cluster.nodes.kill_node(coordinator);
        fs::remove_dir_all(&path).unwrap();
        fs::rename(volume, path).unwrap();
        cluster.start_nodes(&[coordinator]);
    }
}

/// So many coordinators start on empty directories that no majority can admit them.
async fn start_on_empty_directories(coordinator_count: u32, empty_count: usize) {
    let cluster = Cluster::start(Setup::new(coordinator_count, 0)).await;
    cluster.run_round().await;
    let round = cluster.open_round().await;
    let honest = round.prove_honest();
    round.expect_receipts(&honest[..3]).await;
    let targets = &cluster.list_leader_first().await[..empty_count];
    cluster.kill_nodes(targets);
    let unmount = |&target| unmount_data(&cluster, target);
    let mounts: Vec<_> = targets.iter().map(unmount).collect();
    for &target in targets {
        cluster.wait_for_status(target, "an answer", |_| true).await;
    }
    mounts.into_iter().for_each(|mount| mount());
    round.expect_receipts(&honest).await;
    round.finish().await;
    cluster.assert_no_exits();
}

/// The intact log was replaced as a voter while it was away, and must be admitted again.
#[tokio::test]
async fn intact_data_comes_back_after_the_empty_disk_was_admitted() {
    let cluster = Cluster::start(Setup::default()).await;
    let round = cluster.open_round().await;
    round.submit_all().await;
    let target = cluster.wait_for_leader().await;
    let mount = unmount_data(&cluster, target);
    cluster.wait_until_caught_up(target).await;
    mount();
    cluster.make_indispensable(&[target]).await;
    round.finish().await;
    let names = fs::read_dir(cluster.get_data_path(target)).unwrap();
    let is_set_aside = |entry: fs::DirEntry| entry.path().to_string_lossy().contains("set-aside");
    assert!(!names.flatten().any(is_set_aside));
}

/// Without its counter a log cannot be trusted, and is set aside until the counter comes back.
#[tokio::test]
async fn logs_that_were_set_aside_are_used_when_their_counters_come_back() {
    let cluster = Cluster::start(Setup::default()).await;
    let round = cluster.open_round().await;
    round.submit_all().await;
    let targets = &cluster.list_leader_first().await[..2];
    cluster.kill_nodes(targets);
    let mut counters = Vec::new();
    for &target in targets {
        let path = get_counter_path(&cluster, target);
        counters.push((path.clone(), fs::read(&path).unwrap()));
        fs::write(path, "damaged").unwrap();
        cluster.start_nodes(&[target]);
        cluster.wait_for_status(target, "an answer", |_| true).await;
    }
    cluster.kill_nodes(targets);
    for (path, bytes) in counters {
        fs::write(path, bytes).unwrap();
    }
    cluster.start_nodes(targets);
    round.finish().await;
}

async fn rejoin_through_snapshot(coordinator_count: u32) {
    let cluster = Cluster::start(Setup::new(coordinator_count, 0)).await;
    let old = run_round_with_compaction(&cluster).await;
    let round = cluster.open_round().await;
    round.expect_receipts(&round.prove_honest()[1..]).await;
    let coordinators = cluster.list_leader_first().await;
    let (&target, others) = coordinators.split_last().unwrap();
    cluster.nodes.wipe_node(target).unwrap();
    cluster.start_nodes(&[target]);
    cluster.make_indispensable(&[target]).await;
    // A snapshot that the target took itself would be of a later log index.
    let read_snapshot = |node| fs::read(get_snapshot_path(&cluster, node)).unwrap();
    assert!(
        others
            .iter()
            .any(|&other| read_snapshot(other) == read_snapshot(target))
    );
    round
        .expect_refusal(
            &round.sign_parts(1, Vec::new(), old[0].parts.clone()),
            "replayed",
        )
        .await;
    round.finish().await;
    cluster.assert_no_exits();
}

/// The restored leader reaches no peer at start-up, so only their later messages can expose it.
#[tokio::test]
async fn restored_leader_is_exposed_by_peers_that_answer_late() {
    let cluster = Cluster::start_with(Setup::default(), |cluster| {
        cluster.nodes.enable_partitions().unwrap();
    })
    .await;
    let round = cluster.open_round().await;
    let leader = cluster.wait_for_leader().await;
    let apply_damage = prepare_damage(&cluster, leader, RollBackWithIdentity);
    let honest = round.prove_honest();
    round.expect_receipts(&honest[..3]).await;
    cluster.nodes.partition_node(leader);
    apply_damage();
    cluster.start_nodes(&[leader]);
    cluster.wait_for_status(leader, "an answer", |_| true).await;
    cluster.nodes.heal_node(leader);
    let (client, endpoint) = (
        cluster.get_session(1).get_client(),
        cluster.get_endpoint(leader),
    );
    let read_outcomes = async || {
        client
            .call(&endpoint, GetOutcomes { round: 1 }, Duration::from_secs(5))
            .await
            .ok()
    };
    let outcomes = wait_for("a read from the restored leader", read_outcomes)
        .await
        .unwrap();
    assert_eq!(outcomes.len(), 1, "the receipt of bank 1 is lost");
    cluster.wait_for_alarm("disk_replaced", Some(leader)).await;
    assert_eq!(cluster.nodes.list_exits().len(), 1);
    round.expect_receipts(&honest).await;
    round.finish().await;
}

/// A signer's record keeps the certificate after the data disk has lost its model.
#[tokio::test]
async fn wiped_signer_signs_no_certificate_without_the_model() {
    let cluster = Cluster::start(Setup::new(3, 0)).await;
    let round = cluster.open_round().await;
    round.submit_all().await;
    let [holder, wiped, without_model] = cluster.list_leader_first().await[..] else {
        unreachable!("the cluster has three coordinators");
    };
    cluster.arm_failpoint(without_model, "blob_write", "fail");
    cluster.arm_failpoint(holder, "result_stored", "fail");
    cluster.arm_failpoint(wiped, "sign_certificate", "fail");
    cluster.release_clock();
    cluster.wait_for_failpoint(wiped, "sign_certificate").await;
    cluster.wait_for_failpoint(holder, "result_stored").await;

    cluster.nodes.wipe_node(wiped).unwrap();
    cluster.arm_failpoint(wiped, "blob_write", "fail");
    cluster.disarm_failpoint(wiped, "sign_certificate");
    cluster.start_nodes(&[wiped]);
    cluster.disarm_failpoint(holder, "result_stored");
    cluster.wait_for_failpoint(wiped, "blob_write").await;
    assert_stalls(
        "the certificate of a model that one disk holds",
        cluster.get_session(1).await_certificate(1, None, None),
    )
    .await;
    round.wait_for_phase(Phase::Sealed).await;
    cluster.disarm_failpoint(wiped, "blob_write");
    round.expect_publication().await;
}

/// Its open log would otherwise go on acknowledging entries that no restart finds.
#[tokio::test]
async fn coordinator_whose_log_is_deleted_while_it_runs_stops_and_rejoins() {
    let cluster = Cluster::start(Setup::default()).await;
    let follower = cluster.list_leader_first().await[1];
    cluster.wait_until_caught_up(follower).await;
    let directory = cluster.get_data_path(follower).join("raft");
    wait_until("the deletion", async || {
        fs::remove_dir_all(&directory).is_ok()
    })
    .await;
    cluster.run_round().await;
    let has_exited = async || (cluster.nodes.list_exits().iter()).any(|it| it.node == follower);
    wait_until("the follower's exit", has_exited).await;
    cluster.make_indispensable(&[follower]).await;
    cluster.run_round().await;
}
