//! Generates the implementations of `Convert`. In the output, the variable `field_N` holds the Rust
//! value of field number `N`, and `TN` is its type.

use anyhow::{Context, bail, ensure};
use heck::ToUpperCamelCase;
use prost_reflect::{
    EnumDescriptor, FieldDescriptor, FileDescriptor, MessageDescriptor, OneofDescriptor, Value,
};

use crate::names::{
    PACKAGE, RUNTIME, format_field_type, format_message_name, format_message_path,
    format_oneof_path, get_option, is_required_message,
};

/// One alternative of a conversion: all of a struct, or one variant of an enum.
struct Arm {
    /// The Rust value, as a pattern that binds its fields.
    value_pattern: String,
    /// The message, built from those bindings.
    message: String,
    /// The message, as a pattern that binds `message`.
    message_pattern: String,
    /// The Rust value, built from `message`.
    value: String,
}

pub fn generate_conversions(file: &FileDescriptor) -> anyhow::Result<String> {
    let mut code = String::from_iter(file.enums().map(|value| convert_enum(&value)));
    for message in file.messages() {
        code += &convert_message(&message).context(message.name().to_owned())?;
    }
    Ok(format!(
        "#[allow(unused, private_bounds, clippy::all)]
        const _: () = {{
            use std::{{borrow::Borrow, result::Result}};
            use {RUNTIME}::{{Convert, DecodeError, convert_field}};
            {code}
        }};\n"
    ))
}

fn get_mapping(message: &MessageDescriptor) -> String {
    let mappings = (message.parent_pool()).get_enum_by_name(&format!("{PACKAGE}.Mapping"));
    let find_value = || mappings?.get_value(get_option(message, "mapping").as_enum_number()?);
    let value = find_value().expect("the option has the type Mapping");
    value.name().to_owned()
}

fn convert_message(message: &MessageDescriptor) -> anyhow::Result<String> {
    let (name, path) = (message.name(), format_message_path(message));
    let oneof = message.oneofs().find(|oneof| !oneof.is_synthetic());
    let join_fields = |format: fn(&FieldDescriptor) -> String| {
        Vec::from_iter(message.fields().map(|field| format(&field))).join(", ")
    };
    let types = join_fields(|field| format!("T{}", field.number()));
    let bounds =
        join_fields(|field| format!("{}: Convert<T{}>", format_field_type(field), field.number()));
    let format_generic_impl = |value_type: String, arms: &[Arm]| {
        let header = format!("impl<{types}> Convert<{value_type}> for {path} where {bounds}");
        format_impl(name, &header, &value_type, &value_type, arms)
    };
    // These bounds admit the type itself, and a `Box` or an `Arc` of it.
    let format_named_impl = |arms: &[Arm]| {
        let header = format!("impl<T: Borrow<{name}> + From<{name}>> Convert<T> for {path}");
        format_impl(name, &header, "T", name, arms)
    };
    Ok(match (get_mapping(message).as_str(), oneof) {
        ("MANUAL", _) => String::new(),
        ("NAMED" | "POSITIONAL", None) => format_named_impl(&[convert_fields(message, name)]),
        ("NAMED", Some(oneof)) => format_named_impl(&convert_variants(&oneof, name)?),
        ("RESULT", Some(oneof)) => format_generic_impl(
            format!("Result<{types}>"),
            &convert_variants(&oneof, "Result")?,
        ),
        ("TUPLE", None) => {
            let arm = Arm {
                value_pattern: format!("({})", join_fields(format_binding)),
                message: build_message(message),
                message_pattern: "message".into(),
                value: format!("({})", join_fields(read_field)),
            };
            format_generic_impl(format!("({types})"), &[arm])
        }
        (mapping, _) => bail!("the mapping {mapping} does not fit the message"),
    })
}

/// `value_type` holds a `matched_type`, which the `arms` take apart and build.
fn format_impl(
    name: &str,
    header: &str,
    value_type: &str,
    matched_type: &str,
    arms: &[Arm],
) -> String {
    let join_arms = |format: fn(&Arm) -> String| String::from_iter(arms.iter().map(format));
    format!(
        "{header} {{
            fn from_value(value: &{value_type}) -> Self {{
                match Borrow::<{matched_type}>::borrow(value) {{ {to_message} }}
            }}
            fn into_value(self) -> Result<{value_type}, DecodeError> {{
                let value: {matched_type} = match self {{
                    {to_value}
                    _ => return Err(DecodeError::UnknownVariant({name:?})),
                }};
                Ok(value.into())
            }}
        }}\n",
        to_message = join_arms(|arm| format!("{} => {},\n", arm.value_pattern, arm.message)),
        to_value = join_arms(|arm| format!("{} => {},\n", arm.message_pattern, arm.value)),
    )
}

/// Maps the fields of `message` to those of the struct or the variant `constructor`.
fn convert_fields(message: &MessageDescriptor, constructor: &str) -> Arm {
    let is_positional = get_mapping(message) == "POSITIONAL";
    let (mut bindings, mut values) = (String::new(), String::new());
    for (index, field) in message.fields().enumerate() {
        let name = match is_positional {
            true => index.to_string(),
            false => field.name().into(),
        };
        bindings += &format!("{name}: {}, ", format_binding(&field));
        values += &format!("{name}: {}, ", read_field(&field));
    }
    let local_fields = get_option(message, "local_field");
    for name in local_fields
        .as_list()
        .into_iter()
        .flatten()
        .filter_map(Value::as_str)
    {
        bindings += &format!("{name}: _, ");
        values += &format!("{name}: Default::default(), ");
    }
    let completion = match get_option(message, "complete_with").as_str() {
        None | Some("") => String::new(),
        Some(method) => format!(".{method}()"),
    };
    Arm {
        value_pattern: format!("{constructor} {{ {bindings} }}"),
        message: build_message(message),
        message_pattern: "message".into(),
        value: format!("{constructor} {{ {values} }}{completion}"),
    }
}

fn convert_variants(oneof: &OneofDescriptor, enum_name: &str) -> anyhow::Result<Vec<Arm>> {
    let parent = oneof.parent_message();
    ensure!(
        oneof.fields().len() == parent.fields().len(),
        "a message with a oneof can have no other field"
    );
    let convert_variant = |field: FieldDescriptor| {
        let variant = field.name().to_upper_camel_case();
        let constructor = format!("{enum_name}::{variant}");
        let lists_fields = |message: &&MessageDescriptor| {
            message.parent_message().is_some()
                || (message.name() == "Empty" && enum_name != "Result")
        };
        let arm = match field.kind().as_message().filter(lists_fields) {
            Some(message) => convert_fields(message, &constructor),
            None => Arm {
                value_pattern: format!("{constructor}(field)"),
                message: "Convert::from_value(field)".into(),
                message_pattern: "message".into(),
                value: format!("{constructor}({})", format_read(&field, "Some(message)")),
            },
        };
        let (name, path) = (oneof.name(), format_oneof_path(oneof));
        let wrap = |inner| format!("Self {{ {name}: Some({path}::{variant}({inner})) }}");
        Arm {
            message: wrap(arm.message),
            message_pattern: wrap(arm.message_pattern),
            ..arm
        }
    };
    Ok(oneof.fields().map(convert_variant).collect())
}

/// The value 0 stands for an absent field, and has no Rust variant.
fn convert_enum(descriptor: &EnumDescriptor) -> String {
    let name = descriptor.name();
    if name == "Mapping" {
        return String::new();
    }
    let arms = descriptor.values().skip(1).map(|value| {
        let variant = value.name().to_upper_camel_case();
        let variant = format!("{name}::{}", variant.strip_prefix(name).unwrap_or(&variant));
        Arm {
            value_pattern: variant.clone(),
            message: value.number().to_string(),
            message_pattern: value.number().to_string(),
            value: variant,
        }
    });
    let header = format!("impl Convert<{name}> for i32");
    format_impl(name, &header, name, name, &Vec::from_iter(arms))
}

fn format_binding(field: &FieldDescriptor) -> String {
    format!("field_{}", field.number())
}

fn build_message(message: &MessageDescriptor) -> String {
    let fields = message.fields().map(|field| {
        let value = format!("Convert::from_value({})", format_binding(&field));
        match is_required_message(&field) {
            true => format!("{}: Some({value}), ", field.name()),
            false => format!("{}: {value}, ", field.name()),
        }
    });
    let fields = String::from_iter(fields);
    format!("{} {{ {fields} }}", format_message_path(message))
}

fn read_field(field: &FieldDescriptor) -> String {
    match is_required_message(field) {
        true => format_read(field, &format!("message.{}", field.name())),
        false => format_read(field, &format!("Some(message.{})", field.name())),
    }
}

fn format_read(field: &FieldDescriptor, option: &str) -> String {
    let message_name = format_message_name(field.parent_message());
    format!(
        "convert_field(\"{message_name}.{}\", {option})?",
        field.name()
    )
}
