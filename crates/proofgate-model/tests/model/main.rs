//! Tests of the public API.

mod encoding;
mod quantization;
mod roles;
mod server_step;
mod settings;
mod support;
mod tensors;
