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

#[cfg(test)]
mod tests {
    use proofgate_core::Digest;

    use super::{super::order_log::tests::create_record, *};

    #[test]
    fn each_task_keeps_its_first_rounds_for_the_orders_of_the_default_task() {
        let directory = tempfile::tempdir().unwrap();
        let encode_file = |ids: &[u8], first_rounds: &[u64]| {
            let record = create_record(ids, 0);
            let payload = encoding::encode_versioned(1, &(record.get_orders(), first_rounds));
            [&Digest::compute(&payload).0[..], &payload].concat()
        };
        let [default, lagging, ahead, damaged] =
            [1, 2, 3, 4].map(|it| TaskId::from_cluster_id(Digest([it; 32])));
        for (task, bytes) in [
            (lagging, encode_file(&[1, 2, 3], &[1, 5])),
            (ahead, encode_file(&[1, 2, 3, 4], &[1, 1, 2, 9])),
            (damaged, vec![0; 100]),
        ] {
            fs::write(
                directory.path().join(format!("{ORDER_FILE_NAME}.{task}")),
                bytes,
            )
            .unwrap();
        }
        let bytes = encode_file(&[1, 2, 3], &[1, 7, 7]);
        let merged = merge_records((default, &bytes), directory.path()).unwrap();

        let mut expected = OrderRequirements::default();
        for (task, first_round, order_count) in [
            (default, 1, 1),
            (default, 7, 3),
            (lagging, 1, 1),
            (lagging, 5, 2),
            (ahead, 1, 2),
            (ahead, 2, 3),
        ] {
            expected.require_orders(task, first_round, order_count);
        }
        let orders = create_record(&[1, 2, 3], 0).get_orders().to_vec();
        assert_eq!(merged, Some(OrderRecord::new(orders, expected)));
    }
}
