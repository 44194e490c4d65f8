//! Cuts the pieces of an upload into the blocks of its record.

use std::sync::Arc;

use bytes::{Buf, BufMut, Bytes};

use super::{
    Record,
    budget::Budget,
    layout::PREFIX_BYTES,
    partial::{Entry, IncompleteBlock},
};
use crate::pages::Pages;

/// A whole block.
pub(super) struct Block {
    pub index: usize,
    /// What is written, with zeros for the prefix and the padding.
    pub pages: Bytes,
    pub payload: Bytes,
}

pub(super) struct BlockAssembler {
    record: Arc<Record>,
    /// Where the incomplete block is kept on drop, if the sender is the bank.
    retention: Option<(Arc<Entry>, Arc<Budget>)>,
    /// The index of the next block.
    index: usize,
    /// That block's pages, and the number of payload bytes in them.
    partial: Option<(Pages, usize)>,
    unread: Bytes,
    /// The number of bytes of the body that the node had before this transfer.
    pub start_offset: usize,
}

impl BlockAssembler {
    /// Starts after the written blocks of `record`, and after the incomplete block in `retention`.
    pub fn new(record: Arc<Record>, retention: Option<(Arc<Entry>, Arc<Budget>)>) -> Self {
        let unread = (retention.as_ref())
            .and_then(|(entry, _)| entry.take_incomplete_block(&record))
            .unwrap_or_default();
        let start_offset = record.count_written_bytes() + unread.len();
        Self {
            index: record.count_written_blocks(),
            record,
            retention,
            partial: None,
            unread,
            start_offset,
        }
    }

    /// Returns whether the last block has been taken.
    pub fn is_complete(&self) -> bool {
        self.index == self.record.segment.layout.count_blocks()
    }

    /// Returns whether bytes have arrived that are in no block yet.
    pub fn has_unread(&self) -> bool {
        !self.unread.is_empty()
    }

    /// Adds the piece for which [`Self::take_block`] has asked.
    pub fn add_piece(&mut self, piece: Bytes) {
        self.unread = piece;
    }

    /// Returns the next block of an incomplete record, or `None` if it needs a further piece.
    pub fn take_block(&mut self) -> Option<Block> {
        let start = self.get_payload_start();
        let end = start
            + self
                .record
                .segment
                .layout
                .get_payload_range(self.index)
                .len();
        let (mut pages, filled_count) = self.partial.take().unwrap_or_else(|| {
            let mut pages = self.record.segment.pool.take_pages(end);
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

    /// Returns the offset of the payload in the pages of the next block.
    fn get_payload_start(&self) -> usize {
        if self.index == 0 { PREFIX_BYTES } else { 0 }
    }
}

/// On a crowded link a block takes many seconds, so a bank that reconnects as often would never complete one.
impl Drop for BlockAssembler {
    fn drop(&mut self) {
        if let Some((entry, budget)) = &self.retention
            && let Some((pages, filled_count @ 1..)) = &self.partial
        {
            let payload = &pages[self.get_payload_start()..][..*filled_count];
            *entry.incomplete_block.lock() = Some(IncompleteBlock {
                record: Arc::downgrade(&self.record),
                index: self.index,
                payload: budget.retain_bytes(Bytes::copy_from_slice(payload)),
            });
        }
    }
}
