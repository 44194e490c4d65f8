//! The keys that a node without a log admits, as the leader has sent them, and the revocation of its own key.

use std::sync::Arc;

use proofgate_core::{
    CoordinatorId, Principal, PublicKey, Role, TaskId, retention::REQUIRED_WITNESS_COUNT,
    timeouts::NODE_LOST_TIMEOUT,
};
use proofgate_proto::{bank::ReadProof, get_endpoint};
use proofgate_transport::{Endpoint, Peer, Rpc, Status};
use tokio::time::{Instant, sleep};

use super::LeaderConnection;
use crate::{
    access::{check_pinned_key, count_denials, is_link_probe},
    failpoint,
    node::to_retry,
};

impl LeaderConnection {
    /// Returns the key of a member of any committee that this node has verified.
    pub fn find_member_key(&self, id: CoordinatorId) -> Option<PublicKey> {
        let committees = self.committees.read();
        let mut members = committees
            .list_committees()
            .flat_map(|it| it.find_member(id));
        members.next().map(|member| member.signing_key)
    }

    /// Denies a call of `path` by a key that is not enrolled or pinned, according to a view that follows the call.
    /// With a `task`, it also denies a bank or an operator that may not read it.
    pub async fn check_call(
        self: Arc<Self>,
        task: Option<TaskId>,
        peer: Peer,
        path: &'static str,
    ) -> Result<(), Status> {
        // This node does not know the operators' roles, and the coordinators have every retained proof.
        if (peer.principal.role, path) == (Role::Operator, ReadProof::PATH) {
            return Err(Status::unimplemented(
                "only coordinators serve proofs to operators",
            ));
        }
        let find_key = || {
            self.find_key(&peer)
                .filter(|_| task.is_none_or(|task| self.may_read(peer.principal, task)))
        };
        if is_link_probe(&peer, path) || find_key() == Some(peer.public_key) {
            return Ok(());
        }
        let now = Some(Instant::now());
        let state = self.wait_for_state(|state| state.received_at >= now).await;
        state.ok_or_else(|| to_retry("this node does not reach the leader"))?;
        check_pinned_key(&peer, find_key())
    }

    /// Fails once this ingest node or verifier is revoked. It then gets no view, and learns of no other revocation.
    pub async fn watch_own_revocation(self: Arc<Self>) -> anyhow::Result<()> {
        self.wait_until_denied(|| self.list_members()).await;
        anyhow::bail!("{} was revoked", self.node.principal)
    }

    /// Lists the members of the latest committee that this node has verified.
    pub(super) fn list_members(&self) -> Vec<Endpoint> {
        let committees = self.committees.read();
        Vec::from_iter(committees.get_latest().members.iter().map(get_endpoint))
    }

    /// Returns once no leader answers, and two of `list_members` deny this node.
    pub async fn wait_until_denied(&self, list_members: impl Fn() -> Vec<Endpoint>) {
        loop {
            self.wait_until_cut_off().await;
            if !failpoint::trigger("ignore_denials")
                && count_denials(&self.node, &list_members()).await >= REQUIRED_WITNESS_COUNT
            {
                return;
            }
            sleep(NODE_LOST_TIMEOUT).await;
        }
    }

    fn may_read(&self, caller: Principal, task: TaskId) -> bool {
        // Version 1 pins no operator, and has only the default task.
        let is_client = self.client_keys.read().contains_key(&caller);
        !is_client || (self.task_clients.read().get(&task)).is_some_and(|it| it.contains(&caller))
    }

    fn find_key(&self, peer: &Peer) -> Option<PublicKey> {
        let (principal, client_keys) = (peer.principal, self.client_keys.read());
        // Version 1 pins no keys but those of banks.
        let is_version_1 = || {
            self.node.consortium.get_charter().is_none()
                && !client_keys.keys().any(|it| it.role == Role::Operator)
        };
        match principal.role {
            Role::Bank => client_keys.get(&principal).copied(),
            _ if is_version_1() => Some(peer.public_key),
            Role::Operator => client_keys.get(&principal).copied(),
            _ => self.get_state().view.registry.get_key(principal),
        }
    }
}
