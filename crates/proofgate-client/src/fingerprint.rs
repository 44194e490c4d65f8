//! Tells a repeated update from a different one, without keeping either.

use proofgate_core::{Digest, encoding};
use proofgate_model::{ClipReport, ModelUpdate};
use serde::{Deserialize, Serialize};

use crate::Update;

/// Covers the rounding error of a sum of up to 2^26 squares in any order.
const NORM_TOLERANCE: f64 = 1e-8;

/// The digests of an update's weights and statistics.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct UpdateDigests {
    pub with_metrics: Digest,
    /// Releases 0.2 and 0.3 stored none.
    pub without_metrics: Option<Digest>,
}

#[derive(Clone, Copy, Debug)]
pub(crate) struct UpdateFingerprint {
    pub digests: UpdateDigests,
    /// Covers neither the statistics nor the metrics.
    pub weights_digest: Digest,
    /// Whether it changes no weight and no statistic, as that of a bank that only reports metrics.
    pub is_zero: bool,
    /// `None` for an update that the caller has quantized.
    l2_norm: Option<f64>,
}

impl UpdateFingerprint {
    pub fn compute(update: &Update) -> Self {
        let mut hasher = blake3::Hasher::new_derive_key("proofgate/update-fingerprint/v1");
        let mut moments = Vec::new();
        let l2_norm = match update {
            Update::Floats(ModelUpdate {
                weights,
                statistics,
                constant_inputs: _,
                metrics,
                equal_ranges: _,
            }) => {
                moments.extend(statistics.iter().map(|[_, own]| (own.mean, own.variance)));
                hasher
                    .update(b"f32")
                    .update(&encoding::encode(&(&moments, metrics)));
                hasher.update(bytemuck::cast_slice(weights));
                let squares = weights.iter().map(|&value| f64::from(value).powi(2));
                Some(squares.sum::<f64>().sqrt())
            }
            Update::Quantized(values) => {
                hasher.update(b"i16").update(bytemuck::cast_slice(values));
                None
            }
        };
        let weights_digest = Digest::compute(match update {
            Update::Floats(update) => bytemuck::cast_slice(&update.weights),
            Update::Quantized(values) => bytemuck::cast_slice(values),
        });
        let is_zero = match update {
            Update::Floats(update) => {
                l2_norm == Some(0.0) && update.statistics.iter().all(|[start, own]| start == own)
            }
            Update::Quantized(values) => values.iter().all(|&value| value == 0),
        };
        let without_metrics = Digest::compute(&encoding::encode(&(weights_digest, moments)));
        Self {
            digests: UpdateDigests {
                with_metrics: Digest(hasher.finalize().into()),
                without_metrics: Some(without_metrics),
            },
            weights_digest,
            is_zero,
            l2_norm,
        }
    }

    /// Compares the weights and the statistics with those of a saved submission. One that release 0.1
    /// saved has no `stored` digests, and only the norm in its `clipping` can be compared.
    pub fn is_match(&self, stored: Option<UpdateDigests>, clipping: Option<ClipReport>) -> bool {
        match (stored, self.l2_norm.zip(clipping)) {
            (Some(stored), _) => {
                stored.without_metrics == self.digests.without_metrics
                    || stored.with_metrics == self.digests.with_metrics
            }
            (None, Some((l2_norm, clipping))) => {
                (l2_norm - clipping.original_l2_norm).abs() <= NORM_TOLERANCE * l2_norm
            }
            (None, None) => false,
        }
    }
}
