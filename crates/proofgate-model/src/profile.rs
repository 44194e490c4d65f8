//! The adaptive L2 bounds, and the state that they carry from round to round.
//!
//! `journal/adaptive-bound.md` has the measurements behind the constants.

use std::ops::RangeInclusive;

use serde::{Deserialize, Serialize};

use crate::histogram::{count_banks, estimate_norm, remove_idle};
use crate::{Model, NormBin};

/// The first L2 bound on the weights is a generous guess. Their scale and the next bound follow
/// from this fraction of it, so that small updates keep their precision and attackers lose the room.
pub(crate) const INITIAL_BOUND_FRACTION: f64 = 0.125;

/// In this many first rounds of a model, bounds rise without limit, variances fall freely, and the default momentum is 0.
pub const WARM_UP_ROUND_COUNT: u64 = 3;

/// The multiple of the median of the banks' largest codes that the bound on the statistics follows.
pub(crate) const STATISTICS_MULTIPLE: f64 = 3.0;

/// The largest step gain. With momentum 0.5, a learning rate of 3 does not damp an overshoot.
const MAX_STEP_GAIN: f64 = 2.5;

/// The fewest banks whose norms must justify a step gain.
const MIN_UPPER_BANK_COUNT: u32 = 3;

/// Derives the factor on the default L2 bound and learning rate of a round with weights.
///
/// Heavy banks have most of the weight, but the median bank sets the bound. The gain is 1 if the norm
/// that the upper banks reach is the median, and grows linearly with their ratio.
/// `journal/step-gain.md` has the measurements.
#[derive(Clone, Copy, Debug)]
pub struct GainRule {
    /// The upper banks are one in this many participants,
    upper_divisor: u32,
    /// and at least this many.
    min_upper_count: u32,
    slope: f64,
    /// Whether idle banks do not count as participants.
    omits_idle: bool,
}

impl GainRule {
    pub(crate) fn new(version: u32, min_participants: u32) -> Self {
        if version < 3 {
            return Self {
                upper_divisor: 4,
                min_upper_count: MIN_UPPER_BANK_COUNT,
                slope: 1.5,
                omits_idle: false,
            };
        }
        Self {
            upper_divisor: 3,
            // By default, that is over a quarter of the roster, however many honest banks are absent.
            min_upper_count: MIN_UPPER_BANK_COUNT.max(min_participants / 2 + 1),
            slope: 3.0,
            omits_idle: version > 3,
        }
    }

    /// Returns the gain for the norms in `bins`.
    pub fn compute_gain(&self, bins: &[NormBin]) -> f64 {
        let bins = &remove_idle(bins, if self.omits_idle { u32::MAX } else { 0 });
        let bank_count = count_banks(bins);
        let upper_count = (bank_count.div_ceil(self.upper_divisor)).max(self.min_upper_count);
        let upper_norm = estimate_norm(bins, bank_count.saturating_sub(upper_count));
        let excess = upper_norm / estimate_norm(bins, bank_count / 2) - 1.0;
        clamp_bound(1.0 + self.slope * excess, 1.0..=MAX_STEP_GAIN)
    }
}

/// What a round's plan depends on besides the settings and the dimension.
///
/// It is certified with the model, so every plan is a function of signed data.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct UpdateProfile {
    /// The number of pairs of a running mean and a running variance.
    pub statistic_count: usize,
    /// The norms of the weights, in the latest published round that had a report.
    pub weights: Option<NormSummary>,
    /// The norms of the statistics in that round.
    pub statistics: Option<NormSummary>,
}

impl UpdateProfile {
    /// The profile of a model without statistics before its first round, and of every model of
    /// version 1 of the signed statements.
    pub const EMPTY: Self = Self {
        statistic_count: 0,
        weights: None,
        statistics: None,
    };

    /// Returns the profile of `model` before its first round.
    pub fn new(model: &Model) -> Self {
        Self {
            statistic_count: model.get_statistic_count(),
            ..Self::EMPTY
        }
    }
}

/// The L2 norms of one segment in one round.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct NormSummary {
    /// The median before clipping, interpolated within its bin. A [`RiseLimit`] multiplies it by the
    /// step gain, if that applies, and reduces it.
    pub median: f64,
    /// The value from which the next bound falls: the bound of the round, or less if no median set it.
    pub bound: f64,
}

/// No field is NaN in a summary that a round produced.
impl Eq for NormSummary {}

/// Limits how far the reports of one round, which are not proven, raise the adaptive bounds.
#[derive(Clone, Copy, Debug)]
pub struct RiseLimit {
    /// The number of banks whose norms must justify a rise.
    pub(crate) report_count: u32,
    /// Whether the next round is past the warm-up, so that its bounds at most double.
    pub(crate) is_after_warm_up: bool,
    /// The multiple of the median that the L2 bound follows.
    pub(crate) l2_multiple: f64,
    /// Set if that multiple grows with the step gain.
    pub(crate) gain_rule: Option<GainRule>,
}

impl RiseLimit {
    /// Returns the largest median from which the next bound may follow. `steady_median` is the one
    /// that leaves it unchanged. A bound that no median has set is a guess, and may more than double.
    /// `gain` is the factor by which the median has been multiplied.
    pub(crate) fn compute_max_median(
        &self,
        bins: &[NormBin],
        gain: f64,
        steady_median: f64,
        is_guess: bool,
    ) -> f64 {
        let rank = count_banks(bins).saturating_sub(self.report_count);
        let supported = (gain * estimate_norm(bins, rank)).max(steady_median);
        if self.is_after_warm_up && !is_guess {
            return supported.min(2.0 * steady_median);
        }
        supported
    }
}

/// A bound that follows the median norm, and falls slowly.
pub(crate) struct AdaptiveBound {
    /// The bound until a round has measured the norms.
    pub initial: f64,
    pub median_multiple: f64,
    /// The least fraction of the bound that remains after one round.
    pub decay: f64,
}

impl AdaptiveBound {
    /// Returns the next bound, before its limits.
    pub fn compute_next(&self, latest: Option<NormSummary>) -> f64 {
        latest.map_or(self.initial, |NormSummary { median, bound }| {
            (self.median_multiple * median).max(self.decay * bound)
        })
    }
}

/// Unlike `f64::clamp`, this maps NaN to the start of `range`.
pub(crate) fn clamp_bound(bound: f64, range: RangeInclusive<f64>) -> f64 {
    bound.max(*range.start()).min(*range.end())
}
