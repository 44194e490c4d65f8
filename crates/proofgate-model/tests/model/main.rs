//! Tests of the public API.

mod block_step;
mod coarse_steps;
mod compact_step;
mod encoding;
mod levels;
mod privacy;
mod quantization;
mod report;
mod roles;
mod server_step;
mod settings;
mod statistics;
mod support;
mod tensors;
