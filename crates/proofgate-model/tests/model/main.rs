//! Tests of the public API.

mod anchors;
mod block_step;
mod coarse_steps;
mod compact_step;
mod declarations;
mod encoding;
mod hidden_layers;
mod large_rosters;
mod levels;
mod quantization;
mod report;
mod roles;
mod server_step;
mod settings;
mod statistics;
mod support;
mod tensors;
