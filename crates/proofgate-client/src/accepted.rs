//! What a bank gets for an accepted update.

use proofgate_core::Receipt;
use proofgate_model::ClipReport;

/// An accepted submission.
#[derive(Clone, Debug, PartialEq)]
pub struct Accepted {
    /// The receipt.
    pub receipt: Receipt,
    /// How the update was clipped; `None` for [`Update::Quantized`](crate::Update::Quantized).
    pub clipping: Option<ClipReport>,
}
