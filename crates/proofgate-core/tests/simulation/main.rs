//! Seeded deterministic simulation of the round logic: the real `ClusterState`, batches and `LeaseQueue`,
//! real proofs and signatures, and models of the log, the network and the tasks of the nodes.
//!
//! The module `signers` runs the real signers, also against an adversary.
//!
//! `PROOFGATE_SIMULATION_SEED=17` runs one seed and prints its log.
//! `PROOFGATE_SIMULATION_SEED_COUNT` sets the number of seeds, and `PROOFGATE_SIMULATION_FIRST_SEED` the first.

mod answers;
mod banks;
mod coordinators;
mod faults;
mod folds;
mod invariants;
mod seeds;
mod signers;
#[path = "../support/mod.rs"]
mod support;
mod workers;
mod world;

use seeds::check_seeds;
use world::World;

const DEFAULT_SEED_COUNT: u64 = 3_000;

/// The events that the default seeds must reach.
const REQUIRED_EVENTS: &[&str] = &[
    "refused late",
    "refused replayed",
    "refused wrong_round",
    "refused expired",
    "refused model_mismatch",
    "refused no_commitment",
    "refused commitment_conflict",
    "refused update_mismatch",
    "refused invalid_proof",
    "refused mask_mismatch",
    "refused body_missing",
    "refused malformed",
    "refused too_large",
    "refused unknown_bank",
    "refused revoked_bank",
    "refused too_many_attempts",
    "refused already_accepted",
    "refused round_aborted",
    "refused unverifiable",
    "receipt",
    "receipt after the certificate",
    "published",
    "aborted by the operator",
    "aborted after the seal",
    "aborted with too few participants",
    "aborted with lost data",
    "committee changed",
    "new term while Open",
    "new term while Closed",
    "new term while Sealed",
    "deadline extended",
    "extension limit reached",
    "deadline ignored",
    "decision repeated",
    "command of an earlier round",
    "seal repeated",
    "accepted with a fold",
    "acceptance ignored",
    "fold pipelined",
    "fold overdue",
    "sums differ",
    "body read from a source",
    "holder of a fold failed",
    "base of a fold missing",
    "batch with a decision",
    "batch without a decision",
    "verdicts disagree",
    "body uploaded again",
    "snapshot restored",
    "snapshot installed",
    "tick gap",
    "key rotated",
    "operation refused",
    "operation repeated",
];

#[test]
fn invariants_hold_for_every_seed() {
    check_seeds(DEFAULT_SEED_COUNT, REQUIRED_EVENTS, |seed, is_traced| {
        World::new(seed, is_traced).run().events.into_keys()
    });
}

#[test]
fn seed_determines_the_run() {
    let run_seed = |seed| World::new(seed, false).run();
    for seed in 0..6 {
        assert_eq!(run_seed(seed), run_seed(seed));
        assert_ne!(run_seed(seed).final_state, run_seed(seed + 3).final_state);
    }
}
