//! Changes that no command can make to a ledger, for tests of what a forged snapshot achieves.

use std::sync::Arc;

use super::{Batch, Ledger, ledger::find_attempt_mut};
use crate::{
    Announcement, BankId, BankSigned, Commitment, Digest, Endorsed, Header, Principal, Refusal,
    SubmissionId, decision::Decisions,
};

impl Ledger {
    /// Accepts the pending submission `id`, whatever the evidence in `decisions` shows.
    pub fn accept_unchecked(
        &mut self,
        announcement: &Announcement,
        id: SubmissionId,
        decisions: Decisions,
    ) {
        self.decide(
            announcement,
            vec![(id, Ok(()))],
            decisions,
            &mut Default::default(),
        );
    }

    /// Appends a second batch with the acceptances of the first.
    pub fn repeat_first_batch(&mut self) {
        let mut batch = self.batches[0].clone();
        batch.endorsed.statement.index = self.batches.len() as u32;
        self.push_unsigned(batch);
    }

    /// Gives the last batch a root that is not that of its acceptances.
    pub fn replace_last_root(&mut self) {
        let mut batch = self.batches.pop().expect("the ledger has a batch");
        batch.endorsed.statement.root.0[0] ^= 1;
        self.push_unsigned(batch);
    }

    /// Drops every batch but the first, and keeps the count of acceptances.
    pub fn truncate_batches(&mut self) {
        self.batches.truncate(1);
        self.unsigned_batches.retain(|&index| index == 0);
    }

    /// Logs `header` as pending, whatever it names.
    pub fn insert_header(&mut self, header: Arc<BankSigned<Header>>) {
        self.record_header(header.statement.compute_id(), header);
    }

    /// Refuses the pending submission `id` without evidence.
    pub fn refuse_unchecked(&mut self, id: SubmissionId, refusal: Refusal) {
        self.refuse(id, refusal, &mut Default::default());
    }

    /// Records that `node` has found the body of `id` not to match, without its report.
    pub fn insert_mismatch_reporter(&mut self, id: SubmissionId, node: Principal) {
        let attempt = find_attempt_mut(&mut self.banks, id).expect("the ledger has the header");
        attempt.mismatch_reporter = Some(node);
    }

    /// Replaces the digest of the commitment of `bank`, and the one that each of its headers names.
    pub fn replace_commitment_digest(&mut self, bank: BankId, digest: Digest) {
        let record = self.banks.entry(bank).or_default();
        record.commitment_digest = Some(digest);
        for attempt in &mut record.attempts {
            Arc::make_mut(&mut attempt.header).statement.commitment = digest;
        }
    }

    /// Replaces the commitment of its bank.
    pub fn replace_commitment(&mut self, commitment: Arc<BankSigned<Commitment>>) {
        let record = self.banks.entry(commitment.statement.bank).or_default();
        record.commitment_digest = Some(Digest::compute(&commitment.statement.bytes));
        record.commitment = Some(commitment);
    }

    fn push_unsigned(&mut self, mut batch: Batch) {
        batch.endorsed = Endorsed::new(batch.endorsed.statement);
        self.unsigned_batches.insert(batch.endorsed.statement.index);
        self.batches.push(batch);
    }
}
