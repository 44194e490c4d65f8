//! Downloads blobs until they are complete, from fresh sources after a failure.

use std::time::Duration;

use bytes::Bytes;
use proofgate_core::{BlobRef, Committee};
use proofgate_dataplane::blob::{BlobDownload, OpeningStream};
use proofgate_model::Model;
use proofgate_proto::bank::MAX_INLINE_MODEL_BYTES;
use proofgate_transport::Endpoint;
use tokio::time::{Instant, sleep, timeout};

use crate::{
    Error, Session, failover::compute_backoff, run_blocking, run_computation, storage::replace_file,
};

/// Once a majority of coordinators lacks a blob, another source has this long to deliver its next chunk.
const LAST_SOURCE_TIMEOUT: Duration = Duration::from_secs(2);
/// Without a majority, no coordinator names new sources, but each still serves what it holds.
const SOURCE_LIST_TIMEOUT: Duration = Duration::from_secs(2);
const PROGRESS_CHECK_INTERVAL: Duration = Duration::from_millis(250);
/// Any earlier model of the cluster. Its contents are never trusted, only compared.
const FROZEN_MODEL_FILE: &str = "frozen-model.safetensors";
/// A shorter download shows the round trip of the link, not its rate.
const MIN_MEASURED_BYTES: u64 = 200_000;
const MIN_FROZEN_BYTES: usize = 1 << 20;

/// Returns whether enough of `model` is not trained for a copy to be worth keeping.
pub(crate) fn has_frozen_tensors(model: &Model) -> bool {
    model.as_bytes().len() >= model.get_dimension() * size_of::<f32>() + MIN_FROZEN_BYTES
}

impl Session {
    /// Downloads the model after `round`, as [`Self::get_model_state`] selects it.
    pub async fn get_model(&self, round: Option<u64>) -> Result<Model, Error> {
        let (state, sources) = self.get_model_state(round).await?;
        self.download_model(&sources, state.model, None).await
    }

    /// Downloads a model, except for the frozen tensors that the state directory holds.
    pub(crate) async fn download_model(
        &self,
        sources: &[Endpoint],
        blob: BlobRef,
        opening: Option<OpeningStream>,
    ) -> Result<Model, Error> {
        let (mut download, path) = (
            self.start_download(blob)?,
            self.get_directory().join(FROZEN_MODEL_FILE),
        );
        let read_path = path.clone();
        let is_reused = match run_blocking(move || std::fs::read(read_path)).await {
            Ok(previous) => Box::pin(download.reuse_chunks(sources, previous)).await,
            Err(_) => false,
        };
        let bytes = self
            .finish_download(download, sources, blob, opening)
            .await?;
        let model = run_computation(move || Model::decode(bytes)).await?;
        if !is_reused && has_frozen_tensors(&model) {
            let bytes = model.as_bytes().clone();
            if let Err(error) = run_blocking(move || replace_file(&path, &bytes)).await {
                tracing::warn!(%error, "cannot keep the frozen tensors, so they will be downloaded again");
            }
        }
        Ok(model)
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
        self.finish_download(self.start_download(blob)?, sources, blob, opening)
            .await
    }

    fn start_download(&self, blob: BlobRef) -> Result<BlobDownload<'_>, Error> {
        BlobDownload::new(&self.0.client, blob).map_err(|status| self.convert_rejection(&status))
    }

    async fn finish_download(
        &self,
        download: BlobDownload<'_>,
        sources: &[Endpoint],
        blob: BlobRef,
        opening: Option<OpeningStream>,
    ) -> Result<Bytes, Error> {
        let count_received_bytes = || self.0.client.get_byte_counts().1;
        let (start, initial_bytes) = (Instant::now(), count_received_bytes());
        tokio::select! {
            biased;
            result = Box::pin(self.fetch_chunks(&download, sources.to_vec(), blob, opening)) => result?,
            error = self.wait_for_stall(&download, blob) => return Err(error),
        }
        let received_bytes = count_received_bytes() - initial_bytes;
        if received_bytes >= MIN_MEASURED_BYTES {
            let rate = received_bytes as f64 / start.elapsed().as_secs_f64();
            *self.0.download_rate.lock() = Some(rate);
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
        loop {
            for (_, coordinator) in self.list_coordinators(None) {
                if !(sources.iter()).any(|source| source.principal == coordinator.principal) {
                    sources.push(coordinator);
                }
            }
            let Err(status) = download.fetch_chunks(&sources, opening.take()).await else {
                return Ok(());
            };
            self.check_served(download, blob)?;
            sleep(compute_backoff(failure_count)).await;
            failure_count += 1;
            if let Ok(info) = timeout(SOURCE_LIST_TIMEOUT, self.get_round()).await {
                sources = info?.sources;
            }
            let cause = format!("cannot download blob {}: {}", blob.hash, status.message());
            self.record_cause(cause);
        }
    }

    /// Fails if a majority of coordinators lacks `blob`. A retained one is durable on a majority.
    fn check_served(&self, download: &BlobDownload<'_>, blob: BlobRef) -> Result<(), Error> {
        let coordinators = self.list_coordinators(None);
        let lacking = (coordinators.iter()).filter(|(_, it)| download.is_lacked_by(it.principal));
        if lacking.count() >= Committee::compute_majority(coordinators.len()) {
            return Err(Error::NotFound(format!(
                "cannot download blob {}: a majority of the coordinators does not serve it; its round may be older than retained_rounds",
                blob.hash
            )));
        }
        Ok(())
    }

    /// Returns once no chunk has been verified for `timeouts.request`, or for less if `blob` has expired.
    async fn wait_for_stall(&self, download: &BlobDownload<'_>, blob: BlobRef) -> Error {
        let (mut remaining_count, mut advanced_at) =
            (download.count_remaining_chunks(), Instant::now());
        while advanced_at.elapsed() < self.0.timeouts.request {
            sleep(PROGRESS_CHECK_INTERVAL).await;
            if download.count_remaining_chunks() < remaining_count {
                (remaining_count, advanced_at) =
                    (download.count_remaining_chunks(), Instant::now());
            }
            if advanced_at.elapsed() >= LAST_SOURCE_TIMEOUT
                && let Err(error) = self.check_served(download, blob)
            {
                return error;
            }
        }
        self.describe_timeout("request", self.0.timeouts.request)
    }
}
