//! AES-256-CTR key streams, read as scalars, residues or bytes.

use std::convert::Infallible;

use ctr::cipher::{BlockCipherEncrypt, KeyInit, KeyIvInit, StreamCipher};
use multiversion::multiversion;
use rand::rngs::SysRng;
use rand::{TryCryptoRng, TryRng};
use zeroize::Zeroizing;

use crate::arithmetic::field::{Scalar, SecretScalars};
use crate::arithmetic::modulus::Modulus;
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
        assert!(start.is_multiple_of(WORDS_PER_BLOCK));
        let first_counter = (start / WORDS_PER_BLOCK) as u64;
        let (blocks, tail) = residues.as_chunks_mut();
        self.write_blocks(first_counter, blocks);
        if !tail.is_empty() {
            let mut last = Zeroizing::new([[0; WORDS_PER_BLOCK]]);
            self.write_blocks(first_counter + blocks.len() as u64, &mut *last);
            tail.copy_from_slice(&last[0][..tail.len()]);
        }
        if truncate_words(residues, (1 << self.modulus.get_bit_len()) - 1) < self.modulus.value {
            return;
        }
        for (index, residue) in (start as u64..).zip(residues) {
            if *residue >= self.modulus.value {
                let key = StreamKey::derive(&self.key.0, "replacement", &index.to_le_bytes());
                key.open_residue_stream(self.modulus)
                    .fill(0, std::slice::from_mut(residue));
            }
        }
    }

    /// Writes the blocks that [`Stream`] gives. The `ctr` crate spends as long on its counters as on
    /// the cipher, so they are written here.
    fn write_blocks(&self, first_counter: u64, blocks: &mut [[u32; WORDS_PER_BLOCK]]) {
        let blocks = bytemuck::cast_slice_mut(blocks);
        write_counters(first_counter, blocks);
        self.cipher
            .encrypt_blocks(aes::Block::cast_slice_from_core_mut(blocks));
    }
}

#[multiversion(targets = "simd")]
fn write_counters(first_counter: u64, blocks: &mut [[u8; 16]]) {
    for (index, block) in blocks.iter_mut().enumerate() {
        *block = bytemuck::cast([first_counter.wrapping_add(index as u64).to_le(), 0]);
    }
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
