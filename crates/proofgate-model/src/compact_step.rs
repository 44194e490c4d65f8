//! The compact step: the change of the model in a few bits per coordinate.
//!
//! The operation order and the encoding are part of the protocol (`docs/compact-step.md`).
//! `journal/compact-step.md` compares the alternatives.

use std::fmt;
use std::ops::Range;

use bytes::Bytes;
use rayon::prelude::*;

use crate::step_source::{BLOCK_LENGTH, StepSource};
use crate::tensor::saturate_to_f32;
use crate::{Model, ModelError, Moments, STEP_BITS, with_default_float_environment};

/// The next bytes are the format version and the number of bits per code.
const MAGIC: &[u8; 6] = b"PGSTEP";
const HEADER_LENGTH: usize = MAGIC.len() + 2;
const VERSION: u8 = 1;
const VERSION_WITH_COPIES: u8 = 2;

/// A scale is the upper half of an `f32`.
const SCALE_BYTES: usize = 2;
const MOMENTS_BYTES: usize = 2 * size_of::<f32>();

/// This many codes of `bits` bits fill `bits` bytes.
const GROUP_LENGTH: usize = 8;

/// A task takes about 0.1 ms.
const BLOCKS_PER_TASK: usize = 512;

/// Adding `1.5 * 2^23` rounds a small `f32` to an integer, with ties to even. Unlike
/// `round_ties_even`, it is vectorized on every x86-64 processor.
const ROUNDING_OFFSET: f32 = 12_582_912.0;

/// Overwrites the coordinates from `destination` on with those of `source`, after a step.
pub(crate) struct WeightCopy {
    pub source: Range<usize>,
    pub destination: usize,
}

impl WeightCopy {
    pub fn apply_all(copies: &[Self], values: &mut [[u8; 4]]) {
        for copy in copies {
            values.copy_within(copy.source.clone(), copy.destination);
        }
    }
}

/// The parts of a valid encoding.
struct ParsedStep<'a> {
    bits: u8,
    statistics: Vec<Moments>,
    blocks: &'a [u8],
    copies: Vec<WeightCopy>,
}

/// All that a holder of a round's model needs for the next one. Cloning copies no data.
#[derive(Clone, PartialEq, Eq)]
pub struct CompactStep(Bytes);

impl CompactStep {
    /// Wraps the output of [`Self::as_bytes`]. [`Self::apply_to`] validates it.
    pub fn from_bytes(encoding: Bytes) -> Self {
        Self(encoding)
    }

    /// Returns the encoding.
    pub fn as_bytes(&self) -> &Bytes {
        &self.0
    }

    /// Returns the length of the encoding for a model with `dimension` trained coordinates and
    /// `statistic_count` channels of running statistics, if it copies no tensor.
    pub fn compute_length(bits: u8, dimension: usize, statistic_count: usize) -> usize {
        HEADER_LENGTH
            + statistic_count * MOMENTS_BYTES
            + dimension.div_ceil(BLOCK_LENGTH) * count_block_bytes(bits)
    }

    /// Rounds the steps of `source` to `bits` bits, in parallel, and writes the rounding errors to `remainders`.
    pub(crate) fn encode(
        bits: u8,
        statistics: &[Moments],
        mut source: StepSource,
        remainders: &mut [[u8; 4]],
    ) -> Self {
        let mut encoding = vec![0; Self::compute_length(bits, remainders.len(), statistics.len())];
        let (header, data) = encoding.split_at_mut(HEADER_LENGTH);
        header.copy_from_slice(&[&MAGIC[..], &[VERSION, bits]].concat());
        let (stored_statistics, blocks) = data.split_at_mut(statistics.len() * MOMENTS_BYTES);
        let values = statistics.iter().flat_map(|new| [new.mean, new.variance]);
        for (stored, value) in stored_statistics.as_chunks_mut().0.iter_mut().zip(values) {
            *stored = value.to_le_bytes();
        }

        let block_bytes = count_block_bytes(bits);
        let tasks = (remainders.chunks_mut(BLOCKS_PER_TASK * BLOCK_LENGTH))
            .zip(blocks.chunks_mut(BLOCKS_PER_TASK * block_bytes))
            .map(|(remainders, blocks)| (source.split_off(remainders.len()), remainders, blocks));
        Vec::from_iter(tasks)
            .into_par_iter()
            .for_each(|(mut source, remainders, blocks)| {
                with_default_float_environment(|| {
                    let blocks = blocks.chunks_exact_mut(block_bytes);
                    for (block, remainders) in blocks.zip(remainders.chunks_mut(BLOCK_LENGTH)) {
                        encode_block(bits, source.compute_block(), block, remainders);
                    }
                });
            });
        Self(encoding.into())
    }

    /// Returns this step followed by `copies`, whose destinations ascend.
    pub(crate) fn append_copies(&self, copies: &[WeightCopy]) -> Self {
        let mut encoding = self.0.to_vec();
        encoding[MAGIC.len()] = VERSION_WITH_COPIES;
        for WeightCopy {
            source,
            destination,
        } in copies
        {
            let fields = [source.start, *destination, source.len()];
            encoding.extend(
                fields
                    .map(|field| (field as u32).to_le_bytes())
                    .as_flattened(),
            );
        }
        Self(encoding.into())
    }

    /// Returns `model` after this step, with the same bytes on every machine.
    pub fn apply_to(&self, model: &Model) -> Result<Model, ModelError> {
        let ParsedStep {
            bits,
            statistics,
            blocks,
            copies,
        } = self.parse(model)?;
        Ok(model.modify_values(|weights, stored_statistics| {
            let blocks = blocks.chunks_exact(count_block_bytes(bits));
            for (weights, block) in weights.chunks_mut(BLOCK_LENGTH).zip(blocks) {
                for (weight, step) in weights.iter_mut().zip(decode_block(bits, block)) {
                    let sum = f32::from_le_bytes(*weight) + step;
                    *weight = sum.clamp(f32::MIN, f32::MAX).to_le_bytes();
                }
            }
            WeightCopy::apply_all(&copies, weights);
            stored_statistics.copy_from_slice(&statistics);
        }))
    }

    fn parse(&self, model: &Model) -> Result<ParsedStep<'_>, ModelError> {
        let refuse = |cause| Err(ModelError::InvalidCompactStep(cause));
        let Some(
            &[
                version @ (VERSION | VERSION_WITH_COPIES),
                bits,
                ref data @ ..,
            ],
        ) = self.0.strip_prefix(MAGIC)
        else {
            return refuse("expected a header with magic PGSTEP and version 1 or 2".into());
        };
        if !STEP_BITS.contains(&bits) {
            return refuse(format!("the codes have {bits} bits, expected 2 to 8"));
        }
        let (dimension, statistic_count) = (model.get_dimension(), model.get_statistic_count());
        let expected = Self::compute_length(bits, dimension, statistic_count);
        let copy_bytes = self
            .0
            .get(expected..)
            .filter(|_| version == VERSION_WITH_COPIES);
        let copy_fields = copy_bytes
            .unwrap_or_default()
            .as_chunks()
            .0
            .as_chunks::<3>()
            .0;
        if self.0.len() != expected + size_of_val(copy_fields) {
            return refuse(format!(
                "the length is {}, expected {expected} for {dimension} coordinates and {statistic_count} statistics",
                self.0.len()
            ));
        }
        let (mut copies, mut end) = (Vec::new(), 0);
        for fields in copy_fields {
            let [source, destination, length] =
                fields.map(|field| u32::from_le_bytes(field) as usize);
            if destination < end.max(source + length) || destination + length > dimension {
                return refuse(format!(
                    "the copy of {length} coordinates from {source} to {destination} is out of order, or ends after {dimension}"
                ));
            }
            end = destination + length;
            copies.push(WeightCopy {
                source: source..source + length,
                destination,
            });
        }
        let data = &data[..expected - HEADER_LENGTH];
        let (statistics, blocks) = data.split_at(statistic_count * MOMENTS_BYTES);
        let pairs = statistics.as_chunks().0.as_chunks().0.iter();
        let statistics = Vec::from_iter(pairs.map(|&[mean, variance]| Moments {
            mean: f32::from_le_bytes(mean),
            variance: f32::from_le_bytes(variance),
        }));
        if let Some(index) = statistics.iter().position(|new| !new.is_valid()) {
            return refuse(format!(
                "statistic {index} is not finite or has a negative variance"
            ));
        }
        let mut scales = blocks.chunks_exact(count_block_bytes(bits)).map(read_scale);
        if let Some(index) = scales.position(|scale| !scale.is_finite()) {
            return refuse(format!("the scale of block {index} is not finite"));
        }
        Ok(ParsedStep {
            bits,
            statistics,
            blocks,
            copies,
        })
    }
}

/// Prints no content, so that weights do not reach logs.
impl fmt::Debug for CompactStep {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "CompactStep({} bytes)", self.0.len())
    }
}

fn count_block_bytes(bits: u8) -> usize {
    SCALE_BYTES + BLOCK_LENGTH / GROUP_LENGTH * usize::from(bits)
}

/// Returns the largest absolute multiple of a scale. A code is its multiple plus this number.
fn get_max_multiple(bits: u8) -> u8 {
    (1 << (bits - 1)) - 1
}

fn read_scale(block: &[u8]) -> f32 {
    f32::from_le_bytes([0, 0, block[0], block[1]])
}

fn encode_block(
    bits: u8,
    steps: [f64; BLOCK_LENGTH],
    block: &mut [u8],
    remainders: &mut [[u8; 4]],
) {
    let (targets, max_multiple) = (steps.map(saturate_to_f32), get_max_multiple(bits));
    // Finite values of one sign are ordered like their bits, whose maximum is vectorized.
    let magnitudes = targets.iter().map(|target| target.abs().to_bits());
    let (largest, limit) = (magnitudes.fold(0, u32::max), f32::from(max_multiple));
    block[..SCALE_BYTES].copy_from_slice(&(f32::from_bits(largest) / limit).to_le_bytes()[2..]);
    let scale = read_scale(block);
    let divisor = if scale == 0.0 { f32::INFINITY } else { scale };
    let shifted = targets.map(|target| (target / divisor).clamp(-limit, limit) + ROUNDING_OFFSET);
    for ((remainder, target), shifted) in remainders.iter_mut().zip(targets).zip(shifted) {
        *remainder = (target - (shifted - ROUNDING_OFFSET) * scale).to_le_bytes();
    }
    // The low byte of a shifted value is its multiple, in two's complement.
    let codes = shifted.map(|shifted| (shifted.to_bits() as u8).wrapping_add(max_multiple));
    let width = usize::from(bits);
    let mut packed = [0; BLOCK_LENGTH + GROUP_LENGTH];
    for (index, group) in codes.as_chunks::<GROUP_LENGTH>().0.iter().enumerate() {
        let word = (group.iter().rev()).fold(0, |word, &code| word << bits | u64::from(code));
        packed[index * width..][..GROUP_LENGTH].copy_from_slice(&word.to_le_bytes());
    }
    let stored = &mut block[SCALE_BYTES..];
    stored.copy_from_slice(&packed[..stored.len()]);
}

fn decode_block(bits: u8, block: &[u8]) -> [f32; BLOCK_LENGTH] {
    let (stored, width) = (&block[SCALE_BYTES..], usize::from(bits));
    let mut packed = [0; BLOCK_LENGTH + GROUP_LENGTH];
    packed[..stored.len()].copy_from_slice(stored);
    let (mut codes, mask) = ([0; BLOCK_LENGTH], u8::MAX >> (8 - bits));
    let groups = codes.as_chunks_mut::<GROUP_LENGTH>().0;
    for (index, group) in groups.iter_mut().enumerate() {
        let bytes = packed[index * width..].first_chunk();
        let mut word = u64::from_le_bytes(*bytes.expect("packed has a spare group"));
        for code in group {
            *code = word as u8 & mask;
            word >>= bits;
        }
    }
    let (scale, limit) = (read_scale(block), f32::from(get_max_multiple(bits)));
    codes.map(|code| (f32::from(code) - limit) * scale)
}
