//! The keys that a node without a log admits, as the leader has sent them.

use std::sync::Arc;

use proofgate_core::{CoordinatorId, PublicKey, Role};
use proofgate_transport::{Peer, Status};
use tokio::time::Instant;

use super::LeaderConnection;
use crate::{
    access::{check_pinned_key, is_link_probe},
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
    pub async fn check_call(self: Arc<Self>, peer: Peer, path: &'static str) -> Result<(), Status> {
        if is_link_probe(&peer, path) || self.find_key(&peer) == Some(peer.public_key) {
            return Ok(());
        }
        let now = Some(Instant::now());
        let state = self.wait_for_state(|state| state.received_at >= now).await;
        state.ok_or_else(|| to_retry("this node does not reach the leader"))?;
        check_pinned_key(&peer, self.find_key(&peer))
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
