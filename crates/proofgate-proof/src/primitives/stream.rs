//! AES-256-CTR key streams, read as scalars, residues or bytes.

use std::convert::Infallible;

use ctr::cipher::{BlockCipherEncrypt, KeyInit, KeyIvInit, StreamCipher};
use multiversion::multiversion;
use rand::rngs::SysRng;
use rand::{TryCryptoRng, TryRng};
use zeroize::Zeroizing;

use crate::arithmetic::field::{Scalar, SecretScalars};
use crate::arithmetic::modulus::{CHUNK_LEN, Chunk, Modulus};
use crate::arithmetic::unreduced::reduce_bytes;

const WORDS_PER_BLOCK: usize = 4;

type Cipher = ctr::Ctr64LE<aes::Aes256>;

/// The key of one pseudorandom stream.
pub struct StreamKey(pub Zeroizing<[u8; 32]>);

impl StreamKey {
    /// Draws a key from the operating system.
    pub fn generate() -> Self {
        let mut key = Zeroizing::new([0; 32]);
        SysRng
            .try_fill_bytes(&mut *key)
            .expect("the operating system's random generator failed");
        Self(key)
    }

    /// Derives the key `BLAKE3-keyed(parent, len(label) || label || suffix)`.
    pub fn derive(parent: &[u8; 32], label: &str, suffix: &[u8]) -> Self {
        let mut hasher = Zeroizing::new(blake3::Hasher::new_keyed(parent));
        hasher
            .update(&[label.len() as u8])
            .update(label.as_bytes())
            .update(suffix);
        Self(Zeroizing::new(hasher.finalize().into()))
    }

    pub fn open_stream(&self) -> Stream {
        Stream(Cipher::new((&*self.0).into(), &Default::default()))
    }

    pub fn open_residue_stream(self, modulus: Modulus) -> ResidueStream {
        ResidueStream {
            cipher: aes::Aes256::new((&*self.0).into()),
            key: self,
            modulus,
        }
    }

    pub fn generate_residues(self, modulus: Modulus, count: usize) -> Vec<u32> {
        let mut residues = vec![0; count];
        self.open_residue_stream(modulus).fill(0, &mut residues);
        residues
    }
}

/// A seekable stream of exactly uniform residues.
pub struct ResidueStream {
    key: StreamKey,
    cipher: aes::Aes256,
    modulus: Modulus,
}

impl ResidueStream {
    /// Writes the residues from index `start` on, which is a multiple of 4.
    ///
    /// Residue `i` is the low bits of word `i` of the key stream. A word that is not below the
    /// modulus is replaced from a stream of its own, so it does not shift the later residues.
    pub fn fill(&self, start: usize, residues: &mut [u32]) {
        let row_len = residues.len().max(1).next_multiple_of(WORDS_PER_BLOCK);
        self.fill_rows(start, (row_len, 0), residues);
    }

    /// Writes rows of `row_len` residues, whose first indices are `start` plus multiples of `stride`.
    /// All three are multiples of 4. The last row may be shorter.
    pub fn fill_rows(&self, start: usize, (row_len, stride): (usize, usize), residues: &mut [u32]) {
        let get_index = |offset: usize| start + offset / row_len * stride + offset % row_len;
        let (residues, tail) =
            residues.split_at_mut(residues.len() / WORDS_PER_BLOCK * WORDS_PER_BLOCK);
        if !tail.is_empty() {
            let mut last = Zeroizing::new([0; WORDS_PER_BLOCK]);
            self.fill(get_index(residues.len()), &mut *last);
            tail.copy_from_slice(&last[..tail.len()]);
        }
        for (row, words) in residues.chunks_mut(row_len).enumerate() {
            write_counters(start + row * stride, words);
        }
        (self.cipher).encrypt_blocks(aes::Block::cast_slice_from_core_mut(
            bytemuck::cast_slice_mut(residues),
        ));
        if truncate_words(residues, self.get_bit_mask()) >= self.modulus.value {
            for (offset, residue) in residues.iter_mut().enumerate() {
                if *residue >= self.modulus.value {
                    *residue = self.derive_replacement(get_index(offset));
                }
            }
        }
    }

    /// Adds the residues from index `start` on of each stream, times its factor, to `sums`. The streams have one modulus.
    pub fn add_multiples(streams: &[(Self, i64)], start: usize, sums: &mut [u32]) {
        let (counters, buffer) = (&mut Chunk::new().0, &mut Chunk::new().0);
        for (start, sums) in (start..).step_by(CHUNK_LEN).zip(sums.chunks_mut(CHUNK_LEN)) {
            write_counters(start, &mut **counters);
            for (stream, factor) in streams {
                if *factor == 1 && sums.len() == CHUNK_LEN {
                    stream.add_chunk(start, counters, buffer, sums);
                } else {
                    stream.fill(start, &mut buffer[..sums.len()]);
                    stream.modulus.add_multiple(sums, &**buffer, *factor);
                }
            }
        }
    }

    /// Adds the residues of `counters`, which are those from index `start` on, with one pass beside the cipher.
    fn add_chunk(
        &self,
        start: usize,
        counters: &[u32; CHUNK_LEN],
        words: &mut [u32; CHUNK_LEN],
        sums: &mut [u32],
    ) {
        let (modulus, bit_mask) = (self.modulus, self.get_bit_mask());
        let input = aes::Block::cast_slice_from_core(bytemuck::cast_slice(counters));
        let output = aes::Block::cast_slice_from_core_mut(bytemuck::cast_slice_mut(words));
        (self.cipher.encrypt_blocks_b2b(input, output)).expect("both chunks have one length");
        if add_truncated_words(sums, words, bit_mask, modulus.value) >= modulus.value {
            for (index, (sum, word)) in (start..).zip(sums.iter_mut().zip(words)) {
                // The sum has been reduced once, so it contains the excess of a rejected word.
                if let Some(excess) = (u32::from_le(*word) & bit_mask).checked_sub(modulus.value) {
                    *sum = (*sum - excess + self.derive_replacement(index)) % modulus.value;
                }
            }
        }
    }

    fn get_bit_mask(&self) -> u32 {
        (1 << self.modulus.get_bit_len()) - 1
    }

    fn derive_replacement(&self, index: usize) -> u32 {
        let key = StreamKey::derive(&self.key.0, "replacement", &(index as u64).to_le_bytes());
        let mut residue = [0];
        key.open_residue_stream(self.modulus).fill(0, &mut residue);
        residue[0]
    }
}

/// Writes the counters that [`Stream`] encrypts for the words from index `start` on. The `ctr` crate spends
/// as long on them as on the cipher.
#[multiversion(targets = "simd")]
fn write_counters(start: usize, words: &mut [u32]) {
    assert!(start.is_multiple_of(WORDS_PER_BLOCK));
    let first_counter = (start / WORDS_PER_BLOCK) as u64;
    for (index, block) in words
        .as_chunks_mut::<WORDS_PER_BLOCK>()
        .0
        .iter_mut()
        .enumerate()
    {
        *block = bytemuck::cast([first_counter.wrapping_add(index as u64).to_le(), 0]);
    }
}

/// Adds what [`truncate_words`] makes of `words` to `sums`, subtracts `modulus` where possible, and returns the largest term.
#[multiversion(targets = "simd")]
fn add_truncated_words(sums: &mut [u32], words: &[u32], bit_mask: u32, modulus: u32) -> u32 {
    let mut maximum = 0;
    for (sum, &word) in sums.iter_mut().zip(words) {
        let term = u32::from_le(word) & bit_mask;
        let unreduced = sum.wrapping_add(term);
        *sum = unreduced.min(unreduced.wrapping_sub(modulus));
        maximum = maximum.max(term);
    }
    maximum
}

/// Applies `bit_mask` to little-endian words, and returns the largest result.
#[multiversion(targets = "simd")]
fn truncate_words(words: &mut [u32], bit_mask: u32) -> u32 {
    let mut maximum = 0;
    for word in words {
        *word = u32::from_le(*word) & bit_mask;
        maximum = maximum.max(*word);
    }
    maximum
}

/// A cryptographic random generator.
pub struct Stream(Cipher);

impl Stream {
    pub fn read_bytes<const N: usize>(&mut self) -> [u8; N] {
        let mut bytes = [0; N];
        self.0.write_keystream(&mut bytes);
        bytes
    }

    pub fn read_scalars(&mut self, count: usize) -> SecretScalars {
        let mut words = Zeroizing::new(vec![0u64; 8 * count]);
        let bytes = bytemuck::cast_slice_mut(&mut words);
        self.0.write_keystream(bytes);
        Zeroizing::new(bytes.as_chunks().0.iter().map(reduce_bytes).collect())
    }
}

/// Draws 128-bit weights for a random linear combination from the operating system.
pub fn draw_weights(count: usize) -> Vec<Scalar> {
    let mut stream = StreamKey::generate().open_stream();
    (0..count)
        .map(|_| u128::from_le_bytes(stream.read_bytes()).into())
        .collect()
}

impl TryRng for Stream {
    type Error = Infallible;

    fn try_next_u32(&mut self) -> Result<u32, Infallible> {
        Ok(u32::from_le_bytes(self.read_bytes()))
    }

    fn try_next_u64(&mut self) -> Result<u64, Infallible> {
        Ok(u64::from_le_bytes(self.read_bytes()))
    }

    fn try_fill_bytes(&mut self, bytes: &mut [u8]) -> Result<(), Infallible> {
        self.0.write_keystream(bytes);
        Ok(())
    }
}

impl TryCryptoRng for Stream {}
