//! The coordinator's [`OrderRecord`], which the signers of all tasks share, and its file in the identity directory.

use std::{
    fs,
    io::{self, Write},
    path::{Path, PathBuf},
    sync::Arc,
};

use anyhow::{Context, ensure};
use parking_lot::Mutex;
use proofgate_core::{TaskId, signer::OrderRecord, state::ClusterState};

use super::{
    order_file_v1::{delete_task_records, merge_records},
    order_log::OrderLog,
};
use crate::{
    failpoint,
    files::{is_disk_full, list_file_names, sync_parent},
    node::Node,
};

pub(super) const ORDER_FILE_NAME: &str = "order-record";
pub(super) const RECORD_FILE_NAME: &str = "signer-record";
/// More than an order that removes a coordinator adds to the record, with its approvals.
const ORDER_RESERVE_BYTES: usize = 64 << 10;

pub(super) struct OrderFile {
    /// The record with every applied order. No other lock is taken under this one.
    latest: Mutex<Option<Arc<OrderRecord>>>,
    /// The durable record. It is replaced only after a write has ended.
    stored: Mutex<Option<Arc<OrderRecord>>>,
    log: Mutex<OrderLog>,
    /// The file in the data directory.
    copy: Mutex<OrderLog>,
}

impl OrderFile {
    /// Reads the file. A key that has never had a signer has confirmed no order, and gets an empty record. A damaged
    /// file counts as none: the log fills it again, and until then an eviction does not rely on this coordinator.
    pub fn open(node: &Node, is_new_key: bool) -> anyhow::Result<Self> {
        let path = node.config.identity_directory.join(ORDER_FILE_NAME);
        let mut log = OrderLog::new(path.clone());
        let record = load_record(node, &mut log, is_new_key)
            .with_context(|| format!("cannot open {}", path.display()))?;
        Ok(Self {
            latest: Mutex::new(record.clone()),
            stored: Mutex::new(record),
            log: Mutex::new(log),
            copy: Mutex::new(OrderLog::new(
                node.config.data_directory.join(ORDER_FILE_NAME),
            )),
        })
    }

    /// Adds the orders of `cluster` to the latest record, unless `cluster` lacks a recorded one.
    pub fn follow_orders(&self, cluster: &ClusterState) {
        let mut latest = self.latest.lock();
        if let Some(extended) = (latest.as_deref().unwrap_or(&Default::default())).extend(cluster) {
            *latest = Some(extended.into());
        }
    }

    /// Sets the [refill epoch](OrderRecord::with_refill_epoch) of the latest record, which it creates if there is none.
    pub fn set_refill_epoch(&self, epoch: Option<u32>) {
        let mut latest = self.latest.lock();
        let record = latest.as_deref().cloned().unwrap_or_default();
        *latest = Some(record.with_refill_epoch(epoch).into());
    }

    pub fn get_latest(&self) -> Option<Arc<OrderRecord>> {
        self.latest.lock().clone()
    }

    pub fn get_stored(&self) -> Option<Arc<OrderRecord>> {
        self.stored.lock().clone()
    }

    /// Returns the latest record unless it is durable.
    pub fn find_unsynced(&self) -> Option<Arc<OrderRecord>> {
        let (latest, stored) = (self.get_latest(), self.get_stored());
        latest.filter(|latest| stored.is_none_or(|stored| !Arc::ptr_eq(&stored, latest)))
    }

    /// Writes the stored record again, while a temporary file takes the space of a further order. The caller runs one
    /// write at a time.
    pub fn rewrite_record(&self) -> io::Result<()> {
        failpoint::check_disk_space("order_record_write")?;
        let mut log = self.log.lock();
        let mut reserve = tempfile::tempfile_in(log.get_path().with_file_name("."))?;
        reserve.write_all(&[1; ORDER_RESERVE_BYTES])?;
        reserve.sync_data()?;
        (self.get_stored()).map_or(Ok(()), |record| log.store_record(&record))
    }

    /// Writes the stored record beside the log. Only a salvage reads that copy: a log that was cut between two records
    /// shows no sign of the orders that it has lost.
    pub fn copy_to_data_directory(&self) {
        let mut copy = self.copy.lock();
        if let Some(record) = self.get_stored()
            && !record.get_orders().is_empty()
            && let Err(error) = copy.store_record(&record)
        {
            tracing::warn!("cannot write {}: {error}", copy.get_path().display());
        }
    }

    /// Makes `record` durable. The caller runs one write at a time.
    pub fn store_record(&self, record: Arc<OrderRecord>) -> io::Result<()> {
        failpoint::check_disk_space("order_record_write")?;
        store_reclaiming_space(&mut self.log.lock(), &record)?;
        *self.stored.lock() = Some(record);
        Ok(())
    }
}

/// Stores `record`. If the disk is full, it first deletes any files of version 1 of the further tasks.
fn store_reclaiming_space(log: &mut OrderLog, record: &Arc<OrderRecord>) -> io::Result<()> {
    match log.store_record(record) {
        Err(error) if is_disk_full(&error) => {
            delete_task_records(&log.get_path().with_file_name("."))?;
            log.store_record(record)
        }
        result => result,
    }
}

fn load_record(
    node: &Node,
    log: &mut OrderLog,
    is_new_key: bool,
) -> anyhow::Result<Option<Arc<OrderRecord>>> {
    let (path, directory) = (log.get_path().to_owned(), &node.config.identity_directory);
    if is_new_key && !path.try_exists()? {
        log.store_record(&Arc::default())?;
    }
    if !path.try_exists()? {
        return Ok(None);
    }
    let bytes = fs::read(&path)?;
    let (record, must_migrate) = match log.load_record(&bytes)? {
        Some(record) => (Some(record), false),
        None => {
            let merged = merge_records((node.consortium.get_default_task(), &bytes), directory)?;
            (merged.map(Arc::new), true)
        }
    };
    let Some(record) = record else {
        tracing::warn!(path = %path.display(), "the file is damaged, and is written again from the log");
        return Ok(None);
    };
    let (first_order, cluster_id) = (record.get_orders().first(), node.consortium.cluster_id);
    let found_id = first_order.map_or(cluster_id, |order| order.statement.cluster_id);
    ensure!(
        found_id == cluster_id,
        "it belongs to cluster {found_id}; expected {cluster_id}. A new cluster needs new identity directories"
    );
    if must_migrate {
        match store_reclaiming_space(log, &record) {
            // The file of version 1 stays until the next write.
            Err(error) if is_disk_full(&error) => sync_parent(&path)?,
            result => result?,
        }
    }
    delete_task_records(directory)?;
    Ok(Some(record))
}

/// Returns the path of the signer's record of `task`, where `None` is the default task.
pub(super) fn get_record_path(node: &Node, task: Option<TaskId>) -> PathBuf {
    let path = node.config.identity_directory.join(RECORD_FILE_NAME);
    task.map_or(path.clone(), |task| path.with_extension(task.to_string()))
}

/// Lists the files in `directory` that are named `stem`, with the id of a task as their extension.
pub(super) fn list_task_files(directory: &Path, stem: &str) -> io::Result<Vec<(TaskId, PathBuf)>> {
    let parse_name = |name: String| {
        let id = name.strip_prefix(stem)?.strip_prefix('.')?.parse().ok()?;
        Some((TaskId::from_cluster_id(id), directory.join(name)))
    };
    Ok(Vec::from_iter(
        list_file_names(directory)?
            .into_iter()
            .filter_map(parse_name),
    ))
}
