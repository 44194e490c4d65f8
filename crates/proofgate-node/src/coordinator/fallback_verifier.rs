//! Makes the coordinator a verifier while the pool is short. A child process reads the proofs, so one
//! that crashes or takes over that process gets neither the coordinator nor its keys.

use std::{
    convert::Infallible,
    sync::{Arc, LazyLock},
    time::Duration,
};

use tokio::time::{sleep, timeout};

use crate::{
    leader_connection::LeaderConnection,
    node::Node,
    verifier::{BINARY, Verifier, run_with_child},
};

/// The fallback verifier stops once the pool has been complete for this long.
const STOP_DELAY: Duration = Duration::from_secs(5);
const RESTART_DELAY: Duration = Duration::from_millis(200);

pub(super) async fn supervise_fallback_verifier(
    node: Arc<Node>,
    leader_connection: Arc<LeaderConnection>,
) -> Infallible {
    LazyLock::force(&BINARY);
    let mut states = leader_connection.subscribe();
    loop {
        _ = states.wait_for(|state| state.view.needs_stand_ins).await;
        let is_unneeded = async {
            loop {
                _ = states.wait_for(|state| !state.view.needs_stand_ins).await;
                let is_needed = states.wait_for(|state| state.view.needs_stand_ins);
                if timeout(STOP_DELAY, is_needed).await.is_err() {
                    return;
                }
            }
        };
        tracing::info!("starting the fallback verifier");
        tokio::select! {
            () = is_unneeded => {}
            Err(cause) = run_with_child(&node, &leader_connection, Verifier::serve_proofs) => {
                let message = format!("the fallback verifier ended: {cause}");
                node.monitor.raise_alarm("stand_in_exited", message);
            }
        }
        sleep(RESTART_DELAY).await;
    }
}
