//! The *sparse part*: a bank's largest changes of the running statistics, in a segment with a small L2 bound.
//!
//! An honest bank can differ from all others in a few inputs, but not in all. So this part always counts, while the
//! [remainder](crate::sides) needs the support of other banks.

use crate::SegmentPlan;
use crate::profile::STATISTICS_MULTIPLE;

/// The L2 bound is at least `b * b` over this, for banks that differ so widely that the bound `b` nears its ceiling.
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

/// Replaces each of `codes` with its excess over the least threshold that satisfies the bound of `segment`.
pub(crate) fn keep_excesses(segment: &SegmentPlan, codes: &mut [i16]) {
    let compute_excess = |code: i16, threshold: i16| code - code.clamp(-threshold, threshold);
    let mut threshold = i16::MAX;
    for bit in (0..i16::BITS - 1).rev() {
        let excesses = (codes.iter()).map(|&code| compute_excess(code, threshold - (1 << bit)));
        let squared_norm: u64 = excesses.map(|it| i32::from(it).pow(2) as u64).sum();
        if squared_norm <= segment.squared_norm_bound {
            threshold -= 1 << bit;
        }
    }
    for code in codes {
        *code = compute_excess(*code, threshold);
    }
}
