//! The blocks of one body on this node, each in memory or in a file.

use std::{
    fs::File,
    io,
    ops::Range,
    os::unix::fs::FileExt,
    path::Path,
    sync::{
        Arc, OnceLock,
        atomic::{AtomicBool, AtomicUsize, Ordering::Relaxed},
    },
    time::Duration,
};

use bytes::Bytes;
use parking_lot::Mutex;
use proofgate_core::{Header, Refusal, flow::BLOCK_BYTES};
use proofgate_proof::Projection;
use tokio::{sync::watch, time::Instant};

use super::{assembler::Assembler, eviction::Claim, resources::Resources, sender::BodyReader};
use crate::{pages::count_page_bytes, run_blocking};

/// The disk or the cached pages may be wrong only once.
const MAX_READ_ATTEMPTS: usize = 3;

/// A whole or partial body.
pub struct Record {
    pub(super) header: Header,
    length: usize,
    /// The file of the blocks that are not in memory, and the position of the body in it.
    pub(super) file: (Arc<Path>, u64),
    resources: Arc<Resources>,
    /// `None` once the body is discarded.
    pub(super) blocks: watch::Sender<Option<Vec<Block>>>,
    /// The bytes of the blocks and of the incomplete block.
    pub(super) received_bytes: AtomicUsize,
    /// The state of an incomplete body between two transfers.
    pub(super) idle_assembler: Mutex<Option<Box<Assembler>>>,
    /// The memory of the transfer that writes it.
    pub(super) claim: Mutex<Option<Claim>>,
    /// Set once the body is whole and matches its header.
    pub(super) projection: OnceLock<Result<Projection, Refusal>>,
    /// Whether a fold holds the update or the submission is refused, so that only a recount could read the body.
    pub(super) is_settled: AtomicBool,
}

pub(super) struct Block {
    location: Location,
    added_at: Instant,
}

#[derive(Clone)]
pub(super) enum Location {
    /// Whole aligned pages, which begin with the block.
    Memory(Bytes),
    /// The CRC-32 of the block, so that a read needs no second hash.
    File(u32),
}

impl Record {
    pub(super) fn new(
        resources: &Arc<Resources>,
        header: Header,
        length: usize,
        file: (Arc<Path>, u64),
    ) -> Arc<Self> {
        Arc::new(Self {
            header,
            length,
            file,
            resources: resources.clone(),
            blocks: watch::Sender::new(Some(Vec::new())),
            received_bytes: AtomicUsize::default(),
            idle_assembler: Mutex::default(),
            claim: Mutex::default(),
            projection: OnceLock::new(),
            is_settled: AtomicBool::default(),
        })
    }

    /// Returns the number of bytes in the complete blocks.
    pub fn count_written_bytes(&self) -> usize {
        let block_count = self.blocks.borrow().as_ref().map_or(0, Vec::len);
        self.length.min(block_count * BLOCK_BYTES)
    }

    /// Returns whether the node has every block.
    pub fn is_complete(&self) -> bool {
        self.count_written_bytes() == self.length
    }

    /// Returns once the node has every block, or has discarded the body.
    pub async fn wait_until_complete(&self) {
        self.wait_for_block((self.length - 1) / BLOCK_BYTES).await;
    }

    /// Returns for how long the block with the byte at `offset` has been complete.
    pub fn get_age(&self, offset: u64) -> Duration {
        let blocks = self.blocks.borrow();
        let offset = Some(offset as usize).filter(|&offset| offset < self.length);
        let block = offset.and_then(|offset| blocks.as_ref()?.get(offset / BLOCK_BYTES));
        block.map_or(Duration::ZERO, |block| block.added_at.elapsed())
    }

    pub(super) fn is_discarded(&self) -> bool {
        self.blocks.borrow().is_none()
    }

    /// Frees the body. Every later read fails.
    pub(super) fn discard(&self) {
        self.blocks.send_replace(None);
        self.idle_assembler.lock().take();
    }

    pub(super) fn add_block(&self, location: Location) {
        let added_at = Instant::now();
        (self.blocks).send_modify(|blocks| {
            if let Some(blocks) = blocks {
                blocks.push(Block { location, added_at });
            }
        });
    }

    /// Returns the indices of the blocks that are in memory. Blocks are spilled in order.
    pub(super) fn find_resident_blocks(&self) -> Range<usize> {
        let blocks = self.blocks.borrow();
        let blocks = blocks.as_deref().unwrap_or_default();
        blocks.partition_point(|it| matches!(it.location, Location::File(_)))..blocks.len()
    }

    /// Returns the memory of those blocks.
    pub(super) fn count_resident_bytes(&self) -> usize {
        let Range { start, end } = self.find_resident_blocks();
        count_page_bytes(
            self.length
                .min(end * BLOCK_BYTES)
                .saturating_sub(start * BLOCK_BYTES),
        )
    }

    /// Returns the pages of block `index` if they are in memory.
    pub(super) fn find_pages(&self, index: usize) -> Option<Bytes> {
        match &self.blocks.borrow().as_ref()?[index].location {
            Location::Memory(pages) => Some(pages.clone()),
            Location::File(_) => None,
        }
    }

    /// Frees the `pages` of block `index`, which are in the file.
    pub(super) fn mark_spilled(&self, index: usize, pages: Bytes) {
        let checksum = crc32fast::hash(&pages[..self.get_block_length(index)]);
        self.blocks.send_modify(|blocks| {
            if let Some(blocks) = blocks {
                blocks[index].location = Location::File(checksum);
            }
        });
    }

    /// Returns `range` of the body, of which the node has every block. A corrupt body is discarded, and gives `None`.
    /// It blocks if the body is spilled.
    pub(super) fn read_range(&self, range: Range<usize>) -> Option<Bytes> {
        Some(match &self.read_pieces(range)?[..] {
            [piece] => piece.clone(),
            pieces => pieces.concat().into(),
        })
    }

    /// Does the same without a copy, with one piece per block.
    pub(super) fn read_pieces(&self, range: Range<usize>) -> Option<Vec<Bytes>> {
        let indices = range.start / BLOCK_BYTES..range.end.div_ceil(BLOCK_BYTES);
        let pieces = indices.map(|index| {
            let (block, start) = (self.read_block(index)?, index * BLOCK_BYTES);
            Some(block.slice(range.start.saturating_sub(start)..block.len().min(range.end - start)))
        });
        pieces.collect()
    }

    fn get_block_length(&self, index: usize) -> usize {
        BLOCK_BYTES.min(self.length - index * BLOCK_BYTES)
    }

    /// Returns `None` if the body is discarded.
    async fn wait_for_block(&self, index: usize) -> Option<Location> {
        let mut receiver = self.blocks.subscribe();
        let blocks = receiver.wait_for(|it| it.as_ref().is_none_or(|it| it.len() > index));
        Some(blocks.await.ok()?.as_ref()?[index].location.clone())
    }

    fn read_block(&self, index: usize) -> Option<Bytes> {
        let location = self.blocks.borrow().as_ref()?[index].location.clone();
        let checksum = match location {
            Location::Memory(pages) => return Some(pages.slice(..self.get_block_length(index))),
            Location::File(checksum) => checksum,
        };
        let read = || {
            let block = self.read_file(index)?;
            (crc32fast::hash(&block) == checksum)
                .then_some(block)
                .ok_or_else(|| io::Error::other(format!("block {index} has changed")))
        };
        self.repeat_read(read)
    }

    /// Returns block `index` of the file, unchecked.
    pub(super) fn read_file(&self, index: usize) -> io::Result<Bytes> {
        self.resources.observer.inject_fault("spill_read")?;
        let length = self.get_block_length(index);
        let mut pages = self.resources.pool.take_pages(length);
        let position = self.file.1 + (index * BLOCK_BYTES) as u64;
        File::open(&self.file.0)?.read_exact_at(&mut pages[..length], position)?;
        Ok(Bytes::from_owner(pages).slice(..length))
    }

    /// Repeats a checked `read` of the file, and discards the body if it keeps failing.
    pub(super) fn repeat_read<T>(&self, read: impl Fn() -> io::Result<T>) -> Option<T> {
        let result = (1..MAX_READ_ATTEMPTS).fold(read(), |result, _| {
            result.or_else(|_| {
                #[cfg(target_os = "linux")]
                rustix::fs::fadvise(
                    File::open(&self.file.0)?,
                    0,
                    None,
                    rustix::fs::Advice::DontNeed,
                )?;
                read()
            })
        });
        // The file of a discarded body may be overwritten or deleted.
        if let Err(cause) = &result
            && !self.is_discarded()
        {
            self.discard();
            let (bank, round) = (self.header.bank, self.header.get_round_id());
            let message = format!("the stored body of bank {bank} in {round} is corrupt: {cause}");
            self.resources.observer.raise_alarm("corrupt_body", message);
        }
        result.ok()
    }

    pub(super) fn is_stored(&self) -> bool {
        self.projection.get().is_some()
    }

    pub(super) fn is_settled(&self) -> bool {
        self.is_settled.load(Relaxed)
    }
}

/// Follows the blocks while they arrive, for the next holder.
impl BodyReader for Arc<Record> {
    async fn read_from(&mut self, offset: usize) -> Option<Bytes> {
        let (record, index) = (self.clone(), offset / BLOCK_BYTES);
        let block = match self.wait_for_block(index).await? {
            Location::Memory(pages) => pages.slice(..self.get_block_length(index)),
            Location::File(_) => run_blocking(move || record.read_block(index)).await?,
        };
        Some(block.slice(offset % BLOCK_BYTES..))
    }
}
