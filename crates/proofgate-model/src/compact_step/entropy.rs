//! Codes the tokens of a range of coordinates with rANS, and packs their low bits.

use std::borrow::Borrow;
use std::num::NonZeroU16;

use constriction::UnwrapInfallible;
use constriction::backends::Cursor;
use constriction::stream::model::{DecoderModel, EncoderModel, EntropyModel};
use constriction::stream::stack::DefaultAnsCoder;
use constriction::stream::{Decode, Encode};

use super::contexts::CONTEXT_COUNT;
use super::quantizer::Quantizer;
use super::tokens::{Distribution, PRECISION, Split};

/// A bound on what a range takes besides its tokens and low bits: two lengths, the coder's state, and padding.
pub(super) const RANGE_OVERHEAD_BYTES: usize = 20;

/// A [`Distribution`] in the form that the coder needs.
struct Table {
    split: Split,
    /// The first quantile and the frequency of each token.
    intervals: Vec<(u16, NonZeroU16)>,
    /// The token of each quantile.
    tokens: [u16; 1 << PRECISION],
}

impl Table {
    /// Returns `None` for an unused context, or an invalid distribution.
    fn new(Distribution { split, frequencies }: &Distribution) -> Option<Box<Self>> {
        let (mut intervals, mut tokens) = (Vec::new(), Vec::new());
        for (token, &frequency) in frequencies.iter().enumerate().take(split.count_tokens()?) {
            let start = u16::try_from(tokens.len()).ok()?;
            intervals.push((start, NonZeroU16::new(frequency).unwrap_or(NonZeroU16::MIN)));
            tokens.extend(std::iter::repeat_n(token as u16, frequency.into()));
        }
        Some(Box::new(Self {
            split: *split,
            intervals,
            tokens: tokens.try_into().ok()?,
        }))
    }
}

impl EntropyModel<PRECISION> for Table {
    type Symbol = u16;
    type Probability = u16;
}

impl EncoderModel<PRECISION> for Table {
    #[inline]
    fn left_cumulative_and_probability(
        &self,
        token: impl Borrow<u16>,
    ) -> Option<(u16, NonZeroU16)> {
        self.intervals.get(usize::from(*token.borrow())).copied()
    }
}

impl DecoderModel<PRECISION> for Table {
    #[inline]
    fn quantile_function(&self, quantile: u16) -> (u16, u16, NonZeroU16) {
        let token = self.tokens[usize::from(quantile)];
        let (start, frequency) = self.intervals[usize::from(token)];
        (token, start, frequency)
    }
}

/// Encodes and decodes ranges, each independently of the others.
pub(super) struct RangeCoder {
    quantizer: Quantizer,
    tables: [Option<Box<Table>>; CONTEXT_COUNT],
}

impl RangeCoder {
    pub fn new(quantizer: Quantizer, distributions: &[Distribution]) -> Self {
        let tables = std::array::from_fn(|context| Table::new(distributions.get(context)?));
        Self { quantizer, tables }
    }

    /// Returns the words of the tokens with the low bits, and the centers of the bins. The distributions
    /// must come from a histogram with this range.
    pub fn encode_range(&self, contexts: &[u8], sums: &[i32]) -> ([Vec<u8>; 2], Vec<i32>) {
        let get_table = |context: u8| {
            let table = self.tables[usize::from(context)].as_deref();
            table.expect("the context is in use")
        };
        let (mut tokens, mut centers) = (vec![0; sums.len()], vec![0; sums.len()]);
        let (mut low_bits, mut buffer, mut buffered_count) = (Vec::new(), 0_u64, 0);
        let outputs = tokens.iter_mut().zip(&mut centers);
        for ((stored_token, center), (&context, &sum)) in outputs.zip(contexts.iter().zip(sums)) {
            let index = self.quantizer.find_index(context, sum);
            let (token, bit_count) = get_table(context).split.find_token(index, sum < 0);
            *stored_token = token as u16;
            *center = self.quantizer.find_center(context, index, sum < 0);
            buffer |= u64::from(index & ((1 << bit_count) - 1)) << buffered_count;
            buffered_count += bit_count;
            if buffered_count >= 32 {
                low_bits.extend((buffer as u32).to_le_bytes());
                (buffer, buffered_count) = (buffer >> 32, buffered_count - 32);
            }
        }
        low_bits.extend(&buffer.to_le_bytes()[..buffered_count.div_ceil(8) as usize]);
        let mut coder = DefaultAnsCoder::new();
        for (&context, token) in contexts.iter().zip(tokens).rev() {
            let result = coder.encode_symbol(token, get_table(context));
            result.expect("the token is in use");
        }
        let words = coder.into_compressed().unwrap_infallible();
        let words = words.into_iter().flat_map(u32::to_le_bytes);
        ([words.collect(), low_bits], centers)
    }

    /// Returns the centers that [`Self::encode_range`] has returned, or `None` if the parts are invalid.
    pub fn decode_range(&self, contexts: &[u8], [words, low_bits]: [&[u8]; 2]) -> Option<Vec<i32>> {
        let words = Vec::from_iter(words.as_chunks().0.iter().copied().map(u32::from_le_bytes));
        let mut coder = DefaultAnsCoder::from_compressed(Cursor::new_at_write_end(words)).ok()?;
        let (padded_bits, mut bit_offset) = ([low_bits, &[0; 8]].concat(), 0);
        let mut centers = vec![0; contexts.len()];
        for (center, &context) in centers.iter_mut().zip(contexts) {
            let table = self.tables[usize::from(context)].as_deref()?;
            let token = usize::from(coder.decode_symbol(table).unwrap_infallible());
            let (least_index, bit_count) = table.split.expand_token(token);
            let word = u64::from_le_bytes(*padded_bits.get(bit_offset / 8..)?.first_chunk()?);
            let index = least_index | (word >> (bit_offset % 8)) as u32 & ((1 << bit_count) - 1);
            bit_offset += bit_count as usize;
            *center = self.quantizer.find_center(context, index, token % 2 == 1);
        }
        (coder.is_empty() && bit_offset.div_ceil(8) == low_bits.len()).then_some(centers)
    }
}
