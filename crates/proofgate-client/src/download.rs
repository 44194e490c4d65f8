//! Downloads blobs until they are complete, from fresh sources after a failure.

use std::time::Duration;

use bytes::Bytes;
use proofgate_core::{BlobRef, Committee, Role};
use proofgate_dataplane::blob::{BLOB_CHUNK_BYTES, BlobDownload, OpeningStream};
use proofgate_model::Model;
use proofgate_proto::bank::MAX_INLINE_MODEL_BYTES;
use proofgate_transport::Endpoint;
use tokio::time::{sleep, timeout};

use crate::{
    Error, Session, failover::compute_backoff, run_blocking, run_computation,
    session::sleep_while_running, storage::replace_file, timing::measure_running_time,
};

/// Once a majority of coordinators lacks a blob, another source has this long to deliver its next chunk.
const LAST_SOURCE_TIMEOUT: Duration = Duration::from_secs(2);
/// Without a majority, no coordinator names new sources, but each still serves what it holds.
const SOURCE_LIST_TIMEOUT: Duration = Duration::from_secs(2);
const PROGRESS_CHECK_INTERVAL: Duration = Duration::from_millis(250);
/// Any earlier model of the cluster, or a part of one. Its contents are never trusted, only compared.
const FROZEN_MODEL_FILE: &str = "frozen-model.safetensors";
/// A shorter download shows the round trip of the link, not its rate.
const MIN_MEASURED_BYTES: u64 = 200_000;
const MIN_FROZEN_BYTES: usize = 1 << 20;

/// Returns whether enough of `model` is not trained for a copy to be worth keeping.
pub(crate) fn has_frozen_tensors(model: &Model) -> bool {
    exceeds_trained_tensors(model.as_bytes().len(), model)
}

/// Returns whether `byte_count` bytes of `model` include enough of its frozen tensors to keep a copy.
fn exceeds_trained_tensors(byte_count: usize, model: &Model) -> bool {
    byte_count >= model.get_dimension() * size_of::<f32>() + MIN_FROZEN_BYTES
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
        let mut download = self.start_download(blob)?;
        let path = self.get_directory().join(FROZEN_MODEL_FILE);
        if let Ok(previous) = run_blocking(move || std::fs::read(path)).await {
            Box::pin(download.reuse_chunks(sources, previous)).await;
        }
        let count_missing_bytes =
            |download: &BlobDownload<'_>| download.count_missing_chunks() * BLOB_CHUNK_BYTES;
        let missing_bytes = count_missing_bytes(&download);
        if let Err(error) = self
            .finish_download(&download, sources, blob, opening)
            .await
        {
            // A model that has expired shares its frozen tensors with the next one.
            if count_missing_bytes(&download) + MIN_FROZEN_BYTES <= missing_bytes {
                self.keep_frozen_tensors(download.into_partial_bytes())
                    .await;
            }
            return Err(error);
        }
        let bytes = download.into_blob().as_bytes().clone();
        let model = run_computation(move || Model::decode(bytes)).await?;
        if exceeds_trained_tensors(missing_bytes, &model) {
            self.keep_frozen_tensors(model.as_bytes().clone()).await;
        }
        Ok(model)
    }

    async fn keep_frozen_tensors(&self, bytes: Bytes) {
        let path = self.get_directory().join(FROZEN_MODEL_FILE);
        if let Err(error) = run_blocking(move || replace_file(&path, &bytes)).await {
            tracing::warn!(%error, "cannot keep the frozen tensors, so they will be downloaded again");
        }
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
        let download = self.start_download(blob)?;
        (self.finish_download(&download, sources, blob, opening)).await?;
        Ok(download.into_blob().as_bytes().clone())
    }

    fn start_download(&self, blob: BlobRef) -> Result<BlobDownload<'_>, Error> {
        BlobDownload::new(&self.0.client, blob).map_err(|status| self.convert_rejection(&status))
    }

    async fn finish_download(
        &self,
        download: &BlobDownload<'_>,
        sources: &[Endpoint],
        blob: BlobRef,
        opening: Option<OpeningStream>,
    ) -> Result<(), Error> {
        let count_received_bytes = || self.0.client.get_byte_counts().1;
        let initial_bytes = count_received_bytes();
        let fetch = Box::pin(self.fetch_chunks(download, sources.to_vec(), blob, opening));
        let running_time = tokio::select! {
            biased;
            (result, running_time) = measure_running_time(fetch) => result.map(|()| running_time)?,
            error = self.wait_for_stall(download, blob) => return Err(error),
        };
        let received_bytes = count_received_bytes() - initial_bytes;
        if received_bytes >= MIN_MEASURED_BYTES {
            let rate = received_bytes as f64 / running_time.as_secs_f64();
            *self.0.download_rate.lock() = Some(rate);
        }
        Ok(())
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
            match timeout(SOURCE_LIST_TIMEOUT, self.get_round()).await {
                // A reader may not ask for the round.
                Ok(Err(_)) if self.0.identity.get_principal().role == Role::Operator => {}
                Ok(info) => sources = info?.sources,
                Err(_) => {}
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
        let (mut remaining_count, mut stall) = (download.count_remaining_chunks(), Duration::ZERO);
        while stall < self.0.timeouts.request {
            sleep_while_running(PROGRESS_CHECK_INTERVAL).await;
            stall += PROGRESS_CHECK_INTERVAL;
            if download.count_remaining_chunks() < remaining_count {
                (remaining_count, stall) = (download.count_remaining_chunks(), Duration::ZERO);
            }
            if stall >= LAST_SOURCE_TIMEOUT
                && let Err(error) = self.check_served(download, blob)
            {
                return error;
            }
        }
        self.describe_timeout("request", self.0.timeouts.request)
    }
}
