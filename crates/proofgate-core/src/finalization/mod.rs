//! Turns a complete accepted set into a certificate, with no log entry in between, as a pure state machine.
//!
//! Every coordinator runs one [`Finalizer`] per round. It signs the seal, collects a majority's
//! signatures and the mask sums that it lacks, audits, stores the result and signs it. The machine
//! decides only which [`Task`]s run; the [signer](crate::signer) decides what is signed and released.
//! Its state is soft: after a crash, a new one repeats the tasks.

mod finalizer;
mod releases;
mod signatures;
mod task;

pub use finalizer::{Finalizer, FinalizerInputs, SummedSet};
pub use task::{FinalizerAction, FinalizerAlarm, Release, Task, TaskEvent};
