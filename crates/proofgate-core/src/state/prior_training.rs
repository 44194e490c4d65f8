//! What a restored cluster takes over from the rounds that trained its model in another cluster.

use std::fmt;

use proofgate_model::{NormSummary, UpdateProfile};
use serde::{Deserialize, Serialize};

use crate::{Digest, ModelState};

/// What the next plan of a model depends on, besides the settings and the roster.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct PriorTraining {
    /// The hash of the model.
    pub model: Digest,
    /// The number of rounds that have trained it.
    pub round_count: u64,
    /// The step gain that follows from the last of them, if the next round has weights.
    pub step_gain: f64,
    /// The [profile](UpdateProfile) of the weights.
    pub weights: Option<NormSummary>,
    /// That of the statistics.
    pub statistics: Option<NormSummary>,
}

impl PriorTraining {
    /// Returns whether no norm is negative or NaN, and the gain is from 1 to 1,000.
    pub(super) fn is_valid(&self) -> bool {
        let mut summaries = self.weights.iter().chain(&self.statistics);
        summaries.all(|it| it.median >= 0.0 && it.bound >= 0.0)
            && (1.0..=1e3).contains(&self.step_gain)
    }

    /// Gives `state` these norms.
    pub(super) fn apply_to(&self, state: &mut ModelState) {
        state.profile = UpdateProfile {
            weights: self.weights,
            statistics: self.statistics,
            ..state.profile
        };
    }
}

impl fmt::Display for PriorTraining {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let (model, round_count) = (self.model, self.round_count);
        write!(
            formatter,
            "continue model {model} after {round_count} rounds"
        )
    }
}
