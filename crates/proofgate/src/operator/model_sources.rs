//! Finds the files of a model that an order names, and that the cluster lacks.

use proofgate_client::{Error, ModelFiles, create_query_model, get_model_files};
use proofgate_core::{BlobRef, ModelState, state::Operation};
use proofgate_model::{Model, OptimizerState};

use crate::export::ExportedModels;

#[derive(Default)]
pub struct ModelSources {
    pub files: Option<ModelFiles>,
    pub export: Option<ExportedModels>,
}

/// Returns the files that `operation` loads, if they are those of a task for queries, which anyone can create.
pub fn find_query_model(operation: &Operation) -> Option<ModelFiles> {
    let (Some(_), loaded @ Operation::LoadModel { dimension, .. }) = operation.split_task() else {
        return None;
    };
    let (model, optimizer_state) = create_query_model(*dimension as usize).ok()?;
    (Operation::from_model(&model, &optimizer_state).ok()? == *loaded)
        .then(|| get_model_files(&model, &optimizer_state))
}

impl ModelSources {
    pub fn from_model((model, optimizer_state): &(Model, OptimizerState)) -> Self {
        Self {
            files: Some(get_model_files(model, optimizer_state)),
            export: None,
        }
    }

    pub fn is_empty(&self) -> bool {
        self.files.is_none() && self.export.is_none()
    }

    pub fn find_files(&self, state: ModelState) -> Result<ModelFiles, Error> {
        let is_match = |files: &&ModelFiles| {
            files.each_ref().map(|bytes| BlobRef::compute(bytes)) == state.list_blobs()
        };
        match (self.files.as_ref().filter(is_match), &self.export) {
            (Some(files), _) => Ok(files.clone()),
            (None, Some(export)) => export
                .find_files(state)
                .map_err(|error| Error::NotFound(format!("{error:#}"))),
            (None, None) => Err(Error::NotFound(format!(
                "the cluster does not keep model {}; --export DIRECTORY reads it from an export",
                state.model.hash
            ))),
        }
    }
}
