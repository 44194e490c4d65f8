//! halo2 with the inner-product commitment: one table lookup per limb of `x + B`.
//!
//! A row holds limbs and the sum of the squares of all earlier rows. The last row holds the
//! digits of the norm slack instead of coordinates.

use std::cell::Cell;

use anyhow::{Result, ensure};
use halo2_proofs::circuit::{Layouter, SimpleFloorPlanner, Value};
use halo2_proofs::plonk::{
    self, Advice, BatchVerifier, Circuit, Column, ConstraintSystem, Error, Expression, ProvingKey,
    Selector, SingleVerifier, TableColumn,
};
use halo2_proofs::poly::{Rotation, commitment::Params};
use halo2_proofs::transcript::{Blake2bRead, Blake2bWrite};
use pasta_curves::{EqAffine, Fp};

use crate::system::{COORDINATE_BOUND, Statement, System, sum_squares};

/// Five blinding rows, one row for the lookup argument and the slack row.
const RESERVED_ROW_COUNT: usize = 7;
/// Limbs that hold the slack; `303^8` exceeds `2^64`.
const SLACK_LIMB_COUNT: usize = 8;

#[derive(Clone, Copy)]
struct Shape {
    statement: Statement,
    data_row_count: usize,
    coordinates_per_row: usize,
    /// Limbs lie in `0..=max_limb`, and `max_limb * sum(limb_weights) = 2B`: the range is exact.
    max_limb: u64,
    limb_weights: &'static [u64],
}

thread_local! {
    /// `Circuit::configure` takes no parameters, so it reads the shape from here.
    static SHAPE: Cell<Option<Shape>> = const { Cell::new(None) };
}

struct BoundsCircuit<'a> {
    witness: &'a [i32],
    shape: Shape,
}

impl<'a> BoundsCircuit<'a> {
    fn new(witness: &'a [i32], shape: Shape) -> Self {
        SHAPE.set(Some(shape));
        Self { witness, shape }
    }

    /// Returns the limbs of every row, concatenated. Columns after the slack digits are 0.
    fn compute_limbs(&self) -> Vec<u64> {
        let shape = self.shape;
        let mut limbs = Vec::new();
        for index in 0..shape.data_row_count * shape.coordinates_per_row {
            let x = self.witness.get(index).unwrap_or(&0);
            let mut remainder = (x + COORDINATE_BOUND) as u64;
            for weight in shape.limb_weights {
                limbs.push((remainder / weight).min(shape.max_limb));
                remainder -= limbs[limbs.len() - 1] * weight;
            }
            // An out-of-range coordinate overflows its last limb.
            *limbs.last_mut().expect("limb_weights is not empty") |= remainder << 16;
        }
        let mut slack = shape.statement.compute_slack(self.witness);
        for _ in 0..shape.coordinates_per_row * shape.limb_weights.len() {
            limbs.push(slack % (shape.max_limb + 1));
            slack /= shape.max_limb + 1;
        }
        limbs
    }
}

#[derive(Clone)]
struct Columns {
    limbs: Vec<Column<Advice>>,
    sum: Column<Advice>,
    table: TableColumn,
    is_first_row: Selector,
    is_data_row: Selector,
    is_slack_row: Selector,
}

impl Circuit<Fp> for BoundsCircuit<'_> {
    type Config = Columns;
    type FloorPlanner = SimpleFloorPlanner;

    fn without_witnesses(&self) -> Self {
        Self::new(&[], self.shape)
    }

    fn configure(system: &mut ConstraintSystem<Fp>) -> Columns {
        let shape = SHAPE.get().expect("BoundsCircuit::new sets SHAPE");
        let limb_count = shape.coordinates_per_row * shape.limb_weights.len();
        let columns = Columns {
            limbs: (0..limb_count).map(|_| system.advice_column()).collect(),
            sum: system.advice_column(),
            table: system.lookup_table_column(),
            is_first_row: system.selector(),
            is_data_row: system.selector(),
            is_slack_row: system.selector(),
        };
        for &limb in &columns.limbs {
            system.lookup(|cells| vec![(cells.query_advice(limb, Rotation::cur()), columns.table)]);
        }
        system.create_gate("squared norm", |cells| {
            let to_constant = |value: u64| Expression::Constant(Fp::from(value));
            let query_limb = |&limb| cells.query_advice(limb, Rotation::cur());
            let limbs: Vec<_> = columns.limbs.iter().map(query_limb).collect();
            let sum = cells.query_advice(columns.sum, Rotation::cur());
            let mut step = sum.clone() - cells.query_advice(columns.sum, Rotation::next());
            for coordinate in limbs.chunks(shape.limb_weights.len()) {
                let terms = coordinate.iter().zip(shape.limb_weights);
                let x = terms.fold(
                    -to_constant(COORDINATE_BOUND as u64),
                    |x, (limb, &weight)| x + limb.clone() * Fp::from(weight),
                );
                step = step + x.square();
            }
            let slack = limbs[..SLACK_LIMB_COUNT]
                .iter()
                .rfold(to_constant(0), |slack, limb| {
                    slack * Fp::from(shape.max_limb + 1) + limb.clone()
                });
            let bound = to_constant(shape.statement.squared_norm_bound);
            [
                cells.query_selector(columns.is_first_row) * sum.clone(),
                cells.query_selector(columns.is_data_row) * step,
                cells.query_selector(columns.is_slack_row) * (sum + slack - bound),
            ]
        });
        columns
    }

    fn synthesize(&self, columns: Columns, mut layouter: impl Layouter<Fp>) -> Result<(), Error> {
        let to_value = |value: u64| move || Value::known(Fp::from(value));
        layouter.assign_table(
            || "limb range",
            |mut table| {
                (0..=self.shape.max_limb).try_for_each(|limb| {
                    table.assign_cell(|| "", columns.table, limb as usize, to_value(limb))
                })
            },
        )?;
        let limbs = self.compute_limbs();
        layouter.assign_region(
            || "rows",
            |mut region| {
                let mut coordinates = self.witness.chunks(self.shape.coordinates_per_row);
                let mut sum = 0;
                for (row, values) in limbs.chunks(columns.limbs.len()).enumerate() {
                    for (&column, &value) in columns.limbs.iter().zip(values) {
                        region.assign_advice(|| "", column, row, to_value(value))?;
                    }
                    region.assign_advice(|| "", columns.sum, row, to_value(sum))?;
                    sum += coordinates.next().map_or(0, sum_squares);
                    if row < self.shape.data_row_count {
                        columns.is_data_row.enable(&mut region, row)?;
                    }
                }
                columns.is_first_row.enable(&mut region, 0)?;
                columns
                    .is_slack_row
                    .enable(&mut region, self.shape.data_row_count)
            },
        )
    }
}

struct Halo2 {
    shape: Shape,
    parameters: Params<EqAffine>,
    key: ProvingKey<EqAffine>,
}

pub fn create_system(statement: Statement) -> Result<Box<dyn System>> {
    // Tuned for batched verification: 2^10 rows at dimension 4,096 and 2^17 at 2,000,000.
    let log_row_count = ((statement.dimension as f64).log2() * 0.78 + 0.6)
        .round()
        .max(9.0) as u32;
    // A table of all 2B + 1 values needs 2^17 rows.
    let (max_limb, limb_weights): (u64, &[u64]) = match log_row_count {
        ..17 => (302, &[216, 1]),
        _ => (65534, &[1]),
    };
    let data_row_count = (1 << log_row_count) - RESERVED_ROW_COUNT;
    let slack_width = SLACK_LIMB_COUNT / limb_weights.len();
    let coordinates_per_row = statement
        .dimension
        .div_ceil(data_row_count)
        .max(slack_width);
    let shape = Shape {
        statement,
        data_row_count,
        coordinates_per_row,
        max_limb,
        limb_weights,
    };

    let parameters = Params::new(log_row_count);
    let circuit = BoundsCircuit::new(&[], shape);
    let key = plonk::keygen_pk(
        &parameters,
        plonk::keygen_vk(&parameters, &circuit)?,
        &circuit,
    )?;
    Ok(Box::new(Halo2 {
        shape,
        parameters,
        key,
    }))
}

impl System for Halo2 {
    fn prove(&self, witness: &[i32]) -> Result<Vec<u8>> {
        let circuits = [BoundsCircuit::new(witness, self.shape)];
        let mut transcript = Blake2bWrite::init(Vec::new());
        plonk::create_proof(
            &self.parameters,
            &self.key,
            &circuits,
            &[&[]],
            rand::rng(),
            &mut transcript,
        )?;
        Ok(transcript.finalize())
    }

    fn verify(&self, proof: &[u8]) -> Result<()> {
        let strategy = SingleVerifier::new(&self.parameters);
        let mut transcript = Blake2bRead::init(proof);
        plonk::verify_proof(
            &self.parameters,
            self.key.get_vk(),
            strategy,
            &[&[]],
            &mut transcript,
        )?;
        Ok(())
    }

    fn has_batch_verifier(&self) -> bool {
        true
    }

    fn verify_batch(&self, proofs: &[&[u8]]) -> Result<()> {
        let mut batch = BatchVerifier::new();
        for proof in proofs {
            batch.add_proof(vec![vec![]], proof.to_vec());
        }
        ensure!(
            batch.finalize(&self.parameters, self.key.get_vk()),
            "batch verification failed"
        );
        Ok(())
    }
}
