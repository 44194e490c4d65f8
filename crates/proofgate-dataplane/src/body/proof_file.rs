//! One file of equally long records, each of which begins with a commitment and a proof.
//!
//! A record is a prefix that holds the header, then the payload, then zeros up to a whole page. Records have fixed
//! offsets, so a torn or corrupt one never hides another. They carry no checksum of their own: a reader checks the bytes
//! against the header's digests. Release 0.4 also wrote such files with whole bodies as their payloads.

use std::{
    collections::BTreeMap,
    fs::File,
    io,
    os::unix::fs::{FileExt, OpenOptionsExt},
    path::{Path, PathBuf},
    sync::Arc,
};

use bytes::Bytes;
use parking_lot::{Mutex, RwLock};
use proofgate_core::{Header, SubmissionId, encoding};

use super::resources::StoreObserver;
use crate::{
    disk::{drop_cached_pages, sync_parent},
    pages::PAGE_BYTES,
};

const FORMAT_VERSION: u8 = 1;
/// The prefix is one length byte, then the versioned header, then zeros.
const PREFIX_BYTES: usize = 256;

/// The name of a file: `<round>-<proof length>-<payload length>.<kind>`.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct FileName {
    pub round: u64,
    pub proof_length: usize,
    pub payload_length: usize,
}

/// A header, and the position of its payload.
pub(super) type RecordStart = (Header, u64);

pub(super) struct ProofFile {
    pub name: FileName,
    pub path: Arc<Path>,
    file: File,
    /// The durable records. A later one replaces an earlier one of the same submission.
    records: RwLock<BTreeMap<SubmissionId, RecordStart>>,
    /// The records that have left `records` after a failed check. Only the read may have been wrong.
    discarded: Mutex<BTreeMap<SubmissionId, RecordStart>>,
}

impl FileName {
    pub fn parse(file_name: &str) -> Option<Self> {
        let mut fields = file_name.split_once('.')?.0.split('-');
        Some(Self {
            round: fields.next()?.parse().ok()?,
            proof_length: fields.next()?.parse().ok()?,
            payload_length: fields.next()?.parse().ok()?,
        })
    }

    pub fn to_path(self, directory: &Path) -> PathBuf {
        let kind = if self.has_masked_updates() {
            "bodies"
        } else {
            "proofs"
        };
        directory.join(format!(
            "{}-{}-{}.{kind}",
            self.round, self.proof_length, self.payload_length
        ))
    }

    pub fn has_masked_updates(self) -> bool {
        self.payload_length > self.proof_length
    }

    pub fn get_record_length(self) -> usize {
        (PREFIX_BYTES + self.payload_length).next_multiple_of(PAGE_BYTES)
    }

    /// Lists the records of `file` whose prefixes are intact, and an error for each that cannot be read.
    pub fn list_records(
        self,
        file: &File,
    ) -> io::Result<impl Iterator<Item = io::Result<RecordStart>>> {
        let record_length = self.get_record_length() as u64;
        let read_start = move |index| {
            let (mut prefix, position) = ([0; PREFIX_BYTES], index * record_length);
            file.read_exact_at(&mut prefix, position)?;
            let header =
                encoding::decode_versioned(FORMAT_VERSION, &prefix[1..=usize::from(prefix[0])]);
            Ok((header.ok()).map(|header| (header, position + PREFIX_BYTES as u64)))
        };
        Ok((0..file.metadata()?.len() / record_length)
            .filter_map(move |index| read_start(index).transpose()))
    }
}

impl ProofFile {
    /// Opens or creates the file `name` in `directory`, and indexes its records.
    pub fn open(directory: &Path, name: FileName) -> io::Result<Self> {
        let path = name.to_path(directory);
        let mut options = File::options();
        let file = (options.read(true).write(true).create(true).mode(0o600)).open(&path)?;
        drop_cached_pages(&file)?;
        sync_parent(&path)?;
        let mut records = BTreeMap::new();
        for record in name.list_records(&file)? {
            records.extend([record.map(|record| (record.0.compute_id(), record))?]);
        }
        Ok(Self {
            name,
            path: path.into(),
            file,
            records: RwLock::new(records),
            discarded: Mutex::default(),
        })
    }

    pub fn find_record(&self, id: SubmissionId) -> Option<RecordStart> {
        self.records.read().get(&id).cloned()
    }

    /// Returns the commitment and the proof of `id`, unchecked.
    pub fn read_proof(&self, id: SubmissionId) -> Option<io::Result<Bytes>> {
        Some(self.read_proof_at(self.find_record(id)?.1))
    }

    /// Does the same as [`Self::read_proof`] for a discarded record.
    pub fn read_discarded_proof(&self, id: SubmissionId) -> Option<io::Result<Bytes>> {
        let position = self.discarded.lock().get(&id)?.1;
        Some(self.read_proof_at(position))
    }

    /// Stops serving the records whose proofs cannot be read or are not `is_intact`, and returns their number.
    pub fn discard_corrupt_records(&self, is_intact: impl Fn(&Header, &[u8]) -> bool) -> usize {
        let mut corrupt = self.records.read().clone();
        corrupt.retain(|_, (header, position)| {
            !(self.read_proof_at(*position)).is_ok_and(|proof| is_intact(header, &proof))
        });
        (self.records.write()).retain(|id, record| corrupt.get(id) != Some(record));
        let corrupt_count = corrupt.len();
        self.discarded.lock().extend(corrupt);
        corrupt_count
    }

    /// Makes `proofs` durable with one sync, or else removes them again. No other call may be in progress, since Linux
    /// reports a failed writeback only once.
    pub fn append_proofs(
        &self,
        proofs: &[&(Header, Bytes)],
        observer: &dyn StoreObserver,
    ) -> io::Result<()> {
        let (record_length, mut bytes) = (self.name.get_record_length(), Vec::new());
        let start = self.file.metadata()?.len() / record_length as u64 * record_length as u64;
        let mut records = Vec::new();
        for (header, proof) in proofs {
            let (offset, prefix) = (
                bytes.len(),
                encoding::encode_versioned(FORMAT_VERSION, header),
            );
            bytes.push(prefix.len() as u8);
            bytes.extend(prefix);
            bytes.resize(offset + PREFIX_BYTES, 0);
            records.push((
                header.compute_id(),
                (header.clone(), start + bytes.len() as u64),
            ));
            bytes.extend_from_slice(proof);
            bytes.resize(offset + record_length, 0);
        }
        (observer.inject_fault("proof_write"))
            .and_then(|()| self.file.write_all_at(&bytes, start))
            .and_then(|()| observer.inject_fault("proof_sync"))
            .and_then(|()| self.file.sync_data())
            .inspect_err(|_| _ = self.file.set_len(start))?;
        self.records.write().extend(records);
        Ok(())
    }

    /// Frees what follows the proof in each record.
    #[cfg(target_os = "linux")]
    pub fn erase_masked_updates(&self) -> io::Result<()> {
        use rustix::fs::{FallocateFlags, fallocate};
        let (start, end) = (
            PREFIX_BYTES + self.name.proof_length,
            self.name.get_record_length(),
        );
        let flags = FallocateFlags::PUNCH_HOLE | FallocateFlags::KEEP_SIZE;
        for position in (0..self.file.metadata()?.len()).step_by(end) {
            fallocate(
                &self.file,
                flags,
                position + start as u64,
                (end - start) as u64,
            )?;
        }
        Ok(())
    }

    fn read_proof_at(&self, position: u64) -> io::Result<Bytes> {
        let mut proof = vec![0; self.name.proof_length];
        self.file.read_exact_at(&mut proof, position)?;
        Ok(proof.into())
    }
}
