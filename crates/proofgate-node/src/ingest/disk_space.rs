//! Keeps spilled bodies and retained proofs out of the space that a coordinator's log and results need.

use std::{
    convert::Infallible,
    fs, io,
    path::Path,
    sync::{
        Arc,
        atomic::{AtomicBool, AtomicU64, Ordering::Relaxed},
    },
    time::Duration,
};

use parking_lot::Mutex;
use proofgate_core::{Body, TaskId, state::ClusterState, timeouts::COMMIT_TIMEOUT};
use proofgate_dataplane::body::StoreObserver;
use tokio::time::sleep;

use super::Ingest;
use crate::{
    failpoint,
    leader_connection::ReceivedView,
    monitor::{DiskSample, Monitor},
    node::run_blocking,
    rpc::DiskReserve,
};

pub(super) const SAMPLE_INTERVAL: Duration = Duration::from_secs(1);
/// The ticks of a round, and the zeros with which the log grows.
const BASE_RESERVE_BYTES: u64 = 512 << 10;
/// The log entries of one submission, and their share of a snapshot.
const RESERVE_BYTES_PER_BANK: u64 = 12 << 10;
/// Two folds with their class sums, and the model, the optimizer state and the aggregate of the result.
const RESERVE_BYTES_PER_COORDINATE: u64 = 64;
/// A twentieth of the file system is reserved besides, up to this size.
const MAX_MARGIN_BYTES: u64 = 1 << 30;

/// The space for bodies on this node's disk.
pub(super) struct DiskSpace {
    monitor: Arc<Monitor>,
    reserved_bytes: AtomicU64,
    is_full: AtomicBool,
    pub own_reserve: Mutex<Option<DiskReserve>>,
}

impl DiskSpace {
    pub fn new(monitor: Arc<Monitor>) -> Arc<Self> {
        Arc::new(Self {
            monitor,
            reserved_bytes: AtomicU64::default(),
            is_full: AtomicBool::default(),
            own_reserve: Mutex::default(),
        })
    }

    /// Returns whether no further body fits.
    pub fn is_full(&self) -> bool {
        self.is_full.load(Relaxed)
    }

    /// `needed_bytes` is the space for one round of a coordinator. A dedicated node keeps `site_reserves`, those of the
    /// coordinators at its site, if they are on its file system.
    fn sample_disk(
        &self,
        directory: &Path,
        needed_bytes: Option<u64>,
        site_reserves: &[DiskReserve],
        body_bytes: u64,
    ) -> io::Result<()> {
        let disk = rustix::fs::statvfs(directory)?;
        let margin_bytes = (disk.f_blocks * disk.f_frsize / 20).min(MAX_MARGIN_BYTES);
        // A new snapshot and the copy of the log are written before the old ones are deleted.
        let own_reserve = needed_bytes.map(|bytes| DiskReserve {
            file_system_id: disk.f_fsid,
            byte_count: bytes + margin_bytes + count_file_bytes(&directory.join("raft")),
        });
        *self.own_reserve.lock() = own_reserve;
        let shared = (site_reserves.iter())
            .filter(|it| it.file_system_id == disk.f_fsid && disk.f_fsid != 0);
        let reserved_bytes = match own_reserve {
            Some(reserve) => reserve.byte_count,
            None => shared.map(|it| it.byte_count).max().unwrap_or(0),
        };
        self.reserved_bytes.store(reserved_bytes, Relaxed);
        let free_bytes = disk.f_bavail * disk.f_frsize;
        *self.monitor.disk.lock() = Some(DiskSample {
            size_bytes: disk.f_blocks * disk.f_frsize,
            free_bytes,
            reserved_bytes,
        });
        let is_full = free_bytes < reserved_bytes.saturating_add(body_bytes)
            || failpoint::trigger("disk_space");
        if !self.is_full.swap(is_full, Relaxed) && is_full {
            let message = format!(
                "this node can neither spill bodies nor retain proofs: {free_bytes} bytes are free, a body has {body_bytes}, and {reserved_bytes} are reserved for the log and the results"
            );
            self.monitor.raise_alarm("disk_error", message);
        }
        Ok(())
    }
}

impl StoreObserver for DiskSpace {
    fn raise_alarm(&self, kind: &'static str, message: String) {
        self.monitor.raise_alarm(kind, message);
    }

    fn inject_fault(&self, step: &'static str) -> io::Result<()> {
        failpoint::check_disk_space(step)
    }

    fn get_reserved_bytes(&self) -> u64 {
        self.reserved_bytes.load(Relaxed)
    }
}

impl Ingest {
    pub(super) async fn watch_disk_space(self: Arc<Self>) -> Infallible {
        // A sample can hang together with the writes.
        tokio::select! {
            never = self.sample_disk_space() => never,
            never = self.report_hung_writes() => never,
        }
    }

    /// Lists the tasks whose round's bodies the disk keeps this node from taking.
    pub(super) fn list_blocked_tasks(&self, state: &ReceivedView) -> Vec<TaskId> {
        let blocked = state.rounds.iter().filter(|&(&task, round)| {
            self.store.is_full(&round.context)
                || (round.retains_proofs
                    && (self.disk_space.is_full()
                        || self.store.open_proofs(task).is_disk_failing()))
        });
        blocked.map(|(&task, _)| task).collect()
    }

    async fn report_hung_writes(&self) -> Infallible {
        loop {
            sleep(COMMIT_TIMEOUT).await;
            if self.store.is_disk_hung() {
                let message = "a write of a spilled body or of retained proofs hangs";
                self.node.monitor.raise_alarm("disk_error", message.into());
            }
        }
    }

    async fn sample_disk_space(&self) -> Infallible {
        let mut body_bytes = 0;
        loop {
            let state = self.leader_connection.get_state();
            let (rounds, view) = (&state.rounds, &state.view);
            let is_at_own_site = |node| view.registry.count_sites([self.node.principal, node]) == 1;
            let site_nodes =
                (view.ingest.iter()).filter(|it| is_at_own_site(it.endpoint.principal));
            let site_reserves = Vec::from_iter(site_nodes.filter_map(|it| it.disk_reserve));
            let lengths =
                (rounds.values()).map(|it| Body::get_length(&it.context.parameters) as u64);
            body_bytes = lengths.max().unwrap_or(body_bytes);
            let needed_bytes =
                (self.replica.get()).map(|it| estimate_round_bytes(&it.applied.read_cluster()));
            let (space, directory) = (
                self.disk_space.clone(),
                self.node.config.data_directory.clone(),
            );
            let sample =
                move || space.sample_disk(&directory, needed_bytes, &site_reserves, body_bytes);
            if let Err(error) = run_blocking(sample).await {
                tracing::warn!(%error, "cannot read the free space of the data directory");
            }
            sleep(SAMPLE_INTERVAL).await;
        }
    }
}

/// Returns the space that a coordinator needs for one round of each task, without bodies. A paused task may resume.
fn estimate_round_bytes(cluster: &ClusterState) -> u64 {
    let estimate_task = |task: &ClusterState| {
        let next_dimension = task.find_pending_replacement().map(|it| it.0.dimension);
        let dimension = task.model.map(|it| it.1).max(next_dimension).unwrap_or(0);
        BASE_RESERVE_BYTES
            + task.roster.banks.len() as u64 * RESERVE_BYTES_PER_BANK
            + dimension * RESERVE_BYTES_PER_COORDINATE
    };
    let tasks = cluster.list_tasks().filter(|task| !task.has_ended());
    tasks.map(estimate_task).sum()
}

fn count_file_bytes(directory: &Path) -> u64 {
    let entries = fs::read_dir(directory).into_iter().flatten().flatten();
    entries
        .filter_map(|it| Some(it.metadata().ok()?.len()))
        .sum()
}
