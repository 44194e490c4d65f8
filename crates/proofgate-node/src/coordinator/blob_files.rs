//! Files named by their hash. Every read checks the hash, so a corrupt file counts as missing.

use std::{
    collections::{HashMap, HashSet},
    fs::{self, File},
    io::{self, ErrorKind, Read},
    ops::Range,
    os::unix::fs::FileExt,
    path::{Path, PathBuf},
    sync::Arc,
};

use anyhow::Context;
use bytes::Bytes;
use futures::TryStreamExt;
use parking_lot::Mutex;
use proofgate_core::{BlobRef, Digest, Participants};
use proofgate_dataplane::blob::{ChunkIndex, ChunkedBlob};
use proofgate_proto::blob::ReadBlob;
use proofgate_transport::{DownloadChunks, Status};
use tokio::sync::Semaphore;

use super::{
    model_parts::{
        FROZEN_EXTENSION, ModelParts, TRAINED_EXTENSION, TrainedFile, verify_frozen_file,
    },
    participant_file::ParticipantFile,
    step_record::{STEP_EXTENSION, StepRecord},
};
use crate::{
    failpoint,
    files::{list_file_names, prepare_directory, retry_while_full, write_durably},
    node::{run_blocking, to_retry},
};

const DIRECTORY_NAME: &str = "blobs";
/// A corrupt file is kept under this extension for as long as its blob would be. Only the read may have been
/// wrong, so it is checked again while the blob is missing.
const CORRUPT_EXTENSION: &str = "corrupt";
/// The threads that hash a file for its readers, and those that read chunks for them.
const MAX_HASHERS: usize = 2;
const MAX_READERS: usize = 8;

/// Readers of one file share one pass over it.
type SharedIndex = Arc<tokio::sync::Mutex<Option<ChunkIndex>>>;

pub(super) struct BlobFiles {
    pub directory: PathBuf,
    /// The files that the previous collection found unreferenced, and that were not written since.
    garbage: Mutex<HashSet<PathBuf>>,
    /// The blobs that were on the disk at the start, and that [`Self::verify_file`] has not found intact since.
    unverified: Mutex<HashSet<Digest>>,
    /// The blobs that have a [`StepRecord`], and no files yet.
    deferred: Mutex<HashMap<BlobRef, ChunkedBlob>>,
    indexes: Mutex<HashMap<BlobRef, SharedIndex>>,
    hashers: Arc<Semaphore>,
    readers: Arc<Semaphore>,
    report_corruption: Box<dyn Fn(String) + Send + Sync>,
}

impl BlobFiles {
    pub fn open(
        data_directory: &Path,
        report_corruption: impl Fn(String) + Send + Sync + 'static,
    ) -> anyhow::Result<Arc<Self>> {
        let directory = data_directory.join(DIRECTORY_NAME);
        let file_names = retry_while_full(|| prepare_directory(&directory))
            .and_then(|()| list_file_names(&directory))
            .with_context(|| format!("cannot open {}", directory.display()))?;
        let parse_hash = |name: &String| name.split('.').next()?.parse().ok();
        let files = Self {
            directory,
            garbage: Mutex::default(),
            unverified: Mutex::new(file_names.iter().filter_map(parse_hash).collect()),
            deferred: Mutex::default(),
            indexes: Mutex::default(),
            hashers: Semaphore::new(MAX_HASHERS).into(),
            readers: Semaphore::new(MAX_READERS).into(),
            report_corruption: Box::new(report_corruption),
        };
        // A coordinator without a majority runs no maintenance, and an export asks only for the blobs that it lists.
        let corrupt_names = file_names
            .iter()
            .filter(|it| it.ends_with(CORRUPT_EXTENSION));
        let corrupt_hashes = Vec::from_iter(corrupt_names.filter_map(parse_hash));
        for &hash in &corrupt_hashes {
            _ = files.recover_frozen_file(hash);
        }
        for hash in corrupt_hashes {
            _ = files.recover_files(hash);
        }
        let read_record = |name| StepRecord::read(&files.directory.join(name));
        for record in file_names.iter().filter_map(read_record) {
            if let Some(blobs) = record.derive_blobs(|blob| read_blob(data_directory, blob)) {
                files.add_deferred(blobs.map(ChunkedBlob::compute));
                // After an error they stay in memory, and the next start tries again.
                _ = files.write_deferred(&record);
            }
        }
        Ok(Arc::new(files))
    }

    /// Returns the path of the whole blob, and that of its trained part if it is a model in two files.
    fn get_paths(&self, hash: Digest) -> [PathBuf; 2] {
        let path = self.directory.join(hash.to_string());
        [path.clone(), path.with_extension(TRAINED_EXTENSION)]
    }

    /// Returns whether the blob is stored, without checking the contents of its files.
    pub fn has_blob(&self, hash: Digest) -> bool {
        let is_deferred = self.deferred.lock().keys().any(|blob| blob.hash == hash);
        is_deferred || self.has_files(hash)
    }

    fn has_files(&self, hash: Digest) -> bool {
        let [path, trained_path] = self.get_paths(hash);
        path.exists() || TrainedFile::open(&trained_path).is_ok_and(|it| it.frozen_path.exists())
    }

    pub fn write_file(&self, blob: BlobRef, bytes: &[u8]) -> io::Result<()> {
        failpoint::check_disk_space("blob_write")?;
        let [path, trained_path] = self.get_paths(blob.hash);
        let Some(parts) = ModelParts::split_model(bytes) else {
            self.garbage.lock().remove(&path);
            return write_durably(&path, &[bytes]);
        };
        for part_path in [&trained_path, &parts.get_frozen_path(&trained_path)] {
            self.garbage.lock().remove(part_path);
        }
        parts.write_files(&trained_path)?;
        // Release 0.2 stored every model whole.
        _ = fs::remove_file(path);
        Ok(())
    }

    /// Returns whether the blob has files that this process has written or verified.
    pub fn is_written(&self, hash: Digest) -> bool {
        self.has_files(hash) && !self.is_unverified(hash)
    }

    /// Makes `blobs` durable as `record`. They are read from memory until [`Self::write_deferred`].
    pub fn write_record(&self, record: &StepRecord, blobs: [ChunkedBlob; 2]) -> io::Result<()> {
        failpoint::check_disk_space("blob_write")?;
        let path = self.get_record_path(record);
        self.garbage.lock().remove(&path);
        write_durably(&path, &[&record.encode()])?;
        self.add_deferred(blobs);
        Ok(())
    }

    /// Replaces `record` by the files of its model and its optimizer state.
    pub fn write_deferred(&self, record: &StepRecord) -> io::Result<()> {
        for blob in record.next {
            if let Some(deferred) = self.find_deferred(blob) {
                self.write_file(blob, deferred.as_bytes())?;
                self.deferred.lock().remove(&blob);
            }
        }
        _ = fs::remove_file(self.get_record_path(record));
        Ok(())
    }

    fn get_record_path(&self, record: &StepRecord) -> PathBuf {
        self.get_paths(record.next[0].hash)[0].with_extension(STEP_EXTENSION)
    }

    fn add_deferred(&self, blobs: [ChunkedBlob; 2]) {
        (self.deferred.lock()).extend(blobs.map(|blob| (blob.get_reference(), blob)));
    }

    fn find_deferred(&self, blob: BlobRef) -> Option<ChunkedBlob> {
        self.deferred.lock().get(&blob).cloned()
    }

    /// Makes the list `participants`, which is `blob`, durable. `file` holds a subset of it.
    pub fn write_participants(
        &self,
        blob: BlobRef,
        participants: &Participants,
        mut file: ParticipantFile,
    ) -> io::Result<()> {
        failpoint::check_disk_space("blob_write")?;
        file.append_participants(&participants.0)?;
        let [_, trained_path] = self.get_paths(blob.hash);
        for part_path in [&trained_path, &file.get_frozen_path(&trained_path)] {
            self.garbage.lock().remove(part_path);
        }
        file.write_manifest(&trained_path, participants)
    }

    pub async fn read_file(self: Arc<Self>, blob: BlobRef) -> Option<ChunkedBlob> {
        let read = |reader: &mut dyn Read, length| {
            let mut bytes = Vec::with_capacity(length as usize);
            reader.read_to_end(&mut bytes)?;
            let stored = ChunkedBlob::compute(bytes.into());
            Ok((stored.get_reference(), stored))
        };
        run_blocking(move || (self.find_deferred(blob)).or_else(|| self.read_checked(blob, read)))
            .await
    }

    /// Returns whether the files of `blob` are intact, without holding it in memory.
    pub async fn verify_file(self: Arc<Self>, blob: BlobRef) -> bool {
        run_blocking(move || {
            let is_intact =
                self.find_deferred(blob).is_some() || self.compute_index(blob).is_some();
            if is_intact {
                self.unverified.lock().remove(&blob.hash);
            }
            is_intact
        })
        .await
    }

    /// Returns whether the files of the blob exist, and may have been damaged before this process started.
    pub fn is_unverified(&self, hash: Digest) -> bool {
        let is_listed = self.unverified.lock().contains(&hash);
        is_listed && self.has_blob(hash)
    }

    /// Returns whether the files of `blob` exist. Unverified ones must be intact too.
    pub async fn verify_file_once(self: Arc<Self>, blob: BlobRef) -> bool {
        let is_verified = !self.unverified.lock().contains(&blob.hash);
        (is_verified && self.has_blob(blob.hash)) || self.verify_file(blob).await
    }

    /// Returns the stream that `request` asks for, if its blob is intact. It holds one chunk in memory at a
    /// time, and no open file.
    pub async fn answer_read(self: Arc<Self>, request: ReadBlob) -> Option<DownloadChunks> {
        let blob = request.get_blob();
        if let Some(deferred) = self.find_deferred(blob) {
            return Some(deferred.answer_read(request).into());
        }
        let index = self.clone().find_index(blob).await?;
        let files = self.clone();
        let chunks = index.answer_read(request, move |range| {
            files.clone().read_range(blob.hash, range)
        });
        // The next reader checks the whole file, and sets it aside if it is corrupt.
        let forget_index = move |_: &Status| _ = self.indexes.lock().remove(&blob);
        Some(DownloadChunks::from_stream(
            chunks.inspect_err(forget_index),
        ))
    }

    /// The blocking thread owns the lock and the permit, so a cancelled call starts no second pass.
    async fn find_index(self: Arc<Self>, blob: BlobRef) -> Option<ChunkIndex> {
        let shared = self.indexes.lock().entry(blob).or_default().clone();
        let mut index = shared.lock_owned().await;
        let threads = if index.is_some() {
            &self.readers
        } else {
            &self.hashers
        };
        let permit = threads.clone().acquire_owned().await;
        run_blocking(move || {
            let _permit = permit;
            let known = index.take().filter(|_| self.has_blob(blob.hash));
            *index = known.or_else(|| self.compute_index(blob));
            index.clone()
        })
        .await
    }

    fn compute_index(&self, blob: BlobRef) -> Option<ChunkIndex> {
        self.read_checked(blob, |reader, length| {
            ChunkIndex::compute(reader, length).map(|index| (index.get_reference(), index))
        })
    }

    async fn read_range(
        self: Arc<Self>,
        hash: Digest,
        range: Range<usize>,
    ) -> Result<Bytes, Status> {
        let permit = self.readers.clone().acquire_owned().await;
        let read = move || {
            let (_permit, [path, trained_path]) = (permit, self.get_paths(hash));
            let (offset, mut bytes) = (range.start as u64, vec![0; range.len()]);
            if let Ok(file) = File::open(path) {
                file.read_exact_at(&mut bytes, offset)?;
            } else {
                let (mut reader, _) = TrainedFile::open(&trained_path)?.open_model()?;
                reader.skip_bytes(offset);
                reader.read_exact(&mut bytes)?;
            }
            io::Result::Ok(bytes.into())
        };
        (run_blocking(read).await)
            .map_err(|error| to_retry(format!("cannot read blob {hash}: {error}")))
    }

    /// Passes the stored bytes and their length to `read`, and returns its output if it has found `blob`.
    fn read_checked<T>(
        &self,
        blob: BlobRef,
        read: impl FnOnce(&mut dyn Read, u64) -> io::Result<(BlobRef, T)>,
    ) -> Option<T> {
        _ = self.recover_files(blob.hash);
        let [path, trained_path] = self.get_paths(blob.hash);
        let is_whole = path.exists();
        match open_blob(&path).and_then(|(mut reader, length)| read(&mut reader, length)) {
            Ok((found, output)) if found.hash == blob.hash => {
                return (found == blob).then_some(output);
            }
            Err(error) if !is_corruption(&error) => {}
            _ if is_whole => self.set_aside_file(&path),
            _ => match TrainedFile::open(&trained_path) {
                // The trained parts of all versions are usable again once the frozen file is restored.
                Ok(file) if !file.verify_frozen_file().ok()? => {
                    self.set_aside_file(&file.frozen_path);
                }
                _ => self.set_aside_file(&trained_path),
            },
        }
        None
    }

    /// Reports a corrupt file and renames it. Maintenance copies a blob whose file is missing.
    fn set_aside_file(&self, path: &Path) {
        (self.report_corruption)(format!("{} does not match its hash", path.display()));
        _ = fs::rename(path, path.with_extension(CORRUPT_EXTENSION));
    }

    /// Undoes [`Self::set_aside_file`] if `hash` names a frozen file, and that now matches it. The check needs no
    /// trained file, any of which may be corrupt.
    fn recover_frozen_file(&self, hash: Digest) -> io::Result<()> {
        let [path, _] = self.get_paths(hash);
        let corrupt_path = path.with_extension(CORRUPT_EXTENSION);
        if verify_frozen_file(&corrupt_path, hash)? {
            fs::rename(corrupt_path, path.with_extension(FROZEN_EXTENSION))?;
        }
        Ok(())
    }

    /// Undoes [`Self::set_aside_file`] if the blob is missing, and its files now match `hash`.
    fn recover_files(&self, hash: Digest) -> io::Result<()> {
        if self.has_blob(hash) {
            return Ok(());
        }
        let has_hash = |reader: &mut dyn Read, length| {
            ChunkIndex::compute(reader, length).map(|index| index.get_reference().hash == hash)
        };
        let [path, trained_path] = self.get_paths(hash);
        let corrupt_path = path.with_extension(CORRUPT_EXTENSION);
        if let Ok(file) = File::open(&corrupt_path)
            && has_hash(&mut &file, file.metadata()?.len())?
        {
            return fs::rename(corrupt_path, path);
        }
        let trained_source = locate_file(&trained_path);
        let mut file = TrainedFile::open(&trained_source)?;
        let frozen_source = locate_file(&file.frozen_path);
        let frozen_path = std::mem::replace(&mut file.frozen_path, frozen_source.clone());
        let (mut reader, length) = file.open_model()?;
        if has_hash(&mut reader, length)? {
            fs::rename(trained_source, trained_path)?;
            fs::rename(frozen_source, frozen_path)?;
        }
        Ok(())
    }

    pub async fn remove_file(self: Arc<Self>, blob: BlobRef) {
        run_blocking(move || {
            for path in self.get_paths(blob.hash) {
                self.garbage.lock().remove(&path);
                _ = fs::remove_file(path);
            }
            let [path, _] = self.get_paths(blob.hash);
            _ = fs::remove_file(path.with_extension(CORRUPT_EXTENSION));
        })
        .await
    }

    /// Lets the next collection delete those of `blobs` that it finds unreferenced.
    pub fn mark_garbage(&self, blobs: &[BlobRef]) {
        (self.garbage.lock()).extend(blobs.iter().flat_map(|blob| self.get_paths(blob.hash)));
    }

    /// Deletes the files among `file_names` that this call and the previous one both find unreferenced.
    /// A whole round lies between two calls, so a blob whose log entry is still on its way survives.
    /// A file that cannot be deleted stops nothing; its error is returned at the end.
    pub fn collect_garbage(
        &self,
        file_names: &[String],
        referenced: &HashSet<Digest>,
    ) -> io::Result<()> {
        (self.indexes.lock()).retain(|blob, _| referenced.contains(&blob.hash));
        let (mut unreferenced, mut frozen_paths) = (HashSet::new(), Vec::new());
        let mut has_unreadable_model = false;
        for name in file_names {
            let (stem, extension) = name.split_once('.').unwrap_or((name, ""));
            let (path, Ok(hash)) = (self.directory.join(name), stem.parse()) else {
                continue;
            };
            // An unreferenced model keeps its frozen file too, since its log entry may be on its way.
            if extension == TRAINED_EXTENSION {
                match TrainedFile::open(&path).map(|file| locate_file(&file.frozen_path)) {
                    Ok(frozen_path) if frozen_path.exists() => frozen_paths.push(frozen_path),
                    Err(error) if error.kind() == ErrorKind::NotFound => continue,
                    _ => has_unreadable_model = true,
                }
            }
            // It may be an intact trained file.
            has_unreadable_model |= extension == CORRUPT_EXTENSION
                && referenced.contains(&hash)
                && !self.has_blob(hash);
            if [
                "",
                TRAINED_EXTENSION,
                FROZEN_EXTENSION,
                CORRUPT_EXTENSION,
                STEP_EXTENSION,
            ]
            .contains(&extension)
                && !referenced.contains(&hash)
            {
                unreferenced.insert(path);
            }
        }
        // An unreadable model may need any frozen file.
        unreferenced.retain(|path| {
            let is_frozen = path.extension().is_some_and(|it| it == FROZEN_EXTENSION);
            !(frozen_paths.contains(path) || (is_frozen && has_unreadable_model))
        });
        let mut garbage = self.garbage.lock();
        let (expired, candidates): (HashSet<_>, _) =
            (unreferenced.into_iter()).partition(|path| garbage.contains(path));
        *garbage = candidates;
        let results = Vec::from_iter(expired.into_iter().map(fs::remove_file));
        results.into_iter().collect()
    }
}

/// Returns `path` if it exists, and otherwise the path that its file has when it is set aside.
fn locate_file(path: &Path) -> PathBuf {
    match path.try_exists() {
        Ok(false) => path.with_extension(CORRUPT_EXTENSION),
        _ => path.to_owned(),
    }
}

/// Returns whether `error` comes from the contents of a file, and not from the access to it.
fn is_corruption(error: &io::Error) -> bool {
    [ErrorKind::InvalidData, ErrorKind::UnexpectedEof].contains(&error.kind())
}

/// Opens the blob that is at `path`, or else in two files, and returns it with its length.
fn open_blob(path: &Path) -> io::Result<(Box<dyn Read>, u64)> {
    if let Ok(file) = File::open(path) {
        let length = file.metadata()?.len();
        return Ok((Box::new(file), length));
    }
    let (reader, length) =
        TrainedFile::open(&path.with_extension(TRAINED_EXTENSION))?.open_model()?;
    Ok((Box::new(reader), length))
}

/// Returns `blob` if it is intact, for a reader without [`BlobFiles`].
pub(super) fn read_blob(data_directory: &Path, blob: BlobRef) -> Option<Bytes> {
    let path = data_directory
        .join(DIRECTORY_NAME)
        .join(blob.hash.to_string());
    let mut bytes = Vec::new();
    open_blob(&path).ok()?.0.read_to_end(&mut bytes).ok()?;
    (BlobRef::compute(&bytes) == blob).then(|| bytes.into())
}

#[cfg(test)]
mod tests;
