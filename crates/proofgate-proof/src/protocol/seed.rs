//! The seed that a bank shares with one subset, and everything derived from it.

use zeroize::Zeroizing;

use crate::arithmetic::field::SecretScalars;
use crate::arithmetic::modulus::Modulus;
use crate::layout::parameters::RoundContext;
use crate::layout::segment::SegmentParameters;
use crate::primitives::encapsulation::{decapsulate_secret, encapsulate_secret};
use crate::primitives::keys::SecretKey;
use crate::primitives::stream::{ResidueStream, Stream, StreamKey};

/// Separates the keys derived from one seed.
#[derive(Clone, Copy)]
pub enum Purpose {
    Mask,
    RowBlinders,
    ProofBlinders,
    LinkPads,
    ClaimTag,
    Segment,
}

pub struct MaskSeed(Zeroizing<[u8; 32]>);

impl MaskSeed {
    /// Returns an encapsulation to `subset` and its seed, or `None` for an unusable subset key.
    pub fn encapsulate(
        context: &RoundContext,
        bank: u32,
        subset: usize,
        randomness: &mut Stream,
    ) -> Option<([u8; 32], Self)> {
        let info = build_info(context, bank, subset);
        let (encapsulation, secret) =
            encapsulate_secret(context.subset_keys.get(subset)?, &info, randomness)?;
        Some((encapsulation, Self(secret)))
    }

    pub fn decapsulate(
        context: &RoundContext,
        bank: u32,
        subset: usize,
        encapsulation: &[u8; 32],
        key: &SecretKey,
    ) -> Option<Self> {
        decapsulate_secret(key, encapsulation, &build_info(context, bank, subset)).map(Self)
    }

    pub fn derive_key(&self, purpose: Purpose, suffix: &[u8]) -> StreamKey {
        let label = match purpose {
            Purpose::Mask => "mask",
            Purpose::RowBlinders => "row blinders",
            Purpose::ProofBlinders => "proof blinders",
            Purpose::LinkPads => "link pads",
            Purpose::ClaimTag => "claim tag",
            Purpose::Segment => "segment",
        };
        StreamKey::derive(&self.0, label, suffix)
    }

    /// Derives the seed of `segment` from the encapsulated one, which is that of the first segment.
    pub fn derive_segment_seed(&self, segment: &SegmentParameters) -> Self {
        match segment.index {
            0 => Self(self.0.clone()),
            index => Self(self.derive_key(Purpose::Segment, &[index as u8]).0),
        }
    }

    /// The residues `mask_j`.
    pub fn open_mask_stream(&self, modulus: Modulus) -> ResidueStream {
        self.derive_key(Purpose::Mask, &[])
            .open_residue_stream(modulus)
    }

    /// The blinder shares `mu_j[C_r]`.
    pub fn derive_row_blinders(&self, parameters: &SegmentParameters) -> SecretScalars {
        self.derive_key(Purpose::RowBlinders, &[])
            .open_stream()
            .read_scalars(parameters.get_row_count())
    }

    /// The blinder shares `mu_j[A_r]`, followed by `mu_j[S]`.
    pub fn derive_proof_blinders(
        &self,
        parameters: &SegmentParameters,
        nonce: &[u8; 32],
    ) -> SecretScalars {
        let mut stream = self.derive_key(Purpose::ProofBlinders, nonce).open_stream();
        stream.read_scalars(parameters.get_proof_row_count() + 1)
    }

    /// The pads `kappa_j[m]`.
    pub fn derive_link_pads(
        &self,
        parameters: &SegmentParameters,
        nonce: &[u8; 32],
    ) -> Zeroizing<Vec<u32>> {
        let key = self.derive_key(Purpose::LinkPads, nonce);
        Zeroizing::new(
            key.generate_residues(parameters.modulus, parameters.modulus.get_link_test_count()),
        )
    }

    pub fn compute_tag(&self, message: &[u8]) -> [u8; 32] {
        *self.derive_key(Purpose::ClaimTag, message).0
    }
}

fn build_info(context: &RoundContext, bank: u32, subset: usize) -> Vec<u8> {
    [
        b"proofgate v1 mask".as_slice(),
        &context.cluster_id,
        &context.round.to_le_bytes(),
        &bank.to_le_bytes(),
        &(subset as u64).to_le_bytes(),
    ]
    .concat()
}
