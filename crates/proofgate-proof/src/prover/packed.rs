//! Arithmetic on eight scalars at once, written so that the compiler vectorizes it.
//!
//! A scalar `x` is a signed integer congruent to `x * 2^261`, in nine limbs of 29 bits. Results are
//! not canonical: each operation adds less than twice the modulus to the magnitude of its `term`,
//! and the operands must stay below `2^257`. A column holds 32 products of limbs.
//! Results are written to an `output` parameter, because a returned value would be copied.

use std::array;
use std::sync::LazyLock;

use ark_ff::{Field, MontConfig, PrimeField};
use multiversion::multiversion;

use crate::arithmetic::field::{Integer, Scalar, ScalarConfig};
use crate::arithmetic::unreduced::NarrowSum;

pub const LANE_COUNT: usize = 8;
const LIMB_COUNT: usize = 9;
const LIMB_BITS: usize = 29;
const LIMB_MASK: i64 = (1 << LIMB_BITS) - 1;
const MODULUS: Limbs = split_limbs(&Scalar::MODULUS);

/// The reduction steps of a [`LinearMap`].
const MAP_STEP_COUNT: usize = 2;

/// The value of a unit of each limb.
static LIMB_WEIGHTS: LazyLock<[Scalar; LIMB_COUNT]> = LazyLock::new(|| {
    let step = Scalar::ONE / Scalar::from(1u64 << LIMB_BITS);
    array::from_fn(|limb| step.pow([(LIMB_COUNT - limb) as u64]))
});

/// One integer per lane, of at most 29 bits in absolute value.
pub type Words = [i32; LANE_COUNT];
type Limbs = [i32; LIMB_COUNT];
type Columns = [i64; 2 * LIMB_COUNT];

/// Repeats a block for each limb. The loop over the lanes is vectorized only if it is innermost.
macro_rules! for_each_limb {
    ($limb:ident, $body:block) => { for_each_limb!($limb, $body, 0 1 2 3 4 5 6 7 8) };
    ($limb:ident, $body:block, $($index:literal)*) => { $({ let $limb: usize = $index; $body })* };
}

const fn split_limbs(integer: &Integer) -> Limbs {
    let mut limbs = [0; LIMB_COUNT];
    for_each_limb!(limb, {
        let (word, shift) = (limb * LIMB_BITS / 64, limb * LIMB_BITS % 64);
        let high = if word < 3 {
            integer.0[(word + 1) % 4]
        } else {
            0
        };
        let words = (high as u128) << 64 | integer.0[word] as u128;
        limbs[limb] = ((words >> shift) as i64 & LIMB_MASK) as i32;
    });
    limbs
}

/// Returns the limbs of `scalar * 2^261`. The Montgomery form has the factor `2^256`.
fn convert_scalar(scalar: &Scalar) -> Limbs {
    const FACTOR: Scalar = Scalar::new(Integer::new([32, 0, 0, 0]));
    split_limbs(&(FACTOR * scalar).0)
}

/// The inverse of [`convert_scalar`], for limbs of at most 40 bits in absolute value.
fn join_limbs(limbs: [i64; LIMB_COUNT]) -> Scalar {
    const OFFSET: i64 = 1 << 40;
    static OFFSET_SUM: LazyLock<Scalar> =
        LazyLock::new(|| LIMB_WEIGHTS.iter().sum::<Scalar>() * Scalar::from(OFFSET));
    let mut sum = NarrowSum::default();
    for (weight, limb) in LIMB_WEIGHTS.iter().zip(limbs) {
        sum.add_multiple(weight, (limb + OFFSET).cast_unsigned());
    }
    sum.reduce() - *OFFSET_SUM
}

/// Eight scalars.
#[derive(Clone, Copy, Default)]
#[repr(align(32))]
pub struct Packed([Words; LIMB_COUNT]);

impl zeroize::DefaultIsZeroes for Packed {}

impl Packed {
    /// Packs at most eight `scalars`. The other lanes are zero.
    pub fn new(scalars: &[Scalar]) -> Self {
        let mut packed = Self::default();
        for (lane, scalar) in scalars.iter().enumerate() {
            packed.write_limbs(lane, convert_scalar(scalar));
        }
        packed
    }

    pub fn broadcast(scalar: &Scalar) -> Self {
        Self(convert_scalar(scalar).map(|limb| [limb; LANE_COUNT]))
    }

    pub fn get_lane(&self, lane: usize) -> Scalar {
        join_limbs(self.read_limbs(lane).map(i64::from))
    }

    pub fn sum_lanes(&self) -> Scalar {
        join_limbs(self.0.map(|words| words.into_iter().map(i64::from).sum()))
    }

    #[inline(always)]
    fn read_limbs(&self, lane: usize) -> Limbs {
        let mut limbs = [0; LIMB_COUNT];
        for_each_limb!(limb, { limbs[limb] = self.0[limb][lane] });
        limbs
    }

    #[inline(always)]
    fn write_limbs(&mut self, lane: usize, limbs: Limbs) {
        for_each_limb!(limb, { self.0[limb][lane] = limbs[limb] });
    }
}

#[inline(always)]
fn add_multiple(columns: &mut Columns, offset: usize, limbs: &Limbs, word: i32) {
    for_each_limb!(limb, {
        let product = i64::from(limbs[limb]).wrapping_mul(word.into());
        columns[offset + limb] = columns[offset + limb].wrapping_add(product);
    });
}

#[inline(always)]
fn add_product(columns: &mut Columns, left: &Limbs, right: &Limbs) {
    for_each_limb!(limb, { add_multiple(columns, limb, left, right[limb]) });
}

#[inline(always)]
fn propagate_carry(columns: &mut Columns, index: usize) {
    columns[index + 1] = columns[index + 1].wrapping_add(columns[index] >> LIMB_BITS);
    columns[index] &= LIMB_MASK;
}

/// The Montgomery reduction: divides by `2^(29 * STEP_COUNT)`.
#[inline(always)]
fn reduce_columns<const STEP_COUNT: usize>(mut columns: Columns) -> Limbs {
    for_each_limb!(step, {
        if step < STEP_COUNT {
            let multiple = (columns[step] & LIMB_MASK)
                .wrapping_mul(ScalarConfig::INV as i64 & LIMB_MASK)
                & LIMB_MASK;
            add_multiple(&mut columns, step, &MODULUS, multiple as i32);
            propagate_carry(&mut columns, step);
        }
    });
    let mut limbs = [0; LIMB_COUNT];
    for_each_limb!(limb, {
        if limb + 1 < LIMB_COUNT {
            propagate_carry(&mut columns, STEP_COUNT + limb);
        }
        limbs[limb] = columns[STEP_COUNT + limb] as i32;
    });
    limbs
}

/// The limbs of the result are signed, so it must not be an operand of another subtraction.
#[multiversion(targets = "simd")]
pub fn subtract(output: &mut Packed, left: &Packed, right: &Packed) {
    for limb in 0..LIMB_COUNT {
        for lane in 0..LANE_COUNT {
            output.0[limb][lane] = left.0[limb][lane].wrapping_sub(right.0[limb][lane]);
        }
    }
}

#[multiversion(targets = "simd")]
pub fn multiply(output: &mut Packed, left: &Packed, right: &Packed) {
    for lane in 0..LANE_COUNT {
        let mut columns = Columns::default();
        add_product(
            &mut columns,
            &left.read_limbs(lane),
            &right.read_limbs(lane),
        );
        output.write_limbs(lane, reduce_columns::<LIMB_COUNT>(columns));
    }
}

/// Computes `left[0] * right[1] + left[1] * right[0]`.
#[multiversion(targets = "simd")]
pub fn multiply_crosswise(output: &mut Packed, left: &[Packed; 2], right: &[Packed; 2]) {
    for lane in 0..LANE_COUNT {
        let mut columns = Columns::default();
        add_product(
            &mut columns,
            &left[0].read_limbs(lane),
            &right[1].read_limbs(lane),
        );
        add_product(
            &mut columns,
            &left[1].read_limbs(lane),
            &right[0].read_limbs(lane),
        );
        output.write_limbs(lane, reduce_columns::<LIMB_COUNT>(columns));
    }
}

/// An unreduced sum of products, which must stay below `2^520`.
#[derive(Default)]
pub struct PackedSum([[i64; LANE_COUNT]; 2 * LIMB_COUNT]);

impl PackedSum {
    pub fn add_product(&mut self, left: &Packed, right: &Packed) {
        accumulate_product(self, left, right);
    }

    pub fn reduce(&self) -> Packed {
        reduce_sum(self)
    }

    #[inline(always)]
    fn read_columns(&self, lane: usize) -> Columns {
        let mut columns = Columns::default();
        for_each_limb!(limb, {
            (columns[limb], columns[LIMB_COUNT + limb]) =
                (self.0[limb][lane], self.0[LIMB_COUNT + limb][lane]);
        });
        columns
    }
}

#[multiversion(targets = "simd")]
fn accumulate_product(sum: &mut PackedSum, left: &Packed, right: &Packed) {
    for lane in 0..LANE_COUNT {
        let mut columns = sum.read_columns(lane);
        add_product(
            &mut columns,
            &left.read_limbs(lane),
            &right.read_limbs(lane),
        );
        for_each_limb!(limb, { propagate_carry(&mut columns, limb) });
        for_each_limb!(limb, {
            if limb + 1 < LIMB_COUNT {
                propagate_carry(&mut columns, LIMB_COUNT + limb);
            }
            (sum.0[limb][lane], sum.0[LIMB_COUNT + limb][lane]) =
                (columns[limb], columns[LIMB_COUNT + limb]);
        });
    }
}

#[multiversion(targets = "simd")]
fn reduce_sum(sum: &PackedSum) -> Packed {
    let mut reduced = Packed::default();
    for lane in 0..LANE_COUNT {
        reduced.write_limbs(lane, reduce_columns::<LIMB_COUNT>(sum.read_columns(lane)));
    }
    reduced
}

/// Maps `N` words to the sum of their products with fixed scalars. `N` is at most 9.
pub struct LinearMap<const N: usize>([Limbs; N]);

impl<const N: usize> LinearMap<N> {
    pub fn new(slopes: [Scalar; N]) -> Self {
        const SCALE: Scalar =
            Scalar::new(Integer::new([1 << (MAP_STEP_COUNT * LIMB_BITS), 0, 0, 0]));
        Self(slopes.map(|slope| convert_scalar(&(slope * SCALE))))
    }

    /// Computes `term` plus the image of `words`.
    pub fn apply(&self, output: &mut Packed, words: &[Words; N], term: &Packed) {
        apply_map(self, output, words, term);
    }
}

#[multiversion(targets = "simd")]
fn apply_map<const N: usize>(
    map: &LinearMap<N>,
    output: &mut Packed,
    words: &[Words; N],
    term: &Packed,
) {
    for lane in 0..LANE_COUNT {
        let mut columns = Columns::default();
        add_multiple(&mut columns, MAP_STEP_COUNT, &term.read_limbs(lane), 1);
        for_each_limb!(index, {
            if let (Some(slope), Some(words)) = (map.0.get(index), words.get(index)) {
                add_multiple(&mut columns, 0, slope, words[lane]);
            }
        });
        output.write_limbs(lane, reduce_columns::<MAP_STEP_COUNT>(columns));
    }
}

/// A factor of many products. As a linear map of the limbs, it needs two reduction steps of nine.
pub struct Multiplier {
    pub factor: Scalar,
    map: LinearMap<LIMB_COUNT>,
}

impl Multiplier {
    pub fn new(factor: Scalar) -> Self {
        Self {
            factor,
            map: LinearMap::new(LIMB_WEIGHTS.map(|weight| weight * factor)),
        }
    }

    /// Computes `term + factor * value`.
    pub fn multiply_add(&self, output: &mut Packed, value: &Packed, term: &Packed) {
        self.map.apply(output, &value.0, term);
    }
}
