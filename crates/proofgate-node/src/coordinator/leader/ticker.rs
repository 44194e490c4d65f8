//! Turns the leader's monotonic clock into ticks, and closes the round.

use std::{convert::Infallible, sync::Arc, time::Duration};

use futures::future::join_all;
use proofgate_core::state::{ClusterState, Command, Disturbance, Phase, RoundCommand, Tick};
use tokio::time::{Instant, sleep, sleep_until, timeout};

use super::{Leader, RETRY_DELAY};
use crate::{failpoint, rpc::FlushHeaders};

const TICK_INTERVAL: Duration = Duration::from_millis(200);
const FLUSH_TIMEOUT: Duration = Duration::from_millis(350);

impl Leader {
    pub(super) async fn keep_time(self: Arc<Self>) -> Infallible {
        let applied = &self.coordinator.applied;
        let find_running = |state: &ClusterState| {
            state
                .round
                .as_ref()
                .filter(|round| round.is_deciding() && round.is_endorsed(&round.announcement))
                .map(|round| round.get_number())
        };
        loop {
            let number = applied.wait_for(find_running).await;
            tokio::select! {
                never = self.tick_round(number) => match never {},
                () = applied.wait_for(|state| (find_running(state) != Some(number)).then_some(())) => {}
            }
        }
    }

    async fn tick_round(&self, number: u64) -> Infallible {
        let coordinator = &self.coordinator;
        let mut last_tick = Instant::now();
        loop {
            failpoint::wait_while_armed("tick").await;
            let remaining_ms = coordinator
                .applied
                .inspect_round(number, |round| {
                    (round.phase == Phase::Open).then(|| round.clock.get_remaining_ms())
                })
                .flatten();
            let remaining = remaining_ms.map_or(TICK_INTERVAL, Duration::from_millis);
            sleep_until(last_tick + remaining.min(TICK_INTERVAL)).await;
            let elapsed_ms = last_tick.elapsed().as_millis() as u64;
            last_tick += Duration::from_millis(elapsed_ms);
            let is_deadline = remaining_ms.is_some_and(|remaining_ms| elapsed_ms >= remaining_ms);
            let overload = self
                .pool
                .lock()
                .is_any_overloaded()
                .then_some(Disturbance::Overload);
            let disturbance = if is_deadline && overload.is_none() {
                self.flush_headers().await
            } else {
                overload
            };
            if let Some((disturbance, remaining_ms)) = disturbance.zip(remaining_ms) {
                tracing::debug!(
                    round = number,
                    remaining_ms,
                    ?disturbance,
                    "the tick may extend the round"
                );
            }
            let tick = RoundCommand::Tick(Tick {
                elapsed_ms,
                disturbance,
                uploads: self.get_upload_condition(),
            });
            if is_deadline {
                failpoint::trigger("deadline");
            }
            // If the tick extends the round, the deadline that follows it is ignored.
            let commands = [tick]
                .into_iter()
                .chain(is_deadline.then_some(RoundCommand::Deadline))
                .map(|command| Command::Round(number, command))
                .collect();
            if coordinator
                .replica
                .commit_as_leader(commands)
                .await
                .is_err()
            {
                sleep(RETRY_DELAY).await;
            }
        }
    }

    /// Has every coordinator log the headers that it holds, and returns what may have kept others out.
    async fn flush_headers(&self) -> Option<Disturbance> {
        let coordinator = &self.coordinator;
        let (peers, view) = (coordinator.list_peers(), self.build_view());
        let remote = peers.iter().map(async |peer| {
            view.find_live_ingest(peer.principal)?;
            coordinator
                .node
                .client
                .call(peer, FlushHeaders, FLUSH_TIMEOUT)
                .await
                .ok()
        });
        let (local, remote) = tokio::join!(
            timeout(FLUSH_TIMEOUT, coordinator.intake.flush_headers()),
            join_all(remote)
        );
        if local != Ok(false) || remote.contains(&Some(true)) {
            Some(Disturbance::Overload)
        } else {
            remote
                .contains(&None)
                .then_some(Disturbance::UnreachableCoordinator)
        }
    }
}
