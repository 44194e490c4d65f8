//! The rounds that this coordinator keeps for the followers of archives, and its files of them.
//!
//! The file of a round is synced apart from its write, so that a slow disk does not delay the selection of the next round.

use std::{
    collections::BTreeMap,
    fs::{self, File},
    io::{self, ErrorKind},
    path::{Path, PathBuf},
    sync::Arc,
};

use parking_lot::{Mutex, RwLock};
use proofgate_core::{
    BlobRef, TaskId, encoding,
    retention::Retentions,
    state::{Followers, HeldRound, HeldRounds, limit_held_rounds},
};

use crate::files::{list_file_names, prepare_directory, write_durably};

pub(crate) const DIRECTORY_NAME: &str = "held-rounds";
const FOLLOWERS_FILE_NAME: &str = "followers";
const FORMAT_VERSION: u8 = 1;
/// Held rounds leave this much of the disk free, or the space of [`RESERVED_ROUND_COUNT`] rounds if that is more.
const MIN_RESERVED_BYTES: u64 = 1 << 30;
const RESERVED_ROUND_COUNT: u64 = 4;

/// The held rounds of all tasks. It is empty on any node but a coordinator.
#[derive(Default)]
pub(crate) struct HeldRoundStore {
    directory: PathBuf,
    pub followers: Mutex<Followers>,
    /// It has no task without a held round.
    tasks: RwLock<BTreeMap<TaskId, Arc<HeldRounds>>>,
}

impl HeldRoundStore {
    /// Reads the files in `data_directory`, and skips any that is damaged. It precedes every deletion of proofs.
    pub fn open(data_directory: &Path) -> Self {
        let directory = data_directory.join(DIRECTORY_NAME);
        let mut tasks = BTreeMap::<_, Arc<HeldRounds>>::new();
        for name in list_file_names(&directory).unwrap_or_default() {
            let (path, task) = (directory.join(&name), name.split_once('-'));
            let Some(task) = task.and_then(|(task, _)| task.parse().ok()) else {
                continue;
            };
            match fs::read(&path).map(|bytes| decode_held_round(&bytes)) {
                Ok(Some(round)) => {
                    let rounds = Arc::make_mut(tasks.entry(task).or_default());
                    rounds.insert(round.announcement.statement.round, round.into());
                }
                Ok(None) => _ = fs::remove_file(path),
                Err(error) => tracing::warn!(%error, "cannot read {}", path.display()),
            }
        }
        let followers = fs::read(directory.join(FOLLOWERS_FILE_NAME)).unwrap_or_default();
        let followers = encoding::decode_versioned(FORMAT_VERSION, &followers).unwrap_or_default();
        Self {
            directory,
            followers: Mutex::new(followers),
            tasks: RwLock::new(tasks),
        }
    }

    pub fn get_rounds(&self, task: TaskId) -> Arc<HeldRounds> {
        self.tasks.read().get(&task).cloned().unwrap_or_default()
    }

    pub fn list_blobs(&self, task: TaskId) -> Vec<BlobRef> {
        let rounds = self.get_rounds(task);
        rounds.values().flat_map(|it| &it.blobs).copied().collect()
    }

    pub fn has_blob(&self, task: TaskId, blob: BlobRef) -> bool {
        (self.get_rounds(task).values()).any(|round| round.blobs.contains(&blob))
    }

    /// Adds the held rounds to those whose proofs `retentions` keep.
    pub fn extend_retentions(&self, mut retentions: Retentions) -> Retentions {
        for (&task, retention) in &mut retentions {
            let rounds = self.get_rounds(task);
            let with_proofs = rounds.iter().filter(|(_, round)| round.has_proofs);
            (retention.proof_rounds).extend(with_proofs.map(|(number, _)| number));
        }
        retentions
    }

    pub fn save_followers(&self) -> io::Result<()> {
        if !self.directory.exists() {
            prepare_directory(&self.directory)?;
        }
        let bytes = encoding::encode_versioned(FORMAT_VERSION, &*self.followers.lock());
        write_durably(&self.directory.join(FOLLOWERS_FILE_NAME), &[&bytes])
    }

    /// Holds the latest of `rounds` for which `free_bytes` suffice, instead of the earlier selection of `task`. Returns the
    /// latest one that does not fit. All tasks together take no more space than stays free, so at most half of it.
    pub fn replace_rounds(
        &self,
        task: TaskId,
        mut rounds: HeldRounds,
        free_bytes: u64,
    ) -> Option<u64> {
        let largest = rounds.values().map(|it| it.byte_count).max().unwrap_or(0);
        let reserved_bytes = MIN_RESERVED_BYTES.max(largest.saturating_mul(RESERVED_ROUND_COUNT));
        let mut tasks = self.tasks.write();
        tasks.remove(&task);
        let max_bytes = free_bytes.saturating_sub(reserved_bytes) / (tasks.len() as u64 + 1);
        let dropped = limit_held_rounds(&mut rounds, max_bytes);
        tasks.extend((!rounds.is_empty()).then(|| (task, Arc::new(rounds))));
        dropped
    }

    /// Makes the files of `task`, which are those of `previous`, those of its held rounds.
    pub fn save_rounds(&self, task: TaskId, previous: &HeldRounds) -> io::Result<()> {
        let rounds = self.get_rounds(task);
        for number in previous.keys().filter(|it| !rounds.contains_key(it)) {
            match fs::remove_file(self.get_round_path(task, *number)) {
                Err(error) if error.kind() == ErrorKind::NotFound => {}
                result => result?,
            }
        }
        for (&number, round) in list_new_rounds(&rounds, previous) {
            let bytes = encoding::encode_versioned(FORMAT_VERSION, round);
            fs::write(self.get_round_path(task, number), bytes)?;
        }
        Ok(())
    }

    /// Makes the files of the `saved` rounds of `task` durable, except those of `synced`, which are.
    pub fn sync_rounds(
        &self,
        task: TaskId,
        saved: &HeldRounds,
        synced: &HeldRounds,
    ) -> io::Result<()> {
        let mut has_new_file = false;
        for (&number, _) in list_new_rounds(saved, synced) {
            match File::open(self.get_round_path(task, number)) {
                // The round has been released.
                Err(error) if error.kind() == ErrorKind::NotFound => continue,
                file => file?.sync_data()?,
            }
            has_new_file = true;
        }
        if has_new_file {
            File::open(&self.directory)?.sync_all()?;
        }
        Ok(())
    }

    fn get_round_path(&self, task: TaskId, round: u64) -> PathBuf {
        self.directory.join(format!("{task}-{round}"))
    }
}

fn list_new_rounds<'a>(
    rounds: &'a HeldRounds,
    previous: &'a HeldRounds,
) -> impl Iterator<Item = (&'a u64, &'a Arc<HeldRound>)> {
    (rounds.iter()).filter(|(number, round)| {
        previous
            .get(number)
            .is_none_or(|it| !Arc::ptr_eq(it, round))
    })
}

/// Decodes the file of a round, without verifying it.
pub(crate) fn decode_held_round(bytes: &[u8]) -> Option<HeldRound> {
    encoding::decode_versioned(FORMAT_VERSION, bytes).ok()
}
