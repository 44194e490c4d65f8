//! Finds a model in an export by its hashes.

use std::{
    collections::HashMap,
    path::{Path, PathBuf},
    sync::OnceLock,
};

use anyhow::{Context, anyhow};
use bytes::Bytes;
use proofgate_core::{BlobRef, ModelState};

use super::{
    layout::*,
    read::{read_exported_model, read_ordered_model},
};

/// The directories and the stems under which an export may have each model.
type Locations = HashMap<[BlobRef; 2], Vec<(PathBuf, String)>>;

/// The models of an export and of its tasks. It reads their indexes once.
pub struct ExportedModels {
    path: PathBuf,
    locations: OnceLock<anyhow::Result<Locations>>,
}

impl From<PathBuf> for ExportedModels {
    fn from(path: PathBuf) -> Self {
        let locations = OnceLock::new();
        Self { path, locations }
    }
}

impl ExportedModels {
    /// Reads the files of `state`, under whichever task, round or order the export has them.
    pub fn find_files(&self, state: ModelState) -> anyhow::Result<[Bytes; 2]> {
        let locations = self.locations.get_or_init(|| {
            let mut locations = Locations::new();
            add_locations(&self.path, &mut locations).map(|()| locations)
        });
        let locations = locations.as_ref().map_err(|error| anyhow!("{error:#}"))?;
        let mut candidates = locations.get(&state.list_blobs()).into_iter().flatten();
        let found = candidates
            .find_map(|(path, stem)| read_ordered_model(ExportDirectory(path), stem, state).ok());
        let is_match = |files: &[Bytes; 2]| {
            files.each_ref().map(|bytes| BlobRef::compute(bytes)) == state.list_blobs()
        };
        let found = found.or_else(|| read_exported_model(&self.path, 0).ok().filter(is_match));
        found.with_context(|| {
            let hash = state.model.hash;
            format!("{} has no intact copy of model {hash}", self.path.display())
        })
    }
}

fn add_locations(path: &Path, locations: &mut Locations) -> anyhow::Result<()> {
    let directory = ExportDirectory(path);
    let index = directory.read_index()?;
    let chain = to_chain(directory.read_orders().unwrap_or_default());
    let certified = (index.certificates.iter().rev().map(|it| &it.statement))
        .map(|certificate| (certificate.round.to_string(), certificate.state));
    for (stem, state) in certified.chain(list_ordered_models(chain.get_orders())) {
        (locations.entry(state.list_blobs()).or_default()).push((path.to_owned(), stem));
    }
    for task in &index.tasks {
        // A damaged task hides no model of another.
        _ = get_task_path(path, task).and_then(|path| add_locations(&path, locations));
    }
    Ok(())
}
