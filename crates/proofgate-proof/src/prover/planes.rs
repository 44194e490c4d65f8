//! Commitments to the bit planes, from tables of subset sums of the generators.

use std::sync::LazyLock;

use curve25519_dalek::RistrettoPoint;
use zeroize::Zeroizing;

use super::witness::PackedWitness;
use crate::field::{Scalar, encode_scalar};
use crate::generators::{Cache, Generators};
use crate::messages::PointBytes;
use crate::parameters::Parameters;
use crate::sums::add_elements;

/// The number of columns that share one table.
const TABLE_WIDTH: usize = 8;

/// Up to this width the tables are cached. Wider layouts use each table often enough to rebuild it.
const MAX_CACHED_COLUMN_COUNT: usize = 2048;

/// Entry `value` of table `index` is `value * 256^index * H`.
static BLINDING_TABLES: LazyLock<Vec<Vec<RistrettoPoint>>> = LazyLock::new(|| {
    let doublings = std::iter::successors(Some(Generators::derive_blinding()), |point| {
        Some(point + point)
    });
    doublings
        .take(256)
        .collect::<Vec<_>>()
        .chunks(8)
        .map(build_subset_sums)
        .collect()
});

pub fn prepare_tables(parameters: &Parameters) {
    get_cached_tables(parameters);
    LazyLock::force(&BLINDING_TABLES);
}

/// Returns `point + blinder * H`, compressed.
pub fn blind_point(point: &RistrettoPoint, blinder: &Scalar) -> PointBytes {
    let digits = Zeroizing::new(encode_scalar(blinder));
    let terms = BLINDING_TABLES
        .iter()
        .zip(digits.iter())
        .map(|(table, &digit)| &table[usize::from(digit)]);
    terms.fold(*point, |sum, term| sum + term).compress().0
}

/// Returns the row commitments and the commitments to the planes from 1 on, without blinders.
pub fn commit(witness: &PackedWitness) -> [Zeroizing<Vec<RistrettoPoint>>; 2] {
    let parameters = witness.parameters;
    let plane_count = parameters.plane_count();
    let sums = sum_planes(witness);
    let offset = sum_small_multiples(&[(
        parameters.coordinate_bound(),
        &Generators::get(parameters).column_sum,
    )]);
    let rows = witness.executor.map(sums.chunks(plane_count), |planes| {
        let terms: Vec<_> = (0..plane_count)
            .map(|plane| parameters.plane_weight(plane))
            .zip(planes)
            .collect();
        sum_small_multiples(&terms) - offset
    });
    let mut planes = Vec::with_capacity(parameters.plane_commitment_count());
    planes.extend(sums.chunks(plane_count).flat_map(|planes| &planes[1..]));
    [rows.into(), planes.into()]
}

/// Returns `<b[k]_r, G>` for every row and plane. Each table serves all rows while it is cached.
fn sum_planes(witness: &PackedWitness) -> Zeroizing<Vec<RistrettoPoint>> {
    let parameters = witness.parameters;
    let generators = &Generators::get(parameters).columns;
    let cached_tables = get_cached_tables(parameters);
    let partial_sums =
        witness
            .executor
            .map_ranges(parameters.column_count / TABLE_WIDTH, |groups| {
                let mut sums = Zeroizing::new(vec![
                    RistrettoPoint::default();
                    parameters.row_count()
                        * parameters.plane_count()
                ]);
                for group in groups {
                    let columns = group * TABLE_WIDTH..(group + 1) * TABLE_WIDTH;
                    let table = match cached_tables.get(group) {
                        Some(table) => table,
                        None => &build_subset_sums(&generators[columns.clone()]),
                    };
                    for (row, sums) in sums.chunks_mut(parameters.plane_count()).enumerate() {
                        for (sum, index) in sums
                            .iter_mut()
                            .zip(transpose_bits(&witness.get_word_row(row)[columns.clone()]))
                        {
                            *sum += &table[usize::from(index)];
                        }
                    }
                }
                sums
            });
    let merge_sums = |mut sums: Zeroizing<Vec<_>>, terms: Zeroizing<Vec<_>>| {
        add_elements(&mut sums, &terms);
        sums
    };
    partial_sums
        .into_iter()
        .reduce(merge_sums)
        .expect("a layout has at least one column group")
}

fn get_cached_tables(parameters: &Parameters) -> &'static [Vec<RistrettoPoint>] {
    static CACHE: Cache<usize, Vec<Vec<RistrettoPoint>>> = Cache::new();
    let generators = &Generators::get(parameters).columns;
    if generators.len() > MAX_CACHED_COLUMN_COUNT {
        return &[];
    }
    CACHE.get_or_build(generators.len(), || {
        generators
            .chunks(TABLE_WIDTH)
            .map(build_subset_sums)
            .collect()
    })
}

/// Entry `index` of the result is the sum of the `terms` whose bit is set in `index`.
pub fn build_subset_sums<T: Copy + Default + std::ops::Add<Output = T>>(terms: &[T]) -> Vec<T> {
    let mut table = Vec::with_capacity(1 << terms.len());
    table.push(T::default());
    for &term in terms {
        for index in 0..table.len() {
            table.push(table[index] + term);
        }
    }
    table
}

/// Bit `column` of entry `plane` of the result is bit `plane` of `words[column]`.
fn transpose_bits(words: &[u16]) -> [u16; 16] {
    let mut indices = [0; 16];
    for word in words.iter().rev() {
        for (plane, index) in indices.iter_mut().enumerate() {
            *index = *index << 1 | u16::from(word & (1 << plane) != 0);
        }
    }
    indices
}

/// Double-and-add over 16-bit factors.
fn sum_small_multiples(terms: &[(u16, &RistrettoPoint)]) -> RistrettoPoint {
    (0..u16::BITS)
        .rev()
        .fold(RistrettoPoint::default(), |sum, bit| {
            terms
                .iter()
                .filter(|(factor, _)| factor >> bit & 1 == 1)
                .fold(sum + sum, |sum, (_, point)| sum + *point)
        })
}
