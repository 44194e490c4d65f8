//! The memory of bodies: it is counted against a limit, and whole blocks are reused.
//!
//! A pooled block needs no zeroing and causes no page faults, and huge pages make its first use cheap:
//! `journal/bodies-in-memory.md`.

use std::{
    ops::{Deref, DerefMut},
    slice,
    sync::Arc,
};

use memmap2::{MmapMut, MmapRaw};
use parking_lot::Mutex;
use proofgate_core::flow::BLOCK_BYTES;
use tokio::sync::Notify;

/// Direct I/O needs offsets, lengths and addresses that are multiples of this.
pub(crate) const PAGE_BYTES: usize = 4_096;
/// Blocks are mapped and unmapped in slabs of one huge page.
const SLAB_BYTES: usize = 2 << 20;
/// The most slabs that one [`PagePool::resize_spare`] maps.
const RESIZE_STEP_SLABS: usize = 32;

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
    spare_blocks: Vec<Block>,
}

/// The only handle of [`BLOCK_BYTES`] of a slab, from an offset on.
struct Block(Arc<MmapRaw>, usize);

enum Storage {
    Block(Block),
    /// The pages begin at the first aligned address.
    Heap(Vec<u8>),
}

/// Counts as used memory until it is dropped.
pub(crate) struct Charge(Arc<PagePool>, usize);

/// Whole pages at an aligned address.
pub(crate) struct Pages {
    storage: Storage,
    charge: Charge,
}

/// Returns the memory that the blocks of `length` bytes take.
pub(crate) fn count_page_bytes(length: usize) -> usize {
    match length % BLOCK_BYTES <= BLOCK_BYTES / 2 {
        true => length.next_multiple_of(PAGE_BYTES),
        false => length.next_multiple_of(BLOCK_BYTES),
    }
}

impl PagePool {
    pub fn charge_bytes(self: &Arc<Self>, byte_count: usize) -> Charge {
        self.state.lock().used_bytes += byte_count;
        Charge(self.clone(), byte_count)
    }

    /// Returns at least `length` bytes, which is at most a block, even beyond the limit. They may hold the bytes of
    /// their previous use.
    pub fn take_pages(self: &Arc<Self>, length: usize) -> Pages {
        let length = count_page_bytes(length);
        if length < BLOCK_BYTES {
            return Pages {
                storage: Storage::Heap(vec![0; length + PAGE_BYTES]),
                charge: self.charge_bytes(length),
            };
        }
        let block = loop {
            if let Some(block) = self.state.lock().spare_blocks.pop() {
                break block;
            }
            self.add_slab();
        };
        Pages {
            storage: Storage::Block(block),
            charge: self.charge_bytes(BLOCK_BYTES),
        }
    }

    fn add_slab(&self) {
        let mut slab = MmapMut::map_anon(SLAB_BYTES).expect("cannot map memory for bodies");
        #[cfg(target_os = "linux")]
        let _ = slab.advise(memmap2::Advice::HugePage);
        (slab.iter_mut().step_by(PAGE_BYTES)).for_each(|byte| *byte = 1);
        let slab = Arc::new(MmapRaw::from(slab));
        let blocks = (0..SLAB_BYTES).step_by(BLOCK_BYTES);
        (self.state.lock().spare_blocks).extend(blocks.map(|offset| Block(slab.clone(), offset)));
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

    /// Unmaps or maps slabs, so that the spare and the used memory approach `total_bytes`. Returns whether further
    /// slabs are missing.
    pub fn resize_spare(&self, total_bytes: usize) -> bool {
        const SLAB_BLOCK_COUNT: usize = SLAB_BYTES / BLOCK_BYTES;
        let mut state = self.state.lock();
        let expected_count = total_bytes.saturating_sub(state.used_bytes) / BLOCK_BYTES;
        let spare = &mut state.spare_blocks;
        let missing_count = expected_count.saturating_sub(spare.len()) / SLAB_BLOCK_COUNT;
        let excess_count = spare.len().saturating_sub(expected_count) / SLAB_BLOCK_COUNT;
        let mut unmapped = Vec::new();
        if excess_count > 0 {
            // The next bodies then fill one slab after another, so that their end frees whole slabs.
            spare.sort_unstable_by_key(|block| block.0.as_ptr());
            let slabs = spare.chunk_by(|first, second| Arc::ptr_eq(&first.0, &second.0));
            let unused = slabs.filter(|blocks| blocks.len() == SLAB_BLOCK_COUNT);
            unmapped.extend(unused.take(excess_count).map(|blocks| blocks[0].0.clone()));
            spare.retain(|block| {
                (unmapped.binary_search_by_key(&block.0.as_ptr(), |it| it.as_ptr())).is_err()
            });
        }
        drop(state);
        (0..missing_count.min(RESIZE_STEP_SLABS)).for_each(|_| self.add_slab());
        missing_count > RESIZE_STEP_SLABS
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
        if let Storage::Block(block) =
            std::mem::replace(&mut self.storage, Storage::Heap(Vec::new()))
        {
            self.charge.0.state.lock().spare_blocks.push(block);
        }
    }
}

#[allow(unsafe_code)]
impl Deref for Pages {
    type Target = [u8];

    fn deref(&self) -> &[u8] {
        match &self.storage {
            // SAFETY: the block keeps its slab mapped, and no other block overlaps it.
            Storage::Block(Block(slab, offset)) => unsafe {
                slice::from_raw_parts(slab.as_ptr().add(*offset), BLOCK_BYTES)
            },
            Storage::Heap(bytes) => {
                &bytes[bytes.as_ptr().align_offset(PAGE_BYTES)..][..self.charge.1]
            }
        }
    }
}

#[allow(unsafe_code)]
impl DerefMut for Pages {
    fn deref_mut(&mut self) -> &mut [u8] {
        match &mut self.storage {
            // SAFETY: as in `deref`, and the block is borrowed exclusively.
            Storage::Block(Block(slab, offset)) => unsafe {
                slice::from_raw_parts_mut(slab.as_mut_ptr().add(*offset), BLOCK_BYTES)
            },
            Storage::Heap(bytes) => {
                let start = bytes.as_ptr().align_offset(PAGE_BYTES);
                &mut bytes[start..][..self.charge.1]
            }
        }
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
        let mut used = pool.take_pages(BLOCK_BYTES);
        for (total_count, spare_count) in [(400, 399), (20, 23), (0, 7)] {
            while pool.resize_spare(total_count * BLOCK_BYTES) {}
            assert_eq!(pool.get_usage()[1], spare_count * BLOCK_BYTES);
            used.fill(7);
        }
    }
}
