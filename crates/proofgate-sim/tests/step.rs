//! The checker's bins against the service's, which share no code.

use proofgate_checker as checker;
use proofgate_model::{Model, OptimizerState, SumWeights, TrainingSettings, take_server_step};

const DIMENSION: usize = 70_000;

#[test]
fn checker_allows_the_published_bins_only_for_a_large_sum() {
    let mut settings = TrainingSettings::from_integer_bounds(32_767, 1 << 20);
    settings.step_bits = None;
    let plan = settings.resolve(DIMENSION).unwrap();
    let parameters = checker::RoundParameters {
        model_hash: String::new(),
        dimension: DIMENSION,
        bounds: checker::Bounds {
            coordinate_bound: 32_767,
            squared_l2_bound: 1 << 40,
        },
        scale: plan.scale,
        server_step: checker::ServerStep::FedAvg { learning_rate: 1.0 },
        step_bits: None,
        has_step_budget: true,
        min_participants: 1,
    };
    let model = Model::from_flat(&[0.0; DIMENSION]).unwrap();
    let base = checker::Model::new(&Default::default(), Default::default(), DIMENSION).unwrap();
    for (limit, coarseness) in [(5, 0), (12, 1), (45, 4), (9_000, 16)] {
        let sum =
            Vec::from_iter((0..DIMENSION as i32).map(|it| it * 7_919 % (2 * limit + 1) - limit));
        let weights = SumWeights {
            total: 1_000,
            ..300.into()
        };
        let next =
            take_server_step(&model, &OptimizerState::default(), &plan, &sum, weights).unwrap();
        assert_eq!(next.compact_step.unwrap().get_coarseness(), Ok(coarseness));
        let is_allowed = |offset: i32, participant_count| {
            let sum = Vec::from_iter(sum.iter().map(|&value| i64::from(value + offset)));
            let mut successors =
                base.list_successors(&parameters, &sum, (1_000, participant_count));
            successors.any(|it| it.get_weights() == next.model.to_flat())
        };
        assert!(is_allowed(0, 300) && !is_allowed(1, 300));
        assert_eq!(is_allowed(0, 256), coarseness == 0);
    }
}
