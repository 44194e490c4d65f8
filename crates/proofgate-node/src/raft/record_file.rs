//! An append-only file of checksummed records, each synced before the next is written.
//!
//! Reading stops at the first record that is torn or corrupt. The caller's write counter tells
//! whether that record had been acknowledged.

use std::{
    fs::{self, File},
    io,
    os::unix::fs::{FileExt, MetadataExt},
    path::{Path, PathBuf},
    sync::atomic::Ordering::Relaxed,
};

use bytes::Bytes;
use proofgate_core::Digest;

use super::write_counter::verify_checksum;
use crate::files::{SYNCED_LOG_BYTES, is_disk_full, retry_while_full, write_durably};

/// The file grows by this many pages of zeros at a time, so that most syncs write no file metadata.
/// Each page has its own write: after one large write, Linux caches and dirties them as one folio.
const PREALLOCATED_PAGE_COUNT: usize = 64;
const PAGE_BYTES: usize = 4_096;

pub(super) struct RecordFile {
    path: PathBuf,
    file: File,
    end_offset: u64,
    file_length: u64,
}

impl RecordFile {
    /// Creates or replaces the file atomically, with `payloads` as its records.
    pub fn create(path: &Path, payloads: &[impl AsRef<[u8]>]) -> io::Result<Self> {
        let bytes = encode_records(payloads);
        write_durably(path, &[&bytes])?;
        Self::open_at(path, bytes.len())
    }

    /// Opens the file whose intact records are `payloads`, and makes them durable.
    ///
    /// After a failed sync, Linux keeps the unwritten pages in its cache and marks them clean: a later
    /// process reads them, and its own sync succeeds without writing them. So they are written again:
    /// to a copy, which a power loss cannot tear, or in place if the disk has no space for one.
    pub fn reopen(path: &Path, payloads: &[impl AsRef<[u8]>]) -> io::Result<Self> {
        match Self::create(path, payloads) {
            Err(error) if is_disk_full(&error) => Self::rewrite(path, payloads),
            result => result,
        }
    }

    fn rewrite(path: &Path, payloads: &[impl AsRef<[u8]>]) -> io::Result<Self> {
        let mut bytes = encode_records(payloads);
        let reopened = Self::open_at(path, bytes.len())?;
        bytes.resize(reopened.file_length as usize, 0);
        reopened.file.write_all_at(&bytes, 0)?;
        reopened.file.sync_data()?;
        Ok(reopened)
    }

    fn open_at(path: &Path, end_offset: usize) -> io::Result<Self> {
        let file = File::options().write(true).open(path)?;
        Ok(Self {
            path: path.to_owned(),
            end_offset: end_offset as u64,
            file_length: file.metadata()?.len(),
            file,
        })
    }

    /// Returns the payloads of the intact records. They are not known to be durable.
    pub fn read_payloads(path: &Path) -> io::Result<Vec<Bytes>> {
        let bytes = Bytes::from(fs::read(path)?);
        let (mut payloads, mut unread) = (Vec::new(), &bytes[..]);
        while let Some((payload, rest)) = split_record(unread) {
            payloads.push(bytes.slice_ref(payload));
            unread = rest;
        }
        Ok(payloads)
    }

    /// Replaces every record with `payload`, atomically and durably.
    pub fn replace(&mut self, payload: &[u8]) -> io::Result<()> {
        *self = retry_while_full(|| Self::create(&self.path, &[payload]))?;
        Ok(())
    }

    /// Appends `payload` durably.
    pub fn append(&mut self, payload: &[u8]) -> io::Result<()> {
        let record = encode_record(payload);
        retry_while_full(|| self.file.write_all_at(&record, self.end_offset))?;
        self.end_offset += record.len() as u64;
        if self.end_offset > self.file_length {
            self.file_length = self.end_offset;
            for _ in 0..PREALLOCATED_PAGE_COUNT {
                match self.file.write_all_at(&[0; PAGE_BYTES], self.file_length) {
                    Err(error) if is_disk_full(&error) => break,
                    result => result?,
                }
                self.file_length += PAGE_BYTES as u64;
            }
        }
        self.file.sync_data()?;
        SYNCED_LOG_BYTES.fetch_add(record.len() as u64, Relaxed);
        // A deleted file still takes writes and syncs. Some file systems report no links for any file.
        if self.file.metadata()?.nlink() == 0 && !self.path.try_exists()? {
            let message = format!("{} was deleted while in use", self.path.display());
            return Err(io::Error::other(message));
        }
        Ok(())
    }
}

/// Returns the payload of each record in `bytes`, and whether it is intact. Reading continues after any damage.
pub(super) fn scan_records(bytes: &[u8]) -> Vec<(&[u8], bool)> {
    const HEADER_BYTES: usize = size_of::<u64>() + size_of::<Digest>();
    let (mut payloads, mut unread) = (Vec::new(), bytes);
    while unread.iter().any(|&byte| byte != 0) {
        if let Some((payload, rest)) = split_record(unread) {
            payloads.push((payload, true));
            unread = rest;
            continue;
        }
        let next_offset =
            (1..unread.len()).find(|&offset| split_record(&unread[offset..]).is_some());
        let (damaged, rest) = unread.split_at(next_offset.unwrap_or(unread.len()));
        // Zeros follow the last record, so only its stated length tells where it ends.
        let stated_end = (damaged.first_chunk().filter(|_| rest.is_empty()))
            .map(|length| (u64::from_le_bytes(*length) as usize).saturating_add(size_of::<u64>()));
        let payload = damaged.get(HEADER_BYTES..stated_end.unwrap_or(damaged.len()));
        payloads.push((payload.unwrap_or_default(), false));
        unread = rest;
    }
    payloads
}

fn encode_records(payloads: &[impl AsRef<[u8]>]) -> Vec<u8> {
    let records = payloads.iter().map(|it| encode_record(it.as_ref()));
    Vec::from_iter(records).concat()
}

/// A record is the length of its other two parts, the checksum of the payload, and the payload.
fn encode_record(payload: &[u8]) -> Vec<u8> {
    let checksum = Digest::compute(payload).0;
    let length = (checksum.len() + payload.len()) as u64;
    [&length.to_le_bytes()[..], &checksum, payload].concat()
}

fn split_record(bytes: &[u8]) -> Option<(&[u8], &[u8])> {
    let (length, rest) = bytes.split_first_chunk()?;
    let (record, rest) = rest.split_at_checked(u64::from_le_bytes(*length).try_into().ok()?)?;
    Some((verify_checksum(record).ok()?, rest))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn damage_at_any_offset_ends_the_file_before_that_record() {
        let directory = tempfile::tempdir().unwrap();
        let path = directory.path().join("log");
        let payloads: [&[u8]; 3] = [b"first", b"second", b"third"];
        let mut file = RecordFile::create(&path, &payloads[..1]).unwrap();
        let mut end_offsets = vec![file.end_offset];
        for payload in &payloads[1..] {
            file.append(payload).unwrap();
            end_offsets.push(file.end_offset);
        }
        assert_eq!(RecordFile::read_payloads(&path).unwrap(), payloads);
        let intact = fs::read(&path).unwrap()[..file.end_offset as usize + 64].to_vec();
        for offset in 0..file.end_offset as usize {
            let mut flipped = intact.clone();
            flipped[offset] ^= 0x80;
            let intact_count = end_offsets.partition_point(|&end| end <= offset as u64);
            for damaged in [&flipped, &intact[..offset]] {
                fs::write(&path, damaged).unwrap();
                let found = RecordFile::read_payloads(&path).unwrap();
                assert_eq!(found, payloads[..intact_count], "offset {offset}");
            }
            let scanned = scan_records(&flipped);
            assert_eq!(scanned.len(), payloads.len(), "offset {offset}");
            for (index, (payload, is_intact)) in scanned.into_iter().enumerate() {
                assert_eq!(is_intact, index != intact_count, "offset {offset}");
                assert!(!is_intact || payload == payloads[index], "offset {offset}");
            }
        }
    }

    #[test]
    fn records_after_a_damaged_one_do_not_reappear() {
        check_reopening(RecordFile::reopen);
        check_reopening(RecordFile::rewrite);
    }

    fn check_reopening(reopen: fn(&Path, &[Bytes]) -> io::Result<RecordFile>) {
        let directory = tempfile::tempdir().unwrap();
        let path = directory.path().join("log");
        let mut file = RecordFile::create(&path, &[b"first"]).unwrap();
        file.append(b"stale").unwrap();
        file.file.write_all_at(b"?", file.end_offset - 1).unwrap();
        file.append(b"later").unwrap();
        let payloads = RecordFile::read_payloads(&path).unwrap();
        let mut file = reopen(&path, &payloads).unwrap();
        file.append(b"fresh").unwrap();
        let found = RecordFile::read_payloads(&path).unwrap();
        assert_eq!(found, [&b"first"[..], b"fresh"]);
    }
}
