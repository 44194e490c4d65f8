//! The data plane: it streams, stores and serves bulk data, and decides no outcome.

pub mod blob;
pub mod body;
mod disk;
mod pages;

pub use disk::{drop_cached_pages, run_blocking};
