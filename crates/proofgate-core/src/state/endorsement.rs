//! Collects coordinators' signatures through the log. A coordinator signs only what it has applied,
//! so a majority of signatures shows that a majority has stored the statement.

use std::sync::Arc;

use ed25519_dalek::Signature;

use super::{Changes, ClusterState, Subject};
use crate::{CoordinatorId, Digest, Endorsed, Statement};

impl ClusterState {
    /// Lists the statements, with their digests, that lack a majority and `coordinator`'s signature.
    pub fn list_unsigned(&self, coordinator: CoordinatorId) -> Vec<(Subject, Digest)> {
        fn find_unsigned<T: Statement>(
            subject: Subject,
            endorsed: &Endorsed<T>,
            signer: CoordinatorId,
            majority: usize,
        ) -> Option<(Subject, Digest)> {
            let is_needed =
                endorsed.signatures.len() < majority && !endorsed.signatures.contains_key(&signer);
            is_needed.then(|| (subject, endorsed.statement.compute_digest()))
        }
        let committee = self.committees.get_latest();
        let majority = committee.get_majority();
        let mut unsigned = Vec::new();
        if committee.find_member(coordinator).is_none() {
            return unsigned;
        }
        if let Some(next) = &self.next_committee {
            unsigned.extend(find_unsigned(
                Subject::Committee(next.statement.version),
                next,
                coordinator,
                majority,
            ));
        }
        if let Some(round) = &self.round {
            let number = round.get_number();
            unsigned.extend(find_unsigned(
                Subject::Announcement(number),
                &round.announcement,
                coordinator,
                majority,
            ));
            for batch in round.ledger.list_unsigned_batches() {
                unsigned.extend(find_unsigned(
                    Subject::Batch(number, batch.statement.index),
                    batch,
                    coordinator,
                    majority,
                ));
            }
            if let Some(certificate) = &round.certificate {
                unsigned.extend(find_unsigned(
                    Subject::Certificate(number),
                    certificate,
                    coordinator,
                    majority,
                ));
            }
        }
        unsigned
    }

    pub(super) fn endorse(
        &mut self,
        coordinator: CoordinatorId,
        subject: Subject,
        signature: Signature,
        changes: &mut Changes,
    ) {
        let committee = self.committees.get_latest();
        if committee.find_member(coordinator).is_none() {
            return;
        }
        let endorsement = Endorsement {
            coordinator,
            signature,
            majority: committee.get_majority(),
        };
        match (subject, &mut self.round, &mut self.next_committee) {
            (Subject::Committee(version), _, Some(next)) if next.statement.version == version => {
                endorsement.add_to(next);
            }
            (Subject::Announcement(number), Some(round), _) if round.get_number() == number => {
                endorsement.add_to(Arc::make_mut(&mut round.announcement));
            }
            (Subject::Batch(number, index), Some(round), _) if round.get_number() == number => {
                round
                    .ledger
                    .endorse_batch(index, |batch| endorsement.add_to(batch), changes);
            }
            (Subject::Certificate(number), Some(round), _) if round.get_number() == number => {
                if let Some(certificate) = &mut round.certificate {
                    endorsement.add_to(certificate);
                }
            }
            _ => {}
        }
    }
}

struct Endorsement {
    coordinator: CoordinatorId,
    signature: Signature,
    majority: usize,
}

impl Endorsement {
    /// Adds the signature unless a majority has signed, so that a complete statement never
    /// changes. Returns whether a majority has signed.
    fn add_to<T>(&self, endorsed: &mut Endorsed<T>) -> bool {
        if endorsed.signatures.len() < self.majority {
            endorsed.signatures.insert(self.coordinator, self.signature);
        }
        endorsed.signatures.len() >= self.majority
    }
}
