//! The denials of a caller whose certificate is valid, but whose key no operator has pinned.

use futures::future::join_all;
use proofgate_core::{PublicKey, Role, timeouts::PROBE_TIMEOUT};
use proofgate_proto::link_probe::{ProbeDownload, ProbeUpload};
use proofgate_transport::{Code, Endpoint, Peer, Rpc, Status};

use crate::{node::Node, rpc::GetCommitteeChanges};

/// Returns whether the call at `path` only measures the link of a bank, which may do so before it is enrolled.
pub(crate) fn is_link_probe(peer: &Peer, path: &str) -> bool {
    peer.principal.role == Role::Bank && [ProbeDownload::PATH, ProbeUpload::PATH].contains(&path)
}

/// Denies `peer` unless it has `pinned_key`, the key of its principal.
pub(crate) fn check_pinned_key(peer: &Peer, pinned_key: Option<PublicKey>) -> Result<(), Status> {
    let (principal, key) = (peer.principal, peer.public_key);
    Err(match principal.role {
        _ if pinned_key == Some(key) => return Ok(()),
        Role::Bank => {
            Status::permission_denied(format!("{principal} with key {key} is not enrolled"))
        }
        Role::Operator => Status::permission_denied(format!(
            "the key of {principal} is not pinned; an admin must run `proofgate operator add-operator`"
        )),
        _ if pinned_key.is_some() => Status::permission_denied(format!(
            "{principal} is registered with another key than {key}"
        )),
        // A node takes a denial for its removal, and this node may only be behind.
        _ => Status::unavailable(format!("{principal} is not registered")),
    })
}

/// Returns the number of `members` that deny `node` a call that is open to every key that is not revoked.
pub(crate) async fn count_denials(node: &Node, members: &[Endpoint]) -> usize {
    let call = |member| (node.client).call(member, GetCommitteeChanges(u32::MAX), PROBE_TIMEOUT);
    let errors = (join_all(members.iter().map(call)).await.into_iter()).filter_map(Result::err);
    errors
        .filter(|status| status.code() == Code::PermissionDenied)
        .count()
}
