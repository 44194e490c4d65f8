//! Version 1 of the replicated state, its commands and its rules.
//!
//! A stored log means what it meant to the release that wrote it, so these rules never change. A
//! coordinator applies version-1 entries to a [`ClusterState`] of this module, and [`Upgrade`]
//! converts the result to the current types. The order of fields and variants is the encoding.

#![allow(
    missing_docs,
    reason = "the current types of the same names are documented"
)]

mod admission;
mod clock;
mod command;
mod committee;
mod endorsement;
mod ledger;
mod operate;
mod operation;
mod refusal;
mod roster;
mod round;
mod settings;
mod state;
mod statements;
mod training;
mod upgrade;

pub use command::Command;
pub use committee::Committee;
pub use state::ClusterState;
pub use statements::{Announcement, Certificate, Commitment, Header};
pub use upgrade::Upgrade;

/// Why an operation was refused. Only its text is recorded.
type Rejection = Box<dyn std::error::Error>;
