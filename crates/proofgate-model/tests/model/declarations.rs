//! The roles that an operator declares, and the tensors that are refused without one.

use proofgate_model::{Dtype, ImportOptions, Model, ModelError, TensorRole, TensorView};

use crate::support::*;

fn import_file(file: &[u8], roles: &[(&str, &str)]) -> Result<Model, ModelError> {
    let roles = (roles.iter()).map(|(pattern, role)| (pattern.to_string(), role.parse().unwrap()));
    let options = ImportOptions {
        roles: roles.collect(),
        ..ImportOptions::default()
    };
    Model::import_with(file, &options)
}

fn import_tensors(tensors: &[TensorView], roles: &[(&str, &str)]) -> Result<Model, ModelError> {
    import_file(&write_safetensors(tensors, &[]), roles)
}

fn create_matrix(name: &'static str, values: &[f64]) -> TensorView<'static> {
    create_tensor(name, Dtype::F32, &[values.len(), 1], values)
}

#[test]
fn matrix_with_the_name_of_a_table_needs_a_role() {
    for (name, is_table) in [
        ("user_emb.weight", true),
        ("embeddings.card.weight", true),
        ("params.Embed_0.embedding", true),
        ("customerEmbedding.weight", true),
        ("users.token_adapter.trainable_tokens_delta", true),
        ("model.embed_tokens.weight", false),
        ("embed/kernel", false),
        ("members.weight", false),
    ] {
        let tensors = [create_matrix(name, &[1.0, 2.0])];
        let result = import_tensors(&tensors, &[]);
        assert_eq!(result.is_err(), is_table, "{name}");
        // A stored model has its roles, and so needs no declaration.
        let model = import_tensors(&tensors, &[(name, "shared")]).unwrap();
        assert_eq!(import_file(model.as_bytes(), &[]).unwrap(), model);
    }
}

#[test]
fn published_models_do_not_show_which_row_of_a_local_table_was_trained() {
    let initial = [
        create_vector("bias", &[0.0]),
        create_matrix("embedding", &[0.0; 3]),
    ];
    let model = import_tensors(&initial, &[("*", "shared"), ("embedding", "local")]).unwrap();
    for rows in [&[0.0, 0.5, 0.0][..], &[0.5; 7]] {
        let trained = [
            create_vector("bias", &[0.25]),
            create_matrix("embedding", rows),
        ];
        assert_eq!(model.compute_update(&trained).unwrap().weights, [0.25]);
    }
    let (next, _) = apply_rounds(&model, &resolve_toml("scale = 0.25", 1), &[(&[1], 1)]);
    assert_eq!(next.get_tensor("embedding").unwrap(), initial[1]);
    assert!(next.is_declared_local("embedding"));
}

#[test]
fn version_3_header_is_as_documented() {
    let options = ImportOptions {
        roles: vec![("table".into(), "local".parse().unwrap())],
        labels: [("weight".into(), "payer/".into())].into(),
        ..ImportOptions::default()
    };
    let tensors = ["table", "weight"].map(|name| create_vector(name, &[1.0]));
    let model = Model::from_tensors_with(&tensors, &options).unwrap();
    let expected = concat!(
        r#"{"__metadata__":{"format":"pt","proofgate.dtypes":"{}","#,
        r#""proofgate.excluded":"[\"table\"]","proofgate.labels":"{\"weight\":\"payer/\"}","#,
        r#""proofgate.order":"[]","proofgate.roles":"{\"table\":\"local\"}","#,
        r#""proofgate.statistics":"[]","proofgate.tied":"{}","proofgate.version":"3"},"#,
    );
    assert!(model.as_bytes()[8..].starts_with(expected.as_bytes()));
    assert_eq!(
        import_file(model.as_bytes(), &[("weight", "shared")]).unwrap(),
        model
    );
}

#[test]
fn declarations_override_names_and_the_roles_of_a_stored_model() {
    use TensorRole::{Frozen, Statistic, Trained};
    let names = ["center", "running_mean", "spread", "weight"];
    let model = import_tensors(
        &names.map(|it| create_vector(it, &[1.0])),
        &[("center", "local")],
    );
    let roles = [("spread", "variance:center"), ("running_mean", "frozen")];
    let model = import_file(model.unwrap().as_bytes(), &roles).unwrap();
    assert_eq!(
        names.map(|name| model.get_role(name).unwrap()),
        [Statistic, Frozen, Statistic, Trained]
    );
    assert_eq!(Vec::from_iter(model.list_spread_names()), ["spread"]);
    assert_eq!(model.get_statistic_count(), 1);
}

#[test]
fn variance_that_is_averaged_as_a_mean_never_becomes_negative() {
    for initial in [0.01, 1.0, 7.0, 1_000.0] {
        for bank_count in [1, 20] {
            let create_tensors = |value| {
                [
                    create_vector("sigma2", &[value]),
                    create_vector("weight", &[value]),
                ]
            };
            let model = import_tensors(&create_tensors(initial), &[("sigma2", "statistic")]);
            let mut training = Training::new("", model.unwrap());
            for _ in 0..6 {
                let update = training
                    .model
                    .compute_update(&create_tensors(1e-7))
                    .unwrap();
                training.run_round(&vec![update; bank_count]);
                let published = training.model.get_statistics()[0].mean;
                assert!(published >= 0.0, "{initial} became {published}");
            }
            assert!(training.model.get_statistics()[0].mean < 1e-4);
        }
    }
}

#[test]
fn clones_that_are_declared_tied_count_once_in_the_norm() {
    let create_clones = |value| ["embedding", "head"].map(|name| create_matrix(name, &[value]));
    let tie = ("head", "tied:embedding");
    assert_error_contains(
        import_tensors(&create_clones(1.0), &[tie]),
        "no suitable role",
    );
    let model = import_tensors(&create_clones(1.0), &[tie, ("embedding", "shared")]).unwrap();
    assert_eq!(
        model.compute_update(&create_clones(2.0)).unwrap().weights,
        [1.0]
    );

    let mut tensors = create_clones(1.0).to_vec();
    tensors.push(create_matrix("other", &[3.0]));
    let model = import_tensors(&tensors, &[tie, ("embedding", "local")]).unwrap();
    assert!(model.is_declared_local("head"));
    assert_error_contains(
        import_tensors(&tensors, &[("*", "shared"), ("other", "tied:head")]),
        r#""other" differs from "head""#,
    );
}

/// The file equals one with two layers that start equal and must diverge.
#[test]
#[should_panic(expected = "known issue: both clones count")]
fn known_issue_undeclared_clones_count_once_in_the_norm() {
    let create_clones = |value| ["embedding", "head"].map(|name| create_matrix(name, &[value]));
    let model = import_tensors(&create_clones(1.0), &[("*", "shared")]).unwrap();
    let update = model.compute_update(&create_clones(2.0)).unwrap();
    assert_eq!(update.weights, [1.0], "known issue: both clones count");
}
