//! Models, optimizer states, sums and audit data: files named by their hash, and copied between
//! coordinators on demand. Every read checks the hash, so a corrupt file is fetched again.

use std::{
    collections::HashSet,
    convert::Infallible,
    fs, io,
    path::{Path, PathBuf},
    sync::Arc,
    time::Duration,
};

use anyhow::Context;
use bytes::Bytes;
use futures::FutureExt;
use parking_lot::Mutex;
use proofgate_core::{BlobRef, Digest, Role, timeouts::compute_blob_store_timeout};
use proofgate_dataplane::blob::{BlobCache, ChunkedBlob, StreamLoad, download_blob, hash_file};
use proofgate_proto::blob::ReadBlob;
use proofgate_transport::{Endpoint, Peer, Status, call_hedged};
use tokio::time::{sleep, timeout};

use super::{Coordinator, delivery::Supply};
use crate::{
    failpoint,
    files::{list_file_names, prepare_directory, write_durably},
    monitor::Monitor,
    node::{relay_status, run_blocking, to_retry},
    rpc::StoreBlob,
};

const DIRECTORY_NAME: &str = "blobs";
const MAINTENANCE_INTERVAL: Duration = Duration::from_secs(5);
/// Keeps maintenance out of the time in which banks download the model.
const MAINTENANCE_DELAY: Duration = Duration::from_secs(1);

/// Each pass reads and hashes the model, so a large one is checked less often.
const MAINTENANCE_BYTES_PER_SECOND: f64 = 50e6;

pub(super) struct BlobStore {
    directory: PathBuf,
    cache: BlobCache,
    /// The files that the previous collection found unreferenced, and that were not written since.
    garbage: Mutex<HashSet<Digest>>,
    pub supply: Supply,
    pub load: StreamLoad,
    monitor: Arc<Monitor>,
}

impl BlobStore {
    pub fn open(data_directory: &Path, monitor: Arc<Monitor>) -> anyhow::Result<Arc<Self>> {
        let directory = data_directory.join(DIRECTORY_NAME);
        prepare_directory(&directory)
            .with_context(|| format!("cannot open {}", directory.display()))?;
        Ok(Arc::new(Self {
            directory,
            cache: BlobCache::default(),
            garbage: Mutex::default(),
            supply: Supply::default(),
            load: StreamLoad::default(),
            monitor,
        }))
    }

    fn get_path(&self, hash: Digest) -> PathBuf {
        self.directory.join(hash.to_string())
    }

    fn write_file(&self, blob: BlobRef, bytes: &[u8]) -> io::Result<()> {
        failpoint::check_disk_space("blob_write")?;
        self.garbage.lock().remove(&blob.hash);
        write_durably(&self.get_path(blob.hash), &[bytes])
    }

    async fn read_file(self: Arc<Self>, blob: BlobRef) -> Option<ChunkedBlob> {
        run_blocking(move || {
            let stored = ChunkedBlob::compute(fs::read(self.get_path(blob.hash)).ok()?.into());
            self.check_contents(blob, stored.get_reference())
                .then_some(stored)
        })
        .await
    }

    /// Returns whether the file of `blob` is intact, without holding it in memory.
    async fn verify_file(self: Arc<Self>, blob: BlobRef) -> bool {
        run_blocking(move || {
            let found = fs::File::open(self.get_path(blob.hash)).and_then(hash_file);
            found.is_ok_and(|found| self.check_contents(blob, found))
        })
        .await
    }

    /// Returns whether `found`, the contents of the file of `blob`, are that blob.
    fn check_contents(&self, blob: BlobRef, found: BlobRef) -> bool {
        if found.hash != blob.hash {
            let path = self.get_path(blob.hash);
            self.monitor.raise_alarm(
                "corrupt_blob",
                format!("{} has the hash {}", path.display(), found.hash),
            );
            // Maintenance copies a blob whose file is missing.
            _ = fs::rename(&path, path.with_extension("corrupt"));
        }
        found == blob
    }

    /// Deletes a blob that nothing refers to. If that fails, a later collection deletes it.
    pub async fn remove_blob(self: Arc<Self>, blob: BlobRef) {
        self.cache.remove(blob);
        run_blocking(move || {
            self.garbage.lock().remove(&blob.hash);
            _ = fs::remove_file(self.get_path(blob.hash));
        })
        .await
    }

    /// Deletes the files of `stored` that this call and the previous one both find unreferenced.
    /// A whole round lies between two calls, so a blob whose log entry is still on its way survives.
    fn collect_garbage(&self, stored: Vec<Digest>, referenced: &HashSet<Digest>) -> io::Result<()> {
        let mut garbage = self.garbage.lock();
        let unreferenced = stored.into_iter().filter(|hash| !referenced.contains(hash));
        let (expired, candidates): (HashSet<_>, _) =
            unreferenced.partition(|hash| garbage.contains(hash));
        *garbage = candidates;
        expired
            .into_iter()
            .try_for_each(|hash| fs::remove_file(self.get_path(hash)))
    }
}

/// Returns the file of a blob, for a reader without a [`BlobStore`].
pub(super) fn get_blob_path(data_directory: &Path, hash: Digest) -> PathBuf {
    data_directory.join(DIRECTORY_NAME).join(hash.to_string())
}

pub(super) async fn handle_read(
    coordinator: Arc<Coordinator>,
    peer: Peer,
    request: ReadBlob,
) -> Result<((), impl Iterator<Item = Bytes> + Send + use<>), Status> {
    coordinator.blobs.load.admit_read(&request)?;
    let blob = request.get_blob();
    let not_found = || {
        Status::not_found(format!(
            "coordinator {} does not serve blob {}",
            coordinator.id, blob.hash
        ))
    };
    let (role, blobs) = (peer.principal.role, &coordinator.blobs);
    let is_supplied = role == Role::Ingest && blobs.supply.contains(blob);
    let stored = if role == Role::Coordinator || is_supplied {
        // A peer gets only what is here, or two coordinators could wait for each other.
        match blobs.cache.get(blob) {
            Some(cached) => cached,
            None => {
                let stored = blobs.clone().read_file(blob).await.ok_or_else(not_found)?;
                blobs.cache.insert(stored.clone());
                stored
            }
        }
    } else {
        coordinator.check_member(&peer).await?;
        if !coordinator.is_public(blob) {
            coordinator.replica.catch_up().await?;
        }
        if coordinator.is_public(blob) {
            coordinator.get_chunked_blob(blob).await?
        } else {
            return Err(not_found());
        }
    };
    Ok(((), blobs.load.track_stream(stored.answer_read(request))))
}

pub(super) async fn handle_store(
    coordinator: Arc<Coordinator>,
    peer: Peer,
    StoreBlob(blob): StoreBlob,
) -> Result<(), Status> {
    let mut sources = coordinator.list_peers();
    sources.sort_by_key(|source| source.principal != peer.principal);
    // The copy completes even after the caller has its majority, since this coordinator needs the blob too.
    let copy = tokio::spawn(async move {
        coordinator
            .write_blob(
                blob,
                coordinator
                    .get_blob_from(blob, sources)
                    .await?
                    .as_bytes()
                    .clone(),
            )
            .await
    });
    copy.await.map_err(to_retry)?
}

impl Coordinator {
    pub(super) fn is_public(&self, blob: BlobRef) -> bool {
        self.applied
            .read()
            .list_public_blobs()
            .any(|public| public == blob)
    }

    /// Returns `blob` from memory, from the disk or from another coordinator.
    pub(super) async fn get_blob(&self, blob: BlobRef) -> Result<Bytes, Status> {
        Ok(self.get_chunked_blob(blob).await?.as_bytes().clone())
    }

    pub(super) async fn get_chunked_blob(&self, blob: BlobRef) -> Result<ChunkedBlob, Status> {
        match self.blobs.cache.get(blob) {
            Some(bytes) => Ok(bytes),
            None => {
                // A coordinator that is being replaced may be the last holder of the latest model.
                let mut sources = self.list_peers();
                sources.extend(
                    self.applied
                        .read()
                        .list_leavers()
                        .map(proofgate_proto::get_endpoint),
                );
                self.get_blob_from(blob, sources).await
            }
        }
    }

    pub(super) async fn get_blob_from(
        &self,
        blob: BlobRef,
        mut sources: Vec<Endpoint>,
    ) -> Result<ChunkedBlob, Status> {
        let load = async {
            self.leader_connection
                .get_state()
                .view
                .sort_live_first(&mut sources);
            match self.blobs.clone().read_file(blob).await {
                Some(bytes) => Ok(bytes),
                None => download_blob(&self.node.client, &sources, blob)
                    .await
                    .map_err(|status| to_retry(status.message())),
            }
        };
        self.blobs.cache.get_or_load(blob, load).await
    }

    /// Makes `bytes` durable here.
    pub(super) async fn store_blob(&self, bytes: Bytes) -> Result<BlobRef, Status> {
        let blob = self.cache_blob(bytes.clone()).await;
        self.write_blob(blob, bytes).await.map(|()| blob)
    }

    /// Makes `bytes` durable on a majority of coordinators, which need not include this one.
    pub(super) async fn replicate_blob(&self, bytes: Bytes) -> Result<BlobRef, Status> {
        let (blob, peers) = (self.cache_blob(bytes.clone()).await, self.list_peers());
        let remote = peers.iter().map(|peer| {
            self.node
                .client
                .call(
                    peer,
                    StoreBlob(blob),
                    compute_blob_store_timeout(blob.length),
                )
                .boxed()
        });
        let attempts: Vec<_> = [self.write_blob(blob, bytes).boxed()]
            .into_iter()
            .chain(remote)
            .collect();
        let majority = attempts.len() / 2 + 1;
        call_hedged(attempts, majority, Duration::ZERO)
            .await
            .map_err(relay_status)?;
        Ok(blob)
    }

    pub(super) async fn cache_blob(&self, bytes: Bytes) -> BlobRef {
        let chunked = run_blocking(move || ChunkedBlob::compute(bytes)).await;
        let blob = chunked.get_reference();
        self.blobs.cache.insert(chunked);
        blob
    }

    pub(super) async fn write_blob(&self, blob: BlobRef, bytes: Bytes) -> Result<(), Status> {
        let blobs = self.blobs.clone();
        run_blocking(move || blobs.write_file(blob, &bytes))
            .await
            .map_err(|error| {
                let message = format!("cannot write blob {}: {error}", blob.hash);
                self.node.monitor.raise_alarm("disk_error", message.clone());
                to_retry(message)
            })
    }

    /// Copies the blobs that this coordinator lacks. Those that the next round builds on are read
    /// and checked; the others only have to exist.
    pub(super) async fn restore_blobs(&self) -> Result<(), Status> {
        let (essential, retained) = {
            let state = self.applied.read();
            let round = state.round.as_ref();
            let durable_sum =
                round.and_then(|round| round.masked_sum.or(round.fold.map(|fold| fold.masked_sum)));
            // The log may already hold this coordinator's signature on a result that is not yet certified.
            let next_model =
                round.and_then(|round| Some(round.certificate.as_ref()?.statement.state));
            let essential: Vec<_> = state
                .model
                .map(|(model, _)| model)
                .into_iter()
                .chain(next_model)
                .flat_map(|model| model.list_blobs())
                .chain(durable_sum)
                .collect();
            (essential, state.list_public_blobs().collect::<Vec<_>>())
        };
        for blob in essential {
            if !self.blobs.clone().verify_file(blob).await {
                self.write_blob(blob, self.get_blob(blob).await?).await?;
            }
        }
        for blob in retained
            .into_iter()
            .filter(|blob| !self.blobs.get_path(blob.hash).exists())
        {
            if let Ok(bytes) = self.get_blob(blob).await {
                self.write_blob(blob, bytes).await?;
            }
        }
        Ok(())
    }

    pub(super) async fn maintain_blobs(self: Arc<Self>) -> Infallible {
        let mut collected_at = 0;
        loop {
            _ = timeout(
                MAINTENANCE_INTERVAL,
                self.applied
                    .wait_for_round_numbers(|round_numbers| round_numbers.certified > collected_at),
            )
            .await;
            sleep(MAINTENANCE_DELAY).await;
            match self.maintain_once(collected_at).await {
                Ok(certified) => collected_at = certified,
                Err(status) => {
                    tracing::warn!(cause = status.message(), "cannot maintain the stored blobs")
                }
            }
            let model_bytes = self
                .applied
                .read()
                .model
                .map_or(0, |(state, _)| state.model.length);
            sleep(Duration::from_secs_f64(
                model_bytes as f64 / MAINTENANCE_BYTES_PER_SECOND,
            ))
            .await;
        }
    }

    /// Restores missing blobs and, if a round was certified after `collected_at`, collects garbage.
    async fn maintain_once(&self, collected_at: u64) -> Result<u64, Status> {
        let file_names = list_file_names(&self.blobs.directory).map_err(to_retry)?;
        self.replica.catch_up().await?;
        let (certified, referenced) = {
            let state = self.applied.read();
            let public_blobs = Vec::from_iter(state.list_public_blobs());
            if let Some(latest) = state.certificates.last() {
                self.blobs
                    .cache
                    .evict_superseded(&public_blobs, &latest.statement);
            }
            (
                state.certificates.len() as u64,
                public_blobs.iter().map(|blob| blob.hash).collect(),
            )
        };
        if certified > collected_at {
            let blobs = self.blobs.clone();
            let hashes = file_names.iter().filter_map(|name| name.parse().ok());
            let stored = hashes.collect();
            run_blocking(move || blobs.collect_garbage(stored, &referenced))
                .await
                .map_err(to_retry)?;
        }
        if let Err(status) = self.restore_blobs().await {
            tracing::warn!(cause = status.message(), "cannot restore a blob");
        }
        Ok(certified)
    }
}
