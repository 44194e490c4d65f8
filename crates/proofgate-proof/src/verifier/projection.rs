//! The projection of a masked update, which replaces it in verification.

use serde::{Deserialize, Serialize};

use crate::arithmetic::modulus::BLOCK_LEN;
use crate::error::VerifyError;
use crate::layout::parameters::RoundContext;
use crate::protocol::encoding::check_length;
use crate::protocol::link::LinkTests;
use crate::protocol::messages::{Commitment, Header, read_masked_update_digest, split_proof};
use crate::protocol::transcript::Transcript;

/// The number of bytes that are hashed and then projected, so that they are read from memory once.
const STEP_LEN: usize = 1 << 18;

/// All that a verifier needs of a masked update. It is valid for one submission only.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Projection {
    pub(crate) segments: Vec<SegmentProjection>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SegmentProjection {
    pub link_seed: [u8; 32],
    /// `<r_m, y> mod q`.
    pub residues: Vec<u32>,
}

/// Checks the length, digest and encoding of `masked_update`, and projects it for the verifiers.
pub fn project(
    context: &RoundContext,
    bank: u32,
    commitment: &[u8],
    proof: &[u8],
    masked_update: &[u8],
) -> Result<Projection, VerifyError> {
    let parameters = &context.parameters;
    let mut projector = Projector::new(context, bank, commitment, proof)?;
    check_length(
        "masked update",
        masked_update,
        parameters.get_masked_update_len(),
    )?;
    let mut hasher = blake3::Hasher::new();
    for bytes in masked_update.chunks(STEP_LEN) {
        hasher.update(bytes);
        projector.update(bytes);
    }
    if hasher.finalize() != read_masked_update_digest(parameters, commitment)? {
        return Err(VerifyError::Digest);
    }
    projector.finish()
}

/// Projects a masked update as its bytes arrive.
///
/// It does not hash them: the caller must compare their BLAKE3 hash with
/// [`read_masked_update_digest`] before it uses the projection.
pub struct Projector {
    link_tests: Vec<LinkTests>,
    /// The projection of the complete blocks so far, or their first encoding error.
    result: Result<Projection, VerifyError>,
    /// The bytes of an incomplete block.
    carry: Vec<u8>,
    byte_count: usize,
    expected_byte_count: usize,
}

impl Projector {
    /// Derives the link tests of the submission.
    pub fn new(
        context: &RoundContext,
        bank: u32,
        commitment: &[u8],
        proof: &[u8],
    ) -> Result<Self, VerifyError> {
        let commitment = Commitment::decode(&context.parameters, commitment)?;
        let (mut link_tests, mut segments) = (Vec::new(), Vec::new());
        for (segment, proof) in split_proof(&context.parameters, proof)? {
            let (header, _) = Header::decode(segment, proof)?;
            let link_seed =
                Transcript::new(context, segment, bank).absorb_header(&commitment, &header);
            link_tests.push(LinkTests::new(segment, &link_seed));
            let residues = vec![0; segment.modulus.get_link_test_count()];
            segments.push(SegmentProjection {
                link_seed,
                residues,
            });
        }
        Ok(Self {
            link_tests,
            result: Ok(Projection { segments }),
            carry: Vec::new(),
            byte_count: 0,
            expected_byte_count: context.parameters.get_masked_update_len(),
        })
    }

    /// Takes the next bytes of the masked update, of any length.
    pub fn update(&mut self, mut bytes: &[u8]) {
        while !bytes.is_empty() {
            let consumed_len = self.consume_prefix(bytes).unwrap_or_else(|error| {
                self.result = Err(error);
                bytes.len()
            });
            self.byte_count += consumed_len;
            bytes = &bytes[consumed_len..];
        }
    }

    /// Checks the length and the encoding of the masked update, and returns its projection.
    pub fn finish(self) -> Result<Projection, VerifyError> {
        if self.byte_count != self.expected_byte_count {
            return Err(VerifyError::Length {
                name: "masked update",
                expected: self.expected_byte_count,
                actual: self.byte_count,
            });
        }
        self.result
    }

    /// Consumes whole blocks of one segment, or a part of one block. Returns their length.
    fn consume_prefix(&mut self, bytes: &[u8]) -> Result<usize, VerifyError> {
        let current = (self.link_tests.iter())
            .find(|tests| self.byte_count < tests.parameters.end.masked_update_byte);
        let (Some(tests), Ok(projection)) = (current, &mut self.result) else {
            return Ok(bytes.len());
        };
        let (segment, modulus) = (&tests.parameters, tests.parameters.modulus);
        let block_byte_len = modulus.get_packed_len(BLOCK_LEN);
        let start =
            (self.byte_count - segment.start.masked_update_byte) / block_byte_len * BLOCK_LEN;
        let mut add_blocks = |packed: &[u8]| {
            let end = segment
                .get_dimension()
                .min(start + packed.len() / block_byte_len * BLOCK_LEN);
            let terms = tests.project_range(start..end, |index, tile| {
                let indices = (index - start..).step_by(segment.column_count);
                (indices.zip(tile.chunks_mut(BLOCK_LEN)))
                    .try_for_each(|(index, block)| modulus.unpack(packed, index, block))
            })?;
            modulus.add_vector(&mut projection.segments[segment.index].residues, &terms);
            Ok(())
        };
        let available_len = bytes
            .len()
            .min(segment.end.masked_update_byte - self.byte_count);
        let whole_len = available_len - available_len % block_byte_len;
        if self.carry.is_empty() && whole_len != 0 {
            return add_blocks(&bytes[..whole_len]).map(|()| whole_len);
        }
        let carried_len = available_len.min(block_byte_len - self.carry.len());
        self.carry.extend_from_slice(&bytes[..carried_len]);
        if self.carry.len() == block_byte_len {
            add_blocks(&self.carry)?;
            self.carry.clear();
        }
        Ok(carried_len)
    }
}
