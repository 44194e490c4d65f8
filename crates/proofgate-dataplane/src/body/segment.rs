//! One file of equally long records.
//!
//! Records have fixed offsets, so a torn or corrupt one never hides another. The prefix of a record is
//! written last, so an incomplete record is not found after a restart. Records carry no checksum of
//! their own: after a restart, a reader checks the bytes against the header's digests.

use std::{
    collections::BTreeMap,
    fs::File,
    io::{self, IoSlice},
    ops::Range,
    os::unix::fs::{FileExt, OpenOptionsExt},
    path::{Path, PathBuf},
    sync::{
        Arc,
        atomic::{AtomicBool, AtomicU64, Ordering::SeqCst},
    },
};

use bytes::{BufMut, Bytes};
use parking_lot::{Mutex, RwLock};
use proofgate_core::{Header, SubmissionId, encoding};

use super::{
    StoreObserver,
    layout::{Layout, PREFIX_BYTES},
};
use crate::{
    disk::{drop_cached_pages, sync_parent},
    pages::{PAGE_BYTES, PagePool, Pages},
};

const FORMAT_VERSION: u8 = 1;
const MAX_READ_ATTEMPTS: usize = 3;
/// Records of at least this size bypass the page cache, which a round of them would only fill and evict.
#[cfg(target_os = "linux")]
const MIN_DIRECT_BYTES: usize = 1 << 20;

pub(super) struct Segment {
    pub path: PathBuf,
    pub layout: Layout,
    pub pool: Arc<PagePool>,
    file: File,
    /// The slot of each durable record.
    slots: RwLock<BTreeMap<SubmissionId, u64>>,
    /// The records that have left `slots` after a failed check. Only the read may have been wrong.
    discarded_slots: Mutex<BTreeMap<SubmissionId, u64>>,
    next_slot: AtomicU64,
    /// Linux reports a failed writeback to one sync per descriptor, whichever record it concerns. So syncs
    /// are serialized, and a record is durable only if none has failed since before its first write.
    sync_lock: Mutex<()>,
    failed_sync_count: AtomicU64,
    has_erasure_started: AtomicBool,
    is_erased: AtomicBool,
    observer: Arc<dyn StoreObserver>,
}

/// The last write of a record.
pub(super) struct Commit {
    pub header: Header,
    pub slot: u64,
    /// The start of the payload. The record has the remainder already.
    pub payload_start: Bytes,
    /// [`Segment::count_failed_syncs`] before the first write of the record.
    pub failed_sync_count: u64,
}

impl Segment {
    /// Opens or creates the file, and indexes its records.
    pub fn open(
        path: &Path,
        payload_length: usize,
        pool: Arc<PagePool>,
        observer: Arc<dyn StoreObserver>,
    ) -> io::Result<Self> {
        let file = File::options()
            .read(true)
            .write(true)
            .create(true)
            .truncate(false)
            .mode(0o600)
            .open(path)?;
        #[cfg(target_os = "linux")]
        if payload_length >= MIN_DIRECT_BYTES {
            // A file system without direct I/O refuses the flag, and keeps using the page cache.
            _ = rustix::fs::fcntl_setfl(&file, rustix::fs::OFlags::DIRECT);
        }
        drop_cached_pages(&file)?;
        sync_parent(path)?;
        let layout = Layout { payload_length };
        let slot_count = file.metadata()?.len() / layout.get_record_length() as u64;
        let segment = Self {
            path: path.to_owned(),
            layout,
            pool,
            file,
            slots: RwLock::default(),
            discarded_slots: Mutex::default(),
            next_slot: slot_count.into(),
            sync_lock: Mutex::default(),
            failed_sync_count: AtomicU64::default(),
            has_erasure_started: AtomicBool::default(),
            is_erased: AtomicBool::default(),
            observer,
        };
        for slot in 0..slot_count {
            let entry = (segment.read_header(slot)?).map(|header| (header.compute_id(), slot));
            segment.slots.write().extend(entry);
        }
        Ok(segment)
    }

    pub fn find_slot(&self, id: SubmissionId) -> Option<u64> {
        self.slots.read().get(&id).copied()
    }

    pub fn list_slots(&self) -> Vec<(SubmissionId, u64)> {
        self.slots.read().clone().into_iter().collect()
    }

    /// Lists the slot of each record, discarded or not.
    pub fn list_all_slots(&self) -> Vec<(SubmissionId, u64)> {
        let mut slots = self.discarded_slots.lock().clone();
        slots.extend(self.list_slots());
        slots.into_iter().collect()
    }

    /// Stops serving a corrupt record. Returns whether it was indexed. After [`Self::erase_payloads`], every record
    /// fails its checksums although its proof is intact, so none is discarded.
    pub fn discard(&self, id: SubmissionId) -> bool {
        !self.has_erasure_started.load(SeqCst) && self.remove_from_index(id)
    }

    fn remove_from_index(&self, id: SubmissionId) -> bool {
        let entry = self.slots.write().remove_entry(&id);
        self.discarded_slots.lock().extend(entry);
        entry.is_some()
    }

    pub fn find_discarded_slot(&self, id: SubmissionId) -> Option<u64> {
        self.discarded_slots.lock().get(&id).copied()
    }

    /// Stops serving the records for whose slots `is_intact` is false, and returns their number.
    pub fn retain_records(&self, is_intact: impl Fn(u64) -> bool) -> usize {
        let mut corrupt = self.list_slots();
        corrupt.retain(|&(_, slot)| !is_intact(slot));
        (self.slots.write()).retain(|&id, &mut slot| !corrupt.contains(&(id, slot)));
        self.discarded_slots.lock().extend(corrupt.iter().copied());
        corrupt.len()
    }

    pub fn allocate_slot(&self) -> u64 {
        self.next_slot.fetch_add(1, SeqCst)
    }

    /// Runs `append`, and frees the slots that it has allocated if it fails. No other write may be in progress.
    pub fn append_or_truncate(&self, append: impl FnOnce() -> io::Result<()>) -> io::Result<()> {
        let slot_count = self.next_slot.load(SeqCst);
        append().inspect_err(|_| {
            self.next_slot.store(slot_count, SeqCst);
            _ = self.file.set_len(self.get_position(slot_count, 0));
        })
    }

    /// Frees every payload from `offset` on, which needs no free space. A later call does nothing.
    pub fn erase_payloads(&self, offset: usize) -> io::Result<()> {
        self.has_erasure_started.store(true, SeqCst);
        #[cfg(target_os = "linux")]
        if !self.is_erased.load(SeqCst) {
            use rustix::fs::{FallocateFlags, fallocate};
            let start = PREFIX_BYTES + offset;
            let length = (self.layout.get_record_length() - start) as u64;
            let flags = FallocateFlags::PUNCH_HOLE | FallocateFlags::KEEP_SIZE;
            for slot in 0..self.next_slot.load(SeqCst) {
                fallocate(&self.file, flags, self.get_position(slot, start), length)?;
            }
        }
        self.is_erased.store(true, SeqCst);
        Ok(())
    }

    pub fn count_failed_syncs(&self) -> u64 {
        self.failed_sync_count.load(SeqCst)
    }

    /// Writes `parts`, each of which is whole aligned pages, from `offset` of the record in `slot` on.
    pub fn write_pages<'a>(
        &self,
        slot: u64,
        offset: usize,
        parts: impl IntoIterator<Item = &'a [u8]>,
    ) -> io::Result<()> {
        self.observer.inject_fault("body_write")?;
        let mut slices = Vec::from_iter(parts.into_iter().map(IoSlice::new));
        let (mut unwritten, mut position) = (&mut slices[..], self.get_position(slot, offset));
        while !unwritten.is_empty() {
            let write = || rustix::io::pwritev(&self.file, unwritten, position);
            let byte_count = rustix::io::retry_on_intr(write)?;
            if byte_count == 0 {
                return Err(io::ErrorKind::WriteZero.into());
            }
            IoSlice::advance_slices(&mut unwritten, byte_count);
            position += byte_count as u64;
        }
        Ok(())
    }

    /// Allocates the record in `slot`, because direct writes into a hole lock the whole file.
    /// The writes report any lack of space themselves.
    pub fn preallocate_slot(&self, slot: u64) {
        let (start, length) = (self.get_position(slot, 0), self.layout.get_record_length());
        let flags = rustix::fs::FallocateFlags::empty();
        _ = rustix::fs::fallocate(&self.file, flags, start, length as u64);
    }

    /// Completes the records of `commits` with one sync, and returns whether each is durable and readable.
    pub fn commit_records(&self, commits: &[Commit]) -> io::Result<Vec<bool>> {
        for commit in commits {
            self.write_pages(commit.slot, 0, [&*encode_start(&self.pool, commit)])?;
        }
        let failed_sync_count = self.sync_file()?;
        let index_if_durable = |commit: &Commit| {
            let is_durable = commit.failed_sync_count == failed_sync_count;
            let entry = is_durable.then(|| (commit.header.compute_id(), commit.slot));
            self.slots.write().extend(entry);
            is_durable
        };
        Ok(commits.iter().map(index_if_durable).collect())
    }

    /// Syncs the file, and returns the number of syncs that failed before.
    fn sync_file(&self) -> io::Result<u64> {
        let _turn = self.sync_lock.lock();
        (self.observer.inject_fault("body_sync"))
            .and_then(|()| self.file.sync_data())
            .inspect_err(|_| _ = self.failed_sync_count.fetch_add(1, SeqCst))?;
        Ok(self.count_failed_syncs())
    }

    /// Repeats a checked `read` that fails, since the disk or the cached pages may be wrong only once.
    pub fn repeat_read<T>(&self, read: impl Fn() -> io::Result<T>) -> io::Result<T> {
        (1..MAX_READ_ATTEMPTS).fold(read(), |result, _| {
            result.or_else(|_| {
                // This starts no sync, which would hide a failed writeback from the next commit.
                #[cfg(target_os = "linux")]
                rustix::fs::fadvise(&self.file, 0, None, rustix::fs::Advice::DontNeed)?;
                read()
            })
        })
    }

    /// Returns the header in `slot`, if its prefix is intact.
    pub fn read_header(&self, slot: u64) -> io::Result<Option<Header>> {
        Ok(decode_prefix(&self.read_record(slot, 0..PREFIX_BYTES)?))
    }

    /// Returns `range` of the payload in `slot`, unchecked.
    pub fn read_payload(&self, slot: u64, range: Range<usize>) -> io::Result<Bytes> {
        self.read_record(slot, PREFIX_BYTES + range.start..PREFIX_BYTES + range.end)
    }

    fn read_record(&self, slot: u64, range: Range<usize>) -> io::Result<Bytes> {
        self.observer.inject_fault("body_read_error")?;
        let start = range.start - range.start % PAGE_BYTES;
        let mut pages = self.pool.take_pages(range.end - start);
        self.file
            .read_exact_at(&mut pages, self.get_position(slot, start))?;
        Ok(Bytes::from_owner(pages).slice(range.start - start..range.end - start))
    }

    fn get_position(&self, slot: u64, offset: usize) -> u64 {
        slot * self.layout.get_record_length() as u64 + offset as u64
    }
}

pub(super) fn decode_prefix(prefix: &[u8]) -> Option<Header> {
    encoding::decode_versioned(FORMAT_VERSION, &prefix[1..=usize::from(prefix[0])]).ok()
}

/// Returns the first pages of the record of `commit`.
fn encode_start(pool: &PagePool, commit: &Commit) -> Pages {
    let header = encoding::encode_versioned(FORMAT_VERSION, &commit.header);
    let mut pages = pool.take_pages(PREFIX_BYTES + commit.payload_start.len());
    let mut unwritten = &mut pages[..];
    unwritten.put_u8(header.len() as u8);
    unwritten.put_slice(&header);
    unwritten.put_bytes(0, PREFIX_BYTES - 1 - header.len());
    unwritten.put_slice(&commit.payload_start);
    unwritten.fill(0);
    pages
}
