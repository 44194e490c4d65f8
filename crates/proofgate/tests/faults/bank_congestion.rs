//! The link between a bank and all nodes is congested, so that each connection pauses or breaks regularly.

use std::time::Duration;

use crate::support::{BankLink, Cluster, Setup, run_with_timeout};

/// The timeouts of 1, 2 and 4 s may each cost the whole body. The limit allows as much again for a busy machine.
const MAX_BODY_COUNT: usize = 8;

#[tokio::test]
async fn upload_outlasts_a_long_pause_in_each_block() {
    let mut setup = Setup::new(3, 3);
    (setup.dimension, setup.settings.duration) = (100_000, Duration::from_secs(600));
    let cluster = Cluster::start(setup).await;
    cluster.open_round().await;
    let link = BankLink::start().await;
    let bank = link.open_bank(&cluster, 1);
    let round = bank.await_next_round().await.unwrap();
    let prepared = bank.prepare(&round, vec![1_i16; 100_000]).await.unwrap();
    link.state.lock().periodic_pause = Some((Duration::from_secs(5), 200_000));
    let send = run_with_timeout("a receipt", bank.send(&prepared));
    send.await.unwrap();
    let body_length = prepared.load_submission().await.unwrap().body.len();
    let sent_bytes = link.state.lock().sent_bytes;
    assert!(
        sent_bytes < MAX_BODY_COUNT * body_length,
        "{sent_bytes} bytes were sent for a body of {body_length}"
    );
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
