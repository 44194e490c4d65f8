//! Makes a coordinator that has lost both its log and its order record a witness of the orders again.

use std::{collections::BTreeMap, convert::Infallible, sync::Arc};

use futures::future::join_all;
use proofgate_core::{
    CoordinatorId,
    timeouts::{CALL_TIMEOUT, PROBE_TIMEOUT},
};
use tokio::time::sleep;

use super::signing::LocalSigner;
use crate::{raft::AppliedState, rpc::GetWitnessedHead};

/// Asks the other members for their heads until the refilled order record is known to be complete.
pub(super) async fn verify_refill(signer: LocalSigner, applied: Arc<AppliedState>) -> Infallible {
    let node = signer.get_node();
    while signer.summarize_record().is_refilled() {
        sleep(PROBE_TIMEOUT).await;
        let peers = applied.list_peers(node.principal);
        let calls = peers.iter().map(async |peer| {
            let head = node.client.call(peer, GetWitnessedHead, CALL_TIMEOUT).await;
            Some((CoordinatorId(peer.principal.id), head.ok()??))
        });
        let heads = BTreeMap::from_iter(join_all(calls).await.into_iter().flatten());
        if signer
            .run_step(|signer, state| signer.check_refill(state, &heads))
            .is_ok()
        {
            // The next order or signature repeats a failed write.
            _ = signer.set_refilled(false).await;
        }
    }
    // An eviction has settled the orders. During the next one, the stored epoch would count again.
    let record = signer.summarize_record().order_record;
    if record.is_some_and(|it| it.get_refill_epoch().is_some()) {
        _ = signer.set_refilled(false).await;
    }
    std::future::pending().await
}
