//! The running sum of masked updates.

use std::ops::Range;

use crate::arithmetic::modulus::{CHUNK_LEN, Modulus};
use crate::error::SumError;
use crate::layout::blocks::assert_within;
use crate::layout::multiplier::Multiplier;
use crate::layout::parameters::Parameters;
use crate::protocol::encoding::{FORMAT_VERSION, Reader, check_length};

/// The sum of masked updates modulo the masking moduli, in all of their blocks or in a range.
#[derive(Clone)]
pub struct MaskedSum {
    pub(crate) parameters: Parameters,
    blocks: Range<usize>,
    pub(crate) residues: Vec<u32>,
}

impl MaskedSum {
    /// Returns the empty sum of whole masked updates.
    pub fn new(parameters: &Parameters) -> Self {
        Self::new_range(parameters, parameters.list_blocks())
    }

    /// Returns the empty sum of `blocks`. Its terms are the bytes of a masked update that
    /// [`Parameters::get_packed_range`] selects. Panics if `blocks` exceeds the block count.
    pub fn new_range(parameters: &Parameters, blocks: Range<usize>) -> Self {
        assert_within(&blocks, &parameters.list_blocks());
        Self {
            parameters: *parameters,
            residues: vec![0; parameters.count_residues(blocks.clone())],
            blocks,
        }
    }

    /// The blocks that this sum covers.
    pub fn get_blocks(&self) -> Range<usize> {
        self.blocks.clone()
    }

    /// Adds a masked update. On error the sum is unchanged.
    pub fn add(&mut self, masked_update: &[u8]) -> Result<(), SumError> {
        self.add_multiple(masked_update, Multiplier::ONE)
    }

    /// Adds a multiple of a masked update. On error the sum is unchanged.
    pub fn add_multiple(
        &mut self,
        masked_update: &[u8],
        multiplier: Multiplier,
    ) -> Result<(), SumError> {
        let packed_len = self.parameters.get_packed_range(self.get_blocks()).len();
        check_length("masked update", masked_update, packed_len)?;
        let mut apply_until_error = |multiplier: Multiplier| {
            let mut buffer = [0; CHUNK_LEN];
            for part in self.parameters.list_parts(self.blocks.clone()) {
                let (modulus, packed) = (part.modulus, &masked_update[part.bytes]);
                let factor = multiplier.get_factor(part.is_weighted);
                for (index, sums) in self.residues[part.residues]
                    .chunks_mut(CHUNK_LEN)
                    .enumerate()
                {
                    modulus.unpack(packed, index * CHUNK_LEN, &mut buffer[..sums.len()])?;
                    modulus.add_multiple(sums, &buffer, factor);
                }
            }
            Ok(())
        };
        // The second pass reverts the chunks before the malformed one.
        apply_until_error(multiplier).or_else(|_| apply_until_error(-multiplier))
    }

    /// Adds another sum. Panics if it has other parameters, or a block that this sum lacks.
    pub fn merge(&mut self, other: &Self) {
        assert_eq!(
            self.parameters, other.parameters,
            "merged sums must have equal parameters"
        );
        let indices = self
            .parameters
            .locate_blocks(other.get_blocks(), &self.blocks);
        self.parameters.combine_blocks(
            other.get_blocks(),
            Modulus::add_vector,
            &mut self.residues[indices],
            &other.residues,
        );
    }

    /// Adds a multiple of this sum's blocks of `encoded`, the encoding of a sum of whole masked updates.
    /// On error the sum is unchanged.
    pub fn merge_encoded(
        &mut self,
        encoded: &[u8],
        multiplier: Multiplier,
    ) -> Result<(), SumError> {
        let packed_len = self.parameters.get_masked_update_len();
        let packed = Reader::new("masked sum", encoded, 1 + packed_len)?.read_bytes(packed_len);
        self.add_multiple(
            &packed[self.parameters.get_packed_range(self.get_blocks())],
            multiplier,
        )
    }

    /// The byte length of the encoding of a sum of whole masked updates.
    pub fn get_encoded_len(parameters: &Parameters) -> usize {
        1 + parameters.get_masked_update_len()
    }

    /// Returns the versioned, canonical encoding. It does not name the blocks.
    pub fn encode(&self) -> Vec<u8> {
        let mut output = vec![FORMAT_VERSION];
        self.parameters
            .pack_blocks(self.get_blocks(), &self.residues, &mut output);
        output
    }

    /// Extends `encoded`, which is empty or the encoding of some blocks, by `next`, the encoding of the following ones.
    pub fn append_encoding(encoded: &mut Vec<u8>, next: &[u8]) {
        encoded.extend_from_slice(&next[usize::from(!encoded.is_empty())..]);
    }

    /// The inverse of [`Self::encode`], for a sum of whole masked updates.
    pub fn decode(parameters: &Parameters, bytes: &[u8]) -> Result<Self, SumError> {
        Self::decode_range(parameters, parameters.list_blocks(), bytes)
    }

    /// The inverse of [`Self::encode`]. Panics if `blocks` exceeds the block count.
    pub fn decode_range(
        parameters: &Parameters,
        blocks: Range<usize>,
        bytes: &[u8],
    ) -> Result<Self, SumError> {
        let packed_len = parameters.get_packed_range(blocks.clone()).len();
        let packed = Reader::new("masked sum", bytes, 1 + packed_len)?.read_bytes(packed_len);
        let mut sum = Self::new_range(parameters, blocks.clone());
        parameters.unpack_blocks(blocks, packed, &mut sum.residues)?;
        Ok(sum)
    }
}
