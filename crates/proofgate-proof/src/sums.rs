//! Running sums of masked updates, masks and commitments.

use std::ops::Range;

use crrl::ristretto255::Point;
use curve25519_dalek::RistrettoPoint;
use zeroize::Zeroizing;

use crate::blocks::{VectorOperation, assert_within};
use crate::encoding::{FORMAT_VERSION, Reader, check_length, write_scalars};
use crate::error::{SumError, VerifyError};
use crate::field::{Scalar, SecretScalars};
use crate::generators::decompress_point;
use crate::keys::SecretKey;
use crate::messages::Commitment;
use crate::modulus::{CHUNK_LEN, Modulus};
use crate::parameters::{Parameters, RoundContext};
use crate::seed::MaskSeed;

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
        self.apply(masked_update, Modulus::add_vector, Modulus::subtract_vector)
    }

    /// Subtracts a masked update. On error the sum is unchanged.
    pub fn subtract(&mut self, masked_update: &[u8]) -> Result<(), SumError> {
        self.apply(masked_update, Modulus::subtract_vector, Modulus::add_vector)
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

    /// Adds this sum's blocks of `encoded`, the encoding of a sum of whole masked updates. On error
    /// the sum is unchanged.
    pub fn merge_encoded(&mut self, encoded: &[u8]) -> Result<(), SumError> {
        let packed_len = self.parameters.get_masked_update_len();
        let packed = Reader::new("masked sum", encoded, 1 + packed_len)?.read_bytes(packed_len);
        self.add(&packed[self.parameters.get_packed_range(self.get_blocks())])
    }

    /// Returns the versioned, canonical encoding. It does not name the blocks.
    pub fn encode(&self) -> Vec<u8> {
        let mut output = Vec::new();
        self.extend_encoding(&mut output);
        output
    }

    /// Extends `encoded`, which is empty or the encoding of the preceding blocks, by this sum's blocks.
    pub fn extend_encoding(&self, encoded: &mut Vec<u8>) {
        if encoded.is_empty() {
            encoded.push(FORMAT_VERSION);
        }
        self.parameters
            .pack_blocks(self.get_blocks(), &self.residues, encoded);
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

    /// Applies `operation` in one pass. If a chunk is malformed, reverts the chunks before it.
    fn apply(
        &mut self,
        packed: &[u8],
        operation: VectorOperation,
        inverse: VectorOperation,
    ) -> Result<(), SumError> {
        let packed_len = self.parameters.get_packed_range(self.get_blocks()).len();
        check_length("masked update", packed, packed_len)?;
        let mut apply_until_error = |operation: VectorOperation| {
            let mut buffer = [0; CHUNK_LEN];
            for part in self.parameters.list_parts(self.blocks.clone()) {
                let (modulus, packed) = (part.modulus, &packed[part.bytes]);
                for (index, sums) in self.residues[part.residues]
                    .chunks_mut(CHUNK_LEN)
                    .enumerate()
                {
                    modulus.unpack(packed, index * CHUNK_LEN, &mut buffer[..sums.len()])?;
                    operation(modulus, sums, &buffer);
                }
            }
            Ok(())
        };
        apply_until_error(operation).or_else(|_| apply_until_error(inverse))
    }
}

/// The sum of one subset's masks and row blinders over a set of banks, whole or in one shard. The
/// row blinders belong to the first shard. Erased on drop.
#[derive(Clone)]
pub struct MaskSum {
    pub(crate) parameters: Parameters,
    pub(crate) blocks: Range<usize>,
    pub(crate) residues: Zeroizing<Vec<u32>>,
    pub(crate) row_blinders: SecretScalars,
}

impl MaskSum {
    /// Returns the empty sum.
    pub fn new(parameters: &Parameters) -> Self {
        Self::new_range(parameters, parameters.list_blocks())
    }

    /// Returns the empty sum of one shard. Panics unless `shard` is below the shard count.
    pub fn new_shard(parameters: &Parameters, shard: usize) -> Self {
        Self::new_range(parameters, parameters.get_shard_blocks(shard))
    }

    fn new_range(parameters: &Parameters, blocks: Range<usize>) -> Self {
        let row_count = usize::from(blocks.start == 0) * parameters.get_end().row;
        Self {
            parameters: *parameters,
            residues: vec![0; parameters.count_residues(blocks.clone())].into(),
            row_blinders: vec![Scalar::default(); row_count].into(),
            blocks,
        }
    }

    /// Adds the mask that `bank` shares with `subset`. On error the sum is unchanged.
    pub fn add(
        &mut self,
        context: &RoundContext,
        bank: u32,
        subset: usize,
        commitment: &[u8],
        key: &SecretKey,
    ) -> Result<(), SumError> {
        let parameters = &context.parameters;
        if self.parameters != *parameters || self.blocks != parameters.list_blocks() {
            return Err(SumError::ParameterMismatch);
        }
        if subset >= parameters.get_subset_count()
            || context.subset_keys.get(subset) != Some(&key.get_public_key())
        {
            return Err(SumError::SubsetKey { subset });
        }
        let encapsulation = Commitment::decode(parameters, commitment)?.encapsulations[subset];
        let seed = MaskSeed::decapsulate(context, bank, subset, &encapsulation, key)
            .ok_or(SumError::Decapsulation { subset })?;
        let mut buffer = Zeroizing::new([0; CHUNK_LEN]);
        for segment in parameters.get_segments() {
            let seed = seed.derive_segment_seed(segment);
            let mut mask = seed.open_mask_stream(segment.modulus);
            let chunks = self.residues[segment.get_coordinates()].chunks_mut(CHUNK_LEN);
            for (index, sums) in chunks.enumerate() {
                mask.fill(index * CHUNK_LEN, &mut buffer[..sums.len()]);
                segment.modulus.add_vector(sums, &*buffer);
            }
            add_elements(
                &mut self.row_blinders[segment.get_rows()],
                &seed.derive_row_blinders(segment),
            );
        }
        Ok(())
    }

    /// Adds this sum's blocks of another sum. Panics if that has other parameters, or lacks a block.
    pub fn merge(&mut self, other: &Self) {
        assert_eq!(
            self.parameters, other.parameters,
            "merged sums must have equal parameters"
        );
        let indices = self
            .parameters
            .locate_blocks(self.blocks.clone(), &other.blocks);
        self.parameters.combine_blocks(
            self.blocks.clone(),
            Modulus::add_vector,
            &mut self.residues,
            &other.residues[indices],
        );
        add_elements(&mut self.row_blinders, &other.row_blinders);
    }

    /// Returns the versioned, canonical encoding.
    pub fn encode(&self) -> Vec<u8> {
        let mut output = vec![FORMAT_VERSION];
        write_scalars(&mut output, self.row_blinders.iter());
        self.parameters
            .pack_blocks(self.blocks.clone(), &self.residues, &mut output);
        output
    }

    /// The inverse of [`Self::encode`], for one shard. Panics unless `shard` is below the shard count.
    pub fn decode(parameters: &Parameters, shard: usize, bytes: &[u8]) -> Result<Self, SumError> {
        let mut sum = Self::new_shard(parameters, shard);
        let row_count = sum.row_blinders.len();
        let packed_len = parameters.get_packed_range(sum.blocks.clone()).len();
        let mut reader = Reader::new("mask sum", bytes, 1 + 32 * row_count + packed_len)?;
        sum.row_blinders = reader.read_scalars(row_count)?.into();
        let packed = reader.read_bytes(packed_len);
        parameters.unpack_blocks(sum.blocks.clone(), packed, &mut sum.residues)?;
        Ok(sum)
    }
}

/// The sum of the row commitments of a set of banks.
#[derive(Clone)]
pub struct CommitmentSum {
    pub(crate) parameters: Parameters,
    /// Adding a commitment is mostly decompression, which is faster in `crrl`.
    rows: Vec<Point>,
}

impl CommitmentSum {
    /// Returns the empty sum.
    pub fn new(parameters: &Parameters) -> Self {
        Self {
            parameters: *parameters,
            rows: vec![Point::NEUTRAL; parameters.get_end().row],
        }
    }

    /// Adds a commitment. On error the sum is unchanged.
    pub fn add(&mut self, commitment: &[u8]) -> Result<(), SumError> {
        let commitment = Commitment::decode(&self.parameters, commitment)?;
        let rows = commitment
            .rows
            .iter()
            .map(|bytes| Point::decode(bytes).ok_or(VerifyError::InvalidPoint))
            .collect::<Result<Vec<_>, _>>()?;
        add_elements(&mut self.rows, &rows);
        Ok(())
    }

    /// Adds another sum. Panics if it was created with other parameters.
    pub fn merge(&mut self, other: &Self) {
        assert_eq!(
            self.parameters, other.parameters,
            "merged sums must have equal parameters"
        );
        add_elements(&mut self.rows, &other.rows);
    }

    pub(crate) fn list_rows(&self) -> Vec<RistrettoPoint> {
        let convert = |row: &Point| {
            decompress_point(&row.encode()).expect("both libraries implement RFC 9496")
        };
        self.rows.iter().map(convert).collect()
    }
}

/// Adds `terms` to `sums` element by element.
pub(crate) fn add_elements<T: for<'a> std::ops::AddAssign<&'a T>>(sums: &mut [T], terms: &[T]) {
    for (sum, term) in sums.iter_mut().zip(terms) {
        *sum += term;
    }
}
