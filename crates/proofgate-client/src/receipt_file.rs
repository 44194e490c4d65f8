//! The file in which a bank keeps a receipt.

use std::path::Path;

use proofgate_core::{Committee, CommitteeChain, Endorsed, Receipt, SignatureError};
use proofgate_model::ClipReport;
use proofgate_proto::FileError;
use serde::{Deserialize, Serialize};

use crate::Accepted;

const FORMAT_VERSION: u8 = 1;

/// The contents of a receipt file.
#[derive(Clone, Debug)]
pub struct ReceiptFile {
    /// The receipt and the clipping report.
    pub accepted: Accepted,
    /// The signed changes that lead from the founding coordinators to those that signed the receipt.
    pub committee_changes: Vec<Endorsed<Committee>>,
    /// The name of the round's task, unless that is the default one. [`Self::verify`] checks it.
    pub task: Option<String>,
}

#[derive(Serialize, Deserialize)]
struct Encoding {
    format_version: u8,
    receipt: Receipt,
    clipping: Option<ClipReport>,
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    committee_changes: Vec<Endorsed<Committee>>,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    task: Option<String>,
}

impl ReceiptFile {
    /// Reads a receipt file that a bank wrote, without verifying it.
    pub fn read(path: &Path) -> Result<Self, FileError> {
        let bytes = std::fs::read(path).map_err(|error| FileError::new(path, error))?;
        Self::decode(&bytes).map_err(|cause| FileError::new(path, cause))
    }

    /// Checks the receipt against `committees`, extended by the changes in the file.
    pub fn verify(&self, committees: &CommitteeChain) -> Result<(), SignatureError> {
        let receipt = &self.accepted.receipt;
        let committees =
            committees.select_task(self.task.as_deref(), receipt.batch.statement.cluster_id)?;
        receipt.verify(&committees.with_changes(&self.committee_changes))
    }

    pub(crate) fn decode(bytes: &[u8]) -> Result<Self, String> {
        let text = str::from_utf8(bytes).map_err(|error| error.to_string())?;
        let file: Encoding = serde_json::from_str(text.trim_start_matches('\u{feff}'))
            .map_err(|error| error.to_string())?;
        if file.format_version != FORMAT_VERSION {
            return Err(format!(
                "format_version is {}; this release reads version {FORMAT_VERSION}",
                file.format_version
            ));
        }
        Ok(Self {
            accepted: Accepted {
                receipt: file.receipt,
                clipping: file.clipping,
            },
            committee_changes: file.committee_changes,
            task: file.task,
        })
    }

    pub(crate) fn into_encoding(self) -> impl Serialize {
        Encoding {
            format_version: FORMAT_VERSION,
            receipt: self.accepted.receipt,
            clipping: self.accepted.clipping,
            committee_changes: self.committee_changes,
            task: self.task,
        }
    }
}

/// Reads a receipt file that a bank wrote. [`Receipt::verify`] or an audit verifies it.
pub fn read_receipt(path: &Path) -> Result<Accepted, FileError> {
    Ok(ReceiptFile::read(path)?.accepted)
}
