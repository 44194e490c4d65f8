//! A coordinator's part in [delivery](crate::delivery) toward the banks: it serves its share of them.

use std::sync::Arc;

use bytes::Bytes;
use proofgate_core::{Certificate, Endorsed, Role};
use proofgate_proto::blob::{ReadBlob, SubscribeToResult};
use proofgate_transport::{Peer, Router, Status};

use super::{
    blobs::BlobStore, distributor::ResultDistributor, enrollment::check_enrolled,
    round_reads::RoundReads,
};
use crate::{
    delivery::stream_result,
    node::{Node, check_not_revoked},
    raft::Replica,
};

pub(super) struct BankDelivery {
    pub node: Arc<Node>,
    pub replica: Arc<Replica>,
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
}

async fn handle_read(
    delivery: Arc<BankDelivery>,
    peer: Peer,
    request: ReadBlob,
) -> Result<((), impl Iterator<Item = Bytes> + Send + use<>), Status> {
    delivery.blobs.load.admit_read(&request)?;
    let blob = request.get_blob();
    let not_found = || {
        Status::not_found(format!(
            "coordinator {} does not serve blob {}",
            delivery.node.principal.id, blob.hash
        ))
    };
    let (role, blobs) = (peer.principal.role, &delivery.blobs);
    let is_supplied = role == Role::Ingest && delivery.distributor.is_supplied(blob);
    let stored = if role == Role::Coordinator || is_supplied {
        // A peer gets only what is here, or two coordinators could wait for each other.
        blobs.find_local_blob(blob).await.ok_or_else(not_found)?
    } else {
        check_enrolled(&delivery.replica, &peer).await?;
        if !delivery.distributor.is_public(blob) {
            delivery.round_reads.catch_up().await?;
        }
        if delivery.distributor.is_public(blob) {
            delivery.blobs.get_chunked_blob(blob).await?
        } else {
            return Err(not_found());
        }
    };
    Ok(((), blobs.load.track_stream(stored.answer_read(request))))
}

async fn handle_subscription(
    delivery: Arc<BankDelivery>,
    peer: Peer,
    request: SubscribeToResult,
) -> Result<
    (
        Arc<Endorsed<Certificate>>,
        impl Iterator<Item = Bytes> + Send + use<>,
    ),
    Status,
> {
    let applied = &delivery.replica.applied;
    check_enrolled(&delivery.replica, &peer).await?;
    delivery
        .distributor
        .wait_for_certificate(request.round)
        .await;
    delivery.distributor.wait_until_supplied().await;
    // The caller may have been revoked while it waited.
    check_not_revoked(&applied.read().roster.exclusions, &peer)?;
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
    let blob = match request.select_blob(&certificate.statement) {
        Some(blob) if !delivery.distributor.is_public(blob) => return Err(not_found()),
        Some(blob) => Some(delivery.blobs.get_chunked_blob(blob).await?),
        None => None,
    };
    Ok((
        certificate,
        delivery.blobs.load.track_stream(stream_result(blob)),
    ))
}
