//! The weights that sizes give, and a service that ignores them.

use proofgate_checker::{Behavior, Check, Sizes};

use crate::fixture::{Fixture, edit};

fn create_sizes() -> Sizes {
    let sizes = [
        60_000, 25_000, 10_000, 4_000, 2_000, 1_200, 800, 500, 400, 300,
    ];
    Sizes {
        banks: (0..).zip(sizes).collect(),
        class_floor: 3,
    }
}

#[test]
fn weights_are_those_of_the_documented_example() {
    for (accepted, expected) in [
        (
            &[0, 1, 2, 3, 4, 5, 6, 7, 8, 9][..],
            &[9, 9, 9, 9, 9, 1, 1, 1, 1, 1][..],
        ),
        (&[1, 2, 3, 4, 5, 6, 7, 8, 9], &[5; 9]),
        (&[0, 1, 2, 3, 4, 9], &[9; 6]),
        // Below the weight quorum.
        (&[0, 5, 6, 7, 8, 9], &[1; 6]),
    ] {
        let weights = create_sizes().assign_weights(&accepted.iter().copied().collect(), 5);
        assert_eq!(Vec::from_iter(weights.into_values()), expected);
    }
}

#[test]
fn unweighted_model_violates_exactly_once() {
    let mut fixture = Fixture::new(&[&[Behavior::Honest; 6]]);
    edit!(fixture, Run(run) if true => run.sizes = Some(create_sizes()));
    fixture.assert_violations(&[Check::ExactlyOnce]);
}
