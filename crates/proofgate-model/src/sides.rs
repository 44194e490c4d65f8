//! The codes of the [levels](crate::levels) from version 4 of the rules on, and their sum in a large round.
//!
//! A channel has four *sides*: the rise and the fall of its mean and of its variance. Every code is a fraction
//! from 0 to 1, stored as `-S` to `S`, which is all that the proof admits. So a forged code can do no more than
//! a true change in that direction, and only as far as enough other banks go in the same direction.
//! `journal/bugs/one-bank-poisons-running-statistics.md` has the measurements.

use crate::levels::{
    FALL_FLAG_COUNT, Fills, GROWTH_LEVEL_COUNT, Levels, SHIFT_LEVEL_COUNT, Support, list_fills,
};
use crate::{Fall, SumWeights};

/// The fractions of the first level at which its sublevels end.
const SUBLEVEL_EDGES: [f64; 4] = [1.0 / 64.0, 1.0 / 16.0, 1.0 / 4.0, 1.0];
const SUBLEVEL_COUNT: usize = SUBLEVEL_EDGES.len();

/// A variance falls by at most 1, which is three levels with the least bound.
const LEVEL_COUNTS: [usize; 4] = [SHIFT_LEVEL_COUNT, SHIFT_LEVEL_COUNT, GROWTH_LEVEL_COUNT, 3];

/// Besides its levels, a side has the fills of its sublevels, a flag for each, and one for the second level.
const EXTRA_CODE_COUNT: usize = 2 * SUBLEVEL_COUNT + 1;

/// The codes of a channel's sides, and the flags of its [`Fall`].
pub(crate) const SIDE_CODE_COUNT: usize = {
    let [first, second, third, fourth] = LEVEL_COUNTS;
    first + second + third + fourth + 4 * EXTRA_CODE_COUNT + FALL_FLAG_COUNT
};

/// In a smaller round, two banks are more than a ninth, and the rule of version 3 applies to the levels.
const MIN_PARTICIPANT_COUNT: u32 = 12;

/// The fill of a level that nearly all banks have passed.
const COMMON_FILL: f64 = 0.75;

/// The shift and the growth, in first levels, from which a change has no sparse part, so that a wrong unit is omitted whole.
const SPARSE_LIMITS: [f64; 2] = [4.0, 16.0];

/// The widths of the levels and the sublevels of one side.
struct Side {
    level_widths: Vec<f64>,
    sublevel_widths: Vec<f64>,
}

/// The means of the banks' codes for one side.
struct SideFills<'a> {
    levels: &'a [f64],
    sublevels: &'a [f64],
    /// The shares of the banks that reach each sublevel, and then the second level.
    flags: &'a [f64],
}

impl Side {
    /// No level reaches beyond `max_change`.
    fn new(widths: &[f64], max_change: f64) -> Self {
        let limit_widths = |widths: &[f64]| {
            let mut remainder = max_change;
            Vec::from_iter(widths.iter().map(|width| {
                let part = width.min(remainder);
                remainder -= part;
                part
            }))
        };
        let starts = [0.0].iter().chain(&SUBLEVEL_EDGES);
        let sublevels =
            (SUBLEVEL_EDGES.iter().zip(starts)).map(|(end, start)| (end - start) * widths[0]);
        Self {
            level_widths: limit_widths(widths),
            sublevel_widths: limit_widths(&Vec::from_iter(sublevels)),
        }
    }

    /// Lists the codes of `change`, as fractions. `sparse_change` is the part that the sublevels omit.
    fn list_fractions(&self, change: f64, sparse_change: f64) -> impl Iterator<Item = f64> {
        let change = change.max(0.0);
        let remainder = (change.min(self.level_widths[0]) - sparse_change.max(0.0)).max(0.0);
        let list_sublevels = move || list_fills(remainder, &self.sublevel_widths);
        (list_fills(change, &self.level_widths).chain(list_sublevels()))
            .chain(list_sublevels().map(|fill| f64::from(fill > 0.0)))
            .chain([f64::from(change > self.level_widths[0])])
    }

    /// Returns the mean change, with each bank limited to the end of the highest level or sublevel that counts.
    /// `extra_count` sublevels count beyond the highest that `min_share` of the banks reach.
    fn add_supported(&self, fills: &SideFills, min_share: f64, extra_count: usize) -> f64 {
        let levels = fills.levels;
        let level_count = match levels.iter().rposition(|&fill| fill >= min_share) {
            None | Some(0) => 1 + usize::from(fills.flags[SUBLEVEL_COUNT] >= min_share),
            // This level holds the change of most banks, so its fill is no sign of a minority beyond it.
            Some(index) if levels[index - 1] >= COMMON_FILL && levels[index] < COMMON_FILL => {
                index + 1
            }
            Some(index) => index + 2,
        };
        let highest = fills.flags.iter().rposition(|&share| share >= min_share);
        let sublevels = fills.sublevels.iter().zip(&self.sublevel_widths);
        (sublevels.take(highest.map_or(0, |index| index + 1 + extra_count)))
            .chain(
                levels
                    .iter()
                    .zip(&self.level_widths)
                    .take(level_count)
                    .skip(1),
            )
            .fold(0.0, |sum, (fill, width)| sum + fill * width)
    }
}

/// The sides of every channel in one round.
pub(crate) struct Sides {
    pub levels: Levels,
    /// The rise and the fall of the mean, and those of the variance.
    sides: [Side; 4],
}

impl Sides {
    pub fn new(levels: Levels) -> Self {
        let [shift, growth] = levels.get_widths();
        let sides = [
            Side::new(shift, f64::INFINITY),
            Side::new(shift, f64::INFINITY),
            Side::new(growth, f64::INFINITY),
            Side::new(&growth[..LEVEL_COUNTS[3]], 1.0),
        ];
        Self { levels, sides }
    }

    /// Returns the code of `fraction`. It rounds down, so that a mean that is not negative does not become so.
    pub fn encode_fraction(&self, fraction: f64) -> i16 {
        let full_code = f64::from(self.levels.full_code);
        ((2.0 * full_code * fraction).floor() - full_code) as i16
    }

    /// Returns the mean fraction of the codes that add up to `sum`.
    pub fn decode_fraction(&self, sum: i32, weights: SumWeights) -> f64 {
        (self.levels.to_share(sum, weights) + 1.0) / 2.0
    }

    /// Returns the codes of an input's shift and growth from which its sparse part is taken. A falling variance has none.
    pub fn encode_sparse_candidates(&self, [shift, growth]: [f64; 2]) -> [i16; 2] {
        let (change, widths) = ([shift, growth.max(0.0)], self.levels.get_widths());
        [0, 1].map(|index| {
            let fill = change[index] / widths[index][0];
            let fill = if fill.abs() < SPARSE_LIMITS[index] {
                fill.clamp(-1.0, 1.0)
            } else {
                0.0
            };
            (fill * f64::from(self.levels.full_code)) as i16
        })
    }

    /// Lists the [`SIDE_CODE_COUNT`] codes of a channel's shift and growth, as fractions.
    pub fn list_fractions(
        &self,
        change: [f64; 2],
        sparse_codes: [i16; 2],
        fall: Fall,
    ) -> impl Iterator<Item = f64> {
        let sparse_change = self.decode_sparse_part(sparse_codes.map(i32::from), 1.into());
        let list_sides = |[shift, growth]: [f64; 2]| [shift, -shift, growth, -growth];
        let changes = list_sides(change)
            .into_iter()
            .zip(list_sides(sparse_change));
        (self.sides.iter().zip(changes))
            .flat_map(|(side, (change, sparse_change))| side.list_fractions(change, sparse_change))
            .chain(fall.list_flags().map(f64::from))
    }

    fn decode_sparse_part(&self, sums: [i32; 2], weights: SumWeights) -> [f64; 2] {
        let widths = self.levels.get_widths();
        let [shift, growth] =
            [0, 1].map(|index| self.levels.to_share(sums[index], weights) * widths[index][0]);
        [shift, growth.max(0.0)]
    }

    /// Returns the fills of version 3 of the rules that the mean `fractions` imply.
    pub fn convert_fractions(&self, fractions: &[f64]) -> Fills {
        let [rise, fall, growth, decay] = split_sides(fractions);
        let decay_widths = self.sides[3]
            .level_widths
            .iter()
            .zip(&self.sides[2].level_widths);
        let decays = (decay.levels.iter().zip(decay_widths))
            .map(|(fill, (own, whole))| fill * (own / whole));
        let shifts = || rise.levels.iter().zip(fall.levels);
        let mut fills = (shifts().map(|(rise, fall)| rise - fall))
            .chain(
                (growth
                    .levels
                    .iter()
                    .zip(decays.chain(std::iter::repeat(0.0))))
                .map(|(growth, decay)| growth - decay),
            )
            .chain(shifts().skip(1).map(|(rise, fall)| rise + fall))
            .chain([&rise, &fall, &growth].map(|side| side.flags[SUBLEVEL_COUNT]))
            .chain(
                fractions[SIDE_CODE_COUNT - FALL_FLAG_COUNT..]
                    .iter()
                    .copied(),
            );
        std::array::from_fn(|_| {
            fills
                .next()
                .expect("the sides have every code of the levels")
        })
    }

    /// Returns the shift and the growth that have `support`, or `None` if the round is too small for this rule.
    pub fn find_supported_change(
        &self,
        (fractions, sparse_sums): (&[f64], [i32; 2]),
        weights: SumWeights,
        support: Support,
        is_hidden: bool,
    ) -> Option<[f64; 2]> {
        (weights.participant_count >= MIN_PARTICIPANT_COUNT).then(|| {
            let fills = split_sides(fractions);
            // The variance of an amount has a heavy tail across honest banks, and its rise harms least.
            let extra_counts = [0, 0, usize::from(!is_hidden), 0];
            let [rise, fall, growth, decay] = std::array::from_fn(|index| {
                self.sides[index].add_supported(&fills[index], support.later, extra_counts[index])
            });
            let sparse_change =
                self.decode_sparse_part(if is_hidden { [0; 2] } else { sparse_sums }, weights);
            [
                sparse_change[0] + (rise - fall),
                sparse_change[1] + (growth - decay),
            ]
        })
    }
}

fn split_sides(mut fractions: &[f64]) -> [SideFills<'_>; 4] {
    let mut take_codes =
        |count| (fractions.split_off(..count)).expect("a channel has all of its codes");
    LEVEL_COUNTS.map(|level_count| SideFills {
        levels: take_codes(level_count),
        sublevels: take_codes(SUBLEVEL_COUNT),
        flags: take_codes(SUBLEVEL_COUNT + 1),
    })
}
