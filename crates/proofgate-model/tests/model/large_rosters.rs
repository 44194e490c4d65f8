//! The statistics of a roster whose weighted sum would overflow with 16-bit codes.

use crate::levels::LAYERS;
use crate::statistics::{create_model, read_channels, train_layer};
use crate::support::Training;

#[test]
fn large_roster_has_fewer_steps_per_level_and_the_same_statistics() {
    let [(fine_steps, expected), (coarse_steps, actual)] = [2_000, 30_000].map(|bank_count| {
        let mut training = Training::new("", create_model(&[[0.0, 1.0]; 3]));
        training.bank_count = bank_count;
        for _ in 0..5 {
            let updates = [0.9, 1.0, 1.1, 1.2].map(|factor| {
                let features = [[0.1, factor], [-3.0 * factor, 0.2], [9e3, 4e7 * factor]];
                train_layer(&training.model, &features, LAYERS[0])
            });
            assert_eq!(training.run_round(&updates).clipped_count, 0);
        }
        let segment = training.resolve_plan().statistics.unwrap();
        (segment.coordinate_bound, read_channels(&training.model))
    });
    assert_eq!([fine_steps, coarse_steps], [32_767, 2_386]);
    for (actual, expected) in actual.iter().zip(expected) {
        let [mean_error, variance_error] =
            [0, 1].map(|index| (actual[index] - expected[index]).abs());
        assert!(
            mean_error < 0.002 * expected[1].sqrt() && variance_error < 0.002 * expected[1],
            "{actual:?}, expected {expected:?}"
        );
    }
}
