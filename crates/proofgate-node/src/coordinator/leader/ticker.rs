//! Drives the [`RoundDriver`] of each round: it sleeps, flushes headers and commits as the driver says.

use std::{cell::LazyCell, collections::BTreeSet, convert::Infallible, sync::Arc, time::Duration};

use futures::future::join_all;
use proofgate_core::{
    Principal, Role,
    closing::{
        DriverAction, DriverEvent, FlushReply, RoundAlarm, RoundDriver, RoundWait,
        find_opening_stall,
    },
    state::{ClusterState, Command, Round, RoundCommand},
    timeouts::{RETRY_DELAY, STALL_ALARM_TIMEOUT},
};
use tokio::time::{Instant, sleep, sleep_until, timeout};

use super::Leader;
use crate::{failpoint, rpc::FlushHeaders};

/// A wait goes to every node with every view.
const MAX_LATE_VERIFIER_COUNT: usize = 8;

/// Returns the round whose time is running.
fn find_running_round(state: &ClusterState) -> Option<&Round> {
    let round = state.round.as_ref();
    round.filter(|round| round.is_endorsed(&round.announcement))
}

impl Leader {
    pub(super) async fn drive_rounds(self: Arc<Self>) -> Infallible {
        let applied = &self.coordinator.applied;
        let find_number = |state: &ClusterState| find_running_round(state).map(Round::get_number);
        // The round that was running at the election, and the time of its latest tick.
        let mut inherited = find_running_round(&applied.read()).map(|round| {
            let since_tick_ms = round.clock.get_remaining_ms() - applied.get_remaining_ms(round);
            let last_tick_at = Instant::now() - Duration::from_millis(since_tick_ms);
            (round.get_number(), last_tick_at)
        });
        loop {
            let number = tokio::select! {
                biased;
                number = applied.wait_for(find_number) => number,
                stall = applied.wait_for_constant(find_opening_stall, STALL_ALARM_TIMEOUT) => {
                    let number = applied.read().certificates.len() as u64 + 1;
                    self.raise_round_alarms(number, [stall]);
                    continue;
                }
            };
            let (driver, origin) = match inherited.take() {
                Some((round, last_tick_at)) if round == number => {
                    (RoundDriver::take_over(Duration::ZERO), last_tick_at)
                }
                _ => (RoundDriver::new(Duration::ZERO), Instant::now()),
            };
            tokio::select! {
                () = self.drive_round(number, driver, origin) => {}
                () = applied.wait_for(|state| (find_number(state) != Some(number)).then_some(())) => {}
            }
            self.waits.lock().clear();
        }
    }

    /// Steps `driver`, whose times count from `origin`, until round `number` has ended.
    async fn drive_round(&self, number: u64, mut driver: RoundDriver, origin: Instant) {
        let mut event = DriverEvent::Resumed;
        loop {
            if !matches!(event, DriverEvent::Flushed(_)) {
                failpoint::wait_while_armed("tick").await;
            }
            let health = self.build_health();
            let step = |round: &Round| {
                let queue = self.coordinator.applied.acceptances.lock();
                driver.set_verified(queue.list_pending(round).map(|attempt| attempt.id));
                drop(queue);
                driver.step(round, &health, event, origin.elapsed())
            };
            let Some(action) = self.coordinator.applied.inspect_round(number, step) else {
                return;
            };
            let (mut waits, mut alarms) = (driver.get_waits().to_vec(), driver.take_alarms());
            let stalls = alarms.iter_mut().filter_map(|alarm| match alarm {
                RoundAlarm::Stalled { wait } => Some(wait),
                _ => None,
            });
            self.add_late_verifiers(waits.iter_mut().chain(stalls));
            *self.waits.lock() = waits;
            self.raise_round_alarms(number, alarms);
            event = DriverEvent::Resumed;
            match action {
                DriverAction::SleepUntil(time) => sleep_until(origin + time).await,
                DriverAction::FlushHeaders(targets) => {
                    let flush = |node| self.flush_headers(node, health.timeouts.header_flush);
                    let replies = join_all(targets.into_iter().map(flush)).await;
                    tracing::debug!(round = number, ?replies, "flushed the headers");
                    event = DriverEvent::Flushed(replies);
                }
                DriverAction::Commit(commands) => event = self.commit_once(number, commands).await,
            }
        }
    }

    /// Completes the waits for verdicts. The driver knows neither the verifiers nor their leases.
    fn add_late_verifiers<'a>(&self, waits: impl Iterator<Item = &'a mut RoundWait>) {
        let late = LazyCell::new(|| {
            (
                self.list_down_verifiers(),
                self.verification.list_expired_leases(),
            )
        });
        for wait in waits {
            let RoundWait::Verdict { bank, holders } = wait else {
                continue;
            };
            let (down, leases) = &*late;
            let expired = leases.iter().filter(|(id, _)| id.bank == *bank);
            let verifiers = BTreeSet::from_iter(expired.map(|(_, node)| node).chain(down).copied());
            if !verifiers.is_empty() {
                *wait = RoundWait::LateVerdict {
                    bank: *bank,
                    holders: std::mem::take(holders),
                    verifiers: verifiers
                        .into_iter()
                        .take(MAX_LATE_VERIFIER_COUNT)
                        .collect(),
                };
            }
        }
    }

    /// Lists the verifiers that should run and are silent, also if only an earlier leader has heard from them.
    fn list_down_verifiers(&self) -> Vec<Principal> {
        let view = self.build_view();
        let is_down = |node| view.find_liveness(node) == Some(false);
        let roster = self.coordinator.applied.read().roster.clone();
        let is_due = |node: &Principal| {
            node.role == Role::Verifier
                && !roster.is_revoked(*node)
                && !roster.exclusions.drained_nodes.contains(node)
        };
        let nodes = view.registry.list_nodes().map(|(node, _)| node);
        nodes.filter(is_due).filter(|&node| is_down(node)).collect()
    }

    async fn commit_once(&self, number: u64, commands: Vec<RoundCommand>) -> DriverEvent {
        match commands.last() {
            Some(RoundCommand::Deadline) => _ = failpoint::trigger("deadline"),
            Some(RoundCommand::ExpireBodies(expired)) => tracing::info!(
                round = number,
                body_count = expired.bodies.len(),
                waited_ms = expired.waited_ms,
                waits = ?self.waits.lock(),
                "the missing bodies are no longer awaited"
            ),
            _ => {}
        }
        let commands = commands.into_iter();
        let commands = commands.map(|command| Command::Round(number, command));
        let replica = &self.coordinator.replica;
        if replica.commit_as_leader(commands.collect()).await.is_err() {
            sleep(RETRY_DELAY).await;
            return DriverEvent::CommitFailed;
        }
        DriverEvent::Resumed
    }

    /// Has coordinator `node` log the headers that it holds.
    async fn flush_headers(&self, node: Principal, limit: Duration) -> (Principal, FlushReply) {
        let coordinator = &self.coordinator;
        let peers = coordinator.applied.list_peers(coordinator.node.principal);
        let is_overloaded = match peers.iter().find(|peer| peer.principal == node) {
            Some(peer) => {
                let client = &coordinator.node.client;
                client.call(peer, FlushHeaders, limit).await.ok()
            }
            None => {
                let flush = timeout(limit, coordinator.headers.flush_headers());
                Some(flush.await.unwrap_or(true))
            }
        };
        let reply = match is_overloaded {
            Some(false) => FlushReply::Flushed,
            Some(true) => FlushReply::Overloaded,
            None => FlushReply::Unreachable,
        };
        (node, reply)
    }

    fn raise_round_alarms(&self, number: u64, alarms: impl IntoIterator<Item = RoundAlarm>) {
        for alarm in alarms {
            let monitor = &self.coordinator.node.monitor;
            monitor.raise_alarm(alarm.get_kind(), format!("round {number}: {alarm}"));
        }
    }
}
