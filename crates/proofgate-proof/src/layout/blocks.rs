//! Vectors of residues that span segments, addressed by block.
//!
//! A packed vector is a sequence of blocks of 256 residues. Each segment has its own modulus and is
//! zero-padded to whole blocks. An unpacked vector has no padding.

use std::ops::Range;

use crate::arithmetic::modulus::{BLOCK_LEN, Modulus};
use crate::error::VerifyError;
use crate::layout::parameters::Parameters;

/// The number of blocks of a shard, which then packs into 1 MiB at most.
const SHARD_BLOCK_COUNT: usize = 1024;

/// `Modulus::add_vector` or `Modulus::subtract_vector`.
type VectorOperation = fn(Modulus, &mut [u32], &[u32]);

/// The blocks of one segment within a range of blocks. Both ranges start at that range's start.
pub struct Part {
    pub modulus: Modulus,
    pub is_weighted: bool,
    pub residues: Range<usize>,
    pub bytes: Range<usize>,
}

impl Parameters {
    /// The number of blocks of a masked update. A range of blocks can be summed alone.
    pub fn get_block_count(&self) -> usize {
        self.get_end().block
    }

    /// The byte range of `blocks` in a masked update. Panics if they exceed the block count.
    pub fn get_packed_range(&self, blocks: Range<usize>) -> Range<usize> {
        assert_within(&blocks, &self.list_blocks());
        let count_bytes = |end| self.list_parts(0..end).map(|part| part.bytes.len()).sum();
        count_bytes(blocks.start)..count_bytes(blocks.end)
    }

    /// The number of shards. A mask sum is released shard by shard, so that no message grows with
    /// the dimension.
    pub fn get_shard_count(&self) -> usize {
        self.get_block_count().div_ceil(SHARD_BLOCK_COUNT)
    }

    /// Panics unless `shard` is below the shard count.
    pub(crate) fn get_shard_blocks(&self, shard: usize) -> Range<usize> {
        assert!(shard < self.get_shard_count(), "there is no shard {shard}");
        shard * SHARD_BLOCK_COUNT..self.get_block_count().min((shard + 1) * SHARD_BLOCK_COUNT)
    }

    /// Returns the indices of `blocks` in an unpacked vector of the blocks `outer`.
    pub(crate) fn locate_blocks(&self, blocks: Range<usize>, outer: &Range<usize>) -> Range<usize> {
        assert_within(&blocks, outer);
        let count_residues = |end| self.count_residues(outer.start..end);
        count_residues(blocks.start)..count_residues(blocks.end)
    }

    pub(crate) fn list_blocks(&self) -> Range<usize> {
        0..self.get_block_count()
    }

    pub(crate) fn count_residues(&self, blocks: Range<usize>) -> usize {
        self.list_parts(blocks)
            .map(|part| part.residues.len())
            .sum()
    }

    /// Lists one part per segment. It is empty for a segment outside `blocks`.
    pub(crate) fn list_parts(&self, blocks: Range<usize>) -> impl Iterator<Item = Part> {
        let (mut residue_count, mut byte_count) = (0, 0);
        self.get_segments().iter().map(move |segment| {
            let [start, end] = [blocks.start, blocks.end].map(|block| {
                (block.saturating_sub(segment.start.block) * BLOCK_LEN).min(segment.get_dimension())
            });
            let part = Part {
                modulus: segment.modulus,
                is_weighted: segment.is_weighted,
                residues: residue_count..residue_count + (end - start),
                bytes: byte_count..byte_count + segment.modulus.get_packed_len(end - start),
            };
            (residue_count, byte_count) = (part.residues.end, part.bytes.end);
            part
        })
    }

    /// Applies `operation` to two unpacked vectors that start with `blocks`.
    pub(crate) fn combine_blocks(
        &self,
        blocks: Range<usize>,
        operation: VectorOperation,
        sums: &mut [u32],
        terms: &[u32],
    ) {
        for Part {
            modulus, residues, ..
        } in self.list_parts(blocks)
        {
            operation(modulus, &mut sums[residues.clone()], &terms[residues]);
        }
    }

    /// Appends the packed form of `residues`, which holds `blocks`, to `output`.
    pub(crate) fn pack_blocks(&self, blocks: Range<usize>, residues: &[u32], output: &mut Vec<u8>) {
        let start = output.len();
        output.resize(start + self.get_packed_range(blocks.clone()).len(), 0);
        for part in self.list_parts(blocks) {
            (part.modulus).pack(&residues[part.residues], &mut output[start..][part.bytes]);
        }
    }

    /// The inverse of [`Self::pack_blocks`]. The caller has checked the length of `packed`.
    pub(crate) fn unpack_blocks(
        &self,
        blocks: Range<usize>,
        packed: &[u8],
        residues: &mut [u32],
    ) -> Result<(), VerifyError> {
        self.list_parts(blocks).try_for_each(|part| {
            part.modulus
                .unpack(&packed[part.bytes], 0, &mut residues[part.residues])
        })
    }
}

fn assert_within(blocks: &Range<usize>, outer: &Range<usize>) {
    assert!(
        [outer.start, blocks.start, blocks.end, outer.end].is_sorted(),
        "blocks {blocks:?} are not within {outer:?}"
    );
}
