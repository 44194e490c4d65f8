//! The invariants over everything that honest signers have signed or released. A statement counts as
//! complete once they and the adversary, who signs anything, are a majority. Each failure message starts
//! with the invariant's name.

use std::collections::{BTreeMap, BTreeSet};

use proofgate_core::{signer::*, state::*, *};
use proofgate_proof::{MaskSum, MaskedSum};

use crate::support::{proofs::*, *};

/// What is complete in one round.
#[derive(Default)]
struct RoundFacts {
    announcement: Option<(Announcement, u32)>,
    receipts: BTreeSet<Digest>,
    /// The seal, with its batches.
    seal: Option<(Seal, Vec<Digest>)>,
    certificate: Option<Certificate>,
}

pub struct Oracle {
    committee: Committee,
    adversary: Option<CoordinatorId>,
    signers: BTreeMap<Digest, BTreeSet<CoordinatorId>>,
    announcements: BTreeMap<Digest, Announcement>,
    /// The version of the committee under which each announcement was first seen.
    committee_versions: BTreeMap<Digest, u32>,
    batches: BTreeMap<Digest, (AcceptanceBatch, Vec<Acceptance>)>,
    /// The submissions on which verifiers of two sites have given the verdict "valid".
    pub verified: BTreeMap<Digest, &'static Proof>,
    rounds: BTreeMap<u64, RoundFacts>,
    successors: BTreeMap<u32, Committee>,
    pub events: BTreeSet<String>,
}

impl Oracle {
    pub fn new(committee: Committee, adversary: Option<CoordinatorId>) -> Self {
        Self {
            committee,
            adversary,
            signers: BTreeMap::new(),
            announcements: BTreeMap::new(),
            committee_versions: BTreeMap::new(),
            batches: BTreeMap::new(),
            verified: BTreeMap::new(),
            rounds: BTreeMap::new(),
            successors: BTreeMap::new(),
            events: BTreeSet::new(),
        }
    }

    pub fn count_event(&mut self, event: impl Into<String>) {
        self.events.insert(event.into());
    }

    /// Returns the signer's output. Without an adversary, no denial may raise an alarm.
    pub fn filter_denial<T>(&mut self, result: Result<T, Denial>) -> Option<T> {
        if let Err(denial @ Denial::Rule(rule)) = result {
            let is_false_alarm = self.adversary.is_none() && denial.is_evidence_of_lie();
            assert!(!is_false_alarm, "no_false_alarm: {rule:?}");
            self.count_event(format!("denied by {rule:?}"));
        }
        result.ok()
    }

    /// Learns the statements of a state that a signer is about to see.
    pub fn observe_state(&mut self, state: &ClusterState) {
        let Some(round) = &state.round else { return };
        let announcement = &round.announcement.statement;
        let digest = announcement.compute_digest();
        (self.announcements.entry(digest)).or_insert_with(|| announcement.clone());
        (self.committee_versions.entry(digest)).or_insert(round.committee.version);
        for (batch, leaves) in (0..).map_while(|index| round.ledger.get_batch(index)) {
            let entry = self.batches.entry(batch.statement.compute_digest());
            entry.or_insert_with(|| (batch.statement.clone(), leaves.to_vec()));
        }
    }

    /// Returns whether this signature completes `statement`.
    fn add_signature(&mut self, signer: CoordinatorId, statement: &impl Statement) -> bool {
        let signers = self.signers.entry(statement.compute_digest()).or_default();
        signers.insert(signer)
            && signers.len() + usize::from(self.adversary.is_some())
                == self.committee.get_majority()
    }

    pub fn record_logged(&mut self, signer: CoordinatorId, state: &ClusterState, subject: Subject) {
        let get_round = || state.round.as_ref().unwrap();
        match subject {
            Subject::Announcement(_) => self.record_announcement(signer, get_round()),
            Subject::Batch(_, index) => {
                self.record_batch(
                    signer,
                    &get_round().ledger.get_batch(index).unwrap().0.statement,
                );
            }
            Subject::AbortVote(..) => self.count_event("objection"),
            Subject::AbortStep(.., step) => self.count_event(format!("{step:?}").to_lowercase()),
            Subject::Abort(_) => {
                self.record_certificate(
                    signer,
                    &get_round().certificate.as_ref().unwrap().statement,
                );
            }
            Subject::Committee(_) => {
                self.record_successor(signer, &state.next_committee.as_ref().unwrap().statement);
            }
        }
    }

    fn record_announcement(&mut self, signer: CoordinatorId, round: &Round) {
        let announcement = &round.announcement.statement;
        if !self.add_signature(signer, announcement) {
            return;
        }
        self.check_announcement(announcement);
        let facts = self.rounds.entry(announcement.round).or_default();
        let earlier = facts
            .announcement
            .replace((announcement.clone(), round.committee.version));
        assert!(
            earlier.is_none(),
            "one_announcement: round {}",
            announcement.round
        );
        self.check_committees();
    }

    fn check_announcement(&self, announcement: &Announcement) {
        let previous = self.rounds.get(&(announcement.round - 1));
        let previous = previous.and_then(|facts| facts.certificate.as_ref());
        let expected = previous.map_or(
            (0, Digest::default(), create_model_state(0, &0)),
            |previous| (previous.round, previous.compute_digest(), previous.state),
        );
        let found = (
            announcement.round - 1,
            announcement.previous_certificate,
            announcement.base,
        );
        assert_eq!(found, expected, "strict_order");
        assert!(
            announcement.min_participants > 0,
            "min_participants: below the floor"
        );
        let version = self.committee_versions[&announcement.compute_digest()] as usize;
        for (subset, members) in self.committee.list_subsets().iter().enumerate() {
            assert!(
                members
                    .iter()
                    .any(|member| Some(member.id) == self.adversary)
                    || announcement.subset_keys[subset].0
                        == get_subset_key(subset + version).get_public_key(),
                "secret_keys: the adversary chose the key of subset {subset}"
            );
        }
    }

    fn record_batch(&mut self, signer: CoordinatorId, batch: &AcceptanceBatch) {
        if self.add_signature(signer, batch) {
            let digest = batch.compute_digest();
            self.list_proofs(&[digest]);
            self.rounds
                .entry(batch.round)
                .or_default()
                .receipts
                .insert(digest);
            self.check_round(batch.round);
        }
    }

    pub fn record_seal(&mut self, signer: CoordinatorId, seal: Seal) {
        if !self.add_signature(signer, &seal) {
            return;
        }
        let announcement = &self.announcements[&seal.announcement];
        self.check_announcement(announcement);
        let batches = self
            .find_batches(&seal, Head::default())
            .expect("a signer saw the batches");
        let proofs = self.list_proofs(&batches);
        let banks: BTreeSet<_> = proofs.iter().map(|proof| proof.bank).collect();
        assert_eq!(banks.len(), proofs.len(), "exactly_once");
        assert!(
            banks.len() >= announcement.min_participants as usize,
            "min_participants"
        );
        let earlier = self
            .rounds
            .entry(seal.round)
            .or_default()
            .seal
            .replace((seal, batches));
        assert!(earlier.is_none(), "one_seal: round {}", seal.round);
        self.check_round(seal.round);
    }

    /// Finds the batches from `head` to that of `seal`. They may come from several forks.
    fn find_batches(&self, seal: &Seal, head: Head) -> Option<Vec<Digest>> {
        if head.batch_count >= seal.head.batch_count {
            return (head == seal.head).then(Vec::new);
        }
        let mut batches = self.batches.iter();
        batches.find_map(|(&digest, (batch, _))| {
            ((batch.round, batch.index) == (seal.round, head.batch_count)).then_some(())?;
            Some([vec![digest], self.find_batches(seal, head.extend(batch))?].concat())
        })
    }

    fn list_proofs(&self, batches: &[Digest]) -> Vec<&'static Proof> {
        let mut proofs = Vec::new();
        for (batch, leaves) in batches.iter().map(|digest| &self.batches[digest]) {
            let root = AcceptanceTree::build(leaves.iter().copied()).get_root();
            assert_eq!(batch.root, root, "only_proven: the root has other leaves");
            for leaf in leaves {
                let proof = self.verified.get(&leaf.submission);
                proofs.push(*proof.expect("only_proven: no verdicts of two sites"));
            }
        }
        proofs
    }

    fn list_sealed_proofs(&self, round: u64) -> Option<Vec<&'static Proof>> {
        let (_, batches) = self.rounds.get(&round)?.seal.as_ref()?;
        Some(self.list_proofs(batches))
    }

    /// Returns the sum that the ingest nodes have for the complete seal of `round`.
    pub fn compute_masked_sum(&self, round: u64) -> Option<MaskedSum> {
        let proofs = self.list_sealed_proofs(round)?;
        let mut sum = MaskedSum::new(&proofs[0].context.parameters);
        for proof in proofs {
            sum.add(&proof.update.masked_update).unwrap();
        }
        Some(sum)
    }

    /// Returns the total mask of `subsets` over the complete seal of `round`.
    pub fn compute_release(&self, round: u64, subsets: &[u32]) -> Option<MaskSum> {
        let proofs = self.list_sealed_proofs(round)?;
        let mut sum = MaskSum::new(&proofs[0].context.parameters);
        for proof in proofs {
            subsets
                .iter()
                .for_each(|&subset| sum.merge(&proof.mask_sums[subset as usize]));
        }
        Some(sum)
    }

    pub fn record_release(&mut self, round: u64, subsets: &[u32], release: &[u8]) {
        let expected = self.compute_release(round, subsets);
        let expected = expected.expect("sealed_release: the round has no seal");
        assert!(
            release == expected.encode(),
            "sealed_release: another set in round {round}"
        );
        self.count_event("release");
    }

    pub fn record_certificate(&mut self, signer: CoordinatorId, certificate: &Certificate) {
        if !self.add_signature(signer, certificate) {
            return;
        }
        let (round, base) = (
            certificate.round,
            self.announcements[&certificate.announcement].base,
        );
        let (expected, event) = match &certificate.result {
            RoundResult::Published(_) => {
                let proofs = self.list_sealed_proofs(round);
                let proofs = proofs.expect("exact_model: the round has no seal");
                let sum_coordinate =
                    |index: usize| proofs.iter().map(|proof| proof.values[index]).sum();
                let aggregate: Vec<i32> = (0..DIMENSION).map(sum_coordinate).collect();
                (create_model_state(round, &(base, aggregate)), "published")
            }
            RoundResult::Aborted(AbortReason::Operator { .. }) => (base, "aborted by the operator"),
            RoundResult::Aborted(_) => (base, "aborted by the service"),
        };
        assert_eq!(certificate.state, expected, "exact_model: {event}");
        self.count_event(event);
        let earlier = self
            .rounds
            .entry(round)
            .or_default()
            .certificate
            .replace(certificate.clone());
        assert!(earlier.is_none(), "one_model: round {round}");
        self.check_round(round);
    }

    pub fn get_certificate(&self, round: u64) -> Option<&Certificate> {
        self.rounds.get(&round)?.certificate.as_ref()
    }

    /// Returns whether the submission `id` is in the model that `round` has published.
    pub fn is_published(&self, round: u64, id: SubmissionId) -> bool {
        let publication = self
            .get_certificate(round)
            .and_then(Certificate::get_publication);
        let seal = publication.and_then(|_| self.rounds[&round].seal.as_ref());
        let batches = seal.into_iter().flat_map(|(_, batches)| batches);
        (batches.flat_map(|digest| &self.batches[digest].1))
            .any(|leaf| leaf.submission == id.digest)
    }

    fn check_round(&self, round: u64) {
        let facts = &self.rounds[&round];
        let Some((_, batches)) = &facts.seal else {
            return;
        };
        assert!(
            facts.receipts.iter().all(|batch| batches.contains(batch)),
            "receipts_survive: the seal of round {round} lacks a receipted batch"
        );
        if let Some(RoundResult::Aborted(reason)) =
            facts.certificate.as_ref().map(|last| &last.result)
        {
            assert!(
                matches!(reason, AbortReason::Operator { .. }),
                "sealed_rounds_end: round {round} is sealed, and aborted with {reason:?}"
            );
        }
    }

    pub fn record_successor(&mut self, signer: CoordinatorId, successor: &Committee) {
        if self.add_signature(signer, successor) {
            let earlier = self.successors.insert(successor.version, successor.clone());
            assert!(
                earlier.is_none(),
                "one_successor: version {}",
                successor.version
            );
            self.check_committees();
            self.count_event("committee changed");
        }
    }

    fn check_committees(&self) {
        for (round, facts) in &self.rounds {
            let Some((_, version)) = facts.announcement else {
                continue;
            };
            let successor = self.successors.get(&(version + 1));
            assert!(
                successor.is_none_or(|successor| *round < successor.first_round),
                "one_committee: round {round} belongs to two committees"
            );
        }
    }
}
