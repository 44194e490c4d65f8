//! The RPCs of an operator. Any coordinator serves them.

use std::sync::Arc;

use bytes::Bytes;
use proofgate_core::{
    Digest, RoundSettings,
    state::{Operation, OperationRecord, Roster},
};
use serde::{Deserialize, Serialize};

use crate::{MAX_BLOB_BYTES, MIB, SMALL_MESSAGE_BYTES, define_rpcs, status::ClusterStatus};

define_rpcs! { "Operator":
    Operate -> Result<(), String>, [Operator], 4 * MIB, SMALL_MESSAGE_BYTES;
    LoadModel -> Result<(), String>, [Operator], MAX_BLOB_BYTES, SMALL_MESSAGE_BYTES;
    GetStatus -> ClusterStatus, [Operator], SMALL_MESSAGE_BYTES, 4 * MIB;
    GetAdministration -> Administration, [Operator], SMALL_MESSAGE_BYTES, 64 * MIB;
}

/// Logs and applies an action. The error says why it was refused.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Operate {
    /// A random id. A retry with the same id is applied once.
    pub id: Digest,
    /// The action. Use [`LoadModel`] in place of [`Operation::LoadModel`].
    pub operation: Operation,
}

/// Stores the initial model on a majority of coordinators, then logs it.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct LoadModel {
    /// A random id. A retry with the same id is applied once.
    pub id: Digest,
    /// The model in its canonical encoding.
    pub model: Bytes,
    /// The optimizer state in its canonical encoding.
    pub optimizer_state: Bytes,
}

/// Asks one coordinator for its own view of the cluster. It answers without a majority too.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct GetStatus;

/// Asks for the settings, the roster and the record of operator actions. This is a linearizable read.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct GetAdministration;

/// What operators have set up.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Administration {
    /// The settings of the next round.
    pub settings: RoundSettings,
    /// The banks and the exclusions.
    pub roster: Arc<Roster>,
    /// Every operator action, oldest first.
    pub operations: Vec<Arc<OperationRecord>>,
}
