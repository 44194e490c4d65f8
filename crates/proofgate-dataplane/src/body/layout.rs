//! The position of a body's bytes in its record.
//!
//! A record is a prefix that holds the header, then the payload, then zeros up to a whole page. It is
//! written and checked in blocks, of which the first includes the prefix.

use std::ops::Range;

use crate::pages::PAGE_BYTES;

pub use proofgate_core::flow::BLOCK_BYTES;
/// The prefix is one length byte, then the versioned header, then zeros.
pub(super) const PREFIX_BYTES: usize = 256;

/// The layout of the records of one segment.
#[derive(Clone, Copy)]
pub(super) struct Layout {
    pub payload_length: usize,
}

impl Layout {
    pub fn get_record_length(self) -> usize {
        (PREFIX_BYTES + self.payload_length).next_multiple_of(PAGE_BYTES)
    }

    pub fn count_blocks(self) -> usize {
        self.get_record_length().div_ceil(BLOCK_BYTES)
    }

    /// Returns the index of the block that holds the payload byte at `offset`.
    pub fn find_block(self, offset: usize) -> usize {
        (PREFIX_BYTES + offset) / BLOCK_BYTES
    }

    /// Returns the number of payload bytes in the first `block_count` blocks.
    pub fn count_payload_bytes(self, block_count: usize) -> usize {
        (block_count * BLOCK_BYTES)
            .saturating_sub(PREFIX_BYTES)
            .min(self.payload_length)
    }

    /// Returns the payload bytes of block `index`.
    pub fn get_payload_range(self, index: usize) -> Range<usize> {
        self.count_payload_bytes(index)..self.count_payload_bytes(index + 1)
    }
}
