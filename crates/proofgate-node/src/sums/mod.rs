//! Computes folds. `docs/folds.md` has the protocol.
//!
//! Two sites add each body. Inside a site the sum is split into ranges, and each range has a reducer, which adds
//! that range of every node's share. A coordinator fetches a range from one site and its hash from the other, so the
//! bytes between sites do not grow with the number of nodes.

mod budget;
mod increment;
mod messages;
mod ranges;
mod reducer;
mod shared_work;
mod sourced;

pub(crate) use budget::RangeBudget;
pub(crate) use increment::{FoldComputation, OpenCalls, find_sum};
pub use messages::{BodySource, ComputeFold, FoldJob, ReduceRange, SumRange};
pub(crate) use ranges::{MAX_RANGE_BYTES, check_blocks, retry_once};
pub(crate) use reducer::{LocalHolder, Reducer};
pub(crate) use sourced::SourcedSums;
