//! Cuts the pieces of an upload into blocks, and digests each block while it is in the processor's cache.

use std::sync::Arc;

use bytes::{Buf, BufMut, Bytes};
use proofgate_core::{Body, Header, flow::BLOCK_BYTES};
use proofgate_proof::RoundContext;

use super::digester::{Digester, Mismatch};
use crate::pages::{Charge, PagePool, Pages};

/// The state of an incomplete body, which passes from each of its transfers to the next.
pub(super) struct Assembler {
    pool: Arc<PagePool>,
    length: usize,
    /// The number of bytes so far.
    pub offset: usize,
    incomplete_block: Option<Pages>,
    pub digester: Digester,
    /// The memory of `digester`. Its projector is smaller than the proof that it replaces.
    _charge: Charge,
}

impl Assembler {
    pub fn new(pool: &Arc<PagePool>, context: &Arc<RoundContext>, header: &Header) -> Self {
        Self {
            pool: pool.clone(),
            length: Body::get_length(&context.parameters),
            offset: 0,
            incomplete_block: None,
            digester: Digester::new(context.clone(), header.clone()),
            _charge: pool.charge_bytes(Body::get_proof_end(&context.parameters)),
        }
    }

    /// Takes bytes of `piece` up to the end of the next block. Returns that block's pages once it is complete.
    pub fn fill_block(&mut self, piece: &mut Bytes) -> Result<Option<Bytes>, Mismatch> {
        let filled_count = self.offset % BLOCK_BYTES;
        let block_length = BLOCK_BYTES.min(self.length - (self.offset - filled_count));
        let pages =
            (self.incomplete_block).get_or_insert_with(|| self.pool.take_pages(block_length));
        let byte_count = piece.len().min(block_length - filled_count);
        (&mut pages[filled_count..]).put(piece.take(byte_count));
        self.offset += byte_count;
        if filled_count + byte_count < block_length {
            return Ok(None);
        }
        self.digester.update(&pages[..block_length])?;
        Ok(self.incomplete_block.take().map(Bytes::from_owner))
    }
}
