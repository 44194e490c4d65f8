//! Settings whose integer steps are large for a dense update.

use proofgate_model::{Model, TrainingSettings};
use rand::RngExt;

use crate::support::*;

const DIMENSION: usize = 250_000;
const L2_NORM: f64 = 0.2;

#[test]
fn dense_update_inside_both_bounds_is_not_shrunk() {
    let mut rng = create_rng(0);
    let limit = (L2_NORM * (3.0 / DIMENSION as f64).sqrt()) as f32;
    let update = Vec::from_iter((0..DIMENSION).map(|_| rng.random_range(-limit..limit)));
    let model =
        Model::from_tensors(&[create_vector("weight", &vec![0.0; DIMENSION])], &[]).unwrap();
    for settings in [
        "coordinate_bound = 1\nbits = 8",
        "coordinate_bound = 100",
        "coordinate_bound = 0.1\nbits = 2",
        "coordinate_bound = 1\nbits = 8\nl2_bound = 0.3",
        "coordinate_bound = 0.1\nbits = 4\nl2_bound = 0.3",
        "scale = 0.01",
        "scale = 0.01\ncoordinate_bound = 1",
    ] {
        let text = format!("optimizer = 'fedavg'\nstep_bits = 'exact'\n{settings}");
        let mut training = Training::new(&text, model.clone());
        for round in 1..=8 {
            let report = training.run_round(&[update.clone().into()]);
            assert_eq!(report.clipped_count, 0, "round {round} with {settings:?}");
        }
        let products =
            (training.model.to_flat().into_iter().zip(&update)).map(|(sum, it)| sum * it);
        let fraction = f64::from(products.sum::<f32>()) / (8.0 * L2_NORM * L2_NORM);
        assert_near(fraction, 1.0, 0.02);
    }
}

#[test]
fn coordinate_bound_is_never_exceeded_and_does_not_raise_the_l2_bound() {
    for (settings, expected) in [("l2_bound = 0.3", [0.3, 0.3]), ("l2_bound = 3", [3.0, 1.0])] {
        let plan = resolve_toml(
            &format!("coordinate_bound = 1\nbits = 8\n{settings}"),
            DIMENSION,
        );
        assert_near(plan.get_l2_bound(), expected[0], 1e-5);
        assert_near(plan.get_coordinate_bound(), expected[1], 1e-12);
    }
}

#[test]
fn scale_that_is_too_coarse_for_the_l2_bound_is_refused() {
    for bound in ["l2_bound", "max_l2_bound"] {
        let settings = parse_settings(&format!("scale = 0.01\n{bound} = 1"));
        let expected = "scale is 0.01, expected at most 0.002";
        assert_error_contains(settings.resolve(DIMENSION), expected);
        settings.resolve(10_000).unwrap();
        let version = Some(2);
        (TrainingSettings {
            version,
            ..settings
        }
        .resolve(DIMENSION))
        .unwrap();
    }
}
