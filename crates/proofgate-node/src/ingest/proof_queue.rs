//! Hands the proofs of newly stored bodies to the verifiers of this node's site, which poll for them.
//!
//! Nothing here is repeated. A body whose verdict is overdue is logged as stored, and the leader leases it.

use std::{
    collections::{HashMap, HashSet, VecDeque},
    sync::Arc,
    time::Duration,
};

use parking_lot::Mutex;
use proofgate_core::{
    BankSigned, Header, LatestRounds, RoundId, Signed, SubmissionId,
    decision::{Verdicts, WorkerProgress},
    state::BodyReport,
    timeouts::{VERIFIER_POLL_TIMEOUT, count_batch_submissions},
};
use proofgate_dataplane::body::RoundBodies;
use proofgate_proof::MaskClaim;
use proofgate_transport::{Peer, Status};
use tokio::{
    sync::{Notify, oneshot},
    time::{Instant, timeout},
};

use super::{Ingest, SignedReports, reads::read_proof};
use crate::{
    deadline::wait_until_overdue,
    evidence::to_rejection,
    failpoint,
    leader_connection::LeaderConnection,
    node::run_computation,
    overload::compute_hedge_delay,
    rpc::{OfferedProofs, ProofVerdicts, TakeProofs},
    stage::trace_stage,
    view::View,
};

/// The verdict of this node's site on one body.
pub(super) struct SiteVerdict {
    pub statement: Arc<Signed<Verdicts>>,
    /// The mask claims by subset; none for a refusal.
    pub claims: Vec<MaskClaim>,
    /// This node's report on every copy that `statement` covers, if the body is one.
    pub report: Option<SignedReports>,
}

type TakenBodies = (Arc<RoundBodies>, Vec<Arc<BankSigned<Header>>>);

struct Request {
    header: Arc<BankSigned<Header>>,
    /// Whether another node has sent the body.
    is_copy: bool,
    added_at: Instant,
    responder: oneshot::Sender<SiteVerdict>,
}

#[derive(Default)]
pub(super) struct ProofQueue {
    state: Mutex<QueueState>,
    request_added: Notify,
    /// Each poll in progress holds a clone.
    poll_token: Arc<()>,
}

#[derive(Default)]
struct QueueState {
    rounds: LatestRounds<RoundQueue>,
    /// When a verifier last took proofs.
    taken_at: Option<Instant>,
}

struct RoundQueue {
    bodies: Arc<RoundBodies>,
    /// A bank can upload a body many times, but it is verified here once.
    requested: HashSet<SubmissionId>,
    waiting: VecDeque<(SubmissionId, Request)>,
    taken: HashMap<SubmissionId, Request>,
    /// That of the site's verifiers together.
    progress: WorkerProgress,
}

impl RoundQueue {
    /// Returns when the verdict on a request of `added_at` is overdue, and the least timeout of any.
    fn compute_deadline(&self, added_at: Instant, view: &View) -> (Instant, Duration) {
        let timeout = (view.get_timeouts()).compute_verdict_timeout(self.bodies.get_body_length());
        let usual_latency = Duration::from_millis(view.verdict_latency_ms.into());
        // The view's latency is then late too, and a lease is work for the leader.
        let timeout = timeout + compute_hedge_delay(view.is_overloaded);
        let deadline =
            (self.progress).compute_deadline(added_at.into_std(), timeout, usual_latency);
        (deadline.into(), timeout)
    }
}

impl ProofQueue {
    /// Queues `request`, unless no verifier is polling and the latest proofs that one took are overdue.
    fn add_request(&self, bodies: &Arc<RoundBodies>, request: Request, view: &View) {
        let (id, mut state) = (request.header.statement.compute_id(), self.state.lock());
        let (is_polled, taken_at) = (Arc::strong_count(&self.poll_token) > 1, state.taken_at);
        let create_queue = || RoundQueue {
            bodies: bodies.clone(),
            requested: HashSet::new(),
            waiting: VecDeque::new(),
            taken: HashMap::new(),
            progress: WorkerProgress::default(),
        };
        if let Some(queue) = state.rounds.get_or_create(bodies.get_id(), create_queue)
            && (is_polled
                || taken_at.is_some_and(|it| request.added_at < queue.compute_deadline(it, view).0))
            && queue.requested.insert(id)
        {
            queue.waiting.push_back((id, request));
            self.request_added.notify_one();
        }
    }

    async fn take_requests(&self, leader_connection: &LeaderConnection) -> TakenBodies {
        loop {
            if let Some(taken) = self.try_take_requests(&leader_connection.get_state().view) {
                return taken;
            }
            self.request_added.notified().await;
        }
    }

    /// Takes one batch, of the round with the oldest request. So no task's burst starves another.
    fn try_take_requests(&self, view: &View) -> Option<TakenBodies> {
        let (state, now) = (&mut *self.state.lock(), Instant::now());
        let get_start = |queue: &RoundQueue| Some(queue.waiting.front()?.1.added_at);
        let queues = state.rounds.list_values_mut();
        let queue = (queues.filter(|it| !it.waiting.is_empty())).min_by_key(|it| get_start(it))?;
        let (bodies, mut headers) = (queue.bodies.clone(), Vec::new());
        while headers.len() < count_batch_submissions(bodies.get_body_length())
            && let Some((id, request)) = queue.waiting.pop_front()
        {
            // The verdict on a request that is nearly overdue would come too late, and only add to the backlog.
            let (deadline, timeout) = queue.compute_deadline(request.added_at, view);
            if now + timeout / 2 < deadline && !request.responder.is_closed() {
                headers.push(request.header.clone());
                queue.taken.insert(id, request);
                state.taken_at = Some(now);
            }
        }
        if state.rounds.list_values().any(|it| !it.waiting.is_empty()) {
            self.request_added.notify_one();
        }
        (!headers.is_empty()).then_some((bodies, headers))
    }

    /// Returns for how long the oldest request that is still awaited has been in the queue.
    pub fn get_delay(&self) -> Duration {
        let state = self.state.lock();
        let find_oldest = |queue: &RoundQueue| {
            let oldest = queue.waiting.iter().find(|it| !it.1.responder.is_closed());
            oldest.map(|it| it.1.added_at.elapsed())
        };
        (state.rounds.list_values().filter_map(find_oldest).max()).unwrap_or_default()
    }

    /// Returns the time that the latest verdict of a round in progress has taken.
    pub fn get_latency(&self) -> Duration {
        let state = self.state.lock();
        let latencies = state
            .rounds
            .list_values()
            .map(|it| it.progress.get_latency());
        latencies.max().unwrap_or_default()
    }

    /// Ends the requests of the rounds up to `last_ended`, and releases their bodies.
    pub fn forget_ended(&self, last_ended: RoundId) {
        self.state.lock().rounds.remove_ended(last_ended);
    }
}

impl Ingest {
    /// Returns the verdict of this node's site on the stored body of `header`, unless it is overdue.
    pub(super) async fn request_verdict(
        &self,
        bodies: &Arc<RoundBodies>,
        header: Arc<BankSigned<Header>>,
        is_copy: bool,
    ) -> Option<SiteVerdict> {
        let ((responder, response), added_at) = (oneshot::channel(), Instant::now());
        let request = Request {
            header,
            is_copy,
            added_at,
            responder,
        };
        (self.proofs).add_request(bodies, request, &self.leader_connection.get_state().view);
        let get_deadline = || {
            let (received, state) = (self.leader_connection.get_state(), self.proofs.state.lock());
            let mut queues = state.rounds.list_values();
            let queue = queues.find(|queue| queue.bodies.get_id() == bodies.get_id());
            (queue.map_or(added_at, |it| {
                it.compute_deadline(added_at, &received.view).0
            }))
            .into_std()
        };
        wait_until_overdue(get_deadline, response).await?.ok()
    }

    fn record_verdicts(&self, peer: &Peer, result: ProofVerdicts) -> Result<(), Status> {
        let (
            ProofVerdicts {
                verdicts,
                claims,
                released,
            },
            received,
        ) = (result, self.leader_connection.get_state());
        let announcement = verdicts.statement.announcement;
        let mut rounds = received.rounds.values();
        let Some(round) = rounds.find(|round| round.digest == announcement) else {
            return Ok(());
        };
        if let Err(violation) = round.decisions.verify_statement(&verdicts, announcement) {
            (self.node.monitor).report_violation(peer.principal, &violation);
            return Err(to_rejection(&violation));
        }
        let mut state = self.proofs.state.lock();
        let mut queues = state.rounds.list_values_mut();
        let Some(queue) = queues.find(|queue| queue.bodies.announcement == announcement) else {
            return Ok(());
        };
        let bodies = queue.bodies.clone();
        released.iter().for_each(|id| drop(queue.taken.remove(id)));
        let ids = verdicts.statement.verdicts.iter().map(|it| it.submission);
        let requests = (ids.zip(claims))
            .filter_map(|(id, claims)| Some((id, queue.taken.remove(&id)?, claims)));
        let requests: Vec<_> = requests.collect();
        if let Some(added_at) = requests.iter().map(|it| it.1.added_at).min() {
            (queue.progress).record_completion(added_at.into_std(), Instant::now().into_std());
        }
        drop(queues);
        drop(state);
        let copies = requests.iter().filter(|(_, request, _)| request.is_copy);
        let copies: Vec<_> = copies.map(|&(id, ..)| (id, BodyReport::Stored)).collect();
        let report = (!copies.is_empty()).then(|| self.sign_reports(&bodies, copies));
        for (_, request, claims) in requests {
            _ = request.responder.send(SiteVerdict {
                statement: verdicts.clone(),
                claims,
                report: report.clone().filter(|_| request.is_copy),
            });
        }
        Ok(())
    }
}

pub(super) async fn handle_take(
    ingest: Arc<Ingest>,
    peer: Peer,
    TakeProofs(previous): TakeProofs,
) -> Result<Option<OfferedProofs>, Status> {
    let (node, verifier) = (ingest.node.principal, peer.principal);
    if !(ingest.leader_connection.get_state()).is_verifier_of(verifier, node) {
        let message = format!("{verifier} does not verify for the site of {node}");
        return Err(Status::failed_precondition(message));
    }
    let _token = ingest.proofs.poll_token.clone();
    if let Some(result) = previous {
        ingest.record_verdicts(&peer, result)?;
    }
    let taken = timeout(
        VERIFIER_POLL_TIMEOUT,
        ingest.proofs.take_requests(&ingest.leader_connection),
    )
    .await;
    let Ok((bodies, headers)) = taken else {
        return Ok(None);
    };
    failpoint::trigger("proofs_requested");
    let round = bodies.get_id();
    trace_stage("taken", round, headers.iter().map(|it| it.statement.bank));
    let byte_count = headers.len() * bodies.get_body_length();
    let read = move |header: Arc<BankSigned<Header>>| {
        let proof = read_proof(&bodies, header.statement.compute_id());
        (header, proof)
    };
    let proofs = run_computation(byte_count, || headers.into_iter().map(read).collect()).await;
    Ok(Some(OfferedProofs { round, proofs }))
}
