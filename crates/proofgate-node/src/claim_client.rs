//! Has key holders check the mask claims of a [`ClaimTally`]: for a holder's batch, or for the leader's leases.

use std::{
    collections::{BTreeSet, HashMap},
    sync::{Arc, OnceLock},
    time::Duration,
};

use futures::{FutureExt, StreamExt, TryFutureExt, future::BoxFuture, stream::FuturesUnordered};
use parking_lot::Mutex;
use proofgate_core::{
    CoordinatorId, Principal, RoundId, Signed,
    decision::{Agreement, ClaimChecks, ClaimTally, DecisionContext},
    timeouts::{CLAIM_CHECK_TIMEOUT, NODE_DOWN_TIMEOUT, UsualDelay},
};
use proofgate_proto::get_endpoint;
use proofgate_transport::{Endpoint, Status};
use rand::seq::SliceRandom;
use tokio::time::{Instant, timeout_at};

use crate::{leader_connection::LeaderConnection, node::Node, rpc::CheckMaskClaims};

/// Key holders whose round trips differ by less than this share the load.
const DISTANCE_STEP: Duration = Duration::from_millis(30);

type Answer = BoxFuture<'static, Result<Signed<ClaimChecks>, Status>>;
type LocalKeyHolder = Box<dyn Fn(CheckMaskClaims) -> Answer + Send + Sync>;

pub(crate) struct ClaimClient {
    node: Arc<Node>,
    leader_connection: Arc<LeaderConnection>,
    /// Answers for this node, if it is a coordinator.
    pub local: OnceLock<LocalKeyHolder>,
    /// When each key holder last failed, or answered later than the others.
    late_at: Mutex<HashMap<CoordinatorId, Instant>>,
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
    running: FuturesUnordered<BoxFuture<'a, (CoordinatorId, <Answer as Future>::Output)>>,
    first_latency: Option<Duration>,
}

impl ClaimClient {
    pub fn new(node: &Arc<Node>, leader_connection: &Arc<LeaderConnection>) -> Arc<Self> {
        Arc::new(Self {
            node: node.clone(),
            leader_connection: leader_connection.clone(),
            local: OnceLock::new(),
            late_at: Mutex::default(),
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
        let (late_at, get_site) = (self.late_at.lock(), |node| context.registry.get_site(node));
        holders.sort_by_cached_key(|holder| {
            let (node, round_trip) = (holder.principal, self.node.client.get_round_trip(holder));
            let late_at = late_at.get(&CoordinatorId(node.id));
            (
                !received.view.get_capabilities(node).serving.is_healthy(),
                late_at.is_some_and(|time| time.elapsed() < NODE_DOWN_TIMEOUT),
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
            first_latency: None,
        }
    }

    fn ask_holder(&self, holder: Endpoint, request: CheckMaskClaims) -> Answer {
        let node = self.node.clone();
        match (self.local.get()).filter(|_| holder.principal == node.principal) {
            Some(check_claims) => check_claims(request),
            None => async move {
                node.client
                    .call(&holder, request, CLAIM_CHECK_TIMEOUT)
                    .await
            }
            .boxed(),
        }
    }
}

impl ClaimRun<'_> {
    /// Asks one more holder of each subset that lacks a match, and waits until the tally is settled or
    /// further holders should be asked. Returns whether every holder had answered or failed before.
    pub async fn run_wave(&mut self) -> bool {
        let (client, round) = (self.client, self.round);
        let to_id = |holder: &Endpoint| CoordinatorId(holder.principal.id);
        let order: Vec<_> = self.holders.iter().map(to_id).collect();
        let mut awaited = BTreeSet::new();
        for (id, request) in self.tally.plan_requests(&order) {
            let holder = self.holders.iter().find(|holder| to_id(holder) == id);
            let holder = holder.expect("the tally asks the listed holders").clone();
            let answer = client.ask_holder(holder, CheckMaskClaims { round, request });
            let asked_at = Instant::now();
            let answer =
                answer.inspect_ok(move |_| client.latency.lock().record_delay(asked_at.elapsed()));
            (self.running).push(answer.map(move |answer| (id, answer)).boxed());
            awaited.insert(id);
        }
        let (is_exhausted, start) = (self.running.is_empty(), Instant::now());
        let timeouts = client.leader_connection.get_state().view.get_timeouts();
        let usual_latency = client.get_latency();
        while !self.tally.is_settled()
            && let delay = timeouts.compute_claim_hedge_delay(
                self.byte_count,
                self.first_latency,
                usual_latency,
            )
            && let Ok(Some((id, answer))) = timeout_at(start + delay, self.running.next()).await
        {
            match answer.map(|signed| self.tally.record(id, signed)) {
                Ok(Ok(())) => _ = awaited.remove(&id),
                Ok(Err(violation)) => {
                    (client.node.monitor).report_violation(Principal::from(id), &violation)
                }
                Err(_) => continue,
            }
            if id == order[0] {
                self.first_latency.get_or_insert(start.elapsed());
            }
        }
        let late = awaited.into_iter().map(|id| (id, Instant::now()));
        client.late_at.lock().extend(late);
        if let Some((subset, [matching, refusing])) = self.tally.find_dispute() {
            let message = format!(
                "in {round}, {matching} finds a claim of subset {subset} to hold, and {refusing} does not"
            );
            (client.node.monitor).raise_alarm("claim_disagreement", message);
        }
        is_exhausted
    }
}
