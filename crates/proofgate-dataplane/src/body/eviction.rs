//! Keeps the bodies within their memory limit.
//!
//! Near the limit, blocks are spilled in the background. At the limit, settled bodies are dropped, so a transfer waits
//! for the disk only if bodies that the round needs fill the memory.
//!
//! While spills fail, a transfer starts only if its whole body fits, since partial bodies cannot be folded and so would
//! never leave. Neither can a body without its copy, so copies go first, and banks' transfers get half of the memory.
//!
//! Spills are direct writes, one at a time, and are never synced. So the disk has no backlog of dirty pages, and
//! another file's sync waits for one write at most.

use std::{
    convert::Infallible,
    fs::{self, File},
    io::{self, IoSlice},
    os::unix::fs::OpenOptionsExt,
    sync::{
        Arc, Weak,
        atomic::{AtomicU64, AtomicUsize, Ordering::Relaxed},
    },
};

use bytes::Bytes;
use parking_lot::Mutex;
use proofgate_core::{
    Body,
    flow::{BLOCK_BYTES, STATUS_INTERVAL},
};
use proofgate_proof::RoundContext;
use proofgate_transport::Status;
use tokio::{
    sync::{MutexGuard, Notify},
    time::{sleep, timeout},
};

use super::{Origin, budget::PREEMPTION_INTERVAL, record::Record, resources::Resources};
use crate::{
    disk::{DISK_HANG_TIMEOUT, WriteHealth},
    pages::count_page_bytes,
    run_blocking,
};

/// Spills begin when less than this fraction of the limit is free.
const HEADROOM_DIVISOR: usize = 8;
/// The blocks of one write, which takes 8 ms at 125 MiB/s. The disk is idle between two writes.
const WRITE_BLOCK_COUNT: usize = 4;

pub(super) struct Evictor {
    resources: Arc<Resources>,
    /// Oldest first.
    records: Mutex<Vec<Weak<Record>>>,
    /// Signals that the memory may be near its limit.
    pub pressure: Notify,
    pub health: WriteHealth,
    pub spilled_bytes: AtomicU64,
    pub dropped_count: AtomicU64,
    /// The blocks of the write in progress, which a hung disk keeps in memory.
    writing_bytes: AtomicUsize,
    /// Held by the first upload of a bank, and the first copy, that waits until its body fits.
    bank_turn: tokio::sync::Mutex<()>,
    copy_turn: tokio::sync::Mutex<()>,
}

/// The memory that a transfer takes by the end of its body.
#[derive(Clone, Copy)]
pub(super) struct Claim {
    pub origin: Origin,
    pub byte_count: usize,
}

impl Claim {
    /// Returns the blocks of a body of `context`, and its digester.
    pub fn count_bytes(context: &RoundContext) -> usize {
        count_page_bytes(Body::get_length(&context.parameters))
            + Body::get_proof_end(&context.parameters)
    }
}

pub(super) fn create_full_error() -> Status {
    Status::unavailable("the memory for bodies is full, and the disk fails")
}

impl Evictor {
    pub fn new(resources: &Arc<Resources>) -> Arc<Self> {
        Arc::new(Self {
            resources: resources.clone(),
            records: Mutex::default(),
            pressure: Notify::new(),
            health: WriteHealth::default(),
            spilled_bytes: AtomicU64::default(),
            dropped_count: AtomicU64::default(),
            writing_bytes: AtomicUsize::default(),
            bank_turn: Default::default(),
            copy_turn: Default::default(),
        })
    }

    pub fn add_record(&self, record: &Arc<Record>) {
        let mut records = self.records.lock();
        if records.len() == records.capacity() {
            records.retain(|it| it.strong_count() > 0);
        }
        records.push(Arc::downgrade(record));
    }

    fn is_near_limit(&self) -> bool {
        let [used_bytes, _, limit_bytes] = self.resources.pool.get_usage();
        used_bytes >= limit_bytes - limit_bytes / HEADROOM_DIVISOR
    }

    pub fn is_spilling(&self) -> bool {
        self.is_near_limit() || self.health.is_failing()
    }

    /// Returns whether spills fail, and the whole bodies that are still needed leave no `byte_count` bytes.
    pub fn is_full(&self, byte_count: usize) -> bool {
        let limit_bytes = self.resources.pool.get_usage()[2];
        self.health.is_failing() && self.count_needed_bytes() + byte_count > limit_bytes
    }

    fn count_needed_bytes(&self) -> usize {
        let needed = (self.list_records())
            .filter(|it| it.is_stored() && !it.is_settled() && it.claim.lock().is_none());
        needed.map(|it| it.count_resident_bytes()).sum::<usize>() + self.writing_bytes.load(Relaxed)
    }

    /// Returns whether a transfer waits until its body fits.
    pub fn has_waiters(&self) -> bool {
        self.bank_turn.try_lock().is_err() || self.copy_turn.try_lock().is_err()
    }

    /// Waits while spills fail and `claim` does not fit. The caller drops the result once its record has the claim.
    pub async fn wait_for_space(&self, claim: Claim) -> Option<MutexGuard<'_, ()>> {
        if !self.health.is_failing() {
            return None;
        }
        let turn = match claim.origin {
            Origin::Bank => self.bank_turn.lock().await,
            Origin::Node => self.copy_turn.lock().await,
        };
        while self.health.is_failing() && !self.is_full(claim.byte_count) && !self.has_space(claim)
        {
            sleep(PREEMPTION_INTERVAL).await;
        }
        Some(turn)
    }

    fn has_space(&self, claim: Claim) -> bool {
        let (mut bank_bytes, mut total_bytes) = (0, self.count_needed_bytes());
        let records = self.list_records().filter(|it| !it.is_discarded());
        for other in records.filter_map(|it| *it.claim.lock()) {
            bank_bytes += other.byte_count * usize::from(other.origin == Origin::Bank);
            total_bytes += other.byte_count;
        }
        let limit_bytes = self.resources.pool.get_usage()[2];
        let has_share = bank_bytes == 0 || bank_bytes + claim.byte_count <= limit_bytes / 2;
        total_bytes + claim.byte_count <= limit_bytes
            && (claim.origin == Origin::Node || (has_share && self.copy_turn.try_lock().is_ok()))
    }

    /// Returns the partial body whose loss costs least: an interrupted one, or else the shortest from a bank. The loss of a
    /// copy would leave its original without use.
    fn find_excess_partial(&self) -> Option<Arc<Record>> {
        let partial = self.list_records().filter(|it| {
            !it.is_stored() && (it.count_resident_bytes() > 0 || it.idle_assembler.lock().is_some())
        });
        partial.min_by_key(|it| {
            let is_copy = it.claim.lock().map(|claim| claim.origin == Origin::Node);
            (is_copy, it.count_written_bytes())
        })
    }

    /// Returns the newest settled body in memory. The oldest is being spilled.
    fn find_droppable(&self) -> Option<Arc<Record>> {
        (self.list_records()).rfind(|it| it.is_settled() && !it.find_resident_blocks().is_empty())
    }

    /// Returns once `record` may take a further block. It may if none of its blocks is in memory, so that every
    /// transfer progresses with the disk, whatever the limit.
    pub async fn wait_for_memory(&self, record: &Record) -> Result<(), Status> {
        if !self.is_near_limit() {
            return Ok(());
        }
        self.pressure.notify_one();
        let (pool, mut blocks) = (&self.resources.pool, record.blocks.subscribe());
        let wait = async {
            loop {
                let released = pool.released.notified();
                if !pool.is_over_limit() || record.find_resident_blocks().is_empty() {
                    return Ok(());
                }
                if let Some(settled) = self.find_droppable() {
                    settled.discard();
                    self.dropped_count.fetch_add(1, Relaxed);
                    continue;
                }
                if self.health.is_failing() {
                    // More transfers than fit have started before the failure.
                    self.find_excess_partial()
                        .inspect(|it| it.discard())
                        .ok_or_else(create_full_error)?;
                    match record.is_discarded() {
                        true => return Err(create_full_error()),
                        false => continue,
                    }
                }
                // A body may be settled meanwhile, or the spill may begin to hang.
                tokio::select! {
                    () = released => {}
                    _ = timeout(STATUS_INTERVAL, blocks.changed()) => {}
                }
            }
        };
        self.resources.measure_wait(wait).await
    }

    pub async fn spill_bodies(self: Arc<Self>) -> Infallible {
        loop {
            self.pressure.notified().await;
            let evictor = self.clone();
            let result = run_blocking(move || evictor.spill_until_headroom()).await;
            self.drop_idle_uploads();
            if let Err(error) = result {
                let message = format!("cannot spill bodies to the disk: {error}");
                self.resources.observer.raise_alarm("disk_error", message);
                sleep(DISK_HANG_TIMEOUT).await;
                self.pressure.notify_one();
            }
        }
    }

    /// Spills the bodies that will be read last, if at all. A partial body first collects a whole write. Only a write
    /// shows that a failing disk has recovered.
    fn spill_until_headroom(&self) -> io::Result<()> {
        while self.is_spilling() {
            let resident = self
                .list_records()
                .map(|it| (it.find_resident_blocks(), it));
            let resident = resident.filter(|(indices, _)| !indices.is_empty());
            let Some((indices, record)) = resident.min_by_key(|(indices, it)| {
                let is_short = !it.is_stored() && indices.len() < WRITE_BLOCK_COUNT;
                (!it.is_settled(), is_short, it.is_stored())
            }) else {
                break;
            };
            for first in indices.clone().step_by(WRITE_BLOCK_COUNT) {
                let written = (first..indices.end).take(WRITE_BLOCK_COUNT);
                let blocks = Vec::from_iter(written.map_while(|index| record.find_pages(index)));
                if blocks.is_empty() {
                    break;
                }
                (self.writing_bytes).store(blocks.iter().map(Bytes::len).sum(), Relaxed);
                let result = (self.health).run_write(|| self.write_blocks(&record, first, &blocks));
                self.writing_bytes.store(0, Relaxed);
                result?;
                for (index, pages) in (first..).zip(blocks) {
                    self.spilled_bytes.fetch_add(pages.len() as u64, Relaxed);
                    record.mark_spilled(index, pages);
                }
            }
        }
        Ok(())
    }

    /// Writes the `blocks` of `record` from `index` on.
    fn write_blocks(&self, record: &Record, index: usize, blocks: &[Bytes]) -> io::Result<()> {
        self.resources.observer.inject_fault("spill_write")?;
        let (path, offset) = &record.file;
        let directory = path.parent().expect("a spill file is in a directory");
        fs::create_dir_all(directory)?;
        let length = blocks.iter().map(Bytes::len).sum();
        self.resources.check_free_space(directory, length)?;
        let mut options = File::options();
        let file = options.write(true).create(true).mode(0o600).open(path)?;
        // A file system without direct I/O refuses the flag, and uses the page cache.
        #[cfg(target_os = "linux")]
        let _ = rustix::fs::fcntl_setfl(&file, rustix::fs::OFlags::DIRECT);
        let slices = Vec::from_iter(blocks.iter().map(|pages| IoSlice::new(pages)));
        let position = offset + (index * BLOCK_BYTES) as u64;
        match rustix::io::pwritev(&file, &slices, position)? {
            written if written == length => Ok(()),
            written => Err(io::Error::other(format!(
                "wrote {written} of {length} bytes"
            ))),
        }
    }

    /// Drops interrupted uploads while the memory is over its limit, since their last block and their digest cannot be
    /// spilled.
    fn drop_idle_uploads(&self) {
        for record in (self.list_records()).take_while(|_| self.resources.pool.is_over_limit()) {
            if record.idle_assembler.lock().take().is_some() {
                record.discard();
            }
        }
    }

    fn list_records(&self) -> std::vec::IntoIter<Arc<Record>> {
        Vec::from_iter(self.records.lock().iter().filter_map(Weak::upgrade)).into_iter()
    }
}
