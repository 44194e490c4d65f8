//! What delays the end of a round, and what must not: slow and distant coordinators, and slow or
//! silent banks.

use std::{
    io::Write,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
    time::{Duration, Instant},
};

use proofgate_client::SendOptions;
use proofgate_core::{BankId, Principal, closing::RoundWait, state::Phase};
use tokio::time::sleep;

use crate::support::{Cluster, Setup};

const RECOVERY_WINDOW: Duration = Duration::from_secs(2);

fn create_setup(duration_s: u64) -> Setup {
    let mut setup = Setup::default();
    setup.settings.duration = Duration::from_secs(duration_s);
    setup.settings.recovery_window = RECOVERY_WINDOW;
    setup
}

/// Sleeps and syncs a file until `is_done`, and returns the longest that one repetition took.
fn measure_machine_delay(is_done: &AtomicBool) -> Duration {
    let (mut file, mut longest) = (tempfile::tempfile().unwrap(), Duration::ZERO);
    while !is_done.load(Relaxed) {
        let start = Instant::now();
        std::thread::sleep(Duration::from_millis(10));
        file.write_all(b"x")
            .and_then(|()| file.sync_data())
            .unwrap();
        longest = longest.max(start.elapsed());
    }
    longest
}

/// Requires a checked round that is extended by `limit` at most. A delay of the machine can overload
/// a majority, which rightly extends a round, so only a round with a measured delay is repeated.
async fn expect_round_with_extension_up_to(cluster: &Cluster, limit: Duration) {
    const MAX_IDLE_DELAY: Duration = Duration::from_millis(50);
    let mut results = Vec::new();
    for _ in 0..3 {
        let is_done = Arc::new(AtomicBool::new(false));
        let probe = std::thread::spawn({
            let is_done = is_done.clone();
            move || measure_machine_delay(&is_done)
        });
        cluster.run_round().await;
        is_done.store(true, Relaxed);
        let status = cluster.operator.get_status().await.unwrap();
        let extension = Duration::from_millis(status.rounds[0].extension_ms);
        if extension <= limit {
            return;
        }
        let machine_delay = probe.join().unwrap();
        results.push((extension, machine_delay));
        if machine_delay <= MAX_IDLE_DELAY {
            break;
        }
    }
    panic!("the extensions and the machine's delays are {results:?}; expected {limit:?} at most");
}

async fn find_follower(cluster: &Cluster) -> Principal {
    cluster.list_leader_first().await[1]
}

#[tokio::test]
async fn stuttering_follower_costs_one_recovery_window_at_most_and_raises_an_alarm() {
    let cluster = Cluster::start(create_setup(15)).await;
    let follower = find_follower(&cluster).await;
    let stutter = async {
        loop {
            cluster.nodes.pause_node(follower);
            sleep(Duration::from_millis(400)).await;
            cluster.nodes.resume_node(follower);
            sleep(Duration::from_millis(600)).await;
        }
    };
    tokio::select! {
        () = expect_round_with_extension_up_to(&cluster, RECOVERY_WINDOW) => {}
        _ = stutter => {}
    }
    cluster.nodes.resume_node(follower);
    cluster.wait_for_alarm("slow_coordinator", None).await;
    cluster.assert_no_exits();
}

#[tokio::test]
async fn follower_that_is_known_to_be_down_costs_nothing() {
    let cluster = Cluster::start(create_setup(5)).await;
    cluster.kill_nodes(&[find_follower(&cluster).await]);
    expect_round_with_extension_up_to(&cluster, Duration::ZERO).await;
    cluster.assert_no_exits();
}

#[tokio::test]
async fn coordinators_350_ms_apart_need_no_extension_and_replace_their_leader() {
    let mut setup = create_setup(6);
    setup.topology.site_round_trip_ms = 350.0;
    let topology = setup.topology.clone();
    let shape_network =
        |cluster: &Cluster| cluster.nodes.enable_network(topology, |_| false).unwrap();
    let cluster = Cluster::start_with(setup, shape_network).await;
    expect_round_with_extension_up_to(&cluster, Duration::ZERO).await;
    cluster.kill_nodes(&[cluster.wait_for_leader().await]);
    cluster.run_round().await;
    cluster.assert_no_exits();
}

#[tokio::test]
async fn bank_that_went_silent_before_the_deadline_is_not_awaited() {
    const BASE_BODY_WINDOW: Duration = Duration::from_secs(4);
    let mut setup = create_setup(8);
    setup.settings.silence_timeout = Some(Duration::from_secs(1));
    let cluster = Cluster::start(setup).await;
    let round = cluster.open_round().await;
    let honest = round.prove_honest();
    round.expect_receipts(&honest[1..]).await;
    round.send_header(&honest[0]).await;
    cluster.arm_failpoint("coordinator", "seal", "fail");
    cluster.release_clock();
    round.wait_for_phase(Phase::Closed).await;
    let (closed_at, leader) = (Instant::now(), cluster.wait_for_leader().await);
    cluster
        .wait_for_status(leader, "the refusal", |status| {
            status.rounds[0].refusals.contains_key("body_missing")
        })
        .await;
    assert!(closed_at.elapsed() < BASE_BODY_WINDOW);
    cluster.disarm_failpoint("coordinator", "seal");
    round.expect_refusal(&honest[0], "body_missing").await;
    round.expect_publication().await;
    cluster.assert_no_exits();
}

#[tokio::test]
async fn trickling_bank_is_named_and_awaited_past_the_deadline() {
    let mut setup = create_setup(3);
    setup.settings.min_upload_rate = 10_000;
    let cluster = Cluster::start(setup).await;
    let round = cluster.open_round().await;
    let honest = round.prove_honest();
    round.expect_receipts(&honest[1..]).await;
    round.send_header(&honest[0]).await;
    let leader = cluster.wait_for_leader().await;
    let options = SendOptions {
        upload_duration: Duration::from_secs(5),
        ..SendOptions::default()
    };
    let is_named = |wait: &RoundWait| match *wait {
        RoundWait::Upload {
            bank, is_trickling, ..
        } => bank == BankId(honest[0].bank) && is_trickling,
        _ => false,
    };
    cluster.release_clock();
    tokio::join!(
        round.expect_receipt(&honest[0], options),
        cluster.wait_for_status(leader, "the bank's name", |status| {
            status.waits.iter().any(is_named)
        })
    );
    round.expect_publication().await;
    cluster.assert_no_exits();
}

#[tokio::test]
async fn loss_of_the_majority_raises_an_alarm() {
    let cluster = Cluster::start(Setup::default()).await;
    let round = cluster.open_round().await;
    round.submit_all().await;
    let coordinators = cluster.list_coordinators();
    cluster.kill_nodes(&coordinators[1..]);
    cluster
        .wait_for_status(coordinators[0], "the alarm", |status| {
            status.alarms.iter().any(|alarm| alarm.kind == "no_leader")
        })
        .await;
    cluster.start_nodes(&coordinators[1..]);
    round.finish().await;
    cluster.assert_no_exits();
}

/// The leader sees nothing of the bank for 6 s: 2 s at the first paused coordinator, and 4 s at the second.
#[tokio::test]
async fn bank_that_calls_two_paused_coordinators_in_turn_is_not_silent() {
    let mut setup = Setup::new(5, 0);
    setup.settings.duration = Duration::from_secs(5);
    let cluster = Cluster::start(setup).await;
    let round = cluster.open_round().await;
    let honest = round.prove_honest();
    round.expect_receipts(&honest[1..]).await;
    round.send_header(&honest[0]).await;
    let followers = &cluster.list_leader_first().await[1..];
    let targets: Vec<_> = (followers.iter())
        .map(|&node| cluster.get_endpoint(node))
        .collect();
    for &node in &followers[..2] {
        cluster.nodes.pause_node(node);
    }
    cluster.release_clock();
    let (session, submission) = (cluster.get_session(honest[0].bank), &honest[0].submission);
    let body = submission.body.clone();
    let upload = session.upload_body(&submission.header, body, &targets, Duration::ZERO);
    upload.await.unwrap();
    round
        .expect_receipt(&honest[0], SendOptions::default())
        .await;
    round.expect_publication().await;
    cluster.assert_no_exits();
}
