//! One file of equally long records, each a header and the bytes that the header names.
//!
//! Records have fixed offsets, so a torn or corrupt one never hides another. They carry no
//! checksum of their own: a reader checks the bytes against the header's digests.

use std::{
    collections::BTreeMap,
    fs::File,
    io,
    os::unix::fs::{FileExt, OpenOptionsExt},
    path::{Path, PathBuf},
    sync::atomic::{AtomicU64, Ordering},
};

use bytes::Bytes;
use parking_lot::RwLock;
use proofgate_core::{BankId, Digest, Header, SubmissionId, encoding};

use crate::{failpoint, files::sync_parent};

const FORMAT_VERSION: u8 = 1;
/// A record starts with one length byte, then the versioned header, then zeros.
const PREFIX_BYTES: usize = 256;

pub(super) struct Segment {
    pub path: PathBuf,
    file: File,
    payload_length: usize,
    slots: RwLock<BTreeMap<SubmissionId, u64>>,
    next_slot: AtomicU64,
}

impl Segment {
    /// Opens or creates the file, and indexes its records.
    pub fn open(path: &Path, payload_length: usize) -> io::Result<Self> {
        let file = File::options()
            .read(true)
            .write(true)
            .create(true)
            .truncate(false)
            .mode(0o600)
            .open(path)?;
        // A process that was killed may have left records that were never synced.
        file.sync_data()?;
        sync_parent(path)?;
        let record_length = (PREFIX_BYTES + payload_length) as u64;
        let slot_count = file.metadata()?.len() / record_length;
        let mut slots = BTreeMap::new();
        for slot in 0..slot_count {
            let mut prefix = [0; PREFIX_BYTES];
            file.read_exact_at(&mut prefix, slot * record_length)?;
            slots.extend(decode_prefix(&prefix).map(|header| (header.compute_id(), slot)));
        }
        Ok(Self {
            path: path.to_owned(),
            file,
            payload_length,
            slots: RwLock::new(slots),
            next_slot: slot_count.into(),
        })
    }

    pub fn contains(&self, id: SubmissionId) -> bool {
        self.slots.read().contains_key(&id)
    }

    pub fn count_records(&self, bank: BankId) -> usize {
        let ids = SubmissionId {
            bank,
            digest: Digest([0; 32]),
        }..=SubmissionId {
            bank,
            digest: Digest([0xff; 32]),
        };
        self.slots.read().range(ids).count()
    }

    pub fn list_ids(&self) -> Vec<SubmissionId> {
        self.slots.read().keys().copied().collect()
    }

    /// Appends `records` with one sync. They become readable once they are durable.
    pub fn append(&self, records: &[(Header, Bytes)]) -> io::Result<()> {
        let first_slot = self
            .next_slot
            .fetch_add(records.len() as u64, Ordering::Relaxed);
        for ((header, payload), slot) in records.iter().zip(first_slot..) {
            assert_eq!(
                payload.len(),
                self.payload_length,
                "callers check the length of a payload"
            );
            let encoded = encoding::encode_versioned(FORMAT_VERSION, header);
            let mut prefix = [0; PREFIX_BYTES];
            prefix[0] = encoded.len() as u8;
            prefix[1..=encoded.len()].copy_from_slice(&encoded);
            self.file.write_all_at(&prefix, self.get_offset(slot))?;
            failpoint::check_disk_space("body_write")?;
            self.file
                .write_all_at(payload, self.get_offset(slot) + PREFIX_BYTES as u64)?;
        }
        self.file.sync_data()?;
        let ids: Vec<_> = records
            .iter()
            .map(|(header, _)| header.compute_id())
            .collect();
        self.slots.write().extend(ids.into_iter().zip(first_slot..));
        Ok(())
    }

    /// Returns the header and the unchecked payload of the record, if it exists and its header is intact.
    pub fn read(&self, id: SubmissionId) -> io::Result<Option<(Header, Bytes)>> {
        let Some(slot) = self.slots.read().get(&id).copied() else {
            return Ok(None);
        };
        let mut record = vec![0; PREFIX_BYTES + self.payload_length];
        self.file
            .read_exact_at(&mut record, self.get_offset(slot))?;
        let header =
            decode_prefix(&record[..PREFIX_BYTES]).filter(|header| header.compute_id() == id);
        Ok(header.map(|header| (header, Bytes::from(record).slice(PREFIX_BYTES..))))
    }

    /// Stops serving a corrupt record. Returns whether it was indexed.
    pub fn discard(&self, id: SubmissionId) -> bool {
        self.slots.write().remove(&id).is_some()
    }

    fn get_offset(&self, slot: u64) -> u64 {
        slot * (PREFIX_BYTES + self.payload_length) as u64
    }
}

fn decode_prefix(prefix: &[u8]) -> Option<Header> {
    encoding::decode_versioned(FORMAT_VERSION, prefix.get(1..=usize::from(prefix[0]))?).ok()
}
