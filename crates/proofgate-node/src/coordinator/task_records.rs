//! Creates the signer's records of a new task, and never those of a task whose records are lost.

use std::{collections::BTreeSet, io};

use proofgate_core::{
    TaskId,
    signer::{OrderRecord, Record},
};

use super::order_file::{RECORD_FILE_NAME, get_record_path, list_task_files};
use crate::{files::write_durably, node::Node};

/// Creates the empty records of those of `tasks` that have never had any, and returns the number of tasks that now have
/// had them. `orders` is the stored order record, and `stored_count` the previous result.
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
    let files = list_task_files(&node.config.identity_directory, RECORD_FILE_NAME)?;
    known_tasks.extend(files.into_iter().map(|(task, _)| task));
    if known_tasks.len() < stored_count as usize {
        return Ok(stored_count);
    }
    for &task in tasks.iter().filter(|&&task| known_tasks.insert(task)) {
        write_durably(
            &get_record_path(node, Some(task)),
            &[&Record::default().encode()],
        )?;
    }
    Ok(known_tasks.len() as u32)
}
