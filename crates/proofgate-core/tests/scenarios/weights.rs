//! From sizes to weights, and what the operator's order, a snapshot and the signer do with them.

use std::{convert::Infallible, sync::Arc};

use itertools::Itertools;
use proofgate_core::{folding::FoldWeights, signer::*, state::*, *};
use proofgate_model::{NormBin, Optimizer, RULES_VERSION, RoundReport, TrainingSettings};
use rand::{RngExt, SeedableRng, rngs::StdRng, seq::SliceRandom};

use crate::support::{cluster::*, *};

const TEN_SIZES: [u64; 10] = [
    60_000, 25_000, 10_000, 4_000, 2_000, 1_200, 800, 500, 400, 300,
];

fn create_sizes(sizes: &[u64], class_floor: u32) -> BankSizes {
    let sizes = (0..).map(BankId).zip(sizes.iter().copied()).collect();
    BankSizes { sizes, class_floor }
}

fn create_classes(sizes: &[u64], class_floor: u32) -> WeightClasses {
    WeightClasses::from_sizes(Some(&create_sizes(sizes, class_floor)))
}

fn list_weights(classes: &WeightClasses, accepted: &[u32]) -> Vec<u32> {
    let banks = accepted.iter().copied().map(BankId);
    let weights = classes.assign_weights(banks.clone());
    Vec::from_iter(banks.map(|bank| weights.get_weight(classes.get_class(bank))))
}

fn set_sizes(cluster: &mut Cluster, sizes: &[u64], class_floor: u32) -> Result<(), String> {
    cluster.operate(Operation::SetSizes(Some(create_sizes(sizes, class_floor))))
}

#[test]
fn sizes_are_capped_and_rounded_to_classes() {
    let list_nominal_weights = |sizes: &[u64]| {
        let classes = create_classes(sizes, 3);
        let banks = (0..=sizes.len() as u32).map(BankId);
        Vec::from_iter(banks.map(|bank| classes.get_class(bank).get_nominal_weight()))
    };
    // The last bank has no size.
    assert_eq!(
        list_nominal_weights(&TEN_SIZES),
        [9, 9, 9, 5, 2, 1, 1, 1, 1, 1, 1]
    );
    let extreme = [&[u64::MAX; 3][..], &[1; 997]].concat();
    assert_eq!(list_nominal_weights(&extreme)[..4], [61, 61, 61, 1]);
    for similar in [
        &[100, 110, 90, 105][..],
        &[1, 1_000_000],
        &[1, 1, 5_000, 9_000],
    ] {
        assert_eq!(create_classes(similar, 3), WeightClasses::default());
    }
}

#[test]
fn small_class_joins_the_next_lower_one_and_the_lightest_joins_a_higher_one() {
    let classes = create_classes(&TEN_SIZES, 3);
    for (accepted, expected) in [
        (&[0, 1, 2, 3, 4, 5, 6][..], &[9, 9, 9, 1, 1, 1, 1][..]),
        (&[0, 1, 3, 4, 5, 6], &[5, 5, 5, 1, 1, 1]),
        (&[0, 3, 4, 5, 6, 7], &[2, 2, 2, 1, 1, 1]),
        (&[0, 1, 5, 6, 7], &[1; 5]),
        (&[0, 1, 2, 3, 9], &[9; 5]),
        (&[0, 9], &[1; 2]),
    ] {
        assert_eq!(list_weights(&classes, accepted), expected, "{accepted:?}");
    }
}

/// Each bank's update is a unit vector, so a sum is the list of the banks' weights.
#[test]
fn every_fold_has_the_weights_of_its_seal_and_no_weight_is_rare() {
    for seed in 0..500 {
        let mut rng = StdRng::seed_from_u64(seed);
        let (count, floor) = (rng.random_range(1..40), rng.random_range(1..6));
        let sizes = Vec::from_iter((0..count).map(|_| 1 << rng.random_range(0..12)));
        let classes = create_classes(&sizes, floor).with_quorum(rng.random_range(0..=count), count);
        let mut order = Vec::from_iter(0..count);
        let max_total_weight = classes.compute_max_total_weight((0..count).map(BankId));
        order.shuffle(&mut rng);
        let (mut sums, mut start) = (vec![vec![0; order.len()]], 0);
        while start < order.len() {
            let end = order.len().min(start + rng.random_range(1..4));
            let list_banks = |range: std::ops::Range<_>| order[range].iter().copied().map(BankId);
            let plan = FoldWeights::plan(&classes, list_banks(0..start), list_banks(start..end));
            let mut next = vec![sums[0].clone()];
            for correction in &plan.corrections {
                for (sum, term) in next[0]
                    .iter_mut()
                    .zip(&sums[correction.base_index as usize])
                {
                    *sum = *sum + term * correction.new_weight - term * correction.old_weight;
                }
            }
            for (index, bank) in (start..).zip(list_banks(start..end)) {
                next[0][index] = plan.weights.get(&bank).copied().unwrap_or(1);
            }
            for class_sum in &plan.class_sums {
                let base = class_sum
                    .base_index
                    .map(|index| sums[index as usize].clone());
                let mut sum = base.unwrap_or(vec![0; order.len()]);
                for bank in &class_sum.banks {
                    sum[order.iter().position(|&id| id == bank.0).unwrap()] += 1;
                }
                next.push(sum);
            }
            (sums, start) = (next, end);
            let weights = list_weights(&classes, &order[..end]);
            assert_eq!(sums[0][..end], weights, "seed {seed}");
            let rarest = weights.iter().counts().into_values().min().unwrap();
            assert!(
                rarest >= end.min(floor as usize),
                "seed {seed}: {weights:?}"
            );
            let total = classes
                .assign_weights(list_banks(0..end))
                .get_total_weight();
            assert_eq!(total.unwrap_or(end as u32), weights.iter().sum::<u32>());
            assert!(
                total.unwrap_or(end as u32) <= max_total_weight,
                "seed {seed}"
            );
        }
    }
}

#[test]
fn sizes_need_exactly_the_enrolled_banks() {
    let mut cluster = Cluster::configure(&create_consortium(3));
    for (sizes, floor, expected) in [
        (&[5, 5][..], 3, "2 have none, the first of which is bank 2"),
        (&[5; 5], 3, "bank 4 is not enrolled"),
        (&[5, 0, 5, 5], 3, "the size of bank 1 is 0"),
        (&[5; 4], 0, "class_floor is 0"),
    ] {
        let error = set_sizes(&mut cluster, sizes, floor).unwrap_err();
        assert!(error.contains(expected), "{error}");
    }
    assert_eq!(cluster.state.operator_chain.find_sizes(), None);
}

#[test]
fn round_keeps_the_classes_of_its_announcement() {
    let mut cluster = Cluster::configure(&create_consortium(3));
    set_sizes(&mut cluster, &[90, 90, 90, 10], 3).unwrap();
    cluster.advance();
    cluster.operate(Operation::SetSizes(None)).unwrap();
    let (state, round) = (&cluster.state, cluster.get_round());
    assert_eq!(
        state.derive_current_classes(),
        create_classes(&[90, 90, 90, 10], 3).with_quorum(2, 4)
    );
    // The light bank can be promoted to weight 5.
    assert_eq!(
        (
            round.announcement.statement.bank_count,
            round.get_bank_count()
        ),
        (20, 4)
    );
    state.verify_evidence(&create_consortium(3)).unwrap();
}

fn create_signer_with_floor(class_floor: u32) -> Signer {
    let mut consortium = create_consortium(3);
    consortium.class_floor = Some(class_floor);
    create_signer(CoordinatorId(3), &consortium, Record::default())
}

/// Returns a cluster whose round has a class floor of 2.
fn open_round_with_sizes() -> Cluster {
    let mut cluster = Cluster::configure(&create_consortium(3));
    set_sizes(&mut cluster, &[90, 90, 10, 10], 2).unwrap();
    cluster.advance();
    cluster
}

fn is_signed(signer: &mut Signer, cluster: &Cluster, subject: Subject) -> bool {
    let unsynced = signer.sign_subjects(&cluster.state, vec![subject]);
    let Ok(output) = unsynced.sync(|_| Ok::<_, Infallible>(()));
    !output.signatures.is_empty()
}

#[test]
fn signer_announces_no_round_with_a_class_floor_below_its_own_until_it_has_signed_the_abort() {
    let (mut cluster, announcement) = (open_round_with_sizes(), Subject::Announcement(1));
    assert!(is_signed(
        &mut create_signer_with_floor(2),
        &cluster,
        announcement
    ));
    let mut signer = create_signer_with_floor(3);
    assert!(!is_signed(&mut signer, &cluster, announcement));
    cluster.request_abort();
    assert_eq!(cluster.get_round().phase, Phase::Aborted);
    assert!(!is_signed(&mut signer, &cluster, announcement));
    assert!(is_signed(&mut signer, &cluster, Subject::Abort(1)));
    assert!(is_signed(&mut signer, &cluster, announcement));
}

#[test]
fn signer_seals_a_round_with_a_class_floor_below_its_own_only_if_a_majority_announced_it() {
    let mut cluster = open_round_with_sizes();
    cluster.accept_banks(0..2);
    cluster.close();
    assert_eq!(
        create_signer_with_floor(3).sign_seal(&cluster.state).err(),
        None
    );
    let round = cluster.state.round.as_mut().unwrap();
    Arc::make_mut(&mut round.announcement)
        .signatures
        .pop_first();
    for (floor, expected) in [(3, Some(Denial::Rule(Rule::ParticipantFloor))), (2, None)] {
        let mut signer = create_signer_with_floor(floor);
        assert_eq!(signer.sign_seal(&cluster.state).err(), expected);
    }
}

fn enroll_banks(cluster: &mut Cluster, banks: std::ops::Range<u32>) {
    let create_entry = |bank| (bank, get_public_key(&derive_key(bank, 1)));
    let entries = banks.map(BankId).map(create_entry).collect();
    cluster.operate(Operation::Enroll(entries)).unwrap();
}

/// Returns the classes of a round with `sizes`, and the defaults of `class_floor` and `min_participants`.
fn derive_default_classes(sizes: &[u64]) -> WeightClasses {
    derive_versioned_classes(sizes, RULES_VERSION)
}

fn derive_versioned_classes(sizes: &[u64], version: u32) -> WeightClasses {
    let consortium = create_consortium(3);
    let mut cluster = Cluster::configure(&consortium);
    enroll_banks(&mut cluster, BANK_COUNT..sizes.len() as u32);
    let mut settings = create_settings();
    (settings.min_participants, settings.training.version) = (None, Some(version));
    cluster.operate(Operation::Configure(settings)).unwrap();
    set_sizes(&mut cluster, sizes, DEFAULT_CLASS_FLOOR).unwrap();
    let previous_state = cluster.state.clone();
    cluster.advance();
    // An auditor derives the same `bank_count`.
    (cluster.state.check_snapshot(&consortium, &previous_state)).unwrap();
    cluster.state.derive_current_classes()
}

#[test]
fn ten_banks_have_a_class_floor_of_five_and_of_three_in_version_2() {
    for (version, expected) in [
        (3, [9, 9, 9, 9, 9, 1, 1, 1, 1, 1]),
        (2, [9, 9, 9, 1, 1, 1, 1, 1, 1, 1]),
    ] {
        let classes = derive_versioned_classes(&TEN_SIZES, version);
        assert_eq!(list_weights(&classes, &Vec::from_iter(0..10)), expected);
    }
}

#[test]
fn every_weight_of_a_small_roster_is_shared_by_min_participants() {
    for sizes in [
        &TEN_SIZES[..],
        &TEN_SIZES[..8],
        &[9_000, 9_000, 9_000, 1, 1, 1, 1],
    ] {
        let (classes, min_participants) = (derive_default_classes(sizes), sizes.len().div_ceil(2));
        let subsets = (0..sizes.len() as u32).powerset();
        for accepted in subsets.filter(|banks| banks.len() >= min_participants) {
            let counts = list_weights(&classes, &accepted).into_iter().counts();
            let is_hidden = counts.values().all(|&count| count >= min_participants);
            assert!(
                is_hidden,
                "{accepted:?} of {sizes:?} have the weights {counts:?}"
            );
        }
    }
}

/// With independent updates of equal norm, the cosine between the sum and one update is that update's
/// weight over the L2 norm of the weights.
#[test]
fn two_colluders_do_not_expose_a_heavy_bank() {
    let classes = derive_default_classes(&Vec::from_iter((1..=300).map(|rank| 400_000 / rank)));
    for heavy_count in 3..=150 {
        let accepted = Vec::from_iter((0..heavy_count).chain(150 + heavy_count..300));
        let weights = list_weights(&classes, &accepted);
        let squared_norm: u32 = weights[2..].iter().map(|weight| weight * weight).sum();
        let cosine = f64::from(weights[2]) / f64::from(squared_norm).sqrt();
        assert!(cosine < 0.12, "{heavy_count} heavy banks: {cosine}");
    }
}

/// Each group still has the class floor, which is half of `min_participants` here.
#[test]
#[should_panic(expected = "known issue: the sum shows that of one group")]
fn known_issue_sum_modulo_a_weight_covers_min_participants() {
    let classes = derive_default_classes(&[[9_000; 20], [100; 20]].concat());
    let weights = list_weights(&classes, &Vec::from_iter(10..30));
    let heaviest = *weights.iter().max().unwrap();
    let remaining_count = (weights.iter())
        .filter(|&weight| weight % heaviest != 0)
        .count();
    assert!(
        !(1..20).contains(&remaining_count),
        "known issue: the sum shows that of one group: modulo {heaviest}, it has {remaining_count} banks"
    );
}

#[test]
fn few_light_banks_have_no_residue_of_their_own() {
    let classes = derive_default_classes(&[&[1_000; 97][..], &[10; 3]].concat());
    assert_eq!(list_weights(&classes, &Vec::from_iter(0..100)), [5; 100]);
}

#[test]
fn weights_are_equal_below_the_weight_quorum() {
    // Twelve banks have nominal weight 9 and eight have 1, so the quorum is 58. The class floor is 5.
    let classes = derive_versioned_classes(&[&[1_000; 12][..], &[10; 8]].concat(), 2);
    assert_eq!(classes.get_class_floor(), Some(5));
    for (heavy_count, light_count, expected) in [(5, 8, 1), (6, 3, 1), (6, 4, 9)] {
        let accepted = Vec::from_iter((0..heavy_count).chain(12..12 + light_count));
        assert_eq!(list_weights(&classes, &accepted)[0], expected);
    }
}

#[test]
fn bank_that_is_enrolled_again_has_no_size() {
    let mut cluster = Cluster::configure(&create_consortium(3));
    enroll_banks(&mut cluster, 4..5);
    set_sizes(&mut cluster, &[90, 90, 90, 90, 10], 3).unwrap();
    (cluster.operate(Operation::Revoke(BankId(0).into()))).unwrap();
    enroll_banks(&mut cluster, 0..1);
    cluster.advance();
    let classes = cluster.state.derive_current_classes();
    let get_weight = |bank| classes.get_class(BankId(bank)).get_nominal_weight();
    assert_eq!([0, 1, 2, 3, 4].map(get_weight), [1, 5, 5, 5, 1]);
}

#[test]
fn default_settings_leave_room_for_any_sizes_of_30_000_banks() {
    let mut rng = StdRng::seed_from_u64(0);
    let settings = RoundSettings::default();
    for bank_count in [3_000, 11_213, 16_700, 30_000] {
        let draw_size = |_| {
            (0..12)
                .map(|_| 1.5 * rng.random::<f64>())
                .sum::<f64>()
                .exp() as u64
        };
        let log_normal = Vec::from_iter((0..bank_count).map(draw_size));
        // With a third of the banks, the heavy ones just reach weight 17 and a class of their own.
        let split_roster = |light_count: u32| {
            Vec::from_iter((0..bank_count).map(|bank| if bank < light_count { 1 } else { 1_000 }))
        };
        for (sizes, min_participants) in [
            (log_normal, bank_count / 2),
            (split_roster(1), bank_count),
            (split_roster(bank_count * 2 / 3), bank_count * 2 / 3),
        ] {
            let classes =
                create_sizes(&sizes, 3).derive_classes(min_participants, &settings.training);
            let total_weight = classes.compute_max_total_weight((0..bank_count).map(BankId));
            assert!(
                (3 * bank_count..=15 * bank_count).contains(&total_weight),
                "{total_weight} for {bank_count} banks"
            );
        }
        for dimension in [2_000_000, 20_000_000] {
            let mut inputs = proofgate_model::PlanInputs::new(dimension);
            (inputs.bank_count, inputs.profile.statistic_count) = (bank_count, 512);
            let plan = settings.training.resolve_round(&inputs).unwrap();
            derive_parameters(&plan, 15 * bank_count, 3).unwrap();
        }
    }
}

/// Three banks are so large that all others have weight 1. Without one of them, the cap falls to 100.
#[test]
fn revocation_that_would_overflow_the_modulus_is_refused_until_the_sizes_are_removed() {
    let sizes = [&[1 << 40; 3][..], &[100; 3_500], &[1; 3_500]].concat();
    let mut cluster = Cluster::configure(&create_consortium(3));
    let settings = RoundSettings {
        training: TrainingSettings::from_integer_bounds(32_767, 32_767),
        ..create_settings()
    };
    cluster.operate(Operation::Configure(settings)).unwrap();
    enroll_banks(&mut cluster, BANK_COUNT..sizes.len() as u32);
    set_sizes(&mut cluster, &sizes, 3).unwrap();
    let revoke_bank = |cluster: &mut Cluster, bank| {
        let result = cluster.operate(Operation::Revoke(BankId(bank).into()));
        let is_enrolled = cluster.state.roster.banks.contains_key(&BankId(bank));
        assert_eq!(is_enrolled, result.is_err());
        result
    };
    revoke_bank(&mut cluster, 10).unwrap();
    let result = revoke_bank(&mut cluster, 0);
    cluster.advance();
    assert_eq!(cluster.get_round().get_number(), 1);
    let error = result.unwrap_err();
    assert!(error.contains("a total weight of 35025"), "{error}");
    assert!(error.contains("operator remove-sizes"), "{error}");
    cluster.operate(Operation::SetSizes(None)).unwrap();
    revoke_bank(&mut cluster, 0).unwrap();
}

/// Makes `round` a published one whose report gives the largest step gain.
pub fn insert_report(cluster: &mut Cluster, round: usize) {
    let create_bin = |minimum, count| NormBin {
        minimum,
        maximum: Some(1.25 * minimum),
        count,
    };
    let report = RoundReport {
        l2_bound: 1.5,
        median_l2_norm: 1.0,
        clipped_count: 4,
        norm_histogram: vec![create_bin(1.0, 6), create_bin(8.0, 4)],
        metrics: Vec::new(),
    };
    let certificate = Arc::make_mut(&mut cluster.state.certificates[round - 1]);
    certificate.statement.result = RoundResult::Published(Publication {
        participant_count: 10,
        accepted_root: Digest::default(),
        participants: create_blob(&0),
        aggregate: create_blob(&0),
        report: Some(Box::new(report)),
        compact_step: None,
    });
}

#[test]
fn step_gain_is_that_of_the_latest_publication_of_the_model() {
    // A rollback to round 4 restores the model of round 1. The momentum starts after three publications.
    assert_eq!(find_optimizer_after_replacement(3, Some(4)), [2.5, 0.0]);
    assert_eq!(find_optimizer_after_replacement(3, None), [1.0, 0.0]);
    assert_eq!(find_optimizer_after_replacement(2, Some(4)), [1.0, 0.5]);
}

/// Checks the gain of five rounds, of which only the first is published. Returns the learning rate and
/// the momentum after the model is replaced with that of `source_round`.
fn find_optimizer_after_replacement(version: u32, source_round: Option<u64>) -> [f64; 2] {
    let consortium = create_consortium(3);
    let mut cluster = Cluster::configure(&consortium);
    let settings = RoundSettings {
        training: TrainingSettings {
            version: Some(version),
            ..TrainingSettings::default()
        },
        ..create_settings()
    };
    cluster.operate(Operation::Configure(settings)).unwrap();
    set_sizes(&mut cluster, &[90, 90, 90, 10], 3).unwrap();
    cluster.advance();
    // Returns the optimizer of the next round, which an auditor derives too.
    let resolve_next_round = |cluster: &mut Cluster| {
        cluster.request_abort();
        cluster.advance();
        let (state, announcement) = (&cluster.state, &cluster.get_round().announcement.statement);
        let (orders, certificates) = (state.operator_chain.get_orders(), &state.certificates);
        RoundOrders::verify(
            &consortium,
            &state.committees,
            orders,
            certificates,
            announcement,
        )
        .unwrap();
        match announcement.plan.optimizer {
            Optimizer::FedAvgM {
                learning_rate,
                momentum,
            } => [learning_rate, momentum],
            other => panic!("expected fedavgm, found {other:?}"),
        }
    };
    let open_next_round = |cluster: &mut Cluster| resolve_next_round(cluster)[0];
    assert_eq!(open_next_round(&mut cluster), 1.0);
    insert_report(&mut cluster, 1);
    assert_eq!([3, 4].map(|_| open_next_round(&mut cluster)), [2.5, 2.5]);
    set_sizes(&mut cluster, &[90; 4], 3).unwrap();
    assert_eq!(open_next_round(&mut cluster), 1.0);
    set_sizes(&mut cluster, &[90, 90, 90, 10], 3).unwrap();
    assert_eq!(open_next_round(&mut cluster), 2.5);
    let rollback = ModelChange {
        state: create_model_state(0, &1),
        dimension: DIMENSION as u64,
        source_round,
        ended_round: 5,
    };
    cluster.operate(Operation::ReplaceModel(rollback)).unwrap();
    // That round carries out the replacement.
    resolve_next_round(&mut cluster);
    resolve_next_round(&mut cluster)
}

#[test]
fn no_bank_exceeds_the_weight_that_the_server_step_assumes() {
    let mut announcement = open_round_with_sizes()
        .get_round()
        .announcement
        .statement
        .clone();
    for sizes in [&TEN_SIZES[..], &[60_000, 25_000, 12_500, 1_200, 800, 300]] {
        let (classes, min_participants) = (derive_default_classes(sizes), sizes.len() / 2);
        announcement.min_participants = min_participants as u32;
        let subsets = (0..sizes.len() as u32).powerset();
        for accepted in subsets.filter(|banks| banks.len() >= min_participants) {
            let weights = list_weights(&classes, &accepted);
            let derived =
                announcement.derive_sum_weights(Some(weights.iter().sum()), accepted.len() as u32);
            assert!(weights.iter().all(|&weight| weight <= derived.max_per_bank));
            assert!(derived.max_per_bank * announcement.min_participants <= derived.total);
        }
    }
    assert_eq!(announcement.derive_sum_weights(None, 7), 7.into());
}
