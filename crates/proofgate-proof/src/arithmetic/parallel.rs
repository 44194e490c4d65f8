//! Data parallelism that small dimensions bypass.

use std::ops::Range;

use rayon::prelude::*;

/// Below this dimension a proof takes a few milliseconds and never starts a thread pool.
const MIN_PARALLEL_DIMENSION: usize = 1 << 16;

/// Runs tasks on the calling thread or on the ambient rayon pool.
#[derive(Clone, Copy)]
pub struct Executor {
    thread_count: usize,
}

impl Executor {
    pub fn new(dimension: usize) -> Self {
        let is_large = dimension >= MIN_PARALLEL_DIMENSION;
        Self {
            thread_count: if is_large {
                rayon::current_num_threads()
            } else {
                1
            },
        }
    }

    pub fn map<I: Send, T: Send>(
        self,
        items: impl IntoIterator<Item = I>,
        run_task: impl Fn(I) -> T + Send + Sync,
    ) -> Vec<T> {
        let items = items.into_iter();
        if self.thread_count == 1 || items.size_hint().1 == Some(1) {
            return items.map(run_task).collect();
        }
        Vec::from_iter(items)
            .into_par_iter()
            .map(run_task)
            .collect()
    }

    /// Splits `0..len` into one range per thread.
    pub fn map_ranges<T: Send>(
        self,
        len: usize,
        run_task: impl Fn(Range<usize>) -> T + Send + Sync,
    ) -> Vec<T> {
        let step = len.div_ceil(self.thread_count).max(1);
        self.map((0..len).step_by(step), |start| {
            run_task(start..len.min(start + step))
        })
    }
}
