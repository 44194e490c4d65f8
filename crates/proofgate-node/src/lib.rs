//! The nodes of proofgate: coordinator, ingest and verifier. `docs/architecture.md` describes them.

mod access;
mod bank_downloads;
mod batcher;
mod claim_client;
mod config;
mod coordinator;
mod deadline;
mod delivery;
mod evidence;
mod failpoint;
mod files;
mod held_rounds;
mod history;
mod ingest;
mod leader_connection;
mod link_probe;
mod longest_duration;
mod monitor;
mod node;
mod overload;
mod peer_limiter;
mod placement;
mod raft;
mod recent_event;
pub mod rpc;
mod scheduling_probe;
mod stage;
mod sums;
mod verifier;
mod view;
mod view_delta;

pub use config::{MonitorAudience, NodeConfig};
pub use coordinator::{
    SalvagedFiles, create_wrapping_key, format_coordinator, run_coordinator, suspend_coordinator,
};
pub use ingest::run_ingest;
pub use monitor::serve_metrics;
pub use raft::has_had_log;
pub use verifier::{run_fallback_verifier, run_verifier};

/// The messages of `proto/`.
#[allow(missing_docs, clippy::all)]
pub mod schema {
    pub use proofgate_proto::schema::*;

    include!(concat!(env!("OUT_DIR"), "/schema.rs"));
}
