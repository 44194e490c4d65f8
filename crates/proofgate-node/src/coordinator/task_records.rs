//! Creates the signer's records of a new task, and never those of a task whose records are lost.

use std::{collections::BTreeSet, fs, io};

use proofgate_core::{
    TaskId,
    signer::{OrderRecord, Record},
};

use super::order_file::{ORDER_FILE_NAME, RECORD_FILE_NAME, get_record_path, write_record};
use crate::{files::write_durably, node::Node};

/// Creates the empty records of those of `tasks` that have never had any, and returns the number of tasks that now have
/// had them. `orders` is the stored order record of the default task, and `stored_count` the previous result.
///
/// A task has had records if its file exists, or if `orders` create it. If those are fewer than `stored_count`, the order
/// record was lost along with a task's, and any of `tasks` may be that one.
pub(super) fn create_task_records(
    node: &Node,
    tasks: &[TaskId],
    orders: Option<&OrderRecord>,
    stored_count: u32,
) -> io::Result<u32> {
    let mut known_tasks = BTreeSet::from_iter(orders.into_iter().flat_map(OrderRecord::list_tasks));
    for entry in fs::read_dir(&node.config.identity_directory)? {
        let name = entry?.file_name();
        let suffix =
            (name.to_str()).and_then(|it| it.strip_prefix(RECORD_FILE_NAME)?.strip_prefix('.'));
        known_tasks.extend(
            suffix
                .and_then(|id| id.parse().ok())
                .map(TaskId::from_cluster_id),
        );
    }
    if known_tasks.len() < stored_count as usize {
        return Ok(stored_count);
    }
    for &task in tasks.iter().filter(|&&task| known_tasks.insert(task)) {
        let [order_path, path] =
            [ORDER_FILE_NAME, RECORD_FILE_NAME].map(|name| get_record_path(node, name, Some(task)));
        write_record(&order_path, &OrderRecord::default())?;
        write_durably(&path, &[&Record::default().encode()])?;
    }
    Ok(known_tasks.len() as u32)
}
