//! The published rounds whose models and audit data are kept after their ledgers have left the archive.
//!
//! The archive counts ended rounds, because a ledger is large whether its round was published or not. What
//! an audit needs besides blobs is only the announcement, so aborted rounds expire no audit record. No
//! command reads these announcements, and each is a majority-signed statement that a certificate names.

use std::{collections::BTreeSet, sync::Arc};

use super::{ClusterState, Round};
use crate::{Announcement, BlobRef, Certificate, Endorsed, Refusal, Statement};

impl ClusterState {
    /// Returns the announcement of the current or a retained round `number`. That of the current round may
    /// lack signatures.
    pub fn get_announcement(&self, number: u64) -> Result<&Arc<Endorsed<Announcement>>, Refusal> {
        let in_round = self.get_round(number).map(|round| &round.announcement);
        in_round.or_else(|refusal| self.find_retained_announcement(number).ok_or(refusal))
    }

    /// Lists the blobs that banks may read, newest first, with repetitions: the models and the
    /// audit data of the retained rounds.
    pub fn list_public_blobs(&self) -> impl Iterator<Item = BlobRef> {
        let archived = self.archive.iter().map(|round| &round.announcement);
        let announcements = self.retained_announcements.iter().chain(archived).rev();
        let retained = announcements.flat_map(|announcement| {
            let Announcement { round, base, .. } = &announcement.statement;
            let certificate = self.get_certificate(*round).into_iter();
            let results = certificate.flat_map(|signed| list_result_blobs(&signed.statement));
            results.chain(base.list_blobs())
        });
        let current = self.model.iter().flat_map(|(state, _)| state.list_blobs());
        current.chain(retained)
    }

    /// Adds the announcements that `other` holds and this state retains. A snapshot from the leader, or the
    /// state of a restart, thus makes no coordinator delete a model or an audit record.
    pub fn merge_announcements(&mut self, other: &Self) {
        let archived = other.archive.iter().map(|round| &round.announcement);
        let offered = other.retained_announcements.iter().chain(archived);
        let missing = offered.filter(|announcement| {
            self.get_announcement(announcement.statement.round).is_err()
                && self.is_certified_announcement(announcement)
        });
        let missing = Vec::from_iter(missing.cloned());
        if !missing.is_empty() {
            self.retain_announcements(missing);
        }
    }

    /// Moves the rounds that are older than `retained_rounds` ended ones out of the archive.
    pub(super) fn expire_rounds(&mut self) {
        let limit = self.settings.retained_rounds as usize;
        let expired = (self.archive).drain(..self.archive.len().saturating_sub(limit));
        let announcements =
            Vec::from_iter(expired.map(|round: Arc<Round>| round.announcement.clone()));
        self.retain_announcements(announcements);
    }

    /// Returns whether the retained announcements are in order, and those of certified rounds.
    pub(super) fn has_valid_announcements(&self) -> bool {
        let announcements = &self.retained_announcements;
        announcements.is_sorted_by(|first, second| first.statement.round < second.statement.round)
            && (announcements.iter()).all(|signed| self.is_certified_announcement(signed))
    }

    /// Adds `announcements`, and keeps only those of the last `retained_rounds` published rounds.
    fn retain_announcements(&mut self, announcements: Vec<Arc<Endorsed<Announcement>>>) {
        let certificates = self.certificates.iter().map(|signed| &signed.statement);
        let published = certificates.filter(|statement| statement.get_publication().is_some());
        let retained = published.rev().take(self.settings.retained_rounds as usize);
        let numbers = BTreeSet::from_iter(retained.map(|statement| statement.round));
        let retained = &mut self.retained_announcements;
        retained.extend(announcements);
        retained.sort_by_key(|signed| signed.statement.round);
        retained.dedup_by_key(|signed| signed.statement.round);
        retained.retain(|signed| numbers.contains(&signed.statement.round));
    }

    fn find_retained_announcement(&self, number: u64) -> Option<&Arc<Endorsed<Announcement>>> {
        (self.retained_announcements.iter()).find(|signed| signed.statement.round == number)
    }

    fn is_certified_announcement(&self, announcement: &Endorsed<Announcement>) -> bool {
        let digest = announcement.statement.compute_digest();
        let certificate = self.get_certificate(announcement.statement.round);
        certificate.is_some_and(|certificate| certificate.statement.announcement == digest)
    }
}

/// Lists the model after the round of `certificate`, and the data from which an audit derives it.
fn list_result_blobs(certificate: &Certificate) -> impl Iterator<Item = BlobRef> {
    let publication = certificate.get_publication().into_iter();
    publication.flat_map(|publication| {
        let audit_data = [publication.aggregate, publication.participants];
        (certificate.state.list_blobs().into_iter())
            .chain(audit_data)
            .chain(publication.compact_step)
    })
}
