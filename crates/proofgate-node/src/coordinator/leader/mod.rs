//! What only the leader does: keep round time, lease undecided submissions and seal. All of
//! its state is soft, and a new leader rebuilds it from the log and from heartbeats.

mod claims;
mod endorsements;
mod handover;
mod pool;
mod sealing;
mod ticker;
mod verification;

use std::sync::Arc;

use parking_lot::Mutex;
use proofgate_core::{
    closing::RoundWait,
    state::{Command, RoundCommand},
};
use proofgate_transport::{Peer, Router, Status};
use tokio::time::sleep;

use self::{pool::Pool, verification::Verification};
use super::{Coordinator, RETRY_DELAY};
use crate::{
    failpoint,
    ingest::log_batches,
    node::{Tasks, to_retry},
    rpc::{Heartbeat, HeartbeatResponse, ProposeBatches},
};

pub(super) struct Leader {
    coordinator: Arc<Coordinator>,
    pool: Mutex<Pool>,
    /// What the closed round waits for.
    waits: Mutex<Vec<RoundWait>>,
    verification: Verification,
}

pub(super) fn add_routes(router: Router, coordinator: &Arc<Coordinator>) -> Router {
    router
        .route(coordinator, handle_heartbeat)
        .route(coordinator, handle_batches)
        .route(coordinator, verification::handle_lease)
        .route(coordinator, verification::handle_verdicts)
}

impl Coordinator {
    pub(super) async fn lead_when_elected(self: Arc<Self>) -> anyhow::Result<()> {
        let mut vote = None;
        loop {
            let lead = async {
                if vote.is_some() {
                    self.clone().run_leader().await
                } else {
                    std::future::pending().await
                }
            };
            vote = tokio::select! {
                vote = self.replica.wait_for_leadership(vote) => vote,
                error = lead => return Err(error),
            };
            *self.leader.write() = None;
        }
    }

    async fn run_leader(self: Arc<Self>) -> anyhow::Error {
        while self.replica.catch_up().await.is_err() {
            sleep(RETRY_DELAY).await;
        }
        tracing::info!(term = self.replica.get_leadership().0, "leading");
        let (verification, agreements) = Verification::new();
        let pool = Mutex::new(Pool::from_view(&self.leader_connection.get_state()));
        let leader = Arc::new(Leader {
            coordinator: self.clone(),
            pool,
            waits: Mutex::default(),
            verification,
        });
        let mut tasks = Tasks::default();
        tasks.spawn(leader.clone().drive_rounds());
        tasks.spawn(leader.clone().hand_over_when_slow());
        tasks.spawn(leader.clone().queue_submissions());
        tasks.spawn(leader.clone().decide_agreements(agreements));
        tasks.spawn(endorsements::collect_signatures(self.clone()));
        tasks.spawn(leader.clone().seal_rounds());
        *self.leader.write() = Some(leader);
        tasks.wait_for_failure().await
    }

    /// Returns the leader's state if this coordinator leads and is not cut off.
    fn get_leader(&self) -> Result<Arc<Leader>, Status> {
        let leader = self
            .leader
            .read()
            .clone()
            .filter(|_| self.replica.has_quorum());
        leader.ok_or_else(|| to_retry(format!("coordinator {} is not the leader", self.id)))
    }
}

impl Leader {
    /// Commits `command` of round `number`, and retries until it has or the round has ended.
    async fn commit_persistently(&self, number: u64, command: RoundCommand) {
        let coordinator = &self.coordinator;
        let commit = || {
            let commands = vec![Command::Round(number, command.clone())];
            coordinator.replica.commit_as_leader(commands)
        };
        let is_in_progress = || coordinator.applied.inspect_round(number, |_| ()).is_some();
        while commit().await.is_err() && is_in_progress() {
            sleep(RETRY_DELAY).await;
        }
    }
}

async fn handle_heartbeat(
    coordinator: Arc<Coordinator>,
    peer: Peer,
    heartbeat: Heartbeat,
) -> Result<HeartbeatResponse, Status> {
    let leader = coordinator.get_leader()?;
    let known_version = heartbeat.exclusions_version;
    leader
        .pool
        .lock()
        .record_heartbeat(peer.principal, heartbeat);
    let mut view = leader.build_view();
    if view.is_quiet {
        leader.pool.lock().expect_quiet_interval(peer.principal);
    } else if peer.principal != coordinator.node.principal {
        coordinator.leader_connection.end_quiet_interval();
    }
    if failpoint::trigger("false_view") {
        view.certified_count = u64::MAX;
        if let Some(announcement) = &mut view.announcement {
            Arc::make_mut(announcement).statement.bank_count += 1;
        }
    }
    let state = coordinator.applied.read();
    // Only operator actions and committee changes alter the exclusions.
    let version =
        1 + state.operations.len() as u64 + u64::from(state.committees.get_latest().version);
    Ok(HeartbeatResponse {
        view,
        exclusions: (version > known_version).then(|| (version, state.roster.exclusions.clone())),
    })
}

async fn handle_batches(
    coordinator: Arc<Coordinator>,
    peer: Peer,
    request: ProposeBatches,
) -> Result<u64, Status> {
    coordinator.get_leader()?;
    log_batches(&coordinator.replica, peer.principal, request).await
}
