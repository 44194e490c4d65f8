//! Identifiers, signed messages and the round state machine. No I/O and no clock.

pub mod encoding;
mod ids;

pub use ids::{BankId, CoordinatorId, Digest, ParseIdError, Principal, PublicKey, Role};
