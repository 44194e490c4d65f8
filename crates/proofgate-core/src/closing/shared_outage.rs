//! Finds the uploads to one node that have fallen silent together, for which the service's network is the likely cause.

use std::{collections::BTreeSet, time::Duration};

use super::NodeHealth;
use crate::{BankId, Principal, SubmissionId, timeouts::STALL_TIMEOUT};

/// Fewer banks may fail, or be slow, by coincidence.
pub(super) const MIN_BANK_COUNT: usize = 3;

/// The latest byte of one unfinished upload.
#[derive(Clone, Copy)]
pub(super) struct LastByte {
    pub node: Principal,
    pub age: Duration,
    /// The number of uploads that the node had completed by then.
    completed_count: u64,
}

impl LastByte {
    pub fn new(node: &NodeHealth, age: Duration) -> Self {
        Self {
            node: node.node,
            age,
            completed_count: node.completed_upload_count,
        }
    }
}

/// A bank can have several uploads, which fail together.
pub(super) fn count_banks(ids: impl Iterator<Item = SubmissionId>) -> usize {
    BTreeSet::<BankId>::from_iter(ids.map(|id| id.bank)).len()
}

/// Lists those of the `uploads` to `node` whose last bytes lie within [`STALL_TIMEOUT`] of each other, if their banks
/// outnumber the uploads that have reached the node since.
pub(super) fn find_shared_outage(
    node: &NodeHealth,
    mut uploads: Vec<(SubmissionId, LastByte)>,
) -> Vec<SubmissionId> {
    uploads.sort_unstable_by_key(|(_, last_byte)| last_byte.age);
    let find_outage = |end_index: usize| {
        let oldest = uploads[end_index].1;
        let is_later =
            |it: &(_, LastByte)| it.1.age < STALL_TIMEOUT || it.1.age + STALL_TIMEOUT < oldest.age;
        let start_index = uploads.partition_point(is_later);
        let completed_count = (node.completed_upload_count).saturating_sub(oldest.completed_count);
        let min_count = MIN_BANK_COUNT.max(start_index.max(completed_count as usize) + 1);
        let silent = uploads.get(start_index..=end_index)?.iter().map(|it| it.0);
        (silent.len() >= min_count && count_banks(silent.clone()) >= min_count)
            .then(|| silent.collect())
    };
    (0..uploads.len())
        .rev()
        .find_map(find_outage)
        .unwrap_or_default()
}
