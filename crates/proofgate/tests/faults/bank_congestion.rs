//! The link between a bank and all nodes is congested, so that each connection pauses or breaks regularly.

use std::time::Duration;

use proofgate_core::Role;

use crate::support::{BankLink, Cluster, Setup, run_with_timeout, wait_for};

/// The handshakes and requests of a submission fit into this.
const MAX_REQUEST_BYTES: usize = 60_000;

define_tests! {
    upload_stays_at_its_node_while_the_link_pauses: upload_with_pauses(200_000, 3, 350_000);
    upload_completes_although_each_block_has_a_long_pause: upload_with_pauses(100_000, 5, 200_000);
}

/// Each connection pauses for `pause_seconds` after every `period_bytes`. The round is long enough for that rate.
async fn upload_with_pauses(dimension: usize, pause_seconds: u64, period_bytes: usize) {
    let mut setup = Setup::new(3, 3);
    (setup.dimension, setup.settings.duration) = (dimension as _, Duration::from_secs(600));
    let cluster = Cluster::start(setup).await;
    cluster.open_round().await;
    let link = BankLink::start().await;
    let bank = link.open_bank(&cluster, 1);
    let round = bank.await_next_round().await.unwrap();
    let prepared = bank.prepare(&round, vec![1_i16; dimension]).await.unwrap();
    wait_for("a placement on ingest nodes", async || {
        let targets = bank.get_session().get_round().await.unwrap().upload_targets;
        (targets.into_iter().next()).filter(|it| it.principal.role == Role::Ingest)
    })
    .await;
    {
        let mut state = link.state.lock();
        state.bytes_by_address.clear();
        (state.is_slow, state.round_trip) = (true, Duration::from_millis(100));
        state.periodic_pause = Some((Duration::from_secs(pause_seconds), period_bytes));
    }
    let send = run_with_timeout("a receipt", bank.send(&prepared));
    send.await.unwrap();
    let byte_counts = link.state.lock().bytes_by_address.clone();
    let receivers = byte_counts.values().filter(|&&it| it > MAX_REQUEST_BYTES);
    assert_eq!(receivers.count(), 1, "{byte_counts:?}");
    let body_length = prepared.load_submission().await.unwrap().body.len();
    let total_bytes: usize = byte_counts.values().sum();
    assert!(total_bytes < 5 * body_length, "{byte_counts:?}");
    cluster.assert_no_exits();
}

/// No connection carries a block, or even the eager bytes.
#[tokio::test]
async fn upload_completes_on_connections_that_each_carry_a_third_of_a_block() {
    let mut setup = Setup::new(3, 3);
    (setup.dimension, setup.settings.duration) = (200_000, Duration::from_secs(600));
    let cluster = Cluster::start(setup).await;
    cluster.open_round().await;
    let link = BankLink::start().await;
    let bank = link.open_bank(&cluster, 1);
    let round = bank.await_next_round().await.unwrap();
    let prepared = bank.prepare(&round, vec![1_i16; 200_000]).await.unwrap();
    link.state.lock().max_connection_bytes = Some(80_000);
    let send = run_with_timeout("a receipt", bank.send(&prepared));
    send.await.unwrap();
    cluster.assert_no_exits();
}
