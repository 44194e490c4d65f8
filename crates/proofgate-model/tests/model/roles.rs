//! Running statistics, tied tensors and excluded tensors.

use proofgate_model::{
    Dtype, ImportOptions, Model, Moments, TensorRole, TensorView, encode_update,
};

use crate::support::*;

fn create_moments(mean: f32, variance: f32) -> Moments {
    Moments { mean, variance }
}

fn import_with_weight(tensors: &[TensorView<'static>]) -> Model {
    let tensors = [tensors, &[create_vector("moving_block.weight", &[1.0])]].concat();
    Model::from_tensors(&tensors, &[]).unwrap()
}

#[test]
fn statistics_of_each_framework_are_paired_and_skip_the_optimizer() {
    for (mean, spread, variance) in [
        ("bn.running_mean", "bn.running_var", 3.0),
        ("bn/moving_mean:0", "bn/moving_variance:0", 3.0),
        ("batch_stats/bn/mean", "batch_stats/bn/var", 3.0),
        ("bn.mean.value", "bn.var.value", 3.0),
        ("bn._mean", "bn._variance", 3.0),
        ("bn/~/mean_ema/average", "bn/~/var_ema/average", 3.0),
        ("renorm.running_mean", "renorm.running_std", 9.0),
    ] {
        let tensors = [create_vector(mean, &[-2.0]), create_vector(spread, &[3.0])];
        let model = import_with_weight(&tensors);
        assert_eq!(model.get_statistics(), [create_moments(-2.0, variance)]);
        assert_eq!((model.get_dimension(), model.get_statistic_count()), (1, 1));

        let plan = resolve_toml("optimizer = 'fedadam'", 1);
        let (model, _) = apply_rounds(&model, &plan, &[(&[-32767][..], 1); 5]);
        assert!(model.to_flat()[0] < 0.95);
        for tensor in &tensors {
            assert_eq!(model.get_role(&tensor.name), Ok(TensorRole::Statistic));
            assert!(model.get_tensors().contains(tensor));
        }
    }
}

#[test]
fn a_statistic_without_a_partner_is_averaged() {
    let model = import_with_weight(&[
        create_vector("evo.running_var", &[3.0]),
        create_vector("center.running_mean", &[0.5, -4.0]),
    ]);
    let expected = [(0.0, 3.0), (0.5, 1.0), (-4.0, 16.0)];
    assert_eq!(
        model.get_statistics(),
        expected.map(|(mean, variance)| create_moments(mean, variance))
    );
}

#[test]
fn parameters_with_similar_names_are_trained() {
    let mut tensors = vec![
        create_vector("fc_mean.weight", &[1.0]),
        create_vector("fc_var.weight", &[1.0]),
        create_vector("posterior.mean", &[1.0]),
        create_vector("posterior.var", &[0.0]),
        create_vector("policy.mean", &[1.0]),
        create_vector("policy.std", &[1.0]),
    ];
    assert_eq!(import_with_weight(&tensors).get_dimension(), 7);
    tensors[3] = create_vector("posterior.var", &[1.0]);
    assert_eq!(import_with_weight(&tensors).get_dimension(), 5);
    let options = ImportOptions {
        parameter_names: ["posterior.mean".into(), "posterior.var".into()].into(),
        ..ImportOptions::default()
    };
    let model = Model::from_tensors_with(&tensors, &options).unwrap();
    assert_eq!(model.get_dimension(), 6);
}

#[test]
fn an_update_has_the_statistics_that_changed() {
    let model = import_with_weight(&[
        create_vector("bn.running_mean", &[0.1, 0.1]),
        create_vector("bn.running_var", &[0.3, 0.3]),
    ]);
    let compute_update = |statistics: &[TensorView<'static>]| {
        let weight = create_vector("moving_block.weight", &[1.0]);
        let update = model.compute_update(&[statistics, &[weight]].concat());
        update.map(|update| update.statistics)
    };
    let old = create_moments(0.1, 0.3);
    assert_eq!(compute_update(&[]).unwrap(), [[old; 2]; 2]);
    let half_precision = [
        create_tensor("bn.running_mean", Dtype::BF16, &[2], &[0.1, 2.0]),
        create_tensor("bn.running_var", Dtype::F16, &[2], &[0.3, 0.0]),
    ];
    assert_eq!(
        compute_update(&half_precision).unwrap(),
        [[old; 2], [old, create_moments(2.0, 0.0)]]
    );
    for (name, value, expected) in [
        ("bn.running_var", -1.0, "-1.0 at flat index 1"),
        ("bn.running_var", f64::INFINITY, "inf at flat index 1"),
        ("bn.running_mean", f64::NAN, "NaN at flat index 1"),
    ] {
        let tensors = [create_vector(name, &[1.0, value])];
        assert_error_contains(compute_update(&tensors), expected);
    }
}

#[test]
fn version_1_statistics_are_averaged_if_they_are_valid_f32_values() {
    let create_file = |variance: f32| {
        let header = concat!(
            r#"{"__metadata__":{"proofgate.excluded":"[\"running_mean\",\"running_var\"]","proofgate.version":"1"},"#,
            r#""running_mean":{"dtype":"F32","shape":[1],"data_offsets":[4,8]},"#,
            r#""running_var":{"dtype":"F32","shape":[1],"data_offsets":[8,12]},"#,
            r#""weight":{"dtype":"F32","shape":[1],"data_offsets":[0,4]}}"#,
        );
        let length = header.len().next_multiple_of(8);
        let header = format!("{header:length$}");
        let data = [1.0, 2.0, variance].map(f32::to_le_bytes);
        [
            &length.to_le_bytes(),
            header.as_bytes(),
            data.as_flattened(),
        ]
        .concat()
    };
    let model = Model::import(&create_file(3.0), &[]).unwrap();
    assert_eq!(model.as_bytes(), &create_file(3.0));
    assert_eq!(model.get_statistics(), [create_moments(2.0, 3.0)]);
    let model = Model::decode(create_file(-3.0).into()).unwrap();
    assert_eq!(model.get_role("running_var"), Ok(TensorRole::Local));
    assert_eq!(create_reference_model().get_statistic_count(), 0);
}

#[test]
fn excluded_mean_and_variance_are_local_only_in_a_batch_normalization() {
    use TensorRole::{Frozen, Local};
    let pair = ["a.mean", "a.var"];
    for (names, variance, trained_name, frozen_names, expected) in [
        (pair, 1.0, "a.scale", &[][..], Local),
        (pair, 1.0, "w", &["a.scale", "a.bias"], Local),
        (["mean.value", "var.value"], 1.0, "scale.value", &[], Local),
        (
            ["a/mean_ema/average", "a/var_ema/average"],
            1.0,
            "w",
            &[],
            Local,
        ),
        (pair, 1.0, "b.scale", &[], Frozen),
        (pair, 1.0, "a.bias", &[], Frozen),
        (pair, 1.0, "w", &["a.scale"], Frozen),
        (pair, -1.0, "a.scale", &[], Frozen),
        (
            ["params.mean", "params.var"],
            1.0,
            "params.scale",
            &[],
            Frozen,
        ),
        (["a.mean", "b.var"], 1.0, "a.scale", &[], Frozen),
    ] {
        let excluded_names = names.iter().chain(frozen_names);
        let patterns: Vec<_> = excluded_names
            .clone()
            .map(|&name| name.to_owned())
            .collect();
        let mut tensors: Vec<_> = excluded_names
            .map(|name| create_vector(name, &[variance]))
            .collect();
        tensors.push(create_vector(trained_name, &[1.0]));
        let model = Model::from_tensors(&tensors, &patterns).unwrap();
        let roles = names.map(|name| model.get_role(name).unwrap());
        assert_eq!(roles, [expected; 2], "{patterns:?}, {trained_name}");
    }
}

#[test]
fn excluded_counters_and_statistics_are_local_and_the_rest_is_frozen() {
    let tensors = [
        create_vector("weight", &[1.0]),
        create_vector("base.weight", &[1.0]),
        create_vector("base.running_var", &[1.0]),
        create_tensor("step_count", Dtype::I64, &[], &[0.0]),
        create_tensor("column_order", Dtype::I64, &[2], &[1.0, 0.0]),
    ];
    let model = Model::from_tensors(&tensors, &["base.*".into()]).unwrap();
    use TensorRole::{Frozen, Local, Trained};
    assert_eq!(
        tensors.map(|tensor| model.get_role(&tensor.name).unwrap()),
        [Trained, Frozen, Local, Local, Frozen]
    );
}

#[test]
fn tied_tensors_count_once_and_stay_equal() {
    let create_pair = |embedding, head| {
        [
            create_vector("embedding.weight", &[1.0, embedding]),
            create_vector("head.weight", &[1.0, head]),
        ]
    };
    let stored_once = &create_pair(2.0, 2.0)[1..];
    let file = write_safetensors(stored_once, &[("embedding.weight", "head.weight")]);
    let model = Model::import(&file, &[]).unwrap();
    assert_eq!(model.get_tensors(), create_pair(2.0, 2.0));
    assert!(model.is_trained("embedding.weight"));

    let trained = create_pair(2.5, 2.5);
    for tensors in [&trained[..], &trained[..1], &trained[1..]] {
        assert_eq!(model.compute_update(tensors).unwrap().weights, [0.0, 0.5]);
    }
    assert_error_contains(
        model.compute_update(&create_pair(2.5, 3.0)),
        r#""embedding.weight" differs from "head.weight""#,
    );
    let (model, _) = apply_rounds(&model, &resolve_toml("scale = 0.25", 2), &[(&[0, 2], 1)]);
    assert_eq!(model.get_tensors(), trained);

    let model = Model::from_tensors(stored_once, &[]).unwrap();
    assert_eq!(model.compute_update(&trained).unwrap().weights, [0.0, 0.5]);
    for tensors in [create_pair(2.5, 3.0), create_pair(1.0, 1.0)] {
        assert_error_contains(model.compute_update(&tensors), "is not in the model");
    }
}

#[test]
fn separate_copies_are_rounded_alike_while_they_are_trained_alike() {
    let create_tensors = |changes: [f64; 3]| {
        let create_values =
            |change| Vec::from_iter((0..100).map(|index| f64::from(index) + change));
        [0, 1, 2].map(|index| create_vector(["a", "b", "c"][index], &create_values(changes[index])))
    };
    let model = Model::from_tensors(&create_tensors([0.0; 3]), &[]).unwrap();
    let update = model
        .compute_update(&create_tensors([0.5, -0.5, 0.5]))
        .unwrap();
    let plan = resolve_toml("scale = 1\nl2_bound = 100", 300);
    let values = encode_update(&plan, &update, &mut create_rng(0))
        .unwrap()
        .values;
    assert_eq!(values[..100], values[200..300]);
    assert!((30..70).contains(&values[..100].iter().sum::<i16>()));
    assert!((-70..-30).contains(&values[100..200].iter().sum::<i16>()));
}
