//! The deadline that a bank sees, and the connections that it holds for it.

use std::time::{Duration, Instant};

use proofgate_client::SendOptions;
use proofgate_core::state::Phase;
use proofgate_proto::bank::GetRound;
use tokio::time::{sleep, sleep_until};

use crate::support::{BankLink, Cluster, Setup, run_with_timeout, wait_until};

const DURATION: Duration = Duration::from_secs(6);

async fn start_cluster() -> Cluster {
    let mut setup = Setup::default();
    setup.settings.duration = DURATION;
    Cluster::start(setup).await
}

/// The clock is held, so every coordinator answers with the duration less one tick.
#[tokio::test]
async fn answer_that_arrives_late_does_not_move_the_deadline() {
    const DELAY: Duration = Duration::from_millis(500);
    let cluster = start_cluster().await;
    cluster.open_round().await;
    let link = BankLink::start().await;
    link.state.lock().round_trip = DELAY;
    let bank = link.open_bank(&cluster, 1);
    sleep_until((Instant::now() + Duration::from_secs(1)).into()).await;
    let info = bank.get_session().get_round().await.unwrap();
    let remaining = Duration::from_millis(info.current.unwrap().remaining_ms);
    let limit = DURATION - Duration::from_secs(1) - DELAY;
    assert!(
        remaining <= limit,
        "{remaining:?}; expected at most {limit:?}"
    );
}

/// The clock is held. On a LAN, the coordinators would take 1 s off for the tick in progress, and nothing else.
#[tokio::test]
async fn remaining_time_allows_for_the_commit_of_a_tick_between_distant_sites() {
    let mut setup = Setup::default();
    (setup.settings.duration, setup.topology.site_round_trip_ms) = (DURATION, 50.0);
    let topology = setup.topology.clone();
    let shape_network =
        |cluster: &Cluster| cluster.nodes.enable_network(topology, |_| false).unwrap();
    let cluster = Cluster::start_with(setup, shape_network).await;
    cluster.open_round().await;
    let (client, endpoint) = (
        cluster.get_session(1).get_client(),
        cluster.get_endpoint(cluster.wait_for_leader().await),
    );
    let request = GetRound {
        min_round: 1,
        wait_ms: 0,
        committee_version: 0,
    };
    wait_until("1 s and seven round trips less", async || {
        let info = client.call(&endpoint, request.clone(), DURATION).await;
        let current = info.ok().and_then(|info| info.current);
        current.is_some_and(|it| it.remaining_ms <= DURATION.as_millis() as u64 - 1_350)
    })
    .await;
}

/// The clock is held, so only the bank's own deadline passes. No handshake completes after its check.
#[tokio::test]
async fn header_passes_an_unreachable_coordinator_without_a_handshake() {
    let cluster = start_cluster().await;
    cluster.open_round().await;
    let link = BankLink::start().await;
    let bank = link.open_bank(&cluster, 1);
    let round = bank.await_next_round().await.unwrap();
    let prepared = bank
        .prepare(&round, vec![1_i16; round.model.get_dimension()])
        .await;
    let submission = prepared.unwrap().load_submission().await.unwrap();
    let (sender, callees) = std::sync::mpsc::channel();
    let session = bank.get_session();
    session.set_observer(std::sync::Arc::new(move |call| _ = sender.send(call.node)));
    session.get_round().await.unwrap();
    sleep_until((round.deadline - Duration::from_millis(800)).into()).await;
    let preferred = cluster.get_endpoint(callees.try_iter().last().unwrap());
    link.state.lock().round_trip = Duration::from_secs(3_600);
    link.state
        .lock()
        .blocked_addresses
        .insert(preferred.address);
    let send = session.send_header(&submission, SendOptions::default());
    run_with_timeout("the header", send).await.unwrap();
}

/// With a `silence_timeout` of 1 s, this bank would get `body_missing`.
#[tokio::test]
async fn silent_bank_is_awaited_by_default() {
    let mut setup = Setup::new(3, 3);
    setup.settings.min_upload_rate = 10_000;
    setup.dimension = 100_000;
    let cluster = Cluster::start(setup).await;
    let round = cluster.open_round().await;
    let link = BankLink::start().await;
    let bank = link.open_bank(&cluster, 1);
    let training_round = bank.await_next_round().await.unwrap();
    let prepared = bank
        .prepare(&training_round, vec![1_i16; 100_000])
        .await
        .unwrap();
    let submission = prepared.load_submission().await.unwrap();
    let send = bank
        .get_session()
        .send_header(&submission, SendOptions::default());
    run_with_timeout("the header", send).await.unwrap();
    link.schedule_outage(submission.body.len() / 2);
    let end_outage = async {
        link.wait_for_outage().await;
        cluster.release_clock();
        round.wait_for_phase(Phase::Closed).await;
        sleep(Duration::from_secs(6)).await;
        link.end_outage();
    };
    let (outcome, ()) = tokio::join!(
        run_with_timeout("a receipt", bank.send(&prepared)),
        end_outage
    );
    outcome.unwrap();
}
