//! Converts the replicated state.

use super::Upgrade;
use crate::{
    state,
    v1::{
        operation::OperationRecord,
        roster::{Enrollment, Exclusions, Roster},
        state::ClusterState,
    },
};

impl Upgrade for ClusterState {
    type Current = state::ClusterState;

    fn upgrade(mut self) -> Self::Current {
        // No bank has seen a round without a signed announcement. It opens again with signed key offers.
        if let Some(round) = self
            .round
            .take_if(|round| !round.is_endorsed(&round.announcement))
        {
            let is_aborted = round.certificate.is_some();
            self.round_limit = self.round_limit.map(|limit| limit + u64::from(!is_aborted));
        }
        let (committees, next_members) = (self.committees.upgrade(), self.next_members.upgrade());
        let next_committee = self.next_committee.upgrade();
        let successors = committees.changes.iter().chain(&next_committee);
        let members = (committees.founding.members.iter())
            .chain(successors.flat_map(|successor| &successor.statement.members))
            .chain(next_members.iter().flatten());
        Self::Current {
            registry: std::sync::Arc::new(members.collect()),
            operator_chain: state::OperatorChain::default(),
            model: self
                .model
                .map(|(model, dimension)| (model.upgrade(), dimension)),
            archive: Vec::from(self.archive).upgrade().into(),
            retained_announcements: Vec::new(),
            tasks: Default::default(),
            round_limit: self.round_limit,
            committees,
            next_members,
            awaited_newcomer: None,
            next_committee,
            roster: self.roster.upgrade(),
            settings: self.settings.upgrade(),
            next_subset_keys: Default::default(),
            round: self.round.upgrade(),
            certificates: self.certificates.upgrade(),
            operations: self.operations.upgrade(),
        }
    }
}

impl Upgrade for Roster {
    type Current = state::Roster;

    fn upgrade(self) -> Self::Current {
        Self::Current {
            banks: self.banks.upgrade(),
            exclusions: self.exclusions.upgrade(),
        }
    }
}

impl Upgrade for Enrollment {
    type Current = state::Enrollment;

    fn upgrade(self) -> Self::Current {
        Self::Current {
            key: self.key,
            first_round: self.first_round,
        }
    }
}

impl Upgrade for Exclusions {
    type Current = state::Exclusions;

    fn upgrade(self) -> Self::Current {
        Self::Current {
            revoked_keys: self.revoked_keys,
            revoked_principals: self.revoked_principals,
            drained_nodes: self.drained_nodes,
        }
    }
}

impl Upgrade for OperationRecord {
    type Current = state::OperationRecord;

    fn upgrade(self) -> Self::Current {
        Self::Current {
            id: self.id,
            operator: self.operator,
            unix_time_s: self.unix_time_s,
            description: self.description,
            error: self.error,
            approvers: Vec::new(),
            task: None,
        }
    }
}
