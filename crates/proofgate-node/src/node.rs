//! What every node process has: its configuration, identity, connections and monitor.

use std::{
    convert::Infallible,
    fmt::Display,
    path::Path,
    sync::{Arc, atomic::AtomicBool},
};

use anyhow::{Context, ensure};
use futures::FutureExt;
use proofgate_core::{Consortium, CoordinatorId, Principal, Role, TaskId, state::Exclusions};
pub(crate) use proofgate_dataplane::run_blocking;
use proofgate_proto::{
    bank::{AwaitCertificate, GetRevocation, GetRound, SignRefusal, SignRevocation},
    blob::SubscribeToResult,
    load_consortium,
};
use proofgate_transport::{
    Blocklist, Client, Code, FileShortage, Identity, Peer, Relays, Router, Rpc, Status,
};
use tokio::{
    net::TcpListener,
    signal::unix::{SignalKind, signal},
    task::JoinSet,
};

use crate::{
    NodeConfig, bank_downloads::BankDownloads, held_rounds::HeldRoundStore, monitor::Monitor,
    overload::CoordinatorOverload, scheduling_probe::OVERLOAD_WINDOW,
};

/// Hashing this much takes about 50 µs.
const MAX_INLINE_WORK_BYTES: usize = 128 << 10;

/// A node process. A further task has a copy with its own directory, root of trust, alarms and request header.
pub(crate) struct Node {
    pub config: NodeConfig,
    pub consortium: Consortium,
    pub identity: Identity,
    pub principal: Principal,
    /// Random for each start of the process.
    pub incarnation: u64,
    /// The coordinators whose revocation others have confirmed. An evicted one keeps its seat, so it stays in
    /// every list of members, but neither client calls it.
    pub revoked_coordinators: Blocklist,
    pub client: Client,
    /// Fetches folds and mask sums on connections of its own, so that no heartbeat, signature or key waits behind them.
    pub sum_client: Client,
    pub relays: Relays,
    pub monitor: Arc<Monitor>,
    pub overload: Arc<CoordinatorOverload>,
    pub held_rounds: Arc<HeldRoundStore>,
    pub bank_downloads: Arc<BankDownloads>,
    /// Set by the handler of SIGTERM and SIGINT itself, before any task has woken up.
    pub has_stop_signal: Arc<AtomicBool>,
}

impl Node {
    /// Loads the files that `config` names. The certificate must be for `role`.
    pub fn load(config: NodeConfig, role: Role) -> anyhow::Result<Arc<Self>> {
        let consortium = load_consortium(&config.consortium)?;
        let identity = Identity::load(&config.identity_directory)?;
        identity
            .get_peers()
            .follow_committees(&consortium.to_chain()?);
        let principal = identity.get_principal();
        ensure!(
            principal.role == role,
            "the certificate in {} is for {principal}; expected the role {}",
            config.identity_directory.display(),
            role.as_str()
        );
        let monitor = Arc::new(Monitor::new(&identity));
        let alarms = monitor.clone();
        let relays = Relays::new(&identity, config.proxy.as_ref(), move |callee, path| {
            let relays = Vec::from_iter(path.iter().map(|relay| relay.principal.to_string()));
            let message = format!(
                "{callee} is reachable only through {}",
                relays.join(" and ")
            );
            alarms.raise_alarm("link_cut", message);
        });
        let revoked_coordinators = Blocklist::default();
        let [client, sum_client] = [(); 2].map(|()| {
            Client::new(&identity, config.proxy.as_ref())
                .with_blocklist(revoked_coordinators.clone())
                .with_relays(&relays)
        });
        Ok(Arc::new(Self {
            held_rounds: Arc::new(HeldRoundStore::open(&config.data_directory)),
            config,
            consortium,
            identity,
            principal,
            incarnation: rand::random(),
            revoked_coordinators,
            client,
            sum_client,
            relays,
            monitor,
            overload: Arc::default(),
            bank_downloads: Arc::default(),
            has_stop_signal: Arc::default(),
        }))
    }

    /// Returns this node for the further `task`.
    pub fn to_task(&self, task: TaskId, name: &str) -> Arc<Self> {
        let data_directory = self
            .config
            .data_directory
            .join("tasks")
            .join(task.to_string());
        Arc::new(Self {
            config: NodeConfig {
                data_directory,
                ..self.config.clone()
            },
            consortium: self.consortium.to_task(task),
            identity: self.identity.clone(),
            principal: self.principal,
            overload: self.overload.clone(),
            held_rounds: self.held_rounds.clone(),
            bank_downloads: self.bank_downloads.clone(),
            incarnation: self.incarnation,
            revoked_coordinators: self.revoked_coordinators.clone(),
            client: self.client.to_task(Some(task)),
            sum_client: self.sum_client.to_task(Some(task)),
            relays: self.relays.clone(),
            monitor: self.monitor.open_task(name),
            has_stop_signal: self.has_stop_signal.clone(),
        })
    }

    /// Returns the data directory of the default task, which contains those of the others.
    pub fn get_cluster_directory(&self) -> &Path {
        let depth = if self.consortium.task.is_some() { 2 } else { 0 };
        (self.config.data_directory.ancestors().nth(depth))
            .expect("`to_task` appends two components")
    }

    /// Has `router` raise an alarm for each message of another node that it cannot decode.
    pub fn report_decode_errors(&self, router: Router) -> Router {
        let monitor = self.monitor.clone();
        router.observe_decode_errors(move |peer, status| {
            if !matches!(peer.principal.role, Role::Bank | Role::Operator) {
                monitor.report_unreadable_message(peer.principal, status.message());
            }
        })
    }

    /// Returns whether this node has just cut off a bank for lack of files, and raises the alarm for that.
    pub fn check_file_limit(&self) -> bool {
        let shortage = self.identity.get_peers().find_file_shortage();
        let shortage = shortage.filter(|it| it.occurred_at.elapsed() < OVERLOAD_WINDOW);
        if let Some(FileShortage { file_limit, .. }) = shortage {
            let message = format!(
                "this node closes connections that banks are using, since its limit on open files is {file_limit}; allow it one per bank, and more"
            );
            self.monitor.set_alarm("file_limit", Some(message));
        }
        shortage.is_some()
    }

    pub fn load_file(config_path: &Path, role: Role) -> anyhow::Result<Arc<Self>> {
        Self::load(NodeConfig::load(config_path)?, role)
    }

    /// Returns the id of this node, which must be a coordinator.
    pub fn get_coordinator_id(&self) -> CoordinatorId {
        CoordinatorId(self.principal.id)
    }

    pub fn bind_listener(&self) -> anyhow::Result<TcpListener> {
        let address = self.config.get_listen_address()?;
        proofgate_transport::bind(address).with_context(|| format!("cannot listen on {address}"))
    }

    /// Serves the monitor, if it is configured, and runs `tasks` until one fails or a signal arrives.
    pub async fn run_until_signal(&self, tasks: &mut Tasks) -> anyhow::Result<()> {
        if let Some(address) = self.config.monitor_address {
            tasks.spawn_fallible(crate::monitor::serve(
                address,
                self.config.clone(),
                self.monitor.clone(),
            ));
        }
        tasks.spawn(self.monitor.clone().watch_certificate_expiry());
        tracing::info!(node = %self.principal, "started");
        let (mut terminate, mut interrupt) = (
            signal(SignalKind::terminate())?,
            signal(SignalKind::interrupt())?,
        );
        for kind in [SignalKind::terminate(), SignalKind::interrupt()] {
            signal_hook::flag::register(kind.as_raw_value(), self.has_stop_signal.clone())?;
        }
        tokio::select! {
            error = tasks.wait_for_failure() => Err(error),
            _ = terminate.recv() => Ok(()),
            _ = interrupt.recv() => Ok(()),
        }
    }
}

/// Background tasks that never end by themselves. Dropping the set cancels them.
#[derive(Default)]
pub(crate) struct Tasks(JoinSet<anyhow::Error>);

impl Tasks {
    pub fn spawn(&mut self, task: impl Future<Output = Infallible> + Send + 'static) {
        self.0.spawn(async { match task.await {} });
    }

    pub fn spawn_fallible<T>(
        &mut self,
        task: impl Future<Output = anyhow::Result<T>> + Send + 'static,
    ) {
        self.0.spawn(async {
            task.await
                .err()
                .unwrap_or_else(|| anyhow::anyhow!("a background task ended"))
        });
    }

    /// Serves `router` to the peers that `authorize` admits.
    pub fn serve(
        &mut self,
        node: &Node,
        listener: TcpListener,
        router: Router,
        authorize: impl Fn(&Peer) -> Result<(), Status> + Send + Sync + 'static,
    ) {
        let authorizer = Arc::new(move |peer: &Peer, path: &'static str| match path {
            GetRevocation::PATH | SignRefusal::PATH | SignRevocation::PATH => Ok(()),
            _ => authorize(peer),
        });
        let mut router = crate::link_probe::add_routes(router);
        if matches!(node.principal.role, Role::Coordinator | Role::Ingest) {
            router = router.relay_connections(&node.relays);
        }
        // A bank repeats these at no cost to its round.
        let router = router.mark_long_polls(&[
            GetRound::PATH,
            AwaitCertificate::PATH,
            SubscribeToResult::PATH,
        ]);
        let router = node.report_decode_errors(router.require_cluster(node.consortium.cluster_id));
        let server = proofgate_transport::serve(
            listener,
            node.identity.clone(),
            router,
            node.config.bank_limits.clone(),
            authorizer,
        );
        self.spawn_fallible(server.map(Ok));
    }

    pub async fn wait_for_failure(&mut self) -> anyhow::Error {
        match self.0.join_next().await {
            Some(result) => result.unwrap_or_else(anyhow::Error::from),
            None => std::future::pending().await,
        }
    }
}

/// Runs CPU-bound `work` on `byte_count` bytes. Little of it costs less than two thread switches, and runs in place.
pub(crate) async fn run_computation<T: Send + 'static>(
    byte_count: usize,
    work: impl FnOnce() -> T + Send + 'static,
) -> T {
    if byte_count <= MAX_INLINE_WORK_BYTES {
        work()
    } else {
        run_blocking(work).await
    }
}

/// Turns a failure of this node into the status that asks the caller to retry.
pub(crate) fn to_retry(cause: impl Display) -> Status {
    Status::unavailable(format!("{cause:#}"))
}

/// Prepares another node's `status` for this node's caller. A denial concerns this node, which may
/// have been revoked or replaced, so the caller must retry elsewhere.
pub(crate) fn relay_status(status: Status) -> Status {
    match status.code() {
        Code::PermissionDenied => to_retry(status.message()),
        _ => status,
    }
}

pub(crate) fn check_not_revoked(exclusions: &Exclusions, peer: &Peer) -> Result<(), Status> {
    if exclusions.is_revoked(peer.principal, peer.public_key) {
        return Err(Status::permission_denied(format!(
            "{} with key {} is revoked",
            peer.principal, peer.public_key
        )));
    }
    Ok(())
}
