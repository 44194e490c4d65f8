//! Decides at start-up whether a coordinator may vote with the data that it finds.

use std::{fs, path::PathBuf, sync::Arc, time::SystemTime};

use anyhow::{Context, ensure};

use super::{
    OpenError, log_store::LogStore, snapshot::SnapshotStore, state_machine::StateMachine,
    write_counter::WriteCounter,
};
use crate::{files::prepare_directory, node::Node};

/// Founding voters use their coordinator ids as Raft ids. Every later disk has a random id with this bit set.
const REJOINED_BIT: u64 = 1 << 63;

/// A coordinator's checked Raft storage.
pub(super) struct Disk {
    pub counter: Arc<WriteCounter>,
    pub log: LogStore,
    pub state_machine: StateMachine,
}

/// Creates the storage of a founding voter. It refuses a coordinator that has had storage before.
pub(crate) fn format_disk(node: &Node) -> anyhow::Result<()> {
    let principal = node.principal;
    ensure!(
        node.consortium
            .coordinators
            .iter()
            .any(|member| member.id.0 == principal.id),
        "{principal} is not a founding coordinator; start it without --format, and it joins the cluster"
    );
    ensure!(
        !WriteCounter::exists(&node.config.identity_directory) && !get_directory(node).exists(),
        "{principal} was formatted or started before; start it without --format, and it rejoins by itself if its data is lost"
    );
    create_storage(node, principal.id.into())
}

impl Disk {
    /// Opens the storage. Data that is missing, corrupt or old is replaced by an empty disk with a fresh Raft id.
    pub fn open(node: &Node) -> anyhow::Result<Self> {
        let directory = get_directory(node);
        let opened = match Self::open_existing(node) {
            Err(OpenError::Unusable(cause)) => {
                node.monitor.raise_alarm(
                    "disk_replaced",
                    format!("rejoining with an empty log: {cause}"),
                );
                if directory.exists() {
                    let unix_time_ms = SystemTime::UNIX_EPOCH
                        .elapsed()
                        .unwrap_or_default()
                        .as_millis();
                    fs::rename(
                        &directory,
                        directory.with_extension(format!("set-aside-{unix_time_ms}")),
                    )?;
                }
                create_storage(node, rand::random::<u64>() | REJOINED_BIT)?;
                Self::open_existing(node)
            }
            opened => opened,
        };
        opened.with_context(|| format!("cannot open {}", directory.display()))
    }

    pub fn is_founding_voter(&self) -> bool {
        self.counter.raft_id & REJOINED_BIT == 0
    }

    fn open_existing(node: &Node) -> Result<Self, OpenError> {
        let describe = |subject: &'static str| {
            move |error| match error {
                OpenError::Unusable(cause) => OpenError::Unusable(format!("{subject}: {cause}")),
                OpenError::Failed(error) => OpenError::Failed(error.context(subject)),
            }
        };
        let directory = get_directory(node);
        let counter = Arc::new(
            WriteCounter::open(&node.config.identity_directory)
                .map_err(describe("write counter"))?,
        );
        let log = LogStore::open(&directory, node.consortium.cluster_id, counter.clone())
            .map_err(describe("log"))?;
        prepare_directory(&directory)?;
        let state_machine = StateMachine::open(SnapshotStore::new(&directory), &node.consortium)
            .map_err(describe("snapshot"))?;
        if log.get_last_purged() > state_machine.get_last_applied() {
            return Err(OpenError::Unusable(
                "the snapshot is older than the start of the log".into(),
            ));
        }
        Ok(Self {
            counter,
            log,
            state_machine,
        })
    }
}

fn get_directory(node: &Node) -> PathBuf {
    node.config.data_directory.join("raft")
}

fn create_storage(node: &Node, raft_id: u64) -> anyhow::Result<()> {
    let directory = get_directory(node);
    let create = || {
        prepare_directory(&node.config.data_directory)?;
        prepare_directory(&directory)?;
        LogStore::create(&directory, node.consortium.cluster_id, raft_id)?;
        anyhow::Ok(WriteCounter::create(
            &node.config.identity_directory,
            raft_id,
        )?)
    };
    create().with_context(|| format!("cannot create {}", directory.display()))
}
