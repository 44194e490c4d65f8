//! A dedicated ingest node's part: it copies blobs from the coordinators, and serves the certified ones.

use std::{sync::Arc, time::Duration};

use proofgate_core::{
    BlobRef, Certificate, Endorsed, Principal, TaskId, timeouts::STATE_LAG_TIMEOUT,
};
use proofgate_dataplane::blob::{BlobCache, BlobDownload, ChunkedBlob, StreamLoad, download_blob};
use proofgate_proto::blob::{ReadBlob, SubscribeToResult};
use proofgate_transport::{DownloadChunks, Peer, RequestPermit, Router, Status};
use tokio::{
    sync::{Mutex, watch},
    time::sleep,
};

use super::{LatestCertificate, sources::list_suppliers, wait_for_own_site};
use crate::{
    leader_connection::LeaderConnection,
    node::{Node, relay_status, run_blocking, to_retry},
    rpc::{IsPublicBlob, PushResult},
};

/// Few banks need the model itself, so its copy waits until the others have their aggregate.
const MODEL_FETCH_DELAY: Duration = Duration::from_secs(5);

/// A trained coordinate has 32 bits, and at least about 8 in an aggregate.
const MAX_TRAINED_RATIO: u64 = 4;

/// A longer blob of an earlier round is served only by the coordinators, which read it from their disks.
const MAX_EARLIER_BLOB_BYTES: u64 = 16 << 20;

pub(crate) struct Relay {
    task: TaskId,
    node: Arc<Node>,
    leader_connection: Arc<LeaderConnection>,
    blobs: BlobCache,
    /// The blobs of earlier rounds have their own cache, so that no bank can evict those that all need.
    earlier_blobs: BlobCache,
    /// Held while one of those is downloaded.
    earlier_download: Mutex<()>,
    load: StreamLoad,
    certificate: LatestCertificate,
    /// The latest aggregate that the first of this node's suppliers has audited.
    own_site_aggregate: watch::Sender<Option<BlobRef>>,
}

impl Relay {
    pub fn add_routes(
        router: Router,
        node: &Arc<Node>,
        leader_connection: &Arc<LeaderConnection>,
    ) -> Router {
        let relay = Arc::new(Self {
            task: node.consortium.get_task_id(),
            node: node.clone(),
            leader_connection: leader_connection.clone(),
            blobs: BlobCache::default(),
            earlier_blobs: BlobCache::default(),
            earlier_download: Mutex::default(),
            load: StreamLoad::default(),
            certificate: LatestCertificate::new(node),
            own_site_aggregate: watch::Sender::default(),
        });
        router
            .route(&relay, Self::handle_push)
            .route_download(&relay, Self::handle_subscription)
            .route_download(&relay, Self::handle_read)
    }

    async fn handle_push(self: Arc<Self>, peer: Peer, push: PushResult) -> Result<(), Status> {
        let (committee_changes, certificate) = match push {
            PushResult::Audited(aggregate) => {
                return self.fetch_aggregate(aggregate, peer.principal).await;
            }
            PushResult::Certified(committee_changes, certificate) => {
                (committee_changes, certificate)
            }
        };
        let Certificate { round, state, .. } = certificate.statement;
        if self
            .certificate
            .verify_and_set(committee_changes, certificate)?
        {
            tokio::spawn(async move {
                tokio::select! {
                    () = sleep(MODEL_FETCH_DELAY) => {}
                    _ = self.certificate.wait_for_round(round + 1) => return,
                }
                // The previous model supplies the frozen tensors, so it is evicted afterwards.
                _ = self.clone().fetch_blob(state.model, &[]).await;
                let view = &self.leader_connection.get_state().view;
                if let Some(latest) = self.certificate.get() {
                    self.blobs.evict_superseded(
                        &view.get_task(self.task).public_blobs,
                        &latest.statement,
                    );
                }
            });
        }
        Ok(())
    }

    async fn fetch_aggregate(
        self: Arc<Self>,
        aggregate: BlobRef,
        holder: Principal,
    ) -> Result<(), Status> {
        let suppliers = list_suppliers(
            &self.leader_connection.get_state().view,
            self.node.principal,
        );
        let own = &self.own_site_aggregate;
        let mut holders = vec![holder];
        match suppliers
            .iter()
            .position(|supplier| supplier.principal == holder)
        {
            Some(index @ 1..) => {
                wait_for_own_site(&self.node.client, &suppliers[index..], own, aggregate).await
            }
            _ => _ = own.send_replace(Some(aggregate)),
        }
        if *own.borrow() == Some(aggregate) {
            holders.extend(suppliers.first().map(|supplier| supplier.principal));
        }
        self.fetch_blob(aggregate, &holders).await.map(drop)
    }

    async fn handle_subscription(
        self: Arc<Self>,
        peer: Peer,
        request: SubscribeToResult,
    ) -> Result<(Arc<Endorsed<Certificate>>, DownloadChunks), Status> {
        let certificate = self.certificate.wait_for_round(request.round).await;
        if certificate.statement.round != request.round {
            return Err(Status::not_found(format!(
                "round {} is not the latest",
                request.round
            )));
        }
        if certificate.statement.announcement != request.announcement {
            return Err(Status::permission_denied(
                "the caller does not know the announcement of the round",
            ));
        }
        let chunks = match request.select_blob(&certificate.statement) {
            Some(blob) => {
                let signers: Vec<_> = certificate.signatures.keys().map(|&id| id.into()).collect();
                let open = async {
                    self.clone().fetch_blob(blob, &signers).await?;
                    self.answer_read(&ReadBlob::Chunks(blob, 0..usize::MAX))
                };
                let downloads = &self.node.bank_downloads;
                downloads
                    .track_download((self.task, blob, peer), open)
                    .await?
            }
            None => std::iter::empty().into(),
        };
        Ok((certificate, chunks))
    }

    async fn handle_read(
        self: Arc<Self>,
        peer: Peer,
        request: ReadBlob,
    ) -> Result<((), DownloadChunks), Status> {
        self.load.admit_read(&request)?;
        let blob = request.get_blob();
        if !self.is_public(blob).await? {
            return Err(Status::not_found(format!(
                "blob {} is not published or no longer retained",
                blob.hash
            )));
        }
        let open = async {
            if self.is_current(blob) {
                self.clone().fetch_blob(blob, &[]).await?;
            } else if blob.length <= MAX_EARLIER_BLOB_BYTES && self.blobs.get(blob).is_none() {
                self.fetch_earlier_blob(blob).await?;
            }
            self.answer_read(&request)
        };
        let downloads = &self.node.bank_downloads;
        Ok((
            (),
            downloads
                .track_download((self.task, blob, peer), open)
                .await?,
        ))
    }

    async fn is_public(&self, blob: BlobRef) -> Result<bool, Status> {
        let state = self.leader_connection.get_state();
        if self.certificate.is_result(blob)
            || state.view.get_task(self.task).public_blobs.contains(&blob)
        {
            return Ok(true);
        }
        let call =
            (self.leader_connection).call_leader(IsPublicBlob(self.task, blob), STATE_LAG_TIMEOUT);
        (call.await).map_err(|_| to_retry("this node does not reach the leader"))
    }

    fn answer_read(&self, request: &ReadBlob) -> Result<DownloadChunks, Status> {
        let chunks =
            (self.blobs.answer_read(request)).or_else(|| self.earlier_blobs.answer_read(request));
        let hash = request.get_blob().hash;
        let chunks = chunks
            .ok_or_else(|| to_retry(format!("blob {hash} is served by the coordinators only")))?;
        Ok(self.load.track_stream(chunks))
    }

    /// Returns whether `blob` is the latest result, or what the round in progress starts from.
    fn is_current(&self, blob: BlobRef) -> bool {
        let base = (self
            .leader_connection
            .get_state()
            .view
            .get_task(self.task)
            .announcement
            .as_ref())
        .map(|it| it.statement.base);
        let states = base
            .into_iter()
            .chain(self.certificate.get().map(|it| it.statement.state));
        self.certificate.is_result(blob)
            || states.flat_map(|it| it.list_blobs()).any(|it| it == blob)
    }

    async fn fetch_earlier_blob(&self, blob: BlobRef) -> Result<(), Status> {
        let download = async {
            let _exclusive = self.earlier_download.lock().await;
            let suppliers = list_suppliers(
                &self.leader_connection.get_state().view,
                self.node.principal,
            );
            download_blob(&self.node.client, &suppliers, blob).await
        };
        let loaded = self.earlier_blobs.get_or_load(blob, download).await;
        loaded.map(drop).map_err(relay_status)
    }

    /// Returns a cached model whose frozen tensors `blob` shares, if it is the model of the latest
    /// certificate and much larger than its aggregate.
    fn find_previous_model(&self, blob: BlobRef) -> Option<ChunkedBlob> {
        let latest = self.certificate.get()?;
        let aggregate = latest.statement.get_publication()?.aggregate;
        let is_mostly_frozen = blob == latest.statement.state.model
            && blob.length > MAX_TRAINED_RATIO * aggregate.length;
        is_mostly_frozen.then(|| self.blobs.find_by_length(blob.length))?
    }

    /// Returns `blob`, which only `holders` may have yet. The download goes on if the caller goes away,
    /// since other banks wait for it.
    async fn fetch_blob(
        self: Arc<Self>,
        blob: BlobRef,
        holders: &[Principal],
    ) -> Result<ChunkedBlob, Status> {
        if let Some(cached) = self.blobs.get(blob) {
            return Ok(cached);
        }
        let mut suppliers = list_suppliers(
            &self.leader_connection.get_state().view,
            self.node.principal,
        );
        suppliers.sort_by_key(|supplier| !holders.contains(&supplier.principal));
        let load = tokio::spawn(RequestPermit::get_current().attach_to(async move {
            let download = async {
                let mut download = BlobDownload::new(&self.node.client, blob)?;
                if let Some(previous) = self.find_previous_model(blob) {
                    let previous = run_blocking(move || previous.as_bytes().to_vec()).await;
                    download.reuse_chunks(&suppliers, previous).await;
                }
                download.fetch_chunks(&suppliers, None).await?;
                Ok(download.into_blob())
            };
            self.blobs.get_or_load(blob, download).await
        }));
        load.await.map_err(to_retry)?.map_err(relay_status)
    }
}
