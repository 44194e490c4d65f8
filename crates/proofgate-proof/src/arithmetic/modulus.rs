//! Vectors modulo the masking prime `q`, and their bit-packed encoding.

use bitpacking::{BitPacker, BitPacker8x};
use multiversion::multiversion;
use zeroize::Zeroizing;

use crate::error::VerifyError;

/// The number of values that are bit-packed together.
pub const BLOCK_LEN: usize = BitPacker8x::BLOCK_LEN;

/// The number of residues that a pass handles at once, so that they stay in the first-level cache.
pub const CHUNK_LEN: usize = 1024;

/// The link tests accept a wrong masked update with probability at most 2^-149.
const LINK_SOUNDNESS_BITS: u32 = 149;

/// A smaller modulus would save few bytes and need many more link tests.
const MIN_BIT_LEN: u32 = 16;

/// The distance from `2^16`, ..., `2^31` down to the nearest prime.
const PRIME_OFFSETS: [u32; 16] = [15, 1, 5, 1, 3, 9, 3, 15, 3, 39, 5, 39, 57, 3, 35, 1];

/// The residues of one pass, aligned so that no vector access spans two cache lines. Erased on drop.
#[repr(align(64))]
pub struct Chunk(pub Zeroizing<[u32; CHUNK_LEN]>);

impl Chunk {
    pub fn new() -> Self {
        Self(Zeroizing::new([0; CHUNK_LEN]))
    }
}

/// A prime just below a power of two, at most `2^31 - 1`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Modulus {
    pub value: u32,
}

impl Modulus {
    /// Selects the smallest modulus in which every sum up to `largest_sum` in absolute value is unique.
    pub fn select(largest_sum: u64) -> Option<Self> {
        let mut primes = (MIN_BIT_LEN..)
            .zip(PRIME_OFFSETS)
            .map(|(bit_len, offset)| (1 << bit_len) - offset);
        let value = primes.find(|prime: &u32| u64::from(prime / 2) >= largest_sum)?;
        Some(Self { value })
    }

    pub fn get_bit_len(self) -> u32 {
        self.value.ilog2() + 1
    }

    /// The number of link tests. Each accepts an error with probability at most `2 / q`.
    pub fn get_link_test_count(self) -> usize {
        (LINK_SOUNDNESS_BITS + 1).div_ceil(self.get_bit_len() - 1) as usize
    }

    pub fn reduce(self, value: u128) -> u32 {
        (value % u128::from(self.value)) as u32
    }

    /// Reduces a little-endian multi-limb integer.
    pub fn reduce_limbs(self, limbs: &[u64]) -> u32 {
        limbs.iter().rev().fold(0, |high, &limb| {
            self.reduce(u128::from(high) << 64 | u128::from(limb))
        })
    }

    /// Maps an integer in `(-q, q)` to its residue.
    pub fn encode_signed(self, value: i32) -> u32 {
        value
            .cast_unsigned()
            .wrapping_add(if value < 0 { self.value } else { 0 })
    }

    /// Maps a residue to its representative in `(-q/2, q/2)`.
    pub fn decode_signed(self, residue: u32) -> i32 {
        residue
            .wrapping_sub(if residue > self.value / 2 {
                self.value
            } else {
                0
            })
            .cast_signed()
    }

    pub fn add_vector(self, sums: &mut [u32], terms: &[u32]) {
        add_residues(sums, terms, self.value);
    }

    /// Adds `factor` times `terms`.
    pub fn add_multiple(self, sums: &mut [u32], terms: &[u32], factor: i64) {
        match factor {
            0 => {}
            1 => self.add_vector(sums, terms),
            _ => {
                let residue = factor.rem_euclid(self.value.into()) as u32;
                add_multiplied_residues(sums, terms, residue, self.value);
            }
        }
    }

    pub fn subtract_vector(self, sums: &mut [u32], terms: &[u32]) {
        subtract_residues(sums, terms, self.value);
    }

    /// The byte length of `value_count` residues, zero-padded to whole blocks.
    pub fn get_packed_len(self, value_count: usize) -> usize {
        value_count.div_ceil(BLOCK_LEN) * self.get_block_byte_len()
    }

    fn get_block_byte_len(self) -> usize {
        BLOCK_LEN / 8 * self.get_bit_len() as usize
    }

    /// Writes `residues` to `packed`, which has their packed length.
    pub fn pack(self, residues: &[u32], packed: &mut [u8]) {
        let outputs = packed.chunks_mut(self.get_block_byte_len());
        for (block, output) in residues.chunks(BLOCK_LEN).zip(outputs) {
            pack_block(block, self.get_bit_len() as u8, output);
        }
    }

    /// Unpacks `residues.len()` values from index `start`, a multiple of `BLOCK_LEN`, and checks
    /// that they are canonical. The caller has checked the length of `packed`.
    pub fn unpack(
        self,
        packed: &[u8],
        start: usize,
        residues: &mut [u32],
    ) -> Result<(), VerifyError> {
        let inputs = packed[self.get_packed_len(start)..].chunks(self.get_block_byte_len());
        for (block, input) in residues.chunks_mut(BLOCK_LEN).zip(inputs) {
            unpack_block(input, self.get_bit_len() as u8, block)?;
        }
        if find_maximum(residues) >= self.value {
            return Err(VerifyError::NonCanonicalResidue);
        }
        Ok(())
    }
}

/// Packs at most `BLOCK_LEN` values, zero-padded, at `width` bits each.
pub fn pack_block(values: &[u32], width: u8, output: &mut [u8]) {
    if values.len() == BLOCK_LEN {
        BitPacker8x::new().compress(values, output, width);
        return;
    }
    let mut padded = [0; BLOCK_LEN];
    padded[..values.len()].copy_from_slice(values);
    pack_block(&padded, width, output);
}

/// The inverse of [`pack_block`].
pub fn unpack_block(input: &[u8], width: u8, values: &mut [u32]) -> Result<(), VerifyError> {
    if values.len() == BLOCK_LEN {
        BitPacker8x::new().decompress(input, values, width);
        return Ok(());
    }
    let mut padded = [0; BLOCK_LEN];
    unpack_block(input, width, &mut padded)?;
    let (head, padding) = padded.split_at(values.len());
    values.copy_from_slice(head);
    if find_maximum(padding) != 0 {
        return Err(VerifyError::NonZeroPadding);
    }
    Ok(())
}

#[multiversion(targets = "simd")]
pub fn find_maximum(values: &[u32]) -> u32 {
    values.iter().fold(0, |maximum, &value| maximum.max(value))
}

#[multiversion(targets = "simd")]
fn add_residues(sums: &mut [u32], terms: &[u32], modulus: u32) {
    for (sum, &term) in sums.iter_mut().zip(terms) {
        let unreduced = sum.wrapping_add(term);
        *sum = unreduced.min(unreduced.wrapping_sub(modulus));
    }
}

/// Shoup's multiplication: the estimated quotient is too low by 1 at most, and `2 * modulus` fits 32 bits.
#[multiversion(targets = "simd")]
fn add_multiplied_residues(sums: &mut [u32], terms: &[u32], factor: u32, modulus: u32) {
    let ratio = ((u64::from(factor) << 32) / u64::from(modulus)) as u32;
    let reduce = |value: u32| value.min(value.wrapping_sub(modulus));
    for (sum, &term) in sums.iter_mut().zip(terms) {
        let quotient = (u64::from(term).wrapping_mul(ratio.into()) >> 32) as u32;
        let product = (term.wrapping_mul(factor)).wrapping_sub(quotient.wrapping_mul(modulus));
        *sum = reduce(sum.wrapping_add(reduce(product)));
    }
}

#[multiversion(targets = "simd")]
fn subtract_residues(sums: &mut [u32], terms: &[u32], modulus: u32) {
    for (sum, &term) in sums.iter_mut().zip(terms) {
        let unreduced = sum.wrapping_sub(term);
        *sum = unreduced.min(unreduced.wrapping_add(modulus));
    }
}
