//! Runs one computation for all requests that are equal, and keeps its result for later ones.

use std::{collections::HashMap, sync::Arc, time::Duration};

use bytes::Bytes;
use futures::{
    FutureExt,
    future::{BoxFuture, WeakShared},
};
use parking_lot::Mutex;
use proofgate_core::{Digest, Principal};
use tokio::time::{Instant, sleep_until};

/// A result that nobody has requested for this long is dropped, so that an idle node holds none.
const IDLE_TIMEOUT: Duration = Duration::from_secs(30);
/// A result counts as at least this many bytes, which also limits the number of errors.
const MIN_RESULT_BYTES: usize = 64 << 10;

/// An encoded sum, or the node that has failed.
pub(super) type PartResult = Result<Bytes, Principal>;

#[derive(Default)]
struct State {
    running: HashMap<Digest, WeakShared<BoxFuture<'static, PartResult>>>,
    /// Each with the time of its latest request.
    results: HashMap<Digest, (PartResult, Instant)>,
    has_sweeper: bool,
}

/// The computations by the digests of their requests.
#[derive(Clone)]
pub(super) struct SharedWork {
    state: Arc<Mutex<State>>,
    max_cached_bytes: usize,
}

impl SharedWork {
    /// Beyond `max_cached_bytes`, the results that were requested longest ago are dropped, except for the last one.
    pub fn new(max_cached_bytes: usize) -> Self {
        Self {
            state: Arc::default(),
            max_cached_bytes,
        }
    }

    /// Returns the result of the computation with `key`, which is `work` unless there is one. A computation is
    /// cancelled with its last caller.
    pub async fn join_work(
        &self,
        key: Digest,
        work: impl Future<Output = PartResult> + Send + 'static,
    ) -> PartResult {
        let cache = self.clone();
        let work = work.inspect(move |result| cache.insert_result(key, result.clone()));
        let work = work.boxed().shared();
        let shared = {
            let mut state = self.state.lock();
            if let Some((result, used_at)) = state.results.get_mut(&key) {
                *used_at = Instant::now();
                return result.clone();
            }
            state.running.retain(|_, it| it.upgrade().is_some());
            let running = state.running.get(&key).and_then(WeakShared::upgrade);
            running.unwrap_or_else(|| {
                state.running.extend(work.downgrade().map(|it| (key, it)));
                work
            })
        };
        shared.await
    }

    fn insert_result(&self, key: Digest, result: PartResult) {
        let count_bytes = |it: &PartResult| it.as_ref().map_or(0, Bytes::len).max(MIN_RESULT_BYTES);
        let mut state = self.state.lock();
        let cached_bytes: usize = state.results.values().map(|it| count_bytes(&it.0)).sum();
        let mut byte_count = cached_bytes + count_bytes(&result);
        while byte_count > self.max_cached_bytes
            && let Some((&oldest, (evicted, _))) = state.results.iter().min_by_key(|it| it.1.1)
        {
            byte_count -= count_bytes(evicted);
            state.results.remove(&oldest);
        }
        state.results.insert(key, (result, Instant::now()));
        if !std::mem::replace(&mut state.has_sweeper, true) {
            tokio::spawn(self.clone().drop_idle_results());
        }
    }

    async fn drop_idle_results(self) {
        loop {
            let oldest = {
                let mut state = self.state.lock();
                state.results.retain(|_, it| it.1.elapsed() < IDLE_TIMEOUT);
                state.has_sweeper = !state.results.is_empty();
                state.results.values().map(|it| it.1).min()
            };
            let Some(used_at) = oldest else { return };
            sleep_until(used_at + IDLE_TIMEOUT).await;
        }
    }
}

#[cfg(test)]
mod tests {
    use tokio::time::{sleep, timeout};

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn result_is_kept_until_it_is_idle_or_the_oldest_of_too_many() {
        let work = SharedWork::new(2 * MIN_RESULT_BYTES);
        // The pause before each call, its key, and the index of the call whose result it gets.
        let calls = [
            (0, 1, 0),
            (29, 1, 0),
            (1, 2, 2),
            (1, 1, 0),
            (1, 3, 4),
            (1, 1, 0),
            (1, 2, 6),
            (61, 2, 7),
        ];
        for (index, (pause_s, key, expected)) in (0..).zip(calls) {
            sleep(Duration::from_secs(pause_s)).await;
            let result = work.join_work(Digest([key; 32]), async move { Ok(vec![index].into()) });
            assert_eq!(result.await, Ok(vec![expected].into()));
        }
    }

    #[tokio::test(start_paused = true)]
    async fn computation_is_cancelled_with_its_last_caller() {
        let (work, token) = (SharedWork::new(0), Arc::new(()));
        let call = |seconds| {
            let held = token.clone();
            let computation = std::future::pending().inspect(move |_| drop(held));
            timeout(
                Duration::from_secs(seconds),
                work.join_work(Digest::default(), computation),
            )
        };
        let check = async {
            sleep(Duration::from_secs(2)).await;
            assert_eq!(Arc::strong_count(&token), 2);
        };
        _ = tokio::join!(call(1), call(3), check);
        assert_eq!(Arc::strong_count(&token), 1);
    }
}
