//! What the protobuf decoders do with data of a later release, and with hostile data.

use std::sync::Arc;

use bytes::Bytes;
use proofgate_core::{
    protobuf::{DecodeError, Message},
    state::*,
    *,
};
use prost::Message as _;

use crate::{
    assert_matches,
    support::{cluster::Cluster, *},
};

/// Field 1,000 with the value 1.
const NEW_FIELD: [u8; 3] = [0xc0, 0x3e, 1];

fn encode_field(number: u32, content: &[u8]) -> Vec<u8> {
    let mut encoded = Vec::new();
    prost::encoding::bytes::encode(number, &content.to_vec(), &mut encoded);
    encoded
}

fn describe_command_error(bytes: Vec<u8>) -> String {
    let result = schema::Command::decode_value::<Command>(bytes.into());
    result.unwrap_err().to_string()
}

#[test]
fn new_field_is_ignored_in_a_message_and_refused_in_the_state() {
    let state = Cluster::start().state;
    let settings = schema::RoundSettings::encode_value(&state.settings);
    let extended = [&settings[..], &NEW_FIELD].concat();
    let decoded: RoundSettings =
        schema::RoundSettings::decode_value(extended.clone().into()).unwrap();
    assert_eq!(decoded, state.settings);

    // A repeated occurrence of a field is merged into the first.
    let decode = |settings| {
        ClusterState::decode([state.encode(), encode_field(8, settings)].concat().into())
    };
    assert_eq!(decode(&[]).unwrap(), state);
    assert_matches!(
        decode(&extended),
        Err(DecodeError::UnknownField {
            message: "RoundSettings",
            number: 1_000
        })
    );
}

#[test]
fn new_command_is_refused() {
    assert_eq!(
        describe_command_error(encode_field(1_000, &[])),
        "this release does not know field 1000 of Command"
    );
    let round_command = encode_field(7, &encode_field(2, &encode_field(1_000, &[])));
    assert_eq!(
        describe_command_error(round_command),
        "this release does not know field 1000 of RoundCommand"
    );
}

#[test]
fn new_enum_value_is_refused() {
    let tick = schema::Tick {
        extension_cause: Some(100),
        ..Default::default()
    };
    let command = encode_field(7, &encode_field(2, &encode_field(1, &tick.encode_to_vec())));
    assert_eq!(
        describe_command_error(command),
        "Command.Round.command: RoundCommand.tick: Tick.extension_cause: this release does not know the variant of ExtensionCause"
    );
}

#[test]
fn new_operation_is_refused() {
    let order = create_order(&Cluster::start().state, 0, Operation::Pause);
    let variant_offset = encoding::encode(&order).len() - 1;
    let mut bytes = encoding::encode(&Arc::new(sign_as(OPERATOR, order)));
    schema::Command::decode_value::<Command>(encode_field(1, &bytes).into()).unwrap();
    bytes[variant_offset] = 127;
    let error = describe_command_error(encode_field(1, &bytes));
    assert!(
        error.starts_with("Command.operate: invalid encoding"),
        "{error}"
    );
}

#[test]
fn negative_zero_in_the_settings_keeps_its_sign() {
    let mut settings = RoundSettings::default();
    settings.training.momentum = Some(-0.0);
    settings.training.metrics.insert("loss".into(), [-0.0, 1.0]);
    let bytes = schema::RoundSettings::encode_value(&settings);
    let decoded: RoundSettings = schema::RoundSettings::decode_value(bytes.into()).unwrap();
    assert_eq!(encoding::encode(&decoded), encoding::encode(&settings));
}

#[test]
fn empty_elements_are_refused_before_they_are_allocated() {
    let empty_rounds = encode_field(13, &[]).repeat(100_000);
    assert_matches!(
        ClusterState::decode(empty_rounds.into()),
        Err(DecodeError::TooManyElements { .. })
    );
    let nested_records = encode_field(12, &encode_field(7, &encode_field(1, &[]).repeat(1 << 20)));
    assert_matches!(
        ClusterState::decode(nested_records.into()),
        Err(DecodeError::TooManyElements { .. })
    );
}

#[test]
fn deeply_nested_groups_are_refused() {
    // The start of a group in field 15.
    let result = schema::BlobRef::decode_value::<BlobRef>(vec![15 << 3 | 3; 1 << 20].into());
    assert_matches!(result, Err(DecodeError::Protobuf(_)));
}

#[test]
fn bulk_bytes_share_the_memory_of_their_message() {
    let message = Bytes::from(schema::BytesValue::encode_value(&Bytes::from(vec![
        7;
        1 << 20
    ])));
    let value: Bytes = schema::BytesValue::decode_value(message.clone()).unwrap();
    assert_eq!(value.len(), 1 << 20);
    assert_eq!(value.as_ptr_range().end, message.as_ptr_range().end);
}

#[test]
fn own_file_decodes_however_much_memory_it_needs() {
    use proofgate_core::{
        decision::Decisions,
        protobuf::{Convert, Message},
        schema,
        state::ClusterState,
    };
    let mut message =
        schema::ClusterState::from_value(&crate::support::cluster::Cluster::start().state);
    let ledger = message.round.as_mut().unwrap().ledger.as_mut().unwrap();
    ledger.decisions = vec![Convert::from_value(&Decisions::default()); 200_000];
    let state: ClusterState = message.into_value().unwrap();
    assert!(ClusterState::decode(state.encode().into()).is_err());
    let stored = schema::ClusterState::encode_versioned(1, &state);
    let decoded: ClusterState = schema::ClusterState::decode_versioned(1, stored.into()).unwrap();
    assert!(decoded == state);
}
