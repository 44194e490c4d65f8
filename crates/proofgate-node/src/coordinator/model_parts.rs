//! Stores a model as two files, so that all of its versions share their frozen tensors.
//!
//! `BLAKE3.frozen` holds the frozen tensors. `SHA256.trained` holds a [`Manifest`] and all other bytes.
//! A [long list of participants](super::participant_file) has the same two files.

use std::{
    collections::VecDeque,
    fs::File,
    io::{self, BufRead, BufReader, Read, Seek},
    ops::Range,
    os::unix::fs::FileExt,
    path::{Path, PathBuf},
};

use proofgate_core::Digest;
use proofgate_model::Model;
use serde::{Deserialize, Serialize};

use crate::files::write_durably;

pub(super) const TRAINED_EXTENSION: &str = "trained";
pub(super) const FROZEN_EXTENSION: &str = "frozen";
/// A model with fewer frozen bytes is one file.
pub(super) const MIN_FROZEN_BYTES: usize = 1 << 20;
const COMPARISON_BUFFER_BYTES: usize = 1 << 18;

#[derive(Serialize, Deserialize)]
pub(super) enum Manifest {
    Version1 {
        frozen_hash: [u8; 32],
        /// The lengths of the model's consecutive ranges. Those at odd indices are frozen.
        range_lengths: Vec<u64>,
    },
    /// The blob is the bytes after the manifest, followed by `frozen_ranges` of the frozen file.
    Permuted {
        frozen_hash: [u8; 32],
        prefix_length: u64,
        frozen_ranges: Vec<Range<u64>>,
    },
}

/// The bytes of a model, divided between its two files.
pub(super) struct ModelParts<'a> {
    /// Those at odd indices are frozen.
    ranges: Vec<&'a [u8]>,
    frozen_hash: Digest,
}

impl<'a> ModelParts<'a> {
    /// Returns `None` unless `bytes` are a model with at least `MIN_FROZEN_BYTES` frozen bytes.
    pub fn split_model(bytes: &'a [u8]) -> Option<Self> {
        if bytes.len() < MIN_FROZEN_BYTES {
            return None;
        }
        let (mut ranges, mut start, mut hasher) = (Vec::new(), 0, blake3::Hasher::new());
        for frozen in Model::list_excluded_ranges(bytes).ok()? {
            ranges.extend([&bytes[start..frozen.start], &bytes[frozen.clone()]]);
            start = frozen.end;
            hasher.update(&bytes[frozen]);
        }
        ranges.push(&bytes[start..]);
        (hasher.count() >= MIN_FROZEN_BYTES as u64).then(|| Self {
            ranges,
            frozen_hash: Digest(hasher.finalize().into()),
        })
    }

    pub fn get_frozen_path(&self, trained_path: &Path) -> PathBuf {
        get_frozen_path(trained_path, self.frozen_hash)
    }

    /// Makes both files durable. The frozen one is written only if it is missing or differs.
    pub fn write_files(&self, trained_path: &Path) -> io::Result<()> {
        let frozen_path = self.get_frozen_path(trained_path);
        let frozen_ranges = Vec::from_iter(self.ranges.iter().copied().skip(1).step_by(2));
        if !has_contents(&frozen_path, &frozen_ranges).unwrap_or(false) {
            write_durably(&frozen_path, &frozen_ranges)?;
        }
        let manifest = Manifest::Version1 {
            frozen_hash: self.frozen_hash.0,
            range_lengths: self.ranges.iter().map(|it| it.len() as u64).collect(),
        };
        let manifest = postcard::to_stdvec(&manifest).map_err(io::Error::other)?;
        let mut parts = vec![&manifest[..]];
        parts.extend(self.ranges.iter().step_by(2));
        write_durably(trained_path, &parts)
    }
}

/// An open `.trained` file.
pub(super) struct TrainedFile {
    file: File,
    manifest_length: u64,
    ranges: VecDeque<FileRange>,
    pub frozen_hash: Digest,
    pub frozen_path: PathBuf,
}

/// 0 for the trained file or 1 for the frozen one, and some of its bytes.
type FileRange = (usize, Range<u64>);

impl TrainedFile {
    /// Fails with `InvalidData` if the manifest cannot be decoded.
    pub fn open(path: &Path) -> io::Result<Self> {
        let mut reader = BufReader::new(File::open(path)?);
        // The decoder would report an error of the disk as one of the format.
        reader.fill_buf()?;
        let (manifest, _) = postcard::from_io((&mut reader, &mut []))
            .map_err(|error| io::Error::new(io::ErrorKind::InvalidData, error))?;
        let manifest_length = reader.stream_position()?;
        let mut offsets = [manifest_length, 0];
        let mut take_range = |(length, file_index): (u64, usize)| {
            let start = offsets[file_index];
            offsets[file_index] = start.saturating_add(length);
            (file_index, start..offsets[file_index])
        };
        let (frozen_hash, ranges) = match manifest {
            Manifest::Version1 {
                frozen_hash,
                range_lengths,
            } => {
                let lengths = range_lengths.into_iter().zip((0..2).cycle());
                (frozen_hash, lengths.map(take_range).collect())
            }
            Manifest::Permuted {
                frozen_hash,
                prefix_length,
                frozen_ranges,
            } => {
                let prefix = [take_range((prefix_length, 0))].into_iter();
                let ranges = frozen_ranges.into_iter().map(|range| (1, range));
                (frozen_hash, prefix.chain(ranges).collect())
            }
        };
        Ok(Self {
            file: reader.into_inner(),
            manifest_length,
            ranges,
            frozen_hash: Digest(frozen_hash),
            frozen_path: get_frozen_path(path, Digest(frozen_hash)),
        })
    }

    /// Returns whether the frozen file has the hash that the manifest states.
    pub fn verify_frozen_file(&self) -> io::Result<bool> {
        verify_frozen_file(&self.frozen_path, self.frozen_hash)
    }

    /// Returns the whole blob, and its length according to the two files.
    pub fn open_model(self) -> io::Result<(ModelReader, u64)> {
        let frozen = File::open(&self.frozen_path)?;
        let end = self.file.metadata()?.len();
        let length = end.saturating_sub(self.manifest_length) + frozen.metadata()?.len();
        let reader = ModelReader {
            files: [self.file, frozen],
            ranges: self.ranges,
        };
        Ok((reader, length))
    }
}

/// Reads each range of a blob from its file.
pub(super) struct ModelReader {
    files: [File; 2],
    /// The bytes that remain.
    ranges: VecDeque<FileRange>,
}

impl ModelReader {
    /// Advances by `byte_count` bytes without reading them.
    pub fn skip_bytes(&mut self, mut byte_count: u64) {
        while let Some((_, range)) = self.ranges.front_mut() {
            let length = range.end.saturating_sub(range.start);
            if byte_count < length {
                range.start += byte_count;
                return;
            }
            byte_count -= length;
            self.ranges.pop_front();
        }
    }
}

impl Read for ModelReader {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        self.skip_bytes(0);
        let Some((file_index, range)) = self.ranges.front_mut() else {
            return Ok(0);
        };
        let length = buffer.len().min((range.end - range.start) as usize);
        // The kernel refuses an offset beyond `i64::MAX`, which only a corrupt manifest has.
        let offset = range.start.min(i64::MAX as u64 / 2);
        let byte_count = self.files[*file_index].read_at(&mut buffer[..length], offset)?;
        range.start += byte_count as u64;
        Ok(byte_count)
    }
}

/// Returns whether the file at `path` is the frozen one with `hash`.
pub(super) fn verify_frozen_file(path: &Path, hash: Digest) -> io::Result<bool> {
    let mut hasher = blake3::Hasher::new();
    hasher.update_reader(File::open(path)?)?;
    Ok(hasher.finalize() == hash.0)
}

pub(super) fn get_frozen_path(trained_path: &Path, frozen_hash: Digest) -> PathBuf {
    trained_path.with_file_name(format!("{frozen_hash}.{FROZEN_EXTENSION}"))
}

/// Returns whether the file at `path` is the concatenation of `ranges`.
fn has_contents(path: &Path, ranges: &[&[u8]]) -> io::Result<bool> {
    let (mut file, mut buffer) = (File::open(path)?, vec![0; COMPARISON_BUFFER_BYTES]);
    for expected in (ranges.iter()).flat_map(|range| range.chunks(COMPARISON_BUFFER_BYTES)) {
        let actual = &mut buffer[..expected.len()];
        file.read_exact(actual)?;
        if actual != expected {
            return Ok(false);
        }
    }
    Ok(file.read(&mut buffer)? == 0)
}
