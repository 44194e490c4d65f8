//! Drives a coordinator's part in an [eviction](proofgate_core::eviction), which needs neither a leader nor the log.
//!
//! `Freeze` saves the applied state and restarts the process. It is then *suspended*: it serves only this
//! module and reads of certified rounds, so nothing that the evicted coordinator sends has an effect. `InstallRestart` stores the next state,
//! and restarts the process on it. A coordinator that misses that step gets the restart from a peer.

use std::{
    convert::Infallible,
    env, fs,
    future::ready,
    io,
    os::unix::process::CommandExt,
    path::{Path, PathBuf},
    process::Command,
    sync::{Arc, atomic::Ordering::SeqCst},
    time::Duration,
};

use anyhow::Context;
use bytes::Bytes;
use futures::{StreamExt, future::join_all, stream::FuturesUnordered};
use proofgate_core::{
    AcceptanceBatch, Announcement, Certificate, Endorsed, OperatorRole, Role, Signed, TaskId,
    eviction::{MemberState, Responder},
    protobuf::Message,
    retention::REQUIRED_WITNESS_COUNT,
    signer::{Eviction, OrderRecord, Report, SealProgress, SignedSettlement},
    state::{
        Approvals, ClusterState, Exclusions, OperatorChain, Restart, RestartOrder, Transcript,
    },
    timeouts::{CALL_TIMEOUT, NODE_LOST_TIMEOUT, SEAL_LIMIT_TIMEOUT},
};
use proofgate_proto::{
    get_endpoint,
    operator::{
        Freeze, InstallRestart, LimitSeals, ReadState, ReadTranscript, Resolve, SUSPENSION_CAUSE,
        SignAnnouncement, SignReceipts,
    },
};
use proofgate_transport::{Endpoint, Peer, Router, Status};
use tokio::{
    sync::{Mutex, Notify},
    time::{sleep, timeout},
};

use super::{
    access::{AccessGuard, check_operator},
    proposals::{ProposalStore, get_unix_time_s},
    signing::{LocalSigner, StoredSigner},
    suspended_reads::open_suspended_tasks,
    task_signers::{TaskSigners, describe_tasks, read_participants},
};
use crate::{
    access::count_denials,
    failpoint,
    files::write_durably,
    history::record_interrupted_rounds,
    node::{Node, Tasks, check_not_revoked, run_blocking, to_retry},
    raft::{
        AppliedState, check_cluster, load_restart, replay_stored_log, restore_logged_receipts,
        store_restart,
    },
    rpc::{GetRestart, GetRestartOrder},
    schema,
};

pub(super) const SUSPENSION_FILE_NAME: &str = "suspended-state";
const FORMAT_VERSION: u8 = 1;
const POLL_INTERVAL: Duration = Duration::from_secs(1);
const DOWNLOAD_TIMEOUT: Duration = Duration::from_secs(60);

pub(super) struct Evictor {
    node: Arc<Node>,
    applied: Arc<AppliedState>,
    signer: LocalSigner,
    signers: Arc<TaskSigners>,
    is_suspended: bool,
    restart: Option<Restart>,
    /// Those of `restart`. The applied state lacks them while a new disk catches up.
    exclusions: Exclusions,
    /// The order record at the start and its revocations, if the applied state then lacked one of its orders.
    recorded_exclusions: Option<(Arc<OrderRecord>, Exclusions)>,
    /// The latest eviction that was checked during this suspension, and the latest verified chain of a resolution. The
    /// requests for further tasks need not repeat their orders.
    checked_eviction: parking_lot::Mutex<Option<Signed<Eviction>>>,
    verified_chain: parking_lot::Mutex<Option<Arc<OperatorChain>>>,
    seal_limit_renewed: Notify,
    /// Held from a change of the files until the process restarts.
    transition: Mutex<()>,
    must_restart: Notify,
}

/// Returns the state that `Freeze` has saved, unless its eviction is complete.
pub(super) fn load_suspended_state(
    node: &Node,
    signer: &StoredSigner,
) -> anyhow::Result<Option<ClusterState>> {
    let (path, restart) = (get_suspension_path(node), load_restart(node)?);
    let load = || {
        if !path.try_exists()? {
            return anyhow::Ok(None);
        }
        let state = decode_suspended_state(fs::read(&path)?.into())?;
        check_cluster(node, &state)?;
        let responder = Responder {
            consortium: &node.consortium,
            state: &state,
            record: &signer.summarize_record(),
            restart_epoch: get_epoch(&restart),
            is_suspended: true,
        };
        if responder.stays_suspended() {
            return Ok(Some(state));
        }
        if let Some(restart) = &restart {
            let restored = ClusterState::decode(restart.state.clone())?;
            record_interrupted_rounds(node, &state, &restored);
            for (&id, task) in &state.tasks {
                let node = node.to_task(id, task.get_task_name());
                (restored.tasks.get(&id))
                    .inspect(|restored| record_interrupted_rounds(&node, task, restored));
            }
        }
        fs::remove_file(&path)?;
        Ok(None)
    };
    load().with_context(|| format!("cannot load {}", path.display()))
}

/// Suspends a stopped coordinator from its next start on, with the state in its log. Raft does not run, so
/// an eviction is possible even if a peer's messages or entries make it crash.
pub async fn suspend_coordinator(config_path: &Path) -> anyhow::Result<()> {
    let node = Node::load_file(config_path, Role::Coordinator)?;
    let _listener = (node.bind_listener()).context("stop the coordinator first")?;
    let signer = StoredSigner::open(&node)?;
    if load_suspended_state(&node, &signer)?.is_none() {
        let state = replay_stored_log(&node, get_recorded_epoch(&signer)).await?;
        store_suspended_state(&node, &state).context("cannot save the state")?;
    }
    Ok(())
}

/// Returns the epoch of the order record. A data directory that was absent during that eviction has no trace of it.
pub(super) fn get_recorded_epoch(signer: &StoredSigner) -> u32 {
    (signer.summarize_record().order_record).map_or(0, |record| record.get_epoch())
}

pub(super) fn decode_suspended_state(bytes: Bytes) -> anyhow::Result<ClusterState> {
    Ok(schema::ClusterState::decode_versioned(
        FORMAT_VERSION,
        bytes,
    )?)
}

fn store_suspended_state(node: &Node, state: &ClusterState) -> io::Result<()> {
    let bytes = schema::ClusterState::encode_versioned(FORMAT_VERSION, state);
    write_durably(&get_suspension_path(node), &[&bytes])
}

/// Serves the eviction and the certified rounds, until it completes or a signal arrives.
pub(super) async fn run_suspended(
    node: Arc<Node>,
    signer: StoredSigner,
    mut state: ClusterState,
) -> anyhow::Result<()> {
    restore_logged_receipts(&node, &mut state);
    node.monitor
        .raise_alarm("suspended", SUSPENSION_CAUSE.to_owned());
    let applied = Arc::new(AppliedState::new(state, 0));
    let signer = LocalSigner::new(signer, node.clone(), applied.clone());
    let mut tasks = Tasks::default();
    let proposals = ProposalStore::open(&node, &applied, signer.clone());
    let signers = TaskSigners::new(signer, &node, &applied);
    let evictor = Evictor::start(&node, &applied, &signers, true, &mut tasks)?;
    let task_routers = open_suspended_tasks(&node, &applied, &signers).await?;
    let router = proposals.add_routes(Router::new().route_tasks(&task_routers));
    let router = (evictor.add_routes(router)).suspend_other_routes(SUSPENSION_CAUSE);
    tasks.spawn_fallible(watch_revocation(node.clone(), applied.clone()));
    let guard = AccessGuard {
        applied,
        committees: node.consortium.to_chain()?,
        sources: None,
    };
    let router = guard.add_to(router);
    let authorize = move |peer: &Peer| evictor.authorize_peer(peer);
    tasks.serve(&node, node.bind_listener()?, router, authorize);
    node.run_until_signal(&mut tasks).await
}

/// Fails once two members deny this suspended coordinator, for which no restart is then left to come.
async fn watch_revocation(node: Arc<Node>, applied: Arc<AppliedState>) -> anyhow::Result<()> {
    let members = applied.list_peers(node.principal);
    while count_denials(&node, &members).await < REQUIRED_WITNESS_COUNT {
        sleep(NODE_LOST_TIMEOUT).await;
    }
    anyhow::bail!("coordinator {} was revoked or replaced", node.principal.id)
}

impl Evictor {
    pub fn start(
        node: &Arc<Node>,
        applied: &Arc<AppliedState>,
        signers: &Arc<TaskSigners>,
        is_suspended: bool,
        tasks: &mut Tasks,
    ) -> anyhow::Result<Arc<Self>> {
        let signer = signers.default.clone();
        let restart = load_restart(node)?;
        let exclusions = match &restart {
            Some(restart) if applied.read().get_epoch() < restart.order.statement.epoch => {
                ClusterState::decode(restart.state.clone())?
                    .roster
                    .exclusions
                    .clone()
            }
            _ => Exclusions::default(),
        };
        // A later restart has chosen among the forks of the orders.
        let record = signer.summarize_record().order_record.filter(|record| {
            record.get_epoch() >= get_epoch(&restart)
                && !record.is_covered_by(&applied.read().operator_chain)
        });
        let committees = node.consortium.to_chain()?;
        let recorded_exclusions = record.map(|record| {
            let exclusions = record.derive_exclusions(&node.consortium, &committees);
            (record, exclusions)
        });
        let evictor = Arc::new(Self {
            node: node.clone(),
            applied: applied.clone(),
            signer,
            signers: signers.clone(),
            is_suspended,
            restart,
            exclusions,
            recorded_exclusions,
            checked_eviction: Default::default(),
            verified_chain: Default::default(),
            seal_limit_renewed: Notify::new(),
            transition: Mutex::default(),
            must_restart: Notify::new(),
        });
        tasks.spawn(evictor.clone().follow_restarts());
        tasks.spawn(evictor.clone().expire_seal_limits());
        tasks.spawn_fallible(evictor.clone().restart_process());
        Ok(evictor)
    }

    /// Denies a peer that the applied state, the latest restart or the order record has revoked.
    pub fn authorize_peer(&self, peer: &Peer) -> Result<(), Status> {
        check_not_revoked(&self.exclusions, peer)?;
        let state = self.applied.read();
        if let Some((record, exclusions)) = &self.recorded_exclusions
            && exclusions.is_revoked(peer.principal, peer.public_key)
            && !record.is_covered_by(&state.operator_chain)
        {
            return check_not_revoked(exclusions, peer);
        }
        check_not_revoked(&state.roster.exclusions, peer)
    }

    pub fn add_routes(self: &Arc<Self>, router: Router) -> Router {
        router
            .route(self, Self::read_state)
            .route(self, Self::read_transcript)
            .route(self, Self::limit_seals)
            .route(self, Self::sign_announcement)
            .route(self, Self::sign_receipts)
            .route(self, Self::freeze_signer)
            .route(self, Self::resolve_round)
            .route(self, Self::confirm_restart)
            .route(self, |evictor: Arc<Self>, _, GetRestartOrder(epoch)| {
                ready(Ok(evictor.find_restart(epoch).map(|it| it.order.clone())))
            })
            .route(self, |evictor: Arc<Self>, _, GetRestart(epoch)| {
                ready(Ok(evictor.find_restart(epoch).cloned()))
            })
    }

    fn find_restart(&self, known_epoch: u32) -> Option<&Restart> {
        (self.restart.as_ref()).filter(|restart| restart.order.statement.epoch > known_epoch)
    }

    /// Runs `decide` on a copy of the applied state, so that it holds no lock.
    async fn run_responder<T: Send + 'static>(
        self: &Arc<Self>,
        decide: impl FnOnce(&Responder, &Node) -> T + Send + 'static,
    ) -> T {
        let evictor = self.clone();
        run_blocking(move || {
            // The state is at least as recent as the record.
            let record = evictor.signer.summarize_record();
            let state = evictor.applied.read().clone();
            let responder = Responder {
                consortium: &evictor.node.consortium,
                state: &state,
                record: &record,
                restart_epoch: get_epoch(&evictor.restart),
                is_suspended: evictor.is_suspended,
            };
            decide(&responder, &evictor.node)
        })
        .await
    }

    async fn read_state(self: Arc<Self>, _: Peer, _: ReadState) -> Result<Bytes, Status> {
        Ok((self.run_responder(|responder, _| responder.state.encode().into())).await)
    }

    async fn read_transcript(
        self: Arc<Self>,
        peer: Peer,
        ReadTranscript { with_receipts }: ReadTranscript,
    ) -> Result<MemberState, Status> {
        drop(self.transition.lock().await);
        let signers = self.signers.clone();
        let describe = move |responder: &Responder, node: &Node| {
            if responder.is_admin(peer.principal, peer.public_key) {
                let mut described =
                    responder.describe_state(with_receipts, |blob| read_participants(node, blob));
                described.transcript.tasks = describe_tasks(responder, &signers, with_receipts);
                return described;
            }
            // If an order has added that operator, the coordinators that hold it hold all of this log too.
            let state = ClusterState::new(&node.consortium);
            let without_log = Responder {
                state: &state,
                ..*responder
            };
            let transcript = match responder.is_suspended {
                true => Transcript {
                    orders: Vec::new(),
                    announcements: Vec::new(),
                    ..without_log.describe_state(false, |_| None).transcript
                },
                false => state.to_transcript(false),
            };
            MemberState {
                transcript,
                ..responder.describe_state(false, |_| None)
            }
        };
        Ok(self.run_responder(describe).await)
    }

    async fn limit_seals(
        self: Arc<Self>,
        peer: Peer,
        LimitSeals(last_round, task, evicted, approvals): LimitSeals,
    ) -> Result<SealProgress, Status> {
        // A member whose log lacks the task seals none of its rounds, and may never get that log.
        let Ok(signer) = self.signers.get_signer(task) else {
            return Ok(SealProgress::default());
        };
        let is_authorized = {
            let (state, approvals) = (self.applied.read(), approvals.as_ref());
            check_operator(&state, &peer, OperatorRole::Admin).is_ok()
                && (state
                    .get_authority()
                    .check_eviction(peer.principal, evicted, approvals))
                .is_ok()
                && approvals.is_none_or(|it| it.check_expiry(get_unix_time_s()).is_ok())
        };
        if !is_authorized {
            return signer.run_step(|signer, _| Ok(signer.get_seal_progress()));
        }
        failpoint::trigger("seals_limited");
        self.seal_limit_renewed.notify_one();
        signer.run_step(|signer, _| Ok(signer.limit_seals(Some(last_round))))
    }

    /// Lets rounds go on if the operator's command has ended before the freeze.
    async fn expire_seal_limits(self: Arc<Self>) -> Infallible {
        loop {
            self.seal_limit_renewed.notified().await;
            while (timeout(SEAL_LIMIT_TIMEOUT, self.seal_limit_renewed.notified()).await).is_ok() {}
            for (_, signer) in self.signers.list_signers() {
                _ = signer.run_step(|signer, _| Ok(signer.limit_seals(None)));
            }
        }
    }

    async fn freeze_signer(
        self: Arc<Self>,
        peer: Peer,
        Freeze(order, transcript, approvals, task): Freeze,
    ) -> Result<Report, Status> {
        if order.signer != peer.principal {
            let message = format!("expected an order of {}", peer.principal);
            return Err(Status::invalid_argument(message));
        }
        (approvals
            .iter()
            .try_for_each(|it| it.check_expiry(get_unix_time_s())))
        .map_err(|error| Status::invalid_argument(error.to_string()))?;
        let freeze = async move {
            let (_exclusive, eviction) = (self.transition.lock().await, order.statement.clone());
            self.check_freeze(order, transcript, approvals).await?;
            let freeze = async |task, signer: LocalSigner| {
                (signer.commit_step(|signer, _| signer.freeze(&eviction.to_task(task)))).await
            };
            if self.is_suspended {
                return freeze(task, self.signers.open_frozen(task).await?).await;
            }
            // No signer gets ahead of the saved state. One that fails here is frozen again before it reports.
            freeze(None, self.signer.clone()).await?;
            let signers = self.signers.list_signers().into_iter();
            join_all(signers.map(|(task, signer)| freeze(task, signer))).await;
            failpoint::trigger("signer_frozen");
            let saved = self.run_responder(|it, node| store_suspended_state(node, it.state));
            saved.await.map_err(to_retry)?;
            self.must_restart.notify_one();
            std::future::pending().await
        };
        tokio::spawn(freeze).await.map_err(to_retry)?
    }

    async fn check_freeze(
        self: &Arc<Self>,
        order: Signed<Eviction>,
        transcript: Transcript,
        approvals: Option<Approvals>,
    ) -> Result<(), Status> {
        if self.checked_eviction.lock().as_ref() == Some(&order) {
            return Ok(());
        }
        let checked = order.clone();
        let check = self
            .run_responder(move |it, _| it.check_freeze(&order, &transcript, approvals.as_ref()));
        if !(check.await).map_err(|violation| Status::invalid_argument(violation.to_string()))? {
            let message = "it has restarted meanwhile; run the command again";
            return Err(Status::failed_precondition(message));
        }
        // Only then does the state stay the same.
        *self.checked_eviction.lock() = self.is_suspended.then_some(checked);
        Ok(())
    }

    async fn resolve_round(
        self: Arc<Self>,
        _: Peer,
        Resolve(resolution, task, head): Resolve,
    ) -> Result<SignedSettlement, Status> {
        let signer = self.signers.get_signer(task)?;
        let known = (self.verified_chain.lock().clone()).filter(|it| Some(it.get_head()) == head);
        let chain = match known {
            Some(chain) => chain,
            None if head.is_some() => {
                let message = "it lacks the orders of the resolution";
                return Err(Status::failed_precondition(message));
            }
            None => {
                let consortium = &signer.get_node().consortium;
                let chain = Arc::new(signer.run_step(|_, _| resolution.verify_orders(consortium))?);
                self.verified_chain.lock().insert(chain).clone()
            }
        };
        let settlement = (signer
            .commit_step(|signer, _| signer.resolve_with_chain(&resolution, &chain)))
        .await?;
        failpoint::trigger("eviction_resolved");
        Ok(settlement)
    }

    async fn sign_announcement(
        self: Arc<Self>,
        _: Peer,
        SignAnnouncement(announcement, certificate, changes): SignAnnouncement,
    ) -> Result<Signed<Announcement>, Status> {
        self.select_signer(&certificate)?.run_step(|signer, _| {
            signer.sign_ended_announcement(announcement, &certificate, &changes)
        })
    }

    async fn sign_receipts(
        self: Arc<Self>,
        _: Peer,
        SignReceipts(certificate, changes): SignReceipts,
    ) -> Result<Signed<AcceptanceBatch>, Status> {
        self.select_signer(&certificate)?
            .run_step(|signer, _| signer.sign_receipts(&certificate, &changes))
    }

    fn select_signer(&self, certificate: &Endorsed<Certificate>) -> Result<LocalSigner, Status> {
        (self.signers).get_signer(Some(TaskId::from_cluster_id(
            certificate.statement.cluster_id,
        )))
    }

    /// Succeeds only once this coordinator runs on `restart`, so the operator repeats the call after the `exec`.
    async fn confirm_restart(
        self: Arc<Self>,
        _: Peer,
        InstallRestart(restart): InstallRestart,
    ) -> Result<(), Status> {
        if (self.restart.as_ref()).is_some_and(|installed| installed.order == restart.order) {
            return Ok(());
        }
        self.install_restart(restart, false).await?;
        let message = "another eviction has superseded this one; run the command again";
        Err(Status::failed_precondition(message))
    }

    /// Returns only if this coordinator has no use for `restart`, or refuses it. `is_witnessed` means that two peers offer it.
    async fn install_restart(
        self: Arc<Self>,
        restart: Restart,
        is_witnessed: bool,
    ) -> Result<(), Status> {
        let install = async move {
            let _exclusive = self.transition.lock().await;
            let store = move |responder: &Responder, node: &Node| {
                let checked = responder.check_restart(&restart).and_then(|is_due| {
                    if is_due && !is_witnessed {
                        responder.check_restart_expiry(&restart, get_unix_time_s())?;
                    }
                    Ok(is_due)
                });
                let is_due = checked.map_err(|error| {
                    Status::invalid_argument(format!("the restart is invalid: {error}"))
                })?;
                let stored = is_due.then(|| store_restart(node, &restart));
                stored.transpose().map_err(to_retry)
            };
            if self.run_responder(store).await?.is_none() {
                return Ok(());
            }
            failpoint::trigger("restart_stored");
            self.must_restart.notify_one();
            std::future::pending().await
        };
        tokio::spawn(install).await.map_err(to_retry)?
    }

    /// Asks each peer that is not revoked for a restart that this coordinator has missed.
    async fn follow_restarts(self: Arc<Self>) -> Infallible {
        let configured = self
            .node
            .consortium
            .to_chain()
            .expect("load_consortium has validated the chain");
        loop {
            let logged = self.applied.read().committees.get_latest().clone();
            let committee = std::cmp::max_by_key(&logged, configured.get_latest(), |committee| {
                committee.version
            });
            let epoch = get_epoch(&self.restart).max(self.applied.read().get_epoch());
            let is_revoked = |peer| {
                self.exclusions.revoked_principals.contains(&peer)
                    || self.applied.read().roster.is_revoked(peer)
            };
            let peers = (committee.members.iter()).filter(|member| !is_revoked(member.id.into()));
            let mut polls = FuturesUnordered::from_iter(peers.map(async |member| {
                let (client, endpoint) = (&self.node.client, get_endpoint(member));
                let response = (client.call(&endpoint, GetRestartOrder(epoch), CALL_TIMEOUT)).await;
                (endpoint, response)
            }));
            let mut orders = Vec::new();
            while let Some((peer, response)) = polls.next().await {
                let Ok(Some(order)) = response else {
                    continue;
                };
                let (offered, other_orders) = (order.clone(), orders.clone());
                let is_witnessed = orders.contains(&order);
                orders.push(order.clone());
                let check =
                    self.run_responder(move |it, _| it.needs_restart(&offered, &other_orders));
                if check.await
                    && let Err(status) = self
                        .clone()
                        .download_restart(&peer, epoch, &order, is_witnessed)
                        .await
                {
                    let (peer, cause) = (peer.principal, status.message());
                    tracing::warn!(%peer, cause, "cannot follow a restart");
                }
            }
            sleep(POLL_INTERVAL).await;
        }
    }

    /// Installs the restart of `order`, and no other.
    async fn download_restart(
        self: Arc<Self>,
        peer: &Endpoint,
        known_epoch: u32,
        order: &Signed<RestartOrder>,
        is_witnessed: bool,
    ) -> Result<(), Status> {
        let call = (self.node.client).call(peer, GetRestart(known_epoch), DOWNLOAD_TIMEOUT);
        let restart = call.await?.filter(|restart| restart.order == *order);
        let restart = restart.ok_or_else(|| to_retry("the restart differs from its order"))?;
        self.install_restart(restart, is_witnessed).await
    }

    /// Replaces the process with itself, which ends every task and connection of the old Raft group.
    async fn restart_process(self: Arc<Self>) -> anyhow::Result<()> {
        // Once an upgrade has replaced the file, `current_exe` returns a path that does not exist.
        let binary = env::current_exe()?;
        self.must_restart.notified().await;
        // The new process would not know of the signal. The next start goes on with the eviction.
        if self.node.has_stop_signal.load(SeqCst) {
            return std::future::pending().await;
        }
        tracing::warn!("restarting for an eviction");
        let error = Command::new(binary).args(env::args_os().skip(1)).exec();
        Err(error).context("cannot restart the process; start it again")
    }
}

fn get_epoch(restart: &Option<Restart>) -> u32 {
    restart
        .as_ref()
        .map_or(0, |restart| restart.order.statement.epoch)
}

fn get_suspension_path(node: &Node) -> PathBuf {
    node.config.data_directory.join(SUSPENSION_FILE_NAME)
}
