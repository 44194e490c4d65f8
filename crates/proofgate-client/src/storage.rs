//! The files in a state directory.
//!
//! A submission file is created atomically and never replaced, so a bank has one commitment per
//! round even if several processes share the directory.

use std::{
    fs::{self, File},
    io::{self, ErrorKind, Read, Write},
    path::{Path, PathBuf},
    sync::Arc,
};

use bytes::Bytes;
use proofgate_core::{
    Certificate, Committee, Digest, Endorsed, Statement, Submission, TaskId,
    encoding::{self, DecodeError},
    v1::{self, Upgrade},
};
use proofgate_model::ClipReport;
use proofgate_proto::FileError;
use proofgate_transport::pki::sync_directory;
use serde::{Deserialize, Serialize, de::DeserializeOwned};
use tempfile::{NamedTempFile, TempPath};

use crate::{Error, ReceiptFile, fingerprint::UpdateDigests};

const FORMAT_VERSION: u8 = 1;
const CHAIN_FORMAT_VERSION: u8 = 2;
const SUBMISSION_FORMAT_VERSION: u8 = 2;
const UPDATE_DIGESTS_FORMAT_VERSION: u8 = 2;
const CONFIRMED_ORDER_FILE: &str = "confirmed-order.bin";
const CHECKSUM_BYTES: usize = 32;

/// The committee changes and the newest certificate.
pub(crate) type SavedChain = (Vec<Endorsed<Committee>>, Option<Arc<Endorsed<Certificate>>>);

/// A submission, as saved before anything of it is sent.
#[derive(Serialize, Deserialize)]
pub(crate) struct SavedSubmission {
    pub submission: Submission,
    pub clipping: Option<ClipReport>,
}

/// The submissions and receipts of one bank in one task of one cluster.
#[derive(Clone)]
pub(crate) struct Store {
    pub directory: PathBuf,
}

impl Store {
    pub fn get_submission_path(&self, round: u64) -> PathBuf {
        self.directory.join(format!("submission-{round}.bin"))
    }

    pub fn get_receipt_path(&self, round: u64) -> PathBuf {
        self.directory
            .join("receipts")
            .join(format!("round-{round}.json"))
    }

    /// The digests of an update would confirm a guess of it, so they are not part of the receipt, which banks hand to auditors.
    fn get_fingerprint_path(&self, submission: Digest) -> PathBuf {
        self.directory
            .join("updates")
            .join(format!("{submission}.bin"))
    }

    /// Returns the digests of the update in `submission`. Release 0.1 stored none.
    pub fn read_update_digests(
        &self,
        submission: Digest,
    ) -> Result<Option<UpdateDigests>, FileError> {
        let upgrade = |with_metrics| UpdateDigests {
            with_metrics,
            without_metrics: None,
        };
        read_checked(&self.get_fingerprint_path(submission), |record| {
            encoding::decode_upgraded(UPDATE_DIGESTS_FORMAT_VERSION, record, upgrade)
        })
    }

    fn get_sent_round_path(&self, model: Digest, weights: Digest) -> PathBuf {
        let key = Digest::compute(&[model.0, weights.0].concat());
        self.directory
            .join("updates")
            .join(format!("sent-{key}.bin"))
    }

    /// Returns the latest round for which this bank has prepared an update of `model` with the digest
    /// `weights`. No record expires, since a rollback can restore any model.
    pub fn read_sent_round(
        &self,
        model: Digest,
        weights: Digest,
    ) -> Result<Option<u64>, FileError> {
        read_record(&self.get_sent_round_path(model, weights))
    }

    /// Lists the stores that this bank has in the same state directory for other clusters and tasks.
    pub fn list_other_clusters(&self) -> Result<Vec<Self>, FileError> {
        let get_principal = |path: &Path| {
            let (principal, _) = path.file_name()?.to_str()?.rsplit_once('-')?;
            Some(principal.to_owned())
        };
        let directories = list_paths(get_parent(&self.directory))?.into_iter();
        Ok(directories
            .filter(|path| get_principal(path) == get_principal(&self.directory))
            .filter(|path| *path != self.directory && path.is_dir())
            .map(|directory| Self { directory })
            .collect())
    }

    /// Lists the directories that this bank has for a task of the same name in other clusters, as before a restore.
    pub fn list_same_task_directories(&self) -> Result<Vec<PathBuf>, FileError> {
        let others = self.list_other_clusters()?;
        // The name of each further task, by the end of its directory's name. The default task has none.
        let mut names = Vec::new();
        for store in others.iter().chain([self]) {
            for path in list_paths(&store.directory)? {
                let name = (path.file_name().and_then(|it| it.to_str()))
                    .and_then(|it| it.strip_prefix("task-")?.strip_suffix(".bin"));
                if let Some(name) = name
                    && let Ok(Some(id)) = read_task_id(&store.directory, name)
                {
                    names.push((format!("-{id:.16}"), name.to_owned()));
                }
            }
        }
        let find_name = |directory: &Path| {
            let text = directory.to_string_lossy();
            (names.iter()).find_map(|(suffix, name)| text.ends_with(suffix).then_some(name))
        };
        let directories = others.into_iter().map(|it| it.directory);
        Ok((directories.filter(|it| find_name(it) == find_name(&self.directory))).collect())
    }

    /// Lists the rounds that have a saved submission, oldest first.
    pub fn list_submissions(&self) -> Result<Vec<u64>, FileError> {
        list_rounds(&self.directory, "submission-", ".bin")
    }

    /// Lists the rounds that have a receipt file, oldest first.
    pub fn list_receipts(&self) -> Result<Vec<u64>, FileError> {
        list_rounds(get_parent(&self.get_receipt_path(0)), "round-", ".json")
    }

    pub fn read_submission(&self, round: u64) -> Result<Option<SavedSubmission>, FileError> {
        read_submission_file(&self.get_submission_path(round))
    }

    /// Does the same as [`Self::read_submission`], but skips a corrupt file, which costs at most its own
    /// round. A failure to read the file may pass, and is an error.
    pub fn read_intact_submission(&self, round: u64) -> Result<Option<SavedSubmission>, FileError> {
        let path = self.get_submission_path(round);
        let Some(bytes) = read_optional(&path)? else {
            return Ok(None);
        };
        Ok(decode_checked(&path, &bytes, decode_submission)
            .inspect_err(|error| tracing::warn!(%error, "the saved submission is skipped"))
            .ok())
    }

    /// Returns the receipt file of `round`. One that a power loss has truncated counts as missing.
    pub fn read_receipt(&self, round: u64) -> Result<Option<ReceiptFile>, FileError> {
        let bytes = read_optional(&self.get_receipt_path(round))?;
        Ok(bytes.and_then(|bytes| ReceiptFile::decode(&bytes).ok()))
    }

    /// Returns the digest and the clipping report of the receipted or saved submission of `round`.
    pub fn describe_submission(
        &self,
        round: u64,
    ) -> Result<Option<(Digest, Option<ClipReport>)>, FileError> {
        Ok(match self.read_receipt(round)?.map(|file| file.accepted) {
            Some(accepted) => Some((accepted.receipt.acceptance.submission, accepted.clipping)),
            None => self.read_intact_submission(round)?.map(|saved| {
                let header = &saved.submission.header.statement;
                (header.compute_digest(), saved.clipping)
            }),
        })
    }

    /// Saves `saved` durably and returns it, or returns the submission that its round already has. It becomes visible only
    /// after its `digests`, and after its round is what [`Self::read_sent_round`] returns for `sent_update`.
    pub fn save_submission(
        &self,
        saved: SavedSubmission,
        digests: UpdateDigests,
        sent_update: Option<(Digest, Digest)>,
    ) -> Result<SavedSubmission, Error> {
        let header = &saved.submission.header.statement;
        let path = self.get_submission_path(header.round);
        let digests_path = self.get_fingerprint_path(header.compute_digest());
        let save_sent_round = || match sent_update {
            Some((model, weights))
                if self.read_sent_round(model, weights)? < Some(header.round) =>
            {
                replace_record(
                    &self.get_sent_round_path(model, weights),
                    FORMAT_VERSION,
                    &header.round,
                )
            }
            _ => Ok(()),
        };
        let save_records = || {
            let (digests, sent_round) = run_concurrently(
                || replace_record(&digests_path, UPDATE_DIGESTS_FORMAT_VERSION, &digests),
                save_sent_round,
            );
            digests.and(sent_round)?;
            sync_parent(&digests_path).map_err(|error| FileError::new(&digests_path, error))
        };
        let write_file = || {
            // Creating a directory takes a sync, which must not delay the receipt.
            create_directory(get_parent(&self.get_receipt_path(0)))?;
            let file =
                write_temporary_file(&path, &encode_record(SUBMISSION_FORMAT_VERSION, &saved))?;
            file.as_file().sync_all().map(|()| file)
        };
        let (file, records): (io::Result<_>, _) = run_concurrently(write_file, save_records);
        records?;
        // Of two tasks that prepare one update at once, at least one finds the record of the other here.
        if let Some((model, weights)) = sent_update {
            for other in self.list_other_clusters()? {
                if let Some(round) = other.read_sent_round(model, weights)? {
                    let directory = other.directory;
                    return Err(Error::RepeatedInOtherCluster { round, directory });
                }
            }
        }
        let save = || {
            let file = file?;
            let is_new = match file.persist_noclobber(&path) {
                Err(error) if error.error.kind() == ErrorKind::AlreadyExists => false,
                result => result.map(|_| true)?,
            };
            sync_parent(&path).map(|()| is_new)
        };
        match save().map_err(|error: io::Error| FileError::new(&path, error))? {
            true => Ok(saved),
            false => Ok(read_existing_submission(&path)?),
        }
    }

    /// Saves a receipt durably, since the service repeats it only while it retains the round.
    pub fn save_receipt(&self, file: ReceiptFile) -> Result<(), FileError> {
        let round = file.accepted.receipt.get_round();
        let path = self.get_receipt_path(round);
        write_json(&path, &file.into_encoding()).map_err(|error| {
            let cause = format!("{error}; the update was accepted in round {round}, and the next call saves its receipt");
            FileError::new(&path, cause)
        })
    }

    /// Checks that a submission of `length` bytes fits, once the saved ones are removed.
    pub fn check_free_space(&self, length: u64) -> Result<(), FileError> {
        let saved_lengths = self.list_submissions()?.into_iter().map(|round| {
            fs::metadata(self.get_submission_path(round)).map_or(0, |metadata| metadata.len())
        });
        let mut bytes = io::repeat(u8::MAX).take(length.saturating_sub(saved_lengths.sum()));
        let directory = find_existing_ancestor(&self.directory);
        let mut write = || {
            let mut file = NamedTempFile::new_in(directory)?;
            io::copy(&mut bytes, &mut file)?;
            file.as_file().sync_all()
        };
        let operation = format!("save a submission of {length} bytes");
        write().map_err(describe_failure(directory, &operation))
    }

    /// Removes the submission of an ended round, after syncing its receipt, whose writer may have crashed.
    pub fn remove_submission(&self, round: u64) -> Result<(), FileError> {
        let (receipt, submission) = (
            self.get_receipt_path(round),
            self.get_submission_path(round),
        );
        skip_missing(
            &receipt,
            File::open(&receipt)
                .and_then(|file| file.sync_all())
                .and_then(|()| sync_parent(&receipt)),
        )?;
        skip_missing(&submission, fs::remove_file(&submission)).map(drop)
    }
}

/// Checks that a bank can keep its files in `directory`, and leaves nothing behind. While `directory`
/// does not exist, its nearest ancestor is tried.
pub(crate) fn check_directory(directory: &Path) -> Result<(), FileError> {
    let existing = find_existing_ancestor(directory);
    try_file_operations(existing)?;
    if existing == directory {
        // A run as another user leaves subdirectories that this one cannot write.
        let entries = fs::read_dir(directory).map_err(describe_failure(directory, "list it"))?;
        for path in entries
            .flatten()
            .map(|entry| entry.path())
            .filter(|path| path.is_dir())
        {
            NamedTempFile::new_in(&path).map_err(describe_failure(&path, "create a file"))?;
        }
    }
    Ok(())
}

/// Returns `path`, or its nearest ancestor that exists.
fn find_existing_ancestor(mut path: &Path) -> &Path {
    let is_missing =
        |path: &Path| (path.symlink_metadata()).is_err_and(|it| it.kind() == ErrorKind::NotFound);
    while is_missing(path) && get_parent(path) != path {
        path = get_parent(path);
    }
    path
}

/// Does in `directory` each operation with which a [`Store`] saves a file.
fn try_file_operations(directory: &Path) -> Result<(), FileError> {
    let describe = |operation| describe_failure(directory, operation);
    let create_file = || NamedTempFile::new_in(directory).map_err(describe("create a file"));
    let mut file = create_file()?;
    file.write_all(&[FORMAT_VERSION])
        .map_err(describe("write a file"))?;
    file.as_file().sync_all().map_err(describe("sync a file"))?;
    sync_directory(directory).map_err(describe("sync the directory"))?;
    let target = TempPath::try_from_path(file.path().with_extension("check"))
        .map_err(describe("resolve its path"))?;
    (file.persist_noclobber(&target).map_err(io::Error::from)).map_err(describe(
        "create a hard link, or rename a file without replacing another",
    ))?;
    (create_file()?.persist(&target).map_err(io::Error::from))
        .map_err(describe("replace a file"))?;
    target.close().map_err(describe("remove a file"))
}

fn describe_failure(directory: &Path, operation: &str) -> impl FnOnce(io::Error) -> FileError {
    move |error| {
        let remedy = match error.kind() {
            ErrorKind::ReadOnlyFilesystem => "mount it writable",
            ErrorKind::PermissionDenied => "give this user write access to it",
            ErrorKind::StorageFull | ErrorKind::QuotaExceeded => "free some space",
            _ => "repair it",
        };
        let cause = format!(
            "state_directory is unusable: cannot {operation}: {error}; {remedy}, or set state_directory to a writable directory on a local disk"
        );
        FileError::new(directory, cause)
    }
}

/// Lists the entries of `directory`; none if it is missing.
pub(crate) fn list_paths(directory: &Path) -> Result<Vec<PathBuf>, FileError> {
    let paths = fs::read_dir(directory)
        .and_then(|entries| entries.map(|entry| Ok(entry?.path())).collect());
    Ok(skip_missing(directory, paths)?.unwrap_or_default())
}

/// Lists the numbers between `prefix` and `suffix` in the file names of `directory`, in ascending order.
fn list_rounds(directory: &Path, prefix: &str, suffix: &str) -> Result<Vec<u64>, FileError> {
    let parse_round = |path: &PathBuf| {
        let name = path.file_name()?.to_str()?;
        name.strip_prefix(prefix)?
            .strip_suffix(suffix)?
            .parse()
            .ok()
    };
    let mut rounds = Vec::from_iter(list_paths(directory)?.iter().filter_map(parse_round));
    rounds.sort_unstable();
    Ok(rounds)
}

/// Reads the file at `path`. A missing file is `None`.
pub(crate) fn read_optional(path: &Path) -> Result<Option<Vec<u8>>, FileError> {
    skip_missing(path, fs::read(path))
}

pub(crate) fn read_body(path: &Path) -> Result<Bytes, FileError> {
    Ok(read_existing_submission(path)?.submission.body)
}

fn read_existing_submission(path: &Path) -> Result<SavedSubmission, FileError> {
    read_submission_file(path)?
        .ok_or_else(|| FileError::new(path, "the saved submission was removed"))
}

/// A missing file is `None`.
fn read_submission_file(path: &Path) -> Result<Option<SavedSubmission>, FileError> {
    read_checked(path, decode_submission)
}

fn decode_submission(record: &[u8]) -> Result<SavedSubmission, DecodeError> {
    let upgrade =
        |(submission, clipping): (Submission, Option<(f64, f64, usize)>)| SavedSubmission {
            submission,
            clipping: clipping.map(|(norm, factor, count)| ClipReport {
                original_l2_norm: norm,
                l2_scale_factor: factor,
                clipped_coordinate_count: count,
                are_statistics_clipped: false,
            }),
        };
    encoding::decode_upgraded(SUBMISSION_FORMAT_VERSION, record, upgrade)
}

/// Reads a versioned record and checks its checksum. A missing file is `None`.
pub(crate) fn read_record<T: DeserializeOwned>(path: &Path) -> Result<Option<T>, FileError> {
    read_checked(path, |record| {
        encoding::decode_versioned(FORMAT_VERSION, record)
    })
}

/// Reads the output of [`save_chain`]. A missing file is `None`.
pub(crate) fn read_chain(path: &Path) -> Result<Option<SavedChain>, FileError> {
    type ChainV1 = (
        Vec<Endorsed<v1::Committee>>,
        Option<Arc<Endorsed<v1::Certificate>>>,
    );
    let upgrade = |(changes, head): ChainV1| (changes.upgrade(), head.upgrade());
    read_checked(path, |record| {
        encoding::decode_upgraded(CHAIN_FORMAT_VERSION, record, upgrade)
    })
}

pub(crate) fn save_chain(path: &Path, chain: &SavedChain) -> Result<(), FileError> {
    replace_record(path, CHAIN_FORMAT_VERSION, chain)
}

/// Reads the id of the last order that has succeeded for the operator with `directory`, if it has one.
pub(crate) fn read_confirmed_order(directory: &Path) -> Result<Option<Digest>, FileError> {
    read_record(&directory.join(CONFIRMED_ORDER_FILE))
}

pub(crate) fn save_confirmed_order(directory: &Path, id: Digest) -> Result<(), FileError> {
    replace_record(&directory.join(CONFIRMED_ORDER_FILE), FORMAT_VERSION, &id)
}

/// Reads the id that the task `name` had when the client with `directory` last selected it.
pub(crate) fn read_task_id(directory: &Path, name: &str) -> Result<Option<TaskId>, FileError> {
    read_record(&get_task_path(directory, name))
}

pub(crate) fn save_task_id(directory: &Path, name: &str, id: TaskId) -> Result<(), FileError> {
    replace_record(&get_task_path(directory, name), FORMAT_VERSION, &id)
}

/// Replaces the input of [`read_record`] at `path` atomically and durably.
pub(crate) fn save_record(path: &Path, value: &impl Serialize) -> Result<(), FileError> {
    replace_record(path, FORMAT_VERSION, value)?;
    sync_parent(path).map_err(|error| FileError::new(path, error))
}

fn get_task_path(directory: &Path, name: &str) -> PathBuf {
    directory.join(format!("task-{name}.bin"))
}

fn read_checked<T>(
    path: &Path,
    decode: impl FnOnce(&[u8]) -> Result<T, DecodeError>,
) -> Result<Option<T>, FileError> {
    let bytes = read_optional(path)?;
    (bytes.map(|bytes| decode_checked(path, &bytes, decode))).transpose()
}

fn decode_checked<T>(
    path: &Path,
    bytes: &[u8],
    decode: impl FnOnce(&[u8]) -> Result<T, DecodeError>,
) -> Result<T, FileError> {
    match bytes.split_last_chunk::<CHECKSUM_BYTES>() {
        Some((record, checksum)) if Digest::compute(record).0 == *checksum => {
            decode(record).map_err(|error| FileError::new(path, error))
        }
        _ => Err(FileError::new(
            path,
            "the file is corrupt: its checksum does not match",
        )),
    }
}

/// Replaces the JSON file at `path` atomically and durably.
pub(crate) fn replace_json(path: &Path, value: &impl Serialize) -> Result<(), FileError> {
    write_json(path, value).map_err(|error| FileError::new(path, error))
}

fn write_json(path: &Path, value: &impl Serialize) -> io::Result<()> {
    write_synced_file(path, &serde_json::to_vec(value)?)?;
    sync_parent(path)
}

/// Runs `second` on another thread, so that the syncs of both overlap.
fn run_concurrently<A, B: Send>(
    first: impl FnOnce() -> A,
    second: impl FnOnce() -> B + Send,
) -> (A, B) {
    std::thread::scope(|scope| {
        let second = scope.spawn(second);
        (
            first(),
            second
                .join()
                .unwrap_or_else(|panic| std::panic::resume_unwind(panic)),
        )
    })
}

/// Replaces the record at `path` atomically.
fn replace_record<T: Serialize>(path: &Path, version: u8, value: &T) -> Result<(), FileError> {
    replace_file(path, &encode_record(version, value))
}

/// Replaces the file at `path` atomically.
pub(crate) fn replace_file(path: &Path, bytes: &[u8]) -> Result<(), FileError> {
    write_synced_file(path, bytes).map_err(|error| FileError::new(path, error))
}

fn write_synced_file(path: &Path, bytes: &[u8]) -> io::Result<()> {
    let file = write_temporary_file(path, bytes)?;
    file.as_file().sync_all()?;
    file.persist(path)?;
    Ok(())
}

fn encode_record(version: u8, value: &impl Serialize) -> Vec<u8> {
    let mut bytes = encoding::encode_versioned(version, value);
    bytes.extend(Digest::compute(&bytes).0);
    bytes
}

/// Writes `bytes` to a file beside `path` that only its owner can read.
fn write_temporary_file(path: &Path, bytes: &[u8]) -> io::Result<NamedTempFile> {
    let directory = get_parent(path);
    create_directory(directory)?;
    let mut file = NamedTempFile::new_in(directory)?;
    file.write_all(bytes)?;
    Ok(file)
}

/// Creates `directory` and its ancestors durably.
pub(crate) fn create_directory(directory: &Path) -> io::Result<()> {
    if directory.is_dir() {
        return Ok(());
    }
    create_directory(get_parent(directory))?;
    fs::create_dir_all(directory)?;
    sync_parent(directory)
}

fn get_parent(path: &Path) -> &Path {
    path.parent()
        .filter(|parent| !parent.as_os_str().is_empty())
        .unwrap_or(Path::new("."))
}

pub(crate) fn sync_parent(path: &Path) -> io::Result<()> {
    sync_directory(get_parent(path))
}

fn skip_missing<T>(path: &Path, result: io::Result<T>) -> Result<Option<T>, FileError> {
    match result {
        Ok(value) => Ok(Some(value)),
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(None),
        Err(error) => Err(FileError::new(path, error)),
    }
}
