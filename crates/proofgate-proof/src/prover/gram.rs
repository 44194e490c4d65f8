//! Gram matrices, which turn a sum of squares over many columns into a small quadratic form.

use ark_ff::{AdditiveGroup, Field};
use multiversion::multiversion;
use zeroize::Zeroizing;

use super::witness::PackedWitness;
use crate::field::{NarrowSum, Scalar, SecretScalars, WideSum, compute_inner_product};
use crate::multilinear::{bind_row_variable, bind_variable};
use crate::parallel::Executor;

/// A quadratic polynomial in the variable of one sumcheck round.
#[derive(Clone, Copy, Default)]
pub struct Quadratic {
    /// The values at 0 and 1.
    pub ends: [Scalar; 2],
    /// The coefficient of the square.
    pub leading: Scalar,
}

impl Quadratic {
    pub fn add_scaled(&mut self, other: &Self, weight: Scalar) {
        self.ends = [0, 1].map(|index| self.ends[index] + weight * other.ends[index]);
        self.leading += weight * other.leading;
    }

    pub fn evaluate(&self, point: Scalar) -> Scalar {
        self.ends[0] + point * (self.ends[1] - self.ends[0] + (point - Scalar::ONE) * self.leading)
    }
}

/// An unreduced sum of quadratic polynomials.
#[derive(Default)]
pub struct QuadraticSum {
    ends: [WideSum; 2],
    leading: WideSum,
}

impl QuadraticSum {
    /// Adds the product of two linear polynomials, each given by its values at 0 and 1.
    pub fn add_line_product(&mut self, left: [Scalar; 2], right: [Scalar; 2]) {
        self.ends[0].add_product(&left[0].0, &right[0].0);
        self.ends[1].add_product(&left[1].0, &right[1].0);
        self.leading
            .add_product(&(left[1] - left[0]).0, &(right[1] - right[0]).0);
    }

    pub fn reduce(&self) -> Quadratic {
        Quadratic {
            ends: self.ends.map(|sum| sum.reduce_montgomery_product()),
            leading: self.leading.reduce_montgomery_product(),
        }
    }
}

/// The weighted inner products of all pairs of some vectors.
pub struct Gram(pub Vec<SecretScalars>);

impl Gram {
    /// Builds a symmetric matrix from the rows of its lower triangle.
    fn complete_triangle(triangle: &[SecretScalars]) -> Self {
        let build_row = |row: usize| {
            (0..triangle.len())
                .map(|column| triangle[row.max(column)][row.min(column)])
                .collect()
        };
        Self(
            (0..triangle.len())
                .map(|row| Zeroizing::new(build_row(row)))
                .collect(),
        )
    }

    /// The Gram matrix of the rows of the update.
    pub fn from_update_rows(witness: &PackedWitness) -> Self {
        let triangle = witness
            .executor
            .map(0..witness.parameters.get_row_count(), |row| {
                let multiply = |other| {
                    multiply_coordinates(witness.get_update_row(row), witness.get_update_row(other))
                };
                Zeroizing::new((0..=row).map(multiply).map(Scalar::from).collect())
            });
        Self::complete_triangle(&triangle)
    }

    /// The Gram matrix of the bit planes of one row, with one weight per column.
    ///
    /// For each two groups of four planes it adds the weights into a histogram of their eight bits.
    pub fn from_bit_planes(words: &[u16], plane_count: usize, weights: &[LazySum]) -> Self {
        let mut triangle: Vec<_> = (1..=plane_count)
            .map(|len| Zeroizing::new(vec![Scalar::ZERO; len]))
            .collect();
        let mut histogram = Zeroizing::new([LazySum::default(); 256]);
        let group_count = plane_count.div_ceil(4).max(2);
        for (lower, upper) in
            (0..group_count).flat_map(|upper| (0..upper).map(move |lower| (lower, upper)))
        {
            sum_supersets(
                words,
                weights,
                [4 * lower as u32, 4 * upper as u32],
                &mut histogram,
            );
            let get_plane = |bit: usize| {
                if bit < 4 {
                    4 * lower + bit
                } else {
                    4 * upper + bit - 4
                }
            };
            for bit in (0..8).filter(|&bit| get_plane(bit) < plane_count) {
                for other in 0..=bit {
                    triangle[get_plane(bit)][get_plane(other)] =
                        histogram[1 << bit | 1 << other].reduce();
                }
            }
        }
        Self::complete_triangle(&triangle)
    }

    pub fn get_diagonal(&self) -> SecretScalars {
        Zeroizing::new(
            self.0
                .iter()
                .enumerate()
                .map(|(index, row)| row[index])
                .collect(),
        )
    }

    /// Returns the squared norm of the combination of the vectors with `weights`.
    pub fn evaluate(&self, weights: &[Scalar]) -> Scalar {
        self.0
            .iter()
            .zip(weights)
            .map(|(row, weight)| compute_inner_product(row, weights) * weight)
            .sum()
    }

    /// Returns the squared norm along the line through vectors `2 * pair` and `2 * pair + 1`.
    pub fn restrict_to_pair(&self, pair: usize) -> Quadratic {
        let lower = &self.0[2 * pair];
        let (cross, upper) = self
            .0
            .get(2 * pair + 1)
            .map_or_else(Default::default, |row| (row[2 * pair], row[2 * pair + 1]));
        Quadratic {
            ends: [lower[2 * pair], upper],
            leading: lower[2 * pair] + upper - cross.double(),
        }
    }

    /// Replaces each pair of vectors with the point at `challenge` on their line.
    pub fn bind_variable(&mut self, challenge: Scalar) {
        for row in &mut self.0 {
            bind_variable(row, challenge);
        }
        bind_row_variable(&mut self.0, challenge, Executor::SEQUENTIAL);
    }
}

/// A sum of up to 2^32 scalars in Montgomery form, as 32-bit limbs that add without carries.
#[derive(Clone, Copy, Default)]
#[repr(align(64))]
pub struct LazySum([u64; 8]);

impl zeroize::DefaultIsZeroes for LazySum {}

impl LazySum {
    pub fn new(scalar: &Scalar) -> Self {
        Self(std::array::from_fn(|index| {
            scalar.0.0[index / 2] >> (32 * (index % 2)) & 0xffff_ffff
        }))
    }

    #[inline(always)]
    fn add(&mut self, other: Self) {
        self.0 = std::array::from_fn(|index| self.0[index].wrapping_add(other.0[index]));
    }

    fn reduce(&self) -> Scalar {
        let join_halves =
            |limb: usize| u128::from(self.0[2 * limb]) + (u128::from(self.0[2 * limb + 1]) << 32);
        NarrowSum(std::array::from_fn(join_halves)).reduce()
    }
}

/// Sets `histogram[set]` to the sum of the weights of the words that have all bits of `set`. The
/// eight bits are the two groups of four at `shifts`.
#[multiversion(targets = "simd")]
fn sum_supersets(
    words: &[u16],
    weights: &[LazySum],
    shifts: [u32; 2],
    histogram: &mut [LazySum; 256],
) {
    histogram.fill(LazySum::default());
    for (word, &weight) in words.iter().zip(weights) {
        histogram[usize::from(word >> shifts[0] & 15 | (word >> shifts[1] & 15) << 4)].add(weight);
    }
    for bit in 0..8 {
        for block in histogram.chunks_exact_mut(2 << bit) {
            let (without_bit, with_bit) = block.split_at_mut(1 << bit);
            without_bit
                .iter_mut()
                .zip(with_bit)
                .for_each(|(sum, term)| sum.add(*term));
        }
    }
}

/// Returns the exact inner product. The shorter vector is zero-padded.
#[multiversion(targets = "simd")]
pub fn multiply_coordinates(left: &[i16], right: &[i16]) -> i64 {
    let products = left
        .iter()
        .zip(right)
        .map(|(&left, &right)| i32::from(left).wrapping_mul(right.into()));
    products.map(i64::from).fold(0, i64::wrapping_add)
}
