//! A coordinator's part in [delivery](crate::delivery) toward the banks: it serves its share of them.

use std::sync::Arc;

use proofgate_core::{Certificate, Endorsed, Role};
use proofgate_proto::blob::{ReadBlob, SubscribeToResult};
use proofgate_transport::{DownloadChunks, Peer, Router, Status};

use super::{blobs::BlobStore, distributor::ResultDistributor, round_reads::RoundReads};
use crate::node::Node;

pub(super) struct BankDelivery {
    pub node: Arc<Node>,
    pub round_reads: Arc<RoundReads>,
    pub distributor: Arc<ResultDistributor>,
    pub blobs: Arc<BlobStore>,
}

impl BankDelivery {
    pub fn add_routes(self: &Arc<Self>, router: Router) -> Router {
        router
            .route_download(self, handle_read)
            .route_download(self, handle_subscription)
    }

    /// Answers the `request` of `peer`, or fails with `not_found`.
    async fn answer_public_read(
        &self,
        peer: Peer,
        request: ReadBlob,
        not_found: impl FnOnce() -> Status,
    ) -> Result<DownloadChunks, Status> {
        let (task, blob) = (self.node.consortium.get_task_id(), request.get_blob());
        if !self.distributor.is_public(blob) {
            return Err(not_found());
        }
        let open = async {
            if let Some(chunks) = self.blobs.answer_read(request.clone()).await {
                return Ok(chunks);
            }
            self.distributor.load_current_blob(blob).await?;
            self.blobs.answer_read(request).await.ok_or_else(not_found)
        };
        (self
            .node
            .bank_downloads
            .track_download((task, blob, peer), open))
        .await
    }
}

async fn handle_read(
    delivery: Arc<BankDelivery>,
    peer: Peer,
    request: ReadBlob,
) -> Result<((), DownloadChunks), Status> {
    crate::failpoint::wait_while_armed("blob_read").await;
    delivery.blobs.load.admit_read(&request)?;
    let (blob, role) = (request.get_blob(), peer.principal.role);
    let is_supplied = role == Role::Ingest && delivery.distributor.is_supplied(blob);
    let not_found = || {
        Status::not_found(format!(
            "coordinator {} does not serve blob {}",
            delivery.node.principal.id, blob.hash
        ))
    };
    let chunks = if role == Role::Coordinator || is_supplied {
        // A peer gets only what is here, or two coordinators could wait for each other.
        (delivery.blobs.answer_read(request).await).ok_or_else(not_found)?
    } else {
        let applied = &delivery.round_reads.replica.applied;
        let is_withheld = || super::promotions::is_withheld(&applied.read(), peer.principal, blob);
        if !delivery.distributor.is_public(blob) || is_withheld() {
            delivery.round_reads.catch_up().await?;
        }
        if is_withheld() {
            return Err(not_found());
        }
        delivery
            .answer_public_read(peer, request, not_found)
            .await?
    };
    Ok(((), chunks))
}

async fn handle_subscription(
    delivery: Arc<BankDelivery>,
    peer: Peer,
    request: SubscribeToResult,
) -> Result<(Arc<Endorsed<Certificate>>, DownloadChunks), Status> {
    delivery
        .distributor
        .wait_for_certificate(request.round)
        .await;
    delivery.distributor.wait_until_supplied().await;
    let not_found = || {
        Status::not_found(format!(
            "the result of round {} is not retained",
            request.round
        ))
    };
    let certificate = delivery
        .distributor
        .find_certificate(request.round)
        .ok_or_else(not_found)?;
    let chunks = match request.select_blob(&certificate.statement) {
        Some(blob) => {
            let read = ReadBlob::Chunks(blob, 0..usize::MAX);
            delivery.answer_public_read(peer, read, not_found).await?
        }
        None => std::iter::empty().into(),
    };
    Ok((certificate, chunks))
}
