//! Migrates the order records of releases 0.4 and 0.5, in which each task has a file with the whole chain of orders.

use std::{fs, io, path::Path, sync::Arc};

use proofgate_core::{
    Signed, TaskId,
    encoding::{self, DecodeError},
    signer::{OrderRecord, OrderRequirements},
    state::Order,
};
use serde::Deserialize;

use super::order_file::{ORDER_FILE_NAME, list_task_files};
use crate::raft::verify_checksum;

#[derive(Deserialize)]
pub(super) struct RecordV1 {
    pub orders: Vec<Arc<Signed<Order>>>,
    /// For each order, the first round that had not opened when it was applied. It may end before `orders`.
    first_rounds: Vec<u64>,
}

/// Decodes what follows the checksum in a file.
pub(super) fn decode_record(payload: &[u8]) -> Result<RecordV1, DecodeError> {
    encoding::decode_versioned(1, payload)
}

/// Returns the record that merges the default task's file, which has `bytes`, and those of the further tasks in
/// `directory`. `None` means that the former is damaged.
///
/// The chain is that of the default task: the coordinator has confirmed no order that only another file has.
pub(super) fn merge_records(
    (default_task, bytes): (TaskId, &[u8]),
    directory: &Path,
) -> anyhow::Result<Option<OrderRecord>> {
    let Ok(payload) = verify_checksum(bytes) else {
        return Ok(None);
    };
    let default = decode_record(payload)?;
    let chain = OrderRecord::new(default.orders.clone(), Default::default());
    let mut requirements = OrderRequirements::default();
    let mut add_record = |task, record: RecordV1| {
        let common_count = chain.count_common_orders(&record.orders);
        for (first_round, order_count) in record.first_rounds.into_iter().zip(1..=common_count) {
            requirements.require_orders(task, first_round, order_count);
        }
    };
    for (task, path) in list_task_files(directory, ORDER_FILE_NAME)? {
        if let Ok(payload) = verify_checksum(&fs::read(path)?) {
            add_record(task, decode_record(payload)?);
        }
    }
    add_record(default_task, default);
    Ok(Some(OrderRecord::new(
        chain.get_orders().to_vec(),
        requirements,
    )))
}

/// Deletes the files of the further tasks in `directory`.
pub(super) fn delete_task_records(directory: &Path) -> io::Result<()> {
    let files = list_task_files(directory, ORDER_FILE_NAME)?;
    (files.iter()).try_for_each(|(_, path)| fs::remove_file(path))
}
