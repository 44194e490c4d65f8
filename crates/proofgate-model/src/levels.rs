//! The statistics segment from version 3 of the rules on: each change of a mean or a variance, in levels.
//!
//! The first level holds a change up to the round's bound, and each further one ends 4 times as high.
//! The levels add up to the change, so their sums give the arithmetic mean of the banks' statistics.
//! They also show the share of the banks that reaches each magnitude, so the service can omit the
//! levels that few banks reach, channel by channel. `journal/statistics-levels.md` has the alternatives.

use serde::{Deserialize, Serialize};

use crate::statistics::MIN_VARIANCE_RATIO;
use crate::tensor::saturate_to_f32;
use crate::{Dtype, Moments, SegmentPlan, SumWeights};

/// With the first bound, one round takes a mean from 0 to 2e10, and a variance from 1 to 3e21.
pub(crate) const SHIFT_LEVEL_COUNT: usize = 18;
pub(crate) const GROWTH_LEVEL_COUNT: usize = 36;

/// A false level moves the mean of `n` banks by a small multiple of `LEVEL_RATIO / n` of their own change.
const LEVEL_RATIO: f64 = 4.0;

/// Opposite shifts cancel in a sum, so each level but the first also has a code for its absolute value.
const MAGNITUDE_COUNT: usize = SHIFT_LEVEL_COUNT - 1;

/// Three flags for a change beyond the first level: of a rising mean, a falling mean and a rising variance.
/// That level's sum does not count such banks, because the others' changes cancel theirs. Two flags for the [`Fall`] follow.
const FLAG_COUNT: usize = 3 + FALL_FLAG_COUNT;
pub(crate) const FALL_FLAG_COUNT: usize = 2;

/// The codes per channel: the levels of the shift and of the growth, the magnitudes, and the flags.
pub(crate) const CODE_COUNT: usize =
    SHIFT_LEVEL_COUNT + GROWTH_LEVEL_COUNT + MAGNITUDE_COUNT + FLAG_COUNT;

/// The ceiling of the bound. A bank's own category of a one-hot feature shifts its mean that far.
pub(crate) const MAX_LEVEL_BOUND: f64 = 8.0;

/// The ceiling for a growth, below which one bank in ten cannot raise a variance without limit. The bound starts there.
pub(crate) const MAX_GROWTH_BOUND: f64 = 3.0;

/// The shift of a mean by one standard deviation. A shift harms more than an equal growth.
const SHIFT_PER_DEVIATION: f64 = 2.0;

/// The unit for a smaller variance. It is below the default epsilon of any layer.
const NEGLIGIBLE_VARIANCE: f64 = 1.0 / (1u32 << 18) as f64;

/// The mean fill of the first level that admits the next: more than 1 bank in 4, and less than 3 in 10.
const MIN_SUPPORT: f64 = 0.28;

/// The same if one bank can have over a quarter of the weight: more than 1 bank in 3. A bank with a
/// larger share must be followed, since the others cannot reach [`MIN_STEEP_SHARE`] for its features.
const MIN_SUPPORT_WITH_HEAVY_BANK: f64 = 0.36;

/// Only a bank beyond the bound fills a later level, so that one admits the next from a smaller mean fill:
/// more than 1 bank in 9, and more than the heaviest possible bank times [`MIN_SUPPORTING_BANKS`].
const MIN_LATER_SUPPORT: f64 = 0.112;
const MIN_SUPPORTING_BANKS: f64 = 1.25;

/// The mean fill that a direction needs if the net shift of the first level is opposite and has support:
/// more than 1 bank in 9. Without it, the banks that correct a wrong mean would admit a larger shift from
/// the bank that causes it. A larger value makes the mean of honest banks oscillate.
const MIN_DIRECTION_SUPPORT: f64 = 0.112;

/// The fractions of a layer's largest fall from which a fall is [steep](Fall::Steep) and [steepest](Fall::Steepest).
const STEEP_FRACTION: f64 = 0.75;
const STEEPEST_FRACTION: f64 = 31.0 / 32.0;

/// The share of all banks whose fall must be steep before the others may keep a variance.
const MIN_STEEP_SHARE: f64 = 0.6;

/// The share of the banks without a large rise whose fall must be the steepest before the others may raise it.
const MIN_STEEPEST_SHARE: f64 = 0.8;

/// The variance of a new layer. A larger one shows that the input has varied at some bank.
const INITIAL_VARIANCE: f64 = 1.0;

/// A larger variance rises by at most this mean growth, unless most banks lower it by [`DEEP_FALL`].
const MAX_MINORITY_GROWTH: f64 = 64.0;
const DEEP_FALL: f64 = 0.6;

/// Marks a plan whose statistics segment has levels. The segment's coordinate bound ends the first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct LevelPlan {
    /// Whether no round has measured that bound. A bank that exceeds it then does not count as clipped.
    pub is_initial: bool,
}

/// How the fall of a channel's variance at one bank compares with the largest fall in its layer.
///
/// A constant input gives the largest fall that the layer's momentum allows, whatever that is. So a
/// smaller fall proves that the input varied. The largest one proves nothing, and changes no code
/// of the statistics: the bank only leaves that variance to the banks that have the feature.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub enum Fall {
    /// The input varied about as much as the model's variance says, or more.
    #[default]
    Shallow,
    /// The input may be rare.
    Steep,
    /// The input may be constant.
    Steepest,
}

impl Fall {
    pub(crate) fn list_flags(self) -> [bool; FALL_FLAG_COUNT] {
        [self >= Self::Steep, self >= Self::Steepest]
    }
}

/// Returns one entry per pair of the model's and the bank's statistics. The bank stored them as `dtype`.
pub(crate) fn compare_falls(layer: &[[Moments; 2]], dtype: Dtype) -> Vec<Fall> {
    let compute_fall = |channel: &[Moments; 2]| {
        let [base, trained] = channel.map(|moments| f64::from(moments.variance));
        // A negligible variance can underflow, and so fall further than the momentum allows.
        (base > NEGLIGIBLE_VARIANCE && trained < base).then(|| 1.0 - trained / base)
    };
    let largest = layer.iter().filter_map(compute_fall).fold(0.0, f64::max);
    let steepest_fraction = match dtype {
        // Rounding after each batch spreads the falls of constant inputs.
        Dtype::F16 | Dtype::BF16 => STEEP_FRACTION,
        _ => STEEPEST_FRACTION,
    };
    let classify_channel = |channel: &[Moments; 2]| match compute_fall(channel) {
        _ if f64::from(channel[1].variance) <= NEGLIGIBLE_VARIANCE => Fall::Steepest,
        Some(fall) if fall >= steepest_fraction * largest => Fall::Steepest,
        Some(fall) if fall >= STEEP_FRACTION * largest => Fall::Steep,
        _ => Fall::Shallow,
    };
    layer.iter().map(classify_channel).collect()
}

/// The share of the banks whose far change the service follows.
#[derive(Clone, Copy)]
pub(crate) struct Support {
    /// The mean fill of the first level that admits the next.
    first: f64,
    /// The same for each later level.
    pub later: f64,
}

impl Support {
    /// Returns the least support that no single bank reaches.
    pub fn for_minority(weights: SumWeights) -> Self {
        let first = if weights.max_per_bank > weights.total / 4 {
            MIN_SUPPORT_WITH_HEAVY_BANK
        } else {
            MIN_SUPPORT
        };
        let max_share = f64::from(weights.max_per_bank) / f64::from(weights.total);
        Self {
            first,
            later: (MIN_SUPPORTING_BANKS * max_share).clamp(MIN_LATER_SUPPORT, first),
        }
    }

    /// Returns the support that needs `share` of the banks for every level.
    pub fn for_majority(share: f64) -> Self {
        Self {
            first: share,
            later: share,
        }
    }
}

/// What one bank may do to the variance of a feature that the others lack.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum RareChange {
    None,
    Keep,
    Raise,
}

/// The means of a channel's codes, as fractions of a full one.
pub(crate) type Fills = [f64; CODE_COUNT];

/// The widths of the levels of one round.
pub(crate) struct Levels {
    /// The code of a full level, and of a set flag.
    pub full_code: i16,
    shift_widths: [f64; SHIFT_LEVEL_COUNT],
    growth_widths: [f64; GROWTH_LEVEL_COUNT],
}

impl Levels {
    pub fn new(segment: &SegmentPlan) -> Self {
        let bound = segment.get_coordinate_bound();
        Self {
            full_code: segment.coordinate_bound.cast_signed(),
            shift_widths: list_widths(bound),
            growth_widths: list_widths(bound.min(MAX_GROWTH_BOUND)),
        }
    }

    /// Returns the mean fill of the codes that add up to `sum`.
    pub fn to_share(&self, sum: i32, weights: SumWeights) -> f64 {
        f64::from(sum) / (f64::from(self.full_code) * f64::from(weights.total))
    }

    /// Returns the widths of the levels of the shift and of the growth.
    pub fn get_widths(&self) -> [&[f64]; 2] {
        [&self.shift_widths, &self.growth_widths]
    }

    /// Returns whether a shift or a growth exceeds its first level.
    pub fn is_beyond_bound(&self, [shift, growth]: [f64; 2]) -> bool {
        shift.abs() > self.shift_widths[0] || growth.abs() > self.growth_widths[0]
    }

    /// Writes the [`CODE_COUNT`] codes of one channel, in version 3 of the rules.
    pub fn encode_channel(&self, codes: &mut [i16], change: [Moments; 2], fall: Fall) {
        let ([base, trained], [shift, growth]) = (change, measure_change(change));
        let unit = get_variance_unit(base);
        let flags = [
            shift > self.shift_widths[0],
            shift < -self.shift_widths[0],
            growth > self.growth_widths[0],
        ];
        // A mean can be a variance whose name does not show it, so rounding must not make it negative.
        let full_code = f64::from(self.full_code);
        let rounded_shift: f64 = (list_fills(shift, &self.shift_widths).zip(&self.shift_widths))
            .map(|(fill, width)| (fill * full_code).round() / full_code * width)
            .sum();
        let becomes_negative = base.mean.min(trained.mean) >= 0.0
            && f64::from(base.mean) + rounded_shift / SHIFT_PER_DEVIATION * unit.sqrt() < 0.0;
        let round = if becomes_negative {
            f64::trunc
        } else {
            f64::round
        };
        let fills = list_fills(shift, &self.shift_widths)
            .chain(list_fills(growth, &self.growth_widths))
            .chain(list_fills(shift.abs(), &self.shift_widths).skip(1))
            .chain(flags.into_iter().chain(fall.list_flags()).map(f64::from));
        for (code, fill) in codes.iter_mut().zip(fills) {
            *code = round(fill * full_code) as i16;
        }
    }

    /// Counts the levels that a falling variance can reach, in which it cancels the support of a rise.
    fn count_fall_levels(&self) -> usize {
        list_fills(-1.0, &self.growth_widths)
            .take_while(|&fill| fill < 0.0)
            .count()
    }

    /// Returns a lower bound on the share of the banks whose variance grows at least fivefold.
    pub fn get_large_rise_share(&self, fills: &Fills) -> f64 {
        let growth_fills = &fills[SHIFT_LEVEL_COUNT..][..GROWTH_LEVEL_COUNT];
        (growth_fills.get(self.count_fall_levels() + 1)).map_or(0.0, |&fill| fill)
    }

    /// Returns the shift and the growth that have `support`.
    pub fn find_supported_change(&self, fills: &Fills, support: Support) -> [f64; 2] {
        let (min_support, later_support) = (support.first, support.later);
        let has_support = |index, fill: f64| match index {
            0 => fill.abs() >= min_support,
            _ => fill.abs() >= later_support,
        };
        let (shift_fills, remainder) = fills.split_at(SHIFT_LEVEL_COUNT);
        let (growth_fills, remainder) = remainder.split_at(GROWTH_LEVEL_COUNT);
        let magnitudes = &remainder[..MAGNITUDE_COUNT];
        let [.., far_rise_share, far_fall_share, far_growth_share, _, _] = *fills;

        // A bank beyond the supported levels is limited to them, and one that fills two more counts
        // as unchanged. A variance cannot fall that far.
        let mut count = count_admitted(growth_fills, has_support);
        if far_growth_share >= later_support {
            count = count.max(self.count_fall_levels() + 1);
        }
        let (supported_fills, [_, outlier_fill]) = split_admitted(growth_fills, count);
        let outlier_fill = outlier_fill.max(0.0);
        let supported = add_levels(supported_fills, &self.growth_widths, outlier_fill);
        let all_magnitudes: [f64; SHIFT_LEVEL_COUNT] = std::array::from_fn(|index| match index {
            0 => shift_fills[0],
            _ => magnitudes[index - 1],
        });
        let max_count = count_admitted(&all_magnitudes, has_support);
        let [rise, fall] =
            [(1.0, far_rise_share), (-1.0, far_fall_share)].map(|(sign, far_share)| {
                let fills = select_direction(shift_fills, magnitudes, sign);
                let count = if fills[0] <= -min_support {
                    count_admitted(&fills, |_, fill| fill >= MIN_DIRECTION_SUPPORT).min(max_count)
                } else {
                    max_count
                };
                let count = count.max(if far_share >= later_support { 2 } else { 1 });
                let (supported_fills, [next_fill, second_fill]) = split_admitted(&fills, count);
                // A wrong unit shifts a mean less than it raises the variance, so one more level suffices then.
                let outlier_fill = next_fill.min(outlier_fill).max(second_fill);
                add_levels(&supported_fills[1..], &self.shift_widths[1..], outlier_fill)
                    - outlier_fill * self.shift_widths[0]
            });
        [
            shift_fills[0] * self.shift_widths[0] + (rise - fall),
            supported,
        ]
    }

    /// Returns `base` after the supported shift and growth, or after the growth of a rare feature.
    pub fn apply_change(
        &self,
        base: Moments,
        fills: &Fills,
        [shift, supported]: [f64; 2],
        rare_change: RareChange,
    ) -> Moments {
        let (unit, variance) = (get_variance_unit(base), f64::from(base.variance));
        let growth_fills = &fills[SHIFT_LEVEL_COUNT..][..GROWTH_LEVEL_COUNT];
        let [.., steep_share, steepest_share] = *fills;
        let plain = add_levels(growth_fills, &self.growth_widths, 0.0);
        let is_rare = steep_share >= MIN_STEEP_SHARE;
        let is_absent = steepest_share >= MIN_STEEP_SHARE
            && steepest_share >= MIN_STEEPEST_SHARE * (1.0 - growth_fills[1].max(0.0));
        // A variance that drops at all banks has the steepest fall too. That must not admit a wrong unit.
        let is_plausible =
            variance <= INITIAL_VARIANCE || plain <= MAX_MINORITY_GROWTH || supported <= -DEEP_FALL;
        let growth = if is_absent && is_plausible && rare_change == RareChange::Raise {
            supported.max(plain)
        } else if is_rare && rare_change != RareChange::None {
            supported.max(plain.min(0.0))
        } else {
            supported
        };
        Moments {
            mean: saturate_to_f32(f64::from(base.mean) + shift / SHIFT_PER_DEVIATION * unit.sqrt()),
            variance: saturate_to_f32(
                (variance + growth * unit).max(variance * MIN_VARIANCE_RATIO),
            ),
        }
    }
}

/// Returns the shift and the growth from the model's statistics to a bank's.
pub(crate) fn measure_change([base, trained]: [Moments; 2]) -> [f64; 2] {
    let unit = get_variance_unit(base);
    [
        (f64::from(trained.mean) - f64::from(base.mean)) / unit.sqrt() * SHIFT_PER_DEVIATION,
        (f64::from(trained.variance) - f64::from(base.variance)) / unit,
    ]
}

fn list_widths<const COUNT: usize>(bound: f64) -> [f64; COUNT] {
    let (mut widths, mut edge) = ([bound; COUNT], bound);
    for width in &mut widths[1..] {
        *width = (LEVEL_RATIO - 1.0) * edge;
        edge *= LEVEL_RATIO;
    }
    widths
}

/// Lists the fraction of each of `widths` that `change` fills.
pub(crate) fn list_fills(mut change: f64, widths: &[f64]) -> impl Iterator<Item = f64> {
    widths.iter().map(move |&width| {
        let part = change.clamp(-width, width);
        change -= part;
        if width > 0.0 { part / width } else { 0.0 }
    })
}

/// Returns the fills of the shifts that have `sign`. `magnitudes` has the mean absolute fill of each
/// level but the first, for which the result is the excess over the opposite shifts.
fn select_direction(fills: &[f64], magnitudes: &[f64], sign: f64) -> [f64; SHIFT_LEVEL_COUNT] {
    std::array::from_fn(|index| match index {
        0 => sign * fills[0],
        // Only false codes give a negative value.
        _ => ((magnitudes[index - 1] + sign * fills[index]) / 2.0).max(0.0),
    })
}

/// Returns the number of levels up to the one after the highest that has support.
fn count_admitted(fills: &[f64], has_support: impl Fn(usize, f64) -> bool) -> usize {
    let highest = (0..fills.len()).rfind(|&index| has_support(index, fills[index]));
    highest.map_or(1, |index| (index + 2).min(fills.len()))
}

/// Returns the first `count` of `fills`, and the next two.
fn split_admitted(fills: &[f64], count: usize) -> (&[f64], [f64; 2]) {
    let get_fill = |index| fills.get(index).copied().unwrap_or(0.0);
    (&fills[..count], [count, count + 1].map(get_fill))
}

/// Returns the mean change without the banks whose fill of each level is `outlier_fill`.
fn add_levels(fills: &[f64], widths: &[f64], outlier_fill: f64) -> f64 {
    // -0 leaves the sign of a zero sum unchanged.
    (fills.iter().zip(widths)).fold(-0.0, |sum, (fill, width)| {
        sum + (fill - outlier_fill) * width
    })
}

fn get_variance_unit(base: Moments) -> f64 {
    f64::from(base.variance).max(NEGLIGIBLE_VARIANCE)
}
