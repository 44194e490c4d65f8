//! Finds the statements, blobs and proofs in the directories of stopped nodes. It opens every file read-only.

use std::{
    collections::{BTreeMap, BTreeSet},
    fs::{self, File},
    io::{self, Read},
    os::unix::fs::FileExt,
    path::{Path, PathBuf},
};

use anyhow::{Context, ensure};
use bytes::Bytes;
use proofgate_core::{
    BlobRef, Consortium, Digest, Header, TaskId,
    signer::Record,
    state::{ClusterState, Transcript},
};
use proofgate_dataplane::body::ProofIndex;
use proofgate_proof::Parameters;
use tracing::{instrument::WithSubscriber, subscriber::NoSubscriber};

use super::{
    eviction::{SUSPENSION_FILE_NAME, decode_suspended_state},
    model_parts::TrainedFile,
    order_file::{ORDER_FILE_NAME, RECORD_FILE_NAME},
    order_log::salvage_orders,
    step_record::StepRecord,
};
use crate::held_rounds;
use crate::raft::{IntactEntries, LogExtent, decode_restart, salvage_log};

/// The levels of subdirectories that are searched: enough for `nodes/coordinator-1/data/tasks/ID/blobs`.
const MAX_DEPTH: usize = 6;
/// A read error costs this many bytes of a file.
const BLOCK_BYTES: usize = 4_096;

/// The contents of any data directories and identity directories.
#[derive(Default)]
pub struct SalvagedFiles {
    /// The statements of each file and task. None of them is verified.
    pub transcripts: Vec<Transcript>,
    /// The files that are named by each hash, whatever their extension.
    blob_paths: BTreeMap<Digest, Vec<PathBuf>>,
    proofs: ProofIndex,
    /// The directory of each log, and its extent.
    logs: Vec<(PathBuf, LogExtent)>,
    /// The number of orders in the longest intact order record, and in each damaged one.
    intact_order_count: Option<usize>,
    damaged_records: Vec<(PathBuf, usize)>,
    /// By task, the latest round after which a file of bodies or of the history is named, and that file.
    latest_round_files: BTreeMap<Option<TaskId>, Option<(u64, PathBuf)>>,
}

impl SalvagedFiles {
    /// Reads `directories` and their subdirectories. It warns of each file that it cannot read, and fails if a
    /// directory has none of a node, which is most likely a wrong path or a volume that is not mounted.
    pub async fn read(consortium: &Consortium, directories: &[PathBuf]) -> anyhow::Result<Self> {
        let mut salvaged = Self::default();
        for directory in directories {
            let paths = list_files(directory, MAX_DEPTH)
                .with_context(|| format!("cannot read {}", directory.display()))?;
            let mut has_node_file = false;
            for path in paths {
                has_node_file |=
                    (salvaged.add_file(consortium, &path).await).unwrap_or_else(|error| {
                        tracing::warn!("cannot read {}: {error:#}", path.display());
                        true
                    });
            }
            ensure!(
                has_node_file,
                "{} holds no file of a node",
                directory.display()
            );
        }
        salvaged.replay_repaired_logs(consortium).await;
        let tasks = (salvaged.transcripts.iter_mut())
            .flat_map(|it| std::mem::take(&mut it.tasks).into_values());
        let tasks = Vec::from_iter(tasks);
        salvaged.transcripts.extend(tasks);
        Ok(salvaged)
    }

    /// Replays each damaged log again, with the intact entries of all logs of its epoch. Only a replay gives an announcement.
    async fn replay_repaired_logs(&mut self, consortium: &Consortium) {
        let damaged = self.logs.iter().filter(|(_, log)| log.is_damaged);
        for epoch in BTreeSet::from_iter(damaged.map(|(_, log)| log.end.0)) {
            let logs = self.logs.iter().filter(|(_, log)| log.end.0 == epoch);
            let mut repairs = IntactEntries::default();
            (logs.clone())
                .for_each(|(directory, _)| repairs.add_log(&read_log_files(directory)[0]));
            for (directory, _) in logs.filter(|(_, log)| log.is_damaged) {
                let [log, snapshot] = read_log_files(directory);
                let replay = salvage_log(consortium, directory, log, snapshot, &repairs);
                // The first replay has named the damage.
                (self.transcripts).extend(replay.with_subscriber(NoSubscriber::new()).await.0);
            }
        }
    }

    /// Returns whether the file at `path` is one of a node.
    async fn add_file(&mut self, consortium: &Consortium, path: &Path) -> anyhow::Result<bool> {
        let name = path.file_name().unwrap_or_default().to_string_lossy();
        let skip_checksum = |bytes: Bytes| bytes.slice(size_of::<Digest>().min(bytes.len())..);
        // The records of a further task have its id as their extension.
        let task_record = (name.split_once('.')).filter(|(_, id)| id.parse::<Digest>().is_ok());
        let transcript = match task_record.map_or(&*name, |(record, _)| record) {
            // One read covers both files.
            "snapshot" if path.with_file_name("log").exists() => return Ok(true),
            "log" | "snapshot" => {
                let directory = path.parent().unwrap_or(path);
                let [log, snapshot] = read_log_files(directory);
                let repairs = &IntactEntries::default();
                let (transcripts, extent) =
                    salvage_log(consortium, directory, log, snapshot, repairs).await;
                self.transcripts.extend(transcripts);
                self.logs.push((directory.to_owned(), extent));
                return Ok(true);
            }
            SUSPENSION_FILE_NAME => {
                decode_suspended_state(read_readable_blocks(path)?)?.to_cluster_transcript(false)
            }
            "restart" => {
                let restart = decode_restart(skip_checksum(read_readable_blocks(path)?))?;
                ClusterState::decode(restart.state)?.to_cluster_transcript(false)
            }
            ORDER_FILE_NAME => {
                let (orders, is_intact) =
                    salvage_orders(&read_readable_blocks(path)?, consortium.cluster_id);
                if is_intact {
                    self.intact_order_count = self.intact_order_count.max(Some(orders.len()));
                } else {
                    tracing::warn!("{} is damaged", path.display());
                    self.damaged_records.push((path.to_owned(), orders.len()));
                }
                Transcript {
                    orders,
                    ..Transcript::default()
                }
            }
            RECORD_FILE_NAME => Record::decode(&read_readable_blocks(path)?)?.to_transcript(),
            _ if path
                .parent()
                .is_some_and(|it| it.ends_with(held_rounds::DIRECTORY_NAME)) =>
            {
                let round = held_rounds::decode_held_round(&read_readable_blocks(path)?);
                Transcript {
                    announcements: Vec::from_iter(round.map(|it| it.announcement)),
                    ..Transcript::default()
                }
            }
            _ => {
                let Some(hash) = name.split('.').next().and_then(|stem| stem.parse().ok()) else {
                    let is_segment = self.proofs.add_file(path)?;
                    if is_segment || path.parent().is_some_and(|it| it.ends_with("history")) {
                        let round = name.split('-').next().and_then(|it| it.parse().ok());
                        let found = round.map(|round| (round, path.to_owned()));
                        // They are in `bodies/ID` and in `tasks/ID/history`.
                        let mut directories = path.ancestors().skip(1).take(2);
                        let task =
                            directories.find_map(|it| it.file_name()?.to_str()?.parse().ok());
                        let latest = self.latest_round_files.entry(task).or_default();
                        *latest = latest.take().max(found);
                    }
                    return Ok(is_segment);
                };
                self.blob_paths
                    .entry(hash)
                    .or_default()
                    .push(path.to_owned());
                return Ok(true);
            }
        };
        self.transcripts.push(transcript);
        Ok(true)
    }

    /// Describes what the files themselves show to be missing from an export of `task` that ends with `ended_round`.
    pub fn list_gaps(&self, task: Option<TaskId>, ended_round: u64) -> Vec<String> {
        // A log that was set aside is older than the one in `raft`, whatever is left of that.
        let intact = (self.logs.iter())
            .filter(|(directory, log)| !log.is_damaged && directory.ends_with("raft"));
        let intact_end = intact.map(|(_, log)| log.end).max();
        let damaged = (self.logs.iter())
            .filter(|(_, log)| log.is_damaged && Some(log.end) > intact_end)
            .map(|(directory, _)| {
                format!(
                    "any round or order in the damaged part of the log in {}: no intact log reaches as far",
                    directory.display()
                )
            });
        // A round opens only after the previous one is certified.
        let later = (self.latest_round_files.get(&task).into_iter().flatten())
            .filter(|(round, _)| *round > ended_round + 1)
            .map(|(round, path)| {
                format!(
                    "the rounds after round {ended_round}: {} shows that round {round} has opened",
                    path.display()
                )
            });
        damaged.chain(later).collect()
    }

    /// Returns the directory of the latest log, if no other file confirms its end. A log that is cut between two records
    /// looks intact.
    pub fn find_unconfirmed_log(&self) -> Option<&Path> {
        let (directory, latest) = self.logs.iter().max_by_key(|(_, log)| log.end)?;
        let copy_count = self
            .logs
            .iter()
            .filter(|(_, log)| log.end == latest.end)
            .count();
        (self.intact_order_count.is_none() && !latest.is_damaged && copy_count == 1)
            .then_some(directory)
    }

    /// Returns a damaged order record, unless an intact one has as many orders. Its last orders may be lost.
    pub fn find_damaged_record(&self) -> Option<&Path> {
        let (path, count) = (self.damaged_records.iter()).max_by_key(|(_, count)| count)?;
        (Some(*count) > self.intact_order_count).then_some(path)
    }

    /// Lists the hashes that name a file or the result of a step record, intact or not.
    pub fn list_blobs(&self) -> impl Iterator<Item = Digest> {
        let derived = self.list_step_records().flat_map(|record| record.next);
        (self.blob_paths.keys().copied()).chain(derived.map(|blob| blob.hash))
    }

    /// Returns `blob` from any file that matches it, or from any record of the step that leads to it.
    pub fn read_blob(&self, blob: BlobRef) -> Option<Bytes> {
        let derive_blob = |record: StepRecord| {
            let index = record.next.iter().position(|&next| next == blob)?;
            Some(record.derive_blobs(|input| self.read_files(input))?[index].clone())
        };
        (self.read_files(blob)).or_else(|| self.list_step_records().find_map(derive_blob))
    }

    fn list_step_records(&self) -> impl Iterator<Item = StepRecord> {
        (self.blob_paths.values().flatten()).filter_map(|path| StepRecord::read(path))
    }

    /// The two files of a blob may be in different directories.
    fn read_files(&self, blob: BlobRef) -> Option<Bytes> {
        let list_paths = |hash| self.blob_paths.get(&hash).into_iter().flatten();
        let read_matching = |reader: &mut dyn Read, length: u64| {
            let mut bytes = Vec::with_capacity((length == blob.length).then_some(length)? as usize);
            reader.read_to_end(&mut bytes).ok()?;
            (BlobRef::compute(&bytes) == blob).then_some(bytes)
        };
        let read_whole = |path| {
            let file = File::open(path).ok()?;
            read_matching(&mut &file, file.metadata().ok()?.len())
        };
        let read_parts = |path: &PathBuf| {
            list_paths(TrainedFile::open(path).ok()?.frozen_hash).find_map(|frozen_path| {
                let mut file = TrainedFile::open(path).ok()?;
                file.frozen_path = frozen_path.clone();
                let (mut reader, length) = file.open_model().ok()?;
                read_matching(&mut reader, length)
            })
        };
        let bytes =
            list_paths(blob.hash).find_map(|path| read_whole(path).or_else(|| read_parts(path)));
        bytes.map(Bytes::from)
    }

    /// Returns the commitment and the proof of `header` from any record that matches it.
    pub fn read_proof(&self, header: &Header, parameters: &Parameters) -> Option<Bytes> {
        self.proofs.read_proof(header, parameters)
    }
}

/// Returns what is readable of the log and the snapshot in `directory`.
fn read_log_files(directory: &Path) -> [Bytes; 2] {
    ["log", "snapshot"].map(|name| {
        let path = directory.join(name);
        read_readable_blocks(&path).unwrap_or_else(|error| {
            if error.kind() != io::ErrorKind::NotFound {
                tracing::warn!("cannot read {}: {error}", path.display());
            }
            Bytes::new()
        })
    })
}

/// Lists the files in `directory`, and in `depth` levels of its readable subdirectories.
fn list_files(directory: &Path, depth: usize) -> io::Result<Vec<PathBuf>> {
    let mut paths = Vec::new();
    for entry in fs::read_dir(directory)? {
        let path = entry?.path();
        if path.is_file() {
            paths.push(path);
        } else if path.is_dir() && depth > 0 {
            match list_files(&path, depth - 1) {
                Ok(found) => paths.extend(found),
                Err(error) => tracing::warn!("cannot read {}: {error}", path.display()),
            }
        }
    }
    paths.sort();
    Ok(paths)
}

/// Returns the contents of the file at `path`, with zeros for each block that cannot be read.
fn read_readable_blocks(path: &Path) -> io::Result<Bytes> {
    let file = File::open(path)?;
    let mut bytes = vec![0; file.metadata()?.len() as usize];
    for (block, offset) in bytes
        .chunks_mut(BLOCK_BYTES)
        .zip((0..).step_by(BLOCK_BYTES))
    {
        if let Err(error) = file.read_exact_at(block, offset) {
            tracing::warn!("cannot read {} at offset {offset}: {error}", path.display());
        }
    }
    Ok(bytes.into())
}
