//! The published rounds whose models and audit data are kept after their ledgers have left the archive.
//!
//! The archive counts ended rounds, because a ledger is large whether its round was published or not. What
//! an audit needs besides blobs is only the announcement, so aborted rounds expire no audit record. Older
//! announcements mark the checkpoints, of which only the model is kept. No command reads these
//! announcements, and each is a majority-signed statement that a certificate names.

use std::{collections::BTreeSet, sync::Arc};

use itertools::Itertools;

use super::{
    ClusterState, OperatorChain, Phase, Round,
    checkpoint_policy::{CheckpointPolicy, DEFAULT_CHECKPOINT_BYTES},
};
use crate::{Announcement, BlobRef, Certificate, Endorsed, Refusal, Statement};

type SignedAnnouncement = Arc<Endorsed<Announcement>>;

impl ClusterState {
    /// Returns the announcement of the current or a retained round `number`. That of the current round may
    /// lack signatures.
    pub fn get_announcement(&self, number: u64) -> Result<&SignedAnnouncement, Refusal> {
        let in_round = self.get_round(number).map(|round| &round.announcement);
        in_round.or_else(|refusal| self.find_retained_announcement(number).ok_or(refusal))
    }

    /// Lists the blobs that banks may read, newest first, with repetitions: the current and any ordered
    /// model, the models and the audit data of the retained rounds, the checkpoints and the promoted models.
    pub fn list_public_blobs(&self) -> impl Iterator<Item = BlobRef> {
        let (checkpoints, recent) = self.split_announcements();
        let archived = self.archive.iter().map(|round| &round.announcement);
        let audit_data = recent
            .iter()
            .chain(archived)
            .rev()
            .flat_map(|announcement| {
                let Announcement { round, base, .. } = &announcement.statement;
                let certificate = self.get_certificate(*round).into_iter();
                let results = certificate.flat_map(|signed| list_result_blobs(&signed.statement));
                results.chain(base.list_blobs())
            });
        let checkpoints = (checkpoints.iter().rev())
            .filter_map(|signed| self.get_certificate(signed.statement.round))
            .flat_map(|signed| signed.statement.state.list_blobs());
        let ordered = self.find_pending_replacement().map(|(_, state)| state);
        let current = self
            .model
            .map(|(state, _)| state)
            .into_iter()
            .chain(ordered);
        (current.flat_map(|state| state.list_blobs()))
            .chain(audit_data)
            .chain(checkpoints)
            .chain((self.list_promotions().rev()).flat_map(|it| it.state.list_blobs()))
    }

    /// Lists the published rounds whose models are kept, oldest first.
    pub fn list_restorable_rounds(&self) -> impl Iterator<Item = u64> {
        let unarchived = self
            .retained_announcements
            .iter()
            .map(|signed| signed.statement.round);
        let cluster_id = self.committees.get_latest().cluster_id;
        let promoted = (self.list_promotions())
            .filter(|it| it.source_cluster == cluster_id && it.round > 0)
            .map(|it| it.round);
        let rounds = unarchived.chain(self.list_archived_publications());
        BTreeSet::from_iter(rounds.chain(promoted)).into_iter()
    }

    /// Returns the policy that an operator has set last, if any.
    pub fn find_checkpoint_policy(&self) -> Option<CheckpointPolicy> {
        self.operator_chain.list_checkpoint_policies().next()
    }

    /// Splits the retained announcements into those of checkpoints and those with audit data.
    pub fn split_announcements(&self) -> (&[SignedAnnouncement], &[SignedAnnouncement]) {
        let limit = self.settings.retained_rounds as usize;
        let recent_count = limit.saturating_sub(self.list_archived_publications().count());
        let announcements = &self.retained_announcements;
        announcements.split_at(announcements.len().saturating_sub(recent_count))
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
            let known = missing.iter().chain(self.list_announcements());
            let limit = self.derive_applied_retention(known);
            self.retain_announcements(missing, limit);
        }
        let tasks =
            (self.tasks.iter_mut()).filter_map(|(id, task)| Some((task, other.tasks.get(id)?)));
        tasks.for_each(|(task, other)| task.merge_announcements(other));
    }

    /// Moves the rounds that are older than `retained_rounds` ended ones out of the archive.
    pub(super) fn expire_rounds(&mut self) {
        let limit = self.settings.retained_rounds as usize;
        let expired = (self.archive).drain(..self.archive.len().saturating_sub(limit));
        let announcements =
            Vec::from_iter(expired.map(|round: Arc<Round>| round.announcement.clone()));
        self.retain_announcements(announcements, limit);
    }

    /// Returns a `retained_rounds` that is no lower than the one under which the latest of `announcements` has ended.
    /// A lower setting since then expires nothing until another round ends.
    pub(super) fn derive_applied_retention<'a>(
        &self,
        announcements: impl Iterator<Item = &'a SignedAnnouncement>,
    ) -> usize {
        let mut latest_first = (announcements.map(|signed| &signed.statement))
            .filter(|it| self.get_certificate(it.round).is_some())
            .sorted_by_key(|it| it.round)
            .rev();
        let since = latest_first.find_map(|it| self.operator_chain.list_settings_since(it));
        let limits = since.iter().flatten().map(|it| it.retained_rounds);
        limits.fold(self.settings.retained_rounds, u32::max) as usize
    }

    /// Returns whether the retained announcements are in order, and those of certified rounds.
    pub(super) fn has_valid_announcements(&self) -> bool {
        let announcements = &self.retained_announcements;
        announcements.is_sorted_by(|first, second| first.statement.round < second.statement.round)
            && (announcements.iter()).all(|signed| self.is_certified_announcement(signed))
    }

    /// Adds `announcements`, and keeps only those of the last `limit` published rounds and of
    /// the checkpoints before them.
    pub(super) fn retain_announcements(
        &mut self,
        mut announcements: Vec<SignedAnnouncement>,
        limit: usize,
    ) {
        announcements.append(&mut self.retained_announcements);
        announcements.sort_by_key(|signed| signed.statement.round);
        announcements.dedup_by_key(|signed| signed.statement.round);
        let recent = self.list_publications(u64::MAX).take(limit);
        let mut numbers = BTreeSet::from_iter(recent.map(|certificate| certificate.round));
        let older = (announcements.iter().rev().map(|signed| &signed.statement))
            .filter(|announcement| !numbers.contains(&announcement.round));
        numbers.extend(self.select_checkpoints(older));
        announcements.retain(|signed| numbers.contains(&signed.statement.round));
        self.retained_announcements = announcements;
    }

    /// Returns the rounds among `candidates`, which are newest first, that the policy keeps: in each of
    /// its intervals, the oldest one that this or an earlier policy has made a checkpoint. The first
    /// published round of an interval may have been deleted before the policy was set.
    fn select_checkpoints<'a>(
        &self,
        candidates: impl Iterator<Item = &'a Announcement>,
    ) -> Vec<u64> {
        let ordered = self.find_checkpoint_policy();
        let policy = ordered.unwrap_or_default();
        let policies = Vec::from_iter(
            self.operator_chain
                .list_checkpoint_policies()
                .chain([Default::default()]),
        );
        let eligible = Vec::from_iter(candidates.filter_map(|announcement| {
            let certificate = &self.get_certificate(announcement.round)?.statement;
            certificate.get_publication()?;
            let previous = self.list_publications(announcement.round - 1).next();
            let previous = previous.map_or(0, |previous| previous.round);
            (policies.iter())
                .any(|policy| policy.is_checkpoint(announcement, previous))
                .then_some((announcement, certificate))
        }));
        let checkpoints = eligible.iter().enumerate().filter_map(|(index, entry)| {
            let &(announcement, certificate) = entry;
            (eligible.get(index + 1))
                .is_none_or(|(older, _)| policy.is_checkpoint(announcement, older.round))
                .then_some(certificate)
        });
        let mut total_bytes = 0u64;
        let kept = checkpoints
            .take(policy.count as usize)
            .take_while(|certificate| {
                let lengths = certificate.state.list_blobs().map(|blob| blob.length);
                total_bytes = lengths.into_iter().fold(total_bytes, u64::saturating_add);
                ordered.is_some() || total_bytes <= DEFAULT_CHECKPOINT_BYTES
            });
        kept.map(|certificate| certificate.round).collect()
    }

    /// Lists the certificates of the published rounds up to `last_round`, newest first.
    fn list_publications(&self, last_round: u64) -> impl Iterator<Item = &Certificate> {
        let certificates = self.certificates.iter().take(last_round as usize).rev();
        (certificates.map(|signed| &signed.statement))
            .filter(|certificate| certificate.get_publication().is_some())
    }

    fn list_archived_publications(&self) -> impl Iterator<Item = u64> {
        let published = self
            .archive
            .iter()
            .filter(|round| round.phase == Phase::Published);
        published.map(|round| round.get_number())
    }

    fn find_retained_announcement(&self, number: u64) -> Option<&SignedAnnouncement> {
        (self.retained_announcements.iter()).find(|signed| signed.statement.round == number)
    }

    /// Returns whether a certificate names `announcement`, and a majority has signed it.
    pub(crate) fn is_certified_announcement(&self, announcement: &Endorsed<Announcement>) -> bool {
        let digest = announcement.statement.compute_digest();
        let certificate = self.get_certificate(announcement.statement.round);
        certificate.is_some_and(|certificate| certificate.statement.announcement == digest)
            && self.committees.verify_announcement(announcement).is_ok()
    }
}

impl OperatorChain {
    /// Lists the checkpoint policies that operators have set, newest first.
    pub fn list_checkpoint_policies(&self) -> impl Iterator<Item = CheckpointPolicy> {
        self.index.checkpoint_policies.iter().rev().copied()
    }
}

/// Lists the model after the round of `certificate`, and the data from which an audit derives it.
pub(super) fn list_result_blobs(certificate: &Certificate) -> impl Iterator<Item = BlobRef> {
    let audit_data = certificate
        .get_publication()
        .into_iter()
        .flat_map(|publication| {
            [publication.aggregate, publication.participants]
                .into_iter()
                .chain(publication.compact_step)
        });
    certificate.state.list_blobs().into_iter().chain(audit_data)
}
