//! Models, optimizer states, sums and audit data: stored under their hash, and copied between
//! coordinators on demand.

use std::{
    collections::{BTreeSet, HashMap, HashSet},
    convert::Infallible,
    sync::Arc,
    time::Duration,
};

use bytes::Bytes;
use futures::FutureExt;
use parking_lot::Mutex;
use proofgate_core::{
    Announcement, BlobRef, Digest, Principal, Role, Signed,
    state::Order,
    timeouts::{MIN_LINK_RATE, compute_blob_store_timeout, compute_slow_copy_timeout},
};
use proofgate_dataplane::blob::{BlobCache, BlobDownload, ChunkedBlob, StreamLoad};
use proofgate_model::StepResult;
use proofgate_proto::{MAX_BLOB_BYTES, blob::ReadBlob};
use proofgate_transport::{DownloadChunks, Endpoint, Peer, PeerGroup, Status, call_hedged};
use tokio::{
    sync::{OwnedSemaphorePermit, Semaphore},
    time::{Instant, sleep, timeout},
};

use super::{
    blob_files::BlobFiles, model_parts::MIN_FROZEN_BYTES, proposals::list_proposed_blobs,
    step_record::StepRecord,
};
use crate::{
    files::list_file_names,
    leader_connection::LeaderConnection,
    node::{Node, relay_status, run_blocking, run_computation, to_retry},
    raft::{AppliedState, Replica},
    rpc::StoreBlob,
};

/// The writes that run at once. On a hung disk, each keeps a thread and its blob.
const MAX_WRITE_COUNT: usize = 4;

/// A smaller model takes about as long to write as its step record.
const MIN_DEFERRED_BYTES: u64 = 512 << 10;

const MAINTENANCE_INTERVAL: Duration = Duration::from_secs(5);
/// Keeps maintenance out of the time in which banks download the model.
const MAINTENANCE_DELAY: Duration = Duration::from_secs(1);

/// Each pass reads and hashes the model, so a large one is checked less often.
const MAINTENANCE_BYTES_PER_SECOND: f64 = 50e6;
/// After a start, each pass also hashes this many bytes of the earlier blobs, until all are verified.
const MAINTENANCE_VERIFY_BYTES: u64 = 64 << 20;

/// Returns the longest time from the start of the copies of a model to the logging of its order.
pub(super) fn compute_order_timeout() -> Duration {
    compute_blob_store_timeout(MAX_BLOB_BYTES as u64)
}

/// Exempts a blob from garbage collection until its order is logged.
struct BlobPin {
    /// The lowest index that the order can have in the operators' chain.
    first_order_index: usize,
    expiry: Instant,
}

pub(super) struct BlobStore {
    node: Arc<Node>,
    replica: Arc<Replica>,
    applied: Arc<AppliedState>,
    leader_connection: Arc<LeaderConnection>,
    files: Arc<BlobFiles>,
    cache: BlobCache,
    writers: Arc<Semaphore>,
    pins: Mutex<HashMap<Digest, BlobPin>>,
    /// The number of ended rounds and the public blobs of the stored state, until the first collection.
    initial_blobs: Mutex<Option<(u64, Vec<BlobRef>)>>,
    pub load: StreamLoad,
}

impl BlobStore {
    pub fn open(
        node: Arc<Node>,
        replica: Arc<Replica>,
        leader_connection: Arc<LeaderConnection>,
    ) -> anyhow::Result<Arc<Self>> {
        let monitor = node.monitor.clone();
        let raise_alarm = move |message| monitor.raise_alarm("corrupt_blob", message);
        let initial_blobs = {
            let state = replica.applied.read();
            (
                state.certificates.len() as u64,
                state.list_public_blobs().collect(),
            )
        };
        Ok(Arc::new(Self {
            initial_blobs: Mutex::new(Some(initial_blobs)),
            files: BlobFiles::open(&node.config.data_directory, raise_alarm)?,
            applied: replica.applied.clone(),
            node,
            replica,
            leader_connection,
            cache: BlobCache::default(),
            writers: Arc::new(Semaphore::new(MAX_WRITE_COUNT)),
            pins: Mutex::default(),
            load: StreamLoad::default(),
        }))
    }

    pub async fn handle_store(
        self: Arc<Self>,
        peer: Peer,
        StoreBlob(blob): StoreBlob,
    ) -> Result<(), Status> {
        self.pin_blob(blob);
        // The copy completes even after the caller has its majority, since this coordinator needs the blob too.
        let copy = tokio::spawn(async move {
            let stored = self
                .get_blob_from(blob, self.list_sources(peer.principal))
                .await?;
            self.pin_blob(blob);
            self.write_blob(blob, stored.as_bytes().clone()).await
        });
        copy.await.map_err(to_retry)?
    }

    fn pin_blob(&self, blob: BlobRef) {
        let pin = BlobPin {
            first_order_index: self.applied.read().operator_chain.get_orders().len(),
            expiry: Instant::now() + 2 * compute_order_timeout(),
        };
        self.pins.lock().insert(blob.hash, pin);
    }

    /// Removes the pins that have expired or whose order is logged, and lists the others.
    fn list_pinned_blobs(&self, orders: &[Arc<Signed<Order>>]) -> Vec<Digest> {
        let mut pins = self.pins.lock();
        pins.retain(|&hash, pin| {
            let later = orders.iter().skip(pin.first_order_index);
            let is_ordered = (later.filter_map(|order| order.statement.operation.find_model()))
                .any(|state| state.list_blobs().iter().any(|blob| blob.hash == hash));
            !is_ordered && Instant::now() < pin.expiry
        });
        pins.keys().copied().collect()
    }

    /// Lists the other coordinators, `holder` first.
    pub fn list_sources(&self, holder: Principal) -> Vec<Endpoint> {
        let mut sources = self.list_peers();
        sources.sort_by_key(|source| source.principal != holder);
        sources
    }

    fn list_peers(&self) -> Vec<Endpoint> {
        self.applied.list_peers(self.node.principal)
    }

    /// Returns the stream that `request` asks for, from memory or from the disk. No reader changes what is in memory.
    pub async fn answer_read(&self, request: ReadBlob) -> Option<DownloadChunks> {
        let chunks = match self.cache.answer_read(&request) {
            Some(chunks) => chunks,
            None => self.files.clone().answer_read(request).await?,
        };
        Some(self.load.track_stream(chunks))
    }

    /// Returns a `blob` that is small enough to copy for one caller, from memory or from the disk.
    pub async fn read_small_blob(&self, blob: BlobRef) -> Option<Bytes> {
        let stored = match self.cache.get(blob) {
            Some(cached) => cached,
            None => self.files.clone().read_file(blob).await?,
        };
        Some(stored.as_bytes().clone())
    }

    /// Deletes a blob that nothing refers to. If that fails, a later collection deletes it.
    pub async fn remove_blob(&self, blob: BlobRef) {
        self.cache.remove(blob);
        self.files.clone().remove_file(blob).await;
    }

    pub fn get_directory(&self) -> &std::path::Path {
        &self.files.directory
    }

    /// Returns whether the files of `blob` exist, without checking their contents.
    pub fn has_blob(&self, blob: BlobRef) -> bool {
        self.files.has_blob(blob.hash)
    }

    /// Does the same as [`Self::has_blob`], but checks the contents once if they precede this process.
    pub async fn verify_blob_once(&self, blob: BlobRef) -> bool {
        self.files.clone().verify_file_once(blob).await
    }

    pub fn is_public(&self, blob: BlobRef) -> bool {
        let is_retained = (self.applied.read().list_public_blobs()).any(|public| public == blob);
        is_retained || (self.node.held_rounds).has_blob(self.node.consortium.get_task_id(), blob)
    }

    /// Returns `blob` from memory, from the disk or from another coordinator.
    pub async fn get_blob(&self, blob: BlobRef) -> Result<Bytes, Status> {
        let stored = match self.cache.get(blob) {
            Some(cached) => cached,
            None => self.get_blob_from(blob, self.list_holders()).await?,
        };
        Ok(stored.as_bytes().clone())
    }

    pub fn list_holders(&self) -> Vec<Endpoint> {
        // A coordinator that is being replaced may be the last holder of the latest model.
        let mut sources = self.list_peers();
        let state = self.applied.read();
        sources.extend(state.list_leavers().map(proofgate_proto::get_endpoint));
        sources
    }

    async fn download_blob(
        &self,
        blob: BlobRef,
        mut sources: Vec<Endpoint>,
    ) -> Result<ChunkedBlob, Status> {
        (self.leader_connection.get_state().view).sort_live_first(&mut sources);
        let download = async {
            let download = self.start_download(blob, &sources).await?;
            loop {
                let remaining_count = download.count_remaining_chunks();
                match download.fetch_chunks(&sources, None).await {
                    Ok(()) => return Ok(download.into_blob()),
                    Err(_) if download.count_remaining_chunks() < remaining_count => {}
                    Err(status) => return Err(status),
                }
            }
        };
        (download.await).map_err(|status: Status| to_retry(status.message()))
    }

    /// Returns a download that has the frozen tensors of `blob`, if that is another version of a stored model.
    async fn start_download(
        &self,
        blob: BlobRef,
        sources: &[Endpoint],
    ) -> Result<BlobDownload<'_>, Status> {
        let mut download = BlobDownload::new(&self.node.client, blob)?;
        let versions = {
            let state = self.applied.read();
            let may_be_frozen = state.model.is_some_and(|(model, dimension)| {
                model.model.length == blob.length
                    && blob.length > 4 * dimension + MIN_FROZEN_BYTES as u64
            });
            let blobs = state.list_public_blobs().take_while(|_| may_be_frozen);
            Vec::from_iter(blobs.filter(|it| it.length == blob.length && *it != blob))
        };
        let is_stored = |it: &BlobRef| self.cache.get(*it).is_some() || self.has_blob(*it);
        if let Some(version) = versions.into_iter().find(is_stored)
            && let Some(previous) = self.read_small_blob(version).await
        {
            download
                .reuse_chunks(sources, run_blocking(|| previous.into()).await)
                .await;
        }
        Ok(download)
    }

    pub async fn get_blob_from(
        &self,
        blob: BlobRef,
        sources: Vec<Endpoint>,
    ) -> Result<ChunkedBlob, Status> {
        let load = async {
            match self.files.clone().read_file(blob).await {
                Some(bytes) => Ok(bytes),
                None => self.download_blob(blob, sources).await,
            }
        };
        self.cache.get_or_load(blob, load).await
    }

    /// Makes `bytes` durable here.
    pub async fn store_blob(&self, bytes: Bytes) -> Result<BlobRef, Status> {
        let blob = self.cache_blob(bytes.clone()).await;
        self.write_blob(blob, bytes).await.map(|()| blob)
    }

    /// Makes the model and the optimizer state of `next` durable here. The caller stores its step, so until the round
    /// has ended, a record of how they follow from the base of `announcement` can replace their files.
    pub async fn store_model(
        self: &Arc<Self>,
        announcement: &Announcement,
        next: &StepResult,
    ) -> Result<[BlobRef; 2], Status> {
        let (round, base) = (announcement.round, announcement.base.list_blobs());
        let step = next.compact_step.as_ref().filter(|step| {
            step.is_applicable()
                && base[0].length >= MIN_DEFERRED_BYTES
                && base.iter().all(|blob| self.files.is_written(blob.hash))
        });
        let [model, state] =
            [next.model.as_bytes(), next.optimizer_state.as_bytes()].map(Bytes::clone);
        let Some(step) = step.map(|step| step.as_bytes().clone()) else {
            return tokio::try_join!(self.store_blob(model), self.store_blob(state))
                .map(Into::into);
        };
        let hash_blob =
            |bytes: Bytes| run_computation(bytes.len(), move || ChunkedBlob::compute(bytes));
        let (model, state, step) =
            tokio::join!(hash_blob(model), hash_blob(state), hash_blob(step));
        let (blobs, step) = ([model, state], step.get_reference());
        blobs
            .iter()
            .for_each(|blob| self.cache.insert(blob.clone()));
        let next = blobs.each_ref().map(ChunkedBlob::get_reference);
        let (record, store) = (StepRecord { base, step, next }, self.clone());
        // The files follow the record even if the caller is cancelled.
        let write_record = tokio::spawn(async move {
            (store.run_write(next[0], move |files| files.write_record(&record, blobs))).await?;
            tokio::spawn(store.replace_record(round, record));
            Ok(next)
        });
        write_record.await.map_err(to_retry)?
    }

    /// Writes the files of `record` once the certificate of `round` no longer waits for this disk.
    async fn replace_record(self: Arc<Self>, round: u64, record: StepRecord) {
        (self
            .applied
            .wait_for_round_numbers(|it| it.certified >= round))
        .await;
        crate::failpoint::wait_while_armed("model_write").await;
        let write = move |files: &BlobFiles| files.write_deferred(&record);
        while self.run_write(record.next[0], write).await.is_err() {
            sleep(MAINTENANCE_INTERVAL).await;
        }
    }

    /// Makes the `bytes` of an order durable on a majority of coordinators, which need not include this one.
    pub async fn replicate_blob(&self, bytes: Bytes) -> Result<BlobRef, Status> {
        let (blob, peers) = (self.cache_blob(bytes.clone()).await, self.list_peers());
        self.pin_blob(blob);
        let max_duration = compute_slow_copy_timeout(blob.length);
        let remote = (peers.iter()).map(|peer| {
            self.node
                .client
                .call(peer, StoreBlob(blob), max_duration)
                .boxed()
        });
        let attempts: Vec<_> = [self.write_blob(blob, bytes).boxed()]
            .into_iter()
            .chain(remote)
            .collect();
        let majority = attempts.len() / 2 + 1;
        tokio::select! {
            biased;
            result = call_hedged(attempts, majority, Duration::ZERO) => result.map(|_| blob).map_err(relay_status),
            () = self.wait_for_stalled_copies(blob) => Err(to_retry(format!("the copies of blob {} have stalled", blob.hash))),
        }
    }

    /// Returns after the first timeout of a copy in which this coordinator has sent its peers too little to keep the
    /// slowest link busy. Until then it keeps `blob` pinned.
    async fn wait_for_stalled_copies(&self, blob: BlobRef) {
        let count_sent_bytes = || {
            let traffic = self.node.identity.get_peers().list_traffic().into_iter();
            let to_peers = traffic.filter(
                |it| matches!(it.0, PeerGroup::Node(node) if node.role == Role::Coordinator),
            );
            to_peers.map(|(_, (sent_bytes, _))| sent_bytes).sum::<u64>()
        };
        let interval = compute_blob_store_timeout(blob.length);
        loop {
            let initial_bytes = count_sent_bytes();
            sleep(interval).await;
            if ((count_sent_bytes() - initial_bytes) as f64)
                < MIN_LINK_RATE * interval.as_secs_f64()
            {
                return;
            }
            self.pin_blob(blob);
        }
    }

    pub async fn cache_blob(&self, bytes: Bytes) -> BlobRef {
        let chunked = run_computation(bytes.len(), move || ChunkedBlob::compute(bytes)).await;
        let blob = chunked.get_reference();
        self.cache.insert(chunked);
        blob
    }

    pub async fn write_blob(&self, blob: BlobRef, bytes: Bytes) -> Result<(), Status> {
        (self.run_write(blob, move |files| files.write_file(blob, &bytes))).await
    }

    /// Waits until a write of `length` bytes may start, for as long as such a write may take.
    pub async fn reserve_write(&self, length: u64) -> Result<OwnedSemaphorePermit, Status> {
        let acquire = self.writers.clone().acquire_owned();
        match timeout(compute_blob_store_timeout(length), acquire).await {
            Ok(permit) => permit.map_err(to_retry),
            Err(_) => Err(to_retry("earlier writes of blobs have not completed")),
        }
    }

    /// Runs `write`, which makes `blob` durable, and raises an alarm if it fails.
    pub async fn run_write(
        &self,
        blob: BlobRef,
        write: impl FnOnce(&BlobFiles) -> std::io::Result<()> + Send + 'static,
    ) -> Result<(), Status> {
        let permit = self.reserve_write(blob.length).await?;
        self.run_reserved(blob, permit, write).await
    }

    /// Does the same with the permit of [`Self::reserve_write`].
    pub async fn run_reserved(
        &self,
        blob: BlobRef,
        permit: OwnedSemaphorePermit,
        write: impl FnOnce(&BlobFiles) -> std::io::Result<()> + Send + 'static,
    ) -> Result<(), Status> {
        let files = self.files.clone();
        let write = move || {
            let _permit = permit;
            write(&files)
        };
        run_blocking(write).await.map_err(|error| {
            let message = format!("cannot write blob {}: {error}", blob.hash);
            self.node.monitor.raise_alarm("disk_error", message.clone());
            to_retry(message)
        })
    }

    /// Copies the blobs that this coordinator lacks. Those that the next round builds on are read
    /// and checked by every call. The others are checked once after a start, about `verify_bytes` of them per call.
    pub async fn restore_blobs(&self, mut verify_bytes: u64) -> Result<(), Status> {
        crate::failpoint::wait_while_armed("restore_blobs").await;
        let (essential, retained) = {
            let state = self.applied.read();
            let round = state.round.as_ref();
            let durable_sum = round.and_then(|round| Some(round.find_latest_fold()?.masked_sum));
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
            if !self.files.clone().verify_file(blob).await {
                self.write_blob(blob, self.get_blob(blob).await?).await?;
            }
        }
        let mut failed_sources = BTreeSet::new();
        for blob in retained {
            if self.files.is_unverified(blob.hash) {
                if verify_bytes == 0 {
                    continue;
                }
                verify_bytes = verify_bytes.saturating_sub(blob.length);
            }
            self.restore_blob(blob, &mut failed_sources).await?;
        }
        Ok(())
    }

    /// Copies `blob`, which is not the current model, unless it is here. Returns whether it is here then.
    pub async fn restore_blob(
        &self,
        blob: BlobRef,
        failed_sources: &mut BTreeSet<Principal>,
    ) -> Result<bool, Status> {
        if self.verify_blob_once(blob).await {
            return Ok(true);
        }
        // Earlier models do not enter the cache, so only one is in memory at a time.
        let stored = match self.cache.get(blob) {
            Some(cached) => Some(cached),
            None => self.download_retained_blob(blob, failed_sources).await,
        };
        let Some(stored) = stored else {
            return Ok(false);
        };
        (self.write_blob(blob, stored.as_bytes().clone()).await).map(|()| true)
    }

    /// Skips the `failed_sources` of earlier calls while the leader does not hear from them either. A silent member
    /// would otherwise cost a timeout for each blob that no other member has.
    async fn download_retained_blob(
        &self,
        blob: BlobRef,
        failed_sources: &mut BTreeSet<Principal>,
    ) -> Option<ChunkedBlob> {
        let (view, mut sources) = (
            &self.leader_connection.get_state().view,
            self.list_holders(),
        );
        failed_sources.retain(|&source| view.find_live_ingest(source).is_none());
        sources.retain(|source| !failed_sources.contains(&source.principal));
        view.sort_live_first(&mut sources);
        let download = self.start_download(blob, &sources).await.ok()?;
        if download.fetch_chunks(&sources, None).await.is_ok() {
            return Some(download.into_blob());
        }
        let asked = sources.iter().map(|source| source.principal);
        failed_sources.extend(asked.filter(|&source| !download.is_lacked_by(source)));
        None
    }

    pub async fn maintain_blobs(self: Arc<Self>) -> Infallible {
        let (mut collected_at, mut missing_model) = (0, None);
        loop {
            _ = timeout(
                MAINTENANCE_INTERVAL,
                self.applied
                    .wait_for_round_numbers(|round_numbers| round_numbers.certified > collected_at),
            )
            .await;
            sleep(MAINTENANCE_DELAY).await;
            match self.maintain_once(collected_at).await {
                Ok(certified) => {
                    collected_at = certified;
                    missing_model = self.report_missing_model(missing_model);
                }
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

    /// Returns the hash of the current model if its files are missing, and raises an alarm if they were
    /// after the `previous` pass too.
    fn report_missing_model(&self, previous: Option<Digest>) -> Option<Digest> {
        let (state, _) = self.applied.read().model?;
        let blob = (state.list_blobs().into_iter()).find(|&blob| !self.has_blob(blob))?;
        let hash = state.model.hash;
        if previous == Some(hash) {
            let message = format!(
                "cannot restore blob {} of the current model {hash}",
                blob.hash
            );
            self.node.monitor.raise_alarm("missing_model", message);
        }
        Some(hash)
    }

    /// Restores missing blobs and, if a round was certified after `collected_at`, collects garbage.
    async fn maintain_once(&self, collected_at: u64) -> Result<u64, Status> {
        let file_names = list_file_names(&self.files.directory).map_err(to_retry)?;
        self.replica.catch_up().await?;
        let (certified, mut referenced): (_, HashSet<_>) = {
            let state = self.applied.read();
            let public_blobs = Vec::from_iter(state.list_public_blobs());
            if let Some(latest) = state.certificates.last() {
                self.cache
                    .evict_superseded(&public_blobs, &latest.statement);
            }
            let pinned = self.list_pinned_blobs(state.operator_chain.get_orders());
            (
                state.certificates.len() as u64,
                public_blobs
                    .iter()
                    .map(|blob| blob.hash)
                    .chain(pinned)
                    .collect(),
            )
        };
        if certified > collected_at {
            // A whole round has passed in this coordinator's absence, as between two collections. So what has
            // expired meanwhile is deleted before the missed rounds are copied, and the disk never holds both.
            if let Some((initial_count, blobs)) = self.initial_blobs.lock().take()
                && certified >= initial_count + 2
            {
                self.files.mark_garbage(&blobs);
            }
            let (files, node, applied) =
                (self.files.clone(), self.node.clone(), self.applied.clone());
            // A retry within the round would delete the blobs whose log entries are on their way.
            let collect = move || {
                referenced.extend(list_proposed_blobs(&node, &applied));
                let held = node.held_rounds.list_blobs(node.consortium.get_task_id());
                referenced.extend(held.iter().map(|blob| blob.hash));
                files.collect_garbage(&file_names, &referenced)
            };
            if let Err(error) = run_blocking(collect).await {
                tracing::warn!(%error, "cannot delete an unreferenced blob");
            }
        }
        if let Err(status) = self.restore_blobs(MAINTENANCE_VERIFY_BYTES).await {
            tracing::warn!(cause = status.message(), "cannot restore a blob");
        }
        Ok(certified)
    }
}
