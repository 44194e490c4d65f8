//! The log's last answer to a bank whose key is revoked.

use std::sync::Arc;

use proofgate_core::{
    BankId, Outcome, Refusal, RefusalNotice, Signed,
    state::{AttemptStatus, ClusterState},
};
use proofgate_proto::bank::{GetRevocation, Revocation, SignRevocation};
use proofgate_transport::{Peer, Router, Status};

use super::enrollment::has_former_key;
use crate::{
    history::History,
    node::{Node, to_retry},
    raft::Replica,
};

pub(super) struct RevocationApi {
    pub node: Arc<Node>,
    pub replica: Arc<Replica>,
    pub history: Arc<History>,
}

impl RevocationApi {
    pub fn add_routes(self: &Arc<Self>, router: Router) -> Router {
        router
            .route(self, get_revocation)
            .route(self, sign_revocation)
    }
}

async fn get_revocation(
    api: Arc<RevocationApi>,
    peer: Peer,
    request: GetRevocation,
) -> Result<Revocation, Status> {
    api.replica.catch_up().await?;
    find_revocation(&api, &peer, &request)
}

async fn sign_revocation(
    api: Arc<RevocationApi>,
    peer: Peer,
    _: SignRevocation,
) -> Result<Option<Signed<RefusalNotice>>, Status> {
    api.replica.catch_up().await?;
    let (node, bank) = (&api.node, BankId(peer.principal.id));
    let notice = RefusalNotice::from_revocation(
        node.consortium.get_task_id().to_cluster_id(),
        bank,
        peer.public_key,
    );
    let is_revoked = has_former_key(&api.replica.applied.read(), &peer);
    Ok(is_revoked.then(|| node.sign(notice)))
}

fn is_revoked(state: &ClusterState, peer: &Peer) -> bool {
    (state.roster.exclusions).is_revoked(peer.principal, peer.public_key)
}

fn find_revocation(
    api: &RevocationApi,
    peer: &Peer,
    request: &GetRevocation,
) -> Result<Revocation, Status> {
    let (state, bank) = (&api.replica.applied.read(), BankId(peer.principal.id));
    if !is_revoked(state, peer) {
        return Ok(Revocation::NotRevoked);
    }
    // A revoked key learns nothing about what its successor sends.
    let own_header = request.header.as_ref().filter(|header| {
        (header.statement.bank, header.key) == (bank, peer.public_key) && header.verify().is_ok()
    });
    let round = own_header.and_then(|header| state.get_round(header.statement.round).ok());
    let Some((header, round)) = own_header.zip(round) else {
        return Ok(Revocation::Revoked(None));
    };
    let Some(attempt) = round.ledger.find_attempt(header.statement.compute_id()) else {
        // The log admits no header with a revoked key, so this one is absent for good.
        let refusal = Refusal::RevokedBank { bank };
        (api.history).record_refusal(header.statement.round, peer, &refusal);
        return Ok(Revocation::Revoked(Some(Outcome::Refused(refusal))));
    };
    let outcome = round.ledger.get_outcome(attempt);
    if outcome.is_none() && matches!(attempt.status, AttemptStatus::Accepted { .. }) {
        return Err(to_retry("the receipt of the submission is not signed yet"));
    }
    Ok(Revocation::Revoked(outcome))
}
