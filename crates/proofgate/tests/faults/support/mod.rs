//! A cluster with failpoints, and rounds whose results are checked exactly.

mod bank_link;
mod buffering_proxy;
mod cluster;
mod failpoints;
mod round;

use std::time::Duration;

pub use bank_link::BankLink;
pub use buffering_proxy::BufferingProxy;
pub use cluster::{Cluster, Setup};
pub use failpoints::ANY_NODE;
pub use round::{CHEATER, HONEST_BANKS, Proven, Round, choose_coordinator};
use tokio::time::{sleep, timeout};

/// Only a failing test reaches this timeout.
const TIMEOUT: Duration = Duration::from_secs(120);
const POLL_INTERVAL: Duration = Duration::from_millis(20);

/// Returns the output of `future`, or panics with `description`.
pub async fn run_with_timeout<T>(description: &str, future: impl Future<Output = T>) -> T {
    let output = timeout(TIMEOUT, Box::pin(future)).await;
    output.unwrap_or_else(|_| panic!("timed out waiting for {description}"))
}

/// Polls `find` until it returns a value.
pub async fn wait_for<T>(description: &str, mut find: impl AsyncFnMut() -> Option<T>) -> T {
    run_with_timeout(description, async {
        loop {
            match find().await {
                Some(value) => return value,
                None => sleep(POLL_INTERVAL).await,
            }
        }
    })
    .await
}

/// Polls `condition` until it holds.
pub async fn wait_until(description: &str, mut condition: impl AsyncFnMut() -> bool) {
    wait_for(description, async || condition().await.then_some(())).await;
}

/// Asserts that `future` is still pending after several election timeouts.
pub async fn assert_stalls<T: std::fmt::Debug>(description: &str, future: impl Future<Output = T>) {
    if let Ok(output) = timeout(Duration::from_secs(4), Box::pin(future)).await {
        panic!("expected {description} to stall, but it returned {output:?}");
    }
}
