//! Checks a body against its header and projects its masked update, in one pass over its bytes.

use std::sync::Arc;

use proofgate_core::{Body, Digest, Header, Refusal};
use proofgate_proof::{Projection, Projector, RoundContext};

/// BLAKE3 uses its widest vectors only on whole multiples of this length.
const HASH_STEP_BYTES: usize = 16 * 1_024;

/// The bytes are not those that the header names.
#[derive(Debug)]
pub struct Mismatch(pub Refusal);

/// The state of one pass. It holds the commitment and the proof until both have arrived, and then only what
/// the projection needs of them.
pub struct Digester {
    context: Arc<RoundContext>,
    header: Header,
    length: usize,
    /// The commitment and the proof so far, or later the end of the masked update that is not hashed yet.
    buffer: Vec<u8>,
    hasher: blake3::Hasher,
    /// Set once the proof is complete.
    projector: Option<Result<Projector, Refusal>>,
}

impl Digester {
    /// Starts a pass over the body of `header`.
    pub fn new(context: Arc<RoundContext>, header: Header) -> Self {
        Self {
            context,
            header,
            length: 0,
            buffer: Vec::new(),
            hasher: blake3::Hasher::new(),
            projector: None,
        }
    }

    /// Adds the next bytes of the body.
    pub fn update(&mut self, mut bytes: &[u8]) -> Result<(), Mismatch> {
        self.length += bytes.len();
        let parameters = &self.context.parameters;
        if self.projector.is_none() {
            let proof_end = Body::get_proof_end(parameters);
            self.buffer.reserve_exact(proof_end - self.buffer.len());
            if !fill_buffer(&mut self.buffer, proof_end, &mut bytes) {
                return Ok(());
            }
            let head = std::mem::take(&mut self.buffer);
            let (commitment, proof) =
                (self.header.open_proof(parameters, &head)).map_err(Mismatch)?;
            let projector = Projector::new(&self.context, self.header.bank.0, commitment, proof);
            self.projector = Some(projector.map_err(Refusal::from));
        }
        // The hash reads sequentially, and so loads the bytes into the cache for the projection.
        let masked_bytes = bytes;
        if self.buffer.is_empty() || fill_buffer(&mut self.buffer, HASH_STEP_BYTES, &mut bytes) {
            let (steps, remainder) = bytes.split_at(bytes.len() - bytes.len() % HASH_STEP_BYTES);
            self.hasher.update(&self.buffer).update(steps);
            remainder.clone_into(&mut self.buffer);
        }
        if let Some(Ok(projector)) = &mut self.projector {
            projector.update(masked_bytes);
        }
        Ok(())
    }

    /// Returns the projection, or why the body that the header names is malformed.
    pub fn finish(mut self) -> Result<Result<Projection, Refusal>, Mismatch> {
        let expected_length = Body::get_length(&self.context.parameters);
        Refusal::check_length("body", expected_length, self.length as u64).map_err(Mismatch)?;
        let digest = Digest(self.hasher.update(&self.buffer).finalize().into());
        Refusal::check_digest("masked update", self.header.masked_update, digest)
            .map_err(Mismatch)?;
        let projector = self.projector.expect("a whole body includes its proof");
        Ok(projector.and_then(|projector| Ok(projector.finish()?)))
    }
}

/// Moves the start of `bytes` to `buffer` until that has `length` bytes, and returns whether it has.
fn fill_buffer(buffer: &mut Vec<u8>, length: usize, bytes: &mut &[u8]) -> bool {
    let (moved, remainder) = bytes.split_at(bytes.len().min(length - buffer.len()));
    buffer.extend_from_slice(moved);
    *bytes = remainder;
    buffer.len() == length
}
