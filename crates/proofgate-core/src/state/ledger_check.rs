//! Checks the ledger of a round in a state that another node has sent.
//!
//! A replica answers banks from its ledger and signs what it finds there. A refusal that blames a bank
//! therefore keeps its evidence for as long as the round is retained, and is derived again from it here.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

use itertools::Itertools;
use rayon::prelude::*;

use super::{
    Attempt, AttemptStatus, BankRecord, BodyReport, Round, StateError,
    admission::{check_commitment_form, check_committed_header, check_model},
    evidence::verify_bank,
    state_error::require_support,
};
use crate::{
    AcceptanceTree, BankId, BankSigned, Certificate, Commitment, Digest, Header, MIN_VERDICT_SITES,
    NodeRegistry, Principal, PublicKey, Refusal, RoundSettings, Statement, SubmissionId, Violation,
};

/// What the operators' chain implies for the evidence of one round.
pub(super) struct RoundTerms {
    pub settings: RoundSettings,
    /// The lowest `retained_rounds` from its opening to that of the next round.
    pub min_retained_rounds: u32,
    /// The nodes, each at the site that it had during the round.
    pub registry: NodeRegistry,
    /// The nodes that were revoked before the round opened.
    pub revoked_nodes: BTreeSet<Principal>,
}

/// Checks the ledger of `round` against the signatures that it holds.
pub(super) struct LedgerCheck<'a> {
    pub round: &'a Round,
    pub terms: &'a RoundTerms,
    /// Every key that an operator has given to a bank.
    pub bank_keys: &'a BTreeSet<(BankId, PublicKey)>,
    pub revoked_keys: &'a BTreeSet<PublicKey>,
    /// Whether [`Ledger::compact`](super::Ledger::compact) has dropped the evidence of acceptances.
    pub is_archived: bool,
}

/// What the signed statements of nodes show, by submission.
#[derive(Default)]
struct Findings<'a> {
    outcomes: BTreeMap<SubmissionId, Result<(), Refusal>>,
    mismatches: BTreeMap<SubmissionId, Vec<(Principal, &'a Refusal)>>,
}

impl<'a> LedgerCheck<'a> {
    pub fn verify_ledger(&self) -> Result<(), StateError> {
        let findings = self.verify_node_statements()?;
        for (&bank, record) in &self.round.ledger.banks {
            self.verify_bank_statements(bank, record)?;
            for attempt in &record.attempts {
                let is_supported = match &attempt.status {
                    AttemptStatus::Pending => attempt.mismatch_reporter.is_none_or(|reporter| {
                        let mut reports =
                            findings.mismatches.get(&attempt.id).into_iter().flatten();
                        self.is_archived || reports.any(|&(node, _)| node == reporter)
                    }),
                    AttemptStatus::Accepted { .. } => {
                        self.is_archived || findings.outcomes.get(&attempt.id) == Some(&Ok(()))
                    }
                    AttemptStatus::Refused(refusal) => {
                        self.is_refusal_supported(record, attempt, refusal, &findings)
                    }
                };
                if !is_supported {
                    return Err(Violation::UnsupportedDecision(attempt.id).into());
                }
                let may_be_published = !self.is_archived && attempt.get_refusal().is_none();
                let is_admitted = !may_be_published || self.is_admissible(record, &attempt.header);
                require_support("participants", is_admitted)?;
            }
        }
        Ok(())
    }

    fn verify_node_statements(&self) -> Result<Findings<'a>, Violation> {
        let (round, registry) = (self.round, &self.terms.registry);
        let announcement = round.announcement.statement.compute_digest();
        let is_revoked = |node| self.terms.revoked_nodes.contains(&node);
        let (mut findings, context) = (
            Findings::default(),
            round.to_decision_context(&Arc::new(registry.clone())),
        );
        for decisions in &round.ledger.decisions {
            let verified = context.verify_evidence(&decisions.evidence, is_revoked)?;
            let decide = |&id| Some((id, verified.decide(id, context.site_count)?));
            (findings.outcomes).extend(decisions.submissions.iter().filter_map(decide));
        }
        for signed in &round.ledger.mismatch_reports {
            registry.verify(signed)?;
            if signed.statement.announcement != announcement || is_revoked(signed.signer) {
                continue;
            }
            for (id, report) in &signed.statement.reports {
                if let BodyReport::Mismatch(refusal) = report {
                    let reports = findings.mismatches.entry(*id).or_default();
                    reports.push((signed.signer, refusal));
                }
            }
        }
        Ok(findings)
    }

    /// Checks that `bank` signed everything in `record`, for this cluster and the right round.
    fn verify_bank_statements(&self, bank: BankId, record: &BankRecord) -> Result<(), StateError> {
        let announcement = &self.round.announcement.statement;
        let (cluster_id, number) = (announcement.cluster_id, announcement.round);
        let is_from_bank = |named_cluster, named_bank, key| {
            (named_cluster, named_bank) == (cluster_id, bank)
                && self.bank_keys.contains(&(bank, key))
        };
        for signed in record.list_commitments() {
            let Commitment {
                cluster_id, round, ..
            } = signed.statement;
            let is_own = is_from_bank(cluster_id, signed.statement.bank, signed.key);
            require_support("commitments", is_own && round == number)?;
            verify_bank(signed, bank)?;
        }
        let digest =
            (record.commitment.as_ref()).map(|signed| Digest::compute(&signed.statement.bytes));
        require_support(
            "commitments",
            self.is_archived || digest == record.commitment_digest,
        )?;
        for attempt in &record.attempts {
            let (header, statement) = (&attempt.header, &attempt.header.statement);
            let is_logged = (statement.round, statement.compute_id()) == (number, attempt.id);
            require_support("participants", is_logged && statement.bank == bank)?;
            // Most headers of an ended round are of this kind, and no refusal can follow from one.
            let is_only_acceptance = record.attempts.len() == 1
                && matches!(attempt.status, AttemptStatus::Accepted { .. });
            if !(self.is_archived && is_only_acceptance) {
                let is_own = is_from_bank(statement.cluster_id, statement.bank, header.key);
                require_support("participants", is_own)?;
                verify_bank(header, bank)?;
            }
        }
        // The key of an earlier header is compared with that of a commitment, which is checked above.
        (record.earlier_headers.iter()).try_for_each(|header| Ok(verify_bank(header, bank)?))
    }

    /// Returns whether admission takes `header`. Verifiers ignore some of the fields that an audit compares.
    fn is_admissible(&self, record: &BankRecord, header: &BankSigned<Header>) -> bool {
        let round = self.round;
        let committed = record.commitment.as_ref().zip(record.commitment_digest);
        committed.is_some_and(|(commitment, digest)| {
            (check_model(round, header.statement.model_hash))
                .and_then(|()| check_commitment_form(round, &commitment.statement))
                .and_then(|()| check_committed_header(round, header, digest, commitment))
                .is_ok()
        })
    }

    fn is_refusal_supported(
        &self,
        record: &BankRecord,
        attempt: &Attempt,
        refusal: &Refusal,
        findings: &Findings,
    ) -> bool {
        let (id, header) = (attempt.id, &attempt.header);
        match refusal {
            // The leader causes these at will, and they blame nobody.
            Refusal::BodyMissing { .. } | Refusal::RoundAborted { .. } | Refusal::Unverifiable => {
                true
            }
            Refusal::RevokedBank { .. } => self.revoked_keys.contains(&header.key),
            Refusal::AlreadyAccepted { accepted } => (self.round.ledger.find_accepted(id.bank))
                .is_some_and(|attempt| attempt.id.digest == *accepted),
            _ => {
                let reports = findings.mismatches.get(&id).map_or(&[][..], Vec::as_slice);
                let reporters = reports.iter().map(|&(node, _)| node);
                let is_reported = reports.iter().any(|&(_, reported)| reported == refusal)
                    && self.terms.registry.count_sites(reporters) >= MIN_VERDICT_SITES;
                let outcome = findings.outcomes.get(&id);
                is_reported
                    || outcome.is_some_and(|outcome| outcome.as_ref().err() == Some(refusal))
                    || self.list_header_faults(record, header).contains(refusal)
            }
        }
    }

    /// Lists the refusals of `header` that follow from the bank's own statements in `record`.
    fn list_header_faults(&self, record: &BankRecord, header: &BankSigned<Header>) -> Vec<Refusal> {
        let round = self.round;
        let mut faults = Vec::from_iter(check_model(round, header.statement.model_hash).err());
        let compute_digest =
            |commitment: &BankSigned<Commitment>| Digest::compute(&commitment.statement.bytes);
        for commitment in record.list_commitments() {
            let expected = compute_digest(commitment);
            faults.extend(check_commitment_form(round, &commitment.statement).err());
            faults.extend(check_committed_header(round, header, expected, commitment).err());
            let others = record.list_commitments().map(|other| compute_digest(other));
            let conflicts = others.filter(|&received| received != expected);
            faults.extend(
                conflicts.map(|received| Refusal::CommitmentConflict { expected, received }),
            );
            let originals = record.earlier_headers.iter();
            let replays =
                originals.filter(|original| original.is_replayed_by(commitment, expected));
            faults.extend(replays.map(|original| Refusal::Replayed {
                original_round: original.statement.round,
            }));
        }
        faults
    }
}

impl Round {
    /// Returns whether the counts and the lists of the ledger follow from its attempts.
    pub(super) fn has_consistent_counts(&self) -> bool {
        let ledger = &self.ledger;
        let attempts = || ledger.banks.values().flat_map(|record| &record.attempts);
        let pending = attempts().filter(|attempt| attempt.status == AttemptStatus::Pending);
        let reasons = attempts().filter_map(|attempt| Some(attempt.get_refusal()?.get_reason()));
        let counted = reasons.sorted().dedup_with_count();
        let recorded = (ledger.refusal_counts.iter()).map(|(reason, &n)| (n as usize, &**reason));
        pending.count() == ledger.pending_count as usize
            && counted.eq(recorded)
            && attempts().map(|attempt| attempt.id).all_unique()
            && (ledger.stored.iter()).all(|&id| ledger.find_attempt(id).is_some())
            && self.get_folded_count() <= ledger.get_accepted_count()
    }

    /// Checks that a majority has signed exactly the batches from which this ledger gives receipts.
    pub(super) fn verify_receipts(&self) -> Result<(), StateError> {
        let (ledger, announcement) = (&self.ledger, &self.announcement.statement);
        ledger
            .batches
            .par_iter()
            .enumerate()
            .with_min_len(16)
            .try_for_each(|(index, batch)| {
                let (endorsed, statement) = (&batch.endorsed, &batch.endorsed.statement);
                endorsed.verify_signatures(&self.committee)?;
                let is_valid = (statement.cluster_id, statement.round)
                    == (announcement.cluster_id, announcement.round)
                    && self.is_endorsed(endorsed)
                        != ledger.unsigned_batches.contains(&(index as u32));
                require_support("receipts", is_valid)
            })
    }

    /// Returns whether the accepted submissions are exactly the leaves of the batches. No batch is empty, so
    /// the roster bounds their number.
    pub(super) fn has_consistent_batches(&self) -> bool {
        let ledger = &self.ledger;
        let mut accepted = ledger.list_accepted(0);
        let are_leaves_accepted = ledger.batches.iter().zip(0..).all(|(batch, batch_index)| {
            let root = AcceptanceTree::build(batch.leaves.iter().copied()).get_root();
            root == batch.endorsed.statement.root
                && !batch.leaves.is_empty()
                && batch.leaves.iter().zip(0..).all(|(leaf, leaf_index)| {
                    accepted.next().is_some_and(|attempt| {
                        (attempt.id.bank, attempt.id.digest) == (leaf.bank, leaf.submission)
                            && attempt.status
                                == AttemptStatus::Accepted {
                                    batch_index,
                                    leaf_index,
                                }
                    })
                })
        });
        let attempts = ledger.banks.values().flat_map(|record| &record.attempts);
        let is_accepted =
            |attempt: &&Attempt| matches!(attempt.status, AttemptStatus::Accepted { .. });
        are_leaves_accepted
            && accepted.next().is_none()
            && attempts.filter(is_accepted).count() == ledger.accepted.len()
            && ledger
                .unsigned_batches
                .iter()
                .all(|&index| (index as usize) < ledger.batches.len())
    }

    /// Returns whether `certificate` is an abort, or publishes exactly the acceptances of this ledger. A
    /// lying leader can give a replica another ledger than the signers had.
    pub(super) fn matches_result(&self, certificate: &Certificate) -> bool {
        certificate.get_publication().is_none_or(|publication| {
            let batches = self.ledger.batches.iter();
            let leaves = batches.flat_map(|batch| batch.leaves.iter().copied());
            let tree = AcceptanceTree::build(leaves.sorted_by_key(|leaf| leaf.bank));
            tree.get_root() == publication.accepted_root
        })
    }
}
