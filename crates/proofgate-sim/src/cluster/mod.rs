//! A cluster of real node processes on this machine, with faults on request.
//!
//! ```no_run
//! # async fn run() -> anyhow::Result<()> {
//! use proofgate_core::{BankId, state::Operation};
//! use proofgate_sim::{ClusterSpecification, LocalCluster, workload::Topology};
//!
//! let specification = ClusterSpecification::new(Topology::default(), 20, 4_096, Default::default())?;
//! let cluster = LocalCluster::create_temporary("target/release/proofgate", &specification)?;
//! cluster.enable_partitions()?;
//! let operator = cluster.start().await?;
//! operator.operate(Operation::Resume { round_limit: Some(1) }).await?;
//! let bank = cluster.open_bank(BankId(1))?;
//! cluster.partition_node(cluster.wait_for_leader().await?);
//! # Ok(()) }
//! ```

mod control;
mod disk_queue;
mod durable_files;
mod layout;
mod node;
mod ports;
mod specification;
mod sync_delay;
mod usage;

use std::{
    collections::BTreeMap,
    path::{Path, PathBuf},
    sync::{Arc, Weak},
    time::{Duration, SystemTime},
};

use anyhow::Context;
use futures::{StreamExt, stream::FuturesUnordered};
use parking_lot::Mutex;
use proofgate_client::{Bank, ClientConfig, Operator};
use proofgate_core::{BankId, Member, Principal, Role};
use proofgate_proto::{operator::GetStatus, status::ClusterStatus};
use proofgate_transport::{Client, Endpoint, Identity};

use self::node::NodeProcess;
pub use self::{
    layout::{ClusterDirectory, NodeDirectory},
    ports::PortReservation,
    specification::ClusterSpecification,
    usage::{Usage, UsageMeter},
};
use crate::{network::ServiceNetwork, workload::Topology};

const POLL_INTERVAL: Duration = Duration::from_millis(50);
const POLLS_PER_USAGE_SAMPLE: u32 = 10;
const STATUS_TIMEOUT: Duration = Duration::from_secs(1);
const STARTUP_TIMEOUT: Duration = Duration::from_secs(60);

/// A node's process that ended without being killed by [`LocalCluster`].
#[derive(Clone, Debug)]
pub struct NodeExit {
    /// The node.
    pub node: Principal,
    /// When the exit was seen.
    pub time: SystemTime,
    /// The exit status.
    pub status: std::process::ExitStatus,
}

#[derive(Default)]
struct Processes {
    nodes: BTreeMap<Principal, NodeProcess>,
    exits: Vec<NodeExit>,
}

/// Runs and supervises the nodes of a [`ClusterDirectory`].
///
/// The processes end when the cluster is dropped or this process dies. A node that exits by itself
/// is restarted. A method that takes a node panics if the cluster has no such node.
pub struct LocalCluster {
    binary: PathBuf,
    directory: ClusterDirectory,
    processes: Arc<Mutex<Processes>>,
    network: std::sync::OnceLock<ServiceNetwork>,
    reservations: Mutex<Vec<PortReservation>>,
    status_client: Client,
    temporary_directory: Option<tempfile::TempDir>,
}

impl LocalCluster {
    /// Lays out a cluster in `path`. Its nodes will run `binary`; none is started yet.
    pub fn create(
        binary: impl Into<PathBuf>,
        path: &Path,
        specification: &ClusterSpecification,
    ) -> anyhow::Result<Self> {
        let (directory, reservations) = ClusterDirectory::create(path, specification)?;
        Self::new(binary.into(), directory, reservations)
    }

    /// Like [`Self::create`], in a temporary directory that is deleted on drop.
    pub fn create_temporary(
        binary: impl Into<PathBuf>,
        specification: &ClusterSpecification,
    ) -> anyhow::Result<Self> {
        let temporary_directory = tempfile::Builder::new().prefix("proofgate-").tempdir()?;
        let mut cluster = Self::create(
            binary,
            &temporary_directory.path().join("cluster"),
            specification,
        )?;
        cluster.temporary_directory = Some(temporary_directory);
        Ok(cluster)
    }

    /// Opens an existing cluster. It fails if one of its ports is in use.
    pub fn open(binary: impl Into<PathBuf>, path: &Path) -> anyhow::Result<Self> {
        let (directory, mut reservations) = (ClusterDirectory::open(path)?, Vec::new());
        for node in directory.list_nodes()? {
            let config = node.load_config()?;
            for address in config.listen_address.iter().chain(&config.monitor_address) {
                let reservation = PortReservation::reserve(address.port());
                reservations.push(reservation.with_context(|| {
                    format!("cannot start {}; the cluster may be up already", node.node)
                })?);
            }
        }
        Self::new(binary.into(), directory, reservations)
    }

    fn new(
        binary: PathBuf,
        directory: ClusterDirectory,
        reservations: Vec<PortReservation>,
    ) -> anyhow::Result<Self> {
        let nodes = directory
            .list_nodes()?
            .into_iter()
            .map(|node| (node.node, NodeProcess::new(&binary, node)))
            .collect();
        let processes = Arc::new(Mutex::new(Processes {
            nodes,
            exits: Vec::new(),
        }));
        let supervised = Arc::downgrade(&processes);
        std::thread::spawn(move || supervise_nodes(&supervised));
        let identity = Identity::load(
            &directory
                .get_operator_config_path()
                .with_file_name("identity"),
        )?;
        let (status_client, reservations) =
            (Client::new(&identity, None), Mutex::new(reservations));
        Ok(Self {
            binary,
            directory,
            processes,
            network: Default::default(),
            reservations,
            status_client,
            temporary_directory: None,
        })
    }

    /// Routes every connection between nodes through a proxy, which [`Self::partition_node`] needs.
    /// Call it before the nodes start, within a Tokio runtime.
    pub fn enable_partitions(&self) -> anyhow::Result<()> {
        self.enable_network(Topology::default(), |_| false)
    }

    /// Does the same, and delays the traffic between the sites of `topology`. All traffic of the nodes
    /// that `can_throttle` selects passes through proxies, which [`Self::throttle_node`] needs.
    pub fn enable_network(
        &self,
        topology: Topology,
        can_throttle: impl Fn(Principal) -> bool,
    ) -> anyhow::Result<()> {
        self.network.get_or_init(|| ServiceNetwork::new(topology));
        self.directory
            .list_nodes()?
            .iter()
            .try_for_each(|node| self.start_proxy(node, can_throttle(node.node)))
    }

    fn start_proxy(&self, node: &NodeDirectory, can_throttle: bool) -> anyhow::Result<()> {
        let Some(network) = self.network.get() else {
            return Ok(());
        };
        let advertised_address = node.load_config()?.listen_address;
        let mut listen_address = advertised_address;
        if let Some(address) = listen_address.as_mut().filter(|_| can_throttle) {
            let reservation = PortReservation::reserve_any()?;
            address.set_port(reservation.get_port());
            self.reservations.lock().push(reservation);
        }
        let address =
            network.start_proxy(&self.binary, node.node, advertised_address, listen_address)?;
        node.update_config(|config| {
            config.proxy = Some(address.into());
            config.listen_address = listen_address;
        })
    }

    /// Starts every node and waits for a leader. A new cluster is then given its banks, settings
    /// and model, and stays paused until the returned operator resumes it.
    pub async fn start(&self) -> anyhow::Result<Operator> {
        self.processes
            .lock()
            .nodes
            .values_mut()
            .try_for_each(NodeProcess::start_process)?;
        self.wait_for_leader().await?;
        let operator = self.open_operator()?;
        crate::bootstrap::bootstrap_cluster(&operator, &self.directory).await?;
        Ok(operator)
    }

    /// Returns the paths of the cluster's files.
    pub fn get_directory(&self) -> &ClusterDirectory {
        &self.directory
    }

    /// Returns a client for `operator-1`.
    pub fn open_operator(&self) -> anyhow::Result<Operator> {
        Ok(Operator::open(&ClientConfig::load(
            &self.directory.get_operator_config_path(),
        )?)?)
    }

    /// Returns a client for `bank`.
    pub fn open_bank(&self, bank: BankId) -> anyhow::Result<Bank> {
        Ok(Bank::open(&ClientConfig::load(
            &self.directory.get_bank_config_path(bank),
        )?)?)
    }

    /// Lists the nodes with `role`, running or not.
    pub fn list_nodes(&self, role: Role) -> Vec<Principal> {
        self.processes
            .lock()
            .nodes
            .keys()
            .copied()
            .filter(|node| node.role == role)
            .collect()
    }

    /// Creates the next node of `role`, without starting it. A coordinator comes with the
    /// [`Member`] that an operator needs to put it in the committee.
    pub fn add_node(&self, role: Role) -> anyhow::Result<(Principal, Option<Member>)> {
        let node = Principal::new(
            role,
            self.list_nodes(role).last().map_or(1, |last| last.id + 1),
        );
        let member = self
            .directory
            .create_node(node, None, 1, &mut self.reservations.lock())?;
        self.start_proxy(&self.directory.get_node(node), false)?;
        self.processes.lock().nodes.insert(
            node,
            NodeProcess::new(&self.binary, self.directory.get_node(node)),
        );
        Ok((node, member))
    }

    /// Lists the exits that no method of this cluster caused.
    pub fn list_exits(&self) -> Vec<NodeExit> {
        self.processes.lock().exits.clone()
    }

    /// Returns what each node has used since the previous call.
    pub fn take_usage(&self) -> BTreeMap<Principal, Usage> {
        let mut usages: BTreeMap<_, _> = self
            .processes
            .lock()
            .nodes
            .iter_mut()
            .map(|(&node, process)| (node, process.take_usage()))
            .collect();
        for (&node, usage) in &mut usages {
            let files = walkdir::WalkDir::new(self.directory.get_node(node).get_data_path())
                .into_iter()
                .flatten();
            usage.disk_stored_bytes = files
                .flat_map(|file| file.metadata())
                .map(|metadata| metadata.len())
                .sum();
        }
        usages
    }

    /// Asks one coordinator, once, for its own view of the cluster.
    pub async fn get_status(&self, coordinator: Principal) -> anyhow::Result<ClusterStatus> {
        let address = self
            .directory
            .get_node(coordinator)
            .load_config()?
            .listen_address
            .context("listen_address is not set")?;
        let endpoint = Endpoint {
            principal: coordinator,
            address: format!("127.0.0.1:{}", address.port()),
        };
        Ok(self
            .status_client
            .call(&endpoint, GetStatus, STATUS_TIMEOUT)
            .await?)
    }

    /// Returns the coordinator that leads a majority now, if any.
    pub async fn find_leader(&self) -> Option<Principal> {
        let mut statuses: FuturesUnordered<_> = self
            .list_nodes(Role::Coordinator)
            .into_iter()
            .map(|node| self.get_status(node))
            .collect();
        while let Some(status) = statuses.next().await {
            if let Some(status) = status
                .ok()
                .filter(|status| status.is_ready && status.leader == Some(status.coordinator))
            {
                return Some(status.coordinator.into());
            }
        }
        None
    }

    /// Waits up to a minute for a leader.
    pub async fn wait_for_leader(&self) -> anyhow::Result<Principal> {
        let leader = tokio::time::timeout(STARTUP_TIMEOUT, async {
            loop {
                match self.find_leader().await {
                    Some(leader) => return leader,
                    None => tokio::time::sleep(POLL_INTERVAL).await,
                }
            }
        });
        leader.await.with_context(|| {
            format!(
                "no leader within {STARTUP_TIMEOUT:?}; the logs end with:\n{}",
                self.read_log_tails(5)
            )
        })
    }

    /// Returns the last `line_count` lines of each node's log.
    pub fn read_log_tails(&self, line_count: usize) -> String {
        let format_tail = |node: &NodeDirectory| {
            let log = std::fs::read_to_string(node.get_log_path()).unwrap_or_default();
            let tail = log
                .lines()
                .skip(log.lines().count().saturating_sub(line_count));
            tail.map(|line| format!("{}: {line}\n", node.node))
                .collect::<String>()
        };
        self.directory
            .list_nodes()
            .unwrap_or_default()
            .iter()
            .map(format_tail)
            .collect()
    }

    /// Kills every node.
    pub fn kill_nodes(&self) {
        self.processes
            .lock()
            .nodes
            .values_mut()
            .for_each(NodeProcess::kill_process);
    }
}

impl Drop for LocalCluster {
    fn drop(&mut self) {
        self.kill_nodes();
        if std::thread::panicking() {
            eprint!("{}", self.read_log_tails(30));
        }
    }
}

fn supervise_nodes(processes: &Weak<Mutex<Processes>>) {
    for poll_index in 0u32.. {
        std::thread::sleep(POLL_INTERVAL);
        let Some(processes) = processes.upgrade() else {
            return;
        };
        let Processes { nodes, exits } = &mut *processes.lock();
        for (&node, process) in nodes {
            if poll_index.is_multiple_of(POLLS_PER_USAGE_SAMPLE) {
                process.sample_usage();
            }
            match process.supervise_process() {
                Ok(None) => {}
                Ok(Some(status)) => {
                    tracing::warn!(%node, %status, log = %process.directory.get_log_path().display(), "a node exited and will be restarted");
                    exits.push(NodeExit {
                        node,
                        time: SystemTime::now(),
                        status,
                    });
                }
                Err(error) => tracing::warn!(%node, "cannot restart the node: {error:#}"),
            }
        }
    }
}
