//! A literal witness over arbitrary field elements: the reference for the packed witness, and the
//! witness of a prover whose digits are not bits.

use std::ops::Range;

use ark_ff::{AdditiveGroup, Field};
use rand::SeedableRng;
use rand::rngs::StdRng;
use zeroize::Zeroizing;

use super::support::{Round, create_stream_key, generate_update};
use crate::dishonest::prove_altered;
use crate::field::{Scalar, SecretScalars};
use crate::generators::{Generators, sum_multiples};
use crate::link::LinkTests;
use crate::messages::PointBytes;
use crate::multilinear::{bind_variable, build_equality_table};
use crate::parameters::Parameters;
use crate::prover::sumcheck::Rounds;
use crate::prover::witness::{PackedWitness, Witness};

pub struct DenseWitness {
    parameters: Parameters,
    /// All rows, including the tail of the last one.
    update: Vec<i32>,
    /// The digits of each coordinate.
    digits: Vec<Vec<Scalar>>,
}

impl DenseWitness {
    /// Plane 0 absorbs any excess over the coordinate bound. `update` may extend into the tail.
    pub fn new(parameters: &Parameters, update: &[i32]) -> Self {
        let mut update = update.to_vec();
        update.resize(parameters.get_row_count() * parameters.column_count, 0);
        let decompose = |&value: &i32| {
            let mut remainder = value + i32::from(parameters.get_coordinate_bound());
            let mut digits = vec![Scalar::ZERO; parameters.get_plane_count()];
            for plane in (1..digits.len()).rev() {
                if remainder >= 1 << plane {
                    digits[plane] = Scalar::ONE;
                    remainder -= i32::from(parameters.get_plane_weight(plane));
                }
            }
            digits[0] = remainder.into();
            digits
        };
        Self {
            parameters: *parameters,
            digits: update.iter().map(decompose).collect(),
            update,
        }
    }

    /// Tabulates `get_value(row, column)` with the row in the low index bits, zero on padding.
    fn tabulate(&self, get_value: impl Fn(usize, usize) -> Scalar) -> Vec<Scalar> {
        let row_count = self.parameters.get_row_count();
        let tabulate_column = |column| {
            let mut values: Vec<_> = (0..row_count).map(|row| get_value(row, column)).collect();
            values.resize(row_count.next_power_of_two(), Scalar::ZERO);
            values
        };
        (0..self.parameters.column_count)
            .flat_map(tabulate_column)
            .collect()
    }
}

/// Runs one round of the sumcheck of `summand` over `tables`.
fn prove_round<const N: usize>(
    rounds: &mut Rounds,
    tables: [&mut Vec<Scalar>; N],
    summand: impl Fn([Scalar; N]) -> Scalar,
) {
    let pair_count = tables.iter().map(|table| table.len() / 2).min().unwrap();
    let challenge = rounds.send_values([0u64, 2, 3].map(Scalar::from).map(|point| {
        let interpolate = |table: &[Scalar], pair: usize| {
            table[2 * pair] + point * (table[2 * pair + 1] - table[2 * pair])
        };
        (0..pair_count)
            .map(|pair| summand(tables.each_ref().map(|table| interpolate(table, pair))))
            .sum()
    }));
    tables
        .into_iter()
        .for_each(|table| bind_variable(table, challenge));
}

impl Witness for DenseWitness {
    fn reduce_coordinates(&self, range: Range<usize>) -> Vec<u32> {
        let modulus = self.parameters.modulus.value.cast_signed();
        self.update[range]
            .iter()
            .map(|value| value.rem_euclid(modulus).cast_unsigned())
            .collect()
    }

    fn compute_squared_norm(&self) -> u64 {
        self.update
            .iter()
            .map(|value| u64::from(value.unsigned_abs()).pow(2))
            .sum()
    }

    fn commit(&self, blinders: [&[Scalar]; 2]) -> [Vec<PointBytes>; 2] {
        let Generators {
            columns, blinding, ..
        } = Generators::get(&self.parameters);
        let commit_row = |(row, blinder): (Vec<Scalar>, &Scalar)| {
            sum_multiples(row.iter().zip(columns).chain([(blinder, blinding)]))
                .compress()
                .0
        };
        let rows = self
            .update
            .chunks(columns.len())
            .map(|row| row.iter().copied().map(Scalar::from).collect());
        let planes = (self.digits.chunks(columns.len())).flat_map(|row| {
            (1..row[0].len()).map(|plane| row.iter().map(|digits| digits[plane]).collect())
        });
        [
            rows.zip(blinders[0]).map(commit_row).collect(),
            planes.zip(blinders[1]).map(commit_row).collect(),
        ]
    }

    fn multiply_rows(&self, factors: &[u32]) -> SecretScalars {
        let multiply = |row: &[i32]| {
            row.iter()
                .zip(factors)
                .map(|(&value, &factor)| Scalar::from(value) * Scalar::from(factor))
                .sum()
        };
        Zeroizing::new(self.update.chunks(factors.len()).map(multiply).collect())
    }

    fn prove_planes_and_rows(
        &self,
        rounds: &mut Rounds,
        link_tests: &LinkTests,
        _: &[SecretScalars],
    ) -> [SecretScalars; 2] {
        let column_count = self.parameters.column_count;
        let mut equality = build_equality_table(&rounds.get_challenges().tau);
        let tabulate_plane = |plane| {
            self.tabulate(|row, column| {
                self.digits[row * column_count + column]
                    .get(plane)
                    .copied()
                    .unwrap_or_default()
            })
        };
        let planes: Vec<_> = (0..self.parameters.get_plane_count().next_power_of_two())
            .map(tabulate_plane)
            .collect();
        let mut bits: Vec<_> = (0..planes[0].len())
            .flat_map(|index| planes.iter().map(move |plane| plane[index]))
            .collect();
        for _ in self.parameters.get_plane_rounds() {
            prove_round(rounds, [&mut equality, &mut bits], |[equality, bit]| {
                equality * bit * (bit - Scalar::ONE)
            });
        }
        let challenges = rounds.get_challenges().clone();
        let mut update =
            self.tabulate(|row, column| self.update[row * column_count + column].into());
        let mut link = self.tabulate(|row, column| {
            let tests = link_tests.tests.iter().zip(&challenges.betas);
            tests
                .map(|(test, beta)| {
                    Scalar::from(test.rows[row]) * Scalar::from(test.columns[column]) * beta
                })
                .sum()
        });
        for _ in self.parameters.get_row_rounds() {
            prove_round(
                rounds,
                [&mut equality, &mut bits, &mut update, &mut link],
                |[equality, bit, value, link]| {
                    equality * bit * (bit - Scalar::ONE)
                        + challenges.alpha * value.square()
                        + value * link
                },
            );
        }
        [bits.into(), update.into()]
    }
}

#[test]
fn packed_and_dense_witnesses_give_identical_submissions() {
    let mut rng = StdRng::seed_from_u64(2);
    for (dimension, bound) in [
        (1, 1),
        (300, 2),
        (700, 5),
        (1100, 127),
        (2500, 1000),
        (5000, 32767),
    ] {
        let parameters = Parameters::new(dimension, bound as u16, 1 << 50, 100, 3).unwrap();
        let context = Round::new(parameters).context;
        let update = generate_update(&mut rng, dimension, bound);
        let dense = DenseWitness::new(
            &parameters,
            &update.iter().copied().map(i32::from).collect::<Vec<_>>(),
        );
        let prove = |witness: &dyn Witness| {
            prove_altered(&context, 1, witness, create_stream_key(0), |_, _| {})
        };
        assert!(
            prove(&dense) == prove(&PackedWitness::new(&parameters, &update)),
            "{parameters:?}"
        );
    }
}
