//! Changes of the committee.
//!
//! 1. The operator orders the change. Rounds go on under the latest committee, while the newcomer
//!    copies the log and the model as a Raft learner.
//! 2. The newcomer reports that it is ready. The leader withdraws that if it stops answering.
//! 3. Between two rounds, a majority of the latest committee signs its successor.
//! 4. Each further task does the same between two of its own rounds.
//! 5. Raft's voters follow the committee. Only then is the leaver revoked. Until then, the leader is a member of both
//!    committees: the newcomer has no vote, and the leaver hands over.
//!
//! At every step, both the signers and the voters survive as many faults as before the change.

use std::{collections::BTreeSet, sync::Arc};

use super::{Operation, OperationError, cluster_state::ClusterState, command::Readiness};
use crate::{Committee, CoordinatorId, Endorsed, Member, Principal, Signed};

impl ClusterState {
    /// Lists the coordinators that are about to join the committee.
    pub fn list_newcomers(&self) -> impl Iterator<Item = &Member> {
        let signed_next = self
            .next_committee
            .iter()
            .map(|next| &next.statement.members);
        let next = self.next_members.iter().chain(signed_next).flatten();
        next.filter(|member| {
            self.committees
                .get_latest()
                .find_member(member.id)
                .is_none()
        })
    }

    /// Lists the coordinators that have left the committee, and still vote in Raft and serve blobs.
    pub fn list_leavers(&self) -> impl Iterator<Item = &Member> {
        let latest = self.committees.get_latest();
        let former = self
            .committees
            .list_committees()
            .flat_map(|committee| &committee.members);
        let mut listed = BTreeSet::new();
        former.filter(move |member| {
            latest.find_member(member.id).is_none()
                && !self.roster.is_revoked(member.id.into())
                && listed.insert(member.id)
        })
    }

    /// Applies a Raft membership in which `voters` vote: every other leaver is revoked.
    pub fn retire_leavers(&mut self, voters: &BTreeSet<CoordinatorId>) {
        let retired: Vec<_> = (self.list_leavers().map(|member| member.id))
            .filter(|id| !voters.contains(id))
            .collect();
        for id in retired {
            let exclusions = &mut Arc::make_mut(&mut self.roster).exclusions;
            exclusions.revoked_principals.insert(id.into());
        }
        self.share_exclusions();
    }

    /// Checks that `new` can join the committee, instead of `old` if that is given.
    pub(super) fn check_succession(
        &self,
        old: Option<CoordinatorId>,
        new: &Member,
    ) -> Result<(), OperationError> {
        self.check_no_change()?;
        if self.roster.is_revoked(new.id.into()) || self.committees.has_member(new.id) {
            return Err(OperationError::CoordinatorIdUsed(new.id));
        }
        self.check_next_members(old, new)?;
        self.check_registrations(&[(new.id.into(), self.registry.derive_registration(new, old))])
    }

    /// Checks that member `id` can get `address`. It has the log and its vote, so only step 3 applies.
    pub(super) fn check_move(
        &self,
        id: CoordinatorId,
        address: &str,
    ) -> Result<(), OperationError> {
        self.check_no_change()?;
        let moved = (self.committees.move_member(id, address))
            .filter(|_| !self.roster.is_revoked(id.into()));
        self.check_next_members(Some(id), &moved.ok_or(OperationError::NotAMember(id))?)
    }

    fn check_no_change(&self) -> Result<(), OperationError> {
        if self.next_members.is_some() || self.next_committee.is_some() {
            return Err(OperationError::CommitteeChanging);
        }
        // A second leaver could take away the majority that has yet to hand that task over.
        self.find_lagging_task().map_or(Ok(()), |task| {
            Err(OperationError::TaskBehindCommittee(
                task.get_task_name().into(),
            ))
        })
    }

    fn check_next_members(
        &self,
        old: Option<CoordinatorId>,
        new: &Member,
    ) -> Result<(), OperationError> {
        let latest = self.committees.get_latest();
        if let Some(old) = old.filter(|&old| latest.find_member(old).is_none()) {
            return Err(OperationError::NotAMember(old));
        }
        let next = Committee {
            members: self.list_next_members(old, new),
            ..latest.clone()
        };
        Ok(next.validate()?)
    }

    fn list_next_members(&self, old: Option<CoordinatorId>, new: &Member) -> Vec<Member> {
        let members = self.committees.get_latest().members.iter();
        let members = members.map(|member| if Some(member.id) == old { new } else { member });
        members
            .chain(old.is_none().then_some(new))
            .cloned()
            .collect()
    }

    /// Starts or cancels the change of the committee that `operation`, which has passed its checks, orders.
    pub(super) fn update_succession(&mut self, operation: &Operation) {
        let start = |old, new: &Member| (Some(self.list_next_members(old, new)), Some(new.id));
        (self.next_members, self.awaited_newcomer) = match *operation {
            Operation::MoveCoordinator(id, ref address) => {
                let moved = self.committees.move_member(id, address);
                let members = moved.map(|moved| self.list_next_members(Some(id), &moved));
                (
                    members.filter(|it| *it != self.committees.get_latest().members),
                    None,
                )
            }
            Operation::ReplaceCoordinator { old, ref new } => start(Some(old), new),
            Operation::AddCoordinator(ref new) => start(None, new),
            Operation::Revoke(revoked) if self.is_cancellable_newcomer(revoked) => (None, None),
            Operation::RevokeNonMember(id) if self.is_cancellable_newcomer(id.into()) => {
                (None, None)
            }
            _ => return,
        };
    }

    /// Applies a report whose signature is valid.
    pub(super) fn record_readiness(&mut self, report: &Signed<Readiness>) {
        if report.statement.cluster_id == self.committees.get_latest().cluster_id {
            self.awaited_newcomer
                .take_if(|&mut id| report.signer == id.into());
        }
    }

    /// Returns the newcomer that will be proposed to the signers when the current round ends.
    pub fn find_ready_newcomer(&self) -> Option<&Member> {
        let is_ready = self.next_members.is_some() && self.awaited_newcomer.is_none();
        self.list_newcomers().find(|_| is_ready)
    }

    pub(super) fn withdraw_readiness(&mut self, newcomer: CoordinatorId) {
        if self
            .find_ready_newcomer()
            .is_some_and(|member| member.id == newcomer)
        {
            self.awaited_newcomer = Some(newcomer);
        }
    }

    /// Returns whether `id` is in a committee, or in one that a majority may have signed.
    pub(super) fn may_be_admitted(&self, id: CoordinatorId) -> bool {
        let mut proposed = self.next_committee.iter();
        self.committees.has_member(id)
            || proposed.any(|next| next.statement.find_member(id).is_some())
    }

    /// Returns whether `node` is the newcomer of a pending change that the signers have not seen.
    pub(super) fn is_cancellable_newcomer(&self, node: Principal) -> bool {
        self.next_members.is_some() && self.list_newcomers().any(|member| node == member.id.into())
    }

    /// Proposes the next committee to the signers, and installs it once a majority has signed it.
    /// No round is in progress.
    pub(super) fn change_committee(&mut self) {
        let is_ready = self.awaited_newcomer.is_none();
        if let Some(members) = self.next_members.take_if(|_| is_ready) {
            let latest = self.committees.get_latest();
            self.next_committee = Some(Endorsed::new(Committee {
                cluster_id: latest.cluster_id,
                version: latest.version + 1,
                first_round: self.get_next_round_number(),
                members,
            }));
        }
        let majority = self.committees.get_latest().get_majority();
        let signed = self
            .next_committee
            .take_if(|next| next.signatures.len() >= majority);
        // Banks run the same check, so a change that fails it is dropped rather than served to them.
        if signed.is_some_and(|next| self.committees.extend(next).is_ok()) {
            self.next_subset_keys.clear();
        }
    }
}
