//! The parts of a plan that concern the running statistics.

use std::ops::RangeInclusive;

use super::{PlanInputs, TrainingSettings, compute_squared_norm_bound};
use crate::anchors::ANCHORED_CODE_COUNT;
use crate::levels::{CODE_COUNT, MAX_GROWTH_BOUND, MAX_LEVEL_BOUND};
use crate::plan::{check_dimension, check_range};
use crate::profile::{AdaptiveBound, STATISTICS_MULTIPLE, WARM_UP_ROUND_COUNT, clamp_bound};
use crate::statistics::{CODE_BOUND, MIN_VARIANCE_RATIO};
use crate::{LevelPlan, SegmentPlan, SettingsError, UpdateProfile};

/// The floor of the adaptive bound on each code of the statistics.
const MIN_CODE_BOUND: f64 = 1.0 / 16.0;

/// The floor of the adaptive L2 bound on the statistics, in version 1 of the rules.
const VERSION_1_MIN_STATISTICS_BOUND: f64 = 32.0;

impl TrainingSettings {
    pub(super) fn resolve_min_variance_ratio(&self, inputs: &PlanInputs) -> Option<f64> {
        // Version 2 takes every round after one without a report for the model's first.
        let is_warm_up = inputs.round <= WARM_UP_ROUND_COUNT
            || self.get_version() == 2 && inputs.profile.statistics.is_none();
        let ratio = if is_warm_up { MIN_VARIANCE_RATIO } else { 0.5 };
        let has_codes = inputs.profile.statistic_count > 0 && !self.has_levels();
        (self.get_version() > 1 && has_codes).then_some(ratio)
    }

    fn has_levels(&self) -> bool {
        self.get_version() > 2 && self.statistics_bound.is_none()
    }

    pub(super) fn resolve_levels(&self, profile: &UpdateProfile) -> Option<LevelPlan> {
        (self.has_levels() && profile.statistic_count > 0).then_some(LevelPlan {
            is_initial: profile.statistics.is_none(),
        })
    }

    pub(super) fn resolve_statistics(
        &self,
        coordinate_bound: u16,
        profile: &UpdateProfile,
    ) -> Result<Option<SegmentPlan>, SettingsError> {
        if let Some(bound) = self.statistics_bound {
            check_range("statistics_bound", bound, 1e-3..=1e6, "0.001 to 1e6")?;
        }
        if profile.statistic_count == 0 {
            return Ok(None);
        }
        let code_count = match self.statistics_bound {
            None if self.get_version() > 3 => ANCHORED_CODE_COUNT,
            None if self.has_levels() => CODE_COUNT,
            None if self.get_version() > 1 => 3,
            _ => 2,
        };
        let dimension = profile.statistic_count.saturating_mul(code_count);
        check_dimension(dimension)?;
        let sqrt_dimension = (dimension as f64).sqrt();
        // The first round moves the statistics of raw features by many orders of magnitude, so an
        // adaptive bound starts at its ceiling.
        let follow_median = |median_multiple, decay, range: RangeInclusive<f64>| {
            let rule = AdaptiveBound {
                initial: *range.end(),
                median_multiple,
                decay,
            };
            clamp_bound(rule.compute_next(profile.statistics), range)
        };
        let (code_bound, bound) = match self.statistics_bound {
            Some(bound) => (bound, bound),
            None if self.get_version() == 1 => {
                let range = VERSION_1_MIN_STATISTICS_BOUND..=CODE_BOUND * sqrt_dimension;
                let bound = follow_median(4.0, 0.5, range);
                (bound, bound)
            }
            None if self.has_levels() => {
                let ceiling = (profile.statistics).map_or(MAX_GROWTH_BOUND, |_| MAX_LEVEL_BOUND);
                let range = MIN_CODE_BOUND..=ceiling;
                let bound = follow_median(STATISTICS_MULTIPLE, 0.25, range);
                // Every level may be full.
                (bound, bound * sqrt_dimension.ceil())
            }
            None => {
                // The RMS code is limited to half of the bound on each code.
                let range = MIN_CODE_BOUND..=2.0 * CODE_BOUND;
                let bound = follow_median(STATISTICS_MULTIPLE, 0.25, range);
                (bound, bound * (sqrt_dimension / 2.0).max(1.0))
            }
        };
        let scale = code_bound.min(CODE_BOUND) / f64::from(coordinate_bound);
        Ok(Some(SegmentPlan {
            dimension,
            coordinate_bound,
            squared_norm_bound: compute_squared_norm_bound(bound, scale)?,
            scale,
        }))
    }
}
