//! A coordinator's part in an eviction, which needs neither a leader nor the log.
//!
//! 1. `Freeze` freezes the signer, saves the applied state and restarts the process. It is then
//!    *suspended*: it serves only this module, so nothing that the evicted coordinator sends has an effect.
//! 2. `Resolve` signs the end of the round in progress.
//! 3. `InstallRestart` stores the state that the operator has merged, and restarts the process on it.
//!
//! Every step is idempotent. A coordinator that misses the last one gets the restart from a peer.

use std::{
    convert::Infallible,
    env, fs, io,
    os::unix::process::CommandExt,
    path::{Path, PathBuf},
    process::Command,
    sync::Arc,
    time::Duration,
};

use anyhow::Context;
use bytes::Bytes;
use proofgate_core::{
    Role,
    protobuf::Message,
    signer::{Report, SignedSettlement},
    state::{ClusterState, Restart},
};
use proofgate_proto::{
    get_endpoint,
    operator::{Freeze, InstallRestart, ReadState, Resolve},
};
use proofgate_transport::{Peer, Router, Status};
use tokio::{
    sync::{Mutex, Notify},
    time::sleep,
};

use super::signing::{LocalSigner, StoredSigner};
use crate::{
    failpoint,
    files::write_durably,
    node::{Node, Tasks, check_not_revoked, run_blocking, to_retry},
    raft::{AppliedState, load_restart, replay_stored_log, store_restart},
    rpc::GetRestart,
    schema,
};

const SUSPENSION_FILE_NAME: &str = "suspended-state";
const FORMAT_VERSION: u8 = 1;
const POLL_INTERVAL: Duration = Duration::from_secs(1);
const POLL_TIMEOUT: Duration = Duration::from_secs(10);

pub(super) struct Evictor {
    node: Arc<Node>,
    applied: Arc<AppliedState>,
    signer: LocalSigner,
    is_suspended: bool,
    restart: Option<Restart>,
    /// Held from a change of the files until the process restarts.
    transition: Mutex<()>,
    must_restart: Notify,
}

/// Returns the state that `Freeze` has saved, unless its eviction is complete.
pub(super) fn load_suspended_state(node: &Node) -> anyhow::Result<Option<ClusterState>> {
    let path = get_suspension_path(node);
    let load = || {
        if !path.try_exists()? {
            return anyhow::Ok(None);
        }
        let state: ClusterState =
            schema::ClusterState::decode_versioned(FORMAT_VERSION, fs::read(&path)?.into())?;
        if get_epoch(&load_restart(node)?) <= state.get_epoch() {
            return Ok(Some(state));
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
    if load_suspended_state(&node)?.is_none() {
        let state = replay_stored_log(&node).await?;
        store_suspended_state(&node, &state).context("cannot save the state")?;
    }
    Ok(())
}

fn store_suspended_state(node: &Node, state: &ClusterState) -> io::Result<()> {
    let bytes = schema::ClusterState::encode_versioned(FORMAT_VERSION, state);
    write_durably(&get_suspension_path(node), &[&bytes])
}

/// Serves the eviction alone, until it completes or a signal arrives.
pub(super) async fn run_suspended(
    node: Arc<Node>,
    signer: StoredSigner,
    state: ClusterState,
) -> anyhow::Result<()> {
    node.monitor.raise_alarm(
        "suspended",
        "an eviction is in progress; if `proofgate operator evict` has failed, run it again"
            .to_owned(),
    );
    let applied = Arc::new(AppliedState::new(state, 0));
    let signer = LocalSigner::new(signer, node.clone(), applied.clone());
    let mut tasks = Tasks::default();
    let router =
        Evictor::start(&node, &applied, signer, true, &mut tasks)?.add_routes(Router::new());
    tasks.serve(
        &node,
        node.bind_listener()?,
        router.suspend_other_routes("an eviction is in progress"),
        move |peer| check_not_revoked(&applied.read().roster.exclusions, peer),
    );
    node.run_until_signal(&mut tasks).await
}

impl Evictor {
    pub fn start(
        node: &Arc<Node>,
        applied: &Arc<AppliedState>,
        signer: LocalSigner,
        is_suspended: bool,
        tasks: &mut Tasks,
    ) -> anyhow::Result<Arc<Self>> {
        let evictor = Arc::new(Self {
            node: node.clone(),
            applied: applied.clone(),
            signer,
            is_suspended,
            restart: load_restart(node)?,
            transition: Mutex::default(),
            must_restart: Notify::new(),
        });
        tasks.spawn(evictor.clone().follow_restarts());
        tasks.spawn_fallible(evictor.clone().restart_process());
        Ok(evictor)
    }

    pub fn add_routes(self: &Arc<Self>, router: Router) -> Router {
        router
            .route(self, Self::read_state)
            .route(self, Self::freeze_signer)
            .route(self, Self::resolve_round)
            .route(self, |evictor: Arc<Self>, _, InstallRestart(restart)| {
                evictor.install_restart(restart)
            })
            .route(
                self,
                |evictor: Arc<Self>, _, GetRestart(epoch)| async move {
                    let restart = evictor.restart.as_ref();
                    Ok(restart
                        .filter(|restart| restart.order.statement.epoch > epoch)
                        .cloned())
                },
            )
    }

    async fn read_state(self: Arc<Self>, _: Peer, _: ReadState) -> Result<Bytes, Status> {
        drop(self.transition.lock().await);
        let state = self.applied.read().clone();
        Ok(run_blocking(move || state.encode().into()).await)
    }

    async fn freeze_signer(
        self: Arc<Self>,
        peer: Peer,
        Freeze(order): Freeze,
    ) -> Result<Report, Status> {
        let verified = self.applied.read().operator_chain.verify(&order);
        verified.map_err(|violation| Status::invalid_argument(violation.to_string()))?;
        if order.signer != peer.principal {
            return Err(Status::invalid_argument(format!(
                "expected an order of {}",
                peer.principal
            )));
        }
        let freeze = async move {
            let _exclusive = self.transition.lock().await;
            let report = self
                .signer
                .commit_step(|signer, _| signer.freeze(&order.statement))
                .await?;
            if self.is_suspended {
                return Ok(report);
            }
            failpoint::trigger("signer_frozen");
            let (state, node) = (self.applied.read().clone(), self.node.clone());
            let save = move || store_suspended_state(&node, &state);
            run_blocking(save).await.map_err(to_retry)?;
            self.must_restart.notify_one();
            std::future::pending().await
        };
        tokio::spawn(freeze).await.map_err(to_retry)?
    }

    async fn resolve_round(
        self: Arc<Self>,
        _: Peer,
        Resolve(resolution): Resolve,
    ) -> Result<SignedSettlement, Status> {
        // A signer that resumed beside the old log could sign the next round in it.
        if !self.is_suspended {
            return Err(Status::failed_precondition(
                "this coordinator is not suspended",
            ));
        }
        let settlement = self
            .signer
            .commit_step(|signer, state| {
                signer.resolve(&resolution, state.model.map(|(model, _)| model))
            })
            .await?;
        failpoint::trigger("eviction_resolved");
        Ok(settlement)
    }

    /// Returns only if this coordinator is in the epoch of `restart` already, or refuses it.
    async fn install_restart(self: Arc<Self>, restart: Restart) -> Result<(), Status> {
        let install = async move {
            let _exclusive = self.transition.lock().await;
            if restart.order.statement.epoch <= self.get_known_epoch() {
                return Ok(());
            }
            let (node, own) = (self.node.clone(), self.applied.read().clone());
            let store = move || {
                let verified = restart.verify(&node.consortium, &own);
                verified.map_err(|error| {
                    Status::invalid_argument(format!("the restart is invalid: {error}"))
                })?;
                store_restart(&node, &restart).map_err(to_retry)
            };
            run_blocking(store).await?;
            failpoint::trigger("restart_stored");
            self.must_restart.notify_one();
            std::future::pending().await
        };
        tokio::spawn(install).await.map_err(to_retry)?
    }

    fn get_known_epoch(&self) -> u32 {
        get_epoch(&self.restart).max(self.applied.read().get_epoch())
    }

    /// Asks each peer in turn for a restart that this coordinator has missed.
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
            let polls = committee.members.iter().map(async |member| {
                let request = GetRestart(self.get_known_epoch());
                let response = self.node.client.call(&get_endpoint(member), request, POLL_TIMEOUT).await;
                if let Ok(Some(restart)) = response
                    && let Err(status) = self.clone().install_restart(restart).await
                {
                    tracing::warn!(peer = %member.id, cause = status.message(), "cannot follow a restart");
                }
            });
            futures::future::join_all(polls).await;
            sleep(POLL_INTERVAL).await;
        }
    }

    /// Replaces the process with itself, which ends every task and connection of the old Raft group.
    async fn restart_process(self: Arc<Self>) -> anyhow::Result<()> {
        // Once an upgrade has replaced the file, `current_exe` returns a path that does not exist.
        let binary = env::current_exe()?;
        self.must_restart.notified().await;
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
