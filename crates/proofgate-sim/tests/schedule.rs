//! The schedules that follow from workloads.

use std::{collections::BTreeSet, path::Path};

use proofgate_checker::Behavior;
use proofgate_model::Optimizer;
use proofgate_sim::workload::{BurstShape, Workload, schedule::BankSchedule};

fn load_standard_burst() -> Workload {
    Workload::load(
        &Path::new(env!("CARGO_MANIFEST_DIR")).join("../../workloads/standard_burst.toml"),
    )
    .unwrap()
}

fn list_bank_schedules(workload: &Workload, round_index: u32) -> Vec<BankSchedule> {
    workload
        .schedule_round(&workload.assign_roles(), round_index)
        .into_iter()
        .flatten()
        .collect()
}

/// Figures stay comparable only if no default of the product changes what a workload runs.
#[test]
fn workload_files_load_and_fix_their_training_plan() {
    let directory = Path::new(env!("CARGO_MANIFEST_DIR")).join("../../workloads");
    let entries = walkdir::WalkDir::new(directory)
        .into_iter()
        .map(Result::unwrap);
    for entry in entries.filter(|entry| entry.file_type().is_file()) {
        let workload = Workload::load(entry.path()).unwrap();
        let (round, settings) = (&workload.round, workload.to_settings());
        let plan = settings.training.resolve(round.dimension).unwrap();
        assert_eq!(
            (
                plan.optimizer,
                plan.step_bits,
                plan.coordinate_bound,
                plan.squared_norm_bound
            ),
            (
                Optimizer::FedAvg { learning_rate: 1.0 },
                round.step_bits.or((round.dimension > 16_384).then_some(4)),
                round.coordinate_bound,
                round.l2_bound.pow(2)
            ),
            "{entry:?}"
        );
    }
}

#[test]
fn behaviors_take_their_share_and_replay_sits_out_first() {
    let workload = load_standard_burst();
    let count_banks = |behavior| {
        workload
            .assign_roles()
            .iter()
            .filter(|role| role.behavior == behavior)
            .count()
    };
    assert_eq!(
        [Behavior::Honest, Behavior::OverNorm, Behavior::Replay].map(count_banks),
        [2_940, 30, 15]
    );
    assert_eq!(
        [1, 2].map(|round_index| list_bank_schedules(&workload, round_index).len()),
        [2_985, 3_000]
    );
    assert_eq!(
        list_bank_schedules(&workload, 2),
        list_bank_schedules(&workload, 2)
    );
    assert_ne!(
        list_bank_schedules(&workload, 2),
        list_bank_schedules(
            &Workload {
                seed: 12,
                ..workload
            },
            2
        )
    );
}

#[test]
fn each_round_has_new_dead_banks() {
    let workload = "seed = 1
        rounds = 3
        banks = { count = 20, advised_fraction = 0.3 }
        behavior = [{ kind = 'abandon_upload', fraction = 0.1 }, { kind = 'late', fraction = 0.2 }]";
    let workload: Workload = toml::from_str(workload).unwrap();
    let (roles, mut dead_banks) = (workload.assign_roles(), BTreeSet::new());
    for round_index in 1..=3 {
        for (role, schedule) in roles
            .iter()
            .zip(list_bank_schedules(&workload, round_index))
        {
            if schedule.behavior == Behavior::AbandonUpload {
                assert!(role.may_abandon && !role.is_advised && role.behavior != Behavior::Late);
                assert!(dead_banks.insert(role.bank));
            }
        }
        assert_eq!(dead_banks.len(), 2 * round_index as usize);
    }
}

#[test]
fn burst_has_its_share_and_its_shape() {
    let mut workload = load_standard_burst();
    for (shape, expected_mean_s) in [
        (BurstShape::Uniform, 24.5),
        (BurstShape::Ramp, 29.5),
        (BurstShape::Spike, 36.5),
    ] {
        workload.arrival.shape = shape;
        let bank_schedules = list_bank_schedules(&workload, 2);
        assert!(
            bank_schedules
                .iter()
                .all(|bank_schedule| bank_schedule.prove_s < bank_schedule.send_s
                    && bank_schedule.send_s <= 39.5)
        );
        let burst: Vec<_> = bank_schedules
            .iter()
            .map(|bank_schedule| bank_schedule.send_s)
            .filter(|&send_s| send_s >= 9.5)
            .collect();
        let mean_s = burst.iter().sum::<f64>() / burst.len() as f64;
        assert!(
            burst.len() == 2_400 && (mean_s - expected_mean_s).abs() < 0.6,
            "{shape:?}: {} sends with mean {mean_s}",
            burst.len()
        );
    }
}

#[test]
fn few_banks_make_most_resends() {
    let mut counts: Vec<_> = list_bank_schedules(&load_standard_burst(), 2)
        .iter()
        .map(|bank_schedule| bank_schedule.resend_count)
        .collect();
    counts.sort_by_key(|&count| std::cmp::Reverse(count));
    assert_eq!(counts.iter().sum::<u32>(), 1_500);
    assert!(
        counts[..30].iter().sum::<u32>() > 750,
        "{:?}",
        &counts[..30]
    );
}

#[test]
fn random_workloads_are_valid_and_printable() {
    for seed in 0..2_000 {
        let workload = Workload::generate_random(seed);
        workload
            .validate()
            .unwrap_or_else(|error| panic!("seed {seed}: {error:#}"));
        assert!(
            workload
                .behaviors
                .iter()
                .all(|share| share.count_banks(workload.banks.count) > 0),
            "seed {seed}"
        );
        assert_eq!(
            toml::from_str::<Workload>(&toml::to_string(&workload).unwrap()).unwrap(),
            workload
        );
    }
}

#[test]
fn random_workloads_draw_every_size_behavior_and_fault() {
    let texts: Vec<_> = (0..200)
        .map(|seed| toml::to_string(&Workload::generate_random(seed)).unwrap())
        .collect();
    let sizes =
        (3..=7).flat_map(|count| ["coordinators", "sites"].map(|key| format!("{key} = {count}")));
    let keys = "[[link]] abandon_upload trickle_upload interrupted_upload exit_after_receipt \
                stutter throttle wipe rollback leader_site follower_site \
                packet_loss restart idle_timeout_s bank_partition \
                cut_link inbound_partition hung_disk full_disk 300000 slow_sync disk_mib_s";
    for expected in sizes.chain(keys.split(' ').map(String::from)) {
        assert!(
            texts.iter().any(|text| text.contains(&expected)),
            "{expected}"
        );
    }
}
