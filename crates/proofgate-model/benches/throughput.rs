//! Times each operation at 2,000,000 coordinates, and the compact step at 20,000,000 too:
//! `cargo bench -p proofgate-model`.
//! Only the steps use several threads.

use std::hint::black_box;
use std::time::Instant;

use proofgate_model::{
    Model, ModelError, OptimizerKind, OptimizerState, TrainingPlan, TrainingSettings, quantize,
    take_server_step,
};
use rand::{Rng, RngExt};

const DIMENSION: usize = 2_000_000;
const RUN_COUNT: usize = 21;

/// The allocator of the `proofgate` binary.
#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

fn report_duration<T>(
    label: &str,
    mut run: impl FnMut() -> Result<T, ModelError>,
) -> Result<(), ModelError> {
    let mut durations = Vec::new();
    for _ in 0..RUN_COUNT {
        let start = Instant::now();
        black_box(run()?);
        durations.push(start.elapsed());
    }
    durations.sort();
    let (median, minimum, maximum) = (
        durations[RUN_COUNT / 2],
        durations[0],
        durations[RUN_COUNT - 1],
    );
    println!("{label:<28} median {median:.2?}, range {minimum:.2?} to {maximum:.2?}");
    Ok(())
}

fn generate_values(amplitude: f32) -> Vec<f32> {
    let mut rng = rand::rng();
    (0..DIMENSION)
        .map(|_| rng.random_range(-amplitude..amplitude))
        .collect()
}

fn main() -> Result<(), ModelError> {
    let model = Model::from_flat(&generate_values(1.0))?;
    let trained = Model::from_flat(&generate_values(1.0))?;
    report_duration("decode", || Model::decode(model.as_bytes().clone()))?;
    report_duration("decode and hash", || {
        Ok(Model::decode(model.as_bytes().clone())?.get_hash())
    })?;
    report_duration("compute_update", || {
        model.compute_update(&trained.get_tensors())
    })?;

    let mut random_bytes = vec![0; DIMENSION * 2];
    report_duration("random bytes for quantize", || {
        rand::rng().fill_bytes(&mut random_bytes);
        Ok(black_box(&random_bytes).len())
    })?;
    let plan = TrainingSettings::default().resolve(DIMENSION)?;
    for (label, amplitude) in [
        ("quantize, within bounds", 0.001),
        ("quantize, clipped", 1.0),
    ] {
        let update = generate_values(amplitude);
        report_duration(label, || quantize(&plan, &update, &mut rand::rng()))?;
    }

    let sum: Vec<i32> = generate_values(1e6)
        .iter()
        .map(|&value| value as i32)
        .collect();
    for optimizer in [
        OptimizerKind::FedAvg,
        OptimizerKind::FedAvgM,
        OptimizerKind::FedAdam,
    ] {
        let plan = TrainingSettings {
            optimizer,
            ..TrainingSettings::from_integer_bounds(32767, 1 << 20)
        }
        .resolve(DIMENSION)?;
        let state = take_server_step(&model, &OptimizerState::default(), &plan, &sum, 3000)?
            .optimizer_state;
        report_duration(&format!("take_server_step, {optimizer:?}"), || {
            take_server_step(&model, &state, &plan, &sum, 3000)
        })?;
    }
    for dimension in [DIMENSION, 10 * DIMENSION] {
        let mut rng = rand::rng();
        // No finer bins fit the budget, so the encoder tries all.
        let mut draw_sum = |_| rng.random_range(-2_000..2_000) >> rng.random_range(0..8);
        let sum = Vec::from_iter((0..dimension).map(&mut draw_sum));
        let plan = TrainingPlan {
            report: None,
            ..TrainingSettings::default().resolve(dimension)?
        };
        let (model, state) = (
            Model::from_flat(&vec![0.0; dimension])?,
            OptimizerState::default(),
        );
        let next = take_server_step(&model, &state, &plan, &sum, 3000)?;
        let (step, state) = (
            next.compact_step.expect("it is the default"),
            next.optimizer_state,
        );
        report_duration(&format!("compact step, {dimension}"), || {
            take_server_step(&model, &state, &plan, &sum, 3000)
        })?;
        report_duration(&format!("apply it, {dimension}"), || {
            step.apply_to(&model, &state)
        })?;
    }
    Ok(())
}
