//! Cuts the pieces of an upload into the blocks of its record.

use std::sync::Arc;

use bytes::{Buf, BufMut, Bytes};
use proofgate_proto::upload::EAGER_BYTES;

use super::{layout::PREFIX_BYTES, segment::Segment};
use crate::pages::Pages;

/// A whole block.
pub(super) struct Block {
    pub index: usize,
    /// What is written, with zeros for the prefix and the padding.
    pub pages: Bytes,
    pub payload: Bytes,
}

pub(super) struct BlockAssembler {
    segment: Arc<Segment>,
    /// The index of the next block.
    index: usize,
    /// That block's pages, and the number of payload bytes in them.
    partial: Option<(Pages, usize)>,
    unread: Bytes,
    /// The sender has sent its eager bytes without knowing that they are on disk.
    duplicate_count: usize,
}

impl BlockAssembler {
    /// Starts at block `index`.
    pub fn new(segment: Arc<Segment>, index: usize) -> Self {
        Self {
            duplicate_count: EAGER_BYTES.min(segment.layout.count_payload_bytes(index)),
            segment,
            index,
            partial: None,
            unread: Bytes::new(),
        }
    }

    /// Returns whether the last block has been taken.
    pub fn is_complete(&self) -> bool {
        self.index == self.segment.layout.count_blocks()
    }

    /// Returns whether bytes have arrived that are in no block yet.
    pub fn has_unread(&self) -> bool {
        !self.unread.is_empty()
    }

    /// Adds the piece for which [`Self::take_block`] has asked, and returns the number of its new bytes.
    pub fn add_piece(&mut self, mut piece: Bytes) -> usize {
        let skipped_count = self.duplicate_count.min(piece.len());
        piece.advance(skipped_count);
        self.duplicate_count -= skipped_count;
        self.unread = piece;
        self.unread.len()
    }

    /// Returns the next block of an incomplete record, or `None` if it needs a further piece.
    pub fn take_block(&mut self) -> Option<Block> {
        let start = if self.index == 0 { PREFIX_BYTES } else { 0 };
        let end = start + self.segment.layout.get_payload_range(self.index).len();
        let (mut pages, filled_count) = self.partial.take().unwrap_or_else(|| {
            let mut pages = self.segment.pool.take_pages(end);
            pages[..start].fill(0);
            pages[end..].fill(0);
            (pages, 0)
        });
        let mut unfilled = &mut pages[start + filled_count..end];
        unfilled.put((&mut self.unread).take(unfilled.len()));
        if !unfilled.is_empty() {
            let filled_count = end - start - unfilled.len();
            self.partial = Some((pages, filled_count));
            return None;
        }
        let pages = Bytes::from_owner(pages);
        self.index += 1;
        Some(Block {
            index: self.index - 1,
            payload: pages.slice(start..end),
            pages,
        })
    }
}
