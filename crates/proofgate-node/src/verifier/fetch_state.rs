//! What the concurrent leases of one verifier share, so that they do not fill a thin link with repeated bodies.

use std::{
    collections::HashMap,
    sync::{Arc, Weak},
    time::Duration,
};

use bytes::Bytes;
use parking_lot::Mutex;
use proofgate_core::{RoundId, SubmissionId};
use proofgate_transport::Status;
use tokio::{sync::OnceCell, time::Instant};

use crate::longest_duration::LongestDuration;

type Download = OnceCell<Result<Bytes, Status>>;

#[derive(Default)]
pub(super) struct FetchState {
    /// Only fetches that have succeeded count.
    longest_fetch: LongestDuration,
    /// The downloads in progress. A lease that expires during one may be granted to this verifier again.
    downloads: Mutex<HashMap<SubmissionId, Weak<Download>>>,
}

impl FetchState {
    /// Runs `fetch`, and records its duration if it succeeds. One slow holder loses to its hedge, and does not count.
    pub async fn measure_fetch<T>(
        &self,
        round: RoundId,
        fetch: impl Future<Output = Result<T, Status>>,
    ) -> Result<T, Status> {
        let start = Instant::now();
        let response = fetch.await?;
        self.longest_fetch.record_duration(round, start.elapsed());
        Ok(response)
    }

    /// Returns the time within which a fetch of `round` is not unusually slow.
    pub fn get_min_hedge_delay(&self, round: RoundId) -> Duration {
        self.longest_fetch.get_longest(round) * 2
    }

    /// Returns the result of the download of `id` that is in progress, or else that of `download`.
    pub async fn share_download(
        &self,
        id: SubmissionId,
        download: impl Future<Output = Result<Bytes, Status>>,
    ) -> Result<Bytes, Status> {
        let cell = {
            let mut downloads = self.downloads.lock();
            downloads.retain(|_, cell| cell.strong_count() > 0);
            let cell = downloads
                .get(&id)
                .and_then(Weak::upgrade)
                .filter(|cell| !cell.initialized())
                .unwrap_or_default();
            downloads.insert(id, Arc::downgrade(&cell));
            cell
        };
        cell.get_or_init(|| download).await.clone()
    }
}

#[cfg(test)]
mod tests {
    use proofgate_core::{BankId, Digest, TaskId};
    use tokio::time::sleep;

    use super::*;

    async fn download_after(seconds: u64, body: Option<&'static str>) -> Result<Bytes, Status> {
        sleep(Duration::from_secs(seconds)).await;
        body.map(Bytes::from)
            .ok_or_else(|| Status::not_found("no body"))
    }

    #[tokio::test(start_paused = true)]
    async fn hedge_delay_follows_the_longest_success_of_the_round() {
        let (state, task) = (FetchState::default(), TaskId::default());
        for (seconds, body) in [(3, Some("body")), (10, None), (1, Some("body"))] {
            _ = state
                .measure_fetch(task.to_round(1), download_after(seconds, body))
                .await;
        }
        assert_eq!(
            state.get_min_hedge_delay(task.to_round(1)),
            Duration::from_secs(6)
        );
        assert_eq!(state.get_min_hedge_delay(task.to_round(2)), Duration::ZERO);
    }

    #[tokio::test(start_paused = true)]
    async fn concurrent_downloads_share_the_first_result() {
        let state = FetchState::default();
        let id = SubmissionId {
            bank: BankId(1),
            digest: Digest::default(),
        };
        for first_body in [Some("first"), None] {
            // The retry starts before the second caller has taken the result.
            let download_twice = async {
                _ = state
                    .share_download(id, download_after(5, first_body))
                    .await;
                state
                    .share_download(id, download_after(1, Some("third")))
                    .await
            };
            let (retry, second) = tokio::join!(
                download_twice,
                state.share_download(id, download_after(1, Some("second")))
            );
            assert_eq!(second.ok(), first_body.map(Bytes::from));
            assert_eq!(retry.unwrap(), "third");
        }
        let other_id = SubmissionId {
            bank: BankId(2),
            ..id
        };
        _ = state
            .share_download(other_id, download_after(1, None))
            .await;
        assert!(!state.downloads.lock().contains_key(&id));
    }
}
