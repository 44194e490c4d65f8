//! Reads a coordinator's stored logs at start-up, and opens the one that [`select_log`] chooses.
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
    recovery::{LogChoice, LogSummary, select_log},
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
    types::{REJOINED_BIT, list_voter_owners},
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

/// Storage that can be read, and may have lost writes. Reading it changes no file.
struct StoredDisk {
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
        Ok(log) => {
            state.add_batch_signatures(log.list_commands(None));
            for (&id, task) in &mut state.tasks {
                task.add_batch_signatures(log.list_commands(Some(id)));
            }
        }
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

impl StoredDisk {
    fn read(node: &Node, directory: &Path) -> Result<Self, OpenError> {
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
        let state_machine = StateMachine::open(SnapshotStore::new(directory), &node.consortium)
            .map_err(describe("snapshot"))?;
        Ok(Self {
            directory: directory.to_owned(),
            counter,
            log,
            state_machine,
        })
    }

    fn to_summary(&self) -> LogSummary<LogId> {
        let metadata = self.log.get_metadata();
        LogSummary {
            write_count: metadata.position.write_count,
            counted_write_count: self.counter.get_count(),
            last_purged: metadata.last_purged,
            last_in_snapshot: self.state_machine.get_meta().last_log_id,
            last_in_log: self.log.get_last_log_id(),
            epoch: self.state_machine.applied.read().get_epoch(),
            is_voter: (self.get_membership().voter_ids()).any(|id| id == self.counter.raft_id),
        }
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
        let owners = list_voter_owners(&membership);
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
fn select_disk(node: &Node, min_epoch: u32) -> anyhow::Result<StoredDisk> {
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
    let spares = list_file_names(data_directory)?
        .into_iter()
        .filter(|name| name.starts_with(SET_ASIDE_PREFIX))
        .filter_map(|name| StoredDisk::read(node, &data_directory.join(name)).ok());
    let (paths, spares): (Vec<_>, Vec<_>) = spares
        .map(|it| (it.directory.clone(), it.to_summary()))
        .unzip();
    let current = match StoredDisk::read(node, &directory) {
        Err(OpenError::Failed(error)) => return Err(error),
        Err(OpenError::Unusable(cause)) => Err(cause),
        Ok(current) => Ok(current),
    };
    let summary = current.as_ref().ok().map(StoredDisk::to_summary);
    let spare = match select_log(summary, &spares, epoch) {
        LogChoice::Current => return current.map_err(anyhow::Error::msg),
        LogChoice::Spare(index) => Some(&paths[index]),
        LogChoice::Empty => None,
    };
    let check = current.and_then(|it| it.to_summary().check(epoch).map_err(|it| it.to_string()));
    match (check, spare) {
        (Ok(()), _) => tracing::info!(path = ?spare, "using a log that was set aside"),
        // A coordinator that joins later starts without a log.
        (Err(_), None) if !is_founder(node) && !has_had_log(&node.config.identity_directory)? => {}
        (Err(cause), _) => {
            let source = spare.map_or("an empty log".into(), |spare| {
                format!("the log in {}", spare.display())
            });
            node.monitor
                .raise_alarm("disk_replaced", format!("rejoining with {source}: {cause}"));
        }
    }
    set_disk_aside(node)?;
    match spare {
        Some(spare) => move_directory(spare, &directory)?,
        None => {
            let raft_id = rand::random::<u64>() | REJOINED_BIT;
            retry_while_full(|| create_storage(node, raft_id, None))?;
        }
    }
    let disk = StoredDisk::read(node, &directory)?;
    disk.to_summary().check(epoch)?;
    Ok(disk)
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
