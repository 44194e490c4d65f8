//! Fixtures and assertions shared by the tests.

use std::fmt::{Debug, Display};

use half::{bf16, f16};
use proofgate_model::{
    Dtype, Model, ModelUpdate, OptimizerState, PlanInputs, RoundReport, StepResult, SumWeights,
    TensorView, TrainingPlan, TrainingSettings, UpdateProfile, encode_update, evaluate_aggregate,
    take_server_step,
};
use rand::SeedableRng;
use rand::rngs::StdRng;

/// Creates a tensor of `values` converted to `dtype`. Its data is leaked.
pub fn create_tensor(
    name: &'static str,
    dtype: Dtype,
    shape: &[usize],
    values: &[f64],
) -> TensorView<'static> {
    let encode_value = |&value: &f64| match dtype {
        Dtype::F64 => value.to_le_bytes().to_vec(),
        Dtype::F32 => (value as f32).to_le_bytes().to_vec(),
        Dtype::F16 => f16::from_f64(value).to_le_bytes().to_vec(),
        Dtype::BF16 => bf16::from_f64(value).to_le_bytes().to_vec(),
        _ => (value as i64).to_le_bytes()[..dtype.bitsize() / 8].to_vec(),
    };
    let data: Vec<u8> = values.iter().flat_map(encode_value).collect();
    TensorView::new(name, dtype, shape.to_vec(), data.leak())
}

pub fn create_vector(name: &'static str, values: &[f64]) -> TensorView<'static> {
    create_tensor(name, Dtype::F32, &[values.len()], values)
}

/// The model of the frozen vectors: [`list_reference_tensors`] as version 1 of the format stores
/// them, with 5 trained coordinates and 3 excluded tensors.
pub fn create_reference_model() -> Model {
    Model::decode(include_bytes!("version-1.safetensors")[..].into()).unwrap()
}

pub fn list_reference_tensors() -> [TensorView<'static>; 6] {
    [
        create_vector("é\"\n", &[2.0]),
        create_vector("frozen", &[4.0]),
        create_tensor("fc.weight", Dtype::F64, &[2, 2], &[0.5, -1.25, 0.1, 3e-5]),
        create_vector("empty", &[]),
        create_tensor("bn.running_var", Dtype::F16, &[1], &[1.0]),
        create_tensor("bn.num_batches_tracked", Dtype::I64, &[], &[7.0]),
    ]
}

/// Writes a file as the `safetensors` library does.
pub fn write_safetensors(tensors: &[TensorView], metadata: &[(&str, &str)]) -> Vec<u8> {
    let views = tensors.iter().map(|tensor| {
        let view =
            safetensors::tensor::TensorView::new(tensor.dtype, tensor.shape.clone(), tensor.data);
        (&tensor.name, view.unwrap())
    });
    let metadata = metadata
        .iter()
        .map(|&(key, value)| (key.into(), value.into()));
    safetensors::serialize(views, Some(metadata.collect())).unwrap()
}

pub fn parse_settings(text: &str) -> TrainingSettings {
    toml::from_str(text).unwrap()
}

/// Returns the plan of the weights alone, in the first round that has the default momentum.
pub fn resolve_toml(text: &str, dimension: usize) -> TrainingPlan {
    let inputs = PlanInputs {
        round: 4,
        ..PlanInputs::new(dimension)
    };
    TrainingPlan {
        report: None,
        ..parse_settings(text).resolve_round(&inputs).unwrap()
    }
}

/// Applies each `(sum, participant_count)` in turn, passing model and state through their encodings.
pub fn apply_rounds(
    model: &Model,
    plan: &TrainingPlan,
    rounds: &[(&[i32], u32)],
) -> (Model, OptimizerState) {
    rounds.iter().fold(
        (model.clone(), OptimizerState::default()),
        |(model, state), &(sum, participant_count)| {
            let StepResult {
                model,
                optimizer_state: state,
                ..
            } = take_server_step(&model, &state, plan, sum, participant_count).unwrap();
            (
                Model::decode(model.as_bytes().clone()).unwrap(),
                OptimizerState::decode(state.as_bytes().clone()).unwrap(),
            )
        },
    )
}

pub fn create_rng(seed: u64) -> StdRng {
    StdRng::seed_from_u64(seed)
}

#[track_caller]
pub fn assert_error_contains<T: Debug, E: Display>(result: Result<T, E>, expected: &str) {
    let message = result.expect_err(expected).to_string();
    assert!(
        message.contains(expected),
        "{message:?} does not contain {expected:?}"
    );
}

/// The state that rounds pass on, without a cluster.
pub struct Training {
    pub settings: TrainingSettings,
    pub model: Model,
    pub profile: UpdateProfile,
    /// The number of the next round.
    pub round: u64,
    pub min_participants: u32,
    /// The size of the roster.
    pub bank_count: u32,
    /// Whether the rules are those of a round with weights. The sums are unweighted either way.
    pub has_weights: bool,
    /// The number of updates in a sum that can stand for one heavy bank.
    pub max_weight: u32,
    step_gain: f64,
    optimizer_state: OptimizerState,
    rng: StdRng,
}

impl Training {
    pub fn new(settings: &str, model: Model) -> Self {
        Self {
            settings: parse_settings(settings),
            profile: UpdateProfile::new(&model),
            model,
            round: 1,
            min_participants: 1,
            bank_count: 1,
            has_weights: false,
            max_weight: 1,
            step_gain: 1.0,
            optimizer_state: OptimizerState::default(),
            rng: create_rng(0),
        }
    }

    pub fn resolve_plan(&self) -> TrainingPlan {
        let inputs = PlanInputs {
            round: self.round,
            bank_count: self.bank_count,
            profile: self.profile,
            step_gain: self.step_gain,
            ..PlanInputs::new(self.model.get_dimension())
        };
        self.settings.resolve_round(&inputs).unwrap()
    }

    /// Encodes `update`, and checks the integer bounds of every segment.
    pub fn encode(&mut self, update: &ModelUpdate) -> Vec<i16> {
        let plan = self.resolve_plan();
        let values = encode_update(&plan, update, &mut self.rng)
            .unwrap()
            .values
            .to_vec();
        let mut remainder = &values[..];
        for segment in plan.list_segments() {
            let part = remainder.split_off(..segment.dimension).unwrap();
            assert!(
                part.iter()
                    .all(|value| value.unsigned_abs() <= segment.coordinate_bound)
            );
            let squares = part.iter().map(|&value| i64::from(value).pow(2) as u64);
            assert!(squares.sum::<u64>() <= segment.squared_norm_bound);
        }
        assert!(remainder.is_empty());
        values
    }

    pub fn run_round(&mut self, updates: &[ModelUpdate]) -> RoundReport {
        let encoded = Vec::from_iter(updates.iter().map(|update| self.encode(update)));
        self.publish_round(&encoded)
    }

    pub fn publish_round(&mut self, updates: &[Vec<i16>]) -> RoundReport {
        let sum_coordinate =
            |index: usize| updates.iter().map(|update| i32::from(update[index])).sum();
        let sum: Vec<i32> = (0..updates[0].len()).map(sum_coordinate).collect();
        let (plan, count) = (self.resolve_plan(), updates.len() as u32);
        let weights = SumWeights {
            total: count,
            max_per_bank: self.max_weight,
            participant_count: count,
        };
        StepResult {
            model: self.model,
            optimizer_state: self.optimizer_state,
            ..
        } = take_server_step(&self.model, &self.optimizer_state, &plan, &sum, weights).unwrap();
        Model::decode(self.model.as_bytes().clone()).unwrap();
        let evaluation = evaluate_aggregate(
            &plan,
            &self.profile,
            self.model.get_statistic_count(),
            &sum,
            count,
            self.settings
                .resolve_rise_limit(self.round, self.min_participants, self.has_weights),
        )
        .unwrap();
        self.round += 1;
        self.profile = evaluation.profile;
        let report = evaluation.report.unwrap();
        if self.has_weights {
            let rule = self.settings.resolve_gain_rule(self.min_participants);
            self.step_gain = rule.compute_gain(&report.norm_histogram);
        }
        report
    }
}

#[track_caller]
pub fn assert_near(actual: f64, expected: f64, tolerance: f64) {
    assert!(
        (actual - expected).abs() <= tolerance,
        "{actual} is not within {tolerance} of {expected}"
    );
}
