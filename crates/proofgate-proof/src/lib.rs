//! Masked, committed model updates with zero-knowledge proofs of their bounds.
//!
//! `docs/protocol.md` specifies the protocol. The calls, in the order of a round:
//!
//! | Party | Call | Result |
//! |---|---|---|
//! | Bank | [`prove`] | commitment, proof and masked update |
//! | Storage of the masked update | [`project`] or [`Projector`], [`sum_terms`] or [`MaskedSum`] | a [`Projection`]; the masked sum |
//! | Verifier | [`verify_batch`] | one [`MaskClaim`] per subset |
//! | Holder of a subset key | [`MaskClaim::check`], [`MaskSum`] | match or mismatch; the mask sum |
//! | Coordinator | [`unmask`] | the [`Aggregate`] |
//! | Anyone | [`audit`], [`verify_bounds`] | the aggregate opens the commitments; the bounds hold |
//!
//! An update consists of segments with separate bounds. Every value in the table covers all of
//! them, so they are accepted or refused together.
//!
//! An update is valid only if its proof **and all its mask claims** hold.
//!
//! Each module imports only from those before it: `error`, `arithmetic`, `primitives`, `layout`,
//! `protocol`, and then `prover`, `verifier` and `aggregation`, which are independent.

mod aggregation;
mod arithmetic;
#[cfg(any(test, feature = "bench"))]
pub mod bench;
#[cfg(any(test, feature = "dishonest"))]
pub mod dishonest;
mod error;
mod layout;
mod primitives;
mod protocol;
mod prover;
#[cfg(test)]
mod tests;
mod verifier;

pub use aggregation::aggregate::{Aggregate, audit, unmask, unmask_shards};
pub use aggregation::commitment_sum::CommitmentSum;
pub use aggregation::mask_sum::MaskSum;
pub use aggregation::masked_sum::MaskedSum;
pub use aggregation::packed_sum::{PackedTerm, append_range, sum_terms};
pub use error::{AuditError, KeyError, ParameterError, ProveError, SumError, VerifyError};
pub use layout::multiplier::Multiplier;
pub use layout::parameters::{Parameters, RoundContext};
pub use layout::segment::{LayoutVersion, SegmentBounds};
pub use primitives::keys::SecretKey;
pub use protocol::claim::MaskClaim;
pub use protocol::messages::read_masked_update_digest;
pub use prover::{ProvenUpdate, prepare_prover, prove};
pub use verifier::projection::{Projection, Projector, project};
pub use verifier::{ProofInput, VerifiedProof, prepare_verifier, verify_batch, verify_bounds};
