//! Futures that share a task with a busy connection, and are rarely ready.

use futures::{FutureExt, StreamExt, stream::FuturesUnordered};

/// Polls `future` only after its own wake-ups. A `select!` would poll it, and load its timers, for every packet.
pub(crate) fn poll_when_woken<F: Future>(future: F) -> impl Future<Output = F::Output> {
    let next = FuturesUnordered::from_iter([future]).into_future();
    next.map(|(output, _)| output.expect("the set has one future"))
}
