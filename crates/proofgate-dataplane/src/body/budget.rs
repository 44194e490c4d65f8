//! The memory of all transfers into one node.
//!
//! A transfer reserves a working set and the smallest windows, in order of arrival. The remainder is
//! shared equally as larger windows: one bounds the bytes that the sender may have in flight, and one
//! the blocks that wait to be forwarded. No transfer waits for another node while it holds a reservation.

use std::sync::{
    Arc,
    atomic::{AtomicUsize, Ordering::Relaxed},
};

use tokio::sync::{OwnedSemaphorePermit, Semaphore};

use super::BLOCK_BYTES;

const KIB: usize = 1_024;
const MIN_WINDOW_BYTES: usize = BLOCK_BYTES;
/// This fills 1 Gbit/s at a round trip of 250 ms.
pub(super) const MAX_WINDOW_BYTES: usize = 32 << 20;

pub(super) struct Budget {
    capacity_bytes: usize,
    kibibytes: Arc<Semaphore>,
    active_count: AtomicUsize,
    waiting_count: AtomicUsize,
}

/// The memory of one transfer. It is returned on drop.
pub(super) struct Reservation {
    budget: Arc<Budget>,
    working_bytes: usize,
    _permit: OwnedSemaphorePermit,
}

/// Counts one waiting transfer for as long as it lives.
struct WaitingGuard<'a>(&'a Budget);

impl Budget {
    pub fn new(capacity_bytes: usize) -> Arc<Self> {
        Arc::new(Self {
            capacity_bytes,
            kibibytes: Arc::new(Semaphore::new(capacity_bytes / KIB)),
            active_count: AtomicUsize::new(0),
            waiting_count: AtomicUsize::new(0),
        })
    }

    /// Returns whether transfers wait for memory.
    pub fn is_exhausted(&self) -> bool {
        self.waiting_count.load(Relaxed) > 0
    }

    /// Waits for the memory to receive a body of `body_length` bytes, whose commitment and proof end at `proof_end`.
    pub async fn reserve(self: &Arc<Self>, proof_end: usize, body_length: usize) -> Reservation {
        // The projector is smaller than the proof that it replaces.
        let working_bytes = proof_end + body_length.min(BLOCK_BYTES);
        let needed_bytes = working_bytes + body_length.min(2 * MIN_WINDOW_BYTES);
        let needed_kib = (needed_bytes.min(self.capacity_bytes) / KIB) as u32;
        let permit = match self.kibibytes.clone().try_acquire_many_owned(needed_kib) {
            Ok(permit) => permit,
            Err(_) => {
                self.waiting_count.fetch_add(1, Relaxed);
                let _waiting = WaitingGuard(self);
                let permit = self.kibibytes.clone().acquire_many_owned(needed_kib).await;
                permit.expect("the semaphore is never closed")
            }
        };
        self.active_count.fetch_add(1, Relaxed);
        Reservation {
            budget: self.clone(),
            working_bytes,
            _permit: permit,
        }
    }
}

impl Reservation {
    /// Returns the current size of each of the two windows.
    pub fn get_window(&self) -> usize {
        let share = self.budget.capacity_bytes / self.budget.active_count.load(Relaxed);
        (share.saturating_sub(self.working_bytes) / 2).clamp(MIN_WINDOW_BYTES, MAX_WINDOW_BYTES)
    }
}

impl Drop for Reservation {
    fn drop(&mut self) {
        self.budget.active_count.fetch_sub(1, Relaxed);
    }
}

impl Drop for WaitingGuard<'_> {
    fn drop(&mut self) {
        self.0.waiting_count.fetch_sub(1, Relaxed);
    }
}
