//! The id and the name of a task that an operator has created.

use serde::{Deserialize, Serialize};

use crate::{CommitteeChain, DEFAULT_TASK_NAME, Digest, SignatureError, TaskId, encoding};

/// The most tasks besides the default one, finished ones included.
pub const MAX_TASK_COUNT: usize = 256;
const MAX_NAME_BYTES: usize = 64;
const NONCE_BYTES: usize = 16;

/// A task other than the default one. Neither its id nor its name is ever reused.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct NamedTask {
    /// The id: a random nonce, a hash that binds it to the cluster and the name, and a committee's version. Only the
    /// members of the task and the nodes know it.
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
    /// Returns a task that starts under the latest of the cluster's `committees`. `nonce` must be random.
    ///
    /// Every signature of the task covers its id. So none verifies for another cluster or under another name, and nobody
    /// can present a later change of the cluster's committee as the task's own.
    pub fn new(name: &str, committees: &CommitteeChain, nonce: [u8; NONCE_BYTES]) -> Self {
        let version = committees.get_latest().version;
        Self {
            id: derive_id(committees.get_cluster_id(), name, &nonce, version),
            name: name.to_owned(),
        }
    }

    /// Returns whether the id was derived from this name and `cluster_id`.
    pub fn is_of_cluster(&self, cluster_id: Digest) -> bool {
        let (nonce, version) = (&self.id.0[..NONCE_BYTES], self.id.get_committee_version());
        self.id == derive_id(cluster_id, &self.name, nonce, version)
    }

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

impl AsRef<str> for NamedTask {
    fn as_ref(&self) -> &str {
        &self.name
    }
}

fn derive_id(cluster_id: Digest, name: &str, nonce: &[u8], committee_version: u32) -> TaskId {
    let input = encoding::encode(&("proofgate/task-id/v1", cluster_id, name, nonce));
    let mut bytes = Digest::compute(&input).0;
    bytes[..NONCE_BYTES].copy_from_slice(nonce);
    bytes[28..].copy_from_slice(&committee_version.to_be_bytes());
    TaskId(bytes)
}

impl CommitteeChain {
    /// Returns the chain that verifies a stored statement with `cluster_id`, after checking that this is the id of a task
    /// `name` in this cluster. Without a name, and in the chain of a further task, the result is this chain.
    pub fn select_task(
        &self,
        name: Option<&str>,
        cluster_id: Digest,
    ) -> Result<Self, SignatureError> {
        let (id, own_cluster_id) = (TaskId::from_cluster_id(cluster_id), self.get_cluster_id());
        match name.map(|name| NamedTask {
            id,
            name: name.to_owned(),
        }) {
            Some(task) if !task.is_of_cluster(own_cluster_id) => {
                Err(SignatureError::WrongTask(task.name))
            }
            Some(_) if self.task_founding.is_none() => Ok(self.to_task(id)),
            _ => Ok(self.clone()),
        }
    }
}

impl TaskId {
    /// Returns the version of the committee under which this task, which is not the default one, has started.
    pub fn get_committee_version(self) -> u32 {
        let [.., a, b, c, d] = self.0;
        u32::from_be_bytes([a, b, c, d])
    }
}

/// Returns what a printed command needs to concern the task `name`, with a leading space. `None` is the default task.
pub fn format_task_option(name: Option<impl AsRef<str>>) -> String {
    (name
        .as_ref()
        .map(AsRef::as_ref)
        .filter(|&name| name != DEFAULT_TASK_NAME))
    .map_or_else(String::new, |name| {
        format!(" --task {}", name.escape_debug())
    })
}
