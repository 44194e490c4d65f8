//! The Fiat-Shamir transcript: the one schedule of messages and challenges for both parties.

use crate::encoding::write_scalars;
use crate::field::{Scalar, reduce_bytes};
use crate::messages::{Announcement, Commitment, Fold, Header, LinkMessage, Proof, Response};
use crate::parameters::{Parameters, RoundContext};

/// The challenges derived so far.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Challenges {
    pub link_seed: [u8; 32],
    /// The point of the equality polynomial that weights the bit constraints.
    pub tau: Vec<Scalar>,
    /// `u`: one challenge per sumcheck round.
    pub point: Vec<Scalar>,
    /// The weight of the norm constraint.
    pub alpha: Scalar,
    /// The weights of the link constraints.
    pub betas: Vec<Scalar>,
    /// The base of the weights of the slack bit constraints.
    pub gamma: Scalar,
    /// The weight of the update in the opening.
    pub delta: Scalar,
    /// `c`, the challenge of the sigma protocol.
    pub sigma: Scalar,
    /// `e`: one challenge per fold of the opening.
    pub folds: Vec<Scalar>,
}

pub struct Transcript {
    parameters: Parameters,
    hasher: blake3::Hasher,
    pub challenges: Challenges,
}

impl Transcript {
    pub fn new(context: &RoundContext, bank: u32) -> Self {
        let mut hasher = blake3::Hasher::new_derive_key("proofgate v1 transcript");
        hasher
            .update(&context.compute_digest())
            .update(&bank.to_le_bytes());
        Self {
            parameters: context.parameters,
            hasher,
            challenges: Challenges::default(),
        }
    }

    /// Derives all challenges of a complete proof.
    pub fn replay(
        context: &RoundContext,
        bank: u32,
        commitment: &Commitment,
        proof: &Proof,
    ) -> Challenges {
        let mut transcript = Self::new(context, bank);
        transcript.absorb_header(commitment, &proof.header);
        transcript.absorb_link(&proof.link);
        for round in &proof.rounds {
            transcript.absorb_round(round);
        }
        transcript.absorb_evaluations(&proof.evaluations);
        transcript.absorb_announcement(&proof.announcement);
        for fold in &proof.folds {
            transcript.absorb_fold(&proof.response, fold);
        }
        transcript.challenges
    }

    /// Derives and returns `link_seed`.
    pub fn absorb_header(&mut self, commitment: &Commitment, header: &Header) -> [u8; 32] {
        let mut output = self.absorb(|message| {
            message.extend(commitment.encode());
            header.write(message);
        });
        output.0.fill(&mut self.challenges.link_seed);
        self.challenges.link_seed
    }

    /// Derives `tau`.
    pub fn absorb_link(&mut self, link: &LinkMessage) {
        let mut output = self.absorb(|message| link.write(message));
        self.challenges.tau = output.read_scalars(self.parameters.get_sumcheck_round_count());
    }

    /// Derives and returns the round's challenge. The last plane round also derives `alpha` and
    /// `betas`.
    pub fn absorb_round(&mut self, round: &[Scalar; 3]) -> Scalar {
        let mut output = self.absorb(|message| write_scalars(message, round));
        let challenge = output.read_scalar();
        self.challenges.point.push(challenge);
        if self.challenges.point.len() == self.parameters.get_plane_rounds().end {
            self.challenges.alpha = output.read_scalar();
            self.challenges.betas =
                output.read_scalars(self.parameters.modulus.get_link_test_count());
        }
        challenge
    }

    /// Derives `gamma` and `delta`.
    pub fn absorb_evaluations(&mut self, evaluations: &[Scalar; 2]) {
        let mut output = self.absorb(|message| write_scalars(message, evaluations));
        self.challenges.gamma = output.read_scalar();
        self.challenges.delta = output.read_scalar();
    }

    /// Derives `sigma`.
    pub fn absorb_announcement(&mut self, announcement: &Announcement) {
        self.challenges.sigma = self
            .absorb(|message| announcement.write(message))
            .read_scalar();
    }

    /// Derives and returns the fold's challenge. The response fixes the statement that is folded.
    pub fn absorb_fold(&mut self, response: &Response, fold: &Fold) -> Scalar {
        let mut output = self.absorb(|message| {
            response.write(message);
            fold.write(message);
        });
        let challenge = output.read_scalar();
        self.challenges.folds.push(challenge);
        challenge
    }

    /// Appends a length-prefixed message, and returns the hash of the whole transcript.
    fn absorb(&mut self, write_message: impl FnOnce(&mut Vec<u8>)) -> Output {
        let mut message = Vec::new();
        write_message(&mut message);
        self.hasher
            .update(&(message.len() as u64).to_le_bytes())
            .update(&message);
        Output(self.hasher.finalize_xof())
    }
}

struct Output(blake3::OutputReader);

impl Output {
    fn read_scalar(&mut self) -> Scalar {
        let mut bytes = [0; 64];
        self.0.fill(&mut bytes);
        reduce_bytes(&bytes)
    }

    fn read_scalars(&mut self, count: usize) -> Vec<Scalar> {
        (0..count).map(|_| self.read_scalar()).collect()
    }
}
