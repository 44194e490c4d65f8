//! The running sum of masked updates.

use crate::arithmetic::modulus::{CHUNK_LEN, Modulus};
use crate::error::SumError;
use crate::layout::multiplier::Multiplier;
use crate::layout::parameters::Parameters;
use crate::protocol::encoding::{FORMAT_VERSION, Reader, check_length};

/// The sum of masked updates modulo the masking moduli.
#[derive(Clone)]
pub struct MaskedSum {
    pub(crate) parameters: Parameters,
    pub(crate) residues: Vec<u32>,
}

impl MaskedSum {
    /// Returns the empty sum.
    pub fn new(parameters: &Parameters) -> Self {
        Self {
            parameters: *parameters,
            residues: vec![0; parameters.get_dimension()],
        }
    }

    /// Adds a masked update. On error the sum is unchanged.
    pub fn add(&mut self, masked_update: &[u8]) -> Result<(), SumError> {
        self.add_multiple(masked_update, Multiplier::ONE)
    }

    /// Adds a multiple of a masked update. On error the sum is unchanged.
    pub fn add_multiple(
        &mut self,
        masked_update: &[u8],
        multiplier: Multiplier,
    ) -> Result<(), SumError> {
        let packed_len = self.parameters.get_masked_update_len();
        check_length("masked update", masked_update, packed_len)?;
        let mut apply_until_error = |multiplier: Multiplier| {
            let mut buffer = [0; CHUNK_LEN];
            for part in self.parameters.list_parts(self.parameters.list_blocks()) {
                let (modulus, packed) = (part.modulus, &masked_update[part.bytes]);
                let factor = multiplier.get_factor(part.is_weighted);
                for (index, sums) in self.residues[part.residues]
                    .chunks_mut(CHUNK_LEN)
                    .enumerate()
                {
                    modulus.unpack(packed, index * CHUNK_LEN, &mut buffer[..sums.len()])?;
                    modulus.add_multiple(sums, &buffer, factor);
                }
            }
            Ok(())
        };
        // The second pass reverts the chunks before the malformed one.
        apply_until_error(multiplier).or_else(|_| apply_until_error(-multiplier))
    }

    /// Adds another sum. Panics if it has other parameters.
    pub fn merge(&mut self, other: &Self) {
        assert_eq!(
            self.parameters, other.parameters,
            "merged sums must have equal parameters"
        );
        self.parameters.combine_blocks(
            self.parameters.list_blocks(),
            Modulus::add_vector,
            &mut self.residues,
            &other.residues,
        );
    }

    /// The byte length of the encoding.
    pub fn get_encoded_len(parameters: &Parameters) -> usize {
        1 + parameters.get_masked_update_len()
    }

    /// Returns the versioned, canonical encoding.
    pub fn encode(&self) -> Vec<u8> {
        let (parameters, mut output) = (&self.parameters, vec![FORMAT_VERSION]);
        parameters.pack_blocks(parameters.list_blocks(), &self.residues, &mut output);
        output
    }

    /// The inverse of [`Self::encode`].
    pub fn decode(parameters: &Parameters, bytes: &[u8]) -> Result<Self, SumError> {
        let packed_len = parameters.get_masked_update_len();
        let packed = Reader::new("masked sum", bytes, 1 + packed_len)?.read_bytes(packed_len);
        let mut sum = Self::new(parameters);
        parameters.unpack_blocks(parameters.list_blocks(), packed, &mut sum.residues)?;
        Ok(sum)
    }
}
