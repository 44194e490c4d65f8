//! Detects a hung read of a fold. The fold's own timeout cannot, since it may allow for minutes on thin links.

use std::{pin::pin, sync::Arc};

use proofgate_core::{RoundId, timeouts::NODE_LOST_TIMEOUT};
use proofgate_transport::Status;
use tokio::{
    sync::watch,
    time::{Instant, sleep},
};

use crate::{longest_duration::LongestDuration, node::to_retry};

/// The consecutive reads of one request.
pub(super) struct ReadMonitor {
    round: RoundId,
    longest_read: Arc<LongestDuration>,
    read_started_at: watch::Sender<Instant>,
}

impl ReadMonitor {
    pub fn new(round: RoundId, longest_read: Arc<LongestDuration>) -> Arc<Self> {
        Arc::new(Self {
            round,
            longest_read,
            read_started_at: watch::Sender::new(Instant::now()),
        })
    }

    /// Records the end of a read. It counts after the timeout too, so a slow disk passes the next attempt.
    pub fn record_read(&self) {
        let duration = self.read_started_at.send_replace(Instant::now()).elapsed();
        self.longest_read.record_duration(self.round, duration);
    }

    /// Returns the output of `reads`, or an error once one of them has timed out.
    pub async fn wait_for_reads<T>(&self, reads: impl Future<Output = T>) -> Result<T, Status> {
        let (mut reads, mut progress) = (pin!(reads), self.read_started_at.subscribe());
        loop {
            let timeout = NODE_LOST_TIMEOUT.max(self.longest_read.get_longest(self.round) * 2);
            tokio::select! {
                biased;
                output = &mut reads => return Ok(output),
                _ = progress.changed() => {}
                () = sleep(timeout) => {
                    return Err(to_retry(format!("a read of a body has not ended within {timeout:?}")));
                }
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use proofgate_core::TaskId;

    use super::*;

    /// After a failure, the leader chooses another holder, which has measured no read yet.
    #[tokio::test(start_paused = true)]
    #[should_panic(expected = "known issue: the first slow read of a holder fails its fold")]
    async fn known_issue_first_slow_read_of_a_holder_succeeds() {
        let monitor = ReadMonitor::new(TaskId::default().to_round(1), Arc::default());
        let result = monitor.wait_for_reads(sleep(Duration::from_secs(6))).await;
        result.expect("known issue: the first slow read of a holder fails its fold");
    }

    #[tokio::test(start_paused = true)]
    async fn timeout_applies_to_each_read_and_follows_the_longest_of_its_round() {
        let longest_read = Arc::<LongestDuration>::default();
        for (round, read_seconds, expected) in [
            (1, 1, true),
            (1, 10, false),
            (1, 1, true),
            (1, 19, true),
            (1, 39, false),
            (2, 4, false),
        ] {
            let monitor = ReadMonitor::new(TaskId::default().to_round(round), longest_read.clone());
            let mut reads = pin!(async {
                for _ in 0..10 {
                    sleep(Duration::from_secs(read_seconds)).await;
                    monitor.record_read();
                }
            });
            let has_succeeded = monitor.wait_for_reads(&mut reads).await.is_ok();
            assert_eq!(has_succeeded, expected, "reads of {read_seconds} s");
            if !has_succeeded {
                reads.await;
            }
        }
    }
}
