//! What only the leader does: keep round time, lease undecided submissions and seal. All of
//! its state is soft, and a new leader rebuilds it from the log and from heartbeats.

mod claims;
mod endorsements;
mod handover;
mod heartbeats;
mod lease_state;
mod newcomer;
mod pool;
mod sealing;
mod state;
mod ticker;
mod verification;
mod view;

use std::sync::Arc;

use parking_lot::Mutex;
use proofgate_core::timeouts::RETRY_DELAY;
use proofgate_transport::{Peer, Router, Status};
use tokio::time::sleep;

pub use self::state::{Leadership, LocalCoordinator};
use self::{lease_state::Verification, pool::Pool, state::Leader};
use crate::{ingest::log_batches, node::Tasks, rpc::ProposeBatches};

impl Leadership {
    pub fn add_routes(self: &Arc<Self>, router: Router) -> Router {
        router
            .route(self, heartbeats::handle_heartbeat)
            .route(self, handle_batches)
            .route(self, verification::handle_lease)
            .route(self, verification::handle_verdicts)
    }

    pub async fn lead_when_elected(self: Arc<Self>) -> anyhow::Result<()> {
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
                vote = self.coordinator.replica.wait_for_leadership(vote) => vote,
                error = lead => return Err(error),
            };
            *self.leader.write() = None;
        }
    }

    async fn run_leader(self: Arc<Self>) -> anyhow::Error {
        while self.coordinator.replica.catch_up().await.is_err() {
            sleep(RETRY_DELAY).await;
        }
        tracing::info!(
            term = self.coordinator.replica.get_leadership().0,
            "leading"
        );
        let pool = Pool::from_view(&self.coordinator.leader_connection.get_state());
        let (pool, leaders, work_added) =
            (Arc::new(Mutex::new(pool)), Arc::default(), Arc::default());
        let start_leader = |coordinator: &Arc<LocalCoordinator>, tasks: &mut Tasks| {
            let (verification, agreements) = Verification::new(Arc::clone(&work_added));
            let leader = Arc::new(Leader {
                coordinator: coordinator.clone(),
                pool: pool.clone(),
                leaders: Arc::clone(&leaders),
                waits: Mutex::default(),
                failed_sources: Mutex::default(),
                verification,
            });
            (leader.leaders.write()).insert(leader.get_task_id(), Arc::downgrade(&leader));
            tasks.spawn(leader.clone().drive_rounds());
            tasks.spawn(leader.clone().queue_submissions());
            tasks.spawn(leader.clone().decide_agreements(agreements));
            tasks.spawn(endorsements::collect_signatures(coordinator.clone()));
            tasks.spawn(leader.clone().seal_rounds());
            leader
        };
        let mut tasks = Tasks::default();
        let leader = start_leader(&self.coordinator, &mut tasks);
        tasks.spawn(leader.clone().hand_over_when_slow());
        tasks.spawn(newcomer::watch_newcomer(self.coordinator.clone()));
        *self.leader.write() = Some(leader);
        let (mut further_tasks, mut started_count) = (self.tasks.subscribe(), 0);
        loop {
            let added = Vec::from_iter(
                further_tasks
                    .borrow_and_update()
                    .iter()
                    .skip(started_count)
                    .cloned(),
            );
            started_count += added.len();
            added
                .iter()
                .for_each(|coordinator| drop(start_leader(coordinator, &mut tasks)));
            tokio::select! {
                error = tasks.wait_for_failure() => return error,
                _ = further_tasks.changed() => {}
            }
        }
    }
}

async fn handle_batches(
    leadership: Arc<Leadership>,
    peer: Peer,
    request: ProposeBatches,
) -> Result<u64, Status> {
    leadership.get_leader()?;
    log_batches(&leadership.coordinator.replica, peer.principal, request).await
}
