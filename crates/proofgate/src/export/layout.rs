//! The files of an export.

use std::{
    collections::BTreeSet,
    path::{Path, PathBuf},
    sync::Arc,
};

use anyhow::{Context, ensure};
use proofgate_core::{BlobRef, Certificate, Committee, Digest, Endorsed};
use serde::{Deserialize, Serialize};

use crate::files::read_bytes;

pub const FORMAT_VERSION: u32 = 1;
pub const ORDERS_VERSION: u8 = 1;

/// The contents of `certificates.json`, which an export writes last.
#[derive(Serialize, Deserialize)]
pub struct Index {
    pub format_version: u32,
    pub cluster_id: Digest,
    pub committee_changes: Vec<Endorsed<Committee>>,
    pub certificates: Vec<Arc<Endorsed<Certificate>>>,
    /// The rounds that have files in `models/`. Releases before 0.3 did not list them.
    #[serde(default)]
    pub model_rounds: BTreeSet<u64>,
    /// The rounds that have a file in `audits/`.
    #[serde(default)]
    pub audit_rounds: BTreeSet<u64>,
}

#[derive(Clone, Copy)]
pub struct ExportDirectory<'a>(pub &'a Path);

impl ExportDirectory<'_> {
    pub fn get_index_path(self) -> PathBuf {
        self.0.join("certificates.json")
    }

    pub fn get_orders_path(self) -> PathBuf {
        self.0.join("orders.bin")
    }

    pub fn get_settings_path(self) -> PathBuf {
        self.0.join("settings.toml")
    }

    pub fn get_roster_path(self) -> PathBuf {
        self.0.join("roster.json")
    }

    pub fn get_sizes_path(self) -> PathBuf {
        self.0.join("sizes.csv")
    }

    pub fn get_bundle_path(self, round: u64) -> PathBuf {
        self.0.join(format!("audits/{round}.audit"))
    }

    /// Returns the paths of the model and the optimizer state after `round`.
    pub fn get_model_paths(self, round: u64) -> [PathBuf; 2] {
        ["safetensors", "optimizer"]
            .map(|extension| self.0.join(format!("models/{round}.{extension}")))
    }

    /// Lists those paths for the round of `certificate`, each with its certified contents.
    pub fn list_model_files(
        self,
        certificate: &Certificate,
    ) -> impl Iterator<Item = (PathBuf, BlobRef)> {
        (self.get_model_paths(certificate.round).into_iter()).zip(certificate.state.list_blobs())
    }

    pub fn has_model(self, certificate: &Certificate) -> bool {
        (self.get_model_paths(certificate.round).iter()).all(|path| path.exists())
    }

    pub fn read_index(self) -> anyhow::Result<Index> {
        let path = self.get_index_path();
        let index: Index = serde_json::from_slice(&read_bytes(&path)?)
            .with_context(|| path.display().to_string())?;
        ensure!(
            index.format_version == FORMAT_VERSION,
            "{} has format_version {}; this release reads version {FORMAT_VERSION}",
            path.display(),
            index.format_version
        );
        Ok(index)
    }
}
