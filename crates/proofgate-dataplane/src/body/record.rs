//! The blocks of one body on this node, and a reader that follows them while they arrive.

use std::{io, ops::Range, sync::Arc, time::Duration};

use bytes::Bytes;
use proofgate_core::Header;
use tokio::{
    sync::{broadcast, watch},
    time::Instant,
};

use super::{BLOCK_BYTES, blocks::Block, budget::MAX_WINDOW_BYTES, segment::Segment};

/// A whole or partial body on disk.
pub struct Record {
    pub(super) header: Header,
    pub(super) slot: u64,
    /// [`Segment::count_failed_syncs`] before the first write.
    pub(super) failed_sync_count: u64,
    pub(super) segment: Arc<Segment>,
    pub(super) written: watch::Sender<Vec<WrittenBlock>>,
    /// The index and the payload of new blocks. A block stays in memory until every reader has taken it.
    pub(super) arrivals: broadcast::Sender<(usize, Bytes)>,
}

pub(super) struct WrittenBlock {
    /// The CRC-32 of the payload as it was hashed, so that a later read needs no second hash.
    checksum: u32,
    written_at: Instant,
}

impl Record {
    pub(super) fn new(segment: &Arc<Segment>, header: Header, slot: u64) -> Arc<Self> {
        let capacity = (segment.layout.count_blocks()).min(MAX_WINDOW_BYTES / BLOCK_BYTES);
        Arc::new(Self {
            header,
            slot,
            failed_sync_count: segment.count_failed_syncs(),
            segment: segment.clone(),
            written: watch::Sender::default(),
            arrivals: broadcast::Sender::new(capacity),
        })
    }

    /// Returns the number of bytes of the body that are on disk.
    pub fn count_written_bytes(&self) -> usize {
        (self.segment.layout).count_payload_bytes(self.count_written_blocks())
    }

    /// Returns whether the whole body is on disk.
    pub fn is_complete(&self) -> bool {
        self.count_written_blocks() == self.segment.layout.count_blocks()
    }

    /// Returns once the whole body is on disk.
    pub async fn wait_until_complete(&self) {
        let block_count = self.segment.layout.count_blocks();
        _ = (self.written.subscribe())
            .wait_for(|written| written.len() == block_count)
            .await;
    }

    /// Returns for how long the byte at `offset` has been on disk.
    pub fn get_age(&self, offset: u64) -> Duration {
        let (layout, written) = (self.segment.layout, self.written.borrow());
        let offset = Some(offset as usize).filter(|&offset| offset < layout.payload_length);
        let block = offset.and_then(|offset| written.get(layout.find_block(offset)));
        block.map_or(Duration::ZERO, |block| block.written_at.elapsed())
    }

    pub(super) fn count_written_blocks(&self) -> usize {
        self.written.borrow().len()
    }

    /// Hands the next block to the readers, unless they are `window` bytes behind. They then read it from disk.
    pub(super) fn offer_block(&self, block: &Block, window: usize) {
        if self.arrivals.len() * BLOCK_BYTES < window {
            _ = (self.arrivals).send((block.index, block.payload.clone()));
        }
    }

    /// Notes that the next block is on disk.
    pub(super) fn add_written_block(&self, payload: &[u8]) {
        let block = WrittenBlock {
            checksum: crc32fast::hash(payload),
            written_at: Instant::now(),
        };
        self.written.send_modify(|written| written.push(block));
    }

    /// Reads `range` of the body, which is on disk and not empty, and verifies the blocks that hold it.
    pub(super) fn read_range(&self, range: Range<usize>) -> io::Result<Bytes> {
        let layout = self.segment.layout;
        let blocks = layout.find_block(range.start)..layout.find_block(range.end - 1) + 1;
        let start = layout.count_payload_bytes(blocks.start);
        let end = layout.count_payload_bytes(blocks.end);
        let bytes = self.segment.read_payload(self.slot, start..end)?;
        for index in blocks {
            let block = layout.get_payload_range(index);
            let checksum = crc32fast::hash(&bytes[block.start - start..block.end - start]);
            if checksum != self.written.borrow()[index].checksum {
                return Err(io::Error::other(format!("block {index} has changed")));
            }
        }
        Ok(bytes.slice(range.start - start..range.end - start))
    }
}
