//! What the transfers of one body share, so that each continues where the previous one stopped.

use std::sync::{Arc, OnceLock, atomic::AtomicBool};

use parking_lot::Mutex;
use tokio::sync::watch;

use super::record::Record;

/// What the transfers of one body share.
#[derive(Default)]
pub(super) struct Entry {
    /// Held by the transfer that writes.
    pub write_lock: Arc<tokio::sync::Mutex<()>>,
    /// The number of transfers so far, and the origin of the newest.
    pub newest_claim: watch::Sender<(u64, Option<Origin>)>,
    /// Whether the bank has made this node repeat work on the body. It could do so for ever, so no later
    /// wait of the body shows a backlog.
    pub is_disrupted: AtomicBool,
    /// The body keeps its position in the spill file, so repeated uploads take no more space.
    pub spill_offset: OnceLock<u64>,
    pub record: Mutex<Option<Arc<Record>>>,
}

impl Entry {
    /// Returns the whole, partial or discarded body.
    pub fn find_record(&self) -> Option<Arc<Record>> {
        self.record.lock().clone()
    }

    /// Sets the body, and discards the previous one, which has the same position in the spill file.
    pub fn replace_record(&self, record: Arc<Record>) {
        let previous = self.record.lock().replace(record);
        previous.inspect(|it| it.discard());
    }
}

/// Who sends a body.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Origin {
    /// Its bank.
    Bank,
    /// Another holder.
    Node,
}
