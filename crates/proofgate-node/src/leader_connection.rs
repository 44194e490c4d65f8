//! A node's connection to the leader: it finds the leader, sends heartbeats and holds the latest view.

mod access;
mod committee_watch;
mod delays;
mod renewals;
mod rounds;

use std::{
    collections::{BTreeMap, BTreeSet},
    convert::Infallible,
    sync::Arc,
    time::Duration,
};

use futures::future::select_all;
use parking_lot::{Mutex, RwLock};
use proofgate_core::{
    Committee, CommitteeChain, CoordinatorId, Principal, PublicKey, RoundId, TaskId,
    decision::VerifierSites,
    retention::Retentions,
    state::Exclusions,
    timeouts::{
        HEARTBEAT_INTERVAL, HEARTBEAT_TIMEOUT, NODE_LOST_TIMEOUT, QUIET_POLL_INTERVAL,
        QUIET_TICK_INTERVAL, RETRY_DELAY, ROUND_TRIP_WINDOW, RoundTripFilter,
        SLOW_COORDINATOR_DELAY, SLOW_COPY_DELAY, STALL_ALARM_TIMEOUT, STATE_LAG_TIMEOUT, Timeouts,
    },
};
use proofgate_proto::get_endpoint;
use proofgate_transport::{Endpoint, Peer, Rpc, Status};
use tokio::{
    sync::{Notify, OnceCell, watch},
    time::{Instant, sleep, sleep_until, timeout},
};

use self::delays::DelayMeter;
pub(crate) use self::rounds::CurrentRound;
use crate::{
    node::{Node, check_not_revoked},
    recent_event::RecentEvent,
    rpc::{Heartbeat, HeartbeatResponse, IngestLoad},
    view::{MAX_SILENCE_ALLOWANCE, View},
};

/// The least time between heartbeats, however often a fresh view is requested.
const MIN_HEARTBEAT_INTERVAL: Duration = Duration::from_millis(10);

/// The latest view, with what follows from it.
#[derive(Default)]
pub(crate) struct ReceivedView {
    pub view: View,
    /// The round in progress of each task, once a majority has signed its announcement.
    pub rounds: BTreeMap<TaskId, CurrentRound>,
    pub verifier_sites: VerifierSites,
    /// The nodes that get no new work.
    drained_nodes: BTreeSet<Principal>,
    pub received_at: Option<Instant>,
}

impl ReceivedView {
    /// Returns `round` if it is in progress.
    pub fn find_round(&self, round: RoundId) -> Option<&CurrentRound> {
        (self.rounds.get(&round.task)).filter(|current| current.get_id() == round)
    }

    /// Returns whether `verifier` takes proofs directly from `holder`.
    pub fn is_verifier_of(&self, verifier: Principal, holder: Principal) -> bool {
        let get_site = |node| self.view.registry.get_site(node);
        let sites = get_site(holder).zip(get_site(verifier));
        !self.drained_nodes.contains(&verifier)
            && sites
                .is_some_and(|(holder, verifier)| self.verifier_sites.is_paired(holder, verifier))
    }

    fn is_quiet(&self) -> bool {
        self.view.is_quiet && self.is_fresh()
    }

    pub fn is_fresh(&self) -> bool {
        self.received_at
            .is_some_and(|instant| instant.elapsed() < self.view.get_heartbeat_timeout())
    }
}

pub(crate) struct LeaderConnection {
    node: Arc<Node>,
    state: watch::Sender<Arc<ReceivedView>>,
    leader: watch::Sender<Option<Endpoint>>,
    /// The exclusions and their version; `None` until the first heartbeat succeeds.
    exclusions: RwLock<Option<(u64, Exclusions)>>,
    /// The keys of the banks and the operators at that version, on a dedicated ingest node.
    client_keys: RwLock<BTreeMap<Principal, PublicKey>>,
    /// Those among them that may read each task.
    task_clients: RwLock<BTreeMap<TaskId, BTreeSet<Principal>>>,
    /// The committees that this node has verified. They can be older or newer than the view.
    committees: RwLock<CommitteeChain>,
    /// Set once a majority has been asked for revocations. No heartbeat is sent before that.
    has_learned_revocations: OnceCell<()>,
    retention: watch::Sender<Retentions>,
    /// The Raft id that each coordinator has last reported for its disk.
    raft_ids: Mutex<BTreeMap<CoordinatorId, u64>>,
    refresh: Notify,
    round_trip: Mutex<RoundTripFilter>,
    delays: DelayMeter,
    /// When the coordinators last said that they have no leader either.
    last_shared_outage: RecentEvent,
    /// Whether the latest view has this coordinator in a slow minority.
    is_slow: watch::Sender<bool>,
    /// Whether its placement leaves this node out for being slow.
    is_left_out: watch::Sender<bool>,
}

impl LeaderConnection {
    /// Creates a connection that looks for the leader among the coordinators in `consortium.toml`.
    pub fn new(node: Arc<Node>) -> Arc<Self> {
        let committees = node
            .consortium
            .to_chain()
            .expect("load_consortium has validated the chain");
        let view = View {
            coordinators: committees
                .get_latest()
                .members
                .iter()
                .map(get_endpoint)
                .collect(),
            ..View::default()
        };
        let state = watch::Sender::new(Arc::new(ReceivedView {
            view,
            ..ReceivedView::default()
        }));
        Arc::new(Self {
            committees: RwLock::new(committees),
            node,
            state,
            leader: watch::Sender::new(None),
            exclusions: RwLock::default(),
            client_keys: RwLock::default(),
            task_clients: RwLock::default(),
            has_learned_revocations: OnceCell::new(),
            retention: watch::Sender::default(),
            raft_ids: Mutex::default(),
            refresh: Notify::new(),
            round_trip: Mutex::default(),
            delays: DelayMeter::default(),
            last_shared_outage: RecentEvent::default(),
            is_slow: watch::Sender::default(),
            is_left_out: watch::Sender::default(),
        })
    }

    pub fn get_state(&self) -> Arc<ReceivedView> {
        self.state.borrow().clone()
    }

    pub fn subscribe(&self) -> watch::Receiver<Arc<ReceivedView>> {
        self.state.subscribe()
    }

    /// Denies a revoked peer, and every peer until the revocations are known.
    pub fn authorize(&self, peer: &Peer) -> Result<(), Status> {
        match &*self.exclusions.read() {
            Some((_, exclusions)) => check_not_revoked(exclusions, peer),
            None => Err(Status::unavailable(
                "this node has not reached the leader yet",
            )),
        }
    }

    /// Returns whether the leader has said that `node` is revoked.
    pub fn is_revoked(&self, node: Principal) -> bool {
        let exclusions = self.exclusions.read();
        (exclusions.iter()).any(|(_, exclusions)| exclusions.revoked_principals.contains(&node))
    }

    /// Returns the first state for which `is_recent` holds, asking the leader at once if needed.
    pub async fn wait_for_state(
        &self,
        is_recent: impl Fn(&ReceivedView) -> bool,
    ) -> Option<Arc<ReceivedView>> {
        let mut states = self.subscribe();
        if !is_recent(&states.borrow()) {
            self.refresh.notify_one();
        }
        Some(
            timeout(STATE_LAG_TIMEOUT, states.wait_for(|state| is_recent(state)))
                .await
                .ok()?
                .ok()?
                .clone(),
        )
    }

    /// Sleeps for [`QUIET_POLL_INTERVAL`], or until the cluster is not quiet.
    pub async fn sleep_while_quiet(&self) {
        let mut states = self.subscribe();
        _ = timeout(
            QUIET_POLL_INTERVAL,
            states.wait_for(|state| !state.is_quiet()),
        )
        .await;
    }

    /// Sends the next heartbeat at once, if it would wait for a quiet interval.
    pub fn end_quiet_interval(&self) {
        if self.get_state().is_quiet() {
            self.refresh.notify_one();
        }
    }

    /// Returns once this node gets timely answers from no majority of the coordinators. A view that calls
    /// it slow waits on the same full link.
    pub async fn wait_until_answers_are_late(&self) {
        loop {
            sleep(SLOW_COORDINATOR_DELAY).await;
            let (state, delays) = (self.get_state(), self.delays.list_delays());
            let coordinators = &state.view.coordinators;
            let is_late = |member: &&Endpoint| {
                delays.iter().any(|&(id, delay_ms)| {
                    member.principal == id.into()
                        && Duration::from_millis(delay_ms.into()) > SLOW_COPY_DELAY
                })
            };
            let timely_count = coordinators.len() - coordinators.iter().filter(is_late).count();
            // During an overload, the other coordinators are as late.
            if timely_count < Committee::compute_majority(coordinators.len())
                && !self.node.overload.is_present()
            {
                return;
            }
        }
    }

    pub fn subscribe_to_left_out(&self) -> watch::Receiver<bool> {
        self.is_left_out.subscribe()
    }

    /// Runs a bank's `poll`. On a coordinator that is slow or cut off, whose log lags, it soon fails and sends the bank to another.
    pub async fn run_unless_slow<T>(
        &self,
        poll: impl Future<Output = Result<T, Status>>,
    ) -> Result<T, Status> {
        let wait_until_slow = async {
            _ = self.is_slow.subscribe().wait_for(|&is_slow| is_slow).await;
            sleep(SLOW_COORDINATOR_DELAY).await;
        };
        // What needs no leader is answered even by a coordinator that has long been cut off.
        let wait_until_cut_off = async {
            sleep(STATE_LAG_TIMEOUT).await;
            self.wait_until_cut_off().await;
        };
        tokio::select! {
            biased;
            result = poll => result,
            () = wait_until_cut_off => Err(Status::unavailable(format!("{} does not reach the leader", self.node.principal))),
            () = wait_until_slow => Err(Status::unavailable(format!("{} is slower than the other coordinators", self.node.principal))),
        }
    }

    /// Returns once no leader has answered for so long that a leader would have abandoned this node.
    pub async fn wait_until_cut_off(&self) {
        let start = Instant::now();
        loop {
            let state = self.get_state();
            let (received_at, allowance) = (state.received_at, state.view.get_silence_allowance());
            sleep_until(received_at.unwrap_or(start) + NODE_LOST_TIMEOUT + allowance).await;
            if self.get_state().received_at == received_at {
                return;
            }
        }
    }

    /// Does the same, but waits for as long as no other node has a leader either.
    pub async fn wait_until_cut_off_alone(&self) {
        loop {
            self.wait_until_cut_off().await;
            let timeout = NODE_LOST_TIMEOUT + self.get_state().view.get_silence_allowance();
            match (self.last_shared_outage.get_age()).and_then(|age| timeout.checked_sub(age)) {
                Some(remainder) => sleep(remainder).await,
                None => return,
            }
        }
    }

    /// Calls the leader. The call ends early if another coordinator becomes the leader.
    pub async fn call_leader<R: Rpc>(
        &self,
        request: R,
        call_timeout: Duration,
    ) -> Result<R::Response, Status> {
        let mut leaders = self.leader.subscribe();
        let leader = leaders
            .borrow_and_update()
            .clone()
            .ok_or_else(|| Status::unavailable("no leader is known"))?;
        tokio::select! {
            result = self.node.client.call(&leader, request, call_timeout) => {
                result.inspect_err(|_| self.end_quiet_interval())
            }
            _ = leaders.changed() => Err(Status::unavailable("the leader changed")),
        }
    }

    /// Sends heartbeats. `get_load` returns the load of the ingest role, and whether banks wait for this node.
    pub async fn send_heartbeats(
        self: Arc<Self>,
        get_load: impl Fn() -> (Option<IngestLoad>, bool),
    ) -> Infallible {
        tokio::select! {
            never = self.watch_committee() => never,
            never = self.watch_renewals() => never,
            never = self.repeat_heartbeats(get_load) => never,
        }
    }

    async fn repeat_heartbeats(
        &self,
        get_load: impl Fn() -> (Option<IngestLoad>, bool),
    ) -> Infallible {
        loop {
            let (ingest, is_overloaded) = get_load();
            let heartbeat = Heartbeat {
                coordinator_delays: self.delays.list_delays(),
                incarnation: self.node.incarnation,
                ingest,
                is_overloaded,
                round_trip_ms: self.round_trip.lock().get_minimum_ms(),
                is_record_failing: self.node.monitor.is_record_failing(),
                alarms: self.node.monitor.list_alarms(),
                exclusions_version: (self.exclusions.read().as_ref())
                    .map_or(0, |(version, _)| *version),
                task_revision: self.get_state().view.task_revision,
            };
            tokio::select! {
                result = self.send_heartbeat(heartbeat) => if let Err(status) = result {
                    tracing::warn!(cause = status.message(), "no leader answered the heartbeat");
                    self.detect_leader_outage();
                },
                () = self.wait_for_committee_change() => continue,
            }
            let answered_at = Instant::now();
            let interval = match self.get_state().is_quiet() {
                true => QUIET_TICK_INTERVAL,
                false => HEARTBEAT_INTERVAL,
            };
            _ = timeout(interval, self.refresh.notified()).await;
            sleep_until(answered_at + MIN_HEARTBEAT_INTERVAL).await;
        }
    }

    /// Lists the coordinators of the latest verified committee, then the former members that the view names.
    /// No eviction would revoke any other node that a lying leader has put in the view.
    fn list_coordinators(&self) -> Vec<Endpoint> {
        let (committees, state) = (self.committees.read(), self.get_state());
        let members = committees.get_latest().members.iter();
        let mut coordinators = Vec::from_iter(members.map(get_endpoint));
        let all_members = committees.list_committees().flat_map(|it| &it.members);
        for endpoint in all_members.map(get_endpoint) {
            if !coordinators.contains(&endpoint) && state.view.coordinators.contains(&endpoint) {
                coordinators.push(endpoint);
            }
        }
        coordinators
            .retain(|endpoint| !self.node.revoked_coordinators.contains(endpoint.principal));
        coordinators
    }

    /// Sends `heartbeat` to the known leader and, once that has failed or is silent, to every coordinator.
    async fn find_leader(
        &self,
        heartbeat: &Heartbeat,
    ) -> Result<(Endpoint, HeartbeatResponse, Duration), Status> {
        let last_error = Mutex::new(Status::unavailable("no coordinator answered"));
        // Only a view announces an overload, so the first one must not time out.
        let call_timeout = match self.delays.has_late_answer() {
            true => HEARTBEAT_TIMEOUT + MAX_SILENCE_ALLOWANCE,
            false => self.get_state().view.get_heartbeat_timeout(),
        };
        let call = async |endpoint: Endpoint| {
            let (client, start) = (&self.node.client, Instant::now());
            let result = client.call(&endpoint, heartbeat.clone(), call_timeout);
            let response = result.await.map_err(|status| *last_error.lock() = status)?;
            Ok::<_, ()>((endpoint, response, start.elapsed()))
        };
        let has_leader_failed = Notify::new();
        let call_known_leader = async {
            let leader = self.leader.borrow().clone();
            if let Some(leader) = leader
                && let Ok(answer) = call(leader).await
            {
                return answer;
            }
            has_leader_failed.notify_one();
            std::future::pending().await
        };
        let call_until_answered = async |endpoint: Endpoint| loop {
            if let Ok(answer) = call(endpoint.clone()).await {
                break answer;
            }
            sleep(RETRY_DELAY).await;
        };
        let search = async {
            _ = timeout(self.get_search_delay(), has_leader_failed.notified()).await;
            let learn = || self.learn_revocations(|status| *last_error.lock() = status);
            self.has_learned_revocations.get_or_init(learn).await;
            let calls = self.list_coordinators().into_iter();
            select_all(calls.map(|endpoint| Box::pin(call_until_answered(endpoint))))
                .await
                .0
        };
        tokio::select! {
            answer = call_known_leader => Ok(answer),
            answer = search => Ok(answer),
            () = sleep(call_timeout) => Err(last_error.lock().clone()),
        }
    }

    fn get_search_delay(&self) -> Duration {
        Timeouts::from_round_trip_ms(self.round_trip.lock().get_minimum_ms()).leader_search
            + self.node.overload.get_hedge_delay()
    }

    /// Raises an alarm if a round is due, and no leader has answered for a while or since this node's start.
    fn detect_leader_outage(&self) {
        let (state, monitor) = (self.get_state(), &self.node.monitor);
        let silence = (state.received_at.map_or(monitor.started_at, Into::into)).elapsed();
        let round = match monitor.get_cluster() {
            Some(cluster) => cluster.find_due_round(),
            None => state.rounds.values().next().map(|it| it.context.round),
        };
        if let Some(round) = round.filter(|_| silence >= STALL_ALARM_TIMEOUT) {
            let silence_s = silence.as_secs();
            let message = format!("round {round}: no leader has answered for {silence_s} s");
            self.node.monitor.raise_alarm("no_leader", message);
        }
    }

    async fn send_heartbeat(&self, heartbeat: Heartbeat) -> Result<(), Status> {
        let result = self.find_leader(&heartbeat).await;
        let is_ready = result.as_ref().is_ok_and(|(_, response, _)| {
            // The view of an unregistered node does not say which coordinators are up.
            let view = &response.view;
            view.has_majority()
                || (view.ingest.is_empty() && view.registry.get_key(self.node.principal).is_none())
        });
        self.node.monitor.set_connected(is_ready);
        let (leader, response, duration) = result?;
        if self.node.revoked_coordinators.contains(leader.principal) {
            return Err(Status::unavailable(format!(
                "{} is revoked",
                leader.principal
            )));
        }
        if response.exclusions.is_some() {
            *self.client_keys.write() = response.client_keys.into_iter().collect();
            *self.task_clients.write() = response.task_clients;
            *self.exclusions.write() = response.exclusions;
            // The command of a revocation waits until every node has confirmed it.
            self.refresh.notify_one();
        }
        let replace_leader = |known: &mut Option<_>| known.replace(leader.clone()) != Some(leader);
        if self.leader.send_if_modified(replace_leader) {
            // This call may include a handshake, and earlier samples are of another path.
            *self.round_trip.lock() = RoundTripFilter::default();
        } else {
            self.round_trip.lock().record_sample(
                duration,
                Instant::now().into_std(),
                ROUND_TRIP_WINDOW,
            );
        }
        let mut view = response.view;
        view.restore_omitted_tasks(&self.get_state().view);
        *self.node.monitor.registry.lock() = view.registry.clone();
        self.node.overload.set_present(view.is_overloaded);
        let own = self.node.principal;
        for (flag, value) in [
            (&self.is_slow, view.is_slow_minority(own)),
            (&self.is_left_out, view.placement.ejected.contains(&own)),
        ] {
            flag.send_if_modified(|known| std::mem::replace(known, value) != value);
        }
        let rounds = self.verify_rounds(&view).await;
        let drained_nodes = (self.exclusions.read().iter())
            .flat_map(|(_, exclusions)| exclusions.list_drained_verifiers())
            .collect();
        self.state.send_replace(Arc::new(ReceivedView {
            verifier_sites: view.to_verifier_sites(&drained_nodes),
            drained_nodes,
            view,
            rounds,
            received_at: Some(Instant::now()),
        }));
        Ok(())
    }
}
