//! Quantiles from a histogram whose buckets grow geometrically on both sides of zero.

use crate::{Estimate, estimate::INTERVAL_DEVIATIONS};

/// The ratio of a bucket's edges. Its middle is within 0.98% of each of its values.
const EDGE_RATIO: f64 = 1.0195;

/// The ascending edges of the buckets, from the minimum to the maximum, and the resolution. The last bucket includes
/// its upper edge.
pub(crate) struct Buckets(Vec<f64>, f64);

impl Buckets {
    /// One bucket has all values whose magnitude is below the positive `resolution`, which count as 0.
    pub fn new([minimum, maximum]: [f64; 2], resolution: f64) -> Self {
        let magnitudes = std::iter::successors(Some(resolution), |it| Some(it * EDGE_RATIO));
        let magnitudes = magnitudes.take_while(|&it| it < maximum.max(-minimum));
        let mut edges = Vec::from_iter(magnitudes.flat_map(|it| [(-it).next_up(), it]));
        edges.retain(|&edge| minimum < edge && edge < maximum);
        edges.extend([minimum, maximum]);
        edges.sort_by(f64::total_cmp);
        Self(edges, resolution)
    }

    pub fn count_buckets(&self) -> usize {
        self.0.len() - 1
    }

    pub fn find_bucket(&self, mut value: f64) -> usize {
        // The `f32` that is nearest to a resolution of 0.01 is below it.
        if value.abs() == f64::from(self.1 as f32) {
            value = self.1.copysign(value);
        }
        self.0[1..self.count_buckets()].partition_point(|&edge| edge <= value)
    }

    /// Returns the quantile at `level` of `counts`, each of which has noise with the standard `deviation`. It interpolates
    /// between two records, as NumPy does.
    pub fn estimate_quantile(&self, counts: &[f64], deviation: f64, level: f64) -> Estimate {
        let cumulative = Vec::from_iter(counts.iter().scan(0.0, |total, count| {
            *total += count;
            Some(*total)
        }));
        let last = counts.len() - 1;
        // Noise can make the cumulative counts fall, so the index is the number of those that do not exceed the rank.
        let find_index = |rank: f64| cumulative[..last].iter().filter(|&&it| it <= rank).count();
        let interpolate = |rank: f64, select: fn(f64, f64) -> f64| {
            let [below, above] = [rank.floor(), rank.ceil()].map(|rank| {
                let index = find_index(rank);
                select(self.0[index], self.0[index + 1])
            });
            below + (above - below) * (rank - rank.floor())
        };
        let rank = level * (cumulative[last] - 1.0);
        let select_middle = |low: f64, high: f64| match low * high > 0.0 {
            true => (low + high) / 2.0,
            false => 0.0,
        };
        let value = interpolate(rank, select_middle);
        if deviation == 0.0 {
            let [low, high] = [f64::min, f64::max].map(|select| interpolate(rank, select));
            return Estimate { value, low, high };
        }
        // The interval has every edge whose count of lower records is within its own error of the rank. The error at the
        // estimate would not do, since noise that has moved the estimate to an outer bucket is small there.
        let compute_error = |index: usize| {
            let variance =
                (index + 1) as f64 * (1.0 - level).powi(2) + (last - index) as f64 * level.powi(2);
            INTERVAL_DEVIATIONS * deviation * variance.sqrt()
        };
        let low_index = (0..last).find(|&it| cumulative[it] + compute_error(it) > rank);
        let high_index = (0..last).rfind(|&it| cumulative[it] - compute_error(it) < rank + 1.0);
        Estimate {
            value,
            low: self.0[low_index.unwrap_or(last)].min(value),
            high: self.0[high_index.map_or(1, |it| it + 2)].max(value),
        }
    }
}
