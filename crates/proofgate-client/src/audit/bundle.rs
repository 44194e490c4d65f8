//! The file that holds all that is needed to audit one round.

use std::sync::Arc;

use bytes::Bytes;
use proofgate_core::{
    Announcement, Certificate, Committee, Digest, Endorsed, NamedTask, Signed, TaskId, encoding,
    state::Order, v1, v1::Upgrade,
};
use serde::{Deserialize, Serialize};

use super::error::AuditError;

const MAGIC: &[u8] = b"PGAUDIT";

pub(super) const FORMAT_VERSION: u8 = 5;

/// Bundles have had one encoding since this version. A later one only allows further orders and plans.
const FIRST_CURRENT_ENCODING_VERSION: u8 = 2;

/// The fields of an [`AuditBundle`] in version 1.
type BundleV1 = (
    Vec<Endorsed<v1::Committee>>,
    Vec<Arc<Endorsed<v1::Certificate>>>,
    Arc<Endorsed<v1::Announcement>>,
    Option<PublishedData>,
);

/// Everything that an audit of one round needs, besides `consortium.toml`. It holds no masked update.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct AuditBundle {
    /// Every committee change, oldest first.
    pub committee_changes: Vec<Endorsed<Committee>>,
    /// The operators' chain, oldest order first.
    pub orders: Vec<Arc<Signed<Order>>>,
    /// The [excerpt](proofgate_core::state::select_excerpt) of the certificates that ends with the audited round, or more.
    pub certificates: Vec<Arc<Endorsed<Certificate>>>,
    /// The announcement of the audited round.
    pub announcement: Arc<Endorsed<Announcement>>,
    /// What the round published; `None` if it was aborted.
    pub publication: Option<PublishedData>,
}

/// The inputs of a round's server step.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct PublishedData {
    /// The encoded [`Participants`](proofgate_core::Participants).
    pub participants: Bytes,
    /// The encoded [`Aggregate`](proofgate_proof::Aggregate).
    pub aggregate: Bytes,
    /// The model before the round.
    pub base_model: Bytes,
    /// The optimizer state before the round.
    pub base_optimizer_state: Bytes,
    /// The commitment and the proof of each participant, in the order of `participants`.
    pub proofs: Option<Vec<Bytes>>,
}

/// Returns `orders` as `task` sees them, where `None` is the default task.
pub(super) fn to_view(
    orders: &[Arc<Signed<Order>>],
    task: Option<TaskId>,
) -> Vec<Arc<Signed<Order>>> {
    Vec::from_iter(orders.iter().map(|order| order.clone().to_view(task)))
}

impl AuditBundle {
    /// Returns the task of the round, if one of the unverified orders creates it in the cluster `cluster_id`.
    pub(super) fn find_task(&self, cluster_id: Digest) -> Option<&NamedTask> {
        let id = self.announcement.statement.get_round_id().task;
        (self
            .orders
            .iter()
            .filter_map(|it| it.statement.find_created_task()))
        .find(|task| task.id == id && task.is_of_cluster(cluster_id))
    }

    /// Returns the contents of a bundle file.
    pub fn encode(&self) -> Vec<u8> {
        [MAGIC, &encoding::encode_versioned(FORMAT_VERSION, self)].concat()
    }

    /// Decodes the output of [`Self::encode`], without verifying it.
    pub fn decode(bytes: &[u8]) -> Result<Self, AuditError> {
        let payload = bytes.strip_prefix(MAGIC).ok_or(AuditError::NotABundle)?;
        let upgrade = |(changes, certificates, announcement, publication): BundleV1| Self {
            committee_changes: changes.upgrade(),
            orders: Vec::new(),
            certificates: certificates.upgrade(),
            announcement: announcement.upgrade(),
            publication,
        };
        let version = match payload.first() {
            Some(&version @ FIRST_CURRENT_ENCODING_VERSION..FORMAT_VERSION) => version,
            _ => FORMAT_VERSION,
        };
        encoding::decode_upgraded(version, payload, upgrade)
            .map_err(|error| AuditError::from_malformed("bundle", error))
    }
}
