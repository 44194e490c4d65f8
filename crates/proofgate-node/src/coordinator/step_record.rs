//! A record of how a model follows from other stored blobs. It stands in for the model's files until they are written.

use std::{fs, path::Path};

use bytes::Bytes;
use proofgate_core::{BlobRef, encoding};
use proofgate_model::{CompactStep, Model, OptimizerState};
use serde::{Deserialize, Serialize};

/// The record of a model is `SHA256.step`.
pub(super) const STEP_EXTENSION: &str = "step";
const FORMAT_VERSION: u8 = 1;

/// `step` leads from `base` to `next`, each of which is a model and an optimizer state.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(super) struct StepRecord {
    pub base: [BlobRef; 2],
    pub step: BlobRef,
    pub next: [BlobRef; 2],
}

impl StepRecord {
    pub fn encode(&self) -> Vec<u8> {
        encoding::encode_versioned(FORMAT_VERSION, self)
    }

    /// Returns `None` unless the file at `path` is a record.
    pub fn read(path: &Path) -> Option<Self> {
        path.extension().filter(|&it| it == STEP_EXTENSION)?;
        encoding::decode_versioned(FORMAT_VERSION, &fs::read(path).ok()?).ok()
    }

    /// Returns the bytes of `next`, if `read_blob` finds the inputs and they lead there.
    pub fn derive_blobs(&self, read_blob: impl Fn(BlobRef) -> Option<Bytes>) -> Option<[Bytes; 2]> {
        let model = Model::decode(read_blob(self.base[0])?).ok()?;
        let state = OptimizerState::decode(read_blob(self.base[1])?).ok()?;
        let step = CompactStep::from_bytes(read_blob(self.step)?);
        let (model, state) = step.apply_to(&model, &state).ok()?;
        let blobs = [model.as_bytes().clone(), state.as_bytes().clone()];
        (blobs.each_ref().map(|bytes| BlobRef::compute(bytes)) == self.next).then_some(blobs)
    }
}
