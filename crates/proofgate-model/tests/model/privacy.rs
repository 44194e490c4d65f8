//! What two published models reveal.

use proofgate_model::{Model, ModelUpdate};

use crate::support::*;

/// Only noise would hide it, and the service adds none.
#[test]
#[should_panic(expected = "known issue: the model shows the trained row")]
fn known_issue_published_models_do_not_show_which_row_was_trained() {
    let mut training = Training::new("", Model::from_flat(&[0.0; 100]).unwrap());
    let updates = Vec::from_iter((0..10).map(|bank| {
        let mut weights = vec![0.0; 100];
        weights[7 * bank] = 0.1;
        ModelUpdate::from(weights)
    }));
    training.run_round(&updates);
    let changed_count = training
        .model
        .to_flat()
        .iter()
        .filter(|&&weight| weight != 0.0)
        .count();
    assert_ne!(
        changed_count, 10,
        "known issue: the model shows the trained row of each bank"
    );
}
