//! The leader's queue of submissions that still need verdicts.

use std::{sync::Arc, time::Duration};

use parking_lot::Mutex;
use proofgate_core::{
    MIN_VERDICT_SITES, Principal, Role, SubmissionId,
    decision::{Agreement, CrashQuorum, LeaseQueue},
};
use tokio::{
    sync::{Notify, mpsc},
    time::Instant,
};

use crate::recent_event::RecentEvent;

/// After a disagreement or a stall, fallback verifiers run for this long, in case the pool cannot settle it.
const DISPUTE_WINDOW: Duration = Duration::from_secs(60);
/// The queue has stalled if it has jobs and none has ended for this long.
const QUEUE_STALL_TIMEOUT: Duration = Duration::from_secs(3);

pub(super) struct Verification {
    pub(super) started_at: Instant,
    /// The queue, with its round.
    pub(super) queue: Mutex<(u64, LeaseQueue)>,
    /// All tasks share it, since one poll of a verifier covers them all.
    pub(super) work_added: Arc<Notify>,
    /// Holds one agreement per pending submission at most, as the queue does.
    pub(super) agreements: mpsc::UnboundedSender<(u64, Agreement)>,
    pub(super) last_dispute: RecentEvent,
    /// The queue's count of ended jobs, and when that last changed or the queue was empty.
    progress: Mutex<(u64, Instant)>,
}

/// Creates the queue of a round whose committee has this `majority`.
pub(super) fn create_queue(verdict_site_count: usize, majority: usize) -> LeaseQueue {
    let crash_quorum = CrashQuorum {
        role: Role::Coordinator,
        site_count: majority,
    };
    LeaseQueue::new(verdict_site_count, crash_quorum)
}

impl Verification {
    pub fn new(work_added: Arc<Notify>) -> (Self, mpsc::UnboundedReceiver<(u64, Agreement)>) {
        let (agreements, receiver) = mpsc::unbounded_channel();
        let queue = Mutex::new((0, create_queue(MIN_VERDICT_SITES, MIN_VERDICT_SITES)));
        (
            Self {
                started_at: Instant::now(),
                queue,
                work_added,
                agreements,
                last_dispute: RecentEvent::default(),
                progress: Mutex::new((0, Instant::now())),
            },
            receiver,
        )
    }

    /// Lists the pending submissions whose lease has expired, each with its verifier.
    pub fn list_expired_leases(&self) -> Vec<(SubmissionId, Principal)> {
        self.queue
            .lock()
            .1
            .list_expired_leases(self.started_at.elapsed())
    }

    /// Returns whether the verifiers have recently disagreed, or sent heartbeats but no verdicts.
    pub fn needs_further_verifiers(&self) -> bool {
        let (_, queue) = &*self.queue.lock();
        let (mut progress, ended_count) = (self.progress.lock(), queue.count_ended_jobs());
        if queue.count_jobs() == 0 || progress.0 != ended_count {
            *progress = (ended_count, Instant::now());
        } else if progress.1.elapsed() >= QUEUE_STALL_TIMEOUT {
            self.last_dispute.record_occurrence();
        }
        self.last_dispute.is_within(DISPUTE_WINDOW)
    }
}
