//! The bodies of the current round and the retained proofs, one segment each per round.

use std::{
    collections::BTreeMap,
    fs,
    fs::File,
    io,
    path::{Path, PathBuf},
    sync::Arc,
};

use bytes::Bytes;
use parking_lot::Mutex;
use proofgate_core::{Body, Digest, SubmissionId};
use proofgate_proof::RoundContext;
use proofgate_transport::Status;
use tokio::{sync::Semaphore, time::Instant};

use super::{
    RoundBodies,
    budget::Budget,
    resources::{
        DISK_ERROR_WINDOW, DISK_STALL_TIMEOUT, DiskQueue, MAX_CONCURRENT_WRITES,
        RATE_TIME_CONSTANT, Resources, StoreObserver,
    },
    segment::{Commit, Segment},
};
use crate::{disk::sync_parent, pages::PagePool, run_blocking};

const MAX_PROOF_BATCH_BYTES: usize = 16 << 20;

/// The directory of bodies of one node.
pub struct BodyStore {
    directory: PathBuf,
    segments: Mutex<BTreeMap<SegmentName, Arc<Segment>>>,
    current: tokio::sync::Mutex<Option<Arc<RoundBodies>>>,
    resources: Arc<Resources>,
    pool: Arc<PagePool>,
    _lock: File,
}

/// The name of a segment: `<round>-<proof length>-<payload length>.<kind>`. A segment of proofs holds the start of each body.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct SegmentName {
    round: u64,
    proof_length: usize,
    payload_length: usize,
}

impl BodyStore {
    /// Opens or creates `directory`. Transfers get `memory_bytes` in total.
    pub fn open(
        directory: &Path,
        memory_bytes: usize,
        observer: Arc<dyn StoreObserver>,
    ) -> io::Result<Arc<Self>> {
        fs::create_dir_all(directory)?;
        sync_parent(directory)?;
        let lock = File::open(directory)?;
        lock.try_lock()
            .map_err(|_| io::Error::other("another node uses it"))?;
        let store = Self {
            directory: directory.to_owned(),
            segments: Mutex::default(),
            current: Default::default(),
            resources: Arc::new(Resources {
                budget: Budget::new(memory_bytes),
                disk: DiskQueue {
                    writers: Semaphore::new(MAX_CONCURRENT_WRITES),
                    activity: Mutex::new((0, Instant::now())),
                },
                observer,
                failed_at: Mutex::default(),
                recent_bytes: Mutex::new((0.0, Instant::now())),
            }),
            pool: Arc::default(),
            _lock: lock,
        };
        for entry in fs::read_dir(directory)? {
            if let Some(name) = SegmentName::parse(&entry?.file_name().to_string_lossy()) {
                store.open_segment(name)?;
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
        match current.as_ref() {
            Some(bodies) if bodies.context.round == context.round => return Ok(bodies.clone()),
            // Two tables of one round would let two transfers write one body.
            Some(bodies) if bodies.context.round > context.round => {
                return Err(Status::unavailable(format!(
                    "round {} has ended",
                    context.round
                )));
            }
            _ => {}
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

    /// Deletes the masked updates of the certified rounds, and their proofs unless the round is in `proof_rounds`.
    pub async fn delete_ended(self: &Arc<Self>, certified_count: u64, proof_rounds: &[u64]) {
        let is_obsolete = |name: &SegmentName| {
            name.round <= certified_count
                && (name.has_masked_updates() || !proof_rounds.contains(&name.round))
        };
        let obsolete: Vec<_> = (self.segments.lock())
            .extract_if(.., |name, _| is_obsolete(name))
            .collect();
        (self.current.lock().await).take_if(|bodies| bodies.context.round <= certified_count);
        for (name, segment) in obsolete {
            let (store, retains_proofs) = (self.clone(), proof_rounds.contains(&name.round));
            let delete = move || {
                let copied = if retains_proofs {
                    store.copy_proofs(name, &segment)
                } else {
                    Ok(())
                };
                fs::remove_file(&segment.path).and(copied)
            };
            if let Err(error) = run_blocking(delete).await {
                self.resources.report_disk_error(&error);
            }
            self.pool.clear();
        }
    }

    /// Returns whether a write has failed recently, so that new bodies should go to other nodes.
    pub fn is_disk_failing(&self) -> bool {
        (self.resources.failed_at.lock()).is_some_and(|time| time.elapsed() < DISK_ERROR_WINDOW)
    }

    /// Returns whether writes are waiting and none completes.
    pub fn is_disk_stalled(&self) -> bool {
        let (operation_count, advanced_at) = *self.resources.disk.activity.lock();
        operation_count > 0 && advanced_at.elapsed() > DISK_STALL_TIMEOUT
    }

    /// Returns the bytes of bodies that are currently written per second.
    pub fn get_write_rate(&self) -> u32 {
        (self.resources.add_written_bytes(0) / RATE_TIME_CONSTANT.as_secs_f64()) as u32
    }

    /// Returns whether transfers wait for memory.
    pub fn is_memory_exhausted(&self) -> bool {
        self.resources.budget.is_exhausted()
    }

    fn copy_proofs(&self, name: SegmentName, bodies: &Segment) -> io::Result<()> {
        let proofs = self.open_segment(SegmentName {
            payload_length: name.proof_length,
            ..name
        })?;
        let mut missing = bodies.list_slots();
        missing.retain(|&(id, _)| proofs.find_slot(id).is_none());
        for batch in missing.chunks(MAX_PROOF_BATCH_BYTES.div_ceil(name.proof_length)) {
            let mut commits = Vec::new();
            for &(_, slot) in batch {
                if let Some(header) = bodies.read_header(slot)? {
                    commits.push(Commit {
                        header,
                        payload_start: bodies.read_payload(slot, 0..name.proof_length)?,
                        slot: proofs.allocate_slot(),
                        failed_sync_count: proofs.count_failed_syncs(),
                    });
                }
            }
            proofs.commit_records(&commits)?;
        }
        Ok(())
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
    fn parse(file_name: &str) -> Option<Self> {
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
