//! One log. Replicas lag, crash, replay it and lose their data disks; signatures are lost, repeated
//! and reordered; aborts race with the seal and the certificate; and a follower may lie.

use std::time::Duration;

use proofgate_core::state::*;
use rand::{RngExt, seq::IteratorRandom};

use super::{
    finalization::{Finalization, Step},
    world::World,
};
use crate::support::cluster::Cluster;

/// Without faults, the round in progress and the next one end within this many steps per coordinator.
const LIVENESS_STEP_COUNT: usize = 600;
const STEP_DURATION: Duration = Duration::from_millis(20);

pub struct HonestLeader {
    world: World,
    cluster: Cluster,
    /// The state after each step that changed it.
    history: Vec<ClusterState>,
    /// By node, the index in `history` of its applied state.
    applied: Vec<usize>,
    /// The nodes that are up.
    live: Vec<usize>,
    finalizations: Vec<Option<Finalization>>,
    in_flight: Vec<Command>,
    now: Duration,
}

impl HonestLeader {
    pub fn run(world: World, cluster: Cluster) -> World {
        let node_count = world.nodes.len();
        let mut run = Self {
            history: vec![cluster.state.clone()],
            applied: vec![0; node_count],
            live: (0..node_count).collect(),
            finalizations: (0..node_count).map(|_| None).collect(),
            in_flight: Vec::new(),
            now: Duration::ZERO,
            world,
            cluster,
        };
        let rng = &mut run.world.rng;
        let (step_count, fault_rate) = (
            rng.random_range(30..150) * node_count,
            rng.random_range(0.0..0.15),
        );
        for _ in 0..step_count {
            if run.world.rng.random_bool(fault_rate) {
                run.inject_fault();
            }
            run.take_step();
        }
        run.check_liveness();
        run.world
    }

    fn check_liveness(&mut self) {
        // From here on the adversary is silent, or else any minority of the nodes stays down.
        let (node_count, majority) = (self.world.nodes.len(), self.world.committee.get_majority());
        self.world.adversary = None;
        let live_count = self.world.rng.random_range(majority..=node_count);
        self.live = (0..node_count).sample(&mut self.world.rng, live_count);
        let final_round = self.cluster.state.certificates.len() as u64 + 2;
        assert!(
            self.run_until_certified(final_round),
            "liveness: a majority is up"
        );
    }

    fn run_until_certified(&mut self, round: u64) -> bool {
        (0..LIVENESS_STEP_COUNT * self.live.len()).any(|_| {
            self.take_step();
            self.cluster.state.get_certificate(round).is_some()
        })
    }

    fn take_step(&mut self) {
        let rng = &mut self.world.rng;
        let index = self.live[rng.random_range(0..self.live.len())];
        if rng.random_bool(0.6) {
            self.applied[index] = self.history.len() - 1;
        } else {
            self.applied[index] = rng.random_range(self.applied[index]..self.history.len());
        }
        self.now += STEP_DURATION;
        self.run_tasks(index);
        while !self.in_flight.is_empty() && self.world.rng.random_bool(0.6) {
            let arrived = self.world.rng.random_range(0..self.in_flight.len());
            self.cluster.apply(self.in_flight.swap_remove(arrived));
        }
        if self.world.rng.random_bool(0.4) {
            self.world.advance_round(&mut self.cluster);
        }
        if !std::mem::take(&mut self.cluster.log).is_empty() {
            self.history.push(self.cluster.state.clone());
        }
    }

    /// Runs each task of node `index` with some probability.
    fn run_tasks(&mut self, index: usize) -> Option<()> {
        let (world, history, applied) = (&mut self.world, &self.history, &self.applied);
        let state = &history[applied[index]];
        let (node, oracle, rng) = (&mut world.nodes[index], &mut world.oracle, &mut world.rng);
        if rng.random_bool(0.7) && !state.list_unsigned(node.id).is_empty() {
            self.in_flight.push(node.sign_logged(state, oracle));
        }
        let step = Step {
            world,
            index,
            states: applied.iter().map(|&index| &history[index]).collect(),
            finalizations: &mut self.finalizations,
            live: &self.live,
            proposals: &mut self.in_flight,
            now: self.now,
        };
        step.run()
    }

    fn inject_fault(&mut self) {
        let rng = &mut self.world.rng;
        let index = rng.random_range(0..self.world.nodes.len());
        let is_complete = self
            .cluster
            .state
            .round
            .as_ref()
            .is_some_and(Round::is_complete);
        match rng.random_range(0..8) {
            0 | 1 => {
                let has_lost_disk = rng.random_bool(0.3);
                self.applied[index] = if has_lost_disk {
                    0
                } else {
                    rng.random_range(0..=self.applied[index])
                };
                self.world.nodes[index].crash();
                self.finalizations[index] = None;
                self.world.oracle.count_event(if has_lost_disk {
                    "data disk lost"
                } else {
                    "log replayed"
                });
                if self.live.len() > 1 {
                    self.live.retain(|&live| live != index);
                }
            }
            2 | 3 => self.live = (0..self.world.nodes.len()).collect(),
            // A change of leader loses some commands, and commits others twice.
            4 => {
                self.in_flight.retain(|_| rng.random_bool(0.5));
                self.in_flight.extend(self.in_flight.clone());
            }
            5 if is_complete => self.cluster.lose_bodies(),
            _ if self.world.adversary.is_some() && rng.random_bool(0.7) => {
                self.propose_forgery(index)
            }
            _ if is_complete || rng.random_bool(0.1) => self.cluster.request_abort(),
            _ => {}
        }
    }

    /// The lying follower proposes a forged command, which even a leader that checks nothing logs
    /// without effect, or asks node `index` for a mask sum.
    fn propose_forgery(&mut self, index: usize) {
        let mut fork = Cluster {
            state: self.cluster.state.clone(),
            log: Vec::new(),
        };
        if let Some((_, decisions)) = self.world.forge_acceptance(&mut fork) {
            let before = fork.state.clone();
            fork.apply_to_round(RoundCommand::Decide(decisions));
            assert!(
                fork.state == before,
                "evidence_on_commands: one site has decided"
            );
        }
        let (world, state) = (&mut self.world, &self.cluster.state);
        let offer = world.forge_offer(state.committees.get_latest(), state.get_next_round_number());
        let mut commands = vec![Command::OfferSubsetKey(offer)];
        if let Some(round) = &state.round {
            let certificate = world.forge_signatures(World::forge_publication(round));
            let signature = *certificate.signatures.values().next().unwrap();
            let subjects = state.list_incomplete().into_iter();
            commands.push(Command::Endorse {
                coordinator: world.nodes[index].id,
                signatures: subjects.map(|(subject, _)| (subject, signature)).collect(),
            });
            commands.push(Command::Round(
                round.get_number(),
                RoundCommand::Publish(certificate.into()),
            ));
        }
        let before = state.clone();
        for command in commands {
            self.cluster.apply(command);
        }
        assert!(
            self.cluster.state == before,
            "evidence_on_commands: a forgery changed the state"
        );
        world.request_releases(index, &self.history[self.applied[index]], None);
        world.oracle.count_event("forged proposal");
    }
}
