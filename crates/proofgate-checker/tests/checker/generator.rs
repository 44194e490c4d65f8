//! The update generator.

use std::collections::BTreeSet;

use proofgate_checker::UpdateKind::*;
use proofgate_checker::*;

pub const KINDS: [UpdateKind; 5] = [Gaussian, Sparse, HeavyTailed, AtBounds, Mixed];

pub fn describe_standard_update(kind: UpdateKind, bank: u32) -> UpdateDescriptor {
    let bounds = Bounds {
        coordinate_bound: 32767,
        squared_l2_bound: 1 << 36,
    };
    UpdateDescriptor {
        seed: derive_seed(1, 1, bank, 0),
        kind,
        dimension: 4096,
        bounds,
        cheat: None,
    }
}

fn measure_norms(values: &[i32]) -> (u32, u64) {
    let magnitudes = values.iter().map(|value| value.unsigned_abs());
    (
        magnitudes.clone().max().unwrap(),
        magnitudes
            .map(|magnitude| u64::from(magnitude).pow(2))
            .sum(),
    )
}

fn assert_norms(descriptor: UpdateDescriptor) {
    let Bounds {
        coordinate_bound,
        squared_l2_bound,
    } = descriptor.bounds;
    let capacity = descriptor.dimension as u64 * u64::from(coordinate_bound).pow(2);
    let generate = |cheat| {
        UpdateDescriptor {
            cheat,
            ..descriptor
        }
        .generate()
    };
    let has_reserve = descriptor.dimension >= 64;

    let values = generate(None).unwrap();
    let (largest, norm) = measure_norms(&values);
    assert!(
        values.len() == descriptor.dimension && descriptor.bounds.contains(&values),
        "{descriptor:?}"
    );
    assert!(
        (1..=coordinate_bound).contains(&largest) && norm <= squared_l2_bound,
        "{descriptor:?}"
    );
    if descriptor.kind == AtBounds {
        assert_eq!(
            u64::from(largest),
            squared_l2_bound.isqrt().min(coordinate_bound.into()),
            "{descriptor:?}"
        );
        assert!(
            norm == squared_l2_bound.min(capacity)
                || !has_reserve
                || capacity / 2 < squared_l2_bound,
            "{descriptor:?}"
        );
    }

    let values = generate(Some(Cheat::OverCoordinate)).unwrap();
    let excessive: Vec<_> = values
        .iter()
        .map(|value| value.unsigned_abs())
        .filter(|value| *value > coordinate_bound)
        .collect();
    assert!(
        excessive == [coordinate_bound + 1] && !descriptor.bounds.contains(&values),
        "{descriptor:?}"
    );
    assert!(
        measure_norms(&values).1 <= squared_l2_bound.max(u64::from(coordinate_bound + 1).pow(2)),
        "{descriptor:?}"
    );

    match generate(Some(Cheat::OverNorm)) {
        Ok(values) => {
            let (largest, norm) = measure_norms(&values);
            let excess_limit = if has_reserve && squared_l2_bound <= capacity / 2 {
                1
            } else {
                2 * u64::from(coordinate_bound)
            };
            assert!(
                largest <= coordinate_bound && !descriptor.bounds.contains(&values),
                "{descriptor:?}"
            );
            assert!(
                (1..=excess_limit).contains(&(norm - squared_l2_bound)),
                "{descriptor:?}"
            );
        }
        Err(error) => assert!(
            matches!(error, UpdateError::OverNormImpossible(_)) && capacity <= squared_l2_bound
        ),
    }
}

#[test]
fn respects_or_minimally_exceeds_any_bounds() {
    for dimension in [1, 2, 3, 13, 14, 64, 65, 1000] {
        for coordinate_bound in [1, 2, 7, 127, 32767] {
            let capacity = dimension as u64 * u64::from(coordinate_bound).pow(2);
            for squared_l2_bound in [
                1,
                2,
                99,
                64516,
                1 << 36,
                capacity / 2,
                capacity - 1,
                capacity,
                u64::MAX,
            ] {
                let bounds = Bounds {
                    coordinate_bound,
                    squared_l2_bound: squared_l2_bound.max(1),
                };
                for (seed, kind) in
                    (0..50).zip(KINDS.into_iter().chain([Training, Repeating]).cycle())
                {
                    assert_norms(UpdateDescriptor {
                        seed,
                        kind,
                        dimension,
                        bounds,
                        cheat: None,
                    });
                }
            }
        }
    }
    assert_norms(UpdateDescriptor {
        dimension: 1 << 22,
        ..describe_standard_update(AtBounds, 0)
    });
}

#[test]
fn training_updates_add_up_to_a_long_tailed_sum() {
    let (dimension, mut sum) = (1 << 17, vec![0; 1 << 17]);
    for bank in 0..300 {
        let descriptor = UpdateDescriptor {
            dimension,
            bounds: Bounds {
                coordinate_bound: 699,
                squared_l2_bound: dimension as u64,
            },
            ..describe_standard_update(Training, bank)
        };
        (sum.iter_mut().zip(descriptor.generate().unwrap())).for_each(|(total, it)| *total += it);
    }
    sum.sort_unstable_by_key(|total| total.abs());
    let [median, largest] = [dimension / 2, dimension * 99 / 100].map(|index| sum[index].abs());
    assert!(
        (1..10).contains(&median) && (120..240).contains(&largest),
        "{median}, {largest}"
    );
}

#[test]
fn generates_distinct_updates_with_the_named_distribution() {
    for kind in KINDS {
        let updates: BTreeSet<_> = (0..200)
            .map(|bank| describe_standard_update(kind, bank).generate().unwrap())
            .collect();
        assert_eq!(updates.len(), 200);
    }
    let measure_moments = |kind| {
        let values = UpdateDescriptor {
            dimension: 1 << 16,
            ..describe_standard_update(kind, 0)
        }
        .generate()
        .unwrap();
        let get_moment = |order| {
            values
                .iter()
                .map(|value| f64::from(*value).powi(order))
                .sum::<f64>()
                / 65536.0
        };
        (
            get_moment(1) / get_moment(2).sqrt(),
            get_moment(2).sqrt(),
            get_moment(4) / get_moment(2).powi(2),
        )
    };
    let (relative_mean, deviation, kurtosis) = measure_moments(Gaussian);
    assert!(
        relative_mean.abs() < 0.02
            && (800.0..840.0).contains(&deviation)
            && (2.4..3.2).contains(&kurtosis)
    );
    assert!(measure_moments(HeavyTailed).2 > 20.0);
    let sparse = describe_standard_update(Sparse, 0).generate().unwrap();
    assert!((60..=65).contains(&sparse.iter().filter(|value| **value != 0).count()));
}

#[test]
fn keeps_the_output_of_history_version_1() {
    let values: Vec<_> = KINDS
        .into_iter()
        .flat_map(|kind| describe_standard_update(kind, 5).generate().unwrap())
        .collect();
    assert_eq!(
        hash_aggregate(&values),
        "a650b983b685afc0f53689d99507742f11e69a1604ab0cd28d72a94c4082b6e8"
    );
}
