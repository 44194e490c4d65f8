//! Buffers for direct I/O, and a pool that keeps them between blocks.
//!
//! A pooled buffer needs no zeroing and causes no page faults: `journal/vector-arithmetic.md`.

use std::{
    collections::BTreeMap,
    ops::{Deref, DerefMut, RangeInclusive},
    sync::{Arc, Weak},
};

use parking_lot::Mutex;

/// Direct I/O needs offsets, lengths and addresses that are multiples of this.
pub(crate) const PAGE_BYTES: usize = 4_096;
/// A smaller buffer is cheap to allocate, and a larger one is rare.
const POOLED_BYTES: RangeInclusive<usize> = 64 << 10..=8 << 20;
const MAX_IDLE_BYTES: usize = 64 << 20;

/// The buffers that are not in use.
#[derive(Default)]
pub(crate) struct PagePool(Arc<Mutex<IdleBuffers>>);

#[derive(Default)]
struct IdleBuffers {
    /// One stack per length, so that the next buffer is the likeliest to be in a cache.
    stacks: BTreeMap<usize, Vec<Vec<u8>>>,
    byte_count: usize,
}

/// Whole pages at an aligned address. They return to their pool on drop.
pub(crate) struct Pages {
    storage: Vec<u8>,
    start: usize,
    length: usize,
    pool: Weak<Mutex<IdleBuffers>>,
}

impl PagePool {
    /// Returns `length` bytes, rounded up to whole pages. They hold the bytes of their previous use.
    pub fn take_pages(&self, length: usize) -> Pages {
        let length = length.next_multiple_of(PAGE_BYTES);
        let (storage, pool) = if POOLED_BYTES.contains(&length) {
            let storage_length = length.next_power_of_two() + PAGE_BYTES;
            let idle_storage = self.0.lock().pop(storage_length);
            let storage = idle_storage.unwrap_or_else(|| vec![0; storage_length]);
            (storage, Arc::downgrade(&self.0))
        } else {
            (vec![0; length + PAGE_BYTES], Weak::new())
        };
        Pages {
            start: storage.as_ptr().align_offset(PAGE_BYTES),
            storage,
            length,
            pool,
        }
    }

    /// Frees the idle buffers.
    pub fn clear(&self) {
        let _buffers = std::mem::take(&mut *self.0.lock());
    }
}

impl IdleBuffers {
    fn pop(&mut self, length: usize) -> Option<Vec<u8>> {
        let storage = self.stacks.get_mut(&length)?.pop()?;
        self.byte_count -= length;
        Some(storage)
    }
}

impl Drop for Pages {
    fn drop(&mut self) {
        let Some(pool) = self.pool.upgrade() else {
            return;
        };
        let (mut idle, length) = (pool.lock(), self.storage.len());
        if idle.byte_count + length <= MAX_IDLE_BYTES {
            idle.byte_count += length;
            (idle.stacks.entry(length).or_default()).push(std::mem::take(&mut self.storage));
        }
    }
}

impl Deref for Pages {
    type Target = [u8];

    fn deref(&self) -> &[u8] {
        &self.storage[self.start..][..self.length]
    }
}

impl DerefMut for Pages {
    fn deref_mut(&mut self) -> &mut [u8] {
        &mut self.storage[self.start..][..self.length]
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
    fn pages_are_aligned_and_reused_only_after_their_drop() {
        let pool = PagePool::default();
        for length in [1, 4_097, 200_000, 256 << 10, 9 << 20] {
            let mut first = pool.take_pages(length);
            assert_eq!(first.len(), length.next_multiple_of(PAGE_BYTES));
            assert!(first.as_ptr().addr().is_multiple_of(PAGE_BYTES));
            first.fill(7);
            pool.take_pages(length).fill(8);
            assert!(first.iter().all(|&byte| byte == 7));
            drop(first);
            let is_reused = pool.take_pages(length)[0] == 7;
            assert_eq!(is_reused, POOLED_BYTES.contains(&length));
        }
    }

    #[test]
    fn idle_buffers_are_bounded_and_can_be_freed() {
        let pool = PagePool::default();
        drop([(); 20].map(|()| pool.take_pages(4 << 20)));
        assert_eq!(pool.0.lock().byte_count, 15 * ((4 << 20) + PAGE_BYTES));
        pool.clear();
        assert!(pool.0.lock().stacks.is_empty());
    }
}
