//! A local cluster with small rounds.

use std::{fs, net::SocketAddr, ops::Deref, path::PathBuf, sync::LazyLock, time::Duration};

use futures::future::try_join_all;
use proofgate_client::{Bank, EndedRound, Operator, Round};
use proofgate_core::{BankId, Member, Principal, Role, RoundSettings};
use proofgate_model::TrainingSettings;
use proofgate_proto::status::ClusterStatus;
use proofgate_sim::{ClusterSpecification, LocalCluster, workload::Topology};
use tokio::sync::{Semaphore, SemaphorePermit};

use super::{
    DIMENSION, TIMEOUT,
    command::{BINARY, Shell},
    wait_until, wait_until_ready,
};

pub const BANK_COUNT: u32 = 5;

/// Limits the tests that run clusters at once, since their rounds have real deadlines.
static TEST_PERMITS: LazyLock<Semaphore> = LazyLock::new(|| {
    let core_count = std::thread::available_parallelism().map_or(1, usize::from);
    Semaphore::new((core_count / 2).max(2))
});

thread_local! {
    /// The permit belongs to the test's thread, so that a second cluster does not wait for another.
    static TEST_PERMIT: SemaphorePermit<'static> = loop {
        if let Ok(permit) = TEST_PERMITS.try_acquire() {
            break permit;
        }
        std::thread::sleep(Duration::from_millis(50));
    };
}

/// Returns settings under which a round ends after a few seconds.
pub fn create_settings() -> RoundSettings {
    RoundSettings {
        duration: Duration::from_secs(5),
        min_participants: Some(1),
        training: TrainingSettings::from_integer_bounds(100, 1_000),
        ..RoundSettings::default()
    }
}

/// Returns settings under which a bank downloads and proves 100,000 parameters in time, also while
/// dozens of other tests start their clusters.
pub fn create_large_model_settings() -> RoundSettings {
    RoundSettings {
        duration: Duration::from_secs(15),
        ..create_settings()
    }
}

/// Returns settings under which a round stays open until the test aborts it.
pub fn create_long_settings() -> RoundSettings {
    RoundSettings {
        duration: Duration::from_secs(3_600),
        ..create_settings()
    }
}

pub struct TestCluster {
    cluster: LocalCluster,
    pub operator: Operator,
    pub operator_shell: Shell,
}

impl Deref for TestCluster {
    type Target = LocalCluster;

    fn deref(&self) -> &LocalCluster {
        &self.cluster
    }
}

impl TestCluster {
    /// Lays out three coordinators and the given dedicated nodes. No process runs yet.
    pub fn create(verifiers: u32, ingest_nodes: u32, settings: RoundSettings) -> Self {
        let topology = Topology {
            verifiers,
            ingest_nodes,
            ..Topology::default()
        };
        Self::from_topology(topology, settings)
    }

    /// Lays out the nodes of `topology`. No process runs yet.
    pub fn from_topology(topology: Topology, settings: RoundSettings) -> Self {
        Self::create_with_banks(topology, BANK_COUNT, settings)
    }

    /// The same with `bank_count` banks. [`Self::open_banks`] opens the first [`BANK_COUNT`].
    pub fn create_with_banks(topology: Topology, bank_count: u32, settings: RoundSettings) -> Self {
        TEST_PERMIT.with(|_| ());
        let specification =
            ClusterSpecification::new(topology, bank_count, DIMENSION, settings).unwrap();
        let cluster = LocalCluster::create_temporary(BINARY, &specification).unwrap();
        let operator_shell =
            Shell::from_config(&cluster.get_directory().get_operator_config_path());
        for node in cluster.list_nodes(Role::Coordinator) {
            enable_failpoints(&cluster, node);
        }
        Self {
            operator: cluster.open_operator().unwrap(),
            operator_shell,
            cluster,
        }
    }

    /// Lays out a further coordinator, which is in no committee yet.
    pub fn add_coordinator(&self) -> (Principal, Member) {
        let (node, member) = self.add_node(Role::Coordinator).unwrap();
        enable_failpoints(self, node);
        (node, member.unwrap())
    }

    /// Starts every node, and waits until all are ready and in every coordinator's view. Rounds are paused.
    pub async fn start_nodes(self) -> Self {
        self.cluster.start().await.unwrap();
        let directories = self.get_directory().list_nodes().unwrap();
        for directory in &directories {
            wait_until_ready(self.get_monitor_address(directory.node)).await;
        }
        let are_all_up = |status: &ClusterStatus| {
            status.nodes.iter().filter(|node| node.is_up).count() == directories.len()
        };
        (self.wait_for_every_status("every node is up", are_all_up)).await;
        self
    }

    /// Waits for `is_satisfied` on each coordinator. Their views differ for up to a heartbeat interval.
    pub async fn wait_for_every_status(
        &self,
        description: &str,
        is_satisfied: impl Fn(&ClusterStatus) -> bool,
    ) {
        for node in self.list_nodes(Role::Coordinator) {
            let holds = async || (self.get_status(node).await).is_ok_and(|it| is_satisfied(&it));
            wait_until(&format!("{description} on {node}"), holds).await;
        }
    }

    /// Starts three coordinators without dedicated nodes.
    pub async fn start_minimal(settings: RoundSettings) -> Self {
        Self::create(0, 0, settings).start_nodes().await
    }

    /// Runs `proofgate operator ARGUMENTS`, which must succeed.
    #[track_caller]
    pub fn run_operator(&self, arguments: &str) -> String {
        self.operator_shell
            .run_script(&format!("proofgate operator {arguments}"))
    }

    pub fn configure_rounds(&self, settings: &RoundSettings) {
        self.operator_shell
            .write_file("settings.toml", toml::to_string(settings).unwrap());
        self.run_operator("configure settings.toml --unset training --unset min_participants");
    }

    pub fn get_bank_shell(&self, id: u32) -> Shell {
        Shell::from_config(&self.get_directory().get_bank_config_path(BankId(id)))
    }

    pub fn get_node_shell(&self, node: Principal) -> Shell {
        Shell::new(self.get_directory().get_node(node).path)
    }

    pub fn open_banks(&self) -> Vec<Bank> {
        (1..=BANK_COUNT)
            .map(|id| self.open_bank(BankId(id)).unwrap())
            .collect()
    }

    pub fn get_monitor_address(&self, node: Principal) -> SocketAddr {
        self.get_directory()
            .get_node(node)
            .load_config()
            .unwrap()
            .monitor_address
            .unwrap()
    }

    pub fn get_listen_address(&self, node: Principal) -> SocketAddr {
        self.get_directory()
            .get_node(node)
            .load_config()
            .unwrap()
            .listen_address
            .unwrap()
    }

    /// Requests, signs and installs a certificate for the identity in the directory of `shell`.
    pub fn issue_certificate(&self, shell: &Shell, principal: Principal, validity: &str) {
        let authority = self.get_directory().get_authority_path();
        let (role, authority) = (principal.role.as_str(), authority.display());
        shell.run_script(&format!(
            "proofgate identity request {principal} > {principal}.csr
            proofgate ca sign --authority '{authority}' --role {role} --validity {validity} --output . {principal}.csr
            proofgate identity install {principal}.crt --ca-certificate '{authority}/ca.crt'"
        ));
    }

    pub async fn wait_for_status(
        &self,
        description: &str,
        is_satisfied: impl Fn(&ClusterStatus) -> bool,
    ) {
        wait_until(description, async || {
            is_satisfied(&self.operator.get_status().await.unwrap())
        })
        .await;
    }

    /// Opens one more round, waits for its announcement, and returns its number.
    pub async fn open_round(&self) -> u64 {
        self.run_operator("resume --rounds 1");
        let session = self.operator.get_session();
        let info = tokio::time::timeout(TIMEOUT, session.await_round(0))
            .await
            .unwrap()
            .unwrap();
        info.current.unwrap().announcement.statement.round
    }

    /// Opens one more round, whose time stands still until [`Self::release_clock`].
    pub async fn open_held_round(&self) -> u64 {
        self.hold_clock();
        self.open_round().await
    }

    /// Releases the clock, and waits until `bank` has the result of `round`.
    pub async fn end_round(&self, bank: &Bank, round: &Round) -> EndedRound {
        self.release_clock();
        let end = tokio::time::timeout(TIMEOUT, bank.await_round_end(round));
        end.await.unwrap().unwrap()
    }

    /// Runs one round to its end, with an update of every bank in `banks`.
    pub async fn run_round(&self, banks: &[Bank]) -> EndedRound {
        self.open_held_round().await;
        self.finish_round(banks).await
    }

    /// Gets a receipt for every bank in `banks`, releases the clock, and waits for the round's end.
    pub async fn finish_round(&self, banks: &[Bank]) -> EndedRound {
        let rounds = tokio::time::timeout(TIMEOUT, try_join_all(banks.iter().map(submit_update)));
        let rounds = rounds.await.unwrap().unwrap();
        self.release_clock();
        let ends = (banks.iter().zip(&rounds)).map(|(bank, round)| bank.await_round_end(round));
        let ends = tokio::time::timeout(TIMEOUT, try_join_all(ends));
        ends.await.unwrap().unwrap().remove(0)
    }

    /// Stops round time on the coordinators, unless the test has given them another `PROOFGATE_FAILPOINTS`.
    pub fn hold_clock(&self) {
        self.get_clock().hold_time();
    }

    pub fn release_clock(&self) {
        self.get_clock().release_time();
    }

    /// Returns the option with which another cluster verifies an export of this one.
    pub fn format_old_consortium(&self) -> String {
        let path = self.get_directory().get_consortium_path();
        format!("--old-consortium '{}'", path.display())
    }

    pub fn get_clock(&self) -> RoundClock {
        RoundClock(self.get_directory().get_path().join("tick"))
    }
}

/// The failpoint that stops round time.
#[derive(Clone)]
pub struct RoundClock(PathBuf);

impl RoundClock {
    pub fn hold_time(&self) {
        fs::write(self.0.with_extension("new"), "fail").unwrap();
        fs::rename(self.0.with_extension("new"), &self.0).unwrap();
    }

    pub fn release_time(&self) {
        fs::remove_file(&self.0).unwrap();
    }
}

/// Has `node` read its failpoints from the cluster's directory.
fn enable_failpoints(cluster: &LocalCluster, node: Principal) {
    let path = cluster.get_directory().get_path().to_str();
    cluster.set_environment(node, "PROOFGATE_FAILPOINTS", path);
}

/// Submits the bank's id, in steps, as every coordinate of the next round.
pub async fn submit_update(bank: &Bank) -> Result<Round, proofgate_client::Error> {
    let round = tokio::time::timeout(TIMEOUT, bank.await_next_round()).await;
    let round = round.expect("no round was open within TIMEOUT")?;
    bank.submit(&round, vec![bank.get_id().0 as i16; DIMENSION])
        .await?;
    Ok(round)
}
