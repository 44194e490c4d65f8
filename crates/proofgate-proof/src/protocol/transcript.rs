//! The Fiat-Shamir transcript: the one schedule of messages and challenges for both parties.

use std::mem;

use crate::arithmetic::field::{Scalar, decode_scalar, encode_scalar};
use crate::layout::parameters::RoundContext;
use crate::layout::segment::SegmentParameters;
use crate::protocol::messages::{
    Announcement, Children, Commitment, Header, LinkMessage, Proof, Round,
};

/// The challenges derived so far.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Challenges {
    pub link_seed: [u8; 32],
    /// Per digit, the point at which the lookup identity is tested.
    pub thetas: Vec<Scalar>,
    /// The weight of the norm constraint.
    pub alpha: Scalar,
    /// The weights of the link constraints.
    pub betas: Vec<Scalar>,
    /// `u`: one challenge per row round and column round.
    pub point: Vec<Scalar>,
    /// The queries to the layers of the fraction tree, from the root to the leaves.
    pub queries: Vec<Query>,
    /// The base of the weights of the layer constraints.
    pub eta: Scalar,
    /// The base of the weights of the slack bit constraints.
    pub gamma: Scalar,
    /// The base of the weights of the three vectors in the opening.
    pub delta: Scalar,
    /// `c`, the challenge of the sigma protocol.
    pub sigma: Scalar,
}

/// Selects the value `numerators(point) + lambda * denominators(point)` of one layer.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Query {
    /// `xi`, followed by the round challenges of the layer above.
    pub point: Vec<Scalar>,
    pub lambda: Scalar,
}

impl Challenges {
    /// The latest query, which is the one to the leaves when all layers are absorbed.
    pub fn get_last_query(&self) -> &Query {
        self.queries.last().expect("the root has a query")
    }
}

/// A hash chain: each message is hashed with the previous state as the key.
pub struct Transcript {
    parameters: SegmentParameters,
    state: [u8; 32],
    /// The round challenges of the current layer.
    layer_point: Vec<Scalar>,
    pub challenges: Challenges,
}

impl Transcript {
    pub fn new(context: &RoundContext, parameters: &SegmentParameters, bank: u32) -> Self {
        let mut hasher = blake3::Hasher::new_derive_key("proofgate v1 transcript");
        hasher
            .update(&context.compute_digest(parameters))
            .update(&bank.to_le_bytes());
        Self {
            parameters: *parameters,
            state: hasher.finalize().into(),
            layer_point: Vec::new(),
            challenges: Challenges {
                queries: vec![Query::default()],
                ..Default::default()
            },
        }
    }

    /// Derives all challenges of a complete proof.
    pub fn replay(
        context: &RoundContext,
        parameters: &SegmentParameters,
        bank: u32,
        commitment: &Commitment,
        proof: &Proof,
    ) -> Challenges {
        let mut transcript = Self::new(context, parameters, bank);
        transcript.absorb_header(commitment, &proof.header);
        transcript.absorb_link(&proof.link);
        let (row_rounds, column_rounds) = proof.rounds.split_at(parameters.get_row_rounds().end);
        for round in row_rounds {
            transcript.absorb_round(round);
        }
        let mut layer_rounds = proof.layer_rounds.iter();
        for (layer, children) in proof.children.iter().enumerate() {
            for round in layer_rounds.by_ref().take(layer) {
                transcript.absorb_layer_round(round);
            }
            transcript.absorb_children(children);
        }
        for round in column_rounds {
            transcript.absorb_round(round);
        }
        transcript.absorb_evaluations(&proof.evaluations);
        transcript.absorb_announcement(&proof.announcement);
        transcript.challenges
    }

    /// Absorbs the commitment to all segments. Derives `link_seed`, which it returns, and `thetas`.
    pub fn absorb_header(&mut self, commitment: &Commitment, header: &Header) -> [u8; 32] {
        let mut message = commitment.encode();
        header.write(&mut message);
        let mut output = self.absorb(&message);
        self.challenges.link_seed = output.read_bytes();
        self.challenges.thetas = output.read_scalars(self.parameters.digits.count);
        self.challenges.link_seed
    }

    /// Derives `alpha` and `betas`.
    pub fn absorb_link(&mut self, link: &LinkMessage) {
        let mut message = Vec::new();
        link.write(&mut message);
        let mut output = self.absorb(&message);
        self.challenges.alpha = output.read_scalar();
        self.challenges.betas = output.read_scalars(self.parameters.modulus.get_link_test_count());
    }

    /// Derives and returns the challenge of a row round or a column round.
    pub fn absorb_round(&mut self, round: &Round) -> Scalar {
        let challenge = self.absorb_scalars(round).read_scalar();
        self.challenges.point.push(challenge);
        challenge
    }

    /// Derives and returns the challenge of a round of the current layer.
    pub fn absorb_layer_round(&mut self, round: &Round) -> Scalar {
        let challenge = self.absorb_scalars(round).read_scalar();
        self.layer_point.push(challenge);
        challenge
    }

    /// Derives the query to the next layer. The last layer also derives `eta`.
    pub fn absorb_children(&mut self, children: &Children) {
        let mut output = self.absorb_scalars(children);
        let mut point = mem::take(&mut self.layer_point);
        point.insert(0, output.read_scalar());
        let lambda = output.read_scalar();
        if point.len() == self.parameters.get_layer_count() {
            self.challenges.eta = output.read_scalar();
        }
        self.challenges.queries.push(Query { point, lambda });
    }

    /// Derives `gamma` and `delta`.
    pub fn absorb_evaluations(&mut self, evaluations: &[Scalar; 3]) {
        let mut output = self.absorb_scalars(evaluations);
        self.challenges.gamma = output.read_scalar();
        self.challenges.delta = output.read_scalar();
    }

    /// Derives `sigma`.
    pub fn absorb_announcement(&mut self, announcement: &Announcement) {
        let mut message = Vec::new();
        announcement.write(&mut message);
        self.challenges.sigma = self.absorb(&message).read_scalar();
    }

    fn absorb_scalars<const N: usize>(&mut self, scalars: &[Scalar; N]) -> Output {
        self.absorb(scalars.each_ref().map(encode_scalar).as_flattened())
    }

    /// The first 32 bytes of the output are the next state, and the challenges follow them.
    fn absorb(&mut self, message: &[u8]) -> Output {
        let mut output = Output {
            reader: blake3::Hasher::new_keyed(&self.state)
                .update(message)
                .finalize_xof(),
            block: [[0; 32]; 2],
            read_count: 0,
        };
        self.state = output.read_bytes();
        output
    }
}

/// Reads whole blocks, because every partial read of `reader` costs a compression.
struct Output {
    reader: blake3::OutputReader,
    block: [[u8; 32]; 2],
    read_count: usize,
}

impl Output {
    fn read_bytes(&mut self) -> [u8; 32] {
        let index = self.read_count % 2;
        if index == 0 {
            self.reader.fill(self.block.as_flattened_mut());
        }
        self.read_count += 1;
        self.block[index]
    }

    /// Returns a scalar that is uniform below `2^252`.
    fn read_scalar(&mut self) -> Scalar {
        let mut bytes = self.read_bytes();
        bytes[31] &= 0x0f;
        decode_scalar(&bytes).expect("the field order exceeds 2^252")
    }

    fn read_scalars(&mut self, count: usize) -> Vec<Scalar> {
        (0..count).map(|_| self.read_scalar()).collect()
    }
}
