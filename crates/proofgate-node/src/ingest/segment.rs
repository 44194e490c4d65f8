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

use bytes::{Buf, Bytes, BytesMut};
use parking_lot::RwLock;
use proofgate_core::{BankId, Digest, Header, SubmissionId, encoding};
use rustix::fs::{OFlags, fcntl_setfl};

use crate::{failpoint, files::sync_parent};

const FORMAT_VERSION: u8 = 1;
/// A record starts with one length byte, then the versioned header, then zeros.
const PREFIX_BYTES: usize = 256;

/// Direct I/O needs offsets, lengths and addresses that are multiples of the block size.
const BLOCK_BYTES: usize = 4_096;
/// Records of at least this size bypass the page cache, which a round of them would only fill and evict.
const MIN_DIRECT_BYTES: usize = 1 << 20;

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
        if payload_length >= MIN_DIRECT_BYTES {
            // A file system without direct I/O refuses the flag, and keeps using the page cache.
            _ = fcntl_setfl(&file, OFlags::DIRECT);
        }
        // A process that was killed may have left records that were never synced.
        file.sync_data()?;
        sync_parent(path)?;
        let record_length = get_record_length(payload_length) as u64;
        let slot_count = file.metadata()?.len() / record_length;
        let mut slots = BTreeMap::new();
        let mut block = allocate_aligned(BLOCK_BYTES);
        for slot in 0..slot_count {
            file.read_exact_at(&mut block, slot * record_length)?;
            slots.extend(
                decode_prefix(&block[..PREFIX_BYTES]).map(|header| (header.compute_id(), slot)),
            );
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
        let [first, last] = [0, 0xff].map(|byte| SubmissionId {
            bank,
            digest: Digest([byte; 32]),
        });
        self.slots.read().range(first..=last).count()
    }

    pub fn list_ids(&self) -> Vec<SubmissionId> {
        self.slots.read().keys().copied().collect()
    }

    /// Appends `records` with one sync. They become readable once they are durable.
    pub fn append(&self, records: &[(Header, Bytes)]) -> io::Result<()> {
        let first_slot = self
            .next_slot
            .fetch_add(records.len() as u64, Ordering::Relaxed);
        let mut record = allocate_aligned(get_record_length(self.payload_length));
        for ((header, payload), slot) in records.iter().zip(first_slot..) {
            let encoded = encoding::encode_versioned(FORMAT_VERSION, header);
            record[..PREFIX_BYTES].fill(0);
            record[0] = encoded.len() as u8;
            record[1..=encoded.len()].copy_from_slice(&encoded);
            record[PREFIX_BYTES..][..self.payload_length].copy_from_slice(payload);
            failpoint::check_disk_space("body_write")?;
            self.file.write_all_at(&record, self.get_offset(slot))?;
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
        let mut record = allocate_aligned(get_record_length(self.payload_length));
        self.file
            .read_exact_at(&mut record, self.get_offset(slot))?;
        let header =
            decode_prefix(&record[..PREFIX_BYTES]).filter(|header| header.compute_id() == id);
        let payload = record
            .freeze()
            .slice(PREFIX_BYTES..PREFIX_BYTES + self.payload_length);
        Ok(header.map(|header| (header, payload)))
    }

    /// Stops serving a corrupt record. Returns whether it was indexed.
    pub fn discard(&self, id: SubmissionId) -> bool {
        self.slots.write().remove(&id).is_some()
    }

    fn get_offset(&self, slot: u64) -> u64 {
        slot * get_record_length(self.payload_length) as u64
    }
}

fn get_record_length(payload_length: usize) -> usize {
    (PREFIX_BYTES + payload_length).next_multiple_of(BLOCK_BYTES)
}

fn allocate_aligned(length: usize) -> BytesMut {
    let mut buffer = BytesMut::zeroed(length + BLOCK_BYTES);
    buffer.advance(buffer.as_ptr().align_offset(BLOCK_BYTES));
    buffer.truncate(length);
    buffer
}

fn decode_prefix(prefix: &[u8]) -> Option<Header> {
    encoding::decode_versioned(FORMAT_VERSION, prefix.get(1..=usize::from(prefix[0]))?).ok()
}
