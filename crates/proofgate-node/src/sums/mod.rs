//! Computes the folds that the leader plans, as a reduce-scatter.
//!
//! The sum is split into ranges. Each range has a reducer, one of the fold's holders, which adds that
//! range of every holder's share. Each coordinator then fetches every range from its reducer, adds the
//! previous fold and stores the result. A node thus moves a few times the length of one sum, however
//! many holders there are, and the ranges proceed in parallel.
//!
//! In a direct fold, each holder is the reducer of its own share alone, and the coordinators add the shares.

mod increment;
mod messages;
mod ranges;
mod reducer;

pub(crate) use increment::{compute_fold, find_sum};
pub use messages::{FoldJob, ReduceRange, StoreFold, SumRange};
pub(crate) use ranges::{MAX_RANGE_BYTES, check_blocks, select_error};
pub(crate) use reducer::{LocalHolder, Reducer};
