//! A coordinator's part in [delivery](crate::delivery): it supplies the other nodes, and serves its share of the banks.

use std::{convert::Infallible, sync::Arc, time::Duration};

use bytes::Bytes;
use futures::future::join_all;
use parking_lot::Mutex;
use proofgate_core::{BankId, BlobRef, Certificate, Endorsed, Role};
use proofgate_proto::{bank::MAX_INLINE_MODEL_BYTES, blob::SubscribeToResult};
use proofgate_transport::{Endpoint, Peer, Status};
use tokio::{sync::watch, task::JoinHandle, time::sleep};

use super::Coordinator;
use crate::{
    delivery::{stream_result, wait_for_own_site},
    node::check_not_revoked,
    rpc::PushResult,
};

/// A push is not repeated: every coordinator sends it, and a bank soon leaves a silent node.
const PUSH_TIMEOUT: Duration = Duration::from_secs(10);
/// The longest that banks wait, after the certificate, for this coordinator to supply the other nodes.
/// Among the banks' streams, a node's copy would take as long as the whole delivery.
const MAX_SUPPLY_DELAY: Duration = Duration::from_millis(200);

/// The latest audited aggregate, on its way to the other nodes.
#[derive(Default)]
pub(super) struct Supply {
    aggregate: Mutex<Option<BlobRef>>,
    is_in_progress: watch::Sender<bool>,
}

impl Supply {
    /// Returns whether ingest nodes may read `blob` although it is not certified.
    pub fn contains(&self, blob: BlobRef) -> bool {
        *self.aggregate.lock() == Some(blob)
    }
}

/// Makes the audited aggregate of `round` durable. Meanwhile, and while its certificate is being
/// signed, the other nodes fetch it.
pub(super) async fn store_aggregate(
    coordinator: &Coordinator,
    round: u64,
    bytes: Bytes,
) -> Result<BlobRef, Status> {
    let aggregate = coordinator.cache_blob(bytes.clone()).await;
    if aggregate.length > MAX_INLINE_MODEL_BYTES as u64 {
        let (blobs, applied) = (coordinator.blobs.clone(), coordinator.applied.clone());
        *blobs.supply.aggregate.lock() = Some(aggregate);
        blobs.supply.is_in_progress.send_replace(true);
        let view = &coordinator.leader_connection.get_state().view;
        let is_receiver = |node: &Endpoint| {
            node.principal != coordinator.node.principal
                && view.find_live_ingest(node.principal).is_some()
        };
        let pushes = send_push(coordinator, is_receiver, &PushResult::Audited(aggregate));
        tokio::spawn(async move {
            let expire = async {
                applied
                    .wait_for_round_numbers(|round_numbers| round_numbers.certified >= round)
                    .await;
                sleep(MAX_SUPPLY_DELAY).await;
            };
            tokio::select! {
                _ = join_all(pushes) => {}
                () = expire => {}
            }
            blobs.supply.is_in_progress.send_replace(false);
        });
    }
    coordinator
        .write_blob(aggregate, bytes)
        .await
        .map(|()| aggregate)
}

/// Fetches the aggregate that another coordinator has audited, unless this one computes it in time.
pub(super) async fn handle_push(
    coordinator: Arc<Coordinator>,
    peer: Peer,
    push: PushResult,
) -> Result<(), Status> {
    let PushResult::Audited(aggregate) = push else {
        return Err(Status::invalid_argument(
            "a coordinator takes certificates from its log",
        ));
    };
    let mut sources = coordinator.list_peers();
    sources.sort_by_key(|source| source.principal != peer.principal);
    wait_for_own_site(&coordinator.node.client, &sources).await;
    coordinator
        .get_blob_from(aggregate, sources)
        .await
        .map(drop)
}

/// Sends each new certificate to every ingest node, unless its model is small enough to come with it.
pub(super) async fn push_certificates(coordinator: Arc<Coordinator>) -> Infallible {
    let (applied, mut round) = (&coordinator.applied, 0);
    loop {
        round = applied
            .wait_for_round_numbers(|round_numbers| round_numbers.certified > round)
            .await
            .certified;
        let state = applied.read();
        let is_large = |certificate: &&Arc<Endorsed<Certificate>>| {
            certificate.statement.state.model.length > MAX_INLINE_MODEL_BYTES as u64
        };
        if let Some(certificate) = state.get_certificate(round).filter(is_large) {
            let committee_changes = state.committees.get_changes_after(0).to_vec();
            let push = PushResult::Certified(committee_changes, certificate.clone());
            send_push(
                &coordinator,
                |node| node.principal.role == Role::Ingest,
                &push,
            );
        }
    }
}

fn send_push(
    coordinator: &Coordinator,
    is_receiver: impl Fn(&Endpoint) -> bool,
    push: &PushResult,
) -> Vec<JoinHandle<()>> {
    let view = &coordinator.leader_connection.get_state().view;
    let nodes = view.ingest.iter().map(|ingest| ingest.endpoint.clone());
    let send = |node: Endpoint| {
        let (client, push) = (coordinator.node.client.clone(), push.clone());
        tokio::spawn(async move {
            if let Err(status) = client.call(&node, push, PUSH_TIMEOUT).await {
                tracing::debug!(%node, cause = status.message(), "cannot push a result");
            }
        })
    };
    nodes.filter(is_receiver).map(send).collect()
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
        .wait_for_round_numbers(|round_numbers| round_numbers.certified >= request.round)
        .await;
    let mut is_supplying = coordinator.blobs.supply.is_in_progress.subscribe();
    _ = is_supplying.wait_for(|is_supplying| !is_supplying).await;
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
    Ok((
        certificate,
        coordinator.blobs.load.track_stream(stream_result(blob)),
    ))
}

/// Returns the number of enrolled banks whose id is lower than that of `peer`.
pub(super) fn get_roster_rank(coordinator: &Coordinator, peer: &Peer) -> usize {
    let roster = coordinator.applied.read().roster.clone();
    roster.banks.range(..BankId(peer.principal.id)).count()
}
