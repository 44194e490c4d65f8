//! The set of voting disks, and how a new disk joins it.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

use openraft::{
    ChangeMembers, async_runtime::WatchReceiver, type_config::alias::StoredMembershipOf,
};
use proofgate_core::CoordinatorId;
use proofgate_transport::Status;

use super::{DiskOwner, RaftTypes, Replica, forwarder::describe_write_error};
use crate::{node::to_retry, rpc::Join};

impl Replica {
    /// Returns the disks that vote in every configuration in force, with their coordinators.
    pub fn list_voters(&self) -> BTreeMap<u64, CoordinatorId> {
        let membership = self.get_membership();
        let configurations = membership.get_joint_config();
        let voters = membership
            .nodes()
            .filter(|(raft_id, _)| configurations.iter().all(|voters| voters.contains(raft_id)));
        voters
            .map(|(&raft_id, owner)| (raft_id, owner.get_id()))
            .collect()
    }

    /// Adds the disk of `coordinator` as a learner. Once it has caught up, it takes the vote of
    /// the coordinator's previous disk, or of the coordinator that it replaced.
    pub(super) async fn admit_disk(
        &self,
        coordinator: CoordinatorId,
        join: Join,
    ) -> Result<(), Status> {
        let _exclusive = self.membership_change.lock().await;
        self.catch_up().await?;
        let committee = self.applied.read().committees.get_latest().clone();
        let member = committee.find_member(coordinator).ok_or_else(|| {
            to_retry(format!("coordinator {coordinator} is not in the committee"))
        })?;
        let membership = self.get_membership();
        let is_superseded = |raft_id: &u64| {
            let owner = membership.get_node(raft_id).map(DiskOwner::get_id);
            *raft_id != join.raft_id
                && owner.is_none_or(|owner| {
                    owner == coordinator || committee.find_member(owner).is_none()
                })
        };
        let stale_learners: BTreeSet<_> = membership
            .membership()
            .non_write_voter_ids()
            .filter(is_superseded)
            .collect();
        let change = if !stale_learners.is_empty() {
            ChangeMembers::RemoveNodes(stale_learners)
        } else if membership.get_node(&join.raft_id).is_none() {
            ChangeMembers::AddNodes([(join.raft_id, DiskOwner::new(member))].into())
        } else if join.has_caught_up {
            let voters = membership
                .get_joint_config()
                .last()
                .into_iter()
                .flatten()
                .copied();
            ChangeMembers::ReplaceAllVoters(
                voters
                    .filter(|raft_id| !is_superseded(raft_id))
                    .chain([join.raft_id])
                    .collect(),
            )
        } else {
            return Ok(());
        };
        tracing::info!(%coordinator, ?change, "changing the Raft membership");
        self.raft
            .change_membership(change, false)
            .await
            .map(drop)
            .map_err(describe_write_error)
    }

    pub(super) fn get_membership(&self) -> Arc<StoredMembershipOf<RaftTypes>> {
        let metrics = self.raft.server_metrics();
        metrics.borrow_watched().membership_config.clone()
    }
}
