//! Scenarios of the state machine, the signed formats and the lease queue.

mod abort_steps;
mod admission;
mod approvals;
mod batches;
mod body_wait;
mod clock;
mod closing;
mod congestion;
mod evidence;
mod excerpts;
mod finalization;
mod fold_checks;
mod folding;
mod forks;
mod formats;
mod holders;
mod hostile_banks;
mod lease_queue;
mod leases;
mod operations;
mod outages;
mod protobuf;
mod refusal_evidence;
mod replacement;
mod retention;
mod revocations;
mod round_orders;
mod rounds;
mod salvage;
mod signatures;
mod signer;
mod slow_delivery;
mod snapshots;
mod statistics;
#[path = "../support/mod.rs"]
mod support;
mod tasks;
mod trust;
mod weights;

/// Asserts that `$value` matches `$pattern`, and prints it otherwise.
macro_rules! assert_matches {
    ($value:expr, $pattern:pat $(if $guard:expr)?) => {
        match $value {
            $pattern $(if $guard)? => {}
            other => panic!("expected {}, found {other:?}", stringify!($pattern $(if $guard)?)),
        }
    };
}
use assert_matches;
