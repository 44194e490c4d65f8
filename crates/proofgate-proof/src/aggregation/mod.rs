//! The sums over the accepted updates, their unmasking and the audit.

pub mod aggregate;
pub mod commitment_sum;
pub mod mask_sum;
pub mod masked_sum;
pub mod packed_sum;
