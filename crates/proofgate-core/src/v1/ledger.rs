//! The commitments, headers and outcomes of one round.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

use serde::{Deserialize, Serialize};

use super::{
    command::{BodyReport, Decision, Holder},
    refusal::Refusal,
    statements::{AcceptanceBatch, Announcement, Commitment, Header},
};
use crate::{
    Acceptance, AcceptanceTree, BankId, BankSigned, Digest, Endorsed, Principal, SubmissionId,
};

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Ledger {
    pub banks: BTreeMap<BankId, BankRecord>,
    pub stored: Vec<SubmissionId>,
    pub accepted: Vec<SubmissionId>,
    pub batches: Vec<Batch>,
    pub unsigned_batches: BTreeSet<u32>,
    pub pending_count: u32,
    pub refusal_counts: BTreeMap<String, u32>,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct BankRecord {
    pub commitment_digest: Option<Digest>,
    pub commitment: Option<Arc<BankSigned<Commitment>>>,
    pub attempts: Vec<Attempt>,
}
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Attempt {
    pub id: SubmissionId,
    pub header: Arc<BankSigned<Header>>,
    pub holders: Vec<Holder>,
    pub status: AttemptStatus,
    pub mismatch_reporter: Option<Principal>,
}
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum AttemptStatus {
    Pending,
    Accepted { batch_index: u32, leaf_index: u32 },
    Refused(Box<Refusal>),
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Batch {
    pub endorsed: Endorsed<AcceptanceBatch>,
    pub leaves: Arc<Vec<Acceptance>>,
}

impl Ledger {
    pub(super) fn get_pending_count(&self) -> u32 {
        self.pending_count
    }
    pub(super) fn get_accepted_count(&self) -> u32 {
        self.accepted.len() as u32
    }
    pub(super) fn get_attempts(&self, bank: BankId) -> &[Attempt] {
        self.banks.get(&bank).map_or(&[], |record| &record.attempts)
    }
    pub(super) fn find_attempt(&self, id: SubmissionId) -> Option<&Attempt> {
        self.get_attempts(id.bank)
            .iter()
            .find(|attempt| attempt.id == id)
    }
    pub(super) fn find_accepted(&self, bank: BankId) -> Option<&Attempt> {
        self.get_attempts(bank)
            .iter()
            .find(|attempt| matches!(attempt.status, AttemptStatus::Accepted { .. }))
    }
    pub(super) fn get_commitment_digest(&self, bank: BankId) -> Option<Digest> {
        self.banks.get(&bank)?.commitment_digest
    }
    pub(super) fn get_commitment(&self, bank: BankId) -> Option<&Arc<BankSigned<Commitment>>> {
        self.banks.get(&bank)?.commitment.as_ref()
    }
    pub(super) fn list_accepted(&self, first_index: usize) -> impl Iterator<Item = &Attempt> {
        self.accepted
            .iter()
            .skip(first_index)
            .filter_map(|&id| self.find_attempt(id))
    }
    pub(super) fn endorse_batch(
        &mut self,
        index: u32,
        add_signature: impl FnOnce(&mut Endorsed<AcceptanceBatch>) -> bool,
    ) {
        if self.unsigned_batches.contains(&index)
            && add_signature(&mut self.batches[index as usize].endorsed)
        {
            self.unsigned_batches.remove(&index);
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
            status: AttemptStatus::Pending,
            mismatch_reporter: None,
        });
        self.pending_count += 1;
    }
    pub(super) fn record_body(
        &mut self,
        node: Principal,
        id: SubmissionId,
        report: BodyReport,
    ) -> bool {
        let Some(attempt) = find_attempt_mut(&mut self.banks, id) else {
            return false;
        };
        let had_body = !attempt.holders.is_empty();
        match report {
            _ if matches!(attempt.status, AttemptStatus::Refused(_)) => {}
            BodyReport::Stored(holders) => {
                for holder in holders {
                    match attempt
                        .holders
                        .iter_mut()
                        .find(|known| known.node == holder.node)
                    {
                        Some(known) => *known = holder,
                        None => attempt.holders.push(holder),
                    }
                }
                if !had_body && !attempt.holders.is_empty() {
                    self.stored.push(id);
                }
            }
            BodyReport::Mismatch(_) if had_body => {}
            BodyReport::Mismatch(refusal) => {
                if *attempt.mismatch_reporter.get_or_insert(node) != node {
                    self.settle(id, AttemptStatus::Refused(refusal));
                }
            }
            BodyReport::Lost => {
                attempt.holders.retain(|holder| holder.node != node);
                return had_body && attempt.holders.is_empty();
            }
        }
        false
    }

    pub(super) fn decide(
        &mut self,
        announcement: &Announcement,
        quorum: u32,
        decisions: Vec<Decision>,
    ) {
        let batch_index = self.batches.len() as u32;
        let mut leaves = Vec::new();
        for decision in decisions {
            let id = decision.submission;
            let Some(attempt) = self
                .find_attempt(id)
                .filter(|attempt| attempt.status == AttemptStatus::Pending)
            else {
                continue;
            };
            if let Some(refusal) = decision.refusal {
                self.refuse(id, *refusal);
            } else if decision.verifiers.len() >= quorum as usize {
                let status = AttemptStatus::Accepted {
                    batch_index,
                    leaf_index: leaves.len() as u32,
                };
                leaves.push(Acceptance {
                    bank: id.bank,
                    submission: id.digest,
                    commitment: attempt.header.statement.commitment,
                });
                self.settle(id, status);
                self.accepted.push(id);
                self.refuse_bank(
                    id.bank,
                    &Refusal::AlreadyAccepted {
                        accepted: id.digest,
                    },
                );
            }
        }
        if leaves.is_empty() {
            return;
        }
        let tree = AcceptanceTree::build(leaves.iter().copied());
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
        });
        self.unsigned_batches.insert(batch_index);
    }
    pub(super) fn refuse(&mut self, id: SubmissionId, refusal: Refusal) {
        self.settle(id, AttemptStatus::Refused(Box::new(refusal)));
    }
    pub(super) fn refuse_bank(&mut self, bank: BankId, refusal: &Refusal) {
        for index in 0..self.get_attempts(bank).len() {
            self.refuse(self.get_attempts(bank)[index].id, refusal.clone());
        }
    }
    pub(super) fn refuse_pending(
        &mut self,
        predicate: impl Fn(&Attempt) -> bool,
        refusal: &Refusal,
    ) {
        let attempts = self.banks.values().flat_map(|record| &record.attempts);
        let pending = attempts
            .filter(|attempt| attempt.status == AttemptStatus::Pending && predicate(attempt));
        for id in pending.map(|attempt| attempt.id).collect::<Vec<_>>() {
            self.refuse(id, refusal.clone());
        }
    }
    pub(super) fn compact(&mut self) {
        self.stored = Vec::new();
        for record in self.banks.values_mut() {
            record.commitment = None;
            record
                .attempts
                .iter_mut()
                .for_each(|attempt| attempt.holders = Vec::new());
        }
    }
    fn settle(&mut self, id: SubmissionId, status: AttemptStatus) {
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
        }
        attempt.status = status;
        self.pending_count -= 1;
    }
}

fn find_attempt_mut(
    banks: &mut BTreeMap<BankId, BankRecord>,
    id: SubmissionId,
) -> Option<&mut Attempt> {
    banks
        .get_mut(&id.bank)?
        .attempts
        .iter_mut()
        .find(|attempt| attempt.id == id)
}
