//! The id and the name of a task that an operator has created.

use serde::{Deserialize, Serialize};

use crate::{DEFAULT_TASK_NAME, TaskId};

/// The most tasks besides the default one, finished ones included.
pub const MAX_TASK_COUNT: usize = 256;
const MAX_NAME_BYTES: usize = 64;

/// A task other than the default one. Neither its id nor its name is ever reused.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct NamedTask {
    /// The id. It is random, and only the members of the task and the nodes know it.
    pub id: TaskId,
    /// The name by which people select the task.
    pub name: String,
}

/// A string that cannot name a new task.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error(
    "the task name {0:?} is invalid; expected 1 to {MAX_NAME_BYTES} lowercase letters, digits, `-` or `_`, starting with a letter, and not {DEFAULT_TASK_NAME:?}"
)]
pub struct InvalidTaskName(String);

impl NamedTask {
    /// Checks that `name` can name a new task. It becomes a label of the metrics and a directory of an export.
    pub fn check_name(name: &str) -> Result<(), InvalidTaskName> {
        let is_allowed = |byte| matches!(byte, b'a'..=b'z' | b'0'..=b'9' | b'-' | b'_');
        let is_valid = name.starts_with(|first: char| first.is_ascii_lowercase())
            && name.bytes().all(is_allowed)
            && name.len() <= MAX_NAME_BYTES
            && name != DEFAULT_TASK_NAME;
        (is_valid.then_some(()))
            .ok_or_else(|| InvalidTaskName(name.chars().take(2 * MAX_NAME_BYTES).collect()))
    }
}

impl TaskId {
    /// Returns the id of a task that starts under the cluster's committee `committee_version`.
    ///
    /// The id ends with that version, so every signature of the task covers it, and nobody can present a later
    /// change of the cluster's committee as the task's own.
    pub fn from_random(mut bytes: [u8; 32], committee_version: u32) -> Self {
        bytes[28..].copy_from_slice(&committee_version.to_be_bytes());
        Self(bytes)
    }

    /// Returns the version of the committee under which this task, which is not the default one, has started.
    pub fn get_committee_version(self) -> u32 {
        let [.., a, b, c, d] = self.0;
        u32::from_be_bytes([a, b, c, d])
    }
}
