//! Adds a range of packed vectors in one pass. Only the residues that fit the first-level cache are ever unpacked.

use std::collections::VecDeque;
use std::ops::Range;

use crate::arithmetic::modulus::CHUNK_LEN;
use crate::layout::multiplier::Multiplier;
use crate::layout::parameters::Parameters;
use crate::protocol::encoding::FORMAT_VERSION;

/// The residues that are read from one term before the next. Shorter reads would defeat the prefetcher.
const SPAN_LEN: usize = 8 * CHUNK_LEN;

#[repr(align(64))]
struct Residues<const LEN: usize>([u32; LEN]);

/// A multiple of some blocks of a packed vector. [`sum_terms`] reports one that is malformed.
pub struct PackedTerm<'a> {
    pieces: VecDeque<&'a [u8]>,
    multiplier: Multiplier,
}

impl<'a> PackedTerm<'a> {
    /// Takes the bytes of a masked update that [`Parameters::get_packed_range`] selects, in pieces of any length.
    pub fn from_update(pieces: impl IntoIterator<Item = &'a [u8]>, multiplier: Multiplier) -> Self {
        Self {
            pieces: pieces.into_iter().collect(),
            multiplier,
        }
    }

    /// Takes a result of [`sum_terms`] for the same blocks.
    pub fn from_range(encoded: &'a [u8]) -> Self {
        Self::from_update(encoded.strip_prefix(&[FORMAT_VERSION]), Multiplier::ONE)
    }

    /// Takes `blocks` of the encoding of a sum of whole masked updates.
    pub fn from_sum(
        parameters: &Parameters,
        encoded: &'a [u8],
        blocks: Range<usize>,
        multiplier: Multiplier,
    ) -> Self {
        let packed = (encoded.strip_prefix(&[FORMAT_VERSION]))
            .filter(|packed| packed.len() == parameters.get_masked_update_len());
        let range = packed.map(|packed| &packed[parameters.get_packed_range(blocks)]);
        Self::from_update(range, multiplier)
    }

    fn count_bytes(&self) -> usize {
        self.pieces.iter().map(|piece| piece.len()).sum()
    }

    /// Returns the next `len` bytes, which exist. They are copied into `buffer` only if a piece ends among them.
    fn read_bytes<'b>(&mut self, len: usize, buffer: &'b mut Vec<u8>) -> &'b [u8]
    where
        'a: 'b,
    {
        buffer.clear();
        loop {
            match self.pieces[0].split_off(..len - buffer.len()) {
                Some(bytes) if buffer.is_empty() => return bytes,
                Some(bytes) => {
                    buffer.extend_from_slice(bytes);
                    return buffer;
                }
                None => buffer.extend_from_slice(self.pieces.pop_front().unwrap_or_default()),
            }
        }
    }
}

/// Returns the versioned, canonical encoding of the sum of `terms` in `blocks`, or the index of a malformed term.
/// For all blocks, that is the encoding of a masked sum. Panics if `blocks` exceeds the block count.
pub fn sum_terms(
    parameters: &Parameters,
    blocks: Range<usize>,
    mut terms: Vec<PackedTerm>,
) -> Result<Vec<u8>, usize> {
    let packed_len = parameters.get_packed_range(blocks.clone()).len();
    if let Some(index) = terms.iter().position(|it| it.count_bytes() != packed_len) {
        return Err(index);
    }
    let (mut output, mut buffer) = (Vec::with_capacity(1 + packed_len), Vec::new());
    output.push(FORMAT_VERSION);
    let (mut span, mut chunk) = (Residues([0; SPAN_LEN]), Residues([0; CHUNK_LEN]));
    for part in parameters.list_parts(blocks) {
        let modulus = part.modulus;
        for start in part.residues.clone().step_by(SPAN_LEN) {
            let sums = &mut span.0[..SPAN_LEN.min(part.residues.end - start)];
            sums.fill(0);
            for (index, term) in terms.iter_mut().enumerate() {
                let factor = term.multiplier.get_factor(part.is_weighted);
                for sums in sums.chunks_mut(CHUNK_LEN) {
                    let packed = term.read_bytes(modulus.get_packed_len(sums.len()), &mut buffer);
                    (modulus.unpack(packed, 0, &mut chunk.0[..sums.len()])).or(Err(index))?;
                    modulus.add_multiple(sums, &chunk.0, factor);
                }
            }
            let offset = output.len();
            output.resize(offset + modulus.get_packed_len(sums.len()), 0);
            modulus.pack(sums, &mut output[offset..]);
        }
    }
    Ok(output)
}

/// Extends `encoded`, which is empty or the encoding of some blocks, by `next`, the encoding of the following ones.
pub fn append_range(encoded: &mut Vec<u8>, next: &[u8]) {
    encoded.extend_from_slice(&next[usize::from(!encoded.is_empty())..]);
}
