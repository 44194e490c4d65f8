//! Coordinators' signatures in the log.

use std::sync::Arc;

use ed25519_dalek::Signature;

use super::{command::Subject, state::ClusterState};
use crate::{CoordinatorId, Endorsed};

impl ClusterState {
    pub(super) fn endorse(
        &mut self,
        coordinator: CoordinatorId,
        subject: Subject,
        signature: Signature,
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
                    .endorse_batch(index, |batch| endorsement.add_to(batch));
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
    fn add_to<T>(&self, endorsed: &mut Endorsed<T>) -> bool {
        if endorsed.signatures.len() < self.majority {
            endorsed.signatures.insert(self.coordinator, self.signature);
        }
        endorsed.signatures.len() >= self.majority
    }
}
