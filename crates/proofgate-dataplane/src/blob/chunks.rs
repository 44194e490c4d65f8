//! Chunks that verify one by one against the plain SHA-256 hash of their blob.
//!
//! SHA-256 passes a chaining value from each block to the next. A chunk is sent with the chaining
//! value before it, and the last chunk is sent first. If that chunk leads to the certified hash, its
//! chaining value is authentic too, and verifies the chunk before it. The first chunk must start
//! from the initial value, so a complete download is exactly one SHA-256 computation, and only the
//! early detection of a wrong chunk relies on the compression function's resistance to second preimages.

use std::{
    io::{self, Read},
    ops::Range,
};

use bytes::Bytes;
use futures::{Stream, StreamExt, TryStreamExt, stream};
use proofgate_core::{BlobRef, Digest};
use proofgate_proto::blob::ReadBlob;
use proofgate_transport::Status;
use sha2::block_api::compress256;

/// The length of every chunk of a blob but the last.
pub const BLOB_CHUNK_BYTES: usize = 64 * 1_024;
/// A stream starts with small pieces, so that a receiver on a slow link sees progress at once.
const FIRST_PIECE_BYTES: usize = 8 * 1_024;
const BLOCK_BYTES: usize = 64;

/// The state of SHA-256 between two blocks, in the byte order of a hash.
pub(super) type ChainingValue = [u8; 32];

/// FIPS 180-4, section 5.3.3.
const INITIAL_STATE: [u32; 8] = [
    0x6a09e667, 0xbb67ae85, 0x3c6ef372, 0xa54ff53a, 0x510e527f, 0x9b05688c, 0x1f83d9ab, 0x5be0cd19,
];

/// A blob that is ready to be served. Clones share its bytes.
#[derive(Clone)]
pub struct ChunkedBlob {
    pub(super) index: ChunkIndex,
    pub(super) bytes: Bytes,
}

/// What a server needs to know of a blob besides its bytes.
#[derive(Clone)]
pub struct ChunkIndex {
    pub(super) reference: BlobRef,
    /// The chaining value before each chunk.
    pub(super) chaining_values: Bytes,
}

impl ChunkedBlob {
    /// Hashes `bytes`, in one pass.
    pub fn compute(bytes: Bytes) -> Self {
        let length = bytes.len() as u64;
        let (mut value, mut chaining_values) = (encode_state(INITIAL_STATE), Vec::new());
        for index in 0..count_chunks(length) {
            chaining_values.extend(value);
            value = hash_chunk(&value, &bytes[get_byte_range(length, index)], length, index);
        }
        let hash = Digest(value);
        let index = ChunkIndex {
            reference: BlobRef { hash, length },
            chaining_values: chaining_values.into(),
        };
        Self { index, bytes }
    }

    /// Returns the hash and the length.
    pub fn get_reference(&self) -> BlobRef {
        self.index.reference
    }

    /// Returns the contents.
    pub fn as_bytes(&self) -> &Bytes {
        &self.bytes
    }

    /// Returns the stream that `request` asks for.
    pub fn answer_read(self, request: ReadBlob) -> impl Iterator<Item = Bytes> + Send + use<> {
        let (chaining_values, indices, is_ascending) = self.index.plan_read(request);
        (chaining_values.into_iter()).chain(self.stream_chunks(indices, is_ascending))
    }

    /// Returns the stream of the chunks in `indices` that exist, last first, without a copy.
    pub fn list_chunks(self, indices: Range<usize>) -> impl Iterator<Item = Bytes> + Send + use<> {
        let request = ReadBlob::Chunks(self.index.reference, indices);
        self.answer_read(request)
    }

    fn stream_chunks(
        self,
        indices: Range<usize>,
        is_ascending: bool,
    ) -> impl Iterator<Item = Bytes> + Send + use<> {
        let chunks = order_chunks(indices, is_ascending).enumerate();
        chunks.flat_map(move |(position, index)| {
            let chunk = (self.bytes).slice(get_byte_range(self.index.reference.length, index));
            self.index.frame_chunk(index, chunk, position == 0)
        })
    }
}

impl ChunkIndex {
    /// Hashes the first `length` bytes of `reader`, holding one chunk at a time.
    pub fn compute(mut reader: impl Read, length: u64) -> io::Result<Self> {
        let (mut value, mut chaining_values) = (encode_state(INITIAL_STATE), Vec::new());
        let mut buffer = vec![0; BLOB_CHUNK_BYTES];
        for index in 0..count_chunks(length) {
            let chunk = &mut buffer[..get_byte_range(length, index).len()];
            reader.read_exact(chunk)?;
            chaining_values.extend(value);
            value = hash_chunk(&value, chunk, length, index);
        }
        let hash = Digest(value);
        Ok(Self {
            reference: BlobRef { hash, length },
            chaining_values: chaining_values.into(),
        })
    }

    /// Returns the hash and the length.
    pub fn get_reference(&self) -> BlobRef {
        self.reference
    }

    /// Returns the stream that `request` asks for. `read_range` reads some bytes of the blob, which are verified.
    pub fn answer_read<Fut: Future<Output = Result<Bytes, Status>> + Send>(
        self,
        request: ReadBlob,
        read_range: impl Fn(Range<usize>) -> Fut + Send + 'static,
    ) -> impl Stream<Item = Result<Bytes, Status>> + Send {
        let (chaining_values, indices, is_ascending) = self.plan_read(request);
        let positions = order_chunks(indices, is_ascending).enumerate();
        let read_chunk = move |(position, index)| {
            let blob = self.clone();
            let read = read_range(get_byte_range(blob.reference.length, index));
            async move {
                let chunk = read.await?;
                if !blob.contains_chunk(index, &chunk) {
                    let message =
                        format!("chunk {index} of blob {} has changed", blob.reference.hash);
                    return Err(Status::data_loss(message));
                }
                Ok(stream::iter(
                    blob.frame_chunk(index, chunk, position == 0).map(Ok),
                ))
            }
        };
        stream::iter(chaining_values.map(Ok))
            .chain(stream::iter(positions).then(read_chunk).try_flatten())
    }

    /// Returns the chaining values if `request` asks for them, the chunks that it asks for, and whether they ascend.
    fn plan_read(&self, request: ReadBlob) -> (Option<Bytes>, Range<usize>, bool) {
        let is_ascending = matches!(request, ReadBlob::Probe { .. });
        let (chaining_values, indices) = match request {
            ReadBlob::Chunks(_, chunks) | ReadBlob::Probe { chunks, .. } => (None, chunks),
            ReadBlob::ChainingValues(_) => (Some(self.chaining_values.clone()), 0..0),
        };
        let end = indices.end.min(count_chunks(self.reference.length));
        (chaining_values, indices.start..end, is_ascending)
    }

    fn contains_chunk(&self, index: usize, chunk: &[u8]) -> bool {
        let (values, _) = self.chaining_values.as_chunks();
        let after = values.get(index + 1).unwrap_or(&self.reference.hash.0);
        verify_chunk(self.reference.length, index, &values[index], chunk, after)
    }

    /// Returns the chaining value before the chunk at `index`, and the pieces of `chunk`.
    fn frame_chunk(
        &self,
        index: usize,
        mut chunk: Bytes,
        is_first: bool,
    ) -> impl Iterator<Item = Bytes> + Send + use<> {
        let value_bytes = size_of::<ChainingValue>();
        let value = (self.chaining_values).slice(index * value_bytes..(index + 1) * value_bytes);
        let piece_bytes = if is_first {
            FIRST_PIECE_BYTES
        } else {
            BLOB_CHUNK_BYTES
        };
        let split_piece =
            move || (!chunk.is_empty()).then(|| chunk.split_to(chunk.len().min(piece_bytes)));
        std::iter::once(value).chain(std::iter::from_fn(split_piece))
    }
}

/// Returns `indices` in the order of a stream.
pub(super) fn order_chunks(
    mut indices: Range<usize>,
    is_ascending: bool,
) -> impl Iterator<Item = usize> + Send {
    std::iter::from_fn(move || match is_ascending {
        true => indices.next(),
        false => indices.next_back(),
    })
}

/// Returns the number of chunks of a blob of `length` bytes. An empty blob has one.
pub fn count_chunks(length: u64) -> usize {
    length.div_ceil(BLOB_CHUNK_BYTES as u64).max(1) as usize
}

pub(super) fn get_byte_range(length: u64, index: usize) -> Range<usize> {
    index * BLOB_CHUNK_BYTES..(length as usize).min((index + 1) * BLOB_CHUNK_BYTES)
}

/// Returns whether the chunk at `index` leads from `before` to `after`, which is the verified
/// chaining value of the next chunk, or the hash of the blob.
pub(super) fn verify_chunk(
    length: u64,
    index: usize,
    before: &ChainingValue,
    chunk: &[u8],
    after: &ChainingValue,
) -> bool {
    (index > 0 || *before == encode_state(INITIAL_STATE))
        && hash_chunk(before, chunk, length, index) == *after
}

fn hash_chunk(before: &ChainingValue, chunk: &[u8], length: u64, index: usize) -> ChainingValue {
    let mut state = std::array::from_fn(|word| u32::from_be_bytes(before.as_chunks().0[word]));
    let (blocks, remainder) = chunk.as_chunks::<BLOCK_BYTES>();
    compress256(&mut state, blocks);
    if index + 1 == count_chunks(length) {
        // The padding of FIPS 180-4, section 5.1.1.
        let bit_count = (8 * length).to_be_bytes();
        let mut padded = [remainder, &[0x80]].concat();
        padded.resize(
            (padded.len() + bit_count.len()).next_multiple_of(BLOCK_BYTES) - bit_count.len(),
            0,
        );
        padded.extend(bit_count);
        compress256(&mut state, padded.as_chunks().0);
    }
    encode_state(state)
}

fn encode_state(state: [u32; 8]) -> ChainingValue {
    std::array::from_fn(|index| state[index / 4].to_be_bytes()[index % 4])
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_hash_is_sha_256_at_every_padding_and_chunk_boundary() {
        let bytes: Bytes = (0..2 * BLOB_CHUNK_BYTES + 130)
            .map(|_| rand::random::<u8>())
            .collect();
        for boundary in [0, BLOB_CHUNK_BYTES, 2 * BLOB_CHUNK_BYTES] {
            for length in boundary.saturating_sub(65)..=boundary + 130 {
                let prefix = bytes.slice(..length);
                assert_eq!(
                    ChunkedBlob::compute(prefix.clone()).get_reference(),
                    BlobRef::compute(&prefix)
                );
            }
        }
    }

    #[test]
    fn the_first_chunk_must_start_from_the_initial_value() {
        let (before, chunk) = ([7; 32], [1; 10]);
        assert!(!verify_chunk(
            10,
            0,
            &before,
            &chunk,
            &hash_chunk(&before, &chunk, 10, 0)
        ));
    }
}
