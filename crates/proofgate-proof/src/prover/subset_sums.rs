//! Tables of the subset sums of fixed points.

use std::ops::Range;

use crrl::ristretto255::Point;
use zeroize::Zeroizing;

use super::{
    prefetch::{PREFETCH_DISTANCE, prefetch},
    secret_point::{SecretPoint, SecretPoints},
};

/// One table per run of `run_len` points.
pub struct SubsetSums {
    run_len: usize,
    tables: Vec<Vec<SecretPoint>>,
}

impl SubsetSums {
    pub fn new(points: &[Point], run_len: usize) -> Self {
        let build_table = |run: &[Point]| {
            let mut sums = Vec::with_capacity(1 << run.len());
            sums.push(SecretPoint::default());
            for point in run {
                for index in 0..sums.len() {
                    sums.push(SecretPoint(sums[index].0 + point));
                }
            }
            sums
        };
        Self {
            run_len,
            tables: points.chunks(run_len).map(build_table).collect(),
        }
    }

    /// Returns one sum per selector. `get_subset` returns a selector's bits for a range of points.
    pub fn sum_subsets<T>(
        &self,
        selectors: &[T],
        get_subset: impl Fn(&T, Range<usize>) -> u32,
    ) -> SecretPoints {
        let mut sums = Zeroizing::new(vec![SecretPoint::default(); selectors.len()]);
        let mut subsets = Zeroizing::new(vec![0; selectors.len()]);
        for (run, table) in self.tables.iter().enumerate() {
            let start = run * self.run_len;
            for (subset, selector) in subsets.iter_mut().zip(selectors) {
                *subset =
                    get_subset(selector, start..start + table.len().ilog2() as usize) as usize;
            }
            for (index, sum) in sums.iter_mut().enumerate() {
                if let Some(&subset) = subsets.get(index + PREFETCH_DISTANCE) {
                    prefetch(&table[subset..=subset]);
                }
                if run == 0 {
                    *sum = table[subsets[index]];
                } else {
                    sum.0 += &table[subsets[index]].0;
                }
            }
        }
        sums
    }
}
