//! The compact step: a round's sum in an entropy code, rounded to bins if it would exceed a size budget.
//!
//! The bins and the encoding are part of the protocol (`docs/compact-step.md`).
//! `journal/step-code.md` compares the alternatives.

mod bins;
mod contexts;
mod entropy;
mod quantizer;
mod tokens;

use std::fmt;

use bytes::Bytes;
use rayon::prelude::*;
use serde::{Deserialize, Serialize};

use self::contexts::{Grids, MAX_LOSSLESS_TENSOR_LENGTH};
use self::entropy::{RANGE_OVERHEAD_BYTES, RangeCoder};
use self::quantizer::Quantizer;
use self::tokens::{Distribution, Histogram};
use crate::plan::check_positive;
use crate::step_source::{RANGE_LENGTH, StepRule, get_range};
use crate::{Model, ModelError, Moments, OptimizerState, SumWeights};

/// Versions 1 and 2 are the block code.
const PREFIX: &[u8; 7] = b"PGSTEP\x03";

/// The first of these that fits the budget is used, or else the last. 0 is lossless.
const COARSENESSES: [u8; 4] = [0, 1, 4, 16];

/// The sum of fewer updates has too little rounding noise to hide the bins.
const MAX_LOSSLESS_PARTICIPANT_COUNT: u32 = 256;

/// What precedes the ranges, in the canonical encoding.
#[derive(Serialize, Deserialize)]
struct Header {
    rule: StepRule,
    /// The new mean and variance of each channel.
    statistics: Vec<[f32; 2]>,
    /// The same of each channel's new anchor, if the plan has anchors.
    anchors: Vec<[f32; 2]>,
    coarseness: u8,
    classes: Vec<u8>,
    distributions: Vec<Distribution>,
    /// The lengths of the two parts of each range.
    part_lengths: Vec<[u32; 2]>,
}

impl Header {
    fn encode(&self) -> Vec<u8> {
        postcard::to_extend(self, PREFIX.to_vec()).expect("a vector has no size limit")
    }

    fn to_coder(&self) -> RangeCoder {
        let quantizer = Quantizer::new(self.coarseness, self.rule.total_weight);
        RangeCoder::new(quantizer, &self.distributions)
    }
}

/// All that a holder of a round's model and optimizer state needs for the next ones. Cloning copies no data.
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

    /// Returns the length in bytes beyond which a sum is rounded: `1.1 * step_bits` bits per coordinate.
    pub fn compute_budget(step_bits: u8, dimension: usize) -> usize {
        (11 * u64::from(step_bits) * dimension as u64 / 80) as usize
    }

    /// Returns whether the sum of `participant_count` updates of a tensor with `tensor_length` values may be rounded.
    pub fn may_round(participant_count: u32, tensor_length: usize) -> bool {
        participant_count > MAX_LOSSLESS_PARTICIPANT_COUNT
            && tensor_length > MAX_LOSSLESS_TENSOR_LENGTH
    }

    /// Returns false for the block code of versions 1 to 3 of the rules, which only the server step can repeat.
    pub fn is_applicable(&self) -> bool {
        self.0.starts_with(PREFIX)
    }

    /// Returns how coarsely the sum is rounded; 0 if the step is lossless.
    pub fn get_coarseness(&self) -> Result<u8, ModelError> {
        Ok(self.parse_header()?.0.coarseness)
    }

    /// Encodes `sums` for a budget of `step_bits`, and applies the rounded values to `base`.
    pub(crate) fn encode_and_apply(
        (model, state): (&Model, &OptimizerState),
        (rule, moments): (StepRule, [&[Moments]; 2]),
        sums: &[i32],
        weights: SumWeights,
        step_bits: u8,
    ) -> Result<(Self, (Model, OptimizerState)), ModelError> {
        let grids = Grids::new(model);
        let [statistics, anchors] =
            moments.map(|list| Vec::from_iter(list.iter().map(|it| [it.mean, it.variance])));
        let mut header = Header {
            rule,
            statistics,
            anchors,
            coarseness: 0,
            classes: grids.compute_classes(sums),
            distributions: Vec::new(),
            part_lengths: Vec::new(),
        };
        let list_contexts =
            |index| grids.list_contexts(&header.classes, get_range(index, sums.len()));
        let contexts: Vec<_> = (0..sums.len().div_ceil(RANGE_LENGTH))
            .into_par_iter()
            .map(list_contexts)
            .collect();
        let zip_ranges = || contexts.par_iter().zip(sums.par_chunks(RANGE_LENGTH));

        let may_round = Self::may_round(weights.participant_count, grids.get_max_length());
        for coarseness in COARSENESSES {
            let quantizer = Quantizer::new(coarseness, rule.total_weight);
            let histogram = zip_ranges()
                .fold(Histogram::new, |histogram, (contexts, sums)| {
                    histogram.add_range(&quantizer, contexts, sums)
                })
                .reduce(Histogram::new, Histogram::merge);
            let (distributions, code_length) = histogram.fit_distributions();
            (header.coarseness, header.distributions) = (coarseness, distributions);
            let max_length = header.encode().len()
                + code_length as usize
                + contexts.len() * RANGE_OVERHEAD_BYTES;
            if !may_round || max_length <= Self::compute_budget(step_bits, sums.len()) {
                break;
            }
        }

        let coder = header.to_coder();
        let (next, parts) = rule.apply_sums(model, state, moments, |index| {
            Ok(coder.encode_range(&contexts[index], &sums[get_range(index, sums.len())]))
        })?;
        let measure_parts = |parts: &[Vec<u8>; 2]| parts.each_ref().map(|part| part.len() as u32);
        header.part_lengths = parts.iter().map(measure_parts).collect();
        let mut pieces = vec![header.encode()];
        pieces.extend(parts.into_flattened());
        Ok((Self(pieces.concat().into()), next))
    }

    /// Returns the model and the optimizer state after this step, with the same bytes on every machine.
    pub fn apply_to(
        &self,
        model: &Model,
        state: &OptimizerState,
    ) -> Result<(Model, OptimizerState), ModelError> {
        let ((header, mut payload), grids) = (self.parse_header()?, Grids::new(model));
        let (dimension, rule) = (model.get_dimension(), header.rule);
        let lengths = header.part_lengths.as_flattened().iter();
        let payload_length = lengths.map(|&length| length as usize).sum();
        for (subject, actual, expected) in [
            ("bytes of ranges", payload.len(), payload_length),
            (
                "ranges",
                header.part_lengths.len(),
                dimension.div_ceil(RANGE_LENGTH),
            ),
            ("classes", header.classes.len(), grids.count_classes()),
            (
                "statistics",
                header.statistics.len(),
                model.get_statistic_count(),
            ),
        ] {
            if actual != expected {
                return Err(create_error(format!(
                    "it has {actual} {subject}, expected {expected}"
                )));
            }
        }
        let [statistics, anchors] = [&header.statistics, &header.anchors].map(|list| {
            Vec::from_iter(
                list.iter()
                    .map(|&[mean, variance]| Moments { mean, variance }),
            )
        });
        if let Some(index) = statistics
            .iter()
            .chain(&anchors)
            .position(|new| !new.is_valid())
        {
            return Err(create_error(format!(
                "statistic {index} is not finite or has a negative variance"
            )));
        }
        rule.optimizer.validate()?;
        check_positive("scale", rule.scale)?;
        check_positive("total_weight", rule.total_weight.into())?;

        let mut split_part = |length| {
            let part = payload.split_off(..length as usize);
            part.expect("the lengths add up to that of the payload")
        };
        let parts = Vec::from_iter(header.part_lengths.iter().map(|it| it.map(&mut split_part)));
        let coder = header.to_coder();
        let (next, _) = rule.apply_sums(model, state, [&statistics, &anchors], |index| {
            let contexts = grids.list_contexts(&header.classes, get_range(index, dimension));
            let centers = coder.decode_range(&contexts, parts[index]);
            Ok((
                (),
                centers.ok_or_else(|| create_error(format!("range {index} does not decode")))?,
            ))
        })?;
        Ok(next)
    }

    fn parse_header(&self) -> Result<(Header, &[u8]), ModelError> {
        let encoding = (self.0.strip_prefix(PREFIX))
            .ok_or_else(|| create_error("expected magic PGSTEP and version 3".into()))?;
        postcard::take_from_bytes(encoding)
            .map_err(|error| create_error(format!("the header is malformed: {error}")))
    }
}

fn create_error(cause: String) -> ModelError {
    ModelError::InvalidCompactStep(cause)
}

/// Prints no content, so that weights do not reach logs.
impl fmt::Debug for CompactStep {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "CompactStep({} bytes)", self.0.len())
    }
}
