//! The canonical encodings of a model and of the optimizer state.

use bytes::Bytes;
use proofgate_model::{Model, OptimizerState, read_safetensors};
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

#[test]
fn import_ignores_tensor_order_and_metadata_of_the_file() {
    let model = create_reference_model();
    let views = model.get_tensors().into_iter().map(|tensor| {
        (
            tensor.name,
            safetensors::tensor::TensorView::new(tensor.dtype, tensor.shape, tensor.data).unwrap(),
        )
    });
    let file =
        safetensors::serialize(views, Some([("format".into(), "pt".into())].into())).unwrap();
    assert_eq!(read_safetensors(&file).unwrap(), model.get_tensors());
    assert_eq!(Model::import(&file, &["frozen".into()]).unwrap(), model);
    assert_ne!(
        Model::import(&file, &[]).unwrap().get_hash(),
        model.get_hash()
    );
    assert_error_contains(Model::decode(file.into()), "no proofgate.version");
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
            r#"version":"2""#,
            r#"proofgate.version is "2""#,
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
        (r#"\"frozen\""#, r#"\"absent\""#, "canonical header"),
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
        (b"PGOPTS\x02\x00", "version 1"),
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
    fn every_decodable_file_is_canonical(index: prop::sample::Index, byte: u8) {
        let mut bytes = create_reference_model().as_bytes().to_vec();
        *index.get_mut(&mut bytes) = byte;
        if let Ok(model) = Model::decode(bytes.clone().into()) {
            prop_assert_eq!(Model::import(&bytes, &[]).unwrap(), model);
        }
    }
}
