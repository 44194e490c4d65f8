//! The canonical encodings of a model and of the optimizer state.

use bytes::Bytes;
use proofgate_model::{ImportOptions, Model, OptimizerState, read_safetensors};
use proptest::prelude::*;

use crate::support::*;

fn replace_text(model: &Model, old: &str, new: &str) -> Bytes {
    let mut bytes = model.as_bytes().to_vec();
    let index = bytes
        .windows(old.len())
        .position(|window| window == old.as_bytes())
        .unwrap();
    bytes[index..index + new.len()].copy_from_slice(new.as_bytes());
    bytes.into()
}

/// The hash comes from a separate Python implementation of the format, whose output the Python
/// `safetensors` package reads.
#[test]
fn canonical_encoding_matches_frozen_vector() {
    let expected = "8d63d90f569548ad0d3ef8fd42f6bed8a5ef995885813a6ff32a861f2727ec0f";
    assert_eq!(hex::encode(create_reference_model().get_hash()), expected);
}

/// Has every annotation of version 2.
fn create_annotated_model() -> Model {
    let mut tensors = list_reference_tensors().to_vec();
    tensors.push(create_vector("bn.running_mean", &[0.5]));
    tensors.push(create_vector("copy", &[2.0]));
    let options = ImportOptions {
        excluded_patterns: vec!["fro*".into()],
        tied: [("copy".into(), "é\"\n".into())].into(),
        is_ordered: true,
        ..ImportOptions::default()
    };
    Model::from_tensors_with(&tensors, &options).unwrap()
}

#[test]
fn version_2_header_is_as_documented() {
    let expected = concat!(
        r#"{"__metadata__":{"format":"pt","#,
        r#""proofgate.dtypes":"{\"bn.running_var\":\"F16\",\"fc.weight\":\"F64\"}","#,
        r#""proofgate.excluded":"[\"bn.num_batches_tracked\",\"frozen\"]","#,
        r#""proofgate.order":"[7,6,5,4,2,0,1,3]","#,
        r#""proofgate.statistics":"[{\"mean\":\"bn.running_mean\",\"spread\":{\"variance\":\"bn.running_var\"}}]","#,
        r#""proofgate.tied":"{\"copy\":\"é\\\"\\n\"}","proofgate.version":"2"},"#,
        r#""bn.num_batches_tracked":{"dtype":"I64","shape":[],"data_offsets":[0,8]},"#,
        r#""bn.running_mean":{"dtype":"F32","shape":[1],"data_offsets":[28,32]},"#,
        r#""bn.running_var":{"dtype":"F32","shape":[1],"data_offsets":[32,36]},"#,
        r#""copy":{"dtype":"F32","shape":[1],"data_offsets":[36,40]},"#,
        r#""empty":{"dtype":"F32","shape":[0],"data_offsets":[8,8]},"#,
        r#""fc.weight":{"dtype":"F32","shape":[2,2],"data_offsets":[8,24]},"#,
        r#""frozen":{"dtype":"F32","shape":[1],"data_offsets":[40,44]},"#,
        r#""é\"\n":{"dtype":"F32","shape":[1],"data_offsets":[24,28]}}"#,
    );
    let model = create_annotated_model();
    let header = &model.as_bytes()[8..model.as_bytes().len() - 44];
    assert_eq!(str::from_utf8(header).unwrap().trim_end(), expected);
}

#[test]
fn import_keeps_only_the_format_of_the_metadata() {
    let tensors = list_reference_tensors();
    let import = |metadata| Model::import(&write_safetensors(&tensors, metadata), &[]).unwrap();
    let model = Model::from_tensors(&tensors, &[]).unwrap();
    assert_eq!(import(&[]), model);
    assert_eq!(import(&[("format", "pt"), ("epoch", "3")]), model);
    assert_eq!(import(&[("format", "np")]), model);
    assert_eq!(
        import(&[("format", "tf")]).as_bytes()[8..]
            .strip_prefix(br#"{"__metadata__":{"format":"tf""#)
            .map(|_| ()),
        Some(())
    );
    assert_eq!(
        read_safetensors(model.as_bytes()).unwrap(),
        model.get_tensors()
    );
    let file = write_safetensors(&tensors, &[]);
    assert_error_contains(Model::decode(file.into()), "no proofgate.version");
}

#[test]
fn import_with_a_pattern_keeps_the_other_annotations() {
    let model = create_annotated_model();
    assert_eq!(
        Model::import(model.as_bytes(), &["frozen".into()]).unwrap(),
        model
    );
    let model = Model::import(model.as_bytes(), &["copy".into(), "*_mean".into()]).unwrap();
    assert_eq!((model.get_dimension(), model.get_statistic_count()), (4, 1));
}

#[test]
fn decode_refuses_inconsistent_annotations() {
    let model = create_annotated_model();
    for (old, new, expected) in [
        ("[7,6,", "[7,7,", "each tensor once"),
        (r#"\"F64\""#, r#"\"I64\""#, "has dtype I64"),
        (
            r#"{\"variance\":\"bn.running_var\"}}"#,
            r#"{\"variance\":\"frozen\"}}        "#,
            "more than once",
        ),
        (
            r#"{\"variance\":\"bn.running_var\"}}"#,
            r#"{\"variance\":\"fc.weight\"}}     "#,
            "has shape",
        ),
        (r#":\"é\\\"\\n\"}"#, r#":\"copy\"}     "#, "more than once"),
        (r#":\"é\\\"\\n\"}"#, r#":\"frozen\"}   "#, "more than once"),
        (r#""pt""#, r#""np""#, "canonical header"),
    ] {
        assert_error_contains(Model::decode(replace_text(&model, old, new)), expected);
    }
    for (offset_from_end, expected) in [(8, r#""copy" differs"#), (12, "at least 0")] {
        let mut bytes = model.as_bytes().to_vec();
        let index = bytes.len() - offset_from_end;
        bytes[index..][..4].copy_from_slice(&(-1f32).to_le_bytes());
        assert_error_contains(Model::decode(bytes.into()), expected);
    }
}

#[test]
fn import_of_a_canonical_file_keeps_its_exclusions() {
    let model = create_reference_model();
    assert_eq!(Model::import(model.as_bytes(), &[]).unwrap(), model);
    assert_eq!(
        Model::import(model.as_bytes(), &["fc.*".into()])
            .unwrap()
            .get_dimension(),
        1
    );
}

#[test]
fn decode_refuses_other_encodings() {
    let model = create_reference_model();
    for (old, new, expected) in [
        (
            r#"version":"1""#,
            r#"version":"4""#,
            r#"proofgate.version is "4""#,
        ),
        (
            r#""dtype":"F32","shape":[0]"#,
            r#""shape":[0],"dtype":"F32""#,
            "canonical header",
        ),
        (
            r#""F32","shape":[2,2]"#,
            r#""I32","shape":[2,2]"#,
            "canonical header",
        ),
        (
            r#"\"frozen\""#,
            r#"\"absent\""#,
            r#""absent" is not in the model"#,
        ),
        (r#""[\"bn"#, r#""{\"bn"#, "JSON array"),
    ] {
        assert_error_contains(Model::decode(replace_text(&model, old, new)), expected);
    }
    for length in 0..model.as_bytes().len() {
        assert_error_contains(
            Model::decode(model.as_bytes().slice(..length)),
            "invalid safetensors",
        );
    }
    let mut bytes = Model::from_flat(&[1.0, 2.0]).unwrap().as_bytes().to_vec();
    *bytes.last_chunk_mut().unwrap() = f32::NAN.to_le_bytes();
    assert_error_contains(
        Model::decode(bytes.into()),
        r#""weights" has the value NaN at flat index 1"#,
    );
}

#[test]
fn optimizer_state_decode_refuses_invalid_encodings() {
    assert_eq!(OptimizerState::default().as_bytes(), &b"PGOPTS\x01\x00"[..]);
    let invalid_encodings: [(&[u8], &str); 8] = [
        (b"", "magic"),
        (b"PGOPTS\x04\x00", "version 1"),
        (b"PGOPTS\x01\x03", "vector count is 3"),
        (b"PGOPTS\x01\x00\0\0\0\0", "4 data bytes"),
        (b"PGOPTS\x01\x01", "0 data bytes"),
        (b"PGOPTS\x01\x02\0\0\0\0", "4 data bytes"),
        (b"PGOPTS\x01\x01\0\0\x80\x7f", "not finite"),
        (b"PGOPTS\x01\x02\0\0\0\0\0\0\x80\xbf", "negative"),
    ];
    for (encoding, expected) in invalid_encodings {
        assert_error_contains(
            OptimizerState::decode(Bytes::from_static(encoding)),
            expected,
        );
    }
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(4096))]

    #[test]
    fn every_decodable_file_is_canonical(index: prop::sample::Index, byte: u8, is_version_1: bool) {
        let model = if is_version_1 { create_reference_model() } else { create_annotated_model() };
        let mut bytes = model.as_bytes().to_vec();
        *index.get_mut(&mut bytes) = byte;
        if let Ok(model) = Model::decode(bytes.clone().into()) {
            prop_assert_eq!(Model::import(&bytes, &[]).unwrap(), model);
        }
    }
}
