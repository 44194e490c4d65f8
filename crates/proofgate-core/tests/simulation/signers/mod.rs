//! The real signers against one adversary, as leader and as follower, and without one.

mod byzantine_leader;
mod epochs;
mod eviction;
mod finalization;
mod honest_leader;
mod node;
mod oracle;
mod world;

use std::collections::BTreeSet;

use proofgate_core::signer::Rule;
use strum::VariantArray;

use self::{byzantine_leader::ByzantineLeader, honest_leader::HonestLeader, world::World};
use crate::seeds::{check_seeds, find_failing_seed};

const DEFAULT_SEED_COUNT: u64 = 2_000;

/// The events that the default seeds must reach.
const REQUIRED_EVENTS: &[&str] = &[
    "NoAdversary with 3 coordinators",
    "NoAdversary with 4 coordinators",
    "NoAdversary with 5 coordinators",
    "NoAdversary with 6 coordinators",
    "ByzantineFollower with 4 coordinators",
    "ByzantineFollower with 6 coordinators",
    "ByzantineLeader with 4 coordinators",
    "ByzantineLeader with 6 coordinators",
    "published",
    "aborted by the operator",
    "aborted by the service",
    "audit failed",
    "release",
    "consent",
    "objection",
    "dismiss",
    "uphold",
    "committee changed",
    "data disk lost",
    "log replayed",
    "forged proposal",
    "eviction between rounds",
    "eviction completes a model",
    "eviction completes a successor",
    "eviction aborts",
    "eviction without a member",
    "eviction awaits a member",
];

/// The names with which the messages of violated invariants start.
const INVARIANTS: &[&str] = &[
    "one_announcement",
    "one_seal",
    "one_model",
    "one_successor",
    "one_committee",
    "strict_order",
    "secret_keys",
    "only_proven",
    "exactly_once",
    "min_participants",
    "receipts_survive",
    "sealed_release",
    "sealed_rounds_end",
    "exact_model",
    "eviction_ends_round",
    "liveness",
];

#[derive(Clone, Copy, Debug, PartialEq)]
enum Scenario {
    NoAdversary,
    ByzantineFollower,
    ByzantineLeader,
}

/// A defect in every honest signer.
#[derive(Clone, Copy, Debug, PartialEq)]
enum Mutation {
    IgnoreRule(Rule),
    /// The signer's outputs leave before its record is durable.
    SkipSync,
}

impl Mutation {
    /// Returns a seed that has detected this defect. If it no longer does, the test searches for another.
    fn get_known_seed(self) -> u64 {
        use Rule::*;
        match self {
            Self::SkipSync
            | Self::IgnoreRule(NoBatchAfterSeal | SuccessorBetweenRounds | MajorityOfReports) => 3,
            Self::IgnoreRule(SubsetKeyOffers | OwnAudit) => 4,
            Self::IgnoreRule(ExtendsHead | Frozen) => 11,
            Self::IgnoreRule(NoEarlierRound | SignedSeal) => 6,
            Self::IgnoreRule(NoEarlierCommittee) => 7,
            Self::IgnoreRule(KeepsConsent) => 1,
            Self::IgnoreRule(AbortKeepsModel) => 13,
            Self::IgnoreRule(OneAcceptancePerBank) => 14,
            Self::IgnoreRule(BatchContent) => 19,
            Self::IgnoreRule(OneCertificate) => 20,
            Self::IgnoreRule(OneSuccessor) => 21,
            Self::IgnoreRule(AcceptanceEvidence) => 22,
            Self::IgnoreRule(AcceptedCommitment) => 31,
            Self::IgnoreRule(ContinuesModel) => 36,
            Self::IgnoreRule(ParticipantFloor) => 52,
            Self::IgnoreRule(OneAnnouncement) => 62,
            Self::IgnoreRule(SignedPredecessor) => 68,
            Self::IgnoreRule(NoSealAfterAbort) => 69,
            Self::IgnoreRule(MinParticipants) => 70,
            Self::IgnoreRule(SumsMatchSeal) => 101,
            Self::IgnoreRule(OperatorAbortsAfterSeal) => 165,
            Self::IgnoreRule(ConclusiveReports) => 219,
            Self::IgnoreRule(SuccessorVotes) => 2_694,
        }
    }
}

fn run_seed(seed: u64, mutation: Option<Mutation>) -> BTreeSet<String> {
    let scenario = match seed % 8 {
        0 | 1 => Scenario::NoAdversary,
        2 => Scenario::ByzantineFollower,
        _ => Scenario::ByzantineLeader,
    };
    let (world, cluster) = World::new(seed, scenario, mutation);
    let world = match scenario {
        Scenario::ByzantineLeader => ByzantineLeader::run(world, cluster, false),
        _ => HonestLeader::run(world, cluster),
    };
    world.oracle.events
}

#[test]
fn invariants_hold_for_every_seed() {
    check_seeds(DEFAULT_SEED_COUNT, REQUIRED_EVENTS, |seed, _| {
        run_seed(seed, None)
    });
}

#[test]
fn invariants_hold_under_a_lying_leader_with_order_records() {
    check_seeds(
        DEFAULT_SEED_COUNT / 4,
        &["published", "committee changed"],
        |seed, _| {
            let (world, cluster) = World::new(seed, Scenario::ByzantineLeader, None);
            ByzantineLeader::run(world, cluster, true).oracle.events
        },
    );
}

#[test]
fn seed_determines_the_run() {
    for seed in 0..8 {
        assert_eq!(run_seed(seed, None), run_seed(seed, None));
    }
}

#[test]
fn removing_any_rule_violates_an_invariant() {
    let rules = Rule::VARIANTS.iter().copied().map(Mutation::IgnoreRule);
    let mut survivors = Vec::new();
    for mutation in rules.chain([Mutation::SkipSync]) {
        let known_seed = mutation.get_known_seed();
        // The failure must be the mutation's.
        run_seed(known_seed, None);
        let run_mutated = |seed| drop(run_seed(seed, Some(mutation)));
        let failure = find_failing_seed(1, |_| run_mutated(known_seed))
            .map(|(_, message)| (known_seed, message))
            .or_else(|| find_failing_seed(DEFAULT_SEED_COUNT, run_mutated));
        // A panic of the simulation itself is no detection.
        let find_invariant =
            |message: &str| INVARIANTS.iter().find(|name| message.contains(**name));
        match failure.map(|(seed, message)| (seed, find_invariant(&message))) {
            Some((seed, Some(invariant))) => {
                println!("{mutation:?}: seed {seed} violates {invariant}")
            }
            _ => survivors.push(mutation),
        }
    }
    assert!(survivors.is_empty(), "no seed detects {survivors:?}");
}
