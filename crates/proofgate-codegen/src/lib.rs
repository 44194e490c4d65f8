//! Generates Rust code from the `.proto` files of a crate, in its build script.
//!
//! `schema.rs` gets prost's types, their layouts and the RPC methods. For each `NAME.proto`,
//! `NAME.conversions.rs` converts its messages to and from the Rust types of the same names. Those
//! conversions name every field and variant, so a type and its message cannot differ and still
//! compile. `rust.proto` in `proofgate-core` lists the mappings.

mod conversions;
mod names;

use std::{env, fs, path::PathBuf};

use anyhow::{Context, anyhow};
use prost_reflect::{FileDescriptor, MessageDescriptor, MethodDescriptor, Value};

use self::names::{PACKAGE, RUNTIME, get_option};
use crate::names::{format_element_type, format_message_path};

/// Compiles `proto/*.proto`. They may import the files of any direct dependency that has a `links`
/// key; the crate's `schema` module must then import that dependency's `schema::*`.
pub fn compile_protos() -> anyhow::Result<()> {
    let directory = PathBuf::from(env::var("CARGO_MANIFEST_DIR")?).join("proto");
    let output_directory = PathBuf::from(env::var("OUT_DIR")?);
    println!("cargo::rerun-if-changed=proto");
    if env::var_os("CARGO_MANIFEST_LINKS").is_some() {
        println!("cargo::metadata=proto_directory={}", directory.display());
    }
    let imported_directories = env::vars_os().filter_map(|(name, value)| {
        let name = name.to_str()?;
        (name.starts_with("DEP_") && name.ends_with("_PROTO_DIRECTORY")).then(|| value.into())
    });
    let mut paths = fs::read_dir(&directory)?
        .map(|entry| Ok(entry?.path()))
        .collect::<anyhow::Result<Vec<_>>>()?;
    paths.retain(|path| path.extension().is_some_and(|suffix| suffix == "proto"));
    paths.sort();

    let mut compiler = protox::Compiler::new(imported_directories.chain([directory.clone()]))?;
    compiler
        .include_imports(true)
        .open_files(paths)
        .map_err(|error| anyhow!("{error:?}"))?;
    let pool = compiler.descriptor_pool();
    let (own_files, imported_files): (Vec<_>, Vec<_>) = pool
        .files()
        .filter(|file| file.package_name() == PACKAGE)
        .partition(|file| directory.join(file.name()).exists());

    let mut config = prost_build::Config::new();
    config.bytes(["."]);
    for file in imported_files {
        let messages = file.messages().map(|message| message.name().to_owned());
        for name in messages.chain(file.enums().map(|value| value.name().to_owned())) {
            config.extern_path(
                format!(".{PACKAGE}.{name}"),
                format!("crate::schema::{name}"),
            );
        }
    }
    config.compile_fds(compiler.file_descriptor_set())?;

    let mut schema = fs::read_to_string(output_directory.join(format!("{PACKAGE}.rs")))?;
    for file in own_files {
        schema.extend(list_messages(&file).iter().map(generate_layout));
        for service in file.services() {
            schema.extend(service.methods().map(|method| generate_method(&method)));
        }
        let code = conversions::generate_conversions(&file).context(file.name().to_owned())?;
        let path = output_directory.join(file.name());
        fs::write(path.with_extension("conversions.rs"), code)?;
    }
    Ok(fs::write(output_directory.join("schema.rs"), schema)?)
}

/// Lists the messages of `file` and those that they declare.
fn list_messages(file: &FileDescriptor) -> Vec<MessageDescriptor> {
    let mut messages = Vec::new();
    for message in file.messages() {
        messages.extend(message.child_messages());
        messages.push(message);
    }
    messages
}

fn generate_layout(message: &MessageDescriptor) -> String {
    let fields = message.fields().map(|field| {
        let element_type = format_element_type(&field);
        let nested = match field.kind().as_message() {
            Some(_) => format!("Some(<{element_type} as {RUNTIME}::Message>::LAYOUT)"),
            None => "None".into(),
        };
        let element_bytes = match field.is_list() {
            true => format!("size_of::<{element_type}>()"),
            false => "0".into(),
        };
        let number = field.number();
        format!(
            "{RUNTIME}::FieldLayout {{ number: {number}, nested: {nested}, element_bytes: {element_bytes} }},\n"
        )
    });
    format!(
        "impl {RUNTIME}::Message for {path} {{
            const LAYOUT: &'static {RUNTIME}::Layout = &{RUNTIME}::Layout {{
                name: {name:?}, is_strict: {is_strict}, fields: &[{fields}],
            }};
        }}\n",
        path = format_message_path(message),
        name = names::format_message_name(message),
        is_strict = get_option(message, "strict") == Value::Bool(true),
        fields = String::from_iter(fields),
    )
}

fn generate_method(method: &MethodDescriptor) -> String {
    format!(
        "impl {RUNTIME}::Method for {request} {{
            const PATH: &'static str = \"/{service}/{name}\";
            type Response = {response};
        }}\n",
        request = format_message_path(&method.input()),
        response = format_message_path(&method.output()),
        service = method.parent_service().full_name(),
        name = method.name(),
    )
}
