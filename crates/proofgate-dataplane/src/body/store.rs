//! The bodies of the current round and the retained proofs, one segment each per round.

use std::{
    collections::{BTreeMap, BTreeSet},
    fs,
    fs::File,
    io,
    path::{Path, PathBuf},
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering::SeqCst},
    },
};

use bytes::Bytes;
use parking_lot::Mutex;
use proofgate_core::{Body, Digest, Header, SubmissionId};
use proofgate_proof::{Parameters, RoundContext};
use proofgate_transport::Status;
use tokio::time::Instant;

use super::{
    RoundBodies,
    budget::Budget,
    layout::Layout,
    resources::{
        DISK_ERROR_WINDOW, DISK_HANG_TIMEOUT, DISK_STALL_TIMEOUT, DiskQueue, RATE_TIME_CONSTANT,
        Resources, StoreObserver,
    },
    segment::{Commit, Segment},
};
use crate::{disk::sync_parent, pages::PagePool, run_blocking};

const MAX_PROOF_BATCH_BYTES: usize = 16 << 20;

/// The directory of bodies of one task on one node.
pub struct BodyStore {
    pub(super) directory: PathBuf,
    segments: Mutex<BTreeMap<SegmentName, Arc<Segment>>>,
    /// The rounds that had a segment at the start, until [`Self::discard_corrupt_proofs`] has read them.
    unverified_rounds: Mutex<BTreeSet<u64>>,
    /// Held while proofs are copied from their bodies or checked, so that the check misses none.
    copy_lock: Mutex<()>,
    /// The bodies whose proofs could not be read intact for their copy, each with the `certified_count` at that time.
    unreadable_bodies: Mutex<BTreeMap<(SegmentName, SubmissionId), u64>>,
    /// The segments that have left `segments`, and whose files are not deleted yet.
    undeleted: Mutex<BTreeSet<SegmentName>>,
    current: tokio::sync::Mutex<Option<Arc<RoundBodies>>>,
    /// The rounds up to this one take no more bodies. It changes only under the lock of `current`.
    certified_count: AtomicU64,
    /// Held while a segment of proofs is written or deleted.
    proof_lock: Mutex<()>,
    pub(super) resources: Arc<Resources>,
    pool: Arc<PagePool>,
    _lock: File,
}

/// The name of a segment: `<round>-<proof length>-<payload length>.<kind>`. A segment of proofs holds the start of each body.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct SegmentName {
    round: u64,
    proof_length: usize,
    pub payload_length: usize,
}

impl BodyStore {
    /// Opens or creates `directory`. Transfers get `memory_bytes` in total.
    pub fn open(
        directory: &Path,
        memory_bytes: usize,
        observer: Arc<dyn StoreObserver>,
    ) -> io::Result<Arc<Self>> {
        let resources = Arc::new(Resources {
            budget: Budget::new(memory_bytes),
            disk: DiskQueue::new(),
            observer,
            failed_at: Mutex::default(),
            recent_bytes: Mutex::new((0.0, Instant::now())),
        });
        Self::open_with(directory, resources, Arc::default())
    }

    /// Opens or creates the subdirectory `name`, as a store that shares the memory and the disk queue of this one.
    pub(super) fn open_subdirectory(&self, name: &str) -> io::Result<Arc<Self>> {
        let directory = self.directory.join(name);
        Self::open_with(&directory, self.resources.clone(), self.pool.clone())
    }

    fn open_with(
        directory: &Path,
        resources: Arc<Resources>,
        pool: Arc<PagePool>,
    ) -> io::Result<Arc<Self>> {
        fs::create_dir_all(directory)?;
        sync_parent(directory)?;
        let lock = File::open(directory)?;
        lock.try_lock()
            .map_err(|_| io::Error::other("another node uses it"))?;
        let store = Self {
            directory: directory.to_owned(),
            segments: Mutex::default(),
            unverified_rounds: Mutex::default(),
            copy_lock: Mutex::default(),
            unreadable_bodies: Mutex::default(),
            undeleted: Mutex::default(),
            current: Default::default(),
            certified_count: AtomicU64::default(),
            proof_lock: Mutex::default(),
            resources,
            pool,
            _lock: lock,
        };
        for entry in fs::read_dir(directory)? {
            if let Some(name) = SegmentName::parse(&entry?.file_name().to_string_lossy()) {
                store.open_segment(name)?;
                store.unverified_rounds.lock().insert(name.round);
            }
        }
        Ok(Arc::new(store))
    }

    /// Returns the bodies of the round of `context`. `compute_announcement` returns the digest of its announcement.
    pub async fn open_round(
        self: &Arc<Self>,
        context: Arc<RoundContext>,
        compute_announcement: impl FnOnce() -> Digest,
    ) -> Result<Arc<RoundBodies>, Status> {
        let mut current = self.current.lock().await;
        let open_round = current.as_ref().map(|bodies| bodies.context.round);
        // Two tables of one round would let two transfers write one body.
        if open_round > Some(context.round) || context.round <= self.certified_count.load(SeqCst) {
            return Err(Status::unavailable(format!(
                "round {} has ended",
                context.round
            )));
        }
        if let Some(bodies) = current
            .clone()
            .filter(|_| open_round == Some(context.round))
        {
            return Ok(bodies);
        }
        let name = SegmentName {
            round: context.round,
            proof_length: Body::get_proof_end(&context.parameters),
            payload_length: Body::get_length(&context.parameters),
        };
        let store = self.clone();
        let segment = (self.resources.disk)
            .run_write(move || store.open_segment(name))
            .await
            .map_err(|error| self.resources.report_disk_error(&error))?;
        let bodies = RoundBodies::start(
            context,
            compute_announcement(),
            segment,
            self.resources.clone(),
        );
        Ok(current.insert(bodies).clone())
    }

    /// Reads the commitment and the proof of a submission. The caller checks them against the header that it holds.
    pub fn read_proof(&self, round: u64, id: SubmissionId) -> io::Result<Option<Bytes>> {
        let segments = self.segments.lock().clone();
        let mut segments = segments.iter().filter(|(name, _)| name.round == round);
        let read = segments.find_map(|(name, segment)| {
            Some(segment.read_payload(segment.find_slot(id)?, 0..name.proof_length))
        });
        read.transpose()
    }

    /// Reads a discarded record of `header` again, and returns its proof if that is intact after all.
    pub async fn recover_proof(&self, header: Header, parameters: Parameters) -> Option<Bytes> {
        let (segments, id) = (self.segments.lock().clone(), header.compute_id());
        let read = move || {
            segments.iter().find_map(|(name, segment)| {
                let slot = segment.find_discarded_slot(id)?;
                let proof = segment.read_payload(slot, 0..name.proof_length).ok();
                proof.filter(|proof| header.open_proof(&parameters, proof).is_ok())
            })
        };
        run_blocking(read).await
    }

    /// Returns whether the proof of a submission is stored, by itself or in its body.
    pub fn has_proof(&self, round: u64, id: SubmissionId) -> bool {
        let segments = self.segments.lock();
        (segments.iter())
            .filter(|(name, segment)| name.round == round && segment.find_slot(id).is_some())
            .any(|(&name, _)| !self.unreadable_bodies.lock().contains_key(&(name, id)))
    }

    /// Returns whether the bodies of `round` are still stored.
    pub fn has_bodies(&self, round: u64) -> bool {
        (self.segments.lock().keys()).any(|name| name.round == round && name.has_masked_updates())
    }

    /// Checks the proofs of `round` against their headers, once, if an earlier process has stored any.
    pub async fn discard_corrupt_proofs(self: &Arc<Self>, round: u64, parameters: Parameters) {
        if !self.unverified_rounds.lock().contains(&round) {
            return;
        }
        let (store, proof_length) = (self.clone(), Body::get_proof_end(&parameters));
        let discard = move || {
            let _turn = store.copy_lock.lock();
            let mut segments = store.segments.lock().clone();
            segments.retain(|name, _| (name.round, name.proof_length) == (round, proof_length));
            let counts = segments.iter().map(|(name, segment)| {
                let check_proof = |slot| -> io::Result<bool> {
                    let proof = segment.read_payload(slot, 0..proof_length)?;
                    let header = segment.read_header(slot)?;
                    Ok(header.is_some_and(|it| it.open_proof(&parameters, &proof).is_ok()))
                };
                // A read error may be transient, and a discarded body is deleted without a copy of its proof.
                let has_bodies = name.payload_length > proof_length;
                segment.retain_records(|slot| check_proof(slot).unwrap_or(has_bodies))
            });
            counts.sum::<usize>()
        };
        let corrupt_count = run_blocking(discard).await;
        self.unverified_rounds.lock().remove(&round);
        if corrupt_count > 0 {
            let message = format!("{corrupt_count} stored proofs of round {round} are corrupt");
            self.resources.observer.raise_alarm("corrupt_body", message);
        }
    }

    /// Makes `proofs` durable. The caller has checked each against its header, and all are of one round.
    /// It fails after those that leave the reserved space free.
    pub async fn store_proofs(
        self: &Arc<Self>,
        mut proofs: Vec<(Header, Bytes)>,
    ) -> Result<(), Status> {
        let store = self.clone();
        let append = move || {
            let (proof_count, capacity) = (proofs.len(), store.count_fitting_proofs(&proofs)?);
            proofs.truncate(capacity);
            store
                .append_proofs(proofs)
                .map(|()| proof_count <= capacity)
        };
        let is_complete = (run_blocking(append).await)
            .map_err(|error| self.resources.report_disk_error(&error))?;
        is_complete.then_some(()).ok_or_else(|| {
            Status::unavailable("further proofs would take the space that is reserved for the log")
        })
    }

    /// Returns how many proofs as long as `proofs` fit beside the reserved space.
    fn count_fitting_proofs(&self, proofs: &[(Header, Bytes)]) -> io::Result<usize> {
        let payload_length = proofs.first().map_or(0, |(_, proof)| proof.len());
        let record_length = Layout { payload_length }.get_record_length() as u64;
        let disk = rustix::fs::statvfs(&self.directory)?;
        let reserved_bytes = self.resources.observer.get_reserved_bytes();
        let free_bytes = (disk.f_bavail * disk.f_frsize).saturating_sub(reserved_bytes);
        Ok((free_bytes / record_length) as usize)
    }

    /// Deletes the masked updates of the certified rounds, and their proofs unless the round is in
    /// `proof_rounds`. Retained proofs stay readable throughout. A later call repeats what has failed.
    pub async fn delete_ended(self: &Arc<Self>, certified_count: u64, proof_rounds: &[u64]) {
        {
            let mut current = self.current.lock().await;
            self.certified_count.fetch_max(certified_count, SeqCst);
            current.take_if(|bodies| bodies.context.round <= certified_count);
        }
        let is_obsolete = |name: &SegmentName| {
            name.round <= certified_count
                && (name.has_masked_updates() || !proof_rounds.contains(&name.round))
        };
        let obsolete = Vec::from_iter(self.segments.lock().keys().copied().filter(is_obsolete));
        let undeleted = self.undeleted.lock().clone();
        for name in undeleted {
            let store = self.clone();
            run_blocking(move || store.delete_file(name)).await;
        }
        for name in obsolete {
            let (store, retains_proofs) = (self.clone(), proof_rounds.contains(&name.round));
            let delete = move || store.delete_segment(name, retains_proofs);
            if let Err(error) = run_blocking(delete).await {
                self.resources.report_disk_error(&error);
            }
            self.pool.clear();
        }
    }

    fn delete_segment(&self, name: SegmentName, retains_proofs: bool) -> io::Result<()> {
        let Some(segment) = self.segments.lock().get(&name).cloned() else {
            return Ok(());
        };
        if retains_proofs {
            // The disk is fullest now, and the copy needs space. Not every file system can free a range.
            _ = segment.erase_payloads(name.proof_length);
            if self.is_disk_failing() || !self.copy_proofs(name, &segment)? {
                return Ok(());
            }
        }
        (self.unreadable_bodies.lock()).retain(|(other, _), _| *other != name);
        let turn = self.proof_lock.lock();
        self.segments.lock().remove(&name);
        drop(turn);
        self.delete_file(name);
        Ok(())
    }

    /// Deletes the file of a segment, unless that is in use again. A failure does not keep bodies from the node.
    fn delete_file(&self, name: SegmentName) {
        let _turn = self.proof_lock.lock();
        self.undeleted.lock().remove(&name);
        let is_in_use = self.segments.lock().contains_key(&name);
        let path = self.directory.join(name.to_file_name());
        if !is_in_use
            && let Err(error) = fs::remove_file(&path)
            && error.kind() != io::ErrorKind::NotFound
        {
            self.undeleted.lock().insert(name);
            let message = format!("cannot delete {}: {error}", path.display());
            self.resources.observer.raise_alarm("disk_error", message);
        }
    }

    /// Returns whether a write or a read has failed recently, or a write hangs, so that new bodies should go to other nodes.
    pub fn is_disk_failing(&self) -> bool {
        (self.resources.failed_at.lock()).is_some_and(|time| time.elapsed() < DISK_ERROR_WINDOW)
            || self.is_disk_hung()
    }

    /// Returns whether the disk has been stalled for so long that the node cannot store bodies.
    pub fn is_disk_hung(&self) -> bool {
        self.is_stalled_for(DISK_HANG_TIMEOUT)
    }

    /// Returns whether writes are waiting and none completes.
    pub fn is_disk_stalled(&self) -> bool {
        self.is_stalled_for(DISK_STALL_TIMEOUT)
    }

    fn is_stalled_for(&self, duration: std::time::Duration) -> bool {
        self.resources.disk.get_stall_time() > duration
    }

    /// Returns the longest duration of a write or a commit since the previous call.
    pub fn take_write_time(&self) -> std::time::Duration {
        self.resources.disk.take_write_time()
    }

    /// Returns the bytes of bodies that are currently written per second.
    pub fn get_write_rate(&self) -> u32 {
        (self.resources.add_written_bytes(0) / RATE_TIME_CONSTANT.as_secs_f64()) as u32
    }

    /// Returns whether transfers wait for memory.
    pub fn is_memory_exhausted(&self) -> bool {
        self.resources.budget.is_exhausted()
    }

    /// Returns whether every proof of `bodies` has a copy that matches its header. Any other is read again after
    /// each round, until a peer's copy has arrived or its round expires.
    fn copy_proofs(&self, name: SegmentName, bodies: &Segment) -> io::Result<bool> {
        let _turn = self.copy_lock.lock();
        let copies_name = SegmentName {
            payload_length: name.proof_length,
            ..name
        };
        let (mut slots, mut is_complete) = (bodies.list_all_slots(), true);
        if let Some(copies) = self.segments.lock().get(&copies_name) {
            slots.retain(|&(id, _)| copies.find_slot(id).is_none());
        }
        let certified_count = self.certified_count.load(SeqCst);
        let read_proof = |id, slot| {
            let proof = bodies.read_payload(slot, 0..name.proof_length)?;
            let header = bodies.read_header(slot)?;
            let header = header.filter(|it| it.compute_id() == id && it.matches_proof(&proof));
            header.zip(Some(proof)).ok_or_else(|| {
                io::Error::other(format!(
                    "the proof of bank {} does not match its header",
                    id.bank
                ))
            })
        };
        for batch in slots.chunks(MAX_PROOF_BATCH_BYTES.div_ceil(name.proof_length)) {
            let (mut proofs, mut last_error) = (Vec::new(), None);
            for &(id, slot) in batch {
                // The read of a bad sector can take seconds, so it is repeated only once per round.
                if self.unreadable_bodies.lock().get(&(name, id)) == Some(&certified_count) {
                    is_complete = false;
                    continue;
                }
                match read_proof(id, slot) {
                    Ok(proof) => proofs.push(proof),
                    Err(error) => {
                        (self.unreadable_bodies.lock()).insert((name, id), certified_count);
                        (is_complete, last_error) = (false, Some(error));
                    }
                }
            }
            // New bodies go to another file, so the disk does not count as failing.
            if let Some(error) = last_error {
                let message = format!("cannot read {}: {error}", bodies.path.display());
                self.resources.observer.raise_alarm("disk_error", message);
            }
            self.append_proofs(proofs)?;
        }
        Ok(is_complete)
    }

    /// Adds those of `proofs` that the segment of their round lacks.
    fn append_proofs(&self, mut proofs: Vec<(Header, Bytes)>) -> io::Result<()> {
        let Some((header, proof)) = proofs.first() else {
            return Ok(());
        };
        let _turn = self.proof_lock.lock();
        let segment = self.open_segment(SegmentName {
            round: header.round,
            proof_length: proof.len(),
            payload_length: proof.len(),
        })?;
        proofs.retain(|(header, _)| segment.find_slot(header.compute_id()).is_none());
        let create_commit = |(header, payload_start)| Commit {
            header,
            payload_start,
            slot: segment.allocate_slot(),
            failed_sync_count: segment.count_failed_syncs(),
        };
        segment.append_or_truncate(|| {
            let commits = Vec::from_iter(proofs.into_iter().map(create_commit));
            segment.commit_records(&commits).map(drop)
        })
    }

    fn open_segment(&self, name: SegmentName) -> io::Result<Arc<Segment>> {
        if let Some(segment) = self.segments.lock().get(&name) {
            return Ok(segment.clone());
        }
        let (path, observer) = (
            self.directory.join(name.to_file_name()),
            &self.resources.observer,
        );
        let segment = Arc::new(Segment::open(
            &path,
            name.payload_length,
            self.pool.clone(),
            observer.clone(),
        )?);
        Ok(self.segments.lock().entry(name).or_insert(segment).clone())
    }
}

impl SegmentName {
    pub fn parse(file_name: &str) -> Option<Self> {
        let mut fields = file_name.split_once('.')?.0.split('-');
        Some(Self {
            round: fields.next()?.parse().ok()?,
            proof_length: fields.next()?.parse().ok()?,
            payload_length: fields.next()?.parse().ok()?,
        })
    }

    fn has_masked_updates(self) -> bool {
        self.payload_length > self.proof_length
    }

    fn to_file_name(self) -> String {
        let kind = if self.has_masked_updates() {
            "bodies"
        } else {
            "proofs"
        };
        format!(
            "{}-{}-{}.{kind}",
            self.round, self.proof_length, self.payload_length
        )
    }
}
