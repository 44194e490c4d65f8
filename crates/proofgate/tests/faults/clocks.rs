//! Jumps of the wall clock on every node.
#![cfg(target_os = "linux")]

use std::{
    fs,
    process::Command,
    time::{Duration, Instant, SystemTime},
};

use proofgate_core::state::{Operation, Phase};

use crate::support::{Cluster, Setup};

/// Shifts the wall clocks, and confirms it with the time that a coordinator records for an operation.
async fn shift_wall_clocks(cluster: &Cluster, offset_s: i64) {
    fs::write(
        cluster.nodes.get_directory().get_path().join("offset"),
        offset_s.to_string(),
    )
    .unwrap();
    cluster.operate(Operation::Pause).await;
    let recorded_s = cluster
        .operator
        .get_administration()
        .await
        .unwrap()
        .operations
        .last()
        .unwrap()
        .unix_time_s;
    let measured_offset_s =
        recorded_s as i64 - SystemTime::UNIX_EPOCH.elapsed().unwrap().as_secs() as i64;
    assert!(
        (measured_offset_s - offset_s).abs() < 300,
        "the offset is {measured_offset_s} s; expected {offset_s} s"
    );
}

fn preload_clock_shim(cluster: &Cluster) {
    let directory = cluster.nodes.get_directory().get_path();
    let (library, offset_path) = (
        directory.join("shift_wall_clock.so"),
        directory.join("offset"),
    );
    let source = concat!(
        env!("CARGO_MANIFEST_DIR"),
        "/tests/faults/shift_wall_clock.c"
    );
    assert!(
        Command::new("cc")
            .args(["-shared", "-fPIC", source, "-o"])
            .arg(&library)
            .status()
            .unwrap()
            .success()
    );
    for node in cluster.list_all_nodes() {
        cluster
            .nodes
            .set_environment(node, "LD_PRELOAD", library.to_str());
        cluster
            .nodes
            .set_environment(node, "WALL_CLOCK_OFFSET_FILE", offset_path.to_str());
    }
}

#[tokio::test]
async fn jump_forward_takes_no_time_from_the_round() {
    const DURATION: Duration = Duration::from_secs(3_600);
    let mut setup = Setup::default();
    setup.settings.duration = DURATION;
    let cluster = Cluster::start_with(setup, preload_clock_shim).await;
    let start = Instant::now();
    let round = cluster.open_round().await;
    cluster.release_clock();
    shift_wall_clocks(&cluster, 7 * 86_400).await;
    let leader = cluster.wait_for_leader().await;
    let index = cluster
        .nodes
        .get_status(leader)
        .await
        .unwrap()
        .applied_index;
    cluster
        .wait_for_status(leader, "five ticks", |status| {
            status.applied_index >= index + 5
        })
        .await;
    round.submit_all().await;
    let current = cluster
        .get_session(1)
        .get_round()
        .await
        .unwrap()
        .current
        .unwrap();
    assert_eq!((current.phase, current.extension_ms), (Phase::Open, 0));
    assert!(
        Duration::from_millis(current.remaining_ms) + start.elapsed() >= DURATION,
        "{current:?}"
    );
    cluster
        .operate(Operation::Abort {
            round: 1,
            reason: "end of the test".into(),
        })
        .await;
    round.expect_abort().await;
    cluster.assert_no_exits();
}

/// The jump backward stays within the hour by which certificates are backdated.
#[tokio::test]
async fn rounds_end_on_time_across_jumps_in_both_directions() {
    let mut setup = Setup::default();
    setup.settings.duration = Duration::from_secs(3);
    let cluster = Cluster::start_with(setup, preload_clock_shim).await;
    for offset_s in [86_400, -3_000, 0] {
        let round = cluster.open_round().await;
        round.submit_all().await;
        tokio::join!(round.finish(), shift_wall_clocks(&cluster, offset_s));
    }
    cluster.assert_no_exits();
}
