//! The latest restart of Raft after an eviction, and the disk that founds its group.

use std::{collections::BTreeMap, fs, io, path::Path};

use anyhow::{Context, ensure};
use bytes::Bytes;
use openraft::{Membership, StoredMembership};
use proofgate_core::{
    CoordinatorId, Digest, Statement, encoding,
    protobuf::Message,
    state::{ClusterState, Restart, voters::needs_reserved_vote},
};

use super::{
    DiskOwner, LogId, SnapshotMeta, Vote,
    snapshot::{SnapshotStore, StoredState},
    types::{REJOINED_BIT, RESERVED_RAFT_ID},
    write_counter::verify_checksum,
};
use crate::{files::write_durably, node::Node, schema};

const FILE_NAME: &str = "restart";
const FORMAT_VERSION: u8 = 1;

/// Stores a verified restart. From the next start on, no log of an earlier epoch is used.
pub(crate) fn store_restart(node: &Node, restart: &Restart) -> io::Result<()> {
    let payload = schema::Restart::encode_versioned(FORMAT_VERSION, restart);
    let path = node.config.data_directory.join(FILE_NAME);
    write_durably(&path, &[&Digest::compute(&payload).0, &payload])
}

/// Returns the stored restart. A damaged file counts as none, since peers have the same.
pub(crate) fn load_restart(node: &Node) -> anyhow::Result<Option<Restart>> {
    let path = node.config.data_directory.join(FILE_NAME);
    let load = || {
        if !path.try_exists()? {
            return anyhow::Ok(None);
        }
        let bytes = Bytes::from(fs::read(&path)?);
        let Ok(payload) = verify_checksum(&bytes) else {
            return Ok(None);
        };
        let restart = decode_restart(bytes.slice_ref(payload))?;
        check_cluster(node, &ClusterState::decode(restart.state.clone())?)?;
        Ok(Some(restart))
    };
    load().with_context(|| format!("cannot read {}", path.display()))
}

/// Decodes what follows the checksum in the file.
pub(crate) fn decode_restart(payload: Bytes) -> anyhow::Result<Restart> {
    Ok(schema::Restart::decode_versioned(FORMAT_VERSION, payload)?)
}

/// Refuses a stored `state` of another cluster, as on a wrong volume.
pub(crate) fn check_cluster(node: &Node, state: &ClusterState) -> anyhow::Result<()> {
    let (expected, found) = (
        node.consortium.cluster_id,
        state.committees.get_latest().cluster_id,
    );
    ensure!(
        found == expected,
        "it belongs to cluster {found}, and the consortium file names cluster {expected}"
    );
    Ok(())
}

/// Returns the Raft id with which `coordinator` founds the group of `restart`, if it does.
pub(super) fn derive_raft_id(restart: &Restart, coordinator: CoordinatorId) -> Option<u64> {
    let order = &restart.order.statement;
    let digest = Digest::compute(&encoding::encode(&(order.compute_digest(), coordinator)));
    let raft_id = u64::from_le_bytes(*digest.0.first_chunk()?) | REJOINED_BIT;
    order.voters.contains(&coordinator).then_some(raft_id)
}

/// Writes the snapshot from which the group of `restart` starts. It is the same for every founder.
pub(super) fn write_first_snapshot(directory: &Path, restart: &Restart) -> anyhow::Result<()> {
    let state = ClusterState::decode(restart.state.clone())?;
    let members = state
        .committees
        .list_committees()
        .flat_map(|committee| &committee.members);
    let mut founders: BTreeMap<_, _> = members
        .filter_map(|member| Some((derive_raft_id(restart, member.id)?, DiskOwner::new(member))))
        .collect();
    if needs_reserved_vote(
        founders.len(),
        state.committees.get_for_round(0).members.len(),
    ) {
        founders.insert(RESERVED_RAFT_ID, DiskOwner::default());
    }
    let membership = Membership::new(vec![founders.keys().copied().collect()], founders)?;
    let last_log_id = Some(LogId::new(*Vote::new(0, 0).leader_id(), 1));
    let meta = SnapshotMeta {
        last_log_id,
        last_membership: StoredMembership::new(last_log_id, membership),
    };
    Ok(SnapshotStore::new(directory).write(&meta, &StoredState::Current(state))?)
}
