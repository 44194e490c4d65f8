//! Signs the latest promotion to a tag for banks and readers, and limits readers to promoted models.

use std::sync::Arc;

use proofgate_core::{BlobRef, OperatorRole, Principal, Role, state::ClusterState};
use proofgate_proto::bank::{GetPromotion, PromotionAnswer};
use proofgate_transport::{Peer, Status};
use tokio::time::timeout_at;

use super::{intake::get_wait_end, operator_api::OperatorApi};
use crate::{delivery::list_sources, failpoint};

/// Returns whether `caller` has the role `reader`. Ingest nodes know no roles, so they serve no such key.
pub(super) fn is_reader(state: &ClusterState, caller: Principal) -> bool {
    (state.operator_chain.get_grant(caller)).is_some_and(|it| it.role == OperatorRole::Reader)
}

/// Returns whether `caller` is a reader, and `blob` is no promoted model.
pub(super) fn is_withheld(state: &ClusterState, caller: Principal, blob: BlobRef) -> bool {
    caller.role == Role::Operator
        && is_reader(state, caller)
        && (state.operator_chain.list_promotions()).all(|(.., it)| it.state.model != blob)
}

pub(super) async fn get_promotion(
    api: Arc<OperatorApi>,
    peer: Peer,
    request: GetPromotion,
) -> Result<PromotionAnswer, Status> {
    let is_due = |state: &ClusterState| {
        let number = state.find_promotion(&request.tag).map_or(0, |it| it.number);
        (number >= request.min_number).then_some(())
    };
    _ = timeout_at(get_wait_end(request.wait_ms), api.applied.wait_for(is_due)).await;
    api.replica.catch_up().await?;
    let view = &api.leader_connection.get_state().view;
    let mut sources = list_sources(view, peer.principal.id as usize);
    let (record, changes) = {
        let state = api.applied.read();
        if is_reader(&state, peer.principal) {
            sources.retain(|source| source.principal.role == Role::Coordinator);
        }
        let (chain, committees) = (&state.operator_chain, &state.committees);
        let record = match failpoint::trigger("stale_promotion") {
            true => (chain.list_promotion_records(committees, &request.tag)).next(),
            false => state.find_promotion(&request.tag),
        };
        let changes = committees.get_changes_after(request.committee_version);
        (record, changes.to_vec())
    };
    Ok(PromotionAnswer {
        committee_changes: changes,
        record: record.map(|record| api.node.sign(record)),
        sources,
    })
}
