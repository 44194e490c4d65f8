//! Times each operation at 2,000,000 coordinates: `cargo bench -p proofgate-model`.
//! Only the compact step uses several threads.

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
        let plan = TrainingPlan {
            step_bits: Some(4),
            ..plan
        };
        let next = take_server_step(&model, &state, &plan, &sum, 3000)?;
        report_duration(&format!("compact step, {optimizer:?}"), || {
            take_server_step(&model, &next.optimizer_state, &plan, &sum, 3000)
        })?;
        if let (Some(step), OptimizerKind::FedAvg) = (next.compact_step, optimizer) {
            report_duration("apply a compact step", || step.apply_to(&model))?;
        }
    }
    Ok(())
}
