//! The denials of a caller whose certificate is valid, but whose key no operator has pinned.

use proofgate_core::{PublicKey, Role};
use proofgate_proto::link_probe::{ProbeDownload, ProbeUpload};
use proofgate_transport::{Peer, Rpc, Status};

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
