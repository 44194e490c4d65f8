//! What the prover and the verifier share: messages, challenges, masks and constraints.

pub mod claim;
pub mod encoding;
pub mod link;
pub mod lookup;
pub mod messages;
pub mod opening;
pub mod relation;
pub mod seed;
pub mod transcript;
