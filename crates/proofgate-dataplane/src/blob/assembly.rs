//! The chunks of one blob, as they arrive from several sources. No I/O and no clock.

use std::ops::Range;

use bytes::{Buf, Bytes};
use proofgate_core::{BlobRef, Principal};

use super::chunks::{ChainingValue, ChunkedBlob, count_chunks, get_byte_range, verify_chunk};

/// A probe reads an eighth of what is missing, within these numbers of chunks. It cannot be verified
/// at once, so this is the most that a lying source can waste.
const PROBE_DIVISOR: usize = 8;
const MIN_PROBE_CHUNKS: usize = 4;
const MAX_PROBE_CHUNKS: usize = 256;

pub(super) struct Assembly {
    blob: BlobRef,
    bytes: Vec<u8>,
    /// The chaining value before each chunk, and then the hash of the blob.
    chaining_values: Vec<ChainingValue>,
    /// The sender of each chunk that is not verified yet, if it has arrived. All later chunks are verified.
    unverified: Vec<Option<Principal>>,
    /// The end of the chunks that earlier probes were given.
    probe_end: usize,
    liars: Vec<Principal>,
}

impl Assembly {
    pub fn new(blob: BlobRef) -> Self {
        let chunk_count = count_chunks(blob.length);
        Self {
            blob,
            bytes: vec![0; blob.length as usize],
            chaining_values: vec![blob.hash.0; chunk_count + 1],
            unverified: vec![None; chunk_count],
            probe_end: 0,
            liars: Vec::new(),
        }
    }

    /// Returns the chunks that are not verified yet. The last of them is missing.
    pub fn get_remaining_chunks(&self) -> Range<usize> {
        0..self.unverified.len()
    }

    /// Returns whether `source` has sent a wrong chunk.
    pub fn is_liar(&self, source: Principal) -> bool {
        self.liars.contains(&source)
    }

    /// Selects the chunks that are needed last, so that a probe duplicates nothing, unless few remain.
    pub fn assign_probe_chunks(&mut self) -> Range<usize> {
        let remaining_count = self.unverified.len();
        let count = (remaining_count / PROBE_DIVISOR).clamp(MIN_PROBE_CHUNKS, MAX_PROBE_CHUNKS);
        self.probe_end = remaining_count.min(self.probe_end + count);
        self.probe_end.saturating_sub(count)..self.probe_end
    }

    /// Returns the number of bytes that a stream holds for the chunk at `index`.
    pub fn count_stream_bytes(&self, index: usize) -> usize {
        size_of::<ChainingValue>() + get_byte_range(self.blob.length, index).len()
    }

    /// Takes the chunk at `index` out of `stream`, and verifies every chunk that can be verified then.
    pub fn store_chunk(&mut self, source: Principal, index: usize, stream: &mut impl Buf) {
        if self.is_liar(source) || self.unverified.get(index) != Some(&None) {
            return stream.advance(self.count_stream_bytes(index));
        }
        stream.copy_to_slice(&mut self.chaining_values[index]);
        stream.copy_to_slice(&mut self.bytes[get_byte_range(self.blob.length, index)]);
        self.unverified[index] = Some(source);
        while let Some(&Some(sender)) = self.unverified.last() {
            let (length, index) = (self.blob.length, self.unverified.len() - 1);
            let [before, after] = [index, index + 1].map(|index| &self.chaining_values[index]);
            if verify_chunk(
                length,
                index,
                before,
                &self.bytes[get_byte_range(length, index)],
                after,
            ) {
                self.unverified.pop();
            } else {
                self.liars.push(sender);
                self.unverified
                    .iter_mut()
                    .for_each(|other| _ = other.take_if(|other| *other == sender));
            }
        }
    }

    /// Returns the blob, once every chunk is verified.
    pub fn into_blob(mut self) -> ChunkedBlob {
        assert!(self.unverified.is_empty());
        self.chaining_values.pop();
        ChunkedBlob {
            reference: self.blob,
            bytes: self.bytes.into(),
            chaining_values: Bytes::from(self.chaining_values.into_flattened()),
        }
    }
}
