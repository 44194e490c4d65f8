//! Starts, stops and disturbs single nodes.

use std::{path::PathBuf, time::Duration};

use parking_lot::{MappedMutexGuard, MutexGuard};
use proofgate_core::Principal;
use rustix::process::Signal;

use super::{LocalCluster, node::NodeProcess, sync_delay::SyncDelay};
use crate::{bootstrap::register_nodes, network::ServiceNetwork};

impl LocalCluster {
    fn lock_node(&self, node: Principal) -> MappedMutexGuard<'_, NodeProcess> {
        MutexGuard::map(self.processes.lock(), |processes| {
            processes
                .nodes
                .get_mut(&node)
                .unwrap_or_else(|| panic!("the cluster has no {node}"))
        })
    }

    /// Sets or removes an environment variable of `node`, from its next start on.
    pub fn set_environment(&self, node: Principal, name: &str, value: Option<&str>) {
        let environment = &mut self.lock_node(node).environment;
        match value {
            Some(value) => environment.insert(name.to_owned(), value.to_owned()),
            None => environment.remove(name),
        };
    }

    /// Starts `node`, unless it runs.
    pub fn start_node(&self, node: Principal) -> anyhow::Result<()> {
        self.lock_node(node).start_process()
    }

    /// Kills `node` with SIGKILL. It stays down until [`Self::start_node`].
    pub fn kill_node(&self, node: Principal) {
        self.lock_node(node).kill_process();
    }

    /// Sends SIGTERM to `node`. Its exit is recorded, and it is restarted.
    pub fn terminate_node(&self, node: Principal) {
        self.lock_node(node).send_signal(Signal::TERM);
    }

    /// Kills `node` and starts it again.
    pub fn restart_node(&self, node: Principal) -> anyhow::Result<()> {
        self.kill_node(node);
        self.start_node(node)
    }

    /// Stops `node` with SIGSTOP.
    pub fn pause_node(&self, node: Principal) {
        self.lock_node(node).set_paused(true);
    }

    /// Continues `node` with SIGCONT.
    pub fn resume_node(&self, node: Principal) {
        self.lock_node(node).set_paused(false);
    }

    /// Cuts `node` off from every other node. Banks and operators still reach it.
    pub fn partition_node(&self, node: Principal) {
        self.get_network().set_isolated(node, true);
    }

    /// Ends the partition of `node`.
    pub fn heal_node(&self, node: Principal) {
        self.get_network().set_isolated(node, false);
    }

    /// Drops the packets of the connections that `caller` opens to `callee`, or lets them pass again.
    pub fn set_link_blocked(&self, caller: Principal, callee: Principal, is_blocked: bool) {
        (self.get_network()).set_link_blocked([caller, callee], is_blocked);
    }

    /// Drops the packets between `node` and the simulated banks, or lets them pass again.
    pub fn set_isolated_from_banks(&self, node: Principal, is_isolated: bool) {
        self.get_network()
            .set_isolated_from_banks(node, is_isolated);
    }

    /// Limits the traffic of `node` to `mbit_s` each way, or removes the limit.
    pub fn throttle_node(&self, node: Principal, mbit_s: Option<f64>) {
        self.get_network().set_rate(node, mbit_s);
    }

    /// Prepares `node` for [`Self::delay_syncs`] and [`Self::set_disk_hung`]. Call it before the node starts.
    pub fn enable_sync_delay(&self, node: Principal) -> anyhow::Result<()> {
        self.lock_node(node).sync_delay = Some(SyncDelay::start(false)?);
        Ok(())
    }

    /// Does the same, and prepares `node` for [`Self::set_disk_full`].
    pub fn enable_full_disk(&self, node: Principal) -> anyhow::Result<()> {
        self.lock_node(node).sync_delay = Some(SyncDelay::start(true)?);
        Ok(())
    }

    /// Does the same, and limits the writes to the data and identity directories of `node` to `mib_s` in all.
    pub fn limit_disk_rate(&self, node: Principal, mib_s: f64) -> anyhow::Result<()> {
        self.enable_full_disk(node)?;
        let directories = self.list_disk_directories(node)?;
        self.lock_disk(node).limit_rate(directories, mib_s);
        Ok(())
    }

    /// Adds `delay` to each later `fsync` and `fdatasync` of `node`.
    pub fn delay_syncs(&self, node: Principal, delay: Duration) {
        self.lock_disk(node).set_delay(delay);
    }

    /// Blocks each later `fsync` and `fdatasync` of `node`, or lets them all continue.
    pub fn set_disk_hung(&self, node: Principal, is_hung: bool) {
        self.lock_disk(node).set_hung(is_hung);
    }

    /// Fails each write that extends a file in the data or identity directory of `node` with `ENOSPC`, or ends that.
    pub fn set_disk_full(&self, node: Principal, is_full: bool) -> std::io::Result<()> {
        let directories = self.list_disk_directories(node)?;
        (self.lock_disk(node)).set_full_directories(if is_full { directories } else { Vec::new() });
        Ok(())
    }

    /// Prepares `node` for [`Self::cut_power`], which keeps a copy of its files in memory. Call it before the node starts.
    pub fn enable_power_loss(&self, node: Principal) -> anyhow::Result<()> {
        self.enable_sync_delay(node)?;
        let directories = self.list_disk_directories(node)?;
        Ok(self.lock_disk(node).track_syncs(&directories)?)
    }

    /// Kills `nodes` at once, and undoes every change of their files and directories that they have not synced.
    pub fn cut_power(&self, nodes: &[Principal]) -> std::io::Result<()> {
        nodes.iter().for_each(|&node| self.pause_node(node));
        nodes.iter().for_each(|&node| self.kill_node(node));
        (nodes.iter()).try_for_each(|&node| self.lock_disk(node).drop_unsynced_writes())
    }

    fn list_disk_directories(&self, node: Principal) -> std::io::Result<Vec<PathBuf>> {
        let directory = self.directory.get_node(node);
        std::fs::create_dir_all(directory.get_data_path())?;
        let paths = [directory.get_data_path(), directory.get_identity_path()];
        paths.iter().map(|path| path.canonicalize()).collect()
    }

    fn lock_disk(&self, node: Principal) -> MappedMutexGuard<'_, SyncDelay> {
        MappedMutexGuard::map(self.lock_node(node), |process| {
            (process.sync_delay.as_mut()).expect("enable_sync_delay was called")
        })
    }

    fn get_network(&self) -> &ServiceNetwork {
        self.network.get().expect("enable_partitions was called")
    }

    /// Kills `node` and empties its data directory.
    pub fn wipe_node(&self, node: Principal) -> anyhow::Result<()> {
        self.lock_node(node).wipe_data()
    }

    /// Takes a consistent copy of the data directory of `node`, for [`Self::roll_back_node`].
    pub fn save_node_data(&self, node: Principal) -> anyhow::Result<()> {
        self.lock_node(node).save_data()
    }

    /// Kills `node` and replaces its data directory with the saved copy.
    pub fn roll_back_node(&self, node: Principal) -> anyhow::Result<()> {
        self.lock_node(node).restore_data()
    }

    /// Returns the process id of `node`, if it runs.
    pub fn get_pid(&self, node: Principal) -> Option<u32> {
        self.lock_node(node).get_pid()
    }
}

impl LocalCluster {
    /// Registers the ingest nodes and the verifiers that were added since the start.
    pub async fn register_nodes(&self) -> anyhow::Result<()> {
        register_nodes(&self.open_operator()?, self.get_directory()).await
    }
}
