//! The step from a sum that hostile banks have chosen to the next round's parameters.

use proofgate_core::*;
use proofgate_model::*;
use rand::RngExt;

use crate::generator::Generator;

const ROUND_COUNT: usize = 12;
const CHANNEL_COUNT: usize = 3;

/// Returns the number of published rounds, which is 0 if an operator could not set the drawn settings.
pub fn apply_sums(mut generator: Generator) -> usize {
    let settings = generator.draw_training_settings();
    let (mut model, mut optimizer_state) = (draw_model(&mut generator), OptimizerState::default());
    let bank_count = generator.select_value(&[1, 2, 5, 257, 3_000, 20_000]);
    let mut inputs = PlanInputs {
        bank_count,
        profile: UpdateProfile::new(&model),
        ..PlanInputs::new(model.get_dimension())
    };
    let is_feasible = |plan| derive_parameters(&plan, bank_count, 3).is_ok();
    if !settings.resolve_round(&inputs).is_ok_and(is_feasible) {
        return 0;
    }
    // Equal fills in every round drive the adaptive bounds to their limits.
    let fills = generator.select_value(&[&[1][..], &[-1], &[-1, 1], &[-1, 0, 0, 0, 0, 0, 1]]);
    for _ in 0..ROUND_COUNT {
        let plan = settings.resolve_round(&inputs);
        let plan = plan.unwrap_or_else(|error| panic!("{error}: {settings:?}, {inputs:?}"));
        derive_parameters(&plan, bank_count, 3).unwrap();
        let count = generator.select_value(&[1, bank_count.div_ceil(2), bank_count]);
        let mut sum = Vec::new();
        for segment in plan.list_segments() {
            let limit = count as i32 * i32::from(segment.coordinate_bound);
            sum.extend((0..segment.dimension).map(|_| {
                let value = limit * generator.select_value(fills);
                generator.vary_value(value, |it| it.0.random_range(-limit..=limit))
            }));
        }
        let weights = SumWeights {
            total: count,
            max_per_bank: generator.select_value(&[1, count]),
            participant_count: count,
        };
        let step = take_server_step(&model, &optimizer_state, &plan, &sum, weights).unwrap();
        model = Model::decode(step.model.as_bytes().clone()).unwrap();
        optimizer_state = OptimizerState::decode(step.optimizer_state.as_bytes().clone()).unwrap();
        let limit = settings.resolve_rise_limit(inputs.round, count, generator.0.random());
        let evaluation =
            evaluate_aggregate(&plan, &inputs.profile, CHANNEL_COUNT, &sum, count, limit).unwrap();
        assert_eq!(evaluation, evaluation.clone(), "the evaluation has a NaN");
        let rule = settings.resolve_gain_rule(count);
        inputs.step_gain =
            (evaluation.report).map_or(1.0, |it| rule.compute_gain(&it.norm_histogram));
        (inputs.round, inputs.profile) = (inputs.round + 1, evaluation.profile);
    }
    ROUND_COUNT
}

fn draw_model(generator: &mut Generator) -> Model {
    let tensors = ["bn.weight", "bn.running_mean", "bn.running_var"].map(|name| {
        let draw_value = |_| {
            generator
                .select_value(&[0.0, 1e-45, 1.0, f32::MAX])
                .to_le_bytes()
        };
        (
            name,
            Vec::from_iter((0..CHANNEL_COUNT).flat_map(draw_value)),
        )
    });
    let views = tensors.each_ref().map(|(name, data)| TensorView {
        name: (*name).into(),
        dtype: Dtype::F32,
        shape: vec![CHANNEL_COUNT],
        data,
    });
    Model::from_tensors(&views, &[]).unwrap()
}
