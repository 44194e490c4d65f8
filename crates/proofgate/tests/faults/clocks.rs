//! Jumps of the wall clock on every node.
#![cfg(target_os = "linux")]

use std::{
    fs,
    process::Command,
    time::{Duration, Instant, SystemTime},
};

use proofgate_core::state::{Operation, Phase};

use crate::support::{Cluster, Setup};

/// Shifts the wall clocks, and confirms it with the time at which a coordinator logs an operation.
async fn shift_wall_clocks(cluster: &Cluster, offset_s: i64) {
    fs::write(
        cluster.nodes.get_directory().get_path().join("offset"),
        offset_s.to_string(),
    )
    .unwrap();
    cluster.operate(Operation::Pause).await;
    let to_seconds = |time: SystemTime| {
        time.duration_since(SystemTime::UNIX_EPOCH)
            .unwrap()
            .as_secs() as i64
    };
    let measure_offset = |coordinator| {
        let path = cluster
            .nodes
            .get_directory()
            .get_node(coordinator)
            .get_log_path();
        let log = fs::read_to_string(path).unwrap();
        let line = log
            .lines()
            .rfind(|line| line.contains(r#"action="pause""#))?;
        let logged_at = humantime::parse_rfc3339(line.split_once(' ')?.0).unwrap();
        Some(to_seconds(logged_at) - to_seconds(SystemTime::now()))
    };
    let offsets_s: Vec<_> = cluster
        .list_coordinators()
        .into_iter()
        .filter_map(measure_offset)
        .collect();
    assert!(
        offsets_s
            .iter()
            .any(|measured_s| (measured_s - offset_s).abs() < 300),
        "the offsets are {offsets_s:?} s; expected {offset_s} s"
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
