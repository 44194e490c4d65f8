//! The decisions on folds, as pure functions and state machines. `docs/folds.md` has the protocol.
//!
//! The leader only chooses which bodies a fold adds, and who adds them. Each coordinator derives everything else
//! from its own log, and takes a sum only if two sites have returned the same bytes.

mod adders;
mod pacer;
mod plan;
mod retention;
mod scheduler;
mod tally;
mod weights;

pub use plan::{Adder, FoldPlan, FoldWork, PlanError, SiteShares};
pub use retention::{FoldRetention, StoredFold};
pub use scheduler::{FoldAction, FoldEvent, FoldInputs, FoldScheduler};
pub use tally::{FoldError, FoldOutcome, FoldReply, FoldTally};
pub use weights::{ClassSum, FoldWeights, WeightCorrection};
