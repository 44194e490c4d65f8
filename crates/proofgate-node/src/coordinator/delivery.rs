//! A coordinator's part in [delivery](crate::delivery): it supplies the ingest nodes, and serves its share of the banks.

use std::{convert::Infallible, sync::Arc, time::Duration};

use bytes::Bytes;
use proofgate_core::{BankId, BlobRef, Certificate, Endorsed, Role};
use proofgate_proto::{bank::MAX_INLINE_MODEL_BYTES, blob::SubscribeToResult};
use proofgate_transport::{Endpoint, Peer, Status};

use super::Coordinator;
use crate::{
    delivery::{list_own_relays, stream_result},
    node::check_not_revoked,
    rpc::PushResult,
};

/// A push is not repeated: every coordinator sends the certificate, and a bank soon leaves a silent node.
const PUSH_TIMEOUT: Duration = Duration::from_secs(10);

/// Makes an audited aggregate durable. Meanwhile, and while its certificate is being signed, this
/// coordinator's ingest nodes fetch it.
pub(super) async fn store_aggregate(
    coordinator: &Coordinator,
    bytes: Bytes,
) -> Result<BlobRef, Status> {
    let aggregate = coordinator.cache_blob(bytes.clone()).await;
    if aggregate.length > MAX_INLINE_MODEL_BYTES as u64 {
        coordinator.blobs.share_with_ingest_nodes(aggregate);
        let relays = list_own_relays(
            &coordinator.link.get_state().view,
            coordinator.node.principal,
        );
        send_push(coordinator, relays, &PushResult::Audited(aggregate));
    }
    coordinator
        .write_blob(aggregate, bytes)
        .await
        .map(|()| aggregate)
}

/// Sends each new certificate to every ingest node, unless its model is small enough to come with it.
pub(super) async fn push_certificates(coordinator: Arc<Coordinator>) -> Infallible {
    let (applied, mut round) = (&coordinator.applied, 0);
    loop {
        round = applied
            .wait_for_milestone(|milestone| milestone.certified > round)
            .await
            .certified;
        let state = applied.read();
        let is_large = |certificate: &&Arc<Endorsed<Certificate>>| {
            certificate.statement.state.model.length > MAX_INLINE_MODEL_BYTES as u64
        };
        if let Some(certificate) = state.get_certificate(round).filter(is_large) {
            let committee_changes = state.committees.get_changes_after(0).to_vec();
            let link_state = coordinator.link.get_state();
            let nodes = link_state
                .view
                .ingest
                .iter()
                .map(|ingest| ingest.endpoint.clone());
            let relays = nodes.filter(|node| node.principal.role == Role::Ingest);
            send_push(
                &coordinator,
                relays,
                &PushResult::Certified(committee_changes, certificate.clone()),
            );
        }
    }
}

fn send_push(
    coordinator: &Coordinator,
    relays: impl IntoIterator<Item = Endpoint>,
    push: &PushResult,
) {
    for relay in relays {
        let (client, push) = (coordinator.node.client.clone(), push.clone());
        tokio::spawn(async move {
            if let Err(status) = client.call(&relay, push, PUSH_TIMEOUT).await {
                tracing::debug!(%relay, cause = status.message(), "cannot push a result");
            }
        });
    }
}

pub(super) async fn handle_subscription(
    coordinator: Arc<Coordinator>,
    peer: Peer,
    request: SubscribeToResult,
) -> Result<
    (
        Arc<Endorsed<Certificate>>,
        impl Iterator<Item = Bytes> + Send + use<>,
    ),
    Status,
> {
    let applied = &coordinator.applied;
    coordinator.check_member(&peer).await?;
    applied
        .wait_for_milestone(|milestone| milestone.certified >= request.round)
        .await;
    // The caller may have been revoked while it waited.
    check_not_revoked(&applied.read().roster.exclusions, &peer)?;
    let not_found = || {
        Status::not_found(format!(
            "the result of round {} is not retained",
            request.round
        ))
    };
    let certificate = applied
        .read()
        .get_certificate(request.round)
        .cloned()
        .ok_or_else(not_found)?;
    let blob = match request.select_blob(&certificate.statement) {
        Some(blob) if !coordinator.is_public(blob) => return Err(not_found()),
        Some(blob) => Some(coordinator.get_chunked_blob(blob).await?),
        None => None,
    };
    Ok((certificate, stream_result(blob)))
}

/// Returns the number of enrolled banks whose id is lower than that of `peer`.
pub(super) fn get_roster_rank(coordinator: &Coordinator, peer: &Peer) -> usize {
    let roster = coordinator.applied.read().roster.clone();
    roster.banks.range(..BankId(peer.principal.id)).count()
}
