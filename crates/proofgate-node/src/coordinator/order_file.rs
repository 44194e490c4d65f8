//! The file of the signer's [`OrderRecord`], in the identity directory.

use std::{
    fs,
    io::{self, Write},
    path::{Path, PathBuf},
    sync::Arc,
};

use anyhow::{Context, ensure};
use parking_lot::Mutex;
use proofgate_core::{Digest, TaskId, encoding, signer::OrderRecord};

use crate::{
    failpoint,
    files::{sync_parent, write_durably},
    node::Node,
    raft::verify_checksum,
};

pub(super) const ORDER_FILE_NAME: &str = "order-record";
pub(super) const RECORD_FILE_NAME: &str = "signer-record";
const FORMAT_VERSION: u8 = 1;
/// More than an order that removes a coordinator adds to the record, with its approvals.
const ORDER_RESERVE_BYTES: usize = 64 << 10;

pub(super) struct OrderFile {
    path: PathBuf,
    /// The durable record. It is replaced only after a write has ended.
    stored: Mutex<Option<Arc<OrderRecord>>>,
}

impl OrderFile {
    /// Reads the file. A key that has never had a signer has confirmed no order, and gets an empty record. A damaged
    /// file counts as none: the log fills it again, and until then an eviction does not rely on this coordinator.
    pub fn open(node: &Node, is_new_key: bool) -> anyhow::Result<Self> {
        let (path, cluster_id) = (
            get_record_path(node, ORDER_FILE_NAME, node.consortium.task),
            node.consortium.cluster_id,
        );
        let load = || {
            if is_new_key && !path.try_exists()? {
                write_record(&path, &OrderRecord::default())?;
            }
            if !path.try_exists()? {
                return anyhow::Ok(None);
            }
            // The last rename may be only in the page cache.
            sync_parent(&path)?;
            let bytes = fs::read(&path)?;
            let Ok(payload) = verify_checksum(&bytes) else {
                tracing::warn!(path = %path.display(), "the file is damaged, and is written again from the log");
                return Ok(None);
            };
            let record = decode_order_record(payload)?;
            let first_order = record.get_orders().first();
            let found_id = first_order.map_or(cluster_id, |order| order.statement.cluster_id);
            ensure!(
                found_id == cluster_id,
                "it belongs to cluster {found_id}; expected {cluster_id}. A new cluster needs new identity directories"
            );
            Ok(Some(record))
        };
        let stored = load().with_context(|| format!("cannot open {}", path.display()))?;
        Ok(Self {
            path,
            stored: Mutex::new(stored),
        })
    }

    pub fn get_stored(&self) -> Option<Arc<OrderRecord>> {
        self.stored.lock().clone()
    }

    pub fn is_stored(&self, record: &Arc<OrderRecord>) -> bool {
        (self.stored.lock().as_ref()).is_some_and(|stored| Arc::ptr_eq(stored, record))
    }

    /// Writes the stored record again, while a temporary file takes the space of a further order. The caller runs one
    /// write at a time.
    pub fn rewrite_record(&self) -> io::Result<()> {
        failpoint::check_disk_space("order_record_write")?;
        let mut reserve = tempfile::tempfile_in(self.path.with_file_name("."))?;
        reserve.write_all(&[1; ORDER_RESERVE_BYTES])?;
        reserve.sync_data()?;
        (self.get_stored()).map_or(Ok(()), |record| write_record(&self.path, &record))
    }

    /// Writes the stored record of the default task beside the log. Only a salvage reads that copy: a log that was cut
    /// between two records shows no sign of the orders that it has lost.
    pub fn copy_to_data_directory(&self, node: &Node) {
        let path = node.config.data_directory.join(ORDER_FILE_NAME);
        if let Some(record) = self.get_stored().filter(|_| node.consortium.task.is_none())
            && !record.get_orders().is_empty()
            && let Err(error) = write_record(&path, &record)
        {
            tracing::warn!("cannot write {}: {error}", path.display());
        }
    }

    /// Replaces the file by `record`. The caller runs one write at a time.
    pub fn store_record(&self, record: Arc<OrderRecord>) -> io::Result<()> {
        if !self.is_stored(&record) {
            failpoint::check_disk_space("order_record_write")?;
            write_record(&self.path, &record)?;
            *self.stored.lock() = Some(record);
        }
        Ok(())
    }
}

/// Returns the path of the record `file_name` of `task`, where `None` is the default task.
pub(super) fn get_record_path(node: &Node, file_name: &str, task: Option<TaskId>) -> PathBuf {
    let path = node.config.identity_directory.join(file_name);
    task.map_or(path.clone(), |task| path.with_extension(task.to_string()))
}

/// Decodes what follows the checksum in the file.
pub(super) fn decode_order_record(payload: &[u8]) -> anyhow::Result<Arc<OrderRecord>> {
    Ok(encoding::decode_versioned(FORMAT_VERSION, payload)?)
}

pub(super) fn write_record(path: &Path, record: &OrderRecord) -> io::Result<()> {
    let payload = encoding::encode_versioned(FORMAT_VERSION, record);
    write_durably(path, &[&Digest::compute(&payload).0, &payload])
}
