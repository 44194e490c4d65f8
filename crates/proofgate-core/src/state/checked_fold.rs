//! The fold that a majority has checked. Only it can be the base of another fold, and back a receipt.

use std::sync::Arc;

use proofgate_model::TrainingPlan;
use serde::{Deserialize, Serialize};

use super::{ClusterState, Fold, Round};
use crate::{BlobRef, Digest, Endorsed, Statement, SubmissionId};

/// A coordinator's statement that it has synced the sum of a sequence of submissions. It has derived their weights
/// itself, and has had each part of the sum from two sites or from an earlier such fold.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct CheckedFold {
    /// The digest of the round's announcement.
    pub announcement: Digest,
    /// The result of [`Self::hash_submissions`].
    pub submissions: Digest,
    /// The length of the sequence, and its sum.
    pub fold: Fold,
}

impl Statement for CheckedFold {
    const DOMAIN: &'static str = "proofgate/fold/v1";
}

impl CheckedFold {
    /// Returns the digest of a sequence of submissions.
    pub fn hash_submissions(submissions: &[SubmissionId]) -> Digest {
        let mut bytes = Vec::with_capacity(size_of_val(submissions));
        for id in submissions {
            bytes.extend(id.bank.0.to_le_bytes());
            bytes.extend(id.digest.0);
        }
        Digest::compute(&bytes)
    }
}

impl ClusterState {
    /// Returns the plan of the server step of the current `round`.
    ///
    /// The block code can withhold a small weight, so it remains only for a round whose result a coordinator may
    /// have signed under release 0.4. That release checked no fold, so it has seen no round after a checked one.
    pub fn derive_step_plan(&self, round: &Round) -> TrainingPlan {
        let plan = &round.announcement.statement.plan;
        match self.archive.iter().any(|it| it.checked_fold.is_some()) {
            true => plan.without_block_step(),
            false => plan.clone(),
        }
    }
}

impl Round {
    /// Returns the latest fold that a majority has checked.
    pub fn get_checked_fold(&self) -> Option<CheckedFold> {
        self.checked_fold.as_ref().map(|signed| signed.statement)
    }

    /// Returns the number of acceptances in that fold.
    pub fn count_checked(&self) -> u32 {
        (self.get_checked_fold()).map_or(0, |checked| checked.fold.participant_count)
    }

    /// Returns the latest sum in the log. An unchecked one counts only if it has more acceptances than the checked one.
    pub fn find_latest_fold(&self) -> Option<Fold> {
        let sealed = self.masked_sum.map(|masked_sum| Fold {
            participant_count: self.ledger.get_accepted_count(),
            masked_sum,
        });
        let checked = self.get_checked_fold().map(|checked| checked.fold);
        (self.fold.into_iter().chain(sealed).chain(checked)).max_by_key(|it| it.participant_count)
    }

    /// Returns the sum of all acceptances so far, if the log has it.
    pub fn find_complete_sum(&self) -> Option<BlobRef> {
        let is_complete = |fold: &Fold| fold.participant_count == self.ledger.get_accepted_count();
        Some(self.find_latest_fold().filter(is_complete)?.masked_sum)
    }

    /// Returns whether a coordinator whose disk holds `synced` may sign the batch at `index`. Once a majority has
    /// signed the end of the round, no receipt needs a sum.
    pub fn may_sign_batch(&self, index: u32, synced: Option<CheckedFold>) -> bool {
        let batches = self
            .ledger
            .batches
            .iter()
            .take((index as usize).saturating_add(1));
        let required_count: usize = batches.map(|batch| batch.leaves.len()).sum();
        self.has_signed_end()
            || (synced == self.get_checked_fold()
                && required_count <= self.count_checked() as usize)
    }

    fn has_signed_end(&self) -> bool {
        (self.certificate.as_ref()).is_some_and(|it| self.is_endorsed(it))
    }

    /// Returns whether this round of a snapshot has the checked fold of `own` or one that extends it, or needs none.
    /// The leader may hold receipts for that fold which it has kept out of the log.
    pub(super) fn keeps_checked_fold(&self, own: &Self) -> bool {
        let [kept, checked] =
            [self, own].map(|it| it.ledger.accepted.get(..own.count_checked() as usize));
        self.has_signed_end() || (self.count_checked() >= own.count_checked() && kept == checked)
    }

    /// Returns whether a majority has signed `signed`, and it sums the first acceptances of this round.
    pub(super) fn verify_fold(&self, signed: &Endorsed<CheckedFold>) -> bool {
        let statement = &signed.statement;
        let accepted = (self.ledger.accepted).get(..statement.fold.participant_count as usize);
        statement.announcement == self.announcement.statement.compute_digest()
            && accepted.map(CheckedFold::hash_submissions) == Some(statement.submissions)
            && signed.verify(&self.committee).is_ok()
    }

    pub(super) fn record_checked_fold(&mut self, signed: Arc<Endorsed<CheckedFold>>) {
        let fold = signed.statement.fold;
        if fold.participant_count >= self.count_checked() && self.verify_fold(&signed) {
            self.record_fold(fold);
            self.checked_fold = Some(signed);
        }
    }
}
