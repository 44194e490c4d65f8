//! The bins to which a sum is rounded. Their widths follow the rounding noise that the sum already has.

/// A partition of the integers into bins of odd width, which are numbered from the bin `{0}` outwards.
pub(super) struct Bins {
    /// The least magnitude of each bin, up to the first one that has `max_width`.
    edges: Vec<u32>,
    max_width: u32,
}

impl Bins {
    /// Creates the bins of a sum of updates whose weights add up to `total_weight`. With a
    /// `coarseness` of 0, every integer has its own bin.
    pub fn new(coarseness: u8, total_weight: u32) -> Self {
        // Stochastic rounding adds a variance of about 1/6 per bank, but no more than the magnitude.
        let max_variance = total_weight.div_ceil(6);
        let compute_width = |edge: u32| {
            let limit = (u64::from(coarseness) * u64::from(edge.min(max_variance))).isqrt();
            (edge.min(limit as u32).max(1) - 1) | 1
        };
        let (max_width, mut edges, mut edge) = (compute_width(u32::MAX), vec![0], 0);
        while compute_width(edge) < max_width {
            edge += compute_width(edge);
            edges.push(edge);
        }
        Self { edges, max_width }
    }

    /// Returns the number of the bin of `magnitude`.
    #[inline]
    pub fn find_index(&self, magnitude: u32) -> u32 {
        let mut index = self.edges.len() - 1;
        if magnitude < self.edges[index] {
            index = self.edges.partition_point(|&edge| edge <= magnitude) - 1;
        }
        index as u32 + (magnitude - self.edges[index]) / self.max_width
    }

    /// Returns the center of bin `index`.
    pub fn compute_center(&self, index: u32) -> i32 {
        let (index, last) = (index as usize, self.edges.len() - 1);
        let center = if index < last {
            u64::from(self.edges[index].midpoint(self.edges[index + 1]))
        } else {
            let offset = (index - last) as u64 * u64::from(self.max_width);
            u64::from(self.edges[last] + self.max_width / 2) + offset
        };
        center.min(i32::MAX as u64) as i32
    }
}
