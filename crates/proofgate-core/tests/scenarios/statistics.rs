//! The proven bound on what one bank adds to all running statistics together.

use proofgate_core::derive_parameters;
use proofgate_model::{
    ModelUpdate, Moments, PlanInputs, TrainingSettings, UpdateProfile, encode_update,
};
use proofgate_proof::{
    RoundContext, SecretKey, VerifyError, dishonest::prove_unchecked, verify_bounds,
};

const CHANNEL_COUNT: usize = 16;

#[test]
fn proof_refuses_a_full_sparse_part_in_every_channel() {
    let inputs = PlanInputs {
        bank_count: 20,
        profile: UpdateProfile {
            statistic_count: CHANNEL_COUNT,
            ..UpdateProfile::EMPTY
        },
        ..PlanInputs::new(1)
    };
    let plan = TrainingSettings::default().resolve_round(&inputs).unwrap();
    let context = RoundContext {
        cluster_id: [0; 32],
        round: 1,
        model_hash: [0; 32],
        parameters: derive_parameters(&plan, inputs.bank_count, 1).unwrap(),
        subset_keys: vec![SecretKey::generate().get_public_key()],
    };
    let verify_update = |values: &[i32]| {
        let proven = prove_unchecked(&context, 1, values);
        verify_bounds(&context, 1, &proven.commitment, &proven.proof)
    };

    // Every mean moves to the end of the first level.
    let change = [0.0, 1.5].map(|mean| Moments {
        mean,
        variance: 1.0,
    });
    let update = ModelUpdate {
        statistics: vec![change; CHANNEL_COUNT],
        ..vec![0.0].into()
    };
    let encoded = encode_update(&plan, &update, &mut rand::rng()).unwrap();
    let mut values = Vec::from_iter(encoded.values.iter().map(|&value| i32::from(value)));
    assert_eq!(verify_update(&values), Ok(()));

    // The sparse part counts without the support of other banks, so an attacker needs the change there.
    let levels = plan.statistics.unwrap();
    let sparse_codes = &mut values[plan.dimension + levels.dimension..][..2 * CHANNEL_COUNT];
    for shift in sparse_codes.iter_mut().step_by(2) {
        *shift = levels.coordinate_bound.into();
    }
    assert_eq!(verify_update(&values), Err(VerifyError::BoundsEquation));
}
