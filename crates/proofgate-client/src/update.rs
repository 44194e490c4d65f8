//! A bank's update, and its conversion to the integers that it proves.

use proofgate_core::Announcement;
use proofgate_model::{ClipReport, ModelUpdate, encode_integer_update, encode_update};
use zeroize::{Zeroize, Zeroizing};

use crate::Error;

/// A bank's change to the model, in canonical coordinate order.
pub enum Update {
    /// In model units, as from [`Model::compute_update`](proofgate_model::Model::compute_update),
    /// with the bank's metrics. It is clipped to the bounds and quantized.
    Floats(ModelUpdate),
    /// The weights alone, in steps of the round's scale. Values outside the bounds are
    /// [`Error::Unprovable`].
    Quantized(Vec<i16>),
}

impl From<ModelUpdate> for Update {
    fn from(update: ModelUpdate) -> Self {
        Self::Floats(update)
    }
}

impl From<Vec<f32>> for Update {
    fn from(weights: Vec<f32>) -> Self {
        Self::Floats(weights.into())
    }
}

impl From<Vec<i16>> for Update {
    fn from(weights: Vec<i16>) -> Self {
        Self::Quantized(weights)
    }
}

impl Update {
    /// Returns the integers of all segments, and how the update was clipped. Logs a warning for
    /// every part of the update that a bound has changed.
    pub(crate) fn encode(
        self,
        announcement: &Announcement,
    ) -> Result<(Zeroizing<Vec<i16>>, Option<ClipReport>), Error> {
        let Announcement { round, plan, .. } = announcement;
        let mut update = match self {
            Self::Floats(update) => update,
            Self::Quantized(weights) if weights.len() != plan.dimension => {
                let error = proofgate_proof::ProveError::Dimension {
                    expected: plan.dimension,
                    actual: weights.len(),
                };
                return Err(Error::Unprovable(error.to_string()));
            }
            Self::Quantized(weights) => {
                return Ok((
                    encode_integer_update(plan, weights, &mut rand::rng())?.values,
                    None,
                ));
            }
        };
        let encoded = encode_update(plan, &update, &mut rand::rng());
        update.weights.zeroize();
        let encoded = encoded?;
        if encoded.clipping.are_weights_clipped() {
            tracing::warn!(
                round,
                l2_norm = encoded.clipping.original_l2_norm,
                l2_bound = plan.get_l2_bound(),
                scale_factor = encoded.clipping.l2_scale_factor,
                clipped_coordinate_count = encoded.clipping.clipped_coordinate_count,
                "the update exceeds the round's bounds, and was clipped"
            );
        }
        if let Some((channel, [model, trained])) = encoded.largest_change
            && encoded.clipping.are_statistics_clipped
        {
            tracing::warn!(
                round,
                channel,
                ?model,
                ?trained,
                "the change of the running statistics exceeds the round's bounds, and is clipped unless other banks share it; this channel changed most, so check the unit of its input"
            );
        }
        for metric in plan.list_metrics() {
            let range = metric.minimum..=metric.maximum;
            if let Some(value) = update
                .metrics
                .get(&metric.name)
                .filter(|value| !range.contains(value))
            {
                tracing::warn!(
                    round,
                    metric = metric.name,
                    value,
                    ?range,
                    "the metric is outside its declared range, and was clamped"
                );
            }
        }
        Ok((encoded.values, Some(encoded.clipping)))
    }
}
