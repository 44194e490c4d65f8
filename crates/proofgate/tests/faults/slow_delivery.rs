//! Banks whose downloads of the model take a large part of the round.

use std::time::{Duration, Instant};

use futures::future::try_join_all;
use proofgate_core::BankId;

use crate::support::{ANY_NODE, Cluster, Setup, run_with_timeout, wait_until};

#[tokio::test]
async fn slow_delivery_extends_the_deadline_and_its_banks_learn_that() {
    const DURATION: Duration = Duration::from_secs(6);
    let mut setup = Setup::new(3, 3);
    (setup.dimension, setup.settings.duration) = (100_000, DURATION);
    let cluster = Cluster::start(setup).await;
    cluster.open_round().await;
    cluster.arm_failpoint(ANY_NODE, "bank_download", "fail");
    let banks = Vec::from_iter((1..=10).map(|id| cluster.nodes.open_bank(BankId(id)).unwrap()));
    let join = try_join_all(banks.iter().map(|bank| bank.await_next_round()));
    let end_downloads_late = async {
        cluster.wait_for_failpoint(ANY_NODE, "bank_download").await;
        let released_at = Instant::now();
        cluster.release_clock();
        wait_until("an extension for the delivery", async || {
            let status = cluster.operator.get_status().await.unwrap();
            (status.alarms.iter()).any(|it| it.message.contains("the delivery of the model"))
                && (status.rounds.iter()).any(|it| it.extension_ms >= 3_000)
        })
        .await;
        cluster.hold_clock();
        cluster.disarm_failpoint(ANY_NODE, "bank_download");
        released_at
    };
    let (rounds, released_at) =
        tokio::join!(run_with_timeout("the model", join), end_downloads_late);
    let latest_deadline = rounds.unwrap().iter().map(|round| round.deadline).max();
    assert!(latest_deadline > Some(released_at + DURATION * 5 / 4));
    cluster.assert_no_exits();
}
