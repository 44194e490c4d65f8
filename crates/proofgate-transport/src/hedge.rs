//! Hedged attempts: a slow or dead node costs a short delay instead of a timeout.
//!
//! Calls, uploads, downloads and connection attempts all run on [`run_hedged`]. They differ only in
//! their triggers, that is, in the evidence that the running attempts are too slow.

use std::{pin::pin, time::Duration};

use futures::{
    Stream, StreamExt,
    stream::{self, FuturesUnordered},
};
use tonic::Status;

/// Runs `attempts` in order until `success_count` of them have succeeded, and drops the rest.
///
/// `success_count` attempts start at once. A further one starts when one fails, and for each item
/// of `triggers`. No attempt is cancelled for being slow. The error is that of the last attempt.
/// `attempts` is read lazily, and may yield further items after `None`.
pub async fn run_hedged<T, F>(
    attempts: impl IntoIterator<Item = F>,
    success_count: usize,
    triggers: impl Stream<Item = ()>,
) -> Result<Vec<T>, Status>
where
    F: Future<Output = Result<T, Status>>,
{
    let (mut attempts, mut triggers) = (attempts.into_iter(), pin!(triggers));
    let mut running: FuturesUnordered<F> = attempts.by_ref().take(success_count).collect();
    let (mut results, mut last_error) = (Vec::with_capacity(success_count), None);
    let mut awaits_triggers = true;
    while results.len() < success_count {
        tokio::select! {
            biased;
            result = running.next() => match result {
                Some(Ok(result)) => {
                    results.push(result);
                    continue;
                }
                Some(Err(error)) => last_error = Some(error),
                None => {
                    return Err(last_error.unwrap_or_else(|| {
                        let up_count = results.len();
                        Status::unavailable(format!(
                            "{success_count} nodes are needed, but only {up_count} are up"
                        ))
                    }));
                }
            },
            trigger = triggers.next(), if awaits_triggers => if trigger.is_none() {
                awaits_triggers = false;
                continue;
            },
        }
        running.extend(attempts.next());
        awaits_triggers &= attempts.size_hint().1 != Some(0);
    }
    Ok(results)
}

/// Calls [`run_hedged`] with a trigger after every `delay`.
pub async fn call_hedged<T, F>(
    attempts: impl IntoIterator<Item = F>,
    success_count: usize,
    delay: Duration,
) -> Result<Vec<T>, Status>
where
    F: Future<Output = Result<T, Status>>,
{
    let triggers = stream::repeat(delay).then(tokio::time::sleep);
    run_hedged(attempts, success_count, triggers).await
}

#[cfg(test)]
mod tests {
    use tokio::time::{Instant, sleep};

    use super::*;

    const DELAY: Duration = Duration::from_secs(10);

    /// Each attempt takes its number of seconds, and then succeeds or fails.
    async fn run_script(script: &[(u64, bool)], success_count: usize) -> (Option<Vec<usize>>, u64) {
        let attempts = script.iter().enumerate().map(async |(index, attempt)| {
            sleep(Duration::from_secs(attempt.0)).await;
            attempt.1.then_some(index).ok_or(Status::unavailable(""))
        });
        let start = Instant::now();
        let result = call_hedged(attempts, success_count, DELAY).await;
        (result.ok(), start.elapsed().as_secs())
    }

    #[tokio::test(start_paused = true)]
    async fn a_failure_or_a_trigger_starts_the_next_attempt() {
        let expect = |indices: &[usize], seconds| (Some(indices.to_vec()), seconds);
        assert_eq!(
            run_script(&[(9, true), (0, true)], 1).await,
            expect(&[0], 9)
        );
        assert_eq!(
            run_script(&[(2, false), (1, true)], 1).await,
            expect(&[1], 3)
        );
        assert_eq!(
            run_script(&[(99, true), (1, true)], 1).await,
            expect(&[1], 11)
        );
        assert_eq!(
            run_script(&[(12, true), (5, true)], 1).await,
            expect(&[0], 12)
        );
        let majority = [(1, true), (99, true), (2, true)];
        assert_eq!(run_script(&majority, 2).await, expect(&[0, 2], 12));
        assert_eq!(run_script(&[(1, true), (2, false)], 2).await, (None, 2));
    }
}
