//! Hedged calls: a slow or dead node costs a fixed delay instead of a timeout.

use std::time::Duration;

use futures::{StreamExt, stream::FuturesUnordered};
use proofgate_transport::Status;

/// Runs `attempts` in order until `success_count` of them have succeeded, and drops the rest.
///
/// `success_count` attempts start at once. A further one starts when one fails, and whenever
/// `delay` passes. The error is that of the last attempt.
pub async fn call_hedged<T, F>(
    attempts: impl IntoIterator<Item = F>,
    success_count: usize,
    delay: Duration,
) -> Result<Vec<T>, Status>
where
    F: Future<Output = Result<T, Status>>,
{
    let mut attempts = attempts.into_iter();
    let mut running: FuturesUnordered<F> = attempts.by_ref().take(success_count).collect();
    let mut results = Vec::with_capacity(success_count);
    let mut last_error = None;
    while results.len() < success_count {
        match tokio::time::timeout(delay, running.next()).await {
            Ok(Some(Ok(result))) => {
                results.push(result);
                continue;
            }
            Ok(Some(Err(error))) => last_error = Some(error),
            Ok(None) => {
                return Err(last_error.unwrap_or_else(|| {
                    Status::unavailable(format!(
                        "{success_count} nodes are needed, but only {} are up",
                        results.len()
                    ))
                }));
            }
            Err(_elapsed) => {}
        }
        running.extend(attempts.next());
    }
    Ok(results)
}
