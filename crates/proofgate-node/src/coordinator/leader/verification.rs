//! Leases the stored submissions that their batches have left undecided, and collects the verdicts.

use std::{cell::RefCell, convert::Infallible, sync::Arc, time::Duration};

use proofgate_core::{
    Body, Principal,
    decision::{LeaseRequest, VerifierId},
    state::{ClusterState, Round},
    timeouts::{VERIFIER_POLL_TIMEOUT, count_batch_submissions},
};
use proofgate_transport::{Peer, Status};
use rand::seq::SliceRandom;
use tokio::time::{Instant, sleep, timeout};

use super::{Leader, Leadership, lease_state::create_queue};
use crate::{
    evidence::to_rejection,
    failpoint,
    rpc::{Lease, LeaseWork, LeasedSubmission, ReportVerdicts},
};

const EXPIRY_CHECK_INTERVAL: Duration = Duration::from_millis(50);
/// A lease lasts this long, plus the time to process its bodies at `MIN_VERIFY_RATE` bytes per second.
const MIN_LEASE_DURATION: Duration = Duration::from_millis(700);
const MIN_VERIFY_RATE: f64 = 30e6;

impl Leader {
    /// Queues each unverified submission when its body is stored.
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
                    create_queue(
                        round.settings.get_verdict_site_count(),
                        round.committee.get_majority(),
                    ),
                );
            }
            (stored.iter().skip(cursor))
                .filter_map(|&id| self.find_unverified(round, id))
                .for_each(|attempt| queue.1.push(attempt.id));
            if revoked.len() != revoked_count {
                revoked
                    .iter()
                    .for_each(|&node| queue.1.discard_verdicts(node));
            }
            (cursor, revoked_count) = (stored.len(), revoked.len());
            if queue.1.count_jobs() > 0 {
                self.verification.work_added.notify_waiters();
            }
            None
        };
        self.coordinator.applied.wait_for_ledger(follow_state).await
    }

    /// Returns whether submissions wait, and the site of `verifier` is slow.
    fn should_defer_lease(&self, verifier: Principal) -> bool {
        if self.verification.queue.lock().1.count_jobs() == 0 {
            return false;
        }
        let view = &self.coordinator.leader_connection.get_state().view;
        (view.registry.get_site(verifier))
            .is_some_and(|site| view.list_slow_sites().contains(&site))
    }

    fn lease_submissions(&self, verifier: VerifierId, is_drained: bool) -> Option<Lease> {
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
        if (state.roster.exclusions.list_drained_verifiers()).any(|node| node == verifier.node) {
            return None;
        }
        let body_length = Body::get_length(&round.to_context().parameters);
        let capacity = count_batch_submissions(body_length);
        let expiry = now
            + MIN_LEASE_DURATION
            + Duration::from_secs_f64((capacity * body_length) as f64 / MIN_VERIFY_RATE);
        let request = LeaseRequest {
            node: verifier.node,
            capacity,
            now,
            expiry,
        };
        let find_pending = |id| self.find_unverified(round, id);
        let settled = RefCell::new(Vec::new());
        let list_holders = |id| -> Vec<Principal> {
            let Some(attempt) = find_pending(id) else {
                settled.borrow_mut().push(id);
                return Vec::new();
            };
            let holders = received.view.list_live_holders(&attempt.holders);
            holders.map(|holder| holder.endpoint.principal).collect()
        };
        if !is_drained && queue.is_next_lease_solo(request, &state.registry, list_holders) {
            let (round, submissions) = (round.get_id(), Vec::new());
            return Some(Lease { round, submissions });
        }
        let assignments = queue.lease(request, &state.registry, list_holders);
        let submissions = assignments.iter().filter_map(|assignment| {
            Some(LeasedSubmission {
                header: find_pending(assignment.submission)?.header.clone(),
                source: assignment.source,
                holders: list_holders(assignment.submission),
            })
        });
        let lease = Lease {
            round: round.get_id(),
            submissions: submissions.collect(),
        };
        settled
            .into_inner()
            .into_iter()
            .for_each(|id| queue.remove(id));
        (!lease.submissions.is_empty()).then_some(lease)
    }
}

pub(super) async fn handle_lease(
    leadership: Arc<Leadership>,
    peer: Peer,
    LeaseWork {
        incarnation,
        is_drained,
    }: LeaseWork,
) -> Result<Option<Lease>, Status> {
    failpoint::wait_while_armed("grant_lease").await;
    let (leader, start) = (leadership.get_leader()?, Instant::now());
    loop {
        // A lease that expires costs seconds, so a slow site gets only what the others have left.
        if leader
            .list_leaders()
            .iter()
            .any(|it| it.should_defer_lease(peer.principal))
        {
            sleep(MIN_LEASE_DURATION).await;
        }
        let work_added = leader.verification.work_added.notified();
        // In a random order, the backlog of one task keeps no other waiting.
        let mut leaders = leader.list_leaders();
        leaders.shuffle(&mut rand::rng());
        let verifier = VerifierId {
            node: peer.principal,
            incarnation,
        };
        let lease = (leaders.iter()).find_map(|it| it.lease_submissions(verifier, is_drained));
        if lease.is_some() || is_drained || start.elapsed() >= VERIFIER_POLL_TIMEOUT {
            return Ok(lease);
        }
        let has_jobs = (leaders.iter()).any(|it| it.verification.queue.lock().1.count_jobs() > 0);
        let wait = if has_jobs {
            EXPIRY_CHECK_INTERVAL
        } else {
            VERIFIER_POLL_TIMEOUT
        };
        _ = timeout(wait, work_added).await;
    }
}

pub(super) async fn handle_verdicts(
    leadership: Arc<Leadership>,
    peer: Peer,
    ReportVerdicts(round, report): ReportVerdicts,
) -> Result<(), Status> {
    let (leader, node) = (
        leadership.get_leader()?.get_task_leader(round.task)?,
        peer.principal,
    );
    let coordinator = &leader.coordinator;

    let registry = coordinator.applied.read().registry.clone();
    let describe = |round: &Round| round.to_decision_context(&registry);
    let Some(context) = coordinator.applied.inspect_round(round.number, describe) else {
        return Ok(());
    };
    let announcement = report.verdicts.statement.announcement;
    if let Err(violation) = context.verify_statement(&report.verdicts, announcement) {
        coordinator.node.monitor.report_violation(node, &violation);
        return Err(to_rejection(&violation));
    }
    let verification = &leader.verification;
    let ((number, queue), now) = (
        &mut *verification.queue.lock(),
        verification.started_at.elapsed(),
    );
    if *number != round.number || report.verdicts.signer != node {
        return Ok(());
    }
    (report.released.into_iter()).for_each(|id| queue.release(node, id, now));
    let recorded = queue.record(&report.verdicts, &report.claims, &registry, now);
    if let Some(disagreement) = recorded.disagreements.first() {
        coordinator
            .node
            .monitor
            .report_disagreement(round, disagreement);
        verification.last_dispute.record_occurrence();
        verification.work_added.notify_waiters();
    }
    for agreement in recorded.agreements {
        _ = verification.agreements.send((*number, agreement));
    }
    Ok(())
}
