//! Tensor rules: exclusions, shapes, dtypes and the computation of an update.

use proofgate_model::{Dtype, MAX_DIMENSION, MAX_MODEL_BYTES, Model, TensorView, quantize};

use crate::support::*;

const FLOAT_DTYPES: [Dtype; 4] = [Dtype::F64, Dtype::F32, Dtype::F16, Dtype::BF16];

#[test]
fn non_finite_values_fail_and_name_the_tensor() {
    let model = Model::from_tensors(&[create_vector("fc.bias", &[0.0; 3])], &[]).unwrap();
    for dtype in FLOAT_DTYPES {
        for (values, expected) in [
            (
                [0.1, f64::NAN, f64::INFINITY],
                r#""fc.bias" has the value NaN at flat index 1"#,
            ),
            (
                [0.1, 0.2, f64::NEG_INFINITY],
                r#""fc.bias" has the value -inf at flat index 2"#,
            ),
            ([1e300, 0.0, 0.0], r#""fc.bias" has the value"#),
        ] {
            let tensors = [create_tensor("fc.bias", dtype, &[3], &values)];
            assert_error_contains(model.compute_update(&tensors), expected);
            assert_error_contains(Model::from_tensors(&tensors, &[]), expected);
        }
    }
    let result = quantize(
        &resolve_toml("", 3),
        &[0.1, f32::NAN, f32::INFINITY],
        &mut create_rng(0),
    );
    assert_error_contains(result, "NaN at index 1");
}

#[test]
fn integer_counter_is_not_part_of_the_update() {
    let create_tensors = |weight, step_count| {
        [
            create_tensor("step_count", Dtype::I64, &[], &[step_count]),
            create_tensor("mask", Dtype::BOOL, &[1], &[1.0]),
            create_vector("weight", &[weight]),
        ]
    };
    let model = Model::from_tensors(&create_tensors(1.0, 0.0), &[]).unwrap();
    let trained = create_tensors(1.25, 1e12);
    assert_eq!(model.compute_update(&trained).unwrap().weights, [0.25]);
    assert_eq!(model.compute_update(&trained[2..]).unwrap().weights, [0.25]);
}

#[test]
fn scalar_empty_and_single_element_shapes_stay_distinct() {
    for dtype in [Dtype::F32, Dtype::I64] {
        let variants =
            [(&[][..], &[3.0][..]), (&[0], &[]), (&[1], &[3.0])].map(|(shape, values)| {
                [
                    create_tensor("value", dtype, shape, values),
                    create_vector("weight", &[1.0]),
                ]
            });
        for tensors in &variants {
            let model = Model::from_tensors(tensors, &[]).unwrap();
            assert_eq!(
                Model::decode(model.as_bytes().clone())
                    .unwrap()
                    .get_tensors(),
                tensors
            );
            for other in variants.iter().filter(|&other| other != tensors) {
                assert_error_contains(model.compute_update(other), r#""value" has shape"#);
            }
        }
    }
}

#[test]
fn updates_below_one_half_precision_step_accumulate() {
    for dtype in [Dtype::F16, Dtype::BF16] {
        let initial = [create_tensor("weight", dtype, &[1], &[1.0])];
        let model = Model::from_tensors(&initial, &[]).unwrap();
        let plan = resolve_toml("scale = 0.0001220703125\noptimizer = 'fedavg'", 1);
        let (model, _) = apply_rounds(&model, &plan, &[(&[1][..], 1); 3]);
        assert_eq!(model.to_flat(), [1.0 + 3.0 / 8192.0]);
        // Loading the model into `dtype` gives 1.0 again. Submitting that must not revert the steps.
        assert_eq!(model.compute_update(&initial).unwrap().weights, [0.0]);
    }
}

#[test]
fn update_is_independent_of_dtype_and_key_order() {
    let initial = [
        create_vector("b", &[1.0]),
        create_tensor("a", Dtype::F32, &[2, 1], &[2.0, 3.0]),
    ];
    let model = Model::from_tensors(&initial, &[]).unwrap();
    assert_eq!(model.to_flat(), [2.0, 3.0, 1.0]);
    for dtype in FLOAT_DTYPES {
        let mut trained = [
            create_tensor("b", dtype, &[1], &[1.5]),
            create_tensor("a", dtype, &[2, 1], &[2.25, 2.0]),
        ];
        for _ in 0..2 {
            assert_eq!(
                model.compute_update(&trained).unwrap().weights,
                [0.25, -1.0, 0.5]
            );
            trained.reverse();
        }
    }
}

#[test]
fn difference_of_extreme_weights_saturates() {
    let model = Model::from_flat(&[f32::MIN]).unwrap();
    for dtype in FLOAT_DTYPES {
        let update = model
            .compute_update(&[create_tensor("weights", dtype, &[1], &[1.0])])
            .unwrap()
            .weights;
        assert!(update[0].is_finite() && update[0] > 0.0);
    }
    assert_eq!(
        model
            .compute_update(&[create_vector("weights", &[f32::MAX.into()])])
            .unwrap()
            .weights,
        [f32::MAX]
    );
}

#[test]
fn mismatched_tensors_fail_and_name_the_tensor() {
    let create_weight = |dtype, shape| create_tensor("weight", dtype, shape, &[0.0; 6]);
    let weight = create_weight(Dtype::F32, &[2, 3]);
    let model = Model::from_tensors(std::slice::from_ref(&weight), &[]).unwrap();
    for (trained, expected) in [
        (vec![], r#""weight" is missing"#),
        (
            vec![weight.clone(), create_vector("bias", &[0.0])],
            r#""bias" is not in the model"#,
        ),
        (
            vec![weight.clone(), weight.clone()],
            r#""weight" occurs more than once"#,
        ),
        (
            vec![create_weight(Dtype::F32, &[3, 2])],
            r#""weight" has shape [3, 2], expected [2, 3]"#,
        ),
        (
            vec![create_weight(Dtype::I32, &[2, 3])],
            r#""weight" has dtype I32"#,
        ),
        (
            vec![TensorView {
                data: &[0; 23],
                ..weight
            }],
            r#""weight" has 23 bytes"#,
        ),
    ] {
        assert_error_contains(model.compute_update(&trained), expected);
    }
}

#[test]
fn invalid_initial_models_are_refused() {
    let weight = create_vector("weight", &[1.0]);
    for (other, expected) in [
        (weight.clone(), "more than once"),
        (create_vector("__metadata__", &[1.0]), "reserved"),
        (
            create_tensor("large", Dtype::F32, &[usize::MAX, 2], &[]),
            r#""large" has 0 bytes"#,
        ),
        (
            create_tensor("low", Dtype::F8_E4M3, &[1], &[0.0]),
            r#""low" has dtype F8_E4M3"#,
        ),
    ] {
        assert_error_contains(Model::from_tensors(&[weight.clone(), other], &[]), expected);
    }
    let tensors = [weight];
    assert_error_contains(
        Model::from_tensors(&tensors, &["weigh".into()]),
        r#""weigh" matches no tensor"#,
    );
    assert_error_contains(
        Model::from_tensors(&tensors, &["*".into()]),
        "0 trained coordinates",
    );
}

/// Returns the header of a safetensors file of one-dimensional tensors, and the length of its data.
fn create_header(tensors: &[(&str, Dtype, usize)]) -> (Vec<u8>, usize) {
    let mut end = 0;
    let entries = tensors.iter().map(|&(name, dtype, length)| {
        let start = end;
        end += length * dtype.bitsize() / 8;
        format!(
            r#""{name}":{{"dtype":"{dtype}","shape":[{length}],"data_offsets":[{start},{end}]}}"#
        )
    });
    let header = format!("{{{}}}", Vec::from_iter(entries).join(","));
    let prefix = [&(header.len() as u64).to_le_bytes(), header.as_bytes()].concat();
    (prefix, end)
}

#[test]
fn the_header_shows_whether_a_model_exceeds_a_limit() {
    let options = proofgate_model::ImportOptions {
        excluded_patterns: vec!["base".into()],
        ..Default::default()
    };
    let check = |tensors: &[_]| Model::check_limits(&create_header(tensors).0, &options);
    let (weights, base) = (
        ("weights", Dtype::BF16, MAX_DIMENSION),
        ("base", Dtype::F32, 1 << 30),
    );
    let (header, data_length) = create_header(&[weights, base]);
    let file_length = (header.len() + data_length) as u64;
    assert_eq!(check(&[weights, base]), Ok(file_length));
    let pair = ["norm.mean", "norm.var"].map(|name| (name, Dtype::F32, 8));
    check(&[weights, base, pair[0], pair[1]]).unwrap();
    assert_error_contains(
        check(&[weights, base, pair[0]]),
        "67108872 trained coordinates",
    );
    let (header, data_length) = create_header(&[("weights", Dtype::F32, MAX_DIMENSION + 1)]);
    // The zeroed data occupies no memory.
    let mut too_many = vec![0; header.len() + data_length];
    too_many[..header.len()].copy_from_slice(&header);
    assert_error_contains(
        Model::import(&too_many, &[]),
        "67108865 trained coordinates",
    );
    // This file is within the limit only until its trained tensor is converted to F32.
    let base = ("base", Dtype::U8, MAX_MODEL_BYTES - 3 * MAX_DIMENSION);
    assert_error_contains(
        check(&[weights, base]),
        "the limit of a model is 4831838208 bytes",
    );
}

#[test]
fn a_file_in_another_format_is_named() {
    let model = Model::from_flat(&[1.0, 2.0]).unwrap();
    let truncated = &model.as_bytes()[..model.as_bytes().len() - 1];
    for (file, expected) in [
        (&b"PK\x03\x04\0\0\x08\x08archive/data.pkl"[..], ".pt"),
        (b"\x80\x02\x8a\x0al\xfc\x9cF\xf9 j\xa8P\x19.", "pickle"),
        (b"\x93NUMPY\x01\0v\0{'descr': '<f4'", ".npy"),
        (b"\x89HDF\r\n\x1a\n\0\0", "HDF5"),
        (
            b"version https://git-lfs.github.com/spec/v1\n",
            "git lfs pull",
        ),
        (b"\xef\xbb\xbf\n{\"weight_map\": {}}", "sharded"),
        (b"<!DOCTYPE html>", "HTML"),
        (b"", "empty"),
        (truncated, "truncated"),
        (b"\x80\0\0\0\0\0\0\0{\"a\":", "invalid header length"),
    ] {
        assert_error_contains(Model::import(file, &[]), expected);
    }
}

#[test]
fn excluded_tensor_can_be_non_finite() {
    let tensors = [
        create_vector("attention.mask", &[f64::NEG_INFINITY]),
        create_vector("weight", &[1.0]),
    ];
    let model = Model::from_tensors(&tensors, &["*.mas?".into()]).unwrap();
    assert_eq!(model.get_tensors(), tensors);
    assert_eq!(model.compute_update(&tensors).unwrap().weights, [0.0]);
}
