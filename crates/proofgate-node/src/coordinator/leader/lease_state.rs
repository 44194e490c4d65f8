//! The leader's queue of submissions that still need verdicts.

use std::time::Duration;

use parking_lot::Mutex;
use proofgate_core::{
    SubmissionId,
    decision::{Agreement, LeaseQueue},
    state::{AttemptStatus, Round},
};
use tokio::{
    sync::{Notify, mpsc},
    time::Instant,
};

use crate::recent_event::RecentEvent;

/// After a disagreement, fallback verifiers run for this long, in case the pool cannot settle it.
const DISPUTE_WINDOW: Duration = Duration::from_secs(60);

pub(super) struct Verification {
    pub(super) started_at: Instant,
    /// The queue, with its round.
    pub(super) queue: Mutex<(u64, LeaseQueue)>,
    pub(super) work_added: Notify,
    /// Holds one agreement per pending submission at most, as the queue does.
    pub(super) agreements: mpsc::UnboundedSender<(u64, Agreement)>,
    pub(super) last_dispute: RecentEvent,
}

impl Verification {
    pub fn new() -> (Self, mpsc::UnboundedReceiver<(u64, Agreement)>) {
        let (agreements, receiver) = mpsc::unbounded_channel();
        let queue = Mutex::new((0, LeaseQueue::new(proofgate_core::MIN_VERDICT_SITES)));
        (
            Self {
                started_at: Instant::now(),
                queue,
                work_added: Notify::new(),
                agreements,
                last_dispute: RecentEvent::default(),
            },
            receiver,
        )
    }

    /// Queues those of `submissions` that their decision has left pending, after a revocation.
    pub fn requeue_pending(&self, round: &Round, submissions: &[SubmissionId]) {
        let (number, queue) = &mut *self.queue.lock();
        let attempts = submissions
            .iter()
            .filter_map(|&id| round.ledger.find_attempt(id));
        attempts
            .filter(|attempt| {
                attempt.status == AttemptStatus::Pending && *number == round.get_number()
            })
            .for_each(|attempt| queue.push(attempt.id));
        self.work_added.notify_waiters();
    }

    pub fn has_unsettled_dispute(&self) -> bool {
        self.last_dispute.is_within(DISPUTE_WINDOW)
    }
}
