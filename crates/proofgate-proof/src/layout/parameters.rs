//! The public parameters of a round.

use crate::error::ParameterError;
use crate::layout::segment::{LayoutVersion, Offsets, SegmentBounds, SegmentParameters};

const MAX_SEGMENT_COUNT: usize = 4;
const MAX_SUBSET_COUNT: u64 = 128;

/// The sizes and bounds of a round. Every byte length follows from them.
///
/// An update is the concatenation of 1 to 4 segments, each with its own bounds and masking modulus.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Parameters {
    /// The entries from `segment_count` on repeat the first.
    segments: [SegmentParameters; MAX_SEGMENT_COUNT],
    segment_count: usize,
}

impl Parameters {
    /// Returns the parameters of a round with one segment; see [`Self::from_segments`].
    pub fn new(
        dimension: usize,
        coordinate_bound: u16,
        squared_norm_bound: u64,
        max_participants: u32,
        subset_count: usize,
    ) -> Result<Self, ParameterError> {
        let bounds = SegmentBounds {
            dimension,
            coordinate_bound,
            squared_norm_bound,
        };
        Self::from_segments(&[bounds], max_participants, subset_count)
    }

    /// Checks every limit, and selects per segment the smallest masking modulus in which
    /// `max_participants` updates sum without overflow; one of weight `w` counts `w` times. A sum of
    /// more updates can overflow, and then fails the audit.
    pub fn from_segments(
        bounds: &[SegmentBounds],
        max_participants: u32,
        subset_count: usize,
    ) -> Result<Self, ParameterError> {
        Self::from_version(LayoutVersion::Two, bounds, max_participants, subset_count)
    }

    /// Does the same as [`Self::from_segments`], with the layout of `version`.
    pub fn from_version(
        version: LayoutVersion,
        bounds: &[SegmentBounds],
        max_participants: u32,
        subset_count: usize,
    ) -> Result<Self, ParameterError> {
        for (name, value, maximum) in [
            (
                "segment_count",
                bounds.len() as u64,
                MAX_SEGMENT_COUNT as u64,
            ),
            ("max_participants", max_participants.into(), u32::MAX.into()),
            ("subset_count", subset_count as u64, MAX_SUBSET_COUNT),
        ] {
            ParameterError::check_range(name, value, 1..=maximum)?;
        }
        let first =
            SegmentParameters::new(version, None, bounds[0], max_participants, subset_count)?;
        let mut segments = [first; MAX_SEGMENT_COUNT];
        for index in 1..bounds.len() {
            let previous = Some(&segments[index - 1]);
            segments[index] = SegmentParameters::new(
                version,
                previous,
                bounds[index],
                max_participants,
                subset_count,
            )?;
        }
        Ok(Self {
            segments,
            segment_count: bounds.len(),
        })
    }

    /// Makes every bank count once in the sum of the last segment, whatever its weight.
    pub fn with_unweighted_last_segment(mut self) -> Self {
        self.segments[self.segment_count - 1].is_weighted = false;
        self
    }

    /// The bounds of the first segment.
    pub fn get_first_bounds(&self) -> SegmentBounds {
        self.segments[0].bounds
    }

    /// The number of coordinates of all segments.
    pub fn get_dimension(&self) -> usize {
        self.get_end().coordinate
    }

    /// The number of coordinator subsets, each of which contributes one mask.
    pub fn get_subset_count(&self) -> usize {
        self.segments[0].get_subset_count()
    }

    /// The exact byte length of a commitment.
    pub fn get_commitment_len(&self) -> usize {
        1 + 32 * (self.get_end().row + self.get_subset_count() + 1)
    }

    /// The exact byte length of a proof.
    pub fn get_proof_len(&self) -> usize {
        self.get_end().proof_byte
    }

    /// The exact byte length of a masked update.
    pub fn get_masked_update_len(&self) -> usize {
        self.get_end().masked_update_byte
    }

    pub(crate) fn get_segments(&self) -> &[SegmentParameters] {
        &self.segments[..self.segment_count]
    }

    /// The lengths of the sequences that concatenate all segments.
    pub(crate) fn get_end(&self) -> Offsets {
        self.segments[self.segment_count - 1].end
    }

    /// The number of column generators: that of the widest segment. Any other uses a prefix of them.
    pub fn get_generator_count(&self) -> usize {
        let column_counts = self.get_segments().iter().map(|it| it.column_count);
        column_counts.max().expect("a round has a segment")
    }
}

/// The public statement that all proofs of one round share.
#[derive(Clone, Debug)]
pub struct RoundContext {
    /// The random identifier of the cluster.
    pub cluster_id: [u8; 32],
    /// The round number, which a cluster never reuses.
    pub round: u64,
    /// The hash of the model that the round trains.
    pub model_hash: [u8; 32],
    /// The sizes and bounds of the round.
    pub parameters: Parameters,
    /// The HPKE public key of each subset.
    pub subset_keys: Vec<[u8; 32]>,
}

impl RoundContext {
    /// Hashes every field, and the index of `segment`. Only the last field has a variable length.
    ///
    /// A round with one segment has its own domain, and neither a count nor an index.
    pub(crate) fn compute_digest(&self, segment: &SegmentParameters) -> [u8; 32] {
        let segments = self.parameters.get_segments();
        let mut integers = vec![self.round];
        let domain = if segments.len() == 1 {
            "proofgate v1 round context"
        } else {
            integers.extend([segments.len() as u64, segment.index as u64]);
            "proofgate v2 round context"
        };
        for segment in segments {
            integers.extend([
                segment.get_dimension() as u64,
                segment.get_coordinate_bound().into(),
                segment.get_squared_norm_bound(),
                segment.column_count as u64,
                segment.digits.count as u64,
                segment.modulus.value.into(),
            ]);
        }
        integers.push(self.parameters.get_subset_count() as u64);
        let mut hasher = blake3::Hasher::new_derive_key(domain);
        hasher.update(&self.cluster_id).update(&self.model_hash);
        for integer in integers {
            hasher.update(&integer.to_le_bytes());
        }
        hasher
            .update(self.subset_keys.as_flattened())
            .finalize()
            .into()
    }
}
