//! Local clusters, simulated banks and fault injection. `docs/simulation.md` is the manual.
//!
//! | Module | Purpose |
//! |---|---|
//! | [`cluster`] | Lays out and runs node processes, and makes them fail |
//! | [`workload`] | What to simulate, and the schedule that follows from it |
//! | [`load`] | The banks and the operator of a workload, against any running cluster |
//! | [`network`] | Limits, delays and interrupts traffic |
//! | [`floor`] | Moves the bytes of a workload with no service |
//! | [`simulation`] | A cluster and its load together, judged by `proofgate-checker` |
//! | [`demo`] | Banks that train a real classifier |

pub mod bank_process;
mod bootstrap;
mod child;
pub mod cluster;
pub mod demo;
pub mod floor;
pub mod load;
pub mod network;
pub mod simulation;
pub mod workload;

pub use cluster::{ClusterDirectory, ClusterSpecification, LocalCluster};

/// The number of cores that this process may use.
static CORE_COUNT: std::sync::LazyLock<usize> =
    std::sync::LazyLock::new(|| std::thread::available_parallelism().map_or(1, usize::from));
