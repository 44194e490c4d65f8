//! Decides at start-up which stored log, if any, a coordinator may vote with.
//!
//! The log in use lies in `raft`, and every other in `raft.set-aside-*`. Nothing here deletes or
//! overwrites a log or its write counter, so a log that comes back intact is used again.

use std::{
    fs, io,
    path::{Path, PathBuf},
    sync::Arc,
    time::SystemTime,
};

use anyhow::{Context, ensure};
use futures::stream;
use openraft::{
    Membership, RaftLogReader,
    storage::{RaftLogStorage, RaftStateMachine},
};
use proofgate_core::{
    CoordinatorId,
    state::{ClusterState, Restart},
};
use proofgate_proto::get_endpoint;
use proofgate_transport::Endpoint;

use super::{
    DiskOwner, LogId,
    log_store::{LogStore, StoredLog},
    open_error::OpenError,
    restart::{derive_raft_id, load_restart, write_first_snapshot},
    snapshot::SnapshotStore,
    state_machine::StateMachine,
    types::REJOINED_BIT,
    write_counter::WriteCounter,
};
use crate::{
    failpoint,
    files::{list_file_names, prepare_directory, retry_while_full, sync_parent},
    node::Node,
};

const SET_ASIDE_PREFIX: &str = "raft.set-aside-";

/// A coordinator's open Raft storage.
pub(super) struct Disk {
    pub counter: Arc<WriteCounter>,
    pub log: LogStore,
    pub state_machine: StateMachine,
    /// The owners of the disks that vote by this log, or the committee if the log is empty.
    pub voters: Vec<Endpoint>,
}

/// Storage that holds every write that it has acknowledged. Reading it changes no file.
struct IntactDisk {
    directory: PathBuf,
    counter: WriteCounter,
    log: StoredLog,
    state_machine: StateMachine,
}

/// Returns whether the coordinator with `identity_directory` has been formatted or started.
pub fn has_had_log(identity_directory: &Path) -> io::Result<bool> {
    WriteCounter::any_exists(identity_directory)
}

/// Creates the storage of a founding voter. It refuses a coordinator that has had storage before.
pub(crate) fn format_disk(node: &Node) -> anyhow::Result<()> {
    let principal = node.principal;
    ensure!(
        is_founder(node),
        "{principal} is not a founding coordinator; start it without --format, and it joins the cluster"
    );
    ensure!(
        !has_had_log(&node.config.identity_directory)? && !get_directory(node).exists(),
        "{principal} was formatted or started before; start it without --format, and it rejoins by itself if its data is lost"
    );
    create_storage(node, principal.id.into(), None)
        .with_context(|| format!("cannot create {}", get_directory(node).display()))
}

/// Returns the state after the entries that this coordinator is known to have applied, without starting Raft.
/// They include every order that it has confirmed, and every certificate that its signer has moved past.
pub(crate) async fn replay_stored_log(node: &Node, min_epoch: u32) -> anyhow::Result<ClusterState> {
    let mut disk = Disk::open(node, min_epoch)?;
    let applied = disk.state_machine.get_meta().last_log_id;
    let first_index = applied.map_or(0, |log_id| log_id.index + 1);
    let last = disk.log.read_committed().await?;
    let end_index = last.map_or(0, |log_id| log_id.index + 1).max(first_index);
    let entries = disk.log.try_get_log_entries(first_index..end_index).await?;
    let entries = entries.into_iter().map(|entry| Ok((entry, None)));
    disk.state_machine.apply(stream::iter(entries)).await?;
    Ok(disk.state_machine.applied.read().clone())
}

/// Completes the receipts of the suspended `state` with the signatures in the stored log. A leader answers a bank
/// once a majority has stored those, which is before the followers apply them.
pub(crate) fn restore_logged_receipts(node: &Node, state: &mut ClusterState) {
    match StoredLog::read(&get_directory(node), node.consortium.cluster_id) {
        Ok(log) => state.add_batch_signatures(log.list_commands()),
        // An eviction needs no log.
        Err(error) => tracing::warn!(%error, "cannot read the last receipts from the log"),
    }
}

impl Disk {
    /// Opens the best intact storage of `min_epoch` or later, or else creates an empty disk with a fresh Raft id.
    pub fn open(node: &Node, min_epoch: u32) -> anyhow::Result<Self> {
        let open = || {
            let disk = select_disk(node, min_epoch)?;
            prepare_directory(&disk.directory)?;
            let (voters, counter) = (disk.list_voters(), Arc::new(disk.counter));
            anyhow::Ok(Self {
                voters,
                log: (disk.log).open(counter.clone(), disk.state_machine.applied.clone())?,
                counter,
                state_machine: disk.state_machine,
            })
        };
        open().with_context(|| format!("cannot open {}", get_directory(node).display()))
    }

    pub fn is_founding_voter(&self) -> bool {
        self.counter.raft_id & REJOINED_BIT == 0
    }
}

impl IntactDisk {
    fn read(node: &Node, directory: &Path, epoch: u32) -> Result<Self, OpenError> {
        let describe = |subject: &'static str| {
            move |error| match error {
                OpenError::Unusable(cause) => OpenError::Unusable(format!("{subject}: {cause}")),
                OpenError::Failed(error) => OpenError::Failed(error.context(subject)),
            }
        };
        let log =
            StoredLog::read(directory, node.consortium.cluster_id).map_err(describe("log"))?;
        let position = log.get_metadata().position;
        let counter = WriteCounter::open(&node.config.identity_directory, position.raft_id)
            .map_err(describe("write counter"))?;
        if position.write_count < counter.get_count() {
            return Err(OpenError::Unusable(format!(
                "the log of Raft id {} has {} writes; its write counter has {}",
                position.raft_id,
                position.write_count,
                counter.get_count()
            )));
        }
        let state_machine = StateMachine::open(SnapshotStore::new(directory), &node.consortium)
            .map_err(describe("snapshot"))?;
        if log.get_metadata().last_purged > state_machine.get_meta().last_log_id {
            return Err(OpenError::Unusable(
                "the snapshot is older than the start of the log".into(),
            ));
        }
        let is_empty =
            log.get_last_log_id().is_none() && state_machine.get_meta().last_log_id.is_none();
        if !is_empty && state_machine.applied.read().get_epoch() < epoch {
            return Err(OpenError::Unusable(format!("it predates eviction {epoch}")));
        }
        Ok(Self {
            directory: directory.to_owned(),
            counter,
            log,
            state_machine,
        })
    }

    /// Any intact disk is safe to use. One that votes, by its own log, can restore a majority, and
    /// among those the most recent has replaced the others.
    fn get_rank(&self) -> (bool, Option<LogId>) {
        let (meta, raft_id) = (self.state_machine.get_meta(), self.counter.raft_id);
        (
            self.get_membership()
                .voter_ids()
                .any(|voter| voter == raft_id),
            self.log.get_last_log_id().max(meta.last_log_id),
        )
    }

    fn get_membership(&self) -> Membership<u64, DiskOwner> {
        let meta = self.state_machine.get_meta();
        let membership = self.log.find_last_membership();
        membership
            .unwrap_or(meta.last_membership.membership())
            .clone()
    }

    fn list_voters(&self) -> Vec<Endpoint> {
        let membership = self.get_membership();
        let owners = membership
            .voter_ids()
            .filter_map(|id| membership.get_node(&id));
        let mut voters: Vec<_> = owners.map(DiskOwner::to_endpoint).collect();
        if voters.is_empty() {
            let state = self.state_machine.applied.read();
            voters.extend(
                state
                    .committees
                    .get_latest()
                    .members
                    .iter()
                    .map(get_endpoint),
            );
        }
        voters
    }
}

/// Moves the best intact storage, or else an empty one, to the directory `raft`.
fn select_disk(node: &Node, min_epoch: u32) -> anyhow::Result<IntactDisk> {
    let (data_directory, directory) = (&node.config.data_directory, get_directory(node));
    retry_while_full(|| prepare_directory(data_directory))?;
    let restart = load_restart(node)?;
    let epoch = restart
        .as_ref()
        .map_or(0, |restart| restart.order.statement.epoch)
        .max(min_epoch);
    // A founder's Raft id is used once. If its counter exists, the disk has been created before.
    if let Some(restart) = &restart
        && let Some(raft_id) = derive_raft_id(restart, CoordinatorId(node.principal.id))
        && !WriteCounter::exists(&node.config.identity_directory, raft_id)?
    {
        set_disk_aside(node)?;
        retry_while_full(|| create_storage(node, raft_id, Some(restart)))?;
    }
    let spare = list_file_names(data_directory)?
        .into_iter()
        .filter(|name| name.starts_with(SET_ASIDE_PREFIX))
        .filter_map(|name| IntactDisk::read(node, &data_directory.join(name), epoch).ok())
        .max_by_key(IntactDisk::get_rank);
    match (IntactDisk::read(node, &directory, epoch), &spare) {
        (Err(OpenError::Failed(error)), _) => return Err(error),
        (Ok(current), Some(spare)) if current.get_rank() < spare.get_rank() => {
            tracing::info!(path = %spare.directory.display(), "using a log that was set aside");
        }
        (Ok(current), _) => return Ok(current),
        // A coordinator that joins later starts without a log.
        (Err(OpenError::Unusable(_)), None)
            if !is_founder(node) && !has_had_log(&node.config.identity_directory)? => {}
        (Err(OpenError::Unusable(cause)), _) => {
            let source = spare.as_ref().map_or("an empty log".into(), |spare| {
                format!("the log in {}", spare.directory.display())
            });
            node.monitor
                .raise_alarm("disk_replaced", format!("rejoining with {source}: {cause}"));
        }
    }
    set_disk_aside(node)?;
    match spare {
        Some(spare) => move_directory(&spare.directory, &directory)?,
        None => {
            let raft_id = rand::random::<u64>() | REJOINED_BIT;
            retry_while_full(|| create_storage(node, raft_id, None))?;
        }
    }
    Ok(IntactDisk::read(node, &directory, epoch)?)
}

fn is_founder(node: &Node) -> bool {
    (node.consortium.coordinators.iter()).any(|member| node.principal == member.id.into())
}

fn get_directory(node: &Node) -> PathBuf {
    node.config.data_directory.join("raft")
}

fn set_disk_aside(node: &Node) -> io::Result<()> {
    let unix_time_ns = SystemTime::UNIX_EPOCH
        .elapsed()
        .unwrap_or_default()
        .as_nanos();
    let name = format!("{SET_ASIDE_PREFIX}{unix_time_ns}");
    let directory = get_directory(node);
    if directory.try_exists()? {
        move_directory(&directory, &node.config.data_directory.join(name))?;
    }
    failpoint::trigger("disk_set_aside");
    Ok(())
}

fn move_directory(source: &Path, destination: &Path) -> io::Result<()> {
    retry_while_full(|| fs::rename(source, destination))?;
    sync_parent(destination)
}

fn create_storage(node: &Node, raft_id: u64, restart: Option<&Restart>) -> io::Result<()> {
    let directory = get_directory(node);
    prepare_directory(&node.config.data_directory)?;
    prepare_directory(&directory)?;
    LogStore::create(&directory, node.consortium.cluster_id, raft_id)?;
    if let Some(restart) = restart {
        write_first_snapshot(&directory, restart).map_err(io::Error::other)?;
    }
    WriteCounter::create(&node.config.identity_directory, raft_id)
}
