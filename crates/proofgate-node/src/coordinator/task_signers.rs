//! The signers of all tasks. Each has its own records, so the promises of one round stay in one atomic sector.

use std::{collections::BTreeMap, sync::Arc};

use parking_lot::Mutex;
use proofgate_core::{
    BlobRef, Participants, TaskId,
    eviction::Responder,
    state::{ClusterState, Transcript},
};
use proofgate_transport::Status;

use super::{blob_files::read_blob, signing::LocalSigner};
use crate::{
    node::{Node, to_retry},
    raft::{AppliedState, Replica},
};

pub(super) struct TaskSigners {
    /// The signer of the default task.
    pub default: LocalSigner,
    node: Arc<Node>,
    applied: Arc<AppliedState>,
    /// The signers of the further tasks that are open.
    further: Mutex<BTreeMap<TaskId, LocalSigner>>,
    /// Held while one is opened. Two signers on one record could sign conflicting statements.
    opening: tokio::sync::Mutex<()>,
}

impl TaskSigners {
    pub fn new(default: LocalSigner, node: &Arc<Node>, applied: &Arc<AppliedState>) -> Arc<Self> {
        Arc::new(Self {
            default,
            node: node.clone(),
            applied: applied.clone(),
            further: Mutex::default(),
            opening: Default::default(),
        })
    }

    /// Returns the signer of `task`, where `None` is the default task, if it is open.
    pub fn get_signer(&self, task: Option<TaskId>) -> Result<LocalSigner, Status> {
        let Some(task) = task.filter(|&task| task != self.node.consortium.get_default_task())
        else {
            return Ok(self.default.clone());
        };
        (self.further.lock().get(&task).cloned())
            .ok_or_else(|| to_retry(format!("the signer of task {task:.8} is not open")))
    }

    /// Lists the signers that are open, that of the default task first.
    pub fn list_signers(&self) -> Vec<(Option<TaskId>, LocalSigner)> {
        let further = self
            .further
            .lock()
            .clone()
            .into_iter()
            .map(|(task, signer)| (Some(task), signer));
        [(None, self.default.clone())]
            .into_iter()
            .chain(further)
            .collect()
    }

    /// Returns the signer of `task` on a suspended coordinator, whose state may lack that task.
    pub async fn open_frozen(&self, task: Option<TaskId>) -> Result<LocalSigner, Status> {
        let (Err(_), Some(id)) = (self.get_signer(task), task) else {
            return self.get_signer(task);
        };
        let name = (self.applied.read().tasks.get(&id)).map_or_else(
            || format!("task-{id:.8}"),
            |state| state.get_task_name().into(),
        );
        (self.open_signer(self.node.to_task(id, &name), None).await).map_err(to_retry)
    }

    /// Returns the signer of the further task of `node`, which reads the state of `replica`. Without one, it serves only an eviction.
    pub async fn open_signer(
        &self,
        node: Arc<Node>,
        replica: Option<&Arc<Replica>>,
    ) -> anyhow::Result<LocalSigner> {
        let (_exclusive, task) = (self.opening.lock().await, node.consortium.get_task_id());
        if let Ok(signer) = self.get_signer(Some(task)) {
            return Ok(signer);
        }
        let stored = self.default.open_task(node.clone()).await?;
        let signer = match replica {
            Some(replica) => LocalSigner::from_replica(stored, node, replica),
            None => {
                let create_empty =
                    || AppliedState::new(ClusterState::new(&node.consortium), 0).into();
                let applied = self.applied.find_task(task).unwrap_or_else(create_empty);
                LocalSigner::new(stored, node, applied)
            }
        }
        .attach_to(&self.default);
        self.further.lock().insert(task, signer.clone());
        Ok(signer)
    }
}

/// Returns the statements of each further task in the state of `cluster` and in the signers' records.
pub(super) fn describe_tasks(
    cluster: &Responder,
    signers: &TaskSigners,
    with_receipts: bool,
) -> BTreeMap<TaskId, Transcript> {
    let mut transcripts = cluster.state.to_cluster_transcript(with_receipts).tasks;
    for (id, signer) in signers.further.lock().clone() {
        let node = signer.get_node();
        let empty = ClusterState::new(&node.consortium);
        let responder = Responder {
            consortium: &node.consortium,
            state: cluster.state.tasks.get(&id).unwrap_or(&empty),
            record: &signer.summarize_record(),
            ..*cluster
        };
        let described =
            responder.describe_state(with_receipts, |blob| read_participants(node, blob));
        transcripts.insert(id, described.transcript);
    }
    transcripts
}

pub(super) fn read_participants(node: &Node, blob: BlobRef) -> Option<Participants> {
    Participants::decode(&read_blob(&node.config.data_directory, blob)?).ok()
}
