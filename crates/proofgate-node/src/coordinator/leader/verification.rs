//! Leases pending submissions to verifiers, and collects their verdicts.

use std::{convert::Infallible, sync::Arc, time::Duration};

use parking_lot::Mutex;
use proofgate_core::{
    Body, Principal,
    decision::{Agreement, LeaseQueue, VerifierId},
    encoding,
    state::{AttemptStatus, ClusterState},
};
use proofgate_transport::{Peer, Status};
use tokio::{
    sync::{Notify, mpsc},
    time::{Instant, timeout},
};

use super::{Coordinator, Leader};
use crate::{
    recent_event::RecentEvent,
    rpc::{Lease, LeaseWork, ReportVerdicts},
    stage::trace_stage,
};

/// A call for a lease returns empty after this long, so that a verifier notices a dead leader.
const LEASE_WAIT: Duration = Duration::from_millis(500);
const EXPIRY_CHECK_INTERVAL: Duration = Duration::from_millis(50);
/// A lease lasts this long, plus the time to process its bodies at `MIN_VERIFY_RATE` bytes per second.
const MIN_LEASE_DURATION: Duration = Duration::from_millis(700);
const MIN_VERIFY_RATE: f64 = 30e6;
const MAX_LEASE_SUBMISSIONS: usize = 64;
const MAX_LEASE_BODY_BYTES: usize = 64 << 20;
/// A verdict stays in memory until its submission is decided. It has under 2 KiB per subset.
const MAX_VERDICT_BYTES: usize = 128 << 10;
/// After a disagreement, stand-ins run for this long, in case the pool cannot settle it.
const DISPUTE_WINDOW: Duration = Duration::from_secs(60);

pub(super) struct Verification {
    started_at: Instant,
    /// The queue, with its round.
    queue: Mutex<(u64, LeaseQueue)>,
    work_added: Notify,
    /// Holds one agreement per pending submission at most, as the queue does.
    agreements: mpsc::UnboundedSender<(u64, Agreement)>,
    last_dispute: RecentEvent,
}

impl Verification {
    pub fn new() -> (Self, mpsc::UnboundedReceiver<(u64, Agreement)>) {
        let (agreements, receiver) = mpsc::unbounded_channel();
        let queue = Mutex::new((0, LeaseQueue::new(1)));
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

    pub fn has_unsettled_dispute(&self) -> bool {
        self.last_dispute.is_within(DISPUTE_WINDOW)
    }
}

impl Leader {
    /// Queues each pending submission when its body is stored.
    pub(super) async fn queue_submissions(self: Arc<Self>) -> Infallible {
        let (mut number, mut cursor, mut revoked_count) = (0, 0, 0);
        let follow_state = |state: &ClusterState| -> Option<Infallible> {
            let (round, revoked) = (
                state.round.as_ref()?,
                &state.roster.exclusions.revoked_principals,
            );
            let stored = round.ledger.get_stored();
            if (round.get_number(), stored.len(), revoked.len()) == (number, cursor, revoked_count)
            {
                return None;
            }
            let mut queue = self.verification.queue.lock();
            if round.get_number() != number {
                (number, cursor) = (round.get_number(), 0);
                *queue = (number, LeaseQueue::new(round.settings.verdict_quorum));
            }
            trace_stage("queued", number, stored[cursor..].iter().map(|id| id.bank));
            let attempts = stored[cursor..]
                .iter()
                .filter_map(|&id| round.ledger.find_attempt(id));
            attempts
                .filter(|attempt| attempt.status == AttemptStatus::Pending)
                .for_each(|attempt| queue.1.push(attempt.id));
            if revoked.len() != revoked_count {
                revoked
                    .iter()
                    .for_each(|&node| queue.1.discard_verdicts(node));
            }
            (cursor, revoked_count) = (stored.len(), revoked.len());
            self.verification.work_added.notify_waiters();
            None
        };
        self.coordinator.applied.wait_for_ledger(follow_state).await
    }

    fn lease_submissions(&self, verifier: VerifierId) -> Option<Lease> {
        let (coordinator, now) = (&self.coordinator, self.verification.started_at.elapsed());
        let link_state = coordinator.link.get_state();
        let state = coordinator.applied.read();
        let (number, queue) = &mut *self.verification.queue.lock();
        for agreement in queue.observe_verifier(verifier) {
            _ = self.verification.agreements.send((*number, agreement));
        }
        let round = state
            .round
            .as_ref()
            .filter(|round| round.get_number() == *number && queue.count_jobs() > 0)?;
        if state
            .roster
            .exclusions
            .drained_nodes
            .contains(&verifier.node)
        {
            return None;
        }
        let body_length = Body::get_length(&round.to_context().parameters);
        let capacity = (MAX_LEASE_BODY_BYTES / body_length).clamp(1, MAX_LEASE_SUBMISSIONS);
        let expiry = now
            + MIN_LEASE_DURATION
            + Duration::from_secs_f64((capacity * body_length) as f64 / MIN_VERIFY_RATE);
        let leased = queue.lease(verifier.node, capacity, now, expiry);
        let mut lease = Lease {
            round: *number,
            submissions: Vec::new(),
            has_backlog: leased.len() == capacity,
        };
        for (id, earlier_lease_count) in leased {
            let Some(attempt) = round
                .ledger
                .find_attempt(id)
                .filter(|attempt| attempt.status == AttemptStatus::Pending)
            else {
                queue.remove(id);
                continue;
            };
            let mut holders: Vec<Principal> = link_state
                .view
                .list_live_holders(&attempt.holders)
                .map(|holder| holder.endpoint.principal)
                .collect();
            match earlier_lease_count.checked_rem(holders.len()) {
                // The verifiers of a submission read different copies, so each projection is computed twice.
                Some(first_holder) => {
                    holders.rotate_left(first_holder);
                    lease.submissions.push((attempt.header.clone(), holders));
                }
                None => queue.release(verifier.node, id, now),
            }
        }
        (!lease.submissions.is_empty()).then_some(lease)
    }
}

pub(super) async fn handle_lease(
    coordinator: Arc<Coordinator>,
    peer: Peer,
    LeaseWork { incarnation }: LeaseWork,
) -> Result<Option<Lease>, Status> {
    let (leader, start) = (coordinator.get_leader()?, Instant::now());
    loop {
        let work_added = leader.verification.work_added.notified();
        let lease = leader.lease_submissions(VerifierId {
            node: peer.principal,
            incarnation,
        });
        if lease.is_some() || start.elapsed() > LEASE_WAIT {
            return Ok(lease);
        }
        _ = timeout(EXPIRY_CHECK_INTERVAL, work_added).await;
    }
}

pub(super) async fn handle_verdicts(
    coordinator: Arc<Coordinator>,
    peer: Peer,
    report: ReportVerdicts,
) -> Result<(), Status> {
    let (leader, node) = (coordinator.get_leader()?, peer.principal);
    if report
        .verdicts
        .iter()
        .any(|verdict| encoding::encode(verdict).len() > MAX_VERDICT_BYTES)
    {
        return Err(Status::out_of_range(format!(
            "a verdict has more than {MAX_VERDICT_BYTES} bytes"
        )));
    }
    let verification = &leader.verification;
    let (number, queue) = &mut *verification.queue.lock();
    if *number != report.round {
        return Ok(());
    }
    report
        .released
        .into_iter()
        .for_each(|id| queue.release(node, id, verification.started_at.elapsed()));
    for verdict in report.verdicts {
        let bank = verdict.get_submission().bank;
        let recorded = queue.record(node, verdict);
        if !recorded.dissenters.is_empty() {
            let dissenters: Vec<_> = recorded
                .dissenters
                .iter()
                .map(ToString::to_string)
                .collect();
            let message = format!(
                "on bank {bank} in round {number}, {node} disagrees with {}",
                dissenters.join(", ")
            );
            coordinator
                .node
                .monitor
                .raise_alarm("verdict_disagreement", message);
            verification.last_dispute.record_occurrence();
            verification.work_added.notify_waiters();
        }
        if let Some(agreement) = recorded.agreement {
            _ = verification.agreements.send((*number, agreement));
        }
    }
    Ok(())
}
