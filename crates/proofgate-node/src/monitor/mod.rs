//! Metrics, alarms and health of one node. `docs/monitoring.md` lists them.

mod history_routes;
mod metrics;
mod node_metrics;
mod server;
mod status_metrics;

use std::{
    collections::BTreeMap,
    convert::Infallible,
    sync::{
        Arc, OnceLock, Weak,
        atomic::{AtomicBool, Ordering},
    },
    time::{Duration, Instant, SystemTime},
};

use axum::{
    extract::{FromRequestParts, Query},
    http::{StatusCode, request::Parts},
};
use parking_lot::Mutex;
use proofgate_core::{BankId, DEFAULT_TASK_NAME, NodeRegistry, Principal};
use proofgate_dataplane::body::StoreUsage;
use proofgate_proto::{
    advice::list_advice,
    bank::TaskSummary,
    health::Health,
    status::{Alarm, BankOutcome, ClusterStatus, RoundDetail, RoundStatus},
};
use proofgate_transport::Identity;
use serde::Serialize;

use self::metrics::Metrics;
pub use self::server::serve_metrics;
pub(crate) use self::{node_metrics::DiskSample, server::serve};

/// An alarm stays raised for this long after its latest occurrence.
pub(crate) const ALARM_DURATION: Duration = Duration::from_secs(900);
pub(crate) const EXPIRY_CHECK_INTERVAL: Duration = Duration::from_secs(5);
/// An alarm whose condition lasts is logged again after this time.
pub(crate) const ALARM_REPEAT_INTERVAL: Duration = Duration::from_secs(600);

/// What only a coordinator knows: the state of the cluster, and its past rounds.
pub(crate) trait ClusterSource: Send + Sync {
    fn get_status(&self) -> ClusterStatus;
    /// Returns the round that is in progress or should open, according to the applied state.
    fn find_due_round(&self) -> Option<u64>;
    /// Lists the tasks of the cluster, the default one first.
    fn list_tasks(&self) -> Vec<TaskSummary>;
    fn list_rounds(&self) -> Vec<RoundStatus>;
    fn get_round_detail(&self, round: u64) -> Option<RoundDetail>;
    fn list_bank_outcomes(&self, bank: BankId, round: Option<u64>) -> Vec<BankOutcome>;
}

/// The monitor of the task that a request names with `?task=`, or else that of the node.
struct TaskMonitor(Arc<Monitor>);

impl FromRequestParts<Arc<Monitor>> for TaskMonitor {
    type Rejection = (StatusCode, &'static str);

    async fn from_request_parts(
        parts: &mut Parts,
        monitor: &Arc<Monitor>,
    ) -> Result<Self, Self::Rejection> {
        let query = Query::<BTreeMap<String, String>>::try_from_uri(&parts.uri).ok();
        let name = query.and_then(|mut query| query.remove("task"));
        let selected = match name.filter(|name| name != DEFAULT_TASK_NAME) {
            Some(name) => {
                (monitor.tasks.lock().get(&name).cloned()).filter(|it| it.get_cluster().is_some())
            }
            None => Some(monitor.clone()),
        };
        (selected.map(Self)).ok_or((
            StatusCode::NOT_FOUND,
            "this node runs no task with this name\n",
        ))
    }
}

pub(crate) struct Monitor {
    identity: Identity,
    /// The name of the further task whose monitor this is.
    task: Option<String>,
    /// The monitors of the further tasks, by name.
    tasks: Mutex<BTreeMap<String, Arc<Monitor>>>,
    alarms: Mutex<BTreeMap<&'static str, (Instant, String)>>,
    is_connected: AtomicBool,
    /// When a write of one of the signer's records last failed.
    record_failed_at: Mutex<Option<Instant>>,
    pub metrics: Metrics,
    pub started_at: Instant,
    start_time: SystemTime,
    /// The sites of the nodes, according to the latest view.
    pub registry: Mutex<Arc<NodeRegistry>>,
    /// Set on the nodes that have a data directory.
    pub disk: Mutex<Option<DiskSample>>,
    /// Set on the nodes that have the ingest role.
    pub body_store: Mutex<Option<StoreUsage>>,
    /// Set on coordinators.
    pub cluster: OnceLock<Weak<dyn ClusterSource>>,
}

/// The contents of `/status.json`.
#[derive(Serialize)]
struct NodeReport {
    node: Principal,
    is_ready: bool,
    health: Health,
    /// On a coordinator, those of all nodes.
    alarms: Vec<Alarm>,
    /// What the current round waits for, in words.
    waits: Vec<String>,
    /// The banks' weights in words, if an operator has signed sizes.
    weights: Option<String>,
    /// What the operator should know or do about large banks and sizes.
    advice: Vec<String>,
    /// Only a coordinator has a view of the cluster.
    cluster: Option<ClusterStatus>,
    /// The tasks of the cluster, on a coordinator.
    tasks: Vec<TaskSummary>,
}

impl Monitor {
    pub fn new(identity: &Identity) -> Self {
        Self {
            identity: identity.clone(),
            alarms: Mutex::default(),
            tasks: Mutex::default(),
            task: None,
            record_failed_at: Mutex::default(),
            is_connected: AtomicBool::new(false),
            metrics: Metrics::new(),
            started_at: Instant::now(),
            start_time: SystemTime::now(),
            registry: Mutex::default(),
            disk: Mutex::default(),
            body_store: Mutex::default(),
            cluster: OnceLock::new(),
        }
    }

    /// Returns the monitor of the further task `name`. This one lists its alarms too.
    pub fn open_task(&self, name: &str) -> Arc<Self> {
        let create_monitor = || {
            Arc::new(Self {
                task: Some(name.to_owned()),
                metrics: self.metrics.to_task(name),
                ..Self::new(&self.identity)
            })
        };
        self.tasks
            .lock()
            .entry(name.to_owned())
            .or_insert_with(create_monitor)
            .clone()
    }

    /// Logs a condition that needs an operator's attention, and shows it in the cluster's status.
    pub fn raise_alarm(&self, kind: &'static str, message: String) {
        tracing::error!(alarm = kind, task = self.task, detail = message);
        self.alarms.lock().insert(kind, (Instant::now(), message));
    }

    /// Keeps the alarm of a lasting condition raised, or ends it if `message` is `None`.
    pub fn set_alarm(&self, kind: &'static str, message: Option<String>) {
        let Some(message) = message else {
            return drop(self.alarms.lock().remove(kind));
        };
        let is_current = self
            .alarms
            .lock()
            .get(kind)
            .is_some_and(|(raised_at, previous)| {
                *previous == message && raised_at.elapsed() < ALARM_REPEAT_INTERVAL
            });
        if !is_current {
            self.raise_alarm(kind, message);
        }
    }

    /// Raises the alarm for a message that this node has refused because it cannot decode it.
    pub fn report_unreadable_message(&self, sender: Principal, cause: impl std::fmt::Display) {
        let message = format!(
            "cannot read a message of {sender}; if it runs a later release, upgrade this node: {cause}"
        );
        self.raise_alarm("unreadable_message", message);
    }

    pub fn list_alarms(&self) -> Vec<Alarm> {
        let mut alarms = self.alarms.lock();
        alarms.retain(|_, (raised_at, _)| raised_at.elapsed() < ALARM_DURATION);
        alarms
            .iter()
            .map(|(kind, (raised_at, message))| Alarm {
                node: self.identity.get_principal(),
                kind: (*kind).to_owned(),
                message: message.clone(),
                age_s: raised_at.elapsed().as_secs() as u32,
                task: self.task.clone(),
            })
            .chain(
                self.tasks
                    .lock()
                    .values()
                    .flat_map(|task| task.list_alarms()),
            )
            .collect()
    }

    /// Raises the alarm for a failed write of one of the signer's records.
    pub fn report_record_error(&self, message: String) {
        *self.record_failed_at.lock() = Some(Instant::now());
        self.raise_alarm("disk_error", message);
    }

    /// Returns whether such a write has failed in the last 5 s. One that is still needed is repeated more often.
    pub fn is_record_failing(&self) -> bool {
        (self.record_failed_at.lock()).is_some_and(|instant| instant.elapsed().as_secs() < 5)
            || self
                .tasks
                .lock()
                .values()
                .any(|task| task.is_record_failing())
    }

    /// Records whether a leader with a majority answered the latest heartbeat.
    pub fn set_connected(&self, is_connected: bool) {
        self.is_connected.store(is_connected, Ordering::Relaxed);
    }

    /// Raises an alarm while the node's certificate, its authority's or a client's is about to expire.
    pub async fn watch_certificate_expiry(self: Arc<Self>) -> Infallible {
        loop {
            let own_warning = self.identity.get_expiry().describe_warning();
            let client_warning = self.identity.get_expiring_peers().describe_warning();
            self.set_alarm("certificate_expiring", own_warning);
            self.set_alarm("client_certificate_expiring", client_warning);
            tokio::time::sleep(EXPIRY_CHECK_INTERVAL).await;
        }
    }

    pub fn get_cluster(&self) -> Option<Arc<dyn ClusterSource>> {
        self.cluster.get()?.upgrade()
    }

    fn build_report(&self) -> NodeReport {
        let cluster = self.get_cluster().map(|source| source.get_status());
        let (is_ready, alarms) = match &cluster {
            Some(cluster) => (cluster.is_ready, cluster.alarms.clone()),
            None => (
                self.is_connected.load(Ordering::Relaxed),
                self.list_alarms(),
            ),
        };
        NodeReport {
            node: self.identity.get_principal(),
            is_ready,
            health: (cluster.as_ref()).map_or_else(
                || Health::from_node(is_ready, &alarms),
                Health::from_cluster,
            ),
            alarms,
            waits: Vec::from_iter(
                (cluster.iter()).flat_map(|cluster| cluster.waits.iter().map(ToString::to_string)),
            ),
            weights: (cluster.as_ref())
                .and_then(|cluster| Some(cluster.weights.as_ref()?.to_string())),
            advice: cluster.iter().flat_map(list_advice).collect(),
            cluster,
            tasks: self
                .get_cluster()
                .map_or_else(Vec::new, |source| source.list_tasks()),
        }
    }
}
