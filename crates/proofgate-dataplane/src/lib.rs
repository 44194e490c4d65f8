//! The data plane: it streams, stores and serves bulk data, and decides no outcome.

mod disk;

pub use disk::drop_cached_pages;
