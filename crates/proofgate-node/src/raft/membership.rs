//! The set of voting disks, and how a new disk joins it.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

use openraft::{
    ChangeMembers, async_runtime::WatchReceiver, type_config::alias::StoredMembershipOf,
};
use proofgate_core::{
    CoordinatorId, Member,
    state::voters::{Disks, JoinRequest, Step, needs_reserved_vote},
};
use proofgate_transport::Status;

use super::{
    DiskOwner, RaftTypes, Replica,
    forwarder::describe_write_error,
    types::{RESERVED_RAFT_ID, list_disks},
};
use crate::rpc::Join;

impl Replica {
    /// Returns the disks that vote in every configuration in force, with their coordinators.
    pub fn list_voters(&self) -> BTreeMap<u64, CoordinatorId> {
        let membership = self.get_membership();
        let configurations = membership.get_joint_config();
        let voters = list_disks(membership.membership())
            .filter(|(raft_id, _)| configurations.iter().all(|voters| voters.contains(raft_id)));
        voters
            .map(|(raft_id, owner)| (raft_id, owner.get_id()))
            .collect()
    }

    /// Returns whether this disk has ever held an entry or a vote.
    pub async fn has_log(&self) -> anyhow::Result<bool> {
        Ok(self.raft.is_initialized().await?)
    }

    /// Returns the number of disks that must store an entry.
    pub fn get_quorum_size(&self) -> usize {
        let membership = self.get_membership();
        (membership.get_joint_config().last()).map_or(0, |voters| voters.len() / 2 + 1)
    }

    /// Takes the next step that makes the disk of `coordinator` a voter.
    pub(super) async fn admit_disk(
        &self,
        coordinator: CoordinatorId,
        join: Join,
    ) -> Result<(), Status> {
        if join.raft_id == RESERVED_RAFT_ID {
            return Err(Status::invalid_argument(format!(
                "no disk has the Raft id {RESERVED_RAFT_ID}"
            )));
        }
        let _exclusive = self.membership_change.lock().await;
        self.catch_up().await?;
        let epoch = self.applied.read().get_epoch();
        if join.epoch.is_some_and(|found| found != epoch) {
            let message = format!("the log of coordinator {coordinator} predates eviction {epoch}");
            return Err(Status::unavailable(message));
        }
        let (members, newcomers) = {
            let state = self.applied.read();
            let newcomers: Vec<_> = state.list_newcomers().cloned().collect();
            (
                Vec::from_iter(state.list_active_members().cloned()),
                newcomers,
            )
        };
        let member = (members.iter().chain(&newcomers)).find(|member| member.id == coordinator);
        let member = member.ok_or_else(|| {
            Status::failed_precondition(format!(
                "coordinator {coordinator} is not in the committee"
            ))
        })?;
        // The leader must be in the committee of every task.
        let awaits_task = self.applied.read().has_task_without(coordinator);
        let membership = self.get_membership();
        let owners = list_disks(membership.membership()).map(|(id, owner)| (id, owner.get_id()));
        let reserved = BTreeSet::from([RESERVED_RAFT_ID]);
        let disks = Disks {
            configurations: Vec::from_iter(
                membership
                    .get_joint_config()
                    .iter()
                    .map(|it| it - &reserved),
            ),
            owners: owners.collect(),
        };
        let join_request = JoinRequest {
            coordinator,
            raft_id: join.raft_id,
            has_caught_up: join.has_caught_up && !awaits_task,
        };
        let list_ids = |members: &[Member]| members.iter().map(|member| member.id).collect();
        let change = match disks.plan_step(&list_ids(&members), &list_ids(&newcomers), join_request)
        {
            None => return Ok(()),
            Some(Step::RemoveLearners(learners)) => ChangeMembers::RemoveNodes(learners),
            Some(Step::AddLearner) => {
                ChangeMembers::AddNodes([(join.raft_id, DiskOwner::new(member))].into())
            }
            Some(Step::SetVoters(voters))
                if needs_reserved_vote(voters.len(), self.node.consortium.coordinators.len()) =>
            {
                ChangeMembers::Batch(vec![
                    ChangeMembers::AddNodes([(RESERVED_RAFT_ID, DiskOwner::default())].into()),
                    ChangeMembers::ReplaceAllVoters(&voters | &reserved),
                ])
            }
            Some(Step::SetVoters(voters)) => ChangeMembers::ReplaceAllVoters(voters),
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
