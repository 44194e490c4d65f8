//! The running sum of one subset's masks.

use std::ops::Range;

use zeroize::Zeroizing;

use crate::arithmetic::field::{Scalar, SecretScalars};
use crate::arithmetic::modulus::Modulus;
use crate::arithmetic::multilinear::add_elements;
use crate::arithmetic::parallel::Executor;
use crate::error::SumError;
use crate::layout::multiplier::Multiplier;
use crate::layout::parameters::{Parameters, RoundContext};
use crate::primitives::keys::SecretKey;
use crate::primitives::stream::ResidueStream;
use crate::protocol::encoding::{FORMAT_VERSION, Reader, write_scalars};
use crate::protocol::messages::Commitment;
use crate::protocol::seed::MaskSeed;

/// The masks of one pass over the sum. Their key schedules stay in the first-level cache.
const MAX_STREAM_COUNT: usize = 16;
/// The residues of one parallel task: about a millisecond per mask.
const TASK_LEN: usize = 1 << 21;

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
        self.add_all(context, subset, key, [(bank, commitment, Multiplier::ONE)])
    }

    /// Adds multiples of the masks of banks, each given with its commitment, in one pass over the sum.
    /// From 65,536 coordinates on it uses the ambient rayon pool. On error the sum is unchanged.
    pub fn add_all<'a>(
        &mut self,
        context: &RoundContext,
        subset: usize,
        key: &SecretKey,
        commitments: impl IntoIterator<Item = (u32, &'a [u8], Multiplier), IntoIter: ExactSizeIterator>,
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
        let commitments = commitments.into_iter();
        // The full capacity is reserved so that growth leaves no copy of a secret in freed memory.
        let mut seeds = Vec::with_capacity(commitments.len());
        for (bank, commitment, multiplier) in commitments {
            let encapsulation = Commitment::decode(parameters, commitment)?.encapsulations[subset];
            let seed = MaskSeed::decapsulate(context, bank, subset, &encapsulation, key);
            seeds.push((seed.ok_or(SumError::Decapsulation { subset })?, multiplier));
        }
        for segment in parameters.get_segments() {
            for group in seeds.chunks(MAX_STREAM_COUNT) {
                let open_stream = |(seed, multiplier): &(MaskSeed, Multiplier)| {
                    let factor = multiplier.get_factor(segment.is_weighted);
                    let seed = seed.derive_segment_seed(segment);
                    let mut blinders = seed.derive_row_blinders(segment);
                    if factor != 1 {
                        let factor = Scalar::from(factor);
                        blinders.iter_mut().for_each(|blinder| *blinder *= factor);
                    }
                    add_elements(&mut self.row_blinders[segment.get_rows()], &blinders);
                    (seed.open_mask_stream(segment.modulus), factor)
                };
                let masks = Vec::from_iter(group.iter().map(open_stream));
                let tasks = self.residues[segment.get_coordinates()].chunks_mut(TASK_LEN);
                Executor::new(segment.get_dimension()).map(tasks.enumerate(), |(task, sums)| {
                    ResidueStream::add_multiples(&masks, task * TASK_LEN, sums);
                });
            }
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
