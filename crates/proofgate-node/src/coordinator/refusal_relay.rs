//! Obtains another coordinator's signature on a refusal, for a bank that reaches only this one.

use std::{sync::Arc, time::Duration};

use proofgate_core::{
    BankSigned, CoordinatorId, Header, Refusal, RefusalNotice, Signed, state::ClusterState,
};
use proofgate_proto::{bank::RelayRefusal, get_endpoint};
use proofgate_transport::{Peer, Router, Status};

use crate::{node::Node, raft::Replica};

const CALL_TIMEOUT: Duration = Duration::from_secs(5);

pub(super) struct RefusalRelay {
    pub node: Arc<Node>,
    pub replica: Arc<Replica>,
}

impl RefusalRelay {
    pub fn add_routes(self: &Arc<Self>, router: Router) -> Router {
        router.route(self, relay_refusal)
    }
}

async fn relay_refusal(
    relay: Arc<RefusalRelay>,
    peer: Peer,
    request: RelayRefusal,
) -> Result<Option<Signed<RefusalNotice>>, Status> {
    let (node, header) = (&relay.node, &request.header);
    let (bank, signer) = (header.statement.bank, CoordinatorId(request.signer));
    if (peer.principal, peer.public_key) == (bank.into(), header.key) {
        let endpoint = {
            let state = relay.replica.applied.read();
            let member = state.committees.get_latest().find_member(signer);
            member.map(get_endpoint)
        };
        let Some(endpoint) = endpoint else {
            return Ok(None);
        };
        return node.client.call(&endpoint, request, CALL_TIMEOUT).await;
    }
    let is_for_this_node =
        node.principal == signer.into() && peer.principal.role == node.principal.role;
    if !is_for_this_node || header.verify().is_err() {
        return Ok(None);
    }
    relay.replica.catch_up().await?;
    let state = relay.replica.applied.read();
    let refusal = find_refusal(&state, header);
    Ok(refusal.and_then(|refusal| sign_refusal(node, &state, &header.statement, refusal)))
}

/// Signs nothing for a round after this coordinator's membership. A bank that has yet to learn of the change
/// would save a notice that no longer verifies once it has.
pub(super) fn sign_refusal(
    node: &Node,
    state: &ClusterState,
    header: &Header,
    refusal: Refusal,
) -> Option<Signed<RefusalNotice>> {
    let notice = RefusalNotice {
        cluster_id: state.get_task().to_cluster_id(),
        round: header.round,
        bank: header.bank,
        subject: header.compute_id().digest,
        refusal,
    };
    state
        .committees
        .find_refusal_signer(&notice, node.principal)?;
    Some(node.sign(notice))
}

/// The caller is not the bank, so only a refusal counts that the caller cannot influence: one in the log, or
/// the end of the round.
fn find_refusal(state: &ClusterState, header: &BankSigned<Header>) -> Option<Refusal> {
    let enrollment = state.roster.banks.get(&header.statement.bank);
    enrollment.filter(|enrollment| enrollment.key == header.key)?;
    let round = state.get_round(header.statement.round).ok();
    if let Some(attempt) =
        round.and_then(|it| it.ledger.find_attempt(header.statement.compute_id()))
    {
        return attempt.get_refusal().cloned();
    }
    state.check_submit(header, true).err().filter(|refusal| {
        matches!(
            refusal,
            Refusal::Late { .. } | Refusal::Expired { .. } | Refusal::RoundAborted { .. }
        )
    })
}
