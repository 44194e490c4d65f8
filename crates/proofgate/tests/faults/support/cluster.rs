//! Starts a cluster, and observes its nodes.

use std::{
    cell::{Cell, RefCell},
    sync::LazyLock,
    time::Duration,
};

use proofgate_client::{Operator, Session};
use proofgate_core::{BankId, CoordinatorId, Principal, Role, RoundSettings, state::Operation};
use proofgate_model::{Model, OptimizerKind, OptimizerState, TrainingSettings};
use proofgate_proto::{get_endpoint, status::ClusterStatus};
use proofgate_sim::{ClusterSpecification, LocalCluster, workload::Topology};
use proofgate_transport::{Client, Endpoint, Identity};
use tokio::sync::{Semaphore, SemaphorePermit};

use super::{run_with_timeout, wait_for, wait_until};

pub(super) const DIMENSION: usize = 1_024;
pub(super) const COORDINATE_BOUND: u16 = 1_000;
const L2_BOUND: u64 = 8_000;
pub(super) const BANK_COUNT: u32 = 10;

/// Limits the clusters that run at once. Each has at least six processes, which together use half a core.
static CLUSTER_PERMITS: LazyLock<Semaphore> = LazyLock::new(|| {
    let core_count = std::thread::available_parallelism().map_or(1, usize::from);
    Semaphore::new((core_count * 3 / 4).clamp(2, 10))
});

pub struct Setup {
    pub topology: Topology,
    pub settings: RoundSettings,
    /// The helpers of `Round` prove and check updates of the default only.
    pub dimension: usize,
}

impl Setup {
    /// Describes `coordinators` coordinators, `ingest_nodes` dedicated ingest nodes and three verifiers.
    /// The server step is FedAdam, so a lost or repeated optimizer state changes every later model.
    pub fn new(coordinators: u32, ingest_nodes: u32) -> Self {
        let training = TrainingSettings {
            optimizer: OptimizerKind::FedAdam,
            ..TrainingSettings::from_integer_bounds(COORDINATE_BOUND, L2_BOUND)
        };
        let (duration, recovery_window) = (Duration::from_millis(300), Duration::from_millis(300));
        Self {
            topology: Topology {
                coordinators,
                ingest_nodes,
                verifiers: 3,
                ..Topology::default()
            },
            dimension: DIMENSION,
            settings: RoundSettings {
                duration,
                recovery_window,
                min_participants: Some(2),
                training,
                ..RoundSettings::default()
            },
        }
    }
}

/// Returns `PROOFGATE_TEST_COORDINATORS`, or 4: the size of the committee of a test that works with any.
fn get_default_coordinator_count() -> u32 {
    std::env::var("PROOFGATE_TEST_COORDINATORS").map_or(4, |text| {
        text.parse().expect("PROOFGATE_TEST_COORDINATORS is 3 to 7")
    })
}

impl Default for Setup {
    fn default() -> Self {
        Self::new(get_default_coordinator_count(), 0)
    }
}

pub struct Cluster {
    pub nodes: LocalCluster,
    pub operator: Operator,
    sessions: Vec<Session>,
    pub(super) latest_round: Cell<u64>,
    /// What follows from the receipted plain updates of all rounds so far.
    pub(super) expected_state: RefCell<(Model, OptimizerState)>,
    _permit: SemaphorePermit<'static>,
}

impl Cluster {
    pub async fn start(setup: Setup) -> Self {
        Self::start_with(setup, |_| {}).await
    }

    /// Calls `prepare` before any node starts.
    pub async fn start_with(setup: Setup, prepare: impl FnOnce(&Self)) -> Self {
        let permit = CLUSTER_PERMITS.acquire().await.unwrap();
        let specification =
            ClusterSpecification::new(setup.topology, BANK_COUNT, setup.dimension, setup.settings)
                .unwrap();
        let nodes = LocalCluster::create_temporary(env!("CARGO_BIN_EXE_proofgate"), &specification)
            .unwrap();
        let open_session = |id| nodes.open_bank(BankId(id)).unwrap().get_session().clone();
        let cluster = Self {
            operator: nodes.open_operator().unwrap(),
            sessions: (1..=BANK_COUNT).map(open_session).collect(),
            latest_round: Cell::new(0),
            expected_state: RefCell::new((specification.model, OptimizerState::default())),
            nodes,
            _permit: permit,
        };
        let nodes = cluster.list_all_nodes();
        nodes
            .iter()
            .for_each(|&node| cluster.enable_failpoints(node));
        cluster.hold_clock();
        // An evicted coordinator is hostile, and so keeps running.
        cluster.arm_failpoint(super::ANY_NODE, "ignore_denials", "fail");
        prepare(&cluster);
        cluster.nodes.start().await.unwrap();
        let is_complete = |status: &ClusterStatus| {
            status.is_ready && status.nodes.iter().filter(|node| node.is_up).count() == nodes.len()
        };
        for coordinator in cluster.list_coordinators() {
            cluster
                .wait_for_status(coordinator, "every node to be up", is_complete)
                .await;
        }
        cluster
    }

    pub fn get_session(&self, bank: u32) -> &Session {
        &self.sessions[bank as usize - 1]
    }

    pub fn list_all_nodes(&self) -> Vec<Principal> {
        Role::ALL
            .into_iter()
            .flat_map(|role| self.nodes.list_nodes(role))
            .collect()
    }

    pub fn list_coordinators(&self) -> Vec<Principal> {
        self.nodes.list_nodes(Role::Coordinator)
    }

    /// Lists the coordinators, the leader first.
    pub async fn list_leader_first(&self) -> Vec<Principal> {
        let (leader, mut coordinators) = (self.wait_for_leader().await, self.list_coordinators());
        coordinators.sort_by_key(|&coordinator| coordinator != leader);
        coordinators
    }

    pub async fn wait_for_leader(&self) -> Principal {
        wait_for("a leader", async || self.nodes.find_leader().await).await
    }

    pub fn get_endpoint(&self, coordinator: Principal) -> Endpoint {
        let committees = self.operator.get_session().get_committees();
        get_endpoint(
            committees
                .get_latest()
                .find_member(CoordinatorId(coordinator.id))
                .unwrap(),
        )
    }

    /// Returns a client with the identity of `node`.
    pub fn open_node_client(&self, node: Principal) -> Client {
        let path = self
            .nodes
            .get_directory()
            .get_node(node)
            .get_identity_path();
        Client::new(&Identity::load(&path).unwrap(), None)
    }

    pub fn get_data_path(&self, node: Principal) -> std::path::PathBuf {
        self.nodes.get_directory().get_node(node).get_data_path()
    }

    pub async fn operate(&self, operation: Operation) {
        run_with_timeout("an operation", self.operator.operate(operation))
            .await
            .unwrap();
    }

    /// Creates the files of a further coordinator, without starting it.
    pub fn add_coordinator(&self) -> (Principal, proofgate_core::Member) {
        let (node, member) = self.nodes.add_node(Role::Coordinator).unwrap();
        self.enable_failpoints(node);
        (node, member.unwrap())
    }

    pub fn start_nodes(&self, nodes: &[Principal]) {
        nodes
            .iter()
            .for_each(|&node| self.nodes.start_node(node).unwrap());
    }

    pub fn kill_nodes(&self, nodes: &[Principal]) {
        nodes.iter().for_each(|&node| self.nodes.kill_node(node));
    }

    pub async fn wait_for_status(
        &self,
        coordinator: Principal,
        description: &str,
        condition: impl Fn(&ClusterStatus) -> bool,
    ) {
        let holds = async || {
            self.nodes
                .get_status(coordinator)
                .await
                .is_ok_and(|status| condition(&status))
        };
        wait_until(&format!("{description} on {coordinator}"), holds).await;
    }

    /// Waits until `coordinator` votes and has applied everything that was committed before the call.
    pub async fn wait_until_caught_up(&self, coordinator: Principal) {
        let read_index = async || {
            Some(
                self.nodes
                    .get_status(self.nodes.find_leader().await?)
                    .await
                    .ok()?
                    .applied_index,
            )
        };
        let index = wait_for("the leader's applied index", read_index).await;
        self.wait_for_status(coordinator, "a vote and the whole log", |status| {
            status.is_ready
                && status.applied_index >= index
                && status.voters.len() == self.list_coordinators().len()
        })
        .await;
    }

    /// Waits until operators see an alarm of `kind`, from `node` if that is given.
    pub async fn wait_for_alarm(&self, kind: &str, node: Option<Principal>) {
        wait_until(&format!("the alarm {kind}"), async || {
            let alarms = self.operator.get_status().await.unwrap().alarms;
            alarms
                .iter()
                .any(|alarm| alarm.kind == kind && node.is_none_or(|node| node == alarm.node))
        })
        .await;
    }

    /// Waits until `recovered` have caught up, then kills so many others that every majority needs them.
    pub async fn make_indispensable(&self, recovered: &[Principal]) {
        for &coordinator in recovered {
            self.wait_until_caught_up(coordinator).await;
        }
        let mut others = self.list_leader_first().await;
        let tolerated_count = (others.len() - 1) / 2;
        others.retain(|coordinator| !recovered.contains(coordinator));
        // A voter that has not stored the end of a membership change still needs the old majority.
        for &coordinator in &others {
            self.wait_until_caught_up(coordinator).await;
        }
        self.kill_nodes(&others[..tolerated_count]);
    }

    /// Asserts that no node has exited by itself.
    pub fn assert_no_exits(&self) {
        let exits = self.nodes.list_exits();
        assert!(exits.is_empty(), "unexpected exits: {exits:?}");
    }
}
