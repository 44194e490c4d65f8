//! How many integer steps the default bounds on the weights have.
//!
//! `journal/upload-bits.md` has the measurements behind the constants.

use crate::MAX_COORDINATE_BOUND;

/// The largest roster whose updates have 16 bits.
const MAX_SMALL_ROSTER: u32 = 256;

/// The fewest bits of the sum of a larger roster.
const MIN_MODULUS_BITS: u32 = 22;

/// A modulus is the largest prime below a power of two, and less than this far from it.
const MAX_PRIME_GAP: u64 = 64;

/// The least coordinate bound of a larger roster, in steps.
const MIN_COORDINATE_STEPS: f64 = 256.0;

/// The least coordinate bound of a larger roster, as a fraction of the L2 bound.
const MIN_COORDINATE_FRACTION: f64 = 0.45;

/// Sizes give a roster at most this weight per bank. `journal/weight-headroom.md` has the argument.
const MAX_MEAN_WEIGHT: u64 = 15;

/// The largest magnitude of a sum in the largest modulus.
const MAX_SUM: u64 = (1 << 30) - 1;

/// Beyond 69,000 banks, the resolution matters more than room for any sizes.
const MIN_AUXILIARY_STEPS: u64 = 1_023;

/// Returns the largest coordinate bound of the statistics and of the report that leaves room for any sizes.
pub(crate) fn compute_max_auxiliary_steps(bank_count: u32) -> u16 {
    let steps = MAX_SUM / (MAX_MEAN_WEIGHT * u64::from(bank_count.max(1)));
    steps.clamp(MIN_AUXILIARY_STEPS, MAX_COORDINATE_BOUND.into()) as u16
}

/// The coordinate bound and the L2 bound, in integer steps.
#[derive(Clone, Copy)]
pub(crate) struct Resolution {
    pub coordinate_steps: u16,
    pub l2_steps: f64,
}

impl Resolution {
    /// A sparse update can have its whole norm in one coordinate, so both bounds are equal, unless
    /// the RMS coordinate of a dense update at the L2 bound would be less than one step.
    fn new(coordinate_steps: u16, dimension: usize) -> Self {
        Self {
            coordinate_steps,
            l2_steps: f64::from(coordinate_steps).max(dimension.isqrt() as f64),
        }
    }

    /// Returns the default. For a large roster, it has the largest coordinate bound that fits into
    /// the smallest sufficient modulus.
    pub fn for_roster(bank_count: u32, dimension: usize) -> Self {
        let min_steps =
            MIN_COORDINATE_STEPS.max(MIN_COORDINATE_FRACTION * dimension.isqrt() as f64);
        let fitting_steps = (MIN_MODULUS_BITS..u64::BITS)
            .take_while(|_| bank_count > MAX_SMALL_ROSTER)
            .map(|bits| ((1u64 << bits) - MAX_PRIME_GAP) / (2 * u64::from(bank_count)))
            .find(|&steps| steps as f64 >= min_steps);
        let steps = fitting_steps.and_then(|steps| steps.try_into().ok());
        Self::new(steps.unwrap_or(MAX_COORDINATE_BOUND), dimension)
    }

    /// Returns the resolution with `requested_steps` per coordinate, or with as many more as it
    /// takes to clamp no more than the default does.
    pub fn for_request(requested_steps: u16, bank_count: u32, dimension: usize) -> Self {
        let default_steps = Self::for_roster(bank_count, dimension).coordinate_steps;
        let sufficient_steps = dimension.isqrt().min(default_steps.into()) as u16;
        Self::new(requested_steps.max(sufficient_steps), dimension)
    }
}
