//! The operator's actions.

use std::fmt;

use serde::{Deserialize, Serialize};

use super::{committee::Member, settings::RoundSettings, statements::ModelState};
use crate::{BankId, CoordinatorId, Digest, Principal, PublicKey};

pub(super) const MAX_REASON_BYTES: usize = 1_000;
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Operation {
    LoadModel { state: ModelState, dimension: u64 },
    Configure(RoundSettings),
    Enroll(Vec<(BankId, PublicKey)>),
    RotateKey(BankId, PublicKey),
    Revoke(Principal),
    Drain(Principal),
    Undrain(Principal),
    ReplaceCoordinator { old: CoordinatorId, new: Member },
    Pause,
    Resume { round_limit: Option<u64> },
    Abort { round: u64, reason: String },
}

impl fmt::Display for Operation {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::LoadModel { state, dimension } => write!(
                formatter,
                "load model {} of dimension {dimension}",
                state.model.hash
            ),
            Self::Configure(settings) => match toml::Value::try_from(settings) {
                Ok(table) => write!(formatter, "configure {table}"),
                Err(error) => write!(formatter, "configure: {error}"),
            },
            Self::Enroll(banks) => {
                let ids = itertools::join(banks.iter().map(|(bank, _)| bank), ", ");
                write!(formatter, "enroll {} banks: {ids}", banks.len())
            }
            Self::RotateKey(bank, key) => {
                write!(formatter, "rotate the key of bank {bank} to {key}")
            }
            Self::Revoke(principal) => write!(formatter, "revoke {principal}"),
            Self::Drain(node) => write!(formatter, "drain {node}"),
            Self::Undrain(node) => write!(formatter, "undrain {node}"),
            Self::ReplaceCoordinator { old, new } => write!(
                formatter,
                "replace coordinator {old} with coordinator {} at {:?}",
                new.id, new.address
            ),
            Self::Pause => write!(formatter, "pause"),
            Self::Resume { round_limit: None } => write!(formatter, "resume"),
            Self::Resume {
                round_limit: Some(limit),
            } => write!(formatter, "resume for {limit} rounds"),
            Self::Abort { round, reason } => write!(formatter, "abort round {round}: {reason:?}"),
        }
    }
}
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct OperationRecord {
    pub id: Digest,
    pub operator: Principal,
    pub unix_time_s: u64,
    pub description: String,
    pub error: Option<String>,
}
