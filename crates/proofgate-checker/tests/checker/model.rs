//! The model arithmetic. The expected hashes come from a Python transcription of `docs/models.md`.

use proofgate_checker::*;

#[test]
fn computes_the_documented_model_across_optimizer_changes() {
    let fedavg = ServerStep::FedAvg { learning_rate: 0.7 };
    let fedavgm = ServerStep::FedAvgM {
        learning_rate: 0.7,
        momentum: 0.9,
    };
    let fedadam = ServerStep::FedAdam {
        learning_rate: 0.01,
        beta1: 0.9,
        beta2: 0.99,
        epsilon: 0.001,
    };
    let mut model = Model::new(
        &InitialModel::Literal(vec![0.5, -1.25, 0.0]),
        ModelFileVersion::V1,
        3,
    )
    .unwrap();
    for server_step in [fedavg, fedavgm, fedavgm, fedadam, fedadam, fedavgm] {
        model.apply_aggregate(&[7, -1000, 12345], 3, 0.001, &server_step, None);
    }
    assert_eq!(
        model.compute_hash(),
        "c848c6a39d8f0e41af776b47ff33c1c1c695cbdff5ae0f2df04358bf0d62b9da"
    );
}

#[test]
fn saturates_weights_at_the_largest_finite_value() {
    let mut model = Model::new(&InitialModel::Zeros, ModelFileVersion::V1, 2).unwrap();
    model.apply_aggregate(
        &[1, -1],
        1,
        1e30,
        &ServerStep::FedAvg {
            learning_rate: 1e30,
        },
        None,
    );
    assert_eq!(model.get_weights(), [f32::MAX, f32::MIN]);
}

#[test]
fn hashes_an_aggregate_as_little_endian_i64() {
    assert_eq!(
        hash_aggregate(&[1i32, -2]),
        "ad47ab1aede0a7b8af007a36d82ccbbee709bec1066af6f44fed82bd2cb490ed"
    );
}
