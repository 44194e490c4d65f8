//! The memory of bodies: it is counted against a limit, and whole blocks are reused.
//!
//! A pooled buffer needs no zeroing and causes no page faults: `journal/bodies-in-memory.md`.

use std::{
    ops::{Deref, DerefMut},
    sync::Arc,
};

use parking_lot::Mutex;
use proofgate_core::flow::BLOCK_BYTES;
use tokio::sync::Notify;

/// Direct I/O needs offsets, lengths and addresses that are multiples of this.
pub(crate) const PAGE_BYTES: usize = 4_096;
/// The most blocks that one [`PagePool::resize_spare`] allocates.
const RESIZE_STEP_BLOCKS: usize = 64;

#[derive(Default)]
pub(crate) struct PagePool {
    state: Mutex<State>,
    /// Signals a release that leaves the used memory within the limit.
    pub released: Notify,
}

#[derive(Default)]
struct State {
    used_bytes: usize,
    limit_bytes: usize,
    /// A stack, so that the next block is the likeliest to be in a cache.
    spare_blocks: Vec<Vec<u8>>,
}

/// Counts as used memory until it is dropped.
pub(crate) struct Charge(Arc<PagePool>, usize);

/// Whole pages at an aligned address.
pub(crate) struct Pages {
    storage: Vec<u8>,
    start: usize,
    charge: Charge,
}

impl PagePool {
    pub fn charge_bytes(self: &Arc<Self>, byte_count: usize) -> Charge {
        self.state.lock().used_bytes += byte_count;
        Charge(self.clone(), byte_count)
    }

    /// Returns at least `length` bytes, which is at most a block, even beyond the limit. They may hold the bytes of
    /// their previous use.
    pub fn take_pages(self: &Arc<Self>, length: usize) -> Pages {
        let (length, spare) = match length > BLOCK_BYTES / 2 {
            true => (BLOCK_BYTES, self.state.lock().spare_blocks.pop()),
            false => (length.next_multiple_of(PAGE_BYTES), None),
        };
        let storage = spare.unwrap_or_else(|| vec![0; length + PAGE_BYTES]);
        Pages {
            start: storage.as_ptr().align_offset(PAGE_BYTES),
            storage,
            charge: self.charge_bytes(length),
        }
    }

    /// Returns the used and the spare bytes, and the limit.
    pub fn get_usage(&self) -> [usize; 3] {
        let state = self.state.lock();
        let spare_bytes = state.spare_blocks.len() * BLOCK_BYTES;
        [state.used_bytes, spare_bytes, state.limit_bytes]
    }

    pub fn is_over_limit(&self) -> bool {
        let state = self.state.lock();
        state.used_bytes > state.limit_bytes
    }

    pub fn set_limit(&self, limit_bytes: usize) {
        self.state.lock().limit_bytes = limit_bytes;
        self.released.notify_waiters();
    }

    /// Frees or allocates spare blocks, so that they and the used memory approach `total_bytes`. Returns whether
    /// further blocks are missing.
    pub fn resize_spare(&self, total_bytes: usize) -> bool {
        let mut state = self.state.lock();
        let expected_count = total_bytes.saturating_sub(state.used_bytes) / BLOCK_BYTES;
        let kept_count = expected_count.min(state.spare_blocks.len());
        let _excess = state.spare_blocks.split_off(kept_count);
        drop(state);
        let missing_count = expected_count - kept_count;
        for _ in 0..missing_count.min(RESIZE_STEP_BLOCKS) {
            // Unlike zeros, this maps every page.
            let block = vec![1; BLOCK_BYTES + PAGE_BYTES];
            self.state.lock().spare_blocks.push(block);
        }
        missing_count > RESIZE_STEP_BLOCKS
    }
}

impl Drop for Charge {
    fn drop(&mut self) {
        self.0.state.lock().used_bytes -= self.1;
        if !self.0.is_over_limit() {
            self.0.released.notify_waiters();
        }
    }
}

impl Drop for Pages {
    fn drop(&mut self) {
        if self.charge.1 == BLOCK_BYTES {
            let storage = std::mem::take(&mut self.storage);
            self.charge.0.state.lock().spare_blocks.push(storage);
        }
    }
}

impl Deref for Pages {
    type Target = [u8];

    fn deref(&self) -> &[u8] {
        &self.storage[self.start..][..self.charge.1]
    }
}

impl DerefMut for Pages {
    fn deref_mut(&mut self) -> &mut [u8] {
        &mut self.storage[self.start..][..self.charge.1]
    }
}

impl AsRef<[u8]> for Pages {
    fn as_ref(&self) -> &[u8] {
        self
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn pages_are_aligned_and_blocks_are_reused_only_after_their_drop() {
        let pool = Arc::<PagePool>::default();
        for length in [1, 4_097, 200_000, BLOCK_BYTES] {
            let mut first = pool.take_pages(length);
            assert!(first.len() >= length && first.len().is_multiple_of(PAGE_BYTES));
            assert!(first.as_ptr().addr().is_multiple_of(PAGE_BYTES));
            first.fill(7);
            pool.take_pages(length).fill(8);
            assert!(first.iter().all(|&byte| byte == 7));
            assert_eq!(pool.get_usage()[0], first.len());
            drop(first);
            assert_eq!(pool.take_pages(length)[0] == 7, length >= 200_000);
        }
    }

    #[test]
    fn spare_blocks_fill_the_difference_between_the_used_and_the_total_memory() {
        let pool = Arc::<PagePool>::default();
        let _used = pool.take_pages(BLOCK_BYTES);
        for (total_count, spare_count) in [(100, 99), (10, 9), (0, 0)] {
            while pool.resize_spare(total_count * BLOCK_BYTES) {}
            assert_eq!(pool.get_usage()[1], spare_count * BLOCK_BYTES);
        }
    }
}
