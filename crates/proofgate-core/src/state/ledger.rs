//! The commitments, headers and outcomes of one round.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::{Arc, OnceLock},
};

use super::{BodyReports, Changes, Holder};
use crate::{
    Acceptance, AcceptanceBatch, AcceptanceTree, Announcement, BankId, BankSigned, Commitment,
    Digest, Endorsed, Header, Outcome, Principal, Receipt, Refusal, Signed, SubmissionId,
    decision::Decisions,
};

/// What the banks sent in one round, and what became of it.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct Ledger {
    pub(crate) banks: BTreeMap<BankId, BankRecord>,
    /// The submissions with a body, in the order in which their first copies were recorded.
    pub(crate) stored: Vec<SubmissionId>,
    /// The accepted submissions, in order of acceptance.
    pub(crate) accepted: Vec<SubmissionId>,
    pub(crate) batches: Vec<Batch>,
    /// The entries that decided something, with their evidence. An archived round keeps those with a refusal.
    pub(crate) decisions: Vec<Decisions>,
    /// The reports that have counted toward the refusal of a body.
    pub(crate) mismatch_reports: Vec<Signed<BodyReports>>,
    pub(crate) unsigned_batches: BTreeSet<u32>,
    pub(crate) pending_count: u32,
    pub(crate) refusal_counts: BTreeMap<String, u32>,
}

/// What one bank sent in a round.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct BankRecord {
    pub(crate) commitment_digest: Option<Digest>,
    /// Dropped when the round is archived.
    pub(crate) commitment: Option<Arc<BankSigned<Commitment>>>,
    pub(crate) attempts: Vec<Attempt>,
    /// The commitments from which the refusals of its headers follow.
    pub(crate) faulty_commitments: Vec<Arc<BankSigned<Commitment>>>,
    /// The headers of earlier rounds whose commitments it has replayed.
    pub(crate) earlier_headers: Vec<Arc<BankSigned<Header>>>,
}

impl BankRecord {
    /// Lists the commitments that the record holds.
    pub(super) fn list_commitments(&self) -> impl Iterator<Item = &Arc<BankSigned<Commitment>>> {
        self.commitment.iter().chain(&self.faulty_commitments)
    }
}

/// One header in the log.
#[derive(Clone, Debug, PartialEq)]
pub struct Attempt {
    /// The submission.
    pub id: SubmissionId,
    /// Its header.
    pub header: Arc<BankSigned<Header>>,
    /// The nodes that store its body. It is empty until the body has enough copies.
    pub holders: Vec<Holder>,
    /// The nodes that store its body while it has too few copies.
    pub(crate) early_holders: Vec<Holder>,
    /// Whether it has been decided. Only `Pending` ever changes.
    pub status: AttemptStatus,
    pub(crate) mismatch_reporter: Option<Principal>,
}

impl Attempt {
    /// Returns the refusal, if that is the outcome.
    pub fn get_refusal(&self) -> Option<&Refusal> {
        match &self.status {
            AttemptStatus::Refused(refusal) => Some(refusal),
            _ => None,
        }
    }
}

/// The state of an [`Attempt`].
#[derive(Clone, Debug, PartialEq)]
pub enum AttemptStatus {
    /// Not yet decided.
    Pending,
    /// Accepted, at this position of the signed batches.
    Accepted {
        /// The index of the batch.
        batch_index: u32,
        /// The index in the batch.
        leaf_index: u32,
    },
    /// Refused.
    Refused(Box<Refusal>),
}

/// The acceptances that are signed together.
#[derive(Clone, Debug)]
pub struct Batch {
    pub(crate) endorsed: Endorsed<AcceptanceBatch>,
    pub(crate) leaves: Arc<Vec<Acceptance>>,
    /// The index of its evidence in `Ledger::decisions`; `None` in a batch of version 1.
    pub(crate) decisions_index: Option<u32>,
    pub(crate) tree: OnceLock<Arc<AcceptanceTree>>,
}

impl PartialEq for Batch {
    fn eq(&self, other: &Self) -> bool {
        self.endorsed == other.endorsed
    }
}

impl Ledger {
    /// Returns the number of on-time submissions that are not yet decided.
    pub fn get_pending_count(&self) -> u32 {
        self.pending_count
    }

    /// Returns the number of accepted submissions.
    pub fn get_accepted_count(&self) -> u32 {
        self.accepted.len() as u32
    }

    /// Returns the number of logged refusals by reason.
    pub fn get_refusal_counts(&self) -> &BTreeMap<String, u32> {
        &self.refusal_counts
    }

    /// Returns the submissions with a body. The list only grows, so its length serves as a cursor.
    pub fn get_stored(&self) -> &[SubmissionId] {
        &self.stored
    }

    /// Returns the headers of `bank`, oldest first.
    pub fn get_attempts(&self, bank: BankId) -> &[Attempt] {
        self.banks.get(&bank).map_or(&[], |record| &record.attempts)
    }

    /// Returns the attempt with `id`.
    pub fn find_attempt(&self, id: SubmissionId) -> Option<&Attempt> {
        self.get_attempts(id.bank)
            .iter()
            .find(|attempt| attempt.id == id)
    }

    /// Returns the accepted attempt of `bank`.
    pub fn find_accepted(&self, bank: BankId) -> Option<&Attempt> {
        self.get_attempts(bank)
            .iter()
            .find(|attempt| matches!(attempt.status, AttemptStatus::Accepted { .. }))
    }

    /// Returns the digest of the commitment of `bank`.
    pub fn get_commitment_digest(&self, bank: BankId) -> Option<Digest> {
        self.banks.get(&bank)?.commitment_digest
    }

    /// Returns the commitment of `bank`, until the round is archived.
    pub fn get_commitment(&self, bank: BankId) -> Option<&Arc<BankSigned<Commitment>>> {
        self.banks.get(&bank)?.commitment.as_ref()
    }

    /// Lists the accepted attempts in order of acceptance, from `first_index` on.
    pub fn list_accepted(&self, first_index: usize) -> impl Iterator<Item = &Attempt> {
        self.accepted
            .iter()
            .skip(first_index)
            .filter_map(|&id| self.find_attempt(id))
    }

    /// Returns the final answer to `attempt`. An acceptance is final once a majority has signed it.
    pub fn get_outcome(&self, attempt: &Attempt) -> Option<Outcome> {
        match attempt.status {
            AttemptStatus::Pending => None,
            AttemptStatus::Refused(ref refusal) => Some(Outcome::Refused((**refusal).clone())),
            AttemptStatus::Accepted { batch_index, .. }
                if self.unsigned_batches.contains(&batch_index) =>
            {
                None
            }
            AttemptStatus::Accepted {
                batch_index,
                leaf_index,
            } => {
                let batch = self.batches.get(batch_index as usize)?;
                let tree = batch
                    .tree
                    .get_or_init(|| Arc::new(AcceptanceTree::build(batch.leaves.iter().copied())));
                Some(Outcome::Accepted(Box::new(Receipt {
                    acceptance: *batch.leaves.get(leaf_index as usize)?,
                    batch: batch.endorsed.clone(),
                    leaf_index,
                    path: tree.get_path(leaf_index),
                })))
            }
        }
    }

    /// Lists the batches that a majority has not yet signed, oldest first.
    pub fn list_unsigned_batches(
        &self,
    ) -> impl DoubleEndedIterator<Item = &Endorsed<AcceptanceBatch>> {
        self.unsigned_batches
            .iter()
            .filter_map(|&index| Some(&self.batches.get(index as usize)?.endorsed))
    }

    /// Passes an unsigned batch to `add_signature`, which returns whether a majority has now signed it.
    pub(super) fn endorse_batch(
        &mut self,
        index: u32,
        add_signature: impl FnOnce(&mut Endorsed<AcceptanceBatch>) -> bool,
        changes: &mut Changes,
    ) {
        if self.unsigned_batches.contains(&index)
            && let Some(batch) = self.batches.get_mut(index as usize)
            && add_signature(&mut batch.endorsed)
        {
            self.unsigned_batches.remove(&index);
            changes
                .banks
                .extend(batch.leaves.iter().map(|leaf| leaf.bank));
        }
    }

    pub(super) fn record_commitment(&mut self, commitment: Arc<BankSigned<Commitment>>) {
        let record = self.banks.entry(commitment.statement.bank).or_default();
        if record.commitment_digest.is_none() {
            record.commitment_digest = Some(Digest::compute(&commitment.statement.bytes));
            record.commitment = Some(commitment);
        }
    }

    pub(super) fn record_header(&mut self, id: SubmissionId, header: Arc<BankSigned<Header>>) {
        let attempts = &mut self.banks.entry(id.bank).or_default().attempts;
        attempts.reserve_exact(1);
        attempts.push(Attempt {
            id,
            header,
            holders: Vec::new(),
            early_holders: Vec::new(),
            status: AttemptStatus::Pending,
            mismatch_reporter: None,
        });
        self.pending_count += 1;
    }

    /// Keeps the evidence for the refusal of a header of `bank`: its first commitment, the `commitment`
    /// that came with the header, and the `earlier_header` that this replays.
    pub(super) fn keep_header_evidence(
        &mut self,
        bank: BankId,
        commitment: Option<Arc<BankSigned<Commitment>>>,
        earlier_header: Option<Arc<BankSigned<Header>>>,
    ) {
        let record = self.banks.entry(bank).or_default();
        for commitment in record.commitment.clone().into_iter().chain(commitment) {
            if !record.faulty_commitments.contains(&commitment) {
                record.faulty_commitments.push(commitment);
            }
        }
        record.earlier_headers.extend(earlier_header);
    }

    pub(super) fn decide(
        &mut self,
        announcement: &Announcement,
        outcomes: Vec<(SubmissionId, Result<(), Refusal>)>,
        mut decisions: Decisions,
        changes: &mut Changes,
    ) {
        let batch_index = self.batches.len() as u32;
        let mut leaves = Vec::new();
        decisions.submissions.clear();
        for (id, outcome) in outcomes {
            let Some(attempt) = self
                .find_attempt(id)
                .filter(|attempt| attempt.status == AttemptStatus::Pending)
            else {
                continue;
            };
            decisions.submissions.push(id);
            if let Err(refusal) = outcome {
                self.refuse(id, refusal, changes);
            } else {
                let status = AttemptStatus::Accepted {
                    batch_index,
                    leaf_index: leaves.len() as u32,
                };
                leaves.push(Acceptance {
                    bank: id.bank,
                    submission: id.digest,
                    commitment: attempt.header.statement.commitment,
                });
                self.settle(id, status, changes);
                self.accepted.push(id);
                self.refuse_bank(
                    id.bank,
                    &Refusal::AlreadyAccepted {
                        accepted: id.digest,
                    },
                    changes,
                );
            }
        }
        let decisions_index = Some(self.decisions.len() as u32);
        if !decisions.submissions.is_empty() {
            self.decisions.push(decisions);
        }
        if leaves.is_empty() {
            return;
        }
        let tree = Arc::new(AcceptanceTree::build(leaves.iter().copied()));
        let endorsed = Endorsed::new(AcceptanceBatch {
            cluster_id: announcement.cluster_id,
            round: announcement.round,
            index: batch_index,
            leaf_count: leaves.len() as u32,
            root: tree.get_root(),
        });
        self.batches.push(Batch {
            endorsed,
            leaves: Arc::new(leaves),
            decisions_index,
            tree: tree.into(),
        });
        self.unsigned_batches.insert(batch_index);
    }

    /// Refuses the attempt with `id` if it is pending.
    pub(super) fn refuse(&mut self, id: SubmissionId, refusal: Refusal, changes: &mut Changes) {
        self.settle(id, AttemptStatus::Refused(Box::new(refusal)), changes);
    }

    /// Refuses the pending attempts of `bank`.
    pub(super) fn refuse_bank(&mut self, bank: BankId, refusal: &Refusal, changes: &mut Changes) {
        for id in Vec::from_iter(self.get_attempts(bank).iter().map(|attempt| attempt.id)) {
            self.refuse(id, refusal.clone(), changes);
        }
    }

    /// Refuses the pending attempts for which `predicate` holds.
    pub(crate) fn refuse_pending(
        &mut self,
        predicate: impl Fn(&Attempt) -> bool,
        refusal: &Refusal,
        changes: &mut Changes,
    ) {
        let attempts = self.banks.values().flat_map(|record| &record.attempts);
        let pending = attempts
            .filter(|attempt| attempt.status == AttemptStatus::Pending && predicate(attempt));
        for id in pending.map(|attempt| attempt.id).collect::<Vec<_>>() {
            self.refuse(id, refusal.clone(), changes);
        }
    }

    /// Drops what an ended round does not need in order to answer a resend and to support its refusals.
    pub(super) fn compact(&mut self) {
        self.stored = Vec::new();
        let mut decisions = std::mem::take(&mut self.decisions);
        let is_refused = |&id: &_| {
            self.find_attempt(id)
                .and_then(Attempt::get_refusal)
                .is_some()
        };
        decisions.retain(|decisions| decisions.submissions.iter().any(is_refused));
        self.decisions = decisions;
        self.batches
            .iter_mut()
            .for_each(|batch| batch.tree = OnceLock::new());
        for record in self.banks.values_mut() {
            record.commitment = None;
            record
                .attempts
                .iter_mut()
                .for_each(|attempt| (attempt.holders, attempt.early_holders) = Default::default());
        }
    }

    /// The only transition of an attempt: from pending to final.
    fn settle(&mut self, id: SubmissionId, status: AttemptStatus, changes: &mut Changes) {
        let Some(attempt) = find_attempt_mut(&mut self.banks, id)
            .filter(|attempt| attempt.status == AttemptStatus::Pending)
        else {
            return;
        };
        if let AttemptStatus::Refused(refusal) = &status {
            *self
                .refusal_counts
                .entry(refusal.get_reason().to_owned())
                .or_default() += 1;
            changes.banks.push(id.bank);
        }
        attempt.status = status;
        self.pending_count -= 1;
    }
}

pub(super) fn find_attempt_mut(
    banks: &mut BTreeMap<BankId, BankRecord>,
    id: SubmissionId,
) -> Option<&mut Attempt> {
    banks
        .get_mut(&id.bank)?
        .attempts
        .iter_mut()
        .find(|attempt| attempt.id == id)
}
