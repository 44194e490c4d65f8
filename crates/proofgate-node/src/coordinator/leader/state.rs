//! The leader's state, and the components that it uses.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::{Arc, Weak},
};

use parking_lot::{Mutex, MutexGuard, RwLock};
use proofgate_core::{
    CoordinatorId, Principal, SubmissionId, TaskId,
    clone_detector::CloneDetector,
    closing::RoundWait,
    state::{Attempt, AttemptStatus, Command, Round, RoundCommand},
    timeouts::RETRY_DELAY,
};
use proofgate_transport::Status;
use tokio::{sync::watch, time::sleep};

use super::{lease_state::Verification, pool::Pool};
use crate::{
    coordinator::{
        attestations::Attestor, finalizer::AuditFailures, folds::FoldRunner,
        header_queue::HeaderQueue, signing::LocalSigner,
    },
    ingest::Ingest,
    leader_connection::LeaderConnection,
    node::{Node, to_retry},
    raft::{AppliedState, Replica},
};

/// The components of this coordinator that the leader of one task uses.
pub struct LocalCoordinator {
    pub id: CoordinatorId,
    pub node: Arc<Node>,
    pub replica: Arc<Replica>,
    pub applied: Arc<AppliedState>,
    pub leader_connection: Arc<LeaderConnection>,
    pub signer: LocalSigner,
    pub(in crate::coordinator) folds: Arc<FoldRunner>,
    pub attestor: Arc<Attestor>,
    pub headers: Arc<HeaderQueue>,
    pub ingest: Arc<Ingest>,
    pub audit_failures: watch::Receiver<AuditFailures>,
}

/// Starts a [`Leader`] whenever this coordinator is elected.
pub struct Leadership {
    pub(super) coordinator: Arc<LocalCoordinator>,
    /// Set while this coordinator leads.
    pub(super) leader: RwLock<Option<Arc<Leader>>>,
    pub(super) clones: Mutex<CloneDetector>,
    /// The components of the further tasks that have started.
    pub(super) tasks: watch::Sender<Vec<Arc<LocalCoordinator>>>,
}

impl Leadership {
    pub fn new(coordinator: Arc<LocalCoordinator>) -> Arc<Self> {
        Arc::new(Self {
            coordinator,
            tasks: watch::Sender::default(),
            leader: RwLock::default(),
            clones: Mutex::default(),
        })
    }

    /// Leads the further task of `coordinator` too, in this term and in later ones.
    pub fn add_task(&self, coordinator: Arc<LocalCoordinator>) {
        self.tasks.send_modify(|tasks| tasks.push(coordinator));
    }

    /// Returns the leader's state if this coordinator leads and is not cut off.
    pub(super) fn get_leader(&self) -> Result<Arc<Leader>, Status> {
        let leader = self
            .leader
            .read()
            .clone()
            .filter(|_| self.coordinator.replica.has_quorum());
        leader.ok_or_else(|| {
            to_retry(format!(
                "coordinator {} is not the leader",
                self.coordinator.id
            ))
        })
    }
}

/// The state of one task in one term.
pub(super) struct Leader {
    pub(super) coordinator: Arc<LocalCoordinator>,
    /// All tasks share the pool.
    pub(super) pool: Arc<Mutex<Pool>>,
    /// The leaders of all tasks in this term, this one included.
    pub(super) leaders: Arc<RwLock<BTreeMap<TaskId, Weak<Leader>>>>,
    /// What the closed round waits for.
    pub(super) waits: Mutex<Vec<RoundWait>>,
    /// The holders from which the folds of the current round cannot read bodies.
    pub(super) failed_sources: Mutex<BTreeSet<Principal>>,
    pub(super) verification: Verification,
}

impl Leader {
    pub(super) fn get_task_id(&self) -> TaskId {
        self.coordinator.node.consortium.get_task_id()
    }

    /// Locks the pool, and brings its clock up to date.
    pub(super) fn lock_pool(&self) -> MutexGuard<'_, Pool> {
        let replica = &self.coordinator.replica;
        let (voters, has_quorum) = (replica.list_voters(), replica.has_quorum());
        let mut pool = self.pool.lock();
        pool.advance_clock(voters.into_values(), has_quorum);
        pool
    }

    pub(super) fn list_leaders(&self) -> Vec<Arc<Self>> {
        self.leaders
            .read()
            .values()
            .filter_map(Weak::upgrade)
            .collect()
    }

    pub(super) fn get_task_leader(&self, task: TaskId) -> Result<Arc<Self>, Status> {
        (self.leaders.read().get(&task).and_then(Weak::upgrade))
            .ok_or_else(|| to_retry(format!("the leader has no task {task:.8} yet")))
    }

    /// Lists the holders from which the folds or the verifiers of this task cannot read bodies.
    pub(super) fn list_unreadable_holders(&self) -> BTreeSet<Principal> {
        let now = self.verification.started_at.elapsed();
        let unverified = self
            .verification
            .queue
            .lock()
            .1
            .list_unreadable_holders(now);
        &unverified | &self.failed_sources.lock()
    }

    /// Returns the attempt with `id` if it needs verdicts: it is pending, and does not wait for a fold.
    pub(super) fn find_unverified<'a>(
        &self,
        round: &'a Round,
        id: SubmissionId,
    ) -> Option<&'a Attempt> {
        let is_queued = self.coordinator.applied.acceptances.lock().contains(id);
        (round.ledger.find_attempt(id))
            .filter(|it| it.status == AttemptStatus::Pending && !is_queued)
    }

    /// Queues for verifiers those of `submissions` that their entry has left without a decision, after a revocation.
    pub(super) fn requeue_unverified(&self, round: &Round, submissions: &[SubmissionId]) {
        let (number, queue) = &mut *self.verification.queue.lock();
        (submissions.iter())
            .filter(|&&id| {
                *number == round.get_number() && self.find_unverified(round, id).is_some()
            })
            .for_each(|&id| queue.push(id));
        if queue.count_jobs() > 0 {
            self.verification.work_added.notify_waiters();
        }
    }

    /// Commits `command` of round `number`, and retries until it has or the round has ended.
    pub(super) async fn commit_persistently(&self, number: u64, command: RoundCommand) {
        let coordinator = &self.coordinator;
        let commit = || {
            let commands = vec![Command::Round(number, command.clone())];
            coordinator.replica.queue_as_leader(commands)
        };
        let is_in_progress = || coordinator.applied.inspect_round(number, |_| ()).is_some();
        while commit().await.is_err() && is_in_progress() {
            sleep(RETRY_DELAY).await;
        }
    }
}
