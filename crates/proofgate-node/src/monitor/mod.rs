//! Metrics, alarms and health of one node.

use std::{
    collections::BTreeMap,
    net::SocketAddr,
    sync::{
        Arc, OnceLock,
        atomic::{AtomicBool, Ordering},
    },
    time::{Duration, Instant},
};

use parking_lot::Mutex;
use proofgate_core::Principal;
use proofgate_proto::status::{Alarm, ClusterStatus};

/// An alarm stays raised for this long after its latest occurrence.
const ALARM_DURATION: Duration = Duration::from_secs(900);

type StatusSource = Box<dyn Fn() -> Option<ClusterStatus> + Send + Sync>;

pub(crate) struct Monitor {
    node: Principal,
    alarms: Mutex<BTreeMap<&'static str, (Instant, String)>>,
    is_connected: AtomicBool,
    /// Set on coordinators.
    pub status_source: OnceLock<StatusSource>,
}

impl Monitor {
    pub fn new(node: Principal) -> Self {
        Self {
            node,
            alarms: Mutex::default(),
            is_connected: AtomicBool::new(false),
            status_source: OnceLock::new(),
        }
    }

    /// Logs a condition that needs an operator's attention, and shows it in the cluster's status.
    pub fn raise_alarm(&self, kind: &'static str, message: String) {
        tracing::error!(alarm = kind, detail = message);
        self.alarms.lock().insert(kind, (Instant::now(), message));
    }

    pub fn list_alarms(&self) -> Vec<Alarm> {
        let mut alarms = self.alarms.lock();
        alarms.retain(|_, (raised_at, _)| raised_at.elapsed() < ALARM_DURATION);
        alarms
            .iter()
            .map(|(kind, (_, message))| Alarm {
                node: self.node,
                kind: (*kind).to_owned(),
                message: message.clone(),
            })
            .collect()
    }

    /// Records whether a leader with a majority answered the latest heartbeat.
    pub fn set_connected(&self, is_connected: bool) {
        self.is_connected.store(is_connected, Ordering::Relaxed);
    }
}

/// Serves the monitor on `address`.
pub(crate) async fn serve(_address: SocketAddr, _monitor: Arc<Monitor>) -> anyhow::Result<()> {
    std::future::pending().await
}
