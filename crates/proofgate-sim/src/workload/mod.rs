//! Workload files: a cluster, a population of banks, their arrival times and the faults to inject.
//!
//! `docs/simulation.md` describes every key.

pub mod link;
pub mod outage;
mod random;
pub mod schedule;
mod validation;

use std::{path::Path, time::Duration};

use proofgate_checker::{Behavior, FaultAction, OutageKind, UpdateKind};
use proofgate_core::{DEFAULT_TASK_NAME, Principal, Role, RoundSettings};
use proofgate_model::{StepBits, TrainingSettings};
use proofgate_proto::{FileError, read_toml};
use serde::{Deserialize, Serialize};

/// One workload file.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Workload {
    /// Drives updates, arrival times and role assignment, and no key material.
    pub seed: u64,
    /// The number of rounds.
    #[serde(default = "get_one")]
    pub rounds: u32,
    /// The tasks that run those rounds.
    #[serde(default)]
    pub tasks: Tasks,
    /// The service nodes.
    #[serde(default)]
    pub cluster: Topology,
    /// The settings of each round.
    #[serde(default)]
    pub round: Round,
    /// The population of banks.
    pub banks: Banks,
    /// The distribution of send times.
    #[serde(default)]
    pub arrival: Arrival,
    /// The identical resends.
    #[serde(default)]
    pub retries: Retries,
    /// The links of the banks whose traffic is shaped.
    #[serde(default, rename = "link", skip_serializing_if = "Vec::is_empty")]
    pub links: Vec<LinkShare>,
    /// The banks that are not plainly honest.
    #[serde(default, rename = "behavior", skip_serializing_if = "Vec::is_empty")]
    pub behaviors: Vec<BehaviorShare>,
    /// The outages of honest banks.
    #[serde(default, rename = "outage", skip_serializing_if = "Vec::is_empty")]
    pub outages: Vec<OutageShare>,
    /// The faults.
    #[serde(default, rename = "fault", skip_serializing_if = "Vec::is_empty")]
    pub faults: Vec<Fault>,
}

/// The tasks of a workload. Each has all banks, and its own updates, roles and history.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Tasks {
    /// The name of the first one, unless that is the default task.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub name: Option<String>,
    /// The number that a simulation runs at once. The faults follow the rounds of the first.
    pub count: u32,
    /// The time from the first round of one task to that of the next.
    pub stagger_s: f64,
}

impl Default for Tasks {
    fn default() -> Self {
        Self {
            name: None,
            count: 1,
            stagger_s: 0.0,
        }
    }
}

impl Tasks {
    /// Returns the name of the first task.
    pub fn get_name(&self) -> &str {
        self.name.as_deref().unwrap_or(DEFAULT_TASK_NAME)
    }
}

impl Workload {
    /// Returns the workload of the task with `index`, from 0.
    pub fn to_task(&self, index: u32) -> Self {
        let name = (index > 0).then(|| format!("task-{}", index + 1));
        Self {
            seed: self.seed.wrapping_add(index.into()),
            tasks: Tasks {
                name: name.or(self.tasks.name.clone()),
                ..Tasks::default()
            },
            ..self.clone()
        }
    }
}

/// The number of nodes in each role.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Topology {
    /// 3 to 7.
    pub coordinators: u32,
    /// With too few, coordinators run fallback verifiers.
    pub verifiers: u32,
    /// The number of batches that each verifier checks at once.
    pub threads_per_verifier: usize,
    /// With 0, each coordinator runs the ingest role.
    pub ingest_nodes: u32,
    /// The nodes of each role are dealt to this many sites in turn. With 0, each node is its own site.
    pub sites: u32,
    /// The round-trip time between nodes of different sites.
    pub site_round_trip_ms: f64,
    /// The rate at which each node's writes reach its disk; unlimited by default.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub disk_mib_s: Option<f64>,
    /// Each node's setting of that name.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub body_memory_mib: Option<u32>,
}

impl Default for Topology {
    fn default() -> Self {
        Self {
            coordinators: 3,
            verifiers: 4,
            threads_per_verifier: 1,
            ingest_nodes: 0,
            sites: 0,
            site_round_trip_ms: 0.0,
            disk_mib_s: None,
            body_memory_mib: None,
        }
    }
}

impl Topology {
    /// Returns the topology of a cluster without a workload file. Four coordinators are the fewest
    /// whose majorities share an honest one when one lies.
    pub fn create_recommended() -> Self {
        Self {
            coordinators: 4,
            ..Self::default()
        }
    }

    /// Returns whether both nodes belong to one site.
    pub fn is_same_site(&self, [first, second]: [Principal; 2]) -> bool {
        self.get_site(first) == self.get_site(second)
    }

    /// Returns the round-trip time between two nodes.
    pub fn get_round_trip(&self, nodes: [Principal; 2]) -> Duration {
        Duration::from_secs_f64(if self.is_same_site(nodes) {
            0.0
        } else {
            self.site_round_trip_ms / 1e3
        })
    }
}

/// The settings of each round.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Round {
    /// The number of coordinates.
    pub dimension: usize,
    /// The inclusive bound on the absolute value of a coordinate.
    pub coordinate_bound: u16,
    /// The inclusive bound on the L2 norm.
    pub l2_bound: u64,
    /// The time from the opening to the scheduled deadline.
    pub duration_s: f64,
    /// With fewer accepted updates, the round is aborted.
    pub min_participants: u32,
    /// The size budget of the compact step, in bits per coordinate; by default, the product's.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub step_bits: Option<u8>,
}

impl Default for Round {
    fn default() -> Self {
        Self {
            dimension: 4_096,
            coordinate_bound: 32_767,
            l2_bound: 262_144,
            duration_s: 40.0,
            min_participants: 10,
            step_bits: None,
        }
    }
}

/// The population of banks. Their ids are 1 to `count`.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Banks {
    /// The number of banks.
    pub count: u32,
    /// The number of processes that run them; `min(count, 300)` by default.
    pub processes: Option<u32>,
    /// The distribution of the updates.
    #[serde(default)]
    pub update: UpdateKind,
    /// The probability that a bank takes part in a round.
    #[serde(default = "get_one")]
    pub participation: f64,
    /// If set, the operator signs log-normal sizes whose logarithms have this standard deviation.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub size_sigma: Option<f64>,
    /// The share of the banks without a behavior that train for as long as the library advises,
    /// instead of sending on the schedule.
    #[serde(default)]
    pub advised_fraction: f64,
}

/// The distribution of send times.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Arrival {
    /// The share of submissions in the burst window. The rest is uniform before it.
    pub burst_fraction: f64,
    /// The length of the burst window, which ends `margin_s` before the deadline.
    pub burst_window_s: f64,
    /// The density within the burst window.
    pub shape: BurstShape,
    /// The time from the latest start of sending to the deadline.
    pub margin_s: f64,
}

impl Default for Arrival {
    fn default() -> Self {
        Self {
            burst_fraction: 0.8,
            burst_window_s: 30.0,
            shape: BurstShape::Uniform,
            margin_s: 0.5,
        }
    }
}

/// The density of send times within the burst window.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum BurstShape {
    /// Constant.
    Uniform,
    /// Grows linearly from zero.
    Ramp,
    /// The time to the end of the window is exponential, with a tenth of the window as its mean.
    Spike,
}

/// Identical resends, most of them by a few banks.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Retries {
    /// The number of resends per round, over all banks.
    pub extra_requests: u32,
    /// The exponent of their Zipf distribution over banks.
    pub zipf_exponent: f64,
}

impl Default for Retries {
    fn default() -> Self {
        Self {
            extra_requests: 0,
            zipf_exponent: 1.1,
        }
    }
}

/// The banks that have one behavior.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct BehaviorShare {
    /// What they do.
    pub kind: Behavior,
    /// Their share of all banks.
    pub fraction: f64,
    /// For `slow_upload`, the duration of the upload; 5 by default.
    pub duration_s: Option<f64>,
}

impl Default for BehaviorShare {
    fn default() -> Self {
        Self {
            kind: Behavior::OverNorm,
            fraction: 0.01,
            duration_s: None,
        }
    }
}

/// One fault.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Fault {
    /// The round, from 1.
    pub round: u32,
    /// The start, relative to the round's scheduled deadline.
    pub at_s: f64,
    /// What happens to the target.
    pub action: FaultAction,
    /// The nodes.
    pub target: FaultTarget,
    /// The number of followers, verifiers or ingest nodes; 1 by default.
    pub count: Option<u32>,
    /// The time until the fault is healed; never by default.
    pub duration_s: Option<f64>,
    /// For `stutter`, the length of each pause; 0.4 by default.
    pub pause_s: Option<f64>,
    /// For `stutter`, the time from one pause's start to the next; 1.5 by default.
    pub period_s: Option<f64>,
    /// For `throttle`, the rate in each direction; 100 by default.
    pub mbit_s: Option<f64>,
    /// For `slow_sync`, the time that each sync takes longer; 0.5 by default.
    pub delay_s: Option<f64>,
    /// For `cut_link`, the node that the target cannot call; a follower by default.
    pub peer: Option<FaultTarget>,
}

impl Default for Fault {
    fn default() -> Self {
        Self {
            round: 1,
            at_s: -5.0,
            action: FaultAction::Kill,
            target: FaultTarget::Leader,
            count: None,
            duration_s: None,
            pause_s: None,
            period_s: None,
            mbit_s: None,
            delay_s: None,
            peer: None,
        }
    }
}

impl Fault {
    /// Returns `pause_s` and `period_s`, or their defaults.
    pub fn get_stutter_s(&self) -> (f64, f64) {
        (self.pause_s.unwrap_or(0.4), self.period_s.unwrap_or(1.5))
    }

    /// Returns `mbit_s` or its default.
    pub fn get_mbit_s(&self) -> f64 {
        self.mbit_s.unwrap_or(100.0)
    }

    /// Returns `peer` or its default.
    pub fn get_peer(&self) -> FaultTarget {
        self.peer.unwrap_or(FaultTarget::Follower)
    }

    /// Returns `delay_s` or its default.
    pub fn get_delay_s(&self) -> f64 {
        self.delay_s.unwrap_or(0.5)
    }
}

/// Selects the nodes of a fault when it starts.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum FaultTarget {
    /// The Raft leader.
    Leader,
    /// Coordinators other than the leader.
    Follower,
    /// The leader and enough followers for a majority.
    Majority,
    /// Every coordinator.
    AllCoordinators,
    /// Verifiers.
    Verifier,
    /// Ingest nodes, or coordinators if they run the ingest role.
    Ingest,
    /// Every verifier.
    AllVerifiers,
    /// Every node of the leader's site.
    LeaderSite,
    /// Every node of a follower's site.
    FollowerSite,
}

impl FaultTarget {
    /// Lists the roles of the nodes that the target may select.
    pub fn list_roles(self, topology: &Topology) -> &'static [Role] {
        match self {
            Self::Verifier | Self::AllVerifiers => &[Role::Verifier],
            Self::Ingest if topology.ingest_nodes > 0 => &[Role::Ingest],
            Self::LeaderSite | Self::FollowerSite => {
                &[Role::Coordinator, Role::Ingest, Role::Verifier]
            }
            _ => &[Role::Coordinator],
        }
    }
}

fn get_one<T: From<u8>>() -> T {
    T::from(1)
}

impl Workload {
    /// Reads and validates the file at `path`.
    pub fn load(path: &Path) -> Result<Self, FileError> {
        let workload: Self = read_toml(path)?;
        workload
            .validate()
            .map_err(|error| FileError::new(path, format!("{error:#}")))?;
        Ok(workload)
    }

    /// Returns the number of bank processes.
    pub fn get_process_count(&self) -> u32 {
        self.banks.processes.unwrap_or(300).min(self.banks.count)
    }

    /// Returns the settings with which a cluster runs this workload.
    pub fn to_settings(&self) -> RoundSettings {
        RoundSettings {
            duration: Duration::from_secs_f64(self.round.duration_s),
            min_participants: Some(self.round.min_participants),
            training: TrainingSettings {
                step_bits: self.round.step_bits.map(StepBits::Compact),
                ..TrainingSettings::from_integer_bounds(
                    self.round.coordinate_bound,
                    self.round.l2_bound,
                )
            },
            ..RoundSettings::default()
        }
    }
}

impl BehaviorShare {
    /// Returns how many of `total_count` banks have this behavior.
    pub fn count_banks(&self, total_count: u32) -> usize {
        (self.fraction * f64::from(total_count)).round() as usize
    }
}

/// The banks that have one kind of link.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct LinkShare {
    /// Their share of all banks.
    pub fraction: f64,
    /// The rate in each direction, which all connections of one bank share; unlimited by default.
    pub mbit_s: Option<f64>,
    /// The round-trip time to every node.
    #[serde(default)]
    pub round_trip_ms: f64,
    /// A NAT silently drops a connection that has been idle for this long; never by default.
    pub idle_timeout_s: Option<f64>,
}

/// The banks that have one kind of outage.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct OutageShare {
    /// What fails.
    pub kind: OutageKind,
    /// Their share of the banks that have no behavior.
    pub fraction: f64,
    /// The length of the outage.
    pub duration_s: f64,
    /// Its end, relative to the scheduled deadline.
    pub end_s: f64,
}
