//! Scalars, residues and polynomials. Nothing here knows a round.

pub mod column_sums;
pub mod combine;
pub mod field;
pub mod modulus;
pub mod multilinear;
pub mod parallel;
pub mod unreduced;
