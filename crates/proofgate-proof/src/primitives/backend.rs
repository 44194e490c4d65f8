//! The choice between the portable arithmetic and that for AVX-512 IFMA.

use crate::arithmetic::modulus::{CHUNK_LEN, Modulus, TileProducts, multiply_residues};
#[cfg(target_arch = "x86_64")]
use crate::primitives::ifma::Ifma;

/// All backends give the same results.
#[derive(Clone, Copy, Debug)]
pub enum Backend {
    /// `curve25519-dalek`, `crrl`, and loops that the compiler vectorizes.
    Portable,
    #[cfg(target_arch = "x86_64")]
    Ifma(Ifma),
}

impl Backend {
    /// Returns the fastest backend that the CPU supports.
    pub fn detect() -> Self {
        #[cfg(target_arch = "x86_64")]
        if let Some(ifma) = Ifma::detect() {
            return Self::Ifma(ifma);
        }
        Self::Portable
    }

    /// Returns the unreduced inner products of one or two `factors` with the start of 1 to 4 `chunks`.
    /// The other products are unspecified. The factors have the same length, which is a multiple of 16.
    #[cfg_attr(not(target_arch = "x86_64"), allow(unused_variables))]
    pub fn multiply_tile(
        self,
        modulus: Modulus,
        chunks: &[[u32; CHUNK_LEN]],
        factors: &[&[u32]],
    ) -> TileProducts {
        #[cfg(target_arch = "x86_64")]
        if let Self::Ifma(ifma) = self
            && let Some(products) =
                ifma.multiply_tile(modulus, chunks, [factors[0], factors[factors.len() - 1]])
        {
            return products;
        }
        let mut products = TileProducts::default();
        for (products, factors) in products.iter_mut().zip(factors) {
            for (product, chunk) in products.iter_mut().zip(chunks) {
                *product = multiply_residues(factors, chunk);
            }
        }
        products
    }
}
