//! Times the generator, the checker and the scanner at the largest supported sizes.

use std::hint::black_box;
use std::time::Instant;

use proofgate_checker::*;

const BOUNDS: Bounds = Bounds {
    coordinate_bound: 32767,
    squared_l2_bound: 1 << 36,
};

fn describe_update(kind: UpdateKind, dimension: usize, round: u64, bank: u32) -> UpdateDescriptor {
    UpdateDescriptor {
        seed: derive_seed(1, round, bank, 0),
        kind,
        dimension,
        bounds: BOUNDS,
        cheat: None,
    }
}

fn print_times<T>(label: &str, mut operation: impl FnMut() -> T) -> T {
    let mut results = [(); 3].map(|()| {
        let start = Instant::now();
        let result = black_box(operation());
        (start.elapsed(), result)
    });
    results.sort_by_key(|result| result.0);
    println!("{label}: {:.2?} to {:.2?}", results[0].0, results[2].0);
    let [(_, result), ..] = results;
    result
}

/// Creates rounds in which every bank is accepted. They have no certificates, so no server step is timed.
fn create_history(bank_count: u32, dimension: usize, round_count: u64) -> Vec<Event> {
    let run = Run {
        sizes: None,
        version: HISTORY_VERSION,
        coordinator_count: 1,
        bank_count,
        round_count,
        initial_model: InitialModel::Zeros,
        planned_behaviors: Vec::new(),
        planned_fault_count: 0,
        model_file_version: ModelFileVersion::V1,
        has_unlisted_outages: true,
        retained_rounds: 12,
        tolerances: Tolerances::default(),
    };
    let parameters = RoundParameters {
        model_hash: Model::new(&run.initial_model, run.model_file_version, dimension)
            .unwrap()
            .compute_hash(),
        dimension,
        bounds: BOUNDS,
        scale: 0.001,
        server_step: ServerStep::FedAvg { learning_rate: 1.0 },
        step_bits: None,
        has_step_budget: false,
        min_participants: 1,
    };
    let mut kinds = vec![EventKind::Run(Box::new(run))];
    for round in 1..=round_count {
        let announcement = Announcement {
            round,
            deadline_s: 1.0,
            parameters: parameters.clone(),
            signers: vec![0],
        };
        kinds.push(EventKind::Announcement(Box::new(announcement)));
        for bank in 0..bank_count {
            let update = Some(Update::Generated(describe_update(
                UpdateKind::Mixed,
                dimension,
                round,
                bank,
            )));
            let (id, behavior) = (String::new(), Behavior::Honest);
            kinds.push(EventKind::Submission(Submission {
                round,
                bank,
                id: id.clone(),
                scheduled_s: 0.0,
                behavior,
                update,
                link: None,
                advice: None,
                service_delay: None,
            }));
            kinds.push(EventKind::Answer(Answer {
                round,
                bank,
                id,
                outcome: Outcome::Accepted { signers: vec![0] },
            }));
        }
    }
    kinds
        .into_iter()
        .map(|kind| Event { time_s: 0.0, kind })
        .collect()
}

fn main() {
    use UpdateKind::*;
    for kind in [Gaussian, Sparse, HeavyTailed, AtBounds] {
        let descriptor = describe_update(kind, 2_000_000, 1, 0);
        print_times(&format!("generate {kind:?} at 2,000,000"), || {
            descriptor.generate().unwrap()
        });
    }
    let directory = tempfile::tempdir().unwrap();
    for index in 0..128 {
        let values = describe_update(Gaussian, 1 << 22, 0, index)
            .generate()
            .unwrap();
        let bytes: Vec<u8> = values
            .iter()
            .flat_map(|value| (*value as i16).to_le_bytes())
            .collect();
        std::fs::write(directory.path().join(index.to_string()), bytes).unwrap();
    }
    for (bank_count, dimension, round_count) in [
        (3000, 4096, 1),
        (30_000, 4096, 1),
        (300, 4096, 500),
        (3000, 2_000_000, 3),
    ] {
        println!("{bank_count} banks x {dimension} coordinates x {round_count} rounds");
        let events = create_history(bank_count, dimension, round_count);
        assert_eq!(print_times("  check", || check(&events)).violations, []);
        let scanner = print_times("  build scanner", || Scanner::from_events(&events).unwrap());
        let scan = print_times("  scan 1 GiB", || {
            scanner.scan_paths(&[directory.path().into()]).unwrap()
        });
        assert_eq!((scan.leaks, scan.skipped_update_count), (vec![], 0));
    }
}
