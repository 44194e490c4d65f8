//! Admits only the keys that the operators have enrolled or pinned. Every RPC of a coordinator is closed to other
//! certificates unless [`is_open`] lists it.

use std::sync::Arc;

use proofgate_core::{BankId, CommitteeChain, CoordinatorId, PublicKey, Role, state::ClusterState};
use proofgate_proto::{
    bank::{Commit, GetRevocation, SignRefusal, SignRevocation, Submit},
    operator::{
        Freeze, InstallRestart, LimitSeals, ReadTranscript, Resolve, SUSPENSION_CAUSE,
        SignAnnouncement, SignReceipts,
    },
};
use proofgate_transport::{Peer, Router, Rpc, Status};

use crate::{
    access::{check_pinned_key, is_link_probe},
    leader_connection::LeaderConnection,
    raft::{AppliedState, Replica},
    rpc::{GetCommitteeChanges, Heartbeat, Join},
};

/// Returns whether any certificate of the caller's role may call `path`.
fn is_open(peer: &Peer, path: &str) -> bool {
    match path {
        // They tell a key only that it is unknown or revoked, and what became of its own headers.
        Commit::PATH
        | Submit::PATH
        | SignRefusal::PATH
        | GetRevocation::PATH
        | SignRevocation::PATH => true,
        // An eviction must reach a coordinator whose log lacks the order that has added its operator. The first
        // two treat an unknown key like a coordinator without a log; the others verify what they carry.
        ReadTranscript::PATH | LimitSeals::PATH => true,
        Freeze::PATH
        | Resolve::PATH
        | SignAnnouncement::PATH
        | SignReceipts::PATH
        | InstallRestart::PATH => true,
        // The answer is what `consortium.toml` holds.
        GetCommitteeChanges::PATH => true,
        _ => is_link_probe(peer, path),
    }
}

/// Returns whether `peer`, an operator, has a pinned key. Until the upgrade from version 1, all do.
pub(super) fn is_pinned_operator(state: &ClusterState, peer: &Peer) -> bool {
    let chain = &state.operator_chain;
    chain.get_charter().is_none() || chain.get_key(peer.principal) == Some(peer.public_key)
}

pub(super) struct AccessGuard {
    pub applied: Arc<AppliedState>,
    /// The committees in `consortium.toml`.
    pub committees: CommitteeChain,
    /// `None` while the coordinator is suspended.
    pub sources: Option<(Arc<Replica>, Arc<LeaderConnection>)>,
}

impl AccessGuard {
    pub fn add_to(self, router: Router) -> Router {
        let guard = Arc::new(self);
        router.set_guard(move |peer, path| guard.clone().check_call(peer, path))
    }

    async fn check_call(self: Arc<Self>, peer: Peer, path: &'static str) -> Result<(), Status> {
        if is_open(&peer, path) {
            return Ok(());
        }
        let pinned_key = self.find_key(&peer);
        if pinned_key == Some(peer.public_key) {
            return Ok(());
        }
        match (peer.principal.role, &self.sources) {
            (Role::Bank | Role::Operator, Some((replica, _))) => replica.catch_up().await?,
            // A suspended state may lack the order that names this key, and a denial is final.
            (Role::Bank | Role::Operator, None) => {
                return Err(Status::unavailable(format!(
                    "this coordinator is suspended: {SUSPENSION_CAUSE}"
                )));
            }
            // A node shows that it is up, and asks to join, before an order names it.
            _ if pinned_key.is_none() && [Heartbeat::PATH, Join::PATH].contains(&path) => {
                return Ok(());
            }
            _ => {}
        }
        check_pinned_key(&peer, self.find_key(&peer))
    }

    fn find_key(&self, peer: &Peer) -> Option<PublicKey> {
        let (state, principal) = (self.applied.read(), peer.principal);
        // An empty or old log lacks the later coordinators, of which one may be the leader.
        let find_member_key = || {
            let id = Some(CoordinatorId(principal.id))
                .filter(|_| principal.role == Role::Coordinator)?;
            match &self.sources {
                Some((_, connection)) => connection.find_member_key(id),
                None => Some(self.committees.get_latest().find_member(id)?.signing_key),
            }
        };
        match principal.role {
            Role::Bank => Some(state.roster.banks.get(&BankId(principal.id))?.key),
            // Version 1 pins no keys but those of banks.
            _ if state.operator_chain.get_charter().is_none() => Some(peer.public_key),
            Role::Operator => state.operator_chain.get_key(principal),
            _ => state.registry.get_key(principal).or_else(find_member_key),
        }
    }
}
