//! What the transfers of one body share, so that each continues where the previous one stopped.

use std::{
    sync::{
        Arc, Weak,
        atomic::{AtomicBool, AtomicU64},
    },
    time::Duration,
};

use bytes::Bytes;
use tokio::{
    sync::{Mutex, watch},
    time::Instant,
};

use super::{Record, budget::RetainedBytes};

/// What the transfers of one body share. One of them writes at a time.
#[derive(Default)]
pub(super) struct Entry {
    pub(super) partial: Arc<Mutex<Partial>>,
    /// The number of transfers so far, and the origin of the newest.
    pub(super) newest_claim: watch::Sender<(u64, Option<Origin>)>,
    /// Whether the bank has made this node repeat work on the body. It could do so for ever, so no later
    /// wait of the body shows a backlog.
    pub(super) is_disrupted: AtomicBool,
    /// The bytes of the body that the latest transfer has reached.
    pub(super) held_bytes: AtomicU64,
    /// What the bank's latest upload had received of its last block. Copies neither read nor replace it.
    pub(super) incomplete_block: parking_lot::Mutex<Option<IncompleteBlock>>,
}

/// The start of the payload of block `index` of `record`.
pub(super) struct IncompleteBlock {
    pub(super) record: Weak<Record>,
    pub(super) index: usize,
    pub(super) payload: RetainedBytes,
}

impl Entry {
    /// Removes the incomplete block, and returns its bytes if they follow the written blocks of `record`.
    pub(super) fn take_incomplete_block(&self, record: &Arc<Record>) -> Option<Bytes> {
        let block = self.incomplete_block.lock().take()?;
        let is_next = block.record.ptr_eq(&Arc::downgrade(record))
            && block.index == record.count_written_blocks();
        block.payload.take_bytes().filter(|_| is_next)
    }
}

#[derive(Default)]
pub(super) struct Partial {
    /// A body keeps its slot, so repeated uploads take no more space.
    pub(super) slot: Option<u64>,
    /// The blocks at which the next transfer continues.
    pub(super) record: Option<Arc<Record>>,
    resumption_count: u32,
    pub(super) next_resumption: Option<Instant>,
}

impl Partial {
    /// A short call makes the node hash every written block again, so a bank that keeps reconnecting
    /// gets no more of that work than it could cause by sending.
    pub(super) fn record_resumption(&mut self, record: &Record) {
        self.resumption_count += 1;
        let seconds = record.count_written_bytes() as f64 / MAX_REHASH_BYTES_PER_SECOND;
        self.next_resumption = (self.resumption_count >= UNPACED_RESUMPTION_COUNT)
            .then(|| Instant::now() + Duration::from_secs_f64(seconds));
    }
}

const UNPACED_RESUMPTION_COUNT: u32 = 4;

const MAX_REHASH_BYTES_PER_SECOND: f64 = 20e6;

/// Who sends a body.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Origin {
    /// Its bank.
    Bank,
    /// Another holder.
    Node,
}
