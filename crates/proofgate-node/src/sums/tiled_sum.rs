//! Adds a range of masked updates where they lie in the store's memory, without copying them.

use std::ops::Range;

use bytes::Bytes;
use proofgate_core::Body;
use proofgate_dataplane::body::BLOCK_BYTES;
use proofgate_proof::{MaskedSum, Multiplier, Parameters};

/// The sum of a range of blocks. The store keeps a body in pieces of [`BLOCK_BYTES`], which end inside those blocks.
pub(crate) struct TiledSum {
    parameters: Parameters,
    /// The bytes of the range in each piece, as offsets in a masked update.
    pieces: Vec<Range<usize>>,
    /// Each is within one piece, or is the one block in which a piece ends.
    tiles: Vec<MaskedSum>,
}

impl TiledSum {
    pub fn new(parameters: Parameters, blocks: Range<usize>) -> Self {
        let (bytes, start) = (
            parameters.get_packed_range(blocks.clone()),
            Body::get_proof_end(&parameters),
        );
        let indices =
            (start + bytes.start) / BLOCK_BYTES..(start + bytes.end).div_ceil(BLOCK_BYTES);
        let get_offset = |index: usize| {
            (index * BLOCK_BYTES)
                .saturating_sub(start)
                .clamp(bytes.start, bytes.end)
        };
        let pieces = Vec::from_iter(indices.map(|index| get_offset(index)..get_offset(index + 1)));
        let (all_blocks, mut bounds) = (Vec::from_iter(blocks.clone()), vec![blocks.start]);
        for piece in &pieces {
            let is_whole =
                |&block: &usize| parameters.get_packed_range(block..block + 1).end <= piece.end;
            let block = blocks.start + all_blocks.partition_point(is_whole);
            bounds.extend([block, (block + 1).min(blocks.end)]);
        }
        bounds.sort_unstable();
        bounds.dedup();
        let tiles = bounds
            .windows(2)
            .map(|it| MaskedSum::new_range(&parameters, it[0]..it[1]));
        Self {
            tiles: tiles.collect(),
            parameters,
            pieces,
        }
    }

    /// Adds the masked update whose bytes `read_piece` returns. If that fails, the sum is of no further use.
    pub fn add_update(
        &mut self,
        read_piece: impl Fn(Range<usize>) -> Option<Bytes>,
        multiplier: Multiplier,
    ) -> Option<()> {
        let pieces = (self.pieces.iter().cloned().map(read_piece)).collect::<Option<Vec<_>>>()?;
        for tile in &mut self.tiles {
            let bytes = self.parameters.get_packed_range(tile.get_blocks());
            let overlaps = (self.pieces.iter().zip(&pieces))
                .filter(|(range, _)| range.start < bytes.end && bytes.start < range.end)
                .map(|(range, piece)| {
                    piece.get(
                        bytes.start.saturating_sub(range.start)
                            ..bytes.end.min(range.end) - range.start,
                    )
                });
            match overlaps.collect::<Option<Vec<_>>>()?[..] {
                [whole] => tile.add_multiple(whole, multiplier).ok()?,
                ref parts => tile.add_multiple(&parts.concat(), multiplier).ok()?,
            }
        }
        Some(())
    }

    /// Adds the range of `encoded`, a sum of whole masked updates that this node has encoded.
    pub fn add_encoded(&mut self, encoded: &[u8]) {
        for tile in &mut self.tiles {
            (tile.merge_encoded(encoded, Multiplier::ONE)).expect("this node has encoded it");
        }
    }

    pub fn encode(&self) -> Vec<u8> {
        let mut encoded = Vec::new();
        (self.tiles.iter())
            .for_each(|tile| MaskedSum::append_encoding(&mut encoded, &tile.encode()));
        encoded
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn sum_of_any_range_equals_the_plain_one_and_no_read_spans_two_pieces() {
        let parameters = Parameters::new(400_000, 699, 1 << 20, 3_000, 6).unwrap();
        let (start, block_count) = (
            Body::get_proof_end(&parameters),
            parameters.get_block_count(),
        );
        // Each residue has a zero bit in every byte, so it is below the modulus. The last block has padding.
        let length = parameters.get_packed_range(0..block_count - 1).len();
        let mut update = Vec::from_iter((0..length).map(|_| rand::random::<u8>() & 0x33));
        update.resize(parameters.get_masked_update_len(), 0);
        let (update, multiplier) = (Bytes::from(update), Multiplier::from_weight(5));
        let short_ranges = (0..block_count).map(|block| block..block + 1);
        for blocks in short_ranges.chain([0..block_count, 7..900, 901..block_count]) {
            let mut expected = MaskedSum::new_range(&parameters, blocks.clone());
            let bytes = parameters.get_packed_range(blocks.clone());
            expected.add_multiple(&update[bytes], multiplier).unwrap();
            let read_piece = |bytes: Range<usize>| {
                assert_eq!(
                    (start + bytes.start) / BLOCK_BYTES,
                    (start + bytes.end - 1) / BLOCK_BYTES
                );
                Some(update.slice(bytes))
            };
            let mut sum = TiledSum::new(parameters, blocks);
            sum.add_update(read_piece, multiplier).unwrap();
            assert_eq!(sum.encode(), expected.encode());
        }
    }
}
