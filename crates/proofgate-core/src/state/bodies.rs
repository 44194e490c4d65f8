//! The bodies that a round still needs: until they are folded into a durable sum, or expire.

use super::{
    Attempt, AttemptStatus, Round,
    changes::Changes,
    command::{ExpiredBodies, Fold},
};
use crate::{AbortReason, Refusal};

impl Round {
    /// Returns the number of acceptances in the latest fold.
    pub fn get_folded_count(&self) -> u32 {
        self.fold.map_or(0, |fold| fold.participant_count)
    }

    /// Returns whether the latest fold contains `attempt`, which then survives the loss of its body.
    pub fn is_folded(&self, attempt: &Attempt) -> bool {
        let get_position = |attempt: &Attempt| match attempt.status {
            AttemptStatus::Accepted {
                batch_index,
                leaf_index,
            } => Some((batch_index, leaf_index)),
            _ => None,
        };
        let last_index = (self.get_folded_count() as usize).checked_sub(1);
        let last_folded = last_index.and_then(|index| self.ledger.list_accepted(index).next());
        get_position(attempt)
            .is_some_and(|position| Some(position) <= last_folded.and_then(get_position))
    }

    /// Lists the submissions whose bodies the round needs: the pending ones, and the accepted ones
    /// that are not yet folded. Those are in a round that release 0.3 or an earlier one has begun.
    pub fn list_needed_bodies(&self) -> impl Iterator<Item = &Attempt> {
        let attempts = (self.ledger.banks.values()).flat_map(|record| &record.attempts);
        let pending = attempts
            .filter(|attempt| attempt.status == AttemptStatus::Pending)
            .take(self.ledger.get_pending_count() as usize);
        let unfolded = self.ledger.list_accepted(self.get_folded_count() as usize);
        pending.chain(unfolded).take_while(|_| self.is_deciding())
    }

    pub(super) fn record_fold(&mut self, fold: Fold) {
        let valid_counts = self.get_folded_count()..=self.ledger.get_accepted_count();
        if valid_counts.contains(&fold.participant_count) {
            self.fold = Some(fold);
        }
    }

    /// Refuses the pending submissions among `bodies`, and aborts the round if any is accepted. A body
    /// that was stored or folded after the leader's decision is kept.
    pub(super) fn expire_bodies(
        &mut self,
        ExpiredBodies { bodies, waited_ms }: ExpiredBodies,
        changes: &mut Changes,
    ) {
        let window_ms = match waited_ms {
            0 => self.clock.get_body_window_ms(),
            waited_ms => waited_ms,
        };
        let mut lost_count = 0;
        for (id, holders) in bodies {
            let attempt = self.ledger.find_attempt(id);
            let missing =
                attempt.filter(|attempt| attempt.holders == holders && !self.is_folded(attempt));
            match missing.map(|attempt| &attempt.status) {
                Some(AttemptStatus::Pending) => {
                    self.ledger
                        .refuse(id, Refusal::BodyMissing { window_ms }, changes)
                }
                Some(AttemptStatus::Accepted { .. }) => lost_count += 1,
                Some(AttemptStatus::Refused(_)) | None => {}
            }
        }
        if lost_count > 0 {
            self.abort(AbortReason::DataLost { lost_count }, changes);
        }
    }
}
