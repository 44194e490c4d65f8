//! Converts signed statements.

use super::Upgrade;
use crate::v1::{
    committee::{Committee, CommitteeChain, Member},
    statements::{
        AbortReason, AcceptanceBatch, Announcement, Certificate, Commitment, Header, ModelState,
        Publication, RoundResult,
    },
};

impl Upgrade for Announcement {
    type Current = crate::Announcement;

    fn upgrade(self) -> Self::Current {
        Self::Current {
            cluster_id: self.cluster_id,
            round: self.round,
            previous_certificate: self.previous_certificate,
            operator_chain: None,
            duration_ms: self.duration_ms,
            bank_count: self.bank_count,
            min_participants: self.min_participants,
            subset_keys: self.subset_keys,
            base: self.base.upgrade(),
            plan: self.plan.upgrade(),
        }
    }
}

impl Upgrade for ModelState {
    type Current = crate::ModelState;

    fn upgrade(self) -> Self::Current {
        Self::Current {
            model: self.model,
            optimizer_state: self.optimizer_state,
            profile: proofgate_model::UpdateProfile::EMPTY,
        }
    }
}

impl Upgrade for Certificate {
    type Current = crate::Certificate;

    fn upgrade(self) -> Self::Current {
        Self::Current {
            cluster_id: self.cluster_id,
            round: self.round,
            previous_certificate: self.previous_certificate,
            announcement: self.announcement,
            state: self.state.upgrade(),
            result: self.result.upgrade(),
        }
    }
}

impl Upgrade for RoundResult {
    type Current = crate::RoundResult;

    fn upgrade(self) -> Self::Current {
        use crate::RoundResult as Current;
        match self {
            Self::Published(publication) => Current::Published(publication.upgrade()),
            Self::Aborted(reason) => Current::Aborted(reason.upgrade()),
        }
    }
}

impl Upgrade for Publication {
    type Current = crate::Publication;

    fn upgrade(self) -> Self::Current {
        Self::Current {
            participant_count: self.participant_count,
            accepted_root: self.accepted_root,
            participants: self.participants,
            aggregate: self.aggregate,
            report: None,
            compact_step: None,
        }
    }
}

impl Upgrade for AbortReason {
    type Current = crate::AbortReason;

    fn upgrade(self) -> Self::Current {
        use crate::AbortReason as Current;
        match self {
            Self::TooFewParticipants { accepted, required } => {
                Current::TooFewParticipants { accepted, required }
            }
            Self::DataLost { lost_count } => Current::DataLost { lost_count },
            Self::Operator { operator, reason } => Current::Operator { operator, reason },
        }
    }
}

impl Upgrade for AcceptanceBatch {
    type Current = crate::AcceptanceBatch;

    fn upgrade(self) -> Self::Current {
        Self::Current {
            cluster_id: self.cluster_id,
            round: self.round,
            index: self.index,
            leaf_count: self.leaf_count,
            root: self.root,
        }
    }
}

impl Upgrade for Commitment {
    type Current = crate::Commitment;

    fn upgrade(self) -> Self::Current {
        Self::Current {
            cluster_id: self.cluster_id,
            round: self.round,
            model_hash: self.model_hash,
            bank: self.bank,
            limits: self.limits,
            bytes: self.bytes,
        }
    }
}

impl Upgrade for Header {
    type Current = crate::Header;

    fn upgrade(self) -> Self::Current {
        Self::Current {
            cluster_id: self.cluster_id,
            round: self.round,
            model_hash: self.model_hash,
            bank: self.bank,
            commitment: self.commitment,
            proof: self.proof,
            masked_update: self.masked_update,
        }
    }
}

impl Upgrade for Member {
    type Current = crate::Member;

    fn upgrade(self) -> Self::Current {
        Self::Current {
            id: self.id,
            address: self.address,
            signing_key: self.signing_key,
            wrapping_key: self.wrapping_key,
        }
    }
}

impl Upgrade for Committee {
    type Current = crate::Committee;

    fn upgrade(self) -> Self::Current {
        Self::Current {
            cluster_id: self.cluster_id,
            version: self.version,
            first_round: self.first_round,
            members: self.members.upgrade(),
        }
    }
}

impl Upgrade for CommitteeChain {
    type Current = crate::CommitteeChain;

    fn upgrade(self) -> Self::Current {
        Self::Current {
            founding: self.founding.upgrade(),
            changes: self.changes.upgrade(),
            task_founding: None,
        }
    }
}
