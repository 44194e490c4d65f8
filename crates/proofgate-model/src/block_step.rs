//! The block code, which is the compact step in versions 1 to 3 of the rules. Their rounds replay and are audited with it.
//!
//! The operation order and the encoding are part of the protocol (`docs/compact-step.md`).

use std::collections::BTreeMap;
use std::ops::Range;

use crate::step_source::{BLOCK_LENGTH, StepRule, list_trained_tensors};
use crate::tensor::saturate_to_f32;
use crate::{CompactStep, Model, ModelError, Moments, OptimizerState, StepResult};

/// The next bytes are the format version and the number of bits per code.
const MAGIC: &[u8; 6] = b"PGSTEP";
const VERSION: u8 = 1;
const VERSION_WITH_COPIES: u8 = 2;

/// Overwrites the coordinates from `destination` on with those of `source`, after a step.
pub(crate) struct WeightCopy {
    source: Range<usize>,
    destination: usize,
}

impl WeightCopy {
    pub fn apply_all(copies: &[Self], values: &mut [[u8; 4]]) {
        for copy in copies {
            values.copy_within(copy.source.clone(), copy.destination);
        }
    }
}

/// Rounds each weight's step to `bits` bits, and keeps the rounding errors in the optimizer state.
pub(crate) fn take_block_step(
    (model, state): (&Model, &OptimizerState),
    (rule, statistics): (StepRule, &[Moments]),
    sums: &[i32],
    bits: u8,
) -> Result<(CompactStep, (Model, OptimizerState)), ModelError> {
    let mut encoding = [&MAGIC[..], &[VERSION, bits]].concat();
    let values = statistics.iter().flat_map(|new| [new.mean, new.variance]);
    encoding.extend(values.flat_map(f32::to_le_bytes));
    let next = state.modify_vectors(
        rule.optimizer,
        sums.len(),
        true,
        &[],
        |moments, remainders| {
            let mut source = rule.create_source(moments, state.get_remainders());
            model.modify_values(|weights, stored_statistics| {
                let blocks = weights
                    .chunks_mut(BLOCK_LENGTH)
                    .zip(remainders.chunks_mut(BLOCK_LENGTH));
                for (block, sums) in blocks.zip(sums.chunks(BLOCK_LENGTH)) {
                    round_block(bits, source.compute_block(sums), block, &mut encoding);
                }
                stored_statistics.copy_from_slice(statistics);
            })
        },
    )?;
    Ok((CompactStep::from_bytes(encoding.into()), next))
}

fn round_block(
    bits: u8,
    steps: [f64; BLOCK_LENGTH],
    (weights, remainders): (&mut [[u8; 4]], &mut [[u8; 4]]),
    encoding: &mut Vec<u8>,
) {
    let (targets, max_multiple) = (steps.map(saturate_to_f32), (1 << (bits - 1)) - 1);
    let largest = targets
        .iter()
        .map(|target| target.abs())
        .fold(0.0, f32::max);
    let limit = max_multiple as f32;
    let unit = f32::from_bits((largest / limit).to_bits() & 0xffff_0000);
    let divisor = if unit == 0.0 { f32::INFINITY } else { unit };
    let multiples = targets.map(|it| (it / divisor).clamp(-limit, limit).round_ties_even() as i32);
    for (index, (weight, remainder)) in weights.iter_mut().zip(remainders).enumerate() {
        let step = multiples[index] as f32 * unit;
        *remainder = (targets[index] - step).to_le_bytes();
        *weight = (f32::from_le_bytes(*weight) + step)
            .clamp(f32::MIN, f32::MAX)
            .to_le_bytes();
    }
    encoding.extend(&unit.to_le_bytes()[2..]);
    for group in multiples.chunks(8) {
        let codes = group
            .iter()
            .rev()
            .map(|multiple| (multiple + max_multiple) as u64);
        let word = codes.fold(0, |word, code| word << bits | code);
        encoding.extend(&word.to_le_bytes()[..bits.into()]);
    }
}

impl StepResult {
    /// Gives trained tensors that are equal in `base`, in `state` and in `sum` the values and the remainders
    /// of the first, since the block code rounds them in different blocks. It acts only in `rules_version` 3.
    pub fn equalize_tensors(
        self,
        rules_version: u32,
        base: &Model,
        state: &OptimizerState,
        sum: &[i32],
    ) -> Result<Self, ModelError> {
        let Some(step) = self.compact_step.as_ref().filter(|_| rules_version == 3) else {
            return Ok(self);
        };
        let remainders = self.optimizer_state.get_remainders();
        let (mut sources, mut copies) = (BTreeMap::new(), Vec::new());
        for (entry, range) in list_trained_tensors(base) {
            let result = (self.model.get_data(entry), &remainders[range.clone()]);
            let vectors = state.list_vectors(base.get_dimension());
            let previous = Vec::from_iter(vectors.map(|vector| &vector[range.clone()]));
            let (source, source_result) = sources
                .entry((base.get_data(entry), &sum[range.clone()], previous))
                .or_insert((range.clone(), result));
            if *source_result != result {
                copies.push(WeightCopy {
                    source: source.clone(),
                    destination: range.start,
                });
            }
        }
        if copies.is_empty() {
            return Ok(self);
        }
        let mut encoding = step.as_bytes().to_vec();
        encoding[MAGIC.len()] = VERSION_WITH_COPIES;
        let fields =
            (copies.iter()).flat_map(|it| [it.source.start, it.destination, it.source.len()]);
        encoding.extend(fields.flat_map(|field| (field as u32).to_le_bytes()));
        Ok(Self {
            model: (self.model).modify_values(|weights, _| WeightCopy::apply_all(&copies, weights)),
            optimizer_state: self.optimizer_state.copy_remainders(&copies),
            compact_step: Some(CompactStep::from_bytes(encoding.into())),
        })
    }
}
