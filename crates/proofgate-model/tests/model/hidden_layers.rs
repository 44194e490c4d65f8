//! One bank has a say in the statistics of an input, but not in those of a hidden unit.

use proofgate_model::{Dtype, ImportOptions, Model, ModelError};

use crate::levels::{CODE_COUNT, FULL};
use crate::statistics::read_channels;
use crate::support::*;

/// A matrix, whether it is listed before the layer if the order is known, and the layer's roles.
type Network = (
    &'static str,
    [usize; 2],
    Option<bool>,
    &'static [(&'static str, &'static str)],
);

const HIDDEN: Network = ("fc.weight", [2, 3], None, &[]);

fn create_network(
    (name, shape, is_matrix_first, roles): Network,
    [mean, variance]: [f64; 2],
) -> Result<Model, ModelError> {
    let mut tensors = [
        create_tensor(name, Dtype::F32, &shape, &[0.0; 6]),
        create_vector("norm.running_mean", &[mean, 0.0]),
        create_vector("norm.running_var", &[variance, 1.0]),
    ];
    tensors.rotate_left(usize::from(is_matrix_first == Some(false)));
    let roles = (roles.iter()).map(|(pattern, role)| (pattern.to_string(), role.parse().unwrap()));
    let options = ImportOptions {
        roles: roles.collect(),
        is_ordered: is_matrix_first.is_some(),
        ..ImportOptions::default()
    };
    Model::from_tensors_with(&tensors, &options)
}

/// Returns the first channel after 19 banks have lowered its variance to 0.1, and one has sent `own` and `sparse_code`.
fn publish_channel(network: Network, own: [f64; 2], sparse_code: i16) -> [f64; 2] {
    let mut training = Training::new("", create_network(network, [0.0, 1.0]).unwrap());
    let mut encode_channel = |channel| {
        let trained = create_network(network, channel).unwrap();
        training.encode(
            &training
                .model
                .compute_update(&trained.get_tensors())
                .unwrap(),
        )
    };
    let mut updates = vec![encode_channel([0.0, 0.1]); 20];
    updates[0] = encode_channel(own);
    updates[0][6 + 2 * CODE_COUNT] = sparse_code;
    training.publish_round(&updates);
    read_channels(&training.model)[0]
}

#[test]
fn one_bank_raises_a_falling_variance_only_if_it_is_that_of_an_input() {
    for (network, is_input) in [
        (HIDDEN, false),
        (("fc.weight", [2, 3], Some(true), &[]), false),
        (("fc/kernel", [3, 2], None, &[]), false),
        (("0", [2, 3], Some(true), &[]), false),
        (("fc.weight", [3, 2], None, &[]), true),
        (("fc/kernel", [2, 3], None, &[]), true),
        (("fc.weight", [2, 3], Some(false), &[]), true),
        (("fc.weight", [2, 3], None, &[("*_var", "input")]), true),
    ] {
        let [_, variance] = publish_channel(network, [0.0, 2_000.0], 0);
        let expected = if is_input { 100.095 } else { 0.145 };
        assert_near(variance, expected, expected / 100.0);
    }
}

#[test]
fn sparse_part_of_a_hidden_unit_does_not_count() {
    assert_eq!(publish_channel(HIDDEN, [0.0, 0.1], FULL / 3)[0], 0.0);
    let input = ("fc.weight", [3, 2], None, &[][..]);
    assert_near(publish_channel(input, [0.0, 0.1], FULL / 3)[0], 0.025, 1e-4);
}

#[test]
fn input_is_a_role_of_statistics_that_an_import_keeps() {
    let create_model = |roles| create_network(("fc.weight", [2, 3], None, roles), [0.0, 1.0]);
    assert_error_contains(
        create_model(&[("*", "input")]),
        r#""fc.weight" is declared "input""#,
    );
    let model = create_model(&[("norm.*", "input")]).unwrap();
    let imported = Model::import(model.as_bytes(), &["*_mean".into()]).unwrap();
    assert!(String::from_utf8_lossy(imported.as_bytes()).contains("proofgate.inputs"));
}
