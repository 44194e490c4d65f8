//! The adaptive L2 bounds, and the state that they carry from round to round.
//!
//! `journal/adaptive-bound.md` has the measurements behind the constants.

use std::ops::RangeInclusive;

use serde::{Deserialize, Serialize};

use crate::Model;

/// The first L2 bound on the weights is a generous guess. Their scale and the next bound follow
/// from this fraction of it, so that small updates keep their precision and attackers lose the room.
pub(crate) const INITIAL_BOUND_FRACTION: f64 = 0.125;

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
    /// The median before clipping, interpolated within its bin.
    pub median: f64,
    /// The value from which the next bound falls: the bound of the round, or less if no median set it.
    pub bound: f64,
}

/// No field is NaN in a summary that a round produced.
impl Eq for NormSummary {}

/// A bound that follows the median norm. It rises at once and falls slowly.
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
