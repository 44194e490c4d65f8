//! Has key holders check the mask claims of a [`ClaimTally`]: for a holder's batch, or for the leader's leases.

use std::{
    collections::HashMap,
    sync::{Arc, OnceLock},
    time::Duration,
};

use futures::{FutureExt, StreamExt, future::BoxFuture, stream::FuturesUnordered};
use parking_lot::Mutex;
use proofgate_core::{
    CoordinatorId, Principal, RoundId, Signed,
    decision::{
        Agreement, ClaimChecks, ClaimTally, DecisionContext, WorkerProgress, is_short_of_cpu,
    },
    timeouts::{CALL_TIMEOUT, UsualDelay},
};
use proofgate_proto::get_endpoint;
use proofgate_transport::{Endpoint, Status};
use rand::seq::SliceRandom;
use tokio::time::Instant;

use crate::{
    deadline::wait_until_overdue,
    leader_connection::LeaderConnection,
    node::{Node, to_retry},
    rpc::CheckMaskClaims,
};

/// Key holders whose round trips differ by less than this share the load.
const DISTANCE_STEP: Duration = Duration::from_millis(30);

type Answer = BoxFuture<'static, Result<Signed<ClaimChecks>, Status>>;
/// A key holder, and when it was asked.
type Request = (CoordinatorId, Instant);
type LocalKeyHolder = Box<dyn Fn(CheckMaskClaims) -> Answer + Send + Sync>;

pub(crate) struct ClaimClient {
    node: Arc<Node>,
    leader_connection: Arc<LeaderConnection>,
    /// Answers for this node, if it is a coordinator.
    pub local: OnceLock<LocalKeyHolder>,
    progress: Mutex<HashMap<CoordinatorId, WorkerProgress>>,
    /// That of the key holders' answers. While all are saturated, a hedge would only add to their work.
    latency: Mutex<UsualDelay>,
}

/// The checks of one batch. Dropping it cancels the calls.
pub(crate) struct ClaimRun<'a> {
    pub tally: ClaimTally,
    client: &'a ClaimClient,
    round: RoundId,
    /// The key holders, best first.
    holders: Vec<Endpoint>,
    byte_count: usize,
    running: FuturesUnordered<BoxFuture<'a, (Request, <Answer as Future>::Output)>>,
    /// Those of `running`.
    requests: Vec<Request>,
    first_latency: Option<Duration>,
}

impl ClaimClient {
    pub fn new(node: &Arc<Node>, leader_connection: &Arc<LeaderConnection>) -> Arc<Self> {
        Arc::new(Self {
            node: node.clone(),
            leader_connection: leader_connection.clone(),
            local: OnceLock::new(),
            progress: Mutex::default(),
            latency: Mutex::default(),
        })
    }

    /// Returns the usual time that the key holders take to answer.
    pub fn get_latency(&self) -> Duration {
        self.latency.lock().get_delay()
    }

    /// Prepares the checks of `agreements`, which start with [`ClaimRun::run_wave`].
    pub fn create_run(
        &self,
        context: Arc<DecisionContext>,
        agreements: Vec<Agreement>,
    ) -> ClaimRun<'_> {
        let received = self.leader_connection.get_state();
        let mask_length = (received.find_round(context.round))
            .map_or(0, |it| it.context.parameters.get_masked_update_len());
        let members = context.committee.members.iter();
        let mut holders: Vec<_> = members.map(get_endpoint).collect();
        holders.retain(|holder| !self.leader_connection.is_revoked(holder.principal));
        holders.shuffle(&mut rand::rng());
        let (view, get_site) = (&received.view, |node| context.registry.get_site(node));
        let find_idle =
            |holder: &Endpoint| Some(view.find_live_ingest(holder.principal)?.idle_millicores);
        let max_idle = holders.iter().filter_map(find_idle).max().unwrap_or(0);
        holders.sort_by_cached_key(|holder| {
            let (node, round_trip) = (holder.principal, self.node.client.get_round_trip(holder));
            (
                !view.get_capabilities(node).serving.is_healthy(),
                view.get_silence(node) >= view.get_timeouts().node_suspect,
                is_short_of_cpu(find_idle(holder).unwrap_or(0), max_idle, rand::random()),
                get_site(node) != get_site(self.node.principal),
                round_trip.as_millis() / DISTANCE_STEP.as_millis(),
            )
        });
        ClaimRun {
            client: self,
            round: context.round,
            holders,
            byte_count: agreements.len() * mask_length,
            tally: ClaimTally::new(context.clone(), agreements),
            running: FuturesUnordered::new(),
            requests: Vec::new(),
            first_latency: None,
        }
    }

    /// Fails once `holder` has completed neither `request` nor an earlier one for [`CALL_TIMEOUT`].
    async fn ask_holder(
        &self,
        holder: Endpoint,
        request: CheckMaskClaims,
        (id, asked_at): Request,
    ) -> <Answer as Future>::Output {
        let local = (self.local.get()).filter(|_| holder.principal == self.node.principal);
        let mut answer = match local {
            Some(check_claims) => check_claims(request),
            None => (self.node.client.call(&holder, request, Duration::MAX)).boxed(),
        };
        let get_deadline = || {
            let mut progress = self.progress.lock();
            let progress_time = progress
                .entry(id)
                .or_default()
                .get_progress_time(asked_at.into_std());
            progress_time + CALL_TIMEOUT
        };
        let checks = (wait_until_overdue(get_deadline, &mut answer).await)
            .ok_or_else(|| to_retry(format!("coordinator {id} has stopped checking claims")))??;
        let mut progress = self.progress.lock();
        (progress.entry(id).or_default())
            .record_completion(asked_at.into_std(), Instant::now().into_std());
        self.latency.lock().record_delay(asked_at.elapsed());
        Ok(checks)
    }

    /// Returns when all of `requests` are overdue, and at least `min_timeout` has passed since `start`.
    fn compute_deadline(
        &self,
        requests: &[Request],
        start: Instant,
        min_timeout: Duration,
    ) -> std::time::Instant {
        let (usual_latency, mut progress) = (self.get_latency(), self.progress.lock());
        let deadlines = requests.iter().map(|&(id, asked_at)| {
            (progress.entry(id).or_default()).compute_deadline(
                asked_at.into_std(),
                min_timeout,
                usual_latency,
            )
        });
        deadlines.fold((start + min_timeout).into_std(), Ord::max)
    }
}

impl ClaimRun<'_> {
    /// Asks one more holder of each subset that lacks a match, and waits until the tally is settled or
    /// further holders should be asked. Returns whether every holder had answered or failed before.
    pub async fn run_wave(&mut self) -> bool {
        let (client, round) = (self.client, self.round);
        let to_id = |holder: &Endpoint| CoordinatorId(holder.principal.id);
        let order: Vec<_> = self.holders.iter().map(to_id).collect();
        for (id, request) in self.tally.plan_requests(&order) {
            let holder = self.holders.iter().find(|holder| to_id(holder) == id);
            let holder = holder.expect("the tally asks the listed holders").clone();
            let key = (id, Instant::now());
            let answer = client.ask_holder(holder, CheckMaskClaims { round, request }, key);
            (self.running).push(answer.map(move |answer| (key, answer)).boxed());
            self.requests.push(key);
        }
        let (is_exhausted, start) = (self.running.is_empty(), Instant::now());
        let timeouts = client.leader_connection.get_state().view.get_timeouts();
        while !self.tally.is_settled()
            && let delay = timeouts.compute_claim_hedge_delay(self.byte_count, self.first_latency)
            && let get_deadline = (|| client.compute_deadline(&self.requests, start, delay))
            && let Some(Some((key @ (id, _), answer))) =
                wait_until_overdue(get_deadline, self.running.next()).await
        {
            self.requests.retain(|&request| request != key);
            match answer.map(|signed| self.tally.record(id, signed)) {
                Ok(Ok(())) => {}
                Ok(Err(violation)) => {
                    (client.node.monitor).report_violation(Principal::from(id), &violation)
                }
                Err(_) => continue,
            }
            if id == order[0] {
                self.first_latency.get_or_insert(start.elapsed());
            }
        }
        if let Some((subset, [matching, refusing])) = self.tally.find_dispute() {
            let message = format!(
                "in {round}, {matching} finds a claim of subset {subset} to hold, and {refusing} does not"
            );
            (client.node.monitor).raise_alarm("claim_disagreement", message);
        }
        is_exhausted
    }
}
