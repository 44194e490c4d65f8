//! The unmasked sum of the updates, and its audit against the commitments.

use curve25519_dalek::RistrettoPoint;
use curve25519_dalek::traits::IsIdentity;

use crate::aggregation::commitment_sum::CommitmentSum;
use crate::aggregation::mask_sum::MaskSum;
use crate::aggregation::masked_sum::MaskedSum;
use crate::arithmetic::combine::combine_rows;
use crate::arithmetic::field::Scalar;
use crate::arithmetic::modulus::{BLOCK_LEN, find_maximum, pack_block, unpack_block};
use crate::arithmetic::multilinear::add_elements;
use crate::arithmetic::parallel::Executor;
use crate::arithmetic::unreduced::compute_inner_product;
use crate::error::{AuditError, SumError};
use crate::layout::parameters::Parameters;
use crate::primitives::generators::{Generators, sum_multiples};
use crate::primitives::stream::draw_weights;
use crate::protocol::encoding::{FORMAT_VERSION, Reader, write_scalars};

/// The first byte of an aggregate with a total weight. That weight and the encoding without it follow.
const WEIGHTED_FORMAT_VERSION: u8 = 2;

/// The sum of the accepted updates, with the blinders that open the sum of their commitments.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Aggregate {
    parameters: Parameters,
    values: Vec<i32>,
    row_blinders: Vec<Scalar>,
    total_weight: Option<u32>,
}

impl Aggregate {
    /// Records the sum of the banks' weights, or `None` if the round has no weights. [`audit`] does
    /// not check it.
    pub fn with_total_weight(self, total_weight: Option<u32>) -> Self {
        Self {
            total_weight,
            ..self
        }
    }

    /// The value of [`Self::with_total_weight`].
    pub fn get_total_weight(&self) -> Option<u32> {
        self.total_weight
    }

    /// The sum of each coordinate of all segments.
    pub fn get_values(&self) -> &[i32] {
        &self.values
    }

    /// Returns the canonical encoding: any total weight, the version, one bit width per block of 256
    /// values, the row blinders, and the zigzag-coded blocks at their minimal widths.
    pub fn encode(&self) -> Vec<u8> {
        let encode_zigzag = |value: &i32| (value << 1 ^ value >> 31).cast_unsigned();
        let select_width = |values: &[i32]| {
            compute_width(
                values
                    .iter()
                    .fold(0, |bits, value| bits | encode_zigzag(value)),
            )
        };
        let widths = Vec::from_iter(self.values.chunks(BLOCK_LEN).map(select_width));
        let mut output = Vec::new();
        if let Some(total_weight) = self.total_weight {
            output.push(WEIGHTED_FORMAT_VERSION);
            output.extend(total_weight.to_le_bytes());
        }
        output.push(FORMAT_VERSION);
        output.extend(&widths);
        write_scalars(&mut output, &self.row_blinders);
        output.reserve_exact(widths.iter().copied().map(compute_block_len).sum());
        let mut buffer = [0; BLOCK_LEN];
        for (values, width) in self.values.chunks(BLOCK_LEN).zip(widths) {
            let codes = &mut buffer[..values.len()];
            for (code, value) in codes.iter_mut().zip(values) {
                *code = encode_zigzag(value);
            }
            let start = output.len();
            output.resize(start + compute_block_len(width), 0);
            pack_block(codes, width, &mut output[start..]);
        }
        output
    }

    /// The inverse of [`Self::encode`]. It accepts no other encoding of the same aggregate.
    pub fn decode(parameters: &Parameters, bytes: &[u8]) -> Result<Self, SumError> {
        let (total_weight, bytes) = match bytes.split_first_chunk::<5>() {
            Some((&[WEIGHTED_FORMAT_VERSION, ref weight @ ..], rest)) => {
                (Some(u32::from_le_bytes(*weight)), rest)
            }
            _ => (None, bytes),
        };
        let block_count = parameters.get_dimension().div_ceil(BLOCK_LEN);
        let packed_len: usize = bytes
            .iter()
            .skip(1)
            .take(block_count)
            .copied()
            .map(compute_block_len)
            .sum();
        let mut reader = Reader::new(
            "aggregate",
            bytes,
            1 + block_count + 32 * parameters.get_end().row + packed_len,
        )?;
        let widths = reader.read_bytes(block_count);
        let row_blinders = reader.read_scalars(parameters.get_end().row)?;
        let moduli = parameters
            .get_segments()
            .iter()
            .map(|segment| segment.modulus);
        let modulus = moduli.max().expect("a round has a segment");
        let mut values = vec![0; parameters.get_dimension()];
        for (block, (values, &width)) in values.chunks_mut(BLOCK_LEN).zip(widths).enumerate() {
            if u32::from(width) > modulus.get_bit_len() {
                return Err(SumError::NonCanonicalBlock { block });
            }
            let codes = bytemuck::cast_slice_mut(values);
            unpack_block(reader.read_bytes(compute_block_len(width)), width, codes)?;
            let maximum = find_maximum(codes);
            if compute_width(maximum) != width || maximum >= modulus.value {
                return Err(SumError::NonCanonicalBlock { block });
            }
            for code in codes {
                *code = *code >> 1 ^ (*code & 1).wrapping_neg();
            }
        }
        Ok(Self {
            parameters: *parameters,
            values,
            row_blinders,
            total_weight,
        })
    }
}

fn compute_width(maximum: u32) -> u8 {
    (u32::BITS - maximum.leading_zeros()) as u8
}

fn compute_block_len(width: u8) -> usize {
    BLOCK_LEN / 8 * usize::from(width)
}

/// Removes the masks, given one [`MaskSum`] per subset.
///
/// Only [`audit`] detects sums over different sets of banks.
pub fn unmask(
    parameters: &Parameters,
    masked_sum: &MaskedSum,
    mask_sums: &[MaskSum],
) -> Result<Aggregate, SumError> {
    if mask_sums.len() != parameters.get_subset_count() {
        return Err(SumError::SubsetCount {
            expected: parameters.get_subset_count(),
            actual: mask_sums.len(),
        });
    }
    let mask_sums = Vec::from_iter(mask_sums);
    unmask_shards(parameters, masked_sum.clone(), &mask_sums, |_| {
        Ok(Vec::new())
    })
}

/// Removes the masks in the memory of `masked_sum`. The whole `mask_sums` and the sums that
/// `read_shards` returns for the index of a shard must together cover each subset once.
pub fn unmask_shards(
    parameters: &Parameters,
    mut masked_sum: MaskedSum,
    mask_sums: &[&MaskSum],
    read_shards: impl Fn(usize) -> Result<Vec<MaskSum>, SumError> + Sync,
) -> Result<Aggregate, SumError> {
    let all_blocks = parameters.list_blocks();
    let is_whole = |sum: &&MaskSum| sum.parameters == *parameters && sum.blocks == all_blocks;
    if masked_sum.parameters != *parameters || !mask_sums.iter().all(is_whole) {
        return Err(SumError::ParameterMismatch);
    }
    let mut remainder = &mut masked_sum.residues[..];
    let shards = (0..parameters.get_shard_count()).map(|shard| {
        let len = parameters.count_residues(parameters.get_shard_blocks(shard));
        let residues = remainder.split_off_mut(..len);
        (shard, residues.expect("the shards partition the residues"))
    });
    let unmask_shard = |(shard, residues): (usize, &mut [u32])| {
        let mut total = MaskSum::new_shard(parameters, shard);
        for released in read_shards(shard)? {
            if released.parameters != *parameters || released.blocks != total.blocks {
                return Err(SumError::ParameterMismatch);
            }
            total.merge(&released);
        }
        mask_sums.iter().for_each(|sum| total.merge(sum));
        for part in parameters.list_parts(total.blocks.clone()) {
            let (modulus, residues) = (part.modulus, &mut residues[part.residues.clone()]);
            modulus.subtract_vector(residues, &total.residues[part.residues]);
            for residue in residues {
                *residue = modulus.decode_signed(*residue).cast_unsigned();
            }
        }
        Ok(total.row_blinders.to_vec())
    };
    let row_blinders = Executor::new(parameters.get_dimension()).map(shards, unmask_shard);
    Ok(Aggregate {
        parameters: *parameters,
        total_weight: None,
        row_blinders: row_blinders
            .into_iter()
            .collect::<Result<Vec<_>, _>>()?
            .concat(),
        values: masked_sum
            .residues
            .into_iter()
            .map(u32::cast_signed)
            .collect(),
    })
}

/// Checks that `aggregate` opens `commitments`, as one random combination of the rows.
pub fn audit(
    parameters: &Parameters,
    commitments: &CommitmentSum,
    aggregate: &Aggregate,
) -> Result<(), AuditError> {
    if commitments.parameters != *parameters || aggregate.parameters != *parameters {
        return Err(AuditError::ParameterMismatch);
    }
    if !compute_residual(commitments, aggregate).is_identity() {
        return Err(AuditError::Mismatch);
    }
    Ok(())
}

/// Returns the difference between the opened and the committed rows, under fresh random weights.
pub(crate) fn compute_residual(
    commitments: &CommitmentSum,
    aggregate: &Aggregate,
) -> RistrettoPoint {
    let parameters = &aggregate.parameters;
    let generators = Generators::get(parameters.get_generator_count());
    let weights = draw_weights(parameters.get_end().row);
    let mut columns = vec![Scalar::default(); generators.columns.len()];
    for segment in parameters.get_segments() {
        let combined = combine_rows(
            &weights[segment.get_rows()],
            &aggregate.values[segment.get_coordinates()],
            segment.column_count,
            Executor::new(segment.get_dimension()),
        );
        add_elements(&mut columns, &combined);
    }
    let blinder = compute_inner_product(&weights, &aggregate.row_blinders);
    let opened = sum_multiples(
        columns
            .iter()
            .zip(&generators.columns)
            .chain([(&blinder, &generators.blinding)]),
    );
    opened - sum_multiples(weights.iter().zip(&commitments.list_rows()))
}
