//! AES-256-CTR key streams, read as scalars, residues or bytes.

use std::convert::Infallible;

use ctr::cipher::{KeyIvInit, StreamCipher, StreamCipherSeek};
use rand::rngs::SysRng;
use rand::{TryCryptoRng, TryRng};
use zeroize::Zeroizing;

use crate::field::{Scalar, SecretScalars, reduce_bytes};
use crate::modulus::{Modulus, find_maximum};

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

    /// Writes the exactly uniform residues from index `start` on.
    ///
    /// Residue `i` is the low bits of word `i` of the stream. A word that is not below the modulus
    /// is replaced from a stream of its own, so any range can be generated independently.
    pub fn fill_residues(&self, modulus: Modulus, start: usize, residues: &mut [u32]) {
        let bit_mask = (1 << modulus.bit_len()) - 1;
        let mut stream = self.open_stream();
        stream.0.seek(4 * start as u64);
        stream.0.write_keystream(bytemuck::cast_slice_mut(residues));
        for residue in residues.iter_mut() {
            *residue = u32::from_le(*residue) & bit_mask;
        }
        if find_maximum(residues) < modulus.value {
            return;
        }
        for (index, residue) in (start as u64..).zip(residues) {
            if *residue >= modulus.value {
                let key = Self::derive(&self.0, "replacement", &index.to_le_bytes());
                key.fill_residues(modulus, 0, std::slice::from_mut(residue));
            }
        }
    }

    pub fn generate_residues(&self, modulus: Modulus, count: usize) -> Vec<u32> {
        let mut residues = vec![0; count];
        self.fill_residues(modulus, 0, &mut residues);
        residues
    }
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

    /// Reads a 128-bit weight for a random linear combination.
    pub fn read_weight(&mut self) -> Scalar {
        u128::from_le_bytes(self.read_bytes()).into()
    }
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
