//! Splits a bin's number into a *token*, which has a probability, and low bits, which are stored as they are.
//! Selects the split and the probabilities of each context. All arithmetic is on integers.

use serde::{Deserialize, Serialize};

use super::contexts::CONTEXT_COUNT;
use super::quantizer::Quantizer;

/// The frequencies of a context add up to `2^PRECISION`.
pub(super) const PRECISION: usize = 12;

/// With more different tokens, the rare ones would take too much of the probability.
const MAX_USED_TOKEN_COUNT: u64 = 1_024;

/// A token holds the sign, the length and this many leading bits of a bin's number. Few bits keep
/// the table of a wide distribution short, and many resolve a narrow peak far from 0.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(super) struct Split(u8);

impl Split {
    const COARSEST: Self = Self(3);
    const FINEST: Self = Self(8);

    /// Returns the number of tokens that cover every `u32`, or `None` if this split is invalid.
    pub fn count_tokens(self) -> Option<usize> {
        let is_valid = (Self::COARSEST.0..=Self::FINEST.0).contains(&self.0);
        is_valid.then(|| self.find_token(u32::MAX, false).0 + 1)
    }

    /// Returns the token, and the number of low bits.
    #[inline]
    pub fn find_token(self, index: u32, is_negative: bool) -> (usize, u32) {
        let shift = (index >> (self.0 - 1) | 1).ilog2();
        let unsigned_token = (shift << (self.0 - 1)) + (index >> shift);
        (
            2 * unsigned_token as usize - usize::from(is_negative),
            shift,
        )
    }

    /// Returns the least bin number of `token`, and the number of low bits. An odd token is negative.
    #[inline]
    pub fn expand_token(self, token: usize) -> (u32, u32) {
        let unsigned_token = token.div_ceil(2) as u32;
        let shift = (unsigned_token >> (self.0 - 1)).saturating_sub(1);
        ((unsigned_token - (shift << (self.0 - 1))) << shift, shift)
    }
}

/// The tokens of one context.
#[derive(Serialize, Deserialize)]
pub(super) struct Distribution {
    pub split: Split,
    /// By token, without trailing zeros.
    pub frequencies: Vec<u16>,
}

/// How often each token of the finest split occurs in each context.
pub(super) struct Histogram(Vec<Vec<u32>>);

impl Histogram {
    pub fn new() -> Self {
        Self(vec![Vec::new(); CONTEXT_COUNT])
    }

    pub fn add_range(mut self, quantizer: &Quantizer, contexts: &[u8], sums: &[i32]) -> Self {
        for (&context, &sum) in contexts.iter().zip(sums) {
            let (token, _) = Split::FINEST.find_token(quantizer.find_index(context, sum), sum < 0);
            add_count(&mut self.0[usize::from(context)], token, 1);
        }
        self
    }

    pub fn merge(mut self, other: Self) -> Self {
        for (counts, others) in self.0.iter_mut().zip(other.0) {
            (others.into_iter().enumerate())
                .for_each(|(token, count)| add_count(counts, token, count));
        }
        self
    }

    /// Returns the distribution of each context, and an upper bound on the bytes of all tokens and low bits.
    pub fn fit_distributions(&self) -> (Vec<Distribution>, u64) {
        let fit_context = |counts: &Vec<u32>| {
            let fits =
                (Split::COARSEST.0..=Split::FINEST.0).filter_map(|it| fit_split(counts, Split(it)));
            fits.min_by_key(|(it, cost)| cost + 8 * 256 * it.frequencies.len() as u64)
                .expect("the coarsest split has few tokens")
        };
        let (distributions, costs): (_, Vec<_>) = self.0.iter().map(fit_context).unzip();
        (distributions, costs.iter().sum::<u64>().div_ceil(8 * 256))
    }
}

#[inline]
fn add_count(counts: &mut Vec<u32>, token: usize, count: u32) {
    if token >= counts.len() {
        counts.resize(token + 1, 0);
    }
    counts[token] += count;
}

/// Returns the distribution with `split`, and the cost of the coordinates in 1/256 bits.
fn fit_split(finest_counts: &[u32], split: Split) -> Option<(Distribution, u64)> {
    let mut counts = Vec::new();
    for (token, &count) in finest_counts
        .iter()
        .enumerate()
        .filter(|(_, count)| **count > 0)
    {
        let (index, _) = Split::FINEST.expand_token(token);
        add_count(
            &mut counts,
            split.find_token(index, token % 2 == 1).0,
            count,
        );
    }
    let used_count = counts.iter().filter(|&&count| count > 0).count() as u64;
    if used_count > MAX_USED_TOKEN_COUNT {
        return None;
    }
    let total: u64 = counts.iter().copied().map(u64::from).sum();
    let scale_count = |count: u64| count * ((1 << PRECISION) - used_count) / total;
    let (mut frequencies, mut preceding, mut cost) = (vec![0; counts.len()], 0, 0);
    for (token, &count) in counts.iter().enumerate().filter(|(_, count)| **count > 0) {
        let count = u64::from(count);
        frequencies[token] = (1 + scale_count(preceding + count) - scale_count(preceding)) as u16;
        preceding += count;
        let bit_count = PRECISION as u32 + split.expand_token(token).1;
        cost += count * u64::from(256 * bit_count - compute_log2(frequencies[token]));
    }
    Some((Distribution { split, frequencies }, cost))
}

/// Returns `256 * log2(frequency)`, rounded down, by repeated squaring.
fn compute_log2(frequency: u16) -> u32 {
    let mut logarithm = frequency.ilog2();
    let mut mantissa = u64::from(frequency) << (31 - logarithm);
    for _ in 0..8 {
        mantissa = mantissa.pow(2) >> 31;
        let bit = mantissa >> 32;
        (logarithm, mantissa) = (2 * logarithm + bit as u32, mantissa >> bit);
    }
    logarithm
}
