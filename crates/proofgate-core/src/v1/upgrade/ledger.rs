//! Converts the ledger of a round.

use super::Upgrade;
use crate::{
    state,
    v1::{
        command::Holder,
        ledger::{Attempt, AttemptStatus, BankRecord, Batch, Ledger},
    },
};

impl Upgrade for Ledger {
    type Current = state::Ledger;

    fn upgrade(self) -> Self::Current {
        Self::Current {
            stored: self.stored,
            decisions: Vec::new(),
            mismatch_reports: Vec::new(),
            accepted: self.accepted,
            unsigned_batches: self.unsigned_batches,
            pending_count: self.pending_count,
            refusal_counts: self.refusal_counts,
            banks: self.banks.upgrade(),
            batches: self.batches.upgrade(),
        }
    }
}

impl Upgrade for BankRecord {
    type Current = state::BankRecord;

    fn upgrade(self) -> Self::Current {
        Self::Current {
            commitment_digest: self.commitment_digest,
            commitment: self.commitment.upgrade(),
            attempts: self.attempts.upgrade(),
            faulty_commitments: Vec::new(),
            earlier_headers: Vec::new(),
        }
    }
}

impl Upgrade for Attempt {
    type Current = state::Attempt;

    fn upgrade(self) -> Self::Current {
        Self::Current {
            id: self.id,
            mismatch_reporter: self.mismatch_reporter,
            header: self.header.upgrade(),
            holders: self.holders.upgrade(),
            early_holders: Vec::new(),
            status: self.status.upgrade(),
        }
    }
}

impl Upgrade for Holder {
    type Current = state::Holder;

    fn upgrade(self) -> Self::Current {
        Self::Current {
            node: self.node,
            incarnation: self.incarnation,
        }
    }
}

impl Upgrade for AttemptStatus {
    type Current = state::AttemptStatus;

    fn upgrade(self) -> Self::Current {
        use state::AttemptStatus as Current;
        match self {
            Self::Pending => Current::Pending,
            Self::Accepted {
                batch_index,
                leaf_index,
            } => Current::Accepted {
                batch_index,
                leaf_index,
            },
            Self::Refused(refusal) => Current::Refused(Box::new(refusal.upgrade())),
        }
    }
}

impl Upgrade for Batch {
    type Current = state::Batch;

    fn upgrade(self) -> Self::Current {
        Self::Current {
            tree: Default::default(),
            leaves: self.leaves,
            decisions_index: None,
            endorsed: self.endorsed.upgrade(),
        }
    }
}
