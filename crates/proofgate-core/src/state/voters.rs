//! Decides how Raft's voters follow the committee, one step at a time.
//!
//! A disk becomes a voter only after it has caught up as a learner, and in the same change as the
//! disk that it supersedes stops being one. So no step lowers the number of faults that Raft survives.

use std::collections::{BTreeMap, BTreeSet};

use crate::CoordinatorId;

/// Returns whether Raft needs a further voter that never answers, beside `voter_count` disks.
///
/// Two majorities of 5 or 7 may share only a machine that was restored from a backup. With that voter they share two.
/// A committee that grows thus keeps the receipts and the fault tolerance of the even size that it had before.
pub fn needs_reserved_vote(voter_count: usize, founder_count: usize) -> bool {
    voter_count % 2 == 1 && voter_count > founder_count
}

/// Raft's membership. A Raft id names one disk.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Disks {
    /// The voters: one set, or the old and the new one during a change.
    pub configurations: Vec<BTreeSet<u64>>,
    /// The coordinator of each voter and learner.
    pub owners: BTreeMap<u64, CoordinatorId>,
}

/// The request of a disk that does not vote.
#[derive(Clone, Copy, Debug)]
pub struct JoinRequest {
    /// The disk's coordinator.
    pub coordinator: CoordinatorId,
    /// The disk.
    pub raft_id: u64,
    /// Whether it has the log and the model.
    pub has_caught_up: bool,
}

/// One change of Raft's membership.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Step {
    /// Stops replicating to these learners.
    RemoveLearners(BTreeSet<u64>),
    /// Starts replicating to the candidate.
    AddLearner,
    /// Replaces the voters, and removes those that lose their vote.
    SetVoters(BTreeSet<u64>),
}

impl Disks {
    /// Returns the next step for `candidate`, if there is one. `members` is the latest committee, and
    /// `candidates` are the coordinators that are about to join it.
    pub fn plan_step(
        &self,
        members: &BTreeSet<CoordinatorId>,
        candidates: &BTreeSet<CoordinatorId>,
        join_request: JoinRequest,
    ) -> Option<Step> {
        let voters = self.configurations.last()?;
        let is_admitted = |owner| members.contains(owner) || candidates.contains(owner);
        let owner = self.owners.get(&join_request.raft_id);
        if !is_admitted(&join_request.coordinator)
            || owner.is_some_and(|&owner| owner != join_request.coordinator)
        {
            return None;
        }
        if self.configurations.len() > 1 {
            return Some(Step::SetVoters(voters.clone()));
        }
        let is_superseded = |raft_id: u64, owner| {
            owner == join_request.coordinator && raft_id != join_request.raft_id
        };
        let stale_learners: BTreeSet<_> = (self.owners.iter())
            .filter(|(raft_id, _)| !voters.contains(raft_id))
            .filter(|&(&raft_id, owner)| is_superseded(raft_id, *owner) || !is_admitted(owner))
            .map(|(&raft_id, _)| raft_id)
            .collect();
        if !stale_learners.is_empty() {
            return Some(Step::RemoveLearners(stale_learners));
        }
        if owner.is_none() {
            return Some(Step::AddLearner);
        }
        if !join_request.has_caught_up || !members.contains(&join_request.coordinator) {
            return None;
        }
        let mut next = self.owners.clone();
        next.retain(|&raft_id, &mut owner| {
            raft_id == join_request.raft_id
                || voters.contains(&raft_id) && !is_superseded(raft_id, owner)
        });
        // Those that have left the committee keep voting until every member does.
        if members.is_subset(&next.values().copied().collect()) {
            next.retain(|_, owner| members.contains(owner));
        }
        let next: BTreeSet<_> = next.into_keys().collect();
        (next != *voters).then_some(Step::SetVoters(next))
    }
}

#[cfg(test)]
mod tests {
    use super::{Step::*, *};

    /// Disk `10 * c + k` belongs to coordinator `c`. Coordinator 9 is a candidate.
    fn plan_step(
        configurations: &[&[u64]],
        learners: &[u64],
        members: &[u32],
        (raft_id, has_caught_up): (u64, bool),
    ) -> Option<Step> {
        let get_owner = |raft_id: u64| CoordinatorId(raft_id as u32 / 10);
        let all_disks = configurations.iter().copied().flatten().chain(learners);
        let disks = Disks {
            configurations: (configurations.iter())
                .map(|voters| voters.iter().copied().collect())
                .collect(),
            owners: all_disks.map(|&id| (id, get_owner(id))).collect(),
        };
        let join_request = JoinRequest {
            coordinator: get_owner(raft_id),
            raft_id,
            has_caught_up,
        };
        let members = members.iter().copied().map(CoordinatorId).collect();
        disks.plan_step(&members, &[CoordinatorId(9)].into(), join_request)
    }

    #[test]
    fn new_disk_learns_before_it_supersedes_the_old_one() {
        let plan = |learners, join_request| {
            plan_step(&[&[10, 20, 30]], learners, &[1, 2, 3], join_request)
        };
        assert_eq!(plan(&[], (31, true)), Some(AddLearner));
        assert_eq!(plan(&[31], (31, false)), None);
        assert_eq!(
            plan(&[31], (31, true)),
            Some(SetVoters([10, 20, 31].into()))
        );
        assert_eq!(
            plan(&[31, 80, 90], (32, false)),
            Some(RemoveLearners([31, 80].into()))
        );
        assert_eq!(plan(&[], (30, true)), None);
    }

    #[test]
    fn candidate_learns_but_does_not_vote_and_a_stranger_does_neither() {
        let plan = |learners, join_request| {
            plan_step(&[&[10, 20, 30]], learners, &[1, 2, 3], join_request)
        };
        assert_eq!(plan(&[], (90, false)), Some(AddLearner));
        assert_eq!(plan(&[90], (90, true)), None);
        assert_eq!(plan(&[], (80, true)), None);
    }

    #[test]
    fn leaver_votes_until_every_member_does() {
        let plan = |join_request| plan_step(&[&[10, 20, 30]], &[31, 40], &[2, 3, 4], join_request);
        assert_eq!(plan((31, true)), Some(SetVoters([10, 20, 31].into())));
        assert_eq!(plan((40, true)), Some(SetVoters([20, 30, 40].into())));
    }

    #[test]
    fn interrupted_change_is_completed_first() {
        let step = plan_step(
            &[&[10, 20, 30], &[20, 30, 40]],
            &[],
            &[2, 3, 4],
            (31, false),
        );
        assert_eq!(step, Some(SetVoters([20, 30, 40].into())));
    }

    #[test]
    fn coordinator_cannot_apply_with_the_disk_of_another() {
        let members = [1, 2, 3].map(CoordinatorId);
        let disks = Disks {
            configurations: vec![[1, 2, 3].into()],
            owners: (1..).zip(members).collect(),
        };
        let join_request = JoinRequest {
            coordinator: members[0],
            raft_id: 2,
            has_caught_up: true,
        };
        assert_eq!(
            disks.plan_step(&members.into(), &BTreeSet::new(), join_request),
            None
        );
    }
}
