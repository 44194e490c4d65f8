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

use crate::storage::{Store, create_directory, list_paths, replace_file, sync_parent};

const MAX_MODEL_COUNT: usize = 16;

/// The directory of one model, which exists once the bank has read that model. It has a JSON record
/// for each distinct `load_into` of the Python package.
pub struct LoadRecords {
    session_directory: PathBuf,
    model: Digest,
    directory: PathBuf,
}

/// The fields of a record that apply to a submitted file.
#[derive(Deserialize)]
struct Load {
    is_trainable: bool,
    round_number: Option<u64>,
    skipped_names: BTreeSet<String>,
    unloaded_names: BTreeSet<String>,
}

impl LoadRecords {
    /// `session_directory` is that of [`crate::Session::get_directory`].
    pub fn new(session_directory: &Path, model: Digest) -> Self {
        let directory = session_directory.join("loads").join(model.to_string());
        Self {
            session_directory: session_directory.into(),
            model,
            directory,
        }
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
        let loads = self.read_loads()?;
        Ok(loads.map(|loads| loads.into_iter().map(|(record, _)| record).collect()))
    }

    /// Lists the tensors that a load has skipped. A frozen module may have been unfrozen for the training, so it counts
    /// unless a trainable one was loaded too. A load without a round may be for scoring, and hides none with a round.
    pub fn list_skipped_names(&self) -> Result<BTreeSet<String>, FileError> {
        let loads = self.read_loads()?.unwrap_or_default();
        // Whether a trainable load has a round; `None` without such a load.
        let trainable = loads.iter().filter(|(_, load)| load.is_trainable);
        let has_round = trainable.map(|(_, load)| load.round_number.is_some()).max();
        Ok((loads.into_iter().map(|(_, load)| load))
            .filter(|load| load.is_trainable || Some(load.round_number.is_some()) > has_round)
            .flat_map(|load| load.skipped_names.into_iter().chain(load.unloaded_names))
            .collect())
    }

    /// Returns `None` if the model was not read. A restored cluster trains a model of the lost one, so the loads for
    /// that apply until a round of this cluster has loaded the model for training.
    fn read_loads(&self) -> Result<Option<Vec<(String, Load)>>, FileError> {
        let mut loads = self.read_own_loads()?;
        if (loads.iter().flatten()).any(|(_, it)| it.is_trainable && it.round_number.is_some()) {
            return Ok(loads);
        }
        for directory in (Store {
            directory: self.session_directory.clone(),
        })
        .list_same_task_directories()?
        {
            if let Some(earlier_loads) = Self::new(&directory, self.model).read_own_loads()? {
                loads.get_or_insert_default().extend(earlier_loads);
            }
        }
        Ok(loads)
    }

    fn read_own_loads(&self) -> Result<Option<Vec<(String, Load)>>, FileError> {
        if !self.directory.is_dir() {
            return Ok(None);
        }
        let mut loads = Vec::new();
        for path in list_paths(&self.directory)? {
            if path.extension().is_some_and(|it| it == "json") {
                let record = fs::read_to_string(&path).map_err(|it| FileError::new(&path, it))?;
                let load: Load =
                    serde_json::from_str(&record).map_err(|it| FileError::new(&path, it))?;
                loads.push((record, load));
            }
        }
        Ok(Some(loads))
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

#[cfg(test)]
mod tests {
    use proofgate_core::TaskId;
    use serde_json::json;

    use super::*;
    use crate::storage::save_task_id;

    fn save_load(directory: &Path, is_trainable: bool, round: Option<u64>, skipped_names: &[&str]) {
        let record = json!({
            "is_trainable": is_trainable,
            "round_number": round,
            "skipped_names": skipped_names,
            "unloaded_names": [],
        });
        (LoadRecords::new(directory, Digest::default()).save(Some(&record.to_string()))).unwrap();
    }

    fn list_skipped_names(directory: &Path) -> Vec<String> {
        let records = LoadRecords::new(directory, Digest::default());
        Vec::from_iter(records.list_skipped_names().unwrap())
    }

    #[test]
    fn skip_of_a_frozen_module_applies_unless_a_trainable_one_was_loaded() {
        let state = tempfile::tempdir().unwrap();
        let directory = state.path().join("bank-1-a");
        save_load(&directory, false, Some(1), &["head"]);
        assert_eq!(list_skipped_names(&directory), ["head"]);
        save_load(&directory, true, None, &[]);
        assert_eq!(list_skipped_names(&directory), ["head"]);
        save_load(&directory, true, Some(1), &["table"]);
        assert_eq!(list_skipped_names(&directory), ["table"]);
    }

    #[test]
    fn skip_applies_to_the_same_task_of_a_restored_cluster() {
        let state = tempfile::tempdir().unwrap();
        // Returns the directories of the default task, of "card" and of "wire".
        let create_cluster = |index: u8| {
            let cluster = state.path().join(format!("bank-1-{index}"));
            create_directory(&cluster).unwrap();
            let [card, wire] = ["card", "wire"].map(|name| {
                let id = TaskId(Digest::compute(format!("{name}{index}").as_bytes()).0);
                save_task_id(&cluster, name, id).unwrap();
                state.path().join(format!("bank-1-{id:.16}"))
            });
            [cluster, card, wire]
        };
        let (lost, restored) = (create_cluster(1), create_cluster(2));
        save_load(&lost[0], true, Some(9), &["default"]);
        save_load(&lost[1], true, Some(9), &["card"]);
        save_load(&state.path().join("bank-2-1"), true, Some(9), &["other"]);
        // This load is for scoring.
        save_load(&restored[0], true, None, &[]);
        assert_eq!(
            restored.each_ref().map(|it| list_skipped_names(it)),
            [vec!["default"], vec!["card"], vec![]]
        );
        save_load(&restored[0], true, Some(1), &["new"]);
        assert_eq!(list_skipped_names(&restored[0]), ["new"]);
    }
}
