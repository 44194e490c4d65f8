//! A bank's update as the integers of all segments of a plan.

use std::collections::BTreeMap;

use rand::Rng;
use zeroize::Zeroizing;

use crate::anchors::{ANCHORED_CODE_COUNT, list_votes};
use crate::levels::{CODE_COUNT, Levels, measure_change};
use crate::quantization::quantize_segment;
use crate::sides::Sides;
use crate::sparse_part::keep_excesses;
use crate::statistics::CodeLayout;
use crate::{
    ClipReport, LevelPlan, ModelError, ModelUpdate, Moments, QuantizedUpdate, SegmentPlan,
    TrainingPlan, quantize,
};

/// The integers that a bank proves.
#[derive(Clone, Debug, PartialEq)]
pub struct EncodedUpdate {
    /// The segments of the plan, concatenated.
    pub values: Zeroizing<Vec<i16>>,
    /// How the update was changed before rounding.
    pub clipping: ClipReport,
    /// The index of the channel whose running statistics changed most, with the model's and the bank's values.
    pub largest_change: Option<(usize, [Moments; 2])>,
}

/// Clips and quantizes the weights and the statistics, and appends the report.
///
/// A declared metric may be absent, and is clamped to its range. Any other metric is an error.
pub fn encode_update(
    plan: &TrainingPlan,
    update: &ModelUpdate,
    rng: &mut impl Rng,
) -> Result<EncodedUpdate, ModelError> {
    check_metrics(plan, &update.metrics)?;
    let mut weights = quantize(plan, &update.weights, rng)?;
    update.equalize_rounding(&mut weights.values);
    append_segments(plan, weights, update, rng)
}

/// Takes `weights` as they are, in steps of the plan's scale, with no statistics and no metrics.
pub fn encode_integer_update(
    plan: &TrainingPlan,
    weights: Vec<i16>,
    rng: &mut impl Rng,
) -> Result<EncodedUpdate, ModelError> {
    plan.validate()?;
    plan.get_weights().check_length("update", weights.len())?;
    let squared_norm: u64 = weights
        .iter()
        .map(|&value| i32::from(value).pow(2) as u64)
        .sum();
    let clipping = ClipReport {
        original_l2_norm: (squared_norm as f64).sqrt() * plan.scale,
        l2_scale_factor: 1.0,
        clipped_coordinate_count: 0,
        are_statistics_clipped: false,
    };
    append_segments(
        plan,
        QuantizedUpdate {
            values: weights,
            clipping,
        },
        &ModelUpdate::default(),
        rng,
    )
}

/// Ignores the weights of `update`.
fn append_segments(
    plan: &TrainingPlan,
    QuantizedUpdate {
        values,
        mut clipping,
    }: QuantizedUpdate,
    update: &ModelUpdate,
    rng: &mut impl Rng,
) -> Result<EncodedUpdate, ModelError> {
    let mut parts = Zeroizing::new(vec![values]);
    let (mut largest_change, mut statistics_norm) = (None, 0.0);
    if let Some(segment) = &plan.statistics {
        if let Some(index) = (update.statistics.iter()).position(|[_, trained]| !trained.is_valid())
        {
            let Moments { mean, variance } = update.statistics[index][1];
            return Err(ModelError::InvalidStatistic {
                index,
                mean,
                variance,
            });
        }
        let encoded = match plan.levels {
            Some(levels) => encode_levels(segment, levels, plan.get_sparse_segment(), update)?,
            None => encode_codes(plan, segment, update, rng)?,
        };
        let largest = encoded.magnitudes.iter().enumerate();
        let largest = largest.max_by(|(_, first), (_, second)| first.total_cmp(second));
        largest_change = largest.map(|(index, _)| (index, update.statistics[index]));
        statistics_norm = match plan.get_required_version() {
            1 => encoded.l2_norm,
            _ => largest.map_or(0.0, |(_, &magnitude)| magnitude),
        };
        clipping.are_statistics_clipped = encoded.is_clipped;
        parts.push(encoded.values);
    }
    if let Some(report) = &plan.report {
        parts.push(report.encode(plan, &clipping, statistics_norm, &update.metrics));
    }
    Ok(EncodedUpdate {
        values: parts.concat().into(),
        clipping,
        largest_change,
    })
}

/// The statistics segment of one bank, with any sparse part.
struct EncodedStatistics {
    values: Vec<i16>,
    /// The larger absolute change of each channel, before clipping.
    magnitudes: Zeroizing<Vec<f64>>,
    /// Only version 1 of the rules reports it.
    l2_norm: f64,
    is_clipped: bool,
}

fn encode_levels(
    segment: &SegmentPlan,
    plan: LevelPlan,
    sparse_segment: Option<SegmentPlan>,
    update: &ModelUpdate,
) -> Result<EncodedStatistics, ModelError> {
    let code_count = if sparse_segment.is_some() {
        ANCHORED_CODE_COUNT
    } else {
        CODE_COUNT
    };
    if !update.statistics.is_empty() {
        segment.check_length("statistics", code_count * update.statistics.len())?;
    }
    let levels = Levels::new(segment);
    let changes = update.statistics.iter().map(|&pair| measure_change(pair));
    let is_clipped = !plan.is_initial && changes.clone().any(|it| levels.is_beyond_bound(it));
    let magnitudes = changes.map(|[shift, growth]| shift.abs().max(growth.abs()));
    let values = match sparse_segment {
        Some(sparse_segment) => encode_sides(&Sides::new(levels), &sparse_segment, update),
        None => {
            let mut values = vec![0; segment.dimension];
            let channels = values.chunks_exact_mut(CODE_COUNT).zip(&update.statistics);
            for (index, (codes, &change)) in channels.enumerate() {
                levels.encode_channel(codes, change, update.get_evidence(index).fall);
            }
            values
        }
    };
    Ok(EncodedStatistics {
        values,
        l2_norm: 0.0,
        is_clipped,
        magnitudes: Vec::from_iter(magnitudes).into(),
    })
}

/// Returns the codes of each channel's sides and votes, and then the sparse part.
fn encode_sides(sides: &Sides, sparse_segment: &SegmentPlan, update: &ModelUpdate) -> Vec<i16> {
    let unchanged = [Moments {
        mean: 0.0,
        variance: 1.0,
    }; 2];
    let channel_count = sparse_segment.dimension / 2;
    let channels = (0..channel_count).map(|index| {
        let pair = update.statistics.get(index).unwrap_or(&unchanged);
        (*pair, update.get_evidence(index))
    });
    let mut values = vec![0; ANCHORED_CODE_COUNT * channel_count + sparse_segment.dimension];
    let (codes, sparse_codes) = values.split_at_mut(ANCHORED_CODE_COUNT * channel_count);
    let sparse_codes = sparse_codes.as_chunks_mut().0;
    for (codes, (pair, evidence)) in sparse_codes.iter_mut().zip(channels.clone()) {
        if !evidence.is_hidden {
            *codes = sides.encode_sparse_candidates(measure_change(pair));
        }
    }
    keep_excesses(sparse_segment, sparse_codes.as_flattened_mut());
    let parts = codes
        .chunks_exact_mut(ANCHORED_CODE_COUNT)
        .zip(sparse_codes);
    for ((codes, sparse_codes), (pair, evidence)) in parts.zip(channels) {
        let fractions = (sides.list_fractions(measure_change(pair), *sparse_codes, evidence.fall))
            .chain(list_votes(pair, evidence.fall).map(f64::from));
        for (code, fraction) in codes.iter_mut().zip(fractions) {
            *code = sides.encode_fraction(fraction);
        }
    }
    values
}

fn encode_codes(
    plan: &TrainingPlan,
    segment: &SegmentPlan,
    update: &ModelUpdate,
    rng: &mut impl Rng,
) -> Result<EncodedStatistics, ModelError> {
    let mut codes = Zeroizing::new(vec![0.0; segment.dimension]);
    let mut magnitudes = Zeroizing::new(Vec::with_capacity(update.statistics.len()));
    if !update.statistics.is_empty() {
        let layout = CodeLayout::new(plan, segment, "statistics", update.statistics.len())?;
        let channels = (codes.chunks_exact_mut(layout.code_count)).zip(&update.statistics);
        for (index, (codes, &change)) in channels.enumerate() {
            layout.encode_channel(codes, change, update.get_evidence(index).is_constant);
            // A decay is in units of the bound, so it must not set the next one.
            magnitudes.push(codes[0].abs().max(codes[1].abs()).into());
        }
    }
    let quantized = quantize_segment(segment, &codes, &mut |bytes| rng.fill_bytes(bytes))?;
    Ok(EncodedStatistics {
        values: quantized.values,
        magnitudes,
        l2_norm: quantized.clipping.original_l2_norm,
        is_clipped: quantized.clipping.is_clipped(),
    })
}

fn check_metrics(plan: &TrainingPlan, values: &BTreeMap<String, f64>) -> Result<(), ModelError> {
    let declared = Vec::from_iter(plan.list_metrics().iter().map(|metric| metric.name.clone()));
    for (name, value) in values {
        if !declared.contains(name) {
            return Err(ModelError::UndeclaredMetric {
                name: name.clone(),
                declared,
            });
        }
        if !value.is_finite() {
            return Err(ModelError::NonFiniteMetric {
                name: name.clone(),
                value: *value,
            });
        }
    }
    Ok(())
}
