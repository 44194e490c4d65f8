//! The file that holds all that is needed to audit one round.

use std::sync::Arc;

use bytes::Bytes;
use proofgate_core::{
    Announcement, Certificate, Committee, Endorsed, Signed, encoding, state::Order, v1, v1::Upgrade,
};
use serde::{Deserialize, Serialize};

use super::error::AuditError;

const MAGIC: &[u8] = b"PGAUDIT";

pub(super) const FORMAT_VERSION: u8 = 4;

/// The same encoding, with only the orders and the plans that release 0.3 can audit.
const RELEASE_0_3_FORMAT_VERSION: u8 = 3;
const RELEASE_0_3_PROTOCOL_VERSION: u32 = 2;

/// The same encoding, with only the orders that release 0.2 reads. That release refuses any other bundle by its version.
const RELEASE_0_2_FORMAT_VERSION: u8 = 2;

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
    /// The certificates from round 1 to the audited round.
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

impl AuditBundle {
    /// Returns the contents of a bundle file.
    pub fn encode(&self) -> Vec<u8> {
        let admits_protocol_version = |version| {
            let mut operations = self.orders.iter().map(|order| &order.statement.operation);
            operations.all(|operation| operation.admits_protocol_version(version))
                && self.announcement.statement.admits_protocol_version(version)
        };
        let version = if admits_protocol_version(0) {
            RELEASE_0_2_FORMAT_VERSION
        } else if admits_protocol_version(RELEASE_0_3_PROTOCOL_VERSION) {
            RELEASE_0_3_FORMAT_VERSION
        } else {
            FORMAT_VERSION
        };
        [MAGIC, &encoding::encode_versioned(version, self)].concat()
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
            Some(&version @ (RELEASE_0_2_FORMAT_VERSION | RELEASE_0_3_FORMAT_VERSION)) => version,
            _ => FORMAT_VERSION,
        };
        encoding::decode_upgraded(version, payload, upgrade)
            .map_err(|error| AuditError::from_malformed("bundle", error))
    }
}
