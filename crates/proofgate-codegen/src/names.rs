//! The names and types that prost gives to messages and fields.

use heck::{ToSnakeCase, ToUpperCamelCase};
use prost_reflect::{FieldDescriptor, Kind, MessageDescriptor, OneofDescriptor, Value};

/// Returns the name without the package, for error messages.
pub fn format_message_name(message: &MessageDescriptor) -> &str {
    &message.full_name()[PACKAGE.len() + 1..]
}

pub fn format_message_path(message: &MessageDescriptor) -> String {
    match message.parent_message() {
        Some(parent) => format_nested_path(&parent, message.name()),
        None => format!("crate::schema::{}", message.name()),
    }
}

pub fn format_oneof_path(oneof: &OneofDescriptor) -> String {
    format_nested_path(oneof.parent_message(), &oneof.name().to_upper_camel_case())
}

fn format_nested_path(parent: &MessageDescriptor, name: &str) -> String {
    format!("crate::schema::{}::{name}", parent.name().to_snake_case())
}

/// Returns the type of one value of `field`.
pub fn format_element_type(field: &FieldDescriptor) -> String {
    match field.kind() {
        Kind::Message(message) => return format_message_path(&message),
        Kind::Bool => "bool",
        Kind::Bytes => "prost::bytes::Bytes",
        Kind::String => "String",
        Kind::Float => "f32",
        Kind::Double => "f64",
        Kind::Uint32 | Kind::Fixed32 => "u32",
        Kind::Uint64 | Kind::Fixed64 => "u64",
        Kind::Int32 | Kind::Sint32 | Kind::Sfixed32 | Kind::Enum(_) => "i32",
        Kind::Int64 | Kind::Sint64 | Kind::Sfixed64 => "i64",
    }
    .into()
}

/// Returns the type that converts to the Rust value of `field`.
pub fn format_field_type(field: &FieldDescriptor) -> String {
    let element_type = format_element_type(field);
    if field.is_list() {
        format!("Vec<{element_type}>")
    } else if field.field_descriptor_proto().proto3_optional() {
        format!("Option<{element_type}>")
    } else {
        element_type
    }
}

/// Returns whether prost wraps `field` in an `Option` that its Rust type lacks.
pub fn is_required_message(field: &FieldDescriptor) -> bool {
    field.kind().as_message().is_some() && !field.is_list() && field.containing_oneof().is_none()
}

pub(crate) const PACKAGE: &str = "proofgate.v2";

pub(crate) const RUNTIME: &str = "proofgate_core::protobuf";

/// Returns the option `name` of `rust.proto`, or its default.
pub(crate) fn get_option(message: &MessageDescriptor, name: &str) -> Value {
    let extension = (message.parent_pool())
        .get_extension_by_name(&format!("{PACKAGE}.{name}"))
        .expect("rust.proto is imported and declares the option");
    message.options().get_extension(&extension).into_owned()
}
