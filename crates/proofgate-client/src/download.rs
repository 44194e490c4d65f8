//! Downloads blobs until they are complete, from fresh sources after a failure.

use std::time::Duration;

use bytes::Bytes;
use proofgate_core::BlobRef;
use proofgate_dataplane::blob::{BlobDownload, OpeningStream};
use proofgate_model::Model;
use proofgate_proto::bank::MAX_INLINE_MODEL_BYTES;
use proofgate_transport::{Code, Endpoint};
use tokio::time::{Instant, sleep};

use crate::{Error, Session, failover::compute_backoff, run_computation};

/// The number of failed passes over all sources after which `NotFound` is final.
const MAX_NOT_FOUND_COUNT: u32 = 5;
const PROGRESS_CHECK_INTERVAL: Duration = Duration::from_millis(250);

impl Session {
    /// Downloads the model after `round`, as [`Self::get_model_state`] selects it.
    pub async fn get_model(&self, round: Option<u64>) -> Result<Model, Error> {
        let (state, sources) = self.get_model_state(round).await?;
        let bytes = self.download(&sources, state.model).await?;
        Ok(run_computation(move || Model::decode(bytes)).await?)
    }

    /// Downloads `blob` from `sources` and checks its hash. It may take any time, as long as it advances.
    pub async fn download(&self, sources: &[Endpoint], blob: BlobRef) -> Result<Bytes, Error> {
        self.continue_download(sources, blob, None).await
    }

    /// Does the same as [`Self::download`], starting with a stream that is already requested.
    pub(crate) async fn continue_download(
        &self,
        sources: &[Endpoint],
        blob: BlobRef,
        opening: Option<OpeningStream>,
    ) -> Result<Bytes, Error> {
        let download = BlobDownload::new(&self.0.client, blob)
            .map_err(|status| self.convert_rejection(&status))?;
        tokio::select! {
            biased;
            result = Box::pin(self.fetch_chunks(&download, sources.to_vec(), blob, opening)) => result?,
            () = self.wait_for_stall(&download) => return Err(self.describe_timeout("request", self.0.timeouts.request)),
        }
        Ok(download.into_blob().as_bytes().clone())
    }

    async fn fetch_chunks(
        &self,
        download: &BlobDownload<'_>,
        mut sources: Vec<Endpoint>,
        blob: BlobRef,
        mut opening: Option<OpeningStream>,
    ) -> Result<(), Error> {
        if blob.length <= MAX_INLINE_MODEL_BYTES as u64 {
            // A handshake with another node would cost more than the download.
            let (_, connected) = self.list_coordinators(None).swap_remove(0);
            sources.sort_by_key(|source| *source != connected);
        }
        let mut failure_count = 0;
        while let Err(status) = download.fetch_chunks(&sources, opening.take()).await {
            let cause = format!("cannot download blob {}: {}", blob.hash, status.message());
            if status.code() == Code::NotFound && failure_count >= MAX_NOT_FOUND_COUNT {
                return Err(Error::NotFound(format!(
                    "{cause}; its round may be older than retained_rounds"
                )));
            }
            self.record_cause(cause);
            sleep(compute_backoff(failure_count)).await;
            failure_count += 1;
            sources = self.get_round().await?.sources;
        }
        Ok(())
    }

    /// Returns once no chunk has been verified for `timeouts.request`.
    async fn wait_for_stall(&self, download: &BlobDownload<'_>) {
        let (mut remaining_count, mut advanced_at) =
            (download.count_remaining_chunks(), Instant::now());
        while advanced_at.elapsed() < self.0.timeouts.request {
            sleep(PROGRESS_CHECK_INTERVAL).await;
            if download.count_remaining_chunks() < remaining_count {
                (remaining_count, advanced_at) =
                    (download.count_remaining_chunks(), Instant::now());
            }
        }
    }
}
