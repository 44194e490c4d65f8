//! The format of `order-record`: one sector with a header, and then one appended entry per change of the record.
//!
//! The header has the length and the hash of the entries, and is written after they are durable. So a crash leaves the
//! old or the new record, and damage to an entry never passes for an earlier record, which would lack confirmed orders.

use std::{
    fs::File,
    io,
    os::unix::fs::FileExt,
    path::{Path, PathBuf},
    sync::Arc,
};

use proofgate_core::{
    Digest, Signed,
    encoding::{self, DecodeError},
    signer::{OrderRecord, OrderRequirements},
    state::Order,
};

use crate::{
    files::{is_disk_full, sync_parent, write_durably},
    raft::verify_checksum,
};

const FORMAT_VERSION: u8 = 2;
/// A disk writes this many aligned bytes atomically.
const HEADER_BYTES: usize = 512;
/// The file is written again once replaced requirements take this much, and a quarter of it.
const MAX_OBSOLETE_BYTES: usize = 1 << 20;

/// The added orders, and the requirements and the refill epoch that replace the earlier ones.
type Entry = (Vec<Arc<Signed<Order>>>, OrderRequirements, Option<u32>);

/// The durable contents of a file.
#[derive(Clone)]
struct Contents {
    record: Arc<OrderRecord>,
    /// The length and the hash of the entries.
    length: usize,
    hasher: blake3::Hasher,
    obsolete_bytes: usize,
}

impl Contents {
    fn new(record: Arc<OrderRecord>, entries: &[u8], obsolete_bytes: usize) -> Self {
        let mut hasher = blake3::Hasher::new();
        hasher.update(entries);
        Self {
            record,
            length: entries.len(),
            hasher,
            obsolete_bytes,
        }
    }

    fn encode_header(&self) -> Vec<u8> {
        let fields = (self.length, *self.hasher.finalize().as_bytes());
        let mut payload = encoding::encode_versioned(FORMAT_VERSION, &fields);
        payload.resize(HEADER_BYTES - size_of::<Digest>(), 0);
        [&Digest::compute(&payload).0[..], &payload].concat()
    }
}

/// Writes one file. The caller runs one write at a time.
pub(super) struct OrderLog {
    path: PathBuf,
    /// `None` if the contents are unknown, so that the next write replaces the file.
    contents: Option<Contents>,
}

impl OrderLog {
    pub fn new(path: PathBuf) -> Self {
        Self {
            path,
            contents: None,
        }
    }

    pub fn get_path(&self) -> &Path {
        &self.path
    }

    /// Returns the record in `bytes`, which were read from the file, and makes it durable. `None` means that they are
    /// damaged, or of format version 1.
    pub fn load_record(&mut self, bytes: &[u8]) -> anyhow::Result<Option<Arc<OrderRecord>>> {
        let Some(contents) = decode_contents(bytes)? else {
            return Ok(None);
        };
        // The last header or rename may be only in the page cache, and marked as clean after a failed sync.
        let (file, record) = (
            File::options().write(true).open(&self.path)?,
            contents.record.clone(),
        );
        match write_header(&file, &contents) {
            Ok(()) => self.contents = Some(contents),
            // A file system that copies on write needs space for it. The next write replaces the file.
            Err(error) if is_disk_full(&error) => {}
            Err(error) => return Err(error.into()),
        }
        sync_parent(&self.path)?;
        Ok(Some(record))
    }

    /// Makes `record` durable. If it extends the stored one, only its further orders are written.
    pub fn store_record(&mut self, record: &Arc<OrderRecord>) -> io::Result<()> {
        let appendable = self.contents.clone().and_then(|stored| {
            let stored_count = stored.record.get_orders().len();
            let is_appendable = stored.record.count_common_orders(record.get_orders())
                == stored_count
                && stored.obsolete_bytes <= MAX_OBSOLETE_BYTES.max(stored.length / 4);
            Some((
                self.open_unchanged(&stored).filter(|_| is_appendable)?,
                stored,
            ))
        });
        let Some((file, mut contents)) = appendable else {
            return self.replace_file(record);
        };
        let entry = encode_entry(record, contents.record.get_orders().len());
        file.write_all_at(&entry, (HEADER_BYTES + contents.length) as u64)?;
        file.sync_data()?;
        contents.obsolete_bytes += encoding::count_bytes(contents.record.get_requirements());
        contents.record = record.clone();
        contents.length += entry.len();
        contents.hasher.update(&entry);
        self.contents = None;
        write_header(&file, &contents)?;
        self.contents = Some(contents);
        Ok(())
    }

    /// Opens the file unless it was deleted, replaced or truncated since it held `contents`.
    fn open_unchanged(&self, contents: &Contents) -> Option<File> {
        let file = File::options()
            .read(true)
            .write(true)
            .open(&self.path)
            .ok()?;
        let mut header = [0; HEADER_BYTES];
        file.read_exact_at(&mut header, 0).ok()?;
        let is_whole = file.metadata().ok()?.len() >= (HEADER_BYTES + contents.length) as u64;
        (is_whole && header[..] == contents.encode_header()).then_some(file)
    }

    fn replace_file(&mut self, record: &Arc<OrderRecord>) -> io::Result<()> {
        let entry = encode_entry(record, 0);
        let contents = Contents::new(record.clone(), &entry, 0);
        self.contents = None;
        write_durably(&self.path, &[&contents.encode_header(), &entry])?;
        self.contents = Some(contents);
        Ok(())
    }
}

fn write_header(file: &File, contents: &Contents) -> io::Result<()> {
    file.write_all_at(&contents.encode_header(), 0)?;
    file.sync_data()
}

fn encode_entry(record: &OrderRecord, skipped_count: usize) -> Vec<u8> {
    let orders = &record.get_orders()[skipped_count..];
    encoding::encode(&(orders, record.get_requirements(), record.get_refill_epoch()))
}

fn decode_contents(bytes: &[u8]) -> Result<Option<Contents>, DecodeError> {
    let Some((header, rest)) = bytes.split_at_checked(HEADER_BYTES) else {
        return Ok(None);
    };
    let Some((&version, fields)) = verify_checksum(header).ok().and_then(<[u8]>::split_first)
    else {
        return Ok(None);
    };
    match version {
        FORMAT_VERSION => {}
        1 => return Ok(None),
        found => {
            let supported = FORMAT_VERSION;
            return Err(DecodeError::UnsupportedVersion { found, supported });
        }
    }
    let (length, hash): (usize, [u8; 32]) = postcard::from_bytes(fields)?;
    let Some(entries) = rest.get(..length).filter(|it| blake3::hash(it) == hash) else {
        return Ok(None);
    };
    let (mut orders, mut requirements, mut obsolete_bytes) = Default::default();
    let (mut unread, mut refill_epoch) = (entries, None);
    while !unread.is_empty() {
        let ((added, latest, epoch), rest): (Entry, _) = postcard::take_from_bytes(unread)?;
        Vec::extend(&mut orders, added);
        obsolete_bytes += encoding::count_bytes(&requirements);
        (requirements, refill_epoch, unread) = (latest, epoch, rest);
    }
    let record = OrderRecord::new(orders, requirements).with_refill_epoch(refill_epoch);
    Ok(Some(Contents::new(record.into(), entries, obsolete_bytes)))
}

/// Returns the orders of `cluster_id` that can be decoded from the `bytes` of a file of any version, and whether that is intact.
pub(super) fn salvage_orders(bytes: &[u8], cluster_id: Digest) -> (Vec<Arc<Signed<Order>>>, bool) {
    if let Ok(Some(contents)) = decode_contents(bytes) {
        return (contents.record.get_orders().to_vec(), true);
    }
    if let Ok(Ok(record)) = verify_checksum(bytes).map(super::order_file_v1::decode_record) {
        return (record.orders, true);
    }
    // Entries have no frames, but each order starts with the id of its cluster.
    let (prefix, mut orders) = (encoding::encode(&cluster_id), Vec::new());
    for offset in (0..bytes.len()).filter(|&offset| bytes[offset..].starts_with(&prefix)) {
        orders.extend(postcard::from_bytes(&bytes[offset..]).ok().map(Arc::new));
    }
    (orders, false)
}

#[cfg(test)]
pub(super) mod tests {
    use std::{fs, os::unix::fs::MetadataExt};

    use ed25519_dalek::SigningKey;
    use proofgate_core::{Principal, Role, TaskId, state::Operation};

    use super::*;

    const CLUSTER_ID: Digest = Digest([0xc1; 32]);

    /// Returns a record with one order per element of `ids`, and requirements for `task_count` tasks.
    pub fn create_record(ids: &[u8], task_count: u8) -> Arc<OrderRecord> {
        let create_order = |&id| {
            let order = Order {
                cluster_id: CLUSTER_ID,
                id: Digest([id; 32]),
                previous: Digest::default(),
                unix_time_s: 0,
                operation: Operation::Pause,
                approvals: None,
                signed_operation: None,
            };
            let (signer, key) = (Principal::new(Role::Operator, 1), SigningKey::from([1; 32]));
            Arc::new(Signed::sign(order, signer, &key))
        };
        let mut requirements = OrderRequirements::default();
        for task in 0..task_count {
            requirements.require_orders(TaskId::from_cluster_id(Digest([task; 32])), 1, ids.len());
        }
        OrderRecord::new(ids.iter().map(create_order).collect(), requirements).into()
    }

    fn decode_record(bytes: &[u8]) -> Option<Arc<OrderRecord>> {
        decode_contents(bytes).unwrap().map(|it| it.record)
    }

    #[test]
    fn crash_leaves_the_earlier_record_and_damage_leaves_none() {
        let directory = tempfile::tempdir().unwrap();
        let path = directory.path().join("order-record");
        let (earlier, later) = (create_record(&[1], 1), create_record(&[1, 2], 1));
        let mut log = OrderLog::new(path.clone());
        let [old, new] = [&earlier, &later].map(|record| {
            log.store_record(record).unwrap();
            fs::read(&path).unwrap()
        });
        assert_eq!(decode_record(&new).as_ref(), Some(&later));
        assert_eq!(
            salvage_orders(&new, CLUSTER_ID),
            (later.get_orders().to_vec(), true)
        );
        for offset in 0..new.len() {
            let mut flipped = new.clone();
            flipped[offset] ^= 0x80;
            assert_eq!(decode_record(&flipped), None, "offset {offset}");
            assert_eq!(decode_record(&new[..offset]), None, "offset {offset}");
        }
        for length in old.len()..=new.len() {
            let torn = [&old[..HEADER_BYTES], &new[HEADER_BYTES..length]].concat();
            assert_eq!(decode_record(&torn).as_ref(), Some(&earlier));
        }
    }

    #[test]
    fn only_a_fork_or_a_deletion_replaces_the_file() {
        let directory = tempfile::tempdir().unwrap();
        let path = directory.path().join("order-record");
        (OrderLog::new(path.clone()).store_record(&create_record(&[1], 1))).unwrap();
        let mut log = OrderLog::new(path.clone());
        log.load_record(&fs::read(&path).unwrap()).unwrap().unwrap();
        let original = File::open(&path).unwrap();
        let mut store_orders = |ids: &[u8]| {
            let record = create_record(ids, 1);
            log.store_record(&record).unwrap();
            assert_eq!(decode_record(&fs::read(&path).unwrap()), Some(record));
        };
        store_orders(&[1, 2, 3]);
        assert_eq!(original.metadata().unwrap().nlink(), 1);
        store_orders(&[1, 4]);
        assert_eq!(original.metadata().unwrap().nlink(), 0);
        fs::remove_file(&path).unwrap();
        store_orders(&[1, 4, 5]);
    }

    #[test]
    fn replaced_requirements_do_not_accumulate() {
        let directory = tempfile::tempdir().unwrap();
        let path = directory.path().join("order-record");
        let (mut log, record) = (OrderLog::new(path.clone()), create_record(&[1], 255));
        let entry_length = encode_entry(&record, 0).len();
        for _ in 0..MAX_OBSOLETE_BYTES * 3 / 2 / entry_length {
            log.store_record(&record).unwrap();
        }
        assert!(fs::read(&path).unwrap().len() < MAX_OBSOLETE_BYTES);
    }
}
