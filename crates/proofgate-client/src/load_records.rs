//! Tells a bank's other processes that one has read a model, and which tensors it has skipped.

use std::{
    cmp::Reverse,
    collections::BTreeSet,
    fs,
    path::{Path, PathBuf},
};

use proofgate_core::Digest;
use proofgate_proto::FileError;
use serde::Deserialize;

use crate::storage::{create_directory, list_paths, replace_file, sync_parent};

const MAX_MODEL_COUNT: usize = 16;

/// The directory of one model, which exists once the bank has read that model. It has a JSON record
/// for each distinct `load_into` of the Python package.
pub struct LoadRecords {
    directory: PathBuf,
}

/// The fields of a record that apply to a submitted file.
#[derive(Deserialize)]
struct Load {
    is_trainable: bool,
    skipped_names: BTreeSet<String>,
    unloaded_names: BTreeSet<String>,
}

impl LoadRecords {
    /// `session_directory` is that of [`crate::Session::get_directory`].
    pub fn new(session_directory: &Path, model: Digest) -> Self {
        let directory = session_directory.join("loads").join(model.to_string());
        Self { directory }
    }

    /// Records that the model was read, and saves `record` if there is one.
    pub fn save(&self, record: Option<&str>) -> Result<(), FileError> {
        if !self.directory.is_dir() {
            self.remove_oldest_models()?;
        }
        create_directory(&self.directory).map_err(|it| FileError::new(&self.directory, it))?;
        let Some(record) = record else {
            return Ok(());
        };
        let path = (self.directory).join(format!("{}.json", Digest::compute(record.as_bytes())));
        replace_file(&path, record.as_bytes())?;
        sync_parent(&path).map_err(|error| FileError::new(&path, error))
    }

    /// Returns the records, or `None` if the model was not read.
    pub fn read(&self) -> Result<Option<Vec<String>>, FileError> {
        if !self.directory.is_dir() {
            return Ok(None);
        }
        let records = self.read_loads()?.into_iter().map(|(record, _)| record);
        Ok(Some(records.collect()))
    }

    /// Lists the tensors that a load into a trainable module has skipped.
    pub fn list_skipped_names(&self) -> Result<BTreeSet<String>, FileError> {
        let loads = self.read_loads()?.into_iter().map(|(_, load)| load);
        Ok((loads.filter(|load| load.is_trainable))
            .flat_map(|load| load.skipped_names.into_iter().chain(load.unloaded_names))
            .collect())
    }

    fn read_loads(&self) -> Result<Vec<(String, Load)>, FileError> {
        let mut loads = Vec::new();
        for path in list_paths(&self.directory)? {
            if path.extension().is_some_and(|it| it == "json") {
                let record = fs::read_to_string(&path).map_err(|it| FileError::new(&path, it))?;
                let load: Load =
                    serde_json::from_str(&record).map_err(|it| FileError::new(&path, it))?;
                loads.push((record, load));
            }
        }
        Ok(loads)
    }

    fn remove_oldest_models(&self) -> Result<(), FileError> {
        let mut directories = list_paths(self.directory.parent().expect("`new` has joined it"))?;
        directories
            .sort_by_cached_key(|it| Reverse(it.metadata().and_then(|it| it.modified()).ok()));
        for directory in directories.iter().skip(MAX_MODEL_COUNT - 1) {
            // Another process may remove it at the same time.
            _ = fs::remove_dir_all(directory);
        }
        Ok(())
    }
}
