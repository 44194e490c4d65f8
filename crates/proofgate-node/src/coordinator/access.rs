//! Admits only the keys that the operators have enrolled or pinned. Every RPC of a coordinator is closed to other
//! certificates unless [`is_open`] lists it.

use std::sync::Arc;

use proofgate_core::{
    BankId, CommitteeChain, CoordinatorId, OperatorRole, PublicKey, Role, state::ClusterState,
};
use proofgate_proto::{
    bank::{
        AwaitCertificate, Commit, GetAnnouncement, GetPromotion, GetRevocation, GetRound,
        ListCertificates, ListOrders, ListTasks, ReadProof, SignRefusal, SignRevocation, Submit,
    },
    blob::ReadBlob,
    operator::{
        AddProposal, FindOrder, Freeze, GetAdministration, GetChainHead, GetRetained,
        GetRoundDetail, GetStatus, InstallRestart, LimitSeals, ListBankOutcomes, ListProposals,
        ListRevokedCoordinators, LoadModel, Operate, ReadTranscript, ReportArchived, Resolve,
        SUSPENSION_CAUSE, SignAnnouncement, SignReceipts,
    },
    renewal::{GetRenewals, ListIdentities, PublishRenewals},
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
        // two treat any key but an admin's like a coordinator without a log; the others verify what they carry.
        ReadTranscript::PATH | LimitSeals::PATH => true,
        Freeze::PATH
        | Resolve::PATH
        | SignAnnouncement::PATH
        | SignReceipts::PATH
        | InstallRestart::PATH => true,
        // They call `check_operator` with the orders of the order record, which outlives the log.
        AddProposal::PATH | ListProposals::PATH => true,
        // It lists only the tasks that the caller may read, and denies a key that is not enrolled or pinned.
        ListTasks::PATH => true,
        // The answer is what `consortium.toml` holds.
        GetCommitteeChanges::PATH => true,
        _ => is_link_probe(peer, path),
    }
}

/// Returns the least role with which an operator's key may call `path`. An RPC without a row needs an admin.
fn get_required_role(path: &str) -> OperatorRole {
    match path {
        // `is_withheld` limits a reader to the blobs of promoted models.
        GetPromotion::PATH | ReadBlob::PATH => OperatorRole::Reader,
        GetRound::PATH
        | AwaitCertificate::PATH
        | ListCertificates::PATH
        | GetAnnouncement::PATH
        | ListOrders::PATH
        | ReadProof::PATH
        | GetChainHead::PATH
        | ListRevokedCoordinators::PATH
        | GetStatus::PATH
        | GetRoundDetail::PATH
        | ListBankOutcomes::PATH
        | GetAdministration::PATH
        | ListIdentities::PATH
        | ReportArchived::PATH
        | GetRetained::PATH => OperatorRole::Auditor,
        // The state machine checks each order too. An operator may submit what admins have approved.
        Operate::PATH | LoadModel::PATH | FindOrder::PATH | PublishRenewals::PATH => {
            OperatorRole::Operator
        }
        _ => OperatorRole::Admin,
    }
}

/// Denies `peer`, an operator, unless its key is pinned with the `required` role, and covers the task. Until the
/// upgrade from version 1, every key is an admin.
pub(super) fn check_operator(
    state: &ClusterState,
    peer: &Peer,
    required: OperatorRole,
) -> Result<(), Status> {
    let (chain, operator) = (&state.operator_chain, peer.principal);
    if chain.get_charter().is_none() {
        return Ok(());
    }
    check_pinned_key(peer, chain.get_key(operator))?;
    match state.get_authority().check_role(operator, required) {
        Ok(grant) if grant.covers_task(state.get_task_name()) => Ok(()),
        Ok(grant) => Err(Status::permission_denied(format!(
            "{operator} is {grant}, and may not read the task {:?}",
            state.get_task_name()
        ))),
        Err(error) => Err(Status::permission_denied(error.to_string())),
    }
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
        if is_open(&peer, path) || self.check_key(&peer, path).is_ok() {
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
            _ if self.find_key(&peer).is_none()
                && [Heartbeat::PATH, Join::PATH].contains(&path) =>
            {
                return Ok(());
            }
            _ => {}
        }
        self.check_key(&peer, path)
    }

    fn check_key(&self, peer: &Peer, path: &str) -> Result<(), Status> {
        match peer.principal.role {
            // A certificate belongs to no task.
            Role::Operator if path == GetRenewals::PATH => check_pinned_key(
                peer,
                self.applied.read().operator_chain.get_key(peer.principal),
            ),
            Role::Operator => check_operator(&self.applied.read(), peer, get_required_role(path)),
            _ => check_pinned_key(peer, self.find_key(peer)),
        }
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
            _ => state.registry.get_key(principal).or_else(find_member_key),
        }
    }
}
