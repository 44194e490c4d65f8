//! Plain updates and their deterministic generator.
//!
//! The generator's output is part of the history format: any change to it needs a new `HISTORY_VERSION`.

use std::borrow::Cow;

use serde::{Deserialize, Serialize};

pub(crate) const MAX_DIMENSION: usize = 1 << 26;
const MAX_COORDINATE_BOUND: u32 = 32767;
/// A sparse update has one nonzero coordinate in each block of this length.
const SPARSE_BLOCK_LENGTH: usize = 64;
/// This many consecutive coordinates of a training update have one scale.
const TRAINING_ROW_LENGTH: usize = 1_024;
/// The period of a repeating update, in the longest rows that a proof of its dimension may have.
const PERIOD_ROW_COUNT: usize = 6;
/// The coordinates left at zero for [`raise_norm`]. The greedy sum of squares of an integer below 2^30 has fewer terms.
const RESERVED_COORDINATE_COUNT: usize = 12;

/// The limits of an update `x`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Bounds {
    /// `|x_i| <= coordinate_bound`.
    pub coordinate_bound: u32,
    /// `sum(x_i^2) <= squared_l2_bound`.
    pub squared_l2_bound: u64,
}

impl Bounds {
    /// Whether `values` satisfy both limits.
    pub fn contains(&self, values: &[i32]) -> bool {
        let magnitudes = values.iter().map(|value| value.unsigned_abs());
        let squares = magnitudes
            .clone()
            .map(|magnitude| u128::from(u64::from(magnitude).pow(2)));
        magnitudes.max().unwrap_or(0) <= self.coordinate_bound
            && squares.sum::<u128>() <= u128::from(self.squared_l2_bound)
    }
}

/// A plain update in a history.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Update {
    /// The output of the generator.
    Generated(UpdateDescriptor),
    /// The coordinates themselves.
    Literal(Vec<i32>),
}

impl Update {
    /// Returns the coordinates.
    pub fn get_values(&self) -> Result<Cow<'_, [i32]>, UpdateError> {
        match self {
            Self::Generated(descriptor) => descriptor.generate().map(Cow::Owned),
            Self::Literal(values) => Ok(Cow::Borrowed(values)),
        }
    }
}

/// The distribution of a generated update.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum UpdateKind {
    /// Approximately normal, with at most about 80% of the L2 bound.
    #[default]
    Gaussian,
    /// One coordinate in 64 is drawn, and the others are zero.
    Sparse,
    /// A power-law tail with exponent 3.
    HeavyTailed,
    /// The largest permitted coordinate and, where the dimension allows, exactly the largest permitted norm.
    AtBounds,
    /// One of the kinds above, chosen by the seed.
    Mixed,
    /// Like an update of a dense network: rows differ widely in scale, and all updates share a gradient.
    Training,
    /// The start of a training update, repeated. A simulated bank proves it several times as fast.
    Repeating,
}

/// A deliberate violation of the bounds.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Cheat {
    /// The squared norm is `squared_l2_bound + 1`, or slightly more in a small dimension. All coordinates are in range.
    OverNorm,
    /// One coordinate has magnitude `coordinate_bound + 1`. The norm is in range if that coordinate alone is.
    OverCoordinate,
}

/// The input of the generator.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct UpdateDescriptor {
    /// Usually from [`derive_seed`].
    pub seed: u64,
    /// The distribution.
    pub kind: UpdateKind,
    /// The number of coordinates, from 1 to 2^26.
    pub dimension: usize,
    /// The limits, with a `coordinate_bound` from 1 to 32767.
    pub bounds: Bounds,
    /// `None` gives an update within the bounds.
    pub cheat: Option<Cheat>,
}

/// A descriptor that names no update.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum UpdateError {
    /// The dimension is out of range.
    #[error("dimension is {0}, expected 1 to {MAX_DIMENSION}")]
    Dimension(usize),
    /// The coordinate bound is out of range.
    #[error("coordinate_bound is {0}, expected 1 to {MAX_COORDINATE_BOUND}")]
    CoordinateBound(u32),
    /// The coordinate bound implies the L2 bound.
    #[error("over_norm is impossible: no update of dimension {} within coordinate_bound {} exceeds squared_l2_bound {}",
        .0.dimension, .0.bounds.coordinate_bound, .0.bounds.squared_l2_bound)]
    OverNormImpossible(UpdateDescriptor),
}

/// Derives an update's seed. `variant` distinguishes several updates of one bank in one round.
pub fn derive_seed(workload_seed: u64, round: u64, bank: u32, variant: u32) -> u64 {
    [workload_seed, round, bank.into(), variant.into()]
        .into_iter()
        .fold(0, |seed, input| SplitMix64(seed ^ input).draw_u64())
}

impl UpdateDescriptor {
    /// Returns the error that [`generate`](Self::generate) would return, in constant time.
    pub fn validate(&self) -> Result<(), UpdateError> {
        if !(1..=MAX_DIMENSION).contains(&self.dimension) {
            Err(UpdateError::Dimension(self.dimension))
        } else if !(1..=MAX_COORDINATE_BOUND).contains(&self.bounds.coordinate_bound) {
            Err(UpdateError::CoordinateBound(self.bounds.coordinate_bound))
        } else if self.cheat == Some(Cheat::OverNorm)
            && self.get_norm_limit() == self.get_norm_capacity()
        {
            Err(UpdateError::OverNormImpossible(*self))
        } else {
            Ok(())
        }
    }

    /// Generates the coordinates. The result is the same on every platform.
    pub fn generate(&self) -> Result<Vec<i32>, UpdateError> {
        use UpdateKind::{AtBounds, Gaussian, HeavyTailed, Mixed, Sparse};
        self.validate()?;
        let mut random = SplitMix64(self.seed);
        let kind = match self.kind {
            Mixed => [Gaussian, Sparse, HeavyTailed, AtBounds][random.draw_index(4)],
            kind => kind,
        };
        let bound = u64::from(self.bounds.coordinate_bound);
        let is_over_norm = self.cheat == Some(Cheat::OverNorm);
        let norm_limit = self.get_norm_limit() + u64::from(is_over_norm);
        let largest_magnitude = bound.min(norm_limit.isqrt());
        let first_magnitude = match (self.cheat, kind) {
            (Some(Cheat::OverCoordinate), _) => bound + 1,
            (_, AtBounds) => largest_magnitude,
            // Nonzero where the bounds allow, so that the loss of an update changes the aggregate.
            _ => largest_magnitude
                .min(1 + random.draw_index(largest_magnitude as usize / 4 + 1) as u64),
        };

        let mut values = vec![0; self.dimension];
        values[0] = random.draw_sign() * first_magnitude as i32;
        let is_norm_exact = is_over_norm || kind == AtBounds;
        let reserved_count = if is_norm_exact {
            RESERVED_COORDINATE_COUNT
        } else {
            0
        };
        let drawn_end = self.dimension.saturating_sub(reserved_count).max(1);
        let budget = norm_limit.saturating_sub(first_magnitude.pow(2));
        let drawn = &mut values[1..drawn_end];
        let mut budget = match kind {
            UpdateKind::Repeating => repeat_coordinates(drawn, bound, budget, &mut random),
            _ => draw_coordinates(drawn, kind, bound, budget, &mut random),
        };
        if is_norm_exact {
            let first_index = usize::from(first_magnitude > bound);
            budget = raise_norm(&mut values[first_index..], bound, budget, &mut random);
        }
        if is_over_norm && budget > 0 {
            // After `raise_norm`, incrementing any magnitude below the bound exceeds the remaining budget.
            if let Some(value) = values.iter_mut().min_by_key(|value| value.abs()) {
                *value += if *value < 0 { -1 } else { 1 };
            }
        }
        if !matches!(kind, UpdateKind::Training | UpdateKind::Repeating) {
            values.rotate_right(random.draw_index(self.dimension));
        }
        Ok(values)
    }

    /// The largest squared norm that the coordinate bound permits.
    fn get_norm_capacity(&self) -> u64 {
        self.dimension as u64 * u64::from(self.bounds.coordinate_bound).pow(2)
    }

    /// The largest squared norm that both bounds permit.
    fn get_norm_limit(&self) -> u64 {
        self.bounds.squared_l2_bound.min(self.get_norm_capacity())
    }
}

/// Does the same as [`draw_coordinates`] with one period of a training update, and repeats it.
fn repeat_coordinates(values: &mut [i32], bound: u64, budget: u64, random: &mut SplitMix64) -> u64 {
    let leaf_count = values.len() + 2 * (MAX_COORDINATE_BOUND as usize + 1);
    let row_length = 8 << (leaf_count.next_power_of_two().ilog2() / 2);
    let (first, rest) = values.split_at_mut(values.len().min(PERIOD_ROW_COUNT * row_length));
    let period_count = 1 + rest.len().div_ceil(first.len().max(1)) as u64;
    let share = budget / period_count;
    draw_coordinates(first, UpdateKind::Training, bound, share, random);
    for period in rest.chunks_mut(first.len().max(1)) {
        period.copy_from_slice(&first[..period.len()]);
    }
    let squares = values.iter().map(|value| value.pow(2) as u64);
    budget - squares.sum::<u64>()
}

/// Draws coordinates of magnitude at most `bound` whose squares sum to at most `budget`. Returns the unused budget.
fn draw_coordinates(
    values: &mut [i32],
    kind: UpdateKind,
    bound: u64,
    mut budget: u64,
    random: &mut SplitMix64,
) -> u64 {
    /// The standard deviation of the sum of three uniform 12-bit integers.
    const SAMPLE_DEVIATION: f64 = 2048.0;
    let block_length = if kind == UpdateKind::Sparse {
        SPARSE_BLOCK_LENGTH
    } else {
        1
    };
    let is_heavy_tailed = kind == UpdateKind::HeavyTailed;
    let norm_share = match kind {
        UpdateKind::HeavyTailed => 0.3,
        // Few rows have the full deviation.
        UpdateKind::Training => 2.0,
        _ => 0.64,
    };
    let variance = norm_share * budget as f64 / values.len().div_ceil(block_length).max(1) as f64;
    // Below 1, stochastic rounding makes the variance proportional to the deviation, not to its square.
    let deviation = variance
        .sqrt()
        .min(variance)
        .min((bound as f64 / 4.0).max(1.0));
    let multiplier = (deviation / SAMPLE_DEVIATION * (1u64 << 32) as f64) as i64;
    let to_sample =
        |bits: u64| ((bits & 0xfff) + (bits >> 12 & 0xfff) + (bits >> 24 & 0xfff)) as i64 - 6142;
    let mut draw_value = |bits: u64, gradient: i64, multiplier: i64| {
        let sample = to_sample(bits) + gradient;
        let exponent = if is_heavy_tailed {
            (bits >> 36 | 1 << 27).trailing_zeros() / 3
        } else {
            0
        };
        let dither = (bits >> 40 << 8) as i64;
        let mut value = (((sample << exponent) * multiplier + dither) >> 32)
            .clamp(-(bound as i64), bound as i64);
        if value.pow(2) as u64 > budget {
            value = value.signum() * budget.isqrt() as i64;
        }
        budget -= value.pow(2) as u64;
        value as i32
    };
    if kind == UpdateKind::Training {
        let mut shared = SplitMix64(0);
        for row in values.chunks_mut(TRAINING_ROW_LENGTH) {
            // One row in 11 is dead, and the scales of the others span a factor of 512.
            let shift = shared.draw_index(11);
            let multiplier = if shift < 10 { multiplier >> shift } else { 0 };
            row.fill_with(|| {
                draw_value(
                    random.draw_u64(),
                    to_sample(shared.draw_u64()) / 4,
                    multiplier,
                )
            });
        }
    } else if block_length == 1 {
        values.fill_with(|| draw_value(random.draw_u64(), 0, multiplier));
    } else {
        for block in values.chunks_mut(block_length) {
            block[random.draw_index(block.len())] = draw_value(random.draw_u64(), 0, multiplier);
        }
    }
    budget
}

/// Greedily raises magnitudes, up to `bound`, to add at most `budget` to the squared norm. Returns the unused budget.
fn raise_norm(values: &mut [i32], bound: u64, mut budget: u64, random: &mut SplitMix64) -> u64 {
    for value in values {
        let magnitude = u64::from(value.unsigned_abs());
        if budget > 2 * magnitude {
            let available = budget + magnitude.pow(2);
            let raised = if available >= bound.pow(2) {
                bound
            } else {
                available.isqrt()
            };
            budget = available - raised.pow(2);
            *value = random.draw_sign() * raised as i32;
        }
    }
    budget
}

/// SplitMix64. It is written out because the `rand` generators may change their output between releases.
struct SplitMix64(u64);

impl SplitMix64 {
    fn draw_u64(&mut self) -> u64 {
        self.0 = self.0.wrapping_add(0x9e37_79b9_7f4a_7c15);
        let mixed = (self.0 ^ self.0 >> 30).wrapping_mul(0xbf58_476d_1ce4_e5b9);
        let mixed = (mixed ^ mixed >> 27).wrapping_mul(0x94d0_49bb_1331_11eb);
        mixed ^ mixed >> 31
    }

    fn draw_index(&mut self, length: usize) -> usize {
        (self.draw_u64() % length as u64) as usize
    }

    fn draw_sign(&mut self) -> i32 {
        (self.draw_u64() & 2) as i32 - 1
    }
}
