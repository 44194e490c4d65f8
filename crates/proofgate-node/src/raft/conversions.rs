//! The conversions of `raft.proto`. Those of openraft's types with private fields are not generated.

use std::collections::BTreeMap;

use openraft::type_config::alias;
use proofgate_core::{
    include_conversions,
    protobuf::{Convert, DecodeError, convert_field},
};

use super::{
    CommandBatch, DiskOwner, LogId, RaftTypes, SnapshotMeta, Vote, WriteClaim, types::Entry,
};
use crate::{
    rpc::{
        AppendResponse, Envelope, GetWriteClaim, RaftAppend, RaftSnapshot, RaftTransfer, RaftVote,
    },
    schema,
};

type AppendEntriesRequest = openraft::raft::AppendEntriesRequest<RaftTypes>;
type EntryPayload = openraft::EntryPayload<CommandBatch, Membership>;
type LeaderId = alias::LeaderIdOf<RaftTypes>;
type Membership = openraft::Membership<u64, DiskOwner>;
type SnapshotResponse = openraft::raft::SnapshotResponse<RaftTypes>;
type StoredMembership = alias::StoredMembershipOf<RaftTypes>;
type TransferLeaderError = openraft::raft::TransferLeaderError<RaftTypes>;
type TransferLeaderRequest = openraft::raft::TransferLeaderRequest<RaftTypes>;
type VoteRequest = openraft::raft::VoteRequest<RaftTypes>;
type VoteResponse = openraft::raft::VoteResponse<RaftTypes>;

include_conversions!("raft");

impl Convert<Membership> for schema::Membership {
    fn from_value(membership: &Membership) -> Self {
        let nodes = membership.nodes().map(|(&id, owner)| (id, owner.clone()));
        Self {
            configs: Convert::from_value(membership.get_joint_config()),
            nodes: Convert::from_value(&Vec::from_iter(nodes)),
        }
    }

    fn into_value(self) -> Result<Membership, DecodeError> {
        let nodes: BTreeMap<u64, DiskOwner> = self.nodes.into_value()?;
        Membership::new(self.configs.into_value()?, nodes)
            .map_err(|_| DecodeError::MissingField("Membership.nodes of a voter"))
    }
}

impl Convert<StoredMembership> for schema::StoredMembership {
    fn from_value(stored: &StoredMembership) -> Self {
        Self {
            log_id: Convert::from_value(stored.log_id()),
            membership: Some(Convert::from_value(stored.membership())),
        }
    }

    fn into_value(self) -> Result<StoredMembership, DecodeError> {
        let membership = convert_field("StoredMembership.membership", self.membership)?;
        Ok(StoredMembership::new(self.log_id.into_value()?, membership))
    }
}

impl Convert<TransferLeaderRequest> for schema::TransferLeaderRequest {
    fn from_value(request: &TransferLeaderRequest) -> Self {
        Self {
            from_leader: Some(Convert::from_value(request.from_leader())),
            to_node_id: *request.to_node_id(),
            last_log_id: request.last_log_id().map(Convert::from_value),
        }
    }

    fn into_value(self) -> Result<TransferLeaderRequest, DecodeError> {
        Ok(TransferLeaderRequest::new(
            convert_field("TransferLeaderRequest.from_leader", self.from_leader)?,
            self.to_node_id,
            self.last_log_id.into_value()?,
        ))
    }
}
