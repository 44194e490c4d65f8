//! The signer: the only holder of a coordinator's signing key and subset keys.
//!
//! Raft orders commands, but a leader that lies can show each coordinator another log, or roll one
//! back with a snapshot. The signer therefore treats the replicated state as a proposal. It verifies
//! what it signs, and compares it with its [`Record`], which is durable before any output exists. It
//! signs one announcement, one chain of batches, one seal and one certificate per round, and one
//! successor per committee. Two majorities of 4 or 6 coordinators share an honest signer, so each of
//! these is unique in the cluster.
//!
//! Without an adversary, every signed statement follows from a committed log, so no rule ever blocks a
//! round: after a crash the signer signs the same digests again. The module has no I/O, no clock and
//! no task.

mod attestation;
mod chain;
mod eviction;
mod keys;
mod open_round;
mod order_record;
mod record;
mod refill;
mod release;
mod round;
mod rule;
mod signer_state;
mod successor;
mod sums;
mod tally;

use std::sync::Arc;

pub use attestation::Attestation;
pub use chain::{Head, Seal};
use ed25519_dalek::Signature;
pub use eviction::{
    Eviction, RecordSummary, Report, Resolution, SealProgress, Settlement, SignedSettlement,
};
pub use keys::{RoundKeys, SubsetKey, UnusableKey};
pub use order_record::{OrderRecord, OrderRequirements};
use proofgate_proof::{KeyError, SecretKey};
pub use record::{Record, RecordError, Unsynced};
pub use release::ReleaseKey;
pub use rule::{Denial, Rule};
pub use successor::SuccessorVote;
pub use sums::{
    AdditionError, Additions, Audit, RunningSums, SealedSums, Unmasked, assign_releases,
};
pub use tally::Tally;

pub use self::{
    record::FrozenRecord,
    signer_state::{Signer, SignerKeys},
};
use self::{record::SignedState, rule::Rules};
use crate::{
    Committee, CommitteeChain, Consortium, Digest, Signed, Statement,
    signed::sign_digest,
    state::{ClusterState, Subject},
};

/// Signatures on statements in the log, and the first reason for which others are missing.
#[derive(Debug, Default)]
pub struct LogSignatures {
    /// The statements and their signatures.
    pub signatures: Vec<(Subject, Signature)>,
    /// Why a statement was not signed.
    pub denial: Option<Denial>,
}

impl Signer {
    /// Creates a signer from its durable `record`, which is the default if it has never signed.
    pub fn new(keys: SignerKeys, consortium: &Consortium, record: Record) -> Self {
        Self {
            keys,
            rules: Rules::default(),
            issued: (record.clone(), 0),
            record,
            order_record: None,
            consortium: consortium.clone(),
            committees: CommitteeChain::new(consortium),
            predecessor: None,
            round: None,
            seal_limit: None,
            successor_votes: Vec::new(),
        }
    }

    /// Makes this signer skip the check of `rule`, to test that the simulation detects it.
    #[cfg(feature = "dishonest")]
    pub fn ignore_rule(&mut self, rule: Rule) {
        self.rules.ignored = Some(rule);
    }

    /// Encrypts `key` to the members of `subset`, and signs the offer. The caller draws `key` at
    /// random and drops it. An offer promises nothing, so it needs no record.
    pub fn offer_subset_key(
        &self,
        committee: &Committee,
        round: u64,
        subset: u32,
        key: &SecretKey,
    ) -> Result<Signed<SubsetKey>, KeyError> {
        SubsetKey::wrap(committee, round, subset, key).map(|offer| self.sign(offer))
    }

    /// Signs the statements in `state` that lack a majority and this coordinator's signature.
    pub fn sign_logged(&mut self, state: &ClusterState) -> Unsynced<LogSignatures> {
        self.sign_subjects(state, state.list_unsigned(self.keys.id))
    }

    /// Signs those of `subjects` that the rules permit.
    pub fn sign_subjects(
        &mut self,
        state: &ClusterState,
        subjects: Vec<Subject>,
    ) -> Unsynced<LogSignatures> {
        let mut output = LogSignatures::default();
        for subject in subjects {
            match self.approve(state, subject) {
                Ok((subject, digest)) => {
                    let signature = sign_digest(digest, &self.keys.signing_key);
                    output.signatures.push((subject, signature));
                }
                Err(denial) => _ = output.denial.get_or_insert(denial),
            }
        }
        self.issue(output)
    }

    /// Moves to the round after the latest certificate of `state`, which erases older subset keys.
    pub fn follow_certificates(&mut self, state: &ClusterState) -> Result<(), Denial> {
        // Beside a log of an earlier epoch, the signer would promise what the restarted one contradicts.
        if let Some(freeze) = &mut self.record.signed_state.freeze {
            let is_restarted = state.get_epoch() >= freeze.epoch;
            self.rules.check(Rule::Frozen, is_restarted)?;
            if is_restarted {
                freeze.settlement.get_or_insert_default();
            }
        }
        let known_version = self.committees.get_latest().version;
        for change in state.committees.get_changes_after(known_version) {
            let extended = self.committees.extend(change.clone());
            extended.map_err(|_| Rule::SignedPredecessor)?;
        }
        if self.committees.lacks_inherited_change() {
            return Err(Denial::NotReady);
        }
        let (rules, signed_state) = (self.rules, &mut self.record.signed_state);
        let predecessor = state.certificates.last();
        let number = predecessor.map_or(1, |last| last.statement.round.saturating_add(1));
        let version = self.committees.get_for_round(number).version;
        rules.check(Rule::NoEarlierRound, number >= signed_state.round)?;
        rules.check(
            Rule::NoEarlierCommittee,
            version >= signed_state.committee_version,
        )?;
        if predecessor != self.predecessor.as_ref() {
            let is_signed = |last: &Arc<_>| self.committees.verify_certificate(last).is_ok();
            rules.check(Rule::SignedPredecessor, predecessor.is_none_or(is_signed))?;
            self.predecessor = predecessor.cloned();
            self.record.predecessor = predecessor.cloned();
        }
        // A round that a successor has taken over was never announced by a majority before.
        let is_new_committee = version != signed_state.committee_version;
        if is_new_committee {
            let changes = self.committees.get_changes_after(version.saturating_sub(1));
            self.record.committee_change = changes.first().cloned().map(Arc::new);
        }
        // A successor that was to take over a round has lost to the certificate of that round.
        if number != signed_state.round || is_new_committee {
            self.reset_promises(version, number);
        }
        self.follow_orders(state)?;
        if self.has_unsettled_newcomer_promise(state) {
            self.reset_promises(version, number);
        }
        Ok(())
    }

    fn reset_promises(&mut self, committee_version: u32, round: u64) {
        self.record.signed_state = SignedState {
            committee_version,
            freeze: self.record.signed_state.freeze,
            round,
            ..SignedState::default()
        };
        (self.record.certificate, self.record.successor, self.round) = (None, None, None);
        self.record.announcement = None;
    }

    /// Records the promise that a signature on `subject` makes, and returns what to sign.
    fn approve(
        &mut self,
        state: &ClusterState,
        subject: Subject,
    ) -> Result<(Subject, Digest), Denial> {
        let digest = match subject {
            Subject::Committee(_) => self.approve_successor(state)?,
            Subject::Announcement(_) => self.approve_announcement(state)?,
            Subject::Batch(_, index) => self.approve_batch(state, index)?,
            Subject::AbortVote(..) => return Err(Denial::NotReady),
            Subject::AbortStep(.., step) => return self.approve_abort_step(state, step),
            Subject::Abort(_) => self.approve_abort(state)?,
        };
        Ok(match subject {
            Subject::Batch(..) | Subject::Abort(_) => {
                (subject, self.get_committee().bind_digest(digest))
            }
            _ => (subject, digest),
        })
    }

    /// Returns the committee of the record's round.
    fn get_committee(&self) -> &Committee {
        self.committees
            .get_for_round(self.record.signed_state.round)
    }

    fn sign<T: Statement>(&self, statement: T) -> Signed<T> {
        Signed::sign(statement, self.keys.id.into(), &self.keys.signing_key)
    }

    /// Signs receipts or a certificate as a member of `committee`.
    fn sign_bound<T: Statement>(&self, committee: &Committee, statement: T) -> Signed<T> {
        let digest = committee.bind_digest(statement.compute_digest());
        Signed {
            statement,
            signer: self.keys.id.into(),
            signature: sign_digest(digest, &self.keys.signing_key),
        }
    }

    fn issue<T>(&mut self, output: T) -> Unsynced<T> {
        if self.record != self.issued.0 {
            self.issued = (self.record.clone(), self.issued.1 + 1);
        }
        Unsynced {
            revision: self.issued.1,
            record: self.record.clone(),
            output,
        }
    }
}
