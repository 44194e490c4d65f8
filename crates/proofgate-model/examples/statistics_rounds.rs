//! Runs the default rules for running statistics on the requests of `benches/hostile_statistics.py`.
//!
//! The arguments are the numbers of channels of the layers. Each request on the standard input is a
//! byte and its little-endian values, and the reply is a 32-bit length and as many bytes:
//!
//! | Request | Values | Reply |
//! |---|---|---|
//! | `p` | None | The plan's segments, as JSON |
//! | `e` | A bank's mean and variance of each channel, as `f32` | Its codes, as `i16` |
//! | `t`, `s` | The number of banks and the sum of their codes, as `i32` | The next statistics; `s` publishes them |

use std::error::Error;
use std::io::{Read, Write, stdin, stdout};

use proofgate_model::{
    Dtype, Model, OptimizerState, PlanInputs, TensorView, TrainingSettings, UpdateProfile,
    encode_update, evaluate_aggregate, take_server_step,
};

fn read_words(count: usize) -> std::io::Result<Vec<[u8; 4]>> {
    let mut words = vec![[0; 4]; count];
    stdin().read_exact(words.as_flattened_mut())?;
    Ok(words)
}

/// Returns a model with layers of `widths` channels, which have `moments`. All but the first follow a matrix of `weight`.
fn create_model(weight: f32, widths: &[usize], mut moments: &[[u8; 4]]) -> Model {
    let mut tensors = Vec::new();
    for (index, width) in widths.iter().enumerate() {
        if index > 0 {
            tensors.push((
                format!("dense{index}.weight"),
                vec![weight.to_le_bytes(); *width],
            ));
        }
        let layer = moments
            .split_off(..2 * width)
            .expect("two words per channel");
        for (offset, name) in ["mean", "var"].into_iter().enumerate() {
            let values = layer[offset..].iter().step_by(2).copied().collect();
            tensors.push((format!("layer{index}.running_{name}"), values));
        }
    }
    let views = tensors.iter().map(|(name, values)| {
        let shape = [values.len(), 1][..1 + usize::from(name.ends_with(".weight"))].to_vec();
        TensorView::new(name, Dtype::F32, shape, values.as_flattened())
    });
    Model::from_tensors(&Vec::from_iter(views), &[]).expect("the statistics are finite")
}

fn main() -> Result<(), Box<dyn Error>> {
    let widths = std::env::args().skip(1).map(|width| width.parse());
    let widths: Vec<usize> = widths.collect::<Result<_, _>>()?;
    let channel_count = widths.iter().sum();
    let initial = [0.0, 1.0].map(f32::to_le_bytes).repeat(channel_count);
    let (mut model, mut state) = (
        create_model(0.0, &widths, &initial),
        OptimizerState::default(),
    );
    let (settings, mut inputs) = (
        TrainingSettings::default(),
        PlanInputs::new(model.get_dimension()),
    );
    inputs.profile = UpdateProfile::new(&model);
    let mut request = [0];
    while stdin().read(&mut request)? > 0 {
        let plan = settings.resolve_round(&inputs)?;
        let reply = match &request {
            b"p" => serde_json::to_vec(&Vec::from_iter(plan.list_segments()))?,
            b"e" => {
                let moments = read_words(2 * channel_count)?;
                let trained = create_model(model.to_flat()[0] + 0.01, &widths, &moments);
                let update = model.compute_update(&trained.get_tensors())?;
                let codes = encode_update(&plan, &update, &mut rand::rng())?.values;
                codes.iter().flat_map(|code| code.to_le_bytes()).collect()
            }
            _ => {
                let count = u32::from_le_bytes(read_words(1)?[0]);
                let sum = read_words(plan.list_segments().map(|it| it.dimension).sum())?;
                let sum = Vec::from_iter(sum.into_iter().map(i32::from_le_bytes));
                let step = take_server_step(&model, &state, &plan, &sum, count)?;
                let statistics = step.model.get_statistics().into_iter();
                if &request == b"s" {
                    let limit = settings.resolve_rise_limit(inputs.round, count / 2, false);
                    let base = &inputs.profile;
                    inputs.profile =
                        evaluate_aggregate(&plan, base, channel_count, &sum, count, limit)?.profile;
                    inputs.round += 1;
                    (model, state) = (step.model, step.optimizer_state);
                }
                let values = statistics.flat_map(|it| [it.mean, it.variance]);
                values.flat_map(f32::to_le_bytes).collect()
            }
        };
        stdout().write_all(&[&(reply.len() as u32).to_le_bytes(), &reply[..]].concat())?;
        stdout().flush()?;
    }
    Ok(())
}
