//! Small random workloads with faults and outages of banks near the deadline.

use proofgate_checker::{Behavior, FaultAction, OutageKind, UpdateKind};
use proofgate_core::{Body, Committee};
use rand::{RngExt, SeedableRng, rngs::ChaCha8Rng, seq::IndexedRandom};

use super::{
    Arrival, Banks, BehaviorShare, BurstShape, Fault, FaultTarget, LinkShare, OutageShare, Retries,
    Round, Topology, Workload,
};

const LARGE_DIMENSION: usize = 300_000;

const BEHAVIORS: [Behavior; 19] = {
    use Behavior::*;
    [
        OverNorm,
        OverCoordinate,
        StaleModel,
        Replay,
        StolenProof,
        SwappedUpdate,
        CorruptProof,
        Equivocate,
        Late,
        CommitOnly,
        SlowUpload,
        Disconnect,
        WrongBlinder,
        WrongMask,
        Flood,
        AbandonUpload,
        TrickleUpload,
        InterruptedUpload,
        ExitAfterReceipt,
    ]
};

fn choose<T: Copy>(generator: &mut ChaCha8Rng, values: &[T]) -> T {
    *values.choose(generator).expect("values is not empty")
}

/// Returns a multiple of 0.05 in `range`.
fn draw_seconds(generator: &mut ChaCha8Rng, range: std::ops::Range<f64>) -> f64 {
    (generator.random_range(range) * 20.0).round() / 20.0
}

fn draw_topology(generator: &mut ChaCha8Rng) -> Topology {
    let coordinators = choose(generator, &[3, 4, 4, 5, 6, 7]);
    let min_sites = Committee::compute_subset_size(coordinators as usize) as u32;
    let shared_sites = generator.random_range(min_sites..=coordinators);
    let sites = choose(generator, &[0, coordinators, coordinators, shared_sites]);
    Topology {
        coordinators,
        verifiers: choose(generator, &[0, 1, 2, 3, 4, 4]),
        threads_per_verifier: 1,
        ingest_nodes: choose(generator, &[0, 0, 0, 2, 4, 6]),
        sites,
        site_round_trip_ms: choose(generator, &[0.0, 0.0, 4.0, 20.0]),
        disk_mib_s: None,
        body_memory_mib: None,
    }
}

/// Draws links on which the largest body takes well under the body window.
fn draw_links(generator: &mut ChaCha8Rng) -> Vec<LinkShare> {
    let draw_link = |generator: &mut ChaCha8Rng| LinkShare {
        fraction: choose(generator, &[0.1, 0.3, 0.5]),
        mbit_s: choose(generator, &[None, Some(5.0), Some(25.0), Some(1_000.0)]),
        round_trip_ms: choose(generator, &[0.0, 10.0, 40.0, 80.0]),
        idle_timeout_s: None,
    };
    let link_count = generator.random_range(0..=2);
    (0..link_count).map(|_| draw_link(generator)).collect()
}

impl Workload {
    /// Draws a workload of a few short rounds. A majority of coordinators keeps its disks, and works
    /// once the temporary faults have healed, so every round must end.
    pub fn generate_random(seed: u32) -> Self {
        let generator = &mut ChaCha8Rng::seed_from_u64(seed.into());
        let (rounds, bank_count) = (
            generator.random_range(2..=3),
            generator.random_range(20..=50),
        );
        let cluster = draw_topology(generator);
        let (dimension, coordinate_bound, l2_bound) = choose(
            generator,
            &[
                (4_096, 32_767, 262_144),
                (4_096, 32_767, 262_144),
                (1_000, 127, 900),
                (77, 1, 6),
                (20_000, 2_047, 50_000),
            ],
        );
        let mut behaviors = Vec::new();
        for kind in BEHAVIORS {
            if generator.random_bool(0.5) {
                let duration_s =
                    (kind == Behavior::SlowUpload).then(|| draw_seconds(generator, 0.5..2.0));
                behaviors.push(BehaviorShare {
                    kind,
                    fraction: 0.03,
                    duration_s,
                });
            }
        }
        let mut workload = Self {
            seed: seed.into(),
            rounds,
            tasks: Default::default(),
            cluster,
            round: Round {
                dimension,
                coordinate_bound,
                l2_bound,
                duration_s: draw_seconds(generator, 4.0..6.0),
                min_participants: choose(generator, &[1, 3, 3, 3, 3, bank_count * 2 / 3]),
                step_bits: (seed % 4 == 3).then_some(2 + (seed / 4 % 7) as u8),
            },
            banks: Banks {
                count: bank_count,
                processes: Some(generator.random_range(2..=8)),
                update: UpdateKind::Mixed,
                participation: choose(generator, &[1.0, 1.0, 0.8]),
                // It takes no draw, so that a seed keeps its other keys.
                size_sigma: (seed % 4 == 3).then_some(1.5),
                advised_fraction: 0.0,
            },
            arrival: Arrival {
                burst_window_s: draw_seconds(generator, 0.5..2.0),
                shape: choose(
                    generator,
                    &[BurstShape::Uniform, BurstShape::Ramp, BurstShape::Spike],
                ),
                ..Arrival::default()
            },
            retries: Retries {
                extra_requests: choose(generator, &[0, 30]),
                ..Retries::default()
            },
            links: draw_links(generator),
            behaviors,
            outages: Vec::new(),
            faults: Vec::new(),
        };
        for _ in 0..generator.random_range(1..=4) {
            workload.add_random_fault(generator);
        }
        if generator.random_bool(0.8) {
            workload.add_random_bank_conditions(generator);
        }
        for index in 0..choose(generator, &[0, 1, 1, 1, 2]) {
            workload.add_partial_fault(generator, index == 0);
        }
        if generator.random_bool(0.2) {
            workload.add_long_outage(generator);
        }
        if generator.random_bool(0.15) {
            workload.enlarge_bodies();
        }
        if generator.random_bool(0.25) {
            workload.add_slow_disks(generator);
        }
        if generator.random_bool(0.2) {
            workload.add_overload(generator);
        }
        workload
    }

    fn count_disk_losses(&self) -> u32 {
        let is_loss =
            |fault: &&Fault| matches!(fault.action, FaultAction::Wipe | FaultAction::Rollback);
        self.faults.iter().filter(is_loss).count() as u32
    }

    /// Adds a fault under which one node runs, but cannot do all of its work.
    fn add_partial_fault(&mut self, generator: &mut ChaCha8Rng, can_be_permanent: bool) {
        use FaultAction::{CutLink, FullDisk, HungDisk, InboundPartition};
        use FaultTarget::{Follower, Ingest, Leader, Verifier};
        let action = choose(
            generator,
            &[CutLink, CutLink, InboundPartition, HungDisk, FullDisk],
        );
        let mut targets = vec![Leader, Leader, Follower, Ingest];
        targets.extend((action == CutLink && self.cluster.verifiers > 0).then_some(Verifier));
        let target = choose(generator, &targets);
        let mut peers = vec![Follower, Ingest];
        peers.extend((target != Leader).then_some(Leader));
        // Only a fault that never heals shows that the others go on without the node.
        let is_permanent = can_be_permanent
            && self.count_disk_losses() < self.cluster.count_tolerated_failures()
            && !(1..self.cluster.coordinators).contains(&self.cluster.sites)
            && generator.random_bool(0.6);
        self.faults.push(Fault {
            round: generator.random_range(1..=self.rounds),
            at_s: draw_seconds(generator, -4.0..0.3),
            action,
            target,
            peer: (action == CutLink).then(|| choose(generator, &peers)),
            duration_s: (!is_permanent).then(|| draw_seconds(generator, 2.0..15.0)),
            ..Fault::default()
        });
    }

    /// Takes a majority down for longer than the extensions and the body window of a round, and leaves the leader up.
    fn add_long_outage(&mut self, generator: &mut ChaCha8Rng) {
        use FaultAction::{HungDisk, Kill, Partition, Pause};
        self.faults.push(Fault {
            round: generator.random_range(1..=self.rounds),
            at_s: draw_seconds(generator, -2.0..0.3),
            action: choose(generator, &[Kill, Pause, Partition, HungDisk]),
            target: FaultTarget::Follower,
            count: Some(self.cluster.count_tolerated_failures() + 1),
            duration_s: Some(draw_seconds(generator, 20.0..35.0)),
            ..Fault::default()
        });
    }

    /// Gives a body several blocks, so that uploads can resume. Fewer banks keep the proofs within a small machine.
    fn enlarge_bodies(&mut self) {
        self.round = Round {
            dimension: LARGE_DIMENSION,
            coordinate_bound: 32_767,
            l2_bound: 2_000_000,
            duration_s: self.round.duration_s + 8.0,
            min_participants: self.round.min_participants.min(3),
            ..self.round
        };
        self.banks.count = 14;
        self.behaviors
            .drain(..self.behaviors.len().saturating_sub(4));
        (self.behaviors.iter_mut()).for_each(|share| share.fraction = 0.07);
    }

    /// Delays the syncs of some nodes, or limits the rate of all disks.
    fn add_slow_disks(&mut self, generator: &mut ChaCha8Rng) {
        use FaultTarget::{AllCoordinators, Follower, FollowerSite, Ingest, Leader};
        if generator.random_bool(0.3) {
            self.cluster.disk_mib_s = Some(choose(generator, &[5.0, 25.0, 125.0]));
            return;
        }
        self.faults.push(Fault {
            round: generator.random_range(1..=self.rounds),
            at_s: draw_seconds(generator, -4.0..0.3),
            action: FaultAction::SlowSync,
            target: choose(
                generator,
                &[Leader, Follower, FollowerSite, Ingest, AllCoordinators],
            ),
            delay_s: Some(choose(generator, &[0.05, 0.2, 0.5, 1.0, 2.0])),
            duration_s: Some(draw_seconds(generator, 5.0..40.0)),
            ..Fault::default()
        });
    }

    /// Makes the burst 1.25, 3 or 10 times what the disks or the links of the nodes that take bodies can carry.
    fn add_overload(&mut self, generator: &mut ChaCha8Rng) {
        if self.round.dimension < LARGE_DIMENSION {
            self.enlarge_bodies();
        }
        self.arrival.burst_fraction = 1.0;
        let Topology {
            coordinators,
            ingest_nodes,
            ..
        } = self.cluster;
        let copy_count = Committee::compute_subset_size(coordinators as usize) as u32;
        let (target, holder_count) = match ingest_nodes > copy_count {
            true => (FaultTarget::Ingest, ingest_nodes),
            false => (FaultTarget::AllCoordinators, coordinators),
        };
        let parameters = self.to_parameters().expect("the drawn bounds are valid");
        let burst_bytes =
            Body::get_length(&parameters) as f64 * f64::from(self.banks.count * copy_count);
        let offered_rate = burst_bytes / f64::from(holder_count) / self.arrival.burst_window_s;
        let capacity = offered_rate / choose(generator, &[1.25, 3.0, 10.0]);
        let round_up = |rate: f64| (rate * 10.0).ceil() / 10.0;
        if generator.random_bool(0.5) {
            self.cluster.disk_mib_s = Some(round_up(capacity / f64::from(1 << 20)));
            return;
        }
        self.faults.push(Fault {
            round: generator.random_range(1..=self.rounds),
            at_s: -3.0,
            action: FaultAction::Throttle,
            target,
            count: (target == FaultTarget::Ingest).then_some(ingest_nodes),
            mbit_s: Some(round_up(capacity * 8.0 / 1e6)),
            duration_s: Some(30.0),
            ..Fault::default()
        });
    }

    /// Adds advised banks, outages, idle timeouts, and nodes that banks cannot reach.
    fn add_random_bank_conditions(&mut self, generator: &mut ChaCha8Rng) {
        // A bank needs time to be silent for longer than the service's timeouts.
        self.round.duration_s = draw_seconds(generator, 7.0..10.0);
        self.banks.advised_fraction = choose(generator, &[0.0, 0.3, 0.6]);
        for link in &mut self.links {
            link.idle_timeout_s = choose(generator, &[None, Some(1.0), Some(3.0)]);
        }
        for _ in 0..generator.random_range(1..=3) {
            self.outages.push(self.draw_outage(generator));
        }
        // Many faults extend the deadline, which would hide that an outage costs the round.
        self.faults.truncate(generator.random_range(0..=4));
        for _ in 0..generator.random_range(0..=2) {
            use FaultTarget::{Follower, FollowerSite, Ingest, Leader};
            let target = choose(generator, &[Ingest, Ingest, Follower, Leader, FollowerSite]);
            let ingest_count = self.cluster.ingest_nodes.max(1);
            self.faults.push(Fault {
                round: generator.random_range(1..=self.rounds),
                at_s: draw_seconds(generator, -5.0..0.0),
                action: FaultAction::BankPartition,
                target,
                count: (target == Ingest).then(|| choose(generator, &[1, ingest_count])),
                duration_s: Some(draw_seconds(generator, 1.0..12.0)),
                ..Fault::default()
            });
        }
    }

    /// Draws an outage that ends shortly before the deadline, or one that the advice must leave time for.
    fn draw_outage(&self, generator: &mut ChaCha8Rng) -> OutageShare {
        use OutageKind::{PacketLoss, Pause, Restart};
        let (first_send_s, _) = self.get_send_window();
        let earliest_start_s = first_send_s - self.round.duration_s + 0.1;
        let (duration_s, end_s) = if generator.random_bool(0.5) {
            let end_s = choose(generator, &[-0.05, -0.2, -0.5, -1.5]);
            (
                draw_seconds(generator, 0.5..end_s - earliest_start_s),
                end_s,
            )
        } else {
            let duration_s = draw_seconds(generator, 0.5..self.round.duration_s / 4.0 - 0.05);
            let earliest_end_s = earliest_start_s + duration_s;
            (
                duration_s,
                draw_seconds(generator, earliest_end_s..duration_s - 0.05),
            )
        };
        OutageShare {
            kind: choose(generator, &[PacketLoss, Pause, Restart]),
            fraction: 0.25,
            duration_s,
            end_s,
        }
    }

    fn add_random_fault(&mut self, generator: &mut ChaCha8Rng) {
        use FaultAction::{Kill, Partition, Pause, Rollback, Stutter, Throttle, Wipe};
        use FaultTarget::{
            AllCoordinators, AllVerifiers, Follower, FollowerSite, Ingest, Leader, LeaderSite,
            Majority, Verifier,
        };
        let mut targets = vec![
            Leader,
            Leader,
            Leader,
            Follower,
            Follower,
            Majority,
            AllCoordinators,
            Ingest,
            LeaderSite,
            FollowerSite,
        ];
        if self.cluster.verifiers > 0 {
            targets.extend([Verifier, AllVerifiers]);
        }
        let target = choose(generator, &targets);
        let has_one_coordinator = match target {
            Leader | Follower | Ingest => true,
            LeaderSite | FollowerSite => {
                !(1..self.cluster.coordinators).contains(&self.cluster.sites)
            }
            _ => false,
        };
        let mut actions = vec![Kill, Kill, Pause, Partition, Stutter, Throttle];
        if has_one_coordinator && self.count_disk_losses() < self.cluster.count_tolerated_failures()
        {
            actions.extend([Wipe, Rollback]);
        }
        let action = choose(generator, &actions);
        // A degradation shows only if it lasts for a few periods.
        let max_duration_s = if action.is_degradation() { 10.0 } else { 4.0 };
        self.faults.push(Fault {
            round: generator.random_range(1..=self.rounds),
            at_s: draw_seconds(generator, -2.0..0.3),
            action,
            target,
            count: None,
            duration_s: Some(draw_seconds(generator, 0.2..max_duration_s)),
            pause_s: (action == Stutter).then(|| draw_seconds(generator, 0.1..0.8)),
            period_s: (action == Stutter).then(|| draw_seconds(generator, 1.0..2.0)),
            mbit_s: (action == Throttle).then(|| choose(generator, &[5.0, 20.0, 100.0])),
            ..Fault::default()
        });
    }
}
