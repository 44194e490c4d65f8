//! Small random workloads with faults near the deadline.

use proofgate_checker::{Behavior, FaultAction, UpdateKind};
use rand::{RngExt, SeedableRng, rngs::ChaCha8Rng, seq::IndexedRandom};

use super::{
    Arrival, Banks, BehaviorShare, BurstShape, Fault, FaultTarget, Retries, Round, Topology,
    Workload,
};

const BEHAVIORS: [Behavior; 15] = {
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
    ]
};

fn choose<T: Copy>(generator: &mut ChaCha8Rng, values: &[T]) -> T {
    *values.choose(generator).expect("values is not empty")
}

/// Returns a multiple of 0.05 in `range`.
fn draw_seconds(generator: &mut ChaCha8Rng, range: std::ops::Range<f64>) -> f64 {
    (generator.random_range(range) * 20.0).round() / 20.0
}

impl Workload {
    /// Draws a workload of a few short rounds. Every fault heals, and a majority of coordinator
    /// disks stays intact, so every round must end.
    pub fn generate_random(seed: u32) -> Self {
        let generator = &mut ChaCha8Rng::seed_from_u64(seed.into());
        let (rounds, bank_count) = (
            generator.random_range(2..=3),
            generator.random_range(20..=50),
        );
        let cluster = Topology {
            coordinators: choose(generator, &[3, 4, 4, 5, 6, 7]),
            verifiers: choose(generator, &[0, 1, 2, 3, 4, 4]),
            threads_per_verifier: 1,
            sites: 0,
            ingest_nodes: choose(generator, &[0, 0, 0, 2, 4, 6]),
            ..Topology::default()
        };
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
            links: Vec::new(),
            behaviors,
            faults: Vec::new(),
        };
        for _ in 0..generator.random_range(1..=4) {
            workload.add_random_fault(generator);
        }
        workload
    }

    fn add_random_fault(&mut self, generator: &mut ChaCha8Rng) {
        use FaultAction::{Kill, Partition, Pause, Rollback, Wipe};
        use FaultTarget::{
            AllCoordinators, AllVerifiers, Follower, Ingest, Leader, Majority, Verifier,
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
        ];
        if self.cluster.verifiers > 0 {
            targets.extend([Verifier, AllVerifiers]);
        }
        let target = choose(generator, &targets);
        let disk_loss_count = self
            .faults
            .iter()
            .filter(|fault| matches!(fault.action, Wipe | Rollback))
            .count() as u32;
        let may_lose_disk = matches!(target, Leader | Follower | Ingest)
            && disk_loss_count < self.cluster.count_tolerated_failures();
        let actions: &[_] = if may_lose_disk {
            &[Kill, Pause, Partition, Wipe, Rollback]
        } else {
            &[Kill, Pause, Partition]
        };
        self.faults.push(Fault {
            round: generator.random_range(1..=self.rounds),
            at_s: draw_seconds(generator, -2.0..0.3),
            action: choose(generator, actions),
            target,
            duration_s: Some(draw_seconds(generator, 0.2..4.0)),
            ..Fault::default()
        });
    }
}
