//! The RPCs that stream blobs. Coordinators and ingest nodes serve them.
//!
//! Chunks follow the response, last first, each preceded by the 32 bytes of SHA-256's state before it.

use std::ops::Range;

use proofgate_core::{BlobRef, Certificate, Digest};

/// Streams part of a model, an optimizer state, an aggregate, a compact step or a list of participants.
#[derive(Clone, Debug)]
pub enum ReadBlob {
    /// The chunks with these indices. Those past the end of the blob are ignored.
    Chunks(BlobRef, Range<usize>),
    /// The same in ascending order, for a caller whose current source is slow. A busy node answers `Aborted`.
    Probe {
        /// The blob.
        blob: BlobRef,
        /// The indices of the chunks.
        chunks: Range<usize>,
        /// The bytes per second for which the caller would move to this node.
        min_rate: u64,
    },
    /// Only the state before each chunk, first to last. It shows which chunks of an earlier model are unchanged.
    ChainingValues(BlobRef),
}

impl ReadBlob {
    /// Returns the blob.
    pub fn get_blob(&self) -> BlobRef {
        let (Self::Chunks(blob, _) | Self::Probe { blob, .. } | Self::ChainingValues(blob)) = self;
        *blob
    }
}

/// Waits without a time limit for the certificate of a round, which is the response, and then
/// streams the blob that [`Self::select_blob`] names. No round trip follows the certificate.
#[derive(Clone, Copy, Debug)]
pub struct SubscribeToResult {
    /// The round.
    pub round: u64,
    /// The digest of its announcement. Coordinators tell that to enrolled banks only, so it admits
    /// the caller to an ingest node, which has no roster.
    pub announcement: Digest,
    /// Whether the caller holds the round's model and, for an exact step, its optimizer state.
    pub can_derive: bool,
}

impl SubscribeToResult {
    /// Returns the smallest blob from which the caller obtains the model, unless that is unchanged.
    pub fn select_blob(&self, certificate: &Certificate) -> Option<BlobRef> {
        let (input, model) = (
            certificate.get_publication()?.get_derivation_input(),
            certificate.state.model,
        );
        Some(if self.can_derive && input.length < model.length {
            input
        } else {
            model
        })
    }
}

proofgate_core::include_conversions!("blob");
