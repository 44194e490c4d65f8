//! Masked, committed model updates with zero-knowledge proofs of their bounds.
//!
//! `docs/protocol.md` specifies the protocol. The calls, in the order of a round:
//!
//! | Party | Call | Result |
//! |---|---|---|
//! | Bank | [`prove`] | commitment, proof and masked update |
//! | Storage of the masked update | [`project`] or [`Projector`], [`MaskedSum`] | a [`Projection`]; the masked sum |
//! | Verifier | [`verify_batch`] | one [`MaskClaim`] per subset |
//! | Holder of a subset key | [`MaskClaim::check`], [`MaskSum`] | match or mismatch; the mask sum |
//! | Coordinator | [`unmask`] | the [`Aggregate`] |
//! | Anyone | [`audit`], [`verify_bounds`] | the aggregate opens the commitments; the bounds hold |
//!
//! An update consists of segments with separate bounds. Every value in the table covers all of
//! them, so they are accepted or refused together.
//!
//! An update is valid only if its proof **and all its mask claims** hold.

mod aggregate;
#[cfg(any(test, feature = "bench"))]
pub mod bench;
mod blocks;
mod claim;
mod combine;
mod digits;
#[cfg(any(test, feature = "dishonest"))]
pub mod dishonest;
mod encapsulation;
mod encoding;
mod error;
mod field;
mod generators;
mod keys;
mod link;
mod lookup;
mod messages;
mod modulus;
mod multilinear;
mod opening;
mod parallel;
mod parameters;
mod projection;
mod prover;
mod relation;
mod seed;
mod segment;
mod stream;
mod sums;
#[cfg(test)]
mod tests;
mod transcript;
mod unreduced;
mod verifier;

pub use aggregate::{Aggregate, audit, unmask, unmask_shards};
pub use claim::MaskClaim;
pub use error::{AuditError, KeyError, ParameterError, ProveError, SumError, VerifyError};
pub use keys::SecretKey;
pub use messages::read_masked_update_digest;
pub use parameters::{Parameters, RoundContext};
pub use projection::{Projection, Projector, project};
pub use prover::{ProvenUpdate, prepare_prover, prove};
pub use segment::SegmentBounds;
pub use sums::{CommitmentSum, MaskSum, MaskedSum};
pub use verifier::{ProofInput, VerifiedProof, prepare_verifier, verify_batch, verify_bounds};
