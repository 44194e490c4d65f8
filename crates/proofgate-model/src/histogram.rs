//! Histograms of norms in which each bank counts exactly once.
//!
//! A bank sends one flag per edge of a log scale: whether its norm is below that edge. A flag is
//! `B` or `-B`, the two ends of what the proof admits, so no bank can move any cumulative count by
//! more than 1, whatever it sends.

use serde::{Deserialize, Serialize};

use crate::log_scale::compute_power;

/// The norms from `minimum` up to, and without, `maximum`.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct NormBin {
    /// The lower edge.
    pub minimum: f64,
    /// The upper edge; `None` for the last bin of the scale.
    pub maximum: Option<f64>,
    /// The number of banks.
    pub count: u32,
}

/// The edges of a histogram, from `2^first_exponent` on.
pub(crate) struct NormScale {
    first_exponent: f64,
    edges_per_doubling: f64,
    pub edge_count: usize,
}

/// From `2^-16` to `2^16`. Neighbors differ by 14% to 25%.
pub(crate) const WEIGHTS_SCALE: NormScale = NormScale {
    first_exponent: -16.0,
    edges_per_doubling: 4.0,
    edge_count: 129,
};

/// For the largest absolute code of the statistics: from `2^-7` to `2^7`.
pub(crate) const STATISTICS_SCALE: NormScale = NormScale {
    first_exponent: -7.0,
    edges_per_doubling: 1.0,
    edge_count: 15,
};

/// For the L2 norm of the codes, in version 1 of the rules: from `2^3` to `2^17`.
pub(crate) const VERSION_1_STATISTICS_SCALE: NormScale = NormScale {
    first_exponent: 3.0,
    ..STATISTICS_SCALE
};

impl NormScale {
    /// Lists one flag per edge.
    pub fn list_flags(&self, norm: f64) -> impl Iterator<Item = bool> {
        (0..self.edge_count).map(move |index| norm < self.get_edge(index))
    }

    /// Returns the bins that hold a bank, from the number of flags that are set at each edge.
    pub fn build_bins(
        &self,
        flag_counts: impl Iterator<Item = u32>,
        participant_count: u32,
    ) -> Vec<NormBin> {
        let mut cumulative = Vec::from_iter(flag_counts.chain([0, participant_count]));
        // Dishonest flags need not increase. Sorting moves no count further from the true one.
        cumulative.sort_unstable();
        (cumulative.array_windows().enumerate())
            .filter(|(_, [below, through])| below < through)
            .map(|(index, [below, through])| NormBin {
                minimum: index
                    .checked_sub(1)
                    .map_or(0.0, |index| self.get_edge(index)),
                maximum: (index < self.edge_count).then(|| self.get_edge(index)),
                count: through - below,
            })
            .collect()
    }

    fn get_edge(&self, index: usize) -> f64 {
        compute_power(self.first_exponent + index as f64 / self.edges_per_doubling)
    }
}

/// Returns the norm at `rank`, from 0 for the smallest, as if the norms in a bin were evenly spaced.
/// It is 0 if no bank has that rank.
pub(crate) fn estimate_norm(bins: &[NormBin], mut rank: u32) -> f64 {
    for bin in bins {
        if rank < bin.count {
            let width = bin.maximum.map_or(0.0, |maximum| maximum - bin.minimum);
            return bin.minimum + width * ((f64::from(rank) + 0.5) / f64::from(bin.count));
        }
        rank -= bin.count;
    }
    0.0
}

/// Returns the number of banks in `bins`.
pub(crate) fn count_banks(bins: &[NormBin]) -> u32 {
    bins.iter().map(|bin| bin.count).sum()
}

/// Returns the number of banks whose norm is below the first edge. For the weights, those are the *idle* banks.
pub(crate) fn count_idle(bins: &[NormBin]) -> u32 {
    let first = bins.first().filter(|bin| bin.minimum == 0.0);
    first.map_or(0, |bin| bin.count)
}

/// Returns `bins` without up to `max_count` of the banks whose norm is below the first edge.
pub(crate) fn remove_idle(bins: &[NormBin], max_count: u32) -> Vec<NormBin> {
    let (idle_count, mut bins) = (count_idle(bins), bins.to_vec());
    if let Some(first) = bins.first_mut() {
        first.count -= idle_count.min(max_count);
    }
    bins
}
