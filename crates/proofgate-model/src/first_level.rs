//! Limits how far one bank of many moves all running statistics at once.
//!
//! An honest bank differs from the others in a few channels, so the first level must admit a large change
//! in any channel, but not in all. From version 4 of the rules on, a bank therefore also sends that level in
//! two parts. The *sparse part* has its largest changes, in a segment with a small L2 bound, and always
//! counts. The remainder is in *sublevels*, each of which counts only if enough banks reach it in that channel.
//! `journal/bugs/one-bank-poisons-running-statistics.md` has the measurements.

use crate::levels::{FIRST_LEVEL_OFFSETS, FirstLevel, Levels, Support, list_fills};
use crate::profile::STATISTICS_MULTIPLE;
use crate::{SegmentPlan, SumWeights};

/// The fractions of the first level. Each sublevel ends 4 times as high as the one before.
const SUBLEVEL_WIDTHS: [f64; 4] = [1.0 / 64.0, 3.0 / 64.0, 12.0 / 64.0, 48.0 / 64.0];

/// The codes per channel: for the shift and the growth, each sublevel's fill, and a flag if that is not 0.
pub(crate) const SUBLEVEL_CODE_COUNT: usize = 2 * 2 * SUBLEVEL_WIDTHS.len();

/// In a smaller round, two banks are more than a ninth, and every bank's whole first level counts.
const MIN_PARTICIPANT_COUNT: u32 = 12;

/// The L2 bound of the sparse part is at least `b * b` over this, for banks that differ so widely that the bound `b` nears its ceiling.
const SQUARED_BOUND_DIVISOR: f64 = 12.0;

/// Returns the segment of the sparse parts, whose L2 bound follows the median of the banks' largest changes.
pub(crate) fn create_sparse_segment(levels: SegmentPlan, channel_count: usize) -> SegmentPlan {
    let fraction =
        (levels.get_coordinate_bound() / SQUARED_BOUND_DIVISOR).max(1.0 / STATISTICS_MULTIPLE);
    let l2_steps = fraction.min(1.0) * f64::from(levels.coordinate_bound);
    SegmentPlan {
        dimension: 2 * channel_count,
        squared_norm_bound: (l2_steps * l2_steps) as u64,
        ..levels
    }
}

/// Writes the sublevels, which end each of the `channels`, and returns the sparse part.
///
/// That part is each first level's excess over the least threshold that satisfies the bound of `segment`.
/// A change that fills the second level has none, so that the service can omit an outlier whole.
pub(crate) fn split_first_levels(segment: &SegmentPlan, channels: &mut [&mut [i16]]) -> Vec<i16> {
    let full_code = segment.coordinate_bound.cast_signed();
    let compute_excesses = |codes: &[i16], threshold: i16| {
        FIRST_LEVEL_OFFSETS.map(|offset| match codes[offset + 1].abs() == full_code {
            true => 0,
            false => codes[offset] - codes[offset].clamp(-threshold, threshold),
        })
    };
    let compute_squared_norm = |threshold| -> u64 {
        let excesses = (channels.iter()).flat_map(|codes| compute_excesses(codes, threshold));
        excesses.map(|excess| i32::from(excess).pow(2) as u64).sum()
    };
    let mut threshold = i16::MAX;
    for bit in (0..i16::BITS - 1).rev() {
        if compute_squared_norm(threshold - (1 << bit)) <= segment.squared_norm_bound {
            threshold -= 1 << bit;
        }
    }

    let mut sparse_codes = Vec::with_capacity(segment.dimension);
    for codes in channels {
        let excesses = compute_excesses(codes, threshold);
        sparse_codes.extend(excesses);
        let remainders = [0, 1].map(|index| codes[FIRST_LEVEL_OFFSETS[index]] - excesses[index]);
        let fills = remainders.into_iter().flat_map(|remainder| {
            list_fills(
                f64::from(remainder) / f64::from(full_code),
                &SUBLEVEL_WIDTHS,
            )
        });
        let start = codes.len() - SUBLEVEL_CODE_COUNT;
        for (pair, fill) in codes[start..].as_chunks_mut().0.iter_mut().zip(fills) {
            let code = (fill * f64::from(full_code)).round() as i16;
            *pair = [code, i16::from(code != 0) * full_code];
        }
    }
    sparse_codes
}

/// Returns what counts of the first levels of one channel's shift and growth, or `None` if they count whole.
pub(crate) fn trim_first_levels(
    levels: &Levels,
    sublevel_sums: &[i32],
    sparse_sums: &[i32],
    weights: SumWeights,
) -> Option<[FirstLevel; 2]> {
    let to_share = |sum| levels.to_share(sum, weights);
    let min_share = Support::for_minority(weights).later;
    let trim_level = |index: usize| {
        let pairs = &sublevel_sums.as_chunks().0[index * SUBLEVEL_WIDTHS.len()..];
        let sublevels = pairs.iter().zip(SUBLEVEL_WIDTHS);
        let highest = (sublevels.clone()).rposition(|(&[_, flag], _)| to_share(flag) >= min_share);
        let mut level = FirstLevel {
            fill: to_share(sparse_sums[index]),
            width: 0.0,
        };
        for (&[sum, _], width) in sublevels.take(highest.map_or(0, |index| index + 1)) {
            level.fill += to_share(sum) * width;
            level.width += width;
        }
        level
    };
    (weights.participant_count >= MIN_PARTICIPANT_COUNT).then(|| [0, 1].map(trim_level))
}
