//! The chunks of one blob, as they arrive from several sources. No I/O and no clock.

use std::ops::Range;

use bytes::{Buf, Bytes};
use proofgate_core::{BlobRef, Principal};

use super::chunks::{
    ChainingValue, ChunkIndex, ChunkedBlob, count_chunks, get_byte_range, verify_chunk,
};

/// A probe reads half of what is missing at most, within these numbers of chunks. It cannot be verified
/// at once, so this is the most that a lying source can waste.
const MIN_PROBE_CHUNKS: usize = 4;
const MAX_PROBE_CHUNKS: usize = 256;

/// A chunk that cannot be verified before the one after it.
#[derive(Clone, Copy)]
enum Slot {
    Missing,
    Received(Principal),
    /// The chunk is from an earlier blob. It leads from the chaining value that this source has
    /// named to this one.
    Reused(Principal, ChainingValue),
}

impl Slot {
    fn get_source(self) -> Option<Principal> {
        match self {
            Self::Missing => None,
            Self::Received(source) | Self::Reused(source, _) => Some(source),
        }
    }
}

pub(super) struct Assembly {
    blob: BlobRef,
    bytes: Vec<u8>,
    /// The chaining value before each chunk, and then the hash of the blob.
    chaining_values: Vec<ChainingValue>,
    /// The chunks that are not verified yet, of which the last is missing. All later ones are verified.
    unverified: Vec<Slot>,
    /// The end of the chunks that earlier probes were given.
    probe_end: usize,
    adversaries: Vec<Principal>,
}

impl Assembly {
    pub fn new(blob: BlobRef) -> Self {
        let chunk_count = count_chunks(blob.length);
        Self {
            blob,
            bytes: vec![0; blob.length as usize],
            chaining_values: vec![blob.hash.0; chunk_count + 1],
            unverified: vec![Slot::Missing; chunk_count],
            probe_end: 0,
            adversaries: Vec::new(),
        }
    }

    /// Takes the chunks that have not changed from `previous`, which has the length of the blob.
    /// `chaining_values` are what `source` says of the blob.
    pub fn reuse_chunks(&mut self, previous: Vec<u8>, source: Principal, chaining_values: &[u8]) {
        let (length, chunk_count) = (self.blob.length, self.unverified.len());
        self.bytes = previous;
        self.chaining_values[..chunk_count]
            .as_flattened_mut()
            .copy_from_slice(chaining_values);
        for (index, [before, after]) in self.chaining_values.array_windows().enumerate() {
            if verify_chunk(
                length,
                index,
                before,
                &self.bytes[get_byte_range(length, index)],
                after,
            ) {
                self.unverified[index] = Slot::Reused(source, *after);
            }
        }
        self.verify_chunks();
    }

    pub fn count_unverified_chunks(&self) -> usize {
        self.unverified.len()
    }

    pub fn count_missing_chunks(&self) -> usize {
        let slots = self.unverified.iter();
        slots.filter(|slot| slot.get_source().is_none()).count()
    }

    /// Returns the buffer, whether or not its chunks are verified.
    pub fn into_bytes(self) -> Bytes {
        self.bytes.into()
    }

    /// Returns the last run of missing chunks, which is needed first.
    pub fn find_missing_chunks(&self) -> Range<usize> {
        let last_stored = self
            .unverified
            .iter()
            .rposition(|slot| slot.get_source().is_some());
        last_stored.map_or(0, |index| index + 1)..self.unverified.len()
    }

    /// Returns whether `source` has sent a wrong chunk.
    pub fn is_adversary(&self, source: Principal) -> bool {
        self.adversaries.contains(&source)
    }

    /// Selects about `max_count` chunks that are needed last, so that a probe duplicates nothing, unless few remain.
    pub fn assign_probe_chunks(&mut self, max_count: usize) -> Range<usize> {
        let missing = self.find_missing_chunks();
        let count = (missing.len() / 2)
            .min(max_count)
            .clamp(MIN_PROBE_CHUNKS, MAX_PROBE_CHUNKS);
        self.probe_end = missing.end.min(self.probe_end.max(missing.start) + count);
        missing.start.max(self.probe_end.saturating_sub(count))..self.probe_end
    }

    /// Takes back the `chunks` of a probe that has read none of them.
    pub fn release_probe_chunks(&mut self, chunks: &Range<usize>) {
        if self.probe_end == chunks.end {
            self.probe_end = chunks.start;
        }
    }

    /// Returns the number of bytes that a stream holds for the chunk at `index`.
    pub fn count_stream_bytes(&self, index: usize) -> usize {
        size_of::<ChainingValue>() + get_byte_range(self.blob.length, index).len()
    }

    /// Takes the chunk at `index` out of `stream`, and verifies every chunk that can be verified then.
    pub fn store_chunk(&mut self, source: Principal, index: usize, stream: &mut impl Buf) {
        if self.is_adversary(source) || !matches!(self.unverified.get(index), Some(Slot::Missing)) {
            return stream.advance(self.count_stream_bytes(index));
        }
        stream.copy_to_slice(&mut self.chaining_values[index]);
        stream.copy_to_slice(&mut self.bytes[get_byte_range(self.blob.length, index)]);
        self.unverified[index] = Slot::Received(source);
        self.verify_chunks();
    }

    fn verify_chunks(&mut self) {
        while let Some(&slot) = self.unverified.last()
            && let Some(source) = slot.get_source()
        {
            let (length, index) = (self.blob.length, self.unverified.len() - 1);
            let [before, after] = [index, index + 1].map(|index| &self.chaining_values[index]);
            let is_valid = match slot {
                Slot::Reused(_, result) => result == *after,
                _ => verify_chunk(
                    length,
                    index,
                    before,
                    &self.bytes[get_byte_range(length, index)],
                    after,
                ),
            };
            if is_valid {
                self.unverified.pop();
                continue;
            }
            self.adversaries.push(source);
            for slot in self
                .unverified
                .iter_mut()
                .filter(|slot| slot.get_source() == Some(source))
            {
                *slot = Slot::Missing;
            }
        }
    }

    /// Returns the blob, once every chunk is verified.
    pub fn into_blob(mut self) -> ChunkedBlob {
        assert!(self.unverified.is_empty());
        self.chaining_values.pop();
        let index = ChunkIndex {
            reference: self.blob,
            chaining_values: Bytes::from(self.chaining_values.into_flattened()),
        };
        let bytes = self.bytes.into();
        ChunkedBlob { index, bytes }
    }
}
