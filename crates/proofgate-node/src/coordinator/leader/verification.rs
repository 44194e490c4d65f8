//! Leases pending submissions to verifiers, and collects their verdicts.

use std::{cell::RefCell, convert::Infallible, sync::Arc, time::Duration};

use parking_lot::Mutex;
use proofgate_core::{
    Body, Principal, Statement, SubmissionId,
    decision::{Agreement, Evidence, LeaseQueue, LeaseRequest, VerifierId},
    state::{AttemptStatus, ClusterState, Phase, Round},
    timeouts::compute_lease_interval,
};
use proofgate_transport::{Peer, Status};
use tokio::{
    sync::{Notify, mpsc},
    time::{Instant, sleep, timeout},
};

use super::{Coordinator, Leader};
use crate::{
    evidence::to_rejection,
    recent_event::RecentEvent,
    rpc::{Lease, LeaseWork, LeasedSubmission, ReportVerdicts},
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
                *queue = (
                    number,
                    LeaseQueue::new(round.settings.get_verdict_site_count()),
                );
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

    /// Returns the time for which `node` gets no lease. After the deadline, nothing is delayed.
    fn get_lease_delay(&self, node: Principal) -> Duration {
        let state = self.coordinator.applied.read();
        let open = (state.round.as_ref()).filter(|round| round.phase == Phase::Open);
        let dimension = open.and(state.model).map_or(0, |(_, dimension)| dimension);
        let (interval, now) = (
            compute_lease_interval(dimension as usize),
            self.verification.started_at.elapsed(),
        );
        self.verification
            .queue
            .lock()
            .1
            .get_lease_delay(node, interval, now)
    }

    fn lease_submissions(&self, verifier: VerifierId) -> Option<Lease> {
        let (coordinator, now) = (&self.coordinator, self.verification.started_at.elapsed());
        let received = coordinator.leader_connection.get_state();
        let state = coordinator.applied.read();
        let (number, queue) = &mut *self.verification.queue.lock();
        for agreement in queue.observe_verifier(verifier, &state.registry, now) {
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
        let request = LeaseRequest {
            node: verifier.node,
            capacity,
            now,
            expiry,
        };
        let find_pending = |id| {
            (round.ledger.find_attempt(id))
                .filter(|attempt| attempt.status == AttemptStatus::Pending)
        };
        let settled = RefCell::new(Vec::new());
        let list_holders = |id| -> Vec<Principal> {
            let Some(attempt) = find_pending(id) else {
                settled.borrow_mut().push(id);
                return Vec::new();
            };
            let holders = received.view.list_live_holders(&attempt.holders);
            holders.map(|holder| holder.endpoint.principal).collect()
        };
        let assignments = queue.lease(request, &state.registry, list_holders);
        let submissions = assignments.iter().filter_map(|assignment| {
            Some(LeasedSubmission {
                header: find_pending(assignment.submission)?.header.clone(),
                source: assignment.source,
                holders: list_holders(assignment.submission),
            })
        });
        let lease = Lease {
            round: *number,
            submissions: submissions.collect(),
            has_backlog: assignments.len() == capacity,
        };
        settled
            .into_inner()
            .into_iter()
            .for_each(|id| queue.remove(id));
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
        let delay = leader.get_lease_delay(peer.principal);
        if !delay.is_zero() && start.elapsed() <= LEASE_WAIT {
            sleep(delay.min(EXPIRY_CHECK_INTERVAL)).await;
            continue;
        }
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
    let registry = coordinator.applied.read().registry.clone();
    let Some((committee, announcement)) =
        coordinator.applied.inspect_round(report.round, |round| {
            (
                round.committee.clone(),
                round.announcement.statement.compute_digest(),
            )
        })
    else {
        return Ok(());
    };
    let evidence = Evidence {
        verdicts: vec![report.verdicts.clone()],
        claim_checks: Vec::new(),
    };
    if let Err(violation) = evidence.verify(&registry, &committee, announcement, |_| false) {
        coordinator.node.monitor.report_violation(node, &violation);
        return Err(to_rejection(&violation));
    }
    let verification = &leader.verification;
    let ((number, queue), now) = (
        &mut *verification.queue.lock(),
        verification.started_at.elapsed(),
    );
    if *number != report.round || report.verdicts.signer != node {
        return Ok(());
    }
    (report.released.into_iter()).for_each(|id| queue.release(node, id, now));
    let recorded = queue.record(&report.verdicts, &report.claims, &registry, now);
    if let Some(&(id, other, other_source)) = recorded.dissents.first() {
        let mut verdicts = report.verdicts.statement.verdicts.iter();
        let source = verdicts
            .find(|verdict| verdict.submission == id)
            .map_or(node, |verdict| verdict.source);
        let message = format!(
            "on bank {} in round {number}, {node} with the copy of {source} disagrees with {other} with the copy of {other_source}",
            id.bank
        );
        coordinator
            .node
            .monitor
            .raise_alarm("verdict_disagreement", message);
        verification.last_dispute.record_occurrence();
        verification.work_added.notify_waiters();
    }
    for agreement in recorded.agreements {
        _ = verification.agreements.send((*number, agreement));
    }
    Ok(())
}
